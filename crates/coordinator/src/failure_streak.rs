//! Counting consecutive failures, and the back-off that they earn.

use std::time::Duration;

use runtime::Instant;

use crate::Config;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FailureStreak {
    count: u32,
    last_failure: Option<Instant>,
}

impl FailureStreak {
    /// The number of failures in a row. It goes back to zero after a time with none.
    pub fn count(&self, now: Instant, config: &Config) -> u32 {
        let reset_delay = self.delay(0, config) + 2 * config.backoff_max;
        if self.last_failure.is_some_and(|last| now < last + reset_delay) { self.count } else { 0 }
    }

    pub fn record(&mut self, now: Instant, config: &Config) {
        *self = Self { count: self.count(now, config).saturating_add(1), last_failure: Some(now) };
    }

    pub fn last_failure(&self) -> Option<Instant> {
        self.last_failure
    }

    /// The back-off after the last failure, if the first `tolerated` failures cost nothing.
    pub fn delay(&self, tolerated: u32, config: &Config) -> Duration {
        let backoff = runtime::Backoff::new(config.backoff_min, config.backoff_max);
        self.count.checked_sub(tolerated + 1).map_or(Duration::ZERO, |earlier| backoff.delay(earlier))
    }
}
