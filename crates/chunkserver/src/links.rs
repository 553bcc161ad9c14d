//! A primary's connections to its secondaries, and its calls to the coordinator.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use protocol::messages::heartbeat::{Cause, Close, Release};
use protocol::messages::replication::{Confirm, Probe, Replicate};
use protocol::{Incarnation, Lease, LeaseId, Refusal};
use replication::primary::OWN;
use replication::read_barrier::Round;
use rpc::{CallError, Connection, Payload};
use runtime::{FailureDetector, Task};

use crate::config::COORDINATOR_TIMEOUT;
use crate::driver::{Driver, now};
use crate::peers::{Lane, Peer};
use crate::server::Server;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Dropping this cancels the calls that are under way, which happens when a heartbeat reply shows the lease sealed.
pub(crate) struct Links {
    server: Arc<Server>,
    driver: Arc<Driver>,
    lease: LeaseId,
    secondaries: [Arc<Peer>; 2],
    lane: Lane,
    connections: [Connection; 2],
    /// One for each connection.
    detectors: [FailureDetector; 2],
    confirming: Option<Task>,
    closing: Option<Task>,
    ending: Option<Task>,
}

impl Links {
    pub fn new(server: &Arc<Server>, driver: &Arc<Driver>, lease: &Lease) -> Self {
        let secondaries = lease.secondaries().map(|slot| server.peers.get(slot));
        let detector =
            FailureDetector::new(server.config.connection_timeout, server.config.keepalive_interval);
        Self {
            server: server.clone(),
            driver: driver.clone(),
            lease: lease.id,
            lane: Lane::SHARED,
            connections: secondaries.each_ref().map(|peer| peer.lane(Lane::SHARED)),
            detectors: [detector.clone(), detector],
            confirming: None,
            closing: None,
            ending: None,
            secondaries,
        }
    }

    /// Only while no batch is in flight, so that batches arrive in the order sent.
    pub fn choose_lane(&mut self, has_small_records: bool) {
        let is_light = || {
            self.server.turn_interval().is_some()
                && runtime::knob!("P_LANE", 1) == 1 // KNOB
                && self.server.append_credits.held_bytes() < self.server.config.primary_queue_bytes / 4
        };
        let lane = match has_small_records {
            true => Lane::SHARED,
            false if is_light() => Lane::CROWD,
            false => Lane::of(self.lease),
        };
        if lane != self.lane {
            runtime::cover("a lease changes lanes");
            self.lane = lane;
            self.connections = self.secondaries.each_ref().map(|peer| peer.lane(lane));
        }
    }

    pub fn replicate(&self, request: &Replicate, frames: &[Bytes], round: Round) {
        let (lease, bytes) = (self.lease, frames.iter().map(Bytes::len).sum());
        for (slot, connection) in (OWN + 1..).zip(&self.connections) {
            let handle_ack = move |driver: &Driver, answer: Result<(), CallError>| {
                let outcome = answer.map_err(|error| {
                    tracing::debug!(%lease, slot, %error, "a batch failed");
                    cause_of(&error)
                });
                driver.with(|shard| shard.handle_ack(lease, round, slot, outcome, now()));
            };
            let write = |out: &mut Payload| frames.iter().for_each(|frame| out.share(frame));
            let driver = self.driver.clone();
            if let Err(error) =
                connection.send_then(request, bytes, write, move |answer| handle_ack(&driver, answer))
            {
                handle_ack(&self.driver, Err(error));
            }
        }
    }

    pub fn confirm(&mut self, request: &Confirm) {
        let (lease, driver) = (self.lease, self.driver.clone());
        let calls = self.secondaries.each_ref().map(|peer| peer.control().send(request, &[]));
        self.confirming = Some(Task::spawn(async move {
            for (slot, answer) in (OWN + 1..).zip(join_all(calls).await) {
                driver.with(|shard| shard.handle_confirm(lease, slot, answer.is_ok()));
            }
        }));
    }

    /// Closes a connection that has stopped answering, which fails its batches.
    pub fn check_connections(&mut self, is_waiting: [bool; 2]) {
        for ((connection, detector), is_waiting) in
            self.connections.iter().zip(&mut self.detectors).zip(is_waiting)
        {
            if detector.tick(connection.answered(), is_waiting, runtime::now()).is_some() {
                runtime::cover("a connection that carries batches falls silent");
                connection.close("no answer to a batch or a probe");
            }
        }
    }

    pub fn probe(&self, probe: replication::Probe) {
        let replication::Probe { lease, slot, suspect, .. } = probe;
        let server = self.server.clone();
        let handle_answer = move |is_silent| {
            if probe.should_report(is_silent == Ok(true)) {
                runtime::cover("a silent disk is reported");
                runtime::spawn(async move {
                    server.report_failure(lease, suspect, Cause::DiskSilent).await;
                });
            }
        };
        match slot {
            OWN => handle_answer(Ok(self.driver.store.is_silent())),
            _ => drop(self.connections[slot - 1].send_then(&Probe { lease }, 0, |_| {}, handle_answer)),
        }
    }

    pub fn close(&mut self, close: Close) {
        let server = self.server.clone();
        let call = async move { drop(server.coordinators.call(&close, COORDINATOR_TIMEOUT).await) };
        self.closing = Some(Task::spawn(call));
    }

    pub fn release(&mut self, release: Release) {
        let (server, closing) = (self.server.clone(), self.closing.take());
        self.ending = Some(Task::spawn(async move {
            if let Some(closing) = closing {
                // Otherwise both calls would have successors placed, and the leader would count their load twice.
                closing.await;
            }
            while server.coordinators.call(&release, COORDINATOR_TIMEOUT).await.is_err() {
                runtime::sleep(RETRY_DELAY).await;
            }
        }));
    }

    pub fn report_failure(&mut self, suspect: Incarnation, cause: Cause) {
        let (server, lease) = (self.server.clone(), self.lease);
        self.ending = Some(Task::spawn(async move {
            while !server.report_failure(lease, suspect, cause).await {
                runtime::sleep(RETRY_DELAY).await;
            }
        }));
    }
}

fn cause_of(error: &CallError) -> Cause {
    match error {
        CallError::Refused(Refusal::DiskFailed(_)) => Cause::DiskFailed,
        CallError::Refused(_) => Cause::Refused,
        CallError::Unreachable { .. } | CallError::Lost { .. } => Cause::Gone,
    }
}
