use std::ffi::OsString;
use std::pin::pin;
use std::process::{Command, ExitStatus};

use anyhow::{Context, Result, bail};
use client::{Batch, ConsumeOptions, Error};
use futures::FutureExt;
use protocol::FilePath;
use protocol::messages::consumers::{BATCH_RECORDS_MAX, ConsumerName};
use tokio::signal::unix::{SignalKind, signal};

use crate::batch_input::BatchInput;
use crate::output::say;
use crate::records::Format;
use crate::{Global, signals};

/// Give a file's records to a command in batches, from a place that the cluster keeps
///
/// The command runs once for each batch, with the records on its stdin, and the batch is committed only if it reads them all
/// and exits with 0. Otherwise this stops, and the batch comes again. The batch's first number is in TALLYFS_FIRST_NUMBER.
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
        let format = Format::choose(self.format, global.json);
        let client = global.cluster.connect().await?;
        let mut consumer = client.consumer(self.name.as_str(), self.path.as_str(), options).await?;
        let stop = signals::stop_requested()?.shared();
        let mut first_skipped = None;
        loop {
            let batch = tokio::select! {
                biased;
                () = stop.clone() => break,
                batch = consumer.next() => batch?,
            };
            let Some(batch) = batch else { return Ok(first_skipped.map_or(Ok(()), Err)?) };
            first_skipped = first_skipped.or(batch.skipped.first().filter(|_| !self.allow_gaps).cloned());
            if let Err(error) = self.process(&batch, format, stop.clone()).await {
                batch.release().await;
                return Err(error);
            }
            tokio::select! {
                committed = batch.commit() => match committed {
                    // The batch is either done or another worker's, so the rest of the pool's work is unaffected.
                    Err(error @ (Error::ClaimLapsed | Error::Unknown(_))) if self.shared => say!("tallyfs: {error}"),
                    committed => committed?,
                },
                _ = stop.clone().then(|()| signals::stopped_again()) => {
                    bail!(Error::Unknown("stopped again, so the last batch may not have been committed".to_owned()))
                }
            }
        }
        consumer.close().await;
        anyhow::ensure!(self.follow, "interrupted before the end; run it again to go on");
        Ok(first_skipped.map_or(Ok(()), Err)?)
    }

    async fn process(&self, batch: &Batch, format: Format, stop: impl Future<Output = ()>) -> Result<()> {
        batch.skipped.iter().for_each(|error| say!("tallyfs: {error}"));
        if batch.records.is_empty() {
            return Ok(());
        }
        let has_newline = |record: &&client::Record| record.data.contains(&b'\n');
        if self.format.is_none()
            && format == Format::Lines
            && let Some(number) = batch.records.iter().find(has_newline).and_then(|record| record.number)
        {
            bail!(
                "record {number} has a newline in it, so the command would take it for several; use --format json, or \
                 --format lines if that doesn't matter"
            );
        }
        let (program, first) = (self.command[0].display(), batch.numbers().start);
        let input = BatchInput::new(&batch.records, format).context("can't prepare the batch as input")?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).env("TALLYFS_FIRST_NUMBER", first.to_string()).stdin(input.stdin()?);
        let status = run_to_exit(command, stop).await.with_context(|| format!("can't run {program}"))?;
        let uncommitted = format!("so the batch from number {first} was not committed, and will come again");
        if !status.success() {
            bail!("{program} failed ({status}), {uncommitted}");
        }
        if !input.was_read_whole()? {
            bail!("{program} read only part of its input, or none, {uncommitted}; have it read to the end");
        }
        Ok(())
    }
}

/// The first request to stop lets the command finish its batch, and the second kills it.
async fn run_to_exit(mut command: Command, stop: impl Future<Output = ()>) -> Result<ExitStatus> {
    let mut exits = signal(SignalKind::child())?;
    let mut child = command.spawn()?;
    let mut stopped_again = pin!(stop.then(|()| signals::stopped_again()).fuse());
    loop {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        tokio::select! {
            _ = exits.recv() => {}
            _ = &mut stopped_again => child.kill()?,
        }
    }
}
