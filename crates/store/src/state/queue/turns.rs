//! Taking turns on a drive that serves one request at a time.
//!
//! There an append waits for the commit group before its own, for whatever else the drive does next, and for its own group. So
//! all other work gets one *turn* between two groups, and the next group's appends are chosen only when that has ended. A turn
//! has at most one [`Chore`], and then as many reads and writes as fit in its time.

use std::collections::VecDeque;
use std::time::Duration;

use runtime::Instant;

/// How long the oldest append should wait: for the last commit group, for the turn, and for its own group.
const APPEND_TIME: Duration = Duration::from_micros(48_500);
/// The same while repair and scans both want the drive, since every turn is then full.
const CONTESTED_APPEND_TIME: Duration = Duration::from_millis(39);
/// The next commit group is taken to last as long as the upper quartile of this many.
const RECENT_GROUPS: usize = 16;
/// A turn that has been given nothing new for this long no longer holds appends up. The drive may not be serial after all.
const HOLD_TIME_MAX: Duration = Duration::from_millis(100);

/// A chore waits for a turn with which the oldest append would wait no longer than this, if no more came meanwhile.
const CHORE_APPEND_TIME: Duration = Duration::from_millis(39);
/// Once it has let this many turns pass, it accepts a commit group's time more. That slack grows with the square of its wait.
const PATIENCE_TURNS: f64 = 22.0;

/// One short call to the drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// The sync of new replicas' names, which their first appends wait for.
    Creation,
    /// A read or a write of this many bytes outside the log, after which the next commit group has to seek too.
    Seek(usize),
    Sync,
}

pub struct Turns<W> {
    began: Instant,
    /// Nothing more is to begin before the next commit group, if one is waiting.
    pub is_over: bool,
    pub is_contested: bool,
    pub is_copying: bool,
    has_had_chore: bool,
    pub is_chore_in_flight: bool,
    /// How long the appends that are waiting now have waited for the last commit group.
    last_group_time: Duration,
    are_appends_waiting: bool,
    /// What their own group would take if it began now, without its seek, and whether it has to seek in any case.
    next_group_time: Duration,
    next_group_seeks: bool,
    /// A seek is taken to last as long.
    sync_time: Duration,
    last_grant: Instant,
    /// When the timer that was last asked for goes off.
    timer: Instant,
    pub mean_group_time: Duration,
    recent_group_times: [Duration; RECENT_GROUPS],
    long_group_time: Duration,
    /// So many bytes take about as long to transfer as a seek does.
    seek_bytes: usize,
    group_count: u64,
    /// In order, each with the `group_count` at which it began to wait.
    chores: VecDeque<(Chore, u64, W)>,
}

impl<W> Turns<W> {
    pub fn new(seek_bytes: usize) -> Self {
        Self {
            began: Instant::BOOT,
            is_over: false,
            is_contested: false,
            is_copying: false,
            has_had_chore: false,
            is_chore_in_flight: false,
            last_group_time: Duration::ZERO,
            are_appends_waiting: false,
            next_group_time: Duration::ZERO,
            next_group_seeks: false,
            sync_time: Duration::ZERO,
            last_grant: Instant::BOOT,
            timer: Instant::BOOT,
            mean_group_time: Duration::ZERO,
            recent_group_times: Default::default(),
            long_group_time: Duration::ZERO,
            seek_bytes,
            group_count: 0,
            chores: VecDeque::new(),
        }
    }

    pub fn begin_after_group(&mut self, group_time: Duration, now: Instant) {
        self.begin(now);
        self.last_group_time = group_time;
        self.mean_group_time = (self.mean_group_time * 7 + group_time) / 8;
        self.group_count += 1;
        self.recent_group_times[self.group_count as usize % RECENT_GROUPS] = group_time;
        let mut times = self.recent_group_times;
        self.long_group_time = *times.select_nth_unstable(RECENT_GROUPS * 3 / 4).1;
    }

    pub fn foresee_group(&mut self, bytes: usize, seeks: bool, sync_time: Duration) {
        self.sync_time = sync_time;
        self.are_appends_waiting = bytes > 0;
        self.next_group_time = sync_time + self.transfer_time(bytes);
        self.next_group_seeks = seeks;
    }

    fn transfer_time(&self, bytes: usize) -> Duration {
        self.sync_time.mul_f64(bytes as f64 / self.seek_bytes.max(1) as f64)
    }

    /// The last turn has ended, and no commit group has followed it.
    pub fn begin(&mut self, now: Instant) {
        self.began = now;
        self.is_over = false;
        self.has_had_chore = false;
        self.last_group_time = Duration::ZERO;
        self.next_group_time = Duration::ZERO;
    }

    /// How long this turn may be, by what the waiting appends have left. Where commit groups alone take too long, other work
    /// still gets a third of the drive, unless appends are queueing.
    pub fn time(&self, has_backlog: bool) -> Duration {
        let least = self.mean_group_time / if has_backlog { 8 } else { 2 };
        let append_time = if self.is_contested { CONTESTED_APPEND_TIME } else { APPEND_TIME };
        let waited = if self.are_appends_waiting { self.last_group_time } else { Duration::ZERO };
        // Turns with copies in them tend to overrun, as when a short copy ends with its sync.
        let overrun = if self.is_copying { self.sync_time * 3 / 4 } else { Duration::ZERO };
        append_time.saturating_sub(waited + overrun + self.long_group_time).max(least)
    }

    pub fn time_left(&self, has_backlog: bool, now: Instant) -> Duration {
        self.time(has_backlog).saturating_sub(now - self.began)
    }

    pub fn push_chore(&mut self, chore: Chore, waiter: W) {
        let place = if chore == Chore::Creation { 0 } else { self.chores.len() };
        self.chores.insert(place, (chore, self.group_count, waiter));
    }

    pub fn is_chore_due(&self) -> bool {
        let Some((chore, since, _)) = self.chores.front().filter(|_| !self.has_had_chore && !self.is_over)
        else {
            return false;
        };
        let passed_count = self.group_count - since;
        let (chore_time, seeks_back) = match *chore {
            Chore::Creation if passed_count > 1 => return true,
            Chore::Creation | Chore::Sync => (self.sync_time, self.next_group_seeks),
            Chore::Seek(bytes) => (self.sync_time + self.transfer_time(bytes), true),
        };
        let seek_time = if seeks_back { self.sync_time } else { Duration::ZERO };
        let wait = self.last_group_time + chore_time + seek_time + self.next_group_time;
        // Where commit groups alone take too long, no turn would be good enough.
        let usual = CHORE_APPEND_TIME.max(2 * self.mean_group_time + self.sync_time);
        wait <= usual + self.mean_group_time.mul_f64((passed_count as f64 / PATIENCE_TURNS).powi(2))
    }

    pub fn start_chore(&mut self, now: Instant) -> W {
        let (.., waiter) = self.chores.pop_front().expect("a chore is due");
        self.has_had_chore = true;
        self.is_chore_in_flight = true;
        self.last_grant = now;
        waiter
    }

    /// A chore may find that another has done its work.
    pub fn finish_chore(&mut self, has_used_drive: bool, now: Instant) {
        self.is_chore_in_flight = false;
        self.has_had_chore &= has_used_drive;
        self.is_over |= has_used_drive && self.is_half_gone(false, now);
    }

    pub fn start_transfer(&mut self, now: Instant) {
        self.last_grant = now;
    }

    /// Reads that the page cache answers leave the turn's time to others.
    pub fn finish_transfer(&mut self, is_run: bool, has_backlog: bool, now: Instant) {
        self.is_over |= is_run || self.is_half_gone(has_backlog, now);
    }

    fn is_half_gone(&self, has_backlog: bool, now: Instant) -> bool {
        now - self.began >= self.time(has_backlog) / 2
    }

    /// Whether the drive has been left alone for longer than a turn, so that what comes now can have a whole one.
    pub fn is_spent(&self, now: Instant) -> bool {
        now - self.began.max(self.last_grant) > APPEND_TIME
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        now >= self.last_grant + HOLD_TIME_MAX
    }

    /// When the turn becomes overdue, for the first caller alone.
    pub fn poll_timer(&mut self, now: Instant) -> Option<Instant> {
        let due = Some(self.last_grant + HOLD_TIME_MAX).filter(|due| now < *due && self.timer <= now)?;
        self.timer = due;
        Some(due)
    }
}
