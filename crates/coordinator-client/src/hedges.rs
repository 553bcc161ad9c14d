//! A client's budget for connecting to other members while its front is silent.
//!
//! A front that a crowd has put behind looks the same as one that is paused, and each handshake with another member adds to the
//! crowd. So a client has one such handshake at a time, and each that wasn't promptly answered doubles the wait before the next.

use std::time::Duration;

use rpc::Connection;
use runtime::Instant;

use crate::discovery::{CROWD_PATIENCE, DISCOVERY_DELAY};

const HANG_UP_DELAY_MAX: Duration = Duration::from_secs(4);
const DOUBLINGS_MAX: u32 = 3;
/// The wait is back to its shortest after this long without a hedge.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Hedges {
    unanswered: Vec<Connection>,
    last_opened: Option<Instant>,
    doublings: u32,
    /// How many handshakes in a row a member has hung up on.
    hang_ups: u32,
}

impl Hedges {
    /// How long a front may be silent before another member is asked.
    pub fn delay(&mut self, now: Instant) -> Duration {
        if self.last_opened.is_some_and(|at| now - at >= MEMORY) {
            self.doublings = 0;
        }
        DISCOVERY_DELAY * (1 << self.doublings)
    }

    /// Two members may be paused, so one that has accepted a connection holds up the next only for a while.
    pub fn may_open(&mut self, now: Instant) -> bool {
        self.unanswered.retain(|it| !it.is_closed() && it.answered() == 0);
        let slow_count = self.unanswered.iter().filter(|it| it.is_accepted()).count();
        self.last_opened.is_none_or(|at| now - at >= CROWD_PATIENCE * slow_count as u32)
    }

    pub fn handle_opened(&mut self, connection: Connection, now: Instant) {
        self.unanswered.push(connection);
        self.last_opened = Some(now);
        self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
    }

    /// Notes that a hedge has met no crowd: it was answered at once, or its member is out of reach.
    pub fn handle_no_crowd(&mut self) {
        self.doublings = 0;
    }

    /// Gives how long to wait after a member has hung up on a handshake. One that is starting does that at once. One that is full
    /// does it to the handshake that has waited longest, so a crowd that came straight back would never finish any.
    pub fn handle_hang_up(&mut self, waited: Duration) -> Duration {
        let doublings = self.hang_ups.min(4);
        self.hang_ups = self.hang_ups.saturating_add(1);
        (waited * ((1 << doublings) - 1)).min(HANG_UP_DELAY_MAX)
    }

    /// Gives the connections that are no longer needed, now that the front has answered.
    pub fn handle_answer(&mut self) -> Vec<Connection> {
        self.hang_ups = 0;
        std::mem::take(&mut self.unanswered)
    }
}
