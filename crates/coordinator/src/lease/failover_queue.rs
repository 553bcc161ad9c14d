//! The order and the pace in which leases are failed over, when a death ends thousands at once. The hand-overs of a server that is
//! stopping take the same turns, and their leases go on serving meanwhile.
//!
//! A failover visits the leader half a dozen times, and each visit waits behind those of all the others that are under way. So
//! one that a writer is waiting for begins at once, and the rest take turns: first those with waiting readers, and then the
//! busiest. Only as many have a turn as the leader gets through without a queue.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use protocol::{FileId, Incarnation, LeaseId};
use runtime::Instant;
use rustc_hash::{FxHashMap, FxHashSet};

use super::hand_over::HandOverCause;
use super::{Action, Context, LeaseManager};
use crate::catalog::{Command, Stage};

const TURNS_AT_FIRST: f64 = 128.0;
const TURNS_MIN: f64 = 32.0;
/// So many keep the leader busy even if each round trip takes tens of milliseconds.
const TURNS_MAX: f64 = 512.0;
/// A failover that takes this much longer than the quickest has been queueing behind the others.
const QUEUEING_MAX: Duration = Duration::from_millis(15);
/// A failover that takes longer than this is waiting for its servers, and lets the next begin.
const TURN_TIMEOUT: Duration = Duration::from_millis(500);

/// Who is waiting for a change to a file, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiter {
    Writer,
    Reader,
    Nobody,
}

#[derive(Default)]
pub struct FailoverQueue {
    /// The command that will end each waiting lease, or hand it over.
    waiting: FxHashMap<LeaseId, Command>,
    /// Those leases, and some that have since moved up or begun out of turn.
    order: BTreeSet<(Waiter, Reverse<u64>, LeaseId)>,
    under_way: FxHashMap<LeaseId, Turn>,
    /// When each turn runs out, earliest first, with some turns that have ended.
    deadlines: VecDeque<(Instant, LeaseId)>,
    burst: Burst,
}

struct Turn {
    began: Instant,
    deadline: Instant,
    is_failover: bool,
}

/// What has been learned since the last time that no failover was waiting or under way.
struct Burst {
    /// How many may be under way. It follows their delay, as TCP Vegas's window does.
    turns: f64,
    /// Each turn that runs out adds one, so that failovers which all wait for dead servers don't wait for each other too.
    extra_turns: usize,
    quickest: Duration,
    /// A server's first failover never waits, since that is what keeps the others' successors off it.
    suspects: FxHashSet<Incarnation>,
}

impl Default for Burst {
    fn default() -> Self {
        Self { turns: TURNS_AT_FIRST, extra_turns: 0, quickest: TURN_TIMEOUT, suspects: FxHashSet::default() }
    }
}

impl Burst {
    /// The turns double in each round of quick failovers, and halve in each round of slow ones.
    fn handle_turn(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let change = if took <= self.quickest + QUEUEING_MAX.max(self.quickest / 2) { 1.0 } else { -0.5 };
        self.turns = (self.turns + change).clamp(TURNS_MIN, TURNS_MAX);
        self.extra_turns = self.extra_turns.saturating_sub(1);
    }
}

fn is_failover(command: &Command) -> bool {
    matches!(command, Command::End { .. })
}

impl FailoverQueue {
    /// Whether the lease is known to have failed, though the catalog may not show that yet.
    pub fn has_failed(&self, lease: LeaseId) -> bool {
        self.waiting.get(&lease).is_some_and(is_failover)
            || self.under_way.get(&lease).is_some_and(|turn| turn.is_failover)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.front().map(|(deadline, _)| *deadline).filter(|_| !self.waiting.is_empty())
    }

    fn has_room(&self) -> bool {
        self.under_way.len() < self.burst.turns as usize + self.burst.extra_turns
    }

    fn begin_turn(&mut self, lease: LeaseId, command: &Command, cx: Context) {
        let deadline = cx.now + TURN_TIMEOUT + cx.servers.lateness_allowance(cx.now);
        self.under_way.insert(lease, Turn { began: cx.now, deadline, is_failover: is_failover(command) });
        self.deadlines.push_back((deadline, lease));
    }

    fn line_up(&mut self, lease: LeaseId, waiter: Waiter, cx: Context) {
        self.order.insert((waiter, Reverse(cx.servers.lease_rate(lease).map_or(0, |it| it.rate)), lease));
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
        if queue.has_failed(lease) {
            return None;
        }
        queue.waiting.remove(&lease);
        let waiter = (cx.waiter)(lease.file);
        let is_new_suspect =
            matches!(end, Command::End { suspect: Some(it), .. } if queue.burst.suspects.insert(it));
        if queue.has_room() || waiter == Waiter::Writer || is_new_suspect {
            queue.begin_turn(lease, &end, cx);
            return Some(end);
        }
        queue.waiting.insert(lease, end);
        queue.line_up(lease, waiter, cx);
        None
    }

    /// Hands over the leases of a disk that is being vacated, the busiest first.
    pub(super) fn queue_hand_overs(&mut self, leases: Vec<LeaseId>, cx: Context) {
        for lease in leases {
            let queue = &mut self.failovers;
            if !queue.waiting.contains_key(&lease)
                && !queue.under_way.contains_key(&lease)
                && cx.catalog.lease(lease).is_some_and(|grant| grant.stage == Stage::Active)
            {
                queue.waiting.insert(lease, Command::hand_over(lease));
                queue.line_up(lease, Waiter::Nobody, cx);
                self.record_cause(lease, HandOverCause::Vacating);
            }
        }
        self.advance_failovers(cx);
    }

    /// Begins or moves up the waiting failovers of a file that a client has asked about.
    pub fn hurry_failovers(&mut self, file: FileId, waiter: Waiter, cx: Context) {
        for lease in cx.catalog.leases_of(file).map(|grant| grant.lease.id) {
            match self.failovers.waiting.get(&lease).is_some_and(is_failover) {
                true if waiter == Waiter::Writer => self.begin_waiting_failover(lease, cx),
                true => self.failovers.line_up(lease, waiter, cx),
                false => {}
            }
        }
    }

    pub fn has_waiting_failovers(&self) -> bool {
        !self.failovers.waiting.is_empty()
    }

    /// Ends the turn of a lease that has been sealed, or takes it out of the queue.
    pub(super) fn finish_failover(&mut self, lease: LeaseId, cx: Context) {
        self.failovers.waiting.remove(&lease);
        if let Some(turn) = self.failovers.under_way.remove(&lease) {
            self.failovers.burst.handle_turn(cx.now - turn.began);
        }
        self.advance_failovers(cx);
    }

    /// Begins as many of the waiting failovers as there is room for.
    pub(super) fn advance_failovers(&mut self, cx: Context) {
        let queue = &mut self.failovers;
        while let Some((deadline, lease)) = queue.deadlines.pop_front_if(|(deadline, _)| *deadline <= cx.now)
        {
            if queue.under_way.get(&lease).is_some_and(|turn| turn.deadline == deadline) {
                queue.under_way.remove(&lease);
                queue.burst.extra_turns += 1;
            }
        }
        while self.failovers.has_room()
            && let Some((.., lease)) = self.failovers.order.pop_first()
        {
            self.begin_waiting_failover(lease, cx);
        }
        if !self.has_waiting_failovers() && self.failovers.under_way.is_empty() {
            self.failovers.burst = Burst::default();
        }
    }

    fn begin_waiting_failover(&mut self, lease: LeaseId, cx: Context) {
        let Some(end) = self.failovers.waiting.remove(&lease) else { return };
        if cx.catalog.lease(lease).is_some_and(|grant| grant.stage.is_open()) {
            self.failovers.begin_turn(lease, &end, cx);
            self.actions.push_back(Action::Propose(end));
        }
    }
}
