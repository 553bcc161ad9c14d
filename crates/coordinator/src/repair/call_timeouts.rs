//! How long repair waits for a disk's reply.
//!
//! A slow server carries out a request even after the leader has stopped waiting. With a fixed timeout it would do the
//! same work again and again, and none of it would count. So, as in TCP, the timeout follows the time that replies take.

use std::time::Duration;

use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::catalog::DiskNumber;

/// A timeout grows to at most this many times the configured one.
const FACTOR_MAX: u32 = 8;
/// A raised timeout is kept for this many times its own length.
const LIFETIME_FACTOR: u32 = 16;

pub struct CallTimeouts {
    timeout_min: Duration,
    /// Each slow disk's timeout, and when that lapses.
    raised: FxHashMap<DiskNumber, (Duration, Instant)>,
}

impl CallTimeouts {
    pub fn new(timeout_min: Duration) -> Self {
        Self { timeout_min, raised: FxHashMap::default() }
    }

    pub fn get(&self, disk: DiskNumber, now: Instant) -> Duration {
        self.raised
            .get(&disk)
            .filter(|(_, until)| now < *until)
            .map_or(self.timeout_min, |(timeout, _)| *timeout)
    }

    /// Notes how long a call took, whether or not it was answered. The timeout is twice the longest recent one.
    pub fn note_call(&mut self, disk: DiskNumber, took: Duration, now: Instant) {
        let timeout = (took * 2).min(self.timeout_min * FACTOR_MAX);
        if timeout >= self.get(disk, now) {
            self.raised.insert(disk, (timeout, now + timeout * LIFETIME_FACTOR));
        }
    }
}
