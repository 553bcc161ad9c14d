//! Reading in the order of records' numbers, which all readers share (T9).
//!
//! [`runs`] takes the place of [`merge`](super::merge), and says which lease goes next. [`run_scan`] takes the frames from a
//! [`counted_stream`] in each lease.

mod counted_stream;
mod end_start;
mod hidden_losses;
mod queries;
pub mod run_scan;
pub mod runs;
pub mod splits;

use std::ops::Range;
use std::time::Duration;

use protocol::RecordNumber;
use protocol::messages::consumers::KnownTrim;
use protocol::messages::layout::ListLeases;

use self::end_start::NumberedEnd;
use self::run_scan::RunScanner;
use self::runs::Tolerance;
use super::cursor::Origin;
use super::gaps::{Gap, Gaps};
use super::moment::{InDoubt, Moment};
use super::offset_set::OffsetSet;
use super::pipeline::Query;
use super::position::{Place, Position};
use super::source_file::SourceFile;
use super::{Cursor, ReadOptions, Reader, Start, Stop};
use crate::{Client, Error, FileNumbers, Offset, Opened};

/// How long one poll waits for a wide file to be numbered.
const NUMBERING_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// The numbers of a file's records, from the lowest that hasn't been trimmed to just after all that have been
    /// acknowledged. Some numbers in between name no record that a reader returns. On a wide file this takes about a second.
    pub async fn numbers(&self, path: &str) -> Result<Range<RecordNumber>, Error> {
        self.numbers_of(self.open(path, false).await?).await
    }

    /// The numbers that the catalog has given, for a caller that polls a file. They may lag its appends.
    #[doc(hidden)]
    pub async fn followed_numbers(&self, opened: Opened) -> Result<FileNumbers, Error> {
        let source = self.source(opened, self.config().timeout);
        let leases = source.call(&ListLeases { file: source.file }).await?.leases;
        if leases.iter().any(|lease| lease.concurrent.is_some()) {
            // Open concurrent leases are numbered only while somebody waits for that (T3). What this wait misses, a later
            // poll finds.
            _ = runtime::timeout(NUMBERING_TIMEOUT, source.end_number()).await;
        }
        source.file_numbers().await
    }

    /// The offset below which the file has been trimmed.
    #[doc(hidden)]
    pub async fn start_offset_of(&self, opened: Opened) -> Result<Offset, Error> {
        Ok(self.source(opened, self.config().timeout).locate(Default::default(), 1).await?.start)
    }

    /// The lowest number above all the records that had been acknowledged at a moment, however long it takes to learn that.
    #[doc(hidden)]
    pub async fn end_at_of(&self, opened: Opened, asked: &Moment) -> Result<RecordNumber, Error> {
        let source = SourceFile { gaps: Gaps::ignored(), ..self.source(opened, self.config().timeout) };
        Ok(source.numbered_end_at(asked, InDoubt::Old).await?.after_old())
    }

    /// The lowest number of any record that was appended after a moment. On a wide file, some older records may follow it.
    pub(crate) async fn start_at_of(&self, opened: Opened, asked: &Moment) -> Result<RecordNumber, Error> {
        let source = self.source(opened, self.config().timeout);
        Ok(source.numbered_end_at(asked, InDoubt::New).await?.first_new)
    }

    #[doc(hidden)]
    pub async fn numbers_of(&self, opened: Opened) -> Result<Range<RecordNumber>, Error> {
        let source = self.source(opened, self.config().timeout);
        let first = source.file_numbers().await?.first;
        Ok(first..source.end_number().await?)
    }
}

impl ReadOptions {
    fn to_number(&self) -> RecordNumber {
        if let Some(Stop::Number(to)) = self.to { to } else { RecordNumber(u64::MAX) }
    }

    /// Whether the read is in the order of numbers, because it asks to be or because one of its bounds implies that.
    pub fn is_numbered(&self) -> bool {
        let is_numbered = |cursor: &Cursor| cursor.number.is_some();
        self.number_order
            || matches!(self.from, Start::Number(_))
            || matches!(self.to, Some(Stop::Number(_)))
            || matches!(&self.from, Start::Cursor(cursor) if is_numbered(cursor))
            || matches!(&self.to, Some(Stop::Cursor(cursor)) if is_numbered(cursor))
    }
}

impl SourceFile {
    pub async fn numbered_reader(
        self,
        path: &str,
        mut options: ReadOptions,
        moment: &Moment,
    ) -> Result<Reader, Error> {
        let asked = options.clone();
        let (cursor, loss) = self.resolve_numbers(path, &mut options, moment).await?;
        if self.is_numbered_window_trimmed(&asked, cursor.known_trim).await? {
            self.gaps.pass(Gap::TrimmedWindow)?;
        }
        if let Some(lost) = loss {
            self.gaps.pass(Gap::Lost(lost))?;
        }
        Ok(Reader::new(self, cursor, Query::new(options, None)))
    }

    /// A wide file's window by number also has older records, which a trim above its first number may have taken.
    pub async fn is_numbered_window_trimmed(
        &self,
        options: &ReadOptions,
        trim_above: Option<KnownTrim>,
    ) -> Result<bool, Error> {
        Ok((options.is_window() && options.is_numbered() && trim_above.is_some())
            || self.is_window_trimmed(&options.from, options.to.as_ref()).await?)
    }

    /// Turns the read's stop into a number, and returns the cursor at its start. It also returns
    /// any loss that concerns the read, though its leap may be outside the read's numbers.
    async fn resolve_numbers(
        &self,
        path: &str,
        options: &mut ReadOptions,
        moment: &Moment,
    ) -> Result<(Cursor, Option<Range<Offset>>), Error> {
        if options.offset_order || options.frames {
            return Err(not_by_number("follow in the order of offsets, or show frames"));
        }
        let number_of = |cursor: &Cursor| {
            self.check_cursor(cursor, path)?;
            cursor.number.ok_or_else(|| not_by_number("use the cursor of a read in another order"))
        };
        let (is_window, until) = (options.is_window(), options.until());
        let mut unchecked = OffsetSet::default();
        let mut loss = None;
        let mut before_stop = OffsetSet::default();
        let mut stop_cut = None;
        let to = match &options.to {
            None => RecordNumber(u64::MAX),
            Some(Stop::Number(number)) => *number,
            Some(Stop::Cursor(cursor)) => number_of(cursor)?,
            Some(Stop::Time(time)) => {
                let (cut, number) = self.numbered_cut(*time).await?;
                unchecked.insert_all(&cut.undated);
                if cut.is_amended {
                    before_stop = self.position_at(&cut).passed();
                }
                stop_cut = Some(cut);
                number
            }
            Some(Stop::Offset(_) | Stop::Seek(_)) => return Err(not_by_number("stop at an offset")),
        };
        if stop_cut.is_none()
            && to < RecordNumber(u64::MAX)
            && matches!(options.from, Start::Beginning | Start::Last(1..))
        {
            // No trim took the numbers just below this stop, so they have been leapt. The read has to come to that leap.
            let numbers = self.file_numbers().await?;
            if numbers.trimmed_below < to && to <= numbers.first {
                options.from = Start::Number(numbers.trimmed_below);
            }
        }
        options.to = Some(Stop::Number(to));
        let mut cursor = match &options.from {
            Start::Cursor(cursor) => number_of(cursor).map(|_| cursor.clone())?,
            Start::Number(number) => Cursor {
                origin: (number.0 > 0).then_some(Origin::at(options.delivered_from)),
                ..self.cursor_at_number(*number)
            },
            Start::Beginning => {
                let numbers = self.file_numbers().await?;
                options.skip_trimmed_below = numbers.trimmed_below;
                self.cursor_at_number(numbers.first)
            }
            Start::End | Start::Last(_) => {
                let count = if let Start::Last(count) = options.from { count } else { 0 };
                let found = match (options.follow, count) {
                    (true, _) => Box::pin(self.numbered_end_at(moment, InDoubt::New)).await?,
                    (false, 0) => Box::pin(self.numbered_end_at(moment, InDoubt::Old)).await?,
                    (false, _) => NumberedEnd::at(self.end_number().await?, self.file_numbers().await?),
                };
                let (end, numbers) = (found.after_old(), found.numbers);
                options.skip_trimmed_below = numbers.trimmed_below;
                options.to = Some(Stop::Number(if options.follow { to } else { to.min(end) }));
                // The last records are those before the stop.
                let end = if count > 0 { end.min(to.max(numbers.first)) } else { end };
                let start = self.start_of_last(count, numbers.first..end).await?;
                if start < end {
                    loss = Box::pin(self.loss_among_last(start..end, end < to)).await?;
                }
                let (first, skipped) = found.start_with(start);
                Cursor { skipped, ..self.cursor_at_number(first) }
            }
            Start::Time(time) => {
                let (mut cut, mut number) = self.numbered_cut(*time).await?;
                if (is_window || options.allow_repeats)
                    && let Some(earlier) = Box::pin(self.start_after_trims(*time, until)).await?
                {
                    (cut, number) = self.numbered_cut(earlier).await?;
                }
                unchecked.insert_all(&cut.undated);
                unchecked.insert_all(&before_stop.without(&self.position_at(&cut).passed()));
                let stop = if is_window { before_stop.end() } else { Offset(u64::MAX) };
                let behind = Box::pin(self.loss_behind(&cut, number)).await?;
                loss = behind.map(|it| it.offsets).filter(|lost| lost.start < stop);
                if let (None, Some(stop)) = (&loss, &stop_cut) {
                    loss = Box::pin(self.history_lost_between(&cut, Some(&self.position_at(stop)))).await?;
                }
                options.skip_trimmed_below = self.file_numbers().await?.trimmed_below;
                Cursor { origin: is_window.then_some(Origin::at(Offset(0))), ..self.cursor_at_number(number) }
            }
            Start::Offset(_) | Start::Seek(_) => return Err(not_by_number("start at an offset")),
        };
        let below = options.skip_trimmed_below;
        if cursor.number < Some(below) && below < RecordNumber(u64::MAX) {
            cursor.known_trim =
                Some(KnownTrim { below, start: self.locate(Default::default(), 1).await?.start });
        }
        if loss.is_none() {
            loss = self.loss_among(&unchecked).await?;
        }
        if loss.is_none() && !options.meets_every_leap {
            let numbers = cursor.number.expect("the read is numbered")..options.to_number();
            loss = Box::pin(self.hidden_loss(numbers, matches!(options.from, Start::Cursor(_)))).await?;
        }
        Ok((cursor, loss))
    }

    pub fn cursor_at_number(&self, number: RecordNumber) -> Cursor {
        Cursor { number: Some(number), ..self.cursor_at(numbered_position()) }
    }

    /// Where the last `count` records with these numbers start. Duplicates leave holes, so it counts back a stretch at a time.
    async fn start_of_last(
        &self,
        mut count: u64,
        numbers: Range<RecordNumber>,
    ) -> Result<RecordNumber, Error> {
        let (mut end, mut stretch) = (numbers.end, count);
        while count > 0 && end > numbers.start {
            let start = RecordNumber(end.0.saturating_sub(stretch)).max(numbers.start);
            let found = self.delivered_numbers(start..end).await?;
            for run in found.iter().rev() {
                if count <= run.end.0 - run.start.0 {
                    return Ok(RecordNumber(run.end.0 - count));
                }
                count -= run.end.0 - run.start.0;
            }
            let leaps = self.list_runs(start..start).await?.leaps;
            end = leaps.first().map_or(start, |leap| leap.numbers.start.min(start));
            stretch = if found.is_empty() { stretch.saturating_mul(2) } else { count.saturating_mul(2) };
        }
        Ok(end.max(numbers.start))
    }

    /// A loss that lies after the first of these records, though its leap comes before. Unless they `end_the_file`, it also lies
    /// before the next record.
    async fn loss_among_last(
        &self,
        numbers: Range<RecordNumber>,
        end_the_file: bool,
    ) -> Result<Option<Range<Offset>>, Error> {
        if self.locate(Default::default(), 1).await?.amended.0 == Default::default() {
            return Ok(None);
        }
        let offset_of = async |number| {
            let mut reader = self.lenient_reader(number..RecordNumber(u64::MAX));
            reader.fill().await?;
            Ok::<_, Error>(reader.ready.front().map_or(Offset(u64::MAX), |first| first.frame.offset))
        };
        let start = offset_of(numbers.start).await?;
        let end = if end_the_file { Offset(u64::MAX) } else { offset_of(numbers.end).await? };
        let mut offsets = self.losses_beside(start).await?;
        offsets.insert(start..end.max(start));
        let given_up = self.loss_among(&offsets).await?;
        Ok(self.first_behind(given_up, None, numbers.start).await?.map(|loss| loss.offsets))
    }

    /// A reader that passes every trim and leap, and stops at no doubtful record.
    fn lenient_reader(&self, numbers: Range<RecordNumber>) -> Reader {
        let options = ReadOptions {
            to: Some(Stop::Number(numbers.end)),
            skip_trimmed_below: RecordNumber(u64::MAX),
            ..ReadOptions::default()
        };
        let source = Self { gaps: Gaps::ignored(), ..self.clone() };
        Reader::new(
            source,
            self.cursor_at_number(numbers.start),
            Query { is_counting: true, ..Query::new(options, None) },
        )
    }

    /// The runs of these numbers that a reader returns. It unpacks nothing.
    async fn delivered_numbers(
        &self,
        numbers: Range<RecordNumber>,
    ) -> Result<Vec<Range<RecordNumber>>, Error> {
        let mut reader = self.lenient_reader(numbers);
        let mut runs = Vec::<Range<RecordNumber>>::new();
        while reader.fill().await? {
            let frame = reader.ready.skip_front().expect("the reader has been filled").frame;
            let first = frame.number.expect("the read is numbered");
            let start = runs.pop_if(|run| run.end == first).map_or(first, |run| run.start);
            runs.push(start..first + u64::from(frame.len()));
        }
        Ok(runs)
    }

    /// The scan of a numbered reader that goes on from `cursor`.
    pub fn numbered_scan(&self, options: &ReadOptions, cursor: &Cursor) -> RunScanner {
        let from = cursor.number.expect("the read is numbered");
        let tolerance = Tolerance {
            trim: cursor
                .known_trim
                .unwrap_or(KnownTrim { below: options.skip_trimmed_below, ..Tolerance::ANY.trim }),
            leaps: false,
        };
        RunScanner::new(self, from..options.to_number(), options.follow, tolerance)
            .skipping(&cursor.skipped)
            .reading_ahead(options.reads_ahead)
    }
}

/// What a numbered cursor has in place of a position.
fn numbered_position() -> Position {
    Position::new(Place::boundary(Offset(0)))
}

fn not_by_number(what: &str) -> Error {
    Error::Invalid(format!("a read in the order of numbers can't {what}"))
}
