//! Each server's unsealed leases, indexed so that finding what has changed costs only as much as has changed.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use protocol::messages::heartbeat::{Assignment, Phase};
use protocol::{ChunkIndex, Incarnation, Lease, LeaseId};

use super::{Catalog, Grant, Indices, Stage};

/// One server's leases at one position of the log. Two of these share the pages in which they don't differ.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AssignmentSet(OrdMap<LeaseId, Mutable>);

/// All that can change in an [`Assignment`].
#[derive(Clone, Copy, Debug, PartialEq)]
struct Mutable {
    phase: Phase,
    unrecorded: ChunkIndex,
    limit: ChunkIndex,
}

/// What turns one [`AssignmentSet`] into a later one.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct AssignmentChanges {
    pub new_or_changed: Vec<Assignment>,
    pub sealed: Vec<LeaseId>,
}

impl Catalog {
    pub fn leases_on(&self, incarnation: Incarnation) -> impl Iterator<Item = &Grant> {
        let leases = self.indices.assignments.get(&incarnation).into_iter().flat_map(|set| set.0.keys());
        leases.map(|lease| &*self.leases[lease])
    }

    pub fn lease_count_on(&self, incarnation: Incarnation) -> usize {
        self.indices.assignments.get(&incarnation).map_or(0, |set| set.0.len())
    }

    pub fn assignments(&self, incarnation: Incarnation) -> Vec<Assignment> {
        self.leases_on(incarnation).map(assignment).collect()
    }

    pub fn assignment_set(&self, incarnation: Incarnation) -> AssignmentSet {
        self.indices.assignments.get(&incarnation).cloned().unwrap_or_default()
    }

    pub fn assignment_changes(&self, incarnation: Incarnation, since: &AssignmentSet) -> AssignmentChanges {
        let mut changes = AssignmentChanges::default();
        for difference in since.0.diff(&self.assignment_set(incarnation).0) {
            match difference {
                DiffItem::Add(lease, _) | DiffItem::Update { new: (lease, _), .. } => {
                    changes.new_or_changed.push(assignment(&self.leases[lease]));
                }
                DiffItem::Remove(lease, _) => changes.sealed.push(*lease),
            }
        }
        changes
    }

    /// Brings the index up to date with the grants that a command has changed.
    pub(super) fn index_changed_grants(&mut self) {
        for lease in std::mem::take(&mut self.changed_grants) {
            self.leases.get(&lease).inspect(|grant| self.indices.insert_lease(grant));
        }
    }
}

impl Indices {
    /// Leaves the pages alone if they have the grant as it is.
    pub(super) fn insert_lease(&mut self, grant: &Grant) {
        let Lease { id, ref replicas, unrecorded, limit, .. } = grant.lease;
        let mutable = Mutable { phase: phase(grant.stage), unrecorded, limit };
        for replica in replicas {
            if self.assignments.get(&replica.incarnation).and_then(|set| set.0.get(&id)) != Some(&mutable) {
                self.assignments.entry(replica.incarnation).or_default().0.insert(id, mutable);
            }
        }
    }

    pub(super) fn remove_lease(&mut self, lease: &Lease) {
        for replica in &lease.replicas {
            let set = &mut self.assignments[&replica.incarnation].0;
            set.remove(&lease.id);
            if set.is_empty() {
                self.assignments.remove(&replica.incarnation);
            }
        }
    }
}

fn assignment(grant: &Grant) -> Assignment {
    Assignment {
        lease: grant.lease.clone(),
        phase: phase(grant.stage),
        follows_hand_over: grant.follows_hand_over,
    }
}

fn phase(stage: Stage) -> Phase {
    match stage {
        Stage::Active => Phase::Active,
        Stage::HandOver => Phase::HandOver,
        Stage::Ending { .. } | Stage::Skipped => Phase::Ending,
    }
}
