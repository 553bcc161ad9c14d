//! The losses that a read by number would cross without coming to their leaps (T5, T9).
//!
//! Below level 3 a leap may come long before its loss, and that of a seal which proves short may come long after it.

use std::ops::Range;

use protocol::messages::numbers::{ChunkOrdinal, LeapCause};
use protocol::{Offset, RecordNumber};

use crate::read::lease_stream::LeaseStream;
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;
use crate::{Client, Error, Gap, Opened};

impl Client {
    /// Fails if a consumer that was moved to this number would cross a loss whose leap is behind it.
    #[doc(hidden)]
    pub async fn check_no_loss_is_hidden(&self, opened: Opened, from: RecordNumber) -> Result<(), Error> {
        let source = self.source(opened, self.config().timeout);
        let loss = source.hidden_loss(from..RecordNumber(u64::MAX), false).await?;
        loss.map_or(Ok(()), |lost| Err(Gap::Lost(lost).into()))
    }
}

impl SourceFile {
    /// The first such loss for a read of these numbers. A read from a cursor, or from a leap's end, has been told of the leaps behind it.
    pub async fn hidden_loss(
        &self,
        numbers: Range<RecordNumber>,
        is_resumed: bool,
    ) -> Result<Option<Range<Offset>>, Error> {
        let losses = self.given_up_offsets().await?;
        if losses.is_empty() || numbers.is_empty() {
            return Ok(None);
        }
        let leaps = self.list_leaps().await?;
        let was_told = is_resumed || leaps.iter().any(|leap| leap.numbers.end == numbers.start);
        let mut may_be_hidden = false;
        for leap in
            leaps.iter().filter(|it| matches!(it.cause, LeapCause::GivenUp | LeapCause::DestroyedLease))
        {
            may_be_hidden |= match (leap.numbers.end <= numbers.start, numbers.end < leap.numbers.start) {
                (true, _) => !was_told,
                (_, true) => leap.cause == LeapCause::DestroyedLease,
                _ => return Ok(None),
            };
        }
        for start in losses.into_iter().filter(|_| may_be_hidden) {
            if self.has_record_before(start, &numbers).await?
                && let Some(loss) = self.loss_from(start).await?
            {
                return Ok(Some(loss));
            }
        }
        Ok(None)
    }

    /// Whether these numbers have the last record before a loss, or the file's first if there is none. So of all the reads that
    /// divide a file's numbers between them, just one answers for the loss.
    async fn has_record_before(&self, loss: Offset, numbers: &Range<RecordNumber>) -> Result<bool, Error> {
        let Some((start, _)) = self.chunk_before(loss).await? else {
            return Ok(numbers.contains(&self.file_numbers().await?.first));
        };
        let chunk = self.chunk_size.index_of(start);
        let last_of = async |count: u32| {
            let last = ChunkOrdinal { chunk, ordinal: count.saturating_sub(1) };
            self.lowest_number_of(&[last..ChunkOrdinal::start_of(chunk + 1)]).await
        };
        let stored = self.locate(chunk, 1).await?.chunks.first().map_or(0, |it| it.digest.records);
        // A read that starts well beyond a loss mustn't need that loss's chunk.
        if stored == 0 || last_of(stored).await? < numbers.start {
            return Ok(false);
        }
        let mut stream = LeaseStream::new(self, ReadMode::Snapshot, start, loss.min(self.chunk_end(start)));
        let mut count = 0;
        while let Some(stretch) = stream.next().await? {
            count += stretch.frames.iter().map(|frame| frame.header.records()).sum::<u32>();
        }
        Ok(count > 0 && numbers.contains(&last_of(count).await?))
    }
}
