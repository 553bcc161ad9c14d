//! The task that opens one disk, drives it, and takes in its replacement.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use runtime::Task;
use store::Store;

use super::{Bay, OpenAttempt};
use crate::driver::Driver;
use crate::server::Server;

const REOPEN_INTERVAL: Duration = Duration::from_secs(5);
const REPLACEMENT_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Runs the driver of a disk, and of each that replaces it. It tells the leader at once whenever the disk stalls, hangs,
/// answers again or takes writes again.
pub(crate) async fn supervise(server: Arc<Server>, nth: usize, mut opening: Option<OpenAttempt>) {
    let bay = &server.disks.0[nth];
    let mut path = bay.dir.clone();
    let mut retiring = Vec::new();
    while let Some(driver) = bring_up(&server, nth, &path, opening.take()).await {
        let driving = Task::spawn(driver.clone().run(server.clone()));
        let reporting = async {
            loop {
                server.heartbeat.send_now();
                driver.store.health_changed().await;
            }
        };
        path = tokio::select! {
            biased;
            never = reporting => never,
            dir = await_replacement(&driver.store) => dir,
        };
        tracing::info!(dir = %server.disks.0[nth].dir.display(), "an empty disk has taken the place of a failed one");
        {
            let contents = &mut *bay.contents.lock();
            contents.replaced.extend(contents.current.take());
        }
        retiring.push(Task::spawn(retire(server.clone(), nth, driver, driving)));
        opening = Some(bay.open(path.clone(), server.config.store.clone().shared_by(server.disks.0.len())));
    }
    futures::future::join_all(retiring).await;
}

/// Lets go of a replaced disk, with its memory and its files, once its leases have been sealed.
async fn retire(server: Arc<Server>, nth: usize, driver: Arc<Driver>, _driving: Task) {
    loop {
        runtime::sleep(REPLACEMENT_CHECK_INTERVAL).await;
        server.heartbeat.next_reply().await;
        if !driver.with(|shard| shard.has_leases()) {
            return server.disks.0[nth].contents.lock().replaced.retain(|it| it.disk != driver.disk);
        }
    }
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
async fn bring_up(
    server: &Server,
    nth: usize,
    path: &Path,
    opening: Option<OpenAttempt>,
) -> Option<Arc<Driver>> {
    let disk = &server.disks.0[nth];
    if disk.store().is_none() {
        let store = retry_open(server, disk, path, opening).await;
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
                disk.note_open_failure(&error);
            }
        }
    }
    disk.driver()
}

/// Retries for ever, since the seal of a failed lease may be waiting for this disk's report (S10).
async fn retry_open(server: &Server, disk: &Bay, path: &Path, mut opening: Option<OpenAttempt>) -> Store {
    if opening.is_some() {
        tracing::error!(dir = %disk.dir.display(), "carrying on without this disk, until it has opened");
    }
    loop {
        if let Some(opening) = opening {
            match opening.await {
                Ok(store) => return store,
                Err(error) => disk.note_open_failure(&error),
            }
        }
        runtime::sleep(REOPEN_INTERVAL).await;
        opening =
            Some(disk.open(path.to_owned(), server.config.store.clone().shared_by(server.disks.0.len())));
    }
}
