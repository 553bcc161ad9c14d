//! From stdin to records. A thread reads it, and hands over all that each read brings at once.

use std::thread::JoinHandle;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Bytes, BytesMut};
use client::{Error, Line, LineSplitter};
use protocol::frame::MAX_RECORD_BYTES;
use protocol::pack::{KafkaFields, MAX_UNPACKED_BYTES};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use tokio::sync::mpsc;

use super::stdin::{Piece, Stdin};
use crate::records::Format;

/// Room for the largest record that `cat` prints, even if it is all headers whose names JSON has to escape.
const MAX_JSON_LINE_BYTES: usize = 6 * MAX_UNPACKED_BYTES;
const TOO_LARGE: &str = "it is too large, since a record holds at most 1 MiB; split it up";
const BAD_HEADERS: &str = r#"its "headers" must be {NAME: BASE64} or [[NAME, BASE64]]"#;
const BAD_TIMESTAMP: &str = r#"its "timestamp_ms" must be a whole number of milliseconds since 1970"#;
const BAD_TIME: &str = r#"its "time" must be like "2015-05-17T08:05:32Z", with a Z or an offset"#;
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
    /// `cat` printed it with a producer's time, so it may be any record that Kafka's port takes.
    pub is_printed: bool,
}

impl Attributes {
    /// `None` unless the record has a time or a null.
    pub fn kafka_fields(&self) -> Option<KafkaFields<'_>> {
        let fields = KafkaFields {
            time_ms: self.timestamp_ms,
            is_null: self.is_null,
            null_headers: &self.null_headers,
        };
        (fields != KafkaFields::default()).then_some(fields)
    }
}

/// How far the input was read.
pub struct Taken {
    /// Those of whole lines, or of all the input.
    pub bytes: u64,
    /// A stop came before the end of these, so they make no record.
    pub unfinished_bytes: u64,
}

/// Each list has at least one item. The thread ends when they do.
pub fn read_stdin(mut stdin: Stdin, format: Format) -> (mpsc::Receiver<Vec<Item>>, JoinHandle<Taken>) {
    let (lists, incoming) = mpsc::channel(READS_AHEAD);
    let thread = std::thread::spawn(move || {
        let read = match format {
            Format::Raw => read_whole(&mut stdin, &lists),
            Format::Lines => {
                read_lines(&mut stdin, MAX_RECORD_BYTES, |line| Item::Record(line, None), &lists)
            }
            Format::Json => {
                let decode = |line: Bytes| decode_json(&line).unwrap_or_else(Item::Bad);
                read_lines(&mut stdin, MAX_JSON_LINE_BYTES, decode, &lists)
            }
        };
        let unfinished_bytes = read.unwrap_or_else(|error| {
            _ = lists.blocking_send(vec![Item::Bad(error)]);
            0
        }) as u64;
        Taken { bytes: stdin.taken_bytes - unfinished_bytes, unfinished_bytes }
    });
    (incoming, thread)
}

/// Gives the count of bytes that a stop left unfinished, as does [`read_lines`].
fn read_whole(stdin: &mut Stdin, lists: &mpsc::Sender<Vec<Item>>) -> Result<usize> {
    let (mut buffer, mut input) = (vec![0; READ_BYTES], Vec::new());
    loop {
        match stdin.read(&mut buffer, false).context("can't read stdin")? {
            Piece::Bytes(bytes) => input.extend_from_slice(bytes),
            Piece::Stopped => return Ok(input.len()),
            Piece::End => {
                _ = lists.blocking_send(vec![Item::Record(check_record(input.into())?, None)]);
                return Ok(0);
            }
        }
        ensure!(input.len() <= MAX_RECORD_BYTES, TOO_LARGE);
    }
}

fn check_record(bytes: Bytes) -> Result<Bytes> {
    ensure!(!bytes.is_empty(), Error::EmptyRecord);
    ensure!(
        bytes.len() <= MAX_RECORD_BYTES,
        Error::RecordTooLarge { bytes: bytes.len(), limit: MAX_RECORD_BYTES }
    );
    Ok(bytes)
}

fn read_lines(
    stdin: &mut Stdin,
    line_bytes_max: usize,
    decode: impl Fn(Bytes) -> Item,
    lists: &mpsc::Sender<Vec<Item>>,
) -> Result<usize> {
    let mut splitter = LineSplitter::new(line_bytes_max);
    let mut buffer = vec![0; READ_BYTES];
    let mut input = BytesMut::new();
    // The splitter keeps none of a line that is too long, so `input` doesn't show this.
    let mut unfinished_bytes = 0;
    loop {
        let bytes = match stdin.read(&mut buffer, unfinished_bytes > 0).context("can't read stdin")? {
            Piece::Bytes(bytes) => bytes,
            Piece::End => &[],
            Piece::Stopped => return Ok(unfinished_bytes),
        };
        let has_ended = bytes.is_empty();
        let after_newline = bytes.iter().rev().position(|byte| *byte == b'\n');
        unfinished_bytes = after_newline.unwrap_or(unfinished_bytes + bytes.len());
        input.extend_from_slice(bytes);
        // The splitter would search all of a long line again for each piece of it.
        if !has_ended
            && !bytes.contains(&b'\n')
            && (1..=line_bytes_max).contains(&(input.len() - bytes.len()))
        {
            continue;
        }
        let lines = std::iter::from_fn(|| splitter.next(&mut input, has_ended));
        let items = Vec::from_iter(lines.map(|line| match line {
            Line::Text(text) => decode(text),
            Line::Blank => Item::Blank,
        }));
        if !items.is_empty() && lists.blocking_send(items).is_err() || has_ended {
            return Ok(0);
        }
    }
}

fn decode_json(text: &[u8]) -> Result<Item> {
    #[derive(Deserialize)]
    struct Object {
        /// It may be null, but not missing.
        #[serde(deserialize_with = "Option::deserialize")]
        data: Option<String>,
        writer: Option<IgnoredAny>,
        seq: Option<IgnoredAny>,
        time: Option<Value>,
        timestamp_ms: Option<Value>,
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
    let is_printed = object.writer.is_some() && object.seq.is_some() && object.timestamp_ms.is_some();
    let timestamp_ms = decode_time(object.timestamp_ms, object.time)?;
    let attributes = Attributes { key, headers, timestamp_ms, is_null, null_headers, is_printed };
    let may_be_empty = is_null || !attributes.null_headers.is_empty();
    let data = if is_printed || (may_be_empty && data.is_empty()) { data } else { check_record(data)? };
    let has_attributes =
        attributes.key.is_some() || !attributes.headers.is_empty() || attributes.kafka_fields().is_some();
    Ok(Item::Record(data, has_attributes.then(|| Box::new(attributes))))
}

/// The producer's time that a line gives its record. A Kafka record has both fields, and then `time` is that of its append.
fn decode_time(timestamp_ms: Option<Value>, time: Option<Value>) -> Result<Option<i64>> {
    if let Some(timestamp_ms) = timestamp_ms {
        return timestamp_ms.as_i64().context(BAD_TIMESTAMP).map(Some);
    }
    let parse = |time: Value| time.as_str()?.parse::<jiff::Timestamp>().ok();
    time.map(|time| Ok(parse(time).context(BAD_TIME)?.as_millisecond())).transpose()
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
