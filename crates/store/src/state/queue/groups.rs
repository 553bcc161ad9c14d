//! When a commit group may start, how long it may be, and what its time shows.

use std::mem;
use std::time::Duration;

use runtime::Instant;

use super::{Grant, HALVINGS, Queue, SERIAL_SYNC_TIME};
use crate::recovery::GROUPS_IN_FLIGHT_MAX;

/// A full commit group takes this many times as long as its sync, so that a flood gets most of the drive's bandwidth.
const SYNCS_PER_GROUP: u32 = 8;
/// The bounds on that time. A quiet file's append waits for one group, and then for its own.
pub const GROUP_TIME_MIN: Duration = Duration::from_millis(10);
pub const GROUP_TIME_MAX: Duration = Duration::from_millis(40);
/// A second group is started this long before the first should end. That leaves the drive no gap in a flood, and yet its
/// appends are chosen as late as possible.
const OVERLAP: Duration = Duration::from_millis(10);
/// The limit on a commit group, as a multiple of its floor.
const GROUP_FACTOR_MAX: usize = 128;

impl<W> Queue<W> {
    /// Where a sync alone takes longer than the usual bound, a group's bytes get as long again.
    fn group_time(&self) -> Duration {
        let sync_time = self.sync_time.estimate();
        (SYNCS_PER_GROUP * sync_time).clamp(GROUP_TIME_MIN, GROUP_TIME_MAX.max(2 * sync_time))
    }

    /// On a drive that takes turns, a probe would cost each waiting append a sync. So it is made only if they are late anyway.
    fn is_probe_due(&self, now: Instant) -> bool {
        self.sync_time.is_stale(now) && (!self.takes_turns() || self.has_backlog(now))
    }

    /// A commit group of this size gains little by being longer.
    pub fn long_group_bytes(&self) -> usize {
        8 * self.floor_bytes
    }

    /// When a second commit group may start, if just one is in flight.
    pub fn overlap_at(&self) -> Option<Instant> {
        let bytes = self
            .groups
            .front()
            .filter(|_| self.groups.len() < GROUPS_IN_FLIGHT_MAX && !self.takes_turns())?;
        let time = self.group_rate.time_of(*bytes).max(self.sync_time.estimate());
        Some(self.group_began + time.saturating_sub(OVERLAP))
    }

    /// The size at which a commit group is full, if one should be written now.
    pub fn group_limit(&self, waiting_bytes: usize, now: Instant) -> Option<usize> {
        if waiting_bytes == 0 || self.is_paused || self.allowance.is_some_and(|bytes| bytes <= 0) {
            return None;
        }
        let is_other_next = || self.is_chore_next(now) || self.next_transfer(now).is_some();
        if self.takes_turns() && (self.is_turn_in_flight(now) || is_other_next()) {
            return None;
        }
        if self.is_probe_due(now) {
            // Where syncs are slow, a group of one append would cost the others a whole sync, and more barely lengthen it.
            let time = if self.has_slow_syncs() { self.sync_time.estimate() / 4 } else { Duration::ZERO };
            let bytes = self.group_rate.bytes_in(time);
            return self.groups.is_empty().then(|| bytes.clamp(1, GROUP_FACTOR_MAX * self.floor_bytes));
        }
        let limit = self.group_rate.bytes_in(self.group_time() * self.turn_factor(now));
        let limit = limit.clamp(self.floor_bytes, GROUP_FACTOR_MAX * self.floor_bytes);
        // A second group delays the first, and shuts out the appends that come meanwhile. So it begins early only if it is full.
        let may_overlap = waiting_bytes >= limit && self.overlap_at().is_some_and(|at| at <= now);
        (self.groups.is_empty() || may_overlap).then_some(limit)
    }

    pub fn start_group(&mut self, bytes: usize, limit_bytes: usize, now: Instant) -> Grant {
        if self.groups.is_empty() {
            self.group_began = now;
        }
        self.groups.push_back(bytes);
        self.allowance = self.allowance.map(|allowance| allowance - bytes as i64);
        self.last_group = Some(now);
        let is_probe = self.is_probe_due(now);
        let is_limited = bytes >= limit_bytes && !is_probe;
        if is_limited {
            self.last_limited_group = Some(now);
        }
        Grant { is_probe, ..Grant::new(bytes, self.groups.iter().sum(), is_limited, now) }
    }

    /// What the next commit group would be if it began now: this many bytes, and maybe the first of a segment.
    pub fn foresee_group(&mut self, bytes: usize, begins_segment: bool) {
        self.turns.foresee_group(bytes, begins_segment, self.write_time.estimate());
    }

    /// Groups finish in the order in which they started.
    pub fn finish_group(&mut self, grant: Grant, now: Instant) {
        self.groups.pop_front();
        self.has_copied_since_group = false;
        let time = now - mem::replace(&mut self.group_began, now);
        self.turns.begin_after_group(time, now);
        // A group that is kept short to time a sync has left the other appends waiting.
        self.turns.is_over = grant.is_probe && self.sync_time.measured.is_some();
        let is_short = grant.bytes <= self.floor_bytes || grant.is_probe;
        // With no probes, only a long group that is quick can show that syncs have become quicker.
        let is_quick = self.takes_turns() && time < self.sync_time.estimate();
        // A rate that was learned while groups took two writes would otherwise make a mere burst pass for a flood.
        if self.takes_turns() && !is_short {
            self.group_rate.0 =
                self.group_rate.0.max(grant.bytes as f64 / time.max(SERIAL_SYNC_TIME).as_secs_f64());
        }
        if grant.is_limited {
            self.group_rate.record(grant.bytes, time, self.group_time() * self.turn_factor(now), HALVINGS);
        } else if (is_short || is_quick) && grant.in_flight_bytes == grant.bytes {
            let sample = if is_short {
                time.saturating_sub(self.group_rate.time_of(grant.bytes)).max(time / 2)
            } else {
                time
            };
            self.sync_time.record(sample, now);
            self.write_time.record(sample / grant.write_count, now);
            if self.window_bytes_in_flight == 0 && self.last_turn < grant.at {
                self.bare_sync_time.record(sample, now);
            }
        }
    }
}
