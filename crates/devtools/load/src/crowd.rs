//! Many writers that each keep to one file, and a record of what they were told.

use std::sync::Arc;
use std::time::Duration;

use checker::WriterHistory;
use client::{AppendError, Client, Error, WriterId};
use futures::future::{AbortHandle, Abortable};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use protocol::FilePath;
use tokio::task::JoinHandle;

use crate::outstanding::{Outstanding, Told};
use crate::read_back::{self, ReadBack};
use crate::{Ages, Followers, Sizes, Timer, Window, Zipf};
use crate::{
    Arrival, Arrivals, Attempt, Observer, Outcome, Pace, Payloads, Producer, Rate, Record, Retry, Route,
};

const OPENS_AT_ONCE: usize = 256;
/// A writer that keeps this many records in flight stands for one that doesn't await each of them.
const PIPELINED_MIN: usize = 1024;
/// A record due in a window is still sent up to this long after its end.
const SEND_TIMEOUT: Duration = Duration::from_secs(1);
/// A record with no outcome this long after a window's end is left unanswered.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(90);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct Workload {
    /// The files go in here, named by rank from 0.
    pub directory: String,
    pub writers: usize,
    /// Writer w uses client w mod this.
    pub clients: usize,
    pub files: usize,
    pub zipf: f64,
    pub sizes: Sizes,
    pub content: crate::Content,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum Offer {
    /// Each writer keeps this many records outstanding.
    Closed { in_flight: usize },
    /// Poisson arrivals at this rate in all, whether or not the cluster keeps up.
    Open { mb_s: f64 },
    /// Each file is given its own fraction of a chunk, as a file that has long been in use would have. Chunks then fill,
    /// and expire, at an even pace from the start.
    Stagger { chunk_bytes: u32 },
}

/// One writer's file, and what it has sent there.
pub(crate) struct Writer {
    pub rank: usize,
    pub path: Arc<str>,
    pub sent: Mutex<Sent>,
}

impl Writer {
    pub fn outstanding(&self) -> MappedMutexGuard<'_, Outstanding> {
        MutexGuard::map(self.sent.lock(), |sent| sent.outstanding.as_mut().expect("its file is followed"))
    }
}

pub(crate) struct Sent {
    /// Its sequences are those of the producer's labels. It has no times, which would cost a clock reading and
    /// sixteen bytes for each record.
    pub history: WriterHistory,
    /// Takes the place of the history if the files are followed.
    pub outstanding: Option<Outstanding>,
    bytes: u64,
}

impl Sent {
    fn settle(&mut self, sequence: u32, outcome: &Outcome) {
        match (&mut self.outstanding, outcome) {
            (Some(outstanding), &Ok((offset, _))) => {
                outstanding.settle(sequence, Told::Acknowledged { offset, at: runtime::now() });
            }
            (Some(outstanding), Err(AppendError::Refused(_))) => outstanding.settle(sequence, Told::Refused),
            (Some(outstanding), Err(AppendError::Unknown(_))) => outstanding.settle(sequence, Told::Unknown),
            (None, &Ok((offset, _))) => self.history.acknowledge(sequence, offset, None),
            (None, Err(AppendError::Refused(_))) => self.history.refuse(sequence),
            (None, Err(AppendError::Unknown(_))) => {}
        }
    }

    pub fn take_history(&mut self) -> WriterHistory {
        std::mem::replace(&mut self.history, WriterHistory::new(WriterId(0)))
    }
}

pub struct Crowd {
    writers: Arc<[Writer]>,
    /// Each producer is moved into its own task while a window is running.
    producers: Mutex<Vec<Producer>>,
    payloads: Payloads,
    timer: Timer,
    mean_bytes: f64,
    rng: Mutex<crate::Rng>,
}

impl Crowd {
    /// Creates the files, and has every writer open its own.
    pub async fn gather(workload: &Workload, new_client: impl Fn() -> Client) -> Result<Self, Error> {
        let Workload { directory, writers: writer_count, sizes, seed, .. } = workload;
        let (zipf, payloads) =
            (Zipf::new(workload.files, workload.zipf), Payloads::of(workload.content, *seed));
        let new_writer = |number| {
            let rank = zipf.deal(number, *writer_count);
            let sent =
                Sent { history: WriterHistory::new(WriterId(number as _)), outstanding: None, bytes: 0 };
            Writer { rank, path: format!("{directory}/{rank}").into(), sent: Mutex::new(sent) }
        };
        let writers: Arc<[Writer]> = (0..*writer_count).map(new_writer).collect();
        let clients: Vec<_> = (0..workload.clients.min(*writer_count)).map(|_| new_client()).collect();
        let opening = (0..*writer_count).map(|writer| {
            let (client, rng) =
                (clients[writer % clients.len()].clone(), crate::rng(*seed, &[writer as u64]));
            let mut producer = Producer::new(writer as u32, client, payloads.clone(), sizes.clone(), rng);
            let path = writers[writer].path.clone();
            async move { producer.open(path).await.map(|()| producer) }
        });
        let producers = Mutex::new(stream::iter(opening).buffered(OPENS_AT_ONCE).try_collect().await?);
        let rng = Mutex::new(crate::rng(*seed, &[u64::MAX]));
        Ok(Self { writers, producers, payloads, timer: Timer::start(), mean_bytes: sizes.mean_bytes(), rng })
    }

    pub fn hottest_path(&self) -> &str {
        &self.writers[0].path
    }

    /// Payload bytes, in all windows and warm-ups so far.
    pub fn sent_bytes(&self) -> u64 {
        self.writers.iter().map(|writer| writer.sent.lock().bytes).sum()
    }

    /// Offers load until the window ends, and then waits for the outcomes.
    pub async fn run(&self, offer: Offer, window: &Arc<Window>) {
        let producers = std::mem::take(&mut *self.producers.lock());
        let tasks = producers.into_iter().zip(self.writers.iter()).map(|(mut producer, writer)| {
            let (pace, in_flight) = self.pace(offer, window);
            let sent_bytes_max = self.sent_bytes_max(offer, writer.rank);
            let watcher = Watcher { writers: self.writers.clone(), window: window.clone(), sent_bytes_max };
            let (give_up, given_up) = AbortHandle::new_pair();
            let task = tokio::spawn(async move {
                let running = async {
                    match pace {
                        Pace::Closed if in_flight == 1 || in_flight >= PIPELINED_MIN => {
                            producer.run_pipelined(in_flight, &watcher).await
                        }
                        _ => producer.run(pace, in_flight, &watcher).await,
                    }
                };
                let _ = Abortable::new(running, given_up).await;
                producer
            });
            (task, give_up)
        });
        let (tasks, give_ups): (Vec<_>, Vec<_>) = tasks.collect();
        let give_up = scopeguard::guard(give_ups, |all| all.iter().for_each(AbortHandle::abort));
        if !matches!(offer, Offer::Stagger { .. }) {
            window.ended().await;
        }
        let over = |limit| runtime::now() > window.until() + limit;
        let quiet = || over(SEND_TIMEOUT) && window.pending() == 0;
        while !tasks.iter().all(JoinHandle::is_finished) && !quiet() && !over(DRAIN_TIMEOUT) {
            runtime::sleep(DRAIN_POLL_INTERVAL).await;
        }
        drop(give_up);
        let producers = futures::future::try_join_all(tasks).await.expect("no producer panics");
        *self.producers.lock() = producers;
    }

    /// Reads every file, each reader one at a time, and compares it with what was sent and acknowledged. After an
    /// error, the crowd has lost that record.
    pub async fn read_back(&self, readers: Vec<Client>) -> Result<ReadBack, Error> {
        read_back::run(&self.writers, &self.payloads, readers).await
    }

    /// Has the records checked as they are appended, and then dropped at their `ages`. It must be called before any is sent, and
    /// takes the place of [`read_back`](Self::read_back).
    pub fn followers(&self, clients: Vec<Client>, directory: FilePath, ages: Ages) -> Followers {
        Followers::new(self.writers.clone(), self.payloads.clone(), clients, directory, ages)
    }

    fn sent_bytes_max(&self, offer: Offer, rank: usize) -> Option<u64> {
        let Offer::Stagger { chunk_bytes } = offer else { return None };
        // Multiples of the golden ratio are spread evenly over any run of ranks.
        let fraction = (rank as f64 * 0.618_033_988_75).fract();
        let writer_count = self.writers.iter().filter(|writer| writer.rank == rank).count();
        Some((fraction * f64::from(chunk_bytes)) as u64 / writer_count as u64)
    }

    fn pace(&self, offer: Offer, window: &Window) -> (Pace, usize) {
        match offer {
            Offer::Closed { in_flight } => (Pace::Closed, in_flight),
            Offer::Stagger { .. } => (Pace::Closed, 1),
            Offer::Open { mb_s } => {
                let records_s = mb_s * 1e6 / self.mean_bytes / self.writers.len() as f64;
                let span_s = 0.0..(window.until() - window.start).as_secs_f64();
                let rng = rand::SeedableRng::from_rng(&mut *self.rng.lock());
                let arrivals =
                    Arrivals::new(Arrival::Poisson, Rate { records_s, steps: Vec::new() }, span_s, rng);
                (Pace::Open { timer: self.timer.clone(), origin: window.start, arrivals }, usize::MAX)
            }
        }
    }
}

struct Watcher {
    writers: Arc<[Writer]>,
    window: Arc<Window>,
    sent_bytes_max: Option<u64>,
}

impl Observer for Watcher {
    fn route(&self, record: &Record) -> Route {
        let until = self.window.until();
        let writer = &self.writers[record.label.producer as usize];
        if record.due >= until || self.sent_bytes_max.is_some_and(|max| writer.sent.lock().bytes >= max) {
            return Route::Stop;
        }
        if !self.window.admit(record, runtime::now() > until + SEND_TIMEOUT) {
            return Route::Skip;
        }
        let mut sent = writer.sent.lock();
        if let Some(outstanding) = &mut sent.outstanding {
            outstanding.send(record.label.sequence, record.bytes);
        } else {
            sent.history.skip_to(record.label.sequence);
            sent.history.send(record.bytes as u32, None);
        }
        sent.bytes += record.bytes as u64;
        Route::To(writer.path.clone())
    }

    fn settled(&self, record: &Record, _: Option<&Attempt>, outcome: Outcome) -> Retry {
        let writer = &self.writers[record.label.producer as usize];
        writer.sent.lock().settle(record.label.sequence, &outcome);
        self.window.settle(record, writer.rank == 0, outcome.err());
        Retry::No
    }
}
