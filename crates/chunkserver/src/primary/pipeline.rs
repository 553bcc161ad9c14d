//! The task that carries a primary's batches to the three replicas, and acts on their answers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture, join};
use protocol::messages::heartbeat::{Cause, Release};
use protocol::messages::replication::{Confirm, Replicate};
use protocol::{Incarnation, Lease, LeaseId, Offset, Refusal};
use rpc::{CallError, Connection, Payload};

use super::flights::Round;
use super::{Primary, Stage, State};
use crate::peers::{Lane, Peer};
use crate::replica::Batch;
use crate::server::{COORDINATOR_TIMEOUT, Server};

/// The primary's own replica.
const OWN: usize = 0;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Why the pipeline stopped.
enum End {
    Fenced,
    Failed { slot: usize, cause: Cause },
    Drained { idle: bool },
}

pub(super) struct Pipeline {
    server: Arc<Server>,
    primary: Arc<Primary>,
    lease: LeaseId,
    replicas: [Incarnation; 3],
    secondaries: [Arc<Peer>; 2],
    /// These change only while no batch is out, so that batches arrive in the order sent.
    lane: Lane,
    connections: [Connection; 2],
    /// The last bare confirmation that was begun, and whether both secondaries gave it.
    last_confirm: Round,
    confirming: Fuse<BoxFuture<'static, bool>>,
}

impl Pipeline {
    pub fn new(server: Arc<Server>, primary: Arc<Primary>, lease: &Lease) -> Self {
        let secondaries = lease.secondaries().map(|slot| server.peers.get(slot));
        let lane = Lane::SHARED;
        Self {
            lease: lease.id,
            replicas: lease.replicas.each_ref().map(|slot| slot.incarnation),
            lane,
            connections: secondaries.each_ref().map(|peer| peer.lane(lane)),
            last_confirm: Round::default(),
            confirming: Fuse::terminated(),
            secondaries,
            server,
            primary,
        }
    }

    pub async fn run(mut self) {
        let Err(end) = self.replicate().await;
        self.primary.stop();
        self.report(end).await;
    }

    async fn replicate(&mut self) -> Result<Infallible, End> {
        let primary = self.primary.clone();
        let interval = self.server.config.keepalive_interval;
        let (mut tick, mut is_resting) = (runtime::sleep(interval), false);
        loop {
            tokio::select! {
                biased;
                () = &mut tick => {
                    let state = &mut *primary.state.lock();
                    self.tick(state);
                    // With nothing in flight, no replica can be slow.
                    is_resting = state.flights.len() == 0;
                    tick = runtime::sleep(if is_resting { 10 * interval } else { interval });
                }
                by_both = &mut self.confirming => self.hear_confirm(by_both),
                () = primary.work.notified() => {}
            }
            self.advance(&primary)?;
            if is_resting && primary.state.lock().flights.len() > 0 {
                (tick, is_resting) = (runtime::sleep(interval), false);
            }
        }
    }

    /// Does whatever has become possible. Replies and batches go out without the lock, which appends are waiting for.
    fn advance(&mut self, primary: &Primary) -> Result<(), End> {
        primary.acknowledge(&self.server);
        while let Some((batch, round, commit)) = primary.launch() {
            self.send(batch, round, commit);
        }
        let state = &mut *primary.state.lock();
        match state.stage {
            Stage::Stopped => return Err(End::Fenced),
            _ if let Some((slot, error)) = &state.failure => {
                return Err(End::Failed { slot: *slot, cause: cause_of(error) });
            }
            Stage::HandingOver { idle } if state.is_drained() => return Err(End::Drained { idle }),
            Stage::Serving | Stage::HandingOver { .. } => {}
        }
        if state.demand.poll_surge(primary.queue(state), runtime::now()) {
            runtime::cover("a primary reports a surge at once");
            self.server.heartbeat.send_now();
        }
        if self.confirming.is_terminated()
            && state.round_wanted > state.flights.last_confirmed.max(self.last_confirm)
        {
            self.confirm(state);
        }
        Ok(())
    }

    fn send(&mut self, mut batch: Batch, round: Round, commit: Offset) {
        self.choose_lane(&batch);
        let replica = &self.primary.replica;
        let offset = replica.chunk_size.start_of(batch.index) + u64::from(batch.position);
        let request = Replicate { lease: self.lease, offset, commit };
        batch.compact();
        let (frames, bytes) = (batch.frames.clone(), batch.bytes());

        // Whatever fenced the replica, a request or a failed sync, is about to end the pipeline too.
        let Ok(taken) = replica.take(batch, commit) else { return };
        let own = self.listener(round, OWN);
        taken.write(|synced| own(synced.map_err(Into::into)));
        for (slot, connection) in (OWN + 1..).zip(&self.connections) {
            let write = |out: &mut Payload| frames.iter().for_each(|frame| out.share(frame));
            if let Err(error) = connection.send_then(&request, bytes, write, self.listener(round, slot)) {
                self.primary.hear(round, slot, Err(error));
            }
        }
    }

    fn listener(&self, round: Round, slot: usize) -> impl FnOnce(Result<(), CallError>) + use<> {
        let primary = Arc::downgrade(&self.primary);
        move |outcome| {
            if let Some(primary) = primary.upgrade() {
                primary.hear(round, slot, outcome);
            }
        }
    }

    fn choose_lane(&mut self, next: &Batch) {
        let lane = Lane::of(self.lease, next.follows_small_records());
        if lane != self.lane && self.primary.state.lock().flights.len() == 1 {
            runtime::cover("a lease changes lanes");
            (self.lane, self.connections) = (lane, self.secondaries.each_ref().map(|peer| peer.lane(lane)));
        }
    }

    /// Begins a round that needs no disk, for all the reads that are waiting.
    fn confirm(&mut self, state: &mut State) {
        let request = Confirm { lease: self.lease, commit: state.flights.commit() };
        self.last_confirm = state.flights.begin_round();
        if self.primary.replica.confirm(request.commit).is_err() {
            return;
        }
        let [first, second] = self.secondaries.each_ref().map(|peer| peer.control().send(&request, &[]));
        self.confirming = join(first, second).map(|replies| matches!(replies, (Ok(_), Ok(_)))).boxed().fuse();
    }

    fn hear_confirm(&self, by_both: bool) {
        if by_both {
            self.primary.state.lock().flights.confirmed(self.last_confirm);
            self.primary.news.notify_waiters();
        } else {
            runtime::cover("a read's round fails");
        }
    }

    fn tick(&self, state: &mut State) {
        let (config, now) = (&self.server.config, runtime::now());
        if now - state.last_append >= config.idle_timeout {
            state.hand_over(true);
        }
        let mut overload = self.server.overload.lock();
        if self.server.primary_room.available_permits() == 0 {
            // Under overload, batches queue up at whichever disk is a little slower than the rest, and that is no
            // fault.
            overload.note(2 * config.slow_timeout, now);
        }
        let suspect = state.flights.tick(config, &mut overload, now);
        if let Some(slot) = suspect {
            runtime::cover("a slow replica is suspected");
            let (server, lease, suspect) = (self.server.clone(), self.lease, self.replicas[slot]);
            runtime::spawn(async move { drop(server.report_failure(lease, suspect, Cause::Slow).await) });
        }
    }

    /// Tells the coordinator. This gives up only by being cancelled, when a heartbeat reply shows the lease sealed.
    async fn report(self, end: End) {
        loop {
            let told = match end {
                End::Fenced => Ok(()),
                End::Failed { slot, cause } => {
                    self.server.report_failure(self.lease, self.replicas[slot], cause).await
                }
                End::Drained { idle } => {
                    let release = Release { progress: self.primary.progress(), idle };
                    self.server.coordinators.call(&release, COORDINATOR_TIMEOUT).await
                }
            };
            if told.is_ok() {
                return;
            }
            runtime::sleep(RETRY_DELAY).await;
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
