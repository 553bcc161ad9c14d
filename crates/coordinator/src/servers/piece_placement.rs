//! Choosing disks for the pieces of a coded chunk.
//!
//! A chunk's pieces stand next to each other in one of the [rings](super::copysets). Four failures at once then lose a chunk
//! only if they are neighbours there.

use super::ServerRegistry;
use super::copysets::{RINGS, position};
use crate::catalog::{Catalog, DiskNumber, ServerNumber};

impl ServerRegistry {
    /// Picks `count` disks beside those that are `staying`, each on a server of its own. They are spread over the racks as evenly
    /// as they can be, and none is added to a rack that has `per_rack_max`. A stalled or penalized server is a last resort.
    pub fn place_pieces(
        &self,
        catalog: &Catalog,
        staying: &[DiskNumber],
        count: usize,
        per_rack_max: usize,
        is_acceptable: impl Fn(DiskNumber) -> bool,
    ) -> Option<Vec<DiskNumber>> {
        let mut servers: Vec<_> = staying.iter().map(|disk| catalog.disk(*disk).server).collect();
        let mut racks: Vec<&str> =
            servers.iter().filter_map(|it| Some(&*catalog.server(*it)?.rack)).collect();
        let (ring, from) = shortest_arc(&servers).unwrap_or_else(|| self.random_start());
        let fair_share = (staying.len() + count).div_ceil(self.copysets.racks().max(1)).min(per_rack_max);
        let passes =
            (fair_share..=per_rack_max).map(|per_rack| (per_rack, false)).chain([(per_rack_max, true)]);
        let mut chosen = Vec::new();
        for (per_rack, is_last_resort) in passes {
            let excluded = self.excluded.iter().map(|server| (*server, &*self.states[server].server.rack));
            for (server, rack) in self.copysets.walk(ring, from).chain(excluded.filter(|_| is_last_resort)) {
                if chosen.len() == count {
                    return Some(chosen);
                }
                if servers.contains(&server) || racks.iter().filter(|it| **it == rack).count() >= per_rack {
                    continue;
                }
                let disks =
                    self.disks_with_space(server).filter(|disk| is_last_resort || !self.is_stalled(*disk));
                if let Some(disk) =
                    disks.filter(|disk| is_acceptable(*disk)).min_by_key(|disk| self.piece_cost(*disk))
                {
                    chosen.push(disk);
                    servers.push(server);
                    racks.push(rack);
                }
            }
        }
        (chosen.len() == count).then_some(chosen)
    }

    /// Costs change only with heartbeats, so without the random factor one of a server's disks would get all its pieces.
    fn piece_cost(&self, disk: DiskNumber) -> (bool, u64) {
        let (is_stalled, cost) = self.copy_cost(disk);
        (is_stalled, cost.saturating_add(runtime::random_below(cost.max(1))))
    }

    fn random_start(&self) -> (usize, u64) {
        let ring = runtime::random_below(RINGS as u64) as usize;
        (ring, if self.copysets.len() == 0 { 0 } else { position(ring, self.copysets.random_server()) })
    }
}

/// The ring in which these servers are closest together, and the position of the first of them there.
fn shortest_arc(servers: &[ServerNumber]) -> Option<(usize, u64)> {
    let starts =
        (0..RINGS).flat_map(|ring| servers.iter().map(move |server| (ring, position(ring, *server))));
    starts.min_by_key(|&(ring, start)| servers.iter().map(|it| position(ring, *it).wrapping_sub(start)).max())
}
