//! Finding which of a Kafka producer's batches a file already has, so that a gateway stores none twice (K1, K2, K4).

use serde::{Deserialize, Serialize};

use super::LONG_POLL;
use super::namespace::Opened;
use super::numbers::ChunkOrdinal;
use crate::level::{Added, Hint, Since};
use crate::{DiskId, FileId, Handle, LeaseId, RecordNumber, Rights, Sequence, Version, WriterId};

requests! {
    290: FindBatches => Option<FoundBatches>, |it| File(Rights::APPEND, it.lease.file), waits FIND_WAIT, reads 0;
    880: FindEarlierBatches => Option<Vec<EarlierBatches>>, |it| File(Rights::APPEND, it.file), waits FIND_WAIT, reads 0;
    291: NewProducerId => u64, |_| Somewhere(Rights::ANY), repeatable "an id that nobody uses does no harm";
    330: ListBatches => BatchList, |_| Coordinator, reads 0;
}

/// A [`FindBatches`] may wait once for earlier leases to settle, and once more for numbers.
const FIND_WAIT: std::time::Duration = LONG_POLL.saturating_mul(2);

/// How many of each writer's latest batches are always remembered. An idempotent producer has no more in flight.
pub const LATEST_BATCHES: usize = 5;

/// The most Kafka producers that a primary lets into one chunk (S7), and that a holder's list of it has.
pub const CHUNK_WRITERS_MAX: usize = 16 << 10;

/// The most batches of one writer that an answer has.
pub const FOUND_BATCHES_MAX: usize = 512;

/// A gateway asks the leader what a writer has stored in `lease`, up to a fresh commit mark, and in the leases that precede it.
///
/// Answers once those earlier leases are settled, and with `None` when the long poll times out. Says `NoLease` if `lease` has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindBatches {
    pub added: Added<1>,
    pub lease: LeaseId,
    /// The id that the caller sends in its appends. The leader binds it to the caller's token, as a primary would (S8).
    pub writer: WriterId,
    /// Batches that end before this aren't wanted.
    pub from: Sequence,
    pub producer: Hint<3, Option<KafkaProducer>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KafkaProducer {
    /// A client that has this producer id, and may retry a batch at any later time.
    Idempotent(u64),
    /// A gateway, on behalf of a client that isn't idempotent. It gives up on a batch within a minute.
    Gateway,
}

/// Asks for a producer id that belongs to the caller's token (K1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewProducerId(pub Added<3>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundBatches {
    /// The sequence number after the writer's last record, or zero if the file has none that anybody remembers.
    pub next: Sequence,
    /// The latest of the batches that were wanted, in order.
    pub batches: Vec<NumberedBatch>,
    /// Some of the file's batches may have been forgotten or lost (K4).
    pub may_have_forgotten: bool,
    /// This and the next field are only for level 2's layout.
    pub of_other_tokens: Hint<2, Vec<Vec<NumberedBatch>>>,
    pub is_of_other_name: Hint<2, bool>,
    /// The producer's id belongs to another token, so nothing has been searched, and no session may begin.
    pub is_foreign: Since<3, bool>,
}

/// Gateways of 0.3.0 ask this before a producer's first session in a topic that has had other files. The answer is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindEarlierBatches {
    pub added: Added<2>,
    pub file: FileId,
    pub writer: WriterId,
}

/// It is only for level 2's layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierBatches {
    pub file: Opened,
    pub base: u64,
    pub is_own: bool,
    pub batches: Vec<NumberedBatch>,
}

/// A committed batch, as its producer is told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedBatch {
    pub sequence: Sequence,
    pub records: u32,
    /// The number of its first record, or `None` if it has been trimmed or lost.
    pub number: Option<RecordNumber>,
    /// As in [`StoredBatch`].
    pub checksum: Hint<2, Option<u32>>,
}

impl NumberedBatch {
    pub fn next_sequence(&self) -> Sequence {
        Sequence(self.sequence.0.saturating_add(self.records.into()))
    }
}

/// The leader asks a holder for the latest Kafka batches in the first `length` bytes of a chunk (K1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListBatches {
    pub added: Added<1>,
    pub disk: DiskId,
    pub handle: Handle,
    pub version: Version,
    /// The list ends here or after a pad, as a [`FindFrame`](super::places::FindFrame)'s search does.
    pub length: u32,
    /// With `None`, the list has the [`LATEST_BATCHES`] of every writer.
    pub writer: Option<WriterId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchList {
    /// Each writer's batches are in order.
    pub writers: Vec<(WriterId, Vec<StoredBatch>)>,
    /// There were too many writers, so those that wrote longest ago are left out.
    pub is_partial: bool,
}

/// A frame that holds a Kafka producer's batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredBatch {
    pub sequence: Sequence,
    pub records: u32,
    /// Where its first record is.
    pub place: ChunkOrdinal,
    /// That of its payload, unless it was listed below level 2.
    pub checksum: Hint<2, Option<u32>>,
}

impl StoredBatch {
    pub fn next_sequence(&self) -> Sequence {
        Sequence(self.sequence.0.saturating_add(self.records.into()))
    }
}

/// For each Kafka producer that has batches among some frames, the sequence number after the last of them.
pub type NextSequences = std::collections::BTreeMap<WriterId, Sequence>;

/// Puts one writer's batches in order, and keeps the last `count`.
///
/// A batch has two places only if a reopened seal has brought an earlier copy back (S11). Readers get the later one (T9).
pub fn keep_latest(batches: &mut Vec<StoredBatch>, count: usize) {
    batches.sort_by_key(|batch| (batch.sequence, std::cmp::Reverse(batch.place)));
    batches.dedup_by_key(|batch| batch.sequence);
    batches.drain(..batches.len().saturating_sub(count));
    batches.shrink_to(count);
}
