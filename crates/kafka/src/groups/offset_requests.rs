//! OffsetCommit, OffsetFetch and OffsetDelete, which do the same thing to each of many partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::offset_delete_response::{
    OffsetDeleteResponsePartition, OffsetDeleteResponseTopic,
};
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponsePartition, OffsetFetchResponseTopic,
};
use kafka_protocol::messages::{
    OffsetCommitRequest, OffsetCommitResponse, OffsetDeleteRequest, OffsetDeleteResponse, OffsetFetchRequest,
    OffsetFetchResponse, TopicName,
};
use protocol::messages::consumers::METADATA_BYTES_MAX;

use super::membership::Identity;
use super::offsets::{Commit, for_coordinator, list_offsets};
use super::places::Named;
use super::{GroupRef, TIMER_INTERVAL, check_connection, error_code};
use crate::Context;
use crate::api::{Call, Hangup, Reply};
use crate::fetch::earlier;
use crate::fetch::offsets::{EARLIEST, start_of};
use crate::topics::{Binding, LOOK_UPS_MAX, Topic};

/// How many partitions of one request are with the leader at once. Commits that wait together share a log entry.
pub const PARTITIONS_AT_ONCE: usize = 32;
/// How long a commit waits for an earlier file's end to be known. Some clients retry a commit only twice.
const EARLIER_END_TIMEOUT: Duration = Duration::from_secs(2);

type ByTopic<T> = Vec<(TopicName, Vec<T>)>;

async fn for_each_partition<P, F: Future>(
    topics: ByTopic<P>,
    act: impl Fn(TopicName, P) -> F,
) -> ByTopic<F::Output> {
    let mut outcomes = Vec::new();
    let mut all = Vec::new();
    for (nth, (name, partitions)) in topics.into_iter().enumerate() {
        all.extend(partitions.into_iter().map(|partition| (nth, name.clone(), partition)));
        outcomes.push((name, Vec::new()));
    }
    let start = |(nth, name, partition)| {
        futures::future::join(std::future::ready::<usize>(nth), act(name, partition))
    };
    let mut running = stream::iter(all).map(start).buffered(PARTITIONS_AT_ONCE);
    while let Some((nth, outcome)) = running.next().await {
        outcomes[nth].1.push(outcome);
    }
    outcomes
}

type Found = Result<Arc<Topic>, ResponseError>;

/// The topics as they are now. A cached one may have ended, and its group's offset would then be taken for the next one's.
async fn look_up_topics<P>(context: &Context, topics: &ByTopic<P>) -> BTreeMap<TopicName, Found> {
    let names = BTreeSet::from_iter(topics.iter().map(|(name, _)| name.clone()));
    let look_up = |name: TopicName| async move {
        let topic = context.session.topics.uncached(&name).await.map_err(for_coordinator);
        (name, topic)
    };
    stream::iter(names).map(look_up).buffered(LOOK_UPS_MAX).collect().await
}

async fn unless_moved<T>(
    context: &Context,
    binding: &Binding,
    outcome: Result<T, ResponseError>,
) -> Result<T, ResponseError> {
    context.session.topics.unless_moved(binding, outcome).await.map_err(for_coordinator)
}

pub fn commit_offsets(mut call: Call) -> Result<Reply, Hangup> {
    let request: OffsetCommitRequest = call.decode()?;
    let response = commit_all(call.context.clone(), request);
    Ok(call.reply_if_any(async { response.await.map(Some) }))
}

async fn commit_all(context: Context, request: OffsetCommitRequest) -> Result<OffsetCommitResponse, Hangup> {
    let from = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id_or_member_epoch,
    };
    let group = &GroupRef::open_as(&context, &request.group_id, from.member).await;
    let is_member =
        |group: &GroupRef| group.update_existing(|it| Ok(it.membership.members().contains_key(from.member)));
    if from.generation < 0 || group.as_ref().is_ok_and(|it| is_member(it) == Ok(true)) {
        check_connection(&context)?;
    }
    let topics = request.topics.into_iter().map(|it| (it.name, it.partitions)).collect();
    let topics = for_each_partition(topics, |topic, partition: OffsetCommitRequestPartition| async move {
        let outcome = match group {
            Ok(group) => commit(group, from, &topic, &partition).await,
            Err(error) => Err(*error),
        };
        let response =
            OffsetCommitResponsePartition::default().with_partition_index(partition.partition_index);
        response.with_error_code(error_code(&outcome))
    });
    let topic =
        |(name, partitions)| OffsetCommitResponseTopic::default().with_name(name).with_partitions(partitions);
    Ok(OffsetCommitResponse::default().with_topics(topics.await.into_iter().map(topic).collect()))
}

async fn commit(
    group: &GroupRef<'_>,
    from: Identity<'_>,
    topic: &str,
    partition: &OffsetCommitRequestPartition,
) -> Result<(), ResponseError> {
    let metadata = partition.committed_metadata.as_deref().unwrap_or_default();
    if metadata.len() > METADATA_BYTES_MAX {
        return Err(ResponseError::OffsetMetadataTooLarge);
    }
    let offset = partition.committed_offset;
    let find = || group.context.session.topics.partition_at(topic, partition.partition_index, offset);
    let deadline = runtime::now() + EARLIER_END_TIMEOUT;
    let mut found = find().await.map_err(for_coordinator)?;
    while found.awaits_end_for(offset) && runtime::now() < deadline {
        runtime::sleep(TIMER_INTERVAL).await;
        found = find().await.map_err(for_coordinator)?;
    }
    let at = Named { topic, index: partition.partition_index, partition: &found };
    let committing = async {
        let place = match found.offsets.number_at(offset) {
            None if offset >= 0 => {
                let place = earlier::place_of(group.context, &found, offset, ResponseError::PolicyViolation);
                Some(place.await.map_err(for_coordinator)?)
            }
            None if offset == EARLIEST => {
                Some(start_of(group.context, &found).await.map_err(for_coordinator)?)
            }
            // Kafka stores any other negative offset, and clients read it back as none.
            place => place,
        };
        let commit = Commit { from, offset, place, metadata };
        match group.commit_offset(at, commit).await {
            // If that was a fence, a member now learns that it is unknown, and anybody else looks at the consumer again.
            Err(ResponseError::CoordinatorLoadInProgress | ResponseError::UnknownMemberId) => {
                group.commit_offset(at, commit).await
            }
            outcome => outcome,
        }
    };
    unless_moved(group.context, &found.binding(topic, partition.partition_index), committing.await).await
}

pub async fn fetch_offsets(context: Context, request: OffsetFetchRequest) -> OffsetFetchResponse {
    let group = &GroupRef::open(&context, &request.group_id).await;
    let topics = match request.topics {
        Some(topics) => topics.into_iter().map(|it| (it.name, it.partition_indexes)).collect(),
        None => match committed_partitions(group).await {
            Ok(topics) => topics,
            Err(error) => return OffsetFetchResponse::default().with_error_code(error.code()),
        },
    };
    let group = &group.as_ref().map_err(|error| *error).and_then(|group| Ok((group, group.topics()?)));
    let found = &if group.is_ok() { look_up_topics(&context, &topics).await } else { BTreeMap::new() };
    let topics = for_each_partition(topics, |topic, index| async move {
        match group {
            Ok((group, followed)) => {
                (index, fetch(group, &topic, &found[&topic], index, followed.contains(&topic.0)).await)
            }
            Err(error) => (index, Err(*error)),
        }
    });
    let topics = topics.await;

    // Since version 2, most clients look for an error about the whole group only at the top. But aiokafka looks only at the
    // partitions, and takes one that is missing to have no offset.
    let mut errors = topics.iter().flat_map(|(_, all)| all).filter_map(|(_, outcome)| outcome.as_ref().err());
    let group_error =
        errors.find(|it| context.version >= 2 && **it != ResponseError::TopicAuthorizationFailed);
    let response = OffsetFetchResponse::default().with_error_code(group_error.map_or(0, ResponseError::code));
    let topics = topics.into_iter().map(|(name, partitions)| {
        let partitions = partitions.into_iter().map(|(index, outcome)| write_offset(index, outcome));
        OffsetFetchResponseTopic::default().with_name(name).with_partitions(partitions.collect())
    });
    response.with_topics(topics.collect())
}

async fn committed_partitions(
    group: &Result<GroupRef<'_>, ResponseError>,
) -> Result<ByTopic<i32>, ResponseError> {
    let group = group.as_ref().map_err(|error| *error)?;
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for offset in list_offsets(group.context, Some(&group.key.name)).await? {
        topics.entry(offset.topic).or_default().push(offset.partition);
    }
    Ok(topics.into_iter().collect())
}

/// The committed offset, and its metadata. No error stands for none, on which a client could skip to the end.
async fn fetch(
    group: &GroupRef<'_>,
    topic: &str,
    found: &Found,
    index: i32,
    is_followed: bool,
) -> Result<Option<(i64, String)>, ResponseError> {
    let partition = match found {
        Ok(found) => found.partition(index),
        Err(ResponseError::UnknownTopicOrPartition) => None,
        Err(_) if group.context.session.topics.path_of(topic).is_err() => None,
        Err(error) => return Err(*error),
    };
    let Some(partition) = &partition else {
        // Such a group is owed the partition's start, which isn't known until there is a partition.
        return if group.has_run_in(topic).await? {
            Err(ResponseError::CoordinatorLoadInProgress)
        } else {
            Ok(None)
        };
    };
    let at = Named { topic, index, partition };
    let outcome = match is_followed {
        true => group.fetch_for_members(at).await,
        false => group.fetch_for_outsider(at).await,
    };
    match unless_moved(group.context, &partition.binding(topic, index), outcome).await {
        Err(ResponseError::UnknownTopicOrPartition) => Err(ResponseError::CoordinatorLoadInProgress),
        outcome => outcome,
    }
}

fn write_offset(
    index: i32,
    outcome: Result<Option<(i64, String)>, ResponseError>,
) -> OffsetFetchResponsePartition {
    let response = OffsetFetchResponsePartition::default().with_partition_index(index);
    match outcome {
        Ok(Some((offset, metadata))) => {
            response.with_committed_offset(offset).with_metadata(Some(metadata.into()))
        }
        _ => response.with_committed_offset(-1).with_error_code(error_code(&outcome)),
    }
}

pub async fn delete_offsets(context: Context, request: OffsetDeleteRequest) -> OffsetDeleteResponse {
    let group = &match GroupRef::open(&context, &request.group_id).await {
        Ok(group) => group,
        Err(error) => return OffsetDeleteResponse::default().with_error_code(error.code()),
    };
    let topics = request
        .topics
        .into_iter()
        .map(|it| (it.name, it.partitions.iter().map(|it| it.partition_index).collect()))
        .collect();
    let found = &look_up_topics(&context, &topics).await;
    let topics = for_each_partition(topics, |topic, index| async move {
        let deleting = async {
            let partition =
                &found[&topic].clone()?.partition(index).ok_or(ResponseError::UnknownTopicOrPartition)?;
            let deleted = group.delete_offset(Named { topic: &topic, index, partition }).await;
            unless_moved(group.context, &partition.binding(&topic, index), deleted).await
        };
        let outcome = deleting.await;
        OffsetDeleteResponsePartition::default()
            .with_partition_index(index)
            .with_error_code(error_code(&outcome))
    });
    let topic =
        |(name, partitions)| OffsetDeleteResponseTopic::default().with_name(name).with_partitions(partitions);
    OffsetDeleteResponse::default().with_topics(topics.await.into_iter().map(topic).collect())
}
