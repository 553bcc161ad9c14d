//! Counting appends, for metrics and for the status page.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use protocol::FileId;
use protocol::messages::traffic::{AppendTally, RecentAppends};
use runtime::Instant;

const BUSIEST_REPORTED: usize = 8;

pub(crate) struct AppendMeter {
    pub total: AppendTally,
    recent: AppendTally,
    recent_bytes: BTreeMap<FileId, u64>,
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
        busiest.sort_by_key(|(_, bytes)| Reverse(*bytes));
        busiest.truncate(BUSIEST_REPORTED);
        let tally = std::mem::take(&mut self.recent);
        (!busiest.is_empty()).then(|| Box::new(RecentAppends { over, tally, busiest }))
    }
}
