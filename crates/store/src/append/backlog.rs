//! The appends that are waiting for the disk, and whose turn is next. No IO.
//!
//! Whatever queues for a replica before its turn comes goes together, as a group. A large group is worth a sync of the
//! replica's own file, and is written once. A small one isn't, and shares a sync of the journal with those of other
//! replicas. The busier the disk, the longer the wait and the larger the groups grow, so the less is written twice.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use protocol::Handle;
use runtime::Instant;
use rustc_hash::FxHashMap;

use super::window::Window;
use crate::{Config, StoreError};

const MAX_BUNDLE_BYTES: usize = 4 << 20;
/// A replica syncs its own file once this much of it is durable only in the journal. Left to a checkpoint, it could
/// come to a whole segment, and every append on the disk would wait while that was written.
const MAX_JOURNALED_BYTES: usize = 1 << 20;
/// The quietest replicas may go out of turn, with one byte for every this many that go in turn.
const QUIET_PART: usize = 8;
const MAX_QUIET_CREDIT_BYTES: isize = 1 << 20;

/// Each append carries a `W`, which comes back once it has completed.
pub(super) struct Backlog<W> {
    journal_below_bytes: usize,
    queues: FxHashMap<Handle, Queue<W>>,
    /// A replica is in one of these two lines if it has appends waiting, and no group at the disk.
    for_journal: VecDeque<Handle>,
    for_own_sync: Vec<Handle>,
    window: Window,
    /// The groups in the window that aren't their replicas' first.
    later_syncs: usize,
    quiet_credit_bytes: isize,
}

struct Queue<W> {
    opened: Instant,
    /// Where the next append must start.
    end: u32,
    waiting: VecDeque<Append<W>>,
    waiting_bytes: usize,
    /// Since it last had a sync of its own.
    journaled_bytes: usize,
    /// It is in a line, or has a group at the disk.
    is_busy: bool,
    is_closed: bool,
    failure: Option<StoreError>,
}

pub(super) struct Append<W> {
    pub frames: Vec<Bytes>,
    pub queued: Instant,
    pub waiter: W,
}

/// Consecutive appends to one replica, which share a sync.
pub(super) struct Group<W> {
    pub handle: Handle,
    pub position: u32,
    pub bytes: usize,
    appends: Vec<Append<W>>,
    entered_window: Option<Instant>,
}

/// What becomes of a group's replica once the group has completed.
pub(super) struct Completed<W> {
    /// After a failure, this has the later appends' too.
    pub waiters: Vec<W>,
    /// It was closed, and nothing more will be written to it.
    pub has_ended: bool,
}

impl<W> Backlog<W> {
    pub fn new(config: &Config) -> Self {
        Self {
            journal_below_bytes: config.journal_below_bytes,
            queues: FxHashMap::default(),
            for_journal: VecDeque::new(),
            for_own_sync: Vec::new(),
            window: Window::new(config),
            later_syncs: 0,
            quiet_credit_bytes: MAX_QUIET_CREDIT_BYTES,
        }
    }

    pub fn open(&mut self, handle: Handle, now: Instant) {
        let queue = Queue {
            opened: now,
            end: 0,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            journaled_bytes: 0,
            is_busy: false,
            is_closed: false,
            failure: None,
        };
        self.queues.insert(handle, queue);
    }

    pub fn is_open(&self, handle: Handle) -> bool {
        self.queues.contains_key(&handle)
    }

    /// Takes no more appends for a replica. Returns whether that ends it at once, since none are under way.
    pub fn close(&mut self, handle: Handle) -> bool {
        let Some(queue) = self.queues.get_mut(&handle) else { return false };
        queue.is_closed = true;
        !queue.is_busy && self.queues.remove(&handle).is_some()
    }

    pub fn push(&mut self, handle: Handle, position: u32, append: Append<W>) -> Result<(), (StoreError, W)> {
        let queue = match self.queues.get_mut(&handle) {
            Some(Queue { failure: Some(failure), .. }) => return Err((failure.clone(), append.waiter)),
            Some(queue) if !queue.is_closed && queue.end == position => queue,
            _ => return Err((StoreError::NotAppendable { handle, position }, append.waiter)),
        };
        queue.end += u32::try_from(append.bytes()).expect("it fits in a chunk");
        queue.waiting_bytes += append.bytes();
        queue.waiting.push_back(append);
        if !mem::replace(&mut queue.is_busy, true) {
            self.line_up(handle);
        }
        Ok(())
    }

    fn line_up(&mut self, handle: Handle) {
        if self.queues[&handle].suits_journal(self.journal_below_bytes) {
            self.for_journal.push_back(handle);
        } else {
            self.for_own_sync.push(handle);
        }
    }

    pub fn has_work_for_journal(&self) -> bool {
        !self.for_journal.is_empty()
    }

    pub fn has_work_alone(&mut self, now: Instant) -> bool {
        self.candidates().next().is_some() && self.window.room(now).is_some()
    }

    /// Those in the line that may go next. New replicas don't wait for each other, so as to share the directory's sync.
    fn candidates(&self) -> impl Iterator<Item = (usize, &Queue<W>)> {
        let only_new = self.later_syncs >= self.window.enough_syncs();
        let line = self.for_own_sync.iter().map(|handle| &self.queues[handle]).enumerate();
        line.filter(move |(_, queue)| !only_new || queue.position() == 0)
    }

    /// The groups for the journal's next bundle. Those that have outgrown it while they waited change lines.
    pub fn next_bundle(&mut self) -> Vec<Group<W>> {
        let (mut groups, mut bytes) = (Vec::with_capacity(self.for_journal.len()), 0);
        while bytes < MAX_BUNDLE_BYTES
            && let Some(handle) = self.for_journal.pop_front()
        {
            let queue = self.queues.get_mut(&handle).expect("a replica in line is open");
            if queue.suits_journal(self.journal_below_bytes) {
                bytes += queue.waiting_bytes;
                queue.journaled_bytes += queue.waiting_bytes;
                groups.push(queue.take(handle, usize::MAX));
            } else {
                self.for_own_sync.push(handle);
            }
        }
        groups
    }

    /// Takes back a group that the journal had no room for.
    pub fn turn_away(&mut self, group: Group<W>) {
        let queue = self.queues.get_mut(&group.handle).expect("a replica stays open while it is busy");
        queue.waiting_bytes += group.bytes;
        group.appends.into_iter().rev().for_each(|append| queue.waiting.push_front(append));
        self.for_own_sync.push(group.handle);
    }

    /// The next group to sync its own file, if the disk should be given one now.
    pub fn next_alone(&mut self, now: Instant) -> Option<Group<W>> {
        let room_bytes = self.window.room(now)?;
        let (oldest, _) = self.candidates().min_by_key(|(_, queue)| queue.waiting[0].queued)?;
        let (quietest, _) = self.candidates().min_by_key(|(_, queue)| queue.bytes_per_second(now))?;
        let next = if self.quiet_credit_bytes > 0 { quietest } else { oldest };

        let handle = self.for_own_sync.swap_remove(next);
        let is_last_in_line = self.for_own_sync.is_empty();
        let room_bytes = if is_last_in_line { room_bytes.min(self.window.lone_bytes()) } else { room_bytes };
        let queue = self.queues.get_mut(&handle).expect("a replica in line is open");
        let group = Group { entered_window: Some(now), ..queue.take(handle, room_bytes) };
        queue.journaled_bytes = 0;
        self.window.enter(group.bytes);
        self.later_syncs += usize::from(group.position > 0);
        let earned =
            if next == oldest { (group.bytes / QUIET_PART) as isize } else { -(group.bytes as isize) };
        self.quiet_credit_bytes = MAX_QUIET_CREDIT_BYTES.min(self.quiet_credit_bytes + earned);
        Some(group)
    }

    /// Fails some replicas' appends that aren't at the disk. Gives their waiters, and the closed replicas that this ends.
    pub fn fail_waiting(
        &mut self,
        error: &StoreError,
        chooses: impl Fn(Handle) -> bool,
    ) -> (Vec<W>, Vec<Handle>) {
        let mut stays_in_line = |handle: &Handle| {
            let queue = self.queues.get_mut(handle).expect("a replica in line is open");
            queue.is_busy = !chooses(*handle);
            queue.is_busy
        };
        self.for_journal.retain(&mut stays_in_line);
        self.for_own_sync.retain(stays_in_line);
        let mut waiters = Vec::new();
        for (_, queue) in
            self.queues.iter_mut().filter(|(handle, it)| chooses(**handle) && !it.waiting.is_empty())
        {
            queue.failure = Some(error.clone());
            queue.end -= mem::take(&mut queue.waiting_bytes) as u32;
            waiters.extend(queue.waiting.drain(..).map(|append| append.waiter));
        }
        let ended = self.queues.extract_if(|_, queue| queue.is_closed && !queue.is_busy);
        (waiters, ended.map(|(handle, _)| handle).collect())
    }

    /// Takes a group back from the disk, and lines its replica up again if more has come.
    pub fn complete(
        &mut self,
        group: Group<W>,
        outcome: &Result<(), StoreError>,
        now: Instant,
    ) -> Completed<W> {
        let Group { handle, position, bytes, mut appends, entered_window } = group;
        if let Some(entered) = entered_window {
            self.window.leave(bytes, now);
            self.later_syncs -= usize::from(position > 0);
            if outcome.is_ok() {
                self.window.note_sync(now - entered);
            }
        }
        let queue = self.queues.get_mut(&handle).expect("a replica stays open while it is busy");
        if let Err(error) = outcome {
            // A later sync could succeed, and leave a hole where this group was (S6).
            runtime::cover("an append failed at the disk");
            queue.failure = Some(error.clone());
            appends.extend(queue.waiting.drain(..));
        }
        queue.is_busy = !queue.waiting.is_empty();
        let has_ended = queue.is_closed && !queue.is_busy;
        if queue.is_busy {
            self.line_up(handle);
        } else if has_ended {
            self.queues.remove(&handle);
        }
        Completed { waiters: appends.into_iter().map(|append| append.waiter).collect(), has_ended }
    }
}

impl<W> Queue<W> {
    fn position(&self) -> u32 {
        self.end - self.waiting_bytes as u32
    }

    /// Whether the waiting appends should go through the journal. A replica's first group never does, since a replay
    /// creates no file.
    fn suits_journal(&self, below_bytes: usize) -> bool {
        self.position() > 0 && self.waiting_bytes < below_bytes && self.journaled_bytes < MAX_JOURNALED_BYTES
    }

    fn bytes_per_second(&self, now: Instant) -> u64 {
        (f64::from(self.end) / (now - self.opened + Duration::from_secs(1)).as_secs_f64()) as u64
    }

    /// The first append, and as many more as keep the group within `room_bytes`.
    fn take(&mut self, handle: Handle, room_bytes: usize) -> Group<W> {
        let (position, mut bytes, mut appends) = (self.position(), 0, Vec::with_capacity(self.waiting.len()));
        while let Some(append) =
            self.waiting.pop_front_if(|next| bytes == 0 || bytes + next.bytes() <= room_bytes)
        {
            bytes += append.bytes();
            appends.push(append);
        }
        self.waiting_bytes -= bytes;
        Group { handle, position, bytes, appends, entered_window: None }
    }
}

impl<W> Append<W> {
    fn bytes(&self) -> usize {
        self.frames.iter().map(Bytes::len).sum()
    }
}

impl<W> Group<W> {
    pub fn end(&self) -> u32 {
        self.position + self.bytes as u32
    }

    pub fn first_queued(&self) -> Instant {
        self.appends[0].queued
    }

    pub fn take_frames(&mut self) -> Vec<Bytes> {
        let mut pieces = self.appends.iter_mut().map(|append| mem::take(&mut append.frames));
        let mut frames = pieces.next().unwrap_or_default();
        frames.extend(pieces.flatten());
        frames
    }
}
