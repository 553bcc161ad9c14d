//! The outcome of a failover, as the leader proposes it (S10).

use protocol::{ChunkDigest, Offset};
use serde::{Deserialize, Serialize};

/// Where the lease's data ends, and the chunks that it leaves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealDecision {
    pub end: Offset,
    /// The highest commit mark that anyone reported. No later seal may end below it (S13).
    pub commit: Offset,
    /// Consecutive from the lease's first chunk that isn't in the table. None is empty, and all but the last are padded.
    pub chunks: Vec<SealedChunk>,
    /// No live replica vouches for the end, so the rest of the lease's range is never given out again (S12).
    pub keeps_range: bool,
    /// One of the disks that the end rests on is away or counts as destroyed, and may come back with more (T5).
    pub lacks_a_disk: protocol::level::Hint<1, bool>,
    /// The fenced primary itself gave `commit`, so nothing beyond that was acknowledged (S13).
    pub is_commit_final: protocol::level::Hint<2, bool>,
    /// One disk's denial ended the last chunk, beside a disk that answered and may have lost the next frame (S10).
    pub has_lone_denial: protocol::level::Hint<4, bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedChunk {
    pub digest: ChunkDigest,
    /// Wholly below a commit mark, so it keeps the lease's version. The others get the seal's (S11).
    pub finished: bool,
    /// Which of the lease's replicas hold it, by slot.
    pub held: [bool; 3],
}
