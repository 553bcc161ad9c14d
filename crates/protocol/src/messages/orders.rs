//! Coordinator to chunkserver. Each order that changes a disk cites the committed decision behind it.

use serde::{Deserialize, Serialize};

use crate::{ChunkIndex, Decision, LeaseId, Offset, Seat, Summary};

requests! {
    600: Nudge => ();
    601: Fence => Testimony;
}

/// Has the server send a heartbeat now, and succeeds once it holds `lease`.
///
/// The coordinator tells clients of a new lease only when all three have answered, so no append finds a
/// replica that hasn't heard of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nudge {
    pub lease: LeaseId,
}

/// Stop taking batches under a lease, even one never heard of; finish the syncs under way; and report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// At or after the decision that the lease is ending.
    pub decision: Decision,
    pub lease: LeaseId,
    /// The seat whose testimony is wanted.
    pub seat: Seat,
    /// The lease's `unrecorded`, which no longer changes once it is ending.
    pub from: ChunkIndex,
}

/// What one seat can say about a lease's data (S10). `chunks[i]` describes the chunk `from + i`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    /// From the process that the lease names, out of its memory: what it has synced. All chunks but the last
    /// are padded.
    Live { commit: Offset, chunks: Vec<Summary> },
    /// From a later process with the same disk: the verified prefix of each chunk, which may be empty.
    Restarted { chunks: Vec<Summary> },
}
