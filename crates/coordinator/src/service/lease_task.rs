//! The task that drives one lease: announcing it to its servers, handing it over when due, and failing it over.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use protocol::messages::admin::Reason;
use protocol::messages::chunkserver_control::NotifyLease;
use protocol::{Incarnation, Lease, LeaseId, ReplicaSlot};

use super::{HandOverCause, Leader, LeaseState};
use crate::catalog::{Command, Grant, Stage};

/// A lease that hasn't finished a chunk stays for this many rotation intervals, so that a slow file isn't all short
/// chunks.
const SLOW_FILE_ROTATION_INTERVALS: u32 = 10;

impl Leader {
    /// Does nothing if the lease already has a task.
    pub(super) fn spawn_lease_task(self: &Arc<Self>, lease: LeaseId, announced: bool) {
        let mut lease_states = self.lease_states.lock();
        if lease_states.contains_key(&lease) {
            return;
        }
        lease_states.insert(
            lease,
            LeaseState {
                since: runtime::now(),
                announced,
                overloaded: false,
                hand_over_cause: None,
                fenced: None,
                verified: Vec::new(),
            },
        );
        let leader = self.clone();
        self.spawn(async move {
            leader.run_lease_task(lease).await;
            leader.lease_states.lock().remove(&lease);
            super::placement::refresh_lease_load(&leader, lease.file);
        });
    }

    /// Does what each stage calls for, until the lease moves to another, whoever moves it.
    async fn run_lease_task(self: &Arc<Self>, id: LeaseId) {
        while let Some(grant) = self.grant_of(id) {
            let work = async {
                match grant.stage {
                    Stage::Active | Stage::HandOver if !self.is_announced(id) => {
                        self.announce(&grant.lease).await
                    }
                    Stage::Active => self.rotate_when_due(id).await,
                    Stage::HandOver => self.enforce_hand_over(&grant.lease).await,
                    Stage::Ending { .. } | Stage::Skipped => {
                        self.lease_states
                            .lock()
                            .entry(id)
                            .and_modify(|state| state.fenced = Some(runtime::now()));
                        self.fail_over(&grant).await;
                    }
                }
            };
            // A failover carries on through being skipped, with the fence replies that it has.
            let moved_on = |now: Stage| grant.stage.is_open() && now != grant.stage;
            tokio::select! {
                biased;
                () = self.until_sealed_or(id, moved_on) => {}
                () = work => {}
            }
            // A seal at a chunk's edge has nothing to finalize, but may leave replicas of the chunk beyond it.
            if !grant.stage.is_open() && self.read(|catalog| catalog.provisional(id).is_none()) {
                self.repair.request_audits(grant.disks);
            }
        }
    }

    pub(super) fn grant_of(&self, id: LeaseId) -> Option<Grant> {
        self.read(|catalog| catalog.lease(id).cloned())
    }

    pub(super) async fn until_sealed_or(&self, id: LeaseId, reached: impl Fn(Stage) -> bool) {
        loop {
            let changed = self.file_watchers.changed(id.file);
            if self.read(|catalog| catalog.lease(id).is_none_or(|grant| reached(grant.stage))) {
                return;
            }
            changed.await;
        }
    }

    /// Notifies the lease's three servers, and ends the lease if one of them doesn't acknowledge it.
    async fn announce(self: &Arc<Self>, lease: &Lease) {
        let timeout =
            self.failover_limiter.lock().notify_timeout(lease.id.file, runtime::now(), &self.config);
        match try_join_all(lease.replicas.iter().map(|replica| self.notify_lease(lease.id, replica, timeout)))
            .await
        {
            Ok(_) => {
                self.lease_states.lock().get_mut(&lease.id).expect("this is the lease's task").announced =
                    true;
                self.file_watchers.notify(lease.id.file);
            }
            Err(suspect) => {
                runtime::cover("a server doesn't acknowledge a new lease");
                let end = Command::End {
                    lease: lease.id,
                    reason: Reason::LeaseUnacknowledged,
                    suspect: Some(suspect),
                };
                self.propose_with_retries(end).await;
            }
        }
    }

    async fn notify_lease(
        &self,
        lease: LeaseId,
        replica: &ReplicaSlot,
        timeout: Duration,
    ) -> Result<(), Incarnation> {
        let (request, call_timeout) = (NotifyLease { lease }, timeout.max(self.config.heartbeat_timeout));
        tokio::select! {
            biased;
            notified = self.notifications.call(&replica.addr, &request, call_timeout) => notified
                .inspect_err(|error| tracing::debug!(%lease, %error, "a notification failed"))
                .map_err(|_| replica.incarnation),
            () = self.until_silent(replica, timeout) => Err(replica.incarnation),
        }
    }

    /// Waits until a whole `timeout` passes with no heartbeat from the replica's server.
    ///
    /// A server learns of a lease through heartbeats, whose replies wait for this leader's quorum. One that is still
    /// sending them, or still waiting for us, is only busy, and suspecting it would exclude a healthy server.
    async fn until_silent(&self, replica: &ReplicaSlot, timeout: Duration) {
        let server = self.read(|catalog| catalog.server_of_incarnation(replica.incarnation));
        let last_heard = || self.registry.read().state_of(server?)?.last_heard;
        loop {
            let before = last_heard();
            runtime::sleep(timeout).await;
            let _ = self.confirm().await;
            if last_heard() == before {
                return;
            }
            runtime::cover("a busy server is given longer to acknowledge a lease");
        }
    }

    /// Hands the lease over after its rotation interval, so that the file's chunks spread over the cluster.
    async fn rotate_when_due(self: &Arc<Self>, id: LeaseId) {
        // An inherited lease is at least as old as its first chunk, so elections can't keep putting this off.
        let first_finished =
            self.read(|it| Some(it.table().row(id.file, it.lease(id)?.lease.first)?.finished()));
        let age = first_finished.and_then(|finished| self.clock.uptime().since(finished)).unwrap_or_default();
        let delay_max = (2 * self.config.rotation_interval).saturating_sub(age);
        for _ in 0..SLOW_FILE_ROTATION_INTERVALS {
            runtime::sleep(runtime::jitter(self.config.rotation_interval).min(delay_max)).await;
            if self.grant_of(id).is_some_and(|grant| grant.lease.unrecorded > grant.lease.first) {
                break;
            }
        }
        while super::leases::hand_over(self, id.file, vec![id.version], 1, HandOverCause::Rotation)
            .await
            .is_err()
        {
            runtime::sleep(self.config.progress_interval).await;
        }
    }

    /// Tells the primary to hand over, and fails the lease over if it hasn't in time.
    async fn enforce_hand_over(self: &Arc<Self>, lease: &Lease) {
        let deadline = runtime::now() + self.config.hand_over_timeout;
        // If the notification fails, the primary learns of the hand-over at its next heartbeat.
        let _ = self.notify_lease(lease.id, lease.primary(), self.config.hand_over_timeout).await;
        runtime::sleep_until(deadline).await;
        runtime::cover("a hand-over is overdue");
        self.propose_with_retries(Command::End {
            lease: lease.id,
            reason: Reason::HandOverOverdue,
            suspect: None,
        })
        .await;
    }

    /// Proposes a command that moves the lease to another stage, until it commits. The lease task drops this future
    /// if something else moves the lease first.
    async fn propose_with_retries(self: &Arc<Self>, command: Command) {
        while self.propose(command.clone()).await.is_err() {
            runtime::sleep(self.config.progress_interval).await;
        }
    }
}
