//! Group commit for the syncs of one directory.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::Mutex;

use crate::StoreError;

/// Syncs are numbered from 1, and run one at a time.
#[derive(Default)]
pub struct DirectorySyncs {
    begun: AtomicU64,
    ended: Mutex<Ended>,
}

#[derive(Default)]
struct Ended {
    last: u64,
    last_failure: Option<(u64, StoreError)>,
}

impl DirectorySyncs {
    /// Awaits `sync`, unless another caller's sync begins first and so covers this caller's changes.
    pub async fn share(&self, sync: impl Future<Output = Result<(), StoreError>>) -> Result<(), StoreError> {
        // A sync that is already under way may have begun before the caller's change.
        let needed = self.begun.load(SeqCst) + 1;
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
