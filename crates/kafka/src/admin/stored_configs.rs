//! The configs that the catalog keeps as text. Most of a topic's only tune Kafka's own storage, so they are echoed and do nothing.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use protocol::level::{Added, Feature, not_finalized};
use protocol::messages::kafka_configs::{
    CLEANUP_POLICY, COMPACT, GetKafkaConfigs, KafkaConfigs, SetKafkaConfigs,
};
use protocol::{FileId, FilePath};

use super::Failure;
use crate::produce::rules::{MESSAGE_BYTES, TIME_AFTER_MS, TIME_BEFORE_MS, TIME_DIFFERENCE_MS};
use crate::session::Session;

#[derive(Clone, Copy)]
pub(super) enum Kind {
    Number,
    Limit,
    Policy,
    Ratio,
    OneOf(&'static [&'static str]),
    Text,
}

const BOOLEAN: Kind = Kind::OneOf(&["true", "false"]);

pub(super) const NO_LIMIT_MS: &str = "9223372036854775807";
const COMPACTION_LAG_MS: &str = "max.compaction.lag.ms";

/// These do as on Kafka, though no `max.message.bytes` raises our own limit.
const HONOURED: &[(&str, Kind)] = &[
    (CLEANUP_POLICY, Kind::Policy),
    (MESSAGE_BYTES, Kind::Limit),
    (TIME_AFTER_MS, Kind::Limit),
    (TIME_BEFORE_MS, Kind::Limit),
    (TIME_DIFFERENCE_MS, Kind::Limit),
];

/// What a topic has unless another value is stored.
pub(super) const DEFAULTS: &[(&str, &str)] = &[
    (CLEANUP_POLICY, "delete"),
    ("compression.type", "producer"),
    (TIME_AFTER_MS, NO_LIMIT_MS),
    (TIME_BEFORE_MS, NO_LIMIT_MS),
    (TIME_DIFFERENCE_MS, NO_LIMIT_MS),
];

/// Kafka doesn't promise to compact at any time, and those for tiered storage do nothing without a config that we refuse.
const OF_STORAGE: &[(&str, Kind)] = &[
    ("compression.gzip.level", Kind::Number),
    ("compression.lz4.level", Kind::Number),
    ("compression.type", Kind::OneOf(&["producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"])),
    ("compression.zstd.level", Kind::Number),
    ("delete.retention.ms", Kind::Number),
    ("file.delete.delay.ms", Kind::Number),
    ("flush.messages", Kind::Number),
    ("flush.ms", Kind::Number),
    ("follower.replication.throttled.replicas", Kind::Text),
    ("index.interval.bytes", Kind::Number),
    ("leader.replication.throttled.replicas", Kind::Text),
    ("local.retention.bytes", Kind::Number),
    ("local.retention.ms", Kind::Number),
    (COMPACTION_LAG_MS, Kind::Number),
    ("message.downconversion.enable", BOOLEAN),
    ("message.format.version", Kind::Text),
    ("min.cleanable.dirty.ratio", Kind::Ratio),
    ("min.compaction.lag.ms", Kind::Number),
    ("preallocate", BOOLEAN),
    ("remote.log.copy.disable", BOOLEAN),
    ("remote.log.delete.on.disable", BOOLEAN),
    ("segment.bytes", Kind::Number),
    ("segment.index.bytes", Kind::Number),
    ("segment.jitter.ms", Kind::Number),
    ("segment.ms", Kind::Number),
];

pub(super) fn stored_configs() -> impl Iterator<Item = (&'static str, Kind)> {
    HONOURED.iter().chain(OF_STORAGE).copied()
}

impl Kind {
    /// The value as it is stored.
    pub(super) fn parse(self, name: &str, value: &str) -> Result<String, Failure> {
        let expected = match self {
            Self::Policy => {
                let words = BTreeSet::from_iter(value.split(',').map(str::trim));
                if words.iter().all(|word| [COMPACT, "delete"].contains(word)) {
                    return Ok(Vec::from_iter(words).join(","));
                }
                "delete, compact or both".to_owned()
            }
            Self::Limit if !value.parse::<i64>().is_ok_and(|it| it >= 0) => {
                "a whole number from 0".to_owned()
            }
            Self::Number if value.parse::<i64>().is_err() => "a whole number".to_owned(),
            Self::Ratio if !value.parse().is_ok_and(|it| (0.0..=1.0).contains(&it)) => {
                "a number from 0 to 1".to_owned()
            }
            Self::OneOf(values) if !values.contains(&value) => values.join(" or "),
            _ => return Ok(value.to_owned()),
        };
        Err(Failure::new(ResponseError::InvalidConfig, format!("{name} is {expected}")))
    }
}

/// Each config's new value, or `None` to remove it.
#[derive(Debug, Default, PartialEq)]
pub(super) struct StoredChanges(pub BTreeMap<&'static str, Option<String>>);

impl StoredChanges {
    pub(super) fn sets_any(&self) -> bool {
        self.0.values().any(Option::is_some)
    }

    /// Refuses what could be set on no topic, before anything else is changed.
    pub(super) async fn check(&self, session: &Session) -> Result<(), Failure> {
        if self.sets_any() && !session.topics.cluster_has(Feature::KafkaConfigs).await? {
            return Err(Failure::new(ResponseError::InvalidConfig, not_finalized(Feature::KafkaConfigs)));
        }
        self.applied(KafkaConfigs::default()).map(drop)
    }

    pub(super) async fn apply(
        &self,
        session: &Session,
        path: &FilePath,
        node: FileId,
    ) -> Result<(), Failure> {
        if self.0.is_empty() {
            return Ok(());
        }
        let present = stored_at(session, path).await?;
        let configs = self.applied(present.clone())?;
        if configs != present {
            session
                .client
                .change(&SetKafkaConfigs { added: Added, path: path.clone(), node, configs })
                .await?;
        }
        Ok(())
    }

    pub(super) fn applied(&self, mut configs: KafkaConfigs) -> Result<KafkaConfigs, Failure> {
        for (&name, value) in &self.0 {
            match value {
                Some(value) => configs.values.insert(name.to_owned(), value.clone()),
                None => configs.values.remove(name),
            };
        }
        let is_compacted = configs.values.get(CLEANUP_POLICY).is_some_and(|it| it.contains(COMPACT));
        if is_compacted && configs.values.get(COMPACTION_LAG_MS).is_some_and(|it| it != NO_LIMIT_MS) {
            let reason = format!(
                "{COMPACTION_LAG_MS} is unsupported in Tallyfs, where a compacted topic keeps every record; leave it out"
            );
            return Err(Failure::new(ResponseError::InvalidConfig, reason));
        }
        configs.check_size().map_err(|reason| Failure::new(ResponseError::InvalidConfig, reason))?;
        Ok(configs)
    }
}

pub(super) async fn stored_at(session: &Session, path: &FilePath) -> Result<KafkaConfigs, client::Error> {
    if !session.topics.look_up_feature(Feature::KafkaConfigs).await? {
        return Ok(KafkaConfigs::default());
    }
    session.client.call(&GetKafkaConfigs { added: Added, path: path.clone() }).await
}
