//! Starting by number at a file's end. The records before it may wait long for their numbers, while others are appended.

use protocol::level::Added;
use protocol::messages::numbers::{ChunkOrdinal, FindNumber};
use protocol::messages::places::Target;
use protocol::{Offset, RecordNumber};

use crate::Error;
use crate::read::locate::Locator;
use crate::read::position::Position;
use crate::read::seal_wait::QUIET_TIME;
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;

impl SourceFile {
    /// The number at which the file ends now, however long it takes to learn that.
    ///
    /// A wide file may have no such number, since one lease's new records can be numbered before another's old ones. The answer
    /// is then its end when the wait is over. But a follower that has been held up takes some old records, and so misses no new one.
    pub async fn start_at_end(&self) -> Result<RecordNumber, Error> {
        let began = runtime::now();
        match self.end_of_live_lease().await {
            Ok(Some(end)) => return Ok(end),
            Err(error) if !error.is_transient() => return Err(error),
            _ => {}
        }
        let (list, marks) = self.find_marks().await?;
        let later_end = self.await_numbered_to(&list, marks.clone(), began).await?;
        let is_wide = list.leases.iter().any(|it| it.concurrent.is_some());
        let is_held_up = self.awaits_seals && began.elapsed() >= QUIET_TIME;
        if is_wide && !is_held_up {
            return Ok(later_end);
        }
        let (end, _) = self.end_of(list, marks);
        Ok(self.lowest_number_after(&end).await?.min(later_end))
    }

    async fn lowest_number_after(&self, position: &Position) -> Result<RecordNumber, Error> {
        let mut among = vec![self.record_at(position.head.offset).await?..ChunkOrdinal::MAX];
        for lease in &position.leases {
            let end = ChunkOrdinal::start_of(self.chunk_size.index_of(lease.end));
            among.push(self.record_at(lease.next.offset).await?..end);
        }
        self.call(&FindNumber { added: Added, file: self.file, among }).await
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
