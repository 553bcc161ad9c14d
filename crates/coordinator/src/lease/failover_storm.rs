//! Telling leases that keep failing from the burst of failovers that one crash causes.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use crate::catalog::{Catalog, Uptime};

pub const WINDOW: Duration = Duration::from_secs(30);
/// Failovers in this many different seconds of the window are too many for one event.
const BUSY_SECONDS_MAX: usize = 10;
/// So are more than this many for each lease that is open, or for ten leases if there are fewer.
const FAILOVERS_PER_LEASE_MAX: u64 = 3;

/// How many failovers began in each recent second of uptime.
#[derive(Default)]
pub struct FailoverStormDetector(BTreeMap<u64, u64>);

impl FailoverStormDetector {
    /// Starts from the few failovers that the catalog remembers. Their times are by the wall clock, which is good enough here.
    pub fn from_catalog(catalog: &Catalog, time_of_day: SystemTime) -> Self {
        let mut rate = Self::default();
        for age in catalog.failovers().filter_map(|failover| time_of_day.duration_since(failover.at).ok()) {
            if age < WINDOW {
                rate.record(Uptime(catalog.uptime().0.saturating_sub(age)));
            }
        }
        rate
    }

    pub fn record(&mut self, at: Uptime) {
        *self.0.entry(at.0.as_secs()).or_default() += 1;
        self.0 = self.0.split_off(&at.0.saturating_sub(WINDOW).as_secs());
    }

    /// The number of failovers in the window, if it is too high.
    pub fn excess(&self, now: Uptime, open_leases: u64) -> Option<u64> {
        let recent = self.0.range(now.0.saturating_sub(WINDOW).as_secs()..).map(|(_, count)| *count);
        let count = recent.clone().sum();
        (recent.count() >= BUSY_SECONDS_MAX || count > FAILOVERS_PER_LEASE_MAX * open_leases.max(10))
            .then_some(count)
    }
}
