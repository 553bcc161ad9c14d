//! The status of every disk at one moment, in an array so that a scan of the chunk table can look each one up
//! quickly.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::time::{Duration, SystemTime};

use protocol::Handle;
use protocol::coding::{PARITY_PIECES, PIECES, PieceId};
use protocol::messages::heartbeat::DiskHealth;
use rustc_hash::FxBuildHasher;

use super::piece_health::PIECES_PER_RACK_MAX;
use super::rebalance::Vacancies;
use crate::catalog::{Catalog, DiskNumber, DiskState, Mode, ServerNumber};
use crate::servers::ServerRegistry;

/// Rebalancing fills a new disk to this fraction of the mean utilisation.
const NEW_DISK_FILL_RATIO: f64 = 0.9;
/// Rebalancing fills any disk whose utilisation is this far below the mean.
const IMBALANCE_THRESHOLD: f64 = 0.15;
/// Routine copies leave a tenth of each disk for appends, beyond the reserve at which it gets no more leases. What other
/// programs keep on the disk doesn't count towards its size.
const APPEND_ROOM_DIVISOR: u64 = 10;

/// How far a disk can be relied on as a holder, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    Up,
    /// Up, but to be emptied.
    Draining,
    /// Not heard from since a recent election, or while the whole cluster is booting, which isn't the same as missing.
    Unknown,
    /// Missing, and within its grace period.
    InGrace,
    /// Missing for longer, or failed. It may yet come back.
    Lost,
    #[default]
    Destroyed,
}

impl Liveness {
    pub fn is_up(self) -> bool {
        self <= Self::Draining
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NetworkLocation {
    pub server: ServerNumber,
    /// A hash of its name.
    pub rack: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskStatus {
    pub liveness: Liveness,
    pub location: NetworkLocation,
    /// The disk is in service, has reported itself healthy, and has space.
    pub accepts_copies: bool,
    /// Its server may leave at any moment, so nothing is moved off it just for balance.
    pub in_maintenance: bool,
    /// Its server keeps going missing, and three others don't, so it is no better a holder than one that is up.
    pub is_flapping: bool,
    pub has_damage: bool,
    /// Its server is up and reports it as failed. It may have only gone read-only.
    pub has_failed: bool,
    /// Zero until it has reported.
    pub total_bytes: u64,
    /// How much of its free space isn't kept for appends.
    pub spare_bytes: u64,
    /// How much it can take, and still be given leases.
    pub room_bytes: u64,
}

impl DiskStatus {
    pub fn may_be_readable(self) -> bool {
        self.liveness.is_up() || self.has_failed
    }
}

#[derive(Clone, Debug, Default)]
pub struct DiskStatusTable {
    /// By [`DiskNumber::index`].
    pub statuses: Vec<DiskStatus>,
    pub damaged: BTreeSet<(Handle, DiskNumber)>,
    pub damaged_pieces: BTreeSet<(PieceId, DiskNumber)>,
    /// How many servers have a disk that accepts copies.
    pub accepting_servers: usize,
    /// Those servers could take nine pieces with no more than three in a rack.
    pub can_spread_pieces: bool,
    /// How many racks a chunk could be in: those with a disk that accepts copies, up to three.
    pub racks: usize,
    /// How many it should be in: those with a disk that is neither destroyed nor being drained, up to three.
    pub wanted_racks: usize,
    /// The disks that should be filled from the others.
    pub underfilled: Vec<DiskNumber>,
    pub(super) vacancies: Vacancies,
}

/// The times that decide the [`Liveness`] of a missing server's disks.
pub struct LivenessClocks {
    pub now: runtime::Instant,
    pub wall: SystemTime,
    pub rediscovery_timeout: Duration,
}

impl DiskStatusTable {
    pub fn new(catalog: &Catalog, registry: &ServerRegistry, clocks: &LivenessClocks) -> Self {
        let slots = catalog.disks().last().map_or(0, |(disk, _)| disk.index() + 1);
        let mut status_table = Self { statuses: vec![DiskStatus::default(); slots], ..Self::default() };
        let has_steady_servers =
            registry.states().filter(|(_, it)| it.is_up() && !it.is_flapping(clocks.now)).nth(2).is_some();
        for (number, disk) in catalog.disks().filter(|(_, disk)| disk.state != DiskState::Destroyed) {
            let Some(server) = catalog.server(disk.server) else { continue };
            let report = registry.disk_report(number);
            let liveness = liveness(catalog, registry, number, clocks);
            let is_flapping = registry.state_of(disk.server).is_some_and(|it| it.is_flapping(clocks.now))
                && has_steady_servers;
            let status = DiskStatus {
                liveness,
                is_flapping,
                location: NetworkLocation { server: disk.server, rack: FxBuildHasher.hash_one(&server.rack) },
                accepts_copies: liveness == Liveness::Up
                    && server.mode == Mode::InService
                    && !is_flapping
                    && report.is_some()
                    && registry.has_space(number),
                in_maintenance: matches!(server.mode, Mode::Maintenance { .. }),
                has_damage: report.is_some_and(|it| !it.damaged.is_empty() || !it.damaged_pieces.is_empty()),
                has_failed: registry.has_failed(number),
                total_bytes: report.map_or(0, |report| report.total_bytes),
                spare_bytes: report.map_or(0, |report| {
                    let usable_bytes =
                        catalog.table().usage_of(number).bytes.saturating_add(report.free_bytes);
                    report
                        .free_bytes
                        .saturating_sub(registry.reserve_bytes(report) + usable_bytes / APPEND_ROOM_DIVISOR)
                }),
                room_bytes: report.map_or(0, |report| {
                    let chunk_bytes = u64::from(catalog.chunk_size().bytes());
                    report.free_bytes.saturating_sub(registry.reserve_bytes(report) + chunk_bytes)
                }),
            };
            status_table
                .damaged
                .extend(report.iter().flat_map(|it| &it.damaged).map(|handle| (*handle, number)));
            let damaged_pieces = report.iter().flat_map(|it| it.damaged_pieces.iter());
            status_table.damaged_pieces.extend(damaged_pieces.map(|piece| (*piece, number)));
            status_table.statuses[number.index()] = status;
        }
        status_table.wanted_racks = catalog.racks().len().min(3);
        status_table.count_accepting(catalog);
        status_table.underfilled = status_table.find_underfilled(catalog);
        status_table.vacancies = Vacancies::new(catalog, registry, &status_table.underfilled);
        status_table
    }

    /// Has the missing servers count as not yet heard from, so that not even a last copy is made for them.
    pub fn expect_returns(&mut self) {
        let is_away = |it: &DiskStatus| {
            it.liveness == Liveness::InGrace || (it.liveness == Liveness::Lost && !it.has_failed)
        };
        self.statuses.iter_mut().filter(|it| is_away(it)).for_each(|it| it.liveness = Liveness::Unknown);
    }

    /// A disk that registered after this was made counts as one that has yet to be heard from.
    pub fn status(&self, disk: DiskNumber) -> DiskStatus {
        self.statuses
            .get(disk.index())
            .copied()
            .unwrap_or(DiskStatus { liveness: Liveness::Unknown, ..DiskStatus::default() })
    }

    /// Whether there are as many racks, and no disk has changed its server or its rack, or begun or ended a maintenance.
    pub(super) fn has_layout_of(&self, other: &Self) -> bool {
        let mut pairs = self.statuses.iter().zip(&other.statuses);
        (self.racks, self.wanted_racks) == (other.racks, other.wanted_racks)
            && pairs.all(|(a, b)| a.location == b.location && a.in_maintenance == b.in_maintenance)
    }

    pub fn is_damaged(&self, handle: Handle, disk: DiskNumber) -> bool {
        self.status(disk).has_damage && self.damaged.contains(&(handle, disk))
    }

    /// Whether a server in this disk's rack is down, and has not been forgotten.
    pub fn is_rack_incomplete(&self, disk: DiskNumber) -> bool {
        let is_away =
            |it: &DiskStatus| (Liveness::Unknown..=Liveness::Lost).contains(&it.liveness) && !it.has_failed;
        let rack = self.status(disk).location.rack;
        self.statuses.iter().any(|it| it.location.rack == rack && is_away(it))
    }

    /// Why no chunk should be coded now. Three servers are to spare, so that any three pieces can be rebuilt.
    pub fn coding_obstacle(&self) -> Option<&'static str> {
        if self.accepting_servers < PIECES + PARITY_PIECES {
            Some("coding needs twelve servers that are up, in service and have room; add some")
        } else if !self.can_spread_pieces {
            Some(
                "coding needs nine servers of which no more than three share a rack; add servers in other racks",
            )
        } else {
            None
        }
    }

    fn count_accepting(&mut self, catalog: &Catalog) {
        let mut servers_by_rack = BTreeMap::<_, usize>::new();
        for (_, server) in catalog.servers() {
            if let Some(status) =
                server.disks.iter().map(|disk| self.status(*disk)).find(|it| it.accepts_copies)
            {
                *servers_by_rack.entry(status.location.rack).or_default() += 1;
            }
        }
        self.racks = servers_by_rack.len().min(3);
        self.accepting_servers = servers_by_rack.values().sum();
        let places = servers_by_rack.into_values().map(|count| count.min(PIECES_PER_RACK_MAX));
        self.can_spread_pieces = places.sum::<usize>() >= PIECES;
    }

    fn find_underfilled(&self, catalog: &Catalog) -> Vec<DiskNumber> {
        let accepting =
            || catalog.disks().map(|(disk, _)| disk).filter(|disk| self.status(*disk).accepts_copies);
        let held = |disk| catalog.table().usage_of(disk).bytes as f64;
        let total = |disk| self.status(disk).total_bytes as f64;
        // A disk that is too full to accept copies has the most to give.
        let is_counted =
            |disk: &DiskNumber| self.status(*disk).liveness == Liveness::Up && total(*disk) > 0.0;
        let counted = || catalog.disks().map(|(disk, _)| disk).filter(is_counted);
        let mean = counted().map(held).sum::<f64>() / counted().map(total).sum::<f64>();
        let is_underfilled = |disk: &DiskNumber| {
            let wanted = if catalog.is_awaiting_rebalance(*disk) {
                mean * NEW_DISK_FILL_RATIO
            } else {
                mean - IMBALANCE_THRESHOLD
            };
            held(*disk) < wanted * total(*disk)
        };
        accepting().filter(is_underfilled).collect()
    }
}

fn liveness(
    catalog: &Catalog,
    registry: &ServerRegistry,
    disk: DiskNumber,
    clocks: &LivenessClocks,
) -> Liveness {
    let Some(state) = registry.state_of(catalog.disk(disk).server) else { return Liveness::Unknown };
    let mode = if catalog.disk(disk).is_draining.0 { Mode::Draining } else { state.server.mode };
    if registry.is_up(disk) {
        return if mode == Mode::Draining { Liveness::Draining } else { Liveness::Up };
    }
    let has_failed = registry.disk_report(disk).is_some_and(|report| report.health == DiskHealth::Failed);
    let silence = state.downtime(clocks.now);
    let has_grace_ended = silence >= catalog.settings().repair_delay;
    // An election doesn't lengthen a grace period. The server has had its time to find this leader before going missing.
    let may_be_finding_leader =
        state.last_heard.is_none() && silence < clocks.rediscovery_timeout && !has_grace_ended;
    match mode {
        _ if may_be_finding_leader => Liveness::Unknown,
        Mode::Maintenance { .. }
            if state.server.maintenance_left(catalog.uptime(), clocks.wall).is_some() =>
        {
            Liveness::InGrace
        }
        Mode::InService
            if !has_failed && state.may_be_opening_a_disk(clocks.now, catalog.settings().repair_delay) =>
        {
            Liveness::InGrace
        }
        _ if has_failed || catalog.disk(disk).state == DiskState::Absent => Liveness::Lost,
        _ if mode != Mode::Draining && !has_grace_ended => Liveness::InGrace,
        _ => Liveness::Lost,
    }
}
