//! How busy the disk is with appends, and how slow.

use std::time::Duration;

use runtime::Instant;

const WINDOW: Duration = Duration::from_secs(1);
const MAX_SAMPLES: usize = 1024;

#[derive(Clone, Copy, Default)]
pub struct Load {
    pub bytes_per_second: u64,
    /// The 99th percentile, over syncs, of how long the oldest append in each had waited.
    pub latency: Duration,
}

pub struct LoadMeter {
    window_began: Instant,
    bytes: u64,
    syncs: usize,
    /// The most recent latencies in this window.
    latencies: Vec<Duration>,
    last_window: Load,
}

impl LoadMeter {
    pub fn new(now: Instant) -> Self {
        Self { window_began: now, bytes: 0, syncs: 0, latencies: Vec::new(), last_window: Load::default() }
    }

    pub fn record(&mut self, now: Instant, bytes: u64, latency: Duration) {
        self.roll(now);
        self.bytes += bytes;
        match self.latencies.get_mut(self.syncs % MAX_SAMPLES) {
            Some(oldest) => *oldest = latency,
            None => self.latencies.push(latency),
        }
        self.syncs += 1;
    }

    pub fn load(&mut self, now: Instant) -> Load {
        self.roll(now);
        self.last_window
    }

    fn roll(&mut self, now: Instant) {
        let elapsed = now - self.window_began;
        if elapsed >= WINDOW {
            self.latencies.sort_unstable();
            self.last_window = Load {
                bytes_per_second: (self.bytes as f64 / elapsed.as_secs_f64()) as u64,
                latency: self.latencies.get(self.latencies.len() * 99 / 100).copied().unwrap_or_default(),
            };
            self.latencies.clear();
            (self.window_began, self.bytes, self.syncs) = (now, 0, 0);
        }
    }
}
