//! Which leases are moved off a disk that is expected to be much slower than the rest, whether it is busy or sick.
#![allow(dead_code)]

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::LeaseId;
use runtime::Instant;

use super::Config;
use crate::catalog::DiskNumber;
use crate::servers::{PlacementRequest, ServerRegistry};

/// A disk is overloaded while its expected delay is over this many times the acceptable one.
const IMBALANCE_MAX: f64 = 1.3;
/// It loses leases once its excess over that, as a fraction, has added up to this many seconds. So a sick disk is left
/// at once, and a burst is over before anything moves.
const EXCESS_TOLERATED: f64 = 0.4;
/// It then loses them until it is well below the limit, so that noise doesn't take it over again.
const IMBALANCE_TARGET: f64 = 1.15;
/// A move has to promise a delay that is shorter by this factor, and by more as the budget is spent.
const GAIN_MIN: f64 = 1.1;
/// What a move off a slow link is taken to promise, since a trial placement knows nothing of links that are slow.
const SLOW_LINK_GAIN: f64 = 1.5;
/// A move counts against the budget for about this long.
const BUDGET_MEMORY: Duration = Duration::from_secs(15);
/// A cluster with fewer busy leases than this has the budget of one with this many.
const BUDGET_LEASES_MIN: usize = 8;

/// Bounds the work of a round.
const TRIALS_PER_ROUND: usize = 32;
/// A disk's turn ends once this many of its leases have had nowhere better to go.
const FAILED_TRIALS_MAX: usize = 3;

#[derive(Default)]
pub(super) struct Mover {
    /// Recent moves, which fade over [`BUDGET_MEMORY`]. Each counts as 1 over the gain that it promised.
    spent: f64,
    /// Each overloaded disk, and the excess that it has had since its last turn.
    excesses: BTreeMap<DiskNumber, f64>,
}

struct Round {
    moves: Vec<LeaseId>,
    trials_left: usize,
    now: Instant,
}

impl Mover {
    /// Picks the leases to move, and counts each in `registry` as if it had, so that the next sees the cluster as it will be.
    pub fn poll(
        &mut self,
        registry: &mut ServerRegistry,
        config: &Config,
        elapsed: Duration,
        now: Instant,
    ) -> Vec<LeaseId> {
        self.spent *= (-elapsed.as_secs_f64() / BUDGET_MEMORY.as_secs_f64()).exp();
        let acceptable = registry.acceptable_delay();
        let add_excess = |disk| {
            let excess = registry.delays().lag(disk) - crate::x::x("TOL", 1.3).ln();
            let excess = if excess > crate::x::x("XB", 1.7) { excess } else { excess.min(crate::x::x("XC", 9.0)) };
            let sum = self.excesses.get(&disk).unwrap_or(&0.0) + excess * elapsed.as_secs_f64();
            (sum > 0.0).then_some((disk, sum))
        };
        let disks = registry.disks().filter(|disk| registry.delays().is_slow(*disk) || registry.device_count() > 3);
        self.excesses = disks.filter_map(add_excess).collect();

        let mut due: Vec<_> = self.excesses.iter().map(|(disk, excess)| (*excess, *disk)).collect();
        due.retain(|(excess, _)| *excess >= crate::x::x("EX", 0.3));
        if !due.is_empty() && crate::x::x("ALL", 0.0) > 0.5 {
            due = registry.disks().filter(|disk| would_gain_by_moves(registry, *disk, config)).map(|disk| (staying_delay(registry, disk), disk)).collect();
        }
        due.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut round = Round { moves: Vec::new(), trials_left: TRIALS_PER_ROUND, now };
        for (_, disk) in due {
            self.relieve(registry, disk, crate::x::x("IT", 1.05) * acceptable, &mut round);
            if round.trials_left == 0 {
                break;
            }
            self.excesses.remove(&disk);
        }
        for lease in registry.take_leases_on_slow_links().into_iter().take(round.trials_left) {
            if self.gain_needed(registry) < SLOW_LINK_GAIN && !round.moves.contains(&lease) {
                self.spent += 1.0 / SLOW_LINK_GAIN;
                round.moves.push(lease);
            }
        }
        round.moves
    }

    /// The budget is a price and not a quota: the gain that a move needs doubles for each time that every lease has lately
    /// been moved. So churn stops itself, and can never use up what a flight from a sick disk needs.
    fn gain_needed(&self, registry: &ServerRegistry) -> f64 {
        crate::x::x("G", 1.1) * (self.spent / registry.busy_lease_count().max(BUDGET_LEASES_MIN) as f64).exp2()
    }

    /// Moves the disk's busiest leases, each if a trial placement promises enough, until its expected delay is `target`.
    fn relieve(&mut self, registry: &mut ServerRegistry, disk: DiskNumber, target: f64, round: &mut Round) {
        let mut failed_trials = 0;
        while round.trials_left > 0 && failed_trials < FAILED_TRIALS_MAX {
            let delay_here = staying_delay(registry, disk);
            let Some(lease) = registry.busy_leases(disk).nth(failed_trials).filter(|_| delay_here > target)
            else {
                return;
            };
            round.trials_left -= 1;
            let request =
                PlacementRequest { predecessors: &[lease.version], ..PlacementRequest::new(lease.file, 1) };
            let gain = self.gain_needed(registry);
            match registry.plan(request, round.now) {
                Ok(placement) if placement.expected_delay * gain < delay_here => {
                    registry.reserve(request, &placement);
                    self.spent += placement.expected_delay / delay_here;
                    round.moves.push(lease);
                }
                _ => failed_trials += 1,
            }
        }
    }
}

/// The delay to expect of the disk once the leases that are ending have gone.
fn staying_delay(registry: &ServerRegistry, disk: DiskNumber) -> f64 {
    registry.expected_delay(disk, registry.staying_rate(disk))
}

/// Evening out load gains nothing if the disk answers quickly as it is, or if every lease would use the same devices.
fn would_gain_by_moves(registry: &ServerRegistry, disk: DiskNumber, config: &Config) -> bool {
    let is_quick = registry.delays().delay(disk).is_none_or(|delay| delay < (config.delay_floor.mul_f64(crate::x::x("QF", 0.5))).max(registry.delays().typical_delay().mul_f64(crate::x::x("QK", 1.2))));
    registry.delays().is_slow(disk) || (!is_quick && registry.device_count() > 3)
}
