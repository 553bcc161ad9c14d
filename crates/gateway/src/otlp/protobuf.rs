//! OTLP in Protocol Buffers. The field numbers are those of `opentelemetry/proto/logs/v1` and `common/v1`.
//!
//! Strings are taken as bytes, since a collector passes on what it finds in a log whether or not that is UTF-8.

use base64::prelude::{BASE64_STANDARD, Engine};
use prost::encoding::{DecodeContext, WireType, check_wire_type, decode_key, skip_field};
use prost::{DecodeError, Message, Oneof};
use serde_json::{Map, Value};

use super::{Found, Log, Origin, Scope, bounded, hex, malformed, map_of};
use crate::failure::Failure;

const RESOURCE_LOGS: u32 = 1;
const SCOPE_LOGS: u32 = 2;
/// Where OTLP 0.15 to 0.18 let an exporter put its scopes instead, or as well.
const LIBRARY_LOGS: u32 = 1000;
const LOG_RECORDS: u32 = 2;
/// The resource of a `ResourceLogs`, and the scope of a `ScopeLogs`.
const ORIGIN: u32 = 1;

#[derive(Message)]
struct Resource {
    #[prost(message, repeated, tag = "1")]
    attributes: Vec<KeyValue>,
}

#[derive(Message)]
struct InstrumentationScope {
    #[prost(bytes = "vec", tag = "1")]
    name: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    version: Vec<u8>,
    #[prost(message, repeated, tag = "3")]
    attributes: Vec<KeyValue>,
}

#[derive(Message)]
struct LogRecord {
    #[prost(fixed64, tag = "1")]
    time_unix_nano: u64,
    #[prost(uint64, tag = "2")]
    severity_number: u64,
    #[prost(bytes = "vec", tag = "3")]
    severity_text: Vec<u8>,
    #[prost(message, required, tag = "5")]
    body: AnyValue,
    #[prost(message, repeated, tag = "6")]
    attributes: Vec<KeyValue>,
    #[prost(fixed32, tag = "8")]
    flags: u32,
    #[prost(bytes = "vec", tag = "9")]
    trace_id: Vec<u8>,
    #[prost(bytes = "vec", tag = "10")]
    span_id: Vec<u8>,
    #[prost(fixed64, tag = "11")]
    observed_time_unix_nano: u64,
    #[prost(bytes = "vec", tag = "12")]
    event_name: Vec<u8>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(message, required, tag = "2")]
    value: AnyValue,
}

#[derive(Message)]
struct AnyValue {
    #[prost(oneof = "Kind", tags = "1, 2, 3, 4, 5, 6, 7")]
    kind: Option<Kind>,
}

#[derive(Oneof)]
enum Kind {
    #[prost(bytes = "vec", tag = "1")]
    String(Vec<u8>),
    #[prost(bool, tag = "2")]
    Bool(bool),
    #[prost(int64, tag = "3")]
    Int(i64),
    #[prost(double, tag = "4")]
    Double(f64),
    #[prost(message, tag = "5")]
    Array(ArrayValue),
    #[prost(message, tag = "6")]
    Map(KeyValueList),
    #[prost(bytes = "vec", tag = "7")]
    Bytes(Vec<u8>),
}

#[derive(Message)]
struct ArrayValue {
    #[prost(message, repeated, tag = "1")]
    values: Vec<AnyValue>,
}

#[derive(Message)]
struct KeyValueList {
    #[prost(message, repeated, tag = "1")]
    values: Vec<KeyValue>,
}

#[derive(Message)]
struct Reply {
    #[prost(message, optional, tag = "1")]
    partial_success: Option<PartialSuccess>,
}

#[derive(Message)]
struct PartialSuccess {
    #[prost(uint64, tag = "1")]
    rejected_log_records: u64,
    #[prost(string, tag = "2")]
    error_message: String,
}

/// A `google.rpc.Status`, whose code OTLP doesn't use.
#[derive(Message)]
struct Status {
    #[prost(string, tag = "2")]
    message: String,
}

/// Gives `take` each log record, still encoded.
pub fn walk(body: &[u8], take: &mut impl FnMut(Found<'_>) -> Result<(), Failure>) -> Result<(), Failure> {
    for_each(body, RESOURCE_LOGS, |resource_logs| {
        let resource = origin_of(resource_logs).map(|Resource { attributes }| map(attributes));
        let mut scopes = LIBRARY_LOGS;
        for_each(resource_logs, SCOPE_LOGS, |_| {
            scopes = SCOPE_LOGS;
            Ok(())
        })?;
        for_each(resource_logs, scopes, |scope_logs| {
            let scope = origin_of(scope_logs).map(|InstrumentationScope { name, version, attributes }| {
                Scope { name: text(&name), version: text(&version), attributes: map(attributes) }
            });
            let origin = Origin::of(&resource, &scope);
            for_each(scope_logs, LOG_RECORDS, |record| take(origin.map(|origin| (origin, record))))
        })
    })
}

pub fn log(encoded: &[u8]) -> Result<Log, Failure> {
    let record = LogRecord::decode(encoded).map_err(malformed)?;
    Ok(Log {
        time: record.time_unix_nano,
        observed_time: record.observed_time_unix_nano,
        severity: text(&record.severity_text),
        severity_number: record.severity_number,
        body: value(record.body),
        event_name: text(&record.event_name),
        attributes: map(record.attributes),
        trace_id: hex(&record.trace_id),
        span_id: hex(&record.span_id),
        flags: record.flags.into(),
    })
}

pub fn reply(rejected_log_records: u64, reason: Option<String>) -> Vec<u8> {
    Reply {
        partial_success: reason.map(|error_message| PartialSuccess { rejected_log_records, error_message }),
    }
    .encode_to_vec()
}

pub fn status(message: String) -> Vec<u8> {
    Status { message }.encode_to_vec()
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn origin_of<T: Message + Default>(message: &[u8]) -> Result<T, Failure> {
    let mut encoded: &[u8] = &[];
    for_each(message, ORIGIN, |field| bounded(field).map(|field| encoded = field))?;
    T::decode(encoded).map_err(malformed)
}

/// Visits each nested message that has this field number.
fn for_each<'a>(
    mut message: &'a [u8],
    number: u32,
    mut visit: impl FnMut(&'a [u8]) -> Result<(), Failure>,
) -> Result<(), Failure> {
    while !message.is_empty() {
        take_field(&mut message, number).map_err(malformed)?.map_or(Ok(()), &mut visit)?;
    }
    Ok(())
}

/// Moves past one field, and gives its contents if it has the `wanted` number.
fn take_field<'a>(message: &mut &'a [u8], wanted: u32) -> Result<Option<&'a [u8]>, DecodeError> {
    let (number, wire_type) = decode_key(message)?;
    let mut field = *message;
    skip_field(wire_type, number, message, DecodeContext::default())?;
    if number != wanted {
        return Ok(None);
    }
    check_wire_type(WireType::LengthDelimited, wire_type)?;
    let length = prost::decode_length_delimiter(&mut field)?;
    Ok(field.get(..length))
}

fn map(pairs: Vec<KeyValue>) -> Map<String, Value> {
    map_of(pairs.into_iter().map(|pair| (text(&pair.key), value(pair.value))))
}

fn value(any: AnyValue) -> Value {
    match any.kind {
        None => Value::Null,
        Some(Kind::String(bytes)) => text(&bytes).into(),
        Some(Kind::Bool(truth)) => truth.into(),
        Some(Kind::Int(number)) => number.into(),
        Some(Kind::Double(number)) if number.is_finite() => number.into(),
        Some(Kind::Double(number)) => number.to_string().replace("inf", "Infinity").into(),
        Some(Kind::Array(array)) => array.values.into_iter().map(value).collect(),
        Some(Kind::Map(list)) => map(list.values).into(),
        Some(Kind::Bytes(bytes)) => BASE64_STANDARD.encode(bytes).into(),
    }
}
