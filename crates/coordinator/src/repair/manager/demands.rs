//! The front of the queue: copies of chunks that have no final row, so that no scan finds them.
//!
//! A failover ends all of a server's leases at once. If their copies all began together, a spinning disk would seek
//! between them, none would end for minutes, and a chunk's last copy would get no more of the disk than any other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use crate::catalog::DiskNumber;

/// For each kind of demand, a disk is the source of 16 copies of small chunks at once, which mostly wait for syncs, or of
/// 4 large ones.
const PERMITS_PER_DISK: u32 = 16;
const PERMITS_PER_COPY_MAX: u32 = 4;
const BYTES_PER_PERMIT: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DemandKind {
    /// One more failure could lose the chunk. No other seal's copy starts at a disk while it has one of these.
    LastCopy,
    /// A reader or a writer is waiting for the seal. No copy of a seal that nobody awaits starts at a disk that has one of these.
    AwaitedSeal,
    Seal,
    /// This may be a last copy too. It waits for the budget during its turn, so seals mustn't wait for it.
    UnsealedLease,
}

impl DemandKind {
    const ALL: [Self; 4] = [Self::LastCopy, Self::AwaitedSeal, Self::Seal, Self::UnsealedLease];
}

/// A copy that needs a turn at a source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Demand {
    /// Any one of these will do, and the first is preferred.
    pub sources: Vec<DiskNumber>,
    pub bytes: u64,
    pub kind: DemandKind,
}

impl Demand {
    pub fn is_urgent(&self) -> bool {
        self.kind == DemandKind::LastCopy
    }

    fn permits(&self) -> u32 {
        self.bytes.div_ceil(BYTES_PER_PERMIT).clamp(1, PERMITS_PER_COPY_MAX.into()) as u32
    }
}

/// Later demands have higher ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DemandId(u64);

#[derive(Default)]
pub struct Demands {
    last_id: DemandId,
    /// Each demand, with its source once it has been granted.
    all: BTreeMap<DemandId, (Demand, Option<DiskNumber>)>,
    /// A demand waits at each of its sources.
    waiting: BTreeSet<(DiskNumber, DemandKind, DemandId)>,
    permits_taken: FxHashMap<(DiskNumber, DemandKind), u32>,
    /// The disks at which a demand may have become able to start.
    changed: VecDeque<DiskNumber>,
}

impl Demands {
    pub fn insert(&mut self, demand: Demand) -> DemandId {
        self.last_id.0 += 1;
        self.waiting.extend(demand.sources.iter().map(|disk| (*disk, demand.kind, self.last_id)));
        self.changed.extend(&demand.sources);
        self.all.insert(self.last_id, (demand, None));
        self.last_id
    }

    pub fn remove(&mut self, id: DemandId) {
        self.stop_waiting(id);
        if let Some((demand, Some(source))) = self.all.remove(&id) {
            *self.permits_taken.entry((source, demand.kind)).or_default() -= demand.permits();
        }
    }

    pub fn poll_grant(&mut self) -> Option<(DemandId, DiskNumber)> {
        while let Some(disk) = self.changed.pop_front() {
            let Some(id) = self.next_at(disk) else { continue };
            self.stop_waiting(id);
            let (demand, source) = self.all.get_mut(&id).expect("it was waiting");
            *source = Some(disk);
            *self.permits_taken.entry((disk, demand.kind)).or_default() += demand.permits();
            return Some((id, disk));
        }
        None
    }

    /// How many copies of large chunks the seals' copies from a disk amount to.
    pub fn load_of(&self, disk: DiskNumber) -> u32 {
        self.taken_ahead_of(disk, DemandKind::UnsealedLease) / PERMITS_PER_COPY_MAX
    }

    fn next_at(&self, disk: DiskNumber) -> Option<DemandId> {
        DemandKind::ALL.into_iter().find_map(|kind| {
            let mut queue = self.waiting.range((disk, kind, DemandId(0))..=(disk, kind, self.last_id));
            let &(.., id) = queue.next()?;
            if kind != DemandKind::UnsealedLease && self.taken_ahead_of(disk, kind) > 0 {
                runtime::cover("a seal's copy gives way to a last copy");
                return None;
            }
            (self.taken(disk, kind) + self.all[&id].0.permits() <= PERMITS_PER_DISK).then_some(id)
        })
    }

    fn stop_waiting(&mut self, id: DemandId) {
        let (demand, _) = &self.all[&id];
        demand.sources.iter().for_each(|disk| _ = self.waiting.remove(&(*disk, demand.kind, id)));
        self.changed.extend(&demand.sources);
    }

    fn taken_ahead_of(&self, disk: DiskNumber, kind: DemandKind) -> u32 {
        DemandKind::ALL.into_iter().filter(|it| *it < kind).map(|it| self.taken(disk, it)).sum()
    }

    fn taken(&self, disk: DiskNumber, kind: DemandKind) -> u32 {
        self.permits_taken.get(&(disk, kind)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::DemandKind::{AwaitedSeal, LastCopy, Seal, UnsealedLease};
    use super::*;

    fn demand(demands: &mut Demands, kind: DemandKind, sources: &[u32]) -> DemandId {
        let sources = sources.iter().map(|it| DiskNumber((*it).try_into().unwrap())).collect();
        demands.insert(Demand { sources, bytes: 64 << 20, kind })
    }

    fn grants(demands: &mut Demands) -> Vec<(DemandId, usize)> {
        std::iter::from_fn(|| demands.poll_grant()).map(|(id, disk)| (id, disk.index())).collect()
    }

    #[test]
    fn a_copy_takes_the_first_of_its_sources_that_has_room() {
        let demands = &mut Demands::default();
        let ids = [(); 5].map(|()| demand(demands, Seal, &[1]));
        assert_eq!(grants(demands).len(), 4);
        let either = demand(demands, Seal, &[1, 2]);
        assert_eq!(grants(demands), [(either, 2)]);
        demands.remove(ids[0]);
        assert_eq!(grants(demands), [(ids[4], 1)]);
    }

    #[test]
    fn an_awaited_seal_passes_the_queue_of_other_seals_and_holds_it_back() {
        let demands = &mut Demands::default();
        let seals = [(); 5].map(|()| demand(demands, Seal, &[1]));
        grants(demands);
        let awaited = demand(demands, AwaitedSeal, &[1]);
        demands.remove(seals[0]);
        assert_eq!(grants(demands), [(awaited, 1)]);
        demands.remove(awaited);
        assert_eq!(grants(demands), [(seals[4], 1)]);
    }

    #[test]
    fn a_last_copy_waits_for_no_other_kind_and_seals_wait_for_it() {
        let demands = &mut Demands::default();
        let seals = [(); 5].map(|()| demand(demands, Seal, &[1]));
        grants(demands);
        let last = demand(demands, LastCopy, &[1]);
        let lease = demand(demands, UnsealedLease, &[1]);
        demands.remove(seals[0]);
        assert_eq!(grants(demands), [(last, 1), (lease, 1)]);
        demands.remove(last);
        assert_eq!(grants(demands), [(seals[4], 1)]);
    }
}
