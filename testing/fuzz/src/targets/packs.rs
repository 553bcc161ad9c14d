//! The decoder of packs, whose bytes any writer may choose.

use std::io::Write;

use bytes::{BufMut, Bytes};
use protocol::frame::{Codec, MAX_PACK_RECORDS, Pack};
use protocol::pack::{self, Compression, NewRecord, PackBuilder, Times};
use serde::Deserialize;

use crate::damage::{self, Edit};
use crate::draw::Input;

#[derive(Deserialize)]
struct Subject {
    first: Record,
    others: Vec<Record>,
    base_ms: Option<u64>,
    form: Form,
    edits_before_compressing: Vec<Edit>,
    edits_after_compressing: Vec<Edit>,
    claimed_records_and_bytes: Option<(u32, u32)>,
}

#[derive(Debug, Deserialize, PartialEq)]
struct Record {
    key: Option<Bytes>,
    headers: Vec<(String, Bytes)>,
    value: Bytes,
}

#[derive(Deserialize)]
enum Form {
    Plain,
    Gzip,
    Snappy,
    XerialSnappy,
    Lz4,
    Zstd,
    ZstdWithoutSize,
}

pub fn run(input: &[u8]) {
    let subject: Subject = Input::new(input).any();
    let mut written = Vec::from_iter([subject.first].into_iter().chain(subject.others));
    let mut builder = PackBuilder::default();
    for Record { key, headers, value } in &mut written {
        headers.retain(|(name, _)| !name.is_empty());
        builder.push(&NewRecord { key: key.as_deref(), headers, value });
    }
    let (honest, payload) = builder.finish(Compression::None);
    let mut encoded = pack::split_payload(&payload).unwrap().1.to_vec();
    damage::edit(&mut encoded, &subject.edits_before_compressing);
    let (codec, compressed) = compress(subject.form, encoded);
    let times = subject.base_ms.map(u64::cast_signed).map(|base_ms| Times { base_ms, max_ms: base_ms });
    let mut payload = pack::payload_of(honest.records, times, &compressed).to_vec();
    damage::edit(&mut payload, &subject.edits_after_compressing);
    let lie = subject
        .claimed_records_and_bytes
        .map(|(records, bytes)| (records % MAX_PACK_RECORDS + 1, bytes % (1 << 24)));
    let (records, appended_bytes) = lie.unwrap_or((honest.records, honest.appended_bytes));
    let claim = Pack { codec, records, appended_bytes, is_kafka: false };

    let encoded = pack::split_payload(&payload).map_or(&[][..], |(_, encoded)| encoded);
    let produced = produce(&kafka_batch(claim, encoded));
    // The input itself stands in for a batch's header.
    produce(input);
    let read = read(claim, payload.into());
    if lie.is_none()
        && subject.edits_before_compressing.is_empty()
        && subject.edits_after_compressing.is_empty()
    {
        assert_eq!(produced, read);
        assert_eq!(read, Some(written));
    }
}

/// The part of a Kafka producer's batch that its checksum covers.
fn kafka_batch(claim: Pack, encoded: &[u8]) -> Vec<u8> {
    let mut covered = Vec::new();
    covered.put_u16(claim.codec as u16);
    covered.put_u32(claim.records - 1);
    // Two times, and the producer's id, epoch and sequence number.
    covered.put_bytes(0, 30);
    covered.put_u32(claim.records);
    covered.extend(encoded);
    covered
}

/// The records that the Kafka port would store, unless it refuses the batch. Readers must be able to decode whatever it takes.
fn produce(covered: &[u8]) -> Option<Vec<Record>> {
    let mut batch = vec![0; 8];
    batch.put_u32(9 + covered.len() as u32);
    batch.extend([0, 0, 0, 0, 2]);
    batch.put_u32(protocol::frame::crc(covered));
    batch.extend(covered);
    let batch = kafka::Batch::parse(&batch, protocol::ChunkSize::DEFAULT).ok()?;
    Some(read(batch.pack, batch.payload).expect("the port has checked the batch"))
}

/// The records, unless the pack is refused. They must be just what the header claims.
fn read(claim: Pack, payload: Bytes) -> Option<Vec<Record>> {
    let unpacked = pack::unpack(claim, payload).ok()?;
    assert!(claim.codec == Codec::None || unpacked.bytes().len() <= claim.unpacked_bytes_max());
    let own = |field: Option<&[u8]>| field.map(Bytes::copy_from_slice);
    let records =
        Vec::from_iter(unpacked.records().map(|it| {
            Record {
                key: own(it.key),
                headers: it
                    .headers
                    .iter()
                    .map(|(name, value)| (name.to_owned(), own(value).unwrap_or_default()))
                    .collect(),
                value: own(it.value).unwrap_or_default(),
            }
        }));
    let size = |it: &Record| {
        NewRecord { key: it.key.as_deref(), headers: &it.headers, value: &it.value }.appended_bytes()
    };
    assert_eq!(records.len(), claim.records as usize);
    // A name that isn't UTF-8 is given with another length than it is stored with.
    let names = unpacked.records().flat_map(|it| it.headers.iter_bytes()).map(|(name, _)| name);
    let replaced = Vec::from_iter(names.filter(|name| str::from_utf8(name).is_err()));
    let given = replaced.len() * char::REPLACEMENT_CHARACTER.len_utf8();
    let stored: usize = replaced.iter().map(|name| name.len()).sum();
    assert_eq!(records.iter().map(size).sum::<usize>() - given + stored, claim.appended_bytes as usize);
    Some(records)
}

fn compress(form: Form, bytes: Vec<u8>) -> (Codec, Vec<u8>) {
    let snappy = || snap::raw::Encoder::new().compress_vec(&bytes).unwrap();
    match form {
        Form::Plain => (Codec::None, bytes),
        Form::Gzip => {
            let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            gzip.write_all(&bytes).unwrap();
            (Codec::Gzip, gzip.finish().unwrap())
        }
        Form::Snappy => (Codec::Snappy, snappy()),
        Form::XerialSnappy => {
            let block = snappy();
            let length = (block.len() as u32).to_be_bytes();
            (Codec::Snappy, [&b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01"[..], &length, &block].concat())
        }
        Form::Lz4 => {
            let mut lz4 = lz4_flex::frame::FrameEncoder::new(Vec::new());
            lz4.write_all(&bytes).unwrap();
            (Codec::Lz4, lz4.finish().unwrap())
        }
        Form::Zstd => (Codec::Zstd, zstd::bulk::compress(&bytes, 1).unwrap()),
        Form::ZstdWithoutSize => (Codec::Zstd, zstd::encode_all(&bytes[..], 1).unwrap()),
    }
}
