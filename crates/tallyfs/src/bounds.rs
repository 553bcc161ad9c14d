//! The places at which a read or a trim starts and stops, as flags give them.

use std::time::SystemTime;

use anyhow::Error;
use client::{Client, ReadOptions, Start, Stop};
use protocol::{FilePath, Offset, RecordNumber};

use crate::output::say;

/// Says that offsets are only places in the file, and not where another reader had got to (W7).
#[derive(Clone, Copy, clap::Args)]
pub struct Seek {
    /// Take offsets even where the file was wide. Newer records may lie at lower offsets, so resuming with this MISSES
    /// records, unless the offset came from `tail -f --order offset`
    #[arg(long, requires = "offsets")]
    seek: bool,
}

impl Seek {
    pub fn start(self, offset: Offset) -> Start {
        if self.seek { Start::Seek(offset) } else { Start::Offset(offset) }
    }

    pub fn stop(self, offset: Offset) -> Stop {
        if self.seek { Stop::Seek(offset) } else { Stop::Offset(offset) }
    }
}

/// The window of time that a read covers (T10).
#[derive(Clone, Copy, clap::Args)]
pub struct Window {
    /// Start with the records that the cluster took at this time: 2027-01-08T09:30:00Z, a date in UTC, or 2h for that long ago
    #[arg(long, value_name = "TIME", value_parser = client::parse_time, conflicts_with_all = ["from", "from_number"])]
    since: Option<SystemTime>,
    /// Stop before the records of this time, just where --since would start. It waits until the time is 2 s past
    #[arg(long, value_name = "TIME", value_parser = client::parse_time, conflicts_with = "to_number")]
    until: Option<SystemTime>,
}

impl Window {
    pub fn start(self) -> Option<Start> {
        self.since.map(Start::Time)
    }

    pub fn stop(self) -> Option<Stop> {
        self.until.map(Stop::Time)
    }
}

pub fn check_numbers(from: Option<RecordNumber>, to: Option<RecordNumber>) -> anyhow::Result<()> {
    anyhow::ensure!(from.zip(to).is_none_or(|(from, to)| from <= to), "--from-number is beyond --to-number");
    Ok(())
}

/// Turns the refusal of a bare offset into one that names the command's own flags. `instead` is an imperative.
///
/// It doesn't name `--seek`, with which a consumer that is resuming would miss records.
pub fn advise(error: client::Error, instead: &str) -> Error {
    match error {
        client::Error::AmbiguousOffset { offset } => anyhow::anyhow!(
            "the file was wide at offset {offset}: records at lower offsets may be newer than those there, so an \
             offset can't mark how far a reader had got. Instead, {instead}"
        ),
        other => other.into(),
    }
}

/// Says on stderr if the file's offsets aren't in order of time, unless the read goes on from a cursor or is by numbers.
pub async fn warn_of_order(client: &Client, path: &FilePath, options: &ReadOptions) {
    if let Some(warning) = client.order_warning_for(path.as_str(), options).await {
        say!("warning: {warning}");
    }
}
