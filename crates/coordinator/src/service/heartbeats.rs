//! Answering chunkservers' heartbeats, and noticing when they stop.

use std::sync::Arc;

use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{DiskHealth, Heartbeat, HeartbeatReply};
use protocol::{Handle, Refusal};

use super::{HandOverCause, Leader};
use crate::catalog::{Catalog, Command, Grant, ServerNumber, Stage};

/// Routine heartbeats share this many quorum rounds in each interval, however many servers there are.
const QUORUM_ROUNDS_PER_INTERVAL: u32 = 50;

impl Leader {
    /// Answers after one quorum round. What the heartbeat calls for is committed in the background.
    pub async fn heartbeat(self: Arc<Self>, heartbeat: Heartbeat) -> Result<HeartbeatReply, Refusal> {
        // The time is noted before the reply is made, since a lease is taken to run out from then (S3).
        let is_known = self.read(|catalog| {
            let number = catalog.server_of_incarnation(heartbeat.incarnation);
            number.is_some_and(|number| {
                let mut registry = self.registry.write();
                if let Some(state) = registry.state_of(number).filter(|state| state.missing) {
                    self.reconnect(&state.server.addr);
                }
                registry.handle_heartbeat(number, &heartbeat, runtime::now())
            })
        });
        if is_known {
            self.balancer.handle_demand(&heartbeat.demand);
        }
        if let Some(appends) = heartbeat.appends.as_ref().filter(|_| is_known) {
            self.traffic_history.lock().record(appends, self.began.elapsed());
        }
        let server_addr =
            |it: &Catalog| Some(it.server(it.server_of_incarnation(heartbeat.incarnation)?)?.addr.clone());
        let confirmed = if is_known && self.is_routine(&heartbeat) {
            self.leadership.confirm_batched(self.config.heartbeat_interval / QUORUM_ROUNDS_PER_INTERVAL).await
        } else {
            self.leadership.confirm().await
        };
        let checked = confirmed.and_then(|()| self.check_log_position(server_addr, heartbeat.log_position));
        if is_known || self.check_history().is_ok() {
            // Once the leader has stopped for lost history, an unknown server is told to register, and so says who it is.
            checked?;
        }
        self.read(|catalog| {
            if !is_known || catalog.server_of_incarnation(heartbeat.incarnation).is_none() {
                return Err(Refusal::NotRegistered);
            }
            let leases = catalog.leases_on(heartbeat.incarnation);
            leases
                .filter_map(|grant| self.lease_command_for(catalog, grant, &heartbeat))
                .for_each(|command| self.propose_in_background(command));
            self.queue_progress(catalog, &heartbeat);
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

    /// Whether the reply can wait for a shared quorum round, because no lease is waiting for this server to hear of it.
    fn is_routine(&self, heartbeat: &Heartbeat) -> bool {
        let is_steady = |grant: &Grant| grant.stage == Stage::Active && self.is_announced(grant.lease.id);
        !heartbeat.leaving && self.read(|catalog| catalog.leases_on(heartbeat.incarnation).all(is_steady))
    }

    /// The command to end or hand over a lease, if the heartbeat of one of its servers calls for that.
    fn lease_command_for(&self, catalog: &Catalog, grant: &Grant, heartbeat: &Heartbeat) -> Option<Command> {
        let lease = Some(&grant.lease).filter(|_| grant.stage.is_open())?;
        let slot = lease.replicas.iter().position(|replica| replica.incarnation == heartbeat.incarnation)?;
        let report = heartbeat.disks.iter().find(|report| report.disk == lease.replicas[slot].disk)?;
        let is_open = |handle: &Handle| handle.lease == lease.id && handle.index >= lease.unrecorded;
        let reason = match report.health {
            DiskHealth::Failed => Reason::DiskFailed,
            DiskHealth::Full => Reason::DiskFull,
            DiskHealth::Healthy if report.damaged.iter().any(is_open) => Reason::Damaged,
            DiskHealth::Healthy => {
                let registry = self.registry.read();
                let cause = if registry.should_vacate(grant.disks[slot]) {
                    HandOverCause::Vacating
                } else if registry.can_spread() && catalog.rack_count(grant) == 1 {
                    HandOverCause::OneRack
                } else {
                    return None;
                };
                return (grant.stage == Stage::Active).then(|| self.hand_over_command(lease.id, cause));
            }
        };
        Some(Command::End { lease: lease.id, reason, suspect: Some(heartbeat.incarnation) })
    }

    /// Ends the leases of servers that go missing. Its peers usually report a server long before this, unless it is
    /// cut off from the coordinator alone, or all three are gone.
    pub(super) async fn expire_missing_servers(self: Arc<Self>) {
        let interval = self.registry.read().tick_interval();
        loop {
            let now = runtime::now();
            let missing = self.registry.write().tick(now);
            missing
                .into_iter()
                .for_each(|number| self.read(|catalog| self.handle_missing_server(catalog, number)));
            self.failover_limiter.lock().prune(now, &self.config);
            self.file_watchers.prune();
            runtime::sleep(interval).await;
        }
    }

    fn handle_missing_server(self: &Arc<Self>, catalog: &Catalog, number: ServerNumber) {
        let Some(server) = catalog.server(number) else { return };
        tracing::warn!(server = %server.addr, "a server has missed its heartbeats");
        for grant in catalog.leases_on(server.incarnation).filter(|grant| grant.stage.is_open()) {
            let (lease, suspect) = (grant.lease.id, Some(server.incarnation));
            self.propose_in_background(Command::End { lease, reason: Reason::MissedHeartbeats, suspect });
        }
    }
}
