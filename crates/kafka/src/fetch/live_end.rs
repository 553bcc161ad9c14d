//! Where a partition ends, which is after its last record that isn't a duplicate (V6).

use std::ops::Range;

use client::{Client, Error, ReadOptions, Start, Stop};
use protocol::RecordNumber;
use protocol::level::{Added, Feature};
use protocol::messages::verdicts::IsKnownLive;

use crate::topics::Partition;

/// The end of the last record or loss among these numbers, which must all have been given. If there is none, it is their start.
pub async fn live_end_among(
    client: &Client,
    partition: &Partition,
    numbers: Range<RecordNumber>,
) -> Result<RecordNumber, Error> {
    // The answer is at least `low`, and there is nothing from `high` on.
    let Range { start: mut low, end: mut high } = numbers;
    if low < high && client.known_level().has(Feature::Verdicts) {
        let last =
            IsKnownLive { added: Added, file: partition.opened.file, number: RecordNumber(high.0 - 1) };
        if client.call(&last).await? {
            return Ok(high);
        }
    }
    let mut step = 1_u64;
    while low < high {
        let from = RecordNumber(high.0 - step.min((high.0 - low.0).div_ceil(2)));
        match end_of_first_records(client, partition, from..high).await? {
            Some(end) => low = end,
            None => {
                high = from;
                step = step.saturating_mul(2);
            }
        }
    }
    Ok(low)
}

/// The number after the first few records that a consumer would get among these, if it would get any or be stopped.
async fn end_of_first_records(
    client: &Client,
    Partition { path, opened, .. }: &Partition,
    numbers: Range<RecordNumber>,
) -> Result<Option<RecordNumber>, Error> {
    let options = ReadOptions {
        from: Start::Number(numbers.start),
        to: Some(Stop::Number(numbers.end)),
        give_up_after: client.config().timeout,
        meets_every_leap: true,
        ..ReadOptions::default()
    };
    let reading = async {
        let mut reader = client.reader_of(opened.clone(), path.as_str(), options).await?;
        while let Some(frames) = reader.next_frames().await? {
            if let Some(last) = frames.last() {
                return Ok(Some(last.number + last.wanted.len() as u64));
            }
        }
        Ok(None)
    };
    match reading.await {
        Err(Error::Leapt { to, .. }) => Ok(Some(to.clamp(numbers.start + 1, numbers.end))),
        // Nothing shows that such a record is a duplicate, so the partition doesn't end before it.
        Err(
            Error::MayRepeat { .. } | Error::OutOfOrder { .. } | Error::Damaged { .. } | Error::Lost { .. },
        ) => Ok(Some(numbers.start + 1)),
        Err(Error::NumberTrimmed { first }) => Ok(Some(first.clamp(numbers.start + 1, numbers.end))),
        outcome => outcome,
    }
}
