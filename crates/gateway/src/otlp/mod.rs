//! OpenTelemetry's logs over HTTP (OTLP). Each log record becomes one record of JSON, whichever encoding it came in.
//!
//! A request is walked one log record at a time, since decoding all of it could take a hundred times its size.

mod json;
mod protobuf;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use protocol::frame::MAX_RECORD_BYTES;
use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::Shared;
use crate::append::Destination;
use crate::batch::{self, Framing};
use crate::failure::Failure;
use crate::request::Target;

/// What an exporter adds to the endpoint that it is given.
const SUFFIX: &str = "/v1/logs";
/// The file of an exporter whose endpoint names none.
const DEFAULT_PATH: &str = "/logs/otel";

#[derive(Clone, Copy)]
pub enum Encoding {
    Protobuf,
    Json,
}

/// Where `POST /v1/logs` or `POST /v1/otlp/PATH/v1/logs` appends.
pub struct Export(Destination);

impl From<Export> for Destination {
    fn from(export: Export) -> Self {
        export.0
    }
}

impl FromRequestParts<Arc<Shared>> for Export {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Failure> {
        let Target(named) = Target::from_request_parts(parts, shared).await?;
        let path =
            if parts.uri.path() == SUFFIX { Some(DEFAULT_PATH) } else { named.as_str().strip_suffix(SUFFIX) };
        let lost = || Failure::new(StatusCode::NOT_FOUND, "only logs are taken, at /v1/otlp/PATH/v1/logs");
        let path = path.ok_or_else(lost)?.parse().map_err(Failure::bad)?;
        let encoding = match batch::media_type(&parts.headers).as_str() {
            "application/x-protobuf" => Encoding::Protobuf,
            "application/json" => Encoding::Json,
            _ => {
                let reason = "OTLP's Content-Type is application/x-protobuf or application/json";
                return Err(Failure::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, reason));
            }
        };
        Ok(Self(Destination { path, framing: Framing::Otlp(encoding) }))
    }
}

/// A log record as it is stored. What it doesn't have is left out.
#[derive(Serialize)]
struct Log {
    #[serde(skip_serializing_if = "is_default", serialize_with = "rfc_3339")]
    time: u64,
    #[serde(skip_serializing_if = "is_default", serialize_with = "rfc_3339")]
    observed_time: u64,
    #[serde(skip_serializing_if = "is_default")]
    severity: String,
    #[serde(skip_serializing_if = "is_default")]
    severity_number: u64,
    body: Value,
    #[serde(skip_serializing_if = "is_default")]
    event_name: String,
    #[serde(skip_serializing_if = "is_default")]
    attributes: Map<String, Value>,
    #[serde(skip_serializing_if = "is_default")]
    trace_id: String,
    #[serde(skip_serializing_if = "is_default")]
    span_id: String,
    #[serde(skip_serializing_if = "is_default")]
    flags: u64,
}

/// What the log records of one scope of one resource have in common.
#[derive(Default, Serialize)]
struct Origin {
    #[serde(skip_serializing_if = "is_default")]
    resource: Map<String, Value>,
    #[serde(skip_serializing_if = "is_default")]
    scope: Scope,
}

#[derive(Default, PartialEq, Serialize)]
struct Scope {
    #[serde(skip_serializing_if = "is_default")]
    name: String,
    #[serde(skip_serializing_if = "is_default")]
    version: String,
    #[serde(skip_serializing_if = "is_default")]
    attributes: Map<String, Value>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn rfc_3339<S: serde::Serializer>(nanoseconds: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&humantime::format_rfc3339_nanos(UNIX_EPOCH + Duration::from_nanos(*nanoseconds)))
}

fn malformed(error: impl std::fmt::Display) -> Failure {
    Failure::bad(format!("the body isn't an OTLP request for logs: {error}"))
}

/// A resource or a scope, if it is small enough to decode.
fn bounded(part: &[u8]) -> Result<&[u8], Failure> {
    let too_large = || Failure::too_large("a resource or a scope is larger than a record may be");
    Some(part).filter(|part| part.len() <= MAX_RECORD_BYTES).ok_or_else(too_large)
}

impl Encoding {
    /// Gives `push` each log record as JSON. One that is too large for a record is given as it came, to be left out.
    pub fn split(
        self,
        body: &[u8],
        mut push: impl FnMut(&[u8]) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        #[derive(Serialize)]
        struct Line<'a> {
            #[serde(flatten)]
            log: Log,
            #[serde(flatten)]
            origin: &'a Origin,
        }
        let mut line = Vec::new();
        let mut take = |origin: &Origin, encoded: &[u8]| {
            let log = match self {
                _ if encoded.len() > MAX_RECORD_BYTES => return push(encoded),
                Self::Protobuf => protobuf::log(encoded)?,
                Self::Json => json::log(encoded)?,
            };
            line.clear();
            serde_json::to_writer(&mut line, &Line { log, origin }).expect("its keys are text");
            push(&line)
        };
        match self {
            Self::Protobuf => protobuf::walk(body, &mut take),
            Self::Json => json::walk(body, &mut take),
        }
    }

    /// Records that were left out make a partial success, which an exporter reports and doesn't retry.
    pub fn reply(self, rejected: u64, limit: usize) -> Response {
        let reason = (rejected > 0).then(|| format!("a log record may take at most {limit} bytes as JSON"));
        match (self, reason) {
            (Self::Protobuf, reason) => {
                ([(header::CONTENT_TYPE, "application/x-protobuf")], protobuf::reply(rejected, reason))
                    .into_response()
            }
            (Self::Json, None) => axum::Json(json!({})).into_response(),
            (Self::Json, Some(reason)) => {
                let partial = json!({ "rejectedLogRecords": rejected.to_string(), "errorMessage": reason });
                axum::Json(json!({ "partialSuccess": partial })).into_response()
            }
        }
    }
}
