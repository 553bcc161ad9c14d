//! What a member can tell of its leader's time of day from the commands that it applies.

use std::time::{Duration, SystemTime};

use runtime::Instant;

/// Over less than this, a backlog can't be told from new commands.
const SPAN_MIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LeadersTime {
    sample: Option<(Instant, SystemTime)>,
    /// When a command that was new was last seen, and its time. Commands are new if their times keep pace with their arrival.
    pub last_seen: Option<(Instant, SystemTime)>,
}

impl LeadersTime {
    pub fn handle_command(&mut self, now: Instant, time: SystemTime) {
        let (then, earlier) = *self.sample.get_or_insert((now, time));
        let span = now - then;
        if span >= SPAN_MIN {
            self.sample = Some((now, time));
            if time.duration_since(earlier).is_ok_and(|logged| logged.abs_diff(span) <= span / 10) {
                self.last_seen = self.sample;
            }
        }
    }
}
