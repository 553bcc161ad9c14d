//! A separate log whose disk is gone for good.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use protocol::DiskId;
use runtime::disk::{self, File};

use crate::layout::{LOG, RESERVE};
use crate::{OpenError, log_home};

/// The right to remove such a log.
pub struct OrphanedLog {
    pub(crate) home: PathBuf,
    /// `None` if the disk's own store has the lock.
    pub(crate) _lock: Option<Arc<dyn File>>,
}

/// The disks that may have records under `log_dir`.
pub async fn disks_with_logs(log_dir: &Path) -> io::Result<Vec<DiskId>> {
    let mut disks = Vec::new();
    for entry in disk::list(log_dir).await? {
        if let Ok(id) = u64::from_str_radix(&entry.name, 16).map(DiskId)
            && files_with_records(&log_home::under(log_dir, id)).await.is_ok_and(|files| !files.is_empty())
        {
            disks.push(id);
        }
    }
    Ok(disks)
}

impl OrphanedLog {
    pub async fn lock(log_dir: &Path, id: DiskId) -> Result<Self, OpenError> {
        let home = log_home::under(log_dir, id);
        match crate::recovery::lock(&home, Duration::ZERO).await {
            Ok(lock) => Ok(Self { home, _lock: Some(lock) }),
            Err(error) => Err(OpenError::LogDir { dir: home, error }),
        }
    }

    /// The session goes first, so that a disk which returns after all takes whatever is left for a lost log.
    pub async fn remove(self) -> Result<(), OpenError> {
        let removing = async {
            log_home::end_sessions(&self.home).await?;
            for path in files_with_records(&self.home).await? {
                disk::remove(&path).await?;
            }
            for dir in [self.home.join(LOG), self.home.clone()] {
                disk::sync_dir(&dir).await?;
            }
            Ok(())
        };
        removing.await.map_err(|error| OpenError::LogDir { dir: self.home.clone(), error })
    }
}

/// The home's quarantine has only what a give-up or an old image set aside, which is for an operator alone to delete.
async fn files_with_records(home: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in disk::list(home).await? {
        let path = home.join(&entry.name);
        match entry.name.as_str() {
            RESERVE => files.push(path),
            LOG => files.extend(
                disk::list(&path).await?.iter().filter(|it| !it.is_dir).map(|it| path.join(&it.name)),
            ),
            _ => {}
        }
    }
    Ok(files)
}
