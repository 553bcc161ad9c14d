//! Keeping a consumer from starting beyond the leap that would tell it of a loss (T5, T6).

use std::ops::Range;

use client::{Client, Error, Opened};
use protocol::RecordNumber;
use protocol::level::Added;
use protocol::messages::numbers::{Leap, LeapCause, ListRuns, RUNS_PER_PAGE_MAX};

/// The first leap that starts at one of these numbers, and whose cause `counts`.
pub async fn first_leap_among(
    client: &Client,
    opened: &Opened,
    Range { start: mut from, end }: Range<RecordNumber>,
    counts: fn(LeapCause) -> bool,
) -> Result<Option<Leap>, Error> {
    while from < end {
        let limit = (end.0 - from.0).min(RUNS_PER_PAGE_MAX.into()) as u32;
        let page = client.call(&ListRuns { added: Added, file: opened.file, from, limit }).await?;
        let leap = page.leaps.into_iter().find(|leap| counts(leap.cause) && leap.numbers.start < end);
        if leap.is_some() || page.until >= page.numbers.next {
            return Ok(leap);
        }
        from = page.until;
    }
    Ok(None)
}
