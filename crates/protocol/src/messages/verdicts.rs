//! Asking the leader whether a frame is a duplicate or a record is stored, and its questions to the holders (V1 to V6).

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::LONG_POLL;
use super::numbers::AwaitNumberOf;
use super::places::SEARCH_READ_BYTES;
use crate::level::Added;
use crate::verdict::{FrameFilter, FrameSummary, Verdict};
use crate::{DiskId, FileId, Handle, LeaseId, Offset, RecordNumber, Rights, Sequence, Version, WriterId};

requests! {
    210: AwaitVerdict => Option<Verdict>, |it| File(Rights::READ, it.file), waits LONG_POLL, reads 32 << 10;
    211: FindRecords => Vec<Finding>, |it| File(Rights::APPEND, it.lease.file), waits LONG_POLL, reads 32 << 10;
    212: IsKnownLive => bool, |it| File(Rights::READ, it.file), reads 0;
    340: ListFrames => FrameList, |_| Coordinator, reads SEARCH_READ_BYTES as usize;
}

/// A reader asks for the verdict on the marked frame at `offset`, in a file or in a snapshot's.
///
/// The reply covers that offset, and as much around it as has been judged and fits. It is `None` when the long poll times out,
/// as it does while an earlier lease isn't final or the frame isn't committed. It is `Trimmed` if the frame has been.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitVerdict {
    pub added: Added<3>,
    pub file: FileId,
    pub offset: Offset,
}

impl AwaitVerdict {
    /// The most runs in a reply. Room for the reply is set aside for the whole of the wait.
    pub const RUNS_MAX: usize = 512;
}

/// Asks whether the catalog can tell that a committed record is no duplicate. If it can't, only a read shows that (V6).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IsKnownLive {
    pub added: Added<3>,
    pub file: FileId,
    pub number: RecordNumber,
}

/// A writer whose resend `lease` won't store asks whether the leases that precede that one have its frames.
///
/// The reply has the findings for a prefix of the frames. A copy that is final is found at once, but any other finding waits until
/// every lease in range is final, so the reply is empty when the long poll times out. It is `NoLease` if `lease` has been sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindRecords {
    pub added: Added<3>,
    pub lease: LeaseId,
    /// The id that the caller sends in its appends. The leader binds it to the caller's token, as a primary would (S8).
    pub writer: WriterId,
    /// In the order of their sequence numbers. Any beyond [`Self::FRAMES_MAX`] get no finding.
    pub frames: Vec<SoughtFrame>,
    /// No lease between this one and `lease` can have stored any of them. `None` if the caller can't tell.
    pub last_in_doubt: crate::level::Hint<4, Option<crate::Version>>,
}

impl FindRecords {
    pub const FRAMES_MAX: usize = 512;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SoughtFrame {
    pub sequence: Sequence,
    pub records: u32,
    pub payload_checksum: u32,
    /// No copy is below this (S9).
    pub bound: Offset,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// A copy is on three disks, and no seal can cut it.
    Found {
        offset: Offset,
        lease: LeaseId,
        /// How to ask for the number of its first record, unless some of its lease has been trimmed.
        number: Option<AwaitNumberOf>,
    },
    /// No copy is below this new bound, which is the start of the writer's lease.
    Absent { bound: Offset },
    /// A copy may have been trimmed or lost, or the frame's bound is older than the file's resend window.
    Unknown,
}

/// The leader asks a holder for the summaries of some frames in the first `length` bytes of a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListFrames {
    pub added: Added<3>,
    pub disk: DiskId,
    pub handle: Handle,
    pub version: Version,
    /// The offset of the chunk's first byte.
    pub chunk_start: Offset,
    /// The chunk's start, or where an earlier list ended.
    pub from: FramePlace,
    /// The list ends here or after a pad, as a [`FindFrame`](super::places::FindFrame)'s search does.
    pub length: u32,
    pub filter: FrameFilter,
}

/// The boundary before a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FramePlace {
    pub position: u32,
    /// How many of the chunk's records come before it.
    pub ordinal: u32,
}

/// A holder that can't read the first header refuses. One that can't read a later one ends its list there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameList {
    /// In order, and no more than [`Self::FRAMES_MAX`].
    pub frames: Vec<FrameSummary>,
    pub voids: Vec<Range<Offset>>,
    /// Where to ask from next, unless that is the request's `length` or the chunk `is_padded`.
    pub end: FramePlace,
    pub is_padded: bool,
}

impl FrameList {
    pub const FRAMES_MAX: usize = 16 << 10;
}
