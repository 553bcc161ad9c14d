//! Why a consumer is stopped within the log, and where it can go on.

use client::{Client, Error, ReadOptions, Start};
use protocol::RecordNumber;
use protocol::level::Added;
use protocol::messages::numbers::ListRuns;
use tracing::instrument::WithSubscriber;
use tracing::subscriber::NoSubscriber;

use super::log_start::end_of_orderly_trims;
use crate::topics::Partition;

/// A stopped consumer keeps fetching, so each fetch looks at no more doubtful frames than this.
const DOUBTFUL_FRAMES_MAX: usize = 64;

pub struct Stop {
    pub resume_at: RecordNumber,
    pub cause: String,
}

/// A fetch can't say what its consumer has had, so that may be any record that the partition has ever served (S16).
pub fn read_from(partition: &Partition, number: RecordNumber) -> ReadOptions {
    let delivered_from = *partition.offsets.first_offset;
    ReadOptions {
        from: Start::Number(number),
        delivered_from,
        meets_every_leap: true,
        ..ReadOptions::default()
    }
}

/// What a read's failure at `number` stands for. Any error that is no stop is passed on.
pub async fn stop_at(
    client: &Client,
    partition @ Partition { opened, .. }: &Partition,
    number: RecordNumber,
    error: Error,
) -> Result<Stop, Error> {
    let orderly_end =
        async || end_of_orderly_trims(client, opened, client.catalog_numbers_of(opened.clone()).await?).await;
    match error {
        Error::Leapt { to, cause, .. } => {
            let resume_at = first_stored_from(client, partition, to.max(orderly_end().await?)).await?;
            Ok(Stop { resume_at, cause: cause.to_string() })
        }
        Error::NumberTrimmed { first } if orderly_end().await? <= number => {
            let last_gap_end = partition.offsets.offset_of(first);
            let cause = format!(
                "a trim that was forced, or took an unsealed lease, has left gaps among the records below offset {last_gap_end}"
            );
            Ok(Stop { resume_at: first_stored_from(client, partition, number).await?, cause })
        }
        Error::MayRepeat { .. } | Error::OutOfOrder { .. } => {
            let cause = format!(
                "the records were resent, and their first copies, if they had any, have been trimmed or lost; \
                 `tallyfs cat --from-number {number} --allow-repeats` prints them"
            );
            Ok(Stop { resume_at: end_of_doubtful_frames(client, partition, number).await?, cause })
        }
        error => Err(error),
    }
}

/// Withdrawn numbers and leaps can follow each other, and one seek should pass them all.
async fn first_stored_from(
    client: &Client,
    partition: &Partition,
    from: RecordNumber,
) -> Result<RecordNumber, Error> {
    let page = client.call(&ListRuns { added: Added, file: partition.opened.file, from, limit: 1 }).await?;
    Ok(page.runs.first().map_or(page.numbers.next, |run| run.first).max(from))
}

/// A writer resends all that it had in flight, and one seek should pass that too.
async fn end_of_doubtful_frames(
    client: &Client,
    partition: &Partition,
    mut number: RecordNumber,
) -> Result<RecordNumber, Error> {
    for _ in 0..DOUBTFUL_FRAMES_MAX {
        let lenient = ReadOptions { allow_repeats: true, ..read_from(partition, number) };
        // The reader would warn that it gives the record, but no consumer gets it.
        let measuring = end_of_first_frame(client, partition, lenient).with_subscriber(NoSubscriber::new());
        number = measuring.await?.unwrap_or(number + 1);
        let next = end_of_first_frame(client, partition, read_from(partition, number)).await;
        if !matches!(next, Err(Error::MayRepeat { .. } | Error::OutOfOrder { .. })) {
            break;
        }
    }
    Ok(number)
}

/// `None` if the read begins with a duplicate, or at the end.
async fn end_of_first_frame(
    client: &Client,
    Partition { opened, path, .. }: &Partition,
    options: ReadOptions,
) -> Result<Option<RecordNumber>, Error> {
    let from = options.from.clone();
    let mut reader = client.reader_of(opened.clone(), path.as_str(), options).await?;
    while let Some(frames) = reader.next_frames().await? {
        if reader.next_number().map(Start::Number).as_ref() != Some(&from) {
            let first = frames.first().filter(|it| Start::Number(it.number) == from);
            return Ok(first.map(|it| it.number + it.wanted.len() as u64));
        }
    }
    Ok(None)
}
