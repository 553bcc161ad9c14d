//! Rate limits on failovers that rest on a timeout or on a client's word. No IO: time is an argument.
//!
//! A false alarm costs only a short chunk, but it adds to the load that caused it. So a [`Lineage`] whose leases keep
//! timing out waits longer each time. A reporter that is turned down reports again if the trouble lasts.

use std::time::Duration;

use protocol::{FileId, Principal, Version};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::Config;
use crate::catalog::ServerNumber;
use crate::failure_streak::FailureStreak;

/// A lineage's first few timeouts in a row, and its first few moves, earn no back-off.
const TIMEOUTS_TOLERATED: u32 = 2;
const MOVES_TOLERATED: u32 = 3;
const UNREACHABLE_PRIMARIES_MAX: usize = 32;
/// A principal may move this many leases at once, as when its machines lose a rack, and then one in each interval.
const MOVE_BURST: u32 = 100;
const MOVE_INTERVAL: Duration = Duration::from_millis(500);

/// Leases of one file that took one another's place. A wide file has several lineages, so that the troubles of one lease
/// don't hold up the failover of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lineage {
    pub file: FileId,
    /// The concurrent lease that began it.
    pub first: Version,
}

impl Lineage {
    /// All of a file's exclusive leases are of one lineage, even if it had no lease between them.
    pub fn exclusive(file: FileId) -> Self {
        Self { file, first: Version(0) }
    }
}

#[derive(Default)]
pub struct FailoverLimiter {
    by_lineage: FxHashMap<Lineage, History>,
    by_file: FxHashMap<FileId, UnreachablePrimaries>,
    /// A token bucket for each principal that has moved leases, as the time at which it is full again.
    moves_refilled_at: FxHashMap<Principal, Instant>,
}

#[derive(Default)]
struct History {
    /// Leases ended because a replica was silent or slow.
    timeouts: FailureStreak,
    /// Leases ended because a client couldn't reach the primary.
    moves: FailureStreak,
}

/// These go by file, since its writers are spread over all its leases.
struct UnreachablePrimaries {
    /// Oldest first.
    servers: Vec<ServerNumber>,
    last_reported: Instant,
}

impl FailoverLimiter {
    /// The servers that the file's clients couldn't reach as primaries, oldest first.
    pub fn unreachable_primaries(&self, file: FileId) -> &[ServerNumber] {
        self.by_file.get(&file).map_or(&[], |primaries| &primaries.servers)
    }

    pub fn record_timeout(&mut self, lineage: Lineage, now: Instant, config: &Config) {
        self.by_lineage.entry(lineage).or_default().timeouts.record(now, config);
    }

    /// The configured timeout, doubled for each further timeout in a row that the lineage has had, up to eightfold.
    pub fn notify_timeout(&self, lineage: Lineage, now: Instant, config: &Config) -> Duration {
        let count = self.by_lineage.get(&lineage).map_or(0, |history| history.timeouts.count(now, config));
        runtime::Backoff::new(config.notify_timeout, config.notify_timeout * 8).delay(count.saturating_sub(1))
    }

    /// Whether a timeout may end the lineage's lease now: its back-off is over, or has lasted for `delay_max`.
    pub fn allows_timeout_failover(
        &self,
        lineage: Lineage,
        delay_max: Duration,
        now: Instant,
        config: &Config,
    ) -> bool {
        let Some(History { timeouts, .. }) = self.by_lineage.get(&lineage) else { return true };
        timeouts.has_waited(timeouts.delay(TIMEOUTS_TOLERATED, config).min(delay_max), now)
    }

    /// Whether a client that can't reach `primary` may have the lease moved. If so, the move is counted against the
    /// lineage and the principal.
    pub fn try_move_for_client(
        &mut self,
        lineage: Lineage,
        primary: ServerNumber,
        principal: Principal,
        now: Instant,
        config: &Config,
    ) -> bool {
        let refilled_at = self.moves_refilled_at.get(&principal).map_or(now, |at| now.max(*at));
        if refilled_at - now >= MOVE_BURST * MOVE_INTERVAL {
            return false;
        }
        let History { moves, .. } = self.by_lineage.entry(lineage).or_default();
        // Hundreds of appenders may report one lease at once, and that counts as one move.
        let delay =
            moves.delay(MOVES_TOLERATED, config).clamp(config.backoff_min / 2, config.backoff_min * 8);
        if !moves.has_waited(delay, now) {
            return false;
        }
        self.moves_refilled_at.insert(principal, refilled_at + MOVE_INTERVAL);
        moves.record(now, config);
        let mut servers = self.by_file.remove(&lineage.file).map_or_else(Vec::new, |it| it.servers);
        servers.retain(|server| *server != primary);
        servers.drain(..servers.len().saturating_sub(UNREACHABLE_PRIMARIES_MAX - 1));
        servers.push(primary);
        self.by_file.insert(lineage.file, UnreachablePrimaries { servers, last_reported: now });
        true
    }

    /// Drops what has expired. An unreachable primary is remembered for many rotation intervals, or each hand-over
    /// would stall the same client again.
    pub fn prune(&mut self, now: Instant, config: &Config) {
        let memory = 10 * config.rotation_interval;
        self.moves_refilled_at.retain(|_, at| *at > now);
        self.by_lineage
            .retain(|_, it| it.timeouts.count(now, config) > 0 || !it.moves.has_waited(memory, now));
        self.by_file.retain(|_, it| now < it.last_reported + memory);
    }
}
