//! The last of a disk's free space, which no new lease gets, so that work which is under way can finish.

use protocol::messages::heartbeat::{DiskHealth, DiskReport};

use super::placement::SAMPLE_COUNT;
use super::{Eligibility, ServerRegistry};
use crate::catalog::{Catalog, DiskNumber, ServerNumber};

/// How much of a disk's reserve some work may use. The less that waits for the work, the more it leaves for the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReserveShare {
    /// A new lease, or a copy that has the rest of the cluster to choose from.
    None,
    /// A lease that is already on the disk.
    Lease,
    /// A copy that only redundancy and retention wait for.
    Copy,
    /// A copy without which readers can't get to the end of a file. What it leaves is for the store's own log.
    BlockingCopy,
}

impl ServerRegistry {
    pub fn reserve_bytes(&self, report: &DiskReport) -> u64 {
        (report.total_bytes / 20).min(self.config.reserve_bytes).max(2 * self.chunk_bytes)
    }

    /// Whether, by its last report, the disk could take `bytes` within that share of its reserve. `None` if it hasn't reported.
    pub fn has_room(&self, disk: DiskNumber, bytes: u64, share: ReserveShare) -> Option<bool> {
        let report = self.disk_report(disk)?;
        let divisor = match share {
            ReserveShare::None => 1,
            ReserveShare::Lease => 2,
            ReserveShare::Copy => 4,
            ReserveShare::BlockingCopy => 16,
        };
        Some(report.free_bytes >= bytes + self.reserve_bytes(report) / divisor)
    }

    /// Whether the disk is up and isn't being drained, and can take a copy of `bytes` within that share of its reserve.
    pub fn takes_copy(&self, disk: DiskNumber, bytes: u64, share: ReserveShare) -> bool {
        let is_usable = |server| self.states[&server].eligibility != Eligibility::Ineligible;
        self.disk_entries.get(&disk).is_some_and(|entry| !entry.is_draining && is_usable(entry.server))
            && self.disk_report(disk).is_some_and(|report| report.health == DiskHealth::Healthy)
            && self.has_room(disk, bytes, share) == Some(true)
    }

    /// Picks a disk for a copy that [`place_copy`](Self::place_copy) has found none for, even under maintenance.
    /// It prefers another rack than the
    /// `holders` have, then the `own` disks of the chunk's lease, and then the most free space.
    pub fn place_copy_as_last_resort(
        &self,
        catalog: &Catalog,
        holders: &[DiskNumber],
        own: &[DiskNumber],
        takes_copy: impl Fn(DiskNumber) -> bool,
    ) -> Option<DiskNumber> {
        let server_of = |disk: &DiskNumber| catalog.disk(*disk).server;
        let rack_of = |disk: &DiskNumber| catalog.server(server_of(disk)).map(|server| &server.rack);
        // Only a sample, since thousands of seals may be asking a full cluster.
        let last = self.low_on_space.last().map_or(0, |server| server.0);
        let from = ServerNumber(runtime::random_below(u64::from(last) + 1) as u32);
        let low = self.low_on_space.range(from..).chain(self.low_on_space.range(..from)).copied();
        let eligible = self.copysets.walk(0, runtime::random()).map(|(server, _)| server);
        let maintained = self.maintained.iter().copied().take(SAMPLE_COUNT);
        let servers = low.take(SAMPLE_COUNT).chain(eligible.take(SAMPLE_COUNT)).chain(maintained);
        let disks = own.iter().chain(servers.flat_map(|server| &self.states[&server].server.disks));
        let is_apart = |disk: &&DiskNumber| holders.iter().all(|holder| server_of(holder) != server_of(disk));
        let rank = |disk: &&DiskNumber| {
            let is_new_rack = holders.iter().all(|holder| rack_of(holder) != rack_of(disk));
            (is_new_rack, own.contains(disk), self.disk_report(**disk).map(|report| report.free_bytes))
        };
        disks.filter(is_apart).filter(|disk| takes_copy(**disk)).max_by_key(rank).copied()
    }
}
