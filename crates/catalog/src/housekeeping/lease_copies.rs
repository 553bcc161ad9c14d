//! Copies of a skipped lease's chunks, which stand in for its disks if those are destroyed before its seal (S12).

use protocol::{LeaseId, Offset, Refusal};
use serde::{Deserialize, Serialize};

use super::stale_command;
use crate::{Catalog, DiskNumber, DiskState, Grant, Stage};

/// The most copies that a lease keeps. Those on destroyed disks don't count.
pub const LEASE_COPIES_MAX: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseCopy {
    pub disk: DiskNumber,
    /// The disk has good frames of the lease's unrecorded chunks up to here.
    pub end: Offset,
    /// Its source had a bad frame after that, and what followed couldn't all be copied.
    pub is_cut_short: bool,
}

impl Catalog {
    /// The disks that a lease's seal asks, by slot. A copy is a prefix of the same bytes as any replica (S2), so it can
    /// answer in place of a destroyed disk. It never answers for a silent one, which may have more. One that is cut
    /// short would say that the lease ends there, so it answers only when no disk is left.
    pub fn seal_disks(&self, grant: &Grant) -> [DiskNumber; 3] {
        let usable = grant.copies.iter().filter(|copy| !copy.is_cut_short || self.has_only_copies(grant));
        let mut copies = usable.map(|copy| copy.disk).filter(|disk| !self.is_destroyed(*disk));
        grant.disks.map(|disk| if self.is_destroyed(disk) { copies.next().unwrap_or(disk) } else { disk })
    }

    /// The disks that a lease has been copied to, until its seal is final. They may have frames that have since rotted on its
    /// own disks.
    pub fn lease_copies(&self, id: LeaseId) -> Vec<DiskNumber> {
        let unsealed = self.lease(id).into_iter().flat_map(|grant| &grant.copies).map(|copy| &copy.disk);
        let sealed = self.provisional(id).into_iter().flat_map(|seal| &seal.copies);
        unsealed.chain(sealed).copied().filter(|disk| !self.is_destroyed(*disk)).collect()
    }

    /// The three disks that a lease was granted on, until its seal is final.
    pub fn own_disks(&self, id: LeaseId) -> Vec<DiskNumber> {
        let disks = self.lease(id).map(|grant| grant.disks).or(self.provisional(id).map(|seal| seal.disks));
        disks.into_iter().flatten().collect()
    }

    /// The offset that a lease's seal must reach. A seal from copies alone must find all that was copied, and more if
    /// a copy is cut short.
    pub fn least_seal_end(&self, grant: &Grant) -> Offset {
        let copies = grant.copies.iter().filter(|_| self.has_only_copies(grant));
        copies
            .map(|copy| Offset(copy.end.0.saturating_add(copy.is_cut_short.into())))
            .fold(grant.commit, Offset::max)
    }

    fn has_only_copies(&self, grant: &Grant) -> bool {
        grant.disks.iter().all(|disk| self.is_destroyed(*disk))
    }

    pub(super) fn add_lease_copy(&mut self, id: LeaseId, copy: LeaseCopy) -> Result<(), Refusal> {
        let grant = self.lease(id).filter(|grant| grant.stage == Stage::Skipped).ok_or(Refusal::NoLease)?;
        let is_outdone = grant.copies.iter().any(|it| it.disk == copy.disk && it.end > copy.end);
        let mut copies = grant.copies.clone();
        copies.retain(|it| it.disk != copy.disk && !self.is_destroyed(it.disk));
        let is_spare = self.servers.has_disk(copy.disk) && !grant.disks.contains(&copy.disk);
        if is_outdone || !is_spare || copies.len() >= LEASE_COPIES_MAX {
            return Err(stale_command("the lease has no use for that copy"));
        }
        copies.push(copy);
        copies.sort_by_key(|it| std::cmp::Reverse(it.end));
        self.grant_mut(id).copies = copies;
        Ok(())
    }

    pub(crate) fn is_destroyed(&self, disk: DiskNumber) -> bool {
        self.disk(disk).state == DiskState::Destroyed
    }
}
