//! The time of day, as frames are stamped with it (T10).

use std::ops::Add;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// Microseconds since 1970, by the leader's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimeOfDay(pub u64);

impl TimeOfDay {
    /// A frame's stamp, if it has one.
    pub fn of(header: &crate::frame::Header) -> Option<Self> {
        (header.stamp_us != 0).then_some(Self(header.stamp_us))
    }

    /// The start of its second, which is all that a resent frame keeps of a stamp.
    #[must_use]
    pub fn whole_second(self) -> Self {
        Self(self.0 - self.0 % 1_000_000)
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for TimeOfDay {
    type Output = Self;

    /// Rounds up, so that a stamp which is before a caller's time stays before it.
    fn add(self, time: Duration) -> Self {
        Self(self.0.saturating_add(time.as_nanos().div_ceil(1000).try_into().unwrap_or(u64::MAX)))
    }
}

impl From<SystemTime> for TimeOfDay {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

impl From<TimeOfDay> for SystemTime {
    fn from(time: TimeOfDay) -> Self {
        Self::UNIX_EPOCH + Duration::from_micros(time.0)
    }
}
