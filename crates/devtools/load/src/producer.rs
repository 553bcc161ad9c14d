//! One source of records, which tells an observer of every send and every outcome.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use client::{Ack, AppendError, AppendOptions, Appender, Client, Error, FileId, Offset, Sequence, WriterId};
use futures::stream::{self, FuturesUnordered, StreamExt};
use runtime::Instant;
use tokio::sync::Mutex;

use crate::{Arrivals, Label, Payloads, Rng, Sizes, Timer};

/// Keeps a producer that is refused at once from spinning.
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub enum Pace {
    /// Send whenever there is room, until the observer says stop.
    Closed,
    /// Send at these times after `origin`, or as soon after as there is room.
    Open { timer: Timer, origin: Instant, arrivals: Arrivals },
}

#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub label: Label,
    pub bytes: usize,
    /// When it was meant to be sent, which is what its latency counts from.
    pub due: Instant,
}

pub enum Route {
    /// Append it to the file at this path.
    To(Arc<str>),
    Skip,
    /// Skip it, and all that would follow.
    Stop,
}

/// One try at appending a record.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub path: Arc<str>,
    pub file: FileId,
    pub writer: WriterId,
}

pub type Outcome = Result<(Offset, Sequence), AppendError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// Route the record afresh, and send it again.
    Yes,
    No,
}

pub trait Observer: Sync {
    /// Asked when a record is due and there is room for it, and again before each retry.
    fn route(&self, record: &Record) -> Route;

    /// Told before the appender has the bytes, so no reader can have seen them yet.
    fn sending(&self, _record: &Record, _attempt: &Attempt) {}

    /// A record whose file couldn't be opened has no attempt, and counts as refused.
    fn settled(&self, record: &Record, attempt: Option<&Attempt>, outcome: Outcome) -> Retry;
}

pub struct Producer {
    next: Label,
    sizes: Sizes,
    rng: Rng,
    sender: Sender,
}

/// The client and the open appenders, which a producer's records in flight share.
struct Sender {
    client: Client,
    payloads: Payloads,
    linger: Option<Duration>,
    lanes: parking_lot::Mutex<BTreeMap<Arc<str>, Lane>>,
}

/// One file's appender, once it is open. The lock is fair, which keeps that file's records in order while one
/// waits for the file or for room, and holds up no other file's.
type Lane = Arc<Mutex<Option<Appender>>>;

impl Producer {
    pub fn new(id: u32, client: Client, payloads: Payloads, sizes: Sizes, rng: Rng) -> Self {
        let sender = Sender { client, payloads, linger: None, lanes: parking_lot::Mutex::default() };
        Self { next: Label { producer: id, sequence: 0 }, sizes, rng, sender }
    }

    /// Has the records of a burst share a pack, though each is awaited as soon as it has been appended.
    pub fn set_linger(&mut self, linger: Option<Duration>) {
        self.sender.linger = linger;
    }

    /// Opens a file ahead of time, so that the first record to it needn't.
    pub async fn open(&mut self, path: impl Into<Arc<str>>) -> Result<(), Error> {
        let path = path.into();
        let appender = open(&self.sender.client, &path, self.sender.linger).await?;
        *self.sender.lane(&path).lock().await = Some(appender);
        Ok(())
    }

    /// Returns once the pace has ended and every record has its outcome. Sequence numbers carry on between runs.
    pub async fn run(&mut self, pace: Pace, in_flight: usize, observer: &impl Observer) {
        let mut dues = pin!(stream::unfold(pace, Pace::next_due));
        let (mut flying, mut sending) = (FuturesUnordered::new(), true);
        loop {
            let room = sending && flying.len() < in_flight;
            let due = tokio::select! {
                biased;
                Some(()) = flying.next() => continue,
                due = dues.next(), if room => due,
                else => return,
            };
            let Some(due) = due else {
                sending = false;
                continue;
            };
            let record = Record { label: self.next, bytes: self.sizes.draw(&mut self.rng), due };
            self.next.sequence += 1;
            match observer.route(&record) {
                Route::To(path) => flying.push(self.sender.deliver(record, path, observer)),
                Route::Skip => tokio::task::yield_now().await,
                Route::Stop => sending = false,
            }
        }
    }

    /// A closed loop for a producer that keeps to one file, and never retries. It awaits only its oldest record, and only once
    /// `in_flight` are outstanding. That spares each record a future, which would cost more than appending it does.
    pub async fn run_pipelined(&mut self, in_flight: usize, observer: &impl Observer) {
        while let Some((record, path)) = self.next_to_send(observer).await {
            // This opens the appender, if the last one has failed.
            self.sender.deliver(record, path.clone(), observer).await;
            if let Some(appender) = &*self.sender.lane(&path).lock_owned().await {
                let attempt = Attempt { path, file: appender.file(), writer: appender.writer() };
                self.pipeline(appender, &attempt, in_flight, observer).await;
            }
        }
    }

    /// Ends when the observer says so, or the appender fails.
    async fn pipeline(
        &mut self,
        appender: &Appender,
        attempt: &Attempt,
        in_flight: usize,
        observer: &impl Observer,
    ) {
        let mut flying = VecDeque::<(Record, Ack)>::new();
        let mut room = in_flight;
        while room > 0 {
            match self.next_to_send(observer).await {
                None => room = 0,
                Some((record, _)) => {
                    observer.sending(&record, attempt);
                    match appender.append(self.sender.payloads.make(record.label, record.bytes)).await {
                        Ok(ack) => flying.push_back((record, ack)),
                        Err(error) => {
                            observer.settled(&record, Some(attempt), Err(AppendError::Refused(error)));
                            room = 0;
                        }
                    }
                }
            }
            while flying.len() >= room
                && let Some((record, ack)) = flying.pop_front()
            {
                let sequence = ack.sequence();
                observer.settled(&record, Some(attempt), ack.await.map(|offset| (offset, sequence)));
            }
        }
    }

    async fn next_to_send(&mut self, observer: &impl Observer) -> Option<(Record, Arc<str>)> {
        loop {
            let record =
                Record { label: self.next, bytes: self.sizes.draw(&mut self.rng), due: runtime::now() };
            self.next.sequence += 1;
            match observer.route(&record) {
                Route::To(path) => return Some((record, path)),
                Route::Skip => tokio::task::yield_now().await,
                Route::Stop => return None,
            }
        }
    }
}

impl Pace {
    async fn next_due(mut self) -> Option<(Instant, Self)> {
        let Self::Open { timer, origin, arrivals } = &mut self else { return Some((runtime::now(), self)) };
        let due = *origin + arrivals.next()?;
        timer.sleep_until(due).await;
        Some((due, self))
    }
}

impl Sender {
    fn lane(&self, path: &Arc<str>) -> Lane {
        self.lanes.lock().entry(path.clone()).or_default().clone()
    }

    async fn deliver(&self, record: Record, mut path: Arc<str>, observer: &impl Observer) {
        loop {
            let (attempt, queued) = self.queue(&record, &path, observer).await;
            let outcome = match queued {
                Ok(ack) => {
                    let sequence = ack.sequence();
                    ack.await.map(|offset| (offset, sequence))
                }
                Err(error) => Err(AppendError::Refused(error)),
            };
            let has_failed = outcome.is_err();
            let retry = observer.settled(&record, attempt.as_ref(), outcome);
            if has_failed {
                self.lane(&path).lock().await.take_if(|appender| appender.is_closed());
                runtime::sleep(RETRY_DELAY).await;
            }
            match (retry == Retry::Yes).then(|| observer.route(&record)) {
                Some(Route::To(next)) => path = next,
                _ => return,
            }
        }
    }

    async fn queue(
        &self,
        record: &Record,
        path: &Arc<str>,
        observer: &impl Observer,
    ) -> (Option<Attempt>, Result<Ack, Error>) {
        let mut lane = self.lane(path).lock_owned().await;
        let appender = match &*lane {
            Some(appender) => appender,
            // Boxed, since it is rare and large, and every record in flight would carry room for it.
            None => match Box::pin(open(&self.client, path, self.linger)).await {
                Ok(appender) => lane.insert(appender),
                Err(error) => return (None, Err(error)),
            },
        };
        let attempt = Attempt { path: path.clone(), file: appender.file(), writer: appender.writer() };
        observer.sending(record, &attempt);
        (Some(attempt), appender.append(self.payloads.make(record.label, record.bytes)).await)
    }
}

/// A producer never gives a record up, so that a long stall shows as one. Its caller sets the limit.
async fn open(client: &Client, path: &str, linger: Option<Duration>) -> Result<Appender, Error> {
    let give_up_after = Duration::from_secs(24 * 3600);
    client.appender_with(path, AppendOptions { give_up_after, linger, ..AppendOptions::default() }).await
}
