//! The append rate of each lease, and the load on each disk as the sum of its leases.
//!
//! A disk's own figure is a heartbeat old, so a burst of grants would all pick the same idle disk. A lease is
//! counted here the moment it is placed, at its share of the rate that its predecessors had.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::messages::heartbeat::{LeaseReport, Progress, Senders};
use protocol::{FileId, LeaseId, Offset, Version};
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::number_map::NumberMap;
use crate::catalog::DiskNumber;

/// Bounds what a primary can claim, in bytes a second, so that the sums can't overflow.
const RATE_MAX: u64 = 1 << 36;
/// A report that is within this factor of a lease's rate is averaged with it. One that isn't shows a new load.
const STEADY_FACTOR: u64 = 2;
/// A few large records change a report by this much, whatever the rate.
const RATE_NOISE: u64 = 1 << 20;
const REPORTS_AVERAGED: u64 = 4;
/// Bounds each count that a primary can claim of its senders.
const SENDERS_MAX: u32 = 1 << 20;
/// A hand-over holds up a lease's appends for about this part of a second.
const HAND_OVERS_PER_SECOND: u64 = 20;
/// A lease's commit mark is sampled no more often than this.
const SAMPLE_INTERVAL_MIN: Duration = Duration::from_millis(500);

/// Three disks on three servers, the primary's first.
pub type ReplicaDisks = [DiskNumber; 3];

#[derive(Default)]
pub struct LeaseRates {
    files: FxHashMap<FileId, FileRates>,
    totals: Totals,
}

#[derive(Default)]
struct FileRates {
    leases: BTreeMap<Version, LeaseRate>,
    /// Leases that have been placed, and whose grants have yet to commit. Each comes with the first of its predecessors.
    placed: Vec<(LeaseRate, Option<Version>)>,
    /// The rate of leases that have ended, which the next to be granted will share.
    unassigned_rate: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct LeaseRate {
    pub disks: ReplicaDisks,
    /// In bytes a second.
    pub rate: u64,
    /// Its primary's latest report.
    pub report: Option<LeaseReport>,
    pub first_reported: Option<Instant>,
    /// How many clients it has lately had, or has inherited. Unlike [`senders`](Self::senders), this outlasts a stall.
    pub clients: u32,
    /// The latest report more than doubled its rate.
    pub is_surging: bool,
    /// How many reports its rate is an average of.
    report_count: u64,
    /// How many reports in a row have shown a slow link.
    slow_link_reports: u32,
    /// `false` once it is being handed over or failed over.
    is_active: bool,
    /// Its successors have been placed, and count on the disks instead of it.
    pub is_replaced: bool,
    last_sample: Option<(Offset, Instant)>,
}

impl LeaseRate {
    fn new(disks: ReplicaDisks, rate: u64) -> Self {
        Self {
            disks,
            rate: rate.min(RATE_MAX),
            report: None,
            first_reported: None,
            clients: 0,
            is_surging: false,
            report_count: 0,
            slow_link_reports: 0,
            is_active: true,
            is_replaced: false,
            last_sample: None,
        }
    }

    /// As its primary last reported. A primary of the previous level gives only lower bounds.
    pub fn senders(&self) -> Senders {
        let Some(report) = self.report.filter(|_| self.rate > 0) else { return Senders::default() };
        Senders {
            appends_per_second: report.senders.appends_per_second.max(report.batches).min(SENDERS_MAX),
            writers: report.senders.writers.max(report.divisible_into).min(SENDERS_MAX),
            clients: report.senders.clients.min(SENDERS_MAX),
        }
    }

    /// How many appends a move would disturb: each writer's next, and those that come during the hand-over.
    pub fn move_cost(&self) -> u64 {
        let senders = self.senders();
        u64::from(senders.writers) + u64::from(senders.appends_per_second) / HAND_OVERS_PER_SECOND
    }
}

#[derive(Default)]
struct Totals {
    by_disk: NumberMap<DiskNumber, DiskLoad>,
    /// What each primary's disk sends to each secondary's.
    by_link: FxHashMap<(DiskNumber, DiskNumber), u64>,
    /// The leases that take appends and aren't ending, by disk and then by rate.
    busy: BTreeSet<(DiskNumber, Reverse<u64>, LeaseId)>,
    rate: u64,
    lease_count: u64,
    appends: u64,
    clients: u64,
    move_cost: u64,
}

/// The leases that have a replica on one disk. Rates are in bytes a second.
#[derive(Clone, Copy, Default)]
pub struct DiskLoad {
    pub rate: u64,
    pub lease_count: u64,
    /// The part of the rate that belongs to leases which are ending.
    pub leaving_rate: u64,
    /// The part for which this disk's server is the primary.
    pub primary_rate: u64,
    pub primary_count: u64,
    /// The appends a second that it takes as a primary.
    pub primary_appends: u64,
    pub primary_clients: u64,
}

impl DiskLoad {
    /// Adds a lease's replica, or with a `sign` of -1 takes it away.
    pub fn add(&mut self, rate: u64, is_primary: bool, sign: i64) {
        self.rate = self.rate.strict_add_signed(sign * rate as i64);
        self.lease_count = self.lease_count.strict_add_signed(sign);
        if is_primary {
            self.primary_rate = self.primary_rate.strict_add_signed(sign * rate as i64);
            self.primary_count = self.primary_count.strict_add_signed(sign);
        }
    }
}

impl LeaseRates {
    pub fn disk_load(&self, disk: DiskNumber) -> DiskLoad {
        self.totals.by_disk.get(&disk).copied().unwrap_or_default()
    }

    pub fn link_rate(&self, primary: DiskNumber, secondary: DiskNumber) -> u64 {
        self.totals.by_link.get(&(primary, secondary)).copied().unwrap_or(0)
    }

    pub fn busy_leases(&self, disk: DiskNumber) -> impl Iterator<Item = LeaseId> {
        let first = (disk, Reverse(u64::MAX), LeaseId { file: FileId(0), version: Version(0) });
        self.totals.busy.range(first..).take_while(move |it| it.0 == disk).map(|(.., lease)| *lease)
    }

    pub fn busy_lease_count(&self) -> usize {
        self.totals.busy.len() / 3
    }

    pub fn lease_count(&self) -> u64 {
        self.totals.lease_count
    }

    /// The sum of all leases' rates.
    pub fn total_rate(&self) -> u64 {
        self.totals.rate
    }

    /// The appends a second of all leases.
    pub fn total_appends(&self) -> u64 {
        self.totals.appends
    }

    /// A client counts once for each of its leases.
    pub fn total_clients(&self) -> u64 {
        self.totals.clients
    }

    pub fn total_move_cost(&self) -> u64 {
        self.totals.move_cost
    }

    pub fn lease(&self, id: LeaseId) -> Option<&LeaseRate> {
        self.files.get(&id.file)?.leases.get(&id.version)
    }

    /// The disks of the file's leases, those that are only placed included, but for the `leaving` ones.
    pub fn disks_of(&self, file: FileId, leaving: &[Version]) -> Vec<ReplicaDisks> {
        let Some(load) = self.files.get(&file) else { return Vec::new() };
        let staying =
            load.leases.iter().filter(|(version, lease)| !lease.is_replaced && !leaving.contains(version));
        let placed = load.placed.iter().map(|(lease, _)| lease);
        staying.map(|(_, lease)| lease).chain(placed).map(|lease| lease.disks).collect()
    }

    /// The rate that each of `count` successors is expected to have. With nothing to inherit, it is the average.
    pub fn successor_rate(&self, file: FileId, predecessors: &[Version], count: u32) -> u64 {
        let rates = predecessors.iter().filter_map(|&version| self.lease(LeaseId { file, version }));
        let unassigned_rate = self.files.get(&file).and_then(|load| load.unassigned_rate);
        match rates.map(|lease| lease.rate).chain(unassigned_rate).reduce(|sum, rate| sum + rate) {
            Some(sum) => (sum / u64::from(count.max(1))).min(RATE_MAX),
            None => self.totals.rate.checked_div(self.totals.lease_count).unwrap_or(0),
        }
    }

    /// Counts leases that have been placed, instead of their predecessors, until the next [`refresh`](Self::refresh).
    pub fn reserve(
        &mut self,
        file: FileId,
        predecessors: &[Version],
        successors: &[ReplicaDisks],
        rate: u64,
    ) {
        let load = self.files.entry(file).or_default();
        let mut clients = 0;
        for version in predecessors {
            if let Some(lease) = load.leases.get_mut(version) {
                clients += lease.clients / successors.len().max(1) as u32;
                self.totals.change(LeaseId { file, version: *version }, lease, |it| it.is_replaced = true);
            }
        }
        for lease in successors.iter().map(|disks| LeaseRate { clients, ..LeaseRate::new(*disks, rate) }) {
            self.totals.add(None, &lease, 1);
            load.placed.push((lease, predecessors.first().copied()));
        }
    }

    /// Stops counting what was placed to follow these leases. Each lease of a merge has the successors of them all placed.
    pub fn cancel_successors(&mut self, file: FileId, predecessors: &[Version]) {
        let Some(load) = self.files.get_mut(&file) else { return };
        let follows = |first: Option<Version>| first.is_some_and(|it| predecessors.contains(&it));
        for (lease, _) in load.placed.extract_if(.., |(_, first)| follows(*first)) {
            self.totals.add(None, &lease, -1);
        }
    }

    /// Makes `current` the file's leases. It is in order of version, and says which are active. A new lease has the rate
    /// that it was placed with, or failing that a share of the rate of those that have gone.
    pub fn refresh(&mut self, file: FileId, current: &[(Version, ReplicaDisks, bool)]) {
        let id = |version| LeaseId { file, version };
        let load = self.files.entry(file).or_default();
        let placed = Vec::from_iter(load.placed.drain(..).map(|(lease, _)| lease));
        placed.iter().for_each(|lease| self.totals.add(None, lease, -1));
        let is_gone = |version: &Version| current.binary_search_by_key(version, |it| it.0).is_err();
        for (version, lease) in load.leases.extract_if(.., |version, _| is_gone(version)) {
            self.totals.add(Some(id(version)), &lease, -1);
            load.unassigned_rate = Some((load.unassigned_rate.unwrap_or(0) + lease.rate).min(RATE_MAX));
        }
        let new_count = current.len() - load.leases.len();
        let share = self.successor_rate(file, &[], new_count as u32);
        let load = self.files.entry(file).or_default();
        for &(version, disks, is_active) in current {
            let lease = load.leases.entry(version).or_insert_with(|| {
                let as_placed = placed.iter().rfind(|lease| lease.disks == disks);
                let lease = as_placed.copied().unwrap_or_else(|| LeaseRate::new(disks, share));
                self.totals.add(Some(id(version)), &lease, 1);
                load.unassigned_rate = None;
                lease
            });
            if lease.is_replaced || lease.is_active != is_active {
                self.totals.change(id(version), lease, |it| {
                    *it = LeaseRate { is_active, is_replaced: false, ..*it }
                });
            }
        }
        if current.is_empty() {
            self.files.remove(&file);
        }
    }

    /// If the lease's commit mark has advanced, returns its disks and the time of the previous sample.
    pub fn handle_progress(&mut self, progress: &Progress, now: Instant) -> Option<(ReplicaDisks, Instant)> {
        let lease = self.files.get_mut(&progress.lease.file)?.leases.get_mut(&progress.lease.version)?;
        let (commit, then) = *lease.last_sample.get_or_insert((progress.commit, now));
        if now - then < SAMPLE_INTERVAL_MIN {
            return None;
        }
        lease.last_sample = Some((progress.commit, now));
        (progress.commit > commit).then_some((lease.disks, then))
    }

    /// Notes whether an active lease's latest report shows a slow link, and returns how many in a row have.
    pub fn count_slow_link(&mut self, id: LeaseId, is_slow: bool) -> u32 {
        let lease = self.files.get_mut(&id.file).and_then(|file| file.leases.get_mut(&id.version));
        let Some(lease) = lease.filter(|lease| lease.is_active) else { return 0 };
        lease.slow_link_reports = if is_slow { lease.slow_link_reports.saturating_add(1) } else { 0 };
        lease.slow_link_reports
    }

    /// Updates the lease's rate. The first report replaces what it inherited.
    pub fn handle_report(&mut self, report: LeaseReport, now: Instant) {
        let file = self.files.get_mut(&report.lease.file);
        let Some(lease) = file.and_then(|file| file.leases.get_mut(&report.lease.version)) else { return };
        let reported = report.bytes_per_second.min(RATE_MAX);
        let is_near = reported.max(lease.rate) <= STEADY_FACTOR * reported.min(lease.rate) + RATE_NOISE;
        let earlier = if is_near && reported > 0 { lease.report_count.min(REPORTS_AVERAGED - 1) } else { 0 };
        self.totals.change(report.lease, lease, |lease| {
            lease.is_surging = !is_near && reported > lease.rate;
            lease.rate = (earlier * lease.rate + reported) / (earlier + 1);
            lease.report_count = earlier + 1;
            lease.report = Some(report);
            lease.first_reported.get_or_insert(now);
            lease.clients = report.senders.clients.min(SENDERS_MAX).max(lease.clients / 2);
        });
    }
}

impl Totals {
    fn change(&mut self, id: LeaseId, lease: &mut LeaseRate, change: impl FnOnce(&mut LeaseRate)) {
        self.add(Some(id), lease, -1);
        change(lease);
        self.add(Some(id), lease, 1);
    }

    /// Counts a lease, or with a `sign` of -1 takes it away. One that is only placed has no id.
    fn add(&mut self, id: Option<LeaseId>, lease: &LeaseRate, sign: i64) {
        if lease.is_replaced {
            return;
        }
        let rate_change = sign * lease.rate as i64;
        self.rate = self.rate.strict_add_signed(rate_change);
        self.lease_count = self.lease_count.strict_add_signed(sign);
        let appends_change = sign * i64::from(lease.senders().appends_per_second);
        self.appends = self.appends.strict_add_signed(appends_change);
        self.move_cost = self.move_cost.strict_add_signed(sign * lease.move_cost() as i64);
        let clients_change = sign * i64::from(lease.clients);
        self.clients = self.clients.strict_add_signed(clients_change);
        let primary = self.by_disk.get_or_default(lease.disks[0]);
        primary.primary_clients = primary.primary_clients.strict_add_signed(clients_change);
        primary.primary_appends = primary.primary_appends.strict_add_signed(appends_change);
        for (slot, &disk) in lease.disks.iter().enumerate() {
            let load = self.by_disk.get_or_default(disk);
            load.add(lease.rate, slot == 0, sign);
            if !lease.is_active {
                load.leaving_rate = load.leaving_rate.strict_add_signed(rate_change);
            } else if let Some(id) = id.filter(|_| lease.rate > 0) {
                let entry = (disk, Reverse(lease.rate), id);
                _ = if sign > 0 { self.busy.insert(entry) } else { self.busy.remove(&entry) };
            }
        }
        for link in links(lease.disks) {
            let rate = self.by_link.remove(&link).unwrap_or(0).strict_add_signed(rate_change);
            self.by_link.extend((rate > 0).then_some((link, rate)));
        }
    }
}

/// A lease's two links, from its primary to each secondary.
pub fn links([primary, first, second]: ReplicaDisks) -> [(DiskNumber, DiskNumber); 2] {
    [(primary, first), (primary, second)]
}
