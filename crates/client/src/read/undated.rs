//! The losses that a read by time must report though it may never reach them, since a lost record has no stamp (T10, S16).

use std::ops::Range;

use protocol::messages::amendments::AmendmentKind;
use protocol::{Offset, RecordNumber};

use super::lease_stream::LeaseStream;
use super::offset_set::OffsetSet;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::Error;

impl SourceFile {
    /// The void or the gap at one of these offsets, if a frame was given up on there and no disk has filled it since.
    pub async fn loss_among(&self, offsets: &OffsetSet) -> Result<Option<Range<Offset>>, Error> {
        if offsets.is_empty() {
            return Ok(None);
        }
        for amendment in self.list_amendments().await? {
            let offset = amendment.offsets.start;
            if amendment.kind != AmendmentKind::GivenUp || !offsets.contains(offset) {
                continue;
            }
            let mut stream = Box::new(LeaseStream::new(self, ReadMode::Snapshot, offset, offset + 1));
            if Box::pin(stream.next()).await?.is_none_or(|stretch| stretch.frames.is_empty()) {
                return Ok(Some(stream.void_at_end().unwrap_or(offset..self.chunk_end(offset))));
            }
        }
        Ok(None)
    }

    pub async fn check_no_loss_among(&self, offsets: &OffsetSet) -> Result<(), Error> {
        self.loss_among(offsets)
            .await?
            .map_or(Ok(()), |lost| Err(Error::Lost { from: lost.start, to: lost.end }))
    }

    /// Goes back over a leap that ends at `number`, if it stops readers.
    pub async fn before_leap(&self, number: RecordNumber) -> Result<RecordNumber, Error> {
        let previous = RecordNumber(number.0.saturating_sub(1));
        let leaps = self.list_runs(previous..previous).await?.leaps;
        let leap = leaps.iter().find(|leap| leap.numbers.end == number && leap.cause.stops_readers());
        Ok(leap.map_or(number, |leap| leap.numbers.start))
    }
}
