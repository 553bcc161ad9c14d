//! The task that carries a primary's batches to the three replicas, and acts on their answers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture, join};
use protocol::messages::heartbeat::{Cause, Close, Release};
use protocol::messages::replication::{Confirm, Probe, Replicate};
use protocol::{Incarnation, Lease, LeaseId, Offset, Refusal};
use rpc::{CallError, Connection, Payload};
use runtime::{FailureDetector, Task};

use super::flights::Round;
use super::{Primary, Stage, State};
use crate::peers::{Lane, Peer};
use crate::replica::Batch;
use crate::server::{COORDINATOR_TIMEOUT, Server};

/// The primary's own replica.
const OWN: usize = 0;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A disk can finish other calls and never this one. An overloaded disk's queue looks the same, so this is long.
const BATCH_TIMEOUT: Duration = Duration::from_secs(60);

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
    /// One for each connection.
    detectors: [FailureDetector; 2],
    /// The last bare confirmation that was begun, and whether both secondaries gave it.
    last_confirm: Round,
    confirming: Fuse<BoxFuture<'static, bool>>,
    /// The call that closes the lease, from when a hand-over begins.
    closing: Option<Task>,
}

impl Pipeline {
    pub fn new(server: Arc<Server>, primary: Arc<Primary>, lease: &Lease) -> Self {
        let secondaries = lease.secondaries().map(|slot| server.peers.get(slot));
        let lane = Lane::SHARED;
        let detector =
            FailureDetector::new(server.config.connection_timeout, server.config.keepalive_interval);
        Self {
            lease: lease.id,
            replicas: lease.replicas.each_ref().map(|slot| slot.incarnation),
            lane,
            connections: secondaries.each_ref().map(|peer| peer.lane(lane)),
            detectors: [detector.clone(), detector],
            last_confirm: Round::default(),
            confirming: Fuse::terminated(),
            closing: None,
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
                    is_resting = !self.tick();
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
            Stage::HandingOver { idle: false } if self.closing.is_none() => self.close(state),
            Stage::Serving | Stage::HandingOver { .. } => {}
        }
        let queue = primary.queue(state);
        if state.demand.poll_surge(queue, runtime::now()) | state.delays.poll_surge(queue.delay) {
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

    /// Says where the lease will end, so that its writers can move on while it drains (W9). If the call fails, they
    /// move at the release.
    fn close(&mut self, state: &State) {
        self.primary.refuse_waiting_appends();
        let until = self.primary.replica.chunk_size.index_of(state.sequencer.end());
        let (server, close) = (self.server.clone(), Close { lease: self.lease, until });
        let call = async move { drop(server.coordinators.call(&close, COORDINATOR_TIMEOUT).await) };
        self.closing = Some(Task::spawn(call));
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

    /// Looks for a connection or a disk that has stopped answering. Returns whether any batch is in flight.
    fn tick(&mut self) -> bool {
        let (mut state, now) = (self.primary.state.lock(), runtime::now());
        if now - state.last_append >= self.server.config.idle_timeout {
            state.hand_over(true);
        }
        let waits = [0, 1, 2].map(|slot| state.flights.oldest_unsynced(slot).map(|sent| now - sent));
        drop(state);
        for (slot, (connection, detector)) in
            (OWN + 1..).zip(self.connections.iter().zip(&mut self.detectors))
        {
            if detector.tick(connection.answered(), waits[slot].is_some(), now).is_some() {
                runtime::cover("a connection that carries batches falls silent");
                connection.close("no answer to a batch or a probe");
            }
        }
        for (slot, wait) in waits.into_iter().enumerate() {
            if let Some(wait) = wait.filter(|wait| *wait >= self.server.config.keepalive_interval) {
                // Disks that stall together probably share the cause, which a new lease wouldn't escape.
                let is_alone = waits.iter().any(|other| *other < Some(wait / 2));
                self.probe(slot, is_alone, wait >= BATCH_TIMEOUT);
            }
        }
        waits != [None; 3]
    }

    /// Asks a replica that owes an answer whether its disk has fallen silent, and reports it if it alone has, or `is_overdue`.
    fn probe(&self, slot: usize, is_alone: bool, is_overdue: bool) {
        let (server, lease, suspect) = (self.server.clone(), self.lease, self.replicas[slot]);
        let hear = move |is_silent| {
            if is_overdue || (is_alone && is_silent == Ok(true)) {
                runtime::cover("a silent disk is reported");
                runtime::spawn(async move {
                    drop(server.report_failure(lease, suspect, Cause::DiskSilent).await)
                });
            }
        };
        match slot {
            OWN => hear(Ok(self.primary.replica.store.is_silent())),
            _ => drop(self.connections[slot - 1].send_then(&Probe { lease }, 0, |_| {}, hear)),
        }
    }

    /// Tells the coordinator. This gives up only by being cancelled, when a heartbeat reply shows the lease sealed.
    async fn report(mut self, end: End) {
        if let (End::Drained { .. }, Some(closing)) = (&end, self.closing.take()) {
            // Otherwise both calls would have successors placed, and the leader would count their load twice.
            closing.await;
        }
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
