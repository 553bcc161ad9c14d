//! Why a member can't run.

use std::path::PathBuf;

use protocol::{Addr, ClusterId};

use crate::storage::FORMAT_VERSION;

/// Why a member didn't start, or has stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    #[error("{dir} is in use by another coordinator; stop that one, or choose another directory")]
    Locked { dir: PathBuf },
    #[error("can't use {dir}: {reason}; check the disk, and start the coordinator again")]
    Disk { dir: PathBuf, reason: String },
    #[error("{dir} has format version {found}, and this program reads {FORMAT_VERSION}; upgrade it")]
    Version { dir: PathBuf, found: u16 },
    #[error(
        "{dir} belongs to the coordinator at {owner}; start it at that address, or empty the directory and \
         use `tallyfs member add`"
    )]
    OtherAddr { dir: PathBuf, owner: Addr },
    #[error(
        "{dir} belongs to another cluster ({ours}) than its peers do ({theirs}); check the directory and the \
         peers, or empty the directory to join them"
    )]
    OtherCluster { dir: PathBuf, ours: ClusterId, theirs: ClusterId },
    #[error("the coordinator's timing is impossible: {0}")]
    Config(String),
    #[error("the coordinator in {dir} has stopped: {reason}; check the disk, and start it again")]
    Stopped { dir: PathBuf, reason: String },
}
