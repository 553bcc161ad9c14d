//! The search for earlier copies, case by case (V1, V2, W6).

use tallyfs_protocol::messages::amendments::{Amendment, AmendmentKind, RetriedBatch};
use tallyfs_protocol::verdict::{FrameSummary, Marking, Order, Outcome, Scope, Search};
use tallyfs_protocol::{
    ChunkIndex, ChunkSize, ConcurrentLease, Offset, RecordNumber, Sequence, Version, WriterId,
};

const WRITER: WriterId = WriterId(1);

/// A frame of 100 bytes, in a file with chunks of 1,000.
fn frame(offset: u64, sequence: u64) -> FrameSummary {
    FrameSummary {
        offset: Offset(offset),
        ordinal: (offset % 1000 / 100) as u32,
        frame_bytes: 100,
        records: 1,
        appended_bytes: 52,
        writer: WRITER,
        sequence: Sequence(sequence),
        payload_checksum: sequence as u32,
        is_kafka: false,
        bound: None,
    }
}

fn resend(offset: u64, sequence: u64, bound: u64) -> FrameSummary {
    FrameSummary { bound: Some(Offset(bound)), ..frame(offset, sequence) }
}

fn amendment(offsets: std::ops::Range<u64>, kind: AmendmentKind) -> Amendment {
    let offsets = Offset(offsets.start)..Offset(offsets.end);
    Amendment { version: Version(9), offsets, kind, retried: Vec::new(), kafka_writers: Default::default() }
}

fn reopening() -> Amendment {
    amendment(200..400, AmendmentKind::Reopened { was_committed: false, successors_from: Offset(9000) })
}

/// The scope of lease 9, which begins at chunk 9.
fn scope(marking: &Marking) -> Scope<'_> {
    let chunk_size = ChunkSize::try_from(1000).unwrap();
    Scope {
        chunk_size,
        marking,
        lease: Version(9),
        first: ChunkIndex(9),
        concurrent: &[],
        trimmed_to: Offset(0),
    }
}

/// Shows the search only what its filter passes, as a holder would.
fn search(scope: Scope<'_>, marked: &[FrameSummary], earlier: &[FrameSummary]) -> Search {
    let mut search = Search::new(scope, marked.iter().map(|frame| (*frame, None)));
    let filter = search.filter();
    let mut is_wanted = filter.selector();
    earlier.iter().filter(|frame| is_wanted(frame)).for_each(|frame| search.observe(frame, None));
    search
}

fn outcomes(search: &Search, order: Order) -> Vec<Outcome> {
    search.outcomes(order).collect()
}

fn dead(copy: u64) -> Outcome {
    Outcome::Dead { copy: Offset(copy) }
}

fn doubtful(follows_later_record: bool, gone_to: u64) -> Outcome {
    Outcome::Doubtful { follows_later_record, gone_to: Offset(gone_to) }
}

#[test]
fn a_copy_has_the_same_writer_sequence_and_checksum_and_lies_in_the_frames_own_range() {
    let marked = [resend(9000, 0, 0), resend(9100, 1, 0), resend(9200, 2, 0), resend(9300, 3, 1000)];
    let other_writer = FrameSummary { writer: WriterId(2), ..frame(100, 1) };
    let other_bytes = FrameSummary { payload_checksum: 7, ..frame(200, 2) };
    let earlier = [frame(0, 0), other_writer, other_bytes, frame(300, 3), frame(5000, 0)];
    let search = search(scope(&Marking::default()), &marked, &earlier);
    assert_eq!(outcomes(&search, Order::Offsets), [dead(5000), Outcome::Live, Outcome::Live, Outcome::Live]);
}

#[test]
fn frames_share_a_run_only_if_their_copies_are_adjacent_too() {
    let marked = Vec::from_iter((0..4).map(|nth| resend(9000 + 100 * nth, nth, 0)));
    let earlier = [frame(100, 0), frame(200, 1), frame(400, 2)];
    let verdict = search(scope(&Marking::default()), &marked, &earlier).finish(Offset(9000)..Offset(9400));
    assert_eq!(
        Vec::from_iter(verdict.runs.iter().map(|it| (it.ordinal, it.records, it.copy_ordinal))),
        [(0, 2, 1), (2, 1, 4)]
    );
    let at = |offset| verdict.outcome_at(Offset(offset), Order::Offsets);
    let expected = [None, Some(dead(100)), Some(dead(200)), Some(dead(400)), Some(Outcome::Live), None];
    assert_eq!([8999, 9000, 9100, 9200, 9300, 9400].map(at), expected);
}

#[test]
fn only_a_hole_at_or_above_the_bound_leaves_a_doubt() {
    let marked = [resend(9000, 1, 1000), resend(9100, 2, 1300), resend(9200, 3, 2500), resend(9300, 4, 2501)];
    let marking = Marking::new(&[amendment(2500..2501, AmendmentKind::GivenUp)]);
    let trimmed = Scope { trimmed_to: Offset(1300), ..scope(&marking) };
    let later = search(trimmed, &marked, &[frame(3000, 2)]);
    assert_eq!(
        outcomes(&later, Order::Offsets),
        [doubtful(true, 2501), dead(3000), doubtful(false, 2501), Outcome::Live]
    );

    let unamended = Marking::default();
    let only_trimmed = search(Scope { marking: &unamended, ..trimmed }, &marked[..2], &[]);
    assert_eq!(outcomes(&only_trimmed, Order::Offsets), [doubtful(false, 1300), Outcome::Live]);
}

#[test]
fn a_search_leaves_out_the_leases_that_overlap_its_own_or_its_bounds() {
    let lease = |version: u32, overlaps: &[u32]| ConcurrentLease {
        version: Version(version),
        chunks: ChunkIndex(2 * version - 9)..ChunkIndex(2 * version - 7),
        overlaps: overlaps.iter().copied().map(Version).collect(),
    };
    let concurrent = [lease(5, &[]), lease(6, &[5]), lease(7, &[6]), lease(8, &[7]), lease(9, &[8])];
    let marking = Marking::default();
    let wide = Scope { concurrent: &concurrent, ..scope(&marking) };
    let ranges = |bound| {
        let ranges = search(wide, &[resend(9000, 0, bound)], &[]).ranges();
        Vec::from_iter(ranges.iter().map(|it| (it.start.0, it.end.0)))
    };
    assert_eq!(ranges(1100), [(1000, 3000), (5000, 7000)]);
    // The start of a range is also the last mark of the lease below it.
    assert_eq!(ranges(1000), [(1000, 7000)]);

    let mut holed = search(wide, &[resend(9000, 0, 1100)], &[]);
    holed.handle_hole(Offset(3000)..Offset(5000));
    assert_eq!(outcomes(&holed, Order::Offsets), [Outcome::Live]);
}

#[test]
fn a_retry_of_a_batch_that_was_put_back_is_its_resend() {
    let retried =
        vec![RetriedBatch { offsets: Offset(200)..Offset(300), original: WriterId(2), writer: WRITER }];
    let kafka_writers = [(WriterId(3), Sequence(6))].into();
    let marking = Marking::new(&[Amendment { retried, kafka_writers, ..reopening() }]);
    let batch =
        |offset, sequence| FrameSummary { writer: WriterId(3), is_kafka: true, ..frame(offset, sequence) };
    let marked = [resend(9000, 0, 0), FrameSummary { payload_checksum: 0, ..batch(9100, 5) }, batch(9200, 6)];
    assert_eq!(marked.map(|frame| marking.marks(&frame)), [true, true, false]);
    assert!(marked[..2].iter().all(marking.filter().selector()));
    let earlier = [FrameSummary { writer: WriterId(2), ..frame(200, 0) }, batch(300, 5)];
    assert_eq!(outcomes(&search(scope(&marking), &marked, &earlier), Order::Offsets), [dead(200), dead(300)]);
}

#[test]
fn by_numbers_a_frame_that_was_put_back_yields_to_a_copy_that_was_numbered_first() {
    let (marking, number) = (Marking::new(&[reopening()]), |number| Some(RecordNumber(number)));
    let put_back = [(frame(200, 0), number(20)), (frame(300, 1), number(21))];
    let resends = [(resend(9000, 0, 0), number(10)), (resend(9100, 1, 0), number(30))];

    let mut later = Search::new(scope(&marking), resends);
    put_back.iter().for_each(|(frame, number)| later.observe(frame, *number));
    assert_eq!(outcomes(&later, Order::Offsets), [dead(200), dead(300)]);
    assert_eq!(outcomes(&later, Order::Numbers), [Outcome::Live, dead(300)]);

    let mut earlier =
        Search::new(Scope { lease: Version(1), first: ChunkIndex(0), ..scope(&marking) }, put_back);
    assert_eq!(earlier.successors_from(), Some(Offset(9000)));
    resends.iter().for_each(|(frame, number)| earlier.observe(frame, *number));
    assert_eq!(outcomes(&earlier, Order::Offsets), [Outcome::Live; 2]);
    assert_eq!(outcomes(&earlier, Order::Numbers), [dead(9000), Outcome::Live]);

    earlier.observe(&frame(9200, 2), number(11));
    assert_eq!(
        (outcomes(&earlier, Order::Numbers)[1], earlier.successors_from()),
        (doubtful(true, 300), None)
    );
}

#[test]
fn after_a_loss_of_history_an_unmarked_frame_can_be_dead_but_is_never_doubtful() {
    let marking = Marking::new(&[amendment(200..20_000, AmendmentKind::LostHistory)]);
    assert_eq!([100, 200, 20_000].map(|offset| marking.marks(&frame(offset, 0))), [false, true, false]);
    let search =
        search(scope(&marking), &[frame(9000, 0), frame(9100, 1), resend(9200, 2, 300)], &[frame(200, 0)]);
    assert_eq!(outcomes(&search, Order::Offsets), [dead(200), Outcome::Live, doubtful(false, 9000)]);
}
