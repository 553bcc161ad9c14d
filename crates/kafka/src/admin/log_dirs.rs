//! DescribeLogDirs, from which tools show the sizes of topics. A gateway has one directory, which is the root of its topics.

use futures::{StreamExt, TryStreamExt};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use kafka_protocol::messages::{DescribeLogDirsRequest, DescribeLogDirsResponse, TopicName};

use crate::topics::LOOK_UPS_MAX;
use crate::{Context, errors};

pub async fn describe(context: Context, request: DescribeLogDirsRequest) -> DescribeLogDirsResponse {
    let mut result =
        DescribeLogDirsResult::default().with_log_dir(context.broker.config.root.to_string().into());
    match describe_topics(&context, request).await {
        Ok(topics) => result.topics = topics.into_iter().filter(|it| !it.partitions.is_empty()).collect(),
        Err(error) => result.error_code = error.code(),
    }
    DescribeLogDirsResponse::default().with_results(vec![result])
}

async fn describe_topics(
    context: &Context,
    request: DescribeLogDirsRequest,
) -> Result<Vec<DescribeLogDirsTopic>, ResponseError> {
    let wanted: Vec<_> = match request.topics {
        Some(topics) => topics.into_iter().map(|it| (it.topic, Some(it.partitions))).collect(),
        None => context.session.topics.names().await?.into_iter().map(|name| (name, None)).collect(),
    };
    let topics = futures::stream::iter(wanted).map(|(name, indices)| describe_topic(context, name, indices));
    topics.buffered(LOOK_UPS_MAX).try_collect().await
}

/// It has the partitions of which this client's metadata calls this gateway a replica, each with the size of one copy.
async fn describe_topic(
    context: &Context,
    name: TopicName,
    indices: Option<Vec<i32>>,
) -> Result<DescribeLogDirsTopic, ResponseError> {
    let mut described = DescribeLogDirsTopic::default().with_name(name.clone());
    let topic = match context.session.topics.topic(&name).await {
        Err(ResponseError::UnknownTopicOrPartition | ResponseError::InvalidTopicException) => {
            return Ok(described);
        }
        topic => topic?,
    };
    let client = &context.session.client;
    let entries = match topic.is_file() {
        true => client.stat(topic.path.as_str()).await.map(|entry| vec![entry]),
        false => client.list(topic.path.as_str()).await,
    };
    let files =
        Vec::from_iter(entries.map_err(|it| errors::for_topic(&it))?.into_iter().filter_map(|it| it.file));
    let registry = &context.broker.registry;
    let gateways = registry.gateways();
    for (index, partition) in (0..).zip(&topic.partitions) {
        let replicas = gateways.replicas_led_by(gateways.for_partition(&name, index, context.peer).id);
        let is_wanted =
            replicas.contains(&registry.own.id) && indices.as_ref().is_none_or(|it| it.contains(&index));
        if let Some(file) = files.iter().find(|it| is_wanted && it.id == partition.opened.file) {
            let sized =
                DescribeLogDirsPartition::default().with_partition_size(file.stored_bytes().cast_signed());
            described.partitions.push(sized.with_partition_index(index));
        }
    }
    Ok(described)
}
