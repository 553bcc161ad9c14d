//! Exponential back-off.

use std::time::Duration;

/// A delay that starts at `min`, and doubles with each failure in a row until it reaches `max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    min: Duration,
    max: Duration,
}

impl Backoff {
    pub const fn new(min: Duration, max: Duration) -> Self {
        Self { min, max }
    }

    /// The delay after a failure that follows `earlier_failures` others. It has no [`jitter`](crate::jitter).
    pub fn delay(self, earlier_failures: u32) -> Duration {
        self.min.saturating_mul(2u32.saturating_pow(earlier_failures)).min(self.max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delays_ms(min_ms: u64, max_ms: u64) -> [u128; 6] {
        let backoff = Backoff::new(Duration::from_millis(min_ms), Duration::from_millis(max_ms));
        [0, 1, 2, 3, 32, u32::MAX].map(|failures| backoff.delay(failures).as_millis())
    }

    #[test]
    fn the_delay_doubles_up_to_the_maximum_and_stays_there() {
        assert_eq!(delays_ms(10, 50), [10, 20, 40, 50, 50, 50]);
    }

    #[test]
    fn the_maximum_overrides_a_larger_minimum() {
        assert_eq!(delays_ms(80, 50), [50; 6]);
    }
}
