//! This server's copy of a lease's data. Primary and secondaries each have one, and it works the same for all.

mod state;

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::orders::Testimony;
use protocol::{ChunkIndex, ChunkSize, Lease, LeaseId, Offset, Refusal, Summary};
use store::Store;
use tokio::sync::Notify;

pub(crate) use state::Batch;
use state::ReplicaState;

pub(crate) struct Replica {
    pub lease: LeaseId,
    pub chunk_size: ChunkSize,
    pub store: Store,
    state: Mutex<ReplicaState>,
    sync_returned: Notify,
}

impl Replica {
    pub fn new(lease: &Lease, chunk_size: ChunkSize, store: Store) -> Self {
        let state = Mutex::new(ReplicaState::new(chunk_size, lease.first));
        Self { lease: lease.id, chunk_size, store, state, sync_returned: Notify::new() }
    }

    pub fn open_chunk(&self) -> (ChunkIndex, Summary) {
        self.state.lock().open_chunk()
    }

    /// Takes a batch, and gives a future that ends when its sync has returned. A fence waits for that future,
    /// so it must be run to its end.
    ///
    /// The check and the write happen under one lock, so no fence can fall between them (S4).
    pub fn write(
        self: &Arc<Self>,
        batch: Batch,
        commit: Offset,
    ) -> Result<impl Future<Output = Result<(), Refusal>> + use<>, Refusal> {
        let handle = self.lease.handle(batch.index);
        let mut state = self.state.lock();
        let ticket = state.take(&batch)?;
        state.learn_commit(commit);
        let syncing = self.store.append(handle, batch.position, batch.frames);
        if batch.summary.padded {
            self.store.close(handle);
        }
        let replica = self.clone();
        Ok(async move {
            let synced = syncing.await;
            replica.state.lock().sync_returned(ticket, synced.is_ok());
            replica.sync_returned.notify_waiters();
            synced.map_err(|error| Refusal::DiskFailed(error.to_string()))
        })
    }

    /// This replica's answer in a read's round (S15).
    pub fn confirm(&self, commit: Offset) -> Result<(), Refusal> {
        let mut state = self.state.lock();
        state.learn_commit(commit);
        state.check_not_fenced()
    }

    pub fn is_fenced(&self) -> bool {
        self.state.lock().check_not_fenced().is_err()
    }

    pub fn fence(&self) {
        let mut state = self.state.lock();
        state.fence();
        self.store.close(self.lease.handle(state.open_chunk().0));
    }

    /// Resolves when the first sync after this *call* returns.
    pub fn next_sync(&self) -> impl Future<Output = ()> {
        self.sync_returned.notified()
    }

    /// After a fence, waits for the syncs that were under way.
    pub async fn settled(&self) {
        loop {
            let returned = self.sync_returned.notified();
            if self.state.lock().is_settled() {
                return;
            }
            returned.await;
        }
    }

    pub async fn testify(&self, from: ChunkIndex) -> Option<Testimony> {
        self.settled().await;
        self.state.lock().testimony(from)
    }

    pub fn has_synced_all_of(&self, index: ChunkIndex) -> bool {
        self.state.lock().has_synced_all_of(index)
    }

    pub fn forget_before(&self, index: ChunkIndex) {
        self.state.lock().forget_before(index);
    }
}
