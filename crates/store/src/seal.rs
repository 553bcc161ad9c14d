//! Adopting a seal: verifying a replica, cutting it to the sealed length, and renaming it to the seal's version (S11).

use std::io;
use std::sync::Arc;

use protocol::{ChunkDigest, Handle, Version};
use runtime::disk::{self, Mode};

use crate::StoreError;
use crate::replica_table::{Damage, RecentScan, Replica};
use crate::store::Shared;
use crate::verify::ScanSource;

impl Shared {
    /// The name changes last, so a crash leaves either the old version, with all that the seal keeps, or the new
    /// one exactly as sealed.
    pub async fn adopt(
        self: Arc<Self>,
        handle: Handle,
        version: Version,
        sealed: ChunkDigest,
    ) -> Result<bool, StoreError> {
        let _sealing = self.sealing.read().await;
        let Some((_guard, replica)) = self.lock_drained_replica(handle).await else { return Ok(false) };
        if version < replica.name_version {
            return Ok(false);
        }
        if replica.may_be_short(handle) {
            self.complete_replay(handle, sealed.length).await?;
        }
        if !self.begins_with(handle, self.locked_replica(handle), sealed).await? {
            runtime::cover("a replica didn't match its seal");
            if version == replica.version {
                // It claims the very version that it doesn't match.
                self.table.lock().note_damage(handle, Damage::Mismatched);
            }
            return Ok(false);
        }
        // Failed appends too, or a later checkpoint could write them again, past the cut.
        self.sync_journaled(handle, u32::MAX).await?;
        if version == handle.lease.version {
            self.checkpoint_if_journaled(handle).await?;
        }
        let shared = self.clone();
        runtime::on_disk_thread(async move {
            shared.cut(handle, replica.name_version, sealed.length).await?;
            if version != replica.name_version {
                disk::rename(&shared.path_of(handle, replica.name_version), &shared.path_of(handle, version))
                    .await?;
                shared.table.lock().update(handle, |replica| replica.name_version = version);
            }
            Ok(())
        })
        .await
        .map_err(|error| self.write_failed(&error))?;
        if version != replica.version {
            self.sync_directory().await?;
        }
        let mut table = self.table.lock();
        table.update(handle, |replica| replica.version = version);
        table.clear_damage(handle, Damage::Mismatched);
        // The scan is kept for retries of this request only. Asking again and again doesn't keep an old scan alive.
        let expires = runtime::now() + self.config.idle_file_timeout;
        let expires = table.recent_scan(handle).map_or(expires, |recent| recent.expires.min(expires));
        table.note_scan(handle, RecentScan { verified: sealed, disk_bytes: 0, expires });
        Ok(true)
    }

    /// Whether the replica's frames begin with exactly `sealed`. It reads only what a recent scan hasn't already
    /// verified.
    async fn begins_with(
        self: &Arc<Self>,
        handle: Handle,
        replica: Replica,
        sealed: ChunkDigest,
    ) -> Result<bool, StoreError> {
        replica.check_replayed(handle)?;
        if replica.length < sealed.length {
            return Ok(false);
        }
        let recent = self.table.lock().recent_scan(handle);
        if let Some(RecentScan { verified, .. }) = recent.filter(|it| it.verified.length >= sealed.length) {
            // Each step of a digest can be undone. So if the frames past the seal lead from it to what the scan
            // found, the frames before it add up to the seal.
            if self.scan_replica(handle, replica, sealed, verified.length, ScanSource::Cache).await?.digest
                == verified
            {
                return Ok(true);
            }
        }
        let source = if self.table.lock().is_damaged(handle) { ScanSource::Disk } else { ScanSource::Cache };
        let scan = self.scan_replica(handle, replica, ChunkDigest::default(), sealed.length, source).await?;
        if scan.digest == sealed { Ok(true) } else { scan.unless_unreadable().map(|_| false) }
    }

    /// Replays what the journal couldn't give a replica before. While that fails, the replica can't say whether it has
    /// the chunk, so it stays a holder, and is listed as damaged until repair replaces it.
    async fn complete_replay(self: &Arc<Self>, handle: Handle, length: u32) -> Result<(), StoreError> {
        let mut verified = ChunkDigest::default();
        loop {
            let scan = self.scan_next_frames(handle, self.locked_replica(handle), verified, length).await;
            match scan {
                Ok(longer) if longer != verified => verified = longer,
                Ok(_) => return Ok(()),
                Err(error) => {
                    self.table.lock().note_damage(handle, Damage::Mismatched);
                    return Err(error);
                }
            }
        }
    }

    /// Moves whatever lies past `length` to quarantine.
    async fn cut(&self, handle: Handle, name_version: Version, length: u32) -> io::Result<()> {
        let file = disk::open(&self.path_of(handle, name_version), Mode::Update).await?;
        if file.length().await? > length.into() {
            runtime::cover("a seal cut a replica short");
            self.quarantine_tail(&*file, handle, name_version, length).await?;
            file.set_length(length.into()).await?;
        }
        self.table.lock().update(handle, |replica| replica.length = length);
        // Even with nothing to cut: an earlier try may have got as far as cutting, and no further.
        self.watchdog.write(file.sync()).await
    }
}
