//! The task that opens one disk, drives it, and takes in its replacement.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use runtime::Task;
use store::Store;

use super::{Disk, OpenAttempt};
use crate::driver::Driver;
use crate::server::Server;

const REOPEN_INTERVAL: Duration = Duration::from_secs(5);
const REPLACEMENT_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Runs the driver of a disk, and of each that replaces it. It tells the leader at once whenever the disk stalls, hangs,
/// answers again or takes writes again.
pub(crate) async fn supervise(server: Arc<Server>, nth: usize, mut opening: Option<OpenAttempt>) {
    let mut driving = Vec::new();
    while let Some(driver) = bring_up(&server, nth, opening.take()).await {
        driving.push(Task::spawn(driver.clone().run(server.clone())));
        let reporting = async {
            loop {
                server.heartbeat.send_now();
                driver.store.health_changed().await;
            }
        };
        let dir = tokio::select! {
            biased;
            never = reporting => never,
            dir = await_replacement(&driver.store) => dir,
        };
        tracing::info!(dir = %server.disks.0[nth].dir.display(), "an empty disk has taken the place of a failed one");
        let failed = server.disks.0[nth].current();
        let replacement =
            failed.replacement.get_or_init(|| Box::new(Disk::new(dir, failed.ownership.clone())));
        opening = Some(replacement.open(server.config.store.clone().shared_by(server.disks.0.len())));
    }
    futures::future::join_all(driving).await;
}

async fn await_replacement(store: &Store) -> PathBuf {
    loop {
        runtime::sleep(REPLACEMENT_CHECK_INTERVAL).await;
        if let Some(dir) = store.find_replacement().await {
            return dir;
        }
    }
}

/// Retries a disk until it opens. `None` if it can't be part of this server.
async fn bring_up(server: &Server, nth: usize, opening: Option<OpenAttempt>) -> Option<&Arc<Driver>> {
    let disk = server.disks.0[nth].current();
    if disk.store().is_none() {
        let store = retry_open(server, disk, opening).await;
        match server.disks.admit(nth, store, server.incarnation, &server.identity, &server.config) {
            Ok(store) => {
                runtime::cover("a disk that failed to open comes back");
                tracing::info!(dir = %disk.dir.display(), "this disk works again");
                if let Some(log_position) = store.log_position() {
                    server.unchecked_positions.lock().push((store.disk(), log_position));
                    server.note_checked_position(log_position);
                }
            }
            Err(error) => {
                tracing::error!(dir = %disk.dir.display(), %error, "leaving this disk out");
                *disk.open_failure.lock() = Some(error.to_string());
            }
        }
    }
    disk.driver.get()
}

/// Retries for ever, since the seal of a failed lease may be waiting for this disk's report (S10).
async fn retry_open(server: &Server, disk: &Disk, mut opening: Option<OpenAttempt>) -> Store {
    if opening.is_some() {
        tracing::error!(dir = %disk.dir.display(), "carrying on without this disk, until it has opened");
    }
    loop {
        if let Some(opening) = opening {
            match opening.await {
                Ok(store) => return store,
                Err(error) => *disk.open_failure.lock() = Some(error.to_string()),
            }
        }
        runtime::sleep(REOPEN_INTERVAL).await;
        opening = Some(disk.open(server.config.store.clone().shared_by(server.disks.0.len())));
    }
}
