//! Batching the chunks that primaries report as finished, so that all leases share a few entries of the log.

use std::collections::BTreeMap;

use protocol::LeaseId;
use protocol::messages::heartbeat::Progress;
use runtime::Instant;

use super::Context;
use crate::catalog::Command;

/// Keeps an entry of the log small, so that no seal waits long behind it.
const CHUNKS_PER_ENTRY: usize = 8192;

pub struct ProgressQueue {
    /// The newest report of each lease.
    waiting: BTreeMap<LeaseId, Progress>,
    /// When the next batch may go. `None` while one is being proposed.
    ready_at: Option<Instant>,
}

impl Default for ProgressQueue {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), ready_at: Some(Instant::BOOT) }
    }
}

impl ProgressQueue {
    /// Heartbeats can arrive out of order, and a primary reports each commit mark only once.
    pub fn handle_report(&mut self, progress: Progress) {
        if self.waiting.get(&progress.lease).is_none_or(|waiting| waiting.stage() < progress.stage()) {
            self.waiting.insert(progress.lease, progress);
        }
    }

    /// Returns the commands that record what is waiting, and raise limits, if they are due.
    pub fn handle_timeout(&mut self, cx: Context) -> Option<Vec<Command>> {
        self.poll_timeout().filter(|due| *due <= cx.now)?;
        self.ready_at = None;
        let chunk_allowance = cx.config.chunk_allowance(cx.catalog.chunk_size());
        let mut waiting = std::mem::take(&mut self.waiting).into_values().peekable();
        let mut commands = Vec::new();
        while waiting.peek().is_some() {
            let mut reports = Vec::new();
            let mut chunks = 0;
            while let Some(progress) = waiting.next_if(|_| chunks < CHUNKS_PER_ENTRY) {
                chunks += 1 + progress.chunks.len();
                reports.push(progress);
            }
            commands.push(Command::Progress { reports, chunk_allowance });
        }
        Some(commands)
    }

    pub fn handle_recorded(&mut self, ready_at: Instant) {
        self.ready_at = Some(ready_at);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.ready_at.filter(|_| !self.waiting.is_empty())
    }
}
