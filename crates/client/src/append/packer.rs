//! An appender's open pack, and when it closes: once it is full, once it has lingered, or once somebody waits for it.
//!
//! Adding a record to it takes no allocation, clock or other task. All of that is spent once for each frame.
//! Compressing takes longer than filling, so full packs are compressed by other tasks, and are then sent in order.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use protocol::pack::{KafkaFields, NewRecord};
use protocol::{Sequence, WriterId};
use runtime::Instant;
use tokio::sync::{Notify, Semaphore, oneshot};

use super::AppendOptions;
use super::acks::{self, Ack, AckSender, FrameOutcome, PendingAcks, Progress, SharedOutcome};
use super::closed_pack::ClosedPack;
use super::file_sender::FileSender;
use super::framing::{Frame, Framing, OpenFrame};
use super::queue::WriterEntry;
use super::writer::{Deadline, Writer};
use crate::relayed::appends::REQUESTS_MAX;
use crate::{AppendError, Error, RelayedRequest};

/// A program that has awaited this many records one by one will probably await the next. So that is sent at once, which spares
/// it a pack and a timer.
const AWAITED_STREAK_MIN: u64 = 8;
/// How many of one appender's packs may be left to other tasks. Three threads keep up with one that only fills them.
const DELEGATED_PACKS_MAX: usize = 3;
/// With more than this, the appender doesn't wait for those tasks to get their turns.
const UNSENT_PACKS_MAX: usize = 5;

pub struct Packer {
    pub sender: Arc<FileSender>,
    /// Its key at the sender, and the writer id in its requests unless it has inherited one.
    pub writer: WriterId,
    /// The bytes that may yet be queued. It is closed when the appender is.
    pub room: Arc<Semaphore>,
    progress: Arc<Progress>,
    framing: Framing,
    linger: Option<Duration>,
    give_up_after: Duration,
    wake_timer: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: Option<OpenPack>,
    /// The packs before it that have yet to be sent, in order. The timer runs for as long as there are any.
    unsent: VecDeque<UnsentPack>,
    next_sequence: u64,
    closed_frames: u64,
    /// How many records in a row have each been awaited before the next was appended.
    awaited_streak: u64,
    /// The timer's task holds the other end, and may be dropped with its runtime.
    timer: Weak<()>,
    /// The writer id and the first sequence number that it has taken over from a closed appender.
    inherited: Option<(WriterId, Sequence)>,
    /// The appender has been dropped.
    is_detached: bool,
    /// Why the sender refused a pack whose records had been taken.
    late_refusal: Option<AppendError>,
}

struct OpenPack {
    frame: OpenFrame,
    first: Sequence,
    close_at: Instant,
    /// Those that a gateway took its records from.
    requests: Vec<RelayedRequest>,
    ack: AckSender,
    outcome: SharedOutcome,
}

impl OpenPack {
    #[inline]
    fn add_request(&mut self, request: Option<&RelayedRequest>) {
        let is_new =
            |request: &&RelayedRequest| !self.requests.last().is_some_and(|it| it.is_same_as(request));
        if let Some(request) = request.filter(is_new) {
            self.requests.push(request.clone());
        }
    }

    fn is_full(&self) -> bool {
        self.frame.is_full() || self.requests.len() >= REQUESTS_MAX
    }
}

struct UnsentPack {
    pack: Arc<ClosedPack>,
    requests: Vec<RelayedRequest>,
    ack: AckSender,
}

/// A checked record that has room in the queue.
pub struct Admitted<'a> {
    pub record: NewRecord<'a>,
    pub fields: KafkaFields<'a>,
    pub shared_value: Option<&'a Bytes>,
    pub room: u32,
    pub request: Option<&'a RelayedRequest>,
}

impl Packer {
    pub fn new(
        sender: Arc<FileSender>,
        writer: WriterId,
        room_bytes: usize,
        options: &AppendOptions,
    ) -> Self {
        Self {
            framing: Framing::new(sender.client.config().pack_bytes, options.compression, sender.chunk_size),
            sender,
            writer,
            room: Arc::new(Semaphore::new(room_bytes)),
            progress: Arc::default(),
            linger: options.linger,
            give_up_after: options.give_up_after,
            wake_timer: Notify::new(),
            state: Mutex::default(),
        }
    }

    pub fn framing(&self) -> Framing {
        self.framing
    }

    pub fn push(self: &Arc<Self>, admitted: Admitted<'_>) -> Result<Ack, Error> {
        let state = &mut *self.state.lock();
        if self.room.is_closed() {
            return Err(self.sender.closing_cause(self.writer));
        }
        let sequence = Sequence(state.next_sequence);
        let ack = if let Some(open) = &mut state.open
            && open.frame.try_push_with(&admitted.record, admitted.fields)
        {
            open.ack.room += admitted.room;
            open.add_request(admitted.request);
            let ack = Ack::in_pack(sequence, open.first, open.outcome.clone());
            if open.is_full() {
                self.close_full(state);
            }
            ack
        } else {
            if state.open.is_some() {
                self.close(state);
            }
            self.open(state, sequence, admitted)?
        };
        state.next_sequence += 1;
        Ok(ack)
    }

    /// Sends a frame of one record, after the open pack.
    pub fn push_frame(&self, frame: Frame, room: u32) -> Result<Ack, Error> {
        let state = &mut *self.state.lock();
        self.close(state);
        if self.room.is_closed() {
            return Err(self.sender.closing_cause(self.writer));
        }
        let (outcome, receiver) = oneshot::channel();
        self.send_alone(state, frame, Vec::new(), AckSender { outcome, room })?;
        let sequence = Sequence(state.next_sequence);
        state.next_sequence += 1;
        Ok(Ack::alone(sequence, receiver))
    }

    /// Adds the first few of `records` to the open pack, if there is one. Each comes with the room that it needs.
    pub fn fill<'a>(
        self: &Arc<Self>,
        records: impl Iterator<Item = (NewRecord<'a>, usize)>,
        request: Option<&RelayedRequest>,
    ) -> Option<(usize, Ack)> {
        let state = &mut *self.state.lock();
        let open = state.open.as_mut()?;
        let offered = self.room.available_permits().min(self.sender.client.config().pack_bytes);
        let mut permit = self.room.try_acquire_many(offered.try_into().ok()?).ok()?;
        let (mut count, mut used) = (0, 0);
        for (record, room) in records {
            if used + room > offered || !open.frame.try_push(&record) {
                break;
            }
            count += 1;
            used += room;
        }
        if count == 0 {
            return None;
        }
        permit.split(used).expect("no more was used than was offered").forget();
        open.ack.room += used as u32;
        open.add_request(request);
        let ack = Ack::in_pack(Sequence(state.next_sequence), open.first, open.outcome.clone());
        state.next_sequence += count as u64;
        if open.is_full() {
            self.close_full(state);
        }
        Some((count, ack))
    }

    fn open(
        self: &Arc<Self>,
        state: &mut State,
        first: Sequence,
        admitted: Admitted<'_>,
    ) -> Result<Ack, Error> {
        let Admitted { record, fields, shared_value, room, request } = admitted;
        let requests = Vec::from_iter(request.cloned());
        let frame = OpenFrame::new(self.framing(), &record, fields, shared_value);
        let (sender, receiver) = oneshot::channel();
        let ack = AckSender { outcome: sender, room };
        if frame.is_full() {
            self.send_alone(state, frame.finish(), requests, ack)?;
            return Ok(Ack::alone(first, receiver));
        }
        let was_awaited = first.0 > 0 && self.progress.after_last_awaited.load(Relaxed) == first.0;
        state.awaited_streak = if was_awaited { state.awaited_streak + 1 } else { 0 };
        if state.awaited_streak >= AWAITED_STREAK_MIN
            && self.may_send(state.closed_frames, self.progress.completed_frames())
        {
            self.send_alone(state, frame.finish(), requests, ack)?;
            return Ok(Ack::alone(first, receiver).reporting_to(self.progress.clone()));
        }
        if self.sender.has_fatal_error() {
            return Err(self.sender.closing_cause(self.writer));
        }
        let outcome = outcome_of(Arc::downgrade(self), state.closed_frames, receiver).boxed().shared();
        let close_at = runtime::now() + self.linger.unwrap_or(AppendOptions::DEFAULT_LINGER);
        state.open = Some(OpenPack { frame, first, close_at, requests, ack, outcome: outcome.clone() });
        if state.timer.strong_count() == 0 {
            let running = Arc::new(());
            state.timer = Arc::downgrade(&running);
            runtime::spawn(self.clone().close_when_due(running));
        }
        Ok(Ack::in_pack(first, first, outcome))
    }

    /// Whether the writer would send its `nth` frame at once.
    fn may_send(&self, nth: u64, completed_frames: u64) -> bool {
        nth < completed_frames.saturating_add(self.sender.client.config().eager_requests.max(1) as u64)
    }

    pub fn inherit(&self, closed: &Self) {
        let (state, closed_state) = (&mut *self.state.lock(), closed.state.lock());
        assert_eq!(state.next_sequence, 0, "a writer keeps one id");
        state.next_sequence = closed_state.next_sequence;
        let id = closed_state.inherited.map_or(closed.writer, |(id, _)| id);
        state.inherited = Some((id, Sequence(state.next_sequence)));
    }

    /// Sends the open pack, if there is one. Gives the failure of any pack that the sender never took.
    pub fn close_now(&self) -> Option<AppendError> {
        let state = &mut *self.state.lock();
        self.close(state);
        state.late_refusal.clone()
    }

    /// Sends the open pack if it holds more than this much room, so that nobody waits for room on a timer.
    pub fn close_if_holding_over(&self, room: usize) {
        let state = &mut *self.state.lock();
        if state.open.as_ref().is_some_and(|open| open.ack.room as usize > room) {
            self.close(state);
        }
    }

    /// Sends the open pack, and all before it.
    fn close(&self, state: &mut State) {
        self.send_all_but(state, 0);
        if let Some(OpenPack { frame, requests, ack, .. }) = state.open.take() {
            state.closed_frames += 1;
            self.send_pack(state, frame.finish(), requests, ack);
        }
    }

    /// Leaves the open pack to another task. If those are behind, this thread compresses it.
    fn close_full(self: &Arc<Self>, state: &mut State) {
        let Some(OpenPack { frame, requests, ack, .. }) = state.open.take_if(|it| it.frame.may_compress())
        else {
            return self.close(state);
        };
        let (pack, packer) = (Arc::new(ClosedPack::new(frame)), self.clone());
        state.closed_frames += 1;
        state.unsent.push_back(UnsentPack { pack: pack.clone(), requests, ack });
        if state.unsent.len() > DELEGATED_PACKS_MAX {
            pack.finish();
        } else {
            runtime::spawn(async move {
                pack.finish();
                packer.send_all_but(&mut packer.state.lock(), usize::MAX);
            });
        }
        self.send_all_but(state, UNSENT_PACKS_MAX);
    }

    /// Sends the oldest packs until only `count` are left, and then any that need no more compressing.
    fn send_all_but(&self, state: &mut State, count: usize) {
        while state.unsent.len() > count || state.unsent.front().is_some_and(|it| it.pack.is_finished()) {
            let UnsentPack { pack, requests, ack } = state.unsent.pop_front().expect("there is one");
            self.send_pack(state, pack.take_frame(), requests, ack);
        }
    }

    fn send_alone(
        &self,
        state: &mut State,
        frame: Frame,
        requests: Vec<RelayedRequest>,
        ack: AckSender,
    ) -> Result<(), Error> {
        self.send_all_but(state, 0);
        self.send(state, frame, requests, &mut Some(ack))?;
        state.closed_frames += 1;
        Ok(())
    }

    /// A pack's records have been taken already, so a refusal goes to their acks.
    fn send_pack(&self, state: &mut State, frame: Frame, requests: Vec<RelayedRequest>, ack: AckSender) {
        let mut ack = Some(ack);
        let Err(cause) = self.send(state, frame, requests, &mut ack) else { return };
        self.room.close();
        let cause = if let Error::AppenderFailed(earlier) = cause { *earlier } else { cause };
        let refusal = state.late_refusal.insert(AppendError::Refused(cause));
        let _ = ack.expect("a refused frame's sender isn't taken").outcome.send(Err(refusal.clone()));
    }

    fn send(
        &self,
        state: &State,
        frame: Frame,
        requests: Vec<RelayedRequest>,
        ack: &mut Option<AckSender>,
    ) -> Result<(), Error> {
        let deadline = if requests.is_empty() {
            Deadline::At(runtime::now() + self.give_up_after)
        } else {
            Deadline::Of(requests)
        };
        let (id, first) = state.inherited.unwrap_or((self.writer, Sequence(0)));
        let new_entry = || {
            let acks = PendingAcks::new(self.room.clone(), self.progress.clone());
            WriterEntry::new(Writer::starting_at(id, first, self.sender.chunk_size), acks)
        };
        self.sender.append(self.writer, new_entry, |writer| {
            writer.push(frame, deadline, ack.take().expect("a frame is sent once"));
        })
    }

    /// One timer serves pack after pack, and ends when it finds none open.
    async fn close_when_due(self: Arc<Self>, _running: Arc<()>) {
        while let Some(close_at) = self.close_if_due() {
            let _ = runtime::timeout_at(close_at, self.wake_timer.notified()).await;
        }
    }

    fn close_if_due(&self) -> Option<Instant> {
        let state = &mut *self.state.lock();
        if let Some(open) =
            state.open.as_ref().filter(|open| runtime::now() < open.close_at && !state.is_detached)
        {
            return Some(open.close_at);
        }
        self.close(state);
        state.timer = Weak::new();
        if state.is_detached {
            self.sender.detach(self.writer);
        }
        None
    }

    /// An appender may be dropped outside its runtime, so its last pack is left for the timer to send.
    pub fn detach(&self) {
        let mut state = self.state.lock();
        state.is_detached = true;
        self.wake_timer.notify_one();
        if state.open.is_none() && state.unsent.is_empty() {
            self.sender.detach(self.writer);
        }
    }
}

/// The outcome of a packer's `nth` frame. This first runs when somebody awaits one of that frame's records.
///
/// It then closes the pack as soon as the writer would send it. Behind [`eager_requests`](crate::Config::eager_requests)
/// unanswered frames it would only wait in the queue, so it goes on filling until one of them is answered.
async fn outcome_of(
    packer: Weak<Packer>,
    nth: u64,
    mut outcome: oneshot::Receiver<FrameOutcome>,
) -> FrameOutcome {
    if let Some(packer) = packer.upgrade().filter(|packer| packer.linger.is_none()) {
        let may_send = |completed| packer.may_send(nth, completed);
        if !may_send(packer.progress.completed_frames()) {
            tokio::select! {
                biased;
                outcome = &mut outcome => return acks::or_stopped(outcome),
                () = packer.progress.wait_for(may_send) => {}
            }
        }
        let state = &mut *packer.state.lock();
        if state.closed_frames == nth {
            if state.open.as_ref().is_some_and(|open| open.first.0 + 1 == state.next_sequence) {
                packer.progress.after_last_awaited.store(state.next_sequence, Relaxed);
            }
            packer.close(state);
        } else {
            packer.send_all_but(state, (state.closed_frames - nth - 1) as usize);
        }
    }
    acks::or_stopped(outcome.await)
}
