//! Follows each of a crowd's files, and checks every record before retention drops it. So a run of any length takes bounded
//! memory and disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Error, ReadOptions, Reader};
use futures::future::select_all;
use parking_lot::Mutex;
use protocol::FilePath;
use protocol::messages::housekeeping::{Retention, SetRetention};
use runtime::Task;

use crate::crowd::Writer;
use crate::outstanding::Outstanding;
use crate::{Label, Payloads, ReadBack};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A record that hasn't been delivered this long after the load has ended counts as missing.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

/// How long chunks are kept.
#[derive(Clone, Copy)]
pub struct Ages {
    pub usual: Duration,
    pub of_every_second_file: Option<Duration>,
}

pub struct Followers {
    writers: Arc<[Writer]>,
    payloads: Payloads,
    clients: Vec<Client>,
    directory: FilePath,
    ages: Ages,
    longest_lag: Mutex<Duration>,
}

impl Followers {
    pub(crate) fn new(
        writers: Arc<[Writer]>,
        payloads: Payloads,
        clients: Vec<Client>,
        directory: FilePath,
        ages: Ages,
    ) -> Self {
        writers.iter().for_each(|writer| writer.sent.lock().outstanding = Some(Outstanding::default()));
        Self { writers, payloads, clients, directory, ages, longest_lag: Mutex::default() }
    }

    /// The longest that an acknowledged record has waited for its follower, since the last call.
    pub fn take_longest_lag(&self) -> Duration {
        std::mem::take(&mut self.longest_lag.lock())
    }

    /// Follows the files while `load` runs, and then until they have caught up.
    pub async fn beside<T>(&self, load: impl Future<Output = T>) -> Result<(T, ReadBack), Error> {
        let began = runtime::now();
        let files: BTreeMap<_, _> = self.writers.iter().enumerate().map(|(at, it)| (it.rank, at)).collect();
        let mut tasks = Vec::new();
        for (rank, writer) in files {
            let options = ReadOptions { follow: true, ..ReadOptions::default() };
            let client = &self.clients[rank % self.clients.len()];
            let reader = client.reader(&self.writers[writer].path, options).await?;
            tasks.push(Task::spawn(follow(reader, writer, self.writers.clone(), self.payloads.clone())));
        }
        let ended = Mutex::new(None);
        let loading = async {
            let outcome = load.await;
            *ended.lock() = Some(runtime::now());
            Ok(outcome)
        };
        let (outcome, ()) = tokio::select! {
            both = futures::future::try_join(loading, self.keep_retention(&ended)) => both?,
            (error, ..) = select_all(tasks) => return Err(error),
        };
        self.writers.iter().for_each(|writer| writer.outstanding().end());
        self.fetch_acknowledged_copies().await?;
        let mut total = ReadBack { elapsed: began.elapsed(), ..ReadBack::default() };
        self.writers.iter().for_each(|writer| total.add(&writer.outstanding().found));
        Ok((outcome, total))
    }

    /// Each rule with its age, as it is before it has been set.
    async fn rules(&self) -> Result<Vec<(SetRetention, Duration)>, Error> {
        let mut ages = BTreeMap::from([(self.directory.clone(), self.ages.usual)]);
        if let Some(age) = self.ages.of_every_second_file {
            for writer in self.writers.iter().filter(|writer| writer.rank % 2 == 1) {
                ages.insert(writer.path.parse()?, age);
            }
        }
        let mut rules = Vec::new();
        for (path, age) in ages {
            let node = self.clients[0].look_up(path.as_str()).await?;
            let node = node.ok_or_else(|| Error::NotFound(path.clone()))?;
            rules.push((SetRetention { path, node, retention: None }, age));
        }
        Ok(rules)
    }

    /// Keeps each retention rule in force, except while a follower lags so far that it might lose a record to it.
    async fn keep_retention(&self, ended: &Mutex<Option<runtime::Instant>>) -> Result<(), Error> {
        let mut rules = self.rules().await?;
        loop {
            let ended = *ended.lock();
            self.fetch_acknowledged_copies().await?;
            let oldest = self.writers.iter().filter_map(|it| it.outstanding().undelivered_since()).min();
            if ended.is_some_and(|at| oldest.is_none() || at.elapsed() > CATCH_UP_TIMEOUT) {
                return Ok(());
            }
            let lag = oldest.map_or(Duration::ZERO, |since| since.elapsed());
            let longest = lag.max(self.take_longest_lag());
            *self.longest_lag.lock() = longest;
            for (rule, age) in &mut rules {
                let wanted = Some(Retention::new((lag < *age / 3).then_some(*age), None));
                if wanted != rule.retention {
                    rule.retention = wanted;
                    self.clients[0].change(rule).await?;
                }
            }
            runtime::sleep(CHECK_INTERVAL).await;
        }
    }

    async fn fetch_acknowledged_copies(&self) -> Result<(), Error> {
        for (producer, writer) in (0..).zip(self.writers.iter()) {
            let to_fetch = std::mem::take(&mut writer.outstanding().to_fetch);
            for (sequence, offset) in to_fetch {
                let label = match self.clients[0].read_acknowledged(&writer.path, offset).await {
                    Ok(record) => self.payloads.verify(&record.data),
                    Err(Error::NoRecord { .. }) => None,
                    Err(error) => return Err(error),
                };
                writer.outstanding().found.misplaced +=
                    u64::from(label != Some(Label { producer, sequence }));
            }
        }
        Ok(())
    }
}

/// Runs until the reader fails. A record that none of the file's writers sent is counted against `any_writer` of it.
async fn follow(mut reader: Reader, any_writer: usize, writers: Arc<[Writer]>, payloads: Payloads) -> Error {
    let any_writer = &writers[any_writer];
    loop {
        let record = match reader.next().await {
            Ok(record) => record.expect("a follower has no end"),
            Err(error) => return error,
        };
        let label = payloads.verify(&record.data);
        match label.and_then(|label| Some((writers.get(label.producer as usize)?, label.sequence))) {
            Some((writer, sequence)) if writer.rank == any_writer.rank => {
                writer.outstanding().deliver(sequence, record.data.len(), record.offset);
            }
            _ => any_writer.outstanding().found.corrupt += 1,
        }
    }
}
