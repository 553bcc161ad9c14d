//! One connection's place in one partition, which lasts between fetches. It takes its batches from one [`Window`] after another.

use std::sync::Arc;

use client::Client;
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use protocol::RecordNumber;
use rpc::Account;
use runtime::{Instant, Task};
use tokio::sync::Notify;

use super::READ_WAIT;
use super::batch::{Batch, Recipient};
use super::ends::{Ends, Tracker};
use super::filling::{Backlog, Source};
use super::losses::Warning;
use super::window::{Phase, READY_BYTES_MAX, Seat, Signals, Tail, View, Window};
use crate::Context;
use crate::topics::{Binding, Partition};

/// A consumer that has more than this ready is behind.
const CAUGHT_UP_BYTES_MAX: usize = 64 << 10;

pub struct Feed {
    tracker: Arc<Tracker>,
    tail: Arc<Tail>,
    seat: Option<Seat>,
    /// The number that the next fetch is expected to ask for.
    pub position: RecordNumber,
    /// No record lies between `position` and this.
    next: RecordNumber,
    /// Another token's window has failed here, and only this token's own can say what that means.
    reads_alone: bool,
    opened: Instant,
    /// When it last got a window of its own for a backlog.
    pub last_turn: Instant,
    _tracking: Task,
}

/// What a feed has for the next fetch.
#[derive(Clone, Copy, Default)]
pub struct Status {
    pub ready_bytes: usize,
    /// It will read no more until a fetch has been answered.
    pub is_blocked: bool,
    /// It has nothing only because there is nothing.
    pub is_at_end: bool,
    /// It is new, and can give nothing until it has found the end.
    pub is_opening: bool,
    /// It has a backlog, and reads none of that until it is [given a turn](Feed::begin_turn).
    pub needs_turn: bool,
    pub has_turn: bool,
    /// What its turn has reserved.
    pub turn_bytes: usize,
    /// Its window has given up its reader, and still has batches for it.
    pub has_ended: bool,
    /// A consumer that took all that has been read would seem to be at the end, though nobody has confirmed that.
    may_give_false_end: bool,
    /// It comes once the batches have been taken.
    failure: Option<ResponseError>,
}

#[derive(Default)]
pub struct Taken {
    pub batches: Vec<Batch>,
    pub start: Option<RecordNumber>,
    /// Kafka's high watermark. It is withheld if a consumer might wrongly take itself to be there.
    pub end: Option<RecordNumber>,
}

impl Feed {
    pub fn open(
        context: &Context,
        client: Client,
        partition: Partition,
        binding: Binding,
        from: RecordNumber,
    ) -> Self {
        let memory = context.broker.fetch_memory.clone();
        let recipient = Recipient::new(context, from);
        let tail = memory.tails.get((binding, recipient.takes_zstd()));
        let account = Account { file: Some(partition.opened.file), ..context.account() };
        let tracker = Arc::new(Tracker {
            source: Arc::new(Source {
                client,
                session: context.session.clone(),
                partition,
                recipient,
                memory,
                scheduler: context.broker.scheduler.clone(),
                account,
            }),
            signals: Arc::new(Signals { changed: context.feeds.changed.clone(), fell_behind: Notify::new() }),
            ends: Mutex::new(Ends::at(from)),
        });
        Self {
            _tracking: Task::spawn(tracker.clone().run(from, Warning::new(context))),
            tracker,
            tail,
            seat: None,
            position: from,
            next: from,
            reads_alone: false,
            opened: runtime::now(),
            last_turn: Instant::BOOT,
        }
    }

    pub fn status(&mut self) -> Status {
        let tracker = self.tracker.clone();
        let mut ends = tracker.ends.lock();
        let may_read = ends.start.is_some() && ends.failure.is_none();
        let mut view = self.look(&mut ends);
        if may_read && self.find_seat(view, &mut ends) {
            view = self.look(&mut ends);
        }
        let (ready_bytes, read_to) = view.map_or((0, self.next), |it| (it.ready_bytes, it.read_to));
        let phase = view.map(|it| it.phase);
        let failure = if let Some(Phase::Failed(error)) = phase { Some(error) } else { ends.failure };
        let has_turn = view.is_some_and(|it| it.is_behind);
        if !ends.has_found_end && failure.is_none() && read_to == ends.end {
            let is_opening = self.opened.elapsed() < READ_WAIT;
            return Status { is_opening, has_turn, may_give_false_end: true, ..Status::default() };
        }
        Status {
            ready_bytes,
            is_blocked: failure.is_some() || ready_bytes >= READY_BYTES_MAX || phase == Some(Phase::Ended),
            is_at_end: ends.has_found_end && ready_bytes == 0 && read_to == ends.end,
            needs_turn: may_read && view.is_none(),
            has_turn,
            turn_bytes: if has_turn { tracker.source.turn_bytes() } else { 0 },
            has_ended: phase == Some(Phase::Ended),
            failure,
            ..Status::default()
        }
    }

    /// What its window has, unless that can give it nothing more, and so is left.
    fn look(&mut self, ends: &mut Ends) -> Option<View> {
        let seat = self.seat.as_ref()?;
        let is_own = Arc::ptr_eq(&seat.window.source.session, &self.tracker.source.session);
        match seat.view(ends.end) {
            Some(view) => {
                ends.handle_view(view);
                let has_failed = matches!(view.phase, Phase::Failed(_));
                let is_spent = view.phase == Phase::Ended && view.ready_bytes == 0;
                if !is_spent && (is_own || !has_failed) {
                    return Some(view);
                }
                self.reads_alone |= has_failed;
                self.next = if view.ready_bytes == 0 { view.read_to } else { self.next };
            }
            None => ends.end = ends.end.max(seat.window.read_to()),
        }
        self.tracker.signals.fell_behind.notify_one();
        self.seat = None;
        None
    }

    /// Moves to the shared window, or opens one if it has none and no backlog. Returns whether it did either.
    fn find_seat(&mut self, view: Option<View>, ends: &mut Ends) -> bool {
        let Tracker { source, signals, .. } = &*self.tracker;
        let next = view.filter(|it| it.ready_bytes == 0).map_or(self.next, |it| it.read_to);
        let own = self.seat.as_ref().map(|seat| &seat.window);
        let has_failed = view.is_some_and(|it| matches!(it.phase, Phase::Failed(_)));
        let mut seat = if self.reads_alone || has_failed { None } else { self.tail.join(own, next, signals) };
        if seat.is_none() && own.is_none() && ends.end <= next {
            let opened = Window::open(source.clone(), next, ends.end, signals, None);
            let shared = (!self.reads_alone).then(|| self.tail.join(Some(&opened.window), next, signals));
            seat = shared.flatten().or(Some(opened));
        }
        let Some(seat) = seat else { return false };
        self.next = next;
        self.sit(seat, ends);
        true
    }

    fn sit(&mut self, seat: Seat, ends: &mut Ends) {
        ends.window = Arc::downgrade(&seat.window);
        self.seat = Some(seat);
    }

    pub fn begin_turn(&mut self, backlog: Backlog) {
        let tracker = self.tracker.clone();
        let mut ends = tracker.ends.lock();
        let seat = Window::open(tracker.source.clone(), self.next, ends.end, &tracker.signals, Some(backlog));
        self.sit(seat, &mut ends);
        self.last_turn = runtime::now();
    }

    /// Gives up its turn if it has had a whole one, and returns whether it did.
    pub fn yield_turn(&self) -> bool {
        self.seat.as_ref().is_some_and(|seat| seat.window.yield_turn())
    }

    /// Takes as many whole batches as fit in `room`, or with `at_least_one` the first whatever its size. `None` means that
    /// it has nothing to give until it has found the end.
    pub fn take(&mut self, room: usize, at_least_one: bool) -> Result<Option<Taken>, ResponseError> {
        let status = self.status();
        if status.may_give_false_end {
            return Ok(None);
        }
        if let Some(error) = status.failure.filter(|_| status.ready_bytes == 0) {
            return Err(error);
        }
        if status.ready_bytes > CAUGHT_UP_BYTES_MAX {
            self.tracker.signals.fell_behind.notify_one();
        }
        // The window may have read on since, and the high watermark covers only what the status saw.
        let room = room.min(status.ready_bytes);
        let seat = self.seat.as_mut().filter(|_| status.ready_bytes > 0);
        let batches = seat.map(|seat| seat.take(room, at_least_one)).unwrap_or_default();
        if let Some(last) = batches.last() {
            self.position = last.end;
            self.next = last.end;
            self.reads_alone = false;
        }
        let ends = self.tracker.ends.lock();
        let end = Some(ends.high_watermark()).filter(|end| ends.has_found_end || self.position < *end);
        Ok(Some(Taken { batches, start: ends.start, end }))
    }
}
