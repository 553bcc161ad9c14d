//! Every disk as repair sees it at one moment, laid out so that a scan of the table can look each one up.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::time::{Duration, SystemTime};

use protocol::Handle;
use protocol::messages::heartbeat::DiskHealth;
use rustc_hash::FxBuildHasher;

use crate::catalog::{Catalog, DiskNumber, DiskState, Mode, ServerNumber};
use crate::servers::ServerRegistry;

/// A newcomer is filled to this part of the mean.
const FAIR_SHARE: f64 = 0.9;
/// Any disk is filled if the mean is fuller by this much of its size.
const TOLERATED_GAP: f64 = 0.15;

/// From best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Up,
    /// Up, but to be emptied.
    Draining,
    /// Not heard from since a recent election, which isn't the same as missing.
    Unheard,
    /// Missing, and within its grace period.
    Away,
    /// Missing for longer, or failed. It may yet come back.
    Lost,
    #[default]
    Destroyed,
}

impl Standing {
    pub fn is_up(self) -> bool {
        self <= Self::Draining
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    pub server: ServerNumber,
    /// A hash of its name.
    pub rack: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Site {
    pub standing: Standing,
    pub place: Place,
    /// It is in service, has reported itself healthy, and has room.
    pub accepts: bool,
    /// Its server may leave at any moment, so nothing is moved off it just for balance.
    pub in_maintenance: bool,
    pub has_damage: bool,
    /// Zero until it has reported.
    pub total_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Fleet {
    /// By [`DiskNumber::slot`].
    pub sites: Vec<Site>,
    pub damaged: BTreeSet<(Handle, DiskNumber)>,
    /// How many racks a chunk could be in: those with a disk that accepts, up to three.
    pub racks: usize,
    /// The disks that should be filled from the others.
    pub takers: Vec<DiskNumber>,
}

/// The times that decide how a missing server stands.
pub struct Clocks {
    pub now: runtime::Instant,
    pub wall: SystemTime,
    pub rediscovery_timeout: Duration,
}

impl Fleet {
    pub fn new(catalog: &Catalog, registry: &ServerRegistry, clocks: &Clocks) -> Self {
        let slots = catalog.disks().last().map_or(0, |(disk, _)| disk.slot() + 1);
        let mut fleet = Self { sites: vec![Site::default(); slots], ..Self::default() };
        let mut racks = BTreeSet::new();
        for (number, disk) in catalog.disks().filter(|(_, disk)| disk.state != DiskState::Destroyed) {
            let Some(server) = catalog.server(disk.server) else { continue };
            let report = registry.disk_report(number);
            let standing = standing(catalog, registry, number, clocks);
            let site = Site {
                standing,
                place: Place { server: disk.server, rack: FxBuildHasher.hash_one(&server.rack) },
                accepts: standing == Standing::Up
                    && server.mode == Mode::InService
                    && report.is_some()
                    && registry.has_space(number),
                in_maintenance: matches!(server.mode, Mode::Maintenance { .. }),
                has_damage: report.is_some_and(|report| !report.damaged.is_empty()),
                total_bytes: report.map_or(0, |report| report.total_bytes),
            };
            fleet.damaged.extend(report.iter().flat_map(|it| &it.damaged).map(|handle| (*handle, number)));
            racks.extend(site.accepts.then_some(site.place.rack));
            fleet.sites[number.slot()] = site;
        }
        fleet.racks = racks.len().min(3);
        fleet.takers = fleet.find_takers(catalog);
        fleet
    }

    /// A disk that registered after this was made counts as one that has yet to be heard from.
    pub fn site(&self, disk: DiskNumber) -> Site {
        self.sites
            .get(disk.slot())
            .copied()
            .unwrap_or(Site { standing: Standing::Unheard, ..Site::default() })
    }

    pub fn is_damaged(&self, handle: Handle, disk: DiskNumber) -> bool {
        self.site(disk).has_damage && self.damaged.contains(&(handle, disk))
    }

    fn find_takers(&self, catalog: &Catalog) -> Vec<DiskNumber> {
        let accepting = || catalog.disks().map(|(disk, _)| disk).filter(|disk| self.site(*disk).accepts);
        let held = |disk| catalog.table().holding(disk).bytes as f64;
        let total = |disk| self.site(disk).total_bytes as f64;
        let mean = accepting().map(held).sum::<f64>() / accepting().map(total).sum::<f64>();
        let is_taker = |disk: &DiskNumber| {
            let wanted = if catalog.is_newcomer(*disk) { mean * FAIR_SHARE } else { mean - TOLERATED_GAP };
            held(*disk) < wanted * total(*disk)
        };
        accepting().filter(is_taker).collect()
    }
}

fn standing(catalog: &Catalog, registry: &ServerRegistry, disk: DiskNumber, clocks: &Clocks) -> Standing {
    let Some(state) = registry.state_of(catalog.disk(disk).server) else { return Standing::Unheard };
    let mode = state.server.mode;
    if registry.is_up(disk) {
        return if mode == Mode::Draining { Standing::Draining } else { Standing::Up };
    }
    let has_failed = registry.disk_report(disk).is_some_and(|report| report.health == DiskHealth::Failed);
    let silence = state.silence(clocks.now);
    match mode {
        _ if state.last_heard.is_none() && silence < clocks.rediscovery_timeout => Standing::Unheard,
        Mode::Maintenance { until } if clocks.wall < until => Standing::Away,
        _ if has_failed || catalog.disk(disk).state == DiskState::Absent => Standing::Lost,
        _ if mode != Mode::Draining && silence < catalog.settings().repair_delay => Standing::Away,
        _ => Standing::Lost,
    }
}
