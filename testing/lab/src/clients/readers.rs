//! Readers of each kind.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Error, ReadOptions, Start, Stop};
use futures::future::join_all;
use rand::RngExt;
use tokio::task::JoinSet;

use super::consumers::consume;
use super::recorded_read::{RETRY_DELAY, RecordedRead, see};
use super::shared_state::LatestAck;
use super::worker::WorkerContext;
use super::{FileNames, RngStream};
use crate::history::{Event, Found, ReadMode, Time};
use crate::scenario::{MB, ReaderGroup, ReaderKind};

/// How long a tail stays with a file that its rank has left, for the appends that were under way.
const LINGER_S: f64 = 2.0;
/// How long after the run a resumed follower may take to read to the end of its file.
const LAST_READ_TIMEOUT_S: f64 = 15.0;
const MAX_SPOT_READS: usize = 256;

pub(super) async fn read(context: Arc<WorkerContext>, group: usize, reader: usize) {
    let given = context.scenario.readers[group].clone();
    let (ranks, set) = (given.ranks_of(reader, &context.scenario), context.scenario.set(&given.files));
    let (clock, duration_s) = (context.clock, context.scenario.duration_s);
    clock.sleep_until(given.start_s).await;
    let client = context.new_client();
    let scenario_reader = Arc::new(ScenarioReader { context, client, given, group, set });
    let stop = clock.instant(duration_s);
    match scenario_reader.given.kind {
        ReaderKind::Tail | ReaderKind::Resume => {
            _ = join_all(ranks.iter().map(|&rank| scenario_reader.clone().tail(rank))).await
        }
        ReaderKind::Consume => {
            let ScenarioReader { context, client, .. } = &*scenario_reader;
            let consume = |&rank| consume(context, client, group, reader, context.names[set].path(rank, 0));
            join_all(ranks.iter().map(consume)).await;
        }
        ReaderKind::Batch => _ = runtime::timeout_at(stop, scenario_reader.batch(&ranks)).await,
        ReaderKind::Spot => _ = runtime::timeout_at(stop, scenario_reader.spot(&ranks, reader)).await,
    }
}

struct ScenarioReader {
    context: Arc<WorkerContext>,
    client: Client,
    given: ReaderGroup,
    group: usize,
    set: usize,
}

impl ScenarioReader {
    fn names(&self) -> &FileNames {
        &self.context.names[self.set]
    }

    async fn open(&self, path: &str, mode: ReadMode) -> Result<RecordedRead<'_>, Error> {
        let tools = (&self.context.recorder, &self.context.payloads);
        if self.given.snapshots {
            return RecordedRead::open_new_snapshot(&self.client, path, self.group as u16, tools).await;
        }
        RecordedRead::open(&self.client, path, (self.group as u16, mode), self.given.by_number, tools).await
    }

    async fn note(&self, error: &Error) {
        self.context.recorder.record_failure(error);
        runtime::sleep(RETRY_DELAY).await;
    }

    async fn throttle(&self, bytes: usize) {
        if let Some(mb_s) = self.given.mb_s {
            let shares = self.context.options.share.count.min(self.given.count) as f64;
            let paid = self
                .context
                .shared
                .reserve_read_time(self.group, Duration::from_secs_f64(bytes as f64 * shares / MB / mb_s));
            if paid > runtime::now() {
                runtime::sleep_until(paid).await;
            }
        }
    }

    /// Reads on after failures, until the file ends or is gone.
    async fn drain(&self, read: &mut RecordedRead<'_>) {
        loop {
            match read.next().await {
                Ok(Some(bytes)) => self.throttle(bytes).await,
                Ok(None) | Err(Error::Removed) => return,
                Err(error) => self.note(&error).await,
            }
            tokio::task::consume_budget().await;
        }
    }

    async fn batch(&self, ranks: &[usize]) {
        loop {
            for &rank in ranks {
                let mut read = loop {
                    match self
                        .open(&self.names().path_at(rank, self.context.clock.now()), ReadMode::Batch)
                        .await
                    {
                        Ok(read) => break Some(read),
                        Err(Error::NotFound(_)) => break None,
                        Err(error) => self.note(&error).await,
                    }
                };
                if let Some(read) = &mut read {
                    self.drain(read).await;
                }
            }
            if !self.given.loops {
                return;
            }
            // Files that are still empty would otherwise be asked for flat out.
            runtime::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Follows a rank from file to file. A new file is read from its start, and one that already has records from its
    /// end, except by a `resume` reader.
    async fn tail(self: Arc<Self>, rank: usize) {
        let (names, clock) = (self.names(), self.context.clock);
        let mut follows = JoinSet::new();
        let mut is_new =
            self.given.start_s == 0.0 && self.context.options.restarts == 0 && names.set.preload_mb == 0.0;
        let mut from_s = if self.context.options.restarts == 0 { self.given.start_s } else { clock.now() };
        loop {
            let path = names.path_at(rank, from_s);
            let mut changes = std::iter::successors(names.next_change(from_s), |&at| names.next_change(at));
            let until_s = changes.find(|&at| names.path_at(rank, at) != path);
            let rotates = until_s.is_some_and(|at| names.generation_at(at) != names.generation_at(from_s));
            let mode = match self.given.kind {
                ReaderKind::Resume => ReadMode::Resume,
                _ if is_new => ReadMode::TailFromStart,
                _ => ReadMode::TailFromEnd,
            };
            follows.spawn(self.clone().follow(path, mode, until_s, rotates));
            let Some(until_s) = until_s else { break };
            clock.sleep_until(until_s).await;
            (from_s, is_new) = (until_s, rotates);
        }
        follows.join_all().await;
    }

    async fn follow(self: Arc<Self>, path: Arc<str>, mode: ReadMode, until_s: Option<Time>, rotates: bool) {
        let (clock, end_s) = (self.context.clock, self.context.scenario.end_s());
        let mut leave =
            pin!(clock.sleep_until(until_s.map_or(end_s, |until_s| end_s.min(until_s + LINGER_S))));
        let mut read = loop {
            tokio::select! {
                biased;
                () = &mut leave => return,
                opened = self.open(&path, mode) => match opened {
                    Ok(read) => break read,
                    Err(error) => self.note(&error).await,
                },
            }
        };
        if let Some(every_s) = self.given.every_s {
            let deadline = clock.instant(end_s + LAST_READ_TIMEOUT_S);
            if self.given.by_time {
                _ = runtime::timeout_at(deadline, self.read_by_windows(every_s, &mut read, &path)).await;
                return;
            }
            tokio::select! {
                () = leave => {}
                () = self.resume_every(Duration::from_secs_f64(every_s), &mut read, &path) => return,
            }
            _ = runtime::timeout_at(deadline, self.read_to_end(&mut read, &path)).await;
            return;
        }
        tokio::select! {
            () = leave => {}
            () = self.drain(&mut read) => return,
        }
        // A slow tail finishes a generation that has closed.
        while rotates && clock.now() < end_s {
            match runtime::timeout(Duration::from_secs(1), read.next()).await {
                Ok(Ok(Some(bytes))) => {
                    _ = runtime::timeout_at(clock.instant(end_s), self.throttle(bytes)).await
                }
                Ok(Ok(None) | Err(Error::Removed)) => return,
                _ => break,
            }
        }
        self.context.recorder.record(&Event::Left { read: read.id });
        _ = read.audit(&self.client, &path).await;
    }

    /// Follows a file until it is gone, by a new reader after each interval.
    async fn resume_every(&self, interval: Duration, read: &mut RecordedRead<'_>, path: &str) {
        while runtime::timeout(interval, self.drain(read)).await.is_err()
            && self.resume(read, path, true).await
        {}
    }

    /// Reads adjacent windows of time as soon as each has passed, and once the run is over, all that is left (T10).
    async fn read_by_windows(&self, every_s: f64, read: &mut RecordedRead<'_>, path: &str) {
        let (mut from, mut until) = (Start::Beginning, runtime::wall_time());
        loop {
            until += Duration::from_secs_f64(every_s);
            let to = (self.context.clock.now() < self.context.scenario.end_s()).then_some(Stop::Time(until));
            let options =
                ReadOptions { from, to, number_order: self.given.by_number, ..ReadOptions::default() };
            while let Err(error) = read.open_window(&self.client, path, options.clone()).await {
                self.note(&error).await;
                if !error.is_transient() {
                    return;
                }
            }
            self.drain(read).await;
            if options.to.is_none() {
                return;
            }
            from = Start::Time(until);
        }
    }

    /// Reads from the cursor to the end of the file, whatever the group's cap.
    async fn read_to_end(&self, read: &mut RecordedRead<'_>, path: &str) {
        let mut is_open = self.resume(read, path, false).await;
        while is_open {
            match read.next().await {
                Ok(Some(_)) => {}
                Ok(None) | Err(Error::Removed) => is_open = false,
                Err(error) => self.note(&error).await,
            }
        }
    }

    /// Resumes through a new client, as a restarted program would. Returns false if the cursor is refused.
    async fn resume(&self, read: &mut RecordedRead<'_>, path: &str, follow: bool) -> bool {
        let client = self.context.new_client();
        while let Err(error) = read.resume(&client, path, follow).await {
            self.note(&error).await;
            if !error.is_transient() {
                return false;
            }
        }
        true
    }

    /// Reads single records at a steady rate. Each is the latest acknowledged record of a file, preferably one that has
    /// had a new acknowledgement since the last read.
    async fn spot(self: Arc<Self>, ranks: &[usize], reader: usize) {
        let context = &self.context;
        let gap =
            Duration::from_secs_f64(self.given.count as f64 / self.given.per_s.expect("it was checked"));
        let mut rng = RngStream::Spots.rng(context.scenario.seed, self.group, reader);
        let (mut due, mut reads) = (runtime::now() + gap.mul_f64(rng.random()), JoinSet::new());
        let mut seen = vec![None; self.names().set.count];
        loop {
            context.timer.sleep_until(due).await;
            due = due + gap;
            let now_s = context.clock.now();
            let files = ranks.iter().map(|&rank| self.names().file_at(rank, now_s));
            let latest: Vec<_> =
                files.filter_map(|file| Some((file, context.shared.latest_ack(self.set, file)?))).collect();
            let fresh: Vec<_> =
                latest.iter().filter(|(file, ack)| seen[*file].replace(*ack) != Some(*ack)).collect();
            let choice = if fresh.is_empty() { latest.iter().collect() } else { fresh };
            while reads.try_join_next().is_some() {}
            if !choice.is_empty() && reads.len() < MAX_SPOT_READS {
                let &(file, ack) = choice[rng.random_range(0..choice.len())];
                reads.spawn(self.clone().read_one(file, ack));
            }
            self.throttle(0).await;
        }
    }

    fn may_be_retired(&self, generation: usize) -> bool {
        let set = &self.names().set;
        let (Some(every_s), Some(keep)) = (set.rotate_every_s, set.keep_generations) else { return false };
        self.context.clock.now() >= (generation + keep as usize) as f64 * every_s
    }

    async fn read_one(self: Arc<Self>, place: usize, LatestAck { file, generation, offset }: LatestAck) {
        let (recorder, path) = (&self.context.recorder, self.names().path(place, generation));
        let found = match self.client.read_acknowledged(&path, offset).await {
            Ok(record) => Found::Record(see(&record, &self.context.payloads)),
            Err(Error::NoRecord { .. } | Error::NotFound(_) | Error::Removed) => Found::Nothing,
            Err(error) => return recorder.record_failure(error),
        };
        // The lab may have removed the file, and a late producer made its name again. If the name still leads to
        // it, it did so all along.
        if self.may_be_retired(generation) {
            match self.client.open(&path, false).await {
                Ok(opened) if opened.file == file => {}
                Ok(_) | Err(Error::NotFound(_)) => return,
                Err(error) => return recorder.record_failure(error),
            }
        }
        recorder.record(&Event::Spot { group: self.group as u16, file, offset, found });
        if let Found::Record(seen) = found {
            self.throttle(seen.bytes as usize).await;
        }
    }
}
