//! The coordinator that a client sends its calls to, which is called its front.
//!
//! A front is a follower wherever one works, so that the leader holds no client's connection, and its death breaks none.

use std::time::Duration;

use protocol::Addr;
use runtime::Instant;

use crate::members::Members;

/// How long a front that has known a leader may fail calls before it is left. That outlasts an election, in which
/// no other member would do better.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Front {
    /// `None` until the next call picks one.
    member: Option<Addr>,
    /// The leader that the front last named. Without one, calls go to it unwrapped, since it may itself lead.
    relay_to: Option<Addr>,
    has_known_leader: bool,
    failing_since: Option<Instant>,
    /// The members that have been left since a call was last answered.
    left: Vec<Addr>,
    last_leader: Option<Addr>,
}

impl Front {
    /// The member to call, and the leader that it is to relay to.
    pub fn route(&mut self, members: &Members) -> (Addr, Option<Addr>) {
        let member = self.member.take().unwrap_or_else(|| self.pick(members));
        (self.member.insert(member).clone(), self.relay_to.clone())
    }

    /// Gives each member a turn, at random so that clients spread out, and the leader last.
    fn pick(&mut self, members: &Members) -> Addr {
        if members.any(|it| !self.left.contains(it)).is_none() {
            self.left.drain(..self.left.len() - 1);
        }
        let is_untried = |member: &Addr| !self.left.contains(member);
        let follower = members.any(|it| is_untried(it) && Some(it) != self.last_leader.as_ref());
        follower.or_else(|| members.any(is_untried)).unwrap_or_else(|| members.likely_leader().clone())
    }

    pub fn last_leader(&self) -> Option<&Addr> {
        self.last_leader.as_ref()
    }

    pub fn is(&self, member: &Addr) -> bool {
        self.member.as_ref() == Some(member)
    }

    /// Takes a member that is in touch with `leader`, or is the leader, in place of the front `from`.
    pub fn replace(&mut self, from: &Addr, member: Addr, leader: Option<Addr>) {
        if self.is(from) {
            *self = Self { member: Some(member.clone()), has_known_leader: true, ..Self::default() };
            self.handle_hint(&member, leader);
        }
    }

    pub fn handle_hint(&mut self, from: &Addr, leader: Option<Addr>) {
        if self.is(from) {
            self.has_known_leader |= leader.is_some();
            self.last_leader = leader.clone().or(self.last_leader.take());
            self.relay_to = leader;
        }
    }

    pub fn handle_answer(&mut self, from: &Addr) {
        self.has_known_leader |= self.is(from);
        self.failing_since = None;
        self.left.clear();
    }

    /// Notes an attempt that has been overdue since `since`, which may be the leader's fault.
    pub fn handle_delay(&mut self, from: &Addr, since: Instant) {
        if self.is(from) {
            self.failing_since.get_or_insert(since);
        }
    }

    /// Notes that the front has brought no answer from a leader.
    pub fn handle_refusal(&mut self, from: &Addr, since: Instant, now: Instant) {
        self.handle_delay(from, since);
        if !self.has_known_leader || self.failing_since.is_some_and(|since| now - since >= PATIENCE) {
            self.leave(from);
        }
    }

    /// Has the next call pick another member, unless another call has already left this one.
    pub fn leave(&mut self, from: &Addr) {
        if self.is(from) {
            self.left.extend(self.member.take());
            self.relay_to = None;
            self.has_known_leader = false;
            self.failing_since = None;
        }
    }
}

#[test]
fn a_front_outlasts_an_election_and_then_every_member_gets_a_turn_with_the_leader_last() {
    sim_runtime::run(0, async |_| {
        let members = Members::new(["a:1", "b:1", "c:1", "d:1"].map(Addr::from).to_vec());
        let (mut front, began) = (Front::default(), runtime::now());
        let first = front.route(&members).0;
        let leader = members.any_but(&first).unwrap();
        front.handle_hint(&first, Some(leader.clone()));
        assert_eq!(front.route(&members), (first.clone(), Some(leader.clone())));
        front.handle_hint(&first, None);
        front.handle_refusal(&first, began, began + Duration::from_secs(1));
        assert_eq!(front.route(&members), (first.clone(), None));

        let mut tried = std::collections::BTreeSet::new();
        for _ in 0..3 {
            let member = front.route(&members).0;
            front.handle_refusal(&member, began, began + PATIENCE);
            assert!(member != leader && tried.insert(member));
        }
        assert_eq!(front.route(&members), (leader, None));
    });
}
