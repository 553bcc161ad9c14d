//! The clock by which retention, the trash and grace periods are timed.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long the cluster has had a leader, by its leaders' monotonic clocks. Each goes on from the last entry.
///
/// It can fall behind real time but never run ahead, so nothing expires early, whatever the time of day does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uptime(pub Duration);

impl Uptime {
    pub const ZERO: Self = Self(Duration::ZERO);

    /// `None` if `earlier` has yet to come.
    pub fn since(self, earlier: Self) -> Option<Duration> {
        self.0.checked_sub(earlier.0)
    }
}

impl Add<Duration> for Uptime {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        Self(self.0.saturating_add(time))
    }
}
