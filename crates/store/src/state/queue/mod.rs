//! The disk's queue: how much of what goes to the drive next.
//!
//! A drive serves its requests about in order, so an append waits for whatever is already in flight. The queue keeps
//! that short, by learning how many bytes the drive gets through in a target time, much as TCP Vegas does for a link.
//! One such limit is on commit groups, and another on a window that everything else shares. A flood of appends makes
//! the window's requests late, and so squeezes it down to its floor. Within the window, each [`Class`] has a share.
//!
//! On a drive with slow syncs, commit groups and all other work [take turns](turns) instead. A group that was queued
//! behind other work would have had its appends chosen too early, and its time would shrink the next group for no reason.

mod class;
mod estimates;
mod groups;
mod turns;

use std::collections::VecDeque;
use std::time::Duration;

use runtime::Instant;

pub use self::class::Class;
use self::estimates::{Rate, SyncTime};
use self::groups::GROUP_TIME_MIN;
pub use self::turns::Chore;
use self::turns::Turns;

/// No healthy drive takes this long to sync. One that does is spared the syncs that only make a healthy one faster.
const SLOW_SYNC_TIME: Duration = Duration::from_millis(200);

/// How long a request in the window should take, with the commit group that it waits for.
const WINDOW_TIME: Duration = Duration::from_millis(19);
/// The same while there are no appends to delay. A spinning disk needs long reads.
const IDLE_WINDOW_TIME: Duration = Duration::from_millis(100);
/// A request waits for a CPU about this many times as long as it did to begin. Shorter requests would only add to those waits,
/// so while there are no appends to delay, they don't count as the drive's time.
const CPU_WAITS_PER_TURN: u32 = 4;
/// For how long after the last commit group appends count as arriving, or as queueing, and likewise for repair.
const MEMORY: Duration = Duration::from_secs(1);
/// A scrub or a drain that gives way pauses for this many times as long as its read took, within a limit.
const SCRUB_PAUSE_FACTOR: u32 = 30;
const DRAIN_PAUSE_FACTOR: u32 = 2;
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// After a turn of this length beside appends, coding pauses for as long again.
const CONVERSION_TURN_TIME: Duration = Duration::from_millis(5);
/// A longer pause could make a fetch time out.
const CONVERSION_PAUSE_MAX: Duration = Duration::from_millis(500);

/// A request moves a limit half-way towards what that request alone suggests, or beside appends an eighth of the way. There
/// its time depends on whether it met a commit group, and each swing of the window's limit is an append that waits longer.
const HALVINGS: u32 = 1;
const WINDOW_HALVINGS_BESIDE_APPENDS: u32 = 3;

/// The limit on the window, as a multiple of its floor. It is low, since reads that the page cache answers make a drive seem
/// faster than it is.
const WINDOW_FACTOR_MAX: usize = 5;
/// The same for a turn, whose time is known better.
const TURN_FACTOR_MAX: usize = 8;
/// Nobody waits for a routine copy, so beside appends it gets a turn only while the window has less than this in flight.
const REPAIR_WINDOW_FACTOR_MAX: usize = 2;
const IDLE_WINDOW_FACTOR_MAX: usize = 32;
/// How long the runs that are written together take. Each costs a spinning disk a seek, so shorter turns would fall behind.
const RUN_TURN_TIME: Duration = Duration::from_millis(40);
const RUN_FACTOR_MAX: usize = 16;
/// Each further run in a turn counts for this fraction of it besides its bytes, to allow for its seek.
const RUN_SEEK_DIVISOR: usize = 5;
/// In a flood, appends wait for many turns in any case, so turns that are this many times as long serve them sooner.
const FLOOD_TURN_FACTOR: u32 = 3;
/// Reading this many of the shortest transfers takes about as long as a seek.
pub const SEEK_TRANSFERS: usize = 4;
/// A drive whose syncs take this long is taken to serve one request at a time.
const SERIAL_SYNC_TIME: Duration = Duration::from_millis(4);
/// One whose syncs are quicker than this has time for copies beside any appends.
const SLOW_WRITE_TIME: Duration = Duration::from_millis(1);

/// Leave to put this many bytes on the drive.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub bytes: usize,
    /// What its limit covers, itself included: the window's requests, or else the commit groups in flight.
    in_flight_bytes: usize,
    /// The limit held it back. Only then does its time say anything about the limit.
    is_limited: bool,
    /// It is a commit group that is kept short, to time a sync.
    is_probe: bool,
    /// How many durable writes a commit group takes, one after another.
    pub write_count: u32,
    is_run: bool,
    is_chore: bool,
    pub at: Instant,
}

impl Grant {
    fn new(bytes: usize, in_flight_bytes: usize, is_limited: bool, at: Instant) -> Self {
        Self {
            bytes,
            in_flight_bytes,
            is_limited,
            is_probe: false,
            write_count: 1,
            is_run: false,
            is_chore: false,
            at,
        }
    }
}

pub struct Queue<W> {
    floor_bytes: usize,
    /// Commit groups go to the same drive as everything else.
    has_own_log: bool,
    /// Nothing may start, so that a read can be timed.
    pub is_paused: bool,
    /// The bytes of each commit group in flight.
    groups: VecDeque<usize>,
    /// When the drive began on the first of those.
    group_began: Instant,
    group_rate: Rate,
    sync_time: SyncTime,
    /// The same for each one of a commit group's writes.
    write_time: SyncTime,
    last_group: Option<Instant>,
    last_limited_group: Option<Instant>,
    /// While a drain is forced, the bytes that may still be appended before more must be drained.
    allowance: Option<i64>,

    /// The runs have nearly filled their memory, so their turns are longer.
    pub are_runs_overflowing: bool,
    /// The log is on its way to its limit, so the drain of its segments doesn't give way to runs.
    pub is_log_filling: bool,
    /// Nor does it while a segment is due to be erased.
    pub is_erasure_due: bool,
    last_run: Option<Instant>,
    runs_in_flight: usize,
    run_bytes_in_flight: usize,
    turns: Turns<W>,

    window_rate: Rate,
    window_bytes_in_flight: usize,
    /// When the window last ceased to be empty, and all that it has been given since.
    window_filled_at: Instant,
    window_given_bytes: usize,
    /// The time of a sync that waited for nothing in the window, and when the window was last in use.
    bare_sync_time: SyncTime,
    last_turn: Instant,
    last_repair: Option<Instant>,
    has_copied_since_group: bool,
    last_scan: Option<Instant>,
    /// When a turn was last given to work that somebody waits for.
    last_awaited: Option<Instant>,
    conversion_resumes_at: Instant,
    /// For each class, its waiters with the bytes that each wants.
    waiting: [VecDeque<(W, usize)>; Class::ALL.len()],
    /// The cost of what each class has had. The class that has had least goes next.
    served: [u64; Class::ALL.len()],
    virtual_time: u64,
}

impl<W> Queue<W> {
    pub fn new(floor_bytes: usize, has_own_log: bool) -> Self {
        let first_guess = 4.0 * floor_bytes as f64 / GROUP_TIME_MIN.as_secs_f64();
        Self {
            floor_bytes,
            has_own_log,
            is_paused: false,
            groups: VecDeque::new(),
            group_began: Instant::BOOT,
            group_rate: Rate(first_guess),
            sync_time: SyncTime::default(),
            write_time: SyncTime::default(),
            last_group: None,
            last_limited_group: None,
            allowance: None,
            are_runs_overflowing: false,
            is_log_filling: false,
            is_erasure_due: false,
            last_run: None,
            runs_in_flight: 0,
            run_bytes_in_flight: 0,
            turns: Turns::new(SEEK_TRANSFERS * floor_bytes),
            window_rate: Rate(first_guess / 2.0),
            window_bytes_in_flight: 0,
            window_filled_at: Instant::BOOT,
            window_given_bytes: 0,
            bare_sync_time: SyncTime::default(),
            last_turn: Instant::BOOT,
            last_repair: None,
            has_copied_since_group: false,
            last_scan: None,
            last_awaited: None,
            conversion_resumes_at: Instant::BOOT,
            waiting: Default::default(),
            served: Default::default(),
            virtual_time: 0,
        }
    }

    pub fn has_slow_syncs(&self) -> bool {
        self.sync_time.estimate() >= SLOW_SYNC_TIME
    }

    /// Whether the drive is taken up by commit groups and runs in turn.
    fn is_alternating(&self, now: Instant) -> bool {
        self.is_in_turns(now) && self.last_run.is_some_and(|last| now - last < MEMORY)
    }

    /// Whether a routine drain of segments is to go slowly. Any run that it crowded out would only add to its own work.
    pub fn does_drain_give_way(&self, now: Instant) -> bool {
        self.is_alternating(now) && !self.is_log_filling && !self.is_erasure_due
    }

    fn turn_factor(&self, now: Instant) -> u32 {
        if self.is_alternating(now) && self.has_backlog(now) { FLOOD_TURN_FACTOR } else { 1 }
    }

    /// Whether commit groups and other work keep out of each other's way.
    pub fn takes_turns(&self) -> bool {
        self.has_own_log && self.write_time.estimate() >= SERIAL_SYNC_TIME && !self.has_slow_syncs()
    }

    fn is_in_turns(&self, now: Instant) -> bool {
        self.takes_turns() && self.is_taking_appends(now)
    }

    /// Whether a turn has work on the drive that a commit group should wait for.
    fn is_turn_in_flight(&self, now: Instant) -> bool {
        let has_others = self.turns.is_chore_in_flight || self.window_bytes_in_flight > 0;
        self.runs_in_flight > 0 || has_others && self.is_taking_appends(now) && !self.turns.is_overdue(now)
    }

    /// When a commit group that waits for a turn may go in any case. Each time is given once.
    pub fn poll_timer(&mut self, now: Instant) -> Option<Instant> {
        (self.takes_turns() && self.is_turn_in_flight(now)).then(|| self.turns.poll_timer(now))?
    }

    pub fn is_quiet(&self) -> bool {
        self.groups.is_empty() && self.window_bytes_in_flight == 0 && !self.turns.is_chore_in_flight
    }

    pub fn is_taking_appends(&self, now: Instant) -> bool {
        self.last_group.is_some_and(|last| now - last < MEMORY)
    }

    pub fn has_awaited_work(&self, now: Instant) -> bool {
        self.last_awaited.is_some_and(|last| now - last < MEMORY)
    }

    /// Whether other requests would delay appends.
    fn shares_drive_with_appends(&self, now: Instant) -> bool {
        self.has_own_log && self.is_taking_appends(now)
    }

    fn is_repairing(&self, now: Instant) -> bool {
        self.last_repair.is_some_and(|last| now - last < MEMORY)
    }

    /// Whether appends keep a slow drive busy, though its syncs are too quick for turns. Each write of a commit group would wait
    /// behind a copy's, and the next group would grow by what came meanwhile. So copies get one short transfer for each group.
    fn rations_copies(&self, now: Instant) -> bool {
        self.shares_drive_with_appends(now)
            && (SLOW_WRITE_TIME..SERIAL_SYNC_TIME).contains(&self.write_time.estimate())
            && self.turns.mean_group_time >= GROUP_TIME_MIN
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
    ///
    /// Both a scrub and the drain give way to repair. A copy asks for its next turn only once the last has ended, so
    /// whatever the shares, they would otherwise get every other turn.
    pub fn pause_after(&self, class: Class, turn_time: Duration, now: Instant) -> Duration {
        let is_repairing = self.is_repairing(now);
        let factor = match class {
            Class::Scrub if is_repairing || self.is_taking_appends(now) => SCRUB_PAUSE_FACTOR,
            Class::Drain if self.does_drain_give_way(now) => SCRUB_PAUSE_FACTOR,
            Class::Drain if is_repairing => DRAIN_PAUSE_FACTOR,
            _ => 0,
        };
        (factor * turn_time).min(PAUSE_MAX)
    }

    /// How long coding should pause after a turn that took `turn_time`. Beside appends, the pause grows with the square of that
    /// time. It costs little on a drive with time to spare, and on a busy one it gives appends more than the window can, whose
    /// floor is as large as a commit group's. A turn's time also shows the load of others that share the drive.
    ///
    /// Each pause begins where the last one ends, so that several jobs get no more of the drive than one does.
    pub fn pause_conversion(&mut self, turn_time: Duration, now: Instant) -> Duration {
        if !self.shares_drive_with_appends(now) {
            return Duration::ZERO;
        }
        let factor = turn_time.div_duration_f64(CONVERSION_TURN_TIME);
        let resumes_at = self.conversion_resumes_at.max(now) + turn_time.mul_f64(factor);
        self.conversion_resumes_at = resumes_at.min(now + CONVERSION_PAUSE_MAX);
        self.conversion_resumes_at - now
    }

    pub fn push(&mut self, class: Class, wanted_bytes: usize, waiter: W) {
        if self.waiting[class as usize].is_empty() {
            // A class earns nothing by having been idle.
            self.served[class as usize] = self.served[class as usize].max(self.virtual_time);
        }
        // Each request takes a thread, so even the shortest counts for something.
        self.waiting[class as usize].push_back((waiter, wanted_bytes.max(self.floor_bytes / 4).max(1)));
    }

    /// While appends are queueing, chores gain more by sharing their syncs.
    pub fn has_chores_take_turns(&self, now: Instant) -> bool {
        self.is_in_turns(now) && !self.has_backlog(now)
    }

    /// Returns whether the chore has to wait for a turn.
    pub fn push_chore(&mut self, chore: Chore, waiter: W, now: Instant) -> bool {
        let must_wait = self.has_chores_take_turns(now);
        if must_wait {
            self.turns.push_chore(chore, waiter);
        }
        must_wait
    }

    fn is_chore_next(&self, now: Instant) -> bool {
        let is_drive_free =
            || self.groups.is_empty() && !self.is_turn_in_flight(now) && !self.turns.is_chore_in_flight;
        self.turns.is_chore_due() && (!self.takes_turns() || is_drive_free())
    }

    /// Where syncs are slow, a request is late whatever its size, and appends lose little more by waiting for it.
    fn window_time(&self, now: Instant) -> Duration {
        if self.is_in_turns(now) {
            return self.turns.time(self.has_backlog(now));
        }
        let usual = if self.shares_drive_with_appends(now) { WINDOW_TIME } else { IDLE_WINDOW_TIME };
        usual.max(3 * self.bare_sync_time.estimate())
    }

    /// How much of the first waiting run may be written now, if any may.
    fn run_limit(&self, now: Instant) -> Option<usize> {
        let (_, wanted_bytes) = self.waiting[Class::Run as usize].front()?;
        if self.takes_turns() && (self.turns.is_over || !self.groups.is_empty()) {
            return None;
        }
        let is_pressed = self.are_runs_overflowing || self.is_log_filling || self.has_backlog(now);
        let time = if self.is_in_turns(now) && !is_pressed { self.window_time(now) } else { RUN_TURN_TIME };
        let turn_bytes =
            self.group_rate.bytes_in(time).clamp(self.floor_bytes, RUN_FACTOR_MAX * self.floor_bytes);
        let turn_bytes = turn_bytes * self.turn_factor(now) as usize;
        let turn_bytes = if self.are_runs_overflowing { turn_bytes * 3 / 2 } else { turn_bytes };
        let taken_bytes = self.run_bytes_in_flight + self.runs_in_flight * turn_bytes / RUN_SEEK_DIVISOR;
        Some(turn_bytes.saturating_sub(taken_bytes))
            .filter(|left| *left >= (turn_bytes / 2).min(*wanted_bytes))
    }

    /// The class whose first waiter may begin now, how much it may transfer, and the size of the window.
    fn next_transfer(&self, now: Instant) -> Option<(Class, usize, usize)> {
        let is_in_turns = self.is_in_turns(now);
        let is_chore_running = self.turns.is_chore_in_flight && !self.turns.is_overdue(now);
        if is_in_turns && (self.turns.is_over || is_chore_running || !self.groups.is_empty()) {
            return None;
        }
        let run_limit = self.run_limit(now);
        let do_copies_wait =
            self.has_copied_since_group && !self.groups.is_empty() && self.rations_copies(now);
        let waiting_classes = Class::ALL.into_iter().filter(|class| match run_limit {
            Some(_) => *class == Class::Run,
            None if *class == Class::Repair && do_copies_wait => false,
            None => *class != Class::Run && !self.waiting[*class as usize].is_empty(),
        });
        let class = waiting_classes.min_by_key(|class| self.served[*class as usize])?;
        let factor_max = match class {
            _ if !self.shares_drive_with_appends(now) => IDLE_WINDOW_FACTOR_MAX,
            _ if is_in_turns && class != Class::Conversion => TURN_FACTOR_MAX,
            Class::Repair if self.rations_copies(now) => 1,
            Class::Repair | Class::Conversion => REPAIR_WINDOW_FACTOR_MAX,
            _ => WINDOW_FACTOR_MAX,
        };
        let time = if is_in_turns {
            self.turns.time_left(self.has_backlog(now), now)
        } else {
            self.window_time(now)
        };
        let window_bytes =
            self.window_rate.bytes_in(time).clamp(self.floor_bytes, factor_max * self.floor_bytes);

        let wanted_bytes = self.waiting[class as usize].front()?.1;
        let bytes =
            wanted_bytes.min(run_limit.unwrap_or(
                window_bytes.saturating_sub(self.window_bytes_in_flight - self.run_bytes_in_flight),
            ));
        if class != Class::Run && bytes < wanted_bytes.min(self.floor_bytes.max(window_bytes / 3)) {
            return None;
        }
        Some((class, bytes, window_bytes))
    }

    /// The next waiter that has its turn, and how much it may transfer.
    pub fn poll_turn(&mut self, now: Instant) -> Option<(W, Grant)> {
        if self.is_paused {
            return None;
        }
        let has_next = || self.is_chore_next(now) || self.next_transfer(now).is_some();
        if self.groups.is_empty() && !self.is_turn_in_flight(now) && (self.turns.is_spent(now) || !has_next())
        {
            self.turns.begin(now);
        }
        if self.is_chore_next(now) {
            let waiter = self.turns.start_chore(now);
            return Some((waiter, Grant { is_chore: true, ..Grant::new(0, 0, false, now) }));
        }
        let (class, bytes, window_bytes) = self.next_transfer(now)?;
        let (waiter, _) = self.waiting[class as usize].pop_front()?;
        self.turns.start_transfer(now);
        if matches!(class, Class::Rescue | Class::Repair | Class::Conversion) {
            self.last_repair = Some(now);
        }
        if class == Class::Scan {
            self.last_scan = Some(now);
        }
        self.has_copied_since_group |= class == Class::Repair;
        self.turns.is_copying = self.is_repairing(now);
        self.turns.is_contested =
            self.last_repair.min(self.last_scan).is_some_and(|last| now - last < MEMORY);
        if matches!(class, Class::Rescue | Class::Tail | Class::Seal | Class::Scan | Class::Repair) {
            self.last_awaited = Some(now);
        }
        if self.window_bytes_in_flight == 0 {
            self.window_filled_at = now;
            self.window_given_bytes = 0;
        }
        self.window_bytes_in_flight += bytes;
        self.window_given_bytes += bytes;
        if class == Class::Run {
            self.last_run = Some(now);
            self.runs_in_flight += 1;
            self.run_bytes_in_flight += bytes;
        }
        self.virtual_time = self.served[class as usize];
        let is_rescue_waiting = !self.waiting[Class::Rescue as usize].is_empty();
        self.served[class as usize] += bytes as u64 * class.cost_per_byte(is_rescue_waiting);
        let in_flight_bytes = self.window_bytes_in_flight;
        let (is_run, is_limited) =
            (class == Class::Run, class != Class::Run && 2 * in_flight_bytes > window_bytes);
        Some((waiter, Grant { is_run, ..Grant::new(bytes, in_flight_bytes, is_limited, now) }))
    }

    /// `began` is when the turn's transfer reached a disk thread, if it was made at all.
    pub fn finish_turn(&mut self, grant: Grant, began: Option<Instant>, now: Instant) {
        if grant.is_chore {
            self.turns.finish_chore(now - grant.at >= SERIAL_SYNC_TIME / 2, now);
            return;
        }
        self.turns.finish_transfer(grant.is_run, self.has_backlog(now), now);
        self.window_bytes_in_flight -= grant.bytes;
        if grant.is_run {
            self.runs_in_flight -= 1;
            self.run_bytes_in_flight -= grant.bytes;
        }
        self.last_turn = now;
        if self.is_in_turns(now) {
            // A turn is timed as a whole. A short request that overtook a long one would make the drive seem faster than it is.
            let (time, target) = (now - self.window_filled_at, self.window_time(now));
            let is_limited = time > target || 2 * self.window_given_bytes > self.window_rate.bytes_in(target);
            if self.window_bytes_in_flight == 0 && began.is_some() && !grant.is_run && is_limited {
                self.window_rate.record(
                    self.window_given_bytes,
                    time,
                    target,
                    WINDOW_HALVINGS_BESIDE_APPENDS,
                );
            }
            return;
        }
        let Some(began) = began.filter(|_| grant.is_limited) else { return };
        let (time, halvings) = match self.shares_drive_with_appends(now) {
            true => (now - grant.at, WINDOW_HALVINGS_BESIDE_APPENDS),
            false => ((now - grant.at).saturating_sub(CPU_WAITS_PER_TURN * (began - grant.at)), HALVINGS),
        };
        self.window_rate.record(grant.in_flight_bytes, time, self.window_time(now), halvings);
    }
}
