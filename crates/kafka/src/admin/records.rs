//! DeleteRecords, which is a trim. Only whole chunks go, and the answer says where the partition really starts.

use client::{Client, Error, Stop};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_records_request::DeleteRecordsPartition;
use kafka_protocol::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use kafka_protocol::messages::{DeleteRecordsRequest, DeleteRecordsResponse};
use protocol::RecordNumber;
use protocol::level::{Added, Feature};
use protocol::messages::housekeeping::Keep;
use protocol::messages::numbers::{ListRuns, RUNS_PER_PAGE_MAX};
use protocol::messages::upgrade::GetLevel;

use crate::fetch::log_start::log_start;
use crate::session::Session;
use crate::topics::Partition;
use crate::{Context, errors};

const HIGH_WATERMARK: i64 = -1;

pub async fn delete(context: Context, request: DeleteRecordsRequest) -> DeleteRecordsResponse {
    let mut response = DeleteRecordsResponse::default();
    for topic in request.topics {
        let mut results = Vec::new();
        for asked in &topic.partitions {
            let result = DeleteRecordsPartitionResult::default().with_partition_index(asked.partition_index);
            results.push(match delete_from(&context.session, &topic.name, asked).await {
                Ok(start) => result.with_low_watermark(start),
                Err(error) => result.with_low_watermark(-1).with_error_code(error.code()),
            });
        }
        response
            .topics
            .push(DeleteRecordsTopicResult::default().with_name(topic.name).with_partitions(results));
    }
    response
}

async fn delete_from(
    session: &Session,
    name: &str,
    asked: &DeleteRecordsPartition,
) -> Result<i64, ResponseError> {
    let Session { client, topics, .. } = session;
    // A trim names a path, and a partition's path changes when its topic grows.
    topics.forget(name);
    let partition = topics.partition_at(name, asked.partition_index, asked.offset).await?;
    if topics.topic(name).await?.configs.keeps_every_record() {
        return Err(ResponseError::PolicyViolation);
    }
    let end =
        client.end_number_of(partition.opened.clone()).await.map_err(|error| errors::for_topic(&error))?;
    let below = match asked.offset {
        HIGH_WATERMARK => end,
        ..0 => return Err(ResponseError::OffsetOutOfRange),
        offset => partition.offsets.number_at(offset).unwrap_or_default(),
    };
    if below > end {
        return Err(ResponseError::OffsetOutOfRange);
    }
    let mut start = trim(client, &partition, below).await;
    if matches!(start, Err(Error::IsADirectory(_) | Error::Replaced(_))) {
        let grown = topics.fresh(name).await?;
        if let Some(moved) = grown.partitions.iter().find(|it| it.opened.file == partition.opened.file) {
            start = trim(client, moved, below).await;
        }
    }
    start.map(|start| partition.offsets.offset_of(start)).map_err(|error| match error {
        Error::AmbiguousOffset { .. } => ResponseError::PolicyViolation,
        other => errors::for_topic(&other),
    })
}

/// Drops the chunks below the lowest that has a number from `below` on, or else the last number.
async fn trim(
    client: &Client,
    Partition { path, opened, .. }: &Partition,
    below: RecordNumber,
) -> Result<RecordNumber, Error> {
    let next = client.catalog_numbers_of(opened.clone()).await?.next;
    let mut from = below.min(RecordNumber(next.0.saturating_sub(1)));
    let mut lowest = None;
    while from < next {
        let page = client
            .call(&ListRuns { added: Added, file: opened.file, from, limit: RUNS_PER_PAGE_MAX })
            .await?;
        lowest = page.runs.iter().map(|run| run.start.chunk).chain(lowest).min();
        from = page.until;
    }
    if let Some(chunk) = lowest {
        let offset = opened.chunk_size.start_of(chunk);
        let mut trim = client.prepare_trim(path.as_str(), &Stop::Offset(offset)).await?;
        if let Keep::From(kept_from) = trim.keep
            && client.call(&GetLevel).await?.has(Feature::GuardedTrims)
        {
            trim.keep = Keep::InOrderFrom(Added, kept_from);
        }
        if trim.file != opened.file {
            return Err(Error::Replaced(path.clone()));
        }
        client.change(&trim).await?;
    }
    log_start(client, opened).await
}
