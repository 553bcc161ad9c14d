//! The cluster's appends over the last few minutes, gathered from heartbeats. No IO: time is an argument.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use protocol::FileId;
use protocol::messages::traffic::{LATENCY_BOUNDS, LATENCY_BUCKETS, RecentAppends, Sample};

const SECONDS_KEPT: u64 = 600;
/// A second isn't shown until every server's next heartbeat is due.
const SECONDS_UNREPORTED: u64 = 2;
/// The time constant of the exponential moving average of a file's rate.
const DECAY_SECONDS: f64 = 5.0;

/// Appends by the second, and by file. Times are since the leader was elected.
#[derive(Default)]
pub struct TrafficHistory {
    first_second: u64,
    seconds: VecDeque<Second>,
    /// Each file's rate, and when it was last updated.
    rates: BTreeMap<FileId, (f64, Duration)>,
}

#[derive(Clone, Default)]
struct Second {
    bytes: f64,
    by_latency: [f64; LATENCY_BUCKETS],
}

impl TrafficHistory {
    /// Spreads a report over the seconds that it covers. Heartbeats are jittered, so putting each in the second of
    /// its arrival would show a steady load as a ragged one.
    pub fn record(&mut self, RecentAppends { over, tally, busiest }: &RecentAppends, now: Duration) {
        self.advance(now);
        let (end, length) = (now.as_secs_f64(), over.as_secs_f64().max(1e-6));
        let covered = (self.first_second.max((end - length) as u64)..=now.as_secs()).map(|it| it as f64);
        for (start, second) in covered.rev().zip(self.seconds.iter_mut().rev()) {
            let share = (end.min(start + 1.0) - start.max(end - length)) / length;
            second.bytes += share * tally.bytes as f64;
            for (sum, records) in second.by_latency.iter_mut().zip(tally.by_latency) {
                *sum += share * records as f64;
            }
        }
        for (file, bytes) in busiest {
            let rate = self.rates.entry(*file).or_default();
            let weight = 1.0 - (-length / DECAY_SECONDS).exp();
            *rate = (decayed(*rate, now) + weight * *bytes as f64 / length, now);
        }
    }

    pub fn samples(&mut self, elected: SystemTime, now: Duration) -> Vec<Sample> {
        self.advance(now);
        let reported = self.first_second..(now.as_secs() + 1).saturating_sub(SECONDS_UNREPORTED);
        let sample = |(nth, second): (u64, &Second)| Sample {
            at: elected + Duration::from_secs(nth),
            records: second.by_latency.iter().sum::<f64>().round() as u64,
            bytes: second.bytes.round() as u64,
            median: second.latency_at(0.5),
            p99: second.latency_at(0.99),
        };
        reported.zip(&self.seconds).map(sample).collect()
    }

    /// In bytes a second, busiest first.
    pub fn busiest(&self, now: Duration) -> Vec<(FileId, u64)> {
        let rates = self.rates.iter().map(|(file, rate)| (*file, decayed(*rate, now) as u64));
        let mut rates: Vec<_> = rates.filter(|(_, rate)| *rate > 0).collect();
        rates.sort_by_key(|(_, rate)| std::cmp::Reverse(*rate));
        rates
    }

    fn advance(&mut self, now: Duration) {
        if now.as_secs() < self.first_second + self.seconds.len() as u64 {
            return;
        }
        let first = now.as_secs().saturating_sub(SECONDS_KEPT);
        self.seconds.drain(..self.seconds.len().min((first - self.first_second) as usize));
        self.first_second = first;
        self.seconds.resize((now.as_secs() - first + 1) as usize, Second::default());
        self.rates.retain(|_, (_, at)| now.saturating_sub(*at).as_secs_f64() < 2.0 * DECAY_SECONDS);
    }
}

fn decayed((rate, at): (f64, Duration), now: Duration) -> f64 {
    rate * (-now.saturating_sub(at).as_secs_f64() / DECAY_SECONDS).exp()
}

impl Second {
    /// Takes the records in a bucket to be spread evenly over it, as Prometheus does.
    fn latency_at(&self, quantile: f64) -> Option<Duration> {
        let mut rank = Some(quantile * self.by_latency.iter().sum::<f64>()).filter(|rank| *rank > 0.0)?;
        let mut floor = Duration::ZERO;
        for (bound, records) in LATENCY_BOUNDS.into_iter().zip(self.by_latency) {
            if rank <= records {
                return Some(floor + (bound - floor).mul_f64(rank / records));
            }
            (rank, floor) = (rank - records, bound);
        }
        Some(floor)
    }
}
