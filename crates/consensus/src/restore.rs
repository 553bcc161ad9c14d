//! Restoring a cluster from a backup file, or from one stopped member's data directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use protocol::Addr;
use rpc::{CallError, Identity, Pool};
use runtime::disk;

use crate::admin::MAX_MEMBERS;
use crate::messages::GetStatus;
use crate::storage::{Backup, BackupHeader, Directory, StorageError};
use crate::{StartError, StateMachine};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("can't use {path}: {reason}")]
    Unusable { path: PathBuf, reason: String },
    #[error(transparent)]
    Directory(#[from] StartError),
    #[error("name 1 to {MAX_MEMBERS} coordinators, this one ({0}) among them")]
    Members(Addr),
    #[error("the coordinator at {0} is running with its old data; stop it, and move its directory away")]
    StillRunning(Addr),
    #[error(
        "something is running at {0}, and may be a coordinator with its old data ({1}); stop it, or give the \
         operator's --credentials if the cluster is secured"
    )]
    MayBeRunning(Addr, CallError),
}

impl<M: StateMachine> Backup<M> {
    /// Reads a backup file, or a stopped member's data directory.
    pub async fn read(path: &Path) -> Result<Self, RestoreError> {
        let backup = match disk::list(path).await {
            Ok(_) => Self::read_directory(&Directory::lock(path).await?).await,
            Err(_) => Self::read_file(path).await,
        };
        backup.map_err(unusable(path))
    }

    pub async fn read_header(path: &Path) -> Result<BackupHeader, RestoreError> {
        BackupHeader::read_file(path).await.map_err(unusable(path))
    }

    /// Writes the data directory of the member at `addr`. The other `members` are to be started blank.
    ///
    /// The new log has nothing to do with the old: its first command will have an index above 1, and no more is
    /// promised.
    pub async fn restore(
        self,
        dir: &Path,
        addr: &Addr,
        members: &[Addr],
        identity: Identity,
    ) -> Result<(), RestoreError> {
        let members = Vec::from_iter(members.iter().cloned().collect::<BTreeSet<_>>());
        if !members.contains(addr) || members.len() > MAX_MEMBERS {
            return Err(RestoreError::Members(addr.clone()));
        }
        let pool = Pool::new(identity.allowing_aliases(true));
        for member in &members {
            check_stopped_or_blank(&pool, member).await?;
        }
        self.write_directory(&Directory::lock(dir).await?, addr, &members).await.map_err(unusable(dir))
    }
}

async fn check_stopped_or_blank(pool: &Pool, addr: &Addr) -> Result<(), RestoreError> {
    match pool.call(addr, &GetStatus, STATUS_TIMEOUT).await {
        Ok(found) if found.cluster.is_some() => Err(RestoreError::StillRunning(addr.clone())),
        Ok(_) => Ok(()),
        Err(error) => match runtime::timeout(STATUS_TIMEOUT, runtime::net::connect(addr)).await {
            Ok(Ok(_)) => Err(RestoreError::MayBeRunning(addr.clone(), error)),
            _ => Ok(()),
        },
    }
}

fn unusable(path: &Path) -> impl Fn(StorageError) -> RestoreError {
    |error| RestoreError::Unusable { path: path.to_owned(), reason: error.to_string() }
}
