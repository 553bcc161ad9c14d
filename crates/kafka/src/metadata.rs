//! Metadata and DescribeCluster: the gateways, the topics, and which gateway a client should use for each partition.

use std::collections::BTreeSet;
use std::sync::Arc;

use client::Error;
use futures::StreamExt;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_cluster_response::DescribeClusterBroker;
use kafka_protocol::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use kafka_protocol::messages::{
    DescribeClusterRequest, DescribeClusterResponse, MetadataRequest, MetadataResponse, TopicName,
};

use crate::api::{Call, Hangup, Reply};
use crate::registry::{Gateway, Gateways};
use crate::topics::{LOOK_UPS_MAX, Topic};
use crate::{Context, errors};

/// librdkafka parses a response into four times its length, which a topic with a short name overflows in
/// version 9. So the response ends with a tagged field of padding, which clients skip.
const PADDING_BYTES_PER_TOPIC: usize = 32;
const PADDING_TAG: i32 = 10_000;

pub fn handle(mut call: Call) -> Result<Reply, Hangup> {
    let response = respond(call.context.clone(), call.decode()?);
    Ok(call.reply_if_any(async { response.await.map(Some) }))
}

/// The response has no error for a list that can't be had, and an empty list would be a wrong answer.
async fn respond(context: Context, request: MetadataRequest) -> Result<MetadataResponse, Hangup> {
    let cluster_id = context.broker.registry.cluster_id().await;
    let gateways = context.broker.registry.gateways();
    // Version 0 has no null, and asks for every topic with an empty list.
    let named = request.topics.filter(|topics| context.version > 0 || !topics.is_empty());
    let wants_all = named.is_none();
    let names: BTreeSet<_> = match named {
        Some(topics) => topics.into_iter().map(|topic| topic.name.unwrap_or_default()).collect(),
        None => context.session.topics.names().await.map_err(Hangup::because)?.into_iter().collect(),
    };
    let may_create = request.allow_auto_topic_creation && !wants_all;
    let described = futures::stream::iter(names).map(|name| describe(&context, &gateways, name, may_create));
    let mut topics: Vec<_> = described.buffered(LOOK_UPS_MAX).collect().await;
    // No topic can be made for this connection, and the client's next one will do better.
    let is_unavailable =
        |it: &MetadataResponseTopic| it.error_code == ResponseError::LeaderNotAvailable.code();
    if context.is_stale && context.broker.registry.tenure().is_some() && topics.iter().any(is_unavailable) {
        return Err(Hangup::overtaken());
    }
    topics.retain(|topic| !wants_all || topic.error_code != ResponseError::UnknownTopicOrPartition.code());
    let broker = |Gateway { id, host, port }| {
        MetadataResponseBroker::default().with_node_id(id).with_host(host).with_port(port)
    };
    Ok(MetadataResponse::default()
        .with_cluster_id(cluster_id)
        .with_brokers(gateways.all.iter().cloned().map(broker).collect())
        .with_controller_id(context.broker.registry.own.id)
        .with_unknown_tagged_field(PADDING_TAG, vec![0; PADDING_BYTES_PER_TOPIC * topics.len()].into())
        .with_topics(topics))
}

async fn describe(
    context: &Context,
    gateways: &Gateways,
    name: TopicName,
    may_create: bool,
) -> MetadataResponseTopic {
    let partition = |index| {
        let leader = gateways.for_partition(&name, index, context.peer).id;
        let described = MetadataResponsePartition::default().with_partition_index(index);
        let replicas = gateways.replicas_led_by(leader);
        described.with_leader_id(leader).with_replica_nodes(replicas.clone()).with_isr_nodes(replicas)
    };
    let found = find(context, &name, may_create).await;
    let described = MetadataResponseTopic::default().with_name(Some(name.clone()));
    match found {
        Ok(topic) => described.with_partitions((0..topic.partitions.len() as i32).map(partition).collect()),
        Err(ResponseError::NotLeaderOrFollower) => {
            described.with_error_code(ResponseError::LeaderNotAvailable.code())
        }
        Err(error) => described.with_error_code(error.code()),
    }
}

async fn find(context: &Context, name: &str, may_create: bool) -> Result<Arc<Topic>, ResponseError> {
    let topics = &context.session.topics;
    match topics.refreshed(name).await {
        Err(ResponseError::UnknownTopicOrPartition) if may_create => {
            let path = topics.path_of(name)?;
            match context.make_changes(topics.create(&path, 1, &Default::default(), None)).await {
                Ok(()) | Err(Error::Exists(_)) => topics.fresh(name).await,
                // A consumer that may only read waits for a producer to make the topic.
                Err(Error::Forbidden(_)) => Err(ResponseError::UnknownTopicOrPartition),
                Err(error) => Err(errors::for_topic(&error)),
            }
        }
        found => found,
    }
}

pub async fn describe_cluster(context: Context, _: DescribeClusterRequest) -> DescribeClusterResponse {
    let Some(cluster_id) = context.broker.registry.cluster_id().await else {
        return DescribeClusterResponse::default().with_error_code(ResponseError::BrokerNotAvailable.code());
    };
    let gateways = context.broker.registry.gateways();
    let broker = |Gateway { id, host, port }| {
        DescribeClusterBroker::default().with_broker_id(id).with_host(host).with_port(port)
    };
    DescribeClusterResponse::default()
        .with_cluster_id(cluster_id)
        .with_brokers(gateways.all.iter().cloned().map(broker).collect())
        .with_controller_id(context.broker.registry.own.id)
}
