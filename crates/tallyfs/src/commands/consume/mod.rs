mod dead_letters;
mod job;

use std::ffi::OsString;

use anyhow::{Result, bail};
use client::{Batch, Client, ConsumeOptions, Error, FilesConsumer};
use futures::FutureExt;
use protocol::FilePath;
use protocol::messages::consumers::{BATCH_RECORDS_MAX, ConsumerName};

use self::dead_letters::DeadLetters;
use self::job::{Job, Part};
use crate::exit::Exit;
use crate::output::say;
use crate::records::Format;
use crate::{Global, signals};

/// Give a file's records to a command in batches, from a place that the cluster keeps
///
/// The command runs once for each batch, with the records on its stdin, and the batch is committed only if it reads them all
/// and exits with 0. Otherwise this stops, and the batch comes again. Its file's id is in TALLYFS_FILE_ID, and its
/// first number in TALLYFS_FIRST_NUMBER. Only the two together name it, since each file's numbers begin at 0.
///
/// For a directory, or a quoted pattern, each batch is from one file, whose path is in TALLYFS_PATH.
/// With --follow it also takes up new files.
#[derive(clap::Args)]
pub struct Consume {
    /// The name under which the place is kept. A new one starts at the file's oldest record
    name: ConsumerName,
    path: FilePath,
    /// Share the records with every other worker of this name. Without it, this takes the name over
    #[arg(long)]
    shared: bool,
    /// The most records in a batch
    #[arg(long, value_name = "N", default_value_t = ConsumeOptions::default().batch_records)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(BATCH_RECORDS_MAX)))]
    batch: u32,
    /// At the end of the file, wait for more records
    #[arg(short, long)]
    follow: bool,
    /// How the command gets the records [default: lines]
    #[arg(long)]
    format: Option<Format>,
    /// Go on past records that were trimmed or lost before this consumer got to them, or that can't be decoded
    #[arg(long)]
    allow_gaps: bool,
    /// If the command fails, halve its batch until a record fails alone. Then append that record to this file, and go on
    #[arg(long, value_name = "PATH")]
    dead_letter: Option<FilePath>,
    /// How often a record must fail alone before it goes to --dead-letter
    #[arg(long, value_name = "N", default_value_t = 3, requires = "dead_letter")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_attempts: u32,
    /// The command and its arguments
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

impl Consume {
    pub async fn run(self, global: &Global) -> Result<()> {
        let options = ConsumeOptions {
            shared: self.shared,
            batch_records: self.batch,
            follow: self.follow,
            allow_gaps: self.allow_gaps,
            on_gap: crate::records::warn_of_gaps(),
            give_up_after: global.cluster.read_options().give_up_after,
            ..ConsumeOptions::default()
        };
        let client = global.cluster.connect().await?;
        let mut consumer = client.consume_files(self.name.as_str(), self.path.as_str(), options).await?;
        let consumed = self.consume(&mut consumer, &client, global).await;
        consumer.close().await;
        consumed
    }

    async fn consume(&self, consumer: &mut FilesConsumer, client: &Client, global: &Global) -> Result<()> {
        let dead_letters = match &self.dead_letter {
            Some(path) if consumer.takes(path) => {
                let reason = format!(
                    "the records in {path} would be consumed again; put --dead-letter outside {}",
                    self.path
                );
                return Err(Exit::Usage.because(reason));
            }
            Some(path) => Some(DeadLetters::open(client, path, self.max_attempts, global).await?),
            None => None,
        };
        let stop = signals::stop_requested()?.boxed().shared();
        let format = Format::choose(self.format, global.json);
        let job = Job {
            command: &self.command,
            format,
            is_format_given: self.format.is_some(),
            stop: stop.clone(),
        };
        let mut first_skipped = None;
        loop {
            let batch = tokio::select! {
                biased;
                () = stop.clone() => break,
                batch = consumer.next() => batch?,
            };
            let Some(batch) = batch else { return Ok(first_skipped.map_or(Ok(()), Err)?) };
            first_skipped = first_skipped.or(batch.skipped.first().filter(|_| !self.allow_gaps).cloned());
            if let Err(error) = process(&batch, consumer.path(), &job, dead_letters.as_ref()).await {
                batch.release().await;
                return Err(match consumer.path() {
                    Some(path) => error.context(format!("in {path}")),
                    None => error,
                });
            }
            tokio::select! {
                committed = batch.commit() => match committed {
                    // The batch is either done or another worker's, so the rest of the pool's work is unaffected.
                    Err(error @ (Error::ClaimLapsed | Error::Unknown(_))) if self.shared => say!("tallyfs: {error}"),
                    // The consumer reports that when it next comes to the file.
                    Err(Error::Removed) if consumer.path().is_some() => {}
                    committed => committed?,
                },
                _ = stop.clone().then(|()| signals::stopped_again()) => {
                    bail!(Error::Unknown("stopped again, so the last batch may not have been committed".to_owned()))
                }
            }
        }
        anyhow::ensure!(self.follow, "interrupted before the end; run it again to go on");
        Ok(first_skipped.map_or(Ok(()), Err)?)
    }
}

/// `path` is that of the batch's file among several.
async fn process(
    batch: &Batch,
    path: Option<&str>,
    job: &Job<'_>,
    dead_letters: Option<&DeadLetters>,
) -> Result<()> {
    batch.skipped.iter().for_each(|error| say!("tallyfs: {error}"));
    if batch.records.is_empty() {
        return Ok(());
    }
    let whole = Part { batch, path, records: &batch.records, first: batch.numbers().start };
    job.check_format(&whole)?;
    match dead_letters {
        Some(dead_letters) => dead_letters.process(whole, job).await,
        None => job.run(&whole).await?.map_err(|status| job.failure(&whole, status)),
    }
}
