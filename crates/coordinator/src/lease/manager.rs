//! The owner of every lease's [`Lifecycle`], with one queue of timers and one of actions for them all.
//!
//! An event costs a few lookups, and a walk of one file's leases at most, however many leases the cluster has.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use protocol::{Chunk, FileId, LeaseId, Version};
use runtime::Instant;

use super::assignments::SentAssignments;
use super::failover_queue::FailoverQueue;
use super::failure_reports::FailureReports;
use super::hand_over::HandOverCause;
use super::heartbeats::{LeasesByDisk, Listing};
use super::lifecycle::Lifecycle;
use super::progress::ProgressQueue;
use super::quiet_files::QuietFiles;
use super::width_limits::WidthEnforcer;
use super::{Action, Context, Event, LeaseAction};
use crate::catalog::{Command, DiskNumber, Grant, Stage};
use crate::servers::ServerRegistry;

/// How long the leader remembers how a lease ended. A writer that has appends unanswered asks long before that. One that
/// isn't told of a fence finds out from its primary, or by a ping.
const SEAL_MEMORY: Duration = Duration::from_secs(10);

/// No lease is ended for its age while this many are changing, or one busy lease in that many. Each change holds its writers up until
/// the leader has seen it through, so a slow leader would otherwise stop ever more of them, and be slowed further by their questions.
const CHANGES_MIN: usize = 10;
const BUSY_LEASES_PER_CHANGE: usize = 100;

pub struct LeaseManager {
    leases: BTreeMap<LeaseId, Entry>,
    timers: BTreeSet<(Instant, LeaseId)>,
    /// The leases that are being handed over, or are being announced after a hand-over.
    changing: BTreeSet<LeaseId>,
    /// The leases that were sealed lately, and whether each had been fenced.
    sealed: BTreeMap<LeaseId, bool>,
    /// When each of those is forgotten, oldest first.
    sealed_until: VecDeque<(Instant, LeaseId)>,
    pub(super) by_disk: LeasesByDisk,
    pub(super) width: WidthEnforcer,
    /// The files for which a grant is being proposed, each with the version that it had then.
    granting: BTreeSet<(FileId, Version)>,
    pub(super) reports: FailureReports,
    pub(super) failovers: FailoverQueue,
    pub(super) progress: ProgressQueue,
    pub(super) sent: SentAssignments,
    pub(super) quiet_files: QuietFiles,
    sweep_at: Instant,
    /// The lease at which the next look at quotas begins, unless that is the first.
    quota_sweep_from: Option<LeaseId>,
    pub(super) actions: VecDeque<Action>,
}

/// A lease's machine, and where the manager's indices have it.
struct Entry {
    lifecycle: Lifecycle,
    disks: [DiskNumber; 3],
    timer: Option<Instant>,
    listing: Option<Listing>,
}

impl LeaseManager {
    /// Takes over the leases of earlier leaders.
    pub fn new(cx: Context) -> Self {
        let mut manager = Self {
            leases: BTreeMap::new(),
            timers: BTreeSet::new(),
            changing: BTreeSet::new(),
            sealed: BTreeMap::new(),
            sealed_until: VecDeque::new(),
            by_disk: LeasesByDisk::default(),
            width: WidthEnforcer::default(),
            granting: BTreeSet::new(),
            reports: FailureReports::default(),
            failovers: FailoverQueue::default(),
            progress: ProgressQueue::default(),
            sent: SentAssignments::default(),
            quiet_files: QuietFiles::default(),
            sweep_at: cx.now + cx.servers.tick_interval(),
            quota_sweep_from: None,
            actions: VecDeque::new(),
        };
        for grant in cx.catalog.leases() {
            manager.insert(grant, Lifecycle::inherited(cx.now), cx);
            manager.step(grant.lease.id, cx, |_, _| ());
        }
        manager
    }

    /// Follows a change to a file's leases. Changes can arrive out of order, so this goes by how the catalog is now.
    pub fn handle_file_change(&mut self, file: FileId, cx: Context) {
        for grant in cx.catalog.leases_of(file) {
            if !self.leases.contains_key(&grant.lease.id) {
                self.insert(grant, Lifecycle::granted(cx.now), cx);
            }
            self.step(grant.lease.id, cx, |_, _| ());
        }
        // One that was released stays until `handle_lease_ended`, which gives the cause of its hand-over.
        let id = |version| LeaseId { file, version: Version(version) };
        let failed_over =
            self.leases.range(id(0)..=id(u32::MAX)).filter(|(_, it)| it.lifecycle.failover().is_some());
        for id in failed_over.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.forget_if_sealed(id, cx);
        }
    }

    /// Follows the end of a lease's service, and returns why it was handed over, if this leader knows.
    /// `ended` is the grant as it was then.
    pub fn handle_lease_ended(&mut self, ended: &Grant, cx: Context) -> Option<HandOverCause> {
        let id = ended.lease.id;
        let cause = self.lifecycle(id).and_then(|lifecycle| lifecycle.hand_over_cause);
        self.handle_file_change(id.file, cx);
        self.forget_if_sealed(id, cx);
        if ended.is_closed && !ended.stage.is_open() {
            for successor in cx.catalog.leases_after(id).filter(|grant| grant.stage == Stage::HandOver) {
                self.record_cause(successor.lease.id, HandOverCause::ClosedLeaseFailed);
            }
        }
        cause
    }

    pub fn handle_event(&mut self, lease: LeaseId, event: Event, cx: Context) {
        self.step(lease, cx, |lifecycle, grant| lifecycle.handle_event(grant, event, cx));
    }

    pub fn handle_timeout(&mut self, cx: Context) {
        while let Some(&(due, lease)) = self.timers.first()
            && due <= cx.now
        {
            self.timers.pop_first();
            self.leases.get_mut(&lease).expect("a timer goes with its lease").timer = None;
            let may_rotate = self.congestion(cx.servers) < 1.0;
            self.step(lease, cx, |lifecycle, grant| lifecycle.handle_timeout(grant, may_rotate, cx));
        }
        self.advance_failovers(cx);
        self.actions.extend(self.progress.handle_timeout(cx).map(Action::RecordProgress));
        if self.sweep_at <= cx.now {
            self.sweep(cx);
        }
    }

    /// How many leases are changing, as a multiple of the number at which age ends no more.
    pub fn congestion(&self, servers: &ServerRegistry) -> f64 {
        self.changing.len() as f64
            / CHANGES_MIN.max(servers.busy_lease_count() / BUSY_LEASES_PER_CHANGE) as f64
    }

    pub fn handle_progress_recorded(&mut self, is_committed: bool, cx: Context) {
        if !is_committed {
            // A server that gets a whole list reports on all its leases again.
            self.sent = SentAssignments::default();
        }
        self.progress.handle_recorded(cx.now + cx.config.progress_interval);
    }

    /// Returns the command that hands `leases` over to `successors` new ones, and keeps its cause for the log.
    pub fn hand_over(
        &mut self,
        file: FileId,
        leases: Vec<Version>,
        successors: u32,
        cause: HandOverCause,
    ) -> Command {
        leases.iter().for_each(|&version| self.record_cause(LeaseId { file, version }, cause));
        Command::HandOver { file, leases, successors }
    }

    /// Whether to close a lease whose primary has stopped taking appends, so that its writers move before it has drained
    /// (W9). In overload they don't: waiting for the drain is what keeps them from swamping the successors too.
    pub fn handle_close(&mut self, lease: LeaseId, is_delay_short: bool, cx: Context) -> bool {
        let Some(grant) = cx.catalog.lease(lease).filter(|grant| grant.is_serving()) else { return false };
        if grant.stage == Stage::Active {
            self.record_cause(lease, HandOverCause::Exhausted);
        }
        if !is_delay_short {
            runtime::cover("a lease drains before its successors are granted");
        }
        is_delay_short
    }

    /// The first cause given for a lease stands.
    pub fn record_cause(&mut self, lease: LeaseId, cause: HandOverCause) {
        if let Some(entry) = self.leases.get_mut(&lease) {
            entry.lifecycle.hand_over_cause.get_or_insert(cause);
        }
    }

    /// Of all the writers that find a file in need of a grant at one version, only the first gets `true`, until it calls
    /// [`finish_grant`](Self::finish_grant).
    pub fn begin_grant(&mut self, file: FileId, version: Version) -> bool {
        self.granting.insert((file, version))
    }

    pub fn finish_grant(&mut self, file: FileId, version: Version) {
        self.granting.remove(&(file, version));
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn poll_timeout(&self) -> Instant {
        let timers = self.timers.first().map(|(due, _)| *due).into_iter().chain(self.progress.poll_timeout());
        timers.chain(self.failovers.poll_timeout()).fold(self.sweep_at, Instant::min)
    }

    pub fn has_actions(&self) -> bool {
        !self.actions.is_empty()
    }

    pub fn is_announced(&self, lease: LeaseId) -> bool {
        self.lifecycle(lease).is_some_and(|lifecycle| lifecycle.is_announced)
    }

    /// Whether a lease was fenced, if it is unsealed, or this leader sealed it lately.
    pub fn was_fenced(&self, lease: LeaseId) -> Option<bool> {
        let unsealed = self.lifecycle(lease).map(|lifecycle| lifecycle.failover().is_some());
        unsealed.or_else(|| self.sealed.get(&lease).copied())
    }

    /// When this leader began to fence the lease.
    pub fn fenced_at(&self, lease: LeaseId) -> Option<Instant> {
        Some(self.lifecycle(lease)?.failover()?.began)
    }

    /// What the replicas of a skipped lease have verified.
    pub fn verified_chunks(&self, lease: LeaseId) -> &[Chunk] {
        self.lifecycle(lease).and_then(Lifecycle::failover).map_or(&[], |failover| &failover.verified)
    }

    pub(super) fn lifecycle(&self, lease: LeaseId) -> Option<&Lifecycle> {
        self.leases.get(&lease).map(|entry| &entry.lifecycle)
    }

    /// Brings a lease's machine up to its stage in the catalog, gives it an `input`, and collects what it then wants.
    /// `None` if the lease is sealed, or its grant has yet to be followed.
    pub(super) fn step<T>(
        &mut self,
        id: LeaseId,
        cx: Context,
        input: impl FnOnce(&mut Lifecycle, &Grant) -> T,
    ) -> Option<T> {
        let grant = cx.catalog.lease(id)?;
        let entry = self.leases.get_mut(&id)?;
        entry.lifecycle.handle_stage(grant, cx);
        let output = input(&mut entry.lifecycle, grant);
        self.actions
            .extend(entry.lifecycle.poll_actions().into_iter().map(|action| Action::Lease(id, action)));
        if let Some(progress) = entry.lifecycle.failover().and_then(|it| it.unrecorded_progress(grant, cx)) {
            self.progress.handle_report(progress);
        }

        _ = if entry.lifecycle.is_changing(grant) {
            self.changing.insert(id)
        } else {
            self.changing.remove(&id)
        };
        let timer = entry.lifecycle.poll_timeout();
        if timer != entry.timer {
            entry.timer.inspect(|due| _ = self.timers.remove(&(*due, id)));
            self.timers.extend(timer.map(|due| (due, id)));
            entry.timer = timer;
        }
        self.by_disk.update(&mut entry.listing, grant, entry.lifecycle.is_serving(), cx);
        Some(output)
    }

    fn insert(&mut self, grant: &Grant, lifecycle: Lifecycle, cx: Context) {
        let id = grant.lease.id;
        self.width.handle_lease(grant, cx);
        self.leases.insert(id, Entry { lifecycle, disks: grant.disks, timer: None, listing: None });
    }

    fn forget_if_sealed(&mut self, id: LeaseId, cx: Context) {
        if cx.catalog.lease(id).is_some() {
            return;
        }
        let Some(entry) = self.leases.remove(&id) else { return };
        self.changing.remove(&id);
        entry.timer.inspect(|due| _ = self.timers.remove(&(*due, id)));
        entry.listing.inspect(|listing| self.by_disk.remove(listing));
        self.sealed.insert(id, entry.lifecycle.failover().is_some());
        self.sealed_until.push_back((cx.now + SEAL_MEMORY, id));
        if let Some(failover) = entry.lifecycle.failover() {
            self.check_seal_against(id, failover.writers_commit, cx);
        }
        // A seal at a chunk's edge has nothing to finalize, but may leave replicas of the chunk beyond it.
        if entry.lifecycle.failover().is_some() && cx.catalog.provisional(id).is_none() {
            self.actions.push_back(Action::Lease(id, LeaseAction::Audit(entry.disks)));
        }
        self.actions.push_back(Action::Lease(id, LeaseAction::Forgotten));
        self.finish_failover(id, cx);
    }

    fn sweep(&mut self, cx: Context) {
        self.sweep_at = cx.now + cx.servers.tick_interval();
        self.reports.prune(cx);
        self.quiet_files.prune(cx);
        while let Some((_, lease)) = self.sealed_until.pop_front_if(|(until, _)| *until <= cx.now) {
            self.sealed.remove(&lease);
        }
        self.sweep_widths(cx);
        self.sweep_quotas(cx);
    }

    /// A quiet lease reports no progress, but a new quota, a move or another file's appends can put its file over a quota.
    fn sweep_quotas(&mut self, cx: Context) {
        const LEASES_PER_SWEEP: usize = 1024;
        let from = self.quota_sweep_from.map_or(Bound::Unbounded, Bound::Included);
        let mut unswept = self.leases.range((from, Bound::Unbounded)).map(|(lease, _)| *lease);
        let swept =
            unswept.by_ref().take(LEASES_PER_SWEEP).filter(|lease| cx.catalog.lease(*lease).is_some());
        let over_quota = swept.filter(|lease| cx.catalog.check_byte_quotas(lease.file).is_err()).collect();
        self.quota_sweep_from = unswept.next();
        self.hand_over_all(over_quota, HandOverCause::OverQuota, cx);
    }
}
