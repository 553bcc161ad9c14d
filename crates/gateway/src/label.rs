//! The headers with which a shipper names itself and numbers its batches.

use axum::http::{HeaderMap, HeaderValue};
use bytes::Bytes;
use protocol::messages::producers::ProducerEpoch;
use protocol::{Fingerprint, Version};

use crate::failure::Failure;

const NEVER_RESTARTS: &str = "Tallyfs-Sequence-Never-Restarts";

/// The name that a shipper gives itself, and the number that it gives a batch. The name alone keeps its batches in order.
/// Only a batch with both can be a repeat.
pub struct Label {
    pub producer: Vec<u8>,
    pub sequence: Option<u64>,
    pub epoch: Option<ProducerEpoch>,
}

impl Label {
    pub fn of(headers: &HeaderMap) -> Result<Option<Self>, Failure> {
        let sequence = number(headers, "Tallyfs-Sequence")?;
        let epoch = number(headers, "Tallyfs-Epoch")?.map(ProducerEpoch);
        if epoch.is_some() && sequence.is_none() {
            return Err(Failure::bad("Tallyfs-Epoch needs Tallyfs-Sequence"));
        }
        let never_restarts = headers.get(NEVER_RESTARTS).is_some_and(|it| it == "true");
        match (headers.get("tallyfs-producer"), sequence) {
            (None, None) => Ok(None),
            (None, Some(_)) => Err(Failure::bad("Tallyfs-Sequence needs Tallyfs-Producer")),
            (Some(producer), _) if producer.is_empty() => Err(Failure::bad("Tallyfs-Producer is empty")),
            // After a restart, an equal batch under a number that has been used would be taken for a retry, and dropped.
            (Some(_), Some(_)) if epoch.is_none() && !never_restarts => Err(Failure::bad(format_args!(
                "Tallyfs-Sequence needs a Tallyfs-Epoch, from POST /v1/producers/NAME, or else \"{NEVER_RESTARTS}: true\" \
                 if this producer never uses a number again"
            ))),
            (Some(producer), sequence) => {
                Ok(Some(Self { producer: producer.as_bytes().to_vec(), sequence, epoch }))
            }
        }
    }

    /// What a retry has in common with its first attempt, if the batch is numbered. The records are part of that, since
    /// nothing stops a shipper from using a number again. So is the file's last loss of history, which may have dropped the
    /// first attempt.
    pub fn digest(&self, lost_through: Version, records: &[Bytes]) -> Option<Fingerprint> {
        let (sequence, lost_through) = (self.sequence?.to_le_bytes(), lost_through.0.to_le_bytes());
        let name = [&self.producer[..], &sequence, &lost_through];
        Some(Fingerprint::of_parts(name.into_iter().chain(records.iter().map(|record| &record[..]))))
    }
}

fn number(headers: &HeaderMap, name: &str) -> Result<Option<u64>, Failure> {
    let parse = |value: &HeaderValue| value.to_str().ok()?.parse().ok();
    let bad = || Failure::bad(format_args!("{name} must be a whole number"));
    headers.get(name).map(|value| parse(value).ok_or_else(bad)).transpose()
}
