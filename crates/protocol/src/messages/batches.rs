//! Client to coordinator: which writer a numbered batch has, so that every process that sends it sends the same records (S23).

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::namespace::Opened;
use super::producers::{BadEpoch, ProducerEpoch};
use super::width::Bucket;
use crate::level::{Added, Hint, Since};
use crate::{FileId, Fingerprint, Offset, Rights, Sequence, Version, WriterId};

requests! {
    221: ClaimBatch => Claim, |it| File(Rights::APPEND, it.batch.file), repeatable "a copy has the same first record, and changes nothing", cancellable true;
    222: FinishBatch => bool, |it| File(Rights::APPEND, it.batch.file), repeatable "it names its claim, which ends only once", cancellable true;
    1001: FindBatchFile => Option<Opened>, |_| Somewhere(Rights::APPEND), reads 0;
    215: IsSoleSender => bool, |it| File(Rights::APPEND, it.batch.file), reads 0;
}

/// How long the coordinators remember a claim.
pub const RETRY_WINDOW: Duration = Duration::from_secs(600);

/// Some records that fit in one `Append`. Each token has ids of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    pub file: FileId,
    /// A hash of the records, and of whatever tells them from equal ones that are no retry.
    pub digest: Fingerprint,
}

/// The writer and the sequence number of a batch's first record. The rest have the numbers that follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstRecord {
    pub writer: WriterId,
    pub sequence: Sequence,
    /// Whether the records go in compressed packs. Every sender must frame them as the first did, even across a finalizing.
    pub is_packed: Since<1, bool>,
}

/// Asks what to send a batch as. It gets `proposed`, unless it has been claimed within [`RETRY_WINDOW`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimBatch {
    pub batch: BatchId,
    pub bucket: Bucket,
    pub proposed: FirstRecord,
    /// The hash of its producer's name, and the epoch that must be that producer's newest if the batch is new.
    pub producer: Since<1, Option<(Fingerprint, ProducerEpoch)>>,
    /// A hash of the batch and of the path that it was sent to, which is the same whichever file has that path.
    pub alias: Hint<2, Option<Fingerprint>>,
    /// The epoch of the batch that this is a part of. Only the first part has a `producer`.
    pub epoch: Hint<3, Option<ProducerEpoch>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// Send it in one request, with each record marked as resent, since another process may send it too (S9).
    Send {
        first: FirstRecord,
        look_back_to: Offset,
        /// The writer to send it under in place of `first`'s, since a seal has cut off a copy that may yet be put back.
        substitute: Since<1, Option<WriterId>>,
    },
    /// It has been acknowledged, and the coordinators know of no loss of it.
    Stored { first: FirstRecord, placement: Placement },
    /// It is new, and mustn't be sent.
    BadEpoch(Added<1>, BadEpoch),
    /// It was first sent to this file, which has left the path, and must be sent there again.
    Elsewhere { added: Added<2>, file: FileId, lost_through: Version },
    /// It has been acknowledged, and the file may since have lost some of it. Look for its frames from `look_back_to` on, and
    /// send those that are gone as another part.
    Damaged {
        added: Added<3>,
        first: FirstRecord,
        /// The writer that it was stored under.
        writer: WriterId,
        placement: Placement,
        look_back_to: Offset,
    },
    /// It may have been stored, and nothing can show whether it was.
    Untraceable(Added<3>, Untraceable),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Untraceable {
    #[error(
        "this batch's records were acknowledged, but the file has since lost records, and been trimmed where they may have been"
    )]
    Trimmed,
    #[error(
        "the coordinators have lost their latest history, which ended this epoch. This \
         batch's records may have been sent before the loss"
    )]
    LostEpoch,
    #[error(
        "the coordinators have lost their latest history, so for ten minutes a numbered batch needs a new epoch. This \
         batch's records may have been sent before the loss"
    )]
    LostHistory,
}

/// Asks which file a batch was first sent to, by its [alias](ClaimBatch::alias), for a retry whose path has no file now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindBatchFile(pub Added<4>, pub Fingerprint);

/// A part's first sender has stored none of it, and has come to a later lease than its bound is in. The reply is whether no
/// lease before that one has the part or will ever take it, which spares a search at every hand-over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IsSoleSender {
    pub added: Added<3>,
    pub batch: BatchId,
    pub first: FirstRecord,
    pub lease: Version,
}

/// The offsets of a batch's first and last frames in each chunk. One request's frames have no others between them.
pub type Placement = Vec<RangeInclusive<Offset>>;

/// Says what became of a claimed batch. The reply is whether nobody else was told to send it, so that its writer may go on
/// to another batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishBatch {
    pub batch: BatchId,
    pub first: FirstRecord,
    /// Where it was acknowledged, or `None` if its sender has stored none of it, and never will.
    pub placement: Option<Placement>,
}

impl FinishBatch {
    /// A request is no larger than a chunk, so it reaches fewer chunks than this.
    pub const CHUNKS_MAX: usize = 4;
}
