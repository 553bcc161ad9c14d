//! What a leader knows of the servers beyond the catalog: who is up, who can be trusted, and who is busy.
//!
//! None of it is replicated, and no promise rests on it. No IO: time is an argument.

mod bookings;
mod copysets;
mod placement;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::DiskId;
use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat};
use runtime::Instant;
use rustc_hash::FxHashMap;

use self::bookings::Bookings;
use self::copysets::Copysets;
use crate::Tuning;
use crate::backoff::Backoff;
use crate::catalog::{Catalog, DiskNumber, DiskState, Mode, Server, ServerNumber};

/// A server that is never the accused sits out from its third failed lease in a row.
const FAILURES_FORGIVEN: u32 = 2;

pub struct Roster {
    tuning: Tuning,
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
    pub missing: bool,
    pub leaving: bool,
    /// Accused, and not heard from since.
    doubted: bool,
    /// Its rack seems to have failed, and it has not been heard from since.
    in_failed_rack: bool,
    conduct: Conduct,
    benched_until: Instant,
    fitness: Fitness,
}

#[derive(Clone, Copy, Default)]
struct Conduct {
    /// Leases that failed with this server in them, since it was last in one that worked.
    failures: Backoff,
    /// Those in which it was the accused. A slow disk's leases work too, so only time wipes these out.
    accusations: Backoff,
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
    pub fn new(catalog: &Catalog, tuning: Tuning, now: Instant) -> Self {
        let mut roster = Self {
            // Servers have to find the new leader before they can be heard.
            listening_since: now + tuning.missing_time,
            last_tick: now,
            tuning,
            chunk_bytes: catalog.chunk_size().bytes().into(),
            presences: BTreeMap::new(),
            shelves: FxHashMap::default(),
            copysets: Copysets::default(),
            benched: BTreeSet::new(),
            cramped: BTreeSet::new(),
            bookings: Bookings::default(),
        };
        catalog.servers().for_each(|(number, _)| roster.follow_server(catalog, number, now));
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
        for disk in &presence.server.disks {
            if let Some(shelf) = self.shelves.get_mut(disk) {
                shelf.report = heartbeat.disks.iter().find(|report| report.disk == shelf.id).cloned();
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
            runtime::probe("a leader finds that it was paused");
            self.listening_since = self.listening_since.max(now);
        }
        self.last_tick = now;
        let mut gone = Vec::new();
        for (number, presence) in self.presences.iter_mut().filter(|(_, presence)| !presence.missing) {
            let silence = now - self.listening_since.max(presence.last_heard.unwrap_or(presence.known_since));
            presence.missing = silence > self.tuning.missing_time;
            gone.extend(presence.missing.then_some(*number));
        }
        for number in self.benched.iter().chain(&gone).copied().collect::<Vec<_>>() {
            self.review(number, now);
        }
        gone
    }

    pub fn tick_interval(&self) -> std::time::Duration {
        self.tuning.missing_time / 12
    }

    /// Counts a failed lease against all three of its servers, since the fault may be the accuser's, or lie
    /// between them. Leases that fail together count once.
    pub fn blame(&mut self, seats: &[(ServerNumber, bool)], granted: Instant, now: Instant) {
        for &(number, accused) in seats {
            let Some(presence) = self.presences.get_mut(&number) else { continue };
            let mut bench = |strikes: &mut Backoff, forgiven| {
                if strikes.last().is_none_or(|last| last <= granted) {
                    strikes.strike(now, &self.tuning);
                    presence.benched_until =
                        presence.benched_until.max(now + strikes.wait(forgiven, &self.tuning));
                }
            };
            bench(&mut presence.conduct.failures, FAILURES_FORGIVEN);
            if accused {
                bench(&mut presence.conduct.accusations, 0);
            }
            let is_news = accused && !presence.doubted && !presence.in_failed_rack;
            presence.doubted |= accused;
            self.review(number, now);
            if is_news {
                self.suspect_rack_of(number, now);
            }
        }
    }

    /// Nobody accuses a dead server that holds no lease, and being idle it would be the first choice for the next.
    /// So when two of a rack are in doubt at once, the rest sit out until their next heartbeats.
    fn suspect_rack_of(&mut self, accused: ServerNumber, now: Instant) {
        let rack = self.presences[&accused].server.rack.clone();
        let mates: Vec<_> =
            self.presences.iter().filter(|(_, presence)| presence.server.rack == rack).collect();
        let in_doubt = mates.iter().filter(|(_, presence)| presence.doubted && !presence.missing).count();
        // New chunks must still be able to span two racks.
        if in_doubt < 2 || self.copysets.racks() <= 2 {
            return;
        }
        runtime::probe("a whole rack is suspected");
        for number in mates.into_iter().map(|(number, _)| *number).collect::<Vec<_>>() {
            self.presences.get_mut(&number).expect("it was just listed").in_failed_rack = true;
            self.review(number, now);
        }
    }

    /// A lease with this disk in it has committed appends since `since`. Without this, in a small cluster that
    /// loses a server now and then, everyone would end up benched for having been nearby.
    fn acquit(&mut self, disk: DiskNumber, since: Instant) {
        if let Some(presence) =
            self.shelves.get(&disk).and_then(|shelf| self.presences.get_mut(&shelf.server))
            && presence.conduct.failures.last().is_some_and(|last| last < since)
        {
            presence.conduct.failures = Backoff::default();
        }
    }

    /// Whether benching this server too would leave a lease nowhere better to go.
    pub fn cannot_spare(&self, number: ServerNumber) -> bool {
        let fit = self.copysets.len();
        self.presences.get(&number).is_some_and(|presence| presence.fitness == Fitness::Fit)
            && (fit <= 3 || 2 * self.benched.len() >= fit)
    }

    /// Whether a lease's seat should be handed over while that can still be done in peace.
    pub fn should_vacate(&self, disk: DiskNumber) -> bool {
        self.shelves.get(&disk).is_some_and(|shelf| {
            let nearly_full = shelf.report.as_ref().is_some_and(|it| it.free_bytes < self.reserve(it) / 2);
            nearly_full || self.presences[&shelf.server].wants_out()
        })
    }

    /// Whether a lease that was placed in one rack, for want of others, could now have more.
    pub fn should_spread(&self, disks: [DiskNumber; 3]) -> bool {
        let [a, b, c] = disks.map(|disk| Some(&self.presences[&self.shelves.get(&disk)?.server].server.rack));
        a == b && b == c && self.copysets.len() >= 3 && self.copysets.racks() > 1
    }

    fn reserve(&self, report: &DiskReport) -> u64 {
        (report.total_bytes / 20).min(self.tuning.reserve_bytes).max(2 * self.chunk_bytes)
    }

    /// A disk that hasn't reported to this leader is taken to be fine. If it isn't, a nudge soon shows that.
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
            missing: false,
            leaving: false,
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
