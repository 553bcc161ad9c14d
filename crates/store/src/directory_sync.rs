//! Group commit for syncs of the `chunks` directory.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use runtime::disk;
use tokio::sync::Mutex;

use crate::StoreError;
use crate::layout::CHUNKS;
use crate::store::Shared;

/// Syncs are numbered from 1, and run one at a time.
#[derive(Default)]
pub(crate) struct DirectorySyncs {
    begun: AtomicU64,
    ended: Mutex<Ended>,
}

#[derive(Default)]
struct Ended {
    last: u64,
    last_failure: Option<(u64, StoreError)>,
}

impl Shared {
    /// Makes every create, rename and removal of a replica so far durable.
    pub async fn sync_directory(&self) -> Result<(), StoreError> {
        let syncs = &self.directory_syncs;
        // A sync that is already under way may have begun before the caller's change.
        let needed = syncs.begun.load(SeqCst) + 1;
        let mut ended = syncs.ended.lock().await;
        if ended.last < needed {
            let number = syncs.begun.fetch_add(1, SeqCst) + 1;
            if let Err(error) = self.watchdog.write(disk::sync_dir(&self.dir.join(CHUNKS))).await {
                ended.last_failure = Some((number, self.write_failed(&error)));
            }
            ended.last = number;
        }
        match &ended.last_failure {
            Some((number, error)) if *number >= needed => Err(error.clone()),
            _ => Ok(()),
        }
    }
}
