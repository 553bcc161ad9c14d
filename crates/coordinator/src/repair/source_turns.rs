//! Turns at a source disk, for the copies that finalize seals.
//!
//! A failover ends all of a server's leases at once. If their copies all began together, a spinning disk would seek
//! between them, none would end for minutes, and a chunk's last copy would get no more of the disk than any other.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rpc::WeakMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::catalog::DiskNumber;

/// A disk is the source of 16 copies of small chunks at once, which mostly wait for syncs, or of 4 large ones.
const PERMITS_PER_DISK: usize = 16;
const PERMITS_PER_COPY_MAX: u32 = 4;
const BYTES_PER_PERMIT: u32 = 256 << 10;
/// How often a copy looks whether the urgent ones ahead of it have ended.
const URGENT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a copy needs a turn for.
#[derive(Clone, PartialEq, Eq)]
pub struct Demand {
    /// Any one of these will do, and the first is preferred.
    pub sources: Vec<DiskNumber>,
    pub bytes: u32,
    /// The chunk has at most one replica that is up.
    pub is_urgent: bool,
}

/// Each disk's queue of urgent copies, and its queue of the others.
#[derive(Default)]
pub struct SourceTurns {
    urgent: WeakMap<DiskNumber, Queue>,
    routine: WeakMap<DiskNumber, Queue>,
}

struct Queue(Arc<Semaphore>);

impl Default for Queue {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(PERMITS_PER_DISK)))
    }
}

/// The right to copy from `source`, until this is dropped.
pub struct Turn {
    pub source: DiskNumber,
    _permits: OwnedSemaphorePermit,
    _queue: Arc<Queue>,
}

impl SourceTurns {
    /// Waits for the first of the sources to have room. `None` if there is no source.
    pub async fn wait(&self, demand: &Demand) -> Option<Turn> {
        let mut waits: FuturesUnordered<_> =
            demand.sources.iter().map(|source| self.wait_at(*source, demand)).collect();
        waits.next().await
    }

    async fn wait_at(&self, source: DiskNumber, demand: &Demand) -> Turn {
        let queue = if demand.is_urgent { self.urgent.get(source) } else { self.routine.get(source) };
        let count = demand.bytes.div_ceil(BYTES_PER_PERMIT).clamp(1, PERMITS_PER_COPY_MAX);
        let permits = queue.0.clone().acquire_many_owned(count).await.expect("it is never closed");
        while !demand.is_urgent && self.urgent.get(source).0.available_permits() < PERMITS_PER_DISK {
            runtime::cover("a seal's copy gives way to a last copy");
            runtime::sleep(URGENT_POLL_INTERVAL).await;
        }
        Turn { source, _permits: permits, _queue: queue }
    }
}
