//! Which leases are moved off a disk that is much slower than the rest, whether it is busy or sick.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::LeaseId;
use runtime::Instant;

use crate::catalog::DiskNumber;
use crate::servers::{Placement, PlacementRequest, ServerRegistry, decay};

/// A disk is overloaded while it has over this many times the median disk's delay. A high rate alone moves nothing.
const DELAY_RATIO_MAX: f64 = 1.3;
/// It loses leases once its [lag](crate::servers::Delays::lag) beyond that has added up to this many seconds.
const EXCESS_TOLERATED: f64 = 0.3;
/// The excess is capped, so that it takes over a second to add up, and one stall, which shows in a second's reports, moves
/// nothing. But a disk with this many times the median delay is left at once, since all that it is sent has to drain.
const EXCESS_MAX: f64 = 0.25;
const DELAY_RATIO_URGENT: f64 = 7.0;
/// It then loses them until its expected delay is at most this many times the [even one](ServerRegistry::even_delay).
const IMBALANCE_TARGET: f64 = 1.05;
/// A move has to promise a delay that is shorter by this factor, and by more as the budget is spent.
const GAIN_MIN: f64 = 1.1;
/// What a move off a slow link is taken to promise, since a trial placement knows nothing of links that are slow.
const SLOW_LINK_GAIN: f64 = 1.5;
/// A move counts against the budget for about this many seconds.
const BUDGET_MEMORY: f64 = 15.0;
/// A cluster with fewer busy leases than this has the budget of one with this many.
const BUDGET_LEASES_MIN: usize = 8;

/// A leader that must allow this long for its own lateness moves leases only off sick disks. Each move adds to its work, and
/// sends the lease's writers to it.
const LATENESS_ALLOWANCE_MAX: Duration = Duration::from_secs(1);
/// A disk that was left with a delay of this long gets no moved lease for [`STALL_MEMORY`]. Its slowness is capped, so a trial
/// placement would take it for far quicker than another such disk.
const STALL_DELAY: Duration = Duration::from_secs(1);
const STALL_MEMORY: Duration = Duration::from_secs(60);

/// Bounds the work of a round.
const TRIALS_PER_ROUND: usize = 32;
/// A disk's turn ends once this many of its leases have had nowhere better to go.
const FAILED_TRIALS_MAX: usize = 3;

#[derive(Default)]
pub(super) struct Mover {
    /// Recent moves, which fade over [`BUDGET_MEMORY`]. Each counts as 1 over the gain that it promised.
    spent: f64,
    /// Each disk that has lately been overloaded, and the sum of its excess since its last turn.
    excesses: BTreeMap<DiskNumber, f64>,
    /// When each disk was last left with a delay of [`STALL_DELAY`].
    stalls: BTreeMap<DiskNumber, Instant>,
}

struct Round {
    moves: Vec<LeaseId>,
    trials_left: usize,
    now: Instant,
}

impl Mover {
    /// Picks the leases to move, and counts each in `registry` as if it had, so that the next sees the cluster as it will be.
    pub fn poll(&mut self, registry: &mut ServerRegistry, elapsed: Duration, now: Instant) -> Vec<LeaseId> {
        self.spent *= decay(elapsed.as_secs_f64(), BUDGET_MEMORY);
        self.stalls.retain(|_, left| now - *left < STALL_MEMORY);
        let add_excess = |disk| {
            let lag = registry.delays().lag(disk);
            let excess = lag - DELAY_RATIO_MAX.ln();
            let excess = if lag > DELAY_RATIO_URGENT.ln() { excess } else { excess.min(EXCESS_MAX) };
            let sum = self.excesses.get(&disk).unwrap_or(&0.0) + excess * elapsed.as_secs_f64();
            (sum > 0.0).then_some((disk, sum))
        };
        // Evening out load gains nothing if every lease would use the same devices.
        let may_even_out =
            registry.device_count() > 3 && registry.lateness_allowance(now) < LATENESS_ALLOWANCE_MAX;
        let disks = registry.disks().filter(|disk| may_even_out || registry.delays().is_slow(*disk));
        self.excesses = disks.filter_map(add_excess).collect();

        let mut due: Vec<_> = self.excesses.iter().map(|(disk, excess)| (*excess, *disk)).collect();
        due.retain(|(excess, _)| *excess >= EXCESS_TOLERATED);
        due.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut round = Round { moves: Vec::new(), trials_left: TRIALS_PER_ROUND, now };
        for (_, disk) in due {
            self.relieve(registry, disk, IMBALANCE_TARGET * registry.even_delay(), &mut round);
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
        GAIN_MIN * (self.spent / registry.busy_lease_count().max(BUDGET_LEASES_MIN) as f64).exp2()
    }

    fn has_stalled_disk(&self, placement: &Placement) -> bool {
        placement.disks().any(|disk| self.stalls.contains_key(&disk))
    }

    /// Moves the disk's busiest leases, each if a trial placement promises enough, until its expected delay is `target`.
    fn relieve(&mut self, registry: &mut ServerRegistry, disk: DiskNumber, target: f64, round: &mut Round) {
        let mut failed_trials = 0;
        while round.trials_left > 0 && failed_trials < FAILED_TRIALS_MAX {
            let delay_here = registry.expected_delay(disk, registry.staying_rate(disk) as f64);
            let Some(lease) = registry.busy_leases(disk).nth(failed_trials).filter(|_| delay_here > target)
            else {
                return;
            };
            round.trials_left -= 1;
            let request =
                PlacementRequest { predecessors: &[lease.version], ..PlacementRequest::new(lease.file, 1) };
            let gain = self.gain_needed(registry);
            match registry.plan(request, round.now) {
                Ok(placement)
                    if placement.expected_delay * gain < delay_here && !self.has_stalled_disk(&placement) =>
                {
                    if registry.delays().delay(disk) >= Some(STALL_DELAY) {
                        self.stalls.insert(disk, round.now);
                    }
                    registry.reserve(request, &placement);
                    self.spent += placement.expected_delay / delay_here;
                    round.moves.push(lease);
                }
                _ => failed_trials += 1,
            }
        }
    }
}
