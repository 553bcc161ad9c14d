//! OffsetCommit, OffsetFetch and OffsetDelete, which do the same thing to each of many partitions.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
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
    ConsumerProtocolSubscription, OffsetCommitRequest, OffsetCommitResponse, OffsetDeleteRequest,
    OffsetDeleteResponse, OffsetFetchRequest, OffsetFetchResponse, TopicName,
};
use kafka_protocol::protocol::StrBytes;
use protocol::FileId;
use protocol::messages::consumers::METADATA_BYTES_MAX;

use super::membership::Identity;
use super::offsets::{for_coordinator, list_offsets};
use super::{GroupRef, check_connection, error_code};
use crate::api::{Call, Hangup, Reply};
use crate::{Context, wire};

/// How many partitions of one request are with the leader at once. Commits that wait together share a log entry.
const PARTITIONS_AT_ONCE: usize = 32;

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

async fn file_of(context: &Context, topic: &str, partition: i32) -> Result<FileId, ResponseError> {
    context.session.topics.partition(topic, partition).await.map(|it| it.opened.file).map_err(for_coordinator)
}

pub fn commit_offsets(mut call: Call) -> Result<Reply, Hangup> {
    let request: OffsetCommitRequest = call.decode()?;
    if request.generation_id_or_member_epoch < 0 {
        check_connection(&call.context)?;
    }
    let response = commit_all(call.context.clone(), request);
    Ok(call.reply(response))
}

async fn commit_all(context: Context, request: OffsetCommitRequest) -> OffsetCommitResponse {
    let from = Identity {
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id_or_member_epoch,
    };
    let group = &GroupRef::new(&context, &request.group_id);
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
    OffsetCommitResponse::default().with_topics(topics.await.into_iter().map(topic).collect())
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
    if offset < 0 {
        return Err(ResponseError::OffsetOutOfRange);
    }
    let found = group.context.session.topics.partition_at(topic, partition.partition_index, offset).await;
    let found = found.map_err(for_coordinator)?;
    let file = found.opened.file;
    // A member that is still in an earlier file of this name has read nothing of this one.
    let place = found.offsets.number_at(offset).unwrap_or_default();
    match group.commit_offset(from, file, place, metadata).await {
        // If that was a fence, a member now learns that it is unknown, and anybody else opens the consumer again.
        Err(ResponseError::CoordinatorLoadInProgress | ResponseError::UnknownMemberId) => {
            group.commit_offset(from, file, place, metadata).await
        }
        outcome => outcome,
    }
}

pub async fn fetch_offsets(context: Context, request: OffsetFetchRequest) -> OffsetFetchResponse {
    let group = &GroupRef::new(&context, &request.group_id);
    let topics = match request.topics {
        Some(topics) => topics.into_iter().map(|it| (it.name, it.partition_indexes)).collect(),
        None => match committed_partitions(group).await {
            Ok(topics) => topics,
            Err(error) => return OffsetFetchResponse::default().with_error_code(error.code()),
        },
    };
    let topics =
        for_each_partition(topics, |topic, index| async move { (index, fetch(group, &topic, index).await) })
            .await;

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

/// The committed offset, and its metadata.
async fn fetch(
    group: &Result<GroupRef<'_>, ResponseError>,
    topic: &str,
    partition: i32,
) -> Result<Option<(i64, String)>, ResponseError> {
    let group = group.as_ref().map_err(|error| *error)?;
    let fetching = async {
        let found =
            group.context.session.topics.partition(topic, partition).await.map_err(for_coordinator)?;
        let state = group.fetch_offset(found.opened.file).await?;
        if state.is_none()
            && subscribed_topics(group).is_ok_and(|all| all.iter().any(|it| it.as_str() == topic))
        {
            group.begin_if_empty(found.opened).await?;
        }
        // A trimmed wide file begins with scattered records below Kafka's log start, where a fetch would be out of range.
        Ok(state.map(|it| (found.offsets.offset_of(it.place.max(it.known_trim.below)), it.metadata)))
    };
    match fetching.await {
        Err(ResponseError::UnknownTopicOrPartition | ResponseError::InvalidTopicException) => Ok(None),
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
    let found =
        GroupRef::new(&context, &request.group_id).and_then(|group| Ok((subscribed_topics(&group)?, group)));
    let (subscribed, group) = match &found {
        Ok(found) => found,
        Err(error) => return OffsetDeleteResponse::default().with_error_code(error.code()),
    };
    let topics = request
        .topics
        .into_iter()
        .map(|it| (it.name, it.partitions.iter().map(|it| it.partition_index).collect()))
        .collect();
    let topics = for_each_partition(topics, |topic, index| async move {
        let outcome = match file_of(group.context, &topic, index).await {
            Ok(_) if subscribed.contains(&topic.0) => Err(ResponseError::GroupSubscribedToTopic),
            Ok(file) => group.delete_offset(file).await,
            Err(error) => Err(error),
        };
        OffsetDeleteResponsePartition::default()
            .with_partition_index(index)
            .with_error_code(error_code(&outcome))
    });
    let topic =
        |(name, partitions)| OffsetDeleteResponseTopic::default().with_name(name).with_partitions(partitions);
    OffsetDeleteResponse::default().with_topics(topics.await.into_iter().map(topic).collect())
}

fn subscribed_topics(group: &GroupRef) -> Result<BTreeSet<StrBytes>, ResponseError> {
    let subscriptions = group.update(0, |group| {
        let members = group.membership.members().values();
        Ok(Vec::from_iter(members.filter_map(|it| Some(it.profile.protocols.first()?.1.clone()))))
    })?;
    // Each version of a subscription begins with the fields of version 0.
    let topics_in = |mut subscription: Bytes| {
        subscription.try_get_i16().ok()?;
        Some(wire::decode::<ConsumerProtocolSubscription>(&mut subscription, 0).ok()?.0.topics)
    };
    let mut topics = BTreeSet::new();
    for subscription in subscriptions {
        topics.extend(topics_in(subscription).ok_or(ResponseError::NonEmptyGroup)?);
    }
    Ok(topics)
}
