//! Frames, digests and chunk sizes.

use proptest::collection::vec;
use proptest::prelude::*;
use tallyfs_protocol::frame::{
    BadFrame, FrameKey, HEADER_BYTES, Header, Kind, MAX_PAYLOAD_BYTES, crc, verify, verify_all, voids,
};
use tallyfs_protocol::{
    ChunkDigest, ChunkIndex, ChunkSize, FileId, Handle, LeaseId, Offset, Sequence, Version, WriterId,
};

use crate::{flips, hex};

const WRITER: WriterId = WriterId(0x1122_3344_5566_7788);
const HANDLE: Handle = handle(7, 2, 1);
/// The length of each record's frame in `GOLDEN`.
const FRAME_BYTES: usize = HEADER_BYTES + 5;
const GOLDEN: &str = "
    0105004001000000 8877665544332211 0000000000000000 0000000000000000 0000000000000000
        4cbb719a c12812fc 68656c6c6f
    0205004001000000 8877665544332211 0100000000000000 0000000000000000 0000000400000000
        f98eed74 67b63648 616761696e
    0300000000000000 0000000000000000 0000000000000000 0000000000000000 0000000000000000
        00000000 1ec26f05";

const fn handle(file: u64, version: u32, index: u32) -> Handle {
    Handle { lease: LeaseId { file: FileId(file), version: Version(version) }, index: ChunkIndex(index) }
}

fn push(chunk: &mut Vec<u8>, header: Header, payload: &[u8]) {
    chunk.extend(header.placed(HANDLE, chunk.len() as u32).encode());
    chunk.extend(payload);
}

fn chunk_of(payloads: &[Vec<u8>]) -> Vec<u8> {
    let mut chunk = Vec::new();
    for (sequence, payload) in (0..).zip(payloads) {
        push(&mut chunk, Header::record(WRITER, Sequence(sequence), payload), payload);
    }
    chunk
}

fn check(chunk: &[u8]) -> (ChunkDigest, Result<(), BadFrame>) {
    let mut digest = ChunkDigest::default();
    let outcome = verify_all(chunk, HANDLE, &mut digest);
    (digest, outcome)
}

#[test]
fn the_checksum_is_crc_32c() {
    assert_eq!((crc(b"123456789"), crc(b"")), (0xe306_9283, 0));
}

#[test]
fn a_tag_carries_the_commit_mark_if_it_fits_and_is_good_for_one_place() {
    let key = FrameKey::derive(&tallyfs_protocol::Secret::draw(|| 0));
    let read = |tag, position| {
        let header = Header { tag, ..Header::PAD };
        (key.has_tagged(&header, HANDLE, position), key.uncommitted_before(&header, HANDLE, position))
    };
    for (count, said) in
        [(0, Some(0)), (65_534, Some(65_534)), (65_535, None), (65_536, None), (u32::MAX, None)]
    {
        let tag = key.tag_with_commit(HANDLE, 100, count);
        assert_eq!([read(tag, 100), read(tag, 101)], [(true, said), (false, None)]);
    }
    assert_eq!([read(key.tag(HANDLE, 0), 0), read(0, 0)], [(true, None), (false, None)]);
}

#[test]
fn a_chunk_is_laid_out_as_documented() {
    let mut chunk = chunk_of(&[b"hello".into()]);
    let kind = Kind::Resent { look_back_to: Offset(64 << 20) };
    push(&mut chunk, Header { kind, ..Header::record(WRITER, Sequence(1), b"again") }, b"again");
    push(&mut chunk, Header::PAD, b"");
    assert_eq!(chunk, hex(GOLDEN));

    let digest =
        ChunkDigest { length: 154, checksum: 0x70cd5c4c, records: 2, padded: true, ..ChunkDigest::default() };
    assert_eq!(check(&chunk), (digest, Ok(())));
    assert_eq!(digest.payload_bytes(), 10);
}

#[test]
fn every_flipped_bit_is_caught_in_its_own_frame() {
    for (at, flipped) in flips(&hex(GOLDEN)) {
        let (digest, outcome) = check(&flipped);
        assert_eq!(digest.length as usize, at / FRAME_BYTES * FRAME_BYTES);
        assert_eq!(
            outcome,
            Err(if at % FRAME_BYTES < HEADER_BYTES { BadFrame::Header } else { BadFrame::Payload })
        );
    }
}

#[test]
fn a_chunk_cut_anywhere_keeps_its_whole_frames() {
    let chunk = hex(GOLDEN);
    for length in 0..chunk.len() {
        let (digest, outcome) = check(&chunk[..length]);
        assert_eq!(digest.length as usize, length / FRAME_BYTES * FRAME_BYTES);
        assert_eq!(outcome, if length % FRAME_BYTES == 0 { Ok(()) } else { Err(BadFrame::Incomplete) });
    }
}

#[test]
fn a_frame_verifies_only_in_its_own_place() {
    let chunk = hex(GOLDEN);
    for (handle, position) in
        [(handle(8, 2, 1), 0), (handle(7, 3, 1), 0), (handle(7, 2, 2), 0), (HANDLE, FRAME_BYTES as u32)]
    {
        assert_eq!(verify(&chunk, handle, position), Err(BadFrame::Header));
    }
}

#[test]
fn voids_fill_any_room_exactly_and_hold_no_record() {
    let largest = HEADER_BYTES + (256 << 10);
    for length in [HEADER_BYTES, FRAME_BYTES, largest, largest + 1, largest + HEADER_BYTES, 3 * largest - 1] {
        let (digest, fault) = check(&voids(HANDLE, 0..length as u32));
        assert_eq!(
            (digest.length as usize, digest.records, digest.padded, fault),
            (length, 0, false, Ok(()))
        );
    }
}

#[test]
fn nothing_follows_a_pad() {
    let mut chunk = hex(GOLDEN);
    push(&mut chunk, Header::record(WRITER, Sequence(2), b"late"), b"late");
    assert_eq!(check(&chunk), (check(&hex(GOLDEN)).0, Err(BadFrame::Header)));
}

#[test]
fn a_payload_holds_one_byte_to_1088_kib() {
    assert_eq!(check(&chunk_of(&[vec![0], vec![0; MAX_PAYLOAD_BYTES]])).1, Ok(()));
}

#[test]
fn senseless_fields_are_refused_even_under_a_good_checksum() {
    let record = Header::record(WRITER, Sequence(0), b"x");
    for header in [
        Header { payload_bytes: 0, ..record },
        Header { payload_bytes: MAX_PAYLOAD_BYTES as u32 + 1, ..record },
        Header { sequence: Sequence(1 << 63), ..record },
        Header { payload_bytes: 1, ..Header::PAD },
        Header { sequence: Sequence(1), ..Header::PAD },
    ] {
        assert_eq!(Header::decode_at(&header.placed(HANDLE, 0).encode(), HANDLE, 0), Err(BadFrame::Header));
    }
    for (at, byte) in [(0, 0), (0, 4), (0, 0x81)] {
        let mut bytes = record.encode();
        bytes[at] = byte;
        assert_eq!(Header::decode(&bytes), Err(BadFrame::Header));
    }
    assert_eq!(check(&[0; 512]).1, Err(BadFrame::Header));
}

#[test]
fn the_fields_of_a_pack_have_one_lawful_value_in_other_frames() {
    let (codec_and_flags, size_and_count) = ([2, 3, 4, 6, 7].into_iter(), 30..64);
    for bit in codec_and_flags.chain(size_and_count) {
        for header in [Header::record(WRITER, Sequence(0), b"x"), Header::PAD] {
            let mut bytes = header.encode();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Header::decode(&bytes), Err(BadFrame::Header), "bit {bit}");
        }
    }
}

#[test]
fn an_offset_is_a_chunk_and_a_position() {
    let size = ChunkSize::try_from(1000).unwrap();
    let place = |offset| (size.index_of(Offset(offset)).0, size.position_of(Offset(offset)));
    assert_eq!([place(0), place(999), place(1000)], [(0, 0), (0, 999), (1, 0)]);
    assert_eq!(size.index_of(Offset(u64::MAX)), ChunkIndex(u32::MAX));

    let open = ChunkDigest { length: 100, ..ChunkDigest::default() };
    assert_eq!(size.end_of(ChunkIndex(2), &open), Offset(2100));
    assert_eq!(size.end_of(ChunkIndex(2), &ChunkDigest { padded: true, ..open }), Offset(3000));
}

#[test]
fn a_chunk_has_room_for_its_largest_record_and_a_pad() {
    assert!(ChunkSize::try_from(255).is_err() && ChunkSize::try_from((1 << 30) + 1).is_err());
    assert_eq!(ChunkSize::try_from(256).unwrap().max_record_bytes(), 256 - 2 * HEADER_BYTES);
    assert_eq!(ChunkSize::DEFAULT.max_record_bytes(), 1 << 20);
    let limit = |chunk_kib: u32| ChunkSize::try_from(chunk_kib << 10).unwrap().max_record_bytes() >> 10;
    assert_eq!([512, 1024, 2048, 4096].map(limit), [256, 256, 512, 1024]);
}

proptest! {
    #[test]
    fn garbage_is_never_a_frame(kind in 0..5_u8, length: u8, rest in vec(any::<u8>(), 0..400)) {
        // A plausible start, or nothing would get past the first check.
        let word = u64::from(kind) | u64::from(length) << 8 | u64::from(length) << 30;
        let mut bytes = [&word.to_le_bytes(), &rest[..]].concat();
        bytes.iter_mut().take(32).skip(24).for_each(|position| *position = 0);
        prop_assert_eq!(check(&bytes).0, ChunkDigest::default());
        if let Ok(header) = Header::decode(&bytes) {
            prop_assert_eq!(&header.encode()[..], &bytes[..HEADER_BYTES]);
        }
    }

    #[test]
    fn damage_leaves_only_the_frames_before_it(
        payloads in vec(vec(any::<u8>(), 1..200), 1..10),
        at: prop::sample::Index,
        burst in 1..=u32::MAX,
    ) {
        let good = chunk_of(&payloads);
        let (mut bad, at) = (good.clone(), at.index(good.len() - 3));
        bad[at..].iter_mut().zip(burst.to_le_bytes()).for_each(|(byte, flip)| *byte ^= flip);
        let (digest, outcome) = check(&bad);
        prop_assert!(outcome.is_err());
        prop_assert_eq!(&bad[..digest.length as usize], &good[..digest.length as usize]);
    }

    #[test]
    fn the_digest_tells_apart_chunks_of_one_length(first: [u8; 4], second: [u8; 4]) {
        prop_assume!(first != second);
        let digest = |payload: [u8; 4]| check(&chunk_of(&[payload.into(), b"same".into()])).0;
        prop_assert_ne!(digest(first).checksum, digest(second).checksum);
    }
}
