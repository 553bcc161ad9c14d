//! The task that carries a primary's batches to the three replicas, and their answers back.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::messages::heartbeat::{Cause, Release};
use protocol::messages::replication::{Confirm, Replicate};
use protocol::{Incarnation, Lease, LeaseId, Offset, Refusal};
use rpc::{CallError, Connection};

use super::flights::Round;
use super::{Primary, Stage, State};
use crate::peers::{Lane, Peer};
use crate::replica::Batch;
use crate::server::{PATIENCE, Server};

/// The primary's own seat.
const OWN: usize = 0;

const RETRY_TIME: Duration = Duration::from_millis(100);

enum Answer {
    Synced { round: Round, seat: usize, outcome: Result<(), CallError> },
    Confirmed { round: Round, by_both: bool },
}

/// Why the pipeline stopped.
enum End {
    Fenced,
    Failed { seat: usize, cause: Cause },
    Drained { idle: bool },
}

pub(super) struct Pipeline {
    server: Arc<Server>,
    primary: Arc<Primary>,
    lease: LeaseId,
    seats: [Incarnation; 3],
    secondaries: [Arc<Peer>; 2],
    /// These change only while no batch is out, so that batches arrive in the order sent.
    lane: Lane,
    connections: [Connection; 2],
    answers: FuturesUnordered<BoxFuture<'static, Answer>>,
    /// The last bare confirmation that was begun, and whether it is still out.
    last_confirm: Round,
    confirming: bool,
}

impl Pipeline {
    pub fn new(server: Arc<Server>, primary: Arc<Primary>, lease: &Lease) -> Self {
        let secondaries = lease.secondaries().map(|seat| server.peers.get(seat));
        let lane = Lane::SHARED;
        Self {
            lease: lease.id,
            seats: lease.seats.each_ref().map(|seat| seat.incarnation),
            lane,
            connections: secondaries.each_ref().map(|peer| peer.lane(lane)),
            answers: FuturesUnordered::new(),
            last_confirm: Round::default(),
            confirming: false,
            secondaries,
            server,
            primary,
        }
    }

    pub async fn run(mut self) {
        let Err(end) = self.replicate().await;
        self.primary.stop();
        // The replica's own writes must be seen to their end, or it could never testify.
        let answers = std::mem::take(&mut self.answers);
        join(answers.count(), self.report(end)).await;
    }

    async fn replicate(&mut self) -> Result<Infallible, End> {
        let primary = self.primary.clone();
        let interval = self.server.tuning.keepalive_interval;
        let (mut tick, mut is_resting) = (runtime::sleep(interval), false);
        loop {
            tokio::select! {
                biased;
                () = &mut tick => {
                    self.tick(&mut primary.state.lock());
                    // With nothing in flight, there is nobody to find slow.
                    is_resting = self.answers.is_empty();
                    tick = runtime::sleep(if is_resting { 10 * interval } else { interval });
                }
                Some(answer) = self.answers.next() => self.hear(answer, &mut primary.state.lock())?,
                () = primary.work.notified() => {}
            }
            self.advance(&primary)?;
            if is_resting && !self.answers.is_empty() {
                (tick, is_resting) = (runtime::sleep(interval), false);
            }
        }
    }

    /// Does whatever has become possible. Replies and batches go out without the lock, which appends are waiting for.
    fn advance(&mut self, primary: &Primary) -> Result<(), End> {
        primary.acknowledge(&self.server);
        while let Some((batch, round, commit)) = primary.launch() {
            self.send(batch, round, commit)?;
        }
        let state = &mut *primary.state.lock();
        match state.stage {
            Stage::Stopped => return Err(End::Fenced),
            Stage::HandingOver { idle } if state.is_drained() => return Err(End::Drained { idle }),
            Stage::Serving | Stage::HandingOver { .. } => {}
        }
        if !self.confirming && state.round_wanted > state.flights.last_confirmed.max(self.last_confirm) {
            self.confirm(state)?;
        }
        Ok(())
    }

    fn send(&mut self, mut batch: Batch, round: Round, commit: Offset) -> Result<(), End> {
        self.choose_lane(&batch);
        let replica = &self.primary.replica;
        let offset = replica.chunk_size.start_of(batch.index) + u64::from(batch.position);
        let request = Replicate { lease: self.lease, offset, commit };
        batch.compact();
        let frames = batch.frames.clone();

        let own = replica.write(batch, request.commit).map_err(|_| End::Fenced)?;
        let synced = move |seat, outcome| Answer::Synced { round, seat, outcome };
        self.answers.push(own.map(move |outcome| synced(OWN, outcome.map_err(Into::into))).boxed());
        for (seat, connection) in (OWN + 1..).zip(&self.connections) {
            self.answers.push(
                connection.send(&request, &frames).map(move |reply| synced(seat, reply.map(drop))).boxed(),
            );
        }
        Ok(())
    }

    fn choose_lane(&mut self, next: &Batch) {
        let lane = Lane::of(self.lease, next.follows_small_records());
        if lane != self.lane && self.answers.is_empty() {
            runtime::probe("a lease changes lanes");
            (self.lane, self.connections) = (lane, self.secondaries.each_ref().map(|peer| peer.lane(lane)));
        }
    }

    /// Begins a round that needs no disk, for all the reads that are waiting.
    fn confirm(&mut self, state: &mut State) -> Result<(), End> {
        let request = Confirm { lease: self.lease, commit: state.flights.commit() };
        let round = state.flights.begin_round();
        (self.last_confirm, self.confirming) = (round, true);
        self.primary.replica.confirm(request.commit).map_err(|_| End::Fenced)?;
        let [first, second] = self.secondaries.each_ref().map(|peer| peer.control().send(&request, &[]));
        let answer = move |replies| Answer::Confirmed { round, by_both: matches!(replies, (Ok(_), Ok(_))) };
        self.answers.push(join(first, second).map(answer).boxed());
        Ok(())
    }

    fn hear(&mut self, answer: Answer, state: &mut State) -> Result<(), End> {
        let confirmed_before = (state.flights.last_confirmed, state.flights.commit());
        match answer {
            Answer::Synced { round, seat, outcome: Ok(()) } => {
                state.flights.synced(round, seat, runtime::now())
            }
            Answer::Synced { seat, outcome: Err(error), .. } => {
                tracing::debug!(lease = %self.lease, seat, %error, "a batch failed");
                return Err(End::Failed { seat, cause: cause_of(&error) });
            }
            Answer::Confirmed { round, by_both } => {
                self.confirming = false;
                if by_both {
                    state.flights.confirmed(round);
                } else {
                    runtime::probe("a read's round fails");
                }
            }
        }
        if confirmed_before != (state.flights.last_confirmed, state.flights.commit()) {
            self.primary.news.notify_waiters();
        }
        Ok(())
    }

    fn tick(&self, state: &mut State) {
        let (tuning, now) = (&self.server.tuning, runtime::now());
        if now - state.last_append >= tuning.idle_time {
            state.hand_over(true);
        }
        let mut overload = self.server.overload.lock();
        if self.server.primary_room.available_permits() == 0 {
            // A flood gathers at whichever disk is a little slower than the rest, and that is no fault.
            overload.note(2 * tuning.slow_time, now);
        }
        let suspect = state.flights.tick(tuning, &mut overload, now);
        if let Some(seat) = suspect {
            runtime::probe("a slow replica is suspected");
            let (server, lease, accused) = (self.server.clone(), self.lease, self.seats[seat]);
            runtime::spawn(async move { drop(server.accuse(lease, accused, Cause::Slow).await) });
        }
    }

    /// Tells the coordinator. This gives up only by being cancelled, when a view shows the lease sealed.
    async fn report(self, end: End) {
        loop {
            let told = match end {
                End::Fenced => Ok(()),
                End::Failed { seat, cause } => self.server.accuse(self.lease, self.seats[seat], cause).await,
                End::Drained { idle } => {
                    let release = Release { progress: self.primary.progress(), idle };
                    self.server.coordinators.call(&release, PATIENCE).await
                }
            };
            if told.is_ok() {
                return;
            }
            runtime::sleep(RETRY_TIME).await;
        }
    }
}

fn cause_of(error: &CallError) -> Cause {
    match error {
        CallError::Refused(Refusal::DiskFailed(_)) => Cause::DiskFailed,
        CallError::Refused(_) => Cause::Refused,
        CallError::Unreachable { .. } | CallError::Lost { .. } => Cause::Gone,
    }
}
