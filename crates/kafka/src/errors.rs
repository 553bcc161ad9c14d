//! Our errors in Kafka's terms.

use client::{Error, ErrorKind};
use kafka_protocol::ResponseError;

/// The error for a request about a topic or a partition. Whatever may pass with time becomes one that every client retries.
pub fn for_topic(error: &Error) -> ResponseError {
    match error {
        Error::NotFound(_) | Error::Removed | Error::Replaced(_) => ResponseError::UnknownTopicOrPartition,
        Error::NotADirectory(_) | Error::IsADirectory(_) => ResponseError::InvalidTopicException,
        Error::Exists(_) => ResponseError::TopicAlreadyExists,
        // The token has ended, so its connection is about to be closed. The client may have a new one for the next.
        Error::Unauthenticated(_) => ResponseError::NotLeaderOrFollower,
        Error::Forbidden(_) => ResponseError::TopicAuthorizationFailed,
        Error::Trimmed { .. } | Error::NumberTrimmed { .. } => ResponseError::OffsetOutOfRange,
        Error::Full | Error::OverQuota(_) | Error::Damaged { .. } => ResponseError::KafkaStorageError,
        Error::Lost { .. } | Error::Leapt { .. } => ResponseError::InvalidRecord,
        Error::Invalid(_) => ResponseError::InvalidRequest,
        _ if error.kind() != ErrorKind::Failed => ResponseError::NotLeaderOrFollower,
        _ => {
            tracing::warn!(%error, "a Kafka client's request has failed");
            ResponseError::UnknownServerError
        }
    }
}
