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
use super::fleet::Place;
use crate::catalog::ServerNumber;

/// How much unused budget is carried forward.
const BURST: Duration = Duration::from_millis(200);
/// Latency counts as raised at this multiple of the usual. Half again leaves room under "twice as slow".
const RAISED: f64 = 1.5;
/// The cluster yields when one in this many of the servers that are taking appends has slowed.
const SLOWED_ONE_IN: usize = 5;
const GROWTH: f64 = 1.25;
/// Saving a last copy is worth some latency, so it yields this much less.
const VITAL_FACTOR: f64 = 4.0;
/// Work that ended this recently may still be what a latency report reflects.
const AFTERMATH: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Scope {
    IntoServer(ServerNumber),
    OutOfServer(ServerNumber),
    IntoRack(u64),
    OutOfRack(u64),
    Cluster,
}

/// Where bytes go. A scrub reads, and sends them nowhere.
#[derive(Clone, Copy, Debug)]
pub struct Flow {
    pub from: Place,
    pub to: Option<Place>,
    /// It saves a chunk's last copy, so it trickles on even when a limit is zero.
    pub vital: bool,
}

impl Flow {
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

/// How far one server, or the cluster, has yielded.
#[derive(Default)]
struct Throttle {
    /// `None` while there are no appends to yield to.
    rate: Option<f64>,
    spent_bytes: u64,
}

/// What appends did since the last adjustment.
#[derive(Clone, Copy)]
enum Appends {
    Absent,
    Usual,
    Slowed,
}

struct Spell {
    length: Duration,
    had_copies: bool,
}

impl Throttle {
    /// Repair opens gently, since nothing is known yet of what a disk can spare, and grows only into what it uses.
    fn adjust(&mut self, appends: Appends, least_rate: f64, spell: &Spell) {
        let spent_rate = std::mem::take(&mut self.spent_bytes) as f64 / spell.length.as_secs_f64().max(0.001);
        let opening = 2.0 * least_rate;
        let rate = self.rate.unwrap_or(opening);
        self.rate = match appends {
            Appends::Absent => None,
            Appends::Slowed => Some((rate / 2.0).max(least_rate)),
            Appends::Usual if !spell.had_copies => Some(opening),
            Appends::Usual if spent_rate >= rate / 2.0 => Some(rate * GROWTH),
            Appends::Usual => Some(rate),
        };
    }
}

/// What is known of one server's appends.
struct Pulse {
    usual_latency: Duration,
    throttle: Throttle,
}

pub struct Budget {
    pub limits: Limits,
    least_rate: f64,
    harmless_latency: Duration,
    buckets: FxHashMap<Scope, Bucket>,
    /// For each server that has been seen taking appends.
    pulses: BTreeMap<ServerNumber, Pulse>,
    cluster: Throttle,
    last_copy: Option<Instant>,
    last_adjusted: Instant,
}

impl Budget {
    pub fn new(limits: Limits, config: &Config, now: Instant) -> Self {
        Self {
            limits,
            least_rate: config.least_bytes_per_second as f64,
            harmless_latency: config.harmless_latency,
            buckets: FxHashMap::default(),
            pulses: BTreeMap::new(),
            cluster: Throttle::default(),
            last_copy: None,
            last_adjusted: now,
        }
    }

    pub fn allows(&self, flow: &Flow, now: Instant) -> bool {
        flow.scopes().all(|scope| self.has_credit(scope, flow.vital, now))
    }

    pub fn allows_anything(&self, vital: bool, now: Instant) -> bool {
        self.has_credit(Scope::Cluster, vital, now)
    }

    pub fn spend(&mut self, flow: &Flow, bytes: u64, now: Instant) {
        for scope in flow.scopes() {
            if let Some(rate) = self.rate(scope, flow.vital) {
                let credit_bytes = self.credit(scope, rate, now) - bytes as f64;
                self.buckets.insert(scope, Bucket { credit_bytes, as_of: now });
            }
        }
        self.cluster.spent_bytes += bytes;
        for place in [flow.from].into_iter().chain(flow.to) {
            self.pulses.entry(place.server).and_modify(|pulse| pulse.throttle.spent_bytes += bytes);
        }
        if flow.to.is_some() {
            self.last_copy = Some(now);
        }
    }

    /// How long `bytes` take at the tightest of the flow's budgets.
    pub fn time_for(&self, flow: &Flow, bytes: u64) -> Duration {
        let tightest = flow.scopes().filter_map(|scope| self.rate(scope, flow.vital)).reduce(f64::min);
        tightest.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate.max(1.0)))
    }

    /// What the cluster's budget is cut to, if it is.
    pub fn yielded_to(&self) -> Option<u64> {
        let limit = self.limits.cluster.unwrap_or(u64::MAX);
        self.cluster.rate.map(|rate| rate as u64).filter(|rate| self.limits.yield_to_appends && *rate < limit)
    }

    /// Takes in the append latency of each server that is taking appends: halves the budgets where it is
    /// raised, and lets them grow where it isn't.
    pub fn adjust(&mut self, latencies: &BTreeMap<ServerNumber, Duration>, now: Instant) {
        let (least_rate, length) = (self.least_rate, now - std::mem::replace(&mut self.last_adjusted, now));
        let had_copies = self.last_copy.is_some_and(|last| now - last < AFTERMATH);
        let spell = Spell { length, had_copies };
        // In proportion if the servers' disks are their own, and fixed if they share one. This is between the two.
        let least_cluster_rate = least_rate * (latencies.len() as f64).sqrt();
        // If appends stay slow with the budget at its least, the cause is elsewhere, and that is the new usual.
        let is_blameless = !had_copies || self.cluster.rate.is_some_and(|rate| rate <= least_cluster_rate);
        // A server that starts taking appends in the middle of a repair can't show what is usual for it.
        let usual_elsewhere = self.pulses.values().map(|pulse| pulse.usual_latency).sum::<Duration>();
        let usual_elsewhere = usual_elsewhere.checked_div(self.pulses.len() as u32).filter(|_| had_copies);
        for (server, latency) in latencies {
            let usual_latency = usual_elsewhere.unwrap_or(*latency);
            self.pulses.entry(*server).or_insert(Pulse { usual_latency, throttle: Throttle::default() });
        }

        let mut slowed = 0;
        for (server, pulse) in &mut self.pulses {
            let raised = pulse.usual_latency.mul_f64(RAISED).max(self.harmless_latency);
            let latency = latencies.get(server).copied();
            let appends = latency
                .map_or(Appends::Absent, |it| if it > raised { Appends::Slowed } else { Appends::Usual });
            slowed += usize::from(latency > Some(raised));
            pulse.throttle.adjust(appends, least_rate, &spell);
            if let Some(latency) = latency.filter(|_| is_blameless) {
                pulse.usual_latency = (pulse.usual_latency * 7 + latency) / 8;
            }
        }
        let appends = match latencies.len() {
            0 => Appends::Absent,
            appending if slowed * SLOWED_ONE_IN >= appending => Appends::Slowed,
            _ => Appends::Usual,
        };
        self.cluster.adjust(appends, least_cluster_rate, &spell);
    }

    fn has_credit(&self, scope: Scope, vital: bool, now: Instant) -> bool {
        self.rate(scope, vital).is_none_or(|rate| self.credit(scope, rate, now) > 0.0)
    }

    fn credit(&self, scope: Scope, rate: f64, now: Instant) -> f64 {
        let full = rate * BURST.as_secs_f64();
        let refilled = |bucket: &Bucket| bucket.credit_bytes + rate * (now - bucket.as_of).as_secs_f64();
        self.buckets.get(&scope).map_or(full, refilled).min(full)
    }

    fn rate(&self, scope: Scope, vital: bool) -> Option<f64> {
        let (limit, yielded_to) = match scope {
            Scope::IntoServer(server) | Scope::OutOfServer(server) => {
                (self.limits.server, self.pulses.get(&server).and_then(|pulse| pulse.throttle.rate))
            }
            Scope::IntoRack(_) | Scope::OutOfRack(_) => (self.limits.rack, None),
            Scope::Cluster => (self.limits.cluster, self.cluster.rate),
        };
        let limit = limit.map(|limit| if limit == 0 && vital { self.least_rate } else { limit as f64 });
        let yielded_to = yielded_to.map(|rate| if vital { rate * VITAL_FACTOR } else { rate });
        limit.into_iter().chain(yielded_to.filter(|_| self.limits.yield_to_appends)).reduce(f64::min)
    }
}
