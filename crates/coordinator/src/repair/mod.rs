//! The leader's work of keeping three good replicas or nine good pieces of every chunk, and no others. `docs/guide/repair.md` is the guide.
//!
//! | Task | Does |
//! |---|---|
//! | [`scan`] | Finds the chunks that need a copy, and their [`priority`] |
//! | [`manager`], [`driver`] | Decide which copy starts next, within the [`budget`], and carry it out |
//! | [`seal_driver`] | Carries out what [`crate::seal`] decides for a chunk that was just sealed, and asks the manager for its copies |
//! | [`lease_copies`] | Asks it for copies of what is left of a lease whose seal is waiting for absent servers |
//! | [`audit`], [`reconcile`] | Compare each disk with the chunk table, and add or remove holders where they differ |
//! | [`gc`] | Discards orphan and excess replicas |
//! | [`scrub`] | Has every replica read now and then |
//!
//! No promise depends on these tasks. They only propose log entries, and the catalog's `housekeeping` checks each
//! against the safety rules.
//!
//! Locks are taken in this order: the catalog, `manager`, the registry, `seals`, then any other.

mod audit;
mod backlog;
mod boot;
mod budget;
pub(crate) mod chunkserver_calls;
mod config;
#[cfg(test)]
pub(crate) mod copyset_tests;
pub mod disk_status;
mod driver;
mod gc;
mod late_disks;
mod lease_copies;
pub(crate) mod long_calls;
mod maintenance;
mod manager;
pub(crate) mod operator;
mod piece_calls;
mod piece_health;
mod plan;
mod priority;
mod rebalance;
pub(crate) mod recent_writes;
mod reconcile;
mod reconcile_pieces;
mod scan;
mod scrub;
mod seal_driver;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Refusal;
use protocol::inventory::Item;
use protocol::messages::housekeeping::{Limits, RepairTotals, ReplicationStats};
use rpc::{Identity, Pool};
use runtime::Instant;
use tokio::sync::{Notify, RwLock, oneshot, watch};

use self::audit::Audits;
use self::boot::Boot;
use self::budget::Transfer;
pub use self::chunkserver_calls::CopyError;
pub use self::config::Config;
use self::disk_status::{DiskStatusTable, LivenessClocks};
pub use self::manager::{Demand, DemandKind};
use self::manager::{DemandId, RepairManager};
pub use self::plan::{Move, NO_TARGET};
pub(crate) use self::priority::{ChunkHealth, Redundancy};
pub use self::scan::ReplicationScan;
pub(crate) use self::scan::replication_stats;
pub(crate) use self::seal_driver::{handle_sealed, hurry_seals};
use crate::catalog::{Answer, Catalog, Command, DiskNumber, Housekeeping};
use crate::recovery::strays::Strays;
use crate::recovery::unreadable_frames::UnreadableFrames;
use crate::seal::SealManager;
use crate::service::Leader;

/// After scanning the chunk table, a task pauses for this many times as long as the scan took.
pub(crate) const SCAN_PAUSE_FACTOR: u32 = 4;
/// The table of disks is reused for this many times as long as it took to make, since that keeps heartbeats waiting.
const STATUS_LIFETIME_FACTOR: u32 = 20;
const STATUS_LIFETIME_MAX: Duration = Duration::from_secs(2);

/// What repair keeps in memory for one leader epoch.
pub(crate) struct Repair {
    pub connections: Pool,
    pub unreadable_frames: Mutex<UnreadableFrames>,
    pub strays: Mutex<Strays>,
    /// With the time at which it expires.
    status_table: Mutex<Option<(Instant, Arc<DiskStatusTable>)>>,
    boot: Mutex<Boot>,
    seals: Mutex<SealManager>,
    seals_changed: Notify,
    manager: Mutex<RepairManager>,
    manager_changed: Notify,
    /// The tasks whose demands the manager has yet to grant.
    demanders: Mutex<BTreeMap<DemandId, oneshot::Sender<DiskNumber>>>,
    audits: Mutex<Audits>,
    /// The parts that jobs have just made excess, by their disks.
    pending_discards: Mutex<BTreeMap<DiskNumber, Vec<Item>>>,
    /// The disks that have yet to answer a discard which is no longer waited for, and when that was sent.
    late_discards: Mutex<BTreeMap<DiskNumber, Instant>>,
    /// Each last copy that is being made holds a clone of its target's entry.
    rescues: Mutex<BTreeMap<DiskNumber, Arc<()>>>,
    totals: Mutex<RepairTotals>,
    /// The latest scan found nothing to move, but a disk that awaits its share couldn't be offered any.
    is_rebalance_paused: AtomicBool,
    /// The servers under maintenance that the latest scan found no chunk to need.
    stoppable: Mutex<maintenance::Maintained>,
    /// An operator's change of a server's mode is never proposed while a chunk's change of form is, so one of them sees the other.
    changing_mode: RwLock<()>,
    scan_requests: watch::Sender<u64>,
    /// The latest scan's counts, with the value that `scan_requests` had when the scan began.
    replication: watch::Sender<Option<(u64, ReplicationStats)>>,
}

impl Repair {
    pub fn new(identity: Identity, limits: Limits) -> Self {
        Self {
            connections: Pool::new(identity).keeping_at_most(1000),
            unreadable_frames: Mutex::default(),
            strays: Mutex::default(),
            status_table: Mutex::default(),
            boot: Mutex::default(),
            seals: Mutex::default(),
            seals_changed: Notify::new(),
            manager: Mutex::new(RepairManager::new(limits)),
            manager_changed: Notify::new(),
            demanders: Mutex::default(),
            audits: Mutex::default(),
            pending_discards: Mutex::default(),
            late_discards: Mutex::default(),
            rescues: Mutex::default(),
            totals: Mutex::default(),
            is_rebalance_paused: AtomicBool::new(false),
            stoppable: Mutex::default(),
            changing_mode: RwLock::default(),
            scan_requests: watch::Sender::new(0),
            replication: watch::Sender::new(None),
        }
    }

    /// Has disks audited soon, to collect what a seal left out or a failed job left behind.
    pub fn request_audits(&self, disks: impl IntoIterator<Item = DiskNumber>) {
        disks.into_iter().for_each(|disk| self.audits.lock().request_audit(disk));
    }

    /// Why no chunk can be coded now, if none can.
    pub fn coding_obstacle(&self, leader: &Leader) -> Option<&'static str> {
        self.cached_disk_status(leader).1.coding_obstacle()
    }

    fn count_copy(&self, bytes: u32) {
        let mut totals = self.totals.lock();
        totals.copies += 1;
        totals.copied_bytes += u64::from(bytes);
    }

    /// The catalog and the disks' status as they are now.
    fn fresh_disk_status(&self, leader: &Leader) -> (Catalog, Arc<DiskStatusTable>) {
        let (catalog, now) = (leader.read(Catalog::clone), runtime::now());
        let rediscovery_timeout = leader.config.repair.rediscovery_timeout;
        let clocks = LivenessClocks { now, wall: runtime::wall_time(), rediscovery_timeout };
        let registry = leader.registry.read();
        let mut status_table = DiskStatusTable::new(&catalog, &registry, &clocks);
        let up_count = registry.states().filter(|(_, state)| !state.missing).count();
        let server_count = registry.states().count();
        drop(registry);
        let mut boot = self.boot.lock();
        *boot = boot.next(up_count, server_count, 2 * rediscovery_timeout, now);
        if boot.is_under_way() {
            status_table.expect_returns();
        }
        drop(boot);
        let status_table = Arc::new(status_table);
        // Whoever sees a disk up in this table must also see that its audit is pending.
        self.audits.lock().sync_with_disks(&catalog, &status_table, now);
        let expires = now + status_lifetime(now.elapsed()).max(leader.config.repair.tick_interval);
        *self.status_table.lock() = Some((expires, status_table.clone()));
        (catalog, status_table)
    }

    /// Like [`fresh_disk_status`](Self::fresh_disk_status), but the disks' status may be a tick old, or a little more in a large cluster.
    fn cached_disk_status(&self, leader: &Leader) -> (Catalog, Arc<DiskStatusTable>) {
        let recent = self.status_table.lock().clone().filter(|(expires, _)| runtime::now() < *expires);
        recent.map_or_else(
            || self.fresh_disk_status(leader),
            |(_, status_table)| (leader.read(Catalog::clone), status_table),
        )
    }

    fn try_spend(&self, leader: &Leader, transfer: &Transfer, bytes: u64) -> bool {
        let limits = leader.read(Catalog::limits);
        let (budget, now) = (&mut self.manager.lock().budget, runtime::now());
        budget.limits = limits;
        let is_allowed = budget.allows(transfer, now);
        if is_allowed {
            budget.spend(transfer, bytes, now);
        }
        is_allowed
    }

    /// Spends `bytes` once the budget allows it. Returns `false` if it hasn't within the request timeout.
    async fn wait_for_budget(&self, leader: &Leader, transfer: &Transfer, bytes: u64) -> bool {
        let config = &leader.config.repair;
        let deadline = runtime::now() + config.request_timeout;
        while !self.try_spend(leader, transfer, bytes) {
            if runtime::now() >= deadline {
                return false;
            }
            runtime::sleep(runtime::jitter(config.tick_interval / 4)).await;
        }
        true
    }
}

fn status_lifetime(making_time: Duration) -> Duration {
    (making_time * STATUS_LIFETIME_FACTOR).min(STATUS_LIFETIME_MAX)
}

/// Starts repair's tasks, which end with the leader epoch.
pub(crate) fn start(leader: &Arc<Leader>) {
    leader.spawn(seal_driver::run(leader.clone()));
    leader.spawn(lease_copies::copy_loop(leader.clone()));
    leader.spawn(scan::scan_loop(leader.clone()));
    leader.spawn(driver::job_loop(leader.clone()));
    leader.spawn(audit::audit_loop(leader.clone()));
    leader.spawn(gc::discard_loop(leader.clone()));
    leader.spawn(scrub::scrub_loop(leader.clone()));
}

/// An old catalog would drop data by rules that have since been changed, so this waits for the check of the history (S19).
pub(crate) async fn propose(leader: &Arc<Leader>, command: Housekeeping) -> Result<Answer, Refusal> {
    leader.await_checked_history().await?;
    leader.propose(Command::Housekeeping(command)).await
}
