//! How many appends there are, and how long they take. No promise rests on any of it.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::FileId;

requests! {
    701: GetTraffic => Traffic, |_| Observer, reads super::REPORT_BYTES;
}

const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// The longest latency in each bucket but the last, which has no limit.
#[rustfmt::skip]
pub const LATENCY_BOUNDS: [Duration; 18] = [
    micros(250), micros(500), micros(1_000), micros(1_500), micros(2_000), micros(3_000),
    micros(5_000), micros(7_500), micros(10_000), micros(15_000), micros(25_000), micros(50_000),
    micros(100_000), micros(250_000), micros(500_000), micros(1_000_000), micros(2_500_000), micros(5_000_000),
];
pub const LATENCY_BUCKETS: usize = LATENCY_BOUNDS.len() + 1;

/// Records that a primary has acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendTally {
    /// The total size of their payloads.
    pub bytes: u64,
    /// The time from arrival to acknowledgement, summed over the records.
    pub waited: Duration,
    pub by_latency: [u64; LATENCY_BUCKETS],
}

impl AppendTally {
    pub fn count(&mut self, records: u32, bytes: u64, latency: Duration) {
        self.bytes += bytes;
        self.waited += latency * records;
        self.by_latency[LATENCY_BOUNDS.partition_point(|bound| *bound < latency)] += u64::from(records);
    }

    pub fn records(&self) -> u64 {
        self.by_latency.iter().sum()
    }
}

/// What a server has acknowledged since its last heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentAppends {
    pub over: Duration,
    pub tally: AppendTally,
    /// The bytes of its few busiest files.
    pub busiest: Vec<(FileId, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetTraffic;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// One a second for the last few minutes, or since this leader was elected. Oldest first.
    pub samples: Vec<Sample>,
    /// Paths, and bytes a second. Busiest first.
    pub busiest: Vec<(String, u64)>,
}

/// One second of the whole cluster's appends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub at: SystemTime,
    pub records: u64,
    pub bytes: u64,
    pub median: Option<Duration>,
    pub p99: Option<Duration>,
}
