//! What a server's heartbeat, or the lack of one, means for its leases. A healthy disk's leases aren't looked at.

use std::collections::BTreeSet;

use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat};
use protocol::{DiskId, FileId, Incarnation, LeaseId, LogPosition, Version};

use super::hand_over::HandOverCause;
use super::{Action, Context, LeaseManager};
use crate::catalog::{AssignmentChanges, Command, Grant, Server, ServerNumber, Stage};

/// What a heartbeat has to do about a lease on a healthy disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Attention {
    None,
    /// Hand it over, once a new lease would be in more than one rack.
    OneRack,
    /// Answer at once, since the lease is being announced or ended.
    Changing,
}

/// A disk, as run by one process.
type Replica = (Incarnation, DiskId);

#[derive(Default)]
pub struct LeasesByDisk(BTreeSet<(Replica, Attention, LeaseId)>);

/// Where [`LeasesByDisk`] has a lease.
#[derive(Clone, Copy)]
pub struct Listing {
    lease: LeaseId,
    replicas: [Replica; 3],
    attention: Attention,
}

impl LeasesByDisk {
    pub fn update(&mut self, listed: &mut Option<Listing>, grant: &Grant, is_serving: bool, cx: Context) {
        if listed.is_some_and(|listing| is_serving == (listing.attention != Attention::Changing)) {
            return;
        }
        listed.inspect(|listing| self.remove(listing));
        let attention = match (is_serving, cx.catalog.rack_count(grant)) {
            (false, _) => Attention::Changing,
            (true, 1) => Attention::OneRack,
            (true, _) => Attention::None,
        };
        let replicas = grant.lease.replicas.each_ref().map(|replica| (replica.incarnation, replica.disk));
        self.0.extend(replicas.map(|replica| (replica, attention, grant.lease.id)));
        *listed = Some(Listing { lease: grant.lease.id, replicas, attention });
    }

    pub fn remove(&mut self, listing: &Listing) {
        for replica in listing.replicas {
            self.0.remove(&(replica, listing.attention, listing.lease));
        }
    }

    fn with(&self, replica: Replica, attention: Attention) -> impl Iterator<Item = LeaseId> {
        let from = self.0.range((replica, attention, LeaseId { file: FileId(0), version: Version(0) })..);
        from.take_while(move |it| (it.0, it.1) == (replica, attention)).map(|(.., lease)| *lease)
    }

    fn all(&self, replica: Replica) -> impl Iterator<Item = LeaseId> {
        let kinds = [Attention::None, Attention::OneRack, Attention::Changing];
        kinds.into_iter().flat_map(move |attention| self.with(replica, attention))
    }
}

impl LeaseManager {
    /// Whether the reply can wait for a shared quorum round, because no lease is waiting for this server to hear of it.
    pub fn is_routine(&self, heartbeat: &Heartbeat) -> bool {
        let is_steady = |report: &DiskReport| {
            self.by_disk.with((heartbeat.incarnation, report.disk), Attention::Changing).next().is_none()
        };
        !heartbeat.leaving && heartbeat.disks.iter().all(is_steady)
    }

    /// Returns what the reply is to say of the server's leases, and the log position that this is since, if any.
    pub fn handle_heartbeat(
        &mut self,
        server: ServerNumber,
        heartbeat: &Heartbeat,
        cx: Context,
    ) -> (Option<LogPosition>, AssignmentChanges) {
        for report in &heartbeat.disks {
            self.handle_disk_report(heartbeat.incarnation, report, cx);
        }
        for progress in &heartbeat.progress {
            if let Some(grant) = cx.catalog.lease(progress.lease)
                && grant.lease.primary().incarnation == heartbeat.incarnation
                && progress.stage() > (grant.commit, !grant.has_open_window())
            {
                self.progress.handle_report(progress.clone());
                if cx.catalog.check_byte_quotas(progress.lease.file).is_err() {
                    self.hand_over_all([progress.lease].into(), HandOverCause::OverQuota, cx);
                }
            }
        }
        self.width.handle_reports(&heartbeat.leases);
        let (since, mut changes) = self.sent.next_reply(server, heartbeat, cx.catalog);
        changes.new_or_changed.iter_mut().for_each(|assignment| self.quiet_files.mark(assignment, cx));
        (since, changes)
    }

    /// Its peers usually report a server long before this, unless it is cut off from the coordinator alone, or all three
    /// are gone.
    pub fn handle_missing_server(&mut self, server: ServerNumber, cx: Context) {
        self.sent.forget(server);
        let Some(&Server { incarnation, ref addr, .. }) = cx.catalog.server(server).map(AsRef::as_ref) else {
            return;
        };
        tracing::warn!(server = %addr, "a server has missed its heartbeats");
        self.end_leases_on(incarnation, Reason::MissedHeartbeats, cx);
    }

    pub(super) fn end_leases_on(&mut self, suspect: Incarnation, reason: Reason, cx: Context) {
        self.end_all(
            cx.catalog.leases_on(suspect).map(|grant| grant.lease.id).collect(),
            reason,
            suspect,
            cx,
        );
    }

    fn handle_disk_report(&mut self, incarnation: Incarnation, report: &DiskReport, cx: Context) {
        let replica = (incarnation, report.disk);
        let failure = match report.health {
            DiskHealth::Failed => Some(Reason::DiskFailed),
            DiskHealth::Full => Some(Reason::DiskFull),
            DiskHealth::Healthy => None,
        };
        if let Some(reason) = failure {
            return self.end_all(self.by_disk.all(replica).collect(), reason, incarnation, cx);
        }
        let is_written_here = |grant: &Grant, index| {
            index >= grant.lease.unrecorded
                && grant.lease.replicas.iter().any(|slot| (slot.incarnation, slot.disk) == replica)
        };
        let damaged = report.damaged.iter().filter(|handle| {
            cx.catalog.lease(handle.lease).is_some_and(|grant| is_written_here(grant, handle.index))
        });
        let damaged: BTreeSet<_> = damaged.map(|handle| handle.lease).collect();

        if cx.catalog.disk_number(report.disk).is_some_and(|disk| cx.servers.should_vacate(disk)) {
            self.queue_hand_overs(self.by_disk.all(replica).filter(|it| !damaged.contains(it)).collect(), cx);
        } else if cx.servers.can_spread() {
            let in_one_rack: BTreeSet<_> = self.by_disk.with(replica, Attention::OneRack).collect();
            self.hand_over_all(&in_one_rack - &damaged, HandOverCause::OneRack, cx);
        }
        self.end_all(damaged, Reason::Damaged, incarnation, cx);
    }

    fn end_all(&mut self, leases: BTreeSet<LeaseId>, reason: Reason, suspect: Incarnation, cx: Context) {
        for lease in leases {
            if cx.catalog.lease(lease).is_some_and(|grant| grant.stage.is_open()) {
                let end =
                    self.queue_failover(lease, Command::End { lease, reason, suspect: Some(suspect) }, cx);
                self.actions.extend(end.map(Action::Propose));
            }
        }
    }

    pub(super) fn hand_over_all(&mut self, leases: BTreeSet<LeaseId>, cause: HandOverCause, cx: Context) {
        for lease in leases {
            if cx.catalog.lease(lease).is_some_and(|grant| grant.stage == Stage::Active) {
                self.record_cause(lease, cause);
                self.actions.push_back(Action::Propose(Command::hand_over(lease)));
            }
        }
    }
}
