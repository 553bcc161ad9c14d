//! Finding the records that make a command fail, and setting them aside.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result};
use client::{AppendOptions, Client, NewRecord, Record};
use protocol::FilePath;
use protocol::pack::KafkaFields;

use super::job::{Job, Part};
use crate::Global;
use crate::output::say;

/// The wait before a record's second attempt. Each later one is twice as long, up to the maximum.
const RETRY_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(10);

pub struct DeadLetters {
    client: Client,
    options: AppendOptions,
    path: FilePath,
    attempts_max: u32,
}

impl DeadLetters {
    /// It makes the file now, so that a bad path or a missing right shows before the first bad record does.
    pub async fn open(client: &Client, path: &FilePath, attempts_max: u32, global: &Global) -> Result<Self> {
        let options = global.cluster.append_options();
        let opened = client.appender_with(path.as_str(), options.clone()).await;
        opened.with_context(|| format!("can't use {path} for dead letters"))?;
        Ok(Self { client: client.clone(), options, path: path.clone(), attempts_max })
    }

    /// Returns once each record has been in a run that succeeded, or has been saved as a dead letter. They go in order.
    pub async fn process(&self, whole: Part<'_>, job: &Job<'_>) -> Result<()> {
        let mut parts = vec![(whole, 1)];
        while let Some((part, attempt)) = parts.pop() {
            let Err(status) = job.run(&part).await? else { continue };
            let is_last_attempt = attempt >= self.attempts_max;
            let delay = match part.halves() {
                None if !is_last_attempt => {
                    RETRY_DELAY.saturating_mul(1 << (attempt - 1).min(16)).min(RETRY_DELAY_MAX)
                }
                _ => Duration::ZERO,
            };
            if was_asked_to_stop(status) || runtime::timeout(delay, job.stop.clone()).await.is_ok() {
                return Err(job.failure(&part, status));
            }
            match part.halves() {
                Some([front, back]) => parts.extend([(back, 1), (front, 1)]),
                None if is_last_attempt => self.store(&part, status).await?,
                None => parts.push((part, attempt + 1)),
            }
        }
        Ok(())
    }

    async fn store(&self, part: &Part<'_>, status: ExitStatus) -> Result<()> {
        let (record, path) = (&part.records[0], &self.path);
        let number = record.number.expect("a consumer reads by number");
        let name = part.path.map_or(format!("record {number}"), |file| format!("record {number} of {file}"));
        self.append(record)
            .await
            .with_context(|| format!("can't save {name} in {path}, {}", part.uncommitted()))?;
        say!("tallyfs: {name} failed ({status}) on attempt {}, and is now in {path}", self.attempts_max);
        Ok(())
    }

    /// An appender goes with its file, which an operator may have moved aside since the last record. So each opens the path.
    async fn append(&self, record: &Record) -> Result<()> {
        let appender = self.client.appender_with(self.path.as_str(), self.options.clone()).await?;
        let headers = Vec::from_iter(
            record.headers.iter().map(|(name, value)| (name.to_owned(), value.to_vec().into())),
        );
        let nulls = record.headers.iter_with_nulls().enumerate().filter(|(_, (_, value))| value.is_none());
        let null_headers = Vec::from_iter(nulls.map(|(nth, _)| nth));
        let copy = NewRecord { key: record.key.as_deref(), headers: &headers, value: &record.data };
        let fields = KafkaFields {
            time_ms: record.timestamp_ms,
            is_null: record.is_null,
            null_headers: &null_headers,
        };
        if fields == KafkaFields::default() {
            appender.append_record(copy).await?;
        } else {
            appender.append_copy(copy, fields).await?;
        }
        Ok(appender.flush().await?)
    }
}

/// Ctrl-C and a service manager signal the command too, and it may end before this process has seen its own signal. A shell
/// reports such an end as 128 more than the signal.
fn was_asked_to_stop(status: ExitStatus) -> bool {
    matches!(status.signal().or(status.code().map(|code| code - 128)), Some(libc::SIGINT | libc::SIGTERM))
}
