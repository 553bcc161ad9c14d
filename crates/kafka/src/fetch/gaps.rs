//! Which consumers may pass the gaps that a trim has left among a wide file's numbers (T6).
//!
//! One that began after the trim must, as in a compacted topic. One that the trim has overtaken should be told instead. A fetch
//! names no group, so only its offset can show which it is.

use client::{Client, Error, FileNumbers};
use protocol::RecordNumber;

use crate::topics::Partition;

/// The number below which a new feed that starts at `from` passes trimmed numbers.
pub async fn known_trim(
    client: &Client,
    Partition { path, opened, .. }: &Partition,
    FileNumbers { first, trimmed_below, .. }: FileNumbers,
    from: RecordNumber,
) -> Result<RecordNumber, Error> {
    let mut is_overtaken = from < first;
    // A consumer that has been told is reset to the log's start, so nobody can be refused there.
    if first < from && from < trimmed_below {
        let mut here = client.list_consumers(path.as_str()).await?;
        here.retain(|it| (it.file, it.place) == (opened.file, from));
        is_overtaken = !here.is_empty() && here.iter().all(|it| it.is_overtaken);
    }
    Ok(if is_overtaken { RecordNumber(0) } else { trimmed_below })
}
