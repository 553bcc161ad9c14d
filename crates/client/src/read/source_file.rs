//! The file that a reader reads, with the reader's timeouts, and the queries on the file's layout.

use std::ops::Range;
use std::time::Duration;

use protocol::messages::layout::{Layout, LayoutTail, Locate};
use protocol::{ChunkIndex, ChunkSize, FileId, Offset};

use crate::{Client, Error};

#[derive(Clone)]
pub struct SourceFile {
    pub client: Client,
    pub file: FileId,
    pub chunk_size: ChunkSize,
    pub give_up_after: Duration,
    /// How long a follower waits for a seal to be finalized before it reads the provisional chunk.
    pub hold_back_for: Duration,
    /// A look-back waits only briefly for a seal to be finalized, and then skips the provisional chunk.
    pub allows_repeats: bool,
}

impl SourceFile {
    pub async fn locate(&self, from: ChunkIndex, limit: u32) -> Result<Layout, Error> {
        let limit = limit.clamp(1, self.client.config().locate_chunks);
        let timeout = self.give_up_after.min(self.client.config().timeout);
        self.client.call_within(&Locate { file: self.file, from, limit }, timeout).await
    }

    /// Whether at most `limit` bytes are stored in `range`. Offsets don't tell, since a failover can skip many (S12).
    pub async fn stores_at_most(&self, range: Range<Offset>, limit: u64) -> Result<bool, Error> {
        let bytes_from = |start: Offset| range.end.0.saturating_sub(start.0);
        let (mut at, mut stored) = (range.start, 0);
        while stored <= limit && stored.saturating_add(bytes_from(at)) > limit {
            let layout = self.locate(self.chunk_size.index_of(at), u32::MAX).await?;
            for chunk in &layout.chunks {
                let start = self.chunk_size.start_of(chunk.handle.index);
                // However short a chunk is, it takes a request to read it.
                let bytes = chunk.digest.length.max(self.chunk_size.bytes() / 64);
                stored += bytes_from(start).min(bytes.into());
                at = self.chunk_size.start_of(chunk.handle.index + 1);
            }
            at = match layout.tail {
                LayoutTail::More => at,
                LayoutTail::Unsealed { indices, .. } if self.chunk_size.index_of(at) < indices.end => {
                    self.chunk_size.start_of(indices.end)
                }
                LayoutTail::Open(lease) => {
                    stored += bytes_from(self.chunk_size.start_of(lease.unrecorded).max(at));
                    range.end
                }
                LayoutTail::Unsealed { .. } | LayoutTail::End { .. } => range.end,
            };
        }
        Ok(stored <= limit)
    }

    /// The start of the earliest chunk from which at most `limit` bytes are stored before `end`.
    pub async fn look_back_horizon(&self, end: Offset, limit: u64) -> Result<Offset, Error> {
        let (mut low, mut high) = (0, self.chunk_size.index_of(end).0);
        while low < high {
            let middle = low.midpoint(high);
            if self.stores_at_most(self.chunk_size.start_of(ChunkIndex(middle))..end, limit).await? {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Ok(self.chunk_size.start_of(ChunkIndex(high)))
    }

    pub fn chunk_start(&self, offset: Offset) -> Offset {
        self.chunk_size.start_of(self.chunk_size.index_of(offset))
    }
}
