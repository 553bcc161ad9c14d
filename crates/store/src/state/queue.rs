//! The disk's queue: how much of what goes to the drive next.
//!
//! A drive serves its requests about in order, so an append waits for whatever is already in flight. The queue keeps
//! that short, by learning how many bytes the drive gets through in a target time, much as TCP Vegas does for a link.
//! One such limit is on commit groups, and another on a window that everything else shares. A flood of appends makes
//! the window's requests late, and so squeezes it down to its floor. Within the window, each [`Class`] has a share.

use std::collections::VecDeque;
use std::time::Duration;

use runtime::Instant;

use crate::log::GROUPS_IN_FLIGHT_MAX;

/// A full commit group's bytes take the drive at least this long, and up to [`SYNCS_PER_GROUP`] times what its sync does,
/// so that a flood gets most of the drive's bandwidth.
const GROUP_TIME_MIN: Duration = Duration::from_millis(10);
const SYNCS_PER_GROUP: u32 = 7;
/// A quiet file's append waits for one group and then for its own, so a group's bytes take at most this much longer than
/// its sync.
const GROUP_TIME_MAX: Duration = Duration::from_millis(30);
/// A second group is started this long before the first should end. That leaves the drive no gap, and yet its appends are
/// chosen as late as possible.
const OVERLAP: Duration = Duration::from_millis(5);
/// A flood has no short groups, which alone show the time of a sync. So one is made short this often.
const SYNC_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// That group takes only one append.
const PROBE_LIMIT_BYTES: usize = 1;
/// How long a request in the window should take, with the commit group that it waits for.
const DELAY_TARGET: Duration = Duration::from_millis(20);
/// The window's target while there are no appends to delay. A spinning disk needs long reads.
const IDLE_DELAY_TARGET: Duration = Duration::from_millis(100);
/// For how long after the last commit group appends count as arriving, or as queueing.
const MEMORY: Duration = Duration::from_secs(1);

/// Beside appends, a scrub pauses for this many times as long as it ran, within a limit.
const SCRUB_PAUSE_FACTOR: u32 = 30;
const SCRUB_PAUSE_MAX: Duration = Duration::from_secs(2);

/// The limits on a commit group and on the window, as multiples of their floor. The window's is low, since reads that
/// the page cache answers make a drive seem faster than it is.
const GROUP_FACTOR_MAX: usize = 64;
const WINDOW_FACTOR_MAX: usize = 8;
const IDLE_WINDOW_FACTOR_MAX: usize = 32;

/// What a read or a write is for, if it isn't an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A reader at a file's tail, or a seal, which those readers wait for.
    Tail,
    Scan,
    Repair,
    Drain,
    Scrub,
}

impl Class {
    /// While both are waiting, each class gets twice the bytes of the next.
    fn cost(self, bytes: usize) -> u64 {
        (bytes as u64) << self as u32
    }
}

/// Leave to put this many bytes on the drive.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub bytes: usize,
    /// The bytes that the drive had to get through for it to finish, its own included.
    depth_bytes: usize,
    /// It would have been more, but for the limit.
    is_limited: bool,
    is_undisturbed: bool,
    at: Instant,
}

/// How fast the drive has been getting through one kind of request.
struct Rate(f64);

impl Rate {
    fn bytes_in(&self, time: Duration) -> usize {
        (self.0 * time.as_secs_f64()) as usize
    }

    fn time_of(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.0)
    }

    /// Only a request that the limit held back says anything about the limit.
    fn record(&mut self, grant: Grant, time: Duration, target: Duration) {
        if grant.is_limited {
            let time = time.clamp(target / 4, target * 4);
            self.0 = (self.0 * grant.depth_bytes as f64 / time.as_secs_f64()).sqrt();
        }
    }
}

pub struct Queue<W> {
    floor_bytes: usize,
    group_rate: Rate,
    groups_in_flight: usize,
    group_bytes_in_flight: usize,
    /// What a durable write takes, however short.
    sync_time: Duration,
    sync_measured: Instant,
    /// When the last group ended, and when the next may start beside the one in flight.
    group_ended: Instant,
    pub overlap_at: Instant,
    /// The same, when the drive had nothing else to do.
    sync_floor: Duration,
    last_group: Option<Instant>,
    last_limited_group: Option<Instant>,
    /// While a drain is forced, the bytes that may still be appended before more must be drained.
    allowance: Option<i64>,

    window_rate: Rate,
    window_bytes_in_flight: usize,
    /// For each class, its waiters with the bytes that each wants.
    waiting: [VecDeque<(W, usize)>; 5],
    /// The cost of what each class has had. The class that has had least goes next.
    served: [u64; 5],
    virtual_time: u64,
}

impl<W> Queue<W> {
    pub fn new(floor_bytes: usize) -> Self {
        let first_guess = 8.0 * floor_bytes as f64 / DELAY_TARGET.as_secs_f64();
        Self {
            floor_bytes,
            group_rate: Rate(first_guess),
            groups_in_flight: 0,
            group_bytes_in_flight: 0,
            sync_time: Duration::ZERO,
            sync_measured: Instant::BOOT,
            group_ended: Instant::BOOT,
            overlap_at: Instant::BOOT,
            sync_floor: Duration::ZERO,
            last_group: None,
            last_limited_group: None,
            allowance: None,
            window_rate: Rate(first_guess / 2.0),
            window_bytes_in_flight: 0,
            waiting: Default::default(),
            served: [0; 5],
            virtual_time: 0,
        }
    }

    fn group_target(&self) -> Duration {
        (self.sync_time * knob("SYNCS", SYNCS_PER_GROUP))
            .clamp(GROUP_TIME_MIN, GROUP_TIME_MAX + self.sync_time)
    }

    fn is_probe_due(&self, now: Instant) -> bool {
        now - self.sync_measured > SYNC_PROBE_INTERVAL.max(16 * self.sync_time)
    }

    /// The size at which a commit group is full, if one should be written now.
    pub fn group_limit(&self, waiting_bytes: usize, now: Instant) -> Option<usize> {
        let is_probe = self.is_probe_due(now);
        let may_overlap =
            now >= self.overlap_at && waiting_bytes >= self.floor_bytes && !is_probe && knob("DEPTH", 2) == 2;
        let has_room = self.groups_in_flight < if may_overlap { GROUPS_IN_FLIGHT_MAX } else { 1 };
        let limit = if is_probe {
            PROBE_LIMIT_BYTES
        } else {
            self.group_rate
                .bytes_in(self.group_target())
                .clamp(self.floor_bytes, GROUP_FACTOR_MAX * self.floor_bytes)
        };
        (waiting_bytes > 0 && has_room && self.allowance.is_none_or(|bytes| bytes > 0)).then_some(limit)
    }

    pub fn start_group(&mut self, bytes: usize, limit_bytes: usize, now: Instant) -> Grant {
        self.groups_in_flight += 1;
        self.group_bytes_in_flight += bytes;
        let drive_is_free = if self.groups_in_flight == 1 { now } else { now.max(self.overlap_at + OVERLAP) };
        self.overlap_at =
            drive_is_free + (self.sync_time + self.group_rate.time_of(bytes)).saturating_sub(OVERLAP);
        self.allowance = self.allowance.map(|allowance| allowance - bytes as i64);
        self.last_group = Some(now);
        let is_limited = bytes >= limit_bytes && limit_bytes != PROBE_LIMIT_BYTES;
        if is_limited {
            self.last_limited_group = Some(now);
        }
        Grant {
            bytes,
            depth_bytes: self.group_bytes_in_flight,
            is_limited,
            is_undisturbed: self.window_bytes_in_flight == 0,
            at: now,
        }
    }

    pub fn finish_group(&mut self, grant: Grant, now: Instant) {
        self.groups_in_flight -= 1;
        self.group_bytes_in_flight -= grant.bytes;
        let time = now - grant.at.max(std::mem::replace(&mut self.group_ended, now));
        let is_alone = grant.depth_bytes == grant.bytes;
        if is_alone && (grant.bytes <= self.floor_bytes || self.is_probe_due(grant.at) && !grant.is_limited) {
            self.sync_time = time.saturating_sub(self.group_rate.time_of(grant.bytes)).max(time / 4);
            self.sync_measured = now;
            if grant.is_undisturbed && self.window_bytes_in_flight == 0 {
                self.sync_floor = self.sync_time;
            }
        }
        self.sync_time = self.sync_time.min(now - grant.at);
        self.sync_floor = self.sync_floor.min(now - grant.at);
        self.group_rate.record(
            Grant { depth_bytes: grant.bytes, ..grant },
            time.saturating_sub(self.sync_time),
            self.group_target(),
        );
        if knob("TRACE", 0) == 1 {
            tracing::warn!(
                "G {} {} {:?} sync {:?} rate {:.0}",
                grant.bytes >> 10,
                grant.depth_bytes >> 10,
                time,
                self.sync_time,
                self.group_rate.0 / 1e6
            );
        }
    }

    pub fn is_taking_appends(&self, now: Instant) -> bool {
        self.last_group.is_some_and(|last| now - last < MEMORY)
    }

    /// Whether appends have lately had to wait for a later group than the next.
    pub fn has_backlog(&self, now: Instant) -> bool {
        self.last_limited_group.is_some_and(|last| now - last < MEMORY)
    }

    /// From now on, appends may add to the log only as many bytes as are [drained](Self::note_drained), or not.
    pub fn hold_appends_to_drain(&mut self, is_held: bool) {
        // What they have overdrawn is still owed, and what they haven't used is lost.
        self.allowance = is_held.then(|| self.allowance.unwrap_or(0).min(0));
    }

    pub fn note_drained(&mut self, bytes: usize) {
        self.allowance = self.allowance.map(|allowance| allowance + bytes as i64);
    }

    /// How long a class should pause after a turn that took `turn_time`. A routine scrub can wait, and even the window's floor
    /// would cost appends too much, above all on a spinning disk.
    pub fn pause_after(&self, class: Class, turn_time: Duration, now: Instant) -> Duration {
        let gives_way = class == Class::Scrub && self.is_taking_appends(now);
        if gives_way { (SCRUB_PAUSE_FACTOR * turn_time).min(SCRUB_PAUSE_MAX) } else { Duration::ZERO }
    }

    pub fn push(&mut self, class: Class, wanted_bytes: usize, waiter: W) {
        if self.waiting[class as usize].is_empty() {
            // A class earns nothing by having been idle.
            self.served[class as usize] = self.served[class as usize].max(self.virtual_time);
        }
        self.waiting[class as usize].push_back((waiter, wanted_bytes.max(1)));
    }

    fn window_target(&self, now: Instant) -> Duration {
        // Where syncs are slower than the target, appends lose little more by waiting for as long again.
        (self.sync_floor * 3).max(if self.is_taking_appends(now) {
            Duration::from_millis(knob("DELAY", 20).into())
        } else {
            IDLE_DELAY_TARGET
        })
    }

    /// The next waiter that has its turn, and how much it may transfer.
    pub fn poll_turn(&mut self, now: Instant) -> Option<(W, Grant)> {
        let classes = [Class::Tail, Class::Scan, Class::Repair, Class::Drain, Class::Scrub];
        let waiting_classes = classes.into_iter().filter(|class| !self.waiting[*class as usize].is_empty());
        let class = waiting_classes.min_by_key(|class| self.served[*class as usize])?;
        let factor_max = if self.is_taking_appends(now) { WINDOW_FACTOR_MAX } else { IDLE_WINDOW_FACTOR_MAX };
        let window_bytes = self.window_rate.bytes_in(self.window_target(now));
        let window_bytes = window_bytes.clamp(self.floor_bytes, factor_max * self.floor_bytes);

        let wanted_bytes = self.waiting[class as usize].front()?.1;
        // Each request takes a thread, so even the shortest counts for something.
        let wanted_bytes = wanted_bytes.max(self.floor_bytes / 4);
        let bytes = wanted_bytes.min(window_bytes.saturating_sub(self.window_bytes_in_flight));
        if bytes < wanted_bytes.min(self.floor_bytes.max(window_bytes / 3)) {
            return None;
        }
        let (waiter, _) = self.waiting[class as usize].pop_front()?;
        self.window_bytes_in_flight += bytes;
        self.virtual_time = self.served[class as usize];
        self.served[class as usize] += class.cost(bytes);
        let is_limited = 2 * self.window_bytes_in_flight > window_bytes;
        Some((
            waiter,
            Grant {
                bytes,
                depth_bytes: self.window_bytes_in_flight,
                is_limited,
                is_undisturbed: false,
                at: now,
            },
        ))
    }

    pub fn finish_turn(&mut self, grant: Grant, was_used: bool, now: Instant) {
        self.window_bytes_in_flight -= grant.bytes;
        if was_used {
            self.window_rate.record(grant, now - grant.at, self.window_target(now));
        }
        if knob("TRACE", 0) == 1 {
            tracing::warn!(
                "T {} {} {:?} rate {:.0}",
                grant.bytes >> 10,
                grant.depth_bytes >> 10,
                now - grant.at,
                self.window_rate.0 / 1e6
            );
        }
    }
}

pub fn knob(name: &str, default: u32) -> u32 {
    static KNOBS: std::sync::LazyLock<Vec<(String, u32)>> = std::sync::LazyLock::new(|| {
        std::env::vars()
            .filter_map(|(k, v)| Some((k.strip_prefix("X_")?.to_owned(), v.parse().ok()?)))
            .collect()
    });
    KNOBS.iter().find(|it| it.0 == name).map_or(default, |it| it.1)
}
