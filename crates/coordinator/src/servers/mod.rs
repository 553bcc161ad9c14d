//! What a leader knows of the servers beyond the catalog: who is up, who can be trusted, and who is busy.
//!
//! Only [`downtime`] is replicated. A promise rests only on [`ServerState::last_heard`], from which a lease is taken to
//! run out (S3). No IO: time is an argument.

mod copysets;
mod downtime;
mod lease_load;
mod penalties;
mod placement;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use protocol::DiskId;
use protocol::messages::heartbeat::{DiskHealth, DiskReport, FailedDisk, Heartbeat};
use runtime::Instant;
use rustc_hash::FxHashMap;

use self::copysets::Copysets;
use self::lease_load::Bookings;
use self::penalties::Conduct;
use crate::Config;
use crate::catalog::{Catalog, DiskNumber, DiskState, Mode, Server, ServerNumber};

pub struct ServerRegistry {
    config: Config,
    chunk_bytes: u64,
    states: BTreeMap<ServerNumber, ServerState>,
    /// The disks that are present.
    shelves: FxHashMap<DiskNumber, Shelf>,
    /// Silence before this says nothing about a server, since nobody was listening.
    listening_since: Instant,
    last_tick: Instant,
    /// Those that are `Fit`.
    copysets: Copysets,
    benched: BTreeSet<ServerNumber>,
    cramped: BTreeSet<ServerNumber>,
    bookings: Bookings,
}

/// One chunkserver, as this leader has found it.
pub struct ServerState {
    pub server: Arc<Server>,
    /// `None` if not since the election, which isn't the same as missing.
    pub last_heard: Option<Instant>,
    /// When this leader learned of the process.
    known_since: Instant,
    /// How long earlier leaders had not heard from it.
    inherited_silence: Duration,
    pub missing: bool,
    pub leaving: bool,
    pub failed_disks: Vec<FailedDisk>,
    /// Accused, and not heard from since.
    pub doubted: bool,
    /// Its rack seems to have failed, and it has not been heard from since.
    in_failed_rack: bool,
    conduct: Conduct,
    benched_until: Instant,
    fitness: Fitness,
}

/// Whether a server can be given a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fitness {
    Fit,
    /// Only if there aren't three that are fit.
    Benched,
    /// It would be, if it had room.
    Cramped,
    Out,
}

struct Shelf {
    id: DiskId,
    server: ServerNumber,
    report: Option<DiskReport>,
}

impl ServerRegistry {
    pub fn new(catalog: &Catalog, config: Config, now: Instant) -> Self {
        let mut registry = Self {
            // Servers have to find the new leader before they can be heard.
            listening_since: now + config.heartbeat_timeout,
            last_tick: now,
            config,
            chunk_bytes: catalog.chunk_size().bytes().into(),
            states: BTreeMap::new(),
            shelves: FxHashMap::default(),
            copysets: Copysets::default(),
            benched: BTreeSet::new(),
            cramped: BTreeSet::new(),
            bookings: Bookings::default(),
        };
        catalog.servers().for_each(|(number, _)| registry.refresh_server(catalog, number, now));
        registry.inherit_downtime(catalog);
        catalog.leases().for_each(|grant| registry.refresh_lease_load(catalog, grant.lease.id.file));
        registry
    }

    pub fn state_of(&self, number: ServerNumber) -> Option<&ServerState> {
        self.states.get(&number)
    }

    pub fn states(&self) -> impl Iterator<Item = (ServerNumber, &ServerState)> {
        self.states.iter().map(|(number, state)| (*number, state))
    }

    /// From the last heartbeat of the process that now runs the disk.
    pub fn disk_report(&self, disk: DiskNumber) -> Option<&DiskReport> {
        self.shelves.get(&disk)?.report.as_ref()
    }

    /// Whether the disk can be read, for all that is known.
    pub fn is_up(&self, disk: DiskNumber) -> bool {
        self.shelves.get(&disk).is_some_and(|shelf| {
            let failed = shelf.report.as_ref().is_some_and(|report| report.health == DiskHealth::Failed);
            !failed && !self.states[&shelf.server].missing
        })
    }

    /// Whether the disk is up, and its server hasn't been accused since it was last heard from.
    pub fn is_responsive(&self, disk: DiskNumber) -> bool {
        self.is_up(disk) && !self.states[&self.shelves[&disk].server].doubted
    }

    /// Takes in what the catalog now says about a server.
    pub fn refresh_server(&mut self, catalog: &Catalog, number: ServerNumber, now: Instant) {
        self.set_fitness(number, Fitness::Out);
        let before = self.states.remove(&number);
        let mut reports = BTreeMap::new();
        for disk in before.iter().flat_map(|state| &state.server.disks) {
            if self.shelves.get(disk).is_some_and(|shelf| shelf.server == number) {
                reports.extend(self.shelves.remove(disk).and_then(|shelf| Some((*disk, shelf.report?))));
            }
        }
        let Some(server) = catalog.server(number).cloned() else { return };
        let state = match before {
            Some(same) if same.server.incarnation == server.incarnation => ServerState { server, ..same },
            // A restart is a fresh chance, but a server that keeps failing is benched for longer each time.
            earlier => {
                reports.clear();
                ServerState::new(server, earlier.map(|state| state.conduct).unwrap_or_default(), now)
            }
        };
        for disk in state.server.disks.iter().filter(|disk| catalog.disk(**disk).state == DiskState::Present)
        {
            let shelf = Shelf { id: catalog.disk(*disk).id, server: number, report: reports.remove(disk) };
            self.shelves.insert(*disk, shelf);
        }
        self.states.insert(number, state);
        self.review(number, now);
    }

    /// Notes a sign of life.
    pub fn greet(&mut self, number: ServerNumber, now: Instant) {
        if let Some(state) = self.states.get_mut(&number) {
            if std::mem::take(&mut state.missing) {
                tracing::info!(server = %state.server.addr, "a missing server is back");
            }
            (state.last_heard, state.doubted, state.in_failed_rack) = (Some(now), false, false);
            self.review(number, now);
        }
    }

    /// `false` if the heartbeat is from a process that the registry doesn't know.
    pub fn handle_heartbeat(&mut self, number: ServerNumber, heartbeat: &Heartbeat, now: Instant) -> bool {
        let state = self.states.get_mut(&number);
        let Some(state) = state.filter(|state| state.server.incarnation == heartbeat.incarnation) else {
            return false;
        };
        state.leaving = heartbeat.leaving;
        state.failed_disks.clone_from(&heartbeat.failed_disks);
        for disk in &state.server.disks {
            if let Some(shelf) = self.shelves.get_mut(disk) {
                let report = heartbeat.disks.iter().find(|report| report.disk == shelf.id);
                shelf.report = report.cloned().map(DiskReport::clamped);
            }
        }
        for progress in &heartbeat.progress {
            if let Some((disks, since)) = self.bookings.weigh(progress, now) {
                disks.into_iter().for_each(|disk| self.acquit(disk, since));
            }
        }
        self.greet(number, now);
        true
    }

    /// Gives the servers that have just gone missing. Due every [`tick_interval`](Self::tick_interval).
    pub fn tick(&mut self, now: Instant) -> Vec<ServerNumber> {
        if now - self.last_tick > 3 * self.tick_interval() {
            runtime::cover("a leader finds that it was paused");
            self.listening_since = self.listening_since.max(now);
        }
        self.last_tick = now;
        let mut gone = Vec::new();
        for (number, state) in self.states.iter_mut().filter(|(_, state)| !state.missing) {
            let silence = now - self.listening_since.max(state.last_heard.unwrap_or(state.known_since));
            // The time to find a new leader is allowed once, and not again at each election.
            let was_silent = state.last_heard.is_none() && !state.inherited_silence.is_zero();
            state.missing = silence > self.config.heartbeat_timeout
                || (was_silent && state.silence(now) > 2 * self.config.heartbeat_timeout);
            gone.extend(state.missing.then_some(*number));
        }
        for number in self.benched.iter().chain(&gone).copied().collect::<Vec<_>>() {
            self.review(number, now);
        }
        gone
    }

    pub fn tick_interval(&self) -> Duration {
        self.config.heartbeat_timeout / 12
    }

    /// Whether a lease's replica should be handed over while that can still be done in peace.
    pub fn should_vacate(&self, disk: DiskNumber) -> bool {
        self.shelves.get(&disk).is_some_and(|shelf| {
            let nearly_full = shelf.report.as_ref().is_some_and(|it| it.free_bytes < self.reserve(it) / 2);
            nearly_full || self.states[&shelf.server].wants_out()
        })
    }

    /// Whether a new lease would be placed in more than one rack.
    pub fn can_spread(&self) -> bool {
        self.copysets.len() >= 3 && self.copysets.racks() > 1
    }

    fn reserve(&self, report: &DiskReport) -> u64 {
        (report.total_bytes / 20).min(self.config.reserve_bytes).max(2 * self.chunk_bytes)
    }

    /// A disk that hasn't reported to this leader is taken to be fine. If it isn't, a notification soon shows that.
    pub fn has_space(&self, disk: DiskNumber) -> bool {
        let roomy = |it: &DiskReport| it.health == DiskHealth::Healthy && it.free_bytes >= self.reserve(it);
        self.shelves.get(&disk).is_some_and(|shelf| shelf.report.as_ref().is_none_or(roomy))
    }

    fn review(&mut self, number: ServerNumber, now: Instant) {
        let state = &self.states[&number];
        let disks = || state.server.disks.iter().copied();
        let fitness = if state.doubted || state.wants_out() || !disks().any(|disk| self.is_up(disk)) {
            Fitness::Out
        } else if !disks().any(|disk| self.has_space(disk)) {
            Fitness::Cramped
        } else if now < state.benched_until || state.in_failed_rack {
            Fitness::Benched
        } else {
            Fitness::Fit
        };
        self.set_fitness(number, fitness);
    }

    fn set_fitness(&mut self, number: ServerNumber, fitness: Fitness) {
        let Some(state) = self.states.get_mut(&number).filter(|it| it.fitness != fitness) else {
            return;
        };
        match std::mem::replace(&mut state.fitness, fitness) {
            Fitness::Fit => self.copysets.remove(number, &state.server.rack),
            Fitness::Benched => _ = self.benched.remove(&number),
            Fitness::Cramped => _ = self.cramped.remove(&number),
            Fitness::Out => {}
        }
        match fitness {
            Fitness::Fit => self.copysets.insert(number, &state.server.rack),
            Fitness::Benched => _ = self.benched.insert(number),
            Fitness::Cramped => _ = self.cramped.insert(number),
            Fitness::Out => {}
        }
    }
}

impl ServerState {
    fn new(server: Arc<Server>, conduct: Conduct, now: Instant) -> Self {
        Self {
            server,
            last_heard: None,
            known_since: now,
            inherited_silence: Duration::ZERO,
            missing: false,
            leaving: false,
            failed_disks: Vec::new(),
            doubted: false,
            in_failed_rack: false,
            conduct,
            benched_until: Instant::BOOT,
            fitness: Fitness::Out,
        }
    }

    pub fn is_up(&self) -> bool {
        self.last_heard.is_some() && !self.missing
    }

    fn wants_out(&self) -> bool {
        self.leaving || self.server.mode != Mode::InService
    }
}
