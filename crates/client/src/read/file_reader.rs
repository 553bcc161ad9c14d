//! The reader of one file among several, and how it learns the number that it has reached.
//!
//! A read by offsets sees no numbers. So it asks for the file's end number, and has dealt with all below that once it has
//! *afterwards* reached the file's true end.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use protocol::level::Added;
use protocol::messages::numbers::ListRuns;
use protocol::{Offset, RecordNumber};

use super::gaps::Gaps;
use super::seal_wait::SealWaits;
use super::{Cursor, ReadOptions, Reader, Start, Stop};
use crate::file_set::{Account, Begin, Ledger, Plan, Source, Step};
use crate::{Error, FoundFile, Gap};

/// An end that takes longer to find stays unknown, which at worst stops the read when the file is removed.
const END_TIMEOUT: Duration = Duration::from_secs(2);
/// A followed file confirms its end once it has been quiet for this long for each file, and for a second at least.
const QUIET_TIME_PER_FILE: Duration = Duration::from_millis(10);
const QUIET_TIME_MIN: Duration = Duration::from_secs(1);

pub(super) struct FileReader {
    pub reader: Reader,
    file: FoundFile,
    done: RecordNumber,
    /// The file's end before the reader was opened, if the reader will go that far.
    earlier_end: Option<RecordNumber>,
    /// It hasn't tried to confirm the file's end since it last gave a record.
    may_confirm: bool,
}

pub(super) struct Options {
    pub read: ReadOptions,
    pub seal_waits: SealWaits,
    pub is_from_cursor: bool,
}

impl Source for FileReader {
    type Options = Options;
    type Place = Cursor;

    const READ_AT_ONCE: usize = 16;

    fn follows_at_once(plan: &Plan<Self>, begin: &Begin<Cursor>) -> bool {
        let read = &plan.options.read;
        read.offset_order || matches!((begin, &read.from), (Begin::AsAsked, Start::End | Start::Last(_)))
    }

    async fn open(
        plan: &Plan<Self>,
        file: &FoundFile,
        begin: Begin<Cursor>,
        follows: bool,
    ) -> Result<Self, Error> {
        let Options { read, seal_waits, is_from_cursor } = &plan.options;
        let is_whole = matches!(begin, Begin::Whole);
        let from = match (begin, &read.from) {
            (Begin::At(cursor), _) => Start::Cursor(cursor),
            (Begin::AsAsked, from) | (Begin::Whole, from @ Start::Time(_)) => from.clone(),
            // Unlike the beginning, these fail if the file has been trimmed before it was found.
            (Begin::Whole, _) if read.number_order => Start::Number(RecordNumber(0)),
            (Begin::Whole, _) => Start::Offset(Offset(0)),
        };
        // A follower in the order of offsets keeps to that order up to its stop.
        let follow = follows || (read.follow && !plan.follows);
        let on_gap = read.on_gap.in_file(&file.path);
        let offset_order = follow && read.offset_order;
        let options = ReadOptions { from, follow, offset_order, on_gap, ..read.clone() };
        let needs_end = !options.is_numbered() && plan.client.snapshot.is_none();
        let reads_to_end =
            !follow && read.to.is_none() && !matches!(options.from, Start::End | Start::Last(_));
        let earlier_end = if needs_end && reads_to_end { known_end(plan, file).await } else { None };
        let opening =
            plan.client.open_reader(file.opened.clone(), &file.path, options.clone(), seal_waits.clone());
        let reader = opening.boxed().await?;
        if is_whole {
            check_nothing_trimmed_since(plan, file, &options).boxed().await?;
        }
        // Looking beyond a stop fetches records, which isn't worth it for a read that may keep no cursor.
        let may_confirm = needs_end && !reads_to_end && (read.to.is_none() || *is_from_cursor);
        Ok(Self { reader, file: file.clone(), done: RecordNumber(0), earlier_end, may_confirm })
    }

    async fn wait(&mut self, plan: &Plan<Self>, follows: bool) -> Result<Step, Error> {
        if follows && self.may_confirm {
            let files = plan.listed_count.load(Ordering::Relaxed) as u32;
            let quiet_time = (QUIET_TIME_PER_FILE * files).max(QUIET_TIME_MIN);
            let (file, cursor) = (&self.file, self.reader.cursor());
            let confirming = runtime::sleep(quiet_time).then(|()| end_if_reached(plan, file, cursor).boxed());
            tokio::select! {
                           biased;
                           peeked = self.reader.peek() => {
            peeked?;
            }
                           end = confirming => {
                               self.done = end.unwrap_or(self.done);
                               self.may_confirm = false;
                               return Ok(Step::Progress);
                           }
                       }
        }
        if self.reader.peek().await?.is_some() {
            self.may_confirm |= follows && self.reader.next_number().is_none();
            return Ok(Step::Ready);
        }
        let end = match self.may_confirm {
            true => end_if_reached(plan, &self.file, self.reader.cursor()).boxed().await,
            false => self.earlier_end,
        };
        self.done = end.unwrap_or(self.done);
        Ok(Step::End)
    }

    fn note(&self, account: &mut Account<Cursor>) {
        account.place = Some(self.reader.cursor());
        account.done = account.done.max(self.reader.next_number().unwrap_or(self.done));
    }

    fn end_turn(self) -> Option<Self> {
        None
    }

    async fn save(_: &Plan<Self>, _: &Ledger<Cursor>) -> Result<(), Error> {
        Ok(())
    }
}

/// A number that the file has reached. It doesn't wait for a wide file's open leases to be numbered.
async fn known_end(plan: &Plan<FileReader>, file: &FoundFile) -> Option<RecordNumber> {
    let asking = async {
        let request = ListRuns { added: Added, file: file.opened.file, from: RecordNumber(0), limit: 0 };
        let page = plan.client.call(&request).await?;
        if page.live.is_some() {
            plan.client.end_number_of(file.opened.clone()).await
        } else {
            Ok(page.numbers.next)
        }
    };
    runtime::timeout(END_TIMEOUT, asking.boxed()).await.ok()?.ok()
}

/// The file's end number, if the file has no record beyond the cursor.
async fn end_if_reached(plan: &Plan<FileReader>, file: &FoundFile, cursor: Cursor) -> Option<RecordNumber> {
    let probing = async {
        let end = plan.client.end_number_of(file.opened.clone()).await?;
        let options = ReadOptions { from: Start::Cursor(cursor), ..ReadOptions::default() };
        let mut probe = plan.client.reader_of(file.opened.clone(), &file.path, options).await?;
        Ok::<_, Error>(probe.peek().await?.is_none().then_some(end))
    };
    runtime::timeout(END_TIMEOUT, probing).await.ok()?.ok()?
}

/// A start at a time passes any earlier trim, but a file that came after the read began owes all that it has had since then.
async fn check_nothing_trimmed_since(
    plan: &Plan<FileReader>,
    file: &FoundFile,
    options: &ReadOptions,
) -> Result<(), Error> {
    let (Start::Time(_), None) = (&options.from, &options.to) else { return Ok(()) };
    let source = plan.client.source(file.opened.clone(), options.give_up_after);
    let far_ahead = Stop::Time(runtime::wall_time() + Duration::from_hours(24 * 365));
    if source.is_window_trimmed(&options.from, Some(&far_ahead)).await? {
        Gaps::of(options).pass(Gap::TrimmedWindow)?;
    }
    Ok(())
}
