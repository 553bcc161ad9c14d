//! Gateway to coordinator: the configs that Kafka's clients have set on a topic, or at the root on the whole cluster.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::level::Added;
use crate::{FileId, FilePath, LogIndex, Rights};

requests! {
    294: GetKafkaConfigs => KafkaConfigs, |it| Path(Rights::READ, &it.path), reads 2 * CONFIG_BYTES_MAX;
    295: SetKafkaConfigs => (), |it| Path(Rights::ADMIN, &it.path), repeatable "it is made only over the configs that its sender saw";
}

/// The most that the names and values of one topic's configs take.
pub const CONFIG_BYTES_MAX: usize = 2 << 10;

/// The root's config for how long an idle producer is remembered (K4).
pub const PRODUCER_EXPIRY_MS: &str = "producer.id.expiration.ms";
/// It is Kafka's default too.
pub const PRODUCER_EXPIRY_DEFAULT: Duration = Duration::from_secs(24 * 60 * 60);
/// By default, clients stop retrying a batch within five minutes. The upper bound is Kafka's.
pub const PRODUCER_EXPIRIES_MS: RangeInclusive<u64> = 15 * 60 * 1000..=i32::MAX as u64;

/// A topic whose policy is [`COMPACT`] alone keeps every record, since any may be its key's last (K9).
pub const CLEANUP_POLICY: &str = "cleanup.policy";
pub const COMPACT: &str = "compact";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetKafkaConfigs {
    pub added: Added<3>,
    pub path: FilePath,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KafkaConfigs {
    pub values: BTreeMap<String, String>,
    /// The entry that last changed them.
    pub revision: LogIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetKafkaConfigs {
    pub added: Added<3>,
    pub path: FilePath,
    /// The id of what the caller found at `path`. Nothing else is changed (S20).
    pub node: FileId,
    /// The new values, with the revision that they replace.
    pub configs: KafkaConfigs,
}

impl KafkaConfigs {
    pub fn keeps_every_record(&self) -> bool {
        self.values.get(CLEANUP_POLICY).is_some_and(|policy| policy == COMPACT)
    }

    /// Each counts as its line would in a properties file.
    pub fn bytes(&self) -> usize {
        self.values.iter().map(|(name, value)| name.len() + value.len() + 2).sum()
    }

    pub fn check_size(&self) -> Result<(), String> {
        let refusal = || format!("a topic's configs take at most {CONFIG_BYTES_MAX} bytes");
        (self.bytes() <= CONFIG_BYTES_MAX).then_some(()).ok_or_else(refusal)
    }
}
