//! Counting appends, for metrics and for the status page.

use std::cmp::Reverse;
use std::time::Duration;

use protocol::FileId;
use protocol::messages::heartbeat::DiskHealth;
use protocol::messages::traffic::{AppendTally, RecentAppends};
use protocol::stats::ChunkserverStats;
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::server::Server;

const BUSIEST_REPORTED: usize = 8;

pub(crate) struct AppendMeter {
    total: AppendTally,
    recent: AppendTally,
    recent_bytes: FxHashMap<FileId, u64>,
    recent_since: Instant,
}

impl AppendMeter {
    pub fn new(now: Instant) -> Self {
        let (total, recent, recent_bytes) = Default::default();
        Self { total, recent, recent_bytes, recent_since: now }
    }

    pub fn count(&mut self, file: FileId, records: u32, bytes: u64, latency: Duration) {
        self.total.count(records, bytes, latency);
        self.recent.count(records, bytes, latency);
        *self.recent_bytes.entry(file).or_default() += bytes;
    }

    /// The appends that have been counted since this was last called, if there are any.
    pub fn take_recent(&mut self, now: Instant) -> Option<Box<RecentAppends>> {
        let over = now - std::mem::replace(&mut self.recent_since, now);
        let mut busiest = Vec::from_iter(std::mem::take(&mut self.recent_bytes));
        busiest.sort_unstable_by_key(|&(file, bytes)| (Reverse(bytes), file));
        busiest.truncate(BUSIEST_REPORTED);
        let tally = std::mem::take(&mut self.recent);
        (!busiest.is_empty()).then(|| Box::new(RecentAppends { over, tally, busiest }))
    }
}

impl Server {
    pub fn stats(&self) -> ChunkserverStats {
        let disks = self.disks.reports();
        let has_working_disk =
            disks.iter().filter_map(|(_, report)| report.as_ref()).any(|it| it.health != DiskHealth::Failed);
        let (primary_replicas, secondary_replicas) = self.leases.count_replicas();
        ChunkserverStats {
            health: if has_working_disk { self.heartbeat.health() } else { Err("every disk has failed") },
            appends: self.meter.lock().total.clone(),
            primary_replicas,
            secondary_replicas,
            primary_queue_bytes: self.append_credits.held_bytes(),
            secondary_queue_bytes: self.batch_credits.held_bytes(),
            disks,
            stores: self.disks.iter().map(|store| (store.dir().to_owned(), store.stats())).collect(),
        }
    }
}
