//! Choosing disks: three for a new lease, or one for a further copy of a chunk.

use protocol::{FileId, Refusal, ReplicaSlot};
use runtime::Instant;

use super::ServerRegistry;
use super::copysets::{RINGS, position};
use crate::catalog::{Catalog, DiskNumber, ServerNumber};

/// The best of this many copysets is nearly as good as the best of all, at a cost that doesn't grow.
const SAMPLES: usize = 32;

/// More than any load, so a stalled disk is chosen only if nothing else will do. By its load it would come first.
const STALLED_COST: u64 = 1 << 60;

/// Three disks on three servers, the primary's first.
type Trio = [DiskNumber; 3];

impl ServerRegistry {
    /// Says why not, if there aren't three servers to put a lease on.
    pub fn can_place(&self) -> Result<(), Refusal> {
        match self.copysets.len() + self.benched.len() {
            3.. => Ok(()),
            able if able + self.cramped.len() >= 3 => Err(Refusal::Full),
            able => Err(Refusal::Unavailable(format!(
                "appends need three healthy servers, and the cluster has {able} (of {} in all); start more",
                self.states.len()
            ))),
        }
    }

    /// Picks and books the replicas of a file's next lease. `shunned` are servers that the file's clients couldn't
    /// reach, oldest complaint first. One of them is the primary only if nobody else can be.
    pub fn place(
        &mut self,
        file: FileId,
        shunned: &[ServerNumber],
        now: Instant,
    ) -> Result<[ReplicaSlot; 3], Refusal> {
        self.can_place()?;
        let weight = self.bookings.cancel(file);
        let complaint = |disk: &DiskNumber| shunned.iter().position(|it| *it == self.shelves[disk].server);
        let arrange = |servers: [ServerNumber; 3]| -> Trio {
            let mut trio = servers.map(|server| self.best_disk(server, weight));
            trio.sort_by_key(|disk| (complaint(disk), self.led_by(self.shelves[disk].server)));
            trio
        };
        let trio = if self.copysets.len() >= 3 {
            let copysets = (0..SAMPLES).filter_map(|nth| self.copysets.at(nth % RINGS, runtime::random()));
            let rank = |trio: &Trio| (complaint(&trio[0]), self.cost_of(trio, weight, now));
            copysets.map(arrange).min_by_key(rank).expect("three servers make a copyset")
        } else {
            runtime::cover("a lease is placed on a benched server");
            let mut trio = arrange(self.least_suspect(now));
            // Which of them leads can be what makes the difference.
            trio.rotate_left(runtime::random_below(3) as usize);
            trio.sort_by_key(complaint);
            trio
        };
        self.bookings.book(file, trio, weight);
        Ok(trio.map(|disk| self.replica(disk)))
    }

    /// Brings a file's booking into line with the lease that it turned out to get.
    pub fn refresh_lease_load(&mut self, catalog: &Catalog, file: FileId) {
        let weight = self.bookings.cancel(file);
        if let Some(grant) = catalog.current_lease(file) {
            self.bookings.book(file, grant.disks, weight);
        }
    }

    /// Picks a disk for one more copy of a chunk, beside the `holders` that are to stay: on another server, in
    /// another rack if one will do, and near them in the rings, so that repair makes few new copysets.
    pub fn place_copy(
        &self,
        catalog: &Catalog,
        holders: &[DiskNumber],
        will_do: impl Fn(DiskNumber) -> bool,
    ) -> Option<DiskNumber> {
        let servers: Vec<_> = holders.iter().map(|disk| catalog.disk(*disk).server).collect();
        let racks: Vec<&str> = servers.iter().filter_map(|it| Some(&*catalog.server(*it)?.rack)).collect();
        let cost = |disk: &DiskNumber| self.cost(*disk, self.chunk_bytes);
        let disk_on = |server: ServerNumber| {
            let disks = self.disks_with_room(server).filter(|_| !servers.contains(&server));
            disks.filter(|disk| will_do(*disk)).min_by_key(cost)
        };
        let pick = |rack_will_do: &dyn Fn(&str) -> bool| {
            let neighbour = |ring| {
                let from = servers.first().map_or_else(runtime::random, |server| position(ring, *server));
                let walk = self.copysets.walk(ring, from).filter(|(_, rack)| rack_will_do(rack));
                walk.map(|(server, _)| server).find_map(disk_on)
            };
            // Costs change only with heartbeats, so always taking the best would send it everything.
            let first = runtime::random_below(RINGS as u64) as usize;
            let fit = [first, (first + 1) % RINGS].into_iter().filter_map(neighbour).min_by_key(cost);
            let benched = self.benched.iter().filter(|server| rack_will_do(&self.states[server].server.rack));
            fit.or_else(|| benched.copied().find_map(disk_on))
        };
        pick(&|rack| !racks.contains(&rack)).or_else(|| pick(&|_| true))
    }

    /// When too many are benched to fill a copyset, the trio that works may be any, so every one must get its
    /// chance. Those with fewer failures, and in other racks, get more.
    fn least_suspect(&self, now: Instant) -> [ServerNumber; 3] {
        let fit = self.copysets.walk(0, 0).map(|(server, _)| server);
        // A storm can bench thousands, and every heartbeat waits while they are weighed.
        let stride = (self.benched.len() / SAMPLES).max(1);
        let sample = self.benched.iter().skip(runtime::random_below(stride as u64) as usize).step_by(stride);
        let mut able: Vec<_> = fit.chain(sample.copied()).collect();
        let mut racks = Vec::new();
        std::array::from_fn(|_| {
            let suspicion = |nth: &usize| {
                let state = &self.states[&able[*nth]];
                let same_rack = racks.contains(&&state.server.rack);
                let strikes = state.conduct.failures.strikes(now, &self.config) + 2 * u32::from(same_rack);
                (1 + u64::from(strikes)) * (1 + runtime::random_below(1000))
            };
            let chosen = able.swap_remove((0..able.len()).min_by_key(suspicion).expect("there are three"));
            racks.push(&self.states[&chosen].server.rack);
            chosen
        })
    }

    fn disks_with_room(&self, server: ServerNumber) -> impl Iterator<Item = DiskNumber> {
        self.states[&server].server.disks.iter().copied().filter(|disk| self.has_space(*disk))
    }

    fn is_stalled(&self, disk: DiskNumber) -> bool {
        self.disk_report(disk).is_some_and(|report| report.stalled)
    }

    /// Whether the disk has stalled while another of its server's could take a lease in its place.
    pub fn is_stalled_with_spare(&self, disk: DiskNumber) -> bool {
        self.is_stalled(disk)
            && self.disks_with_room(self.shelves[&disk].server).any(|other| !self.is_stalled(other))
    }

    fn best_disk(&self, server: ServerNumber, weight: u64) -> DiskNumber {
        self.disks_with_room(server).min_by_key(|disk| self.cost(*disk, weight)).expect("it isn't cramped")
    }

    fn led_by(&self, server: ServerNumber) -> u64 {
        self.states[&server].server.disks.iter().map(|disk| self.bookings.load(*disk).led).sum()
    }

    /// A primary has its clients to serve, and sends every byte twice, so its share of that counts as well.
    /// A failure counts as one more lease: enough to decide in a quiet cluster, and nothing in a busy one.
    fn cost_of(&self, trio: &Trio, weight: u64, now: Instant) -> u64 {
        let replica_cost = |disk: &DiskNumber| {
            let failures =
                self.states[&self.shelves[disk].server].conduct.failures.strikes(now, &self.config);
            self.cost(*disk, weight * (1 + u64::from(failures.min(8))))
        };
        trio.iter().map(replica_cost).sum::<u64>() + self.led_by(self.shelves[&trio[0]].server)
    }

    /// The load that a disk would have, scaled so that an empty disk takes up to five times a full one's share.
    /// Room counts in steps, or the one with a few bytes more would get every lease of a quiet cluster.
    fn cost(&self, disk: DiskNumber, weight: u64) -> u64 {
        const STEPS: u64 = 16;
        if self.is_stalled(disk) {
            return STALLED_COST;
        }
        let free =
            self.disk_report(disk).map(|report| report.free_bytes / (report.total_bytes / STEPS).max(1));
        (self.bookings.load(disk).written + weight) * STEPS
            / (free.unwrap_or(STEPS / 2).min(STEPS) + STEPS / 4)
    }

    fn replica(&self, disk: DiskNumber) -> ReplicaSlot {
        let shelf = &self.shelves[&disk];
        let server = &self.states[&shelf.server].server;
        ReplicaSlot { addr: server.addr.clone(), disk: shelf.id, incarnation: server.incarnation }
    }
}
