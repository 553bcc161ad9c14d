//! Choosing disks: three for a new lease, or one for a further copy of a chunk.

use protocol::{FileId, Refusal, ReplicaSlot};
use runtime::Instant;

use super::ServerRegistry;
use super::copysets::{RINGS, position};
use crate::catalog::{Catalog, DiskNumber, ServerNumber};

/// The best of this many copysets is nearly as good as the best of all, at a cost that doesn't grow.
const SAMPLE_COUNT: usize = 32;

/// More than any load, so a stalled disk is chosen only if nothing else will do. By its load it would come first.
const STALLED_COST: u64 = 1 << 60;

/// Three disks on three servers, the primary's first.
type ReplicaDisks = [DiskNumber; 3];

impl ServerRegistry {
    /// Fails, saying why, if there aren't three servers to put a lease on.
    pub fn can_place(&self) -> Result<(), Refusal> {
        match self.copysets.len() + self.excluded.len() {
            3.. => Ok(()),
            usable if usable + self.low_on_space.len() >= 3 => Err(Refusal::Full),
            usable => Err(Refusal::Unavailable(format!(
                "appends need three healthy servers, and the cluster has {usable} (of {} in all); start more",
                self.states.len()
            ))),
        }
    }

    /// Picks the replicas of a file's next lease, and counts its load. `unreachable_primaries` are servers that the
    /// file's clients couldn't reach, oldest report first. One of them is the primary only if nobody else can be.
    pub fn place(
        &mut self,
        file: FileId,
        unreachable_primaries: &[ServerNumber],
        now: Instant,
    ) -> Result<[ReplicaSlot; 3], Refusal> {
        self.can_place()?;
        let rate = self.lease_load.remove(file);
        let unreachable_rank = |disk: &DiskNumber| {
            unreachable_primaries.iter().position(|it| *it == self.disk_entries[disk].server)
        };
        let arrange = |servers: [ServerNumber; 3]| -> ReplicaDisks {
            let mut disks = servers.map(|server| self.best_disk(server, rate));
            disks.sort_by_key(|disk| {
                (unreachable_rank(disk), self.primary_load(self.disk_entries[disk].server))
            });
            disks
        };
        let disks = if self.copysets.len() >= 3 {
            let copysets =
                (0..SAMPLE_COUNT).filter_map(|nth| self.copysets.at(nth % RINGS, runtime::random()));
            let rank =
                |disks: &ReplicaDisks| (unreachable_rank(&disks[0]), self.lease_cost(disks, rate, now));
            copysets.map(arrange).min_by_key(rank).expect("three servers make a copyset")
        } else {
            runtime::cover("a lease is placed on an excluded server");
            let mut disks = arrange(self.pick_among_excluded(now));
            // Whether a one-way fault breaks a lease can depend on which server is the primary, so that is random too.
            disks.rotate_left(runtime::random_below(3) as usize);
            disks.sort_by_key(unreachable_rank);
            disks
        };
        self.lease_load.insert(file, disks, rate);
        Ok(disks.map(|disk| self.replica_slot(disk)))
    }

    /// Brings a file's load into line with the lease that the catalog has for it, which may not be the one placed.
    pub fn refresh_lease_load(&mut self, catalog: &Catalog, file: FileId) {
        let rate = self.lease_load.remove(file);
        if let Some(grant) = catalog.current_leases(file).last() {
            self.lease_load.insert(file, grant.disks, rate);
        }
    }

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
        let cost = |disk: &DiskNumber| self.disk_cost(*disk, self.chunk_bytes);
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

    /// Picks three servers at random, when too many are excluded to fill a copyset. Any three may be the ones that work
    /// together, so all get a chance, but those with fewer failures, and in other racks, get a better one.
    fn pick_among_excluded(&self, now: Instant) -> [ServerNumber; 3] {
        let eligible = self.copysets.walk(0, 0).map(|(server, _)| server);
        // Only a sample: a burst of failovers can exclude thousands, and every heartbeat waits while they are compared.
        let stride = (self.excluded.len() / SAMPLE_COUNT).max(1);
        let sample = self.excluded.iter().skip(runtime::random_below(stride as u64) as usize).step_by(stride);
        let mut usable: Vec<_> = eligible.chain(sample.copied()).collect();
        let mut racks = Vec::new();
        std::array::from_fn(|_| {
            let penalty = |nth: &usize| {
                let state = &self.states[&usable[*nth]];
                let same_rack = racks.contains(&&state.server.rack);
                let failures = state.history.failures.count(now, &self.config) + 2 * u32::from(same_rack);
                (1 + u64::from(failures)) * (1 + runtime::random_below(1000))
            };
            let chosen = usable.swap_remove((0..usable.len()).min_by_key(penalty).expect("there are three"));
            racks.push(&self.states[&chosen].server.rack);
            chosen
        })
    }

    fn disks_with_space(&self, server: ServerNumber) -> impl Iterator<Item = DiskNumber> {
        self.states[&server].server.disks.iter().copied().filter(|disk| self.has_space(*disk))
    }

    pub fn is_stalled(&self, disk: DiskNumber) -> bool {
        self.disk_report(disk).is_some_and(|report| report.stalled)
    }

    /// Whether the disk has stalled while another of its server's could take a lease in its place.
    pub fn is_stalled_with_alternative(&self, disk: DiskNumber) -> bool {
        self.is_stalled(disk)
            && self.disks_with_space(self.disk_entries[&disk].server).any(|other| !self.is_stalled(other))
    }

    fn best_disk(&self, server: ServerNumber, rate: u64) -> DiskNumber {
        self.disks_with_space(server)
            .min_by_key(|disk| self.disk_cost(*disk, rate))
            .expect("the server has a disk with space")
    }

    /// The rate of the leases that the server is the primary of.
    fn primary_load(&self, server: ServerNumber) -> u64 {
        self.states[&server].server.disks.iter().map(|disk| self.lease_load.disk_load(*disk).as_primary).sum()
    }

    /// The cost of putting a lease on these disks.
    ///
    /// A primary has its clients to serve, and sends every byte twice, so its share of that counts as well.
    /// A failure counts as one more lease: enough to decide in a quiet cluster, and nothing in a busy one.
    fn lease_cost(&self, disks: &ReplicaDisks, rate: u64, now: Instant) -> u64 {
        let replica_cost = |disk: &DiskNumber| {
            let failures =
                self.states[&self.disk_entries[disk].server].history.failures.count(now, &self.config);
            self.disk_cost(*disk, rate * (1 + u64::from(failures.min(8))))
        };
        disks.iter().map(replica_cost).sum::<u64>() + self.primary_load(self.disk_entries[&disks[0]].server)
    }

    /// The load that a disk would have, scaled so that an empty disk takes up to five times a full one's share.
    /// Free space counts in steps, or the one with a few bytes more would get every lease of a quiet cluster.
    fn disk_cost(&self, disk: DiskNumber, rate: u64) -> u64 {
        const STEPS: u64 = 16;
        if self.is_stalled(disk) {
            return STALLED_COST;
        }
        let free =
            self.disk_report(disk).map(|report| report.free_bytes / (report.total_bytes / STEPS).max(1));
        (self.lease_load.disk_load(disk).written + rate) * STEPS
            / (free.unwrap_or(STEPS / 2).min(STEPS) + STEPS / 4)
    }

    fn replica_slot(&self, disk: DiskNumber) -> ReplicaSlot {
        let entry = &self.disk_entries[&disk];
        let server = &self.states[&entry.server].server;
        ReplicaSlot { addr: server.addr.clone(), disk: entry.id, incarnation: server.incarnation }
    }
}
