//! The order in which seals begin to be finalized. Thousands at once would leave the leader and the disks no time for appends.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::LeaseId;
use runtime::Instant;

use super::Context;

/// So many seals that somebody awaits begin at once, and as many others.
pub const STARTING_SEALS_MAX: usize = 64;
/// Seals first let a backlog of failovers clear, since writers are waiting for those. They do so for this long, and this often.
const GIVE_WAY_MAX: Duration = Duration::from_secs(1);
const GIVE_WAY_INTERVAL: Duration = Duration::from_secs(5);

/// Who needs a seal to be final, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// A reader can't get the frames beyond its mark (S16), or Kafka's producers can append nothing (K2).
    Blocking,
    /// Somebody has asked for it, but it ends at its mark, so followers pass it.
    Asked,
    Routine,
}

/// A seal's position in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(Need, u64);

#[derive(Default)]
pub struct StartQueue {
    waiting: BTreeMap<Ticket, LeaseId>,
    last_serial: u64,
    starting_awaited: usize,
    starting_routine: usize,
    giving_way: VecDeque<LeaseId>,
    /// When seals last began to give way.
    gave_way_at: Option<Instant>,
    next_look: Option<Instant>,
}

impl StartQueue {
    pub fn push(&mut self, lease: LeaseId, need: Need) -> Ticket {
        self.last_serial += 1;
        let ticket = Ticket(need, self.last_serial);
        self.waiting.insert(ticket, lease);
        ticket
    }

    pub fn remove(&mut self, ticket: Ticket) {
        self.waiting.remove(&ticket);
    }

    /// The next seal that may begin. It keeps a place until [`release`](Self::release).
    pub fn pop(&mut self) -> Option<(LeaseId, Need)> {
        let first = if self.starting_awaited < STARTING_SEALS_MAX { Need::Blocking } else { Need::Routine };
        let (&ticket @ Ticket(need, _), &lease) = self.waiting.range(Ticket(first, 0)..).next()?;
        if *self.starting(need) == STARTING_SEALS_MAX {
            return None;
        }
        *self.starting(need) += 1;
        self.remove(ticket);
        Some((lease, need))
    }

    pub fn release(&mut self, need: Need) {
        *self.starting(need) -= 1;
    }

    fn starting(&mut self, need: Need) -> &mut usize {
        if need == Need::Routine { &mut self.starting_routine } else { &mut self.starting_awaited }
    }

    /// Whether the seal has to let failovers go first. If so, [`handle_timeout`](Self::handle_timeout) gives it back.
    pub fn gives_way(&mut self, lease: LeaseId, cx: Context) -> bool {
        if cx.has_backlog {
            self.gave_way_at.take_if(|at| cx.now - *at > GIVE_WAY_INTERVAL);
            self.gave_way_at.get_or_insert(cx.now);
        }
        let Some(look) = self.next_look_if_giving_way(cx) else { return false };
        self.next_look.get_or_insert(look);
        self.giving_way.push_back(lease);
        true
    }

    /// The seals that have given way for long enough.
    pub fn handle_timeout(&mut self, cx: Context) -> VecDeque<LeaseId> {
        if self.next_look.is_some_and(|at| at <= cx.now) {
            self.next_look = self.next_look_if_giving_way(cx);
        }
        if self.next_look.is_some() { VecDeque::new() } else { std::mem::take(&mut self.giving_way) }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_look
    }

    fn next_look_if_giving_way(&self, cx: Context) -> Option<Instant> {
        let until = self.gave_way_at? + GIVE_WAY_MAX;
        let interval = cx.repair().finalize_delay.max(GIVE_WAY_MAX / 100);
        (cx.has_backlog && cx.now < until).then(|| until.min(cx.now + interval))
    }
}
