//! A server's estimate of the leader's time of day, by which its primaries stamp frames (T10).

use protocol::TimeOfDay;

use crate::Instant;

/// An estimate is taken to lose up to one part in this many against the leader's clock.
const DRIFT_DIVISOR: u32 = 5000;

/// It errs on the late side, by the time that a heartbeat took to reach the leader. A stamp that was early could fall into a
/// window that has already been read.
#[derive(Clone, Copy, Debug, Default)]
pub struct LeaderClock(Option<(Instant, TimeOfDay)>);

impl LeaderClock {
    /// `None` until the leader has given its time.
    pub fn at(&self, now: Instant) -> Option<TimeOfDay> {
        self.0.map(|(then, time)| time + (now - then))
    }

    /// The leader's clock showed `time` at some moment between `asked` and `now`. The earlier estimate is kept if it agrees
    /// with that, so that one slow heartbeat doesn't move the stamps.
    pub fn handle_reading(&mut self, time: TimeOfDay, asked: Instant, now: Instant) {
        let latest = time + (now - asked);
        let earlier = self.0.map(|(then, time)| time + (now - then) + (now - then) / DRIFT_DIVISOR);
        self.0 = Some((now, earlier.filter(|it| (time..=latest).contains(it)).unwrap_or(latest)));
    }
}

#[test]
fn a_slow_heartbeat_moves_no_stamp_and_a_step_of_the_leaders_clock_does() {
    let at = |ms| Instant(std::time::Duration::from_millis(ms));
    let mut clock = LeaderClock::default();
    assert_eq!(clock.at(at(0)), None);
    let mut estimate_ms = |leader_ms: u64, asked, now| {
        clock.handle_reading(TimeOfDay(leader_ms * 1000), at(asked), at(now));
        clock.at(at(now)).unwrap().0 / 1000
    };
    assert_eq!(estimate_ms(50_001, 0, 2), 50_003);
    assert_eq!(estimate_ms(51_800, 1000, 1900), 51_901);
    assert_eq!(estimate_ms(90_001, 2000, 2002), 90_003);
    assert_eq!(estimate_ms(10_001, 3000, 3002), 10_003);
}
