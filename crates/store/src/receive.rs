//! Taking in a copy of a chunk (S21).

use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::{ChunkDigest, Handle, Version};
use runtime::Instant;
use runtime::disk::{self, File, Mode};

use crate::StoreError;
use crate::layout::{CHUNKS, INCOMING};
use crate::replica_table::Damage;
use crate::store::{Shared, run_to_completion};
use crate::verify::Verifier;

/// How long a piece of a copy waits for slow appends. They may be slow for reasons of their own, and the copy must
/// still make progress.
const YIELD_TIMEOUT: Duration = Duration::from_millis(100);
/// An append may wait for three of a copy's flushes, so each is only what the disk writes in this time, within reason.
const FLUSH_DURATION: Duration = Duration::from_millis(5);
const FLUSH_BYTES_MIN: usize = 128 << 10;

/// A copy on its way in. Nobody sees it until it is [finished](Self::finish), and dropping it discards it.
pub struct Incoming {
    shared: Arc<Shared>,
    handle: Handle,
    version: Version,
    expected: ChunkDigest,
    verifier: Verifier,
    /// Taken by each write, and put back only by one that succeeds (S6).
    file: Option<Arc<dyn File>>,
    /// `None` once the file has its real name.
    draft_path: Option<PathBuf>,
    written_bytes: usize,
    synced_bytes: usize,
}

impl Incoming {
    pub(crate) async fn begin(
        shared: Arc<Shared>,
        handle: Handle,
        version: Version,
        expected: ChunkDigest,
    ) -> Result<Self, StoreError> {
        shared.check_writable()?;
        shared.check_not_superseded(handle, version)?;
        let path = shared.draft_path(handle);
        let file = disk::open(&path, Mode::Create).await.map_err(|error| shared.write_failed(&error))?;
        Ok(Self {
            shared,
            handle,
            version,
            expected,
            verifier: Verifier::new(handle, ChunkDigest::default()),
            file: Some(file),
            draft_path: Some(path),
            written_bytes: 0,
            synced_bytes: 0,
        })
    }

    /// Adds the chunk's next bytes, cut anywhere. After an error, the copy can only be dropped.
    pub async fn write(&mut self, piece: Bytes) -> Result<(), StoreError> {
        let file = self.file.take().ok_or(StoreError::BadCopy(self.handle))?;
        self.shared.check_writable()?;
        let position = self.written_bytes as u64;
        self.written_bytes += piece.len();
        if self.written_bytes > self.expected.length as usize
            || self.verifier.feed(&piece, |_, _, _| ()).is_err()
        {
            return Err(StoreError::BadCopy(self.handle));
        }
        file.write_at(position, vec![piece]).await.map_err(|error| self.shared.write_failed(&error))?;
        self.file = Some(file);
        if self.written_bytes - self.synced_bytes >= self.shared.config.copy_sync_bytes {
            self.sync().await?;
        }
        Ok(())
    }

    /// Like [`write`](Self::write), but until `deadline` it yields to the disk's appends, if there are any: one piece
    /// of one copy is written at a time, and it waits a little while appends are slow.
    pub async fn write_between_appends(
        &mut self,
        mut piece: Bytes,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let shared = self.shared.clone();
        if runtime::now() >= deadline || !self.competes_with_appends() {
            return self.write(piece).await;
        }
        let _guard = runtime::timeout_at(deadline, shared.copy_lock.lock()).await;
        let deadline = deadline.min(runtime::now() + YIELD_TIMEOUT);
        while let Some(slow_until) = { shared.meter.lock().slow_until() }
            .filter(|slow_until| runtime::now() < deadline.min(*slow_until))
        {
            runtime::cover("a copy waits for slow appends");
            runtime::sleep_until(slow_until.min(deadline)).await;
        }
        let capacity = shared.capacity.lock().estimate(runtime::now()).unwrap_or(u64::MAX);
        let flush_bytes = ((capacity as f64 * FLUSH_DURATION.as_secs_f64()) as usize).max(FLUSH_BYTES_MIN);
        while !piece.is_empty() {
            self.write(piece.split_to(flush_bytes.min(piece.len()))).await?;
            self.sync().await?;
        }
        Ok(())
    }

    /// Whether the disk is taking appends, which would wait behind this copy's flushes.
    pub fn competes_with_appends(&self) -> bool {
        self.shared.meter.lock().is_taking_appends(runtime::now())
    }

    pub fn written_bytes(&self) -> usize {
        self.written_bytes
    }

    /// Flushes what has been written, so that it doesn't pile up for an append to wait behind.
    pub async fn sync(&mut self) -> Result<(), StoreError> {
        let file = self.file.take().ok_or(StoreError::BadCopy(self.handle))?;
        self.shared.watchdog.write(file.sync()).await.map_err(|error| self.shared.write_failed(&error))?;
        (self.synced_bytes, self.file) = (self.written_bytes, Some(file));
        Ok(())
    }

    /// Makes the copy this disk's replica, in place of any at the same version or an older one.
    pub async fn finish(mut self) -> Result<(), StoreError> {
        if self.verifier.digest != self.expected {
            return Err(StoreError::BadCopy(self.handle));
        }
        self.sync().await?;
        self.file = None;
        run_to_completion(self.install()).await
    }

    async fn install(mut self) -> Result<(), StoreError> {
        let (shared, handle, version) = (self.shared.clone(), self.handle, self.version);
        let _guard = shared.chunk_locks.lock(handle).await;
        shared.check_not_superseded(handle, version)?;
        shared.drain(handle).await;
        if version == handle.lease.version {
            shared.checkpoint_if_journaled(handle).await?;
        }
        let old = shared.table.lock().get(handle).map(|old| old.name_version);
        let path = shared.path_of(handle, version);
        let draft_path = self.draft_path.as_deref().expect("it is installed once");
        disk::rename(draft_path, &path).await.map_err(|error| shared.write_failed(&error))?;
        self.draft_path = None;
        if let Err(error) = shared.sync_directory().await {
            if old == Some(version) {
                // The old file is gone for now, but a power cut could bring it back.
                let mut table = shared.table.lock();
                table.insert(handle, version, self.expected.length);
                table.note_damage(handle, Damage::Mismatched);
            } else {
                remove_leftover(&path).await;
            }
            return Err(error);
        }
        // Closing a file that has lost its name frees its blocks, which is too slow to do under the lock.
        let old_file = (shared.journal.forget(handle), shared.table.lock().close_file(handle));
        shared.table.lock().insert(handle, version, self.expected.length);
        drop(old_file);
        if let Some(old) = old.filter(|old| *old != version) {
            // A crash before this is durable leaves both, and the next start keeps the newer.
            remove_leftover(&shared.path_of(handle, old)).await;
        }
        shared.note_activity();
        Ok(())
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.shared.abandoned.lock().extend(self.draft_path.take());
    }
}

impl Shared {
    /// A fresh name for a copy that isn't whole yet.
    pub fn draft_path(&self, handle: Handle) -> PathBuf {
        self.dir.join(CHUNKS).join(format!("{INCOMING}{handle}-{:016x}", runtime::random()))
    }

    fn check_not_superseded(&self, handle: Handle, version: Version) -> Result<(), StoreError> {
        match self.table.lock().get(handle) {
            Some(ours) if ours.name_version > version => {
                Err(StoreError::Superseded { handle, version: ours.name_version })
            }
            _ => Ok(()),
        }
    }

    pub async fn discard_abandoned_copies(&self) {
        let abandoned = mem::take(&mut *self.abandoned.lock());
        for path in abandoned {
            remove_leftover(&path).await;
        }
    }
}

/// Removes a file that nothing refers to. If that fails, the next start finds it.
pub(crate) async fn remove_leftover(path: &Path) {
    if let Err(error) = disk::remove(path).await {
        tracing::debug!(path = %path.display(), %error, "can't remove a leftover file");
    }
}
