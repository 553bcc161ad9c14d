//! When to try again to read what couldn't be read. A bad sector can stop the whole drive for seconds.

use std::time::Duration;

use runtime::Instant;

/// The rest between tries doubles, until it is this many times as long as a try. So a try that fails at once is made often.
const REST_FACTOR_MAX: u32 = 10;

pub struct Backoff {
    pub retry_at: Instant,
    rest: Duration,
}

impl Backoff {
    pub fn new(now: Instant) -> Self {
        Self { retry_at: now, rest: Duration::ZERO }
    }

    /// `try_time` is how long the try kept the drive busy.
    pub fn note_try(&mut self, try_time: Duration, rest_min: Duration, now: Instant) {
        self.rest = (self.rest * 2).min(try_time * REST_FACTOR_MAX).max(rest_min);
        self.retry_at = now + self.rest;
    }
}
