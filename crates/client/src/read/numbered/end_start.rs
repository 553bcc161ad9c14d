//! Starting by number at a file's end. The records before it may wait long for their numbers, while others are appended.

use std::ops::Range;

use protocol::messages::numbers::ChunkOrdinal;
use protocol::messages::places::Target;
use protocol::{Offset, RecordNumber};

use crate::Error;
use crate::read::locate::Locator;
use crate::read::position::Position;
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;

/// The records beyond the commit marks that a start took.
pub struct NewRecords(Vec<Range<ChunkOrdinal>>);

impl SourceFile {
    /// The number at which the file ends now, however long it takes to learn that.
    ///
    /// A wide file may have no such number, since one lease's new records can be numbered before another's old ones. The answer
    /// is then its end when the wait is over, along with the records that have been appended since the call began.
    pub async fn start_at_end(&self) -> Result<(RecordNumber, Option<NewRecords>), Error> {
        let began = runtime::now();
        match self.end_of_live_lease().await {
            Ok(Some(end)) => return Ok((end, None)),
            Err(error) if !error.is_transient() => return Err(error),
            _ => {}
        }
        let (list, marks) = self.find_first_marks().await?;
        let later_end = self.await_numbered_to(&list, marks.clone(), began).await?;
        let is_wide = list.leases.iter().any(|it| it.concurrent.is_some());
        let new = self.records_after(&self.end_of(list, marks)).await?;
        if is_wide {
            return Ok((later_end, Some(new)));
        }
        Ok((self.lowest_number_of(&new.0).await?.min(later_end), None))
    }

    /// Where a follower begins that is to get the `new` records as well as all from `start` on, and the numbers that it passes
    /// on the way there.
    pub async fn start_with(
        &self,
        new: &NewRecords,
        start: RecordNumber,
    ) -> Result<(RecordNumber, Vec<Range<RecordNumber>>), Error> {
        let first = self.lowest_number_of(&new.0).await?.min(start);
        let (mut from, mut older) = (first, Vec::<Range<RecordNumber>>::new());
        while from < start {
            let page = self.list_runs(from..start).await?;
            for run in page.runs {
                // A chunk's old records come before its new ones.
                let next_new =
                    new.0.iter().filter(|it| run.start < it.end).map(|it| it.start.max(run.start)).min();
                let in_chunk = next_new.filter(|it| it.chunk == run.start.chunk);
                let count = in_chunk.map_or(run.count, |it| run.count.min(it.ordinal - run.start.ordinal));
                let first = older.pop_if(|last| last.end == run.first).map_or(run.first, |last| last.start);
                older.extend(Some(first..start.min(run.first + count.into())).filter(|it| !it.is_empty()));
            }
            from = if from < page.until { page.until } else { start };
        }
        Ok((first, older))
    }

    async fn records_after(&self, position: &Position) -> Result<NewRecords, Error> {
        let mut records = vec![self.record_at(position.head.offset).await?..ChunkOrdinal::MAX];
        for lease in &position.leases {
            let end = ChunkOrdinal::start_of(self.chunk_size.index_of(lease.end));
            records.push(self.record_at(lease.next.offset).await?..end);
        }
        Ok(NewRecords(records))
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
                Err(error) => locator.handle_failure(error).await?,
            }
        }
    }
}
