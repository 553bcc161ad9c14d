//! Removing replicas, and keeping in quarantine for a while those bytes that may be needed if a removal or a cut was a
//! mistake (S11, S20).

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use protocol::{Handle, Version};
use runtime::disk::{self, Entry, File, Mode};

use crate::health::is_out_of_space;
use crate::layout::{QUARANTINE, replica_name};
use crate::receive::remove_leftover;
use crate::sectors::read_until_error;
use crate::store::Shared;
use crate::{ReplicaInfo, StoreError};

#[derive(Clone, Copy)]
pub(crate) enum Removal {
    Delete,
    Quarantine,
    Preserve,
}

impl Shared {
    /// Returns whether there was a replica, and `should_remove` agreed to its removal.
    pub async fn remove(
        self: Arc<Self>,
        handle: Handle,
        removal: Removal,
        should_remove: impl FnOnce(ReplicaInfo) -> bool,
    ) -> Result<bool, StoreError> {
        let Some((_guard, replica)) = self.lock_replica(handle).await else { return Ok(false) };
        if !should_remove(replica.info(handle)) {
            return Ok(false);
        }
        if let Removal::Quarantine | Removal::Preserve = removal {
            replica.check_replayed(handle)?;
        }
        self.drain(handle).await;
        // So that it is the removal, on its own thread, that frees the blocks.
        self.table.lock().close_file(handle);
        let removed = match removal {
            Removal::Delete => disk::remove(&self.path_of(handle, replica.name_version)).await,
            Removal::Quarantine => self.quarantine_file(handle, replica.name_version).await,
            Removal::Preserve => self.preserve_file(handle, replica.name_version).await,
        };
        match removed {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(self.write_failed(&error)),
            _ => self.table.lock().remove(handle),
        }
        self.note_activity();
        if let Removal::Quarantine | Removal::Preserve = removal {
            self.sync_quarantine().await.map_err(|error| self.write_failed(&error))?;
        }
        self.sync_directory().await?;
        if let Some(last_use) = self.journal.forget(handle) {
            runtime::on_disk_thread(async move { drop(last_use) }).await;
        }
        Ok(true)
    }

    pub async fn quarantine_file(&self, handle: Handle, name_version: Version) -> io::Result<()> {
        let to = self.quarantine_path(&replica_name(handle, name_version));
        disk::rename(&self.path_of(handle, name_version), &to).await?;
        self.quarantine_grew.store(true, Relaxed);
        Ok(())
    }

    /// Moves a replica's file to quarantine for good: its new name has no time in it, so no sweep deletes it.
    async fn preserve_file(&self, handle: Handle, name_version: Version) -> io::Result<()> {
        let to = self.dir.join(QUARANTINE).join(format!("lost_{}", replica_name(handle, name_version)));
        disk::rename(&self.path_of(handle, name_version), &to).await
    }

    /// Copies what `file` holds from `position` on, up to any bad sector. A full disk skips the copy, or it could never
    /// be sealed.
    pub async fn quarantine_tail(
        &self,
        file: &dyn File,
        handle: Handle,
        name_version: Version,
        position: u32,
    ) -> io::Result<()> {
        let path = self.quarantine_path(&format!("{}.from{position}", replica_name(handle, name_version)));
        let copying = async {
            let copy = disk::open(&path, Mode::Create).await?;
            let mut copied_bytes = 0;
            loop {
                let from = u64::from(position) + copied_bytes;
                let piece = read_until_error(file, from, self.config.scan_piece_bytes).await.bytes;
                if piece.is_empty() {
                    break;
                }
                let piece_bytes = piece.len() as u64;
                copy.write_at(copied_bytes, vec![piece]).await?;
                copied_bytes += piece_bytes;
            }
            self.watchdog.write(copy.sync()).await?;
            self.sync_quarantine().await
        };
        let Err(error) = copying.await else { return Ok(()) };
        remove_leftover(&path).await;
        if !is_out_of_space(&error) {
            return Err(error);
        }
        runtime::cover("no room to quarantine a tail");
        tracing::warn!(%handle, position, "the disk is full, so what a seal cuts off isn't kept in quarantine");
        Ok(())
    }

    /// Names begin with the time, so that they sort oldest first.
    fn quarantine_path(&self, name: &str) -> PathBuf {
        let (seconds, unique) = (since_epoch().as_secs(), runtime::random() as u32);
        self.dir.join(QUARANTINE).join(format!("{seconds:012}_{unique:08x}_{name}"))
    }

    pub async fn sync_quarantine(&self) -> io::Result<()> {
        self.quarantine_grew.store(true, Relaxed);
        self.watchdog.write(disk::sync_dir(&self.dir.join(QUARANTINE))).await
    }

    /// Brings the quarantine back within its limits.
    pub async fn sweep_quarantine(&self, disk_bytes: u64) -> io::Result<()> {
        let dir = self.dir.join(QUARANTINE);
        let entries = disk::list(&dir).await?;
        let max_bytes = self.config.quarantine_bytes.min(disk_bytes / 20);
        let oldest_kept = since_epoch().saturating_sub(self.config.quarantine_max_age);
        for entry in expired(&entries, max_bytes, oldest_kept) {
            remove_leftover(&dir.join(&entry.name)).await;
        }
        Ok(())
    }
}

/// Files that aren't named as we name them are somebody else's, and are left alone.
fn expired(oldest_first: &[Entry], max_bytes: u64, oldest_kept: Duration) -> Vec<&Entry> {
    let mut newer_bytes = 0;
    let is_expired = |entry: &&Entry| {
        let Some(Ok(seconds)) = entry.name.split_once('_').map(|(seconds, _)| seconds.parse()) else {
            return false;
        };
        newer_bytes += entry.length;
        newer_bytes > max_bytes || Duration::from_secs(seconds) < oldest_kept
    };
    oldest_first.iter().rev().filter(is_expired).collect()
}

fn since_epoch() -> Duration {
    runtime::wall_time().duration_since(UNIX_EPOCH).unwrap_or_default()
}
