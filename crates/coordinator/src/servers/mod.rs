//! What a leader knows of the servers beyond the catalog: which are up, which are penalized, how loaded, and how slow.
//!
//! Only [`downtime`] is replicated. A promise rests only on [`ServerState::last_heard`], from which a lease is taken to
//! run out (S3). No IO: time is an argument.

mod copy_placement;
mod copysets;
mod delays;
mod downtime;
mod lateness;
mod lease_rates;
mod load;
mod move_budget;
mod number_map;
mod penalties;
mod piece_placement;
mod placement;
mod planner;
mod reach;
mod reserve;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use protocol::messages::heartbeat::{DiskHealth, DiskReport, FailedDisk, Heartbeat, LateReplica};
use protocol::{DiskId, Handle, LeaseId};
use runtime::Instant;
use rustc_hash::{FxBuildHasher, FxHashMap};

pub use self::copy_placement::suits_retry;
use self::copysets::Copysets;
pub use self::delays::Delays;
use self::lateness::Lateness;
pub use self::lateness::is_late;
use self::lease_rates::LeaseRates;
use self::load::Survey;
use self::number_map::NumberMap;
use self::penalties::FailureHistory;
pub use self::placement::{Heir, Placement, PlacementRequest};
use self::reach::Reach;
pub use self::reach::{CHECKS_PER_TICK, REACH_TICK_INTERVAL, ReachOutcome, ReachTrouble};
pub use self::reserve::ReserveShare;
use crate::Config;
use crate::catalog::{Catalog, DiskNumber, DiskState, Mode, Server, ServerNumber};

/// A server is flapping if it has gone missing and come back twice in this time.
const FLAPPING_WINDOW: Duration = Duration::from_secs(20);

pub struct ServerRegistry {
    config: Config,
    chunk_bytes: u64,
    states: NumberMap<ServerNumber, ServerState>,
    /// The disks that are present.
    disk_entries: NumberMap<DiskNumber, DiskEntry>,
    /// The disks whose last report had late replicas, so that a reader's request needn't look at every disk.
    with_late_replicas: BTreeSet<DiskNumber>,
    /// Silence before this says nothing about a server, since this leader wasn't listening, or couldn't yet be found.
    listening_since: Instant,
    last_tick: Instant,
    /// When each process last sent a heartbeat, for as long as its leases may be live. That can outlast its state.
    heartbeats: FxHashMap<protocol::Incarnation, Instant>,
    lateness: Lateness,
    /// The servers that are `Eligible`.
    copysets: Copysets,
    excluded: BTreeSet<ServerNumber>,
    maintained: BTreeSet<ServerNumber>,
    low_on_space: BTreeSet<ServerNumber>,
    lease_rates: LeaseRates,
    /// The server that was last seen to have the highest rate as a primary.
    busiest_primary: Option<ServerNumber>,
    delays: Delays,
    /// The leases that have been found to have a slow link since the balancer last asked.
    on_slow_links: BTreeSet<LeaseId>,
    survey: Survey,
    /// What recent moves have used of [their budget](move_budget).
    moves_spent: f64,
}

/// A hash of the host in a server's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Machine(u64);

/// One chunkserver, as this leader has found it.
pub struct ServerState {
    pub server: Arc<Server>,
    /// The process that this one took the address from, if this leader saw that.
    pub predecessor: Option<protocol::Incarnation>,
    machine: Machine,
    /// `None` if it hasn't been heard from since the election, which isn't the same as missing.
    pub last_heard: Option<Instant>,
    /// When it last answered a leader that was behind, and may have had its heartbeat waiting in a queue.
    pub last_answered: Option<Instant>,
    /// When a heartbeat last showed each of its disks to be up.
    pub disks_last_up: BTreeMap<DiskNumber, Instant>,
    /// When each was last shown to work by a registration that the check of the history held back.
    pub disks_held_back: BTreeMap<DiskNumber, Instant>,
    /// When this leader learned of the process.
    known_since: Instant,
    /// How long earlier leaders had not heard from it, or had found it out of reach.
    inherited_silence: Duration,
    /// It has been silent for the heartbeat timeout.
    pub missing: bool,
    /// The last two times that it came back from being missing, the earlier first.
    returns: [Option<Instant>; 2],
    pub reach: Reach,
    /// Its process has said that it is stopping.
    pub leaving: bool,
    pub failed_disks: Vec<FailedDisk>,
    is_opening_a_disk: bool,
    /// Named as the suspect of a failed lease, and not heard from since.
    pub suspected: bool,
    /// Its rack seems to have failed, and it has not been heard from since.
    in_failed_rack: bool,
    history: FailureHistory,
    excluded_until: Instant,
    /// When it should be done with the handshakes of the clients that new leases have sent to it.
    shaking_hands_until: Instant,
    eligibility: Eligibility,
}

/// Whether a server can be given a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Eligibility {
    Eligible,
    /// Penalized, so it is used only if there aren't three eligible servers.
    Excluded,
    /// It may be stopped at any moment, so it is used only if appends would otherwise be refused.
    Maintained,
    /// None of its disks has enough free space.
    LowOnSpace,
    /// Down, suspected, leaving or being drained.
    Ineligible,
}

struct DiskEntry {
    /// Its server's last heartbeat named only other disks, as it does when a restored catalog lists one that was replaced.
    is_left_out: bool,
    id: DiskId,
    server: ServerNumber,
    is_draining: bool,
    report: Option<DiskReport>,
    /// The replicas that have been taken off that report.
    mended: Vec<Handle>,
}

impl ServerRegistry {
    pub fn new(catalog: &Catalog, config: Config, now: Instant) -> Self {
        let mut registry = Self {
            // Servers have to find the new leader before they can be heard.
            listening_since: now + config.heartbeat_timeout,
            last_tick: now,
            heartbeats: FxHashMap::default(),
            lateness: Lateness::default(),
            config,
            chunk_bytes: catalog.chunk_size().bytes().into(),
            states: NumberMap::default(),
            disk_entries: NumberMap::default(),
            with_late_replicas: BTreeSet::new(),
            copysets: Copysets::default(),
            excluded: BTreeSet::new(),
            maintained: BTreeSet::new(),
            low_on_space: BTreeSet::new(),
            lease_rates: LeaseRates::default(),
            busiest_primary: None,
            delays: Delays::default(),
            on_slow_links: BTreeSet::new(),
            survey: Survey::default(),
            moves_spent: 0.0,
        };
        catalog.servers().for_each(|(number, _)| registry.refresh_server(catalog, number, now));
        registry.inherit_downtime(catalog);
        catalog.leases().for_each(|grant| registry.refresh_lease_rates(catalog, grant.lease.id.file));
        registry.survey(Duration::ZERO, now);
        registry
    }

    pub fn state_of(&self, number: ServerNumber) -> Option<&ServerState> {
        self.states.get(&number)
    }

    /// `false` only if no lease that this leader has renewed for the process can still be live.
    pub fn has_lately_heard(&self, process: protocol::Incarnation) -> bool {
        self.heartbeats.contains_key(&process)
    }

    pub fn states(&self) -> impl Iterator<Item = (ServerNumber, &ServerState)> {
        self.states.iter().map(|(number, state)| (*number, state))
    }

    pub fn delays(&self) -> &Delays {
        &self.delays
    }

    /// From the last heartbeat of the process that now runs the disk.
    pub fn disk_report(&self, disk: DiskNumber) -> Option<&DiskReport> {
        self.disk_entries.get(&disk)?.report.as_ref()
    }

    /// Takes a replica off its disk's last report of damage, and returns whether it was on it. The next heartbeat puts it back
    /// if it is still damaged.
    pub fn note_mended(&mut self, disk: DiskNumber, handle: Handle) -> bool {
        let Some(DiskEntry { report: Some(report), mended, .. }) = self.disk_entries.get_mut(&disk) else {
            return false;
        };
        let earlier_count = mended.len();
        mended.extend(report.damaged.extract_if(.., |it| *it == handle));
        mended.len() > earlier_count
    }

    /// The same for a piece.
    pub fn note_piece_mended(&mut self, disk: DiskNumber, piece: protocol::coding::PieceId) -> bool {
        let Some(DiskEntry { report: Some(report), mended, .. }) = self.disk_entries.get_mut(&disk) else {
            return false;
        };
        let earlier_count = mended.len();
        mended.extend(report.damaged_pieces.0.extract_if(.., |it| *it == piece).map(|it| it.handle));
        mended.len() > earlier_count
    }

    /// Whether a replica has been mended since its disk last reported.
    pub fn is_newly_mended(&self, disk: DiskNumber, handle: Handle) -> bool {
        self.disk_entries.get(&disk).is_some_and(|entry| entry.mended.contains(&handle))
    }

    /// The replicas that have turned up with more than their seals, on the disks that are up (S11).
    pub fn late_replicas(&self) -> impl Iterator<Item = (DiskNumber, &LateReplica)> {
        let up = self.with_late_replicas.iter().copied().filter(|disk| self.is_up(*disk));
        up.flat_map(|disk| {
            self.disk_report(disk).into_iter().flat_map(|it| &it.late_replicas).map(move |it| (disk, it))
        })
    }

    /// Whether the disk can be read, for all that is known.
    pub fn is_up(&self, disk: DiskNumber) -> bool {
        self.is_running(disk) && !self.states[&self.disk_entries[&disk].server].is_unreachable()
    }

    /// Whether a running server has the disk in working order, even if nobody can reach that server.
    pub fn is_running(&self, disk: DiskNumber) -> bool {
        self.disk_entries.get(&disk).is_some_and(|entry| {
            let failed = entry.report.as_ref().is_some_and(|report| report.health == DiskHealth::Failed);
            !failed && !entry.is_left_out && !self.states[&entry.server].missing
        })
    }

    /// The disk whose mount would hide this drained one, unless that has been forgotten, or has turned up on some server.
    pub fn stands_in_for(&self, catalog: &Catalog, disk: DiskNumber) -> Option<DiskNumber> {
        let unmounted = catalog.disk(disk).stands_in_for.filter(|_| *catalog.disk(disk).is_draining)?;
        let is_back = self.is_running(unmounted) && self.disk_report(unmounted).is_some();
        (catalog.disk(unmounted).state != DiskState::Destroyed && !is_back).then_some(unmounted)
    }

    pub fn note_held_back(&mut self, server: ServerNumber, disk: DiskNumber, now: Instant) {
        if let Some(state) = self.states.get_mut(&server) {
            state.disks_held_back.insert(disk, now);
        }
    }

    /// The disks of a server that work in a process which is waiting to be let in.
    pub fn held_back_disks(&self, server: ServerNumber, now: Instant) -> Vec<DiskNumber> {
        let shown = self.state_of(server).into_iter().flat_map(|state| &state.disks_held_back);
        shown.filter(|(_, at)| now < **at + self.config.heartbeat_timeout).map(|(disk, _)| *disk).collect()
    }

    /// Whether the disk's server is up and reports it as failed. It takes no writes, but may still be read.
    pub fn has_failed(&self, disk: DiskNumber) -> bool {
        self.disk_entries.get(&disk).is_some_and(|entry| {
            let failed = entry.report.as_ref().is_some_and(|report| report.health == DiskHealth::Failed);
            failed && !self.states[&entry.server].missing
        })
    }

    /// Whether the disk is up, and its server isn't suspected.
    pub fn is_responsive(&self, disk: DiskNumber) -> bool {
        self.is_up(disk) && !self.states[&self.disk_entries[&disk].server].suspected
    }

    /// Brings a server's state into line with the catalog.
    pub fn refresh_server(&mut self, catalog: &Catalog, number: ServerNumber, now: Instant) {
        self.set_eligibility(number, Eligibility::Ineligible);
        let before = self.states.remove(&number);
        let mut reports = BTreeMap::new();
        let mut left_out = BTreeSet::new();
        for disk in before.iter().flat_map(|state| &state.server.disks) {
            if self.disk_entries.get(disk).is_some_and(|entry| entry.server == number) {
                left_out.extend(self.disk_entries[disk].is_left_out.then_some(*disk));
                reports.extend(self.disk_entries.remove(disk).and_then(|entry| Some((*disk, entry.report?))));
            }
            if catalog.disk(*disk).state != DiskState::Present {
                self.delays.forget(*disk);
            }
        }
        let Some(server) = catalog.server(number).cloned() else { return };
        let state = match before {
            Some(same) if same.server.incarnation == server.incarnation => ServerState { server, ..same },
            // A restart ends an exclusion but keeps the history, so a server that keeps failing is excluded for longer.
            earlier => {
                self.heartbeats.retain(|_, at| now < *at + catalog.settings().lease_duration_max());
                reports.clear();
                left_out.clear();
                let predecessor = earlier.as_ref().map(|state| state.server.incarnation);
                let history = earlier.map(|state| state.history).unwrap_or_default();
                ServerState {
                    predecessor,
                    is_opening_a_disk: predecessor.is_some(),
                    ..ServerState::new(server, history, now)
                }
            }
        };
        for disk in state.server.disks.iter().filter(|disk| catalog.disk(**disk).state == DiskState::Present)
        {
            let entry = DiskEntry {
                is_left_out: left_out.contains(disk),
                id: catalog.disk(*disk).id,
                server: number,
                is_draining: *catalog.disk(*disk).is_draining,
                report: reports.remove(disk),
                mended: Vec::new(),
            };
            self.disk_entries.insert(*disk, entry);
        }
        self.states.insert(number, state);
        self.update_eligibility(number, now);
    }

    /// Records that the server has just been heard from.
    pub fn mark_alive(&mut self, number: ServerNumber, now: Instant) {
        if let Some(state) = self.states.get_mut(&number) {
            if std::mem::take(&mut state.missing) {
                tracing::info!(server = %state.server.addr, "a missing server is back");
                state.returns = [state.returns[1], Some(now)];
                state.reach.handle_return();
            }
            (state.last_heard, state.suspected, state.in_failed_rack) = (Some(now), false, false);
            self.update_eligibility(number, now);
        }
    }

    /// `false` if the heartbeat is from a process that the registry doesn't know.
    pub fn handle_heartbeat(&mut self, number: ServerNumber, heartbeat: &Heartbeat, now: Instant) -> bool {
        let state = self.states.get_mut(&number);
        let Some(state) = state.filter(|state| state.server.incarnation == heartbeat.incarnation) else {
            return false;
        };
        self.heartbeats.insert(heartbeat.incarnation, now);
        state.leaving = heartbeat.leaving;
        state.failed_disks.clone_from(&heartbeat.failed_disks);
        // A disk that has just opened is reported before it is registered.
        let registered =
            state.server.disks.iter().filter(|disk| self.disk_entries.get(disk).is_some()).count();
        state.is_opening_a_disk = heartbeat.failed_disks.iter().any(|disk| *disk.is_opening)
            || (state.is_opening_a_disk && registered < heartbeat.disks.len());
        for disk in &state.server.disks {
            if let Some(entry) = self.disk_entries.get_mut(disk) {
                let report = heartbeat.disks.iter().find(|report| report.disk == entry.id);
                entry.report = report.cloned().map(DiskReport::clamped);
                match report.is_some_and(|report| !report.late_replicas.is_empty()) {
                    true => self.with_late_replicas.insert(*disk),
                    false => self.with_late_replicas.remove(disk),
                };
                entry.mended.clear();
                entry.is_left_out = report.is_none() && !heartbeat.disks.is_empty();
                if !entry.is_left_out && report.is_none_or(|report| report.health != DiskHealth::Failed) {
                    state.disks_last_up.insert(*disk, now);
                }
            }
        }
        self.handle_lease_reports(number, &heartbeat.leases, now);
        for progress in &heartbeat.progress {
            if let Some((disks, since)) = self.lease_rates.handle_progress(progress, now) {
                disks.into_iter().for_each(|disk| self.reset_failures(disk, since));
            }
        }
        self.mark_alive(number, now);
        true
    }

    /// Returns the servers that have just gone missing. To be called every [`tick_interval`](Self::tick_interval).
    pub fn tick(&mut self, now: Instant) -> Vec<ServerNumber> {
        if now - self.last_tick > 3 * self.tick_interval() {
            runtime::cover("a leader finds that it was paused");
            self.listening_since = self.listening_since.max(now);
        }
        self.last_tick = now;
        let allowance = self.lateness_allowance(now);
        let mut gone = Vec::new();
        for (number, state) in self.states.iter_mut().filter(|(_, state)| !state.missing) {
            let silence = now - self.listening_since.max(state.last_heard.unwrap_or(state.known_since));
            // The time to find a new leader is allowed once, and not again at each election.
            let was_silent = state.was_down_before_election();
            state.missing = silence > self.config.heartbeat_timeout + allowance
                || (was_silent && state.silence(now) > 2 * self.config.heartbeat_timeout);
            gone.extend(state.missing.then_some(*number));
        }
        for number in self.excluded.iter().chain(&gone).copied().collect::<Vec<_>>() {
            self.update_eligibility(number, now);
        }
        gone
    }

    pub fn tick_interval(&self) -> Duration {
        self.config.heartbeat_timeout / 12
    }

    /// Whether the disk's leases should be handed over now, before they would have to fail over.
    pub fn should_vacate(&self, disk: DiskNumber) -> bool {
        self.disk_entries.get(&disk).is_some_and(|entry| {
            let nearly_full = self.has_room(disk, 0, ReserveShare::Lease) == Some(false);
            let state = &self.states[&entry.server];
            let can_be_spared = state.server.mode != Mode::InService && self.in_service_count() >= 3;
            nearly_full
                || entry.is_draining
                || can_be_spared
                || state.is_leaving_service()
                || state.is_unreachable()
        })
    }

    /// Whether a new lease would be placed in more than one rack.
    pub fn can_spread(&self) -> bool {
        self.copysets.len() >= 3 && self.copysets.racks() > 1
    }

    /// A disk that hasn't reported to this leader is taken to be fine. If it isn't, a notification soon shows that. One that is being
    /// drained has no space for anything new.
    pub fn has_space(&self, disk: DiskNumber) -> bool {
        self.disk_entries.get(&disk).is_some_and(|entry| {
            !entry.is_draining
                && entry.report.as_ref().is_none_or(|report| report.health == DiskHealth::Healthy)
                && self.has_room(disk, 0, ReserveShare::None) != Some(false)
        })
    }

    fn is_draining(&self, disk: DiskNumber) -> bool {
        self.disk_entries.get(&disk).is_some_and(|entry| entry.is_draining)
    }

    fn update_eligibility(&mut self, number: ServerNumber, now: Instant) {
        let state = &self.states[&number];
        let disks = || state.server.disks.iter().copied().filter(|disk| !self.is_draining(*disk));
        let eligibility =
            if state.suspected || state.is_leaving_service() || !disks().any(|disk| self.is_up(disk)) {
                Eligibility::Ineligible
            } else if !disks().any(|disk| self.has_space(disk)) {
                Eligibility::LowOnSpace
            } else if state.server.mode != Mode::InService {
                Eligibility::Maintained
            } else if now < state.excluded_until || state.in_failed_rack {
                Eligibility::Excluded
            } else {
                Eligibility::Eligible
            };
        self.set_eligibility(number, eligibility);
    }

    fn set_eligibility(&mut self, number: ServerNumber, eligibility: Eligibility) {
        let Some(state) = self.states.get_mut(&number).filter(|it| it.eligibility != eligibility) else {
            return;
        };
        match std::mem::replace(&mut state.eligibility, eligibility) {
            Eligibility::Eligible => self.copysets.remove(number, &state.server.rack),
            Eligibility::Excluded => _ = self.excluded.remove(&number),
            Eligibility::Maintained => _ = self.maintained.remove(&number),
            Eligibility::LowOnSpace => _ = self.low_on_space.remove(&number),
            Eligibility::Ineligible => {}
        }
        match eligibility {
            Eligibility::Eligible => self.copysets.insert(number, &state.server.rack),
            Eligibility::Excluded => _ = self.excluded.insert(number),
            Eligibility::Maintained => _ = self.maintained.insert(number),
            Eligibility::LowOnSpace => _ = self.low_on_space.insert(number),
            Eligibility::Ineligible => {}
        }
    }
}

impl ServerState {
    /// Whether its process began within `grace`, and has a disk that has yet to be registered or to fail.
    pub fn may_be_opening_a_disk(&self, now: Instant, grace: Duration) -> bool {
        self.is_opening_a_disk && !self.missing && now < self.known_since + grace
    }

    fn new(server: Arc<Server>, history: FailureHistory, now: Instant) -> Self {
        Self {
            machine: Machine(FxBuildHasher.hash_one(server.addr.host())),
            server,
            predecessor: None,
            last_heard: None,
            last_answered: None,
            disks_last_up: BTreeMap::new(),
            disks_held_back: BTreeMap::new(),
            known_since: now,
            inherited_silence: Duration::ZERO,
            missing: false,
            returns: [None; 2],
            reach: Reach::default(),
            leaving: false,
            failed_disks: Vec::new(),
            is_opening_a_disk: false,
            suspected: false,
            in_failed_rack: false,
            history,
            excluded_until: Instant::BOOT,
            shaking_hands_until: Instant::BOOT,
            eligibility: Eligibility::Ineligible,
        }
    }

    pub fn is_up(&self) -> bool {
        self.is_running() && !self.is_unreachable()
    }

    /// Whether its heartbeats are arriving.
    pub fn is_running(&self) -> bool {
        self.last_heard.is_some() && !self.missing
    }

    /// Whether it keeps going missing. Each absence ends the repairs that are under way on it, so it is given none.
    pub fn is_flapping(&self, now: Instant) -> bool {
        self.returns[0].is_some_and(|earlier| now < earlier + FLAPPING_WINDOW)
    }

    fn is_leaving_service(&self) -> bool {
        self.leaving || self.server.mode == Mode::Draining
    }
}
