//! How long each replica takes to sync a lease's batches, by which the coordinator tells which disks are slow.

use std::time::Duration;

/// A batch that has waited this long, and this many times as long as the coordinator was last told, is news.
const SURGE_DELAY_MIN: Duration = Duration::from_millis(100);
const SURGE_FACTOR: u32 = 3;

#[derive(Default)]
pub struct DelayMeter {
    /// For each replica, how many batches have been timed, and the sum of the fourth powers of their times in seconds.
    replicas: [(u32, f64); 3],
    /// The longest delay in the last report.
    reported: Duration,
    /// The wait that was last found to be news, or the shortest since.
    surge: Duration,
}

impl DelayMeter {
    pub fn record(&mut self, slot: usize, time: Duration) {
        let (batches, sum) = &mut self.replicas[slot];
        *batches = batches.saturating_add(1);
        *sum += time.as_secs_f64().powi(4);
    }

    /// Returns how many batches there have been since the last call, and each replica's delay. The fourth power makes a
    /// few stalls show, where a mean would hide them.
    pub fn take(&mut self) -> (u32, [Duration; 3]) {
        let replicas = std::mem::take(&mut self.replicas);
        let delay = |(batches, sum): (u32, f64)| (sum / f64::from(batches.max(1))).powf(0.25);
        let batches = replicas.iter().map(|(batches, _)| *batches).max().unwrap_or(0);
        let delays = replicas.map(|replica| Duration::from_secs_f64(delay(replica)));
        self.reported = delays.into_iter().max().unwrap_or_default();
        (batches, delays)
    }

    /// Whether the coordinator should be told at once, given how long the oldest batch has waited. All that a sick disk is
    /// sent before its leases move has to drain through it.
    pub fn poll_surge(&mut self, waited: Duration) -> bool {
        self.surge = self.surge.min(waited);
        let is_news = waited >= SURGE_DELAY_MIN.max(SURGE_FACTOR * self.reported.max(self.surge));
        if is_news {
            self.surge = waited;
        }
        is_news
    }
}
