//! The seals that rested on disks alone, so that a replica which turns up with more is reported and not dropped (S11).
//!
//! Beyond the seal of a live replica nothing was acknowledged. But restarted replicas may all have been old images, and
//! the disks that counted as destroyed may only have been unmounted.

use protocol::messages::width::MAX_WIDTH;
use protocol::{LeaseId, Version};
use serde::{Deserialize, Serialize};

use super::Catalog;

/// How many a file remembers: those of its last two power cuts, however wide it is.
const DISK_SEALS_MAX: usize = 2 * MAX_WIDTH as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSeal {
    lease: Version,
    /// How many of the lease's three disks answered.
    pub witnesses: u8,
}

impl Catalog {
    pub fn disk_seal(&self, lease: LeaseId) -> Option<DiskSeal> {
        self.file(lease.file)?.disk_seals.iter().rfind(|seal| seal.lease == lease.version).copied()
    }

    pub(super) fn note_disk_seal(&mut self, lease: LeaseId, witnesses: usize) {
        let seals = &mut self.file_mut(lease.file).disk_seals;
        if seals.len() == DISK_SEALS_MAX {
            seals.remove(0);
        }
        seals.push(DiskSeal { lease: lease.version, witnesses: witnesses as u8 });
    }
}
