//! Feeds the servers' append latency to the [`budget`](super::budget), which throttles repair when it rises.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::catalog::{Catalog, ServerNumber};
use crate::service::Leader;

/// Adjusts the budget once in each heartbeat interval.
pub async fn throttle_loop(leader: Arc<Leader>) {
    loop {
        runtime::sleep(leader.config.heartbeat_interval).await;
        let latencies = latencies(&leader);
        let limits = leader.read(Catalog::limits);
        let mut budget = leader.repair.budget.lock();
        budget.limits = limits;
        budget.adjust(&latencies, runtime::now());
    }
}

/// The latency of each server's slowest disk, for the servers that are taking appends.
fn latencies(leader: &Leader) -> BTreeMap<ServerNumber, Duration> {
    let registry = leader.registry.read();
    let up = registry.states().filter(|(_, state)| state.is_up());
    let worst = up.filter_map(|(server, state)| {
        let reports = state.server.disks.iter().filter_map(|disk| registry.disk_report(*disk));
        Some((server, reports.map(|report| report.append_latency).max()?))
    });
    worst.filter(|(_, latency)| !latency.is_zero()).collect()
}
