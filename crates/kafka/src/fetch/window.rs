//! A run of one partition's batches in memory, and the consumers that take them. [`filling`](super::filling) reads it.
//!
//! A window that keeps up with its file *follows* it. All the consumers at the file's end share one such window, so a record is read
//! and held once. A window that is behind has a *turn*, which pays for what its reader fetches ahead.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use protocol::{FileId, RecordNumber};
use rpc::{Account, Reservation};
use runtime::{Instant, Task};
use tokio::sync::Notify;

use super::batch::Batch;
use super::filling::{Backlog, Source, fill};

/// A window stops reading once it is this far ahead of its foremost consumer.
pub const READY_BYTES_MAX: usize = 2 << 20;
/// It keeps this much for the others, and any that is further back must read for itself.
const KEPT_BYTES_MAX: usize = 2 << 20;
/// A fetch that is waiting takes a new batch within this time, so it isn't shed sooner.
pub const BATCH_LIFE_MIN: Duration = Duration::from_millis(100);
/// How long a turn lasts if its connection has other partitions to read.
const TURN: Duration = Duration::from_millis(500);
/// A reader that gives nothing for this long may be waiting for a seal, and doesn't keep its turn from others.
const READ_TIME_MAX: Duration = Duration::from_secs(5);

pub struct Window {
    pub source: Arc<Source>,
    id: u64,
    state: Mutex<State>,
    /// Wakes its task.
    pub taken: Notify,
}

struct State {
    /// They have every record from `start` up to `read_to`.
    batches: VecDeque<Held>,
    start: RecordNumber,
    read_to: RecordNumber,
    /// The end of the last batch that it has had, and the bytes of them all.
    live_end: RecordNumber,
    total_bytes: usize,
    /// The file is known to reach this far.
    end: RecordNumber,
    /// By the number that each wants next.
    seats: BTreeMap<(RecordNumber, u64), Arc<Signals>>,
    phase: Phase,
    turn: Option<Turn>,
    task: Option<Task>,
}

struct Held {
    batch: Batch,
    bytes_before: usize,
    made: Instant,
}

struct Turn {
    _memory: Reservation,
    began: Instant,
    last_read: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Queued,
    Reading,
    /// It has given up its reader. Once a consumer has had its batches, that needs another window.
    Ended,
    Failed(ResponseError),
}

/// How a window wakes a consumer.
pub struct Signals {
    /// Wakes the connection's fetch.
    pub changed: Arc<Notify>,
    /// The window no longer shows where the file ends.
    pub fell_behind: Notify,
}

/// What a window has for one consumer.
#[derive(Clone, Copy)]
pub struct View {
    pub ready_bytes: usize,
    pub read_to: RecordNumber,
    pub live_end: RecordNumber,
    pub end: RecordNumber,
    pub phase: Phase,
    /// It has a turn, or is waiting for one.
    pub is_behind: bool,
}

impl State {
    fn index_of(&self, number: RecordNumber) -> usize {
        self.batches.partition_point(|it| it.batch.end <= number)
    }

    fn bytes_from(&self, index: usize) -> usize {
        self.batches.get(index).map_or(0, |it| self.total_bytes - it.bytes_before)
    }

    /// The index of the first batch that nobody has had.
    fn first_untaken(&self) -> usize {
        self.seats.last_key_value().map_or(0, |((number, _), _)| self.index_of(*number))
    }

    fn is_full(&self) -> bool {
        self.bytes_from(self.first_untaken()) >= READY_BYTES_MAX
    }

    fn follows(&self) -> bool {
        self.phase == Phase::Reading && self.turn.is_none()
    }

    fn drop_first(&mut self) {
        self.start = self.batches.pop_front().map_or(self.start, |it| it.batch.end);
    }

    fn drop_taken(&mut self) {
        let hindmost = self.seats.range((self.start, 0)..).next().map_or(self.start, |((it, _), _)| *it);
        let ready_bytes = self.bytes_from(self.first_untaken());
        while self.batches.front().is_some_and(|it| it.batch.end <= hindmost)
            || self.bytes_from(0) - ready_bytes > KEPT_BYTES_MAX
        {
            self.drop_first();
        }
    }

    fn wake(&self) {
        self.seats.values().for_each(|it| it.changed.notify_one());
    }

    fn finish(&mut self, phase: Phase) {
        if matches!(self.phase, Phase::Queued | Phase::Reading) {
            self.phase = phase;
            self.turn = None;
            self.wake();
        }
    }

    fn stop(&mut self) {
        self.finish(Phase::Ended);
        self.task = None;
    }
}

impl Window {
    /// For a `backlog`, it waits for a turn before it reads.
    pub fn open(
        source: Arc<Source>,
        from: RecordNumber,
        end: RecordNumber,
        signals: &Arc<Signals>,
        backlog: Option<Backlog>,
    ) -> Seat {
        let state = Mutex::new(State {
            batches: VecDeque::new(),
            start: from,
            read_to: from,
            live_end: RecordNumber(0),
            total_bytes: 0,
            end,
            seats: BTreeMap::new(),
            phase: if backlog.is_some() { Phase::Queued } else { Phase::Reading },
            turn: None,
            task: None,
        });
        let window = Arc::new(Self { source, id: runtime::random(), state, taken: Notify::new() });
        window.source.memory.add(&window);
        let mut state = window.state.lock();
        state.task = Some(Task::spawn(fill(window.clone(), from, backlog)));
        Seat::new(window.clone(), &mut state, from, signals)
    }

    pub fn key(&self) -> (FileId, u64) {
        (self.source.partition.opened.file, self.id)
    }

    pub fn account(&self) -> Account {
        self.source.account
    }

    pub fn is_full(&self) -> bool {
        self.state.lock().is_full()
    }

    pub fn read_to(&self) -> RecordNumber {
        self.state.lock().read_to
    }

    pub fn has_turn(&self) -> bool {
        self.state.lock().turn.is_some()
    }

    /// Whether it has had `bytes`, or all that the file is known to have.
    pub fn has_read(&self, bytes: usize) -> bool {
        let state = self.state.lock();
        state.total_bytes >= bytes || state.end <= state.read_to
    }

    pub fn begin_turn(&self, memory: Reservation) {
        let mut state = self.state.lock();
        if state.phase == Phase::Queued {
            state.phase = Phase::Reading;
            state.turn = Some(Turn { _memory: memory, began: runtime::now(), last_read: None });
        }
    }

    /// Takes a turn if the consumers have fallen behind, and gives it up once it has caught up. Returns whether it is full.
    pub fn adjust_turn(&self) -> bool {
        let mut state = self.state.lock();
        let is_full = state.is_full();
        if is_full && state.follows() {
            let memory = self.source.memory.overdraw(self.account(), self.source.turn_bytes());
            state.turn =
                Some(Turn { _memory: memory, began: runtime::now(), last_read: Some(runtime::now()) });
        }
        if is_full {
            state.seats.values().for_each(|it| it.fell_behind.notify_one());
        } else if state.end <= state.read_to && state.turn.take().is_some() {
            state.wake();
        }
        is_full
    }

    pub fn push(&self, batches: Vec<Batch>, read_to: RecordNumber) {
        let (mut state, now) = (self.state.lock(), runtime::now());
        // Its task may not have noticed yet that it was stopped.
        if state.phase != Phase::Reading {
            return;
        }
        for batch in batches {
            let bytes_before = state.total_bytes;
            state.total_bytes += batch.bytes();
            state.live_end = batch.end;
            state.batches.push_back(Held { batch, bytes_before, made: now });
        }
        state.read_to = read_to;
        state.end = state.end.max(read_to);
        state.turn.iter_mut().for_each(|turn| turn.last_read = Some(now));
        state.wake();
    }

    /// Its task has ended, after seeing that the file reaches `end`.
    pub fn finish(&self, phase: Phase, end: RecordNumber) {
        let mut state = self.state.lock();
        state.end = state.end.max(end);
        state.finish(phase);
    }

    /// Gives up its reader if it has had a whole turn, and returns whether it did.
    pub fn yield_turn(&self) -> bool {
        let mut state = self.state.lock();
        let length = |turn: &Turn| if turn.last_read.is_some() { TURN } else { READ_TIME_MAX };
        let is_over = state.turn.as_ref().is_some_and(|turn| turn.began.elapsed() >= length(turn));
        if is_over {
            state.stop();
        }
        is_over
    }

    /// From when it may be [shed](Self::shed). `None` if it holds no memory.
    pub fn needless_from(&self) -> Option<Instant> {
        let state = self.state.lock();
        let idle = || state.turn.as_ref().map(|turn| turn.last_read.unwrap_or(turn.began) + READ_TIME_MAX);
        state.batches.front().map(|it| it.made + BATCH_LIFE_MIN).or_else(idle)
    }

    /// Drops what it has kept too long for its slower consumers. If even the foremost is slow, it drops everything.
    pub fn shed(&self, now: Instant) {
        let mut state = self.state.lock();
        let old = state.batches.partition_point(|it| it.made + BATCH_LIFE_MIN <= now);
        // Its batches may have been taken since it was chosen.
        let is_idle = |turn: &Turn| turn.last_read.unwrap_or(turn.began) + READ_TIME_MAX <= now;
        let is_unwanted = state.first_untaken() < old
            || state.batches.is_empty() && state.turn.as_ref().is_some_and(is_idle);
        for _ in 0..if is_unwanted { state.batches.len() } else { old } {
            state.drop_first();
        }
        if is_unwanted {
            state.stop();
        }
        state.wake();
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        self.source.memory.remove(self);
    }
}

/// One consumer's place in a window. The window ends with its last.
pub struct Seat {
    pub window: Arc<Window>,
    key: (RecordNumber, u64),
}

impl Seat {
    fn new(window: Arc<Window>, state: &mut State, next: RecordNumber, signals: &Arc<Signals>) -> Self {
        let key = (next, runtime::random());
        state.seats.insert(key, signals.clone());
        Self { window, key }
    }

    /// Tells the window that the file reaches `end`. `None` if it has dropped batches that this consumer hasn't had.
    pub fn view(&self, end: RecordNumber) -> Option<View> {
        let mut state = self.window.state.lock();
        state.end = state.end.max(end);
        (state.start <= self.key.0).then(|| View {
            ready_bytes: state.bytes_from(state.index_of(self.key.0)),
            read_to: state.read_to,
            live_end: state.live_end,
            end: state.end,
            phase: state.phase,
            is_behind: state.phase == Phase::Queued || state.turn.is_some(),
        })
    }

    /// Takes as many whole batches as fit in `room`, or with `at_least_one` the first whatever its size.
    pub fn take(&mut self, mut room: usize, at_least_one: bool) -> Vec<Batch> {
        let mut state = self.window.state.lock();
        let mut batches = Vec::new();
        if self.key.0 < state.start {
            return batches;
        }
        for Held { batch, .. } in state.batches.range(state.index_of(self.key.0)..) {
            if batch.bytes() > room && !(at_least_one && batches.is_empty()) {
                break;
            }
            room = room.saturating_sub(batch.bytes());
            batches.push(batch.clone());
        }
        if let Some(last) = batches.last() {
            let signals = state.seats.remove(&self.key).expect("it has a seat");
            self.key.0 = last.end;
            state.seats.insert(self.key, signals);
            state.drop_taken();
            if state.turn.is_some() {
                self.window.taken.notify_one();
            }
        }
        batches
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.seats.remove(&self.key);
        state.drop_taken();
        if state.seats.is_empty() {
            state.stop();
        }
    }
}

/// The window that a partition's caught-up consumers share.
#[derive(Default)]
pub struct Tail(Mutex<Weak<Window>>);

impl Tail {
    /// A seat in the shared window, if that has the records from `next` on and isn't the caller's `own`. If none follows the file,
    /// the caller's own becomes the shared one.
    pub fn join(
        &self,
        own: Option<&Arc<Window>>,
        next: RecordNumber,
        signals: &Arc<Signals>,
    ) -> Option<Seat> {
        let mut shared = self.0.lock();
        if own.is_some_and(|own| Arc::as_ptr(own) == shared.as_ptr()) {
            return None;
        }
        if let Some(window) = shared.upgrade() {
            let mut state = window.state.lock();
            if state.follows() {
                let has_next = (state.start..=state.read_to).contains(&next);
                return has_next.then(|| Seat::new(window.clone(), &mut state, next, signals));
            }
        }
        if let Some(own) = own.filter(|own| own.state.lock().follows()) {
            *shared = Arc::downgrade(own);
        }
        None
    }
}
