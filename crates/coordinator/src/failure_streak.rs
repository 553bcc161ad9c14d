//! Counting failures that come one after another.

use std::time::Duration;

use runtime::Instant;

use crate::Config;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FailureStreak {
    strikes: u32,
    last: Option<Instant>,
}

impl FailureStreak {
    /// How many there have been in a row. A calm spell wipes them out, if it outlasts a tenure or two.
    pub fn strikes(&self, now: Instant, config: &Config) -> u32 {
        let calm = self.wait(0, config) + 2 * config.backoff_max;
        if self.last.is_some_and(|last| now < last + calm) { self.strikes } else { 0 }
    }

    pub fn strike(&mut self, now: Instant, config: &Config) {
        *self = Self { strikes: self.strikes(now, config).saturating_add(1), last: Some(now) };
    }

    pub fn last(&self) -> Option<Instant> {
        self.last
    }

    /// How long to hold off after the last strike, if the first `forgiven` cost nothing.
    pub fn wait(&self, forgiven: u32, config: &Config) -> Duration {
        let backoff = runtime::Backoff::new(config.backoff_min, config.backoff_max);
        self.strikes.checked_sub(forgiven + 1).map_or(Duration::ZERO, |earlier| backoff.delay(earlier))
    }

    pub fn has_waited(&self, time: Duration, now: Instant) -> bool {
        self.last.is_none_or(|last| now >= last + time)
    }
}
