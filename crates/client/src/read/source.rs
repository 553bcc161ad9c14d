//! A file to read, and how patiently.

use std::time::Duration;

use protocol::messages::layout::{Layout, Locate};
use protocol::{ChunkIndex, ChunkSize, FileId, Offset};

use crate::{Client, Error};

#[derive(Clone)]
pub struct Source {
    pub client: Client,
    pub file: FileId,
    pub chunk_size: ChunkSize,
    pub give_up_after: Duration,
    /// How long a follower waits for a seal to settle before it reads the chunk as it is.
    pub hold_back_for: Duration,
    /// A look-back waits only briefly for a seal to settle, and then goes round it.
    pub allows_repeats: bool,
}

impl Source {
    pub async fn locate(&self, from: ChunkIndex, limit: u32) -> Result<Layout, Error> {
        let limit = limit.clamp(1, self.client.tuning().locate_chunks);
        let patience = self.give_up_after.min(self.client.tuning().patience);
        self.client.call_within(&Locate { file: self.file, from, limit }, patience).await
    }

    pub fn chunk_start(&self, offset: Offset) -> Offset {
        self.chunk_size.start_of(self.chunk_size.index_of(offset))
    }
}
