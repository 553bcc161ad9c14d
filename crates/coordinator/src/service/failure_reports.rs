//! Requests to end a lease, from its replicas and its clients: which are acted on, and which servers are penalized.

use std::sync::Arc;

use protocol::messages::admin::{FailOver, Reason};
use protocol::messages::heartbeat::{Cause, ReportFailure};
use protocol::messages::layout::CannotReach;
use protocol::{Access, Incarnation, LeaseId, Principal, Refusal, Rights};

use super::{HandOverCause, Leader};
use crate::catalog::{Command, Grant, Stage};

impl Leader {
    pub async fn report_failure(self: Arc<Self>, report: ReportFailure) -> Result<(), Refusal> {
        let Some(grant) = self.grant_of(report.lease).filter(|grant| grant.stage.is_open()) else {
            return self.confirm().await;
        };
        let has_replica =
            |incarnation| grant.lease.replicas.iter().any(|replica| replica.incarnation == incarnation);
        if !has_replica(report.reporter) || !has_replica(report.suspect) {
            return Err(Refusal::Invalid(format!("lease {} doesn't name that server", report.lease)));
        }
        let is_slow = report.cause == Cause::Slow;
        let suspect_slot =
            grant.lease.replicas.iter().position(|replica| replica.incarnation == report.suspect);
        if is_slow
            && suspect_slot
                .is_some_and(|slot| self.registry.read().is_stalled_with_alternative(grant.disks[slot]))
        {
            // No back-off: that is for a load which the whole cluster shares, and this is one disk's trouble.
            return self.end_lease(report.lease, Reason::Reported(report.cause), Some(report.suspect)).await;
        }
        if is_slow && self.lease_states.lock().get(&report.lease).is_some_and(|state| state.overloaded) {
            return self
                .propose_lease_end(self.hand_over_command(report.lease, HandOverCause::Overloaded))
                .await;
        }
        if !self.should_fail_over(&report) {
            runtime::cover("a failure report is turned down by back-off");
            return Err(Refusal::Unavailable("moving the lease now would only add to the load".to_owned()));
        }
        if is_slow && self.is_overloaded(&grant, report.suspect) {
            runtime::cover("a lease is handed over from an overloaded disk");
            self.lease_states.lock().entry(report.lease).and_modify(|state| state.overloaded = true);
            self.failover_limiter.lock().record_timeout(report.lease.file, runtime::now(), &self.config);
            self.penalize_servers(&grant, Some(report.suspect));
            return self
                .propose_lease_end(self.hand_over_command(report.lease, HandOverCause::Overloaded))
                .await;
        }
        self.end_lease(report.lease, Reason::Reported(report.cause), Some(report.suspect)).await
    }

    /// Whether a replica is behind because of all that it is syncing. It will then get through what it has been sent,
    /// which a failover would only have the writers send again.
    fn is_overloaded(&self, grant: &Grant, suspect: Incarnation) -> bool {
        let slot = grant.lease.replicas.iter().position(|replica| replica.incarnation == suspect);
        let registry = self.registry.read();
        slot.and_then(|slot| registry.disk_report(grant.disks[slot])).is_some_and(|report| {
            let backlog_bytes = report.append_bytes_per_second as f64 * report.append_latency.as_secs_f64();
            backlog_bytes >= self.config.overloaded_bytes as f64
        })
    }

    /// Whether a failure report ends the lease now. A hard failure always does. A timeout is rate-limited, because it
    /// may be overload, and a failover adds load.
    fn should_fail_over(&self, ReportFailure { lease, suspect, cause, .. }: &ReportFailure) -> bool {
        let (config, now) = (&self.config, runtime::now());
        let delay_max = match cause {
            // The lease can't go on after any of these.
            Cause::Gone | Cause::DiskFailed | Cause::Refused => return true,
            Cause::Silent => config.heartbeat_timeout,
            Cause::Slow => config.backoff_max / 2,
        };
        // When most servers are reported slow, the cause is load, and moving the lease gains nothing.
        let server = self.read(|catalog| catalog.server_of_incarnation(*suspect));
        let is_futile =
            *cause == Cause::Slow && server.is_some_and(|it| self.registry.read().is_indispensable(it));
        let is_young = self.lease_states.lock().get(lease).is_none_or(|state| now - state.since < delay_max);
        !(is_futile && is_young)
            && self.failover_limiter.lock().allows_timeout_failover(lease.file, delay_max, now, config)
    }

    pub async fn cannot_reach(
        self: Arc<Self>,
        CannotReach { lease }: CannotReach,
        principal: Principal,
    ) -> Result<(), Refusal> {
        if self.authorise(principal.token(), Access::File(Rights::APPEND, lease.file)).is_err() {
            return Ok(());
        }
        let primary = self.read(|catalog| {
            let grant = catalog.lease(lease).filter(|grant| grant.stage.is_open())?;
            catalog.server_of_incarnation(grant.lease.primary().incarnation)
        });
        let is_allowed = |it| {
            self.failover_limiter.lock().try_move_for_client(
                lease.file,
                it,
                principal,
                runtime::now(),
                &self.config,
            )
        };
        if !primary.is_some_and(is_allowed) {
            return Ok(());
        }
        runtime::cover("a lease moves for a client that can't reach it");
        self.end_lease(lease, Reason::ClientCannotReach, None).await
    }

    pub async fn request_failover(self: Arc<Self>, FailOver { lease }: FailOver) -> Result<(), Refusal> {
        self.end_lease(lease, Reason::Requested, None).await
    }

    async fn end_lease(
        self: &Arc<Self>,
        lease: LeaseId,
        reason: Reason,
        suspect: Option<Incarnation>,
    ) -> Result<(), Refusal> {
        self.propose_lease_end(Command::End { lease, reason, suspect }).await
    }

    /// Proposes the end or hand-over of a lease. It also succeeds if something else has ended the lease first.
    async fn propose_lease_end(self: &Arc<Self>, command: Command) -> Result<(), Refusal> {
        match self.propose(command).await {
            Ok(_) | Err(Refusal::NoLease) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// Applies the penalties that the lease's end calls for, so that the next lease avoids its cause. Returns the suspect.
    pub(super) fn apply_penalties(&self, grant: &Grant) -> Option<Incarnation> {
        let Stage::Ending { reason, suspect } = grant.stage else { return None };
        let (id, now) = (grant.lease.id, runtime::now());
        if matches!(reason, Reason::Reported(Cause::Silent | Cause::Slow) | Reason::LeaseUnacknowledged) {
            self.failover_limiter.lock().record_timeout(id.file, now, &self.config);
        }
        if matches!(
            reason,
            Reason::Reported(_) | Reason::LeaseUnacknowledged | Reason::HandOverOverdue | Reason::Damaged
        ) {
            self.penalize_servers(grant, suspect);
        }
        suspect
    }

    fn penalize_servers(&self, grant: &Grant, suspect: Option<Incarnation>) {
        let Some(granted) = self.lease_states.lock().get(&grant.lease.id).map(|state| state.since) else {
            return;
        };
        self.read(|catalog| {
            let incarnations = grant.lease.replicas.iter().map(|replica| replica.incarnation);
            let replicas =
                incarnations.filter_map(|it| Some((catalog.server_of_incarnation(it)?, Some(it) == suspect)));
            self.registry.write().penalize(&replicas.collect::<Vec<_>>(), granted, runtime::now());
        });
    }
}
