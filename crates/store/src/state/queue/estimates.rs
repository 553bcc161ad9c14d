//! What the queue has learned of its drive's speed.

use std::time::Duration;

use runtime::Instant;

use super::groups::GROUP_TIME_MAX;

/// A flood has no short groups, which alone show the time of a sync. So this often, a group is kept short.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// How many bytes a second the drive has been getting through, in requests of one kind.
pub struct Rate(pub f64);

impl Rate {
    pub fn bytes_in(&self, time: Duration) -> usize {
        (self.0 * time.as_secs_f64()) as usize
    }

    pub fn time_of(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.0)
    }

    /// One request, however early or late, moves the limit by a factor of two at most.
    pub fn record(&mut self, bytes: usize, time: Duration, target: Duration, halvings: u32) {
        let sample = bytes as f64 / time.clamp(target / 4, target * 4).as_secs_f64();
        self.0 = (0..halvings).fold(sample, |towards, _| (self.0 * towards).sqrt());
    }
}

/// What a durable write takes, however short.
#[derive(Default)]
pub struct SyncTime {
    /// The last two samples. One slow sync shows nothing, so the estimate is the lesser.
    samples: [Duration; 2],
    pub measured: Option<Instant>,
}

impl SyncTime {
    pub fn estimate(&self) -> Duration {
        self.samples[0].min(self.samples[1])
    }

    pub fn record(&mut self, sample: Duration, now: Instant) {
        self.samples = [self.samples[1], sample];
        // A surprise is measured again at once.
        self.measured = (sample <= GROUP_TIME_MAX.max(2 * self.estimate())).then_some(now);
    }

    pub fn is_stale(&self, now: Instant) -> bool {
        self.measured.is_none_or(|measured| now - measured > PROBE_INTERVAL.max(16 * self.estimate()))
    }
}
