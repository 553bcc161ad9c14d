//! Which leases are moved off a disk that is busy while others have room.
//!
//! A move stalls its writers for a moment, and leaves a short chunk. So a mild imbalance has to last, the lease has to
//! have a better place to go, and a disk loses one lease at a time.

use std::collections::BTreeMap;

use protocol::{FileId, LeaseId, Version};
use runtime::Instant;

use super::{ClusterLoad, Config, FileLoad, GAIN, HandOver, LeaseLoad};
use crate::catalog::DiskNumber;
use crate::lease::hand_over::HandOverCause;

/// The most moves, and the most trial placements, for each poll.
const MOVES_MAX: usize = 8;
const TRIALS_MAX: usize = 32;

#[derive(Default)]
pub(super) struct Moves {
    candidates: BTreeMap<LeaseId, Candidate>,
    /// The disks that are losing a lease, and since when. Until it has drained, their utilisation is out of date.
    relieved: BTreeMap<DiskNumber, Instant>,
    /// When each file's leases were moved, within the last `narrow_delay`.
    moved: BTreeMap<FileId, Vec<Instant>>,
}

#[derive(Clone, Copy)]
struct Candidate {
    load: LeaseLoad,
    /// When it will have been badly placed for long enough to move.
    due: Instant,
    /// When it was last found to have nowhere better to go.
    tried: Option<Instant>,
}

impl Moves {
    /// Notes which of a file's leases are badly placed, apart from those that `hand_overs` end anyway.
    pub fn review(
        &mut self,
        load: &FileLoad,
        hand_overs: &[HandOver],
        cluster: ClusterLoad,
        config: &Config,
        now: Instant,
    ) {
        let id = |version| LeaseId { file: load.file, version };
        let before: BTreeMap<_, _> =
            self.candidates.extract_if(id(Version(0))..=id(Version(u32::MAX)), |_, _| true).collect();
        // A file that keeps finding its disks overloaded has bursts, which are over before a move could pay.
        let is_restless = self.moved.get(&load.file).is_some_and(|moves| moves.len() >= load.leases.len());
        for lease in load.leases.iter().filter(|lease| is_badly_placed(lease, cluster, config)) {
            if hand_overs.iter().any(|it| it.leases.contains(&lease.version)) {
                self.relieved.extend(lease.disks.map(|disk| (disk, now)));
            } else {
                // Noise doesn't take a disk this far, and its queue is building.
                let is_urgent = lease.utilisation > 2.0 * config.busy_share && !is_restless;
                let due = if is_urgent { now } else { now + config.settle_delay };
                let (due, tried) =
                    before.get(&id(lease.version)).map_or((due, None), |it| (it.due.min(due), it.tried));
                self.candidates.insert(id(lease.version), Candidate { load: *lease, due, tried });
            }
        }
    }

    /// Tries the busiest disks first, and on each the busiest lease.
    pub fn poll(
        &mut self,
        mut utilisation_elsewhere: impl FnMut(LeaseId) -> f64,
        config: &Config,
        now: Instant,
    ) -> Vec<HandOver> {
        self.relieved.retain(|_, since| now - *since < config.settle_delay / 4);
        self.moved.retain(|_, moves| {
            moves.retain(|at| now - *at < config.narrow_delay);
            !moves.is_empty()
        });
        let mut due: Vec<_> = self
            .candidates
            .iter_mut()
            .filter(|(_, it)| {
                now >= it.due && it.tried.is_none_or(|tried| now - tried >= config.settle_delay)
            })
            .collect();
        due.sort_by(|(_, Candidate { load: a, .. }), (_, Candidate { load: b, .. })| {
            b.utilisation.total_cmp(&a.utilisation).then(b.share.total_cmp(&a.share))
        });
        let mut moves = Vec::new();
        let mut trials = 0;
        for (lease, Candidate { load, tried, .. }) in due {
            if moves.len() == MOVES_MAX || trials == TRIALS_MAX {
                break;
            }
            if load.disks.iter().any(|disk| self.relieved.contains_key(disk)) {
                continue;
            }
            trials += 1;
            *tried = Some(now);
            if utilisation_elsewhere(*lease) < GAIN * load.utilisation {
                self.relieved.extend(load.disks.map(|disk| (disk, now)));
                self.moved.entry(lease.file).or_default().push(now);
                let leases = vec![lease.version];
                moves.push(HandOver {
                    file: lease.file,
                    leases,
                    successors: 1,
                    cause: HandOverCause::Rebalance,
                });
            }
        }
        moves
    }
}

/// Whether a move would relieve a disk that has clearly more than one busy lease's load. A lease that is too small to
/// relieve it moves only for its own sake, from a disk that has two's.
fn is_badly_placed(lease: &LeaseLoad, cluster: ClusterLoad, config: &Config) -> bool {
    // A saturated disk takes appends in bursts, so by how much it seems to be over its capacity is noise.
    let utilisation = lease.utilisation.min(1.0);
    let relieves = lease.share >= (1.0 - GAIN) / 2.0 * utilisation;
    let utilisation_max = config.busy_share * if relieves { 1.5 } else { 2.0 };
    let is_in_use = lease.is_active && lease.share > 0.0;
    is_in_use && utilisation > utilisation_max && cluster.has_more_room_than(utilisation)
}
