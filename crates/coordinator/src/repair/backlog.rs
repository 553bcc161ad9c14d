//! Whether the disks have room for every copy that repair and drains have yet to make.
//!
//! Routine copies leave a part of each disk for appends. A repair that can't be finished would gain little by using that up, and
//! would stop all appends. One that can be finished may use it.

use std::collections::BTreeMap;

use super::disk_status::{DiskStatusTable, Liveness};
use crate::catalog::{DiskNumber, ServerNumber};

/// The copies that a scan has found to be due.
#[derive(Default)]
pub struct Backlog {
    bytes: u64,
    /// How much of that each server can't take, since it has another part of the same chunk.
    barred_bytes: BTreeMap<ServerNumber, u64>,
}

impl Backlog {
    /// Counts one copy of a chunk that has parts on `holders`.
    pub fn add(
        &mut self,
        bytes: u32,
        holders: impl Iterator<Item = DiskNumber>,
        status_table: &DiskStatusTable,
    ) {
        self.bytes += u64::from(bytes);
        for status in holders.map(|disk| status_table.status(disk)).filter(|it| it.liveness == Liveness::Up) {
            *self.barred_bytes.entry(status.location.server).or_default() += u64::from(bytes);
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.bytes += other.bytes;
        other
            .barred_bytes
            .into_iter()
            .for_each(|(server, bytes)| *self.barred_bytes.entry(server).or_default() += bytes);
    }

    /// Whether the servers can take it all between them, and still be given leases.
    pub fn fits(&self, status_table: &DiskStatusTable) -> bool {
        let mut room = BTreeMap::<_, u64>::new();
        for status in status_table.statuses.iter().filter(|it| it.accepts_copies) {
            *room.entry(status.location.server).or_default() += status.room_bytes;
        }
        let usable = |(server, room): (&ServerNumber, &u64)| {
            *room.min(&self.bytes.saturating_sub(self.barred_bytes.get(server).copied().unwrap_or(0)))
        };
        self.bytes > 0 && room.iter().map(usable).sum::<u64>() >= self.bytes
    }
}
