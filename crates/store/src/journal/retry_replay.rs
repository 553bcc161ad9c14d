//! Trying again the segments that a bad sector kept from being replayed, since the error may pass (S10).
//!
//! It is done for one replica at a time, when a seal asks what follows its frames, or it is asked to adopt a chunk or to
//! be the source of a copy. A replica that a seal has cut has a new version, and is never replayed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use protocol::Handle;
use runtime::disk::{self, Mode};

use super::format::is_cut_short;
use super::{Journal, journal_entries};
use crate::StoreError;
use crate::health::{is_out_of_space, is_resource_exhaustion};
use crate::sectors::{PartialRead, read_until_error};
use crate::store::Shared;

/// What one reading of the kept segments found. It is shared, since a failing read is slow and every seal needs it.
#[derive(Default)]
pub(super) struct KeptEntries {
    entries: BTreeMap<Handle, Vec<(u32, Bytes)>>,
    /// Why there may be more.
    error: Option<StoreError>,
}

impl Journal {
    /// Has the next retry read the disk again.
    pub fn forget_last_retry(&self) {
        if let Ok(mut last) = self.last_retry.try_lock() {
            *last = None;
        }
    }
}

impl Shared {
    /// Replays a replica that a copy is about to read from `position` on.
    pub async fn replay_for_copy(self: Arc<Self>, handle: Handle, position: u32) -> Result<(), StoreError> {
        let (_guard, replica) = self.lock_replica(handle).await.ok_or(StoreError::NoReplica)?;
        if replica.may_be_short(handle) {
            replica.check_replayed(handle)?;
            self.replay_again(handle, position).await?;
        }
        Ok(())
    }

    /// Replays a locked replica again, if the kept segments have bytes for it past `verified`. Gives the error that may
    /// still be keeping some of those out, if there is one.
    pub async fn replay_again(
        self: &Arc<Self>,
        handle: Handle,
        verified: u32,
    ) -> Result<Option<StoreError>, StoreError> {
        let kept = self.kept_entries().await.map_err(|error| self.describe(&error))?;
        let end_of = |(position, bytes): &(u32, Bytes)| position + bytes.len() as u32;
        let entries = kept.entries.get(&handle).map_or(&[][..], Vec::as_slice);
        let mut unreadable = kept.error.clone();
        if entries.iter().all(|entry| end_of(entry) <= verified) {
            return Ok(unreadable);
        }
        runtime::cover("a replay is tried again");
        let writing = async {
            let file = disk::open(&self.path_of(handle, handle.lease.version), Mode::Update).await?;
            let mut end = 0;
            for entry in entries {
                match file.write_at(entry.0.into(), vec![entry.1.clone()]).await {
                    Ok(()) => end = end.max(end_of(entry)),
                    Err(error) if is_out_of_space(&error) || is_resource_exhaustion(&error) => {
                        return Err(error);
                    }
                    // To write part of a page, the kernel has to read the rest.
                    Err(error) if end_of(entry) > verified => unreadable = Some(self.describe(&error)),
                    Err(_) => {}
                }
            }
            file.sync().await.map(|()| end)
        };
        let end = self.watchdog.write(writing).await.map_err(|error| self.write_failed(&error))?;
        self.table.lock().update(handle, |replica| replica.length = replica.length.max(end));
        Ok(unreadable)
    }

    async fn kept_entries(self: &Arc<Self>) -> io::Result<Arc<KeptEntries>> {
        let mut last = self.journal.last_retry.lock().await;
        if let Some(kept) = &*last {
            return Ok(kept.clone());
        }
        let shared = self.clone();
        let kept = runtime::on_disk_thread(async move { shared.read_kept_segments().await }).await?;
        Ok(last.insert(Arc::new(kept)).clone())
    }

    async fn read_kept_segments(&self) -> io::Result<KeptEntries> {
        let mut kept = KeptEntries::default();
        for path in self.kept_segments().await? {
            let file = disk::open(&path, Mode::Read).await?;
            let PartialRead { bytes, error } =
                read_until_error(&*file, 0, file.length().await? as usize).await;
            for entry in journal_entries(&bytes) {
                let of_replica = kept.entries.entry(entry.handle).or_default();
                of_replica.push((entry.position, bytes.slice_ref(entry.bytes)));
            }
            match error.filter(|_| is_cut_short(&bytes)) {
                Some(error) if is_resource_exhaustion(&error) => return Err(error),
                Some(error) => kept.error = Some(self.describe(&error)),
                None => {}
            }
        }
        // Under a disk that was swapped or unmounted there would seem to be nothing to replay.
        self.check_identity().await?;
        Ok(kept)
    }
}
