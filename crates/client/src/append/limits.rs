//! Checking a record before its file is made, so that a refusal leaves no empty file.

use protocol::ChunkSize;
use protocol::level::Added;
use protocol::messages::namespace::GetChunkSize;
use protocol::pack::NewRecord;

use crate::{Client, Error};

/// Which records a cluster takes.
#[derive(Clone, Copy, Debug)]
pub struct RecordLimits {
    chunk_size: ChunkSize,
}

impl Client {
    #[doc(hidden)]
    pub async fn record_limits(&self) -> Result<RecordLimits, Error> {
        Ok(RecordLimits { chunk_size: self.call(&GetChunkSize(Added)).await? })
    }
}

impl RecordLimits {
    /// The length of the longest record.
    pub fn bytes_max(self) -> usize {
        self.chunk_size.max_record_bytes()
    }

    /// Fails as an appender would.
    pub fn check(self, record: NewRecord<'_>) -> Result<(), Error> {
        super::check_record(&record, self.chunk_size)
    }
}
