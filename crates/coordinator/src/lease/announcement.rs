//! Telling a new lease's three servers of it. Clients hear of the lease only once all three have acknowledged it.

use std::time::Duration;

use protocol::{Incarnation, Lease};
use runtime::Instant;

use super::{Call, Context, LeaseAction};

pub struct Announcement {
    is_acknowledged: [bool; 3],
    /// A server has failed if it sends neither its acknowledgement nor a heartbeat for this long.
    timeout: Duration,
    timeout_began: Instant,
    check_at: Instant,
    /// The timeout is over, and the leader is making sure that the silence isn't its own.
    is_confirming: bool,
}

pub enum Outcome {
    Acknowledged,
    Failed { suspect: Incarnation },
}

impl Announcement {
    pub fn start(lease: &Lease, timeout: Duration, cx: Context, actions: &mut Vec<LeaseAction>) -> Self {
        for (slot, replica) in lease.replicas.iter().enumerate() {
            let addr = replica.addr.clone();
            let timeout = timeout.max(cx.config.heartbeat_timeout);
            actions.push(LeaseAction::Call(Call::Notify { slot, addr, timeout }));
        }
        Self {
            is_acknowledged: [false; 3],
            timeout,
            timeout_began: cx.now,
            check_at: cx.now + timeout,
            is_confirming: false,
        }
    }

    pub fn handle_notified(&mut self, lease: &Lease, slot: usize, is_acknowledged: bool) -> Option<Outcome> {
        if !is_acknowledged {
            return Some(Outcome::Failed { suspect: lease.replicas[slot].incarnation });
        }
        self.is_acknowledged[slot] = true;
        (self.is_acknowledged == [true; 3]).then_some(Outcome::Acknowledged)
    }

    /// A server learns of a lease through heartbeats, whose replies wait for this leader's quorum. So silence counts
    /// only once the quorum has answered.
    pub fn handle_timeout(&mut self, actions: &mut Vec<LeaseAction>) {
        self.is_confirming = true;
        actions.push(LeaseAction::Call(Call::ConfirmQuorum));
    }

    /// A server that is still sending heartbeats is only busy, and one that answers a leader that is behind is only waiting
    /// for it. Suspecting either would exclude a healthy server.
    pub fn handle_quorum_confirmed(&mut self, lease: &Lease, cx: Context) -> Option<Outcome> {
        let is_silent = |incarnation: &Incarnation| {
            let last_heard = cx.server_state(*incarnation).and_then(|it| it.last_heard.max(it.last_answered));
            last_heard.is_none_or(|heard| heard <= self.timeout_began)
        };
        let awaited = (0..3).filter(|slot| !self.is_acknowledged[*slot]);
        let deadline = self.timeout_began + self.timeout + cx.servers.lateness_allowance(cx.now);
        self.check_at = cx.now + self.timeout;
        match awaited.map(|slot| lease.replicas[slot].incarnation).find(is_silent) {
            Some(suspect) if cx.now >= deadline => return Some(Outcome::Failed { suspect }),
            Some(_) => {
                runtime::cover("a leader that is behind waits longer for a lease's acknowledgement");
                self.check_at = self.check_at.min(deadline);
            }
            None => {
                runtime::cover("a busy server is given longer to acknowledge a lease");
                self.timeout_began = cx.now;
            }
        }
        self.is_confirming = false;
        None
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.is_confirming).then_some(self.check_at)
    }
}
