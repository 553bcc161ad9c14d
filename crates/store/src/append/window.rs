//! Backpressure on the disk: how many syncs, and how many bytes, it is given at once.
//!
//! What it has been given stands ahead of every later sync, and can't be reordered or added to. So it gets only about
//! what it syncs in `window_duration`, and the excess waits in memory, where its groups grow and a quiet file can pass
//! them.
//!
//! It gets few syncs, too. An append that waits in memory waits once, and then goes with its replica's next group.
//! If an earlier group is in a long queue in the kernel, it waits for that, and then goes through the queue itself.

use std::time::Duration;

use runtime::Instant;

use crate::Config;

/// Syncs end in bursts. A window that remembered only the last would be as large as that was, however long it took.
const MEMORY: f64 = 8.0;
/// A disk that takes long over even a lone sync is kept busy only by many. It gets one more for each of these.
const LATENCY_PER_SYNC: Duration = Duration::from_micros(250);
/// The quickest sync is taken to grow by a factor of e in this time, in case the disk has become slower.
const QUICKEST_FADES_IN: Duration = Duration::from_secs(60);

pub(super) struct Window {
    least_syncs: usize,
    most_syncs: usize,
    least_bytes: usize,
    time: Duration,
    syncs: usize,
    syncing_bytes: usize,
    /// Fades by a factor of e in `MEMORY` times `time`, so at a steady rate it is what one `time` brings.
    synced_bytes: f64,
    /// In units of `LATENCY_PER_SYNC`. It stands for a sync that met no queue.
    quickest: f64,
    as_of: Instant,
}

impl Window {
    pub fn new(config: &Config) -> Self {
        Self {
            least_syncs: config.least_window_syncs,
            most_syncs: config.concurrent_syncs,
            least_bytes: config.least_window_bytes,
            time: config.window_duration,
            syncs: 0,
            syncing_bytes: 0,
            synced_bytes: 0.0,
            quickest: f64::INFINITY,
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

    /// The largest group for a replica with nobody in line behind it. If it took all that its writers had sent, the
    /// disk would be idle until they had been answered and had sent more. The dearer a sync, the more it may take.
    pub fn lone_bytes(&self) -> usize {
        self.enough_syncs().saturating_mul(1 << 20)
    }

    /// How many syncs at once keep the disk busy.
    pub fn enough_syncs(&self) -> usize {
        self.least_syncs.saturating_add(self.quickest as usize)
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

    pub fn note_sync(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took.div_duration_f64(LATENCY_PER_SYNC).max(0.5));
    }

    fn fade(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.as_of, now);
        self.synced_bytes *= (-elapsed.div_duration_f64(self.time) / MEMORY).exp();
        self.quickest *= elapsed.div_duration_f64(QUICKEST_FADES_IN).exp();
    }
}
