//! Searching for the copyset that suits a new lease best.

use protocol::LeaseId;
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::capacities::Machine;
use super::copysets::{RINGS, position};
use super::lease_load::{DiskLoad, ReplicaDisks};
use super::{PlacementRequest, ServerRegistry};
use crate::catalog::{DiskNumber, ServerNumber};

/// The search tries the copysets of this many servers, each the least loaded of `DRAWS_PER_ANCHOR`. That is nearly as
/// good as a free choice of any three servers, and its cost doesn't grow with the cluster.
const ANCHOR_COUNT: usize = 3;
const DRAWS_PER_ANCHOR: usize = 8;
/// How many trios are tried that step round the servers of the file's other leases, if no copyset is clear of them.
const DETOUR_COUNT: usize = 32;

/// What a lease weighs on top of its rate, in bytes a second, so that idle leases are spread too.
const LEASE_WEIGHT: u64 = 256 << 10;
/// Well below this utilisation, free space decides where leases go. Well above it, only utilisation does.
const UTILISATION_NOTICED: f64 = 0.25;
/// A machine that has another of the file's leases costs as much as a disk at this utilisation, and a server as much
/// again. So a file's leases stay apart, unless the machines that are left have next to no room.
const SIBLING_UTILISATION: f64 = 0.75;

/// Places one request's leases in turn, each on the cluster as it would be after those before.
pub struct Planner<'a> {
    registry: &'a ServerRegistry,
    request: PlacementRequest<'a>,
    /// Of each new lease, in bytes a second.
    pub rate: u64,
    now: Instant,
    /// The disks whose load differs from the registry's.
    changed: FxHashMap<DiskNumber, DiskLoad>,
    /// How many replicas of the file's other leases each machine has, and each server.
    siblings_by_machine: FxHashMap<Machine, u32>,
    siblings_by_server: FxHashMap<ServerNumber, u32>,
}

/// What a choice costs. Each field decides only among choices that tie on those above it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Cost {
    unreachable_rank: Option<usize>,
    /// By its load, a stalled disk would come first.
    stalled_count: usize,
    load: f64,
}

impl<'a> Planner<'a> {
    pub fn new(registry: &'a ServerRegistry, request: PlacementRequest<'a>, now: Instant) -> Self {
        let PlacementRequest { file, predecessors, count, .. } = request;
        let lease_load = &registry.lease_load;
        let mut planner = Self {
            registry,
            request,
            rate: request.rate.unwrap_or_else(|| lease_load.successor_rate(file, predecessors, count)),
            now,
            changed: FxHashMap::default(),
            siblings_by_machine: FxHashMap::default(),
            siblings_by_server: FxHashMap::default(),
        };
        let predecessor = |&version| lease_load.lease(LeaseId { file, version });
        for lease in predecessors.iter().filter_map(predecessor).filter(|lease| !lease.is_replaced) {
            planner.add_load(lease.disks, lease.rate, -1);
        }
        for disks in lease_load.disks_of(file, predecessors) {
            planner.add_sibling(disks);
        }
        planner
    }

    pub fn place_next(&mut self) -> ReplicaDisks {
        let disks = if self.registry.copysets.len() >= 3 {
            self.search()
        } else {
            runtime::cover("a lease is placed on an excluded server");
            let mut disks = self.arrange(self.registry.pick_among_excluded(self.now)).1;
            // Whether a one-way fault breaks a lease can depend on which server is the primary, so that is random too.
            disks.rotate_left(runtime::random_below(3) as usize);
            disks.sort_by_key(|disk| self.unreachable_rank(*disk));
            disks
        };
        self.add_load(disks, self.rate, 1);
        self.add_sibling(disks);
        disks
    }

    /// What the disk's utilisation would be, with the leases that have been placed so far.
    pub fn utilisation(&self, disk: DiskNumber) -> f64 {
        self.load(disk).rate as f64 / self.registry.disk_capacity(disk) as f64
    }

    fn search(&self) -> ReplicaDisks {
        let copysets = &self.registry.copysets;
        let anchor = |_| {
            let drawn = (0..DRAWS_PER_ANCHOR).map(|_| copysets.random_server());
            cheapest(drawn.map(|server| (self.best_disk(server).0, server))).map(|(_, server)| server)
        };
        let trios = (0..ANCHOR_COUNT).filter_map(anchor).flat_map(|server| copysets.around(server));
        let best =
            cheapest(trios.map(|servers| self.arrange(servers))).expect("three servers make a copyset");

        let has_sibling = |server| self.siblings_by_server.contains_key(&server);
        let has_three_left = copysets.len() >= self.siblings_by_server.len() + 3;
        if !has_three_left || !best.1.iter().any(|disk| has_sibling(self.server_of(*disk))) {
            return best.1;
        }
        let detour = |ring| copysets.at(ring, position(ring, copysets.random_server()), has_sibling);
        let detours = (0..DETOUR_COUNT).filter_map(|nth| detour(nth % RINGS)).map(|trio| self.arrange(trio));
        cheapest([best].into_iter().chain(detours)).unwrap_or(best).1
    }

    /// Takes each server's best disk, and puts first the one whose server is the least busy as a primary. A primary has
    /// its clients to serve, and sends every byte twice, so its share of that is a cost as well.
    fn arrange(&self, servers: [ServerNumber; 3]) -> (Cost, ReplicaDisks) {
        let mut replicas = servers.map(|server| {
            let (cost, disk) = self.best_disk(server);
            (Cost { unreachable_rank: self.unreachable_rank(disk), ..cost }, self.primary_cost(disk), disk)
        });
        replicas.sort_by(|a, b| a.0.unreachable_rank.cmp(&b.0.unreachable_rank).then(a.1.total_cmp(&b.1)));
        let (Cost { unreachable_rank, .. }, primary_cost, _) = replicas[0];
        let cost = Cost {
            unreachable_rank,
            stalled_count: replicas.iter().map(|(cost, ..)| cost.stalled_count).sum(),
            load: replicas.iter().map(|(cost, ..)| cost.load).sum::<f64>() + primary_cost,
        };
        (cost, replicas.map(|(.., disk)| disk))
    }

    fn best_disk(&self, server: ServerNumber) -> (Cost, DiskNumber) {
        let costed = self.registry.disks_with_space(server).map(|disk| (self.replica_cost(disk), disk));
        cheapest(costed).expect("the server has a disk with space")
    }

    /// The cost of one more replica on this disk: how it would queue, and how fast it would fill.
    ///
    /// A failure counts as one more lease, and only towards filling: enough to decide in a quiet cluster, and nothing in
    /// a busy one.
    fn replica_cost(&self, disk: DiskNumber) -> Cost {
        let registry = self.registry;
        let server = self.server_of(disk);
        let state = &registry.states[&server];
        let capacity = registry.disk_capacity(disk) as f64;
        let load = self.load(disk);

        let failures = state.history.failures.count(self.now, &registry.config);
        let added = (self.rate + LEASE_WEIGHT) * (1 + u64::from(failures.min(8)));
        let weight = load.rate + load.lease_count * LEASE_WEIGHT + added;
        let filling = weight as f64 / capacity / registry.space_weight(disk);

        let queueing = queueing_cost((load.rate + self.rate) as f64 / capacity);
        let siblings = [self.siblings_by_machine.get(&state.machine), self.siblings_by_server.get(&server)];
        let sharing =
            f64::from(siblings.into_iter().flatten().sum::<u32>()) * queueing_cost(SIBLING_UTILISATION);
        Cost {
            unreachable_rank: None,
            stalled_count: registry.is_stalled(disk).into(),
            load: queueing + filling + sharing,
        }
    }

    /// The weight of the leases that the disk's server would be the primary of, against the capacity of its disks.
    fn primary_cost(&self, disk: DiskNumber) -> f64 {
        let disks = || self.registry.disks_with_space(self.server_of(disk));
        let weight = |load: DiskLoad| load.primary_rate + load.primary_count * LEASE_WEIGHT;
        let weight = disks().map(|disk| weight(self.load(disk))).sum::<u64>() + self.rate + LEASE_WEIGHT;
        weight as f64 / disks().map(|disk| self.registry.disk_capacity(disk)).sum::<u64>() as f64
    }

    fn unreachable_rank(&self, disk: DiskNumber) -> Option<usize> {
        self.request.unreachable_primaries.iter().position(|server| *server == self.server_of(disk))
    }

    fn server_of(&self, disk: DiskNumber) -> ServerNumber {
        self.registry.disk_entries[&disk].server
    }

    fn load(&self, disk: DiskNumber) -> DiskLoad {
        self.changed.get(&disk).copied().unwrap_or_else(|| self.registry.lease_load.disk_load(disk))
    }

    fn add_load(&mut self, disks: ReplicaDisks, rate: u64, sign: i64) {
        for (slot, disk) in disks.into_iter().enumerate() {
            let load = self.changed.entry(disk).or_insert_with(|| self.registry.lease_load.disk_load(disk));
            load.add(rate, slot == 0, sign);
        }
    }

    fn add_sibling(&mut self, disks: ReplicaDisks) {
        for entry in disks.iter().filter_map(|disk| self.registry.disk_entries.get(disk)) {
            *self.siblings_by_machine.entry(self.registry.states[&entry.server].machine).or_default() += 1;
            *self.siblings_by_server.entry(entry.server).or_default() += 1;
        }
    }
}

/// An append waits for the slowest of its three disks. This rises so steeply that a sum over them is decided by the
/// busiest, while the other two still break ties.
fn queueing_cost(utilisation: f64) -> f64 {
    (utilisation / UTILISATION_NOTICED).powi(4)
}

/// The first of the choices with the least cost.
fn cheapest<T>(choices: impl Iterator<Item = (Cost, T)>) -> Option<(Cost, T)> {
    choices.reduce(|best, next| if next.0 < best.0 { next } else { best })
}
