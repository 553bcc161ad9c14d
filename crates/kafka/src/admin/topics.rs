//! CreateTopics, DeleteTopics and CreatePartitions.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::create_topics_response::{CreatableTopicConfigs, CreatableTopicResult};
use kafka_protocol::messages::delete_topics_response::DeletableTopicResult;
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreatePartitionsResponse, CreateTopicsRequest, CreateTopicsResponse,
    DeleteTopicsRequest, DeleteTopicsResponse,
};
use protocol::Nonce;
use protocol::level::{Added, Feature};
use protocol::messages::housekeeping::ListTrash;
use protocol::messages::topics::{AddPartitions, PARTITIONS_MAX};

use super::configs::{Changes, FROM_TOPIC};
use super::staged_topics::StagedTopic;
use super::{Failure, outcome};
use crate::Context;
use crate::registry::REPLICAS;
use crate::session::Session;

/// What a client sends for a number that it leaves to the broker.
const DEFAULT: i32 = -1;

pub async fn create(context: Context, request: CreateTopicsRequest) -> CreateTopicsResponse {
    let mut response = CreateTopicsResponse::default();
    for mut topic in request.topics {
        if topic.num_partitions == DEFAULT {
            topic.num_partitions = 1;
        }
        let (code, message) = outcome(create_one(&context.session, &topic, request.validate_only).await);
        let result = CreatableTopicResult::default().with_error_code(code).with_error_message(message);
        let result = result.with_num_partitions(topic.num_partitions).with_replication_factor(REPLICAS);
        let echo = |it: CreatableTopicConfig| {
            CreatableTopicConfigs::default()
                .with_name(it.name)
                .with_value(it.value)
                .with_config_source(FROM_TOPIC)
        };
        let configs = topic.configs.into_iter().filter(|_| code == 0).map(echo).collect();
        response.topics.push(result.with_name(topic.name).with_configs(Some(configs)));
    }
    response
}

async fn create_one(session: &Session, topic: &CreatableTopic, validate_only: bool) -> Result<(), Failure> {
    let Session { client, topics, .. } = session;
    let path = topics.path_of(&topic.name)?;
    let partitions = check_partitions(topic.num_partitions, !topic.assignments.is_empty())?;
    if !(1..=REPLICAS).contains(&topic.replication_factor) && i32::from(topic.replication_factor) != DEFAULT {
        let reason = "Tallyfs always keeps three replicas; ask for 1, 2 or 3";
        return Err(Failure::new(ResponseError::InvalidReplicationFactor, reason));
    }
    let changes = Changes::parse(topic.configs.iter().map(|it| (&*it.name, it.value.as_deref())))?;
    topics.require_finalized().await?;
    if !changes.is_empty() {
        // A config takes the right to administer, as this question does. Without it, no topic is made.
        client.call(&ListTrash { within: path.clone(), after: None }).await?;
        changes.check_for_new_topic(session, topics.root.clone()).await?;
    }
    if validate_only {
        return client
            .look_up(path.as_str())
            .await?
            .map_or(Ok(()), |_| Err(client::Error::Exists(path).into()));
    }
    let configs = changes.stored.applied(Default::default())?;
    match changes.applied(None) {
        Some(retention) if !topics.cluster_has(Feature::TopicsWithRetention).await? => {
            StagedTopic { path, partitions, configs, retention }.create(session).await?;
        }
        retention => topics.create(&path, partitions, &configs, retention).await?,
    }
    // Its first look-up makes the cluster guard its partitions (K5).
    _ = topics.fresh(&topic.name).await;
    Ok(())
}

fn check_partitions(count: i32, has_assignments: bool) -> Result<u32, Failure> {
    if has_assignments {
        let reason = "Tallyfs places replicas itself, and no gateway owns a partition";
        return Err(Failure::new(ResponseError::InvalidReplicaAssignment, reason));
    }
    let refusal = || {
        Failure::new(
            ResponseError::InvalidPartitions,
            format!("a topic has 1 to {PARTITIONS_MAX} partitions"),
        )
    };
    u32::try_from(count).ok().filter(|count| (1..=PARTITIONS_MAX).contains(count)).ok_or_else(refusal)
}

pub async fn delete(context: Context, request: DeleteTopicsRequest) -> DeleteTopicsResponse {
    let mut response = DeleteTopicsResponse::default();
    for name in request.topic_names {
        let (code, message) = outcome(delete_one(&context.session, &name).await);
        let result = DeletableTopicResult::default().with_error_code(code).with_error_message(message);
        response.responses.push(result.with_name(Some(name)));
    }
    response
}

/// Moves the topic to the trash.
async fn delete_one(Session { client, topics, .. }: &Session, name: &str) -> Result<(), Failure> {
    let topic = topics.fresh(name).await?;
    let path = topic.path.as_str();
    if !topic.is_file() && client.list(path).await?.len() > topic.partitions.len() {
        let reason = format!("{path} holds more than the topic's partitions; remove it with `tallyfs rm`");
        return Err(Failure::new(ResponseError::PolicyViolation, reason));
    }
    let removed = client.remove_exactly(path, Some(topic.node), true).await;
    topics.forget(name);
    Ok(removed?)
}

pub async fn create_partitions(
    context: Context,
    request: CreatePartitionsRequest,
) -> CreatePartitionsResponse {
    let mut response = CreatePartitionsResponse::default();
    for topic in request.topics {
        let (code, message) = outcome(grow(&context.session, &topic, request.validate_only).await);
        let result = CreatePartitionsTopicResult::default().with_error_code(code).with_error_message(message);
        response.results.push(result.with_name(topic.name));
    }
    response
}

async fn grow(session: &Session, asked: &CreatePartitionsTopic, validate_only: bool) -> Result<(), Failure> {
    let Session { client, topics, .. } = session;
    let partitions =
        check_partitions(asked.count, asked.assignments.as_ref().is_some_and(|it| !it.is_empty()))?;
    let old = topics.fresh(&asked.name).await?;
    if partitions as usize <= old.partitions.len() {
        let reason =
            format!("the topic has {} partitions already, and can only get more", old.partitions.len());
        return Err(Failure::new(ResponseError::InvalidPartitions, reason));
    }
    if validate_only {
        return Ok(());
    }
    let nonce = Nonce(runtime::random());
    client
        .change(&AddPartitions { added: Added, nonce, path: old.path.clone(), node: old.node, partitions })
        .await?;
    topics.forget(&asked.name);
    Ok(())
}
