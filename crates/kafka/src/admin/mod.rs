//! Kafka's administrative calls about topics.

mod broker_configs;
pub mod configs;
pub mod log_dirs;
pub mod records;
mod staged_topics;
mod stored_configs;
pub mod topics;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{DescribeAclsRequest, DescribeAclsResponse};
use kafka_protocol::protocol::StrBytes;

use crate::{Context, errors};

/// Why one item of a request has failed, for the calls whose responses have room for words.
#[derive(Debug, PartialEq)]
struct Failure {
    error: ResponseError,
    message: Option<String>,
}

impl Failure {
    fn new(error: ResponseError, message: impl ToString) -> Self {
        Self { error, message: Some(message.to_string()) }
    }
}

impl From<ResponseError> for Failure {
    fn from(error: ResponseError) -> Self {
        match error {
            ResponseError::UnsupportedForMessageFormat => {
                Self::new(error, protocol::level::not_finalized("Kafka's clients"))
            }
            ResponseError::InvalidTopicException => Self::new(
                error,
                "a topic's name has 1 to 249 ASCII letters, digits, dots, dashes or underscores",
            ),
            _ => Self { error, message: None },
        }
    }
}

impl From<client::Error> for Failure {
    fn from(error: client::Error) -> Self {
        match errors::for_topic(&error) {
            // The change may have been made.
            ResponseError::NotLeaderOrFollower => Self::new(ResponseError::RequestTimedOut, error),
            other => Self::new(other, error),
        }
    }
}

/// An item's error code and message.
fn outcome(result: Result<(), Failure>) -> (i16, Option<StrBytes>) {
    result.err().map_or((0, None), |Failure { error, message }| (error.code(), message.map(StrBytes::from)))
}

/// Kafka answers so if it has no authorizer, and tools then carry on. An empty list would say that nobody has any rights.
pub async fn describe_acls(_: Context, _: DescribeAclsRequest) -> DescribeAclsResponse {
    DescribeAclsResponse::default()
        .with_error_code(ResponseError::SecurityDisabled.code())
        .with_error_message(Some(
            "Tallyfs has no ACLs, since its tokens carry the rights; see `tallyfs token list`".into(),
        ))
}
