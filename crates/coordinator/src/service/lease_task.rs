//! One lease's life at the leader: announced, left alone for its tenure, handed over, and if need be failed over.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use protocol::messages::admin::Reason;
use protocol::messages::commands::NotifyLease;
use protocol::{Incarnation, Lease, LeaseId, ReplicaSlot};

use super::{HandOverCause, Leader, Ward};
use crate::catalog::{Command, Grant, Stage};

/// A lease that hasn't finished a chunk stays for this many tenures, so that a slow file isn't all short chunks.
const TENURES_OF_A_SLOW_FILE: u32 = 10;

impl Leader {
    /// Does nothing if the lease has one.
    pub(super) fn appoint_steward(self: &Arc<Self>, lease: LeaseId, announced: bool) {
        let mut wards = self.wards.lock();
        if wards.contains_key(&lease) {
            return;
        }
        wards.insert(
            lease,
            Ward {
                since: runtime::now(),
                announced,
                swamped: false,
                hand_over_cause: None,
                fenced: None,
                verified: Vec::new(),
            },
        );
        let leader = self.clone();
        self.spawn(async move {
            leader.steward(lease).await;
            leader.wards.lock().remove(&lease);
            leader.rebook(lease.file);
        });
    }

    /// Does what each stage calls for, until the lease moves to another, whoever moves it.
    async fn steward(self: &Arc<Self>, id: LeaseId) {
        while let Some(grant) = self.grant_of(id) {
            let work = async {
                match grant.stage {
                    Stage::Active | Stage::HandOver if !self.is_announced(id) => {
                        self.announce(&grant.lease).await
                    }
                    Stage::Active => self.serve_tenure(id).await,
                    Stage::HandOver => self.press_hand_over(&grant.lease).await,
                    Stage::Ending { .. } | Stage::Skipped => {
                        self.wards.lock().entry(id).and_modify(|ward| ward.fenced = Some(runtime::now()));
                        self.fail_over(&grant).await;
                    }
                }
            };
            // A failover carries on through being skipped, with the testimony that it has.
            let moved_on = |now: Stage| grant.stage.is_open() && now != grant.stage;
            tokio::select! {
                biased;
                () = self.until_sealed_or(id, moved_on) => {}
                () = work => {}
            }
        }
    }

    pub(super) fn grant_of(&self, id: LeaseId) -> Option<Grant> {
        self.read(|catalog| catalog.lease(id).cloned())
    }

    pub(super) async fn until_sealed_or(&self, id: LeaseId, reached: impl Fn(Stage) -> bool) {
        loop {
            let news = self.news.next(id.file);
            if self.read(|catalog| catalog.lease(id).is_none_or(|grant| reached(grant.stage))) {
                return;
            }
            news.await;
        }
    }

    async fn announce(self: &Arc<Self>, lease: &Lease) {
        let time = self.complaints.lock().notify_timeout(lease.id.file, runtime::now(), &self.config);
        match try_join_all(lease.replicas.iter().map(|replica| self.notify_lease(lease.id, replica, time)))
            .await
        {
            Ok(_) => {
                self.wards.lock().get_mut(&lease.id).expect("this is its steward").announced = true;
                self.news.tell(lease.id.file);
            }
            Err(suspect) => {
                runtime::cover("a server doesn't take up a new lease");
                let end = Command::End {
                    lease: lease.id,
                    reason: Reason::LeaseUnacknowledged,
                    suspect: Some(suspect),
                };
                self.insist(end).await;
            }
        }
    }

    async fn notify_lease(
        &self,
        lease: LeaseId,
        replica: &ReplicaSlot,
        time: Duration,
    ) -> Result<(), Incarnation> {
        let (order, at_most) = (NotifyLease { lease }, time.max(self.config.heartbeat_timeout));
        tokio::select! {
            biased;
            notified = self.notifications.call(&replica.addr, &order, at_most) => notified
                .inspect_err(|error| tracing::debug!(%lease, %error, "a notification failed"))
                .map_err(|_| replica.incarnation),
            () = self.until_silent(replica, time) => Err(replica.incarnation),
        }
    }

    /// Waits until a whole `time` passes with no heartbeat from the replica's server.
    ///
    /// A server takes up a lease through heartbeats, whose answers wait for this leader's quorum. One that is still
    /// sending them, or still waiting for us, is only busy, and accusing it would bench a sound server.
    async fn until_silent(&self, replica: &ReplicaSlot, time: Duration) {
        let server = self.read(|catalog| catalog.server_run_by(replica.incarnation));
        let last_heard = || self.registry.read().state_of(server?)?.last_heard;
        loop {
            let before = last_heard();
            runtime::sleep(time).await;
            let _ = self.confirm().await;
            if last_heard() == before {
                return;
            }
            runtime::cover("a busy server is given longer to take up a lease");
        }
    }

    /// Moves the lease on after a while, so that the file's chunks spread over the cluster.
    async fn serve_tenure(self: &Arc<Self>, id: LeaseId) {
        // An inherited lease is at least as old as its first chunk, so elections can't keep putting this off.
        let first_finished =
            self.read(|it| Some(it.table().row(id.file, it.lease(id)?.lease.first)?.finished()));
        let age = first_finished.and_then(|finished| self.clock.uptime().since(finished)).unwrap_or_default();
        let at_most = (2 * self.config.rotation_interval).saturating_sub(age);
        for _ in 0..TENURES_OF_A_SLOW_FILE {
            runtime::sleep(runtime::jitter(self.config.rotation_interval).min(at_most)).await;
            if self.grant_of(id).is_some_and(|grant| grant.lease.unrecorded > grant.lease.first) {
                break;
            }
        }
        self.insist(self.hand_over(id, HandOverCause::Rotation)).await;
    }

    async fn press_hand_over(self: &Arc<Self>, lease: &Lease) {
        let deadline = runtime::now() + self.config.hand_over_timeout;
        // Without the notification, it hears at its next heartbeat.
        let _ = self.notify_lease(lease.id, lease.primary(), self.config.hand_over_timeout).await;
        runtime::sleep_until(deadline).await;
        runtime::cover("a hand-over is overdue");
        self.insist(Command::End { lease: lease.id, reason: Reason::HandOverOverdue, suspect: None }).await;
    }

    /// Proposes a command that moves the lease to another stage. That the steward sees it move is what ends this.
    async fn insist(self: &Arc<Self>, command: Command) {
        while self.propose(command.clone()).await.is_err() {
            runtime::sleep(self.config.progress_interval).await;
        }
    }
}
