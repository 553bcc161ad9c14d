//! What a verdict means to a file or a snapshot, each of which starts at a place of its own (V7).
//!
//! A verdict is reached once, among all the chunks that any of them has. A frame whose earlier copy lies below
//! the start of one is owed to every reader of that one which hasn't had the copy.

use std::cell::OnceCell;
use std::ops::Range;

use protocol::verdict::{Outcome, VerdictRun};
use protocol::{ChunkIndex, FileId, Offset};

use crate::Catalog;

/// A file or a pin, as its readers see it.
pub(crate) struct View<'a> {
    catalog: &'a Catalog,
    file: FileId,
    start: Offset,
    trimmed_to: Offset,
    first_lease: OnceCell<FirstLease>,
}

/// The lease in which a view starts. If a trim cut it, a writer's record may be gone from it while a later one is left.
#[derive(Default)]
struct FirstLease {
    /// It began after this offset, as its range shows, or a resend in it of the frame there.
    began_after: Option<Offset>,
    /// From its end to the last resend of one of its frames.
    resends: Range<Offset>,
}

impl Catalog {
    /// This takes a pin's id too.
    pub(crate) fn view(&self, file: FileId) -> View<'_> {
        let found = self.pins.get(file).map(|pin| &pin.file).or(self.file(file));
        let (start, trimmed_to) = found.map(|it| (it.start, it.trimmed_to)).unwrap_or_default();
        View { catalog: self, file, start, trimmed_to, first_lease: OnceCell::new() }
    }
}

impl View<'_> {
    /// Whether Kafka's consumers skip all of a stored run.
    pub(crate) fn skips(&self, run: &VerdictRun) -> bool {
        self.outcome(run.by_number, run.offsets.start).is_dead()
    }

    /// A stored run, as this view's readers are to take it. It comes in two parts if the view starts among its earlier copies.
    pub(crate) fn fit(&self, run: &VerdictRun) -> impl Iterator<Item = VerdictRun> {
        let parted_bytes = copy_of(run.by_offset).map_or(0, |copy| self.start.0.saturating_sub(copy.0));
        let (first, rest) = split(run.clone(), parted_bytes);
        [first].into_iter().chain(rest).map(|mut run| {
            self.leave_out_reopened(&mut run);
            run.by_offset = self.outcome(run.by_offset, run.offsets.start);
            run.by_number = self.outcome(run.by_number, run.offsets.start);
            run
        })
    }

    /// A pin never gained the records that a reopened seal put back (T13). They got later numbers than all of its own, so the
    /// outcome by numbers is the one that leaves them out.
    fn leave_out_reopened(&self, run: &mut VerdictRun) {
        let (Some(pin), Some(copy)) = (self.catalog.pins.get(self.file), copy_of(run.by_offset)) else {
            return;
        };
        let size = self.catalog.chunk_size();
        if self.start <= copy && !pin.extent.covers(size.index_of(copy), size.position_of(copy)) {
            run.by_offset = run.by_number;
        }
    }

    /// A lease with a window is judged before any trim can part its copies. Its readers may have had the first, so the frame stays
    /// dead, and a new reader sees for itself that the copy has gone. Any other gets the outcome that a search in this view
    /// alone would have given it, and so does one that may be out of order.
    fn outcome(&self, stored: Outcome, offset: Offset) -> Outcome {
        let Some(copy) = copy_of(stored).filter(|copy| *copy < self.start) else { return stored };
        let FirstLease { began_after, resends } = self.first_lease.get_or_init(|| self.find_first_lease());
        let follows_later_record = resends.contains(&offset) && *began_after < Some(copy);
        let judgment =
            self.catalog.judgments_of(self.file, self.catalog.chunk_size().index_of(offset)).next();
        if !follows_later_record && judgment.is_some_and(|it| !self.catalog.predates_windows(it.lease)) {
            return stored;
        }
        Outcome::Doubtful { follows_later_record, gone_to: self.trimmed_to.max(copy + 1) }
    }

    fn find_first_lease(&self) -> FirstLease {
        let (catalog, size) = (self.catalog, self.catalog.chunk_size());
        let rows = || catalog.table.rows(catalog.source_of(self.file), size.index_of(self.start));
        let Some(first) = rows().next() else { return FirstLease::default() };
        let last = rows().take_while(|row| row.lease == first.lease).last().unwrap_or(first);
        let below =
            catalog.table.rows_within(catalog.source_of(self.file), ChunkIndex(0)..first.index).next_back();
        // A snapshot may have kept the chunk before it, and so show that the lease is whole.
        if below.is_some_and(|row| row.index + 1 == first.index && row.lease != first.lease) {
            return FirstLease::default();
        }
        let end = size.start_of(last.index + 1);
        let range = catalog
            .concurrent_record_at(self.file, first.index)
            .map(|it| size.start_of(it.lease.chunks.start));
        let began_after = range.and_then(|start| start.0.checked_sub(1)).map(Offset);
        let mut lease = FirstLease { began_after, resends: end..end };
        for run in catalog.verdict_runs(self.file, first.index) {
            match copy_of(run.by_offset) {
                copy if run.offsets.start < end => lease.began_after = lease.began_after.max(copy),
                Some(copy) if (self.start..end).contains(&copy) => lease.resends.end = run.offsets.start,
                _ => {}
            }
        }
        lease
    }
}

fn copy_of(outcome: Outcome) -> Option<Offset> {
    if let Outcome::Dead { copy } = outcome { Some(copy) } else { None }
}

/// Only a run from before level 4 has copies in two chunks, and only if frames filled the first exactly. Nothing says how many
/// records each part has, so they are taken to be of one size.
fn split(mut run: VerdictRun, bytes: u64) -> (VerdictRun, Option<VerdictRun>) {
    let all_bytes = run.offsets.end.0 - run.offsets.start.0;
    if !(1..all_bytes).contains(&bytes) {
        return (run, None);
    }
    let share = |total: u64| (u128::from(total) * u128::from(bytes) / u128::from(all_bytes)) as u64;
    let (records, appended_bytes) = (share(run.records.into()) as u32, share(run.appended_bytes));
    let rest = VerdictRun {
        offsets: run.offsets.start + bytes..run.offsets.end,
        ordinal: run.ordinal + records,
        records: run.records - records,
        appended_bytes: run.appended_bytes - appended_bytes,
        by_offset: run.by_offset.advanced(bytes),
        by_number: run.by_number.advanced(bytes),
        copy_ordinal: 0,
    };
    run.offsets.end = rest.offsets.start;
    (VerdictRun { records, appended_bytes, ..run }, Some(rest))
}
