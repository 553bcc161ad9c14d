//! Deciding whether a peer, a connection or a disk has stopped answering. No IO: time is an argument.
//!
//! Only silence counts. Whatever answers, however slowly, is left to placement.

use std::time::Duration;

use crate::Instant;

/// The timeout is this many times the longest recent wait for a reply.
const HEADROOM: u32 = 3;
/// A wait counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(10);
/// The timeout grows to this many times its minimum. A longer wait is an outage, and doesn't lengthen later timeouts.
const GROWTH_MAX: u32 = 8;

/// A timeout that adapts to recent replies, and leaves out the pauses of the process that watches.
#[derive(Clone, Debug)]
pub struct FailureDetector {
    timeout_min: Duration,
    tick_interval: Duration,
    replies: u64,
    /// When the last tick was, if a reply was awaited then.
    waiting_at: Option<Instant>,
    silence: Duration,
    longest_wait: Duration,
    longest_wait_at: Instant,
}

impl FailureDetector {
    /// [`tick`](Self::tick) is to be called every `tick_interval`, for as long as a reply is awaited.
    pub fn new(timeout_min: Duration, tick_interval: Duration) -> Self {
        Self {
            timeout_min,
            tick_interval,
            replies: 0,
            waiting_at: None,
            silence: Duration::ZERO,
            longest_wait: Duration::ZERO,
            longest_wait_at: Instant::BOOT,
        }
    }

    /// Takes the number of replies so far, and whether any more is awaited. Returns by how much that is overdue, if it is.
    pub fn tick(&mut self, replies: u64, is_waiting: bool, now: Instant) -> Option<Duration> {
        if let Some(last_tick) = self.waiting_at {
            // A tick that comes late shows a pause of our own, during which no reply could have been heard.
            let pause = (now - last_tick).saturating_sub(self.tick_interval * 3 / 2);
            self.silence += now - last_tick - pause;
            // Nor can the pause have shown that replies are quicker than they were.
            self.longest_wait_at = self.longest_wait_at + pause;
        }
        let has_replied = replies != self.replies;
        if has_replied && self.silence > self.recent_wait(now) && self.silence <= self.timeout_max() {
            self.longest_wait = self.silence;
            self.longest_wait_at = now;
        }
        if has_replied || !is_waiting {
            self.silence = Duration::ZERO;
        }
        self.replies = replies;
        self.waiting_at = is_waiting.then_some(now);
        self.silence.checked_sub(self.timeout(now))
    }

    pub fn tick_interval(&self) -> Duration {
        self.tick_interval
    }

    /// How long a reply has been awaited with none coming, as of the last tick.
    pub fn silence(&self) -> Duration {
        self.silence
    }

    fn timeout(&self, now: Instant) -> Duration {
        self.recent_wait(now).saturating_mul(HEADROOM).clamp(self.timeout_min, self.timeout_max())
    }

    fn timeout_max(&self) -> Duration {
        self.timeout_min.saturating_mul(GROWTH_MAX)
    }

    fn recent_wait(&self, now: Instant) -> Duration {
        self.longest_wait.mul_f64(0.5_f64.powf((now - self.longest_wait_at).div_duration_f64(HALF_LIFE)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What happens next, and for how many milliseconds.
    #[derive(Clone, Copy, Debug)]
    enum Step {
        /// We wait, and then a reply comes.
        Reply(u64),
        /// We wait, and then no longer need the reply.
        Cancel(u64),
        Idle(u64),
        /// We wait, but are paused ourselves.
        Pause(u64),
    }

    /// How many more milliseconds of silence it takes after `steps`, with a minimum of 100 and a tick every 10.
    fn time_to_failure(steps: &[Step]) -> u64 {
        let at = |millis| Instant::BOOT + Duration::from_millis(millis);
        let mut detector = FailureDetector::new(Duration::from_millis(100), Duration::from_millis(10));
        let (mut now, mut replies) = (0, 0);
        for &step in steps {
            match step {
                Step::Reply(millis) | Step::Cancel(millis) => {
                    (now..now + millis)
                        .step_by(10)
                        .for_each(|tick| _ = detector.tick(replies, true, at(tick)));
                    now += millis;
                    replies += u64::from(matches!(step, Step::Reply(_)));
                    assert_eq!(detector.tick(replies, false, at(now)), None);
                }
                Step::Idle(millis) => now += millis,
                Step::Pause(millis) => {
                    detector.tick(replies, true, at(now));
                    now += millis;
                }
            }
        }
        (0..).step_by(10).find(|waited| detector.tick(replies, true, at(now + waited)).is_some()).unwrap()
    }

    #[test]
    fn the_timeout_follows_recent_replies_and_leaves_out_our_own_pauses() {
        use Step::*;
        let cases: [(&[Step], u64); 12] = [
            (&[], 100),
            (&[Reply(30), Idle(60_000)], 100),
            (&[Reply(30)], 100),
            (&[Reply(80)], 240),
            (&[Reply(80), Reply(10), Reply(10)], 240),
            (&[Reply(200), Idle(10_000)], 300),
            (&[Reply(200), Idle(30_000)], 100),
            (&[Reply(700)], 800),
            (&[Reply(2000)], 100),
            (&[Cancel(80)], 100),
            (&[Pause(5000)], 90),
            (&[Reply(200), Pause(30_000)], 570),
        ];
        for (steps, expected) in cases {
            assert_eq!(time_to_failure(steps), expected, "{steps:?}");
        }
    }

    #[test]
    fn a_queue_that_keeps_giving_replies_never_fails_however_long_it_is() {
        let mut detector = FailureDetector::new(Duration::from_millis(100), Duration::from_millis(10));
        for tick in 0..10_000 {
            let now = Instant::BOOT + Duration::from_millis(10 * tick);
            assert_eq!(detector.tick(tick / 9, true, now), None);
        }
    }
}
