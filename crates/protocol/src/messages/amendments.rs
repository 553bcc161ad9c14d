//! Client to coordinator: the changes to a file's past that its readers must hear of (S11, S16).

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::level::Added;
use crate::{FileId, Offset, Rights, Version, WriterId};

requests! {
    715: ListAmendments => Vec<Amendment>, |it| File(Rights::READ, it.file), reads 0;
    716: ListCuts => Vec<SealCut>, |it| File(Rights::READ, it.file), reads 0;
}

/// Lists a file's amendments, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListAmendments {
    pub file: FileId,
    pub added: Added<1>,
}

/// Lists what second seals have cut from a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListCuts {
    pub file: FileId,
    pub added: Added<2>,
}

/// Offsets that a second seal has taken back, whose records a reader may have been given (S13).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealCut {
    pub offsets: Range<Offset>,
    /// The Kafka producers that had batches there, whose retries have no mark (K3). `None` if no holder ever listed them.
    pub kafka_writers: Option<super::kafka_batches::NextSequences>,
}

/// A change to a part of a file that readers may already have passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The version that it gave the file. Unlike a count, that never goes back when a backup is restored.
    pub version: Version,
    pub offsets: Range<Offset>,
    pub kind: AmendmentKind,
    /// The numbered batches in these offsets that were retried while a seal lacked them.
    pub retried: Vec<RetriedBatch>,
    /// The Kafka producers that have batches in these offsets, which they may have retried while a seal lacked them (K3).
    pub kafka_writers: super::kafka_batches::NextSequences,
}

/// The first copy of a numbered batch that was sent again under a substitute writer. Readers take its frames for that
/// writer's, which makes the retry an ordinary resend of them (S23).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetriedBatch {
    /// The offsets of its records in one chunk.
    pub offsets: Range<Offset>,
    /// The writer of those records, as a primary stores it (S8). The offsets are only their sender's word, and this keeps
    /// it from naming another token's records.
    pub original: WriterId,
    /// The substitute, as a primary stores it.
    pub writer: WriterId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AmendmentKind {
    /// A disk came back with frames that a seal lacked, and they now fill these offsets.
    Reopened {
        /// The frames' tags prove that some of them had been committed.
        was_committed: bool,
        /// Their writers' later frames can only be at this offset or above it (W2).
        successors_from: Offset,
    },
    /// An operator gave up on the acknowledged record at the first of these offsets.
    GivenUp,
    /// An operator accepted the loss of a history that may have had records here (S19).
    LostHistory,
    /// The [`GivenUp`](Self::GivenUp) at these offsets concerned a lease that had old images. If that lease ends here, it may
    /// have lost any number of records, though no void says so.
    LostEnd,
}

/// The version of the last of a file's amendments, or 0 if it has none.
pub fn last_version(amendments: &[Amendment]) -> Version {
    amendments.last().map_or(Version(0), |amendment| amendment.version)
}
