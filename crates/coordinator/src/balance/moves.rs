//! Which leases are moved off a disk that is much slower than the rest, whether it is busy or sick.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::LeaseId;
use runtime::Instant;

use super::spells::{STALL_DELAY, Spells};
use crate::catalog::DiskNumber;
use crate::servers::{Placement, PlacementRequest, ServerRegistry};

/// A disk loses leases until its expected delay is at most this many times the [even one](ServerRegistry::even_delay).
const IMBALANCE_TARGET: f64 = 1.05;
/// A move has to promise a delay that is shorter by this factor.
const GAIN_MIN: f64 = 1.1;

/// A leader that must allow this long for its own lateness moves leases only off sick disks. Each move adds to its work, and
/// sends the lease's writers to it.
const LATENESS_ALLOWANCE_MAX: Duration = Duration::from_secs(1);
/// A disk that was left with a delay of [`STALL_DELAY`] gets no moved lease for this long. Its slowness is capped, so a trial
/// placement would take it for far quicker than another such disk.
const STALL_MEMORY: Duration = Duration::from_secs(60);

/// Bounds the work of a round.
const TRIALS_PER_ROUND: usize = 32;
/// A disk's turn ends once this many of its leases have had nowhere better to go.
const FAILED_TRIALS_MAX: usize = 3;

#[derive(Default)]
pub(super) struct Mover {
    spells: Spells,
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
        self.stalls.retain(|_, left| now - *left < STALL_MEMORY);
        self.spells.update(registry, elapsed, now);
        // Evening out load gains nothing if every lease would use the same devices.
        let may_even_out =
            registry.device_count() > 3 && registry.lateness_allowance(now) < LATENESS_ALLOWANCE_MAX;
        let mut round = Round { moves: Vec::new(), trials_left: TRIALS_PER_ROUND, now };
        for disk in self.spells.worst_first() {
            if !(may_even_out || registry.delays().is_slow(disk)) || !self.spells.is_due(disk, registry) {
                continue;
            }
            let earlier_moves = round.moves.len();
            self.relieve(registry, disk, IMBALANCE_TARGET * registry.even_delay(), &mut round);
            if round.trials_left == 0 {
                break;
            }
            self.spells.finish_turn(disk, round.moves.len() > earlier_moves);
        }
        for lease in registry.take_leases_on_slow_links().into_iter().take(round.trials_left) {
            if registry.can_afford_moves() && !round.moves.contains(&lease) {
                registry.charge_move(lease);
                round.moves.push(lease);
            }
        }
        round.moves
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
            match registry.plan(request, round.now) {
                Ok(placement)
                    if placement.expected_delay * GAIN_MIN < delay_here
                        && !self.has_stalled_disk(&placement) =>
                {
                    if registry.delays().delay(disk) >= Some(STALL_DELAY) {
                        self.stalls.insert(disk, round.now);
                    }
                    registry.charge_move(lease);
                    registry.reserve(request, &placement);
                    round.moves.push(lease);
                }
                _ => failed_trials += 1,
            }
        }
    }
}
