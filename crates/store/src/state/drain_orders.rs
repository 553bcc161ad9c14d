//! What to drain next: which runs from memory, and which segments from the log.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use protocol::Handle;
use runtime::Instant;

use super::cache::{MemoryRun, RunLimits};
use super::{Log, Replica, Segment, State};
use crate::Config;

/// A segment is sparse once it has no more than one in this many of its bytes left to drain. So little is then written twice.
const SPARSE_DIVISOR: u64 = 16;
/// An idle log of no more than this many segments is drained even on flash. That costs little, and leaves plain files.
const TINY_LOG_SEGMENTS: u64 = 4;
/// How many runs share a sync, at most.
const RUNS_PER_ROUND: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DrainOrder {
    /// In the order of the log.
    pub segments: Vec<u32>,
    /// The log is over a limit, so appends may go no faster than the drain.
    pub is_forced: bool,
    /// How many bytes may then be appended for each that is drained.
    pub credit_factor: usize,
}

/// Why a run is due, from the least urgent reason to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RunReason {
    /// It has many short extents, which a seal or a restart would have to read one by one.
    Short,
    Old,
    Memory,
    /// The segments that it keeps would soon bring the log to its limit.
    LogSize,
    Idle,
}

impl<W> State<W> {
    pub(super) fn run_limits(&self) -> RunLimits {
        let RunLimits { extent_bytes, total_bytes } = self.run_limits;
        match self.is_log_on_flash() {
            // A burst of short extents is left in the log, and drained from there when it is over.
            true if self.pacer.is_saturated() && self.has_few_extents => {
                RunLimits { extent_bytes: 0, total_bytes: total_bytes / 4 }
            }
            true => RunLimits { extent_bytes, total_bytes: total_bytes / 4 },
            false if self.drains_long_runs() => RunLimits { extent_bytes: usize::MAX, total_bytes },
            false => RunLimits { extent_bytes, total_bytes },
        }
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.replicas.cache.run_bytes > self.run_limits().total_bytes / 16 * 13
    }

    /// Whether appends are to wait for the runs that are being drained.
    pub(super) fn awaits_memory(&self) -> bool {
        self.holds_appends_to_runs && self.replicas.cache.run_bytes > self.run_limits().total_bytes / 16 * 15
    }

    /// A burst that overflows memory is left in the log, and costs several times as much to drain. Once that has filled half
    /// of the log it is no burst, and appends gain more by waiting.
    pub fn begin_draining_runs(&mut self, config: &Config) {
        let log_bytes: u64 = self.log.all().map(|segment| segment.bytes).sum();
        self.queue.is_log_filling = log_bytes > config.log_bytes / 2;
        self.holds_appends_to_runs = self.drains_long_runs() && self.queue.is_log_filling;
        self.queue.are_runs_overflowing =
            self.replicas.cache.run_bytes > self.run_limits().total_bytes / 16 * 14;
    }

    pub fn end_draining_runs(&mut self) {
        self.holds_appends_to_runs = false;
    }

    /// The runs to drain now, together. It drops those that are due and can't be drained, or needn't be.
    pub fn poll_runs(&mut self, config: &Config, now: Instant) -> Option<(RunReason, Vec<Handle>)> {
        // This frees no segment at once, so it must leave the room that draining one takes.
        let has_room = self.check_writable().is_ok()
            && self.space.free_bytes > 2 * self.log.segment_bytes + self.replicas.cache.run_bytes as u64;
        let (mut due, mut unwanted) = (Vec::new(), Vec::new());
        for (replica, run) in self.replicas.runs() {
            let Some(reason) = self.reason_to_drain(replica, run, config, now) else { continue };
            if has_room && (self.drains_long_runs() || has_many_short_extents(replica, run, config)) {
                // Taking the greatest product of size and age makes the fewest writes for a given memory.
                let worth = run.memory_bytes as u128 * (now - run.began).as_micros();
                due.push((reason, worth, replica.name.handle, run.memory_bytes));
            } else if matches!(reason, RunReason::Old | RunReason::Idle) {
                unwanted.push(replica.name.handle);
            }
        }
        unwanted.into_iter().for_each(|handle| self.replicas.drop_run_before(handle, u32::MAX));
        due.sort_unstable_by_key(|it| Reverse(*it));
        let (reason, ..) = *due.first()?;
        let (mut handles, mut round_bytes) = (Vec::new(), 0);
        for (.., handle, bytes) in due.into_iter().take_while(|it| it.0 == reason).take(RUNS_PER_ROUND) {
            handles.push(handle);
            round_bytes += bytes;
            if reason < RunReason::Memory || round_bytes >= self.run_limits().total_bytes / 16 {
                break;
            }
        }
        Some((reason, handles))
    }

    /// Whether some of a segment's extents are about to be drained from memory, which costs far less than reading them.
    pub fn has_due_run_in(&self, segment: u32, config: &Config, now: Instant) -> bool {
        let is_due = |(replica, run): (&Replica, &MemoryRun)| {
            replica.run_at(run.start(), segment).next().is_some()
                && self.reason_to_drain(replica, run, config, now) == Some(RunReason::LogSize)
        };
        self.holds_appends_to_runs && self.replicas.runs().any(is_due)
    }

    fn reason_to_drain(
        &self,
        replica: &Replica,
        run: &MemoryRun,
        config: &Config,
        now: Instant,
    ) -> Option<RunReason> {
        let (age, extents) = (now - run.began, replica.extents());
        let first = extents.get(extents.len() - replica.count_extents_from(run.start()));
        let later_segments = first.map_or(0, |first| self.log.last_number().saturating_sub(first.segment));
        if self.log.is_idle(config, now) {
            Some(RunReason::Idle)
        } else if u64::from(later_segments) * self.log.segment_bytes > config.log_bytes / 8 * 7 {
            Some(RunReason::LogSize)
        } else if age >= config.drain_delay && (!self.drains_long_runs() || !self.is_short_of_memory()) {
            Some(RunReason::Old)
        } else if self.is_short_of_memory() {
            Some(RunReason::Memory)
        } else {
            (age >= config.idle_timeout && has_many_short_extents(replica, run, config))
                .then_some(RunReason::Short)
        }
    }

    pub fn next_to_drain(&self, config: &Config, now: Instant) -> Option<DrainOrder> {
        self.log.next_to_drain(
            config,
            self.space.free_bytes,
            self.routine_age_min(config, now),
            self.writes_once(),
            now,
        )
    }

    /// A sound replica's generation, and the consecutive extents to drain that begin with its first in a segment.
    pub fn stretch_to_drain(
        &self,
        handle: Handle,
        segment: u32,
        config: &Config,
    ) -> Option<(u64, Range<u32>)> {
        let is_sound =
            |it: &&Replica| it.gap.is_none() && !it.may_be_short() && !self.replicas.is_damaged(handle);
        let replica = self.replicas.get(handle).filter(is_sound)?;
        // Bytes of later segments take room in the files, and free none in the log for now.
        let has_room = self.check_writable().is_ok() && self.space.free_bytes > 2 * self.log.live_bytes();
        if !has_room
            || self.locked.contains(&handle)
            || self.log.has_incomplete_segment()
            || !self.log.shelf.is_empty()
        {
            return None;
        }
        let bytes_max = (2 * config.piece_bytes()).max(self.log.segment_bytes as u32 / 4);
        let mut extents = replica.extents().iter().skip_while(|it| it.segment != segment);
        let mut positions = extents.next().map(|first| first.position..first.end())?;
        for next in extents {
            if next.position != positions.end
                || next.segment != segment && next.end() - positions.start > bytes_max
            {
                break;
            }
            positions.end = next.end();
        }
        Some((replica.generation, positions))
    }

    /// How old a segment must be to be drained from a log that is within its limits, or `None` if the disk has no time to spare.
    fn routine_age_min(&self, config: &Config, now: Instant) -> Option<Duration> {
        let age_min = match self.log.is_idle(config, now) {
            true if self.replicas.runs().next().is_some() => return None,
            true => Duration::ZERO,
            false if self.queue.has_backlog(now) || self.workload.defers_drain => return None,
            false => config.drain_delay,
        };
        // What is still in memory costs less to drain from there.
        let age_min = self.replicas.runs().map(|(_, run)| now - run.began).fold(age_min, Duration::max);
        // Readers wait for a seal, which has its replica locked. After a restart, that may take all of the disk's time.
        self.locked.is_empty().then_some(age_min)
    }
}

impl Log {
    pub fn is_worth_keeping(&self, segment: &Segment, config: &Config) -> bool {
        self.would_flash_keep(segment, config) && !(self.seeks() && segment.tenancy.is_interleaved())
    }

    /// Removals alone don't make a segment sparse, since what is left of it will soon be removed too.
    pub fn would_flash_keep(&self, segment: &Segment, config: &Config) -> bool {
        segment.live_bytes + segment.removed_bytes > segment.bytes.max(self.segment_bytes) / SPARSE_DIVISOR
            && has_long_extents(segment, config)
            && !segment.is_unshelved
            && !segment.has_read_error
            && (segment.old_bytes_due.is_none() || segment.writer.is_some())
    }

    /// The size of the closed segments that have live bytes, and how much of that is live.
    pub(super) fn usage(&self) -> (u64, u64) {
        let add = |(bytes, live_bytes), it: &Segment| (bytes + it.bytes, live_bytes + it.live_bytes);
        self.drainable().fold(self.shelf.usage, add)
    }

    pub fn next_to_drain(
        &self,
        config: &Config,
        free_bytes: u64,
        age_min: Option<Duration>,
        writes_once: bool,
        now: Instant,
    ) -> Option<DrainOrder> {
        let ready =
            || self.drainable().filter(|it| it.backoff.retry_at <= now && it.live_bytes <= free_bytes);
        let (bytes, live_bytes) = self.usage();
        let dead_bytes = bytes.saturating_sub(live_bytes);
        let has_too_many_extents =
            self.drainable().map(|it| it.live_extents).sum::<usize>() > config.log_extents;
        let is_too_large = bytes - self.shelf.usage.0 > config.log_bytes || dead_bytes > free_bytes;

        let first = if has_too_many_extents {
            ready().max_by_key(|segment| segment.live_extents)?
        } else if let Some(due) = ready().find(|it| !is_too_large && it.is_due_for_erasing(config, now)) {
            due
        } else if is_too_large || writes_once && wants_space(dead_bytes, free_bytes) {
            // The dead bytes may be on the shelf, and about to be taken off it.
            let mean_share = live_bytes * 16 / bytes.max(1);
            ready()
                .min_by_key(|it| live_share(it))
                .filter(|it| is_too_large || live_share(it) <= mean_share)?
        } else if self.is_separate && bytes > config.log_bytes / 2 {
            ready().next()?
        } else {
            let age_min = age_min?;
            let is_tiny = live_bytes <= TINY_LOG_SEGMENTS * self.segment_bytes;
            let is_tidied =
                |it: &Segment| self.is_idle(config, now) && (is_tiny || it.has_removed_since.is_some());
            let stays = |it: &Segment| writes_once && self.is_worth_keeping(it, config) && !is_tidied(it);
            let is_old = |it: &Segment| it.is_unshelved || now - it.closed >= age_min;
            ready().filter(|it| is_old(it) && !stays(it)).min_by_key(|it| live_share(it))?
        };

        // What is left in neighbouring segments belongs to the same few replicas, so draining them together saves most syncs.
        let is_cleaning =
            writes_once && !self.seeks() && !has_too_many_extents && has_long_extents(first, config);
        let mut room_bytes = free_bytes.min(self.segment_bytes).saturating_sub(first.live_bytes);
        let mut segments = vec![first.id.number];
        for next in ready().filter(|it| is_cleaning && it.id.number > first.id.number) {
            if next.live_bytes > room_bytes
                || next.live_bytes * 64 / next.bytes.max(1) > first.live_bytes * 64 / first.bytes.max(1) + 2
                || !has_long_extents(next, config)
            {
                break;
            }
            room_bytes -= next.live_bytes;
            segments.push(next.id.number);
        }
        let credit_factor =
            if !has_too_many_extents { (first.bytes / first.live_bytes).clamp(1, 16) as usize } else { 1 };
        Some(DrainOrder { segments, is_forced: has_too_many_extents || is_too_large, credit_factor })
    }
}

/// Dead bytes are left alone while there is room, since their neighbours may soon die too.
pub(super) fn wants_space(dead_bytes: u64, free_bytes: u64) -> bool {
    dead_bytes > free_bytes / 2
}

/// In sixteenths, so that the oldest of several that are much alike goes first.
fn live_share(segment: &Segment) -> u64 {
    segment.live_bytes * 16 / segment.bytes.max(1)
}

fn has_long_extents(segment: &Segment, config: &Config) -> bool {
    segment.live_bytes > (segment.live_extents * config.short_extent_bytes()) as u64
}

fn has_many_short_extents(replica: &Replica, run: &MemoryRun, config: &Config) -> bool {
    let count = replica.count_extents_from(run.start());
    let bytes = replica.length.saturating_sub(run.start()) as usize;
    count >= config.run_extents && bytes <= count * config.short_extent_bytes()
}
