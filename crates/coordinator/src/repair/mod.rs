//! The leader's work of keeping three good replicas of every chunk, and no others. `docs/guide/repair.md` is the guide.
//!
//! | Task | Does |
//! |---|---|
//! | [`mend`] | Brings a chunk that was just sealed to three holders, at once |
//! | [`survey`], [`dispatch`] | Find the chunks in [`need`], and copy them within the [`budget`] |
//! | [`yielding`] | Cuts that budget while appends are slowed |
//! | [`audit`], [`reconcile`] | Compare each disk with the table, and adopt, strike off or collect what differs |
//! | [`scrub`] | Has every replica read now and then |
//! | [`expiry`] | Applies retention, and empties the trash |
//!
//! None of this is trusted with a promise. It only proposes, and the catalog's `housekeeping` checks the rules.
//!
//! Locks are taken in this order: the catalog, `work`, `budget`, the registry, then any other.

mod audit;
mod budget;
mod config;
mod dispatch;
mod errands;
mod expiry;
pub mod fleet;
mod mend;
mod need;
pub(crate) mod operator;
mod plan;
mod reconcile;
mod scrub;
mod survey;
#[cfg(test)]
mod tests;
mod yielding;

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::housekeeping::{Limits, ReplicationStats, Totals};
use protocol::{Refusal, TokenId};
use rpc::{Identity, Pool, Turns};
use runtime::Instant;
use tokio::sync::{Notify, watch};

use self::audit::Audits;
use self::budget::{Budget, Flow};
pub use self::config::Config;
use self::dispatch::Work;
use self::fleet::{Clocks, Fleet};
use self::mend::Mending;
pub use self::survey::Survey;
pub(crate) use self::survey::replication;
use crate::catalog::{Answer, Catalog, Command, Housekeeping};
use crate::service::Leader;

/// A task that scans the table rests this many times as long afterwards.
const REST_FACTOR: u32 = 4;

/// What repair keeps in memory for one leader epoch.
pub(crate) struct Repair {
    pub orders: Pool,
    fleet: Mutex<Option<(Instant, Arc<Fleet>)>>,
    mending: Mutex<Mending>,
    work: Mutex<Work>,
    work_changed: Notify,
    budget: Mutex<Budget>,
    audits: Mutex<Audits>,
    totals: Mutex<Totals>,
    /// For walks of the catalog that clients ask for. Each takes a thread, and a dry run copies part of the chunk table.
    scan_turns: Turns<Option<TokenId>>,
    censuses_asked: watch::Sender<u64>,
    /// The latest, and how many had been asked for when it began.
    replication: watch::Sender<Option<(u64, ReplicationStats)>>,
}

impl Repair {
    pub fn new(identity: Identity, limits: Limits, config: &Config) -> Self {
        Self {
            orders: Pool::new(identity),
            fleet: Mutex::default(),
            mending: Mutex::default(),
            work: Mutex::default(),
            work_changed: Notify::new(),
            budget: Mutex::new(Budget::new(limits, config, runtime::now())),
            audits: Mutex::default(),
            totals: Mutex::default(),
            scan_turns: Turns::default(),
            censuses_asked: watch::Sender::new(0),
            replication: watch::Sender::new(None),
        }
    }

    /// The catalog and the fleet as they are now.
    fn look(&self, leader: &Leader) -> (Catalog, Arc<Fleet>) {
        let (catalog, now) = (leader.read(Catalog::clone), runtime::now());
        let rediscovery_timeout = leader.config.repair.rediscovery_timeout;
        let clocks = Clocks { now, wall: runtime::wall_time(), rediscovery_timeout };
        let fleet = Arc::new(Fleet::new(&catalog, &leader.registry.read(), &clocks));
        *self.fleet.lock() = Some((now, fleet.clone()));
        self.audits.lock().follow(&catalog, &fleet);
        (catalog, fleet)
    }

    /// Like [`look`](Self::look), but the fleet may be a tick old.
    fn glance(&self, leader: &Leader) -> (Catalog, Arc<Fleet>) {
        let recent = self.fleet.lock().clone().filter(|(made, _)| made.elapsed() < leader.config.repair.tick);
        recent.map_or_else(|| self.look(leader), |(_, fleet)| (leader.read(Catalog::clone), fleet))
    }

    fn try_spend(&self, flow: &Flow, bytes: u64) -> bool {
        let (mut budget, now) = (self.budget.lock(), runtime::now());
        let is_allowed = budget.allows(flow, now);
        if is_allowed {
            budget.spend(flow, bytes, now);
        }
        is_allowed
    }

    /// `false` if the budget doesn't allow it for a long while.
    async fn wait_for_budget(&self, leader: &Leader, flow: &Flow, bytes: u64) -> bool {
        let config = &leader.config.repair;
        let deadline = runtime::now() + config.order_timeout;
        while !self.try_spend(flow, bytes) {
            if runtime::now() >= deadline {
                return false;
            }
            runtime::sleep(runtime::jitter(config.tick / 4)).await;
        }
        true
    }
}

/// Starts the tasks, which end with the leader's leader epoch.
pub(crate) fn start(leader: &Arc<Leader>) {
    leader.spawn(mend::keep_mending(leader.clone()));
    leader.spawn(survey::keep_surveying(leader.clone()));
    leader.spawn(dispatch::keep_dispatching(leader.clone()));
    leader.spawn(yielding::keep_yielding(leader.clone()));
    leader.spawn(audit::keep_auditing(leader.clone()));
    leader.spawn(scrub::keep_scrubbing(leader.clone()));
    leader.spawn(expiry::keep_expiring(leader.clone()));
}

async fn propose(leader: &Arc<Leader>, command: Housekeeping) -> Result<Answer, Refusal> {
    leader.propose(Command::Housekeeping(command)).await
}
