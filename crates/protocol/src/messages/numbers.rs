//! Client to coordinator: which record has which number (T1 to T8).
//!
//! Every answer reflects all that was committed before the request arrived.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::LONG_POLL;
use crate::level::Added;
use crate::{ChunkIndex, ClusterId, FileId, LeaseId, Offset, RecordNumber, Rights, Version};

requests! {
    230: ListRuns => RunPage, |it| File(Rights::READ, it.file), reads super::LAYOUT_BYTES;
    231: AwaitRuns => RunPage, |it| File(Rights::READ, it.0.file), waits LONG_POLL, reads 1 << 10;
    232: AwaitNumbered => Option<RecordNumber>, |it| File(Rights::READ, it.file), waits LONG_POLL, reads 0;
    233: FindNumber => RecordNumber, |it| File(Rights::READ, it.file), reads 0;
    239: AwaitNumberOf => Option<NumberOf>, |it| File(Rights::APPEND, it.lease.file), waits LONG_POLL, reads 0;
}

/// The most runs that a page has.
pub const RUNS_PER_PAGE_MAX: u32 = 4096;

/// Names a record by its chunk, and by how many records come before it in that chunk. Pads and voids don't count, and
/// duplicates do. These sort in the order of offsets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkOrdinal {
    pub chunk: ChunkIndex,
    pub ordinal: u32,
}

impl ChunkOrdinal {
    /// Comes after every record.
    pub const MAX: Self = Self { chunk: ChunkIndex(u32::MAX), ordinal: u32::MAX };

    pub fn start_of(chunk: ChunkIndex) -> Self {
        Self { chunk, ordinal: 0 }
    }
}

/// The bounds of a file's numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNumbers {
    /// The lowest number whose record is still stored, or `next` if there is none. If records before that have been lost
    /// and not trimmed, it is the start of their leap.
    pub first: RecordNumber,
    /// One more than the highest number of a live record that has been trimmed. A reader that resumes below this has missed a record (T6).
    /// On a wide file it may be above `first`.
    pub trimmed_below: RecordNumber,
    /// The first number that the catalog has yet to give. An exclusive lease may have used it already (T4).
    pub next: RecordNumber,
}

impl FileNumbers {
    /// Where a consumer goes that is moved to `number`, or else to the file's beginning.
    pub fn place_of_seek(&self, number: Option<RecordNumber>) -> Result<RecordNumber, crate::Refusal> {
        let place = number.unwrap_or(self.first);
        if place < self.first && place < self.trimmed_below {
            let reason = format!("number {place} has been trimmed; the file begins at number {}", self.first);
            return Err(crate::Refusal::Invalid(reason));
        }
        Ok(place)
    }
}

/// Lists the runs of a file's numbers from `from` on, as many as `limit` and [`RUNS_PER_PAGE_MAX`] allow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRuns {
    pub added: Added<1>,
    pub file: FileId,
    pub from: RecordNumber,
    pub limit: u32,
}

/// A [`ListRuns`] that has a wide file numbered while its leases are open (T3).
///
/// Answers as soon as the page has a run, a leap or a [live lease](RunPage::live) newer than the given version, or when the
/// long poll times out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitRuns(pub ListRuns, pub Version);

impl AwaitRuns {
    /// The most runs, and the most leaps, in its reply. Room for the reply is set aside for the whole of the wait, so a full
    /// page would let a few dozen idle files block their connection.
    pub const RUNS_MAX: usize = 16;
}

impl RunPage {
    /// The start of the page, with at most `limit` runs and as many leaps.
    pub fn shortened(mut self, limit: usize) -> Self {
        let cuts =
            [self.runs.get(limit).map(|run| run.first), self.leaps.get(limit).map(|leap| leap.numbers.start)];
        self.until = cuts.into_iter().flatten().min().unwrap_or(self.until);
        self.runs.retain(|run| run.first < self.until);
        self.leaps.retain(|leap| leap.numbers.start < self.until);
        self
    }
}

/// Everything that is known of the numbers from a request's `from` up to `until`. A number in that range which is in no run
/// names no stored record: it was trimmed, leapt over or withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPage {
    pub cluster: ClusterId,
    pub numbers: FileNumbers,
    /// In the order of their numbers. None begins below `from`.
    pub runs: Vec<Run>,
    /// In order, each leap that ends after `from` and begins before `until`.
    pub leaps: Vec<Leap>,
    /// Where to ask from next. There are more pages if this is below `numbers.next`.
    pub until: RecordNumber,
    pub live: Option<LiveLease>,
    /// The lease whose seal the next numbers are waiting for, if it has run out with its end unknown (S12).
    pub skipped: Option<Version>,
    /// Between `numbers.trimmed_below` and this, only dead frames have been trimmed.
    pub dead_below: crate::level::Hint<3, RecordNumber>,
    /// From this up to `numbers.trimmed_below`, a trim has left gaps among records that it was asked to keep (W8).
    pub forced_gaps_from: crate::level::Hint<3, Option<RecordNumber>>,
}

/// Consecutive records of one chunk, which have consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first: RecordNumber,
    pub count: u32,
    pub lease: Version,
    /// The record that has the number `first`.
    pub start: ChunkOrdinal,
}

/// An exclusive lease whose records have their numbers as soon as they are committed (T4). That goes only for records below a
/// commit mark that its primary has given, and for none that follows a void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveLease {
    pub lease: Version,
    /// The number of the lease's first record.
    pub base: RecordNumber,
    /// The record that takes the file's `next` number. If its chunk has no such record, the next chunk's first does.
    pub next: ChunkOrdinal,
}

/// Numbers that were passed over, because the catalog can't know which of them were used, or to warn readers (T5).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leap {
    pub numbers: Range<RecordNumber>,
    pub cause: LeapCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum LeapCause {
    /// If the absent disk turns out to have more records, they are numbered after a [`Self::Reopened`] leap.
    #[error("a lease was sealed while one of its disks was away")]
    AbsentDisk,
    #[error("a disk came back with records that a seal had left out")]
    Reopened,
    #[error("a lease was trimmed before it could be sealed")]
    TrimmedLease,
    #[error("all of a lease's disks were destroyed")]
    DestroyedLease,
    #[error("an operator gave up on a record")]
    GivenUp,
    #[error("an operator accepted the loss of some of the coordinators' history")]
    LostHistory,
}

impl LeapCause {
    /// Whether any reader may pass the leap in silence, since no record is lost, repeated or out of order there.
    pub fn is_harmless(self) -> bool {
        self == Self::AbsentDisk
    }

    /// Whether records may be missing there. Those that follow a reopening are checked one by one instead.
    pub fn stops_readers(self) -> bool {
        !self.is_harmless() && self != Self::Reopened
    }
}

/// Asks where a bounded read ends (T9), and has a wide file numbered while its leases are open (T3).
///
/// Answers with the file's next number, as soon as each lease up to `version` is settled or is numbered up to its mark. Answers
/// with `None` when the long poll times out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitNumbered {
    pub added: Added<1>,
    pub file: FileId,
    /// The file's version when the read began (W5).
    pub version: Version,
    /// The commit mark of each lease that was open then.
    pub marks: Vec<(Version, Offset)>,
}

/// Asks for the lowest number of any record in these ranges, of which there may be one for each of a cursor's positions.
/// If none of those records has a number yet, the answer is no higher than any that they will get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindNumber {
    pub added: Added<1>,
    pub file: FileId,
    pub among: Vec<Range<ChunkOrdinal>>,
}

/// A writer asks for the number of a record that has been acknowledged, and has a wide file numbered meanwhile (T3, T4).
///
/// Answers at once if the lease has a base, otherwise once the record is in a run, and with `None` when the long poll times out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitNumberOf {
    pub added: Added<1>,
    pub lease: LeaseId,
    /// The lease's first chunk.
    pub first: ChunkIndex,
    /// How many records come before it in its lease.
    pub ordinal: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NumberOf {
    /// The lease's acknowledged records with these ordinals have consecutive numbers. For a base, that is all of them.
    Run { ordinals: Range<u64>, first: RecordNumber },
    /// The record has been trimmed since, or some of its lease is gone and wasn't counted.
    Unknown,
}
