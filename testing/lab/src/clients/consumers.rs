//! Named consumers, which commit each batch as soon as they have recorded it.

use std::sync::Arc;

use client::{Client, ConsumeOptions, Consumer, Error};
use protocol::FileId;

use super::recorded_read::{RETRY_DELAY, see};
use super::worker::WorkerContext;
use crate::history::{Event, ReadId, ReadMode};

/// Follows a file from its start until the run ends, and is judged as a tail.
pub(super) async fn consume(
    context: &WorkerContext,
    client: &Client,
    group: usize,
    reader: usize,
    path: Arc<str>,
) {
    let WorkerContext { scenario, options, recorder, clock, .. } = context;
    let name = format!("lab-{group}-{reader}-{}", options.restarts);
    let (end, asked) = (clock.instant(scenario.end_s()), runtime::now());
    let open = async || {
        let file = client.open(&path, false).await?.file;
        let options = ConsumeOptions { follow: true, ..ConsumeOptions::default() };
        Ok((file, client.consumer(&name, &path, options).await?))
    };
    let opening = async {
        loop {
            match open().await {
                Ok(opened) => return opened,
                Err(error) => note(context, error).await,
            }
        }
    };
    let Ok((file, mut consumer)) = runtime::timeout_at(end, opening).await else {
        return recorder.record_failure("a consumer never opened");
    };
    let (read, took_us) = (recorder.next_read_id(), asked.elapsed().as_micros() as u64);
    recorder.record(&Event::Opened {
        read,
        group: group as u16,
        file,
        mode: ReadMode::TailFromStart,
        took_us,
    });
    let consuming = async {
        loop {
            if let Err(error) = take_batch(context, &mut consumer, file, read).await {
                note(context, error).await;
            }
        }
    };
    _ = runtime::timeout_at(end, consuming).await;
    recorder.record(&Event::Left { read });
}

async fn take_batch(
    context: &WorkerContext,
    consumer: &mut Consumer,
    file: FileId,
    read: ReadId,
) -> Result<(), Error> {
    let batch = consumer.next().await?.expect("a follower has no end");
    for record in &batch.records {
        let number = record.number.expect("a consumer reads by number");
        context.recorder.record(&Event::Numbered { file, number, offset: record.offset });
        context.recorder.record(&Event::Got { read, seen: see(record, &context.payloads), duplicate: false });
    }
    batch.commit().await
}

async fn note(context: &WorkerContext, error: Error) {
    context.recorder.record_failure(error);
    runtime::sleep(RETRY_DELAY).await;
}
