//! One lease, from its grant to its seal.
//!
//! ```text
//! Announcing ──▶ Serving ──▶ HandingOver ──release──▶ sealed
//!      └────────────┴─────────────┴──▶ FailingOver ──seal──▶ sealed
//! ```
//!
//! Only the catalog moves a lease to `HandingOver` or `FailingOver`, whoever proposed that. A lease that is closed (W9)
//! is handing over like any other, with an earlier deadline.

use std::time::Duration;

use protocol::messages::admin::Reason;
use protocol::{Incarnation, Offset};
use runtime::Instant;

use super::announcement::{Announcement, Outcome};
use super::failover::Failover;
use super::hand_over::HandOverCause;
use super::{Call, Context, Event, LeaseAction, age};
use crate::catalog::{Command, Grant, Stage};

/// A primary that has acknowledged a hand-over has this many hand-over timeouts to drain. It reports any replica that
/// falls silent meanwhile, and a fence would only have the writers send a slow one's backlog again. But the primary
/// refuses readers while it drains.
const DRAIN_TIMEOUTS: u32 = 6;
/// A closed lease has only this many. It was closed because the cluster isn't overloaded, so its successors can take that
/// backlog, and readers can't go on to them until it is sealed.
const CLOSED_DRAIN_TIMEOUTS: u32 = 3;

const ROTATION_RETRY_DELAY: Duration = Duration::from_millis(250);

pub struct Lifecycle {
    /// When this leader granted it, or inherited it.
    pub since: Instant,
    /// All three servers have acknowledged it, so clients may be told.
    pub is_announced: bool,
    /// When a client that couldn't reach the primary had it handed over.
    pub unreachable_at: Option<Instant>,
    /// When clients first and last reported that, while the budget for moves was spent.
    pub complaints: Option<(Instant, Instant)>,
    /// Its primary has acknowledged a hand-over.
    pub is_draining: bool,
    /// The first cause that was given.
    pub hand_over_cause: Option<HandOverCause>,
    /// The highest commit mark that a writer has passed on. It counts only once the lease is failed over, since it comes
    /// without the chunks that a heartbeat has, and would have the catalog ignore that heartbeat.
    writers_commit: Offset,
    phase: Phase,
    /// What [`poll_actions`](Self::poll_actions) has yet to give out.
    actions: Vec<LeaseAction>,
}

enum Phase {
    /// It has yet to be told its stage.
    New,
    Announcing(Announcement),
    /// It is rotated at `check_at`, if it is too [old](age) by then.
    Serving {
        check_at: Instant,
    },
    /// It is failed over unless its primary releases it by the deadline.
    HandingOver {
        deadline: Instant,
    },
    /// A move to another stage is proposed until the catalog shows one.
    Proposing {
        command: Box<Command>,
        from: Stage,
        retry_at: Option<Instant>,
    },
    FailingOver(Box<Failover>),
}

impl Lifecycle {
    /// A lease that this leader has just granted. To be followed by [`handle_stage`](Self::handle_stage).
    pub fn granted(now: Instant) -> Self {
        Self {
            since: now,
            is_announced: false,
            unreachable_at: None,
            complaints: None,
            is_draining: false,
            hand_over_cause: None,
            writers_commit: Offset(0),
            phase: Phase::New,
            actions: Vec::new(),
        }
    }

    /// A lease of an earlier leader counts as announced, since each server's first heartbeat brings it all of its leases.
    /// To announce thousands of idle ones again would put the leader behind just as every server is looking for it.
    pub fn inherited(now: Instant) -> Self {
        Self { is_announced: true, ..Self::granted(now) }
    }

    /// Begins what the lease's stage in the catalog calls for, unless that is under way.
    pub fn handle_stage(&mut self, grant: &Grant, cx: Context) {
        match (&mut self.phase, grant.stage) {
            (Phase::FailingOver(failover), Stage::Skipped) => {
                failover.handle_skipped(grant, cx, &mut self.actions)
            }
            (Phase::FailingOver(_), _) => {}
            (_, Stage::Ending { .. } | Stage::Skipped) => self.fail_over(grant, cx),
            (Phase::New, _) if !self.is_announced => {
                let timeout = cx.servers.notify_timeout(&grant.disks, cx.now);
                self.phase =
                    Phase::Announcing(Announcement::start(&grant.lease, timeout, cx, &mut self.actions));
            }
            (Phase::New, _) | (Phase::Serving { .. }, Stage::HandOver) => self.serve(grant, cx),
            (Phase::Proposing { from: Stage::Active, .. }, Stage::HandOver) if self.is_announced => {
                self.serve(grant, cx);
            }
            (Phase::HandingOver { deadline }, _) => *deadline = drain_deadline(grant, cx).min(*deadline),
            _ => {}
        }
    }

    /// An event that belongs to an earlier phase is ignored.
    pub fn handle_event(&mut self, grant: &Grant, event: Event, cx: Context) {
        match (&mut self.phase, event) {
            (Phase::Announcing(announcement), Event::Notified { slot, is_acknowledged }) => {
                let outcome = announcement.handle_notified(&grant.lease, slot, is_acknowledged);
                self.finish_announcing(grant, outcome, cx);
            }
            (Phase::Announcing(announcement), Event::QuorumConfirmed) => {
                let outcome = announcement.handle_quorum_confirmed(&grant.lease, cx);
                self.finish_announcing(grant, outcome, cx);
            }
            (Phase::HandingOver { deadline }, Event::Notified { is_acknowledged: true, .. }) => {
                self.is_draining = true;
                *deadline = drain_deadline(grant, cx);
            }
            (Phase::Proposing { retry_at, .. }, Event::Refused) => {
                *retry_at = Some(cx.now + cx.config.progress_interval);
            }
            (Phase::FailingOver(failover), Event::Fenced { slot, reply }) => {
                failover.handle_fenced(grant, slot, reply, cx, &mut self.actions);
            }
            (Phase::FailingOver(failover), Event::Merged(merged)) => {
                failover.handle_merged(grant, merged, cx, &mut self.actions);
            }
            (Phase::FailingOver(failover), Event::DecisionRefused) => {
                failover.handle_decision_refused(cx.now)
            }
            _ => {}
        }
    }

    pub fn handle_writers_commit(&mut self, mark: Offset) {
        self.writers_commit = self.writers_commit.max(mark);
        if let Phase::FailingOver(failover) = &mut self.phase {
            failover.writers_commit = self.writers_commit;
        }
    }

    /// Does nothing before the time that [`poll_timeout`](Self::poll_timeout) gives.
    pub fn handle_timeout(&mut self, grant: &Grant, may_rotate: bool, cx: Context) {
        if self.poll_timeout().is_none_or(|due| cx.now < due) {
            return;
        }
        match &mut self.phase {
            Phase::New => {}
            Phase::Announcing(announcement) => announcement.handle_timeout(&mut self.actions),
            Phase::Serving { check_at } => match age::next_check(grant, self.since, cx) {
                Some(next) => *check_at = next,
                None if !may_rotate => *check_at = cx.now + age::jitter(ROTATION_RETRY_DELAY, grant.lease.id),
                None => {
                    self.hand_over_cause.get_or_insert(HandOverCause::Rotation);
                    self.propose(grant, Command::hand_over(grant.lease.id));
                }
            },
            Phase::HandingOver { .. } => {
                runtime::cover("a hand-over is overdue");
                self.propose_end(grant, Reason::HandOverOverdue, None);
            }
            Phase::Proposing { command, retry_at, .. } => {
                *retry_at = None;
                self.actions.push(LeaseAction::Propose((**command).clone()));
            }
            Phase::FailingOver(failover) => failover.handle_timeout(grant, cx, &mut self.actions),
        }
    }

    pub fn poll_actions(&mut self) -> Vec<LeaseAction> {
        std::mem::take(&mut self.actions)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match &self.phase {
            Phase::New => None,
            Phase::Announcing(announcement) => announcement.poll_timeout(),
            Phase::Serving { check_at } => Some(*check_at),
            Phase::HandingOver { deadline } => Some(*deadline),
            Phase::Proposing { retry_at, .. } => *retry_at,
            Phase::FailingOver(failover) => failover.poll_timeout(),
        }
    }

    /// Whether its servers have nothing to hear of it but its renewal.
    pub fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving { .. })
    }

    /// Whether its writers are waiting for a hand-over, or are about to.
    pub fn is_changing(&self, grant: &Grant) -> bool {
        match &self.phase {
            Phase::Announcing(_) => grant.follows_hand_over,
            Phase::HandingOver { .. } => true,
            Phase::Proposing { command, .. } => matches!(**command, Command::HandOver { .. }),
            Phase::New | Phase::Serving { .. } | Phase::FailingOver(_) => false,
        }
    }

    pub fn failover(&self) -> Option<&Failover> {
        if let Phase::FailingOver(failover) = &self.phase { Some(failover) } else { None }
    }

    /// Counts the lease against its servers, so that the next lease avoids the cause of its end.
    fn penalize(&mut self, grant: &Grant, suspect: Option<Incarnation>, cx: Context) {
        let incarnations = grant.lease.replicas.iter().map(|replica| replica.incarnation);
        let servers =
            incarnations.filter_map(|it| Some((cx.catalog.server_of_incarnation(it)?, Some(it) == suspect)));
        self.actions.push(LeaseAction::Penalize { servers: servers.collect(), granted: self.since });
    }

    fn finish_announcing(&mut self, grant: &Grant, outcome: Option<Outcome>, cx: Context) {
        match outcome {
            None => {}
            Some(Outcome::Acknowledged) => {
                self.is_announced = true;
                self.actions.extend([LeaseAction::CancelCalls, LeaseAction::Announced]);
                self.serve(grant, cx);
            }
            Some(Outcome::Failed { suspect }) => {
                runtime::cover("a server doesn't acknowledge a new lease");
                self.actions.push(LeaseAction::CancelCalls);
                self.propose_end(grant, Reason::LeaseUnacknowledged, Some(suspect));
            }
        }
    }

    /// Runs an announced lease until its rotation, or has it released if it is being handed over.
    fn serve(&mut self, grant: &Grant, cx: Context) {
        if grant.stage == Stage::HandOver {
            // If the notification fails, the primary learns of the hand-over at its next heartbeat.
            let timeout = cx.config.hand_over_timeout.max(cx.config.heartbeat_timeout);
            let addr = grant.lease.primary().addr.clone();
            self.actions.push(LeaseAction::Call(Call::Notify { slot: 0, addr, timeout }));
            self.phase = Phase::HandingOver { deadline: cx.now + cx.config.hand_over_timeout };
        } else {
            self.phase = Phase::Serving { check_at: age::first_check(grant, cx) };
        }
    }

    fn fail_over(&mut self, grant: &Grant, cx: Context) {
        self.actions.push(LeaseAction::CancelCalls);
        if grant.is_closed {
            runtime::cover("a closed lease is fenced");
        }
        if let Stage::Ending { reason, suspect } = grant.stage
            && matches!(
                reason,
                Reason::Reported(_)
                    | Reason::LeaseUnacknowledged
                    | Reason::HandOverOverdue
                    | Reason::ClientCannotReach
                    | Reason::Damaged
            )
        {
            self.penalize(grant, suspect, cx);
        }
        let failover = Failover::start(grant, self.is_announced, self.writers_commit, cx, &mut self.actions);
        self.phase = Phase::FailingOver(Box::new(failover));
    }

    fn propose_end(&mut self, grant: &Grant, reason: Reason, suspect: Option<Incarnation>) {
        self.propose(grant, Command::End { lease: grant.lease.id, reason, suspect });
    }

    fn propose(&mut self, grant: &Grant, command: Command) {
        self.actions.push(LeaseAction::Propose(command.clone()));
        self.phase = Phase::Proposing { command: Box::new(command), from: grant.stage, retry_at: None };
    }
}

fn drain_deadline(grant: &Grant, cx: Context) -> Instant {
    cx.now
        + cx.config.hand_over_timeout * if grant.is_closed { CLOSED_DRAIN_TIMEOUTS } else { DRAIN_TIMEOUTS }
}
