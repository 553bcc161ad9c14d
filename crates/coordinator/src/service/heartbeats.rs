//! Answering chunkservers' heartbeats with heartbeat replies, and noticing when they stop.

use std::sync::Arc;

use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{DiskHealth, Heartbeat, HeartbeatReply};
use protocol::{Handle, Refusal};

use super::{HandOverCause, Leader};
use crate::catalog::{Catalog, Command, Grant, ServerNumber, Stage};

/// Routine heartbeats share this many quorum rounds in each interval, however many servers there are.
const ROUTINE_ROUNDS: u32 = 50;

impl Leader {
    /// Answers after one quorum round. What the heartbeat calls for is committed in the background.
    pub async fn heartbeat(self: Arc<Self>, heartbeat: Heartbeat) -> Result<HeartbeatReply, Refusal> {
        // The time is noted before the heartbeat reply is made, since a lease is taken to run out from then (S3).
        let is_known = self.read(|catalog| {
            let number = catalog.server_run_by(heartbeat.incarnation);
            number.is_some_and(|number| {
                let mut registry = self.registry.write();
                if let Some(state) = registry.state_of(number).filter(|state| state.missing) {
                    self.reconnect(&state.server.addr);
                }
                registry.handle_heartbeat(number, &heartbeat, runtime::now())
            })
        });
        if let Some(appends) = heartbeat.appends.as_ref().filter(|_| is_known) {
            self.traffic_history.lock().note(appends, self.began.elapsed());
        }
        let known = |it: &Catalog| Some(it.server(it.server_run_by(heartbeat.incarnation)?)?.addr.clone());
        let confirmed = if is_known && self.is_routine(&heartbeat) {
            self.leadership.confirm_batched(self.config.heartbeat_interval / ROUTINE_ROUNDS).await
        } else {
            self.leadership.confirm().await
        };
        let checked = confirmed.and_then(|()| self.check_log_position(known, heartbeat.log_position));
        if is_known || self.check_history().is_ok() {
            // A stranger to a leader that has stopped is told to register, and so says who it is.
            checked?;
        }
        self.read(|catalog| {
            if !is_known || catalog.server_run_by(heartbeat.incarnation).is_none() {
                return Err(Refusal::NotRegistered);
            }
            let leases = catalog.leases_on(heartbeat.incarnation);
            leases
                .filter_map(|grant| self.remedy(catalog, grant, &heartbeat))
                .for_each(|command| self.suggest(command));
            self.gather_progress(catalog, &heartbeat);
            Ok(HeartbeatReply {
                log_position: catalog.log_position(),
                assignments: catalog.assignments(heartbeat.incarnation),
                lease_duration: catalog.settings().lease_duration,
                interval: self.config.heartbeat_interval,
                file_tokens: self
                    .identity
                    .credentials()
                    .and_then(|_| catalog.file_token_rules(runtime::wall_time())),
            })
        })
    }

    /// Whether nobody is waiting for this server to hear of anything.
    fn is_routine(&self, heartbeat: &Heartbeat) -> bool {
        let is_settled = |grant: &Grant| grant.stage == Stage::Active && self.is_announced(grant.lease.id);
        !heartbeat.leaving && self.read(|catalog| catalog.leases_on(heartbeat.incarnation).all(is_settled))
    }

    /// What to do about a lease, given what one of its servers says of itself.
    fn remedy(&self, catalog: &Catalog, grant: &Grant, heartbeat: &Heartbeat) -> Option<Command> {
        let lease = Some(&grant.lease).filter(|_| grant.stage.is_open())?;
        let replica =
            lease.replicas.iter().position(|replica| replica.incarnation == heartbeat.incarnation)?;
        let report = heartbeat.disks.iter().find(|report| report.disk == lease.replicas[replica].disk)?;
        let is_open = |handle: &Handle| handle.lease == lease.id && handle.index >= lease.unrecorded;
        let reason = match report.health {
            DiskHealth::Failed => Reason::DiskFailed,
            DiskHealth::Full => Reason::DiskFull,
            DiskHealth::Healthy if report.damaged.iter().any(is_open) => Reason::Damaged,
            DiskHealth::Healthy => {
                let registry = self.registry.read();
                let cause = if registry.should_vacate(grant.disks[replica]) {
                    HandOverCause::Vacating
                } else if registry.can_spread() && catalog.rack_count(grant) == 1 {
                    HandOverCause::OneRack
                } else {
                    return None;
                };
                return (grant.stage == Stage::Active).then(|| self.hand_over(lease.id, cause));
            }
        };
        Some(Command::End { lease: lease.id, reason, suspect: Some(heartbeat.incarnation) })
    }

    /// Ends the leases of servers that go missing. Replicas usually accuse one long before this, unless it is
    /// cut off from the coordinator alone, or all three are gone.
    pub(super) async fn keep_watch(self: Arc<Self>) {
        let interval = self.registry.read().tick_interval();
        loop {
            let now = runtime::now();
            let missing = self.registry.write().tick(now);
            missing.into_iter().for_each(|number| self.read(|catalog| self.give_up_on(catalog, number)));
            self.complaints.lock().forget_old(now, &self.config);
            self.news.forget_unawaited();
            runtime::sleep(interval).await;
        }
    }

    fn give_up_on(self: &Arc<Self>, catalog: &Catalog, number: ServerNumber) {
        let Some(server) = catalog.server(number) else { return };
        tracing::warn!(server = %server.addr, "a server has missed its heartbeats");
        for grant in catalog.leases_on(server.incarnation).filter(|grant| grant.stage.is_open()) {
            let (lease, suspect) = (grant.lease.id, Some(server.incarnation));
            self.suggest(Command::End { lease, reason: Reason::MissedHeartbeats, suspect });
        }
    }
}
