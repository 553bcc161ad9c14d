//! Packs, and the header's fields that came with them.

use std::io::Write;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use tallyfs_protocol::frame::{BadFrame, Codec, Header, Kind, MAX_PACK_RECORDS, PACK_SEQUENCE_LIMIT, Pack};
use tallyfs_protocol::level::Level;
use tallyfs_protocol::pack::{
    BadPack, Compression, NewRecord, PackBuilder, Times, may_compress, payload_of, split_payload, unpack,
};
use tallyfs_protocol::{ChunkDigest, ChunkSize, Offset, Sequence, WriterId};

use crate::hex;

/// "hello" alone, and "again" with the key "k" and the header "h: v".
const RECORDS: &str = "16 00 00 00 01 0a 68656c6c6f 00   20 00 00 02 02 6b 0a 616761696e 02 02 68 02 76";
const TWO: Pack = Pack { codec: Codec::None, records: 2, appended_bytes: 13, is_kafka: false };

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

fn pack_of<'a>(values: impl IntoIterator<Item = &'a [u8]>) -> (Pack, Bytes) {
    let mut builder = PackBuilder::default();
    values.into_iter().for_each(|value| builder.push(&NewRecord::of(value)));
    builder.finish(Compression::Zstd)
}

/// The bytes in each form that a Kafka producer may give them.
fn in_every_codec(bytes: &[u8]) -> Vec<(Codec, Vec<u8>)> {
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(bytes).unwrap();
    let mut lz4 = lz4_flex::frame::FrameEncoder::new(Vec::new());
    lz4.write_all(bytes).unwrap();
    let snappy = |block| snap::raw::Encoder::new().compress_vec(block).unwrap();
    let mut xerial = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01".to_vec();
    for block in bytes.chunks(bytes.len() / 2).map(snappy) {
        xerial.extend((block.len() as u32).to_be_bytes());
        xerial.extend(block);
    }
    vec![
        (Codec::Gzip, gzip.finish().unwrap()),
        (Codec::Snappy, snappy(bytes)),
        (Codec::Snappy, xerial),
        (Codec::Lz4, lz4.finish().unwrap()),
        (Codec::Zstd, zstd::bulk::compress(bytes, 1).unwrap()),
        (Codec::Zstd, zstd::encode_all(bytes, 1).unwrap()),
    ]
}

#[test]
fn the_layout_is_as_documented() {
    let mut builder = PackBuilder::default();
    builder.push(&NewRecord::of(b"hello"));
    builder.push(&NewRecord { key: Some(b"k"), headers: &[("h".into(), "v".into())], value: b"again" });
    let (pack, payload) = builder.finish(Compression::Zstd);
    assert_eq!((pack, &payload[..]), (TWO, &hex(&format!("01 {RECORDS}"))[..]));

    let header = Header::of(WriterId(0x1122_3344_5566_7788), Sequence(5), Some(pack), &payload);
    let header = header.stamped(1_800_000_000_000_000, ChunkSize::DEFAULT, Level::NEWEST);
    let words = "211e004003001000 8877665544332211 0500000000000000 0000000000000000 0080982817650600";
    assert_eq!(header.encode()[..40], hex(words));
}

#[test]
fn a_digest_counts_records_and_their_appended_bytes() {
    let (pack, payload) = pack_of([&[7; 100][..]; 50]);
    let mut digest = ChunkDigest::default();
    digest.add(&Header::record(WriterId(1), Sequence(0), b"abc"));
    assert_eq!((digest.retained_bytes(), *digest.saved_bytes), (3, 0));
    digest.add(&Header::of(WriterId(1), Sequence(1), Some(pack), &payload));
    digest.add(&Header::PAD);
    assert_eq!((digest.records, digest.payload_bytes()), (51, 5003));
    assert_eq!(digest.retained_bytes(), 3 * 48 + 3 + payload.len() as u64);
}

#[test]
fn a_pack_has_a_byte_for_each_record() {
    let payload = payload_of(100, None, b"tiny");
    assert_eq!((payload.len(), split_payload(&payload)), (100, Some((None, &b"tiny"[..]))));
    for (records, is_lawful) in [(100, true), (101, false)] {
        let header = Header::of(WriterId(1), Sequence(0), Some(Pack { records, ..TWO }), &payload);
        assert_eq!(Header::decode(&header.encode()), is_lawful.then_some(header).ok_or(BadFrame::Header));
    }
}

#[test]
fn only_what_shrinks_by_a_tenth_is_compressed() {
    let noise = noise(1 << 20);
    assert!(noise.chunks(1024).filter(|part| may_compress(part)).count() < 5);
    assert_eq!(pack_of([&noise[..400]]).0.codec, Codec::None);
    assert_eq!(pack_of(noise[..64_000].chunks(100)).0.codec, Codec::None);
    assert_eq!(pack_of([&b"GET /index.html 200"[..]; 100]).0.codec, Codec::Zstd);
}

/// Gateways of two releases may both send one numbered batch, and must make the same bytes of it (S23).
#[test]
fn a_new_zstd_makes_the_same_packs() {
    let lines = Vec::from_iter((0..8000).map(|nth| format!("GET /products/{} 200", nth * nth % 977)));
    let (_, payload) = pack_of(lines.iter().map(String::as_bytes));
    assert_eq!(tallyfs_protocol::frame::crc(&payload), 1_572_762_266);
}

#[test]
fn every_codec_of_kafka_is_read_with_its_producers_times() {
    for (codec, bytes) in in_every_codec(&hex("0e 00 06 00 01 02 78 00   12 00 01 02 00 01 02 02 68 01")) {
        let payload = payload_of(2, Some(Times { base_ms: 1000, max_ms: 1003 }), &bytes);
        let unpacked = unpack(Pack { codec, appended_bytes: 2, ..TWO }, payload).unwrap();
        let found =
            unpacked.records().map(|it| (it.time_ms, it.key, it.value, Vec::from_iter(it.headers.iter())));
        let expected = [
            (Some(1003), None, Some(&b"x"[..]), vec![]),
            (Some(999), Some(&b""[..]), None, vec![("h", None)]),
        ];
        assert_eq!(Vec::from_iter(found), expected, "{codec:?}");
    }
}

#[test]
fn a_pack_that_lies_is_refused() {
    let refusal = |pack, bytes: &[u8]| unpack(pack, payload_of(2, None, bytes)).unwrap_err();
    let good = hex(RECORDS);
    assert_eq!(refusal(Pack { records: 1, ..TWO }, &good), BadPack::Count);
    assert_eq!(refusal(Pack { records: 3, ..TWO }, &good), BadPack::Count);
    assert_eq!(refusal(Pack { appended_bytes: 14, ..TWO }, &good), BadPack::Size);
    assert_eq!(refusal(TWO, &[&good[..12], &good[..12]].concat()), BadPack::Malformed);
    for length in 0..good.len() {
        refusal(TWO, &good[..length]);
    }
    for (codec, bomb) in in_every_codec(&vec![0; 1 << 20]) {
        assert_eq!(refusal(Pack { codec, ..TWO }, &bomb), BadPack::TooLarge, "{codec:?}");
        assert_eq!(refusal(Pack { codec, ..TWO }, &good), BadPack::Compression, "{codec:?}");
    }
}

proptest! {
    #[test]
    fn records_come_back_as_they_were_packed(
        records in vec((option::of(vec(0..3u8, 0..80)), vec(("[a-cé]{1,3}", vec(0..3u8, 0..70)), 0..3), vec(0..3u8, 0..200)), 1..80),
    ) {
        let (mut builder, mut bytes_max) = (PackBuilder::default(), 1);
        for (key, headers, value) in &records {
            let headers = Vec::from_iter(headers.iter().map(|(name, value)| (name.clone(), value.clone().into())));
            let record = NewRecord { key: key.as_deref(), headers: &headers, value };
            builder.push(&record);
            bytes_max += record.packed_bytes_max();
        }
        prop_assert!(builder.bytes() <= bytes_max);
        let (pack, payload) = builder.finish(Compression::Zstd);
        let unpacked = unpack(pack, payload).unwrap();
        let found = unpacked.records().map(|it| {
            let headers = it.headers.iter().map(|(name, value)| (name.to_owned(), value.unwrap().to_vec()));
            (it.key.map(Vec::from), Vec::from_iter(headers), it.value.unwrap().to_vec())
        });
        prop_assert_eq!(Vec::from_iter(found), records);
    }

    #[test]
    fn a_header_keeps_every_field_of_a_pack(
        records in 1..=MAX_PACK_RECORDS, appended_bytes in 0..1u32 << 24, sequence in 0..PACK_SEQUENCE_LIMIT,
        codec in 0..5u8, is_kafka: bool, stamp_us: u64,
    ) {
        let pack = Pack { codec: Codec::from_number(codec).unwrap(), records, appended_bytes, is_kafka };
        let header = Header::of(WriterId(1), Sequence(sequence), Some(pack), b"x");
        let header = Header { payload_bytes: records, ..header }.stamped(stamp_us, ChunkSize::DEFAULT, Level::NEWEST);
        prop_assert_eq!(header.stamp_us, stamp_us);
        prop_assert_eq!(Header::decode(&header.encode()), Ok(header));
    }

    #[test]
    fn stamping_a_resend_keeps_its_bound_in_its_chunk_and_never_raises_it(
        chunk_bytes in prop_oneof![Just(64u32 << 20), 256..1u32 << 30], index in prop_oneof![0..1u64 << 26, 0..u64::from(u32::MAX)], position in prop_oneof![Just(0), any::<u32>()],
    ) {
        let size = ChunkSize::try_from(chunk_bytes).unwrap();
        let exact = Offset(index * u64::from(chunk_bytes) + u64::from(position % chunk_bytes));
        let resend = Header { kind: Kind::Resent { look_back_to: exact }, ..Header::record(WriterId(1), Sequence(0), b"x") };
        for level in [Level(3), Level::NEWEST] {
            let stored = Header::decode(&resend.stamped(1_800_000_000_999_999, size, level).encode()).unwrap();
            let Kind::Resent { look_back_to } = stored.with_bound_in(size).kind else { panic!("it is no longer a resend") };
            prop_assert!(look_back_to <= exact && size.index_of(look_back_to) == size.index_of(exact));
            prop_assert!(stored.bound_chunk.is_none() || level == Level::NEWEST);
            let may_lack_stamp = level == Level(3) && !(chunk_bytes.is_power_of_two() && index < 1 << 26);
            prop_assert!(stored.stamp_us == 1_800_000_000_000_000 || stored == resend && may_lack_stamp);
        }
    }
}
