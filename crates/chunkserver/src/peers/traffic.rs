//! What comes from a peer besides the answers to keepalives. It shows just as well that the peer is alive.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use protocol::{ChunkDigest, ChunkIndex};
use rpc::Connection;

use crate::replica::Replica;

#[derive(Default)]
pub(super) struct Traffic {
    count: Arc<AtomicU64>,
    secondaries: Mutex<Vec<Secondary>>,
}

/// Our replica in a lease whose primary the peer is.
struct Secondary {
    replica: Weak<Replica>,
    last_seen: (ChunkIndex, ChunkDigest),
}

impl Traffic {
    pub fn count_replies(&self, connection: Connection) -> Connection {
        connection.count_replies_in(self.count.clone())
    }

    pub fn count_batches(&self, replica: &Arc<Replica>) {
        self.secondaries
            .lock()
            .push(Secondary { replica: Arc::downgrade(replica), last_seen: replica.open_chunk() });
    }

    /// A number that has risen since the last call if the peer has sent a reply or a batch.
    pub fn count(&self) -> u64 {
        self.secondaries.lock().retain_mut(|secondary| {
            let Some(replica) = secondary.replica.upgrade() else { return false };
            let open_chunk = replica.open_chunk();
            if std::mem::replace(&mut secondary.last_seen, open_chunk) != open_chunk {
                self.count.fetch_add(1, Ordering::Relaxed);
            }
            true
        });
        self.count.load(Ordering::Relaxed)
    }
}
