//! A primary's connections to its secondaries, and its calls to the coordinator.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::messages::heartbeat::{Cause, Close, Release};
use protocol::messages::replication::{Confirm, Probe, Replicate};
use protocol::{DiskId, Incarnation, Lease, LeaseId};
use replication::primary::OWN;
use replication::read_barrier::Round;
use rpc::Connection;
use runtime::{FailureDetector, Task};

use crate::bundles::{BATCH_BYTES_MAX, Bundles, Outgoing};
use crate::config::COORDINATOR_TIMEOUT;
use crate::driver::Driver;
use crate::peers::{Lane, Peer};
use crate::server::Server;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Dropping this cancels the calls that are under way, which happens when a heartbeat reply shows the lease sealed.
pub(crate) struct Links {
    server: Arc<Server>,
    driver: Arc<Driver>,
    lease: LeaseId,
    secondaries: [Arc<Peer>; 2],
    disks: [DiskId; 2],
    lane: Lane,
    connections: [Connection; 2],
    /// One for each connection.
    detectors: [FailureDetector; 2],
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
            disks: lease.secondaries().map(|slot| slot.disk),
            lane: Lane::SHARED,
            connections: secondaries.each_ref().map(|peer| peer.lane(Lane::SHARED)),
            detectors: [detector.clone(), detector],
            closing: None,
            ending: None,
            secondaries,
        }
    }

    /// Only while no batch is in flight, so that batches arrive in the order sent.
    pub fn choose_lane(&mut self, has_small_records: bool) {
        let lane = match has_small_records {
            true => Lane::SHARED,
            false if self.server.is_keeping_up_with_crowd() => Lane::CROWD,
            false => Lane::of(self.lease),
        };
        if lane != self.lane {
            runtime::cover("a lease changes lanes");
            self.lane = lane;
            self.connections = self.secondaries.each_ref().map(|peer| peer.lane(lane));
        }
    }

    /// Sends a batch to both secondaries, either now or in [`Bundles`].
    pub fn replicate(
        &self,
        request: Replicate,
        frames: Vec<Bytes>,
        round: Round,
        is_alone: bool,
        may_wait: bool,
        bundles: &mut Bundles,
    ) {
        let is_bundled = !may_wait && frames.iter().map(Bytes::len).sum::<usize>() <= BATCH_BYTES_MAX;
        if !is_alone && !is_bundled {
            bundles.send_ahead_of(self.lease, &self.driver);
        }
        for (nth, frames) in [frames.clone(), frames].into_iter().enumerate() {
            let batch = Outgoing { request: request.clone(), frames, round, slot: OWN + 1 + nth };
            if is_bundled {
                bundles.add(&self.connections[nth], self.disks[nth], batch);
            } else {
                batch.send_alone(&self.connections[nth], &self.driver);
            }
        }
    }

    /// For a crowd, it shares a write with the turn's batches. Otherwise it mustn't queue behind any.
    pub fn confirm(&self, request: &Confirm) {
        let is_for_crowd = self.server.is_keeping_up_with_crowd();
        for (nth, (peer, lane)) in self.secondaries.iter().zip(&self.connections).enumerate() {
            let is_shared = is_for_crowd && lane.is_established() && !lane.is_closed();
            let connection = if is_shared { lane.clone() } else { peer.control() };
            let (lease, slot, driver) = (self.lease, OWN + 1 + nth, self.driver.clone());
            let handle_answer = move |answer: Result<(), _>| {
                driver.with(|shard| shard.handle_confirm(lease, slot, answer.is_ok()))
            };
            if connection.send_then(request, 0, |_| {}, handle_answer).is_err() {
                self.driver.with(|shard| shard.handle_confirm(lease, slot, false));
            }
        }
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
        self.tell_writers();
    }

    /// The task outlives the lease, which may be sealed before its successors are announced.
    fn tell_writers(&self) {
        if let Ok(replica) = self.server.leases.get(self.lease) {
            let audience = std::mem::take(&mut *replica.audience.lock());
            runtime::spawn(audience.tell_successors(self.server.clone(), self.lease));
        }
    }

    pub fn release(&mut self, release: Release) {
        if !release.idle && self.closing.is_none() {
            self.tell_writers();
        }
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
