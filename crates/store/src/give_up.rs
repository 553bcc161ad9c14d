//! Giving up on a replica that can't be read, which only an operator can ask for (S10).
//!
//! The replica goes to quarantine whole, in case its sectors read again. The copy that takes its place has zeros for
//! them. So from then on the bad sector is rot like any other, and the frames around it still count towards the seal.

use std::io;
use std::path::Path;
use std::sync::Arc;

use protocol::{ChunkDigest, Handle};
use runtime::disk::{self, Mode};

use crate::StoreError;
use crate::health::is_resource_exhaustion;
use crate::layout::{QUARANTINE, replica_name};
use crate::replica_table::Replica;
use crate::sectors::{PartialRead, SECTOR_BYTES, read_until_error};
use crate::store::Shared;

impl Shared {
    pub async fn give_up(self: Arc<Self>, handle: Handle, after: ChunkDigest) -> Result<(), StoreError> {
        let (_guard, replica) = self.lock_drained_replica(handle).await.ok_or(StoreError::NoReplica)?;
        replica.check_replayed(handle)?;
        self.check_writable()?;
        self.checkpoint_if_journaled(handle).await?;
        if self.scan_next_frames(handle, replica, after, u32::MAX).await.is_ok() {
            return Ok(());
        }
        let (replica, draft) = (self.locked_replica(handle), self.draft_path(handle));
        if let Err(error) = self.copy_readable_bytes(handle, replica, &draft).await {
            self.abandoned.lock().push(draft);
            return Err(self.describe(&error));
        }
        self.set_aside(handle, replica, &draft).await.map_err(|error| self.write_failed(&error))?;
        self.sync_directory().await?;
        self.unlist_incomplete(handle).await.map_err(|error| self.write_failed(&error))
    }

    async fn copy_readable_bytes(&self, handle: Handle, replica: Replica, to: &Path) -> io::Result<()> {
        let original = disk::open(&self.path_of(handle, replica.name_version), Mode::Read).await?;
        let copy = disk::open(to, Mode::Create).await?;
        let (mut position, length) = (0, replica.length as usize);
        while position < length {
            let wanted = self.config.scan_piece_bytes.min(length - position);
            let PartialRead { bytes, error } =
                self.watchdog.read(read_until_error(&*original, position as u64, wanted)).await;
            let end = position + bytes.len();
            copy.write_at(position as u64, vec![bytes]).await?;
            position = match error {
                Some(error) if is_resource_exhaustion(&error) => return Err(error),
                _ if end < position + wanted => (end + 1).next_multiple_of(SECTOR_BYTES),
                _ => end,
            };
        }
        // If the whole disk has stopped reading, those weren't bad sectors.
        self.check_drive_reads().await?;
        copy.set_length(length as u64).await?;
        self.watchdog.write(copy.sync()).await
    }

    /// The replica's name always leads to the original or to the copy. After a crash that left neither, the seal would
    /// go on without the frames that can be read.
    async fn set_aside(&self, handle: Handle, replica: Replica, copy: &Path) -> io::Result<()> {
        let path = self.path_of(handle, replica.name_version);
        // No sweep takes a file of this name.
        let name = format!(
            "unreadable_{:08x}_{}",
            runtime::random() as u32,
            replica_name(handle, replica.name_version)
        );
        let kept = self.dir.join(QUARANTINE).join(name);
        disk::hard_link(&path, &kept).await?;
        self.sync_quarantine().await?;
        disk::rename(copy, &path).await?;
        runtime::cover("an unreadable replica is given up on");
        tracing::warn!(%handle, kept = %kept.display(), "an operator has given up on an unreadable replica");
        let _old_files = (self.journal.forget(handle), self.table.lock().close_file(handle));
        self.table.lock().insert(handle, replica.version, replica.length).name_version = replica.name_version;
        Ok(())
    }
}
