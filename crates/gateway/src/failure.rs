//! Error responses. Shippers drop a batch on most 4xx codes, so whatever passes with time is 429 or 503.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use client::{Error, ErrorKind};
use protocol::messages::producers::BadEpoch;
use serde_json::json;

#[derive(Clone, Debug)]
pub struct Failure {
    pub status: StatusCode,
    pub message: String,
}

impl Failure {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string() }
    }

    pub fn bad(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn unauthenticated(message: impl Display) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, message)
    }

    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, message)
    }

    pub fn too_large(message: impl Display) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, message)
    }

    pub fn busy(message: impl Display) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// The error that ends a reply whose headers have gone.
    pub async fn cut_reply(self) -> std::io::Error {
        tracing::info!(reason = self.message, "cut a read short");
        // Hyper sends what it has buffered only when the body waits, and drops it at an error.
        tokio::task::yield_now().await;
        std::io::Error::other(self.message)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match *error.cause() {
            Error::AmbiguousOffset { offset } => {
                return Self::bad(format_args!(
                    "the file was wide at offset {offset}: records at lower offsets may be newer than those there, so \
                     an offset can't mark how far a reader had got. Instead, go back to the start or to an offset that \
                     was accepted, read with 'format=json&cursors=true', and resume with 'cursor'. For one record, \
                     use 'at'"
                ));
            }
            Error::Overtaken { .. } | Error::ConsumerGap { .. } | Error::CommitterForgotten => {
                StatusCode::GONE
            }
            Error::BadEpoch(BadEpoch::Fenced) | Error::Fenced | Error::ClaimLapsed => StatusCode::CONFLICT,
            // A shipper would retry a 503 until its claim had lapsed, and then store the batch twice (S23).
            Error::Untraceable(_) => StatusCode::CONFLICT,
            Error::BadEpoch(BadEpoch::Unknown) => StatusCode::GONE,
            Error::Unauthenticated(_) => StatusCode::UNAUTHORIZED,
            Error::Forbidden(_) => StatusCode::FORBIDDEN,
            Error::NotFound(_) | Error::NoRecord { .. } => StatusCode::NOT_FOUND,
            Error::Trimmed { .. }
            | Error::MayRepeat { .. }
            | Error::ConsumerMayRepeat { .. }
            | Error::OutOfOrder { .. }
            | Error::ConsumerOutOfOrder { .. }
            | Error::Undecodable { .. }
            | Error::NumberTrimmed { .. }
            | Error::WindowTrimmed
            | Error::RemovedMidway
            | Error::ForgottenMoves
            | Error::ForgottenPlace
            | Error::Leapt { .. }
            | Error::Missed { .. }
            | Error::Lost { .. } => StatusCode::GONE,
            Error::NotADirectory(_) | Error::IsADirectory(_) => StatusCode::CONFLICT,
            Error::RecordTooLarge { .. } => StatusCode::PAYLOAD_TOO_LARGE,
            // The next request will find whichever file has the name by then.
            Error::Removed => StatusCode::SERVICE_UNAVAILABLE,
            _ if error.kind() == ErrorKind::Failed => StatusCode::BAD_REQUEST,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(json!({ "error": self.message }))).into_response();
        if matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        response.extensions_mut().insert(self);
        response
    }
}

/// Adds the challenge to a 401. Only a gateway that speaks HTTPS asks for a token.
pub async fn ask_for_token(mut response: Response) -> Response {
    if response.status() == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}
