//! Recording in the chunk table the chunks that primaries report as finished.

use std::sync::Arc;

use protocol::messages::heartbeat::{Heartbeat, Progress};

use super::Leader;
use crate::catalog::{Catalog, Command};

/// Keeps an entry of the log small, so that no seal waits long behind it.
const CHUNKS_PER_ENTRY: usize = 8192;

impl Leader {
    pub(super) fn queue_progress(&self, catalog: &Catalog, heartbeat: &Heartbeat) {
        let has_advanced = |progress: &&Progress| {
            catalog.lease(progress.lease).is_some_and(|grant| {
                grant.lease.primary().incarnation == heartbeat.incarnation && progress.commit > grant.commit
            })
        };
        for progress in heartbeat.progress.iter().filter(has_advanced) {
            self.pending_progress.lock().insert(progress.lease, progress.clone());
            self.progress_arrived.notify_one();
        }
    }

    /// Records finished chunks and raises limits, for all leases together. What fails is reported again.
    pub(super) async fn record_progress(self: Arc<Self>) {
        let chunk_allowance = self.config.chunk_allowance(self.read(Catalog::chunk_size));
        loop {
            self.progress_arrived.notified().await;
            let mut waiting = std::mem::take(&mut *self.pending_progress.lock()).into_values().peekable();
            while waiting.peek().is_some() {
                let (mut reports, mut chunks) = (Vec::new(), 0);
                while let Some(progress) = waiting.next_if(|_| chunks < CHUNKS_PER_ENTRY) {
                    chunks += 1 + progress.chunks.len();
                    reports.push(progress);
                }
                let _ = self.propose(Command::Progress { reports, chunk_allowance }).await;
            }
            runtime::sleep(self.config.progress_interval).await;
        }
    }
}
