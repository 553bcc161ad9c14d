//! The order in which leases are failed over, when a death ends thousands at once.
//!
//! If all began together, every step of each would queue behind the same step of the rest, and a writer would wait for
//! thousands of files that nobody is appending to. So only some hundreds are under way at a time, the busiest first, and one
//! that a client asks about begins at once.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use protocol::{FileId, LeaseId};
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::{Action, Context, LeaseManager};
use crate::catalog::Command;

/// So many failovers are about 30 ms of the leader's work, and keep it busy while each waits for its round trips.
const UNDER_WAY_MAX: usize = 512;
/// A failover that takes longer than this is waiting for its servers, and lets the next begin.
const TURN_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct FailoverQueue {
    /// The command that will end each waiting lease.
    waiting: FxHashMap<LeaseId, Command>,
    /// Those leases by their rates, and some that have since begun out of turn.
    order: BTreeSet<(Reverse<u64>, LeaseId)>,
    /// When each turn runs out.
    under_way: FxHashMap<LeaseId, Instant>,
    /// The same times, earliest first, and those of some turns that have ended.
    deadlines: VecDeque<(Instant, LeaseId)>,
    /// Each turn that runs out adds one, so that failovers which all wait for dead servers don't wait for each other too.
    extra_turns: usize,
}

impl FailoverQueue {
    fn has_room(&self) -> bool {
        self.under_way.len() < UNDER_WAY_MAX + self.extra_turns
    }

    fn begin_turn(&mut self, lease: LeaseId, cx: Context) {
        let deadline = cx.now + TURN_TIMEOUT + cx.servers.lateness_allowance(cx.now);
        self.under_way.insert(lease, deadline);
        self.deadlines.push_back((deadline, lease));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.front().map(|(deadline, _)| *deadline).filter(|_| !self.waiting.is_empty())
    }
}

impl LeaseManager {
    /// Takes a command that ends `lease`, and gives it back if it is to be proposed now. Otherwise it becomes an action in
    /// its turn.
    pub fn queue_failover(&mut self, lease: LeaseId, end: Command, cx: Context) -> Option<Command> {
        let queue = &mut self.failovers;
        if queue.under_way.contains_key(&lease) {
            return Some(end);
        }
        if queue.waiting.contains_key(&lease) {
            return None;
        }
        if queue.has_room() || (cx.is_awaited)(lease.file) {
            queue.begin_turn(lease, cx);
            return Some(end);
        }
        queue.waiting.insert(lease, end);
        queue.order.insert((Reverse(cx.servers.lease_rate(lease).map_or(0, |it| it.rate)), lease));
        None
    }

    /// Begins the waiting failovers of a file that a client has asked about.
    pub fn hurry_failovers(&mut self, file: FileId, cx: Context) {
        cx.catalog.leases_of(file).for_each(|grant| self.begin_waiting_failover(grant.lease.id, cx));
    }

    pub fn has_waiting_failovers(&self) -> bool {
        !self.failovers.waiting.is_empty()
    }

    /// Ends the turn of a lease that has been sealed, or takes it out of the queue.
    pub(super) fn finish_failover(&mut self, lease: LeaseId, cx: Context) {
        self.failovers.waiting.remove(&lease);
        if self.failovers.under_way.remove(&lease).is_some() {
            self.failovers.extra_turns = self.failovers.extra_turns.saturating_sub(1);
        }
        self.advance_failovers(cx);
    }

    /// Begins as many of the waiting failovers as there is room for.
    pub(super) fn advance_failovers(&mut self, cx: Context) {
        let queue = &mut self.failovers;
        while let Some((deadline, lease)) = queue.deadlines.pop_front_if(|(deadline, _)| *deadline <= cx.now)
        {
            if queue.under_way.get(&lease) == Some(&deadline) {
                queue.under_way.remove(&lease);
                queue.extra_turns += 1;
            }
        }
        while self.failovers.has_room()
            && let Some((_, lease)) = self.failovers.order.pop_first()
        {
            self.begin_waiting_failover(lease, cx);
        }
        if !self.has_waiting_failovers() {
            self.failovers.extra_turns = 0;
        }
    }

    fn begin_waiting_failover(&mut self, lease: LeaseId, cx: Context) {
        let Some(end) = self.failovers.waiting.remove(&lease) else { return };
        if cx.catalog.lease(lease).is_some_and(|grant| grant.stage.is_open()) {
            self.failovers.begin_turn(lease, cx);
            self.actions.push_back(Action::Propose(end));
        }
    }
}
