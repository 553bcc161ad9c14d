//! Byte budgets for each server, each rack and the cluster.
//!
//! Each budget is a token bucket that may go into debt, since a chunk can be larger than a second's worth.
//! Its rate is the operator's limit. The budgets bound the network; it is each disk's queue that protects appends.
//!
//! Urgent transfers have a second set of buckets, so that a last copy never waits out a debt that other work has run up.
//! They spend from both sets, and so the other work waits for them.

use std::time::Duration;

use protocol::messages::housekeeping::Limits;
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::disk_status::NetworkLocation;
use crate::catalog::ServerNumber;

/// How much unused budget is carried forward.
const BURST: Duration = Duration::from_millis(200);
const URGENT_BYTES_PER_SECOND: u64 = 8_000_000;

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
    /// The transfer saves a chunk's last copy, so it goes on at [`URGENT_BYTES_PER_SECOND`] when a limit is zero.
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
    /// The rate under which it was last spent from.
    rate: f64,
}

pub struct Budget {
    pub limits: Limits,
    /// By scope, and by whether the bucket is for urgent transfers.
    buckets: FxHashMap<(Scope, bool), Bucket>,
}

impl Budget {
    pub fn new(limits: Limits) -> Self {
        Self { limits, buckets: FxHashMap::default() }
    }

    pub fn allows(&self, transfer: &Transfer, now: Instant) -> bool {
        transfer.scopes().all(|scope| self.has_credit(scope, transfer.urgent, now))
    }

    pub fn allows_anything(&self, urgent: bool, now: Instant) -> bool {
        self.has_credit(Scope::Cluster, urgent, now)
    }

    pub fn spend(&mut self, transfer: &Transfer, bytes: u64, now: Instant) {
        for scope in transfer.scopes() {
            for urgent in [false].into_iter().chain(transfer.urgent.then_some(true)) {
                // Under a limit of zero, a debt would never be paid.
                if let Some(rate) = self.rate(scope, urgent).filter(|rate| *rate > 0.0) {
                    let credit_bytes = self.credit((scope, urgent), rate, now) - bytes as f64;
                    self.buckets.insert((scope, urgent), Bucket { credit_bytes, as_of: now, rate });
                }
            }
        }
    }

    /// The bytes a second of the tightest of a transfer's budgets, if it has any.
    pub fn tightest_rate(&self, transfer: &Transfer) -> Option<f64> {
        transfer.scopes().filter_map(|scope| self.rate(scope, transfer.urgent)).reduce(f64::min)
    }

    /// How long `bytes` take at the tightest of the flow's budgets.
    pub fn duration_of(&self, transfer: &Transfer, bytes: u64) -> Duration {
        self.tightest_rate(transfer)
            .map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate.max(1.0)))
    }

    fn has_credit(&self, scope: Scope, urgent: bool, now: Instant) -> bool {
        self.rate(scope, urgent).is_none_or(|rate| self.credit((scope, urgent), rate, now) > 0.0)
    }

    fn credit(&self, key: (Scope, bool), rate: f64, now: Instant) -> f64 {
        let full = rate * BURST.as_secs_f64();
        let refilled = |bucket: &Bucket| {
            // Work that a higher limit allowed is done at that pace, so its debt ends when it would have.
            let scale = if bucket.credit_bytes < 0.0 { (rate / bucket.rate).min(1.0) } else { 1.0 };
            bucket.credit_bytes * scale + rate * (now - bucket.as_of).as_secs_f64()
        };
        self.buckets.get(&key).map_or(full, refilled).min(full)
    }

    fn rate(&self, scope: Scope, urgent: bool) -> Option<f64> {
        let limit = match scope {
            Scope::IntoServer(_) | Scope::OutOfServer(_) => self.limits.server,
            Scope::IntoRack(_) | Scope::OutOfRack(_) => self.limits.rack,
            Scope::Cluster => self.limits.cluster,
        };
        limit.map(|limit| if limit == 0 && urgent { URGENT_BYTES_PER_SECOND } else { limit } as f64)
    }
}
