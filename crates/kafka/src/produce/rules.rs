//! The configs by which a topic refuses batches, as it would on Kafka.

use std::time::SystemTime;

use kafka_protocol::ResponseError;
use protocol::messages::kafka_configs::{CLEANUP_POLICY, COMPACT, KafkaConfigs};
use protocol::pack;

use super::{Batch, Failure};

pub const MESSAGE_BYTES: &str = "max.message.bytes";
pub const TIME_AFTER_MS: &str = "message.timestamp.after.max.ms";
pub const TIME_BEFORE_MS: &str = "message.timestamp.before.max.ms";
/// Kafka 3 has this one limit for both directions.
pub const TIME_DIFFERENCE_MS: &str = "message.timestamp.difference.max.ms";

#[derive(Clone, Copy, Debug)]
pub struct BatchRules {
    requires_keys: bool,
    bytes_max: i64,
    after_max_ms: i64,
    before_max_ms: i64,
}

impl BatchRules {
    pub fn of(KafkaConfigs { values, .. }: &KafkaConfigs) -> Self {
        let limit = |name: &str| values.get(name).and_then(|it| it.parse().ok()).unwrap_or(i64::MAX);
        Self {
            requires_keys: values.get(CLEANUP_POLICY).is_some_and(|policy| policy.contains(COMPACT)),
            bytes_max: limit(MESSAGE_BYTES),
            after_max_ms: limit(TIME_AFTER_MS).min(limit(TIME_DIFFERENCE_MS)),
            before_max_ms: limit(TIME_BEFORE_MS).min(limit(TIME_DIFFERENCE_MS)),
        }
    }

    /// `bytes` is the batch's length as it was sent.
    pub(super) fn check(self, batch: &Batch, bytes: usize, now: SystemTime) -> Result<(), Failure> {
        if bytes as i64 > self.bytes_max {
            let message = format!("a batch of {bytes} bytes is over the topic's {MESSAGE_BYTES}");
            return Err(Failure::new(ResponseError::MessageTooLarge, message));
        }
        if !self.requires_keys && self.after_max_ms.min(self.before_max_ms) == i64::MAX {
            return Ok(());
        }
        let now_ms = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
        let times = now_ms.saturating_sub(self.before_max_ms)..=now_ms.saturating_add(self.after_max_ms);
        let unpacked =
            pack::unpack(batch.pack, batch.payload.clone()).or(Err(ResponseError::InvalidRecord))?;
        for record in unpacked.records() {
            if self.requires_keys && record.key.is_none() {
                return Err(Failure::new(
                    ResponseError::InvalidRecord,
                    "a compacted topic takes no record without a key",
                ));
            }
            // A time of -1 is none.
            if let Some(time_ms) = record.time_ms.filter(|it| *it != -1 && !times.contains(it)) {
                let message =
                    format!("the timestamp {time_ms} is outside the topic's limits, which are now {times:?}");
                return Err(Failure::new(ResponseError::InvalidTimestamp, message));
            }
        }
        Ok(())
    }
}
