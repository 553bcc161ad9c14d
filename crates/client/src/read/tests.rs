use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use proptest::prelude::*;
use protocol::frame::Header;
use protocol::{ChunkIndex, ClusterId, FileId, Handle, LeaseId, Offset, Sequence, Version, WriterId};

use super::Cursor;
use super::cursor::Origin;
use super::decode::FrameDecoder;
use super::frame::Frame;
use super::offset_set::OffsetSet;
use super::position::{LeasePosition, Place, Position};

const CLUSTER: ClusterId = ClusterId(0xc1);
const HANDLE: Handle =
    Handle { lease: LeaseId { file: FileId(1), version: Version(1) }, index: ChunkIndex(0) };

fn chunk_of(lengths: &[usize]) -> (Vec<u8>, Vec<Frame>) {
    let (mut bytes, mut frames) = (Vec::new(), Vec::new());
    for (sequence, length) in (0..).zip(lengths) {
        let payload = Bytes::from(vec![sequence as u8; *length]);
        let header =
            Header::record(WriterId(1), Sequence(sequence), &payload).placed(HANDLE, bytes.len() as u32);
        frames.push(Frame::new(Offset(bytes.len() as u64), header, payload.clone()));
        bytes.extend(header.encode().into_iter().chain(payload));
    }
    (bytes, frames)
}

fn decode_in_pieces(bytes: &[u8], piece_bytes: usize) -> (Vec<Frame>, bool) {
    let (mut decoder, mut frames) = (FrameDecoder::new(HANDLE, Offset(0), 0), Vec::new());
    let all_good = bytes
        .chunks(piece_bytes)
        .all(|piece| decoder.decode(&Bytes::copy_from_slice(piece), &mut frames).is_ok());
    (frames, all_good && !decoder.is_mid_frame())
}

#[test]
fn a_record_within_one_read_is_not_copied() {
    let (bytes, mut frames) = (Bytes::from(chunk_of(&[10, 20]).0), Vec::new());
    FrameDecoder::new(HANDLE, Offset(0), 0).decode(&bytes, &mut frames).unwrap();
    assert!(bytes.as_ptr_range().contains(&frames[1].payload.as_ptr()));
}

#[test]
fn a_cursor_survives_being_text_but_not_being_edited() {
    for (is_boundary, index_in_pack) in [(true, 0), (true, 7), (false, 0)] {
        let cursor = Cursor::new(
            CLUSTER,
            FileId(7),
            Position::new(Place { offset: Offset(4096), is_boundary, index_in_pack }),
        );
        let text = cursor.to_string();
        assert_eq!(format!("{text}\n").parse(), Ok(cursor));
        for bad in [&text.replace("4096", "4097"), &text[..text.len() - 1], "", "4096"] {
            assert!(bad.parse::<Cursor>().is_err());
        }
    }
}

#[test]
fn a_cursor_with_no_version_is_its_file_offset_cluster_origin_and_checksum() {
    let position = Position::new(Place::boundary(Offset(4096)));
    let cursor =
        Cursor { origin: Some(Origin::at(Offset(255))), ..Cursor::new(CLUSTER, FileId(7), position) };
    let checksum =
        protocol::frame::crc([7, 4096, 1, 0, 0xc1, 0, 255, 255].map(u64::to_le_bytes).as_flattened());
    assert_eq!(cursor.to_string(), format!("7-4096-wc1.0-ff-ff-{checksum:08x}"));
}

/// A cursor with a position in each of these leases, given as a version and what is left of its range.
fn wide_cursor(leases: impl IntoIterator<Item = (u32, Range<u64>)>) -> Cursor {
    let position = |(version, left): (u32, Range<u64>)| LeasePosition {
        version: Version(version),
        next: Place {
            offset: Offset(left.start),
            is_boundary: version % 2 == 0,
            index_in_pack: u32::from(version == 2),
        },
        end: Offset(left.end),
    };
    let narrow = Cursor::new(CLUSTER, FileId(7), Position::before(Offset(1000)));
    let leases = leases.into_iter().map(position).collect();
    Cursor { origin: Some(Origin::at(Offset(5))), version: Some(Version(99)), leases, ..narrow }
}

#[test]
fn a_wide_cursor_survives_being_text_but_not_being_edited() {
    for cursor in [wide_cursor([]), wide_cursor([(1, 10..20), (2, 25..30)])] {
        let text = cursor.to_string();
        assert_eq!(text.parse(), Ok(cursor));
        for at in 0..text.len() {
            assert!(format!("{}{}", &text[..at], &text[at + 1..]).parse::<Cursor>().is_err());
        }
    }
    for bad in ["7-1-w-0", "7-1-w.-0", "7-1-w1.2-0", "7-1-w\u{e9}-0", "7-1-wfffffffff-0"] {
        assert!(bad.parse::<Cursor>().is_err());
    }
}

#[test]
fn a_forged_cursor_with_a_good_checksum_is_refused_if_no_reader_could_have_its_positions() {
    for forged in [
        wide_cursor([(1, 10..20), (2, 15..30)]),
        wide_cursor([(1, 10..20), (1, 20..30)]),
        wide_cursor([(1, 20..20)]),
        wide_cursor([(1, 10..1001)]),
        wide_cursor([(100, 10..20)]),
        wide_cursor((1..=65).map(|n| (n, u64::from(n)..u64::from(n) + 1))),
    ] {
        assert!(forged.to_string().parse::<Cursor>().is_err(), "{forged:?}");
    }
}

proptest! {
    #[test]
    fn a_set_of_offsets_holds_what_was_inserted_and_not_removed(
        changes in prop::collection::vec((any::<bool>(), 0..40u64, 0..40u64), 0..12),
    ) {
        let (mut set, mut expected) = (OffsetSet::default(), BTreeSet::new());
        for (inserts, start, end) in changes {
            if inserts {
                set.insert(Offset(start)..Offset(end));
                expected.extend(start..end);
            } else {
                set.remove(Offset(start)..Offset(end));
                expected.retain(|offset| !(start..end).contains(offset));
            }
        }
        prop_assert!(set.ranges().is_sorted_by(|lower, higher| lower.end < higher.start));
        for offset in 0..42 {
            prop_assert_eq!(set.contains(Offset(offset)), expected.contains(&offset));
            let end_below = expected.range(..offset).next_back().map_or(0, |last| last + 1);
            prop_assert_eq!(set.end_below(Offset(offset)), Offset(end_below));
        }
    }

    #[test]
    fn frames_are_the_same_however_the_bytes_arrive(
        lengths in prop::collection::vec(1..200usize, 1..20),
        piece_bytes in 1..500usize,
    ) {
        let (bytes, frames) = chunk_of(&lengths);
        prop_assert_eq!(decode_in_pieces(&bytes, piece_bytes), (frames, true));
    }

    #[test]
    fn a_flipped_bit_stops_decoding_at_its_frame(
        lengths in prop::collection::vec(1..200usize, 1..20),
        piece_bytes in 1..500usize,
        bit in any::<prop::sample::Index>(),
    ) {
        let (mut bytes, mut frames) = chunk_of(&lengths);
        let bit = bit.index(bytes.len() * 8);
        bytes[bit / 8] ^= 1 << (bit % 8);
        frames.retain(|frame| frame.offset.0 as usize + frame.header.frame_bytes() <= bit / 8);
        prop_assert_eq!(decode_in_pieces(&bytes, piece_bytes), (frames, false));
    }
}
