//! A decaying maximum of durations.

use std::time::Duration;

use runtime::Instant;

/// The maximum rises at once to each longer duration, and halves every `half_life`.
pub(crate) struct Peak {
    half_life: Duration,
    time: Duration,
    noted: Instant,
}

impl Peak {
    pub fn new(half_life: Duration) -> Self {
        Self { half_life, time: Duration::ZERO, noted: Instant::BOOT }
    }

    pub fn note(&mut self, time: Duration, now: Instant) {
        if time > self.at(now) {
            (self.time, self.noted) = (time, now);
        }
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.time.mul_f64(0.5_f64.powf((now - self.noted).div_duration_f64(self.half_life)))
    }
}
