//! Leases: who may write which chunks of a file.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Addr, ChunkIndex, DiskId, FileId, Handle, Holder, Incarnation, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId {
    pub file: FileId,
    pub version: Version,
}

impl LeaseId {
    pub fn handle(self, index: ChunkIndex) -> Handle {
        Handle { lease: self, index }
    }
}

impl fmt::Display for LeaseId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.file, self.version)
    }
}

/// One of a lease's three slots: a disk, as run by one particular process (S1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSlot {
    pub addr: Addr,
    pub disk: DiskId,
    pub incarnation: Incarnation,
}

impl ReplicaSlot {
    pub fn holder(&self) -> Holder {
        Holder { addr: self.addr.clone(), disk: self.disk }
    }
}

/// A grant to one primary and two secondaries to write consecutive chunks of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub id: LeaseId,
    /// The primary, then the secondaries.
    pub replicas: [ReplicaSlot; 3],
    pub first: ChunkIndex,
    /// The first chunk that isn't in the coordinator's table yet. Those before it are finished.
    pub unrecorded: ChunkIndex,
    /// The first chunk that the lease doesn't cover.
    pub limit: ChunkIndex,
}

impl Lease {
    pub fn primary(&self) -> &ReplicaSlot {
        &self.replicas[0]
    }

    pub fn secondaries(&self) -> [&ReplicaSlot; 2] {
        [&self.replicas[1], &self.replicas[2]]
    }
}

/// A lease of a wide file: one that was granted while another had yet to end, or along with another. All of this is
/// fixed at the grant.
///
/// A lease that isn't concurrent is *exclusive*. Every earlier lease precedes it, and it precedes every later one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConcurrentLease {
    pub version: Version,
    /// Its range, which no other lease has a part of (W1). What it doesn't use is a gap.
    pub chunks: Range<ChunkIndex>,
    /// The earlier leases that hadn't ended when it was granted.
    pub overlaps: Vec<Version>,
}

impl ConcurrentLease {
    /// Whether `other` had been closed, sealed or skipped when this one was granted.
    pub fn is_preceded_by(&self, other: Version) -> bool {
        other < self.version && !self.overlaps.contains(&other)
    }
}
