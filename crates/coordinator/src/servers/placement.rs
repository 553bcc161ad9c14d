//! Choosing three disks for each new lease.

use protocol::{FileId, LeaseId, Refusal, ReplicaSlot, Version};
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::ServerRegistry;
use super::capacities::Machine;
use super::copysets::{RINGS, position};
use super::lease_load::{DiskLoad, ReplicaDisks};
use crate::catalog::{DiskNumber, ServerNumber};

/// The best of this many copysets is nearly as good as the best of all, at a cost that doesn't grow.
const SAMPLE_COUNT: usize = 32;

/// What a lease weighs on top of its rate, in bytes a second, so that idle leases are spread too.
const LEASE_WEIGHT: u64 = 256 << 10;

/// The search, the cost and whether to leave the copysets, while the model compares them.
static OPTIONS: std::sync::LazyLock<Vec<String>> = std::sync::LazyLock::new(|| {
    let options = std::env::var("TALLYFS_PLACEMENT").unwrap_or_else(|_| "arcs sum keep".to_owned());
    options.split(' ').map(str::to_owned).collect()
});

/// Asks for places for some of a file's leases.
#[derive(Clone, Copy, Debug)]
pub struct PlacementRequest<'a> {
    pub file: FileId,
    pub count: u32,
    /// The leases that the new ones replace. Their load leaves their disks, and the new ones share it equally.
    pub predecessors: &'a [Version],
    /// What each new lease is expected to carry, in bytes a second, if that isn't its share of its predecessors' rate.
    pub rate: Option<u64>,
    /// Servers that the file's clients couldn't reach, oldest report first. One of them is a primary only if nobody
    /// else can be.
    pub unreachable_primaries: &'a [ServerNumber],
}

impl PlacementRequest<'_> {
    pub fn new(file: FileId, count: u32) -> Self {
        Self { file, count, predecessors: &[], rate: None, unreachable_primaries: &[] }
    }
}

/// Where some new leases would go.
#[derive(Clone, Debug)]
pub struct Placement {
    /// For each lease, the primary and then the secondaries.
    pub replicas: Vec<[ReplicaSlot; 3]>,
    /// What each is expected to carry, in bytes a second.
    pub rate: u64,
    /// The utilisation that the busiest of their disks would have.
    pub utilisation: f64,
    /// The capacity of the slowest of their disks.
    pub capacity: u64,
    disks: Vec<ReplicaDisks>,
}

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

    /// Picks the replicas of new leases, and counts their load in place of their predecessors'. Once their grant has
    /// committed or failed, call [`refresh_lease_load`](Self::refresh_lease_load).
    pub fn place(&mut self, request: PlacementRequest, now: Instant) -> Result<Placement, Refusal> {
        let placement = self.plan(request, now)?;
        self.lease_load.reserve(request.file, request.predecessors, &placement.disks, placement.rate);
        Ok(placement)
    }

    /// What [`place`](Self::place) might do, with nothing counted. It samples at random, so two answers can differ.
    pub fn plan(&self, request: PlacementRequest, now: Instant) -> Result<Placement, Refusal> {
        self.can_place()?;
        let mut planner = Planner::new(self, request, now);
        let disks: Vec<_> = (0..request.count).map(|_| planner.place_next()).collect();
        let utilisation =
            |disk: &DiskNumber| planner.load(*disk).rate as f64 / self.disk_capacity(*disk) as f64;
        Ok(Placement {
            replicas: disks.iter().map(|disks| disks.map(|disk| self.replica_slot(disk))).collect(),
            rate: planner.rate,
            utilisation: disks.iter().flatten().map(utilisation).fold(0.0, f64::max),
            capacity: disks.iter().flatten().map(|disk| self.disk_capacity(*disk)).min().unwrap_or(0),
            disks,
        })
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

    pub(super) fn disks_with_space(&self, server: ServerNumber) -> impl Iterator<Item = DiskNumber> {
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

    /// From 1 for an empty disk to a fifth for a full one. Free space counts in steps, or the disk with a few bytes
    /// more would get every lease of a quiet cluster.
    pub(super) fn space_weight(&self, disk: DiskNumber) -> f64 {
        const STEPS: u64 = 16;
        let free =
            self.disk_report(disk).map(|report| report.free_bytes / (report.total_bytes / STEPS).max(1));
        (free.unwrap_or(STEPS / 2).min(STEPS) + STEPS / 4) as f64 / (STEPS + STEPS / 4) as f64
    }

    fn replica_slot(&self, disk: DiskNumber) -> ReplicaSlot {
        let entry = &self.disk_entries[&disk];
        let server = &self.states[&entry.server].server;
        ReplicaSlot { addr: server.addr.clone(), disk: entry.id, incarnation: server.incarnation }
    }
}

/// Places one request's leases in turn, on the cluster as it would be after those before.
struct Planner<'a> {
    registry: &'a ServerRegistry,
    request: PlacementRequest<'a>,
    rate: u64,
    now: Instant,
    /// The disks whose load differs from the registry's.
    changed: FxHashMap<DiskNumber, DiskLoad>,
    /// How many replicas of the file's other leases each machine has.
    siblings: FxHashMap<Machine, u32>,
}

/// What a choice of disks costs. Each field decides only among choices that tie on those above it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Cost {
    unreachable_rank: Option<usize>,
    /// By its load, a stalled disk would come first.
    stalled_count: usize,
    sibling_count: u32,
    load: f64,
}

impl<'a> Planner<'a> {
    fn new(registry: &'a ServerRegistry, request: PlacementRequest<'a>, now: Instant) -> Self {
        let PlacementRequest { file, predecessors, count, .. } = request;
        let lease_load = &registry.lease_load;
        let rate = request.rate.unwrap_or_else(|| lease_load.successor_rate(file, predecessors, count));
        let mut planner = Self {
            registry,
            request,
            rate,
            now,
            changed: FxHashMap::default(),
            siblings: FxHashMap::default(),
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

    fn place_next(&mut self) -> ReplicaDisks {
        let copysets = &self.registry.copysets;
        let disks = if copysets.len() >= 3 {
            self.search()
        } else {
            runtime::cover("a lease is placed on an excluded server");
            let mut disks = self.arrange(self.registry.pick_among_excluded(self.now));
            // Whether a one-way fault breaks a lease can depend on which server is the primary, so that is random too.
            disks.rotate_left(runtime::random_below(3) as usize);
            disks.sort_by_key(|disk| self.unreachable_rank(*disk));
            disks
        };
        self.add_load(disks, self.rate, 1);
        self.add_sibling(disks);
        disks
    }

    fn search(&self) -> ReplicaDisks {
        let copysets = &self.registry.copysets;
        let at = |ring, server| copysets.at(ring, position(ring, server), |_| false);
        let server_cost = |server: ServerNumber| {
            let disk = self.best_disk(server);
            (self.sibling_count(disk), self.disk_cost(disk))
        };
        let least_loaded = |count, allows: &dyn Fn(ServerNumber) -> bool| {
            let sample = (0..count).map(|_| copysets.random_server()).filter(|it| allows(*it));
            cheapest(sample.map(|server| (server_cost(server), server)))
        };
        let mut sample: Vec<_> = match &*OPTIONS[0] {
            "arcs" => {
                (0..32).filter_map(|nth| copysets.at(nth % RINGS, runtime::random(), |_| false)).collect()
            }
            "uniform" => (0..32).filter_map(|nth| at(nth % RINGS, copysets.random_server())).collect(),
            "uniform128" => (0..128).filter_map(|nth| at(nth % RINGS, copysets.random_server())).collect(),
            "anchored" => (0..3)
                .filter_map(|_| least_loaded(8, &|_| true))
                .flat_map(|anchor| (0..RINGS).map(move |ring| (ring, anchor)))
                .flat_map(|(ring, anchor)| {
                    copysets.leading_to(ring, anchor).filter_map(move |it| at(ring, it))
                })
                .collect(),
            _ => {
                let mut chosen: Vec<ServerNumber> = Vec::new();
                let rack = |server: ServerNumber| &self.registry.states[&server].server.rack;
                while chosen.len() < 3 {
                    let next = least_loaded(32, &|it| chosen.iter().all(|other| rack(*other) != rack(it)));
                    chosen.extend(next);
                }
                vec![[chosen[0], chosen[1], chosen[2]]]
            }
        };
        let best = |sample: &[[ServerNumber; 3]]| {
            let costed =
                sample.iter().map(|servers| self.arrange(*servers)).map(|disks| (self.cost(disks), disks));
            cheapest(costed).expect("three servers make a copyset")
        };
        let disks = best(&sample);
        if OPTIONS[2] == "keep" || self.cost(disks).sibling_count == 0 {
            return disks;
        }
        let has_sibling = |server| self.siblings.contains_key(&self.registry.states[&server].machine);
        let skipping = |ring| copysets.at(ring, position(ring, copysets.random_server()), has_sibling);
        sample.extend((0..32).filter_map(|nth| skipping(nth % RINGS)));
        best(&sample)
    }

    fn best_disk(&self, server: ServerNumber) -> DiskNumber {
        let disks = self.registry.disks_with_space(server);
        let costed = disks.map(|disk| ((self.registry.is_stalled(disk), self.disk_cost(disk)), disk));
        cheapest(costed).expect("the server has a disk with space")
    }

    fn sibling_count(&self, disk: DiskNumber) -> u32 {
        self.siblings.get(&self.registry.states[&self.server_of(disk)].machine).copied().unwrap_or(0)
    }

    /// Takes each server's best disk, and puts first the one whose server is the least busy as a primary.
    fn arrange(&self, servers: [ServerNumber; 3]) -> ReplicaDisks {
        let mut disks = servers.map(|server| self.best_disk(server));
        disks.sort_by_key(|disk| (self.unreachable_rank(*disk), self.primary_weight(*disk)));
        disks
    }

    /// A primary has its clients to serve, and sends every byte twice, so its share of that counts as well.
    fn cost(&self, disks: ReplicaDisks) -> Cost {
        let as_primary = self.primary_weight(disks[0]) as f64 / self.registry.disk_capacity(disks[0]) as f64;
        Cost {
            unreachable_rank: self.unreachable_rank(disks[0]),
            stalled_count: disks.iter().filter(|disk| self.registry.is_stalled(**disk)).count(),
            sibling_count: disks.iter().map(|disk| self.sibling_count(*disk)).sum(),
            load: match &*OPTIONS[1] {
                "max" => {
                    disks.iter().map(|disk| self.disk_cost(*disk)).fold(0.0, f64::max) + as_primary / 100.0
                }
                _ => disks.iter().map(|disk| self.disk_cost(*disk)).sum::<f64>() + as_primary,
            },
        }
    }

    /// The utilisation that a disk would have, against its free space.
    ///
    /// A failure counts as one more lease: enough to decide in a quiet cluster, and nothing in a busy one.
    fn disk_cost(&self, disk: DiskNumber) -> f64 {
        let (registry, load) = (self.registry, self.load(disk));
        let failures =
            registry.states[&self.server_of(disk)].history.failures.count(self.now, &registry.config);
        let added = (self.rate + LEASE_WEIGHT) * (1 + u64::from(failures.min(8)));
        let weight = load.rate + load.lease_count * LEASE_WEIGHT + added;
        let capacity = if OPTIONS[1] == "bytes" { 40e6 } else { registry.disk_capacity(disk) as f64 };
        let power = OPTIONS[1].strip_prefix("power").map(|power| power.parse().unwrap());
        let queueing =
            power.map_or(0.0, |power| ((load.rate + self.rate) as f64 / capacity / 0.25).powi(power));
        weight as f64 / capacity / registry.space_weight(disk) + queueing
    }

    /// The weight of the leases that the disk's server is the primary of.
    fn primary_weight(&self, disk: DiskNumber) -> u64 {
        let loads =
            self.registry.states[&self.server_of(disk)].server.disks.iter().map(|disk| self.load(*disk));
        loads.map(|load| load.primary_rate + load.primary_count * LEASE_WEIGHT).sum()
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
            *self.siblings.entry(self.registry.states[&entry.server].machine).or_default() += 1;
        }
    }
}

/// The first of the choices with the least cost.
fn cheapest<C: PartialOrd, T>(choices: impl Iterator<Item = (C, T)>) -> Option<T> {
    choices.reduce(|best, next| if next.0 < best.0 { next } else { best }).map(|(_, choice)| choice)
}
