//! The errors of opening a store, and of using it.

use std::io;
use std::path::PathBuf;

use protocol::frame::BadFrame;
use protocol::messages::chunkserver_control::LostFrame;
use protocol::{ClusterId, Handle, Refusal, Version};
pub(crate) use runtime::is_resource_exhaustion;

/// What to do with a disk that has no sound identity. An older file would have it deny what it has seen since (S19).
pub(crate) const LOST_IDENTITY_ADVICE: &str = "don't put an older identity back; move the directory's contents elsewhere, \
    start the server, and keep them until `tallyfs status` is healthy, since `tallyfs inspect FILE --frames` can print a last copy";

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{0} is locked by another process; stop that one, or use another directory")]
    Locked(PathBuf),
    #[error(
        "{dir} holds {found:?} but no identity file, so it isn't a chunkserver's disk; use an empty directory"
    )]
    NotOurs { dir: PathBuf, found: String },
    #[error(
        "{0} is damaged, or isn't a chunkserver's, so the disk's cluster is unknown; {LOST_IDENTITY_ADVICE}"
    )]
    DamagedIdentity(PathBuf),
    #[error(
        "{path} is either damaged or in disk format {format}, which this program doesn't know; \
         if another release has run on this disk, start that one, and otherwise {LOST_IDENTITY_ADVICE}"
    )]
    DamagedOrOtherFormat { path: PathBuf, format: u32 },
    #[error(
        "{path} is in disk format {format}, which this program no longer reads; \
         use an empty directory, and bring the data over with the earlier program's `cat` and this one's `append`"
    )]
    OldFormat { path: PathBuf, format: u32 },
    #[error("{path} is in disk format {format}, which this program doesn't know; upgrade the program")]
    UnknownFormat { path: PathBuf, format: u32 },
    #[error(
        "the log of {dir} isn't in {home}; mount its device as it was, with nothing mounted over the log, and name it with --log-dir, \
         or only if the device is gone for good, run `touch {dir}/{}` and name a directory on its replacement",
        crate::log_home::LOG_IS_LOST
    )]
    MissingLog { dir: PathBuf, home: PathBuf },
    #[error(
        "{dir} belongs to another cluster ({ours}, not {theirs}); name that cluster's coordinators, or use an empty directory"
    )]
    OtherCluster { dir: PathBuf, ours: ClusterId, theirs: ClusterId },
    #[error("can't keep a disk's log in {dir}: {error}")]
    LogDir { dir: PathBuf, error: io::Error },
    #[error(
        "can't move the log from {from} to {to}, so start the server as before until it has drained: {error}"
    )]
    LogMove { from: PathBuf, to: PathBuf, error: io::Error },
    #[error("can't use {dir} as a disk: {error}")]
    Io { dir: PathBuf, error: io::Error },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the disk has no replica of that chunk at that version")]
    NoReplica,
    #[error("the disk is full; remove or trim files, or add disks")]
    Full,
    #[error("{0}")]
    Failed(String),
    /// The process is short of memory or of file descriptors.
    #[error("{0}")]
    Exhausted(String),
    #[error("replica {handle} takes no append at position {position}")]
    NotAppendable { handle: Handle, position: u32 },
    #[error("the disk already has chunk {handle} at the newer version {version}")]
    Superseded { handle: Handle, version: Version },
    #[error("replica {handle} is damaged at position {position}: {fault}")]
    Damaged { handle: Handle, position: u32, fault: BadFrame },
    #[error("the replica's next {unreadable_bytes} bytes are in a sector that can't be read")]
    BadSector { unreadable_bytes: u32 },
    #[error("replica {handle} has lost the frame at position {position}")]
    Lost { handle: Handle, position: u32, frame: LostFrame },
    /// Nothing shows that the replica had a next frame, but an erased part of the log may have held one.
    #[error("the end of the disk's log is erased, and may have held this chunk's next frame")]
    Erased,
    #[error("the bytes received aren't those of chunk {0}; copy it from another replica")]
    BadCopy(Handle),
    #[error("the disk belongs to cluster {ours}, not {theirs}; empty it, or name its own coordinators")]
    OtherCluster { ours: ClusterId, theirs: ClusterId },
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::NoReplica => Self::NoReplica,
            StoreError::Full => Self::Full,
            StoreError::Failed(reason) | StoreError::Exhausted(reason) => Self::DiskFailed(reason),
            StoreError::BadSector { .. } | StoreError::Erased => Self::DiskFailed(error.to_string()),
            StoreError::NotAppendable { .. } => Self::OutOfOrder,
            StoreError::Damaged { .. } | StoreError::Lost { .. } | StoreError::BadCopy(_) => Self::Corrupt,
            StoreError::Superseded { .. } | StoreError::OtherCluster { .. } => {
                Self::Invalid(error.to_string())
            }
        }
    }
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
