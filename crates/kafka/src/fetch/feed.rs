//! A read of one partition that stays open between fetches. Its task follows the file, and keeps a few batches ready.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Error, ReadOptions, Reader, StoredFrame};
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use protocol::RecordNumber;
use rpc::{Account, MemoryBudget, Reservation};
use runtime::{Instant, Task};
use tokio::sync::Notify;

use super::READ_WAIT;
use super::batch::{Batch, Recipient, Undecodable};
use super::live_end::live_end_among;
use super::log_start::log_start_among;
use super::stops::{read_from, stop_at};
use crate::session::Session;
use crate::topics::Partition;
use crate::{Context, errors};

/// A feed stops reading once this much is ready.
const READY_BYTES_MAX: usize = 2 << 20;
/// About this much is made ready in one step.
const CONVERTED_BYTES: usize = 1 << 20;
/// A pack that may unpack to more than this is charged for first.
const LARGE_PACK_BYTES: usize = 4 << 20;
/// A feed at the end of its file may have this much ready without reserving memory.
const UNRESERVED_BYTES_MAX: usize = 64 << 10;
/// How long a feed that is ahead of its consumer keeps its memory if other feeds are waiting for some.
const TURN: Duration = Duration::from_secs(1);
/// How often the end of the file is looked up, while the consumer is behind.
const END_INTERVAL: Duration = Duration::from_secs(1);
/// How often it is looked up otherwise, since a reader that is cut off looks like one whose file is quiet.
const QUIET_END_INTERVAL: Duration = Duration::from_secs(10);
/// A look-up that takes longer than this leaves the end unknown.
const END_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a look-up then has to find out whether the file's last numbers are duplicates.
const LIVE_END_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Feed {
    shared: Arc<Shared>,
    opened: Instant,
    _task: Task,
}

struct Shared {
    client: Client,
    session: Arc<Session>,
    partition: Partition,
    recipient: Recipient,
    memory: Arc<MemoryBudget>,
    account: Account,
    state: Mutex<State>,
    /// Wakes the connection's fetch.
    changed: Arc<Notify>,
    /// These two wake the feed's task.
    taken: Notify,
    fell_behind: Notify,
}

struct State {
    ready: VecDeque<Batch>,
    ready_bytes: usize,
    /// The offset that the next fetch is expected to ask for.
    position: RecordNumber,
    /// Every record below this is ready or taken.
    read_to: RecordNumber,
    start: Option<RecordNumber>,
    /// The file is known to reach this far.
    end: RecordNumber,
    /// The numbers from `live_end` up to `examined_to` name no record (V6).
    live_end: RecordNumber,
    examined_to: RecordNumber,
    /// `end` is past all that was acknowledged before the latest look-up of it, and no look-up is overdue.
    has_found_end: bool,
    stopped: Option<Stopped>,
    /// What a turn needs besides, for the largest pack that it has had to unpack.
    pack_bytes: usize,
}

impl State {
    /// Until the last numbers have been examined, it may be above the end of the last record, but it is never below.
    fn high_watermark(&self) -> RecordNumber {
        if self.examined_to < self.end { self.end } else { self.live_end }
    }

    /// A consumer that took all that has been read would seem to be at the end, though nobody has confirmed that.
    fn may_give_false_end(&self) -> bool {
        !self.has_found_end && self.stopped.is_none() && self.read_to == self.end
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stopped {
    Failed(ResponseError),
    /// It has dropped its batches to make room for other feeds, and must be opened again.
    Evicted,
}

impl From<Error> for Stopped {
    fn from(error: Error) -> Self {
        Self::Failed(errors::for_topic(&error))
    }
}

/// What a feed has for the next fetch.
pub struct Status {
    pub ready_bytes: usize,
    /// It will read no more until a fetch has been answered.
    pub is_blocked: bool,
    /// It has nothing only because there is nothing.
    pub is_at_end: bool,
    /// It is new, and can give nothing until it has found the end.
    pub is_opening: bool,
}

#[derive(Default)]
pub struct Taken {
    pub batches: Vec<Batch>,
    pub start: Option<RecordNumber>,
    /// Kafka's high watermark. It is withheld if a consumer might wrongly take itself to be there.
    pub end: Option<RecordNumber>,
}

impl Feed {
    /// In place of an `evicted` one it waits for memory before it reads, as it does anyway if the catalog shows a backlog.
    pub fn open(
        context: &Context,
        client: Client,
        partition: Partition,
        from: RecordNumber,
        evicted: Option<Self>,
    ) -> Self {
        let is_behind = evicted.is_some();
        let shared = Arc::new(Shared {
            client,
            session: context.session.clone(),
            recipient: Recipient::new(context, from),
            partition,
            memory: context.broker.feed_memory.clone(),
            account: context.account(),
            state: Mutex::new(State {
                ready: VecDeque::new(),
                ready_bytes: 0,
                position: from,
                read_to: from,
                start: None,
                end: from,
                live_end: from,
                examined_to: from,
                has_found_end: false,
                stopped: None,
                pack_bytes: evicted.map_or(0, |it| it.shared.state.lock().pack_bytes),
            }),
            changed: context.feeds.changed.clone(),
            taken: Notify::new(),
            fell_behind: Notify::new(),
        });
        Self { _task: Task::spawn(shared.clone().run(is_behind)), opened: runtime::now(), shared }
    }

    /// The offset from which it can answer a fetch. `None` if it has been evicted.
    pub fn position(&self) -> Option<RecordNumber> {
        let state = self.shared.state.lock();
        (state.stopped != Some(Stopped::Evicted)).then_some(state.position)
    }

    pub fn status(&self) -> Status {
        let state = self.shared.state.lock();
        if state.may_give_false_end() {
            let is_opening = self.opened.elapsed() < READ_WAIT;
            return Status { ready_bytes: 0, is_blocked: false, is_at_end: false, is_opening };
        }
        Status {
            is_opening: false,
            ready_bytes: state.ready_bytes,
            is_blocked: state.stopped.is_some() || state.ready_bytes >= READY_BYTES_MAX,
            is_at_end: state.has_found_end && state.ready.is_empty() && state.read_to == state.end,
        }
    }

    /// Takes as many whole batches as fit in `room`, or with `at_least_one` the first whatever its size. `None` means that
    /// it has nothing to give until it has found the end.
    pub fn take(&self, mut room: usize, at_least_one: bool) -> Result<Option<Taken>, ResponseError> {
        let mut state = self.shared.state.lock();
        if state.may_give_false_end() {
            return Ok(None);
        }
        if state.ready_bytes > UNRESERVED_BYTES_MAX {
            self.shared.fell_behind.notify_one();
        }
        if let Some(first) = state.ready.front().filter(|_| at_least_one) {
            room = room.max(first.bytes());
        }
        let mut batches = Vec::new();
        while let Some(batch) = state.ready.pop_front_if(|batch| batch.bytes() <= room) {
            room -= batch.bytes();
            state.ready_bytes -= batch.bytes();
            batches.push(batch);
        }
        if let Some(Stopped::Failed(error)) =
            state.stopped.filter(|_| batches.is_empty() && state.ready.is_empty())
        {
            return Err(error);
        }
        if let Some(last) = batches.last() {
            state.position = last.end;
            self.shared.taken.notify_one();
        }
        let end = Some(state.high_watermark()).filter(|end| state.has_found_end || state.position < *end);
        Ok(Some(Taken { batches, start: state.start, end }))
    }
}

/// The memory that lets a feed read ahead.
struct Turn {
    _memory: Reservation,
    /// When the feed first got ahead of its consumer.
    filled: Option<Instant>,
}

impl Shared {
    async fn run(self: Arc<Self>, is_behind: bool) {
        let Err(mut stopped) = futures::future::try_join(self.follow(is_behind), self.track_end()).await;
        let topics = &self.session.topics;
        if let Stopped::Failed(error) = stopped
            && let Some((topic, index)) = topics.name_of(&self.partition.path)
        {
            let Err(error) =
                topics.unless_moved::<Infallible>(&self.partition.binding(&topic, index), Err(error)).await;
            stopped = Stopped::Failed(error);
        }
        let mut state = self.state.lock();
        if stopped == Stopped::Evicted {
            state.ready.clear();
            state.ready_bytes = 0;
            state.read_to = state.position;
        }
        state.stopped = Some(stopped);
        self.changed.notify_one();
    }

    /// A feed that keeps up learns of the end by reading, and seldom asks. One that is full must keep asking.
    async fn track_end(&self) -> Result<Infallible, Stopped> {
        loop {
            match self.look_up_end().await {
                Ok(end) if end < self.recipient.from => {
                    return Err(Stopped::Failed(ResponseError::OffsetOutOfRange));
                }
                Ok(end) => {
                    let examined = Box::pin(self.examine_to(end)).await;
                    self.update(|state| {
                        if let Some(live_end) = examined {
                            state.live_end = state.live_end.max(live_end.unwrap_or_default());
                            state.examined_to = state.examined_to.max(end);
                        }
                        state.end = state.end.max(end);
                        state.has_found_end = true;
                    });
                    runtime::sleep(END_INTERVAL).await;
                    if self.state.lock().ready_bytes < READY_BYTES_MAX {
                        _ = runtime::timeout(QUIET_END_INTERVAL, self.fell_behind.notified()).await;
                    }
                }
                Err(error) if error.is_transient() => {
                    self.update(|state| state.has_found_end = false);
                    runtime::sleep(END_INTERVAL).await;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The end of the last record among the numbers below `end` that the feed has yet to examine, if there is one. `None` if that
    /// can't be told just now.
    async fn examine_to(&self, end: RecordNumber) -> Option<Option<RecordNumber>> {
        let from = self.state.lock().examined_to;
        let examining = live_end_among(&self.client, &self.partition, from..end);
        let live_end = runtime::timeout(LIVE_END_TIMEOUT, examining).await.ok()?.ok()?;
        Some(Some(live_end).filter(|live_end| from < *live_end))
    }

    async fn look_up_end(&self) -> Result<RecordNumber, Error> {
        let mut looking = std::pin::pin!(self.client.end_number_of(self.partition.opened.clone()));
        if let Ok(found) = runtime::timeout(END_TIMEOUT, &mut looking).await {
            return found;
        }
        self.update(|state| state.has_found_end = false);
        looking.await
    }

    async fn follow(&self, is_behind: bool) -> Result<Infallible, Stopped> {
        let numbers = self.client.catalog_numbers_of(self.partition.opened.clone()).await?;
        let start = Box::pin(log_start_among(&self.client, &self.partition.opened, numbers)).await?;
        if self.recipient.from < start.min(numbers.trimmed_below) {
            return Err(Stopped::Failed(ResponseError::OffsetOutOfRange));
        }
        self.update(|state| {
            state.start = Some(start);
            state.end = state.end.max(numbers.next);
        });
        let mut turn = None;
        if is_behind || self.recipient.from < numbers.next {
            turn = Some(Turn {
                _memory: self.memory.reserve(self.account, self.turn_bytes()).await,
                filled: None,
            });
        }
        let mut reader = self.open_reader().await?;
        let mut confirmed_lease = None;
        // Frames can grow a thousandfold when they are decompressed, so they wait here until there is room.
        let mut unconverted = VecDeque::new();
        loop {
            let is_full = self.adjust_memory(&mut turn)?;
            if is_full {
                self.fell_behind.notify_one();
            } else if !unconverted.is_empty() {
                self.convert(&mut unconverted, reader.next_number(), &mut turn).await?;
                continue;
            }
            let read = tokio::select! {
                biased;
                read = reader.next_frames(), if !is_full => read,
                () = self.taken.notified() => continue,
                () = async { runtime::sleep(TURN).await }, if turn.is_some() => continue,
            };
            match read {
                Ok(frames) => {
                    unconverted = frames.ok_or(Error::Removed)?.into();
                    if confirmed_lease < reader.newest_lease() {
                        Box::pin(self.confirm_name()).await?;
                        confirmed_lease = reader.newest_lease();
                    }
                    self.convert(&mut unconverted, reader.next_number(), &mut turn).await?;
                }
                Err(error) => {
                    let number = reader.next_number().expect("the read is numbered");
                    let stop = Box::pin(stop_at(&self.client, &self.partition, number, error)).await?;
                    return Err(self.stop_at_loss(stop.resume_at, stop.cause));
                }
            }
        }
    }

    /// K5: a rename ends the file's leases. So if the file has its name now, it had it for every record of the leases so far.
    async fn confirm_name(&self) -> Result<(), Stopped> {
        let Partition { path, opened, .. } = &self.partition;
        match self.client.stat(path.as_str()).await {
            Ok(found) if found.id == opened.file => Ok(()),
            Ok(_) | Err(Error::NotFound(_) | Error::NotADirectory(_)) => {
                let topics = &self.session.topics;
                topics.name_of(path).inspect(|(topic, _)| topics.forget(topic));
                Err(Stopped::Failed(ResponseError::NotLeaderOrFollower))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Makes some of `frames` ready. The reader has reached `read_to`.
    async fn convert(
        &self,
        frames: &mut VecDeque<StoredFrame>,
        read_to: Option<RecordNumber>,
        turn: &mut Option<Turn>,
    ) -> Result<(), Stopped> {
        let recipient = self.recipient;
        self.charge_for_pack(frames.front().map_or(0, |it| recipient.unpacked_bytes_max(it)), turn)?;
        let unpacked_bytes = frames.iter().map(|it| recipient.unpacked_bytes_max(it)).sum();
        let mut taken = std::mem::take(frames);
        let work = move || (recipient.convert(&mut taken, CONVERTED_BYTES), taken);
        let ((batches, undecodable), rest) = self.session.unpackers.run(unpacked_bytes, work).await;
        *frames = rest;
        if let Some(Undecodable { numbers, cause }) = undecodable {
            self.push(batches, numbers.start);
            return Err(self.stop_at_loss(numbers.end, cause));
        }
        let next = frames.front().map(|frame| frame.number).or(read_to);
        self.push(batches, next.expect("the read is numbered"));
        Ok(())
    }

    /// Clients report this error to their users and stay where they are, whereas franz-go retries `CORRUPT_MESSAGE` in
    /// silence. The reply has no room for the place to go on from.
    fn stop_at_loss(&self, resume_at: RecordNumber, cause: impl Display) -> Stopped {
        let Partition { path, offsets, .. } = &self.partition;
        let offset = offsets.offset_of(self.state.lock().read_to);
        let resume_at = offsets.offset_of(resume_at);
        tracing::warn!(%path, offset, resume_at, %cause, "a Kafka consumer stops where records may be missing; to go on, move it to the offset resume_at");
        Stopped::Failed(ResponseError::InvalidRecord)
    }

    async fn open_reader(&self) -> Result<Reader, Error> {
        let options = ReadOptions { follow: true, ..read_from(&self.partition, self.recipient.from) };
        self.client.reader_of(self.partition.opened.clone(), self.partition.path.as_str(), options).await
    }

    fn push(&self, batches: Vec<Batch>, read_to: RecordNumber) {
        self.update(|state| {
            state.ready_bytes += batches.iter().map(Batch::bytes).sum::<usize>();
            state.live_end = batches.last().map_or(state.live_end, |last| last.end.max(state.live_end));
            state.examined_to = state.examined_to.max(read_to);
            state.ready.extend(batches);
            state.read_to = read_to;
            state.end = state.end.max(read_to);
        });
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_one();
    }

    /// Takes memory if the consumer has fallen behind, and gives it back once that has caught up or its turn is over.
    /// Returns whether the feed has all that it may have ready.
    fn adjust_memory(&self, turn: &mut Option<Turn>) -> Result<bool, Stopped> {
        let State { ready_bytes, read_to, end, .. } = *self.state.lock();
        if ready_bytes <= UNRESERVED_BYTES_MAX {
            turn.take_if(|_| read_to == end);
            return Ok(false);
        }
        if turn.is_none() {
            let memory = self.memory.try_reserve(self.account, self.turn_bytes());
            *turn = memory.map(|memory| Turn { _memory: memory, filled: None });
        }
        let filled = turn.as_mut().ok_or(Stopped::Evicted)?.filled.get_or_insert_with(runtime::now);
        if filled.elapsed() >= TURN && self.memory.should_evict(self.account.principal) {
            return Err(Stopped::Evicted);
        }
        Ok(ready_bytes >= READY_BYTES_MAX)
    }

    /// A feed never waits for memory while it holds frames, so without room it is evicted, and its successor waits.
    fn charge_for_pack(&self, bytes: usize, turn: &mut Option<Turn>) -> Result<(), Stopped> {
        let charged = self.state.lock().pack_bytes;
        if bytes > LARGE_PACK_BYTES && (turn.is_none() || bytes > charged) {
            self.state.lock().pack_bytes = bytes.max(charged);
            let filled = turn.take().and_then(|it| it.filled);
            let memory = self.memory.try_reserve(self.account, self.turn_bytes()).ok_or(Stopped::Evicted)?;
            *turn = Some(Turn { _memory: memory, filled });
        }
        Ok(())
    }

    fn turn_bytes(&self) -> usize {
        let config = self.client.config();
        self.state.lock().pack_bytes + READY_BYTES_MAX + (config.reads_ahead + 1) * config.read_bytes as usize
    }
}
