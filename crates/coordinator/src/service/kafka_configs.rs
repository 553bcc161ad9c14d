//! The requests for the configs that Kafka's clients set.

use std::sync::Arc;

use protocol::messages::kafka_configs::{GetKafkaConfigs, KafkaConfigs, SetKafkaConfigs};
use protocol::{Refusal, TokenId};

use super::Leader;
use crate::catalog::Command;

impl Leader {
    pub async fn get_kafka_configs(
        self: Arc<Self>,
        request: GetKafkaConfigs,
    ) -> Result<KafkaConfigs, Refusal> {
        self.read(|catalog| Ok(catalog.kafka_configs(catalog.resolve(&request.path)?)))
    }

    pub async fn set_kafka_configs(
        self: Arc<Self>,
        request: SetKafkaConfigs,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        request.configs.check_size().map_err(Refusal::Invalid)?;
        self.propose_change(Command::SetKafkaConfigs(request).by(token)).await.map(drop)
    }
}
