//! A lock on each replica, so that one change is made to it at a time.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use protocol::Handle;
use tokio::sync::Notify;

/// The handles that are being examined, adopted, replaced or removed. Appends and reads take no lock.
#[derive(Default)]
pub(crate) struct ChunkLocks {
    locked: Mutex<BTreeSet<Handle>>,
    released: Notify,
}

pub(crate) struct ChunkGuard<'a> {
    chunk_locks: &'a ChunkLocks,
    handle: Handle,
}

impl ChunkLocks {
    pub fn try_lock(&self, handle: Handle) -> Option<ChunkGuard<'_>> {
        let was_free = self.locked.lock().insert(handle);
        was_free.then(|| ChunkGuard { chunk_locks: self, handle })
    }

    pub async fn lock(&self, handle: Handle) -> ChunkGuard<'_> {
        loop {
            let released = self.released.notified();
            match self.try_lock(handle) {
                Some(guard) => return guard,
                None => released.await,
            }
        }
    }
}

impl Drop for ChunkGuard<'_> {
    fn drop(&mut self) {
        self.chunk_locks.locked.lock().remove(&self.handle);
        self.chunk_locks.released.notify_waiters();
    }
}
