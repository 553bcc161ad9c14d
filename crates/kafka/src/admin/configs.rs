//! Describing and altering configs. One that would change what users get is either honoured or refused.

use std::time::Duration;

use client::Client;
use futures::StreamExt;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use kafka_protocol::messages::{
    AlterConfigsRequest, AlterConfigsResponse, DescribeConfigsRequest, DescribeConfigsResponse,
    IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse, alter_configs_response,
    incremental_alter_configs_response,
};
use protocol::FilePath;
use protocol::messages::changes::Revision;
use protocol::messages::housekeeping::RetentionLimit::{self, Age, Bytes};
use protocol::messages::housekeeping::{GetRetention, Retention, RetentionInfo, SetRetention};
use protocol::messages::kafka_configs::PRODUCER_EXPIRY_MS;

use super::stored_configs::{DEFAULTS, StoredChanges, stored_configs};
use super::{Failure, broker_configs, outcome};
use crate::Context;
use crate::session::Session;
use crate::topics::{LOOK_UPS_MAX, Topic};

// Kafka's numbers for the types of resources, for where a config comes from, and for the ways to alter one.
const TOPIC: i8 = 2;
const BROKER: i8 = 4;
pub(super) const FROM_TOPIC: i8 = 1;
const FROM_CLUSTER: i8 = 3;
const FROM_DEFAULT: i8 = 5;
const SET: i8 = 0;
const DELETE: i8 = 1;

const RETENTION_MS: &str = "retention.ms";
const RETENTION_BYTES: &str = "retention.bytes";
const UNLIMITED: &str = "-1";

/// The configs that every topic has. The first value is the one that is shown, and ours keeps the promise of each.
const FIXED: &[(&str, &[&str])] = &[
    ("message.timestamp.type", &["CreateTime"]),
    ("min.insync.replicas", &["1", "2", "3"]),
    ("remote.storage.enable", &["false"]),
    ("unclean.leader.election.enable", &["false"]),
];

/// What is to become of one of a topic's limits.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Change {
    #[default]
    Keep,
    Remove,
    Set(Option<u64>),
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Changes {
    age_ms: Change,
    bytes: Change,
    pub stored: StoredChanges,
}

impl Change {
    fn parse(name: &str, value: Option<&str>) -> Result<Self, Failure> {
        let refusal = |_| {
            Failure::new(
                ResponseError::InvalidConfig,
                format!("{name} is a whole number, or -1 for no limit"),
            )
        };
        match value {
            None => Ok(Self::Remove),
            Some(UNLIMITED) => Ok(Self::Set(None)),
            Some(number) => number.parse().map(Some).map(Self::Set).map_err(refusal),
        }
    }

    /// The config after the change: `None` if the topic lacks it, and `Some(None)` for no limit.
    #[expect(clippy::option_option)]
    fn applied<T>(self, present: Option<Option<T>>, convert: fn(u64) -> T) -> Option<Option<T>> {
        match self {
            Self::Keep => present,
            Self::Remove => None,
            Self::Set(limit) => Some(limit.map(convert)),
        }
    }
}

impl Changes {
    /// A value of `None` removes the config.
    pub(super) fn parse<'a>(
        configs: impl Iterator<Item = (&'a str, Option<&'a str>)>,
    ) -> Result<Self, Failure> {
        let mut changes = Self::default();
        for (name, value) in configs {
            match name {
                RETENTION_MS => changes.age_ms = Change::parse(name, value)?,
                RETENTION_BYTES => changes.bytes = Change::parse(name, value)?,
                _ => match stored_configs().find(|(known, _)| *known == name) {
                    Some((name, kind)) => {
                        let value = value.map(|value| kind.parse(name, value)).transpose()?;
                        changes
                            .stored
                            .0
                            .insert(name, value.filter(|value| !DEFAULTS.contains(&(name, value))));
                    }
                    None => value.map_or(Ok(()), |value| check_fixed(name, value))?,
                },
            }
        }
        Ok(changes)
    }

    /// Whether a new topic would be the same without them.
    pub(super) fn is_empty(&self) -> bool {
        self.keeps_retention() && !self.stored.sets_any()
    }

    fn keeps_retention(&self) -> bool {
        [self.age_ms, self.bytes] == [Change::Keep; 2]
    }

    /// The policy and the limits change in two steps, and only the second can make the topic keep less. So a request that is
    /// interrupted or refused drops no record, and a retry finishes it.
    async fn apply(self, session: &Session, topic: &Topic) -> Result<(), Failure> {
        let Session { client, .. } = session;
        let rule = self.prepare_rule(client, topic).await?;
        let store = self.stored.apply(session, &topic.path, topic.node);
        let limit = async {
            match rule {
                Some((seen, change)) => Ok(client.change_over(seen, change).await?),
                None => Ok(()),
            }
        };
        if topic.configs.keeps_every_record() {
            limit.await?;
            return store.await;
        }
        store.await?;
        limit.await
    }

    /// The change to the topic's own rule, if there is one, and the revision that it was decided on.
    async fn prepare_rule(
        &self,
        client: &Client,
        Topic { path, node, .. }: &Topic,
    ) -> Result<Option<(Revision, SetRetention)>, Failure> {
        if self.keeps_retention() {
            return Ok(None);
        }
        let seen = client.revision(Some(path)).await?;
        let nearest = client.call(&GetRetention { path: path.clone() }).await?;
        let own = nearest.as_ref().filter(|rule| rule.set_on == *path).map(|rule| rule.retention);
        let retention = self.applied(own);
        check_revives_no_limit(nearest, retention)?;
        Ok(Some((seen, SetRetention { path: path.clone(), node: *node, retention })))
    }

    /// Refuses before a topic is made in `directory` what would be refused of an existing one.
    pub(super) async fn check_for_new_topic(
        &self,
        session: &Session,
        directory: FilePath,
    ) -> Result<(), Failure> {
        self.stored.check(session).await?;
        // The token may not cover the directory, and the leader checks again.
        let nearest = session.client.call(&GetRetention { path: directory }).await.unwrap_or_default();
        check_revives_no_limit(nearest, self.applied(None))
    }

    /// The topic's own rule after the changes.
    pub(super) fn applied(&self, own: Option<Retention>) -> Option<Retention> {
        let age = self.age_ms.applied(setting(own, Age).map(|rule| rule.age), Duration::from_millis);
        let bytes = self.bytes.applied(setting(own, Bytes).map(|rule| rule.bytes), u64::from);
        let inherits = match (age, bytes) {
            (None, None) => return None,
            (None, Some(_)) => Some(Age),
            (Some(_), None) => Some(Bytes),
            (Some(_), Some(_)) => None,
        };
        Some(Retention { age: age.flatten(), bytes: bytes.flatten(), inherits: inherits.into() })
    }
}

/// Even a limit that a request names may be a copy, since tools send back what they have described.
fn check_revives_no_limit(nearest: Option<RetentionInfo>, new: Option<Retention>) -> Result<(), Failure> {
    let checked = nearest.map_or(Ok(()), |rule| rule.check_revives_no_limit(new));
    checked.map_err(|reason| Failure::new(ResponseError::PolicyViolation, reason))
}

/// A topic's own rule, if that sets this limit.
fn setting(own: Option<Retention>, limit: RetentionLimit) -> Option<Retention> {
    own.filter(|rule| *rule.inherits != Some(limit))
}

fn check_fixed(name: &str, value: &str) -> Result<(), Failure> {
    let reason = match FIXED.iter().find(|(fixed, _)| *fixed == name) {
        Some((_, values)) if values.contains(&value) => return Ok(()),
        Some((_, values)) => format!(
            "{name}={value:.100} is unsupported in Tallyfs, where it can only be {}",
            values.join(" or ")
        ),
        None => format!("the config {name:.100} is unsupported in Tallyfs; leave it out"),
    };
    Err(Failure::new(ResponseError::InvalidConfig, reason))
}

pub async fn describe(context: Context, request: DescribeConfigsRequest) -> DescribeConfigsResponse {
    let session = &context.session;
    let describe = |resource: DescribeConfigsResource| async move {
        let mut result = DescribeConfigsResult::default();
        let found = configs_of(session, &resource).await;
        (result.error_code, result.error_message) = outcome(found.map(|configs| result.configs = configs));
        let keys = resource.configuration_keys.unwrap_or_default();
        result.configs.retain(|config| keys.is_empty() || keys.contains(&config.name));
        result.with_resource_type(resource.resource_type).with_resource_name(resource.resource_name)
    };
    let results = futures::stream::iter(request.resources).map(describe).buffered(LOOK_UPS_MAX);
    DescribeConfigsResponse::default().with_results(results.collect().await)
}

async fn configs_of(
    session: &Session,
    resource: &DescribeConfigsResource,
) -> Result<Vec<DescribeConfigsResourceResult>, Failure> {
    if resource.resource_type == BROKER {
        let describe = |(name, value, is_set): (&str, String, bool)| {
            let config = fixed(name, &value).with_read_only(name != PRODUCER_EXPIRY_MS);
            config.with_config_source(if is_set { FROM_CLUSTER } else { FROM_DEFAULT })
        };
        return Ok(broker_configs::describe(session).await?.into_iter().map(describe).collect());
    }
    check_is_topic(resource.resource_type)?;
    let topic = session.topics.fresh(&resource.resource_name).await?;
    let rule = session.client.call(&GetRetention { path: topic.path.clone() }).await?;
    let own = rule.as_ref().filter(|rule| rule.set_on == topic.path).map(|rule| rule.retention);
    let Retention { age, bytes, .. } = rule.map(|rule| rule.retention).unwrap_or_default();
    let limits = [
        (RETENTION_MS, Age, age.map(|age| age.as_millis())),
        (RETENTION_BYTES, Bytes, bytes.map(u128::from)),
    ];
    let limits = limits.map(|(name, which, limit)| {
        let source = if setting(own, which).is_some() { FROM_TOPIC } else { FROM_DEFAULT };
        let value = limit.map_or(UNLIMITED.to_owned(), |limit| limit.to_string());
        fixed(name, &value).with_read_only(false).with_config_source(source)
    });
    let stored = &topic.configs.values;
    let defaults = DEFAULTS.iter().filter(|(name, _)| !stored.contains_key(*name));
    let defaults = defaults.map(|(name, value)| fixed(name, value).with_read_only(false));
    let stored = stored
        .iter()
        .map(|(name, value)| fixed(name, value).with_read_only(false).with_config_source(FROM_TOPIC));
    Ok(FIXED
        .iter()
        .map(|(name, values)| fixed(name, values[0]))
        .chain(limits)
        .chain(defaults)
        .chain(stored)
        .collect())
}

fn fixed(name: &str, value: &str) -> DescribeConfigsResourceResult {
    let config = DescribeConfigsResourceResult::default()
        .with_name(name.to_owned().into())
        .with_value(Some(value.to_owned().into()));
    config.with_read_only(true).with_config_source(FROM_DEFAULT).with_documentation(None)
}

/// AlterConfigs, which removes each config that it doesn't name.
pub async fn replace(context: Context, request: AlterConfigsRequest) -> AlterConfigsResponse {
    let mut response = AlterConfigsResponse::default();
    for resource in request.resources {
        let named = resource.configs.iter().map(|it| (&*it.name, it.value.as_deref()));
        let settable = match resource.resource_type {
            BROKER => vec![PRODUCER_EXPIRY_MS],
            _ => stored_configs().map(|(name, _)| name).chain([RETENTION_MS, RETENTION_BYTES]).collect(),
        };
        let configs = Vec::from_iter(settable.into_iter().map(|name| (name, None)).chain(named));
        let mut result = alter_configs_response::AlterConfigsResourceResponse::default();
        let (kind, name) = (resource.resource_type, &resource.resource_name);
        let changed = change(&context.session, kind, name, &configs, request.validate_only).await;
        (result.error_code, result.error_message) = outcome(changed);
        response.responses.push(
            result.with_resource_type(resource.resource_type).with_resource_name(resource.resource_name),
        );
    }
    response
}

pub async fn alter(
    context: Context,
    request: IncrementalAlterConfigsRequest,
) -> IncrementalAlterConfigsResponse {
    let mut response = IncrementalAlterConfigsResponse::default();
    for resource in request.resources {
        let changed = if resource.configs.iter().all(|it| matches!(it.config_operation, SET | DELETE)) {
            let named = resource.configs.iter();
            let configs = Vec::from_iter(
                named.map(|it| (&*it.name, it.value.as_deref().filter(|_| it.config_operation == SET))),
            );
            let (kind, name) = (resource.resource_type, &resource.resource_name);
            change(&context.session, kind, name, &configs, request.validate_only).await
        } else {
            Err(Failure::new(ResponseError::InvalidConfig, "a config can only be set or deleted"))
        };
        let mut result = incremental_alter_configs_response::AlterConfigsResourceResponse::default();
        (result.error_code, result.error_message) = outcome(changed);
        response.responses.push(
            result.with_resource_type(resource.resource_type).with_resource_name(resource.resource_name),
        );
    }
    response
}

async fn change(
    session: &Session,
    resource_type: i8,
    name: &str,
    configs: &[(&str, Option<&str>)],
    validate_only: bool,
) -> Result<(), Failure> {
    if resource_type == BROKER {
        return broker_configs::change(session, configs, validate_only).await;
    }
    check_is_topic(resource_type)?;
    let changes = Changes::parse(configs.iter().copied())?;
    changes.stored.check(session).await?;
    let topic = session.topics.fresh(name).await?;
    changes.stored.applied(topic.configs.clone())?;
    if validate_only { Ok(()) } else { changes.apply(session, &topic).await }
}

fn check_is_topic(resource_type: i8) -> Result<(), Failure> {
    let refusal =
        || Failure::new(ResponseError::InvalidRequest, "in Tallyfs, only topics and brokers have configs");
    (resource_type == TOPIC).then_some(()).ok_or_else(refusal)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_topics_rule_goes_with_the_last_of_its_configs() {
        let remove_size = Changes { bytes: Change::Remove, ..Changes::default() };
        let remove_age = Changes { age_ms: Change::Remove, ..Changes::default() };
        let unlimited_age = remove_size.applied(Some(Retention::new(None, Some(5))));
        assert_eq!(unlimited_age, Some(Retention { inherits: Some(Bytes).into(), ..Retention::default() }));
        assert_eq!(remove_size.applied(unlimited_age), unlimited_age);
        assert_eq!(remove_age.applied(unlimited_age), None);
        assert_eq!(remove_size.applied(None), None);
    }
}
