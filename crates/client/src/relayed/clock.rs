//! Putting a time of this machine in terms of another's clock, from one reading of that.

use std::time::Duration;

use runtime::Instant;

/// In five seconds by either clock, at least four pass by the other.
const SLOWEST_RATE: (u32, u32) = (4, 5);

/// The other clock had reached `time` before this one reached `received`.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub time: Duration,
    pub received: Instant,
}

impl Reading {
    /// A time that the other clock has reached, or will have, by `moment`. `None` if it may not have started by then.
    pub fn reached_by(self, moment: Instant) -> Option<Duration> {
        let (less, more) = SLOWEST_RATE;
        let after = (moment - self.received) / more * less;
        let before = (self.received - moment) / less * more;
        self.time.saturating_add(after).checked_sub(before)
    }
}

#[test]
fn a_time_errs_early_on_both_sides_of_its_reading() {
    let at = |seconds| Instant::BOOT + Duration::from_secs(seconds);
    let reading = Reading { time: Duration::from_secs(10), received: at(100) };
    let times = [91, 96, 100, 105].map(|moment| reading.reached_by(at(moment)).map(|it| it.as_secs()));
    assert_eq!(times, [None, Some(5), Some(10), Some(14)]);
}
