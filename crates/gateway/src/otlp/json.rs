//! OTLP in JSON, where any field may be null or missing, and an integer may be a string.

use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Number, Value};

use super::{Log, Origin, Scope, bounded, malformed};
use crate::failure::Failure;

/// Anything but `resourceLogs` is refused here, or JSON that was never meant as OTLP would be accepted and dropped.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Request<'a> {
    #[serde(borrow)]
    resource_logs: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ResourceLogs<'a> {
    #[serde(borrow)]
    resource: Option<&'a RawValue>,
    scope_logs: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ScopeLogs<'a> {
    #[serde(borrow)]
    scope: Option<&'a RawValue>,
    log_records: Option<&'a RawValue>,
}

/// Gives `take` each log record, still encoded.
pub fn walk(
    body: &[u8],
    take: &mut impl FnMut(&Origin, &[u8]) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let Request { resource_logs } = serde_json::from_slice(body).map_err(malformed)?;
    for_each(resource_logs, |encoded| {
        let ResourceLogs { resource, scope_logs } = serde_json::from_slice(encoded).map_err(malformed)?;
        let mut origin =
            Origin { resource: Object::origin(resource)?.map("attributes")?, ..Origin::default() };
        for_each(scope_logs, |encoded| {
            let ScopeLogs { scope, log_records } = serde_json::from_slice(encoded).map_err(malformed)?;
            let mut scope = Object::origin(scope)?;
            origin.scope = Scope {
                name: scope.take("name")?,
                version: scope.take("version")?,
                attributes: scope.map("attributes")?,
            };
            for_each(log_records, |record| take(&origin, record))
        })
    })
}

pub fn log(encoded: &[u8]) -> Result<Log, Failure> {
    let mut record: Object = serde_json::from_slice(encoded).map_err(malformed)?;
    Ok(Log {
        time: record.integer("timeUnixNano")?,
        observed_time: record.integer("observedTimeUnixNano")?,
        severity: record.take("severityText")?,
        severity_number: record.integer("severityNumber")?,
        body: record.take::<Object>("body")?.into_value()?,
        event_name: record.take("eventName")?,
        attributes: record.map("attributes")?,
        trace_id: record.take::<String>("traceId")?.to_ascii_lowercase(),
        span_id: record.take::<String>("spanId")?.to_ascii_lowercase(),
        flags: record.integer("flags")?,
    })
}

fn for_each(
    array: Option<&RawValue>,
    visit: impl FnMut(&[u8]) -> Result<(), Failure>,
) -> Result<(), Failure> {
    array.map_or(Ok(()), |array| crate::json::split(array.get().as_bytes(), visit))
}

#[derive(Default, Deserialize)]
struct Object(Map<String, Value>);

impl Object {
    fn origin(encoded: Option<&RawValue>) -> Result<Self, Failure> {
        serde_json::from_slice(bounded(encoded.map_or("{}", RawValue::get).as_bytes())?).map_err(malformed)
    }

    fn take<T: Default + for<'de> Deserialize<'de>>(&mut self, name: &str) -> Result<T, Failure> {
        let found: Option<T> = serde_json::from_value(self.0.remove(name).unwrap_or_default())
            .map_err(|error| malformed(format_args!("{name}: {error}")))?;
        Ok(found.unwrap_or_default())
    }

    /// A string that is no number stays a string, as "NaN" must.
    fn number(&mut self, name: &str) -> Value {
        let given = self.0.remove(name).unwrap_or_default();
        given.as_str().and_then(|text| text.parse::<Number>().ok()).map_or(given, Value::Number)
    }

    fn integer(&mut self, name: &str) -> Result<u64, Failure> {
        match self.number(name) {
            Value::Null => Ok(0),
            number => number.as_u64().ok_or_else(|| malformed(format_args!("{name} isn't a whole number"))),
        }
    }

    /// A list of keys and values.
    fn map(&mut self, name: &str) -> Result<Map<String, Value>, Failure> {
        let entry = |mut pair: Self| Ok((pair.take("key")?, pair.take::<Self>("value")?.into_value()?));
        self.take::<Vec<Self>>(name)?.into_iter().map(entry).collect()
    }

    /// An `AnyValue`.
    fn into_value(mut self) -> Result<Value, Failure> {
        let kind = self.0.iter().find(|(name, value)| name.ends_with("Value") && !value.is_null());
        let kind = kind.map(|(name, _)| name.clone()).unwrap_or_default();
        match kind.as_str() {
            "intValue" | "doubleValue" => Ok(self.number(&kind)),
            "arrayValue" => self
                .take::<Self>(&kind)?
                .take::<Vec<Self>>("values")?
                .into_iter()
                .map(Self::into_value)
                .collect(),
            "kvlistValue" => self.take::<Self>(&kind)?.map("values").map(Value::Object),
            _ => self.take(&kind),
        }
    }
}
