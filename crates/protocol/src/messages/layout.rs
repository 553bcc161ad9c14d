//! Client to coordinator: where a file's chunks are, and who is writing it.
//!
//! Every answer reflects all that was committed before the request arrived.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::LONG_POLL;
use super::data::CommitMark;
use super::width::Bucket;
use crate::level::{Added, Since};
use crate::{Chunk, ChunkIndex, ClusterId, ConcurrentLease, FileId, Lease, LeaseId, Offset, Rights, Version};

requests! {
    200: AwaitLease => Vec<LeaseOffer>, |it| File(Rights::APPEND, it.file), waits LONG_POLL, repeatable "a lease that nobody uses ends by itself", cancellable true;
    201: Locate => Layout, |it| File(Rights::READ, it.file), reads super::LAYOUT_BYTES;
    202: Watch => Version, |it| File(Rights::READ, it.file), waits LONG_POLL, reads 0;
    203: CannotReach => (), |it| File(Rights::ANY, it.lease.file), repeatable "it names its lease, which ends only once", cancellable true;
    204: TailViaLeader => CommitMark, |it| File(Rights::READ, it.lease.file), waits LONG_POLL, reads 0;
    205: ListLeases => LeaseList, |it| File(Rights::READ, it.file), reads super::LAYOUT_BYTES;
    206: AwaitFence => bool, |it| File(Rights::APPEND, it.lease.file), waits LONG_POLL, reads 0;
    207: FindResendHorizon => Offset, |it| File(Rights::READ, it.file), reads 0;
    220: AwaitBucketLease => Vec<LeaseOffer>, |it| File(Rights::APPEND, it.file), waits LONG_POLL, repeatable "a lease that nobody uses ends by itself", cancellable true;
    208: DeclareRetryTime => (), |it| File(Rights::APPEND, it.file), repeatable "a file keeps the longest time";
}

/// Asks whom to append to, and has a lease granted if there is none that the writer may use.
///
/// Answers as soon as there are open leases that were granted after `past` had ended (W2), and with none when the long
/// poll times out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitLease {
    pub file: FileId,
    /// The lease that the writer has been using, or 0 for a new writer.
    pub past: Version,
}

/// An [`AwaitLease`] for a writer that keeps to a bucket. It is offered only the lease that has the bucket (W2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitBucketLease {
    pub file: FileId,
    pub past: Version,
    pub bucket: Bucket,
}

/// Asks whether a lease has been fenced, for a writer that knows its successors and still awaits its answers.
///
/// Answers as soon as it has been, and with `false` when the long poll times out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitFence {
    pub lease: LeaseId,
}

/// A lease that a writer may use. Each writer takes one of the offers at random, in proportion to their weights.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseOffer {
    pub lease: Lease,
    /// The asker's lease was fenced, so its writers resend at once. Otherwise they first wait for the answers to what
    /// they have sent, since a record that they resent could be stored twice.
    pub past_was_fenced: bool,
    pub weight: u32,
    /// The file can have no other lease until this one ends.
    pub is_exclusive: bool,
    /// Retention keeps the lease's chunks for long enough that a writer may send with an old commit mark, though the lease may
    /// have ended since. If that leaves a record in doubt, the leader can still look for it (V5).
    pub outlasts_resends: crate::level::Hint<4, bool>,
}

/// Lists a file's chunks with index `from` or more, as many as `limit` and the coordinator allow.
///
/// Asked from the last possible index, it lists none, and tells how the file ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locate {
    pub file: FileId,
    pub from: ChunkIndex,
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Every cluster gives out the same file ids, so a reader checks that this is still the one that it opened.
    pub cluster: ClusterId,
    pub version: Version,
    /// Everything before this has been trimmed.
    pub start: Offset,
    /// No record that was trimmed goes beyond this, so a reader that had got here has missed nothing.
    pub trimmed_to: Offset,
    /// Trimmed offsets at or after chunk `from` that held no record, if the coordinator still knows of any. A reader with
    /// a position there has missed nothing of that concurrent lease (W8).
    pub trimmed_gap: Option<Range<Offset>>,
    /// In order. An index that is skipped holds nothing, and never will unless the file is amended.
    pub chunks: Vec<Chunk>,
    pub tail: LayoutTail,
    /// In order, each concurrent lease whose range has a part between `from` and the end of this layout, the tail's
    /// included. Any other lease here is exclusive.
    pub concurrent: Vec<ConcurrentLease>,
    /// The version of the file's last [amendment](super::amendments::Amendment), or 0 if it has none.
    pub amended: Since<1, Version>,
    /// The offsets that second seals took back: those that reach into chunk `from`, and the nearest below it.
    pub cuts: crate::level::Hint<2, Vec<Range<Offset>>>,
    /// The offsets of each provisional seal that begins in chunk `from` or below it, which may yet be cut.
    pub provisional: crate::level::Hint<2, Vec<Range<Offset>>>,
    /// The commit mark of each lease that has a provisional chunk here, or is the unsealed tail. See [`Self::mark_of`].
    pub marks: crate::level::Hint<3, Vec<(Version, Offset)>>,
}

impl Layout {
    /// The highest commit mark that the catalog has for a lease whose end isn't final. No seal cuts a frame that starts below
    /// it (S13). `None` means that no mark is known, as below level 3.
    pub fn mark_of(&self, lease: Version) -> Option<Offset> {
        self.marks.iter().find_map(|(version, mark)| (*version == lease).then_some(*mark))
    }

    /// Where to ask from next, to list the whole file past its unsealed leases. An exclusive lease that is being failed
    /// over is the tail of every later page too, so stop if this doesn't advance.
    pub fn next_page(&self) -> Option<ChunkIndex> {
        match &self.tail {
            LayoutTail::More => match self.chunks.last() {
                Some(chunk) => Some(chunk.handle.index + 1),
                // The page is full of concurrent leases that have no chunks.
                None => self.concurrent.last().map(|lease| lease.chunks.end),
            },
            LayoutTail::End { .. } => None,
            LayoutTail::Open(lease) => {
                self.concurrent.iter().any(|it| it.version == lease.id.version).then_some(lease.limit)
            }
            LayoutTail::Unsealed { indices, .. } => Some(indices.end),
        }
    }
}

/// What comes after the chunks of a [`Layout`]. On a wide file, later leases may follow a concurrent one: ask again
/// from the end of its range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LayoutTail {
    /// More chunks: ask again.
    More,
    /// Nothing, for now. Whatever is appended later from `from` on will be in chunk `next` or after it.
    End { next: ChunkIndex },
    /// A lease's chunks, from its `unrecorded` on. Only its primary knows how far they go (S15).
    Open(Lease),
    /// A lease that has ended, but whose end isn't known yet (S10, W9). This is never the end of the file.
    Unsealed {
        lease: LeaseId,
        /// Where its data may be: from its `unrecorded` to its `limit`.
        indices: Range<ChunkIndex>,
        /// What restarted replicas have verified, once the seal is overdue. Provisional, at the lease's
        /// version, and each replica may be longer than its digest.
        verified: Vec<Chunk>,
    },
}

/// Lists all of a file's unsealed leases, as of one moment (W5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListLeases {
    pub file: FileId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseList {
    pub version: Version,
    /// In the order of their grants, which is also that of their ranges.
    pub leases: Vec<UnsealedLease>,
    /// Any lease that is granted later starts here, or after it.
    pub next: ChunkIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsealedLease {
    pub lease: Lease,
    /// It takes appends, or will once its servers have heard of it. Otherwise it is closed, is being failed over, or has been skipped.
    pub is_open: bool,
    /// It has run out with its end unknown, and will acknowledge nothing more (S12).
    pub is_skipped: bool,
    /// `None` if it is exclusive.
    pub concurrent: Option<ConcurrentLease>,
}

/// How long a writer retries a record, unless it declares a longer time.
pub const DEFAULT_RETRY_TIME: Duration = Duration::from_secs(60);
/// What a trim to a cursor keeps for such writers, with a margin for requests that are delayed.
pub const DEFAULT_RESEND_WINDOW: Duration = Duration::from_secs(120);

/// Says that a writer may retry its records for this long, so that a trim to a cursor keeps their first copies (W8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeclareRetryTime {
    pub added: Added<1>,
    pub file: FileId,
    pub time: Duration,
}

/// Asks how far back a reader that goes on from `offset` may have to look for a resent record's first copy (W8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindResendHorizon {
    pub file: FileId,
    pub offset: Offset,
    /// How long after its first send a record may be stored again. Unless it is below [`DEFAULT_RESEND_WINDOW`], it is
    /// raised to cover what the file's writers have declared.
    pub window: Duration,
}

/// Answers with the file's version, as soon as that is newer than `past` or the long poll times out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    pub file: FileId,
    pub past: Version,
}

/// A writer gets no answer from this lease's primary. The coordinator moves the lease, but not so often that
/// one client with a bad network could starve the rest. It does nothing for a token that may not append.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CannotReach {
    pub lease: LeaseId,
    /// The highest that the primary has given this writer. The lease isn't sealed below it, if its tag is good (S10).
    pub commit: Option<TaggedCommit>,
}

/// The commit mark of an [`Appended`](super::data::Appended), and its tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaggedCommit {
    pub mark: Offset,
    pub tag: u64,
}

/// A reader gets no answer from this lease's primary, and has the leader send its [`Tail`](super::data::Tail) for it.
/// Only the commit mark comes back. The reader fetches the bytes from a secondary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailViaLeader {
    pub lease: LeaseId,
    pub from: Offset,
    pub wait: bool,
}
