//! Which disks hold a chunk, and when a disk may let go of a replica (S20, S21).
//!
//! A disk is asked to hold a replica and told to discard it by messages that can cross. Both cite a decision, and
//! the later one wins: the server spares a replica that was asked for since, and the catalog turns down a
//! [`Proof`] that was asked for before.

use std::collections::BTreeMap;

use protocol::messages::orders::{Discard, DiscardMode};
use protocol::{Handle, Incarnation, LogIndex, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::overtaken;
use crate::catalog::{Answer, Catalog, DiskNumber, DiskState, Row};

/// A disk has verified and synced its replica, and said so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub disk: DiskNumber,
    /// Who ran the disk when it was asked. A later process may have it from an old image.
    pub incarnation: Incarnation,
    pub asked_at: LogIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Revision {
    /// `instead_of` makes way only if there is no other room. Its replica stays until it is condemned.
    Enlist { handle: Handle, version: Version, proof: Proof, instead_of: Option<DiskNumber> },
    /// The disk has shown that it lacks the chunk.
    Strike { handle: Handle, version: Version, disk: DiskNumber },
}

/// What the catalog makes of a replica that is found on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replica {
    /// Its lease isn't sealed, or the seal may have to be made again from it (S13).
    Undecided,
    Counted(Row),
    /// The chunk is in the table, with other holders.
    Spare(Row),
    /// The chunk was trimmed or purged, and a handle is never used again (S2).
    Dead,
    /// It lies beyond a seal, or under a lease that was never granted.
    Unknown,
}

impl Catalog {
    pub fn row_of(&self, handle: Handle) -> Option<&Row> {
        self.table.row(handle.lease.file, handle.index).filter(|row| row.lease == handle.lease.version)
    }

    pub fn is_provisional(&self, handle: Handle) -> bool {
        self.provisional(handle.lease).is_some_and(|seal| handle.index >= seal.first)
    }

    pub fn judge(&self, disk: DiskNumber, handle: Handle) -> Replica {
        let is_open = self.lease(handle.lease).is_some_and(|grant| handle.index >= grant.lease.unrecorded);
        let id = handle.lease.file;
        match (self.row_of(handle), self.file(id)) {
            (Some(row), _) if row.holders.contains(disk) => Replica::Counted(*row),
            _ if is_open || self.is_provisional(handle) => Replica::Undecided,
            (Some(row), _) => Replica::Spare(*row),
            (None, Some(file)) if handle.lease.version > file.version => Replica::Unknown,
            (None, Some(file)) if self.chunk_size().start_of(handle.index) < file.start => Replica::Dead,
            (None, None) if self.skipped_file(id) => Replica::Unknown,
            (None, None) if id <= self.head.last_file && self.node(id).is_none() => Replica::Dead,
            (None, _) => Replica::Unknown,
        }
    }

    /// The process that runs a disk, if any does.
    pub fn incarnation_of(&self, disk: DiskNumber) -> Option<Incarnation> {
        let disk = Some(self.disk(disk)).filter(|disk| disk.state == DiskState::Present)?;
        Some(self.server(disk.server)?.incarnation)
    }

    /// A row's holders, but for those that are destroyed.
    pub fn surviving(&self, row: &Row) -> impl Iterator<Item = DiskNumber> + use<'_> {
        row.holders.iter().filter(|disk| self.disk(*disk).state != DiskState::Destroyed)
    }

    pub(super) fn revise(&mut self, revisions: &[Revision]) -> Result<(), Refusal> {
        let mut answer = Ok(());
        for revision in revisions {
            answer = answer.and(match *revision {
                Revision::Enlist { handle, version, proof, instead_of } => {
                    self.enlist(handle, version, proof, instead_of)
                }
                Revision::Strike { handle, version, disk } => self.strike(handle, version, disk),
            });
        }
        answer
    }

    fn enlist(
        &mut self,
        handle: Handle,
        version: Version,
        proof: Proof,
        instead_of: Option<DiskNumber>,
    ) -> Result<(), Refusal> {
        let mut row = self.row_at(handle, version)?;
        if self.incarnation_of(proof.disk) != Some(proof.incarnation) {
            return Err(overtaken("the server restarted after it made its copy"));
        }
        if self.evictions.get(&proof.disk).is_some_and(|evicted| proof.asked_at < *evicted) {
            return Err(overtaken("the disk was told to discard replicas while it made its copy"));
        }
        if row.holders.contains(proof.disk) {
            return Ok(());
        }
        let mut holders: Vec<_> = self.surviving(&row).collect();
        let is_neighbour = |disk: &DiskNumber| self.disk(*disk).server == self.disk(proof.disk).server;
        if holders.len() == 3 || holders.iter().any(is_neighbour) {
            holders.retain(|disk| Some(*disk) != instead_of);
        }
        if holders.len() == 3 || holders.iter().any(is_neighbour) {
            return Err(overtaken("the chunk has no room for that holder"));
        }
        row.holders = holders.into_iter().chain([proof.disk]).collect();
        self.set_row(handle.lease.file, handle.index, Some(row));
        Ok(())
    }

    fn strike(&mut self, handle: Handle, version: Version, disk: DiskNumber) -> Result<(), Refusal> {
        let mut row = self.row_at(handle, version)?;
        row.holders = row.holders.iter().filter(|holder| *holder != disk).collect();
        self.set_row(handle.lease.file, handle.index, Some(row));
        Ok(())
    }

    pub(super) fn row_at(&self, handle: Handle, version: Version) -> Result<Row, Refusal> {
        let row = self.row_of(handle).filter(|row| row.version == version);
        row.copied().ok_or_else(|| overtaken("the chunk has been trimmed, or sealed again"))
    }

    pub(super) fn condemn(&mut self, disk: DiskNumber, handles: &[Handle]) -> Answer {
        let mut condemned = Vec::new();
        for &handle in handles {
            let is_present = |holder: &DiskNumber| self.disk(*holder).state == DiskState::Present;
            let fate = match self.judge(disk, handle) {
                Replica::Spare(row) if row.holders.iter().filter(is_present).count() == 3 => {
                    self.evictions.insert(disk, self.head.applied);
                    DiscardMode::Delete
                }
                Replica::Dead => DiscardMode::Delete,
                Replica::Unknown if self.may_have_lost(handle) => DiscardMode::Preserve,
                Replica::Unknown => DiscardMode::Quarantine,
                Replica::Undecided | Replica::Counted(_) | Replica::Spare(_) => continue,
            };
            condemned.push((disk, handle, fate));
        }
        self.order_discards(condemned)
    }

    /// The only place where such orders are made. A disk that misses one is put right by its next audit.
    pub(super) fn order_discards(
        &self,
        replicas: impl IntoIterator<Item = (DiskNumber, Handle, DiscardMode)>,
    ) -> Answer {
        let mut by_disk = BTreeMap::<_, Vec<_>>::new();
        for (disk, handle, fate) in replicas {
            by_disk.entry(disk).or_default().push((handle, fate));
        }
        let order = |(disk, replicas)| {
            let (holder, incarnation) = (self.holder(disk)?, self.incarnation_of(disk)?);
            Some((
                holder.addr,
                Discard { log_position: self.log_position(), incarnation, disk: holder.disk, replicas },
            ))
        };
        Answer::Discard(by_disk.into_iter().filter_map(order).collect())
    }
}
