//! Which leases are moved off a disk that is expected to be much slower than the rest, whether it is busy or sick.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::LeaseId;
use runtime::Instant;

use super::Config;
use crate::catalog::DiskNumber;
use crate::servers::{PlacementRequest, ServerRegistry};

/// A disk loses leases while its expected delay is over this many times the median disk's.
const IMBALANCE_MAX: f64 = 1.2;
/// A move has to promise a delay that is shorter by this factor, and by more as the budget is spent.
const GAIN_MIN: f64 = 1.1;
/// A move counts against the budget for about this long.
const BUDGET_MEMORY: Duration = Duration::from_secs(15);
/// A cluster with fewer busy leases than this has the budget of one with this many.
const BUDGET_LEASES_MIN: usize = 8;

/// Bounds the work of a round.
const TRIALS_PER_ROUND: usize = 32;
/// Once this many of a disk's leases have had nowhere better to go, other disks get the trials for a while.
const FAILED_TRIALS_MAX: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Mover {
    /// The number of recent moves, each of which fades over [`BUDGET_MEMORY`].
    spent: f64,
    retry_at: BTreeMap<DiskNumber, Instant>,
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
        self.spent *= (-elapsed.as_secs_f64() / knob!("MEMORY", BUDGET_MEMORY.as_secs_f64())).exp();
        self.retry_at.retain(|_, at| now < *at);
        let lease_count = registry.busy_lease_count().max(BUDGET_LEASES_MIN);
        let delay_max = knob!("IMBALANCE", IMBALANCE_MAX) * registry.median_expected_delay().max(1.0);
        let expected_delay =
            |registry: &ServerRegistry, disk| registry.expected_delay(disk, registry.staying_rate(disk));

        let candidates = registry.disks().filter(|disk| would_gain_by_moves(registry, *disk, config));
        let candidates = candidates.filter(|disk| !self.retry_at.contains_key(disk));
        let mut candidates: Vec<_> = candidates.map(|disk| (expected_delay(registry, disk), disk)).collect();
        candidates.retain(|(delay, _)| *delay > delay_max);
        candidates.sort_by(|a, b| b.0.total_cmp(&a.0));

        let (mut moves, mut trials) = (Vec::new(), 0);
        for (_, disk) in candidates {
            let mut failed_trials = 0;
            while trials < TRIALS_PER_ROUND
                && let here = expected_delay(registry, disk)
                && here > delay_max
                && let Some(lease) = { registry.busy_leases(disk).nth(failed_trials) }
            {
                trials += 1;
                let request = PlacementRequest {
                    predecessors: &[lease.version],
                    ..PlacementRequest::new(lease.file, 1)
                };
                let gain = gain_needed(self.spent, lease_count);
                if let Some(placement) =
                    registry.plan(request, now).ok().filter(|it| it.expected_delay * gain < here)
                {
                    registry.reserve(request, &placement);
                    self.spent += 1.0;
                    moves.push(lease);
                    continue;
                }
                failed_trials += 1;
                if failed_trials == FAILED_TRIALS_MAX {
                    break;
                }
            }
            if failed_trials > 0 {
                self.retry_at.insert(disk, now + RETRY_DELAY);
            }
        }
        moves
    }
}

/// The budget is a price and not a quota: the gain that a move needs doubles for each time that every lease has lately
/// been moved. So churn stops itself, and can never use up what a flight from a sick disk needs.
fn gain_needed(spent: f64, lease_count: usize) -> f64 {
    knob!("GAIN_MIN", GAIN_MIN) * (knob!("PRICE", 1.0) * spent / lease_count as f64).exp2()
}

/// Evening out load gains nothing if the disk answers quickly as it is, or if every lease would use the same devices.
fn would_gain_by_moves(registry: &ServerRegistry, disk: DiskNumber, config: &Config) -> bool {
    let is_quick = registry
        .delays()
        .delay(disk)
        .is_none_or(|delay| delay < config.delay_floor.mul_f64(knob!("QUIET", 0.5)));
    registry.delays().is_slow(disk) || (!is_quick && registry.device_count() > 3)
}
