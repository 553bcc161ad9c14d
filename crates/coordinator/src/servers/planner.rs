//! Searching for the copyset that suits a new lease best.

use std::cell::RefCell;
use std::time::Duration;

use protocol::LeaseId;
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::copysets::{RINGS, position};
use super::delays::load_factor;
use super::lease_rates::{DiskLoad, ReplicaDisks, links};
use super::{Heir, Machine, PlacementRequest, ServerRegistry};
use crate::catalog::{DiskNumber, ServerNumber};

/// The search tries the copysets of this many servers, each the least loaded of `DRAWS_PER_ANCHOR`. That is nearly as
/// good as a free choice of any three servers, and its cost doesn't grow with the cluster.
const ANCHOR_COUNT: usize = 3;
const DRAWS_PER_ANCHOR: usize = 8;
/// How many trios are tried that step round the servers of the file's other leases, if no copyset is clear.
const DETOUR_COUNT: usize = 32;

/// What a lease weighs on top of its rate, in bytes a second, so that idle leases are spread too.
const LEASE_WEIGHT: f64 = 32_000.0;
/// For a lease that is known to be busy, all the leases of the mean disk weigh at most this part of its rate. Thousands of idle ones
/// would otherwise hide which disks are busy.
const LEASE_WEIGHTS_SHARE_MAX: f64 = 0.25;
/// An append waits for the slowest of its three disks. A sum of such high powers of their expected delays is decided by
/// the slowest, while the other two still break ties. A healthy disk at the mean rate costs 1.
const DELAY_POWER: i32 = 6;
/// What a replica of another of the file's leases costs on the same machine, and as much again on the same server.
const SIBLING_COST: f64 = 0.5;
/// What it costs to be the primary of the mean disk's rate. A primary has clients to serve, and sends every byte twice.
const PRIMARY_COST: f64 = 0.1;
/// Each append beyond the first number in a second takes as much of a primary's CPU as the second number of bytes.
const APPENDS_NEGLIGIBLE: u64 = 200;
const APPEND_WEIGHT: u64 = 16_000;

/// A lease with this many clients is followed by one on its [`Heir`], unless it is handed over and another place costs this many
/// times less.
const CROWD_CLIENTS_MIN: u32 = 8;
const HEIR_COST_FACTOR: f64 = 2.0;
/// For a lease that has only grown old, the factor rises with the cube of its clients beyond this many, whose handshakes would queue.
const LARGE_CROWD_CLIENTS: f64 = 200.0;

/// No primary gets more than this many times the mean server's clients, however quick its disk is, unless they are fewer than the
/// second number. Each client takes a descriptor, and all of them need a handshake if it fails.
const CLIENTS_FACTOR_MAX: u64 = 2;
const CLIENTS_NEGLIGIBLE: u64 = 2000;
/// A server that has been sent enough new clients to keep it this long is sent no more for now.
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_millis(250);

/// Places one request's leases in turn, each on the cluster as it would be after those before.
pub struct Planner<'a> {
    registry: &'a ServerRegistry,
    request: PlacementRequest<'a>,
    /// Of each new lease, in bytes a second.
    pub rate: u64,
    /// Of each new lease.
    pub clients: u32,
    now: Instant,
    /// The disks whose load differs from the registry's.
    changed: FxHashMap<DiskNumber, DiskLoad>,
    changed_links: FxHashMap<(DiskNumber, DiskNumber), u64>,
    /// How many replicas of the file's other leases each machine has, and each server.
    siblings_by_machine: FxHashMap<Machine, u32>,
    siblings_by_server: FxHashMap<ServerNumber, u32>,
    mean_disk_rate: f64,
    lease_weight: f64,
    /// The servers that the present search has costed. It meets each in many copysets.
    candidates: RefCell<FxHashMap<ServerNumber, Candidate>>,
}

/// What one server has to offer the next lease.
#[derive(Clone, Copy)]
struct Candidate {
    /// Its cheapest disk, and what a replica costs there.
    disk: DiskNumber,
    cost: Cost,
    primary_cost: f64,
    would_be_crowded: bool,
    is_shaking_hands: bool,
    is_avoided: bool,
}

/// What a choice costs. Each field decides only among choices that tie on those above it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Cost {
    unreachable_rank: Option<usize>,
    /// By its load, a stalled disk would come first.
    stalled_count: usize,
    is_primary_crowded: bool,
    is_primary_shaking_hands: bool,
    load: f64,
}

impl<'a> Planner<'a> {
    pub fn new(registry: &'a ServerRegistry, request: PlacementRequest<'a>, now: Instant) -> Self {
        let PlacementRequest { file, predecessors, count, .. } = request;
        let lease_rates = &registry.lease_rates;
        let mut planner = Self {
            registry,
            request,
            rate: lease_rates.successor_rate(file, predecessors, count),
            clients: 0,
            now,
            changed: FxHashMap::default(),
            changed_links: FxHashMap::default(),
            siblings_by_machine: FxHashMap::default(),
            siblings_by_server: FxHashMap::default(),
            mean_disk_rate: registry.mean_disk_rate(),
            lease_weight: LEASE_WEIGHT,
            candidates: RefCell::default(),
        };
        if !predecessors.is_empty() && planner.rate as f64 > LEASE_WEIGHT {
            let most = LEASE_WEIGHTS_SHARE_MAX * planner.mean_disk_rate / registry.mean_lease_count();
            planner.lease_weight = LEASE_WEIGHT.min(most);
        }
        let predecessor = |&version| lease_rates.lease(LeaseId { file, version });
        for lease in predecessors.iter().filter_map(predecessor) {
            planner.clients += lease.clients / count.max(1);
            if !lease.is_replaced {
                planner.add_load(lease.disks, lease.rate, lease.clients, -1);
            }
        }
        for disks in lease_rates.disks_of(file, predecessors) {
            planner.add_sibling(disks);
        }
        planner
    }

    pub fn place_next(&mut self) -> ReplicaDisks {
        let disks = if self.registry.copysets.len() >= 3 {
            let (cost, disks) = self.search();
            self.on_heir(cost, disks).unwrap_or(disks)
        } else {
            runtime::cover("a lease is placed on an excluded server");
            let mut disks = self.arrange(self.registry.pick_among_excluded(self.now)).1;
            // Whether a one-way fault breaks a lease can depend on which server is the primary, so that is random too.
            disks.rotate_left(runtime::random_below(3) as usize);
            disks.sort_by_key(|disk| self.unreachable_rank(*disk));
            disks
        };
        self.add_load(disks, self.rate, self.clients, 1);
        self.add_sibling(disks);
        self.candidates.get_mut().clear();
        disks
    }

    /// The delay to expect of the disk, with the leases that have been placed so far.
    pub fn expected_delay(&self, disk: DiskNumber) -> f64 {
        self.delay_at(disk, self.load(disk).rate as f64)
    }

    fn search(&self) -> (Cost, ReplicaDisks) {
        let copysets = &self.registry.copysets;
        let anchor = |_| {
            let drawn = (0..DRAWS_PER_ANCHOR).map(|_| copysets.random_server());
            cheapest(drawn.map(|server| (self.candidate(server).cost, server))).map(|(_, server)| server)
        };
        let avoids = |server| self.candidate(server).is_avoided;
        let trios = (0..ANCHOR_COUNT).filter_map(anchor).flat_map(|server| copysets.around(server, avoids));
        let best =
            cheapest(trios.map(|servers| self.arrange(servers))).expect("three servers make a copyset");

        let has_sibling = |server| self.siblings_by_server.contains_key(&server);
        let has_three_left = copysets.len() >= self.siblings_by_server.len() + 3;
        if !has_three_left || !best.1.into_iter().any(|disk| has_sibling(self.server_of(disk))) {
            return best;
        }
        let skips = |server| has_sibling(server) || avoids(server);
        let detour = |ring| copysets.at(ring, position(ring, copysets.random_server()), skips, 3);
        let detours = (0..DETOUR_COUNT).filter_map(|nth| detour(nth % RINGS)).map(|trio| self.arrange(trio));
        cheapest([best].into_iter().chain(detours)).unwrap_or(best)
    }

    /// The cheapest copyset whose primary is the predecessor's heir, if that is worth having in place of the `best` disks.
    fn on_heir(&self, best_cost: Cost, best: ReplicaDisks) -> Option<ReplicaDisks> {
        let (registry, PlacementRequest { file, predecessors, count, heir, .. }) =
            (self.registry, self.request);
        let (&[version], 1, Some(heir)) = (predecessors, count, heir) else { return None };
        let lease = registry.lease_rates.lease(LeaseId { file, version })?;
        let primary =
            registry.disk_entries.get(&lease.disks[usize::from(heir == Heir::FirstSecondary)])?.server;
        let [own, first, second] = lease.disks.map(|disk| self.expected_delay(disk));
        let is_left = heir == Heir::PrimaryUnlessSlowest && own >= first.max(second);
        if is_left || lease.clients < CROWD_CLIENTS_MIN {
            return None;
        }
        let with_primary = |mut servers: [ServerNumber; 3]| {
            let slot = servers.iter().position(|server| *server == primary)?;
            servers.swap(0, slot);
            let trio = servers.map(|server| self.candidate(server));
            (!trio[0].is_avoided).then(|| (self.lease_cost(trio), trio.map(|it| it.disk)))
        };
        let trios = registry.copysets.around(primary, |server| self.candidate(server).is_avoided);
        let (cost, disks) = cheapest(trios.filter_map(with_primary))?;
        // It would otherwise fill up with a file that keeps everything.
        let has_space =
            best.iter().any(|disk| registry.space_weight(*disk) <= registry.space_weight(disks[0]));
        // After a failure many crowds move at once, and the balancer can even out the load when they have recovered.
        let at_any_load = Cost { is_primary_shaking_hands: true, load: f64::INFINITY, ..best_cost };
        let is_within =
            |factor: f64| has_space && cost <= Cost { load: factor * best_cost.load, ..best_cost };
        let crowd = (f64::from(lease.clients) / LARGE_CROWD_CLIENTS).max(1.0);
        let is_kept = match heir {
            Heir::SurvivingPrimary => cost <= Cost { is_primary_crowded: true, ..at_any_load },
            Heir::FirstSecondary => cost <= at_any_load,
            Heir::Primary => is_within(HEIR_COST_FACTOR * crowd.powi(3)),
            Heir::PrimaryUnlessSlowest => is_within(HEIR_COST_FACTOR),
        };
        is_kept.then(|| {
            runtime::cover("a crowd's next primary is a server that it is connected to");
            disks
        })
    }

    fn candidate(&self, server: ServerNumber) -> Candidate {
        *self.candidates.borrow_mut().entry(server).or_insert_with(|| {
            let (cost, disk) = self.best_disk(server);
            Candidate {
                disk,
                cost,
                primary_cost: self.primary_cost(disk),
                would_be_crowded: self.would_be_crowded(server),
                is_shaking_hands: self.is_shaking_hands(server),
                is_avoided: self.avoids(server),
            }
        })
    }

    /// Whether the lease's clients would wait there behind the handshakes of other leases'.
    fn is_shaking_hands(&self, primary: ServerNumber) -> bool {
        self.clients >= CROWD_CLIENTS_MIN
            && self.registry.states[&primary].shaking_hands_until > self.now + HANDSHAKE_WAIT_MAX
            && !self.registry.is_primary_of_any(primary, self.request)
    }

    fn would_be_crowded(&self, primary: ServerNumber) -> bool {
        let registry = self.registry;
        let mean = registry.lease_rates.total_clients() / registry.copysets.len().max(1) as u64;
        let disks = registry.states[&primary].server.disks.iter();
        let clients: u64 = disks.map(|disk| self.load(*disk).primary_clients).sum();
        self.clients >= CROWD_CLIENTS_MIN
            && clients + u64::from(self.clients) > CLIENTS_NEGLIGIBLE.max(CLIENTS_FACTOR_MAX * mean)
    }

    fn delay_at(&self, disk: DiskNumber, rate: f64) -> f64 {
        self.registry.delays.slowness(disk) * load_factor(rate, self.mean_disk_rate)
    }

    /// Whether the copysets step round this server. To reject its copysets instead would leave its neighbours in too few
    /// to take their share of its load.
    fn avoids(&self, server: ServerNumber) -> bool {
        let registry = self.registry;
        let incarnation = registry.states[&server].server.incarnation;
        // As a sick disk's slowness is forgotten, it first has room for a light lease, so that is what tries it again.
        let is_too_slow = |disk| self.delay_at(disk, 0.0) > registry.even_delay();
        self.request.grantor.is_some_and(|(catalog, token)| catalog.lease_room_on(incarnation, token) == 0)
            || registry.disks_with_space(server).all(|disk| is_too_slow(disk) || registry.is_stalled(disk))
    }

    /// Takes each server's best disk, and puts first the one that makes the cheapest primary.
    fn arrange(&self, servers: [ServerNumber; 3]) -> (Cost, ReplicaDisks) {
        let [a, b, c] = servers.map(|server| self.candidate(server));
        let orders = [[a, b, c], [b, a, c], [c, a, b]].into_iter();
        cheapest(orders.map(|trio| (self.lease_cost(trio), trio.map(|it| it.disk)))).expect("there are three")
    }

    /// The link between two machines fills up as a disk does, so what the primary already sends to a secondary counts
    /// twice on the secondary's disk.
    fn lease_cost(&self, [primary, first, second]: [Candidate; 3]) -> Cost {
        let as_secondary = |it: Candidate| match self.link_rate((primary.disk, it.disk)) {
            0 => it.cost,
            link_rate => self.replica_cost(it.disk, link_rate),
        };
        let costs = [primary.cost, as_secondary(first), as_secondary(second)];
        Cost {
            unreachable_rank: self.unreachable_rank(primary.disk),
            stalled_count: costs.iter().map(|cost| cost.stalled_count).sum(),
            is_primary_crowded: primary.would_be_crowded,
            is_primary_shaking_hands: primary.is_shaking_hands,
            load: costs.iter().map(|cost| cost.load).sum::<f64>() + primary.primary_cost,
        }
    }

    fn best_disk(&self, server: ServerNumber) -> (Cost, DiskNumber) {
        let costed = self.registry.disks_with_space(server).map(|disk| (self.replica_cost(disk, 0), disk));
        cheapest(costed).expect("the server has a disk with space")
    }

    /// The cost of one more replica on this disk.
    ///
    /// Free space and failures change only what the leases weigh apart from their rates. That is enough to decide in a
    /// quiet cluster, and nothing in a busy one.
    fn replica_cost(&self, disk: DiskNumber, extra_rate: u64) -> Cost {
        let registry = self.registry;
        let server = self.server_of(disk);
        let state = &registry.states[&server];
        let load = self.load(disk);

        let failures = state.history.failures.count(self.now, &registry.config).min(8);
        let lease_count = load.lease_count + 1 + u64::from(failures);
        let weight = lease_count as f64 * self.lease_weight / registry.space_weight(disk);
        let rate = (load.rate + self.rate + extra_rate) as f64 + weight;
        let delay = self.delay_at(disk, rate);

        let siblings = [self.siblings_by_machine.get(&state.machine), self.siblings_by_server.get(&server)];
        let sibling_count = siblings.into_iter().flatten().sum::<u32>();
        Cost {
            unreachable_rank: None,
            stalled_count: registry.is_stalled(disk).into(),
            is_primary_crowded: false,
            is_primary_shaking_hands: false,
            load: delay.powi(DELAY_POWER) + f64::from(sibling_count) * SIBLING_COST,
        }
    }

    fn primary_cost(&self, disk: DiskNumber) -> f64 {
        let loads =
            Vec::from_iter(self.registry.disks_with_space(self.server_of(disk)).map(|it| self.load(it)));
        let per_disk =
            |part: fn(&DiskLoad) -> u64| loads.iter().map(part).sum::<u64>() as f64 / loads.len() as f64;
        let rate = per_disk(|it| it.primary_rate) + self.rate as f64 / loads.len() as f64;
        let appends = per_disk(|it| it.primary_appends.saturating_sub(APPENDS_NEGLIGIBLE));
        let count = per_disk(|it| it.primary_count) + 1.0 / loads.len() as f64;
        let weight = rate + appends * APPEND_WEIGHT as f64 + count * self.lease_weight;
        // Once it sends more than the mean disk receives, that is what fills its link.
        let slowness = self.registry.delays.slowness(disk);
        let sending = slowness.min(1.0) * load_factor(2.0 * rate, self.mean_disk_rate);
        PRIMARY_COST * slowness * weight / self.mean_disk_rate + (sending.powi(DELAY_POWER) - 1.0).max(0.0)
    }

    fn unreachable_rank(&self, disk: DiskNumber) -> Option<usize> {
        self.request.unreachable_primaries.iter().position(|server| *server == self.server_of(disk))
    }

    fn server_of(&self, disk: DiskNumber) -> ServerNumber {
        self.registry.disk_entries[&disk].server
    }

    fn load(&self, disk: DiskNumber) -> DiskLoad {
        self.changed.get(&disk).copied().unwrap_or_else(|| self.registry.lease_rates.disk_load(disk))
    }

    fn link_rate(&self, link: (DiskNumber, DiskNumber)) -> u64 {
        let changed = self.changed_links.get(&link).copied();
        changed.unwrap_or_else(|| self.registry.lease_rates.link_rate(link.0, link.1))
    }

    fn add_load(&mut self, disks: ReplicaDisks, rate: u64, clients: u32, sign: i64) {
        for (slot, disk) in disks.into_iter().enumerate() {
            let load = self.changed.entry(disk).or_insert_with(|| self.registry.lease_rates.disk_load(disk));
            load.add(rate, slot == 0, sign);
            if slot == 0 {
                load.primary_clients = load.primary_clients.strict_add_signed(sign * i64::from(clients));
            }
        }
        for link in links(disks) {
            self.changed_links.insert(link, self.link_rate(link).strict_add_signed(sign * rate as i64));
        }
    }

    fn add_sibling(&mut self, disks: ReplicaDisks) {
        for entry in disks.iter().filter_map(|disk| self.registry.disk_entries.get(disk)) {
            *self.siblings_by_machine.entry(self.registry.states[&entry.server].machine).or_default() += 1;
            *self.siblings_by_server.entry(entry.server).or_default() += 1;
        }
    }
}

/// The first of the choices with the least cost.
fn cheapest<T>(choices: impl Iterator<Item = (Cost, T)>) -> Option<(Cost, T)> {
    choices.reduce(|best, next| if next.0 < best.0 { next } else { best })
}
