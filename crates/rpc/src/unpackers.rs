//! Decompressing off the runtime's threads, in turns, since a few hundred bytes can expand to 16 MiB.

use std::sync::Arc;

use tokio::sync::Semaphore;

/// Work on no more than this many unpacked bytes is done in place.
const QUICK_BYTES: usize = 256 << 10;

/// One token's share of a node's threads. Its other work waits for that share, and not ahead of other tokens'.
pub struct Unpackers {
    share: Arc<Semaphore>,
    all: Arc<Semaphore>,
}

impl Unpackers {
    pub fn new(threads: usize) -> Self {
        Self { share: Arc::new(Semaphore::new(threads)), all: Arc::new(Semaphore::new(threads)) }
    }

    /// Another share of the same threads.
    pub fn share(&self, threads: usize) -> Self {
        Self { share: Arc::new(Semaphore::new(threads)), all: self.all.clone() }
    }

    /// Does `work`, which unpacks at most `bytes`.
    pub async fn run<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        if bytes <= QUICK_BYTES {
            return work();
        }
        let share = self.share.clone().acquire_owned().await;
        let turn = self.all.clone().acquire_owned().await;
        runtime::on_disk_thread(async {
            let _turns = (share, turn);
            work()
        })
        .await
    }
}
