//! Whether long extents are left in the log, so that each byte is written once.
//!
//! Flash reads them about as fast from there as from a file. A disk that seeks does so only where one file has most of a
//! segment. Its other segments are drained, but not while that would take more time than the appends leave.

use protocol::FileId;
use protocol::level::Feature;
use runtime::Instant;

use super::State;
use super::queue::SEEK_TRANSFERS;
use crate::Config;

/// At each health check the tally of recent appends loses one part in this many, so it covers about as many checks.
const RECENT_CHECKS: u64 = 4;
/// The rates at which a load begins and ceases to be heavy, in shortest transfers a second. By default they are 21 and 16 MB/s.
const HEAVY_TRANSFERS: u64 = 80;
const LIGHT_TRANSFERS: u64 = 60;

/// How far one file dominates some extents, by Misra and Gries's count of frequent items.
#[derive(Clone, Copy, Default)]
pub struct Tenancy {
    /// Two files, each with no more than its bytes. The one with more comes first.
    leaders: [(FileId, u64); 2],
    bytes: u64,
}

impl Tenancy {
    pub fn add(&mut self, file: FileId, bytes: u64) {
        self.bytes += bytes;
        if let Some((_, counted)) = self.leaders.iter_mut().find(|(leader, _)| *leader == file) {
            *counted += bytes;
        } else {
            let cancelled = bytes.min(self.leaders[1].1);
            self.leaders.iter_mut().for_each(|(_, counted)| *counted -= cancelled);
            if cancelled < bytes {
                self.leaders[1] = (file, bytes - cancelled);
            }
        }
        if self.leaders[0].1 < self.leaders[1].1 {
            self.leaders.swap(0, 1);
        }
    }

    /// It isn't if one file has two thirds of the bytes. It is if none has half, or two each have over a third.
    pub fn is_interleaved(&self) -> bool {
        let [(_, first), (_, second)] = self.leaders;
        first * 2 < self.bytes || (first - second) * 3 < self.bytes
    }

    fn fade(&mut self) {
        self.leaders.iter_mut().for_each(|(_, counted)| *counted -= *counted / RECENT_CHECKS);
        self.bytes -= self.bytes / RECENT_CHECKS;
    }
}

/// What the last health check made of the appends.
#[derive(Default)]
pub struct Workload {
    pub recent: Tenancy,
    is_interleaved: bool,
    pub is_heavy: bool,
    /// The log has taken as much as it may of what has yet to be drained.
    is_log_loaded: bool,
    pub defers_drain: bool,
}

impl<W> State<W> {
    /// Whether some long extents stay in the log for good.
    pub fn writes_once(&self) -> bool {
        self.may_write_once() && (self.medium.is_flash() || self.log.seeks())
    }

    pub fn may_write_once(&self) -> bool {
        !self.log.is_separate && self.identity.level.has(Feature::Shelf)
    }

    pub fn is_log_on_flash(&self) -> bool {
        self.may_write_once() && self.medium.is_flash() || self.log.is_separate
    }

    /// Whether a spinning disk has so many appends that each seek for anything else makes some of them late.
    pub fn is_short_of_seeks(&self) -> bool {
        self.log.seeks() && self.workload.is_heavy && self.queue.takes_turns()
    }

    /// Whether new long extents are kept in memory, to be drained from there.
    pub fn drains_long_runs(&self) -> bool {
        let Workload { is_interleaved, defers_drain, .. } = self.workload;
        !self.is_log_on_flash() && (!self.writes_once() || is_interleaved && !defers_drain)
    }

    pub(super) fn review_workload(&mut self, config: &Config, now: Instant) {
        self.log.seek_bytes = if self.medium.seeks() { SEEK_TRANSFERS * config.transfer_bytes } else { 0 };
        let may_defer = self.log.seeks() && self.may_write_once();
        let (log, workload) = (&self.log, &mut self.workload);
        let rate = (workload.recent.bytes / RECENT_CHECKS) as f64 / config.check_interval.as_secs_f64();
        let transfers = if workload.is_heavy { LIGHT_TRANSFERS } else { HEAVY_TRANSFERS };
        workload.is_heavy = rate as u64 > transfers * config.transfer_bytes as u64;
        workload.is_interleaved = workload.recent.is_interleaved();
        workload.recent.fade();

        // What is put off must later be read back, unless retention takes it first, and so must a seal's chunk after a restart.
        let slack = if workload.is_log_loaded { 2 } else { 1 };
        let (extent_count, bytes) =
            log.drainable().fold((0, 0), |sum, it| (sum.0 + it.live_extents, sum.1 + it.bytes));
        workload.is_log_loaded =
            slack * extent_count > config.log_extents / 4 || slack as u64 * bytes > config.log_bytes / 2;
        self.queue.is_erasure_due = may_defer && log.has_segment_to_erase(config, now);
        workload.defers_drain =
            may_defer && workload.is_heavy && !workload.is_log_loaded && !self.queue.is_erasure_due;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extents_are_interleaved_unless_one_file_has_most_of_their_bytes() {
        for (pattern, is_interleaved) in
            [("1", false), ("112", false), ("2111113", false), ("12", true), ("11223344", true)]
        {
            let mut tenancy = Tenancy::default();
            pattern.repeat(50).bytes().for_each(|file| tenancy.add(FileId(file.into()), 1000));
            assert_eq!(tenancy.is_interleaved(), is_interleaved, "{pattern}");
        }
    }

    #[test]
    fn in_any_order_a_file_with_two_thirds_dominates_and_one_with_under_half_does_not() {
        for order in 0..4_u64.pow(6) {
            let (mut tenancy, mut shares) = (Tenancy::default(), [0; 4]);
            for (nth, bytes) in (0..).zip([3, 1, 4, 1, 5, 4]) {
                let file = order >> (2 * nth) & 3;
                tenancy.add(FileId(file + 1), bytes);
                shares[file as usize] += bytes;
            }
            match shares.into_iter().max().unwrap() {
                ..9 => assert!(tenancy.is_interleaved(), "{shares:?}"),
                9..12 => {}
                12.. => assert!(!tenancy.is_interleaved(), "{shares:?}"),
            }
        }
    }
}
