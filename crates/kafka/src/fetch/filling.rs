//! The task that reads a partition into a [`Window`].

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;

use client::{Client, Error, ReadOptions, StoredFrame};
use kafka_protocol::ResponseError;
use protocol::RecordNumber;
use rpc::{Account, Scheduler, Share};

use super::batch::{Batch, Recipient, Undecodable};
use super::memory::FetchMemory;
use super::stops::{read_from, stop_at};
use super::window::{Phase, Window};
use crate::errors;
use crate::session::Session;
use crate::topics::Partition;

/// About this much is made ready in one step.
const CONVERTED_BYTES: usize = 1 << 20;
/// A window that doesn't read ahead ends once it has had this much. One read usually gives it twice that.
const ONE_FETCH_BYTES: usize = 512 << 10;

/// A connection's windows wait here, so that it has only one in the queue for memory, and connections take turns there.
pub type TurnQueue = Arc<tokio::sync::Mutex<()>>;

/// How a window that begins behind is read.
pub struct Backlog {
    pub queue: TurnQueue,
    /// Otherwise it reads only for the fetch that is waiting, and then ends.
    pub reads_ahead: bool,
}

/// A partition, as one consumer's token reads it.
pub struct Source {
    pub client: Client,
    pub session: Arc<Session>,
    pub partition: Partition,
    pub recipient: Recipient,
    pub memory: Arc<FetchMemory>,
    pub scheduler: Scheduler,
    pub account: Account,
}

enum Stopped {
    Failed(ResponseError),
    /// It has read enough, or has no memory for the records that it has read. Those reach this far.
    Ended(RecordNumber),
}

impl From<Error> for Stopped {
    fn from(error: Error) -> Self {
        Self::Failed(errors::for_topic(&error))
    }
}

pub async fn fill(window: Arc<Window>, from: RecordNumber, backlog: Option<Backlog>) {
    let source = &window.source;
    let reads_ahead = backlog.as_ref().is_none_or(|it| it.reads_ahead);
    if let Some(Backlog { queue, .. }) = backlog {
        let _first = queue.lock().await;
        window.begin_turn(source.memory.reserve(source.account, source.turn_bytes()).await);
    }
    let Err(stopped) = Box::pin(source.follow(&window, from, reads_ahead)).await;
    match stopped {
        Stopped::Failed(error) => window.finish(Phase::Failed(source.unless_moved(error).await), from),
        Stopped::Ended(end) => window.finish(Phase::Ended, end),
    }
}

impl Source {
    /// What a reader may have fetched ahead. A turn must leave room for its batches, however little memory there is.
    pub fn turn_bytes(&self) -> usize {
        let config = self.client.config();
        ((config.reads_ahead + 1) * config.read_bytes as usize).min(self.memory.capacity / 8)
    }

    pub async fn unless_moved(&self, error: ResponseError) -> ResponseError {
        let topics = &self.session.topics;
        let Some((topic, index)) = topics.name_of(&self.partition.path) else { return error };
        let Err(error) =
            topics.unless_moved::<Infallible>(&self.partition.binding(&topic, index), Err(error)).await;
        error
    }

    async fn follow(
        &self,
        window: &Window,
        from: RecordNumber,
        reads_ahead: bool,
    ) -> Result<Infallible, Stopped> {
        let Partition { opened, path, .. } = &self.partition;
        let options = ReadOptions { follow: true, reads_ahead, ..read_from(&self.partition, from) };
        let mut reader = Box::pin(self.client.reader_of(opened.clone(), path.as_str(), options)).await?;
        let recipient = Recipient { from, ..self.recipient };
        let mut confirmed_lease = None;
        // Frames can grow a thousandfold when they are decompressed, so they wait here until there is room.
        let mut unconverted = VecDeque::new();
        loop {
            if window.adjust_turn() {
                window.taken.notified().await;
                continue;
            }
            if unconverted.is_empty() {
                let read = self.step(window, reader.next_frames()).await;
                let number = reader.next_number().expect("the read is numbered");
                match read {
                    Ok(frames) => unconverted = frames.ok_or(Error::Removed)?.into(),
                    Err(error) => {
                        let stop = Box::pin(stop_at(&self.client, &self.partition, number, error)).await?;
                        return Err(self.stop_at_loss(window, stop.resume_at, stop.cause));
                    }
                }
                if confirmed_lease < reader.newest_lease() {
                    Box::pin(self.confirm_name()).await?;
                    confirmed_lease = reader.newest_lease();
                }
            }
            let read_to = reader.next_number().expect("the read is numbered");
            unconverted = self.step(window, self.convert(window, recipient, unconverted, read_to)).await?;
            if !reads_ahead && window.has_read(ONE_FETCH_BYTES) {
                return Err(Stopped::Ended(read_to));
            }
        }
    }

    /// Work on a backlog waits for its share of the threads, so that little of it is ever ahead of a new record.
    async fn step<T>(&self, window: &Window, work: impl Future<Output = T>) -> T {
        let share = window.has_turn().then_some(Share::Client(self.account.principal));
        self.scheduler.run(|| share, pin!(work)).await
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

    /// Makes some of `frames` ready, and returns the rest. The reader has reached `read_to`.
    async fn convert(
        &self,
        window: &Window,
        recipient: Recipient,
        mut frames: VecDeque<StoredFrame>,
        read_to: RecordNumber,
    ) -> Result<VecDeque<StoredFrame>, Stopped> {
        let unpacked_bytes = frames.iter().map(|it| recipient.unpacked_bytes_max(it)).sum();
        let (memory, account) = (self.memory.clone(), self.account);
        // The check is part of the work, so only as many can pass it uncharged as there are threads.
        let work = move || {
            (frames.is_empty() || !memory.budget.is_overdrawn()).then_some(())?;
            let (batches, undecodable) = recipient.convert(&mut frames, CONVERTED_BYTES);
            Some((Batch::charge_all(batches, |bytes| memory.overdraw(account, bytes)), undecodable, frames))
        };
        let converted = self.session.unpackers.run(unpacked_bytes, work).await;
        let (batches, undecodable, rest) = converted.ok_or(Stopped::Ended(read_to))?;
        if let Some(Undecodable { numbers, cause }) = undecodable {
            window.push(batches, numbers.start);
            return Err(self.stop_at_loss(window, numbers.end, cause));
        }
        window.push(batches, rest.front().map_or(read_to, |frame| frame.number));
        Ok(if rest.is_empty() { VecDeque::new() } else { rest })
    }

    /// Clients report this error to their users and stay where they are, whereas franz-go retries `CORRUPT_MESSAGE` in
    /// silence. The reply has no room for the place to go on from.
    fn stop_at_loss(&self, window: &Window, resume_at: RecordNumber, cause: impl Display) -> Stopped {
        let Partition { path, offsets, .. } = &self.partition;
        let offset = offsets.offset_of(window.read_to());
        let resume_at = offsets.offset_of(resume_at);
        tracing::warn!(%path, offset, resume_at, %cause, "a Kafka consumer stops where records may be missing; to go on, move it to the offset resume_at");
        Stopped::Failed(ResponseError::InvalidRecord)
    }
}
