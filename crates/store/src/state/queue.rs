//! The disk's queue: how much of what goes to the drive next.
//!
//! A drive serves its requests about in order, so an append waits for whatever is already in flight. The queue keeps
//! that short. Commit groups are sized so that those in flight take the drive [`DELAY_TARGET`], and everything else
//! shares a window that is sized in the same way. A flood of appends fills that time by itself, and so squeezes the
//! window down to its floor. Within the window, each [`Class`] has a share.

use std::collections::VecDeque;
use std::time::Duration;

use runtime::Instant;

use crate::log::GROUPS_IN_FLIGHT_MAX;

const DELAY_TARGET: Duration = Duration::from_millis(20);
/// The window's target while there are no appends to delay. A spinning disk needs long reads.
const IDLE_DELAY_TARGET: Duration = Duration::from_millis(100);
/// For how long after the last commit group appends count as arriving, or as queueing.
const MEMORY: Duration = Duration::from_secs(1);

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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// It ends in a sync.
    Write,
}

/// Leave to put this many bytes on the drive.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub bytes: usize,
    /// The bytes that the drive had to get through for it to finish, its own included.
    depth_bytes: usize,
    /// It would have been more, but for the limit.
    is_limited: bool,
    at: Instant,
}

/// How fast the drive has been getting through one kind of request.
struct Rate(f64);

impl Rate {
    fn bytes_in(&self, time: Duration) -> usize {
        (self.0 * time.as_secs_f64()) as usize
    }

    /// A request shows that the drive is slower only if it was late, and faster only if the limit held it back.
    fn record(&mut self, grant: Grant, time: Duration, target: Duration) {
        let sample = grant.depth_bytes as f64 / time.as_secs_f64().max(1e-6);
        if time > target {
            self.0 = sample.clamp(self.0 / 2.0, self.0).max(1.0);
        } else if grant.is_limited {
            self.0 = self.0.max(sample.min(4.0 * grant.depth_bytes as f64 / target.as_secs_f64()));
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

    /// On a drive whose syncs are slow, a write must carry at least a sync's worth of bytes, or the drive would do little else.
    fn write_target(&self) -> Duration {
        DELAY_TARGET.max(self.sync_time)
    }

    /// The size at which a commit group is full, if one should be written now.
    pub fn group_limit(&self, waiting_bytes: usize) -> Option<usize> {
        // Nagle's rule: while a group is in flight, a few bytes wait to share the next one.
        let is_worth_writing = waiting_bytes >= if self.groups_in_flight == 0 { 1 } else { self.floor_bytes };
        let is_allowed = self.allowance.is_none_or(|bytes| bytes > 0);
        let limit = self.group_rate.bytes_in(self.write_target()) / GROUPS_IN_FLIGHT_MAX;
        (is_worth_writing && is_allowed && self.groups_in_flight < GROUPS_IN_FLIGHT_MAX)
            .then(|| limit.clamp(self.floor_bytes, GROUP_FACTOR_MAX * self.floor_bytes))
    }

    pub fn start_group(&mut self, bytes: usize, is_limited: bool, now: Instant) -> Grant {
        self.groups_in_flight += 1;
        self.group_bytes_in_flight += bytes;
        self.allowance = self.allowance.map(|allowance| allowance - bytes as i64);
        self.last_group = Some(now);
        if is_limited {
            self.last_limited_group = Some(now);
        }
        Grant { bytes, depth_bytes: self.group_bytes_in_flight, is_limited, at: now }
    }

    pub fn finish_group(&mut self, grant: Grant, now: Instant) {
        self.groups_in_flight -= 1;
        self.group_bytes_in_flight -= grant.bytes;
        let time = now - grant.at;
        let is_short = grant.depth_bytes <= GROUPS_IN_FLIGHT_MAX * self.floor_bytes;
        // Only a short write shows the sync's time. In a flood there is none, so the estimate fades until the groups
        // have shrunk enough to show it again.
        self.sync_time = match (is_short, grant.is_limited) {
            (true, _) => time,
            (false, true) => time.min(self.sync_time * 31 / 32),
            (false, false) => time.min(self.sync_time),
        };
        self.group_rate.record(grant, time - self.sync_time, self.write_target());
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

    pub fn push(&mut self, class: Class, wanted_bytes: usize, waiter: W) {
        if self.waiting[class as usize].is_empty() {
            // A class earns nothing by having been idle.
            self.served[class as usize] = self.served[class as usize].max(self.virtual_time);
        }
        self.waiting[class as usize].push_back((waiter, wanted_bytes.max(1)));
    }

    fn window_target(&self, now: Instant) -> Duration {
        if self.is_taking_appends(now) { DELAY_TARGET } else { IDLE_DELAY_TARGET }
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
        let bytes = wanted_bytes.clamp(self.floor_bytes / 4, window_bytes);
        if self.window_bytes_in_flight + bytes > window_bytes {
            return None;
        }
        let (waiter, _) = self.waiting[class as usize].pop_front()?;
        self.window_bytes_in_flight += bytes;
        self.virtual_time = self.served[class as usize];
        self.served[class as usize] += class.cost(bytes);
        let is_limited = bytes < wanted_bytes || self.waiting.iter().any(|waiters| !waiters.is_empty());
        Some((waiter, Grant { bytes, depth_bytes: self.window_bytes_in_flight, is_limited, at: now }))
    }

    /// `access` is `None` for a turn that wasn't used.
    pub fn finish_turn(&mut self, grant: Grant, access: Option<Access>, now: Instant) {
        self.window_bytes_in_flight -= grant.bytes;
        let time = match access {
            None => return,
            Some(Access::Read) => now - grant.at,
            Some(Access::Write) => (now - grant.at).saturating_sub(self.sync_time),
        };
        self.window_rate.record(grant, time, self.window_target(now));
    }
}
