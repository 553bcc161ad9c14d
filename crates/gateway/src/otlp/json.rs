//! OTLP in JSON, where any field may be null or missing, and an integer may be a string.

use std::borrow::Cow;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Number, Value};

use super::{Log, Scope, bounded, hex, malformed, map_of};
use crate::failure::Failure;

const KINDS_OF_VALUE: [&str; 7] =
    ["stringValue", "boolValue", "intValue", "doubleValue", "arrayValue", "kvlistValue", "bytesValue"];
/// Each has four numbers, as in `INFO`, `INFO2`, `INFO3` and `INFO4`.
const SEVERITIES: [&str; 6] = ["TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL"];

/// Whether `given` is this name. Protobuf's own JSON printers may spell it with underscores.
pub fn is_name(given: &str, name: &str) -> bool {
    let letters = given.bytes().filter(|byte| *byte != b'_');
    letters.map(|it| it.to_ascii_lowercase()).eq(name.bytes().map(|it| it.to_ascii_lowercase()))
}

pub fn resource(encoded: Option<&RawValue>) -> Result<Map<String, Value>, Failure> {
    Object::origin(encoded)?.map("attributes")
}

pub fn scope(encoded: Option<&RawValue>) -> Result<Scope, Failure> {
    let mut scope = Object::origin(encoded)?;
    Ok(Scope {
        name: scope.take("name")?,
        version: scope.take("version")?,
        attributes: scope.map("attributes")?,
    })
}

pub fn log(encoded: &[u8]) -> Result<Log, Failure> {
    let mut record = Object::parse(encoded)?;
    let log = Log {
        time: record.integer("timeUnixNano")?,
        observed_time: record.integer("observedTimeUnixNano")?,
        severity: record.take("severityText")?,
        severity_number: record.severity_number()?,
        body: record.take::<Object>("body")?.into_value()?,
        event_name: record.take("eventName")?,
        attributes: record.map("attributes")?,
        trace_id: record.id("traceId")?,
        span_id: record.id("spanId")?,
        flags: record.integer("flags")?,
    };
    match record.0.keys().next() {
        Some(name) if log == Log::default() => {
            Err(malformed(format_args!("a log record has only unknown fields, such as {name:.100}")))
        }
        _ => Ok(log),
    }
}

/// Puts U+FFFD in place of each escape that is half of a surrogate pair. JavaScript writes one when it has cut an emoji in two.
fn replace_lone_surrogates(json: &[u8]) -> Cow<'_, [u8]> {
    let unit_at = |at: usize| {
        let digits = json.get(at..at + 6)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let mut mended = Cow::from(json);
    let mut at = 0;
    while let Some(distance) = json.iter().skip(at).position(|byte| *byte == b'\\') {
        at += distance;
        match (unit_at(at), unit_at(at + 6)) {
            (Some(0xd800..=0xdbff), Some(0xdc00..=0xdfff)) => at += 6,
            (Some(0xd800..=0xdfff), _) => mended.to_mut()[at + 2..at + 6].copy_from_slice(b"fffd"),
            _ => {}
        }
        at += 2;
    }
    mended
}

fn severity_named(name: &str) -> Option<u64> {
    let name = name.strip_prefix("SEVERITY_NUMBER_")?;
    let steps = SEVERITIES.into_iter().flat_map(|severity| ["", "2", "3", "4"].map(|step| (severity, step)));
    let mut names = [("UNSPECIFIED", "")].into_iter().chain(steps);
    names.position(|(severity, step)| name.strip_prefix(severity) == Some(step)).map(|number| number as u64)
}

#[derive(Default, Deserialize)]
struct Object(Map<String, Value>);

impl Object {
    fn parse(encoded: &[u8]) -> Result<Self, Failure> {
        serde_json::from_slice(&replace_lone_surrogates(encoded)).map_err(malformed)
    }

    fn origin(encoded: Option<&RawValue>) -> Result<Self, Failure> {
        Self::parse(bounded(encoded.map_or("{}", RawValue::get).as_bytes())?)
    }

    fn remove(&mut self, name: &str) -> Value {
        let given = self.0.keys().find(|given| is_name(given, name)).cloned();
        given.and_then(|given| self.0.remove(&given)).unwrap_or_default()
    }

    /// OTLP asks for hexadecimal, but protobuf's own JSON printers write base64, which for an id ends in padding.
    fn id(&mut self, name: &str) -> Result<String, Failure> {
        let given: String = self.take(name)?;
        Ok(match BASE64_STANDARD.decode(&given) {
            _ if given.bytes().all(|byte| byte.is_ascii_hexdigit()) => given.to_ascii_lowercase(),
            Ok(id) if given.ends_with('=') => hex(&id),
            _ => given,
        })
    }

    fn take<T: Default + for<'de> Deserialize<'de>>(&mut self, name: &str) -> Result<T, Failure> {
        let found: Option<T> = serde_json::from_value(self.remove(name))
            .map_err(|error| malformed(format_args!("{name}: {error}")))?;
        Ok(found.unwrap_or_default())
    }

    /// A string that is no number stays a string, as "NaN" must.
    fn number(&mut self, name: &str) -> Value {
        let given = self.remove(name);
        given.as_str().and_then(|text| text.parse::<Number>().ok()).map_or(given, Value::Number)
    }

    fn integer(&mut self, name: &str) -> Result<u64, Failure> {
        match self.number(name) {
            Value::Null => Ok(0),
            number => number.as_u64().ok_or_else(|| malformed(format_args!("{name} isn't a whole number"))),
        }
    }

    /// OTLP asks for the number, but protobuf's own JSON printers write its name.
    fn severity_number(&mut self) -> Result<u64, Failure> {
        let number = match self.number("severityNumber") {
            Value::Null => Some(0),
            Value::String(name) => severity_named(&name),
            number => number.as_u64(),
        };
        number.ok_or_else(|| malformed("severityNumber is neither a whole number nor the name of one"))
    }

    /// A list of keys and values.
    fn map(&mut self, name: &str) -> Result<Map<String, Value>, Failure> {
        let entry = |mut pair: Self| Ok((pair.take("key")?, pair.take::<Self>("value")?.into_value()?));
        self.take::<Vec<Self>>(name)?.into_iter().map(entry).collect::<Result<Vec<_>, _>>().map(map_of)
    }

    /// An `AnyValue`. One of an unknown kind is kept as it came.
    fn into_value(mut self) -> Result<Value, Failure> {
        self.0.retain(|_, value| !value.is_null());
        match KINDS_OF_VALUE.into_iter().find(|kind| self.0.keys().any(|given| is_name(given, kind))) {
            Some(kind @ ("intValue" | "doubleValue")) => Ok(self.number(kind)),
            Some(kind @ "arrayValue") => self
                .take::<Self>(kind)?
                .take::<Vec<Self>>("values")?
                .into_iter()
                .map(Self::into_value)
                .collect(),
            Some(kind @ "kvlistValue") => self.take::<Self>(kind)?.map("values").map(Value::Object),
            Some(kind) => self.take(kind),
            None if self.0.is_empty() => Ok(Value::Null),
            None => Ok(Value::Object(self.0)),
        }
    }
}
