//! How much each disk can take, and how much of that its leases use. Rates are in bytes a second.

use protocol::messages::heartbeat::LeaseDemand;
use protocol::{FileId, LeaseId};

use super::capacities::Capacities;
use super::{Eligibility, ServerRegistry};
use crate::catalog::{Catalog, DiskNumber, ServerNumber};

/// A lease's writers are believed to send up to this many times what its slowest disk can take.
const DEMAND_FACTOR_MAX: u64 = 16;

impl ServerRegistry {
    /// Takes a report only from the lease's primary, and within bounds, so that one wrong server can't upset the rest.
    pub(super) fn handle_demand(&mut self, reporter: ServerNumber, mut demand: LeaseDemand) {
        let primary = self.lease_load.lease(demand.lease).and_then(|it| self.disk_entries.get(&it.disks[0]));
        if primary.is_some_and(|entry| entry.server == reporter)
            && let Some(capacity) = self.lease_capacity(demand.lease)
        {
            demand.bytes_per_second = demand.bytes_per_second.min(DEMAND_FACTOR_MAX * capacity);
            self.lease_load.handle_demand(demand);
        }
    }

    /// Brings a file's load into line with the leases that the catalog has for it, which may not be those placed.
    pub fn refresh_lease_load(&mut self, catalog: &Catalog, file: FileId) {
        let current = catalog.current_leases(file).map(|grant| (grant.lease.id.version, grant.disks));
        self.lease_load.refresh(file, &current.collect::<Vec<_>>());
    }

    /// Sums up the disks that can be given leases.
    pub(super) fn survey_capacities(&mut self) {
        let mut disks = Vec::with_capacity(self.disk_entries.len());
        for state in self.states.values().filter(|state| state.eligibility == Eligibility::Eligible) {
            for &disk in state.server.disks.iter().filter(|disk| self.has_space(**disk)) {
                let report = self.disk_report(disk);
                let device = report.map(|report| report.device);
                disks.push(((state.machine, device), report.and_then(|it| it.capacity_bytes_per_second)));
            }
        }
        self.capacities = Capacities::new(&disks);
    }

    /// The most that the disk can append. Never zero.
    pub fn disk_capacity(&self, disk: DiskNumber) -> u64 {
        self.capacities.believe(self.disk_report(disk).and_then(|report| report.capacity_bytes_per_second))
    }

    /// The sum of the rates of the disk's leases.
    pub fn disk_rate(&self, disk: DiskNumber) -> u64 {
        self.lease_load.disk_load(disk).rate
    }

    /// The rates of the disk's leases, as a share of its capacity.
    pub fn disk_utilisation(&self, disk: DiskNumber) -> f64 {
        self.disk_rate(disk) as f64 / self.disk_capacity(disk) as f64
    }

    /// The rate of all replicas, as a share of the capacity of the servers that can be given leases.
    pub fn cluster_utilisation(&self) -> f64 {
        3.0 * self.lease_load.total_rate() as f64 / self.capacities.total.max(1) as f64
    }

    /// As measured, or until then as inherited from its predecessors.
    pub fn lease_rate(&self, lease: LeaseId) -> Option<u64> {
        Some(self.lease_load.lease(lease)?.rate)
    }

    /// How many distinct devices can be given leases.
    pub fn device_count(&self) -> u32 {
        self.capacities.device_count
    }

    /// Its primary's latest report.
    pub fn lease_demand(&self, lease: LeaseId) -> Option<LeaseDemand> {
        self.lease_load.lease(lease)?.demand
    }

    /// The capacity of the slowest of the lease's disks.
    pub fn lease_capacity(&self, lease: LeaseId) -> Option<u64> {
        self.lease_load.lease(lease)?.disks.map(|disk| self.disk_capacity(disk)).into_iter().min()
    }

    /// The utilisation of the busiest of the lease's disks.
    pub fn lease_utilisation(&self, lease: LeaseId) -> Option<f64> {
        let disks = self.lease_load.lease(lease)?.disks;
        disks.map(|disk| self.disk_utilisation(disk)).into_iter().reduce(f64::max)
    }
}
