//! How far behind the leader itself is. Servers' heartbeats and acknowledgements wait in its queues, so its lateness looks
//! like their silence, and ending their leases would put it further behind.

use std::time::Duration;

use runtime::Instant;

use super::ServerRegistry;
use crate::catalog::ServerNumber;

/// A shorter wait is ordinary, and the timeouts allow for it already.
const LATENESS_MIN: Duration = Duration::from_millis(50);
/// A server's message waits in several of the leader's queues, so it is allowed this many times the longest recent wait.
const HEADROOM: u32 = 4;
/// A wait counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(1);

/// The longest recent wait, and when it ended.
#[derive(Default)]
pub(super) struct Lateness(Option<(Duration, Instant)>);

impl Lateness {
    fn at(&self, now: Instant) -> Duration {
        let decayed = |(wait, ended): (Duration, Instant)| {
            wait.div_f64((now - ended).div_duration_f64(HALF_LIFE).exp2())
        };
        self.0.map(decayed).filter(|wait| is_late(*wait)).unwrap_or_default()
    }
}

pub fn is_late(wait: Duration) -> bool {
    wait >= LATENESS_MIN
}

impl ServerRegistry {
    /// Takes how long the leader has just waited for its own threads, locks or quorum.
    pub fn note_lateness(&mut self, wait: Duration, now: Instant) {
        self.lateness =
            Lateness(Some((wait.min(self.config.heartbeat_timeout).max(self.lateness.at(now)), now)));
    }

    pub fn note_answer(&mut self, number: ServerNumber, now: Instant) {
        if let Some(state) = self.states.get_mut(&number) {
            state.last_answered = Some(now);
        }
    }

    /// What to add to any timeout for a server's silence. It is zero while the leader keeps up.
    pub fn lateness_allowance(&self, now: Instant) -> Duration {
        HEADROOM * self.lateness.at(now)
    }
}
