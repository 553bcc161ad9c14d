//! What a leader knows of the servers beyond the catalog: who is up, who can be trusted, and who is busy.
//!
//! Only [`downtime`] is replicated. A promise rests only on [`Presence::last_heard`], from which a lease is taken to
//! run out (S3). No IO: time is an argument.

mod blame;
mod bookings;
mod copysets;
mod downtime;
mod placement;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use protocol::DiskId;
use protocol::messages::heartbeat::{DiskHealth, DiskReport, FailedDisk, Heartbeat};
use runtime::Instant;
use rustc_hash::FxHashMap;

use self::blame::Conduct;
use self::bookings::Bookings;
use self::copysets::Copysets;
use crate::Config;
use crate::catalog::{Catalog, DiskNumber, DiskState, Mode, Server, ServerNumber};

pub struct Roster {
    config: Config,
    chunk_bytes: u64,
    presences: BTreeMap<ServerNumber, Presence>,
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
pub struct Presence {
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

impl Roster {
    pub fn new(catalog: &Catalog, config: Config, now: Instant) -> Self {
        let mut roster = Self {
            // Servers have to find the new leader before they can be heard.
            listening_since: now + config.heartbeat_timeout,
            last_tick: now,
            config,
            chunk_bytes: catalog.chunk_size().bytes().into(),
            presences: BTreeMap::new(),
            shelves: FxHashMap::default(),
            copysets: Copysets::default(),
            benched: BTreeSet::new(),
            cramped: BTreeSet::new(),
            bookings: Bookings::default(),
        };
        catalog.servers().for_each(|(number, _)| roster.follow_server(catalog, number, now));
        roster.inherit_downtime(catalog);
        catalog.leases().for_each(|grant| roster.follow_file(catalog, grant.lease.id.file));
        roster
    }

    pub fn presence(&self, number: ServerNumber) -> Option<&Presence> {
        self.presences.get(&number)
    }

    pub fn presences(&self) -> impl Iterator<Item = (ServerNumber, &Presence)> {
        self.presences.iter().map(|(number, presence)| (*number, presence))
    }

    /// From the last heartbeat of the process that now runs the disk.
    pub fn report(&self, disk: DiskNumber) -> Option<&DiskReport> {
        self.shelves.get(&disk)?.report.as_ref()
    }

    /// Whether the disk can be read, for all that is known.
    pub fn is_up(&self, disk: DiskNumber) -> bool {
        self.shelves.get(&disk).is_some_and(|shelf| {
            let failed = shelf.report.as_ref().is_some_and(|report| report.health == DiskHealth::Failed);
            !failed && !self.presences[&shelf.server].missing
        })
    }

    /// Whether the disk is up, and its server hasn't been accused since it was last heard from.
    pub fn is_answering(&self, disk: DiskNumber) -> bool {
        self.is_up(disk) && !self.presences[&self.shelves[&disk].server].doubted
    }

    /// Takes in what the catalog now says about a server.
    pub fn follow_server(&mut self, catalog: &Catalog, number: ServerNumber, now: Instant) {
        self.set_fitness(number, Fitness::Out);
        let before = self.presences.remove(&number);
        let mut reports = BTreeMap::new();
        for disk in before.iter().flat_map(|presence| &presence.server.disks) {
            if self.shelves.get(disk).is_some_and(|shelf| shelf.server == number) {
                reports.extend(self.shelves.remove(disk).and_then(|shelf| Some((*disk, shelf.report?))));
            }
        }
        let Some(server) = catalog.server(number).cloned() else { return };
        let presence = match before {
            Some(same) if same.server.incarnation == server.incarnation => Presence { server, ..same },
            // A restart is a fresh chance, but a server that keeps failing is benched for longer each time.
            earlier => {
                reports.clear();
                Presence::new(server, earlier.map(|presence| presence.conduct).unwrap_or_default(), now)
            }
        };
        for disk in
            presence.server.disks.iter().filter(|disk| catalog.disk(**disk).state == DiskState::Present)
        {
            let shelf = Shelf { id: catalog.disk(*disk).id, server: number, report: reports.remove(disk) };
            self.shelves.insert(*disk, shelf);
        }
        self.presences.insert(number, presence);
        self.review(number, now);
    }

    /// Notes a sign of life.
    pub fn greet(&mut self, number: ServerNumber, now: Instant) {
        if let Some(presence) = self.presences.get_mut(&number) {
            if std::mem::take(&mut presence.missing) {
                tracing::info!(server = %presence.server.addr, "a missing server is back");
            }
            (presence.last_heard, presence.doubted, presence.in_failed_rack) = (Some(now), false, false);
            self.review(number, now);
        }
    }

    /// `false` if the heartbeat is from a process that the roster doesn't know.
    pub fn hear(&mut self, number: ServerNumber, heartbeat: &Heartbeat, now: Instant) -> bool {
        let presence = self.presences.get_mut(&number);
        let Some(presence) = presence.filter(|presence| presence.server.incarnation == heartbeat.incarnation)
        else {
            return false;
        };
        presence.leaving = heartbeat.leaving;
        presence.failed_disks.clone_from(&heartbeat.failed_disks);
        for disk in &presence.server.disks {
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
        for (number, presence) in self.presences.iter_mut().filter(|(_, presence)| !presence.missing) {
            let silence = now - self.listening_since.max(presence.last_heard.unwrap_or(presence.known_since));
            // The time to find a new leader is allowed once, and not again at each election.
            let was_silent = presence.last_heard.is_none() && !presence.inherited_silence.is_zero();
            presence.missing = silence > self.config.heartbeat_timeout
                || (was_silent && presence.silence(now) > 2 * self.config.heartbeat_timeout);
            gone.extend(presence.missing.then_some(*number));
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
            nearly_full || self.presences[&shelf.server].wants_out()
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
    pub fn has_room(&self, disk: DiskNumber) -> bool {
        let roomy = |it: &DiskReport| it.health == DiskHealth::Healthy && it.free_bytes >= self.reserve(it);
        self.shelves.get(&disk).is_some_and(|shelf| shelf.report.as_ref().is_none_or(roomy))
    }

    fn review(&mut self, number: ServerNumber, now: Instant) {
        let presence = &self.presences[&number];
        let disks = || presence.server.disks.iter().copied();
        let fitness = if presence.doubted || presence.wants_out() || !disks().any(|disk| self.is_up(disk)) {
            Fitness::Out
        } else if !disks().any(|disk| self.has_room(disk)) {
            Fitness::Cramped
        } else if now < presence.benched_until || presence.in_failed_rack {
            Fitness::Benched
        } else {
            Fitness::Fit
        };
        self.set_fitness(number, fitness);
    }

    fn set_fitness(&mut self, number: ServerNumber, fitness: Fitness) {
        let Some(presence) = self.presences.get_mut(&number).filter(|it| it.fitness != fitness) else {
            return;
        };
        match std::mem::replace(&mut presence.fitness, fitness) {
            Fitness::Fit => self.copysets.remove(number, &presence.server.rack),
            Fitness::Benched => _ = self.benched.remove(&number),
            Fitness::Cramped => _ = self.cramped.remove(&number),
            Fitness::Out => {}
        }
        match fitness {
            Fitness::Fit => self.copysets.insert(number, &presence.server.rack),
            Fitness::Benched => _ = self.benched.insert(number),
            Fitness::Cramped => _ = self.cramped.insert(number),
            Fitness::Out => {}
        }
    }
}

impl Presence {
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
