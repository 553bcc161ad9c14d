//! OpenTelemetry's logs over HTTP (OTLP). Each log record becomes one record of JSON, whichever encoding it came in.
//!
//! A request is walked one log record at a time, since decoding all of it could take a hundred times its size.

mod envelope;
mod json;
mod protobuf;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::body::Body;
use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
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
/// What can't be decoded claims no memory, so this is what bounds the work on it.
const UNDECODABLE_MAX: u64 = 1_000_000;
const PROTOBUF: &str = "application/x-protobuf";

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
        let encoding = Encoding::of(&parts.headers)?;
        Ok(Self(Destination { path, framing: Framing::Otlp(encoding) }))
    }
}

/// OTLP wants a failure as a `Status`, in the request's own encoding.
pub async fn fail_with_status(request: Request, next: Next) -> Response {
    let encoding = Encoding::of(request.headers());
    let mut response = next.run(request).await;
    let Some(Failure { message, .. }) = response.extensions_mut().remove() else { return response };
    response.headers_mut().remove(header::CONTENT_LENGTH);
    *response.body_mut() = if let Ok(Encoding::Protobuf) = encoding {
        response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(PROTOBUF));
        Body::from(protobuf::status(message))
    } else {
        Body::from(json!({ "message": message, "error": message }).to_string())
    };
    response
}

/// A log record that is still encoded, or why one or more can't be decoded.
type Found<'a> = Result<(Origin<'a>, &'a [u8]), &'a Failure>;

/// What a request held that couldn't be decoded. A resource or a scope whose log records can't be found counts as one.
#[derive(Default)]
pub struct Undecodable {
    count: u64,
    first: Option<Failure>,
}

/// A log record as it is stored. What it doesn't have is left out.
#[derive(Default, PartialEq, Serialize)]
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
#[derive(Clone, Copy, Serialize)]
struct Origin<'a> {
    #[serde(skip_serializing_if = "Map::is_empty")]
    resource: &'a Map<String, Value>,
    #[serde(skip_serializing_if = "is_default::<Scope>")]
    scope: &'a Scope,
}

impl<'a> Origin<'a> {
    fn of(
        resource: &'a Result<Map<String, Value>, Failure>,
        scope: &'a Result<Scope, Failure>,
    ) -> Result<Self, &'a Failure> {
        Ok(Self { resource: resource.as_ref()?, scope: scope.as_ref()? })
    }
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

/// Keys that differed only in bytes that aren't UTF-8 are mended alike, so the later ones get a number.
fn map_of(pairs: impl IntoIterator<Item = (String, Value)>) -> Map<String, Value> {
    let mut map = Map::new();
    let mut number = 1;
    for (mut key, value) in pairs {
        let length = key.len();
        while key.contains(char::REPLACEMENT_CHARACTER) && map.contains_key(&key) {
            number += 1;
            key.replace_range(length.., &format!("~{number}"));
        }
        map.insert(key, value);
    }
    map
}

fn hex(id: &[u8]) -> String {
    id.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn malformed(error: impl std::fmt::Display) -> Failure {
    // A parser's error may quote a value of any length.
    Failure::bad(format!("this isn't OTLP for logs: {:.500}", error.to_string()))
}

/// A resource or a scope, if it is small enough to decode.
fn bounded(part: &[u8]) -> Result<&[u8], Failure> {
    let too_large = || Failure::too_large("a resource or a scope is larger than a record may be");
    Some(part).filter(|part| part.len() <= MAX_RECORD_BYTES).ok_or_else(too_large)
}

impl Encoding {
    fn of(headers: &HeaderMap) -> Result<Self, Failure> {
        match batch::media_type(headers).as_str() {
            PROTOBUF => Ok(Self::Protobuf),
            "application/json" => Ok(Self::Json),
            _ => {
                let reason = "OTLP's Content-Type is application/x-protobuf or application/json";
                Err(Failure::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, reason))
            }
        }
    }

    /// The memory that [`split`](Self::split) needs for a copy of JSON that isn't all UTF-8.
    pub fn scratch_bytes(self, body: &[u8]) -> usize {
        if matches!(self, Self::Protobuf) || str::from_utf8(body).is_ok() {
            return 0;
        }
        body.utf8_chunks().map(|it| it.valid().len() + char::REPLACEMENT_CHARACTER.len_utf8()).sum()
    }

    /// Gives `push` each log record as JSON. One that is too large for a record is given as it came, to be left out.
    ///
    /// An exporter drops a request that fails, so what can't be decoded fails it only if nothing else is there.
    pub fn split(
        self,
        body: &[u8],
        mut push: impl FnMut(&[u8]) -> Result<(), Failure>,
    ) -> Result<Undecodable, Failure> {
        let mut undecodable = Undecodable::default();
        let mut has_records = false;
        let mut line = Vec::new();
        let mut take = |found: Found<'_>| match self.write_line(found, &mut line) {
            Ok(()) => {
                has_records = true;
                push(&line)
            }
            Err(failure) => {
                undecodable.count += 1;
                if undecodable.count > UNDECODABLE_MAX {
                    return Err(failure);
                }
                undecodable.first.get_or_insert(failure);
                Ok(())
            }
        };
        match self {
            Self::Protobuf => protobuf::walk(body, &mut take)?,
            Self::Json => envelope::walk(&String::from_utf8_lossy(body), &mut take)?,
        }
        match undecodable.first {
            Some(failure) if !has_records => Err(failure),
            _ => Ok(undecodable),
        }
    }

    fn write_line(self, found: Found<'_>, line: &mut Vec<u8>) -> Result<(), Failure> {
        #[derive(Serialize)]
        struct Line<'a> {
            #[serde(flatten)]
            log: Log,
            #[serde(flatten)]
            origin: Origin<'a>,
        }
        let (origin, encoded) = found.map_err(Failure::clone)?;
        line.clear();
        let log = match self {
            _ if encoded.len() > MAX_RECORD_BYTES => {
                line.extend_from_slice(encoded);
                return Ok(());
            }
            Self::Protobuf => protobuf::log(encoded)?,
            Self::Json => json::log(encoded)?,
        };
        serde_json::to_writer(line, &Line { log, origin }).expect("its keys are text");
        Ok(())
    }

    /// Records that were left out make a partial success, which an exporter reports and doesn't retry.
    pub fn reply(self, undecodable: Undecodable, oversized: u64, limit: usize) -> Response {
        let rejected = undecodable.count + oversized;
        let malformed = undecodable.first.map(|failure| failure.message);
        if let Some(reason) = &malformed {
            tracing::warn!(
                count = undecodable.count,
                reason,
                "left log records that can't be decoded out of a batch"
            );
        }
        let too_large =
            (oversized > 0).then(|| format!("a log record may take at most {limit} bytes as JSON"));
        let reason =
            malformed.into_iter().chain(too_large).reduce(|first, second| format!("{first}; {second}"));
        match (self, reason) {
            (Self::Protobuf, reason) => {
                ([(header::CONTENT_TYPE, PROTOBUF)], protobuf::reply(rejected, reason)).into_response()
            }
            (Self::Json, None) => axum::Json(json!({})).into_response(),
            (Self::Json, Some(reason)) => {
                let partial = json!({ "rejectedLogRecords": rejected.to_string(), "errorMessage": reason });
                axum::Json(json!({ "partialSuccess": partial })).into_response()
            }
        }
    }
}
