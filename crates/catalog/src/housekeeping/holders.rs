//! Which disks hold a chunk, and when a disk may let go of a replica (S20, S21).
//!
//! The requests to adopt a replica and to discard it can cross on their way to a disk. Both cite a log position, and
//! the later one wins: the server keeps a replica that it was asked to adopt since, and the catalog refuses an
//! [`AdoptReceipt`] that was requested before.

use std::collections::BTreeMap;

use protocol::coding::{PIECES, PieceName};
use protocol::level::Since;
use protocol::messages::chunkserver_control::{Discard, DiscardMode};
use protocol::{ChunkDigest, Handle, Incarnation, LogIndex, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::stale_command;
use crate::{Answer, Catalog, DiskNumber, DiskState, Row};

/// Evidence that a disk has verified and synced its replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdoptReceipt {
    pub disk: DiskNumber,
    /// The process that ran the disk when it was asked. A later process may have the disk from an old image.
    pub incarnation: Incarnation,
    pub requested_at: LogIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderChange {
    /// Adds a holder. `replaces` is removed only if there would otherwise be four holders, or two on one server. Its
    /// replica stays on the disk until it is invalidated.
    Add { handle: Handle, version: Version, receipt: AdoptReceipt, replaces: Option<DiskNumber> },
    /// Removes a holder that has shown that it lacks the chunk.
    Remove { handle: Handle, version: Version, disk: DiskNumber },
}

/// What the catalog makes of a replica that is found on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaState {
    /// Its lease isn't sealed, or the seal may have to be made again from it (S13).
    Undecided,
    /// The disk is one of the chunk's holders.
    Counted(Row),
    /// The chunk is in the table, with other holders.
    Excess(Row),
    /// The chunk was trimmed or purged, and a handle is never used again (S2).
    Deleted,
    /// It lies beyond a seal, or under a lease that was never granted.
    Unknown,
}

impl Catalog {
    pub fn row_of(&self, handle: Handle) -> Option<Row> {
        self.table.row(handle.lease.file, handle.index).filter(|row| row.lease == handle.lease.version)
    }

    pub fn is_provisional(&self, handle: Handle) -> bool {
        self.provisional(handle.lease).is_some_and(|seal| handle.index >= seal.first)
    }

    pub fn classify_replica(&self, disk: DiskNumber, handle: Handle) -> ReplicaState {
        let is_open = self.lease(handle.lease).is_some_and(|grant| handle.index >= grant.lease.unrecorded);
        let id = handle.lease.file;
        match (self.row_of(handle), self.file(id)) {
            (Some(row), _) if row.holders.contains(disk) => ReplicaState::Counted(row),
            _ if is_open || self.is_provisional(handle) => ReplicaState::Undecided,
            (Some(row), _) => ReplicaState::Excess(row),
            (None, Some(file)) if handle.lease.version > file.version => ReplicaState::Unknown,
            (None, Some(file)) if self.chunk_size().start_of(handle.index) < file.start => {
                ReplicaState::Deleted
            }
            (None, None) if self.is_skipped_file_id(id) => ReplicaState::Unknown,
            (None, None) if id <= self.head.last_file && self.node(id).is_none() => ReplicaState::Deleted,
            (None, _) => ReplicaState::Unknown,
        }
    }

    /// The process that runs a disk, if any does.
    pub fn incarnation_of(&self, disk: DiskNumber) -> Option<Incarnation> {
        let disk = Some(self.disk(disk)).filter(|disk| disk.state == DiskState::Present)?;
        Some(self.server(disk.server)?.incarnation)
    }

    /// A row's holders, but for those that are destroyed.
    pub fn surviving_holders(&self, row: &Row) -> impl Iterator<Item = DiskNumber> + use<'_> {
        row.holders.iter().filter(|disk| self.disk(*disk).state != DiskState::Destroyed)
    }

    pub(super) fn change_holders(&mut self, changes: &[HolderChange]) -> Result<(), Refusal> {
        let mut answer = Ok(());
        for change in changes {
            answer = answer.and(match *change {
                HolderChange::Add { handle, version, receipt, replaces } => {
                    self.add_holder(handle, version, receipt, replaces)
                }
                HolderChange::Remove { handle, version, disk } => self.remove_holder(handle, version, disk),
            });
        }
        answer
    }

    fn add_holder(
        &mut self,
        handle: Handle,
        version: Version,
        receipt: AdoptReceipt,
        replaces: Option<DiskNumber>,
    ) -> Result<(), Refusal> {
        let mut row = self.row_at_version(handle, version)?;
        self.check_receipt(receipt, self.last_discards.get(&receipt.disk))?;
        if row.holders.contains(receipt.disk) {
            return Ok(());
        }
        self.check_may_gain(receipt.disk, handle)?;
        let mut holders: Vec<_> = self.surviving_holders(&row).collect();
        let is_on_same_server = |disk: &DiskNumber| self.disk(*disk).server == self.disk(receipt.disk).server;
        if holders.len() == 3 || holders.iter().any(is_on_same_server) {
            holders.retain(|disk| Some(*disk) != replaces);
        }
        if holders.len() == 3 || holders.iter().any(is_on_same_server) {
            return Err(stale_command("the chunk has three holders already, or one on the same server"));
        }
        row.holders = holders.into_iter().chain([receipt.disk]).collect();
        self.set_row(handle.lease.file, handle.index, Some(row));
        Ok(())
    }

    /// Refuses a receipt that may no longer be true. `last_discard` is the last entry that could have undone it.
    pub(super) fn check_receipt(
        &self,
        receipt: AdoptReceipt,
        last_discard: Option<&LogIndex>,
    ) -> Result<(), Refusal> {
        if self.incarnation_of(receipt.disk) != Some(receipt.incarnation) {
            return Err(stale_command("the server restarted after it made its copy"));
        }
        if last_discard.is_some_and(|discarded_at| receipt.requested_at < *discarded_at) {
            return Err(stale_command("the disk was told to discard replicas while it made its copy"));
        }
        Ok(())
    }

    /// Whether a chunk has all three of its replicas, or all nine of its pieces. Until then, nothing else of it is discarded.
    pub(super) fn is_complete(&self, handle: Handle, row: &Row) -> bool {
        self.count_present(row.holders.iter()) == 3
            || self.pieces_of(handle).is_some_and(|pieces| self.count_present(pieces.disks()) == PIECES)
    }

    pub(super) fn count_present(&self, disks: impl Iterator<Item = DiskNumber>) -> usize {
        disks.filter(|disk| self.disk(*disk).state == DiskState::Present).count()
    }

    fn remove_holder(&mut self, handle: Handle, version: Version, disk: DiskNumber) -> Result<(), Refusal> {
        let mut row = self.row_at_version(handle, version)?;
        row.holders = row.holders.iter().filter(|holder| *holder != disk).collect();
        self.set_row(handle.lease.file, handle.index, Some(row));
        Ok(())
    }

    pub(super) fn row_at_version(&self, handle: Handle, version: Version) -> Result<Row, Refusal> {
        let row = self.row_of(handle).filter(|row| row.version == version);
        row.ok_or_else(|| stale_command("the chunk has been trimmed, or sealed again"))
    }

    pub(super) fn invalidate_replicas(&mut self, disk: DiskNumber, handles: &[Handle]) -> Answer {
        let mut discards = Vec::new();
        for &handle in handles {
            let may_have_more = self.disk_seal(handle.lease).is_some();
            let mode = match self.classify_replica(disk, handle) {
                ReplicaState::Excess(row) if self.is_complete(handle, &row) => {
                    self.last_discards.insert(disk, self.head.applied);
                    if may_have_more {
                        DiscardMode::PreserveIfLonger(row.digest(), self.frame_key())
                    } else {
                        DiscardMode::Delete
                    }
                }
                ReplicaState::Deleted => match self.sealed_part_of(handle) {
                    Some(sealed) => DiscardMode::PreserveIfLonger(sealed, self.frame_key()),
                    None => DiscardMode::Delete,
                },
                ReplicaState::Unknown if may_have_more => {
                    DiscardMode::PreserveIfLonger(ChunkDigest::default(), self.frame_key())
                }
                ReplicaState::Unknown if self.may_have_lost(handle) => DiscardMode::Preserve,
                ReplicaState::Unknown => DiscardMode::Quarantine,
                ReplicaState::Undecided | ReplicaState::Counted(_) | ReplicaState::Excess(_) => continue,
            };
            discards.push((disk, handle, mode));
        }
        self.discard_requests(discards, Vec::new())
    }

    /// Makes the `Discard` requests, as nothing else does. A disk that misses one is put right by its next audit.
    pub(super) fn discard_requests(
        &self,
        replicas: Vec<(DiskNumber, Handle, DiscardMode)>,
        pieces: Vec<(DiskNumber, PieceName, DiscardMode)>,
    ) -> Answer {
        let mut by_disk = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (disk, handle, mode) in replicas {
            by_disk.entry(disk).or_default().0.push((handle, mode));
        }
        for (disk, name, mode) in pieces {
            by_disk.entry(disk).or_default().1.push((name, mode));
        }
        let request = |(disk, (replicas, pieces))| {
            let (holder, incarnation) = (self.holder(disk)?, self.incarnation_of(disk)?);
            Some((
                holder.addr,
                Discard {
                    log_position: self.log_position(),
                    incarnation,
                    disk: holder.disk,
                    replicas,
                    pieces: Since(pieces),
                },
            ))
        };
        Answer::Discard(by_disk.into_iter().filter_map(request).collect())
    }
}
