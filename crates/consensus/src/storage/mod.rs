//! A member's data directory. `docs/reference/coordinator-format.md` has the layout.

mod backup;
mod block;
mod directory;
mod group;
mod layer;
#[cfg(test)]
mod level_tests;
mod log;
mod scrub;
mod segments;
mod snapshots;
#[cfg(test)]
pub mod tests;

use std::io;
use std::sync::Arc;

use runtime::Task;

pub use self::backup::{Backup, BackupHeader};
pub use self::directory::{Directory, FIRST_FORMAT, MemberIdentity};
pub use self::layer::{Layer, LayerWriter, Part, pieces, slices};
pub use self::log::Log;
pub use self::scrub::scrub;
pub use self::snapshots::{Snapshot, Snapshots};
use crate::raft_types::RaftId;
use crate::{Config, StartError, StateMachine};

pub struct Storage<M> {
    pub id: RaftId,
    /// `None` while the member is blank.
    pub identity: Option<MemberIdentity>,
    pub log: Log,
    pub log_writer: Task,
    pub snapshots: Arc<Snapshots<M>>,
}

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// What the disk holds isn't what was written.
    #[error("{0}")]
    Damaged(String),
    #[error("{}", crate::error::other_format(*.0))]
    Version(u16),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<StorageError> for io::Error {
    fn from(error: StorageError) -> Self {
        Self::other(error)
    }
}

impl<M: StateMachine> Storage<M> {
    /// Damaged data is set aside, which leaves a blank member that the leader will admit again (S17).
    ///
    /// `before_loading` is called once the log knows the membership, if there is a snapshot to load.
    pub async fn open(
        directory: &Arc<Directory>,
        config: &Config,
        before_loading: impl FnOnce(&MemberIdentity, &Log) + Send + 'static,
    ) -> Result<Self, StartError> {
        let dir = directory.path().to_owned();
        let (directory, config) = (directory.clone(), config.clone());
        let opening = runtime::on_disk_thread(async move {
            let mut loaded = Self::load(&directory, &config, before_loading).await;
            if matches!(loaded, Err(StorageError::Io(_)))
                && let Ok(Some(name)) = directory.find_bad_sector().await
            {
                runtime::cover("a coordinator starts on a bad sector");
                loaded = Err(StorageError::Damaged(format!("a sector of the {name} file can't be read")));
            }
            match loaded {
                Err(StorageError::Damaged(damage)) => {
                    runtime::cover("a coordinator's damaged data is set aside");
                    let kept_in = directory.set_aside().await?;
                    tracing::error!(
                        %damage, kept_in = %kept_in.display(),
                        "this coordinator's data is damaged; it will copy the others' instead"
                    );
                    Self::load(&directory, &config, |_, _| {}).await
                }
                loaded => loaded,
            }
        });
        opening.await.map_err(|error| match error {
            StorageError::Version(found) => StartError::Version { dir, found },
            error => StartError::Disk { dir, reason: error.to_string() },
        })
    }

    async fn load(
        directory: &Arc<Directory>,
        config: &Config,
        before_loading: impl FnOnce(&MemberIdentity, &Log),
    ) -> Result<Self, StorageError> {
        let identity = directory.identity().await?;
        let id = identity.as_ref().map_or_else(RaftId::draw, |identity| identity.id);
        let (log, log_writer) = Log::open(directory.clone(), id, config.segment_bytes).await?;
        let before_loading = || {
            if let Some(identity) = &identity {
                before_loading(identity, &log);
            }
        };
        let snapshots =
            Snapshots::open(directory.clone(), id, log.clone(), config.clone(), before_loading).await?;
        log.continue_from_snapshot(snapshots.current().and_then(|snapshot| snapshot.meta.last)).await?;
        Ok(Self { id, identity, log, log_writer, snapshots: Arc::new(snapshots) })
    }
}
