//! Making a pack.

use std::str::FromStr;

use bytes::{BufMut, Bytes};

use super::{Times, WITH_TIMES, WITHOUT_TIMES, compression};
use crate::frame::{Codec, MAX_PACK_RECORDS, Pack};

/// Whether a writer compresses its records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    /// With zstd, wherever that saves a tenth.
    #[default]
    Zstd,
    /// Never.
    None,
}

impl FromStr for Compression {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "zstd" => Ok(Self::Zstd),
            "none" => Ok(Self::None),
            _ => Err(r#"the compression is "zstd" or "none""#),
        }
    }
}

/// A record that is to be appended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NewRecord<'a> {
    pub key: Option<&'a [u8]>,
    /// Names and values, in order. A name may repeat, but may not be empty.
    pub headers: &'a [(String, Bytes)],
    pub value: &'a [u8],
}

impl<'a> NewRecord<'a> {
    /// A record with no key and no headers.
    #[inline]
    pub fn of(value: &'a [u8]) -> Self {
        Self { key: None, headers: &[], value }
    }

    /// What a record with [`KafkaFields`] is checked as: it needs a pack, and may have no value.
    #[doc(hidden)]
    pub fn stand_in_for_copy(self) -> Self {
        let value = if self.value.is_empty() { &[0] } else { self.value };
        Self { value, key: self.key.or(Some(&[])), ..self }
    }

    /// Whether a frame can hold the record without a pack.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.key.is_none() && self.headers.is_empty()
    }

    /// The total length of its value, its key, and its headers' names and values.
    #[inline]
    pub fn appended_bytes(&self) -> usize {
        let headers: usize = self.headers.iter().map(|(name, value)| name.len() + value.len()).sum();
        self.value.len() + self.key.map_or(0, <[u8]>::len) + headers
    }

    /// The most that it takes in a pack that isn't compressed.
    #[inline]
    pub fn packed_bytes_max(&self) -> usize {
        field_bytes(self.body_bytes(MAX_PACK_RECORDS))
    }

    /// The length of all that follows the record's own length, if it is the `nth` of its pack.
    #[inline]
    fn body_bytes(&self, nth: u32) -> usize {
        let headers =
            self.headers.iter().map(|(name, value)| field_bytes(name.len()) + field_bytes(value.len()));
        let key_and_value = field_bytes(self.key.map_or(0, <[u8]>::len)) + field_bytes(self.value.len());
        let counts = varint_bytes(nth as usize) + varint_bytes(self.headers.len());
        NO_ATTRIBUTES_OR_TIME.len() + counts + key_and_value + headers.sum::<usize>()
    }
}

/// What only a Kafka producer can give a record, and a copy of that record must keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KafkaFields<'a> {
    /// Its producer's timestamp, in milliseconds since 1970.
    pub time_ms: Option<i64>,
    /// Its empty value stands for null.
    pub is_null: bool,
    /// The positions of the headers whose empty values stand for null, in order.
    pub null_headers: &'a [usize],
}

impl KafkaFields<'_> {
    /// The most that they add to a pack.
    #[inline]
    pub fn packed_bytes_max(&self) -> usize {
        self.time_ms.map_or(0, |_| size_of::<Times>() + zigzag_bytes(u64::MAX))
    }
}

const NO_ATTRIBUTES_OR_TIME: [u8; 2] = [0, 0];
/// The length -1, as a zigzag varint.
const NULL: u8 = 1;

/// Collects records into a pack. Its user keeps them within the limits of a frame.
#[derive(Debug, Default)]
pub struct PackBuilder {
    /// The payload, if it isn't compressed.
    payload: Vec<u8>,
    records: u32,
    appended_bytes: usize,
    times: Option<Times>,
}

impl PackBuilder {
    pub fn records(&self) -> u32 {
        self.records
    }

    /// The payload's length, if it isn't compressed.
    pub fn bytes(&self) -> usize {
        self.payload.len().max(1)
    }

    /// Whether [`finish`](Self::finish) would try to compress it, if it were asked to.
    pub fn may_compress(&self) -> bool {
        self.payload.get(1..).is_some_and(compression::may_compress)
    }

    /// Makes room for this many more bytes.
    pub fn reserve(&mut self, bytes: usize) {
        self.payload.reserve_exact(bytes);
    }

    #[inline]
    pub fn push(&mut self, record: &NewRecord<'_>) {
        self.push_with(record, KafkaFields::default());
    }

    /// Whether a record with this timestamp may follow the pack's others. All have times, or none. A negative time joins only
    /// its equals, since its difference from another may overflow, and some of Kafka's clients take a negative base for none.
    #[inline]
    pub fn takes_time(&self, time_ms: Option<i64>) -> bool {
        match (self.times.map(|times| times.base_ms), time_ms) {
            (Some(0..), Some(0..)) => true,
            (base_ms, _) => base_ms == time_ms,
        }
    }

    #[inline]
    pub fn push_with(&mut self, record: &NewRecord<'_>, fields: KafkaFields<'_>) {
        assert!(self.records == 0 || self.takes_time(fields.time_ms), "a record's time suits its pack");
        let time_delta = zigzag(fields.time_ms.map_or(0, |time_ms| {
            let times = self.times.get_or_insert(Times { base_ms: time_ms, max_ms: time_ms });
            times.max_ms = times.max_ms.max(time_ms);
            time_ms - times.base_ms
        }));
        assert!(self.records < MAX_PACK_RECORDS, "a pack is closed before it overflows");
        let (out, body_bytes) =
            (&mut self.payload, record.body_bytes(self.records) + zigzag_bytes(time_delta) - 1);
        out.reserve(1 + field_bytes(body_bytes));
        if out.is_empty() {
            out.push(WITHOUT_TIMES);
        }
        put_varint(out, body_bytes);
        out.push(0); // The attributes.
        put_zigzag(out, time_delta);
        put_varint(out, self.records as usize);
        match record.key {
            Some(key) => put_field(out, key),
            None => out.push(NULL),
        }
        put_value(out, record.value, fields.is_null);
        put_varint(out, record.headers.len());
        for (nth, (name, value)) in record.headers.iter().enumerate() {
            put_field(out, name.as_bytes());
            put_value(out, value, fields.null_headers.binary_search(&nth).is_ok());
        }
        self.records += 1;
        self.appended_bytes += record.appended_bytes();
    }

    /// Like [`finish`](Self::finish), but it compresses as hard as it must for the payload to have at most `bytes_max`.
    pub fn finish_within(self, bytes_max: usize) -> Option<(Pack, Bytes)> {
        let Self { records, appended_bytes, times, .. } = self;
        let payloads = compression::compress_ever_harder(&self.payload[1..]);
        let smaller = payloads.map(|it| payload_of(records, times, &it)).find(|it| it.len() <= bytes_max);
        let pack =
            Pack { codec: Codec::Zstd, records, appended_bytes: appended_bytes as u32, is_kafka: false };
        let finished = smaller.map_or_else(|| self.finish(Compression::None), |payload| (pack, payload));
        (finished.1.len() <= bytes_max).then_some(finished)
    }

    /// The pack's part of its frame's header, and the frame's payload. The same records always give the same bytes (S23).
    pub fn finish(self, compression: Compression) -> (Pack, Bytes) {
        let Self { payload, records, appended_bytes, times } = self;
        assert!(records > 0, "a pack holds a record");
        let pack = |codec| Pack { codec, records, appended_bytes: appended_bytes as u32, is_kafka: false };
        if compression == Compression::Zstd
            && let Some(smaller) = compression::compress(&payload[1..], |it| payload_of(records, times, it))
        {
            return (pack(Codec::Zstd), smaller);
        }
        (
            pack(Codec::None),
            if times.is_some() { payload_of(records, times, &payload[1..]) } else { payload.into() },
        )
    }
}

/// The payload of a pack whose `records` are already encoded and compressed. It is padded until it has a byte for each
/// record, so that each has an offset of its own.
pub fn payload_of(records: u32, times: Option<Times>, encoded: &[u8]) -> Bytes {
    let unpadded = 1 + times.map_or(0, |_| size_of::<Times>()) + encoded.len();
    let padding = (records as usize).saturating_sub(unpadded);
    let mut payload = Vec::with_capacity(padding + unpadded);
    payload.put_bytes(0, padding);
    match times {
        None => payload.put_u8(WITHOUT_TIMES),
        Some(Times { base_ms, max_ms }) => {
            payload.put_u8(WITH_TIMES);
            payload.put_i64_le(base_ms);
            payload.put_i64_le(max_ms);
        }
    }
    payload.extend_from_slice(encoded);
    payload.into()
}

#[inline]
fn varint_bytes(number: usize) -> usize {
    zigzag_bytes((number as u64) << 1)
}

#[inline]
fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

#[inline]
fn zigzag_bytes(zigzag: u64) -> usize {
    (zigzag | 1).ilog2() as usize / 7 + 1
}

#[inline]
fn field_bytes(length: usize) -> usize {
    varint_bytes(length) + length
}

#[inline]
fn put_varint(out: &mut Vec<u8>, number: usize) {
    put_zigzag(out, (number as u64) << 1);
}

#[inline]
fn put_zigzag(out: &mut Vec<u8>, mut zigzag: u64) {
    while zigzag >= 0x80 {
        out.push(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    out.push(zigzag as u8);
}

#[inline]
fn put_field(out: &mut Vec<u8>, field: &[u8]) {
    put_varint(out, field.len());
    out.extend_from_slice(field);
}

#[inline]
fn put_value(out: &mut Vec<u8>, value: &[u8], is_null: bool) {
    if is_null && value.is_empty() { out.push(NULL) } else { put_field(out, value) }
}
