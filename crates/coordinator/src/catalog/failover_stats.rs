//! The counts of failovers and planned lease moves, and the latest failovers, for `status`.

use protocol::messages::admin::{Failover, Reason};
use protocol::{Addr, LeaseId};

use super::{Catalog, Change, Stage};

const FAILOVERS_KEPT: usize = 32;

impl Catalog {
    pub fn failover_count(&self) -> u64 {
        self.head.failover_count
    }

    /// How many leases have ended, for any reason.
    pub fn lease_move_count(&self) -> u64 {
        self.head.failover_count + self.planned_move_count
    }

    /// The latest few, newest first.
    pub fn failovers(&self) -> impl Iterator<Item = &Failover> {
        self.head.failovers.iter()
    }

    /// Counts a lease that has just been fenced, or is about to be released, and has the leader log it.
    pub(super) fn record_lease_end(&mut self, lease: LeaseId) {
        let grant = self.leases[&lease].clone();
        match grant.stage {
            Stage::Ending { reason, .. } if reason != Reason::Removed => {
                self.record_failover(lease, reason, grant.suspect().map(|replica| replica.addr.clone()));
            }
            _ => self.planned_move_count += 1,
        }
        self.changes.push(Change::LeaseEnded(grant));
    }

    fn record_failover(&mut self, lease: LeaseId, reason: Reason, suspect: Option<Addr>) {
        let (path, at) = (self.path_of(lease.file), self.now());
        self.head.failover_count += 1;
        self.head.failovers.truncate(FAILOVERS_KEPT - 1);
        self.head.failovers.push_front(Failover { lease, path, at, reason, suspect, sealed_after: None });
    }

    pub(super) fn record_seal(&mut self, lease: LeaseId) {
        let now = self.now();
        if let Some(failover) = self.head.failovers.iter_mut().find(|failover| failover.lease == lease) {
            failover.sealed_after = Some(now.duration_since(failover.at).unwrap_or_default());
        }
    }
}
