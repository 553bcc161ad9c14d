//! Placing new leases: what is asked, what is answered, and which servers and disks will do. [`Planner`] chooses.

use std::time::Duration;

use protocol::{FileId, LeaseId, Refusal, ReplicaSlot, TokenId, Version};
use runtime::Instant;

use super::ServerRegistry;
use super::lease_rates::ReplicaDisks;
use super::planner::Planner;
use crate::catalog::{Catalog, DiskNumber, Mode, ServerNumber};

/// About how many excluded servers are compared, when a lease has to use one.
pub(super) const SAMPLE_COUNT: usize = 32;

/// About what a busy server takes over each new client.
const HANDSHAKE_TIME: Duration = Duration::from_millis(1);
/// Bounds how long a primary's claims of clients can keep leases off another server.
const HANDSHAKES_TIME_MAX: Duration = Duration::from_secs(5);

/// Asks for places for some of a file's leases.
#[derive(Clone, Copy, Debug)]
pub struct PlacementRequest<'a> {
    pub file: FileId,
    pub count: u32,
    /// The leases that the new ones replace. Their load leaves their disks, and the new ones share it equally.
    pub predecessors: &'a [Version],
    /// Servers that the file's clients couldn't reach, oldest report first. One of them is a primary only if nobody
    /// else can be.
    pub unreachable_primaries: &'a [ServerNumber],
    /// It is the one successor's primary if the one predecessor has a crowd of clients, and no other place is much better.
    pub heir: Option<Heir>,
    /// The catalog that will grant the leases, and the token that will own them. Together they say which servers have
    /// [no room](Catalog::lease_room_on) for one. A trial placement leaves that out.
    pub grantor: Option<(&'a Catalog, Option<TokenId>)>,
}

/// The server of a lease to which its writers have a connection by the time that they hear of its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heir {
    Primary,
    /// The lease is being moved off its slowest disk, which may be the primary's.
    PrimaryUnlessSlowest,
    /// The primary has outlived a secondary.
    SurvivingPrimary,
    /// It is the guide that they turn to when their primary fails.
    FirstSecondary,
}

impl PlacementRequest<'_> {
    pub fn new(file: FileId, count: u32) -> Self {
        Self { file, count, predecessors: &[], unreachable_primaries: &[], heir: None, grantor: None }
    }
}

/// Where some new leases would go.
#[derive(Clone, Debug)]
pub struct Placement {
    /// For each lease, the primary and then the secondaries.
    pub replicas: Vec<[ReplicaSlot; 3]>,
    /// What each is expected to carry, in bytes a second.
    pub rate: u64,
    /// The highest [expected delay](ServerRegistry::expected_delay) that any of their disks would have.
    pub expected_delay: f64,
    /// How many clients each is expected to have.
    clients: u32,
    disks: Vec<ReplicaDisks>,
}

impl Placement {
    pub fn disks(&self) -> impl Iterator<Item = DiskNumber> {
        self.disks.iter().flatten().copied()
    }
}

impl ServerRegistry {
    /// Fails, saying why, if there aren't three servers to put a lease on, or if only one rack of those that are up has room.
    pub fn can_place(&self) -> Result<(), Refusal> {
        match self.in_service_count() + self.maintained.len() {
            3.. if self.has_room_in_only_one_rack() => Err(Refusal::Full),
            3.. => Ok(()),
            usable if usable + self.low_on_space.len() >= 3 => Err(Refusal::Full),
            usable => Err(Refusal::Unavailable(format!(
                "appends need three healthy servers, and the cluster has {usable} (of {} in all); start more{}",
                self.states.keys().count(),
                self.advise_resuming().unwrap_or_default()
            ))),
        }
    }

    /// Racks that are down don't count, since writers must go on without those.
    fn has_room_in_only_one_rack(&self) -> bool {
        if self.low_on_space.is_empty() || self.copysets.racks() > 1 {
            return false;
        }
        let rack_of = |server: &ServerNumber| &*self.states[server].server.rack;
        let eligible = self.copysets.walk(0, 0).take(1).map(|(_, rack)| rack);
        let mut with_room = eligible.chain(self.excluded.iter().chain(&self.maintained).map(rack_of));
        let Some(first) = with_room.next() else { return false };
        with_room.all(|rack| rack == first) && self.low_on_space.iter().any(|it| rack_of(it) != first)
    }

    /// Whether appends would stop, but for the servers under maintenance, and not for want of space.
    pub fn lacks_servers_in_service(&self) -> bool {
        self.in_service_count() + self.low_on_space.len() < 3
    }

    /// How many servers can take a lease, apart from those under maintenance.
    pub(super) fn in_service_count(&self) -> usize {
        self.copysets.len() + self.excluded.len()
    }

    /// Names a running server that only a drain keeps from taking leases.
    fn advise_resuming(&self) -> Option<String> {
        let (_, drained) = self.states().find(|(_, state)| {
            let mut up = state.server.disks.iter().filter(|disk| self.is_up(**disk)).peekable();
            up.peek().is_some()
                && (state.server.mode == Mode::Draining || up.all(|disk| self.is_draining(*disk)))
        })?;
        Some(format!(", or call off a drain with `tallyfs server resume {}`", drained.server.addr))
    }

    /// Picks the replicas of new leases, and counts their load in place of their predecessors'. Once their grant has
    /// committed or failed, call [`refresh_lease_rates`](Self::refresh_lease_rates).
    pub fn place(&mut self, request: PlacementRequest, now: Instant) -> Result<Placement, Refusal> {
        self.lease_rates.cancel_successors(request.file, request.predecessors);
        let placement = self.plan(request, now)?;
        self.reserve(request, &placement);
        self.expect_handshakes(request, &placement, now);
        Ok(placement)
    }

    fn expect_handshakes(&mut self, request: PlacementRequest, placement: &Placement, now: Instant) {
        for [disk, ..] in &placement.disks {
            let primary = self.disk_entries[disk].server;
            if !self.is_primary_of_any(primary, request)
                && let Some(state) = self.states.get_mut(&primary)
            {
                let until = now.max(state.shaking_hands_until) + HANDSHAKE_TIME * placement.clients;
                state.shaking_hands_until = until.min(now + HANDSHAKES_TIME_MAX);
            }
        }
    }

    /// Whether the server is the primary of one of the request's predecessors.
    pub(super) fn is_primary_of_any(&self, server: ServerNumber, request: PlacementRequest) -> bool {
        let lease = |&version| self.lease_rates.lease(LeaseId { file: request.file, version });
        let disks = &self.states[&server].server.disks;
        request.predecessors.iter().filter_map(lease).any(|lease| disks.contains(&lease.disks[0]))
    }

    /// Counts what was [planned](Self::plan), as [`place`](Self::place) does.
    pub fn reserve(&mut self, request: PlacementRequest, placement: &Placement) {
        self.lease_rates.reserve(request.file, request.predecessors, &placement.disks, placement.rate);
    }

    /// What [`place`](Self::place) might do, with nothing counted. It samples at random, so two answers can differ.
    pub fn plan(&self, request: PlacementRequest, now: Instant) -> Result<Placement, Refusal> {
        self.can_place()?;
        let mut planner = Planner::new(self, request, now);
        let disks: Vec<_> = (0..request.count).map(|_| planner.place_next()).collect();
        Ok(Placement {
            replicas: disks.iter().map(|disks| disks.map(|disk| self.replica_slot(disk))).collect(),
            rate: planner.rate,
            clients: planner.clients,
            expected_delay: disks
                .iter()
                .flatten()
                .map(|disk| planner.expected_delay(*disk))
                .fold(0.0, f64::max),
            disks,
        })
    }

    /// Picks three servers at random, when too many are excluded to fill a copyset. Any three may be the ones that work
    /// together, so all get a chance, but those with fewer failures, and in other racks, get a better one.
    pub(super) fn pick_among_excluded(&self, now: Instant) -> [ServerNumber; 3] {
        let eligible = self.copysets.walk(0, 0).map(|(server, _)| server);
        // Only a sample: a burst of failovers can exclude thousands, and every heartbeat waits while they are compared.
        let stride = (self.excluded.len() / SAMPLE_COUNT).max(1);
        let sample = self.excluded.iter().skip(runtime::random_below(stride as u64) as usize).step_by(stride);
        let mut usable: Vec<_> = eligible.chain(sample.copied()).collect();
        let mut maintained = Vec::from_iter(self.maintained.iter().copied().take(SAMPLE_COUNT));
        while usable.len() < 3 {
            usable.push(maintained.swap_remove(runtime::random_below(maintained.len() as u64) as usize));
        }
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
