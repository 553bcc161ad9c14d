//! The records of a body that is labelled as JSON.

use std::fmt;

use serde::de::{Deserializer as _, SeqAccess, Visitor};
use serde_json::Deserializer;
use serde_json::value::RawValue;

use crate::failure::Failure;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Gives `push` the elements of an array, or else each of the body's values. All of the body is parsed, since a batch in a
/// form that we don't understand must not become one record.
pub fn split<'body>(
    body: &'body [u8],
    mut push: impl FnMut(&'body [u8]) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let text = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
    if text.starts_with(b"\x1f\x8b") {
        return Err(Failure::bad("the body is gzip; send it with Content-Encoding: gzip"));
    }
    if text.iter().take(4).any(|byte| *byte == 0) {
        return Err(Failure::bad("the body seems to be in UTF-16 or UTF-32; send JSON in UTF-8"));
    }
    let mut json = Deserializer::from_slice(text);
    if text.trim_ascii_start().starts_with(b"[") {
        let mut pushed = Ok(());
        let parsed = json.deserialize_seq(Elements(|element: &'body str| {
            pushed = push(element.as_bytes());
            pushed.is_ok()
        }));
        return pushed
            .and(parsed.and_then(|()| json.end()).map_err(|error| malformed("one JSON array", error)));
    }
    for value in json.into_iter::<&RawValue>() {
        let value = value.map_err(|error| malformed("JSON", error))?.get().as_bytes();
        let is_whole_body = value.len() == text.trim_ascii().len();
        push(if is_whole_body { text } else { value })?;
    }
    Ok(())
}

fn malformed(expected: &str, error: serde_json::Error) -> Failure {
    Failure::bad(format_args!(
        "the body isn't {expected}: {error}; to append each line as it is, send Content-Type: application/x-ndjson"
    ))
}

/// Hands each element's text to a function, for as long as that returns true.
struct Elements<F>(F);

impl<'body, F: FnMut(&'body str) -> bool> Visitor<'body> for Elements<F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'body>>(mut self, mut array: A) -> Result<(), A::Error> {
        while array.next_element::<&RawValue>()?.is_some_and(|element| self.0(element.get())) {}
        Ok(())
    }
}
