//! Requests to end a lease, from its replicas and its clients, and which of them are acted on.

use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{Cause, ReportFailure};
use protocol::{LeaseId, Principal, Refusal};

use super::failover_limiter::FailoverLimiter;
use super::hand_over::HandOverCause;
use super::lifecycle::Lifecycle;
use super::{Context, LeaseManager};
use crate::catalog::{Command, DiskNumber, Grant};

impl LeaseManager {
    /// Returns the command that a replica's report calls for. `None` if the lease is no longer open.
    pub fn handle_failure_report(
        &mut self,
        report: &ReportFailure,
        cx: Context,
    ) -> Result<Option<Command>, Refusal> {
        let Some(grant) = cx.catalog.lease(report.lease).filter(|grant| grant.stage.is_open()) else {
            return Ok(None);
        };
        let slot_of = |incarnation| grant.lease.replicas.iter().position(|it| it.incarnation == incarnation);
        let (Some(_), Some(slot)) = (slot_of(report.reporter), slot_of(report.suspect)) else {
            return Err(Refusal::Invalid(format!("lease {} doesn't name that server", report.lease)));
        };
        // A server can hear of a lease before the manager does.
        if self.lifecycle(report.lease).is_none() {
            self.handle_file_change(report.lease.file, cx);
        }
        let judging = |lifecycle: &mut Lifecycle, grant: &Grant, limiter: &mut FailoverLimiter| {
            judge(report, grant, grant.disks[slot], lifecycle, limiter, cx)
        };
        self.step(report.lease, cx, judging).transpose()
    }

    /// Returns the command that moves a lease whose primary a client can't reach, if the rate limits allow.
    pub fn handle_cannot_reach(
        &mut self,
        lease: LeaseId,
        principal: Principal,
        cx: Context,
    ) -> Option<Command> {
        let grant = cx.catalog.lease(lease).filter(|grant| grant.stage.is_open())?;
        let primary = cx.catalog.server_of_incarnation(grant.lease.primary().incarnation)?;
        let lineage = self.lifecycle(lease)?.lineage;
        if !self.limiter.try_move_for_client(lineage, primary, principal, cx.now, cx.config) {
            return None;
        }
        runtime::cover("a lease moves for a client that can't reach it");
        Some(Command::End { lease, reason: Reason::ClientCannotReach, suspect: None })
    }
}

/// Whether a report about the replica on `disk` fails the lease over, hands it over, or is turned down.
fn judge(
    report: &ReportFailure,
    grant: &Grant,
    disk: DiskNumber,
    lifecycle: &mut Lifecycle,
    limiter: &mut FailoverLimiter,
    cx: Context,
) -> Result<Command, Refusal> {
    let suspect = Some(report.suspect);
    let fail_over = Command::End { lease: report.lease, reason: Reason::Reported(report.cause), suspect };
    let is_slow = report.cause == Cause::Slow;
    if is_slow && cx.servers.is_stalled_with_alternative(disk) {
        // No back-off: that is for a load which the whole cluster shares, and this is one disk's trouble.
        return Ok(fail_over);
    }
    if is_slow && lifecycle.is_overloaded {
        return Ok(Command::hand_over(report.lease));
    }
    if !should_fail_over(report, lifecycle, limiter, cx) {
        runtime::cover("a failure report is turned down by back-off");
        return Err(Refusal::Unavailable("moving the lease now would only add to the load".to_owned()));
    }
    if is_slow && is_overloaded(disk, cx) {
        runtime::cover("a lease is handed over from an overloaded disk");
        lifecycle.is_overloaded = true;
        lifecycle.hand_over_cause.get_or_insert(HandOverCause::Overloaded);
        lifecycle.penalize(grant, suspect, cx);
        limiter.record_timeout(lifecycle.lineage, cx.now, cx.config);
        return Ok(Command::hand_over(report.lease));
    }
    Ok(fail_over)
}

/// Whether a failure report ends the lease now. A hard failure always does. A timeout is rate-limited, because it may be
/// overload, and a failover adds load.
fn should_fail_over(
    report: &ReportFailure,
    lifecycle: &Lifecycle,
    limiter: &FailoverLimiter,
    cx: Context,
) -> bool {
    let delay_max = match report.cause {
        // The lease can't go on after any of these.
        Cause::Gone | Cause::DiskFailed | Cause::Refused => return true,
        Cause::Silent => cx.config.heartbeat_timeout,
        Cause::Slow => cx.config.backoff_max / 2,
    };
    // When most servers are reported slow, the cause is load, and moving the lease gains nothing.
    let server = cx.catalog.server_of_incarnation(report.suspect);
    let is_futile = report.cause == Cause::Slow && server.is_some_and(|it| cx.servers.is_indispensable(it));
    let is_young = cx.now - lifecycle.since < delay_max;
    !(is_futile && is_young)
        && limiter.allows_timeout_failover(lifecycle.lineage, delay_max, cx.now, cx.config)
}

/// Whether a replica is behind because of all that it is syncing. It will then get through what it has been sent, which a
/// failover would only have the writers send again.
fn is_overloaded(disk: DiskNumber, cx: Context) -> bool {
    cx.servers.disk_report(disk).is_some_and(|report| {
        let backlog_bytes = report.append_bytes_per_second as f64 * report.append_latency.as_secs_f64();
        backlog_bytes >= cx.config.overloaded_bytes as f64
    })
}
