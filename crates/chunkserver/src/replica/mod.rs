//! This server's copy of a lease's data. Primary and secondaries each have one, and it works the same for all.

mod state;

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use protocol::messages::chunkserver_control::FenceReply;
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Lease, LeaseId, Offset, Refusal};
use store::Store;
use tokio::sync::Notify;

pub(crate) use state::Batch;
use state::{ReplicaState, SyncTicket};

pub(crate) struct Replica {
    pub lease: LeaseId,
    pub chunk_size: ChunkSize,
    pub store: Store,
    state: Mutex<ReplicaState>,
    sync_returned: Notify,
}

/// A batch that a replica has taken.
#[must_use = "a fence waits for its sync"]
pub(crate) struct Taken<'a> {
    replica: &'a Arc<Replica>,
    batch: Batch,
    ticket: SyncTicket,
    _locked: MutexGuard<'a, ReplicaState>,
}

impl Taken<'_> {
    /// Writes the batch, and calls `then` once its sync has returned. `then` must not block.
    pub fn write(self, then: impl FnOnce(Result<(), Refusal>) + Send + 'static) {
        let Self { replica, batch, ticket, _locked } = self;
        let (handle, weak) = (replica.lease.handle(batch.index), Arc::downgrade(replica));
        replica.store.append_then(handle, batch.position, batch.frames, move |synced| {
            let mut outcome = synced.map_err(|error| Refusal::DiskFailed(error.to_string()));
            if !weak.upgrade().is_some_and(|replica| replica.sync_returned(ticket, outcome.is_ok())) {
                outcome = outcome.and(Err(Refusal::NoLease));
            }
            then(outcome);
        });
        if batch.digest.padded {
            replica.store.close(handle);
        }
    }
}

impl Replica {
    pub fn new(lease: &Lease, chunk_size: ChunkSize, store: Store) -> Self {
        let state = Mutex::new(ReplicaState::new(chunk_size, lease.first));
        Self { lease: lease.id, chunk_size, store, state, sync_returned: Notify::new() }
    }

    pub fn open_chunk(&self) -> (ChunkIndex, ChunkDigest) {
        self.state.lock().open_chunk()
    }

    /// Takes a batch only at the next offset, and only while not fenced. No fence can fall between that check and the
    /// write, since the replica is locked for as long as the result lives (S4).
    pub fn take(self: &Arc<Self>, batch: Batch, commit: Offset) -> Result<Taken<'_>, Refusal> {
        let mut state = self.state.lock();
        let ticket = state.take(&batch)?;
        state.learn_commit(commit);
        Ok(Taken { replica: self, batch, ticket, _locked: state })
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
        if self.store.is_stalled() {
            // Its batches hold room that the server's other disks need, and may never be written.
            self.store.cancel_waiting(self.lease);
        }
    }

    /// Resolves when the first sync after this *call* returns.
    pub fn next_sync(&self) -> impl Future<Output = ()> {
        self.sync_returned.notified()
    }

    /// Returns whether the batch counts as synced.
    fn sync_returned(&self, ticket: SyncTicket, succeeded: bool) -> bool {
        let counts = self.state.lock().sync_returned(ticket, succeeded);
        self.sync_returned.notify_waiters();
        counts
    }

    /// After a fence, waits for the syncs that were under way, or gives them up if the disk hangs.
    pub async fn until_quiesced(&self) {
        let waiting = async {
            loop {
                let returned = self.sync_returned.notified();
                if self.state.lock().is_quiesced() {
                    return Ok::<_, Refusal>(());
                }
                returned.await;
            }
        };
        if self.store.unless_hung(waiting).await.is_err() {
            self.state.lock().give_up_syncs();
        }
    }

    pub async fn handle_fence(&self, from: ChunkIndex) -> Option<FenceReply> {
        self.until_quiesced().await;
        self.state.lock().fence_reply(from)
    }

    pub fn has_synced_all_of(&self, index: ChunkIndex) -> bool {
        self.state.lock().has_synced_all_of(index)
    }

    pub fn forget_before(&self, index: ChunkIndex) {
        self.state.lock().forget_before(index);
    }
}
