//! Operator to coordinator: backing up the catalog, and going on from an old one (S19).

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::changes::Once;
use crate::level::Added;
use crate::{Addr, ClusterId, LogIndex, LogPosition, Nonce};

requests! {
    702: BeginBackup => CatalogInfo, |_| Backup, waits BeginBackup::REPORT_TIMEOUT.saturating_add(BeginBackup::NEW_LEASE_TIMEOUT), once nonce;
    703: ReadBackup => Option<Bytes>, |_| Backup, waits Duration::from_secs(5), repeatable "it changes nothing in the catalog";
    704: GetLoss => Option<Loss>, |_| Observer, repeatable "it changes nothing";
    705: AcceptLoss => (), |_| Operator, waits Duration::from_secs(15), repeatable "it ends only the alarm that its caller saw";
    710: Once<Resume> => (), |_| Operator, once nonce;
    711: Once<ForgetUnknown> => (), |_| Admin, once nonce;
}

/// Accepting a loss raises each file's version by at least this much, which is how a reader notices it (S19).
pub const LOST_VERSIONS_MIN: u32 = 1 << 20;

/// Has the leader set aside the catalog as it is now. It keeps one at a time, for as long as that is being read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeginBackup {
    pub nonce: Nonce,
    /// Where the backup that this one is to replace was taken. The request is refused if that was in this
    /// cluster, and the leader's history lacks it.
    pub replaces: Option<(ClusterId, LogPosition)>,
}

impl BeginBackup {
    /// How long the leader waits for each lease to report its commit mark or be sealed. A silent primary's lease runs
    /// out within this.
    pub const REPORT_TIMEOUT: Duration = Duration::from_secs(15);
    /// How long it then waits for the leases that were granted meanwhile. An empty one answers at once.
    pub const NEW_LEASE_TIMEOUT: Duration = Duration::from_secs(1);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogInfo {
    pub index: LogIndex,
    /// When it last changed.
    pub as_of: SystemTime,
    pub files: u64,
    pub chunks: u64,
}

/// Asks for the backup file's blocks in turn, from 0. There is `None` after the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadBackup {
    pub nonce: Nonce,
    pub block: u64,
}

/// Asks what history the catalog lacks. The answer is `None` unless the leader has stopped because of such a loss.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetLoss;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Drawn when the leader raised its alarm, so no other alarm has it.
    pub alarm: Nonce,
    /// The newest log index that a server has reported, and that the catalog lacks.
    pub newest_shown: Option<LogIndex>,
    /// Servers in the catalog that haven't said what they know.
    pub silent: Vec<Addr>,
}

/// Gives up the history that the catalog lacks, and carries on. It is no error if there is none to give up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptLoss {
    /// From the [`Loss`] that the caller saw. Any other loss is left alone (S22).
    pub alarm: Nonce,
    /// Go ahead even if so many servers are silent that a whole lease could have been on them.
    pub without_silent: bool,
}

/// What accepting a loss suspends until an operator has looked at it, since the lost history may have changed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Suspended {
    /// The retention rules that haven't been set since.
    #[error("retention")]
    Retention,
    /// The expiry of what was in the trash.
    #[error("trash")]
    Trash,
    /// The tokens that had been made.
    #[error("tokens")]
    Tokens,
    /// `auto.offset.reset`, for Kafka's groups that have no offset.
    #[error("groups")]
    Groups(Added<4>),
}

impl Suspended {
    pub const ALL: [Self; 4] = [Self::Retention, Self::Trash, Self::Tokens, Self::Groups(Added)];

    /// What is resumed to end this suspension at a level.
    pub fn resumed_by(self, level: crate::level::Level) -> Self {
        match self {
            Self::Groups(_) if !level.has(crate::level::Feature::UnreadOffsets) => Self::Retention,
            other => other,
        }
    }
}

/// Ends a suspension. It is no error if there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume(pub Added<1>, pub Suspended);

/// Declares destroyed the servers that joined in a lost history and haven't been back, so that no seal waits for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForgetUnknown(pub Added<1>);
