//! Requests to end a lease, from its replicas and its clients, how much patience each gets, and who is blamed.
//!
//! A false alarm costs only a short chunk, but it adds to the load that caused it. So a file whose leases keep
//! ending for lateness waits longer each time. Whoever is turned down asks again if the trouble lasts.

use std::sync::Arc;
use std::time::Duration;

use protocol::messages::admin::{FailOver, Reason};
use protocol::messages::heartbeat::{Cause, ReportFailure};
use protocol::messages::layout::CannotReach;
use protocol::{Access, FileId, Incarnation, LeaseId, Principal, Refusal, Rights};
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::{HandOverCause, Leader};
use crate::Config;
use crate::catalog::{Command, Grant, ServerNumber, Stage};
use crate::failure_streak::FailureStreak;

const LATENESS_FORGIVEN: u32 = 2;
const MOVES_FORGIVEN: u32 = 3;
const MOST_SHUNNED: usize = 32;
/// A principal may move this many leases at once, as when its machines lose a rack, and then one in each interval.
const MOVE_BURST: u32 = 100;
const MOVE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Complaints {
    by_file: FxHashMap<FileId, History>,
    /// A token bucket for each principal that has moved leases, as the time at which it is full again.
    moves_refilled_at: FxHashMap<Principal, Instant>,
}

#[derive(Default)]
struct History {
    lateness: FailureStreak,
    /// Leases ended because a client couldn't reach the primary.
    moves: FailureStreak,
    /// Those primaries, oldest first.
    shunned: Vec<ServerNumber>,
}

impl Complaints {
    pub fn shunned(&self, file: FileId) -> &[ServerNumber] {
        self.by_file.get(&file).map_or(&[], |history| &history.shunned)
    }

    pub fn note_lateness(&mut self, file: FileId, now: Instant, config: &Config) {
        self.by_file.entry(file).or_default().lateness.strike(now, config);
    }

    pub fn notify_timeout(&self, file: FileId, now: Instant, config: &Config) -> Duration {
        let strikes = self.by_file.get(&file).map_or(0, |history| history.lateness.strikes(now, config));
        runtime::Backoff::new(config.notify_timeout, config.notify_timeout * 8)
            .delay(strikes.saturating_sub(1))
    }

    /// Whether the file's back-off is over, or has lasted for `at_most`.
    fn heeds_lateness(&self, file: FileId, at_most: Duration, now: Instant, config: &Config) -> bool {
        let Some(History { lateness, .. }) = self.by_file.get(&file) else { return true };
        lateness.has_waited(lateness.wait(LATENESS_FORGIVEN, config).min(at_most), now)
    }

    /// Notes that a client can't reach `primary`, unless the file or the principal has moved leases too often lately.
    fn heeds_client(
        &mut self,
        file: FileId,
        primary: ServerNumber,
        principal: Principal,
        now: Instant,
        config: &Config,
    ) -> bool {
        let refilled_at = self.moves_refilled_at.get(&principal).map_or(now, |at| now.max(*at));
        if refilled_at - now >= MOVE_BURST * MOVE_INTERVAL {
            return false;
        }
        let History { moves, shunned, .. } = self.by_file.entry(file).or_default();
        // Hundreds of appenders may complain of one lease at once, and that is one complaint.
        let wait = moves.wait(MOVES_FORGIVEN, config).clamp(config.backoff_min / 2, config.backoff_min * 8);
        if !moves.has_waited(wait, now) {
            return false;
        }
        self.moves_refilled_at.insert(principal, refilled_at + MOVE_INTERVAL);
        moves.strike(now, config);
        shunned.retain(|server| *server != primary);
        shunned.drain(..shunned.len().saturating_sub(MOST_SHUNNED - 1));
        shunned.push(primary);
        true
    }

    /// A shunned primary is remembered for many tenures, or each hand-over would stall the same client again.
    pub fn forget_old(&mut self, now: Instant, config: &Config) {
        self.moves_refilled_at.retain(|_, at| *at > now);
        self.by_file.retain(|_, history| {
            history.lateness.strikes(now, config) > 0
                || !history.moves.has_waited(10 * config.rotation_interval, now)
        });
    }
}

impl Leader {
    pub async fn report_failure(self: Arc<Self>, report_failure: ReportFailure) -> Result<(), Refusal> {
        let Some(grant) = self.grant_of(report_failure.lease).filter(|grant| grant.stage.is_open()) else {
            return self.confirm().await;
        };
        let has_replica =
            |incarnation| grant.lease.replicas.iter().any(|replica| replica.incarnation == incarnation);
        if !has_replica(report_failure.reporter) || !has_replica(report_failure.suspect) {
            return Err(Refusal::Invalid(format!("lease {} doesn't name that server", report_failure.lease)));
        }
        let is_slow = report_failure.cause == Cause::Slow;
        let suspect =
            grant.lease.replicas.iter().position(|replica| replica.incarnation == report_failure.suspect);
        if is_slow
            && suspect.is_some_and(|replica| self.registry.read().is_stalled_with_spare(grant.disks[replica]))
        {
            // Waiting is for a load that the whole cluster shares, and this is one disk's trouble.
            return self
                .end(
                    report_failure.lease,
                    Reason::Reported(report_failure.cause),
                    Some(report_failure.suspect),
                )
                .await;
        }
        if is_slow && self.wards.lock().get(&report_failure.lease).is_some_and(|ward| ward.swamped) {
            return self.move_on(self.hand_over(report_failure.lease, HandOverCause::Overloaded)).await;
        }
        if !self.heeds(&report_failure) {
            runtime::cover("a suspicion is met with patience");
            return Err(Refusal::Unavailable("moving the lease now would only add to the load".to_owned()));
        }
        if is_slow && self.is_swamped(&grant, report_failure.suspect) {
            runtime::cover("a lease is handed over from a swamped disk");
            self.wards.lock().entry(report_failure.lease).and_modify(|ward| ward.swamped = true);
            self.complaints.lock().note_lateness(report_failure.lease.file, runtime::now(), &self.config);
            self.blame(&grant, Some(report_failure.suspect));
            return self.move_on(self.hand_over(report_failure.lease, HandOverCause::Overloaded)).await;
        }
        self.end(report_failure.lease, Reason::Reported(report_failure.cause), Some(report_failure.suspect))
            .await
    }

    /// Whether a replica is behind because of all that it is syncing. It will then get through what it has been sent,
    /// which a failover would only have the writers send again.
    fn is_swamped(&self, grant: &Grant, suspect: Incarnation) -> bool {
        let replica = grant.lease.replicas.iter().position(|replica| replica.incarnation == suspect);
        let registry = self.registry.read();
        replica.and_then(|replica| registry.disk_report(grant.disks[replica])).is_some_and(|report| {
            let backlog_bytes = report.append_bytes_per_second as f64 * report.append_latency.as_secs_f64();
            backlog_bytes >= self.config.overloaded_bytes as f64
        })
    }

    fn heeds(&self, ReportFailure { lease, suspect, cause, .. }: &ReportFailure) -> bool {
        let (config, now) = (&self.config, runtime::now());
        let at_most = match cause {
            // The lease can't go on after any of these.
            Cause::Gone | Cause::DiskFailed | Cause::Refused => return true,
            Cause::Silent => config.heartbeat_timeout,
            Cause::Slow => config.backoff_max / 2,
        };
        // When most servers are called slow it is the load, and a lease is as well off where it is.
        let server = self.read(|catalog| catalog.server_run_by(*suspect));
        let futile = *cause == Cause::Slow && server.is_some_and(|it| self.registry.read().cannot_spare(it));
        let young = self.wards.lock().get(lease).is_none_or(|ward| now - ward.since < at_most);
        !(futile && young) && self.complaints.lock().heeds_lateness(lease.file, at_most, now, config)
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
            catalog.server_run_by(grant.lease.primary().incarnation)
        });
        let heeded =
            |it| self.complaints.lock().heeds_client(lease.file, it, principal, runtime::now(), &self.config);
        if !primary.is_some_and(heeded) {
            return Ok(());
        }
        runtime::cover("a lease moves for a client that can't reach it");
        self.end(lease, Reason::ClientCannotReach, None).await
    }

    pub async fn request_failover(self: Arc<Self>, FailOver { lease }: FailOver) -> Result<(), Refusal> {
        self.end(lease, Reason::Requested, None).await
    }

    async fn end(
        self: &Arc<Self>,
        lease: LeaseId,
        reason: Reason,
        suspect: Option<Incarnation>,
    ) -> Result<(), Refusal> {
        self.move_on(Command::End { lease, reason, suspect }).await
    }

    /// It is just as well if somebody else has moved the lease on first.
    async fn move_on(self: &Arc<Self>, command: Command) -> Result<(), Refusal> {
        match self.propose(command).await {
            Ok(_) | Err(Refusal::NoLease) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// Keeps the next lease away from what ended this one. Gives the accused.
    pub(super) fn apportion_blame(&self, grant: &Grant) -> Option<Incarnation> {
        let Stage::Ending { reason, suspect } = grant.stage else { return None };
        let (id, now) = (grant.lease.id, runtime::now());
        if matches!(reason, Reason::Reported(Cause::Silent | Cause::Slow) | Reason::LeaseUnacknowledged) {
            self.complaints.lock().note_lateness(id.file, now, &self.config);
        }
        if matches!(
            reason,
            Reason::Reported(_) | Reason::LeaseUnacknowledged | Reason::HandOverOverdue | Reason::Damaged
        ) {
            self.blame(grant, suspect);
        }
        suspect
    }

    fn blame(&self, grant: &Grant, suspect: Option<Incarnation>) {
        let Some(granted) = self.wards.lock().get(&grant.lease.id).map(|ward| ward.since) else { return };
        self.read(|catalog| {
            let incarnations = grant.lease.replicas.iter().map(|replica| replica.incarnation);
            let replicas =
                incarnations.filter_map(|it| Some((catalog.server_run_by(it)?, Some(it) == suspect)));
            self.registry.write().penalize(&replicas.collect::<Vec<_>>(), granted, runtime::now());
        });
    }
}
