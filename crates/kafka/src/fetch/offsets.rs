//! ListOffsets: a partition's start, its end, its first record at or after a time, and its record with the highest time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use client::{Client, Error, Moment, ReadOptions, Reader, Start, StoredFrame};
use futures::{FutureExt, StreamExt};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::{ListOffsetsRequest, ListOffsetsResponse, TopicName};
use protocol::level::{Added, Feature};
use protocol::messages::numbers::{Leap, LeapCause};
use protocol::messages::time_leads::{FREE_LEAD, ListTimeLeads, TimeLead};
use protocol::{RecordNumber, pack};

use super::batch::{NO_TIME, decompressed_bytes_max, stamp_ms};
use super::live_end::live_end_among;
use super::log_start::log_start;
use super::losses::first_leap_among;
use crate::session::Session;
use crate::topics::{LOOK_UPS_MAX, Partition, Topic};
use crate::{Context, errors};

const LATEST: i64 = -1;
pub const EARLIEST: i64 = -2;
const HIGHEST_TIME: i64 = -3;
/// How far a record's time may be ahead of its stamp, with no lead logged. A primary's clock is within 2 s of the leader's (T10).
const CLOCK_SLACK: Duration = FREE_LEAD.saturating_add(Duration::from_secs(2));
/// A partition of up to this size is searched from its start, which is right whatever times its records have.
const SMALL_PARTITION_BYTES: u64 = 16 << 20;
/// After this long a search fails, with an error that clients retry. Java's waits as long by default.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

/// A record's number and time.
type Found = Option<(RecordNumber, i64)>;

pub async fn handle(context: Context, request: ListOffsetsRequest) -> ListOffsetsResponse {
    let asked = Moment::now();
    let names = BTreeSet::from_iter(request.topics.iter().map(|it| it.name.clone()));
    // A cached name could give the end of a file that has just been moved away.
    let topics = &context.session.topics;
    let look_up = |name: TopicName| async move {
        let topic = topics.uncached(&name).await;
        (name, topic)
    };
    let found: BTreeMap<_, _> =
        futures::stream::iter(names).map(look_up).buffered(LOOK_UPS_MAX).collect().await;
    let mut questions = Vec::new();
    for topic in &request.topics {
        questions
            .extend(topic.partitions.iter().map(|it| (topic.name.clone(), it.partition_index, it.timestamp)));
    }
    let answers = futures::stream::iter(questions)
        .map(|(name, index, time)| answer(&context, found[&name].clone(), name, index, time, &asked));
    let mut answers = answers.buffered(LOOK_UPS_MAX).collect::<Vec<_>>().await.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = answers.by_ref().take(topic.partitions.len()).collect();
        ListOffsetsTopicResponse::default().with_name(topic.name).with_partitions(partitions)
    });
    ListOffsetsResponse::default().with_topics(topics.collect())
}

async fn answer(
    context: &Context,
    topic: Result<Arc<Topic>, ResponseError>,
    name: TopicName,
    index: i32,
    time_ms: i64,
    asked: &Moment,
) -> ListOffsetsPartitionResponse {
    let answer = ListOffsetsPartitionResponse::default().with_partition_index(index);
    let finding = async {
        let partition = topic?.partition(index).ok_or(ResponseError::UnknownTopicOrPartition)?;
        let binding = partition.binding(&name, index);
        context.session.topics.unless_moved(&binding, find(context, partition, time_ms, asked).await).await
    };
    match finding.await {
        Ok(Some((offset, time_ms))) => answer.with_offset(offset).with_timestamp(time_ms),
        Ok(None) => answer,
        Err(error) => answer.with_error_code(error.code()),
    }
}

pub async fn start_of(context: &Context, partition: &Partition) -> Result<RecordNumber, ResponseError> {
    log_start(&context.session.client, &partition.opened).await.map_err(|error| errors::for_topic(&error))
}

/// V6: the start is looked up second, so that it is never above the end.
async fn end_of(
    context: &Context,
    partition: &Partition,
    asked: &Moment,
) -> Result<RecordNumber, ResponseError> {
    let client = &context.session.client;
    let end =
        client.end_at_of(partition.opened.clone(), asked).await.map_err(|error| errors::for_topic(&error))?;
    let start = start_of(context, partition).await?;
    Box::pin(live_end_among(client, partition, start..end)).await.map_err(|error| errors::for_topic(&error))
}

/// An offset and its record's time.
async fn find(
    context: &Context,
    partition: Partition,
    time_ms: i64,
    asked: &Moment,
) -> Result<Option<(i64, i64)>, ResponseError> {
    let client = &context.session.client;
    let untimed = |number| Some((number, NO_TIME));
    let found = match time_ms {
        LATEST => Ok(untimed(end_of(context, &partition, asked).await?)),
        EARLIEST => Ok(untimed(start_of(context, &partition).await?)),
        _ if time_ms < HIGHEST_TIME => return Err(ResponseError::UnsupportedVersion),
        _ => {
            let read_ahead_bytes = client.config().reads_ahead * client.config().read_bytes as usize;
            let _memory = context.broker.fetch_memory.reserve(context.account(), read_ahead_bytes).await;
            let searching = match time_ms {
                HIGHEST_TIME => search_highest(&context.session, &partition).boxed(),
                _ => search(&context.session, &partition, time_ms).boxed(),
            };
            runtime::timeout(SEARCH_TIMEOUT, searching).await.or(Err(ResponseError::RequestTimedOut))?
        }
    };
    let found = found.map_err(|error| errors::for_topic(&error))?;
    Ok(found.map(|(number, time_ms)| (partition.offsets.offset_of(number), time_ms)))
}

/// Fails if a lost record, which has no time, may be the answer. The start of its leap won't do instead: older records can
/// follow that, and a job that ended there would lack them.
async fn search(session: &Session, partition: &Partition, time_ms: i64) -> Result<Found, Error> {
    let (from, by_stamp) = start_of_search(session, partition, time_ms).await?;
    let found = search_stored(session, partition, time_ms, from, by_stamp).await?;
    let passed = from..found.map_or(RecordNumber(u64::MAX), |(number, _)| number);
    unless_lost_among(&session.client, partition, passed, time_ms, found).await
}

/// The first record that has the highest time. That is no lower than the last record's, which limits the search.
async fn search_highest(session: &Session, partition: &Partition) -> Result<Found, Error> {
    let client = &session.client;
    let start = log_start(client, &partition.opened).await?;
    let end = live_end_among(client, partition, start..client.end_number_of(partition.opened.clone()).await?)
        .await?;
    let last = RecordNumber(end.0.saturating_sub(1)).max(start);
    let last_ms = highest_time_from(client, partition, last).await?.unwrap_or(0);
    let (from, _) = start_of_search(session, partition, last_ms).await?;
    let first = first_to_read(client, partition, from).await?;
    let highest_ms = highest_time_from(client, partition, first).await?;
    let found = search(session, partition, highest_ms.unwrap_or(0)).await?;
    unless_lost_among(client, partition, from.max(start)..RecordNumber(u64::MAX), HIGHEST_TIME, found).await
}

async fn highest_time_from(
    client: &Client,
    partition: &Partition,
    from: RecordNumber,
) -> Result<Option<i64>, Error> {
    let mut reader = lenient_reader(client, partition, from).await?;
    let mut highest = None;
    while let Some(frames) = reader.next_frames().await? {
        let times = frames.iter().map(|frame| times_of(frame).map_or(stamp_ms(frame), |it| it.max_ms));
        highest = times.filter(|it| *it >= 0).max().max(highest);
    }
    Ok(highest)
}

/// The first record that may have this time or a later one, and the first whose stamp allows that.
async fn start_of_search(
    session: &Session,
    partition: &Partition,
    time_ms: i64,
) -> Result<(RecordNumber, RecordNumber), Error> {
    let time = Duration::from_millis(time_ms as u64);
    let by_stamp = first_stamped_near(session, partition, time).await?;
    Ok((by_stamp.min(first_that_may_lead_to(session, partition, time).await?), by_stamp))
}

/// Passes on what a search has found, unless it has passed a loss.
async fn unless_lost_among(
    client: &Client,
    Partition { path, opened, offsets, .. }: &Partition,
    passed: Range<RecordNumber>,
    time_ms: i64,
    found: Found,
) -> Result<Found, Error> {
    let Some(Leap { numbers, cause }) =
        first_leap_among(client, opened, passed, LeapCause::stops_readers).await?
    else {
        return Ok(found);
    };
    let resume_at = offsets.offset_of(match found {
        Some((number, _)) => number,
        None => client.catalog_numbers_of(opened.clone()).await?.next,
    });
    tracing::warn!(%path, time_ms, resume_at, %cause, "a Kafka client seeks a time from which records may be missing; to go on, move it to the offset resume_at");
    Err(Error::Leapt { from: numbers.start, to: numbers.end, cause })
}

/// The first record whose stamp is at most [`CLOCK_SLACK`] before a time since 1970, or before now if that is earlier.
async fn first_stamped_near(
    session: &Session,
    partition: &Partition,
    time: Duration,
) -> Result<RecordNumber, Error> {
    let time = (SystemTime::UNIX_EPOCH + time).min(runtime::wall_time());
    let earliest = (time - CLOCK_SLACK).max(SystemTime::UNIX_EPOCH);
    session.client.number_at_time_of(partition.opened.clone(), earliest).await
}

/// K8: the first record that may have this time or a later one, by the leads that the file's writers have logged.
async fn first_that_may_lead_to(
    session: &Session,
    partition: &Partition,
    time: Duration,
) -> Result<RecordNumber, Error> {
    let mut first = RecordNumber(u64::MAX);
    let leads = match session.topics.look_up_feature(Feature::TimeLeads).await? {
        true => session.client.call(&ListTimeLeads { added: Added, file: partition.opened.file }).await?,
        false => vec![TimeLead::unknown_below(RecordNumber(u64::MAX))],
    };
    let time_us = u64::try_from(time.as_micros()).unwrap_or(u64::MAX);
    for logged in leads {
        let TimeLead { lead, from, latest } = match logged.end_of_unknown() {
            Some(end) => Box::pin(super::old_times::lead_below(session, partition, end)).await?,
            None => logged,
        };
        if time_us <= latest.0 {
            first =
                first.min(first_stamped_near(session, partition, time.saturating_sub(lead)).await?.max(from));
        }
    }
    Ok(first)
}

/// Where to read from, if the index says that no record before `from` is wanted.
async fn first_to_read(
    client: &Client,
    Partition { path, opened, .. }: &Partition,
    from: RecordNumber,
) -> Result<RecordNumber, Error> {
    let start = log_start(client, opened).await?;
    // The path is a directory if the topic has just grown. A search from the start is right at any size.
    let is_small =
        client.stat(path.as_str()).await?.file.is_none_or(|it| it.stored_bytes() <= SMALL_PARTITION_BYTES);
    Ok(if is_small { start } else { start.max(from) })
}

pub(super) async fn lenient_reader(
    client: &Client,
    Partition { path, opened, .. }: &Partition,
    from: RecordNumber,
) -> Result<Reader, Error> {
    let options = ReadOptions {
        from: Start::Number(from),
        allow_gaps: true,
        on_gap: client::OnGap::new(|_| ()),
        skip_trimmed_below: RecordNumber(u64::MAX),
        meets_every_leap: true,
        ..ReadOptions::default()
    };
    client.reader_of(opened.clone(), path.as_str(), options).await
}

/// Only the cluster's stamps are indexed, so this reads on from the first record whose stamp allows that time.
async fn search_stored(
    Session { client, unpackers, .. }: &Session,
    partition: &Partition,
    time_ms: i64,
    from: RecordNumber,
    by_stamp: RecordNumber,
) -> Result<Found, Error> {
    let mut reader = lenient_reader(client, partition, first_to_read(client, partition, from).await?).await?;
    while let Some(frames) = reader.next_frames().await? {
        for frame in frames {
            let unpacked_bytes = decompressed_bytes_max(&frame);
            // A record from before the cluster stamped them has only its chunk's time.
            let takes_any = frame.stamp_us == 0 && frame.number >= by_stamp;
            let look = move || first_since(&frame, if takes_any { i64::MIN } else { time_ms });
            if let Some((number, found_ms)) = unpackers.run(unpacked_bytes, look).await {
                // Java's client throws on an offset that comes with no time.
                return Ok(Some((number, found_ms.max(time_ms))));
            }
        }
    }
    Ok(None)
}

/// The times that its producer gave, if it did.
pub(super) fn times_of(frame: &StoredFrame) -> Option<pack::Times> {
    frame.pack.and_then(|_| pack::split_payload(&frame.payload)?.0)
}

fn first_since(frame: &StoredFrame, since_ms: i64) -> Found {
    let Some(times) = times_of(frame) else {
        return Some((frame.number, stamp_ms(frame))).filter(|(_, time_ms)| *time_ms >= since_ms);
    };
    let unpacked =
        pack::unpack(frame.pack.filter(|_| times.max_ms >= since_ms)?, frame.payload.clone()).ok()?;
    let wanted = unpacked.records().skip(frame.wanted.start as usize).take(frame.wanted.len());
    wanted
        .zip(0..)
        .find_map(|(record, nth)| Some((frame.number + nth, record.time_ms.filter(|it| *it >= since_ms)?)))
}
