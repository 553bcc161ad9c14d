//! Removing the separate logs of disks that are gone, so that their records don't outlast a purge.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use protocol::DiskId;
use protocol::level::Added;
use protocol::messages::heartbeat::IsDiskUnneeded;
use store::{OpenError, OrphanedLog};

use crate::config::COORDINATOR_TIMEOUT;
use crate::server::Server;

const CHECK_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) async fn keep_removing(server: Arc<Server>, log_dir: PathBuf) {
    loop {
        runtime::sleep(CHECK_INTERVAL).await;
        if server.disks.is_any_opening() {
            continue;
        }
        // A device that can't be listed fails its disks, which report that.
        for disk in store::disks_with_logs(&log_dir).await.unwrap_or_default() {
            if let Err(error) = remove_if_unneeded(&server, &log_dir, disk).await {
                tracing::warn!(%disk, %error, "can't remove the log of a disk that is gone");
            }
        }
    }
}

/// A log whose disk we lack may be another server's, or its disk may only be unmounted. So the leader decides.
async fn remove_if_unneeded(server: &Server, log_dir: &Path, disk: DiskId) -> Result<(), OpenError> {
    let is_unneeded = async || {
        matches!(server.coordinators.call(&IsDiskUnneeded(Added, disk), COORDINATOR_TIMEOUT).await, Ok(true))
    };
    let store = server.disk(disk).ok();
    if store.as_ref().is_some_and(|store| store.failure().is_none()) || !is_unneeded().await {
        return Ok(());
    }
    let log = match store {
        Some(store) => store.orphan_log(),
        None => {
            let log = OrphanedLog::lock(log_dir, disk).await?;
            // The disk may have been in use between the answer and the lock.
            is_unneeded().await.then_some(log)
        }
    };
    let Some(log) = log else { return Ok(()) };
    tracing::info!(%disk, "removing the log of a disk that is gone");
    log.remove().await
}
