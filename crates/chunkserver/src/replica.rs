//! A handle on this server's replica of one lease, for the tasks that wait on it. Its state is in its disk's shard.

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, LeaseId, Refusal};
use tokio::sync::Notify;

use crate::audience::Audience;
use crate::driver::Driver;
use crate::peers::Peer;

pub(crate) struct Replica {
    pub lease: LeaseId,
    pub chunk_size: ChunkSize,
    pub driver: Arc<Driver>,
    /// The lease's primary, unless this server is that.
    pub primary: Option<Arc<Peer>>,
    pub synced: Notify,
    /// Empty unless this server is the primary.
    pub audience: Mutex<Audience>,
}

impl Replica {
    /// Looks at the replica's state, unless its lease has been sealed and forgotten.
    pub fn inspect<T>(&self, look: impl FnOnce(&replication::replica::Replica) -> T) -> Option<T> {
        self.driver.with(|shard| shard.replica(self.lease).map(look))
    }

    /// Where the next batch must start. For a lease that has been forgotten, that is beyond any chunk.
    pub fn open_chunk(&self) -> (ChunkIndex, ChunkDigest) {
        self.inspect(|replica| replica.open_chunk()).unwrap_or((ChunkIndex(u32::MAX), ChunkDigest::default()))
    }

    pub fn is_fenced(&self) -> bool {
        self.inspect(|replica| replica.is_fenced()).unwrap_or(true)
    }

    /// Resolves when the first sync after this *call* returns.
    pub fn next_sync(&self) -> impl Future<Output = ()> {
        self.synced.notified()
    }

    /// Fences the lease, and waits for the syncs that were under way. It gives them up if the disk hangs.
    pub async fn quiesce(&self) {
        self.driver.with(|shard| shard.fence(self.lease));
        let waiting = async {
            loop {
                let synced = self.next_sync();
                if self.inspect(|replica| replica.is_quiesced()).unwrap_or(true) {
                    return Ok::<_, Refusal>(());
                }
                synced.await;
            }
        };
        if self.driver.store.unless_hung(waiting).await.is_err() {
            self.driver.with(|shard| shard.handle_hang(self.lease));
        }
    }
}
