//! How far a lease's data goes, chunk by chunk.

use std::collections::VecDeque;

use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Offset};

/// A prefix of a lease's data. Chunks that the coordinator has recorded can be forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LeasePrefix {
    chunk_size: ChunkSize,
    first: ChunkIndex,
    /// All but the last are padded.
    chunks: VecDeque<ChunkDigest>,
}

impl LeasePrefix {
    pub fn new(chunk_size: ChunkSize, first: ChunkIndex) -> Self {
        Self { chunk_size, first, chunks: VecDeque::new() }
    }

    /// The chunk that the next frame goes in, and what it holds so far.
    pub fn open_chunk(&self) -> (ChunkIndex, ChunkDigest) {
        let after = self.first + self.chunks.len() as u32;
        match self.chunks.back() {
            Some(last) if !last.padded => (ChunkIndex(after.0 - 1), *last),
            _ => (after, ChunkDigest::default()),
        }
    }

    pub fn end(&self) -> Offset {
        let (index, digest) = self.open_chunk();
        self.chunk_size.end_of(index, &digest)
    }

    /// The open chunk, `index`, now holds `digest`.
    pub fn grow(&mut self, index: ChunkIndex, digest: ChunkDigest) {
        let (open, before) = self.open_chunk();
        assert!(index == open && digest.length > before.length, "a prefix grows only at its end");
        if before.length > 0 {
            self.chunks.pop_back();
        }
        self.chunks.push_back(digest);
    }

    pub fn forget_before(&mut self, index: ChunkIndex) {
        while self.first < index && self.chunks.pop_front_if(|chunk| chunk.padded).is_some() {
            self.first = self.first + 1;
        }
    }

    pub fn first(&self) -> ChunkIndex {
        self.first
    }

    /// The chunks from `index` on, or `None` if some of them have been forgotten.
    pub fn chunks_from(&self, index: ChunkIndex) -> Option<Vec<ChunkDigest>> {
        let skipped = index.0.checked_sub(self.first.0)?;
        Some(self.chunks.iter().skip(skipped as usize).copied().collect())
    }
}
