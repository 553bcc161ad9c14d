//! What primaries report of their leases, and the delay that the leader then expects of each disk.
//!
//! Nothing here estimates what a disk can do. Rates are in bytes a second.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::messages::heartbeat::LeaseReport;
use protocol::{FileId, LeaseId};
use runtime::Instant;

use super::delays::{Observation, load_factor};
use super::lease_rates::LeaseRate;
use super::{Eligibility, ServerRegistry, ServerState};
use crate::catalog::{Catalog, DiskNumber, ServerNumber, Stage};

/// Bounds the delays that a primary can claim.
const DELAY_MAX: Duration = Duration::from_secs(60);

/// A link is slow if it takes this many times as long as anything that it can be compared with, in this many reports.
const SLOW_LINK_FACTOR: u32 = 4;
const SLOW_LINK_REPORTS: u32 = 5;

/// The disks that can be given leases, as of the last [survey](ServerRegistry::survey).
#[derive(Default)]
pub(super) struct Survey {
    pub disk_count: usize,
    /// Servers on one machine may share a device, as those of `tallyfs dev` do.
    device_count: u32,
    even_delay: f64,
}

impl ServerRegistry {
    /// A report counts only if it is from the lease's primary, so a server can speak only of disks that it writes to.
    pub(super) fn handle_lease_reports(
        &mut self,
        reporter: ServerNumber,
        reports: &[LeaseReport],
        now: Instant,
    ) {
        let mut seen = BTreeMap::<DiskNumber, Observation>::new();
        for report in reports {
            let disks = self.lease_rates.lease(report.lease).map(|lease| lease.disks);
            let Some(disks) = disks.filter(|disks| self.states[&reporter].server.disks.contains(&disks[0]))
            else {
                continue;
            };
            self.lease_rates.handle_report(*report, now);
            let usual = disks.map(|disk| self.delays.delay(disk).unwrap_or_default());
            let is_slow = shows_slow_link(report.delays, usual, self.config.balance.delay_floor);
            if self.lease_rates.count_slow_link(report.lease, is_slow) >= SLOW_LINK_REPORTS {
                self.on_slow_links.insert(report.lease);
            }
            // A delay that both secondaries show is likelier to be the primary's doing than theirs.
            let [own, first, second] = report.delays.map(|delay| delay.min(DELAY_MAX).as_secs_f64());
            for (disk, delay) in disks.into_iter().zip([own.max(first.min(second)), first, second]) {
                let merged = seen.entry(disk).or_default();
                *merged = merged.merge(Observation { batches: report.batches, delay });
            }
        }
        for (disk, seen) in seen.into_iter().filter(|(_, seen)| seen.batches > 0) {
            self.delays.handle_report(reporter, disk, seen, now);
        }
        if self.busiest_primary.is_none_or(|busiest| self.primary_rate(busiest) < self.primary_rate(reporter))
        {
            self.busiest_primary = Some(reporter);
        }
    }

    /// Brings a file's rates into line with the leases that the catalog has for it, which may not be those placed.
    pub fn refresh_lease_rates(&mut self, catalog: &Catalog, file: FileId) {
        let current = catalog.current_leases(file);
        let current =
            current.map(|grant| (grant.lease.id.version, grant.disks, grant.stage == Stage::Active));
        self.lease_rates.refresh(file, &current.collect::<Vec<_>>());
    }

    /// Learns from the reports that have come in the `elapsed` time since the last survey. It looks at no lease.
    pub fn survey(&mut self, elapsed: Duration, now: Instant) {
        let rates = self.disk_entries.keys().map(|&disk| (disk, self.lease_rates.disk_load(disk).rate));
        self.delays.update(rates, &self.config.balance, elapsed, now);

        let disks: Vec<_> = self.usable_disks().collect();
        self.survey.disk_count = disks.len();
        self.survey.device_count = self.count_devices(&disks);
        let speed: f64 = disks.iter().map(|&disk| self.delays.slowness(disk).recip()).sum();
        self.survey.even_delay = if disks.is_empty() { 1.0 } else { disks.len() as f64 / speed };
        self.refill_move_budget(elapsed);
    }

    fn usable_disks(&self) -> impl Iterator<Item = DiskNumber> {
        let usable = self
            .states
            .iter()
            .filter(|(_, state)| matches!(state.eligibility, Eligibility::Eligible | Eligibility::Excluded));
        usable.flat_map(|(server, _)| self.disks_with_space(*server))
    }

    /// A disk that has yet to report adds no device to a machine that has one. A new leader would otherwise widen files
    /// over devices that may not be there.
    fn count_devices(&self, disks: &[DiskNumber]) -> u32 {
        let device_of = |disk| {
            let entry = &self.disk_entries[disk];
            (self.states[&entry.server].machine, entry.report.as_ref().map(|report| report.device))
        };
        let mut devices = Vec::from_iter(disks.iter().map(device_of));
        devices.sort_unstable();
        devices.dedup();
        let machines = devices.chunk_by(|a, b| a.0 == b.0);
        machines.map(|devices| devices.iter().filter(|it| it.1.is_some()).count().max(1) as u32).sum()
    }

    /// How many distinct devices can be given leases.
    pub fn device_count(&self) -> u32 {
        self.survey.device_count
    }

    /// The delay to expect of a disk at this rate, as a multiple of that of a healthy disk at the mean rate.
    pub fn expected_delay(&self, disk: DiskNumber, rate: f64) -> f64 {
        self.delays.slowness(disk) * load_factor(rate, self.mean_disk_rate())
    }

    /// The expected delay that every disk would have if the load were shared out perfectly. It is the harmonic mean of
    /// their slownesses.
    pub fn even_delay(&self) -> f64 {
        self.survey.even_delay
    }

    /// The mean rate of the disks that can be given leases, but at least a floor. The busiest primary's leases are left
    /// out, so that one server's false claims can't raise it.
    pub fn mean_disk_rate(&self) -> f64 {
        self.measured_mean_disk_rate().max(self.config.balance.disk_rate_min())
    }

    pub fn measured_mean_disk_rate(&self) -> f64 {
        let busiest = self.busiest_primary.map_or(0, |server| self.primary_rate(server));
        3.0 * (self.lease_rates.total_rate() - busiest) as f64 / self.survey.disk_count.max(1) as f64
    }

    pub fn busy_lease_count(&self) -> usize {
        self.lease_rates.busy_lease_count()
    }

    /// How many leases the mean disk has a replica of.
    pub(super) fn mean_lease_count(&self) -> f64 {
        3.0 * self.lease_rates.lease_count() as f64 / self.survey.disk_count.max(1) as f64
    }

    /// The sum of the rates of the leases that the server is the primary of.
    fn primary_rate(&self, server: ServerNumber) -> u64 {
        let disks = self.states.get(&server).into_iter().flat_map(|state| &state.server.disks);
        disks.map(|disk| self.lease_rates.disk_load(*disk).primary_rate).sum()
    }

    /// The sum of the rates of the disk's leases.
    pub fn disk_rate(&self, disk: DiskNumber) -> u64 {
        self.lease_rates.disk_load(disk).rate
    }

    /// The rate that the disk will have once the leases that are ending have gone.
    pub fn staying_rate(&self, disk: DiskNumber) -> u64 {
        let load = self.lease_rates.disk_load(disk);
        load.rate - load.leaving_rate
    }

    /// The disk's leases that take appends and aren't ending, the busiest first.
    pub fn busy_leases(&self, disk: DiskNumber) -> impl Iterator<Item = LeaseId> {
        self.lease_rates.busy_leases(disk)
    }

    pub fn take_leases_on_slow_links(&mut self) -> BTreeSet<LeaseId> {
        std::mem::take(&mut self.on_slow_links)
    }

    pub fn lease_rate(&self, lease: LeaseId) -> Option<&LeaseRate> {
        self.lease_rates.lease(lease)
    }

    pub fn disks(&self) -> impl Iterator<Item = DiskNumber> {
        self.disk_entries.keys().copied()
    }

    /// Readers try a chunk's replicas in the order of this key. It is coarse, so healthy disks keep their order.
    pub fn read_order(&self, disk: DiskNumber) -> (bool, u32) {
        (!self.is_responsive(disk), self.delays.slowness(disk).max(1.0) as u32)
    }

    /// The servers that are up, and have a disk that is far slower than its peers.
    pub fn slow_servers(&self) -> impl Iterator<Item = &ServerState> {
        let is_slow = |disk: &DiskNumber| self.delays.is_slow(*disk) && self.is_up(*disk);
        self.states.values().filter(move |state| state.server.disks.iter().any(is_slow))
    }
}

/// Whether one secondary takes far longer for this primary than the other replicas do, and than it `usual`ly does for
/// other primaries. No disk's slowness shows that, since only one primary sees it.
fn shows_slow_link(delays: [Duration; 3], usual: [Duration; 3], delay_floor: Duration) -> bool {
    [(1, 2), (2, 1)].into_iter().any(|(slot, other)| {
        delays[slot] / SLOW_LINK_FACTOR > delays[0].max(delays[other]).max(usual[slot]).max(delay_floor)
    })
}
