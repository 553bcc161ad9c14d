//! The tables of leases: those that are unsealed, those that are concurrent, and those whose seals are provisional.

use std::ops::{Index, RangeInclusive};
use std::sync::Arc;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::{ChunkIndex, FileId, Incarnation, LeaseId, Version};

use super::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use super::snapshot::{CONCURRENT_LEASE, LEASE, PROVISIONAL};
use super::width::ConcurrentRecord;
use super::{AssignmentSet, Grant, Provisional};

/// Every lease that isn't sealed.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Leases {
    by_id: OrdMap<LeaseId, Arc<Grant>>,
    /// Derived from the grants, at the end of each log entry for those that it has changed.
    by_server: OrdMap<Incarnation, AssignmentSet>,
    changed: Vec<LeaseId>,
}

impl Leases {
    pub fn get(&self, id: LeaseId) -> Option<&Arc<Grant>> {
        self.by_id.get(&id)
    }

    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Grant> {
        self.by_id.values().map(Arc::as_ref)
    }

    pub fn of_file(&self, file: FileId) -> impl DoubleEndedIterator<Item = &Grant> {
        let id = |version| LeaseId { file, version: Version(version) };
        self.by_id.range(id(0)..=id(u32::MAX)).map(|(_, grant)| &**grant)
    }

    pub fn on_server(&self, incarnation: Incarnation) -> Option<&AssignmentSet> {
        self.by_server.get(&incarnation)
    }

    /// The leases that the present log entry has changed.
    pub fn changed(&self) -> &[LeaseId] {
        &self.changed
    }

    pub fn insert(&mut self, grant: Grant) {
        self.assign(&grant);
        self.by_id.insert(grant.lease.id, Arc::new(grant));
    }

    /// To change a lease's replicas, remove it and insert it again.
    pub fn get_mut(&mut self, id: LeaseId) -> &mut Grant {
        self.changed.push(id);
        Arc::make_mut(&mut self.by_id[&id])
    }

    pub fn remove(&mut self, id: LeaseId) -> Arc<Grant> {
        let grant = self.by_id.remove(&id).expect("only an unsealed lease is removed");
        for replica in &grant.lease.replicas {
            let set = &mut self.by_server[&replica.incarnation];
            set.remove(id);
            if set.count() == 0 {
                self.by_server.remove(&replica.incarnation);
            }
        }
        grant
    }

    pub fn finish_entry(&mut self) {
        for lease in std::mem::take(&mut self.changed) {
            self.get(lease).cloned().inspect(|grant| self.assign(grant));
        }
    }

    /// Leaves the pages alone if they have the grant as it is.
    fn assign(&mut self, grant: &Grant) {
        for replica in &grant.lease.replicas {
            if !self.on_server(replica.incarnation).is_some_and(|set| set.is_up_to_date(grant)) {
                self.by_server.entry(replica.incarnation).or_default().insert(grant);
            }
        }
    }
}

impl Index<LeaseId> for Leases {
    type Output = Arc<Grant>;

    fn index(&self, id: LeaseId) -> &Arc<Grant> {
        &self.by_id[&id]
    }
}

impl Table for Leases {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(LEASE, table.of(|it| &it.by_id));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        let grant: Grant = bytes.decode()?;
        if grant.lease.id != LeaseId::of_part(id)? {
            return Err(BadPart(format!("lease {} is saved under another's id", grant.lease.id)));
        }
        self.insert(grant);
        Ok(())
    }
}

/// Every concurrent lease that is unsealed or has chunks, by the end of its range.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct ConcurrentLeases(OrdMap<(FileId, ChunkIndex), Arc<ConcurrentRecord>>);

impl ConcurrentLeases {
    pub fn ending_at(&self, file: FileId, end: ChunkIndex) -> Option<&ConcurrentRecord> {
        self.0.get(&(file, end)).map(Arc::as_ref)
    }

    pub fn ending_within(
        &self,
        file: FileId,
        ends: RangeInclusive<ChunkIndex>,
    ) -> impl DoubleEndedIterator<Item = &ConcurrentRecord> {
        let keys = (!ends.is_empty()).then(|| (file, *ends.start())..=(file, *ends.end()));
        keys.into_iter().flat_map(|keys| self.0.range(keys)).map(|(_, record)| &**record)
    }

    pub fn insert(&mut self, file: FileId, record: ConcurrentRecord) {
        self.0.insert((file, record.lease.chunks.end), Arc::new(record));
    }

    pub fn remove(&mut self, file: FileId, end: ChunkIndex) {
        self.0.remove(&(file, end));
    }

    /// Follows a change in the size of one of a lease's chunks.
    pub fn resize(&mut self, file: FileId, end: ChunkIndex, bytes_before: u64, bytes_after: u64) {
        let record = Arc::make_mut(&mut self.0[&(file, end)]);
        record.payload_bytes = record.payload_bytes - bytes_before + bytes_after;
    }
}

impl Table for ConcurrentLeases {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(CONCURRENT_LEASE, table.of(|it| &it.0));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.0, id, bytes)
    }
}

/// Every seal that three holders have yet to confirm (S13).
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct ProvisionalSeals(OrdMap<LeaseId, Provisional>);

impl ProvisionalSeals {
    pub fn get(&self, lease: LeaseId) -> Option<&Provisional> {
        self.0.get(&lease)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LeaseId, &Provisional)> {
        self.0.iter().map(|(lease, seal)| (*lease, seal))
    }

    pub fn of_file(&self, file: FileId) -> impl Iterator<Item = (LeaseId, &Provisional)> {
        let id = |version| LeaseId { file, version: Version(version) };
        self.0.range(id(0)..=id(u32::MAX)).map(|(lease, seal)| (*lease, seal))
    }

    pub fn first_of(&self, file: FileId) -> Option<&Provisional> {
        self.of_file(file).next().map(|(_, seal)| seal)
    }

    pub fn insert(&mut self, lease: LeaseId, seal: Provisional) {
        self.0.insert(lease, seal);
    }

    /// Gives a seal the version of a second one, and returns it.
    pub fn seal_again(&mut self, lease: LeaseId, version: Version) -> &Provisional {
        let seal = &mut self.0[&lease];
        seal.version = version;
        seal
    }

    pub fn finalize(&mut self, lease: LeaseId) {
        self.0.remove(&lease);
    }
}

impl Table for ProvisionalSeals {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(PROVISIONAL, table.of(|it| &it.0));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.0, id, bytes)
    }
}
