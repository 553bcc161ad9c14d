//! One file of a snapshot, and which of its source's chunks it has.

use std::ops::Range;
use std::time::SystemTime;

use protocol::{ChunkDigest, ChunkIndex, FileId, FilePath, Version};
use serde::{Deserialize, Serialize};

use crate::File;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pin {
    pub snapshot: FileId,
    pub source: FileId,
    pub path: FilePath,
    pub created: SystemTime,
    /// The source as it was, with the totals of only what is pinned.
    pub file: File,
    pub extent: Extent,
    /// How many bytes of the source had been trimmed since its oldest snapshot, when this one was taken.
    pub trimmed_bytes_before: u64,
    /// An operator has given up on one of its frames since, so its numbers may no longer hold (T5).
    pub may_have_void: bool,
}

/// A range of chunks, less what the leases that were unsettled have gone on to write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    chunks: Range<ChunkIndex>,
    /// In order, and apart from each other.
    cuts: Vec<Cut>,
}

/// Where a pin ends within one lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub lease: Version,
    /// The pin has nothing of these chunks but a prefix of the first.
    pub chunks: Range<ChunkIndex>,
    pub prefix: ChunkDigest,
}

impl Extent {
    pub fn new(chunks: Range<ChunkIndex>) -> Self {
        Self { chunks, cuts: Vec::new() }
    }

    pub fn chunks(&self) -> &Range<ChunkIndex> {
        &self.chunks
    }

    pub fn cuts(&self) -> &[Cut] {
        &self.cuts
    }

    /// Leaves out the rest of a lease, unless the pin already ends sooner in that lease.
    pub fn cut(&mut self, cut: Cut) {
        let first = cut.chunks.start;
        if cut.chunks.is_empty() || !self.chunks.contains(&first) || self.cut_at(first).is_some() {
            return;
        }
        let nth = self.cuts.partition_point(|other| other.chunks.start < first);
        self.cuts.insert(nth, cut);
    }

    /// Whether the pin has the byte at this position of a chunk, if the chunk is that long.
    pub fn covers(&self, index: ChunkIndex, position: u32) -> bool {
        let is_in_prefix = |cut: &Cut| index == cut.chunks.start && position < cut.prefix.length;
        self.chunks.contains(&index) && self.cut_at(index).is_none_or(is_in_prefix)
    }

    fn cut_at(&self, index: ChunkIndex) -> Option<&Cut> {
        self.cuts.iter().find(|cut| cut.chunks.contains(&index))
    }

    /// In order, each range of chunks that the pin has whole, with the cut that follows it.
    pub fn stretches(&self) -> impl Iterator<Item = (Range<ChunkIndex>, Option<&Cut>)> {
        let starts = [self.chunks.start].into_iter().chain(self.cuts.iter().map(|cut| cut.chunks.end));
        let cuts = self.cuts.iter().map(Some).chain([None]);
        starts.zip(cuts).map(|(start, cut)| (start..cut.map_or(self.chunks.end, |it| it.chunks.start), cut))
    }
}
