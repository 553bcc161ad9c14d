//! Start-up: taking a directory, and finding out what it holds.
//!
//! The journal is replayed. No replica is read, unless a replay left a hole in it, and none is cut. A tail that
//! doesn't verify may be torn or may be rotten, and only a seal can say which (S11).

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use protocol::DiskId;
use runtime::disk::{self, Entry, File, Mode};

use crate::identity::Identity;
use crate::layout::{CHUNKS, IDENTITY, INCOMING, JOURNAL, LOCK, QUARANTINE, RESERVE, parse_replica_name};
use crate::receive::remove_leftover;
use crate::store::Shared;
use crate::{Config, OpenError};

/// What an empty file system holds, what is left of a format that was cut short, and what a probe may leave
/// on a disk that was swapped beneath it.
const BLANK_NAMES: [&str; 4] = ["lost+found", LOCK, "identity.draft", RESERVE];
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) async fn open(dir: &Path, config: Config) -> Result<Arc<Shared>, OpenError> {
    let failed = |error| OpenError::Io { dir: dir.to_owned(), error };
    disk::create_dir_all(dir).await.map_err(failed)?;
    check_is_formatted_or_empty(dir, &disk::list(dir).await.map_err(failed)?)?;
    let lock = lock(dir, config.lock_timeout).await.map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => OpenError::Locked(dir.to_owned()),
        _ => failed(error),
    })?;
    // The last process may have died between a rename and its sync. What we see now must stay.
    disk::sync_dir(dir).await.map_err(failed)?;
    let entries = disk::list(dir).await.map_err(failed)?;
    let has = |name| entries.iter().any(|entry| entry.name == name);
    let identity = establish_identity(dir, has(CHUNKS)).await?;
    for name in [CHUNKS, JOURNAL, QUARANTINE] {
        if !has(name) {
            disk::create_dir_all(&dir.join(name)).await.map_err(failed)?;
        }
    }
    let shared = Arc::new(Shared::new(dir, config, lock, identity, disk::space(dir).await.map_err(failed)?));
    shared.find_replicas().await.map_err(failed)?;
    if shared.is_replay_postponed() {
        shared.mark_unreplayed().await.map_err(failed)?;
    }
    shared.mark_incomplete().await.map_err(failed)?;
    shared.verify_holes().await.map_err(failed)?;
    // The replay may have used the reserve up.
    let entries = disk::list(dir).await.map_err(failed)?;
    if !shared.is_replay_postponed()
        && !entries.iter().any(|entry| entry.name == RESERVE && entry.length >= shared.reserve_bytes())
        && let Err(error) = shared.fill_reserve().await
    {
        // A full disk must still open, to be read and deleted from.
        shared.write_failed(&error);
    }
    Ok(shared)
}

fn check_is_formatted_or_empty(dir: &Path, entries: &[Entry]) -> Result<(), OpenError> {
    let is_formatted = entries.iter().any(|entry| entry.name == IDENTITY);
    match entries.iter().find(|entry| !is_formatted && !BLANK_NAMES.contains(&entry.name.as_str())) {
        Some(entry) => Err(OpenError::NotOurs { dir: dir.to_owned(), found: entry.name.clone() }),
        None => Ok(()),
    }
}

async fn lock(dir: &Path, timeout: Duration) -> io::Result<Arc<dyn File>> {
    let deadline = runtime::now() + timeout;
    let file = disk::open(&dir.join(LOCK), Mode::Create).await?;
    loop {
        match file.lock().await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && runtime::now() < deadline => {
                runtime::sleep(LOCK_RETRY_INTERVAL).await;
            }
            locked => return locked.map(|()| file),
        }
    }
}

async fn establish_identity(dir: &Path, has_chunks: bool) -> Result<Identity, OpenError> {
    let new_disk = DiskId(runtime::random());
    let identity = match Identity::load(dir).await? {
        // Without its replicas it is a new disk, or it would report that they were empty (S10).
        Some((old, _)) if !has_chunks => Identity { disk: new_disk, ..old },
        Some((identity, true)) => return Ok(identity),
        Some((identity, false)) => {
            runtime::cover("one copy of a disk's identity was damaged");
            tracing::warn!(dir = %dir.display(), "one of the two copies in the identity file is damaged");
            // The good copy will do if the file can't be rewritten now.
            let _ = identity.save(dir).await;
            return Ok(identity);
        }
        None => Identity { disk: new_disk, cluster: None, log_position: None },
    };
    identity.save(dir).await.map_err(|error| OpenError::Io { dir: dir.to_owned(), error })?;
    Ok(identity)
}

impl Shared {
    async fn find_replicas(self: &Arc<Self>) -> io::Result<()> {
        let chunks = self.dir.join(CHUNKS);
        disk::sync_dir(&chunks).await?;
        self.replay_or_postpone().await?;
        for entry in disk::list(&chunks).await? {
            let Some((handle, version)) = parse_replica_name(&entry.name).filter(|_| !entry.is_dir) else {
                let path = chunks.join(&entry.name);
                if entry.name.starts_with(INCOMING) {
                    remove_leftover(&path).await;
                } else {
                    tracing::warn!(path = %path.display(), "this isn't a replica, and is left alone");
                }
                continue;
            };
            let other = self.table.lock().get(handle).map(|other| other.version);
            if other.is_none_or(|other| other < version) {
                let length = entry.length.try_into().unwrap_or(u32::MAX);
                self.table.lock().insert(handle, version, length).is_cache_trusted = false;
            }
            if let Some(other) = other {
                runtime::cover("a crash left two versions of a replica");
                if let Err(error) = self.quarantine_file(handle, other.min(version)).await {
                    self.write_failed(&error);
                }
            }
        }
        Ok(())
    }
}
