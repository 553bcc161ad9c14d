//! Taking turns on a drive that serves one request at a time.
//!
//! There an append waits for the commit group before its own, for whatever else the drive does next, and for its own group. So
//! all other work gets one *turn* between two groups, and the next group's appends are chosen only when that has ended. A turn
//! has at most one [`Chore`], and then as many reads and writes as fit in its time.

use std::collections::VecDeque;
use std::time::Duration;

use runtime::Instant;

/// How long two commit groups and the turn between them should take.
const APPEND_TIME: Duration = Duration::from_millis(40);
/// A turn that has been given nothing new for this long no longer holds appends up. The drive may not be serial after all.
const HOLD_TIME_MAX: Duration = Duration::from_millis(100);

/// One short call to the drive, in the order in which they get their turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// The sync of new replicas' names, which their first appends wait for.
    Creation,
    /// A read or a write outside the log, after which the next commit group has to seek too.
    Seek,
    Sync,
}

impl Chore {
    const ALL: [Self; 3] = [Self::Creation, Self::Seek, Self::Sync];

    /// It waits for a commit group that took no more than this many times the mean, but lets only so many turns pass.
    fn patience(self) -> (f64, u32) {
        match self {
            Self::Creation => (1.3, 1),
            Self::Seek => (1.0, 8),
            Self::Sync => (1.15, 4),
        }
    }
}

pub struct Turns<W> {
    began: Instant,
    /// Nothing more is to begin before the next commit group, if one is waiting.
    pub is_over: bool,
    has_had_chore: bool,
    pub is_chore_in_flight: bool,
    /// How long the appends that are waiting now have waited for the last commit group, and whether a chore had lengthened that.
    last_group_time: Duration,
    follows_chore: bool,
    last_grant: Instant,
    /// When the timer that was last asked for goes off.
    timer: Instant,
    mean_group_time: Duration,
    /// The last commit group took only one write.
    pub took_one_write: bool,
    /// For each kind of chore, its waiters, and how many turns the first has let pass.
    chores: [(VecDeque<W>, u32); Chore::ALL.len()],
}

impl<W> Turns<W> {
    pub fn new() -> Self {
        Self {
            began: Instant::BOOT,
            is_over: false,
            has_had_chore: false,
            is_chore_in_flight: false,
            last_group_time: Duration::ZERO,
            follows_chore: false,
            last_grant: Instant::BOOT,
            timer: Instant::BOOT,
            mean_group_time: Duration::ZERO,
            took_one_write: true,
            chores: Default::default(),
        }
    }

    pub fn begin_after_group(&mut self, group_time: Duration, now: Instant) {
        let follows_chore = self.has_had_chore;
        self.begin(now);
        self.follows_chore = follows_chore;
        self.last_group_time = group_time;
        self.mean_group_time = (self.mean_group_time * 7 + group_time) / 8;
        for (waiters, passed_count) in &mut self.chores {
            *passed_count = if waiters.is_empty() { 0 } else { *passed_count + 1 };
        }
    }

    /// The last turn has ended, and no commit group has followed it.
    pub fn begin(&mut self, now: Instant) {
        self.began = now;
        self.is_over = false;
        self.has_had_chore = false;
        self.follows_chore = false;
        self.last_group_time = Duration::ZERO;
    }

    /// Where commit groups alone take too long, other work still gets a third of the drive, unless appends are queueing.
    pub fn time(&self, has_backlog: bool) -> Duration {
        let least = self.mean_group_time / if has_backlog { 8 } else { 2 };
        APPEND_TIME.saturating_sub(2 * self.mean_group_time).max(least)
    }

    /// Whether commit groups are quick enough for short turns to keep appends near their time.
    pub fn are_groups_quick(&self) -> bool {
        // With one write each, they are slow only during a burst, which turns shorten.
        self.took_one_write || self.mean_group_time <= APPEND_TIME * 3 / 5
    }

    pub fn time_left(&self, has_backlog: bool, now: Instant) -> Duration {
        self.time(has_backlog).saturating_sub(now - self.began)
    }

    pub fn push_chore(&mut self, chore: Chore, waiter: W) {
        self.chores[chore as usize].0.push_back(waiter);
    }

    pub fn next_chore(&self) -> Option<Chore> {
        let is_waiting = |chore: Chore| !self.chores[chore as usize].0.is_empty();
        let is_ready = |chore: &Chore| {
            let (factor, turn_count) = chore.patience();
            // A seek goes only after a group that no chore has lengthened, and syncs leave room for such a group.
            let is_in_the_way = match chore {
                Chore::Creation => false,
                Chore::Seek => self.follows_chore,
                Chore::Sync => is_waiting(Chore::Seek),
            };
            let is_good_time = self.last_group_time <= self.mean_group_time.mul_f64(factor) && !is_in_the_way;
            is_waiting(*chore) && (is_good_time || self.chores[*chore as usize].1 > turn_count)
        };
        Chore::ALL.into_iter().find(is_ready).filter(|_| !self.has_had_chore && !self.is_over)
    }

    pub fn start_chore(&mut self, chore: Chore, now: Instant) -> W {
        let (waiters, passed_count) = &mut self.chores[chore as usize];
        *passed_count = 0;
        self.has_had_chore = true;
        self.is_chore_in_flight = true;
        self.last_grant = now;
        waiters.pop_front().expect("the chore is waiting")
    }

    /// A chore may find that another has done its work.
    pub fn finish_chore(&mut self, has_used_drive: bool) {
        self.is_chore_in_flight = false;
        self.has_had_chore &= has_used_drive;
    }

    pub fn start_transfer(&mut self, now: Instant) {
        self.last_grant = now;
    }

    /// Reads that the page cache answers leave the turn's time to others.
    pub fn finish_transfer(&mut self, is_run: bool, has_backlog: bool, now: Instant) {
        self.is_over |= is_run || now - self.began >= self.time(has_backlog) / 2;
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
