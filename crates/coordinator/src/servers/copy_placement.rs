//! Choosing a disk for a further copy of a chunk.

use super::ServerRegistry;
use super::copysets::{RINGS, position};
use crate::catalog::{Catalog, DiskNumber, ServerNumber};

impl ServerRegistry {
    /// Picks a disk for one more copy of a chunk, beside the `holders` that are to stay: on another server, in
    /// another rack if one will do, and near them in the rings, so that repair makes few new copysets.
    /// A stalled disk is chosen only for the sake of a second rack, or if there is no other.
    pub fn place_copy(
        &self,
        catalog: &Catalog,
        holders: &[DiskNumber],
        is_acceptable: impl Fn(DiskNumber) -> bool,
    ) -> Option<DiskNumber> {
        let servers: Vec<_> = holders.iter().map(|disk| catalog.disk(*disk).server).collect();
        let racks: Vec<&str> = servers.iter().filter_map(|it| Some(&*catalog.server(*it)?.rack)).collect();
        let cost = |disk: &DiskNumber| self.copy_cost(*disk);
        let disk_on = |server: ServerNumber| {
            let disks = self.disks_with_space(server).filter(|_| !servers.contains(&server));
            disks.filter(|disk| is_acceptable(*disk)).min_by_key(cost)
        };
        let pick = |is_rack_acceptable: &dyn Fn(&str) -> bool, may_be_stalled: bool| {
            let disk_on = |server| disk_on(server).filter(|disk| may_be_stalled || !self.is_stalled(*disk));
            let neighbour = |ring| {
                let from = servers.first().map_or_else(runtime::random, |server| position(ring, *server));
                let walk = self.copysets.walk(ring, from).filter(|(_, rack)| is_rack_acceptable(rack));
                walk.map(|(server, _)| server).find_map(disk_on)
            };
            // Costs change only with heartbeats, so always taking the best would send it everything.
            let first = runtime::random_below(RINGS as u64) as usize;
            let eligible = [first, (first + 1) % RINGS].into_iter().filter_map(neighbour).min_by_key(cost);
            let excluded =
                self.excluded.iter().filter(|server| is_rack_acceptable(&self.states[server].server.rack));
            eligible.or_else(|| excluded.copied().find_map(disk_on))
        };
        let is_new_rack = |rack: &str| !racks.contains(&rack);
        let spans_two_racks = racks.iter().any(|rack| *rack != racks[0]);
        pick(&is_new_rack, false)
            .or_else(|| spans_two_racks.then(|| pick(&|_| true, false))?)
            .or_else(|| pick(&is_new_rack, true))
            .or_else(|| pick(&|_| true, false))
            .or_else(|| pick(&|_| true, true))
    }

    /// The load that a disk would have with a chunk a second more, weighted by its slowness and against its free space.
    fn copy_cost(&self, disk: DiskNumber) -> (bool, u64) {
        let rate = self.disk_rate(disk) + self.chunk_bytes;
        (self.is_stalled(disk), (rate as f64 * self.delays.slowness(disk) / self.space_weight(disk)) as u64)
    }
}
