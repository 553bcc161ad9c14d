//! Group commit for the syncs of one directory.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::Mutex;

use crate::StoreError;

/// Syncs are numbered from 1, and run one at a time.
#[derive(Default)]
pub struct DirectorySyncs {
    begun: AtomicU64,
    ended: Mutex<Ended>,
    /// Held by the one caller that waits for a turn on the drive.
    waiting: Mutex<()>,
}

#[derive(Default)]
struct Ended {
    last: u64,
    last_failure: Option<(u64, StoreError)>,
}

impl DirectorySyncs {
    /// Awaits `sync`, unless another caller's sync begins first and so covers this caller's changes.
    pub async fn share(&self, sync: impl Future<Output = Result<(), StoreError>>) -> Result<(), StoreError> {
        self.share_from(self.next_number(), sync).await
    }

    /// Like [`share`](Self::share), but it holds what `turn` gives while it syncs.
    pub async fn share_in_turn<T>(
        &self,
        turn: impl Future<Output = T>,
        sync: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let needed = self.next_number();
        let _first = self.waiting.lock().await;
        let _turn = if self.next_number() == needed { Some(turn.await) } else { None };
        self.share_from(needed, sync).await
    }

    /// A sync that is already under way may have begun before the caller's change.
    fn next_number(&self) -> u64 {
        self.begun.load(SeqCst) + 1
    }

    async fn share_from(
        &self,
        needed: u64,
        sync: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let mut ended = self.ended.lock().await;
        if ended.last < needed {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            if let Err(error) = sync.await {
                ended.last_failure = Some((number, error));
            }
            ended.last = number;
        }
        match &ended.last_failure {
            Some((number, error)) if *number >= needed => Err(error.clone()),
            _ => Ok(()),
        }
    }
}
