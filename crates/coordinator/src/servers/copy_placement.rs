//! Choosing a disk for a further copy of a chunk.

use std::collections::BTreeSet;

use super::ServerRegistry;
use super::copysets::{RINGS, position};
use crate::catalog::{Catalog, DiskNumber, ServerNumber};

/// In a cluster no larger than one server's set of partners, the copysets are already a good part of all possible trios.
/// Keeping to them would gain little, and would leave some disks idle during a repair.
const SMALL_CLUSTER_SERVERS: usize = 4 * RINGS;

/// Whether a copy to `disk` should be tried first, after so many have failed in a row. A rack that is cut off from the other racks'
/// servers still reaches the leader, and may be the only one that the chunk isn't in. So every second try keeps to the holders' racks.
pub fn suits_retry(catalog: &Catalog, holders: &[DiskNumber], failures: u32, disk: DiskNumber) -> bool {
    let rack_of = |disk: DiskNumber| catalog.server(catalog.disk(disk).server).map(|server| &server.rack);
    failures < 2 || failures % 2 == 1 || holders.iter().any(|holder| rack_of(*holder) == rack_of(disk))
}

impl ServerRegistry {
    /// Picks a disk for one more copy of a chunk, beside the `holders` that are to stay: on another server, in
    /// another rack if one will do, and in a copyset with them, so that repair doesn't spread chunks over ever more trios of
    /// servers. Failing that, it is next to the first holder in a ring.
    /// A stalled disk is chosen only for the sake of a second rack, or if there is no other.
    pub fn place_copy(
        &self,
        catalog: &Catalog,
        holders: &[DiskNumber],
        is_acceptable: impl Fn(DiskNumber) -> bool,
    ) -> Option<DiskNumber> {
        self.place_copy_avoiding(catalog, holders, is_acceptable, |_| false)
    }

    /// Like [`place_copy`](Self::place_copy), but a busy disk is passed over for one that is as good for racks and copysets.
    pub fn place_copy_avoiding(
        &self,
        catalog: &Catalog,
        holders: &[DiskNumber],
        is_acceptable: impl Fn(DiskNumber) -> bool,
        is_busy: impl Fn(DiskNumber) -> bool,
    ) -> Option<DiskNumber> {
        let servers: Vec<_> = holders.iter().map(|disk| catalog.disk(*disk).server).collect();
        let racks: Vec<&str> = servers.iter().filter_map(|it| Some(&*catalog.server(*it)?.rack)).collect();
        let is_small = self.copysets.len() <= SMALL_CLUSTER_SERVERS;
        let completions = if is_small { Vec::new() } else { self.completions(&servers) };
        let cost = |disk: &DiskNumber| {
            let (is_stalled, cost) = self.copy_cost(*disk);
            (is_stalled, is_busy(*disk), cost)
        };
        let disk_on = |server: ServerNumber| {
            let disks = self.disks_with_space(server).filter(|_| !servers.contains(&server));
            disks.filter(|disk| is_acceptable(*disk)).min_by_key(cost)
        };
        let pick = |is_rack_acceptable: &dyn Fn(&str) -> bool, may_be_stalled: bool| {
            let disk_on = |server| disk_on(server).filter(|disk| may_be_stalled || !self.is_stalled(*disk));
            let neighbour = |ring| {
                let from = servers.first().map_or_else(runtime::random, |server| position(ring, *server));
                let walk = self.copysets.walk(ring, from).filter(|(_, rack)| is_rack_acceptable(rack));
                // Among a few servers, the same one may come next in every ring, and would be given all the copies.
                let reach = if is_small { SMALL_CLUSTER_SERVERS } else { 1 };
                walk.map(|(server, _)| server)
                    .filter_map(disk_on)
                    .take(reach)
                    .min_by_key(|disk| is_busy(*disk))
            };
            // Costs change only with heartbeats, so always taking the best would send it everything.
            let first = runtime::random_below(RINGS as u64) as usize;
            let in_copyset =
                completions.iter().filter(|server| is_rack_acceptable(&self.states[server].server.rack));
            let in_copyset = in_copyset.copied().filter_map(disk_on).take(2).min_by_key(cost);
            let eligible = in_copyset
                .or_else(|| [first, (first + 1) % RINGS].into_iter().filter_map(neighbour).min_by_key(cost));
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

    /// The servers that make a copyset with two others, in random order.
    fn completions(&self, servers: &[ServerNumber]) -> Vec<ServerNumber> {
        let &[a, b] = servers else { return Vec::new() };
        let shared =
            self.copysets_of(a).chain(self.copysets_of(b)).filter(|it| it.contains(&a) && it.contains(&b));
        let thirds: BTreeSet<_> = shared.flatten().filter(|server| !servers.contains(server)).collect();
        let mut thirds = Vec::from_iter(thirds);
        thirds.sort_by_cached_key(|_| runtime::random());
        thirds
    }

    /// The copysets that include a server. Some may be given twice.
    pub fn copysets_of(&self, server: ServerNumber) -> impl Iterator<Item = [ServerNumber; 3]> {
        self.copysets.around(server, |_| false).filter(move |copyset| copyset.contains(&server))
    }

    /// The load that a disk would have with a chunk a second more, weighted by its slowness and against its free space.
    pub(super) fn copy_cost(&self, disk: DiskNumber) -> (bool, u64) {
        let rate = self.disk_rate(disk) + self.chunk_bytes;
        (self.is_stalled(disk), (rate as f64 * self.delays.slowness(disk) / self.space_weight(disk)) as u64)
    }
}
