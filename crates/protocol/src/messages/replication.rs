//! Chunkserver to chunkserver: primary to secondary, and a copy's target to its sources.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::coding::Purpose;
use crate::level::{Added, Hint, Level};
use crate::{Access, DiskId, Handle, LeaseId, Offset, Refusal, Request};

requests! {
    400: Replicate => (), |_| Chunkserver;
    401: Confirm => (), |_| Chunkserver;
    403: Probe => bool, |_| Chunkserver;
    404: ReplicateBundle => Vec<(u32, Refusal)>, |_| Chunkserver;
}

/// Sends a batch to a secondary. The payload is stamped frames, all in one chunk.
///
/// It is taken only at the secondary's next offset and while not fenced, and answered once synced (S4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replicate {
    pub lease: LeaseId,
    pub offset: Offset,
    pub commit: Offset,
    /// The level that the frames may need. The secondary first brings its disk to that level.
    pub level: Hint<1, Level>,
}

/// Sends batches of several leases to one disk of a secondary, each with its length. The payload is their frames, in order.
///
/// Each is taken or refused by itself, as a [`Replicate`] is. The reply comes once all have their outcomes. It lists those that
/// were refused, by their places here, and all the others are synced (S4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicateBundle(pub Added<3>, pub Vec<(Replicate, u32)>);

/// Checks, for a read, that the sender is still the primary. Succeeds only at a process that the lease names, and that
/// isn't fenced (S15).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirm {
    pub lease: LeaseId,
    pub commit: Offset,
}

/// Follows a batch that is unanswered, on the same connection. The reply shows that the connection works, and says
/// whether the secondary's disk has fallen silent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub lease: LeaseId,
}

/// Reads part of a replica in order to copy it. The reply's payload may stop short, since a slow disk answers with what
/// it has read so far. It is empty only where the replica ends, or at a bad sector.
///
/// Any version will do: all replicas of a handle are prefixes of the same bytes, and a copy counts only if the
/// whole of it matches the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    pub disk: DiskId,
    pub handle: Handle,
    pub position: u32,
    pub length: u32,
    /// If the disk has read nothing in this time, the read is dropped, and the request is refused with `Unavailable`.
    pub timeout: Duration,
    /// It is for a chunk's last copy, and so goes ahead of other repair in the disk's queue.
    pub is_urgent: bool,
    /// It is for coding a chunk, and so gives way to appends.
    pub is_conversion: Hint<1, bool>,
}

impl Fetch {
    pub fn purpose(&self) -> Purpose {
        match (self.is_urgent, *self.is_conversion) {
            (true, _) => Purpose::UrgentRepair,
            (false, true) => Purpose::Conversion,
            (false, false) => Purpose::Repair,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetched {
    /// If the first byte is in a bad sector, how many bytes in a row the replica has there. Its next may be anywhere else.
    pub unreadable_bytes: u32,
}

impl Request for Fetch {
    type Reply = Fetched;
    const METHOD: u16 = 402;
    const IS_READ_ONLY: bool = true;

    fn access(&self) -> Access<'_> {
        Access::Chunkserver
    }

    fn reply_bytes(&self) -> usize {
        self.length as usize
    }
}
