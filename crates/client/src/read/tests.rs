use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use proptest::prelude::*;
use protocol::frame::{Header, Kind};
use protocol::{
    ChunkIndex, ChunkSize, ClusterId, FileId, Handle, LeaseId, Offset, Sequence, Version, WriterId, WriterRun,
};

use super::Cursor;
use super::cursor::Origin;
use super::decode::FrameDecoder;
use super::dedup::filter::{Classification, DuplicateFilter};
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
fn one_look_back_serves_more_writers_than_a_reader_usually_remembers() {
    let mut filter = DuplicateFilter::new(Offset(10), 2).with_writers_limit_max(32);
    let Classification::LookBack(range) = filter.classify(Offset(10), &header(0, 0, Some(0))) else {
        panic!("its first copy may be before the reader's start");
    };
    let mut found = filter.begin_look_back(range, WriterId(0));
    (0..10).for_each(|writer| found.observe(Offset(writer), &header(writer, 0, None)));
    filter.handle_look_back(found);
    for writer in 0..10 {
        assert_eq!(
            filter.classify(Offset(10 + writer), &header(writer, 0, Some(0))),
            Classification::Duplicate
        );
    }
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

#[test]
fn a_cursor_stays_short_however_many_writers_it_has_seen() {
    let mut cursor = Cursor {
        origin: Some(Origin::at(Offset(0))),
        ..Cursor::new(CLUSTER, FileId(7), Position::before(Offset(0)))
    };
    for writer in 0..100_000 {
        cursor.provisional_deliveries.handle_delivery(
            WriterRun::all(Offset(writer), &header(!writer, 1 << 62, None)),
            true,
            ChunkSize::DEFAULT,
        );
    }
    assert!(cursor.to_string().len() < 70_000);
}

fn header(writer: u64, sequence: u64, look_back_to: Option<u64>) -> Header {
    let kind = look_back_to.map_or(Kind::Record, |offset| Kind::Resent { look_back_to: Offset(offset) });
    Header { kind, ..Header::record(WriterId(writer), Sequence(sequence), b"x") }
}

/// The offsets that a reader delivers from `start` on, in a file with a frame at each offset. Its look-backs see
/// only what is `trusted`. Also gives how many frames they scanned.
fn deliver(
    file: &[Header],
    start: usize,
    limit: usize,
    trusted: impl Fn(usize) -> bool,
) -> (Vec<usize>, usize) {
    deliver_with(DuplicateFilter::new(Offset(start as u64), limit), file, start, limit, trusted)
}

fn deliver_with(
    mut filter: DuplicateFilter,
    file: &[Header],
    start: usize,
    limit: usize,
    trusted: impl Fn(usize) -> bool,
) -> (Vec<usize>, usize) {
    let (mut delivered, mut scanned) = (Vec::new(), 0);
    for (place, header) in file.iter().enumerate().skip(start) {
        let offset = Offset(place as u64);
        let mut classification = filter.classify(offset, header);
        if let Classification::LookBack(range) = classification {
            let mut found = filter.begin_look_back(range.clone(), header.writer);
            for earlier in (range.start.0 as usize..range.end.0 as usize).filter(|earlier| trusted(*earlier))
            {
                found.observe(Offset(earlier as u64), &file[earlier]);
                scanned += 1;
            }
            filter.handle_look_back(found);
            classification = filter.classify(offset, header);
        }
        assert!(!matches!(classification, Classification::LookBack(_)), "one look-back classifies a record");
        assert!(filter.remembered_writers() <= 2 * limit + 2);
        delivered.extend((classification == Classification::First).then_some(place));
    }
    (delivered, scanned)
}

#[test]
fn one_look_back_serves_every_writer() {
    let originals = (0..50).map(|writer| header(writer, 0, None));
    let file: Vec<_> = originals.chain((0..50).map(|writer| header(writer, 0, Some(0)))).collect();
    assert_eq!(deliver(&file, 50, 1000, |_| true), (vec![], 50));
}

#[test]
fn a_reader_whose_table_is_full_looks_back_once_a_writer_and_not_once_a_record() {
    let others = (1..=50).map(|writer| header(writer, 0, None));
    let file: Vec<_> = others.chain((0..20).map(|sequence| header(0, sequence, Some(0)))).collect();
    assert_eq!(deliver(&file, 50, 4, |_| true), ((50..70).collect(), 50));
}

#[test]
fn more_writers_than_a_reader_can_remember_do_not_cost_a_look_back_each_if_it_allows_repeats() {
    let large = |header| Header { payload_bytes: 256 << 10, ..header };
    let [originals, resent] = [(0..1000, None), (1000..2000, Some(0))]
        .map(|(writers, bound)| writers.map(move |writer| large(header(writer, 0, bound))));
    let file: Vec<_> = originals.chain(resent).collect();
    let filter = DuplicateFilter::new(Offset(0), 4).with_repeats_allowed(true);
    let (delivered, scanned) = deliver_with(filter, &file, 0, 4, |_| true);
    assert_eq!(delivered.len(), file.len());
    assert!(scanned < 3 * file.len(), "{scanned} frames were scanned");
}

#[test]
fn a_later_record_is_no_proof_that_an_untrusted_copy_will_stay() {
    let file = [None, Some(0)].map(|bound| [0, 1, 2].map(|sequence| header(1, sequence, bound)));
    assert_eq!(deliver(file.as_flattened(), 2, 1000, |_| true).0, [2]);
    assert_eq!(deliver(file.as_flattened(), 2, 1000, |_| false).0, [2, 3, 4]);
}

/// Writers append, lose sends, get answers, and at each failover resend whatever is outstanding.
fn file_from(steps: Vec<(u8, usize)>) -> Vec<Header> {
    #[derive(Default)]
    struct Writer {
        bounds: Vec<u64>,
        oldest: usize,
        next: usize,
    }
    let (mut writers, mut file): ([Writer; 12], Vec<Header>) = Default::default();
    for (step, id) in steps {
        let writer = &mut writers[id];
        match step {
            0 => writers.iter_mut().for_each(|writer| writer.next = writer.oldest),
            1..=3 => writer.oldest = writer.next.min(writer.oldest + 2),
            4 => writer.bounds.push(file.len() as u64),
            _ => {
                let bound = writer.bounds.get(writer.next).copied();
                if bound.is_none() {
                    writer.bounds.push(file.len().saturating_sub(3) as u64);
                }
                file.push(header(id as u64, writer.next as u64, bound));
                writer.next += 1;
            }
        }
    }
    file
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

    #[test]
    fn a_reader_delivers_exactly_the_first_copies_wherever_it_starts_and_however_little_it_remembers(
        steps in prop::collection::vec((0..14u8, 0..12usize), 0..300),
        start in any::<prop::sample::Index>(),
        limit in 0..16usize,
    ) {
        let file = file_from(steps);
        let (start, mut seen) = (start.index(file.len() + 1), BTreeSet::new());
        let is_first = |place: &usize| seen.insert((file[*place].writer, file[*place].sequence)) && *place >= start;
        let first_copies: Vec<_> = (0..file.len()).filter(is_first).collect();
        prop_assert_eq!(deliver(&file, start, limit, |_| true).0, first_copies);
    }

    #[test]
    fn a_reader_that_trusts_nothing_before_its_start_delivers_every_record_in_its_range_once(
        steps in prop::collection::vec((0..14u8, 0..12usize), 0..300),
        start in any::<prop::sample::Index>(),
        limit in 0..16usize,
    ) {
        let file = file_from(steps);
        let (start, mut seen) = (start.index(file.len() + 1), BTreeSet::new());
        let is_first = |place: &usize| seen.insert((file[*place].writer, file[*place].sequence));
        let first_copies: Vec<_> = (start..file.len()).filter(is_first).collect();
        prop_assert_eq!(deliver(&file, start, limit, |place| place >= start).0, first_copies);
    }
}
