//! Every lease that has a replica on one disk.
//!
//! A lease is activated when a heartbeat reply first lists it, and forgotten only when a later reply shows it sealed. It is
//! never forgotten merely because it has expired: a live replica that had forgotten it would report too little (S10).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Poll;
use std::time::Duration;

use protocol::level::Level;
use protocol::messages::data::CommitMark;
use protocol::messages::heartbeat::{Assignment, Cause, HeartbeatReply, LeaseReport, Phase, Progress};
use protocol::messages::replication::{Confirm, Replicate};
use protocol::stats::BatchStats;
use protocol::{
    ChunkSize, DiskId, Handle, Incarnation, Lease, LeaseId, LogIndex, LogPosition, Offset, Refusal, TimeOfDay,
};
use rustc_hash::FxHashMap;

use crate::frames::ReceivedBatch;
use crate::leader_clock::LeaderClock;
use crate::output::Outputs;
use crate::primary::{IncomingAppend, Primary, Read};
use crate::read_barrier::Round;
use crate::replica::Replica;
use crate::writers::EntryPool;
use crate::{Action, Config, Instant, Write};

/// A lease's stamps never fall, so it ends if the leader's time goes back to over this much before them (T10).
const STAMP_LEAD_MAX: Duration = Duration::from_secs(5);

/// Ticks are this many times as far apart while no batch is in flight.
const IDLE_SLOWDOWN: u32 = 10;

/// `A` and `B` are the driver's handles on an append and on a batch that it has yet to answer. Each is given back once.
pub struct Shard<A, B> {
    incarnation: Incarnation,
    disk: DiskId,
    config: Config,
    tick_interval: Duration,
    next_tick: Option<Instant>,
    /// A tick visits only the primaries that have had a batch in flight since the last, unless this time has come.
    next_idle_tick: Option<Instant>,
    busy: BTreeSet<LeaseId>,
    leader_clock: LeaderClock,
    is_eager: bool,
    level: Level,

    leases: FxHashMap<LeaseId, ActiveLease<A>>,
    /// The log index of the newest heartbeat reply.
    as_of: LogIndex,
    /// That reply's log position, from which the next reply may list only the changes.
    complete_as_of: Option<LogPosition>,
    /// Leases that were fenced at a log index beyond `as_of`. An older heartbeat reply, still on its way, mustn't
    /// activate them unfenced.
    fenced_early: BTreeMap<LeaseId, LogIndex>,

    /// The batches that were taken as a secondary and are being synced, by where they end.
    syncing: FxHashMap<(Handle, u32), B>,
    /// The primaries that have something to send.
    ready: BTreeSet<LeaseId>,
    out: Outputs<A>,
    acks: VecDeque<(B, Result<(), Refusal>)>,
}

struct ActiveLease<A> {
    replica: Replica,
    /// Boxed, since most leases have none.
    primary: Option<Box<Primary<A>>>,
}

/// A heartbeat reply, and what is known of the heartbeat that it answers.
pub struct Renewal<'a> {
    pub reply: &'a HeartbeatReply,
    /// When the heartbeat was sent, which is when the leases' time counts from (S3).
    pub asked: Instant,
    /// Whether to renew the leases that haven't changed too.
    pub renews_all: bool,
    pub chunk_size: ChunkSize,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Changes {
    pub activated: Vec<Lease>,
    pub forgotten: Vec<LeaseId>,
}

impl<A, B> Shard<A, B> {
    /// A replica that owes an answer is probed once in each `tick_interval`.
    pub fn new(incarnation: Incarnation, disk: DiskId, config: Config, tick_interval: Duration) -> Self {
        Self {
            incarnation,
            disk,
            config,
            tick_interval,
            next_tick: None,
            next_idle_tick: None,
            busy: BTreeSet::new(),
            leader_clock: LeaderClock::default(),
            is_eager: false,
            level: Level::default(),
            leases: FxHashMap::default(),
            as_of: LogIndex::default(),
            complete_as_of: None,
            fenced_early: BTreeMap::new(),
            syncing: FxHashMap::default(),
            ready: BTreeSet::new(),
            out: Outputs { writes: VecDeque::new(), actions: VecDeque::new(), stats: BatchStats::default() },
            acks: VecDeque::new(),
        }
    }

    /// Activates, renews and forgets this disk's leases as a heartbeat reply says, unless the reply is out of date.
    pub fn handle_renewal(&mut self, renewal: &Renewal, now: Instant) -> Changes {
        let &Renewal { reply, asked, renews_all, .. } = renewal;
        let mut changes = Changes::default();
        let follows_on = reply.since.is_none() || reply.since == self.complete_as_of;
        // A later leader's index is lower only if entries were lost, and it has checked that we acted on none (S19).
        let is_same_leader = self.complete_as_of.is_some_and(|last| last.epoch == reply.log_position.epoch);
        if (is_same_leader && reply.log_position.index < self.as_of) || !follows_on {
            return changes;
        }
        self.as_of = reply.log_position.index;
        self.complete_as_of = Some(reply.log_position);
        let live_until = asked + reply.lease_duration;
        for assignment in &reply.assignments {
            if self.activate(assignment, renewal, now) {
                changes.activated.push(assignment.lease.clone());
            }
            self.update(assignment, live_until, now);
        }
        self.fenced_early.retain(|_, ended_at| *ended_at > reply.log_position.index);
        changes.forgotten = self.sealed_by(reply);
        for &lease in &changes.forgotten {
            self.fence(lease);
            if self.leases.remove(&lease).is_some_and(|active| active.primary.is_some()) {
                self.out.push(Action::Disconnect(lease));
            }
        }
        if renews_all {
            // The primary of a lease that is ending has been stopped for good, by this reply or an earlier one.
            self.primaries().for_each(|primary| primary.extend_life(live_until));
        }
        changes
    }

    /// S3: a quorum of stays renews the leases that are still live. A leader may have gone on past any other.
    pub fn handle_stays(&mut self, live_until: Instant, now: Instant) {
        let live = self.primaries().filter(|primary| primary.is_live(now));
        live.for_each(|primary| primary.extend_life(live_until));
    }

    /// Takes the leader's time of day from the reply to a heartbeat that was sent at `asked`. Frames are stamped from then on.
    pub fn handle_time_of_day(&mut self, time: TimeOfDay, asked: Instant, now: Instant) {
        let before = self.leader_clock.at(now);
        self.leader_clock.handle_reading(time, asked, now);
        let stamp_max = time + (now - asked) + STAMP_LEAD_MAX;
        if before > Some(stamp_max) {
            for lease in std::collections::BTreeSet::from_iter(self.leases.keys().copied()) {
                self.with_primary(lease, |primary, _, out| primary.handle_step_back(stamp_max, now, out));
            }
        }
    }

    /// S1: a process takes part only in a lease that names its incarnation. Returns whether the lease is new to it.
    fn activate(&mut self, assignment: &Assignment, renewal: &Renewal, now: Instant) -> bool {
        let (lease, chunk_size) = (&assignment.lease, renewal.chunk_size);
        let slot = lease.replicas.iter().find(|slot| slot.incarnation == self.incarnation);
        if slot.is_none_or(|slot| slot.disk != self.disk) || self.leases.contains_key(&lease.id) {
            return false;
        }
        let primary = (slot == Some(lease.primary())).then(|| {
            self.out.push(Action::Connect(lease.clone()));
            let idle_tick = *self.next_idle_tick.get_or_insert(now + IDLE_SLOWDOWN * self.tick_interval);
            self.tick_by(idle_tick);
            Box::new(Primary::new(assignment, chunk_size, renewal.reply.frame_key, self.config, now))
        });
        let replica = Replica::new(lease.id, chunk_size, lease.first);
        self.leases.insert(lease.id, ActiveLease { replica, primary });
        true
    }

    fn update(&mut self, assignment: &Assignment, live_until: Instant, now: Instant) {
        let Assignment { lease, phase, .. } = assignment;
        let Some(active) = self.leases.get_mut(&lease.id) else { return };
        active.replica.forget_before(lease.unrecorded);
        if *phase == Phase::Ending || self.fenced_early.contains_key(&lease.id) {
            return self.fence(lease.id);
        }
        self.with_primary(lease.id, |primary, _, out| {
            primary.update(assignment, now);
            primary.extend_life(live_until);
            if *phase == Phase::HandOver {
                primary.handle_hand_over_request(now, out);
            }
        });
    }

    fn sealed_by(&self, reply: &HeartbeatReply) -> Vec<LeaseId> {
        if reply.since.is_some() {
            return reply.sealed.iter().copied().filter(|id| self.leases.contains_key(id)).collect();
        }
        let listed: BTreeSet<_> = reply.assignments.iter().map(|assignment| assignment.lease.id).collect();
        let mut sealed = Vec::from_iter(self.leases.keys().copied().filter(|id| !listed.contains(id)));
        sealed.sort_unstable();
        sealed
    }

    /// S10: fences a lease whose end the coordinator logged at `ended_at`, even one that was never heard of. Returns
    /// whether there is a [replica](Self::replica) to report on. If not, nothing was or will be taken under the lease.
    pub fn handle_fence(&mut self, lease: LeaseId, ended_at: LogIndex) -> Result<bool, Refusal> {
        if self.leases.contains_key(&lease) {
            self.fence(lease);
            return Ok(true);
        }
        if self.as_of >= ended_at {
            // It has been sealed and forgotten since, so "nothing" might be untrue.
            return Err(Refusal::NoLease);
        }
        self.fenced_early.insert(lease, ended_at);
        Ok(false)
    }

    /// Fences a lease if it is active.
    pub fn fence(&mut self, lease: LeaseId) {
        self.with_primary(lease, |primary, replica, out| primary.stop(replica, out));
        self.out.writes.extend(self.leases.get_mut(&lease).map(|active| active.replica.fence()));
    }

    /// The disk has hung while a fenced replica was waiting for its syncs.
    pub fn handle_hang(&mut self, lease: LeaseId) {
        self.leases.get_mut(&lease).into_iter().for_each(|active| active.replica.give_up_syncs());
    }

    /// Takes the level that the disk has reached.
    pub fn set_level(&mut self, level: Level) {
        self.level = level;
    }

    /// Whether the small records that come from now on are sent at the next poll, though their lease has a batch in flight.
    /// Waiting for that batch saves messages, and makes an append take half as long again.
    pub fn set_eager(&mut self, is_eager: bool) {
        self.is_eager = is_eager;
    }

    pub fn handle_append(
        &mut self,
        lease: LeaseId,
        append: IncomingAppend<A>,
        pool: impl EntryPool,
        now: Instant,
    ) {
        if self.primary(lease).is_none() {
            return self.out.push(Action::Answer(append.call, Err(Refusal::NoLease)));
        }
        let (time, is_eager) = (self.leader_clock.at(now), self.is_eager);
        let level = self.level;
        self.with_primary(lease, |primary, _, out| {
            primary.raise_stamp(time);
            primary.set_eager(is_eager);
            primary.set_level(level);
            primary.handle_append(append, pool, now, out);
        });
    }

    /// S4: a secondary answers a batch that it takes only when [its sync has returned](Self::handle_synced).
    pub fn handle_replicate(&mut self, call: B, request: &Replicate, batch: ReceivedBatch) {
        let taken = self.secondary(request.lease).and_then(|replica| {
            let batch = batch.after(replica.open_chunk().1);
            let end = (request.lease.handle(batch.index), batch.digest.length);
            Ok((end, replica.take(batch, request.commit)?))
        });
        match taken {
            Ok((end, write)) => {
                self.out.writes.push_back(write);
                self.syncing.insert(end, call);
            }
            Err(refusal) => self.acks.push_back((call, Err(refusal))),
        }
    }

    /// A secondary's answer in a read's round (S15).
    pub fn handle_confirm_request(&mut self, request: &Confirm) -> Result<(), Refusal> {
        self.secondary(request.lease)?.confirm(request.commit)
    }

    /// Takes the outcome of the [write](Write::Append) that ends at `end`, or why it failed.
    pub fn handle_synced(&mut self, handle: Handle, end: u32, result: Result<(), String>, now: Instant) {
        let replica = self.leases.get_mut(&handle.lease).map(|active| &mut active.replica);
        let counts = replica.is_some_and(|replica| replica.handle_synced(handle.index, end, result.is_ok()));
        if let Some(call) = self.syncing.remove(&(handle, end)) {
            let answer =
                if counts { Ok(()) } else { Err(result.err().map_or(Refusal::NoLease, Refusal::DiskFailed)) };
            return self.acks.push_back((call, answer));
        }
        let outcome = if counts { Ok(()) } else { Err(Cause::DiskFailed) };
        self.with_primary(handle.lease, |primary, replica, out| {
            primary.handle_own_sync((handle.index, end), outcome, replica, now, out);
        });
    }

    /// Takes the answer of the secondary in `slot` to an [`Action::Replicate`].
    pub fn handle_ack(
        &mut self,
        lease: LeaseId,
        round: Round,
        slot: usize,
        outcome: Result<(), Cause>,
        now: Instant,
    ) {
        self.with_primary(lease, |primary, replica, out| {
            primary.handle_ack(round, slot, outcome, replica, now, out)
        });
    }

    /// Takes the answer of the secondary in `slot` to an [`Action::Confirm`].
    pub fn handle_confirm(&mut self, lease: LeaseId, slot: usize, is_confirmed: bool) {
        self.with_primary(lease, |primary, _, out| primary.handle_confirm(slot, is_confirmed, out));
    }

    /// A request for the commit mark has arrived. The shard keeps nothing for it, so it can be abandoned at any time.
    pub fn begin_read(&self, lease: LeaseId) -> Result<Read, Refusal> {
        self.primary(lease).map(Primary::begin_read).ok_or(Refusal::NoLease)
    }

    /// The commit mark for a read (S15), once that is past `wait_past`. Poll again after each [`Action::WakeReads`].
    pub fn poll_read(
        &mut self,
        read: Read,
        wait_past: Option<Offset>,
        now: Instant,
    ) -> Poll<Result<CommitMark, Refusal>> {
        let time = self.leader_clock.at(now);
        let polled = self.with_primary(read.lease, |primary, _, _| {
            primary.raise_stamp(time);
            primary.poll_read(read, wait_past, now)
        });
        polled.unwrap_or(Poll::Ready(Err(Refusal::NoLease)))
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.next_tick.take_if(|tick| *tick <= now).is_none() {
            return;
        }
        let interval = self.tick_interval;
        let mut due = std::mem::take(&mut self.busy);
        if self.next_idle_tick.take_if(|tick| *tick <= now).is_some() {
            due.extend(self.leases.iter().filter(|(_, it)| it.primary.is_some()).map(|(lease, _)| *lease));
            self.next_idle_tick = (!due.is_empty()).then(|| now + IDLE_SLOWDOWN * interval);
        }
        due.retain(|lease| {
            self.with_primary(*lease, |primary, _, out| primary.tick(interval, now, out)) == Some(true)
        });
        self.next_tick = self.next_idle_tick;
        if !due.is_empty() {
            self.next_tick = Some(now + interval);
        }
        self.busy = due;
    }

    /// When [`handle_timeout`](Self::handle_timeout) should next be called.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_tick
    }

    /// Batches are cut here, so the more appends are handled between polls, the fewer batches they take. That makes
    /// writes, so poll for those afterwards.
    pub fn poll_action(&mut self, now: Instant) -> Option<Action<A>> {
        while let Some(lease) = self.ready.pop_first() {
            self.with_primary(lease, |primary, replica, out| primary.advance(replica, now, out));
            self.busy.insert(lease);
            self.tick_by(now + self.tick_interval);
        }
        self.out.actions.pop_front()
    }

    pub fn poll_write(&mut self) -> Option<Write> {
        self.out.writes.pop_front()
    }

    /// A secondary's next answer to a batch.
    pub fn poll_ack(&mut self) -> Option<(B, Result<(), Refusal>)> {
        self.acks.pop_front()
    }

    /// Whether there may be an action, a write or an answer to poll.
    pub fn has_output(&self) -> bool {
        !(self.ready.is_empty()
            && self.out.actions.is_empty()
            && self.out.writes.is_empty()
            && self.acks.is_empty())
    }

    pub fn stats(&self) -> &BatchStats {
        &self.out.stats
    }

    pub fn has_leases(&self) -> bool {
        !self.leases.is_empty()
    }

    pub fn replica(&self, lease: LeaseId) -> Option<&Replica> {
        Some(&self.leases.get(&lease)?.replica)
    }

    pub fn takes_appends(&self, lease: LeaseId, now: Instant) -> bool {
        self.primary(lease).is_some_and(|primary| primary.takes_appends(now))
    }

    pub fn complete_as_of(&self) -> Option<LogPosition> {
        self.complete_as_of
    }

    /// Adds each primary's progress, and its demand and delays since the last call, to a heartbeat's lists.
    pub fn report(&mut self, progress: &mut Vec<Progress>, reports: &mut Vec<LeaseReport>, now: Instant) {
        for primary in self.primaries() {
            progress.push(primary.progress());
            reports.extend(primary.report(now));
        }
    }

    fn primary(&self, lease: LeaseId) -> Option<&Primary<A>> {
        self.leases.get(&lease)?.primary.as_deref()
    }

    fn primaries(&mut self) -> impl Iterator<Item = &mut Primary<A>> {
        let mut leases = Vec::from_iter(&mut self.leases);
        leases.sort_unstable_by_key(|(id, _)| **id);
        leases.into_iter().filter_map(|(_, active)| active.primary.as_deref_mut())
    }

    fn secondary(&mut self, lease: LeaseId) -> Result<&mut Replica, Refusal> {
        let active = self.leases.get_mut(&lease).filter(|active| active.primary.is_none());
        active.map(|active| &mut active.replica).ok_or(Refusal::NoLease)
    }

    /// Steps the lease's primary, if it has one here, and notes whether that leaves it something to send.
    fn with_primary<T>(
        &mut self,
        lease: LeaseId,
        step: impl FnOnce(&mut Primary<A>, &mut Replica, &mut Outputs<A>) -> T,
    ) -> Option<T> {
        let ActiveLease { replica, primary: Some(primary) } = self.leases.get_mut(&lease)? else {
            return None;
        };
        let result = step(primary, replica, &mut self.out);
        if primary.can_advance() {
            self.ready.insert(lease);
        }
        Some(result)
    }

    fn tick_by(&mut self, deadline: Instant) {
        self.next_tick = Some(self.next_tick.map_or(deadline, |tick| tick.min(deadline)));
    }
}
