//! The primary's part: order appends, replicate them, and acknowledge what all three replicas have synced.
//!
//! [`sequencer`] picks offsets and [`flights`] moves the commit mark. Neither does any IO. [`pipeline`] is the
//! task that carries batches between them and the replicas, and this file is where appends come in. Readers come in
//! through [`mod@tail`].

mod delays;
mod demand;
mod flights;
mod pipeline;
mod sequencer;
mod tail;
#[cfg(test)]
mod tests;
mod writers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use protocol::messages::data::{Append, Appended};
use protocol::messages::heartbeat::{Assignment, LeaseReport, Progress};
use protocol::{Lease, Offset, Refusal, WriterId};
use rpc::{CallError, InOrder, Responder};
use runtime::{Instant, Task};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use self::delays::DelayMeter;
use self::demand::{Demand, DemandMeter, Queue};
use self::flights::{Flights, Round};
use self::pipeline::Pipeline;
use self::sequencer::{Records, Rejection, Sequencer};
pub(crate) use self::tail::tail;
use self::writers::DedupTable;
use crate::replica::{Batch, Replica};
use crate::server::Server;

pub(crate) struct Primary {
    replica: Arc<Replica>,
    state: Mutex<State>,
    room: Arc<Semaphore>,
    room_bytes: usize,
    /// This lease's reserved part of the server's queue, which neither a busy lease nor a stuck one can take.
    own_room: Arc<Semaphore>,
    successor_idle_timeout: Duration,
    /// Wakes the pipeline.
    work: Notify,
    /// Wakes reads: the commit mark moved, a round was confirmed, or the primary stopped.
    news: Notify,
}

struct State {
    stage: Stage,
    live_until: Instant,
    last_append: Instant,
    sequencer: Sequencer,
    flights: Flights,
    demand: DemandMeter,
    delays: DelayMeter,
    /// In order of `end`.
    unanswered: VecDeque<Unanswered>,
    /// The round that the latest read is waiting for.
    round_wanted: Round,
    /// The first replica that failed to sync a batch, which ends the lease.
    failure: Option<(usize, CallError)>,
}

/// A primary only ever moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Serving,
    /// Takes no more appends and gives no commit marks. It closes the lease at once, and releases it once the appends that
    /// it took are committed.
    HandingOver {
        idle: bool,
    },
    Stopped,
}

/// An append that is acknowledged once the commit mark reaches `end`.
struct Unanswered {
    end: Offset,
    offsets: Vec<Offset>,
    payload_bytes: u64,
    responder: Responder<Append>,
    room: Room,
}

/// An append's share of its lease's queue, and of the server's.
pub(crate) struct Room {
    asked: Instant,
    _in_lease: OwnedSemaphorePermit,
    _in_server: OwnedSemaphorePermit,
}

impl InOrder<Append> for Server {
    type Admission = Result<(Arc<Primary>, Room), Refusal>;

    async fn admit(&self, request: &Append, payload_bytes: usize) -> Self::Admission {
        let (primary, asked) = (self.leases.primary(request.lease)?, runtime::now());
        let acquire = |room: &Arc<Semaphore>, most: usize| {
            room.clone().acquire_many_owned(payload_bytes.min(most) as u32)
        };
        let in_lease =
            acquire(&primary.room, self.config.lease_queue_bytes).await.map_err(|_| Refusal::NoLease)?;
        let in_server = tokio::select! {
            biased;
            room = acquire(&primary.own_room, self.config.own_queue_bytes) => room,
            room = acquire(&self.primary_room, self.config.primary_queue_bytes) => room,
        };
        let in_server = in_server.map_err(|_| Refusal::NoLease)?;
        Ok((primary, Room { asked, _in_lease: in_lease, _in_server: in_server }))
    }

    fn take(
        &self,
        request: Append,
        frames: BytesMut,
        admission: Self::Admission,
        responder: Responder<Append>,
    ) {
        match (admission, self.authorizer.stored_writer(&request, responder.token())) {
            (Ok((primary, room)), Ok(writer)) => primary.append(&request, writer, frames, room, responder),
            (Err(refusal), _) | (_, Err(refusal)) => responder.reply(Err(refusal)),
        }
    }
}

impl Primary {
    /// It accepts nothing until it is first [renewed](Self::renew).
    pub fn start(server: &Arc<Server>, assignment: &Assignment, replica: Arc<Replica>) -> (Arc<Self>, Task) {
        let lease = &assignment.lease;
        let writers = DedupTable::new(&server.config, server.writer_table_pool.clone());
        let state = State {
            stage: Stage::Serving,
            live_until: Instant::BOOT,
            last_append: runtime::now(),
            sequencer: Sequencer::new(lease, replica.chunk_size, &server.config, writers),
            flights: Flights::new(replica.chunk_size, lease.first),
            demand: DemandMeter::new(
                server.config.lease_queue_bytes / 8,
                assignment.follows_hand_over,
                runtime::now(),
            ),
            delays: DelayMeter::default(),
            unanswered: VecDeque::new(),
            round_wanted: Round::default(),
            failure: None,
        };
        let room = Arc::new(Semaphore::new(server.config.lease_queue_bytes));
        let primary = Arc::new(Self {
            replica,
            state: Mutex::new(state),
            room,
            room_bytes: server.config.lease_queue_bytes,
            own_room: Arc::new(Semaphore::new(server.config.own_queue_bytes)),
            successor_idle_timeout: server.config.successor_idle_timeout,
            work: Notify::new(),
            news: Notify::new(),
        });
        let pipeline = Pipeline::new(server.clone(), primary.clone(), lease);
        (primary, Task::spawn(pipeline.run()))
    }

    fn append(
        &self,
        request: &Append,
        writer: WriterId,
        frames: BytesMut,
        room: Room,
        responder: Responder<Append>,
    ) {
        let records = match Records::verify(request, frames, self.replica.chunk_size) {
            Ok(records) => records.stored_as(writer),
            Err(refusal) => return responder.reply(Err(refusal)),
        };
        let mut state = self.state.lock();
        let now = runtime::now();
        if state.stage != Stage::Serving || now >= state.live_until {
            return responder.reply(Err(Refusal::NoLease));
        }
        state.last_append = now;
        if records.is_empty() {
            return responder.reply(Ok(Appended { offsets: Vec::new(), commit: state.flights.commit() }));
        }
        let payload_bytes = records.payload_bytes();
        let taken_before = state.sequencer.taken_bytes;
        match state.sequencer.place(request, responder.principal(), records) {
            Ok(offsets) => {
                // Only what is stored counts, or a writer could move others' leases with appends that load no disk.
                let taken_bytes = state.sequencer.taken_bytes - taken_before;
                state.demand.handle_append(writer, taken_bytes as usize, now);
                let end = state.sequencer.end();
                state.unanswered.push_back(Unanswered { end, offsets, payload_bytes, responder, room });
                if state.flights.len() > 0 && !state.sequencer.is_worth_sending(state.flights.len()) {
                    // The next commit wakes the pipeline, and it could send nothing sooner.
                    return;
                }
            }
            Err(Rejection::Refused(refusal)) => responder.reply(Err(refusal)),
            Err(Rejection::Exhausted) => {
                state.hand_over(false);
                responder.reply(Err(Refusal::NoLease));
            }
        }
        drop(state);
        self.work.notify_one();
    }

    /// Takes one replica's answer for a batch, on whichever thread has it. Only a commit or a failure wakes the pipeline.
    fn hear(&self, round: Round, slot: usize, outcome: Result<(), CallError>) {
        let mut state = self.state.lock();
        if state.stage == Stage::Stopped || state.failure.is_some() {
            return;
        }
        let commit_before = state.flights.commit();
        match outcome {
            Ok(()) => {
                let sent = state.flights.synced(round, slot);
                state.delays.record(slot, sent.elapsed());
            }
            Err(error) => {
                tracing::debug!(lease = %self.replica.lease, slot, %error, "a batch failed");
                state.failure = Some((slot, error));
            }
        }
        if state.flights.commit() > commit_before || state.failure.is_some() {
            drop(state);
            self.work.notify_one();
            self.news.notify_waiters();
        }
    }

    /// Answers every append that is at or below the commit mark, and no other (S5).
    fn acknowledge(&self, server: &Server) {
        let mut state = self.state.lock();
        let commit = state.flights.commit();
        let committed = state.unanswered.partition_point(|append| append.end <= commit);
        let committed: Vec<_> = state.unanswered.drain(..committed).collect();
        drop(state);
        if committed.is_empty() {
            return;
        }
        let (file, now, mut meter) = (self.replica.lease.file, runtime::now(), server.meter.lock());
        for append in &committed {
            meter.count(file, append.offsets.len() as u32, append.payload_bytes, now - append.room.asked);
        }
        drop(meter);
        for append in committed {
            append.responder.reply(Ok(Appended { offsets: append.offsets, commit }));
        }
    }

    /// The next batch that is worth sending, with its round and the commit mark to send along.
    fn launch(&self) -> Option<(Batch, Round, Offset)> {
        let State { sequencer, flights, .. } = &mut *self.state.lock();
        let batch = sequencer.next_batch(!sequencer.is_worth_sending(flights.len()))?;
        let round = flights.launch(&batch, runtime::now());
        Some((batch, round, flights.commit()))
    }

    /// Waits for a condition, or for the primary to stop.
    async fn until(&self, holds: impl Fn(&mut State) -> bool) {
        let done = |state: &mut State| state.stage == Stage::Stopped || holds(state);
        loop {
            let news = self.news.notified();
            if done(&mut self.state.lock()) {
                return;
            }
            news.await;
        }
    }

    pub fn renew(&self, lease: &Lease, live_until: Instant, hand_over: bool) {
        let mut state = self.state.lock();
        state.live_until = state.live_until.max(live_until);
        state.sequencer.raise_limit(lease.limit);
        state.flights.committed.forget_before(lease.unrecorded);
        if hand_over {
            // A lease that took nothing needs no successor, or an idle file could be moved around for ever.
            let took_nothing = state.sequencer.end() == self.replica.chunk_size.start_of(lease.first);
            let idle = took_nothing || state.last_append.elapsed() >= self.successor_idle_timeout;
            if idle && !took_nothing {
                runtime::cover("a hand-over comes while the file is idle");
            }
            state.hand_over(idle);
            self.work.notify_one();
        }
    }

    /// Renews a lease whose terms are as they were.
    pub fn extend_life(&self, live_until: Instant) {
        let mut state = self.state.lock();
        state.live_until = state.live_until.max(live_until);
    }

    /// Stops for good. Appends that were taken and not acknowledged are answered `InDoubt`.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.stage = Stage::Stopped;
        state.unanswered.clear();
        // Puts the commit mark in our replica's fence reply, so that the seal can treat everything below it as final.
        let _ = self.replica.confirm(state.flights.commit());
        self.refuse_waiting_appends();
        self.work.notify_one();
        self.news.notify_waiters();
    }

    fn refuse_waiting_appends(&self) {
        self.room.close();
        self.own_room.close();
    }

    pub fn progress(&self) -> Progress {
        let committed = &self.state.lock().flights.committed;
        let chunks = committed.chunks_from(committed.first()).expect("it starts at its first chunk");
        Progress { lease: self.replica.lease, commit: committed.end(), first: committed.first(), chunks }
    }

    /// `None` if the lease is too new to have a rate, or takes no more appends.
    pub fn report(&self) -> Option<LeaseReport> {
        let (state, now) = (&mut *self.state.lock(), runtime::now());
        let queue = self.queue(state);
        let demand = state.demand.report(queue, now).filter(|_| state.stage == Stage::Serving);
        let Demand { bytes_per_second, divisible_into, is_backlogged } = demand?;
        // A replica that has stopped would otherwise show no delay at all.
        for slot in 0..3 {
            if let Some(sent) = state.flights.oldest_unsynced(slot) {
                state.delays.record(slot, now - sent);
            }
        }
        let (batches, delays) = state.delays.take();
        let lease = self.replica.lease;
        Some(LeaseReport { lease, bytes_per_second, divisible_into, is_backlogged, batches, delays })
    }

    fn queue(&self, state: &State) -> Queue {
        Queue {
            bytes: self.room_bytes - self.room.available_permits(),
            delay: state.unanswered.front().map_or(Duration::ZERO, |oldest| oldest.room.asked.elapsed()),
        }
    }
}

impl State {
    fn hand_over(&mut self, idle: bool) {
        if self.stage == Stage::Serving {
            self.stage = Stage::HandingOver { idle };
            self.sequencer.pad();
        }
    }

    fn is_drained(&self) -> bool {
        self.flights.commit() == self.sequencer.end() && self.unanswered.is_empty()
    }
}
