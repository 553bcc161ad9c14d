//! What the cluster counts on each server for. A drain, the warning of `server forget` and the alarms all go by this.

use std::collections::{BTreeMap, BTreeSet};

use protocol::LeaseId;

use crate::{Catalog, DiskNumber, Grant, Server, Usage};

/// The chunk table's rows don't name every replica that may be the last copy of an acknowledged record. This adds the
/// others: those of unsealed leases (S10), and the stale replicas of provisional chunks (S13).
pub struct Holdings<'a> {
    catalog: &'a Catalog,
    /// The leases that have ended and aren't sealed, by each disk that they name.
    ended: BTreeMap<DiskNumber, Vec<&'a Grant>>,
    /// For each disk, the provisional seals of whose chunks it has stale replicas.
    stale: BTreeMap<DiskNumber, BTreeMap<LeaseId, Usage>>,
}

impl Catalog {
    /// Whether a disk is destroyed, and could bring no record back if it turned up after all. It may pass over every file.
    pub fn is_unneeded(&self, disk: DiskNumber) -> bool {
        // A lost history may have moved an abandoned lease's chunks to any disk (S19).
        self.is_destroyed(disk)
            && !self.is_restored()
            && self.holdings().replicas_on(disk).chunks == 0
            && self.short_seals().next().is_none()
            && !self.leases().any(|grant| {
                self.is_abandoned(grant.lease.id)
                    || grant.disks.contains(&disk)
                    || grant.copies.iter().any(|it| it.disk == disk)
            })
            && !self
                .provisional_seals()
                .any(|(lease, seal)| self.is_abandoned(lease) || seal.copies.contains(&disk))
            && !self.may_reopen_a_seal(disk)
    }

    pub fn holdings(&self) -> Holdings<'_> {
        let mut holdings = Holdings { catalog: self, ended: BTreeMap::new(), stale: BTreeMap::new() };
        for grant in self.unsealed_leases() {
            for disk in grant.disks.into_iter().chain(grant.copies.iter().map(|copy| copy.disk)) {
                holdings.ended.entry(disk).or_default().push(grant);
            }
        }
        for (lease, seal) in self.provisional_seals() {
            for row in self.table.rows(lease.file, seal.first).take_while(|row| row.lease == lease.version) {
                for disk in seal.disks.into_iter().filter(|disk| !row.holders.contains(*disk)) {
                    let usage = holdings.stale.entry(disk).or_default().entry(lease).or_default();
                    usage.chunks += 1;
                    usage.bytes += u64::from(row.digest().length);
                }
            }
        }
        holdings
    }
}

impl<'a> Holdings<'a> {
    /// The replicas of recorded chunks that are needed on a disk.
    pub fn replicas_on(&self, disk: DiskNumber) -> Usage {
        let stale = self.stale.get(&disk).into_iter().flat_map(BTreeMap::values);
        stale.fold(self.catalog.table.usage_of(disk), |sum, usage| Usage {
            chunks: sum.chunks + usage.chunks,
            bytes: sum.bytes + usage.bytes,
        })
    }

    /// How many unsealed leases have a replica on a server, whichever process wrote it.
    pub fn lease_count_on(&self, server: &Server) -> u64 {
        self.catalog.lease_count_on(server.incarnation) as u64 + self.earlier_lease_count_on(server)
    }

    /// How many of those an earlier process wrote, or another server that had the disk.
    pub fn earlier_lease_count_on(&self, server: &Server) -> u64 {
        let is_earlier = |grant: &&Grant| {
            grant.lease.replicas.iter().all(|replica| replica.incarnation != server.incarnation)
        };
        self.ended_leases_on(server).filter(is_earlier).count() as u64
    }

    /// How many unsealed leases have a replica on one of a server's disks.
    pub fn lease_count_on_disk(&self, server: &Server, disk: DiskNumber) -> u64 {
        let written = self.catalog.leases_on(server.incarnation).filter(|grant| grant.disks.contains(&disk));
        let ended = self.ended.get(&disk).into_iter().flatten().copied();
        BTreeSet::from_iter(written.chain(ended).map(|grant| grant.lease.id)).len() as u64
    }

    pub fn ended_leases_on(&self, server: &Server) -> impl Iterator<Item = &'a Grant> {
        server.disks.iter().filter_map(|disk| self.ended.get(disk)).flatten().copied()
    }

    /// The provisional seals that keep a stale replica on a server.
    pub fn provisional_seals_on(&self, server: &Server) -> impl Iterator<Item = LeaseId> {
        server.disks.iter().filter_map(|disk| self.stale.get(disk)).flat_map(BTreeMap::keys).copied()
    }
}
