//! Taking a pack apart. Any writer can store any bytes as a pack, so nothing in one is trusted.

use bytes::{Buf, Bytes};

use super::{Times, WITH_TIMES, WITHOUT_TIMES, compression};
use crate::frame::{Codec, Pack};

/// Why a pack can't be read. Its checksums were good, so its writer made it so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPack {
    #[error("the pack can't be decompressed within the size that its header gives")]
    TooLarge,
    #[error("the pack can't be decompressed")]
    Compression,
    #[error("the pack's records are malformed")]
    Malformed,
    #[error("the pack doesn't hold the number of records that its header gives")]
    Count,
    #[error("the pack's records don't have the size that its header gives")]
    Size,
}

/// A pack that has been decompressed, and whose every record has been checked.
#[derive(Clone, Debug)]
pub struct Unpacked {
    bytes: Bytes,
    records: u32,
    times: Option<Times>,
}

/// A place in an [`Unpacked`], for a caller that can't keep an iterator. The default is before the first record.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bookmark {
    position: usize,
    nth: u32,
}

/// One record of an [`Unpacked`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedRecord<'a> {
    /// The time that its producer gave it, in milliseconds since 1970. Without one, its time is its frame's stamp.
    pub time_ms: Option<i64>,
    pub key: Option<&'a [u8]>,
    /// `None` is Kafka's null.
    pub value: Option<&'a [u8]>,
    pub headers: Headers<'a>,
}

/// A record's headers, which are decoded only if somebody asks for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Headers<'a>(&'a [u8]);

/// Decompresses a frame's payload, and checks it against what the header claims. That takes at most
/// [`Pack::unpacked_bytes_max`], besides the codec's own buffers.
pub fn unpack(pack: Pack, payload: Bytes) -> Result<Unpacked, BadPack> {
    let (times, encoded) = split_payload(&payload).ok_or(BadPack::Malformed)?;
    let bytes = match pack.codec {
        Codec::None => payload.slice_ref(encoded),
        codec => compression::decompress(codec, encoded, pack.unpacked_bytes_max())?.into(),
    };
    check_claim(pack, &bytes, times)?;
    Ok(Unpacked { bytes, records: pack.records, times })
}

/// Whether [`unpack`] would succeed. It copies nothing of a pack that isn't compressed.
pub fn check(pack: Pack, payload: &[u8]) -> Result<(), BadPack> {
    let (times, encoded) = split_payload(payload).ok_or(BadPack::Malformed)?;
    match pack.codec {
        Codec::None => check_claim(pack, encoded, times),
        codec => {
            check_claim(pack, &compression::decompress(codec, encoded, pack.unpacked_bytes_max())?, times)
        }
    }
}

fn check_claim(pack: Pack, unpacked: &[u8], times: Option<Times>) -> Result<(), BadPack> {
    let Contents { records, appended_bytes, .. } = walk(unpacked, times)?;
    if records != pack.records {
        return Err(BadPack::Count);
    }
    if appended_bytes != pack.appended_bytes as usize {
        return Err(BadPack::Size);
    }
    Ok(())
}

/// What a pack's records come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    pub records: u32,
    pub appended_bytes: usize,
    /// Their length once they are decompressed.
    pub unpacked_bytes: usize,
    pub latest_time_ms: Option<i64>,
}

/// Checks records that somebody else has encoded and compressed, and finds what a header has to say of them.
pub fn examine(codec: Codec, times: Option<Times>, encoded: &[u8]) -> Result<Contents, BadPack> {
    if codec == Codec::None {
        return walk(encoded, times);
    }
    walk(&compression::decompress(codec, encoded, super::MAX_UNPACKED_BYTES)?, times)
}

#[inline]
fn walk(mut rest: &[u8], times: Option<Times>) -> Result<Contents, BadPack> {
    let mut contents = Contents { unpacked_bytes: rest.len(), ..Contents::default() };
    while !rest.is_empty() {
        let record = take_record(&mut rest, contents.records, times).ok_or(BadPack::Malformed)?;
        contents.appended_bytes += length(record.key) + length(record.value);
        contents.appended_bytes += record.headers.appended_bytes().ok_or(BadPack::Malformed)?;
        contents.latest_time_ms = contents.latest_time_ms.max(record.time_ms);
        contents.records += 1;
    }
    Ok(contents)
}

/// The inverse of [`payload_of`](super::payload_of): a payload's times, and its records as they are stored.
pub fn split_payload(payload: &[u8]) -> Option<(Option<Times>, &[u8])> {
    let padding = payload.iter().position(|byte| *byte != 0)?;
    let mut rest = &payload[padding + 1..];
    let times = match payload[padding] {
        WITHOUT_TIMES => None,
        WITH_TIMES => {
            Some(Times { base_ms: rest.try_get_i64_le().ok()?, max_ms: rest.try_get_i64_le().ok()? })
        }
        _ => return None,
    };
    Some((times, rest))
}

impl Unpacked {
    /// What the records borrow from, for [`Bytes::slice_ref`].
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    #[inline]
    pub fn records(&self) -> impl ExactSizeIterator<Item = PackedRecord<'_>> {
        let mut bookmark = Bookmark::default();
        (0..self.records).map(move |_| self.next_record(&mut bookmark).expect("the records were checked"))
    }

    /// The encoding of just these records. Each keeps its place in the pack as its offset delta.
    pub fn slice(&self, records: std::ops::Range<u32>) -> Bytes {
        let mut bookmark = Bookmark::default();
        let [start, end] = [records.start, records.end].map(|nth| {
            while bookmark.nth < nth && self.next_record(&mut bookmark).is_some() {}
            bookmark.position
        });
        self.bytes.slice(start..end)
    }

    /// The record at `bookmark`, which then moves past it. `None` is the end.
    #[inline]
    pub fn next_record(&self, bookmark: &mut Bookmark) -> Option<PackedRecord<'_>> {
        let mut rest = self.bytes.get(bookmark.position..)?;
        let record = take_record(&mut rest, bookmark.nth, self.times)?;
        *bookmark = Bookmark { position: self.bytes.len() - rest.len(), nth: bookmark.nth + 1 };
        Some(record)
    }
}

impl<'a> Headers<'a> {
    /// The inverse of [`as_bytes`](Self::as_bytes).
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Their encoding, which is empty if there are none.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// The names and values, in order. A value of `None` is Kafka's null. A name that isn't UTF-8 is given as U+FFFD.
    pub fn iter(self) -> impl Iterator<Item = (&'a str, Option<&'a [u8]>)> {
        self.iter_bytes().map(|(name, value)| (str::from_utf8(name).unwrap_or("\u{fffd}"), value))
    }

    /// The same, with each name as it is stored.
    pub fn iter_bytes(self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        let mut rest = self.0;
        let _count = take_varint(&mut rest);
        std::iter::from_fn(move || take_header(&mut rest))
    }

    /// `None` if they are malformed.
    #[inline]
    fn appended_bytes(self) -> Option<usize> {
        let (mut rest, mut bytes) = (self.0, 0);
        let count = if rest.is_empty() { 0 } else { u32::try_from(take_varint(&mut rest)?).ok()? };
        for _ in 0..count {
            let (name, value) = take_header(&mut rest)?;
            bytes += name.len() + length(value);
        }
        rest.is_empty().then_some(bytes)
    }
}

#[inline]
fn length(field: Option<&[u8]>) -> usize {
    field.map_or(0, <[u8]>::len)
}

#[inline]
fn take_record<'a>(rest: &mut &'a [u8], nth: u32, times: Option<Times>) -> Option<PackedRecord<'a>> {
    let (_attributes, mut body) = take_field(rest)??.split_first()?;
    let time_delta = take_varint(&mut body)?;
    if take_varint(&mut body)? != i64::from(nth) {
        return None;
    }
    let key = take_field(&mut body)?;
    let value = take_field(&mut body)?;
    let headers = match body {
        [] => return None,
        [0] => Headers::default(),
        _ => Headers(body),
    };
    Some(PackedRecord { time_ms: times.map(|it| it.base_ms.saturating_add(time_delta)), key, value, headers })
}

fn take_header<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], Option<&'a [u8]>)> {
    Some((take_field(rest)??, take_field(rest)?))
}

/// Bytes that follow their length, where a length of -1 stands for null.
#[inline]
fn take_field<'a>(rest: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take_varint(rest)? {
        -1 => Some(None),
        length => rest.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}

/// A zigzag varint, as in Protocol Buffers.
#[inline]
fn take_varint(rest: &mut &[u8]) -> Option<i64> {
    let (mut zigzag, mut shift) = (0, 0);
    while shift < u64::BITS {
        let byte = *rest.split_off_first()?;
        zigzag |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        }
        shift += 7;
    }
    None
}
