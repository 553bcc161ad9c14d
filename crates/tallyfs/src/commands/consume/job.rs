//! Running the user's command on some records.

use std::ffi::OsString;
use std::pin::pin;
use std::process::{Command, ExitStatus};

use anyhow::{Context, Error, Result, anyhow, bail};
use client::{Batch, Record, RecordNumber};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::signal::unix::{SignalKind, signal};

use crate::batch_input::BatchInput;
use crate::records::Format;
use crate::signals;

pub struct Job<'a> {
    pub command: &'a [OsString],
    pub format: Format,
    pub is_format_given: bool,
    pub stop: Shared<BoxFuture<'static, ()>>,
}

/// A batch, or some consecutive records of one. It has at least one.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub batch: &'a Batch,
    /// That of the batch's file among several.
    pub path: Option<&'a str>,
    pub records: &'a [Record],
    pub first: RecordNumber,
}

impl Part<'_> {
    /// The first half keeps the first number, so that its output replaces any that the whole has left.
    pub fn halves(self) -> Option<[Self; 2]> {
        let (front, back) = self.records.split_at(self.records.len().div_ceil(2));
        let first = back.first()?.number.expect("a consumer reads by number");
        Some([Self { records: front, ..self }, Self { records: back, first, ..self }])
    }

    pub fn uncommitted(&self) -> String {
        format!(
            "so the batch from number {} was not committed, and will come again",
            self.batch.numbers().start
        )
    }
}

impl Job<'_> {
    pub fn check_format(&self, part: &Part<'_>) -> Result<()> {
        let has_newline = |record: &&Record| record.data.contains(&b'\n');
        if !self.is_format_given
            && self.format == Format::Lines
            && let Some(number) = part.records.iter().find(has_newline).and_then(|record| record.number)
        {
            bail!(
                "record {number} has a newline in it, so the command would take it for several; use --format json, or \
                 --format lines if that doesn't matter"
            );
        }
        Ok(())
    }

    /// The inner error is the status of a command that failed, which may be the fault of a record. The outer one never is.
    pub async fn run(&self, part: &Part<'_>) -> Result<Result<(), ExitStatus>> {
        let program = self.command[0].display();
        let input = BatchInput::new(part.records, part.path, self.format)
            .context("can't prepare the batch as input")?;
        let mut command = Command::new(&self.command[0]);
        command
            .args(&self.command[1..])
            .env("TALLYFS_FIRST_NUMBER", part.first.to_string())
            .env("TALLYFS_FILE_ID", part.batch.file().to_string())
            .stdin(input.stdin()?);
        if let Some(path) = part.path {
            command.env("TALLYFS_PATH", path);
        }
        let status =
            run_to_exit(command, self.stop.clone()).await.with_context(|| format!("can't run {program}"))?;
        if !status.success() {
            return Ok(Err(status));
        }
        if !input.was_read_whole()? {
            bail!(
                "{program} read only part of its input, or none, {}; have it read to the end",
                part.uncommitted()
            );
        }
        Ok(Ok(()))
    }

    pub fn failure(&self, part: &Part<'_>, status: ExitStatus) -> Error {
        anyhow!("{} failed ({status}), {}", self.command[0].display(), part.uncommitted())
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
