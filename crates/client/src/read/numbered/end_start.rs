//! Starting by number at a file's end. The records before it may wait long for their numbers, while others are appended.

use std::ops::Range;

use protocol::messages::layout::ListLeases;
use protocol::messages::numbers::{ChunkOrdinal, FileNumbers};
use protocol::messages::places::Target;
use protocol::{Offset, RecordNumber};

use crate::Error;
use crate::read::gaps::Gap;
use crate::read::locate::Locator;
use crate::read::moment::{InDoubt, Moment};
use crate::read::position::{Place, Position};
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;

/// Where a file's numbers ended at some moment.
///
/// A wide file may have no one such number, since one lease's new records can be numbered before another's old ones.
pub struct NumberedEnd {
    /// No record that was appended after the moment has a lower number.
    pub first_new: RecordNumber,
    /// In order, the higher numbers whose records are older.
    older: Vec<Range<RecordNumber>>,
    /// The file's numbers, as of a trim that has taken no new record, or has been named as a gap.
    pub numbers: FileNumbers,
}

impl NumberedEnd {
    pub fn at(first_new: RecordNumber, numbers: FileNumbers) -> Self {
        Self { first_new, older: Vec::new(), numbers }
    }

    /// The lowest number above all the older records.
    pub fn after_old(&self) -> RecordNumber {
        self.older.last().map_or(self.first_new, |last| last.end)
    }

    /// Where a reader begins that is to get the new records as well as all from `start` on, and the numbers that it passes
    /// on the way there.
    pub fn start_with(self, start: RecordNumber) -> (RecordNumber, Vec<Range<RecordNumber>>) {
        let skipped = self.older.into_iter().map(|it| it.start..it.end.min(start));
        let first = self.first_new.min(start).max(self.numbers.first);
        (first, skipped.filter(|it| !it.is_empty()).collect())
    }
}

impl SourceFile {
    /// Where the file's numbers ended at `moment`, however long it takes to learn that.
    pub async fn numbered_end_at(&self, moment: &Moment, in_doubt: InDoubt) -> Result<NumberedEnd, Error> {
        let began = runtime::now();
        let list = self.call(&ListLeases { file: self.file }).await?;
        if list.leases.iter().any(|it| it.concurrent.is_none())
            && let Some(Some(end)) = moment.at_once(self.end_of_live_lease()).await?
        {
            let numbers = self.file_numbers().await?;
            if end < numbers.trimmed_below {
                self.gaps.pass(Gap::TrimmedNumbers(end..numbers.trimmed_below))?;
            }
            return Ok(NumberedEnd::at(end, numbers));
        }
        let position = self.end_from(list, moment, in_doubt).await?;
        let later_end = self.await_numbered(began).await?;
        let new = self.records_after(&position).await?;
        let first_new = self.lowest_number_of(&new).await?.min(later_end);
        let older = self.older_among(first_new..later_end, &new).await?;
        let numbers = self.file_numbers().await?;
        self.pass_trim_after(&position).await?;
        Ok(NumberedEnd { first_new, older, numbers })
    }

    /// Trimmed records have no runs, so the numbers don't show that some of those after `position` have gone.
    async fn pass_trim_after(&self, position: &Position) -> Result<(), Error> {
        for Place { offset, .. } in position.places() {
            let layout = self.locate(self.chunk_size.index_of(offset), 1).await?;
            if layout.trimmed_to <= offset {
                break;
            }
            if offset == position.head.offset || layout.trimmed_gap.is_none_or(|gap| !gap.contains(&offset)) {
                return self.gaps.pass(Gap::Trimmed(offset..layout.start));
            }
        }
        Ok(())
    }

    /// Those of the numbers whose records aren't among the `new` ones.
    async fn older_among(
        &self,
        numbers: Range<RecordNumber>,
        new: &[Range<ChunkOrdinal>],
    ) -> Result<Vec<Range<RecordNumber>>, Error> {
        let (mut from, end) = (numbers.start, numbers.end);
        let mut older = Vec::<Range<RecordNumber>>::new();
        while from < end {
            let page = self.list_runs(from..end).await?;
            for run in page.runs {
                // A chunk's old records come before its new ones.
                let next_new =
                    new.iter().filter(|it| run.start < it.end).map(|it| it.start.max(run.start)).min();
                let in_chunk = next_new.filter(|it| it.chunk == run.start.chunk);
                let count = in_chunk.map_or(run.count, |it| run.count.min(it.ordinal - run.start.ordinal));
                let first = older.pop_if(|last| last.end == run.first).map_or(run.first, |last| last.start);
                older.extend(Some(first..end.min(run.first + count.into())).filter(|it| !it.is_empty()));
            }
            from = if from < page.until { page.until } else { end };
        }
        Ok(older)
    }

    async fn records_after(&self, position: &Position) -> Result<Vec<Range<ChunkOrdinal>>, Error> {
        let mut records = vec![self.record_at(position.head.offset).await?..ChunkOrdinal::MAX];
        for lease in &position.leases {
            let end = ChunkOrdinal::start_of(self.chunk_size.index_of(lease.end));
            records.push(self.record_at(lease.next.offset).await?..end);
        }
        Ok(records)
    }

    /// The record that follows a commit mark, or one before that if its chunk has a void.
    async fn record_at(&self, mark: Offset) -> Result<ChunkOrdinal, Error> {
        let (chunk, start) = (self.chunk_size.index_of(mark), self.chunk_start(mark));
        if mark == start {
            return Ok(ChunkOrdinal::start_of(chunk));
        }
        let mut locator = Locator::new(self.clone(), ReadMode::Snapshot);
        loop {
            let counting = async {
                let plan = locator.next(start, mark).await?;
                let Some(extent) = plan.extents.front().filter(|it| it.start() == start) else {
                    return Ok(0);
                };
                let length = extent.to.min((mark.0 - start.0) as u32);
                Ok(self.client.find_frame(&extent.replicas, length, Target::Ordinal(u32::MAX)).await?.ordinal)
            };
            match counting.await {
                Ok(ordinal) => return Ok(ChunkOrdinal { chunk, ordinal }),
                Err(Error::Trimmed { .. }) => return Ok(ChunkOrdinal::start_of(chunk)),
                Err(error) => locator.handle_failure(error).await?,
            }
        }
    }
}
