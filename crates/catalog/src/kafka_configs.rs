//! The configs that Kafka's clients have set on each topic, and at the root on the whole cluster.

use std::time::Duration;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::messages::kafka_configs::{
    KafkaConfigs, PRODUCER_EXPIRIES_MS, PRODUCER_EXPIRY_DEFAULT, PRODUCER_EXPIRY_MS, SetKafkaConfigs,
};
use protocol::{FileId, FilePath, Refusal};

use super::parts::{Diff, PartBytes, Parts, Table, restore_entry};
use super::quotas::{Owner, units_for};
use super::snapshot::KAFKA_CONFIGS;
use super::{Catalog, ROOT};

/// Each node's configs count against the quota on names of the token that last set them.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct ConfigTable(OrdMap<FileId, (Owner, KafkaConfigs)>);

impl ConfigTable {
    pub fn charges(&self) -> impl Iterator<Item = (Owner, u64)> {
        self.0.values().map(|(owner, configs)| (*owner, units_for(configs.bytes())))
    }

    pub fn transfer(&mut self, from: FileId, to: FileId) {
        let moved = self.0.remove(&from);
        self.0.extend(moved.map(|it| (to, it)));
    }
}

impl Table for ConfigTable {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(KAFKA_CONFIGS, table.of(|it| &it.0));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.0, id, bytes)
    }
}

impl Catalog {
    pub fn kafka_configs(&self, node: FileId) -> KafkaConfigs {
        self.kafka_configs.0.get(&node).map(|(_, configs)| configs.clone()).unwrap_or_default()
    }

    /// How long an idle producer is remembered (K4).
    pub(super) fn producer_expiry(&self) -> Duration {
        let set = self
            .kafka_configs
            .0
            .get(&ROOT)
            .and_then(|(_, it)| it.values.get(PRODUCER_EXPIRY_MS)?.parse().ok());
        set.filter(|ms| PRODUCER_EXPIRIES_MS.contains(ms))
            .map_or(PRODUCER_EXPIRY_DEFAULT, Duration::from_millis)
    }

    pub(super) fn set_kafka_configs(&mut self, request: SetKafkaConfigs) -> Result<(), Refusal> {
        let SetKafkaConfigs { path, node, configs, .. } = request;
        self.check_node_at(&path, node)?;
        configs.check_size().map_err(Refusal::Invalid)?;
        let present = self.kafka_configs(node);
        if present.values == configs.values {
            return Ok(());
        }
        if present.revision != configs.revision {
            return Err(Refusal::Invalid(
                "the configs have just been changed by another request; try again".to_owned(),
            ));
        }
        if configs.bytes() > present.bytes() {
            self.check_name_quota(units_for(configs.bytes()))?;
        }
        self.put_kafka_configs(node, configs);
        Ok(())
    }

    pub(super) fn put_kafka_configs(&mut self, node: FileId, configs: KafkaConfigs) {
        self.forget_kafka_configs(node);
        self.ledgers.names.resize(self.caller, 0, units_for(configs.bytes()));
        self.kafka_configs
            .0
            .insert(node, (self.caller, KafkaConfigs { revision: self.head.applied, ..configs }));
    }

    /// K9: no rule and no trim takes a record of a compacted topic.
    pub fn is_compacted(&self, node: FileId) -> bool {
        !self.kafka_configs.0.is_empty() && self.kept_by(node).is_compacted()
    }

    /// Whether the policy is set on this very node.
    pub(super) fn is_compacted_topic(&self, node: FileId) -> bool {
        self.kafka_configs.0.get(&node).is_some_and(|(_, configs)| configs.keeps_every_record())
    }

    pub(super) fn check_may_trim(&self, path: &FilePath, file: FileId) -> Result<(), Refusal> {
        self.check_node_at(path, file)?;
        if self.is_compacted(file) {
            return Err(Refusal::Invalid(format!(
                "{path} is in a compacted Kafka topic, where any record may be its key's last; to trim it, first set the \
                 topic's cleanup.policy to compact,delete"
            )));
        }
        Ok(())
    }

    pub(super) fn forget_kafka_configs(&mut self, node: FileId) {
        if let Some((owner, configs)) = self.kafka_configs.0.remove(&node) {
            self.ledgers.names.resize(owner, units_for(configs.bytes()), 0);
        }
    }
}
