//! A budget on the share of all appends that meet a new lease because the leader chose to move one.
//!
//! It is a price and not a quota, so churn stops itself and can never use up what a flight from a sick disk needs. Its
//! unit is what it costs to empty two average disks, and the price doubles with each unit that has been spent.

use std::time::Duration;

use protocol::LeaseId;

use super::ServerRegistry;

/// An append that meets a new lease is a slow one, so this has to be well below the 1% that decides a p99.
const DISTURBED_SHARE: f64 = 0.002;
const REPLICAS_PER_UNIT: f64 = 2.0 * 3.0;
/// A cluster with few busy leases may move this many for a unit.
const LEASES_PER_UNIT_MIN: f64 = 4.0;
/// Bounds the price, and how long it stays high.
const SPENT_MAX: f64 = 6.0;

impl ServerRegistry {
    /// How many times the usual evidence a move now needs.
    pub fn move_price(&self) -> f64 {
        self.moves_spent.exp2()
    }

    /// Whether there is room for moves that could as well be made later.
    pub fn can_afford_moves(&self) -> bool {
        self.moves_spent < 1.0
    }

    pub fn charge_move(&mut self, lease: LeaseId) {
        let cost = self.lease_rates.lease(lease).map_or(0, |lease| lease.move_cost());
        self.moves_spent = (self.moves_spent + cost as f64 / self.budget_unit()).min(SPENT_MAX);
    }

    pub(super) fn refill_move_budget(&mut self, elapsed: Duration) {
        let earned = DISTURBED_SHARE * self.lease_rates.total_appends() as f64 / self.budget_unit();
        // A cluster whose load has gone still has files to narrow.
        let least = 0.5 / self.config.balance.narrow_delay.as_secs_f64().max(1e-3);
        self.moves_spent = (self.moves_spent - earned.max(least) * elapsed.as_secs_f64()).max(0.0);
    }

    /// In disturbed appends.
    fn budget_unit(&self) -> f64 {
        let of_disks = REPLICAS_PER_UNIT / self.survey.disk_count.max(1) as f64;
        let of_leases = LEASES_PER_UNIT_MIN / self.lease_rates.busy_lease_count().max(1) as f64;
        (self.lease_rates.total_move_cost() as f64 * of_disks.max(of_leases)).max(LEASES_PER_UNIT_MIN)
    }
}
