//! From stdin to records. A thread reads it, and hands over all that each read brings at once.

use std::io::{self, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Bytes, BytesMut};
use client::{Error, Line, LineSplitter};
use protocol::frame::MAX_RECORD_BYTES;
use protocol::pack::KafkaFields;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use tokio::sync::mpsc;

use crate::records::Format;

/// Room for the largest record in base64, even with every slash escaped, and for the other keys that `cat` prints.
const MAX_JSON_LINE_BYTES: usize = 4 * MAX_RECORD_BYTES;
const TOO_LARGE: &str = "it is too large, since a record holds at most 1 MiB; split it up";
const BAD_HEADERS: &str = r#"its "headers" must be {NAME: BASE64} or [[NAME, BASE64]]"#;
const READ_BYTES: usize = 256 << 10;
const READS_AHEAD: usize = 2;

pub enum Item {
    Blank,
    Record(Bytes, Option<Box<Attributes>>),
    /// Input that stops the command.
    Bad(anyhow::Error),
}

pub struct Attributes {
    pub key: Option<Bytes>,
    pub headers: Vec<(String, Bytes)>,
    timestamp_ms: Option<i64>,
    is_null: bool,
    null_headers: Vec<usize>,
}

impl Attributes {
    /// `None` unless the record is a copy of a Kafka producer's.
    pub fn kafka_fields(&self) -> Option<KafkaFields<'_>> {
        let fields = KafkaFields {
            time_ms: self.timestamp_ms,
            is_null: self.is_null,
            null_headers: &self.null_headers,
        };
        (fields != KafkaFields::default()).then_some(fields)
    }
}

/// Each list has at least one item.
pub fn read_stdin(format: Format) -> mpsc::Receiver<Vec<Item>> {
    let (lists, incoming) = mpsc::channel(READS_AHEAD);
    std::thread::spawn(move || match format {
        Format::Raw => _ = lists.blocking_send(vec![read_whole().unwrap_or_else(Item::Bad)]),
        Format::Lines => read_lines(MAX_RECORD_BYTES, |line| Item::Record(line, None), &lists),
        Format::Json => {
            read_lines(MAX_JSON_LINE_BYTES, |line| decode_json(&line).unwrap_or_else(Item::Bad), &lists)
        }
    });
    incoming
}

fn read_whole() -> Result<Item> {
    let mut bytes = Vec::new();
    io::stdin().take(MAX_RECORD_BYTES as u64 + 1).read_to_end(&mut bytes).context("can't read stdin")?;
    ensure!(bytes.len() <= MAX_RECORD_BYTES, TOO_LARGE);
    Ok(Item::Record(check_record(bytes.into())?, None))
}

fn check_record(bytes: Bytes) -> Result<Bytes> {
    ensure!(!bytes.is_empty(), Error::EmptyRecord);
    ensure!(
        bytes.len() <= MAX_RECORD_BYTES,
        Error::RecordTooLarge { bytes: bytes.len(), limit: MAX_RECORD_BYTES }
    );
    Ok(bytes)
}

fn read_lines(line_bytes_max: usize, decode: impl Fn(Bytes) -> Item, lists: &mpsc::Sender<Vec<Item>>) {
    let mut splitter = LineSplitter::new(line_bytes_max);
    let mut piece = vec![0; READ_BYTES];
    let mut input = BytesMut::new();
    loop {
        let length = match io::stdin().read(&mut piece) {
            Ok(length) => length,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Err(error) => {
                let _ = lists.blocking_send(vec![Item::Bad(anyhow!(error).context("can't read stdin"))]);
                return;
            }
        };
        let has_ended = length == 0;
        input.extend_from_slice(&piece[..length]);
        let lines = std::iter::from_fn(|| splitter.next(&mut input, has_ended));
        let items = Vec::from_iter(lines.map(|line| match line {
            Line::Text(text) => decode(text),
            Line::Blank => Item::Blank,
        }));
        if !items.is_empty() && lists.blocking_send(items).is_err() || has_ended {
            return;
        }
    }
}

fn decode_json(text: &[u8]) -> Result<Item> {
    #[derive(Deserialize)]
    struct Object {
        /// It may be null, but not missing.
        #[serde(deserialize_with = "Option::deserialize")]
        data: Option<String>,
        timestamp_ms: Option<IgnoredAny>,
        key: Option<String>,
        headers: Option<Value>,
    }
    ensure!(text.len() <= MAX_JSON_LINE_BYTES, TOO_LARGE);
    let object: Object = serde_json::from_slice(text).context(r#"expected {"data": BASE64}"#)?;
    let is_null = object.data.is_none();
    let data = decode_base64("data", &object.data.unwrap_or_default())?;
    let key = object.key.map(|key| decode_base64("key", &key)).transpose()?;
    let headers = object.headers.map(decode_headers).transpose()?.unwrap_or_default();
    let null_headers = (0..headers.len()).filter(|nth| headers[*nth].1.is_none()).collect();
    let headers = headers.into_iter().map(|(name, value)| (name, value.unwrap_or_default())).collect();
    let timestamp_ms = object.timestamp_ms.and_then(|_| printed_timestamp(text));
    let attributes = Attributes { key, headers, timestamp_ms, is_null, null_headers };
    if attributes.kafka_fields().is_some() {
        return Ok(Item::Record(data, Some(Box::new(attributes))));
    }
    let has_attributes = attributes.key.is_some() || !attributes.headers.is_empty();
    Ok(Item::Record(check_record(data)?, has_attributes.then(|| Box::new(attributes))))
}

/// The producer's timestamp in a line that `cat` printed. In any other line, a field of that name is the user's own.
fn printed_timestamp(text: &[u8]) -> Option<i64> {
    #[derive(Deserialize)]
    struct Printed {
        #[serde(rename = "writer")]
        _writer: String,
        #[serde(rename = "seq")]
        _sequence: u64,
        timestamp_ms: i64,
    }
    serde_json::from_slice::<Printed>(text).ok().map(|line| line.timestamp_ms)
}

fn decode_headers(headers: Value) -> Result<Vec<(String, Option<Bytes>)>> {
    let pairs: Vec<(String, Value)> = match headers {
        Value::Object(by_name) => by_name.into_iter().collect(),
        list => serde_json::from_value(list).context(BAD_HEADERS)?,
    };
    let decode = |(name, value): (String, Value)| match value {
        Value::String(text) => Ok((name.clone(), Some(decode_base64(&name, &text)?))),
        Value::Null => Ok((name, None)),
        _ => bail!(BAD_HEADERS),
    };
    pairs.into_iter().map(decode).collect()
}

fn decode_base64(name: &str, text: &str) -> Result<Bytes> {
    Ok(BASE64_STANDARD.decode(text).with_context(|| format!("its {name:?} isn't base64"))?.into())
}
