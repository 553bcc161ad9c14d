//! Decompressing off the runtime's threads, in turns, since a few hundred bytes can expand to 16 MiB.

use std::sync::Arc;

use tokio::sync::Semaphore;

/// Work on no more than this many unpacked bytes is done in place.
const QUICK_BYTES: usize = 256 << 10;
const TOKENS_THREADS_MAX: usize = 8;

/// One token's share of a gateway's threads. Its other work waits for that share, and not ahead of other tokens'.
pub struct Unpackers {
    share: Arc<Semaphore>,
    all: Arc<Semaphore>,
}

impl Default for Unpackers {
    fn default() -> Self {
        Self { share: shares(1), all: shares(2) }
    }
}

impl Unpackers {
    pub fn for_another_token(&self) -> Self {
        Self { share: shares(1), all: self.all.clone() }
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

fn shares(count: usize) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(count * runtime::worker_count().min(TOKENS_THREADS_MAX)))
}
