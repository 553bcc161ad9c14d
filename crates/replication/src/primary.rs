//! The primary's part: order appends, replicate them, and acknowledge what all three replicas have synced.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use protocol::frame::FrameKey;
use protocol::level::{Added, Level};
use protocol::messages::data::{Appended, CommitMark};
use protocol::messages::fences::AppendFence;
use protocol::messages::heartbeat::{Assignment, Cause, Close, Idling, LeaseReport, Progress, Release};
use protocol::messages::replication::{Confirm, Replicate};
use protocol::{ChunkIndex, ChunkSize, Incarnation, LeaseId, Offset, Refusal, TimeOfDay};

use crate::delays::DelayMeter;
use crate::demand::{Demand, DemandMeter, Queue};
use crate::fences::Fences;
use crate::frames::{Batch, Records};
use crate::inflights::Inflights;
use crate::output::Outputs;
use crate::read_barrier::{ReadBarrier, Round};
use crate::replica::Replica;
use crate::senders::SenderMeter;
use crate::sequencer::{Placed, Rejection, Sequencer};
use crate::writers::EntryPool;
use crate::{Action, Config, Instant, Probe};
/// The slot of the primary's own replica.
pub const OWN: usize = 0;

/// A disk can finish other calls and never this one. An overloaded disk's queue looks the same, so this is long.
const BATCH_TIMEOUT: Duration = Duration::from_secs(60);

/// Writers that append at random times seldom pause for this many times as long as they ever have.
const PAUSE_FACTOR: u32 = 10;

/// A disk writes this much of one lease in one commit group, whatever others have queued.
const BACKLOG_BYTES_MIN: u64 = 32 << 10;

/// An append, as the driver hands it over.
pub struct IncomingAppend<A> {
    pub call: A,
    pub records: Records,
    /// When its payload had arrived. It may have waited for memory since.
    pub arrived: Instant,
    /// The same for all appends on one connection.
    pub client: u64,
    /// A gateway's terms (S25).
    pub fence: Option<Box<AppendFence>>,
}

/// A request for the commit mark, for as long as it is waiting.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    pub(crate) lease: LeaseId,
    round: Round,
}

pub(crate) struct Primary<A> {
    lease: LeaseId,
    replicas: [Incarnation; 3],
    chunk_size: ChunkSize,
    frame_key: FrameKey,
    config: Config,
    stage: Stage,
    live_until: Instant,
    last_append: Instant,
    idling: Idling,
    /// The longest time between two appends.
    longest_pause: Duration,
    began: Instant,
    /// `None` until a gateway has used the lease.
    fences: Option<Box<Fences>>,
    sequencer: Sequencer,
    inflights: Inflights,
    barrier: ReadBarrier,
    /// In order of `end`.
    unanswered: VecDeque<Unanswered<A>>,
    unanswered_bytes: usize,
    demand: DemandMeter,
    senders: SenderMeter,
    delays: DelayMeter,
    /// Whether a secondary owed an answer at the last tick.
    was_waiting: bool,
}

/// A primary only ever moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Serving,
    /// It takes no more appends and gives no commit marks, and releases the lease once all that it took is committed.
    HandingOver {
        idle: bool,
    },
    Stopped,
}

/// An append that is acknowledged once the commit mark reaches `end`.
struct Unanswered<A> {
    call: A,
    end: Offset,
    offsets: Vec<Offset>,
    ordinals: Vec<u64>,
    stamp: TimeOfDay,
    bytes: usize,
    arrived: Instant,
}

impl<A> Primary<A> {
    /// It accepts nothing until its life is first [extended](Self::extend_life).
    pub fn new(
        assignment: &Assignment,
        chunk_size: ChunkSize,
        frame_key: FrameKey,
        config: Config,
        now: Instant,
    ) -> Self {
        let lease = &assignment.lease;
        Self {
            lease: lease.id,
            replicas: lease.replicas.each_ref().map(|slot| slot.incarnation),
            chunk_size,
            frame_key,
            config,
            stage: Stage::Serving,
            live_until: Instant::default(),
            last_append: now,
            idling: *assignment.idling,
            longest_pause: Duration::ZERO,
            began: now,
            fences: None,
            sequencer: Sequencer::new(lease, chunk_size, frame_key, config).storing(*assignment.resends),
            inflights: Inflights::new(chunk_size, lease.first),
            barrier: ReadBarrier::default(),
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            demand: DemandMeter::new(config.backlog_bytes, assignment.follows_hand_over, now),
            senders: SenderMeter::new(assignment.follows_hand_over, now),
            delays: DelayMeter::default(),
            was_waiting: false,
        }
    }

    pub fn is_live(&self, now: Instant) -> bool {
        self.live_until > now
    }

    /// S3: a primary without a live lease accepts nothing, and nor does one that has begun a hand-over (W9).
    pub fn takes_appends(&self, now: Instant) -> bool {
        self.stage == Stage::Serving && now < self.live_until
    }

    pub fn handle_append(
        &mut self,
        IncomingAppend { call, records, arrived, client, fence }: IncomingAppend<A>,
        pool: impl EntryPool,
        now: Instant,
        out: &mut Outputs<A>,
    ) {
        if !self.takes_appends(now) {
            return out.push(Action::Answer(call, Err(Refusal::NoLease)));
        }
        if !self.sequencer.is_unused() {
            self.longest_pause = self.longest_pause.max(now - self.last_append);
        }
        self.last_append = now;
        if let Some(fence) = fence
            && let Err(refusal) = self.fences.get_or_insert_default().admit(&fence, (now - self.began).into())
        {
            return out.push(Action::Answer(call, Err(refusal)));
        }
        let Some(writer) = records.headers.first().map(|header| header.writer) else {
            return out.push(Action::Answer(call, Ok(self.appended(now))));
        };
        let bytes = records.frames.len();
        match self.sequencer.place(records, pool) {
            Ok(Placed { offsets, ordinals, repeats, new_bytes }) => {
                // Only what is stored counts, or a writer could move others' leases with appends that load no disk.
                self.demand.handle_append(writer, new_bytes, now);
                if self.senders.handle_append(writer, client, now) {
                    out.push(Action::Heartbeat);
                }
                self.unanswered.push_back(Unanswered {
                    call,
                    end: self.sequencer.end(),
                    offsets,
                    ordinals,
                    stamp: self.sequencer.stamp(),
                    bytes,
                    arrived,
                });
                self.unanswered_bytes += bytes;
                if repeats > 0 {
                    out.push(Action::Cover("a primary recognises a repeat"));
                    self.acknowledge(now, out);
                }
            }
            Err(Rejection::Refused(refusal)) => out.push(Action::Answer(call, Err(refusal))),
            Err(Rejection::Late) => out.push(Action::Answer(call, Err(Refusal::AskLeader(Added)))),
            Err(full) => {
                let is_limit = full == Rejection::LimitReached;
                out.push(if is_limit {
                    Action::Cover("a lease reaches its limit")
                } else {
                    Action::Cover("a table of writers fills up")
                });
                out.push(Action::Answer(call, Err(Refusal::NoLease)));
                self.hand_over(false, out);
            }
        }
    }

    /// Takes the answer of the primary's own replica for the batch that ends at this place.
    pub fn handle_own_sync(
        &mut self,
        (index, end): (ChunkIndex, u32),
        outcome: Result<(), Cause>,
        replica: &mut Replica,
        now: Instant,
        out: &mut Outputs<A>,
    ) {
        if let Some(round) = self.inflights.ending_at(index, end) {
            self.handle_ack(round, OWN, outcome, replica, now, out);
        }
    }

    /// Takes one replica's answer for a batch. Any failure ends the lease (S6).
    pub fn handle_ack(
        &mut self,
        round: Round,
        slot: usize,
        outcome: Result<(), Cause>,
        replica: &mut Replica,
        now: Instant,
        out: &mut Outputs<A>,
    ) {
        if self.stage == Stage::Stopped {
            return;
        }
        if let Err(cause) = outcome {
            self.stop(replica, out);
            return out.push(Action::ReportFailure {
                lease: self.lease,
                suspect: self.replicas[slot],
                cause,
            });
        }
        let sent = self.inflights.sent_at(round).expect("a batch is in flight until all three have answered");
        self.delays.record(slot, now - sent);
        if slot == OWN { &mut out.stats.own_syncs } else { &mut out.stats.round_trips }.count(
            1,
            0,
            now - sent,
        );
        if self.inflights.awaits_only(round, slot) {
            out.stats.slowest.count(1, 0, now - sent);
        }
        if let Some(newest) = self.inflights.handle_synced(round, slot) {
            self.barrier.handle_confirmed(newest);
            self.sequencer.handle_commit(self.inflights.committed_chunk());
            self.acknowledge(now, out);
            out.push(Action::WakeReads(self.lease));
            self.check_for_surge(now, out);
        }
    }

    /// S5: answers every append that is at or below the commit mark, and no other.
    fn acknowledge(&mut self, now: Instant, out: &mut Outputs<A>) {
        let (commit, mut blank) = (self.inflights.commit(), None);
        while let Some(append) = self.unanswered.pop_front_if(|append| append.end <= commit) {
            assert!(
                append.offsets.iter().all(|offset| *offset < commit),
                "an acknowledged record is committed"
            );
            self.unanswered_bytes -= append.bytes;
            let blank = blank.get_or_insert_with(|| self.appended(now)).clone();
            let appended = Appended { offsets: append.offsets, ordinals: append.ordinals.into(), ..blank };
            out.push(Action::Answer(append.call, Ok(appended)));
        }
    }

    /// An answer with no records, which only gives the commit mark.
    fn appended(&self, now: Instant) -> Appended {
        let commit = self.inflights.commit();
        Appended {
            offsets: Vec::new(),
            commit,
            commit_tag: self.frame_key.commit_tag(self.lease, self.replicas[OWN], commit),
            ordinals: Vec::new().into(),
            clock: self.fences.is_some().then(|| (now - self.began).into()).into(),
        }
    }

    pub fn begin_read(&self) -> Read {
        Read { lease: self.lease, round: self.barrier.next_round() }
    }

    /// S15: gives the commit mark once it is known to have been the file's end at some moment after the read arrived.
    /// With `wait_past`, it first waits for the mark to pass that offset. The batch that does so is usually the read's round.
    pub fn poll_read(
        &mut self,
        read: Read,
        wait_past: Option<Offset>,
        now: Instant,
    ) -> Poll<Result<CommitMark, Refusal>> {
        let commit = self.inflights.commit();
        let is_waiting =
            wait_past.is_some_and(|offset| commit <= offset) || !self.barrier.has_passed(read.round);
        if is_waiting && self.stage != Stage::Stopped {
            return Poll::Pending;
        }
        // Once a hand-over has begun, a successor may have acknowledged more, so this mark is no end of the file (W9).
        let is_deposed = self.stage != Stage::Serving || now >= self.live_until;
        Poll::Ready(if is_deposed { Err(Refusal::NoLease) } else { Ok(self.commit_mark()) })
    }

    fn commit_mark(&self) -> CommitMark {
        let earliest = self.unanswered.front().map_or(self.sequencer.stamp(), |oldest| oldest.stamp);
        let records = Some(self.inflights.committed_records());
        CommitMark(self.inflights.commit(), records.into(), earliest.whole_second().into())
    }

    /// Takes the leader's time of day, if this server may stamp frames with it.
    pub fn raise_stamp(&mut self, time: Option<TimeOfDay>) {
        self.sequencer.raise_stamp(time.unwrap_or_default());
    }

    pub fn set_level(&mut self, level: Level) {
        self.sequencer.level = level;
    }

    pub fn set_eager(&mut self, is_eager: bool) {
        self.sequencer.is_eager = is_eager;
    }

    pub fn handle_confirm(&mut self, slot: usize, is_confirmed: bool, out: &mut Outputs<A>) {
        match self.barrier.handle_answer(slot - 1, is_confirmed) {
            Some(true) => out.push(Action::WakeReads(self.lease)),
            Some(false) => out.push(Action::Cover("a read's round fails")),
            None => {}
        }
    }

    /// Whether [`advance`](Self::advance) would do anything.
    pub fn can_advance(&self) -> bool {
        self.stage != Stage::Stopped
            && (self.sequencer.should_send(self.inflights.count())
                || self.barrier.wants_confirmation()
                || self.stage != Stage::Serving && self.is_drained())
    }

    /// Sends what is ready. This waits until the driver polls, so that appends and reads that arrive together share a round.
    pub fn advance(&mut self, replica: &mut Replica, now: Instant, out: &mut Outputs<A>) {
        if self.stage == Stage::Stopped {
            return;
        }
        assert!(!replica.is_fenced(), "whatever fences a primary's replica stops the primary");
        while let Some(batch) = self.sequencer.poll_batch(self.inflights.count()) {
            self.send(batch, replica, now, out);
        }
        if let Stage::HandingOver { idle } = self.stage
            && self.is_drained()
        {
            assert!(self.unanswered.is_empty(), "a lease that has drained has acknowledged all that it took");
            self.stop(replica, out);
            return out.push(Action::Release(Release { progress: self.progress(), idle }));
        }
        if self.barrier.wants_confirmation() {
            self.barrier.begin_confirmation();
            out.push(Action::Confirm(Confirm { lease: self.lease, commit: self.inflights.commit() }));
        }
        self.check_for_surge(now, out);
    }

    fn send(&mut self, batch: Batch, replica: &mut Replica, now: Instant, out: &mut Outputs<A>) {
        let (round, commit) = (self.barrier.begin_round(), self.inflights.commit());
        let offset = self.chunk_size.start_of(batch.index) + u64::from(batch.position);
        let end = self.chunk_size.end_of(batch.index, &batch.digest);
        let unsent = self.unanswered.range(self.unanswered.partition_point(|append| append.end <= offset)..);
        for append in unsent.take_while(|append| append.end <= end) {
            out.stats.waits.count(1, 0, now - append.arrived);
        }
        out.push(Action::Replicate {
            request: Replicate {
                lease: self.lease,
                offset,
                commit,
                level: self.sequencer.level_needed().into(),
            },
            frames: batch.frames.clone(),
            round,
            has_small_records: batch.has_small_records(),
            is_alone: self.inflights.count() == 0,
            may_wait: commit <= self.chunk_size.start_of(batch.index) || commit + BACKLOG_BYTES_MIN <= offset,
        });
        self.inflights.push(round, &batch, now);
        out.writes.push_back(replica.take(batch, commit).expect("a primary's replica takes its batches"));
    }

    fn is_drained(&self) -> bool {
        self.inflights.commit() == self.sequencer.end()
    }

    /// Takes the lease's terms as the coordinator now has them.
    pub fn update(&mut self, Assignment { lease, resends, .. }: &Assignment, now: Instant) {
        self.sequencer.raise_limit(lease.limit);
        self.sequencer.window.update(**resends, &self.config, now);
        self.inflights.forget_before(lease.unrecorded);
    }

    pub fn extend_life(&mut self, live_until: Instant) {
        self.live_until = self.live_until.max(live_until);
    }

    pub fn handle_step_back(&mut self, stamp_max: TimeOfDay, now: Instant, out: &mut Outputs<A>) {
        if self.sequencer.stamp() > stamp_max {
            self.handle_hand_over_request(now, out);
        }
    }

    pub fn handle_hand_over_request(&mut self, now: Instant, out: &mut Outputs<A>) {
        // A lease that took nothing needs no successor, or an idle file could be moved around for ever.
        let took_nothing = self.sequencer.is_unused();
        let idle = took_nothing || now - self.last_append >= self.config.successor_idle_timeout;
        if idle && !took_nothing {
            out.push(Action::Cover("a hand-over comes while the file is idle"));
        }
        self.hand_over(idle, out);
    }

    /// W9: a lease is closed only once its primary has stopped taking appends for good, and at the chunk after the last
    /// that it took. Its writers can then move on while it drains.
    fn hand_over(&mut self, idle: bool, out: &mut Outputs<A>) {
        if self.stage != Stage::Serving {
            return;
        }
        self.stage = Stage::HandingOver { idle };
        self.sequencer.pad();
        self.sequencer.window.close();
        out.push(Action::RefuseWaiting(self.lease));
        if !idle && !self.is_drained() {
            let until = self.sequencer.open_index();
            assert_eq!(self.sequencer.end(), self.chunk_size.start_of(until), "all that it took is padded");
            out.push(Action::Close(Close { lease: self.lease, until }));
        }
    }

    /// Stops for good. Appends that were taken and not acknowledged may or may not be in the seal.
    pub fn stop(&mut self, replica: &mut Replica, out: &mut Outputs<A>) {
        if std::mem::replace(&mut self.stage, Stage::Stopped) == Stage::Stopped {
            return;
        }
        // Puts the commit mark in our replica's report, so that the seal can treat everything below it as final.
        let _ = replica.confirm(self.inflights.commit());
        self.sequencer.clear();
        self.sequencer.window.close();
        self.unanswered_bytes = 0;
        for append in self.unanswered.drain(..) {
            out.push(Action::Answer(append.call, Err(Refusal::InDoubt)));
        }
        out.push(Action::RefuseWaiting(self.lease));
        out.push(Action::WakeReads(self.lease));
    }

    /// Gives an idle lease back, and probes each replica that has owed an answer for `probe_delay`. Returns whether any
    /// batch is in flight.
    pub fn tick(&mut self, probe_delay: Duration, now: Instant, out: &mut Outputs<A>) -> bool {
        if self.stage == Stage::Stopped {
            return false;
        }
        self.sequencer.window.tick(now);
        if now - self.last_append >= self.idle_timeout() {
            self.hand_over(true, out);
        }
        let (lease, waits) = (self.lease, self.waits(now));
        let is_waiting = [waits[1].is_some(), waits[2].is_some()];
        if std::mem::replace(&mut self.was_waiting, is_waiting != [false; 2]) || self.was_waiting {
            out.push(Action::CheckConnections { lease, is_waiting });
        }
        for (slot, wait) in waits.into_iter().enumerate() {
            let Some(wait) = wait.filter(|wait| *wait >= probe_delay) else { continue };
            let is_alone = waits.iter().any(|other| *other < Some(wait / 2));
            let suspect = self.replicas[slot];
            out.push(Action::Probe(Probe {
                lease,
                slot,
                suspect,
                is_alone,
                is_overdue: wait >= BATCH_TIMEOUT,
            }));
        }
        self.check_for_surge(now, out);
        self.inflights.count() > 0
    }

    fn idle_timeout(&self) -> Duration {
        let Config { idle_timeout, quiet_idle_timeout, .. } = self.config;
        idle_timeout.max(match self.idling {
            Idling::Brief => Duration::ZERO,
            Idling::ByPauses => quiet_idle_timeout.min(PAUSE_FACTOR * self.longest_pause),
            Idling::Long => quiet_idle_timeout,
        })
    }

    /// How long each replica has owed an answer, if it does.
    fn waits(&self, now: Instant) -> [Option<Duration>; 3] {
        [0, 1, 2].map(|slot| self.inflights.oldest_unsynced(slot).map(|sent| now - sent))
    }

    fn check_for_surge(&mut self, now: Instant, out: &mut Outputs<A>) {
        let queue = self.queue(now);
        if self.demand.poll_surge(queue, now) | self.delays.poll_surge(queue.delay) {
            out.push(Action::Heartbeat);
        }
    }

    fn queue(&self, now: Instant) -> Queue {
        let delay = self.unanswered.front().map_or(Duration::ZERO, |oldest| now - oldest.arrived);
        Queue { bytes: self.unanswered_bytes, delay }
    }

    pub fn progress(&self) -> Progress {
        Progress { marks: self.sequencer.window.report().into(), ..self.inflights.progress(self.lease) }
    }

    /// `None` if the lease is too new to have a rate, or takes no more appends.
    pub fn report(&mut self, now: Instant) -> Option<LeaseReport> {
        let demand = self.demand.report(self.queue(now), now).filter(|_| self.stage == Stage::Serving);
        let Demand { bytes_per_second, divisible_into, is_backlogged } = demand?;
        // A replica that has stopped would otherwise show no delay at all.
        for (slot, wait) in self.waits(now).into_iter().enumerate() {
            wait.inspect(|wait| self.delays.record(slot, *wait));
        }
        let (batches, delays) = self.delays.take();
        Some(LeaseReport {
            lease: self.lease,
            bytes_per_second,
            divisible_into,
            is_backlogged,
            batches,
            delays,
            senders: self.senders.report(now).into(),
        })
    }
}
