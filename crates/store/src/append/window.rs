//! How much the disk is given at once.
//!
//! What it has been given stands ahead of every later sync, and can't be reordered or added to. So it gets only about
//! what it syncs in `window_time`, and a flood waits in memory, where its groups grow and a quiet file can pass them.

use std::time::Duration;

use runtime::Instant;

use crate::Tuning;

/// Syncs end in bursts. A window that remembered only the last would be as large as that was, however long it took.
const MEMORY: f64 = 8.0;

pub(super) struct Window {
    most_syncs: usize,
    least_bytes: usize,
    time: Duration,
    syncs: usize,
    syncing_bytes: usize,
    /// Fades by a factor of e in `MEMORY` times `time`, so at a steady rate it is what one `time` brings.
    synced_bytes: f64,
    as_of: Instant,
}

impl Window {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            most_syncs: tuning.concurrent_syncs,
            least_bytes: tuning.least_window_bytes,
            time: tuning.window_time,
            syncs: 0,
            syncing_bytes: 0,
            synced_bytes: 0.0,
            as_of: Instant::BOOT,
        }
    }

    /// How large a group may enter now, if any may. A busy replica's group isn't cut down to fit the last of the room.
    pub fn room(&mut self, now: Instant) -> Option<usize> {
        self.fade(now);
        let bytes = self.least_bytes + self.synced_bytes as usize;
        let is_open = self.syncs < self.most_syncs && self.syncing_bytes < bytes;
        is_open.then(|| (bytes - self.syncing_bytes).max(bytes / 2))
    }

    pub fn enter(&mut self, bytes: usize) {
        self.syncs += 1;
        self.syncing_bytes += bytes;
    }

    pub fn leave(&mut self, bytes: usize, now: Instant) {
        self.fade(now);
        self.syncs -= 1;
        self.syncing_bytes -= bytes;
        self.synced_bytes += bytes as f64 / MEMORY;
    }

    fn fade(&mut self, now: Instant) {
        self.synced_bytes *= (-(now - self.as_of).div_duration_f64(self.time) / MEMORY).exp();
        self.as_of = now;
    }
}
