//! Requests to end a lease, from its replicas and its clients, and which of them are acted on.
//!
//! A fault that is certain ends the lease at once. A brief silence, or a client's word, takes a second witness.

use std::time::Duration;

use protocol::level::{Added, Feature};
use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{Cause, ReportFailure};
use protocol::messages::layout::TaggedCommit;
use protocol::{FileId, Incarnation, LeaseId, Principal, Refusal};
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::hand_over::HandOverCause;
use super::{Context, LeaseManager};
use crate::catalog::{Command, ServerNumber, Stage};

/// For how long new leases avoid a primary that a client couldn't reach.
const UNREACHABLE_MEMORY: std::time::Duration = std::time::Duration::from_secs(600);

const UNREACHABLE_PRIMARIES_MAX: usize = 32;
/// A principal may move this many leases at once, as when its machines lose a rack, and then one in each interval.
const MOVE_BURST: u32 = 100;
const MOVE_INTERVAL: Duration = Duration::from_millis(500);
/// While the budget for moves is spent, a lease with this many clients moves only for reports that go on. They have to for
/// a second times the price of a move, but no longer than that. A starved client reports primaries that serve all the others.
const CROWD_CLIENTS: u32 = 32;
const COMPLAINT_TIME_MAX: Duration = Duration::from_secs(10);

/// What is remembered of recent reports.
#[derive(Default)]
pub struct FailureReports {
    late: FxHashMap<Incarnation, LateServer>,
    /// The servers that each file's clients couldn't reach as primaries, oldest first, and when the last was reported.
    unreachable_primaries: FxHashMap<FileId, (Vec<ServerNumber>, Instant)>,
    /// A token bucket for each principal that has moved leases, as the time at which it is full again.
    moves_refilled_at: FxHashMap<Principal, Instant>,
}

struct LateServer {
    first_reporter: Incarnation,
    reported_at: Instant,
    has_second_witness: bool,
}

impl LeaseManager {
    /// Returns the command that a replica's report calls for, if any.
    pub fn handle_failure_report(
        &mut self,
        report: &ReportFailure,
        cx: Context,
    ) -> Result<Option<Command>, Refusal> {
        let Some(grant) = cx.catalog.lease(report.lease).filter(|grant| grant.stage.is_open()) else {
            return Ok(None);
        };
        let is_named = |incarnation| grant.lease.replicas.iter().any(|it| it.incarnation == incarnation);
        if !is_named(report.reporter) || !is_named(report.suspect) {
            return Err(Refusal::Invalid(format!("lease {} doesn't name that server", report.lease)));
        }
        // A server can hear of a lease before the manager does.
        let granted = self.lifecycle(report.lease).map_or(cx.now, |lifecycle| lifecycle.since);
        let backoff_end = cx.server_state(report.suspect).and_then(|it| it.backoff_end(granted, cx.config));
        let reason = Reason::Reported(report.cause);
        match (report.cause, backoff_end) {
            // Brief freezes come back to the same machine, and it has returned from one already.
            (Cause::Late, Some(_)) => Ok(None),
            (Cause::Late, None) => {
                if self.reports.is_second_witness(report, cx.now) {
                    self.end_leases_on(report.suspect, reason, cx);
                }
                Ok(None)
            }
            // The lease was placed on a server that was backing off, so the next would have nowhere better to go.
            (Cause::Silent | Cause::DiskSilent, Some(backoff_end)) if cx.now < backoff_end => {
                runtime::cover("a failure report is turned down by back-off");
                Err(Refusal::Unavailable("moving the lease now would only add to the load".to_owned()))
            }
            _ => Ok(Some(Command::End { lease: report.lease, reason, suspect: Some(report.suspect) })),
        }
    }

    /// Takes a commit mark from a writer, if this lease's primary gave it out.
    pub fn handle_writers_commit(
        &mut self,
        lease: LeaseId,
        TaggedCommit { mark, tag }: TaggedCommit,
        cx: Context,
    ) {
        let unsealed = cx.catalog.lease(lease).map(|grant| grant.lease.primary().incarnation);
        let provisional = || *cx.catalog.provisional(lease)?.primary;
        let Some(primary) = unsealed.or_else(provisional).or_else(|| *cx.catalog.seal_end(lease)?.primary)
        else {
            return;
        };
        if cx.catalog.frame_key().is_some_and(|key| key.commit_tag(lease, primary, mark) == tag) {
            self.step(lease, cx, |lifecycle, _| lifecycle.handle_writers_commit(mark));
            self.check_seal_against(lease, mark, cx);
            // With three servers in service the seal is soon final, and a crowd's entries would only delay that.
            if cx.servers.can_place().is_err() && cx.catalog.can_raise_commit(lease, mark) {
                runtime::cover("a writer's commit mark lets readers have more of a seal");
                let raise = crate::catalog::Housekeeping::RaiseCommit(Added, lease, mark);
                self.actions.push_back(super::Action::Propose(Command::Housekeeping(raise)));
            }
        }
    }

    /// Records a genuine commit mark that has come too late to bind its seal.
    pub(super) fn check_seal_against(&mut self, lease: LeaseId, mark: protocol::Offset, cx: Context) {
        if cx.catalog.has(Feature::ShortSeals) && cx.catalog.proves_new_loss(lease, mark) {
            runtime::cover("a writer proves that a seal is short");
            self.actions.push_back(super::Action::Propose(Command::NoteShortSeal(Added, lease, mark)));
        }
    }

    /// Returns the command that moves a lease whose primary a client can't reach. That is a hand-over, since the fault
    /// may be the client's, unless the primary was asked for one and hasn't been heard from by the leader either.
    pub fn handle_cannot_reach(
        &mut self,
        lease: LeaseId,
        principal: Principal,
        cx: Context,
    ) -> Option<Command> {
        // A closed lease's writers have somewhere to go already, and a fence would only have the others resend.
        let grant = cx
            .catalog
            .lease(lease)
            .filter(|grant| grant.is_serving() && !self.failovers.has_failed(lease))?;
        let primary = cx.catalog.server_of_incarnation(grant.lease.primary().incarnation)?;
        let lifecycle = self.lifecycle(lease)?;
        if let Some(reported_at) = lifecycle.unreachable_at {
            // Hundreds of appenders may report one lease at once, and that counts as one move.
            if cx.now < reported_at + cx.config.notify_timeout + cx.servers.lateness_allowance(cx.now) {
                return None;
            }
            if grant.stage != Stage::Active {
                let is_silent =
                    !lifecycle.is_draining && cx.servers.state_of(primary)?.last_heard < Some(reported_at);
                let suspect = Some(grant.lease.primary().incarnation);
                return is_silent.then_some(Command::End {
                    lease,
                    reason: Reason::ClientCannotReach,
                    suspect,
                });
            }
        }
        if self.spares_crowd(lease, cx) || !self.reports.try_move(lease.file, primary, principal, cx.now) {
            return None;
        }
        runtime::cover("a lease moves for a client that can't reach it");
        self.step(lease, cx, |lifecycle, _| lifecycle.unreachable_at = Some(cx.now));
        self.record_cause(lease, HandOverCause::ClientCannotReach);
        (grant.stage == Stage::Active).then(|| Command::hand_over(lease))
    }

    /// Notes a client's report, and returns whether the lease is to stay for now, for the sake of its other clients.
    fn spares_crowd(&mut self, lease: LeaseId, cx: Context) -> bool {
        let clients = cx.servers.lease_rate(lease).map_or(0, |it| it.senders().clients);
        if clients < CROWD_CLIENTS || cx.servers.can_afford_moves() {
            return false;
        }
        let first = self.step(lease, cx, |lifecycle, _| {
            let ongoing = lifecycle.complaints.filter(|(_, last)| cx.now - *last < COMPLAINT_TIME_MAX);
            lifecycle.complaints.insert((ongoing.map_or(cx.now, |(first, _)| first), cx.now)).0
        });
        let patience = Duration::from_secs_f64(cx.servers.move_price()).min(COMPLAINT_TIME_MAX);
        first.is_some_and(|first| cx.now - first < patience)
    }

    /// The servers that the file's clients couldn't reach as primaries, oldest first.
    pub fn unreachable_primaries(&self, file: FileId) -> &[ServerNumber] {
        self.reports.unreachable_primaries.get(&file).map_or(&[], |(servers, _)| servers)
    }
}

impl FailureReports {
    /// Whether this is the first report to agree with another server's.
    fn is_second_witness(&mut self, report: &ReportFailure, now: Instant) -> bool {
        self.late.retain(|_, late| now < late.reported_at + rpc::GRACE);
        let first =
            LateServer { first_reporter: report.reporter, reported_at: now, has_second_witness: false };
        let late = self.late.entry(report.suspect).or_insert(first);
        report.reporter != late.first_reporter && !std::mem::replace(&mut late.has_second_witness, true)
    }

    /// Counts a move against the principal, and remembers the primary, unless the principal has used up its moves.
    fn try_move(&mut self, file: FileId, primary: ServerNumber, principal: Principal, now: Instant) -> bool {
        let refilled_at = self.moves_refilled_at.get(&principal).map_or(now, |at| now.max(*at));
        if refilled_at - now >= MOVE_BURST * MOVE_INTERVAL {
            return false;
        }
        self.moves_refilled_at.insert(principal, refilled_at + MOVE_INTERVAL);
        let (servers, reported_at) = self.unreachable_primaries.entry(file).or_insert((Vec::new(), now));
        servers.retain(|server| *server != primary);
        servers.drain(..servers.len().saturating_sub(UNREACHABLE_PRIMARIES_MAX - 1));
        servers.push(primary);
        *reported_at = now;
        true
    }

    /// Drops what has expired. An unreachable primary is remembered for long, or each hand-over
    /// would stall the same client again.
    pub(super) fn prune(&mut self, cx: Context) {
        self.moves_refilled_at.retain(|_, at| *at > cx.now);
        self.unreachable_primaries.retain(|_, (_, at)| cx.now < *at + UNREACHABLE_MEMORY);
    }
}
