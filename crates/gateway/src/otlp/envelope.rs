//! The objects that enclose the log records of a request in JSON: the request, its resources and their scopes.

use std::fmt;

use serde::de::{Deserializer as _, MapAccess, Visitor};
use serde_json::Deserializer;
use serde_json::value::RawValue;

use super::{Found, Origin, json, malformed};
use crate::failure::Failure;

/// The names that OTLP has had for the fields of one kind of envelope, newest first.
#[derive(Clone, Copy)]
struct Names {
    origin: &'static [&'static str],
    list: &'static [&'static str],
}

const REQUEST: Names = Names { origin: &[], list: &["resourceLogs"] };
const RESOURCE: Names = Names { origin: &["resource"], list: &["scopeLogs", "instrumentationLibraryLogs"] };
const SCOPE: Names = Names { origin: &["scope", "instrumentationLibrary"], list: &["logRecords", "logs"] };

#[derive(Default)]
struct Envelope<'a> {
    origin: Option<&'a RawValue>,
    list: Option<&'a RawValue>,
    /// An unknown field that could hold log records.
    stray: Option<String>,
}

/// Gives `take` each log record, still encoded.
pub fn walk(body: &str, take: &mut impl FnMut(Found<'_>) -> Result<(), Failure>) -> Result<(), Failure> {
    REQUEST.open(body.trim_start_matches('\u{feff}').as_bytes())?.for_each(|encoded| {
        let scopes = match RESOURCE.open(encoded) {
            Ok(scopes) => scopes,
            Err(failure) => return take(Err(&failure)),
        };
        let resource = json::resource(scopes.origin);
        scopes.for_each(|encoded| match SCOPE.open(encoded) {
            Ok(records) => {
                let scope = json::scope(records.origin);
                let origin = Origin::of(&resource, &scope);
                records.for_each(|record| take(origin.map(|origin| (origin, record))))
            }
            Err(failure) => take(Err(&failure)),
        })
    })
}

impl Envelope<'_> {
    fn for_each(&self, visit: impl FnMut(&[u8]) -> Result<(), Failure>) -> Result<(), Failure> {
        self.list.map_or(Ok(()), |list| crate::json::split(list.get().as_bytes(), visit))
    }
}

impl Names {
    /// OTLP has receivers ignore unknown fields. One that stands in place of the list fails, or its logs would vanish.
    fn open(self, encoded: &[u8]) -> Result<Envelope<'_>, Failure> {
        let mut json = Deserializer::from_slice(encoded);
        let envelope = json.deserialize_map(self).map_err(malformed)?;
        json.end().map_err(malformed)?;
        match envelope {
            Envelope { list: None, stray: Some(name), .. } => {
                Err(malformed(format_args!("found the field {name:.100} in place of {}", self.list[0])))
            }
            envelope => Ok(envelope),
        }
    }
}

impl<'a> Visitor<'a> for Names {
    type Value = Envelope<'a>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an object with {}", self.list[0])
    }

    fn visit_map<A: MapAccess<'a>>(self, mut fields: A) -> Result<Envelope<'a>, A::Error> {
        let mut envelope = Envelope::default();
        let mut lists = vec![None; self.list.len()];
        while let Some((name, value)) = fields.next_entry::<String, &RawValue>()? {
            let position_in = |names: &[&str]| names.iter().position(|known| json::is_name(&name, known));
            if position_in(self.origin).is_some() {
                envelope.origin = Some(value).filter(|value| value.get() != "null");
            } else if let Some(position) = position_in(self.list) {
                if lists[position].replace(value).is_some() {
                    return Err(serde::de::Error::duplicate_field(self.list[position]));
                }
            } else if value.get().contains('{') || self.origin.is_empty() {
                // Any field counts in the request itself, since the body may be a log record that was never meant as OTLP.
                envelope.stray = Some(name);
            }
        }
        // An exporter that sends a list under two names sends the same logs in both.
        let has_entries = |list: &&RawValue| {
            list.get() != "null" && !list.get().chars().all(|it| it.is_whitespace() || "[]".contains(it))
        };
        envelope.list = lists.into_iter().flatten().find(has_entries);
        Ok(envelope)
    }
}
