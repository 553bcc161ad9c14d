//! Where a partition's log starts (T6).
//!
//! A trim of a wide file leaves gaps among its lowest numbers. A fetch can't say whether its consumer began after the trim or
//! was overtaken by it, so the log starts above the gaps, and every lower offset is out of range, as on Kafka. Only records
//! that were due to go are hidden by that. The gaps of a trim that was forced, or took a skipped lease, stay in the log as losses.

use client::{Client, Error, FileNumbers, Opened};
use protocol::RecordNumber;
use protocol::level::Added;
use protocol::messages::numbers::{LeapCause, ListRuns};

use super::losses::first_leap_among;

pub async fn log_start(client: &Client, opened: &Opened) -> Result<RecordNumber, Error> {
    log_start_among(client, opened, client.catalog_numbers_of(opened.clone()).await?).await
}

/// The leap of a loss that hasn't been trimmed stays in the log, so that new consumers stop there too.
pub async fn log_start_among(
    client: &Client,
    opened: &Opened,
    numbers @ FileNumbers { first, .. }: FileNumbers,
) -> Result<RecordNumber, Error> {
    let trimmed_below = end_of_orderly_trims(client, opened, numbers).await?;
    let is_loss = |cause| matches!(cause, LeapCause::GivenUp | LeapCause::DestroyedLease);
    let leap = first_leap_among(client, opened, first..trimmed_below, is_loss).await?;
    Ok(leap.map_or(trimmed_below, |leap| leap.numbers.start).max(first))
}

/// No stored record from this number on was due to go, and any gap that a trim has left there is a loss.
pub async fn end_of_orderly_trims(
    client: &Client,
    opened: &Opened,
    FileNumbers { first, trimmed_below, .. }: FileNumbers,
) -> Result<RecordNumber, Error> {
    if trimmed_below <= first {
        return Ok(trimmed_below);
    }
    let page = client.call(&ListRuns { added: Added, file: opened.file, from: first, limit: 1 }).await?;
    Ok(page.forced_gaps_from.unwrap_or(page.numbers.trimmed_below))
}
