//! Client to chunkserver: appending and reading.

use serde::{Deserialize, Serialize};

use super::LONG_POLL;
use super::fences::{AppendFence, LeaseTime};
use crate::level::Hint;
use crate::{
    Access, ChunkDigest, DiskId, Handle, Incarnation, LeaseId, Offset, Request, Rights, Sequence, Version,
    WriterId,
};

requests! {
    300: Append => Appended, |it| File(Rights::APPEND, it.lease.file);
    303: Ping => Incarnation, |_| Anyone;
    304: ReportDamage => (), |it| File(Rights::READ, it.handle.lease.file);
    305: Check => Checked, |it| File(Rights::READ, it.handle.lease.file), waits CHECK_QUEUE_TIMEOUT, reads 0;
}

/// The most that an [`Append`] may carry.
pub const MAX_APPEND_BYTES: usize = crate::frame::MAX_FRAME_BYTES;

/// The most records that a writer may have sent and not yet heard about. A pack counts as one.
pub const MAX_OUTSTANDING_RECORDS: u64 = 1 << 14;

/// The most that a [`Read`] may ask for.
pub const MAX_READ_BYTES: u32 = 4 << 20;

/// A [`Check`] or a [`ReportDamage`] that has waited this long for its turn at the disk is refused.
pub const CHECK_QUEUE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// Appends one writer's records, at the primary. The payload is their frames, unstamped, with consecutive
/// sequence numbers. With no payload, it only asks for the commit mark.
///
/// Requests on one connection are taken in order, and each is taken whole or not at all. After `NoLease` or
/// `InDoubt`, find the next lease. After `OutOfOrder`, `Corrupt` or a lost connection, resend from the oldest
/// outstanding record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub lease: LeaseId,
    /// The id in the frames. The primary stores it [bound](WriterId::bind) to the request's token, if there is one.
    pub writer: WriterId,
    /// The writer has its answer for everything before this, or has given up on it (S8).
    pub oldest_outstanding: Sequence,
    /// Only a gateway's appends have one (S25).
    pub fence: Hint<4, Option<Box<AppendFence>>>,
}

/// Every record of the request is synced on three disks (S5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appended {
    /// One for each frame.
    pub offsets: Vec<Offset>,
    /// A frame boundary. Whatever is first sent from now on will land at or after it (S9).
    pub commit: Offset,
    /// The primary's proof of `commit`, which a writer passes on in [`CannotReach`](super::layout::CannotReach).
    pub commit_tag: u64,
    /// For each frame, how many of the lease's records come before it (T4). It is empty at level 0.
    pub ordinals: Hint<1, Vec<u64>>,
    /// The primary's clock, once its lease has had an append with a fence.
    pub clock: Hint<4, Option<LeaseTime>>,
}

/// Reads part of a replica that is at exactly `version` (S14). The reply's payload is the raw bytes, for the
/// reader to verify. They stop short only where the replica does.
///
/// An open lease's chunks are at the lease's version. They are read no further than a [`CommitMark`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub disk: DiskId,
    pub handle: Handle,
    pub version: Version,
    pub position: u32,
    pub length: u32,
}

impl Request for Read {
    type Reply = ();
    const METHOD: u16 = 301;
    const IS_READ_ONLY: bool = true;

    fn access(&self) -> Access<'_> {
        Access::File(Rights::READ, self.handle.lease.file)
    }

    fn reply_bytes(&self) -> usize {
        self.length as usize
    }
}

/// Asks a primary how far its lease's data goes. It answers only once it has shown, after this request
/// arrived, that it is still the primary (S15). Otherwise it says `NoLease`.
///
/// The reply's payload is up to `max_bytes` from `from` on, within one chunk and below the mark. The primary
/// may send fewer, or none, and may stop in the middle of a frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    pub lease: LeaseId,
    pub from: Offset,
    pub max_bytes: u32,
    /// If there is nothing past `from`, hold the request until there is.
    pub wait: bool,
}

impl Request for Tail {
    type Reply = CommitMark;
    const METHOD: u16 = 302;
    const MAX_WAIT: std::time::Duration = LONG_POLL;
    // It declares no bytes: set aside for the whole of a long poll, they would let a few idle files block a connection.
    const IS_READ_ONLY: bool = true;

    fn access(&self) -> Access<'_> {
        Access::File(Rights::READ, self.lease.file)
    }
}

/// The offset up to which all three replicas have synced. After a pad, it is the start of the next chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitMark(
    pub Offset,
    /// How many of the lease's records are below the mark (T4).
    pub Hint<1, Option<u64>>,
    /// No frame of the lease from the mark on has an earlier stamp than this, or ever will (T10).
    pub Hint<1, crate::TimeOfDay>,
);

impl From<Offset> for CommitMark {
    /// A mark as level 0 gives it.
    fn from(offset: Offset) -> Self {
        Self(offset, Hint::default(), Hint::default())
    }
}

/// Asks for the server's incarnation, to learn whether it is alive and is still the same process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ping;

/// A replica's bytes didn't verify. The server checks for itself, and tells the coordinator if it agrees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportDamage {
    pub disk: DiskId,
    pub handle: Handle,
}

/// Has a server read a whole replica from its disk, and say what it found. Damage is reported, and so repaired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub disk: DiskId,
    pub handle: Handle,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    pub version: Version,
    /// As far as the bytes verify.
    pub verified: ChunkDigest,
    /// The position of the first pack that passes its checksum, but can't be unpacked.
    pub undecodable_pack: Hint<1, Option<u32>>,
}
