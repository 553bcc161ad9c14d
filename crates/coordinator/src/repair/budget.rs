//! Byte budgets for each server, each rack and the cluster, and how they yield to appends.
//!
//! Each budget is a token bucket that may go into debt, since a chunk can be larger than a second's worth.
//! Its rate is the operator's limit, or less while appends are slower than they were before repair began.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::messages::housekeeping::Limits;
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::Config;
use super::disk_status::NetworkLocation;
use crate::catalog::ServerNumber;

/// How much unused budget is carried forward.
const BURST: Duration = Duration::from_millis(200);
/// Appends count as slowed at this multiple of their baseline latency. Half again leaves a margin under twice as
/// slow.
const SLOWDOWN_RATIO: f64 = 1.5;
/// The cluster yields when one in this many of the servers that are taking appends has slowed.
const SLOWED_ONE_IN: usize = 5;
const RATE_GROWTH_FACTOR: f64 = 1.25;
/// Saving a last copy is worth some latency, so it gets this many times the throttled rate.
const URGENT_RATE_FACTOR: f64 = 4.0;
/// Work that ended this recently may still be what a latency report reflects.
const LATENCY_REPORT_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Scope {
    IntoServer(ServerNumber),
    OutOfServer(ServerNumber),
    IntoRack(u64),
    OutOfRack(u64),
    Cluster,
}

/// The source and the target of bytes that are charged to the budgets. A scrub only reads, so it has no target.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub from: NetworkLocation,
    pub to: Option<NetworkLocation>,
    /// The transfer saves a chunk's last copy, so it goes on at the minimum rate even when a limit is zero.
    pub urgent: bool,
}

impl Transfer {
    fn scopes(&self) -> impl Iterator<Item = Scope> + use<> {
        let into = self.to.map(|to| [Scope::IntoServer(to.server), Scope::IntoRack(to.rack)]);
        let out_of = [Scope::OutOfServer(self.from.server), Scope::OutOfRack(self.from.rack), Scope::Cluster];
        out_of.into_iter().chain(into.into_iter().flatten())
    }
}

#[derive(Clone, Copy)]
struct Bucket {
    credit_bytes: f64,
    as_of: Instant,
}

/// The rate to which one server's budget, or the cluster's, is cut for the sake of appends.
#[derive(Default)]
struct Throttle {
    /// `None` while there are no appends to yield to.
    rate: Option<f64>,
    spent_bytes: u64,
}

/// How appends have fared since the last adjustment.
#[derive(Clone, Copy)]
enum AppendLatency {
    Absent,
    Normal,
    Slowed,
}

/// The time between two adjustments of the throttles.
struct Interval {
    length: Duration,
    had_copies: bool,
}

impl Throttle {
    /// Halves the rate if appends slowed, and raises it if it was used. It starts low, since nothing is known yet of
    /// what a disk can spare.
    fn adjust(&mut self, appends: AppendLatency, rate_min: f64, interval: &Interval) {
        let spent_rate =
            std::mem::take(&mut self.spent_bytes) as f64 / interval.length.as_secs_f64().max(0.001);
        let initial_rate = 2.0 * rate_min;
        let rate = self.rate.unwrap_or(initial_rate);
        self.rate = match appends {
            AppendLatency::Absent => None,
            AppendLatency::Slowed => Some((rate / 2.0).max(rate_min)),
            AppendLatency::Normal if !interval.had_copies => Some(initial_rate),
            AppendLatency::Normal if spent_rate >= rate / 2.0 => Some(rate * RATE_GROWTH_FACTOR),
            AppendLatency::Normal => Some(rate),
        };
    }
}

/// One server's throttle, and the baseline that its append latency is compared with.
struct ServerThrottle {
    baseline_latency: Duration,
    throttle: Throttle,
}

pub struct Budget {
    pub limits: Limits,
    rate_min: f64,
    throttle_latency_min: Duration,
    buckets: FxHashMap<Scope, Bucket>,
    /// For each server that has been seen taking appends.
    server_throttles: BTreeMap<ServerNumber, ServerThrottle>,
    cluster: Throttle,
    last_copy: Option<Instant>,
    last_adjusted: Instant,
}

impl Budget {
    pub fn new(limits: Limits, config: &Config, now: Instant) -> Self {
        Self {
            limits,
            rate_min: config.bytes_per_second_min as f64,
            throttle_latency_min: config.throttle_latency_min,
            buckets: FxHashMap::default(),
            server_throttles: BTreeMap::new(),
            cluster: Throttle::default(),
            last_copy: None,
            last_adjusted: now,
        }
    }

    pub fn allows(&self, transfer: &Transfer, now: Instant) -> bool {
        transfer.scopes().all(|scope| self.has_credit(scope, transfer.urgent, now))
    }

    pub fn allows_anything(&self, urgent: bool, now: Instant) -> bool {
        self.has_credit(Scope::Cluster, urgent, now)
    }

    pub fn spend(&mut self, transfer: &Transfer, bytes: u64, now: Instant) {
        for scope in transfer.scopes() {
            if let Some(rate) = self.rate(scope, transfer.urgent) {
                let credit_bytes = self.credit(scope, rate, now) - bytes as f64;
                self.buckets.insert(scope, Bucket { credit_bytes, as_of: now });
            }
        }
        self.cluster.spent_bytes += bytes;
        for location in [transfer.from].into_iter().chain(transfer.to) {
            self.server_throttles
                .entry(location.server)
                .and_modify(|state| state.throttle.spent_bytes += bytes);
        }
        if transfer.to.is_some() {
            self.last_copy = Some(now);
        }
    }

    /// How long `bytes` take at the tightest of the flow's budgets.
    pub fn duration_of(&self, transfer: &Transfer, bytes: u64) -> Duration {
        let tightest =
            transfer.scopes().filter_map(|scope| self.rate(scope, transfer.urgent)).reduce(f64::min);
        tightest.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate.max(1.0)))
    }

    /// What the cluster's budget is cut to, if it is.
    pub fn yielded_to(&self) -> Option<u64> {
        let limit = self.limits.cluster.unwrap_or(u64::MAX);
        self.cluster.rate.map(|rate| rate as u64).filter(|rate| self.limits.yield_to_appends && *rate < limit)
    }

    /// Takes the append latency of each server that is taking appends: halves the budgets where appends have slowed,
    /// and lets them grow elsewhere.
    pub fn adjust(&mut self, latencies: &BTreeMap<ServerNumber, Duration>, now: Instant) {
        let (rate_min, length) = (self.rate_min, now - std::mem::replace(&mut self.last_adjusted, now));
        let had_copies = self.last_copy.is_some_and(|last| now - last < LATENCY_REPORT_DELAY);
        let interval = Interval { length, had_copies };
        // The cluster's minimum should grow with the servers if each has its own disk, and not if they share one. The
        // square root is between the two.
        let cluster_rate_min = rate_min * (latencies.len() as f64).sqrt();
        // If appends stay slow with the budget at its minimum, the cause is elsewhere, and that latency is the new
        // baseline.
        let is_unrelated_to_repair =
            !had_copies || self.cluster.rate.is_some_and(|rate| rate <= cluster_rate_min);
        // A server that starts taking appends in the middle of a repair has no baseline, so it gets the others' mean.
        let mean_baseline =
            self.server_throttles.values().map(|state| state.baseline_latency).sum::<Duration>();
        let mean_baseline =
            mean_baseline.checked_div(self.server_throttles.len() as u32).filter(|_| had_copies);
        for (server, latency) in latencies {
            let baseline_latency = mean_baseline.unwrap_or(*latency);
            self.server_throttles
                .entry(*server)
                .or_insert(ServerThrottle { baseline_latency, throttle: Throttle::default() });
        }

        let mut slowed = 0;
        for (server, state) in &mut self.server_throttles {
            let threshold = state.baseline_latency.mul_f64(SLOWDOWN_RATIO).max(self.throttle_latency_min);
            let latency = latencies.get(server).copied();
            let appends = latency.map_or(AppendLatency::Absent, |it| {
                if it > threshold { AppendLatency::Slowed } else { AppendLatency::Normal }
            });
            slowed += usize::from(latency > Some(threshold));
            state.throttle.adjust(appends, rate_min, &interval);
            if let Some(latency) = latency.filter(|_| is_unrelated_to_repair) {
                state.baseline_latency = (state.baseline_latency * 7 + latency) / 8;
            }
        }
        let appends = match latencies.len() {
            0 => AppendLatency::Absent,
            appending if slowed * SLOWED_ONE_IN >= appending => AppendLatency::Slowed,
            _ => AppendLatency::Normal,
        };
        self.cluster.adjust(appends, cluster_rate_min, &interval);
    }

    fn has_credit(&self, scope: Scope, urgent: bool, now: Instant) -> bool {
        self.rate(scope, urgent).is_none_or(|rate| self.credit(scope, rate, now) > 0.0)
    }

    fn credit(&self, scope: Scope, rate: f64, now: Instant) -> f64 {
        let full = rate * BURST.as_secs_f64();
        let refilled = |bucket: &Bucket| bucket.credit_bytes + rate * (now - bucket.as_of).as_secs_f64();
        self.buckets.get(&scope).map_or(full, refilled).min(full)
    }

    fn rate(&self, scope: Scope, urgent: bool) -> Option<f64> {
        let (limit, yielded_to) = match scope {
            Scope::IntoServer(server) | Scope::OutOfServer(server) => {
                (self.limits.server, self.server_throttles.get(&server).and_then(|state| state.throttle.rate))
            }
            Scope::IntoRack(_) | Scope::OutOfRack(_) => (self.limits.rack, None),
            Scope::Cluster => (self.limits.cluster, self.cluster.rate),
        };
        let limit = limit.map(|limit| if limit == 0 && urgent { self.rate_min } else { limit as f64 });
        let yielded_to = yielded_to.map(|rate| if urgent { rate * URGENT_RATE_FACTOR } else { rate });
        limit.into_iter().chain(yielded_to.filter(|_| self.limits.yield_to_appends)).reduce(f64::min)
    }
}
