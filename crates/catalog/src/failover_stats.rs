//! The counts of failovers and planned lease moves, and the latest failovers, for `status`.

use std::time::Duration;

use protocol::messages::admin::{Failover, Reason};
use protocol::{Addr, LeaseId};

use super::{Catalog, Change, Stage, Uptime};

const FAILOVERS_KEPT: usize = 32;

/// A storm of failovers is told from the burst that one crash causes by those that began in this time.
pub const STORM_WINDOW: Duration = Duration::from_secs(30);
/// Failovers in this many different seconds of the window are too many for one event.
const BUSY_SECONDS_MAX: usize = 10;
/// So are more than this many for each lease that is open, or for ten leases if there are fewer.
const FAILOVERS_PER_LEASE_MAX: u64 = 3;
/// However many leases are open, and whatever the cause, an operator should hear of more than this many.
const FAILOVERS_MAX: u64 = 1000;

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

    /// The number of failovers in the [`STORM_WINDOW`], if it is too high.
    pub fn excess_failovers(&self, now: Uptime) -> Option<u64> {
        let recent = self.head.failovers_by_second.range(window_start(now)..).map(|(_, count)| *count);
        let count = recent.clone().sum();
        let count_max = FAILOVERS_MAX.min(FAILOVERS_PER_LEASE_MAX * self.lease_counts().open.max(10));
        (recent.count() >= BUSY_SECONDS_MAX || count > count_max).then_some(count)
    }

    /// Counts a lease that has just been fenced, or is about to be released, and has the leader log it.
    pub(super) fn record_lease_end(&mut self, lease: LeaseId) {
        let grant = self.leases[lease].clone();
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
        let (by_second, now) = (&mut self.head.failovers_by_second, self.head.uptime);
        *by_second.entry(now.0.as_secs()).or_default() += 1;
        by_second.retain(|second, _| *second >= window_start(now));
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

fn window_start(now: Uptime) -> u64 {
    now.0.saturating_sub(STORM_WINDOW).as_secs()
}
