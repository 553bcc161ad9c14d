//! The owner of every provisional seal's machine, with one queue of timers and one of actions for them all.
//!
//! ```text
//! GivingWay ──▶ Delayed ──▶ Queued ──▶ Running ──▶ final
//! ```
//!
//! A seal that somebody awaits skips the delay, and one that blocks them doesn't give way either.

use std::collections::{BTreeMap, BTreeSet};

use protocol::inventory::Item;
use protocol::level::Feature;
use protocol::{FileId, LeaseId};
use runtime::Instant;

use super::attempt::Attempts;
use super::start_queue::{Need, StartQueue, Ticket};
use super::{Action, CallId, Context, Event, Outbox, Step, Stuck, UnlistedCopies};
use crate::catalog::{Catalog, DiskNumber};
use crate::repair::disk_status::DiskStatusTable;
use crate::repair::recent_writes::RecentWrites;

/// It is only in memory: a new leader asks the disks again.
#[derive(Default)]
pub struct SealManager {
    seals: BTreeMap<LeaseId, Seal>,
    timers: BTreeSet<(Instant, LeaseId)>,
    queue: StartQueue,
    unlisted_copies: UnlistedCopies,
    recent_writes: RecentWrites,
    outbox: Outbox,
}

struct Seal {
    stage: Stage,
    need: Need,
    /// When this leader learned of it.
    known_since: Instant,
    timer: Option<Instant>,
}

enum Stage {
    GivingWay,
    /// The next lease's appends have the disks to themselves until then.
    Delayed(Instant),
    Queued(Ticket),
    Running(Box<Attempts>, Option<Place>),
}

/// A place among the seals that are starting. One that is stuck, or has much to copy, mustn't hold the others up for long.
struct Place {
    need: Need,
    until: Instant,
}

impl SealManager {
    /// Takes over the seals of earlier leaders.
    pub fn handle_election(&mut self, cx: Context) {
        for (lease, _) in cx.catalog.provisional_seals() {
            if self.insert(lease, cx) {
                self.admit(lease, cx);
            }
        }
        self.start_seals(cx);
    }

    /// A lease has got provisional chunks.
    pub fn handle_sealed(&mut self, lease: LeaseId, cx: Context) {
        if self.insert(lease, cx) {
            self.give_way_or_admit(lease, cx);
            self.start_seals(cx);
        }
    }

    /// Somebody is waiting for this file's provisional seals, so they are finalized ahead of the others.
    pub fn handle_awaited(&mut self, file: FileId, cx: Context) {
        for lease in cx.catalog.provisional_leases_of(file) {
            let is_new = self.insert(lease, cx);
            let is_blocking = cx.catalog.ends_beyond_mark(lease) || cx.catalog.has_kafka_writers(file);
            let need = if is_blocking { Need::Blocking } else { Need::Asked };
            let seal = self.seal(lease);
            if seal.need <= need && !is_new {
                continue;
            }
            seal.need = need;
            match seal.stage {
                Stage::Running(..) => self.step(lease, cx, |_, _| {}),
                Stage::Queued(ticket) => {
                    self.queue.remove(ticket);
                    self.give_way_or_admit(lease, cx);
                }
                Stage::GivingWay | Stage::Delayed(_) => self.give_way_or_admit(lease, cx),
            }
        }
        self.start_seals(cx);
    }

    /// The event of a call that has been cancelled is ignored.
    pub fn handle_event(&mut self, call: CallId, event: Event, cx: Context) {
        self.step(call.lease, cx, |attempts, step| attempts.handle_event(call, event, step));
        self.start_seals(cx);
    }

    pub fn handle_timeout(&mut self, status_table: &DiskStatusTable, cx: Context) {
        for lease in self.queue.handle_timeout(cx) {
            if self.seals.get(&lease).is_some_and(|seal| matches!(seal.stage, Stage::GivingWay)) {
                self.admit(lease, cx);
            }
        }
        while let Some(&(_, lease)) = self.timers.first().filter(|(due, _)| *due <= cx.now) {
            self.set_timer(lease, None);
            match self.seal(lease).stage {
                Stage::Delayed(_) => self.enqueue(lease),
                _ => self.step(lease, cx, |attempts, step| attempts.handle_timeout(status_table, step)),
            }
        }
        self.start_seals(cx);
    }

    /// `orphans` are the replicas that an audit has found on a disk which the catalog doesn't list for them.
    pub fn handle_listing(&mut self, catalog: &Catalog, disk: DiskNumber, orphans: &[Item]) {
        self.unlisted_copies.note_listing(catalog, disk, orphans);
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.actions.pop_front()
    }

    pub fn has_actions(&self) -> bool {
        !self.outbox.actions.is_empty()
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timers.first().map(|(due, _)| *due).into_iter().chain(self.queue.poll_timeout()).min()
    }

    /// A seal that a trim or a purge has ended is held up by nothing, though its machine may have yet to notice.
    pub fn stuck_reasons<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = &'a Stuck> {
        let current = self.seals.iter().filter(|(lease, _)| catalog.provisional(**lease).is_some());
        current.filter_map(|(_, seal)| match &seal.stage {
            Stage::Running(attempts, _) => attempts.stuck_reason.as_ref(),
            _ => None,
        })
    }

    fn seal(&mut self, lease: LeaseId) -> &mut Seal {
        self.seals.get_mut(&lease).expect("a seal leaves the queue and the timers before it is forgotten")
    }

    /// Returns whether the seal is new, in which case it has yet to be admitted.
    fn insert(&mut self, lease: LeaseId, cx: Context) -> bool {
        if self.seals.contains_key(&lease) {
            return false;
        }
        let has_producers = cx.catalog.has_kafka_writers(lease.file);
        if has_producers && cx.catalog.has(Feature::KnownCuts) {
            self.outbox.actions.push_back(Action::ListBatches(lease));
        }
        let need = if has_producers { Need::Blocking } else { Need::Routine };
        self.seals.insert(lease, Seal { stage: Stage::GivingWay, need, known_since: cx.now, timer: None });
        true
    }

    fn give_way_or_admit(&mut self, lease: LeaseId, cx: Context) {
        if self.seal(lease).need != Need::Blocking && self.queue.gives_way(lease, cx) {
            self.set_waiting(lease, Stage::GivingWay);
        } else {
            self.admit(lease, cx);
        }
    }

    fn admit(&mut self, lease: LeaseId, cx: Context) {
        match self.seal(lease).need {
            Need::Routine => self.set_waiting(lease, Stage::Delayed(cx.now + cx.repair().finalize_delay)),
            Need::Blocking | Need::Asked => self.enqueue(lease),
        }
    }

    fn enqueue(&mut self, lease: LeaseId) {
        let need = self.seal(lease).need;
        let ticket = self.queue.push(lease, need);
        self.set_waiting(lease, Stage::Queued(ticket));
    }

    fn set_waiting(&mut self, lease: LeaseId, stage: Stage) {
        self.set_timer(lease, if let Stage::Delayed(until) = stage { Some(until) } else { None });
        self.seal(lease).stage = stage;
    }

    fn start_seals(&mut self, cx: Context) {
        while let Some((lease, need)) = self.queue.pop() {
            let until = cx.now + cx.repair().tick_interval + cx.servers.lateness_allowance(cx.now);
            let seal = self.seal(lease);
            let attempts = Box::new(Attempts::new());
            seal.stage = Stage::Running(attempts, Some(Place { need, until }));
            self.step(lease, cx, Attempts::begin);
        }
    }

    /// Gives a running seal an `input`, and lets it go as far as it then can.
    fn step(&mut self, lease: LeaseId, cx: Context, input: impl FnOnce(&mut Attempts, &mut Step)) {
        let Some(Seal { stage: Stage::Running(attempts, place), need, known_since, .. }) =
            self.seals.get_mut(&lease)
        else {
            return;
        };
        self.recent_writes.age(cx.repair(), cx.now);
        let step = &mut Step {
            cx,
            lease,
            is_awaited: *need != Need::Routine,
            known_since: *known_since,
            recent_writes: &mut self.recent_writes,
            unlisted_copies: &self.unlisted_copies,
            outbox: &mut self.outbox,
        };
        input(attempts, step);
        attempts.advance(step);
        let has_ended = attempts.has_ended();
        if let Some(place) = place.take_if(|place| has_ended || place.until <= cx.now) {
            self.queue.release(place.need);
        }
        let timer = attempts.poll_timeout().into_iter().chain(place.as_ref().map(|it| it.until)).min();
        self.set_timer(lease, timer);
        if has_ended {
            self.seals.remove(&lease);
            // Below level 3, a seal may have been reopened since it became final.
            if cx.catalog.provisional(lease).is_some() && self.insert(lease, cx) {
                self.admit(lease, cx);
            }
        }
    }

    fn set_timer(&mut self, lease: LeaseId, timer: Option<Instant>) {
        let before = std::mem::replace(&mut self.seal(lease).timer, timer);
        if before != timer {
            before.inspect(|due| _ = self.timers.remove(&(*due, lease)));
            self.timers.extend(timer.map(|due| (due, lease)));
        }
    }
}
