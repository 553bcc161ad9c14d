//! Each server's unsealed leases, indexed so that finding what has changed costs only as much as has changed.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use protocol::messages::heartbeat::{Assignment, Phase, Resends};
use protocol::{ChunkIndex, Incarnation, LeaseId};

use super::{Catalog, Grant, Stage};

/// One server's leases at one position of the log. Two of these share the pages in which they don't differ.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AssignmentSet(OrdMap<LeaseId, Mutable>);

/// All that can change in an [`Assignment`].
#[derive(Clone, Copy, Debug, PartialEq)]
struct Mutable {
    phase: Phase,
    unrecorded: ChunkIndex,
    limit: ChunkIndex,
    resends: Resends,
}

/// What turns one [`AssignmentSet`] into a later one.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct AssignmentChanges {
    pub new_or_changed: Vec<Assignment>,
    pub sealed: Vec<LeaseId>,
}

impl Catalog {
    pub fn leases_on(&self, incarnation: Incarnation) -> impl Iterator<Item = &Grant> {
        let leases = self.leases.on_server(incarnation).into_iter().flat_map(|set| set.0.keys());
        leases.map(|lease| &*self.leases[*lease])
    }

    pub fn lease_count_on(&self, incarnation: Incarnation) -> usize {
        self.leases.on_server(incarnation).map_or(0, AssignmentSet::count)
    }

    pub fn assignments(&self, incarnation: Incarnation) -> Vec<Assignment> {
        self.leases_on(incarnation).map(assignment).collect()
    }

    pub fn assignment_set(&self, incarnation: Incarnation) -> AssignmentSet {
        self.leases.on_server(incarnation).cloned().unwrap_or_default()
    }

    pub fn assignment_changes(&self, incarnation: Incarnation, since: &AssignmentSet) -> AssignmentChanges {
        let mut changes = AssignmentChanges::default();
        for difference in since.0.diff(&self.assignment_set(incarnation).0) {
            match difference {
                DiffItem::Add(lease, _) | DiffItem::Update { new: (lease, _), .. } => {
                    changes.new_or_changed.push(assignment(&self.leases[*lease]));
                }
                DiffItem::Remove(lease, _) => changes.sealed.push(*lease),
            }
        }
        changes
    }
}

impl AssignmentSet {
    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_up_to_date(&self, grant: &Grant) -> bool {
        self.0.get(&grant.lease.id) == Some(&Mutable::of(grant))
    }

    pub(super) fn insert(&mut self, grant: &Grant) {
        self.0.insert(grant.lease.id, Mutable::of(grant));
    }

    pub(super) fn remove(&mut self, lease: LeaseId) {
        self.0.remove(&lease);
    }
}

impl Mutable {
    fn of(Grant { lease, stage, resends, .. }: &Grant) -> Self {
        Self { phase: phase(*stage), unrecorded: lease.unrecorded, limit: lease.limit, resends: **resends }
    }
}

fn assignment(grant: &Grant) -> Assignment {
    Assignment {
        lease: grant.lease.clone(),
        phase: phase(grant.stage),
        follows_hand_over: grant.follows_hand_over,
        resends: grant.resends,
        idling: Default::default(),
    }
}

fn phase(stage: Stage) -> Phase {
    match stage {
        Stage::Active => Phase::Active,
        Stage::HandOver => Phase::HandOver,
        Stage::Ending { .. } | Stage::Skipped => Phase::Ending,
    }
}
