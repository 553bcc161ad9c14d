//! Restoring a cluster from a backup file, or from one stopped member's data directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use protocol::Addr;
use rpc::{Identity, Pool};
use runtime::disk;

use crate::admin::MAX_MEMBERS;
use crate::messages::GetStatus;
use crate::storage::{Backup, Directory, StorageError};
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
        let pool = Pool::new(identity);
        for member in &members {
            if pool.call(member, &GetStatus, STATUS_TIMEOUT).await.is_ok_and(|found| found.cluster.is_some())
            {
                return Err(RestoreError::StillRunning(member.clone()));
            }
        }
        self.write_directory(&Directory::lock(dir).await?, addr, &members).await.map_err(unusable(dir))
    }
}

fn unusable(path: &Path) -> impl Fn(StorageError) -> RestoreError {
    |error| RestoreError::Unusable { path: path.to_owned(), reason: error.to_string() }
}
