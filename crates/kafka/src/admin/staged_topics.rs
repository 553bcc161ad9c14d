//! Making a topic with its retention below level 4, where no one entry of the log can do that.
//!
//! The topic is made under a name that no topic can have, gets its rule there, and is then renamed. So it is never served
//! without the rule. The name depends only on the request, so that a retry finishes what an interrupted try has left.

use client::Error;
use kafka_protocol::ResponseError;
use protocol::FilePath;
use protocol::frame::crc;
use protocol::messages::housekeeping::{GetRetention, Retention, SetRetention};
use protocol::messages::kafka_configs::KafkaConfigs;

use super::Failure;
use crate::session::Session;

/// Several clients may be making the same topic at once, and a step of one can make another's stale.
const TRIES_MAX: usize = 8;

#[derive(Debug)]
pub(super) struct StagedTopic {
    pub path: FilePath,
    pub partitions: u32,
    pub configs: KafkaConfigs,
    pub retention: Retention,
}

impl StagedTopic {
    pub(super) async fn create(&self, session: &Session) -> Result<(), Failure> {
        let root = &session.topics.root;
        let checksums = [self.path.to_string(), format!("{self:?}")].map(|text| crc(text.as_bytes()));
        let staged = root.join(&format!("~new-topic-{:08x}{:08x}", checksums[0], checksums[1]));
        let staged = staged.map_err(|bad| Failure::new(ResponseError::InvalidTopicException, bad))?;
        let mut tries = 1;
        loop {
            match self.try_at(&staged, session).await {
                Err(Error::NotFound(_) | Error::Replaced(_) | Error::Invalid(_)) if tries < TRIES_MAX => {
                    tries += 1
                }
                Err(Error::Forbidden(_)) => {
                    let reason = format!(
                        "until `tallyfs upgrade finalize` has been run, making a topic with retention.ms or retention.bytes \
                         takes the right to administer {root}"
                    );
                    return Err(Failure::new(ResponseError::TopicAuthorizationFailed, reason));
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    async fn try_at(&self, staged: &FilePath, Session { client, topics, .. }: &Session) -> Result<(), Error> {
        if client.look_up(self.path.as_str()).await?.is_some() {
            return Err(Error::Exists(self.path.clone()));
        }
        match topics.create(staged, self.partitions, &self.configs, None).await {
            Ok(()) | Err(Error::Exists(_)) => {}
            Err(error) => return Err(error),
        }
        let node = client.stat(staged.as_str()).await?.id;
        let rule = client.call(&GetRetention { path: staged.clone() }).await?;
        if rule.is_none_or(|rule| rule.set_on != *staged) {
            client
                .change(&SetRetention { path: staged.clone(), node, retention: Some(self.retention) })
                .await?;
        }
        let rename = client.prepare_rename(staged.as_str(), self.path.as_str(), false).await?;
        if rename.node != node {
            return Err(Error::Replaced(staged.clone()));
        }
        let renamed = client.change(&rename).await;
        if matches!(renamed, Err(Error::Exists(_))) {
            // Whatever is left is empty, and is no topic.
            _ = client.remove_exactly(staged.as_str(), Some(node), true).await;
        }
        renamed
    }
}
