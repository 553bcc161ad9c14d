//! Checking a record before its file is made, so that a refusal leaves no empty file.

use protocol::ChunkSize;
use protocol::level::{Added, Feature, Level};
use protocol::messages::namespace::GetChunkSize;
use protocol::pack::NewRecord;

use crate::{Client, Error};

/// Which records a cluster takes.
#[derive(Clone, Copy, Debug)]
pub struct RecordLimits {
    chunk_size: ChunkSize,
    level: Level,
}

impl Client {
    /// A cluster that can't tell its chunk size yet is given the widest limits, and an appender may refuse more.
    #[doc(hidden)]
    pub async fn record_limits(&self) -> Result<RecordLimits, Error> {
        let level = self.shared.identity.level();
        let chunk_size = match level.has(Feature::ChunkSizeRequests) {
            true => self.call(&GetChunkSize(Added)).await?,
            false => ChunkSize::DEFAULT,
        };
        Ok(RecordLimits { chunk_size, level })
    }
}

impl RecordLimits {
    /// The length of the longest record.
    pub fn bytes_max(self) -> usize {
        self.chunk_size.max_record_bytes_at(self.level)
    }

    /// Fails as an appender would.
    pub fn check(self, record: NewRecord<'_>) -> Result<(), Error> {
        super::check_record(&record, self.chunk_size, self.level)
    }
}
