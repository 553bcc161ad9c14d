//! Why a member can't run.

use std::path::PathBuf;

use protocol::level::Level;
use protocol::{Addr, ClusterId};

use crate::storage::FIRST_FORMAT;

/// Why a member didn't start, or has stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    #[error("{dir} is in use by another coordinator; stop that one, or choose another directory")]
    Locked { dir: PathBuf },
    #[error("can't use {dir}: {reason}; check the disk, and start the coordinator again")]
    Disk { dir: PathBuf, reason: String },
    #[error("can't use {dir}: {}", other_format(*found))]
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
    #[error(
        "{dir} was restored from a backup, but the coordinator at {other} still has its data, which may be newer; \
         to keep that, empty this directory; to go on with the restore, stop every other coordinator and move its \
         directory away"
    )]
    RestoredBesideData { dir: PathBuf, other: Addr },
    #[error(
        "{dir} was restored for a group without {peer}, which this coordinator was started with; restore again \
         into an empty directory, with every coordinator in --cluster"
    )]
    RestoredWithout { dir: PathBuf, peer: Addr },
    #[error(
        "{dir} is from before the restore that the coordinator at {other} belongs to, and is unchanged; to join \
         the restored group, move it away; to give the restore up, stop that group and move its directories away"
    )]
    Superseded { dir: PathBuf, other: Addr },
    #[error(
        "{dir} holds committed changes that the leader lacks, and has been left as it was; if it is the newer, stop \
         every coordinator, put all the newer directories back, and then start them; if not, move it away"
    )]
    Diverged { dir: PathBuf },
    #[error(
        "the other coordinators went on without this one's last changes, which no chunkserver that is up knows to have \
         been confirmed; its data is kept in {kept_in}; start it again, and it will copy the others'"
    )]
    GaveWay { kept_in: PathBuf },
    #[error("the coordinator's timing is impossible: {0}")]
    Config(String),
    #[error("the coordinator in {dir} has stopped: {reason}; check the disk, and start it again")]
    Stopped { dir: PathBuf, reason: String },
}

/// What to say of a directory or a backup that is in another format than this program's.
pub(crate) fn other_format(found: u16) -> String {
    let remedy = if found < FIRST_FORMAT {
        "nothing converts it, so use the older Tallyfs that wrote it, and copy the files to a new cluster"
    } else {
        "upgrade Tallyfs"
    };
    let newest = Level::NEWEST.format(FIRST_FORMAT);
    format!("it has format version {found}, and this program reads only {FIRST_FORMAT} to {newest}; {remedy}")
}
