//! Checking a producer's record batch, and turning it into a pack without decoding its records into anything else.

use bytes::{Buf, Bytes};
use client::StoredFrame;
use kafka_protocol::ResponseError;
use protocol::frame::{Codec, MAX_PACK_RECORDS, Pack, crc};
use protocol::pack::{self, BadPack, MAX_UNPACKED_BYTES, PackedRecord, Times};
use protocol::{ChunkSize, Fingerprint, LogIndex, WriterId};

use super::{Failure, no_transactions};

/// A batch's header, up to its records.
const HEADER_BYTES: usize = 61;
const MAGIC_POSITION: usize = 16;
const CODEC_POSITION: usize = 22;
const CODEC_MASK: i16 = 0x07;
const TRANSACTIONAL: i16 = 0x10;
const CONTROL: i16 = 0x20;

/// A batch that every reader will be able to decode.
#[derive(Clone, Debug)]
pub struct Batch {
    /// `None` unless its producer is idempotent.
    pub producer: Option<(ProducerId, Claim)>,
    pub pack: Pack,
    pub payload: Bytes,
    pub payload_checksum: u32,
    /// What it is recognised by. That is its payload's, unless it has been found to be a stored batch with other times.
    pub checksum: u32,
    pub latest_time_ms: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProducerId(pub u64);

impl ProducerId {
    /// K1: a producer numbers its batches from zero in each topic, and one file may be several topics in turn. A range from
    /// before level 3 has no log index, and keeps the plain id.
    pub fn as_writer_in(self, LogIndex(range): LogIndex) -> WriterId {
        let hash = Fingerprint::of([self.0, range].map(u64::to_le_bytes).as_flattened());
        WriterId(if range == 0 { self.0 } else { hash.as_bytes().get_u64_le() })
    }
}

/// Where a producer says that a batch comes among its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// It is below 2^15.
    pub epoch: u16,
    /// That of the batch's first record. It begins at zero in each epoch, and wraps at 2^31.
    pub sequence: u32,
}

impl Batch {
    /// The most that [`parse`](Self::parse) would decompress.
    pub(super) fn unpacked_bytes_max(bytes: &[u8]) -> usize {
        let is_compressed = bytes.get(CODEC_POSITION).is_some_and(|it| i16::from(*it) & CODEC_MASK != 0);
        if is_compressed { MAX_UNPACKED_BYTES } else { 0 }
    }

    /// Takes the records of one partition of a Produce request, which must be exactly one batch.
    pub fn parse(bytes: &[u8], chunk_size: ChunkSize) -> Result<Self, Failure> {
        let mut rest = verified_part(bytes)?;
        let attributes = rest.get_i16();
        let last_offset_delta = rest.get_i32();
        let times = Times { base_ms: rest.get_i64(), max_ms: rest.get_i64() };
        let producer = producer_of(rest.get_i64(), rest.get_i16(), rest.get_i32())?;
        let count = rest.get_i32();
        let codec = codec_of(attributes)?;
        if count < 1 || last_offset_delta != count - 1 {
            return Err(invalid("the batch's count of records doesn't match its range of offsets"));
        }
        let records = count.unsigned_abs();
        if records > MAX_PACK_RECORDS {
            return Err(too_large(format!("a batch may have at most {MAX_PACK_RECORDS} records")));
        }
        let limit = chunk_size.max_payload_bytes();
        if (1 + size_of::<Times>() + rest.len()).max(records as usize) > limit {
            return Err(too_large(format!("a batch of {} bytes is over the limit of {limit}", bytes.len())));
        }

        let contents = pack::examine(codec, Some(times), rest).map_err(failure_for)?;
        let pack = Pack { codec, records, appended_bytes: contents.appended_bytes as u32, is_kafka: true };
        if contents.records != records {
            return Err(invalid("the batch doesn't hold the number of records that its header gives"));
        }
        if contents.unpacked_bytes > pack.unpacked_bytes_max() {
            return Err(invalid("the batch's records are mostly padding or empty headers"));
        }
        // Some producers leave the latest time out, and Kafka works it out too.
        let times = Times { max_ms: contents.latest_time_ms.unwrap_or(times.max_ms), ..times };
        let payload = pack::payload_of(records, Some(times), rest);
        let checksum = crc(&payload);
        Ok(Self {
            producer,
            pack,
            payload,
            payload_checksum: checksum,
            checksum,
            latest_time_ms: times.max_ms,
        })
    }

    /// Whether a stored frame has the same keys, values and headers, whatever its times and compression.
    pub(super) fn has_records_of(&self, frame: StoredFrame) -> bool {
        let theirs = frame.pack.and_then(|pack| pack::unpack(pack, frame.payload).ok());
        let both = pack::unpack(self.pack, self.payload.clone()).ok().zip(theirs);
        both.is_some_and(|(ours, theirs)| {
            let untimed = |record| PackedRecord { time_ms: None, ..record };
            ours.records().map(untimed).eq(theirs.records().map(untimed))
        })
    }
}

/// All that the batch's checksum covers, which is everything from its attributes on.
fn verified_part(bytes: &[u8]) -> Result<&[u8], Failure> {
    let corrupt = |message| Failure::new(ResponseError::CorruptMessage, message);
    match bytes.get(MAGIC_POSITION) {
        None if bytes.is_empty() => {
            return Err(invalid("a partition's records must be one batch, and there is none"));
        }
        Some(0 | 1) => return Err(invalid("only the record format of Kafka 0.11 and later is taken")),
        Some(2) if bytes.len() >= HEADER_BYTES => {}
        _ => return Err(corrupt("the batch's header is cut short, or isn't of any known format")),
    }
    let mut rest = bytes;
    let _base_offset = rest.get_i64();
    let length = rest.get_u32() as usize;
    if length > rest.len() {
        return Err(corrupt("the batch is shorter than its header says"));
    }
    if length < rest.len() {
        return Err(invalid("a partition's records must be one batch, and there are more bytes after it"));
    }
    let _leader_epoch = rest.get_i32();
    let _magic = rest.get_u8();
    if rest.get_u32() != crc(rest) {
        return Err(corrupt("the batch doesn't match its checksum"));
    }
    Ok(rest)
}

fn producer_of(id: i64, epoch: i16, sequence: i32) -> Result<Option<(ProducerId, Claim)>, Failure> {
    let Ok(id) = u64::try_from(id) else { return Ok(None) };
    match (epoch.try_into(), sequence.try_into()) {
        (Ok(epoch), Ok(sequence)) => Ok(Some((ProducerId(id), Claim { epoch, sequence }))),
        _ => Err(invalid("a batch that has a producer id needs an epoch and a sequence number too")),
    }
}

fn codec_of(attributes: i16) -> Result<Codec, Failure> {
    if attributes & CONTROL != 0 {
        return Err(invalid("clients may not write control batches"));
    }
    if attributes & TRANSACTIONAL != 0 {
        return Err(no_transactions());
    }
    Codec::from_number((attributes & CODEC_MASK) as u8).ok_or_else(|| {
        Failure::new(ResponseError::UnsupportedCompressionType, "the codecs are gzip, snappy, lz4 and zstd")
    })
}

fn failure_for(error: BadPack) -> Failure {
    match error {
        // Java's client splits a batch on this error alone.
        BadPack::TooLarge => {
            too_large(format!("the batch is over {} MiB uncompressed", MAX_UNPACKED_BYTES >> 20))
        }
        BadPack::Compression => invalid("the batch can't be decompressed"),
        _ => invalid("the batch's records are malformed, or their offsets aren't consecutive"),
    }
}

fn invalid(message: &str) -> Failure {
    Failure::new(ResponseError::InvalidRecord, message)
}

fn too_large(message: String) -> Failure {
    Failure::new(ResponseError::MessageTooLarge, message)
}

#[test]
fn the_writer_id_of_a_producer_is_part_of_the_stored_format() {
    assert_eq!(
        [0, 5].map(|range| ProducerId(7).as_writer_in(LogIndex(range)).0),
        [7, 15_852_480_888_710_903_224]
    );
}
