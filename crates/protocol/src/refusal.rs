//! The errors with which a node answers a request.

use serde::{Deserialize, Serialize};

use crate::level::Added;
use crate::messages::consumers::Superseded;
use crate::messages::fences::{LeaseTime, SenderId};
use crate::messages::layout::LeaseOffer;
use crate::{Addr, FileId, FilePath, LogIndex, Offset};

/// Unless it is [`InDoubt`](Self::InDoubt) or [`Unconfirmed`](Self::Unconfirmed), a refusal means that this send of the
/// request changed nothing.
///
/// Variants travel by position, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the request was cut short, and may or may not have taken effect")]
    InDoubt,
    #[error("{0}")]
    Invalid(String),
    /// A transient condition, such as too few healthy servers.
    #[error("{0}")]
    Unavailable(String),

    #[error("the coordinators have no leader; check that most of them are running, and that `init` was run")]
    NotLeader { leader: Option<Addr>, members: Vec<Addr> },
    #[error("the coordinator doesn't know this server process")]
    NotRegistered,

    #[error("{0}: no such file or directory")]
    NotFound(FilePath),
    #[error("{0} already exists")]
    Exists(FilePath),
    #[error("{0} is not a directory")]
    NotADirectory(FilePath),
    #[error("{0} is a directory")]
    IsADirectory(FilePath),
    #[error("{0} is not empty")]
    NotEmpty(FilePath),
    #[error("the file has been removed or replaced")]
    Removed,
    #[error("that part of the file has been trimmed; it now starts at offset {start}")]
    Trimmed { start: Offset },
    #[error("the cluster is out of space; add servers, or empty the trash of what is no longer needed")]
    Full,

    #[error("this server doesn't hold that lease, or no longer")]
    NoLease,
    #[error("an earlier record or batch hasn't arrived")]
    OutOfOrder,
    #[error("the bytes were damaged on the way")]
    Corrupt,
    #[error("this server has no such disk")]
    NoDisk,
    #[error("this server has no replica of that chunk at that version")]
    NoReplica,
    #[error("the server's disk failed: {0}")]
    DiskFailed(String),

    /// The caller sent no credential, or a token that is unknown, expired or revoked.
    #[error("{0}")]
    Unauthenticated(String),
    /// The caller is known, and may not do that.
    #[error("{0}")]
    Forbidden(String),
    #[error("the file token for this file has run out, or isn't the coordinator's")]
    BadFileToken(FileId),
    /// The request named a file or directory by its path and its id, and the path now leads to another (S20).
    #[error("{0} has been replaced since it was looked up, and what is there now was left alone")]
    Replaced(FilePath),
    /// An `Open` found nothing at its path when the log was at `seen`. A creation can be bound to that look (S22).
    #[error("{path}: no such file or directory")]
    NoFile { path: FilePath, seen: LogIndex },
    /// The leader can't answer until something has happened that may be moments away. The caller asks again until its timeout.
    #[error("{0}")]
    NotYet(String),
    /// The change has been made, but nothing could show its loss if the coordinators went back to older data (S19). The
    /// caller asks again until its timeout, and is then left in doubt.
    #[error("{1}")]
    Unconfirmed(Added<1>, String),
    #[error("{1}")]
    Superseded(Added<1>, Superseded),
    /// The file takes no appends until space is freed or a quota on bytes is raised.
    #[error("{1}")]
    OverQuota(Added<1>, String),
    /// A resent record may be in an earlier lease, and this one has no window for it. The leader can find out (S9).
    #[error("a record was resent too late to be stored unchecked, and is being looked for")]
    AskLeader(Added<3>),
    /// Like `NoLease`, with the answer that an `AwaitLease` for that lease would get.
    #[error("the lease has ended")]
    Moved(Added<3>, Vec<LeaseOffer>),
    /// A request that a gateway relayed has come after its expiry (S25).
    #[error(
        "the request was held up until its sender may have given up on it, so it wasn't carried out; try again"
    )]
    Expired(Added<4>),
    /// Another gateway has brought records of this sender since the append's date (S25).
    #[error("a batch was overtaken by a later one of its sender")]
    Overtaken { added: Added<4>, sender: SenderId, now: LeaseTime },
}

impl From<Superseded> for Refusal {
    fn from(cause: Superseded) -> Self {
        Self::Superseded(Added, cause)
    }
}
