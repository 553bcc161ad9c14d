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
}

impl PackBuilder {
    pub fn records(&self) -> u32 {
        self.records
    }

    /// The payload's length, if it isn't compressed.
    pub fn bytes(&self) -> usize {
        self.payload.len().max(1)
    }

    /// Makes room for this many more bytes.
    pub fn reserve(&mut self, bytes: usize) {
        self.payload.reserve_exact(bytes);
    }

    #[inline]
    pub fn push(&mut self, record: &NewRecord<'_>) {
        assert!(self.records < MAX_PACK_RECORDS, "a pack is closed before it overflows");
        let (out, body_bytes) = (&mut self.payload, record.body_bytes(self.records));
        out.reserve(1 + field_bytes(body_bytes));
        if out.is_empty() {
            out.push(WITHOUT_TIMES);
        }
        put_varint(out, body_bytes);
        out.extend_from_slice(&NO_ATTRIBUTES_OR_TIME);
        put_varint(out, self.records as usize);
        match record.key {
            Some(key) => put_field(out, key),
            None => out.push(NULL),
        }
        put_field(out, record.value);
        put_varint(out, record.headers.len());
        for (name, value) in record.headers {
            assert!(!name.is_empty(), "a record is checked before it is packed");
            put_field(out, name.as_bytes());
            put_field(out, value);
        }
        self.records += 1;
        self.appended_bytes += record.appended_bytes();
    }

    /// The pack's part of its frame's header, and the frame's payload. The same records always give the same bytes (S23).
    pub fn finish(self, compression: Compression) -> (Pack, Bytes) {
        let Self { payload, records, appended_bytes } = self;
        assert!(records > 0, "a pack holds a record");
        let pack = |codec| Pack { codec, records, appended_bytes: appended_bytes as u32, is_kafka: false };
        if compression == Compression::Zstd
            && let Some(smaller) = compression::compress(&payload[1..], |it| payload_of(records, None, it))
        {
            return (pack(Codec::Zstd), smaller);
        }
        (pack(Codec::None), payload.into())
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
    (number << 1 | 1).ilog2() as usize / 7 + 1
}

#[inline]
fn field_bytes(length: usize) -> usize {
    varint_bytes(length) + length
}

#[inline]
fn put_varint(out: &mut Vec<u8>, number: usize) {
    let mut zigzag = number << 1;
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
