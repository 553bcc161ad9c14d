//! Each test takes a history that is right, spoils it in one way, and sees the checker say so.

use std::collections::BTreeSet;
use std::fmt::Arguments;

use protocol::frame::HEADER_BYTES;
use protocol::{FileId, Offset, WriterId};
use tallyfs_checker::Anomaly::{self, *};
use tallyfs_checker::{
    Ack, AppendId, Checker, Delivery, Framing, History, Payload, Read, ReadCheck, ReadStart, Report,
    WriterHistory,
};

/// Makes each frame 1,000 bytes.
const BYTES: u32 = 1000 - HEADER_BYTES as u32;
const IN_ORDER: [(u32, u64); 3] = [(0, 0), (1, 1000), (2, 2000)];
const EVERY_FRAME: Read = Read { shows_duplicates: true, ..Read::FINAL };

fn id(sequence: u32) -> AppendId {
    AppendId { writer: 0, sequence }
}

fn copy((sequence, offset): (u32, u64)) -> Delivery {
    Delivery {
        offset: Offset(offset),
        bytes: BYTES,
        payload: Payload::Of(id(sequence)),
        is_duplicate: false,
        at: None,
    }
}

/// One writer sends five records, record `n` at `n` seconds. Those in `acks` are acknowledged half a second later.
fn history(acks: &[(u32, u64)]) -> History {
    let mut history = History::new(FileId(7));
    let writer = history.add_writer(WriterHistory::new(WriterId(1)));
    (0..5).for_each(|sequence| _ = history.send(writer, BYTES, sequence.into()));
    for &(sequence, offset) in acks {
        history.acknowledge(id(sequence), Offset(offset), f64::from(sequence) + 0.5);
    }
    history
}

fn checker(acks: &[(u32, u64)]) -> Checker {
    Checker::new(history(acks), 0.0)
}

/// The kinds of anomaly that a check reports.
fn anomalies(check: impl FnOnce(&mut &mut dyn Report)) -> Vec<Anomaly> {
    let mut found = BTreeSet::new();
    let mut report = |anomaly, what: Arguments<'_>| {
        assert!(what.to_string().contains(&format!("file {}", FileId(7))), "no file is named in: {what}");
        found.insert(anomaly);
    };
    check(&mut (&mut report as &mut dyn Report));
    found.into_iter().collect()
}

fn deliver_all(checker: &Checker, read: Read, deliveries: &[Delivery]) -> Vec<Anomaly> {
    anomalies(|report| {
        let mut check = ReadCheck::new(checker, read);
        deliveries.iter().for_each(|delivery| _ = check.deliver(delivery, report));
        check.end(report);
    })
}

fn read(checker: &Checker, read: Read, copies: &[(u32, u64)]) -> Vec<Anomaly> {
    deliver_all(checker, read, &copies.iter().copied().map(copy).collect::<Vec<_>>())
}

fn store(checker: &mut Checker, copies: &[(u32, u64)]) -> Vec<Anomaly> {
    anomalies(|report| _ = checker.check_contents(copies.iter().copied().map(copy), report))
}

fn from(offset: u64) -> Read {
    Read { from: ReadStart::Offset(Offset(offset)), began: 9.0, ..Read::FINAL }
}

#[test]
fn a_clean_history_passes_and_an_unknown_outcome_may_be_read_or_not() {
    let mut checker = checker(&IN_ORDER);
    assert_eq!(anomalies(|report| checker.check_appends(report)), []);
    assert_eq!(store(&mut checker, &IN_ORDER), []);
    assert_eq!(read(&checker, EVERY_FRAME, &IN_ORDER), []);
    assert_eq!(read(&checker, Read::FINAL, &[(0, 0), (1, 1000), (2, 2000), (4, 3000)]), []);
}

#[test]
fn catches_a_missing_record_wherever_it_was() {
    for (missing, anomaly) in [(0, Skipped), (1, Skipped), (2, FalseEnd)] {
        let rest: Vec<_> = IN_ORDER.into_iter().filter(|copy| copy.0 != missing).collect();
        assert_eq!(read(&checker(&IN_ORDER), Read::FINAL, &rest), [anomaly]);
        assert_eq!(read(&checker(&IN_ORDER), EVERY_FRAME, &rest), [Lost]);
    }
}

#[test]
fn appends_without_times_are_owed_to_every_read_and_skipped_sequences_to_none() {
    let mut writer = WriterHistory::new(WriterId(1));
    writer.skip_to(1);
    let sequence = writer.send(BYTES, None);
    writer.acknowledge(sequence, Offset(1000), None);
    let mut history = History::new(FileId(7));
    history.add_writer(writer);
    let checker = Checker::new(history, 0.0);
    assert_eq!(read(&checker, from(0), &[(1, 1000)]), []);
    assert_eq!(read(&checker, from(0), &[]), [FalseEnd]);
    assert_eq!(read(&checker, from(0), &[(0, 0), (1, 1000)]), [NeverSent]);
}

#[test]
fn catches_a_first_copy_that_is_marked_as_a_duplicate() {
    let marked = |place| Delivery { is_duplicate: true, ..copy(place) };
    assert_eq!(deliver_all(&checker(&[(0, 1000)]), EVERY_FRAME, &[copy((0, 0)), marked((0, 1000))]), []);
    assert_eq!(deliver_all(&checker(&[(0, 1000)]), EVERY_FRAME, &[marked((0, 1000))]), [Lost]);
    assert_eq!(deliver_all(&checker(&[(0, 1000)]), EVERY_FRAME, &[copy((0, 0))]), [Lost]);
}

#[test]
fn catches_acknowledgements_that_overlap_or_go_back_in_time() {
    let check = |acks, skew_s| anomalies(|report| Checker::new(history(acks), skew_s).check_appends(report));
    assert_eq!(check(&[(0, 0), (1, 999)], 0.0), [Overlap]);
    assert_eq!(check(&[(0, 0), (1, 5000), (2, 1000)], 0.0), [TwoPrimaries]);
    assert_eq!(check(&[(0, 0), (1, 5000), (2, 1000)], 0.6), []);
}

#[test]
fn catches_records_that_are_torn_or_were_never_sent() {
    for (delivery, anomaly) in [
        (Delivery { payload: Payload::Corrupt, ..copy((0, 0)) }, Torn),
        (Delivery { payload: Payload::Unknown, ..copy((0, 0)) }, NeverSent),
        (Delivery { payload: Payload::Of(AppendId { writer: 1, sequence: 0 }), ..copy((0, 0)) }, NeverSent),
        (Delivery { bytes: 1, ..copy((0, 0)) }, NeverSent),
        (copy((5, 0)), NeverSent),
    ] {
        assert_eq!(deliver_all(&checker(&[]), Read::FINAL, &[delivery]), [anomaly]);
    }
}

#[test]
fn catches_a_refused_record_that_is_read_stored_or_acknowledged() {
    let mut history = history(&[(0, 0)]);
    history.refuse(id(0));
    let mut checker = Checker::new(history, 0.0);
    assert_eq!(read(&checker, Read::FINAL, &[(0, 0)]), [RefusedButRead]);
    assert_eq!(store(&mut checker, &[(0, 0)]), [RefusedButRead]);
    assert_eq!(anomalies(|report| checker.check_appends(report)), [RefusedButRead]);
}

#[test]
fn catches_repeats_and_disorder() {
    for (copies, anomaly) in [
        (&[(0, 0), (0, 1000)][..], Repeated),
        (&[(0, 0), (2, 1000), (4, 2000), (2, 3000)], Repeated),
        (&[(0, 0), (2, 1000), (1, 2000)], Reordered),
        (&[(0, 1000), (1, 0)], Reordered),
    ] {
        assert_eq!(read(&checker(&[]), Read::FINAL, copies), [anomaly], "{copies:?}");
    }
    assert_eq!(store(&mut checker(&[]), &[(0, 0), (1, 1000), (0, 2000)]), []);
    assert_eq!(store(&mut checker(&[]), &[(1, 0), (0, 1000)]), [Reordered]);
}

#[test]
fn a_read_gets_its_range_and_nothing_else() {
    let (checker, range) = (checker(&IN_ORDER), Read { to: Some(Offset(2000)), ..from(500) });
    assert_eq!(read(&checker, range, &IN_ORDER[1..2]), []);
    assert_eq!(read(&checker, range, &[]), [FalseEnd]);
    assert_eq!(read(&checker, range, &IN_ORDER[..2]), [Reordered]);
    assert_eq!(read(&checker, range, &IN_ORDER[1..]), [Reordered]);
}

#[test]
fn a_resent_record_belongs_to_the_reader_of_its_first_copy() {
    let mut checker = checker(&[(0, 1000)]);
    store(&mut checker, &[(0, 0), (0, 1000)]);
    assert_eq!(read(&checker, from(500), &[]), []);
    assert_eq!(read(&checker, from(500), &[(0, 1000)]), [Repeated]);

    let (mut check, mut fail) =
        (ReadCheck::new(&checker, from(0)), |_, what: Arguments<'_>| panic!("{what}"));
    check.deliver(&copy((0, 0)), &mut fail);
    assert_eq!(check.end(&mut fail), [Ack { offset: Offset(1000), id: id(0) }]);
}

#[test]
fn every_acknowledged_copy_of_a_record_must_be_in_the_file() {
    let checker = checker(&[(0, 0), (0, 0), (0, 1000)]);
    assert_eq!(anomalies(|report| checker.check_appends(report)), []);
    assert_eq!(read(&checker, Read::FINAL, &[(0, 0)]), []);
    assert_eq!(read(&checker, EVERY_FRAME, &[(0, 0)]), [Lost]);
}

#[test]
fn catches_an_offset_that_means_two_records_whether_or_not_it_was_acknowledged() {
    assert_eq!(read(&checker(&[(0, 0)]), Read::FINAL, &[(1, 0)]), [Disagreement]);
    assert_eq!(read(&checker(&[(0, 0)]), Read::FINAL, &[(1, 999)]), [Disagreement]);
    let checker = checker(&[]);
    assert_eq!(read(&checker, Read::FINAL, &[(0, 0)]), []);
    assert_eq!(read(&checker, Read::FINAL, &[(1, 0)]), [Disagreement]);
}

#[test]
fn catches_a_stale_read_at_an_offset() {
    for (found, expected) in
        [(Some((1, 1000)), &[][..]), (None, &[Stale]), (Some((0, 1000)), &[Stale]), (Some((1, 0)), &[Stale])]
    {
        let (history, found) = (history(&IN_ORDER), found.map(copy));
        assert_eq!(
            anomalies(|report| history.check_read_at(Offset(1000), id(1), found.as_ref(), report)),
            expected
        );
    }
}

#[test]
fn catches_a_false_end_of_file_but_not_one_that_raced_an_append() {
    let ending_at = |began, skew_s| {
        read(&Checker::new(history(&IN_ORDER), skew_s), Read { began, ..Read::FINAL }, &IN_ORDER[..2])
    };
    assert_eq!(ending_at(2.6, 0.0), [FalseEnd]);
    assert_eq!(ending_at(2.4, 0.0), []);
    assert_eq!(ending_at(2.6, 0.2), []);
}

#[test]
fn a_record_below_an_acknowledged_offset_is_owed_before_its_own_acknowledgement() {
    let checker = checker(&[(0, 2000), (1, 1000)]);
    assert_eq!(read(&checker, Read { began: 0.6, ..Read::FINAL }, &[(0, 0)]), [FalseEnd]);
}

#[test]
fn a_read_from_the_end_is_owed_only_what_was_sent_after_it_opened() {
    let opened_at = |opened| {
        read(&checker(&IN_ORDER), Read { from: ReadStart::End { opened }, ..Read::FINAL }, &IN_ORDER[2..])
    };
    assert_eq!(opened_at(1.2), []);
    assert_eq!(opened_at(0.9), [Skipped]);
}

#[test]
fn a_read_of_the_last_records_is_owed_all_from_its_first() {
    let last = Read { from: ReadStart::LastRecords, ..Read::FINAL };
    assert_eq!(read(&checker(&IN_ORDER), last, &IN_ORDER[1..]), []);
    assert_eq!(read(&checker(&IN_ORDER), last, &IN_ORDER[1..2]), [FalseEnd]);
}

#[test]
fn a_trim_excuses_only_what_it_may_have_taken() {
    let mut checker = checker(&IN_ORDER);
    checker.exemptions.trimmed_below = Offset(1000);
    assert_eq!(read(&checker, from(0), &IN_ORDER[1..]), []);
    assert_eq!(read(&checker, from(0), &IN_ORDER[2..]), [Skipped]);
    checker.exemptions.look_backs.insert(id(1), Offset(0));
    assert_eq!(read(&checker, from(0), &IN_ORDER[2..]), []);
}

/// A history with no acknowledgements, whose file ends up with these copies.
fn sealed_twice(copies: &[(u32, u64)]) -> Checker {
    let mut checker = checker(&[]);
    assert_eq!(store(&mut checker, copies), []);
    checker
}

const FROM_THE_END: Read = Read { from: ReadStart::End { opened: 9.0 }, began: 9.0, ..Read::FINAL };

#[test]
fn disorder_is_not_excused_though_the_reader_began_among_copies_that_were_cut() {
    let copies = [(1, 1000), (0, 2000)];
    let cut = sealed_twice(&[(0, 2000), (1, 3000)]);
    assert_eq!(read(&cut, FROM_THE_END, &copies), [Reordered]);
    assert_eq!(read(&cut, from(1000), &copies), [Reordered]);
    assert_eq!(read(&cut, from(0), &copies), [Reordered]);
    let kept = sealed_twice(&[(0, 0), (1, 1000), (0, 2000)]);
    assert_eq!(read(&kept, from(1000), &copies), [Reordered]);
    assert_eq!(read(&checker(&[]), from(1000), &copies), [Reordered], "nothing is known to be cut");

    // Record 1 can't have been before the reader's start, since record 0 was after it.
    let cut = sealed_twice(&[(0, 3000), (1, 4000), (2, 5000)]);
    for start in [from(1000), FROM_THE_END] {
        assert_eq!(read(&cut, start, &[(0, 1000), (2, 2000), (1, 4000)]), [Reordered]);
    }
}

#[test]
fn a_provisional_seal_excuses_no_repeat_of_a_copy_that_stayed() {
    let copies = [(0, 1000), (0, 2000)];
    for start in [from(1000), FROM_THE_END] {
        assert_eq!(read(&sealed_twice(&copies), start, &copies), [Repeated]);
    }
}

#[test]
fn a_copy_that_was_cut_excuses_no_repeat() {
    let checker = sealed_twice(&[(0, 5000), (1, 6000)]);
    assert_eq!(read(&checker, from(1000), &[(0, 1000), (0, 5000)]), [Repeated]);
    assert_eq!(read(&checker, from(0), &[(0, 1000), (0, 5000)]), [Repeated]);
    assert_eq!(read(&checker, from(1000), &[(1, 2000), (0, 3000), (0, 5000)]), [Repeated, Reordered]);
}

#[test]
fn no_reader_may_pass_over_a_first_copy_before_its_start() {
    let (checker, second_copy) = (sealed_twice(&[(0, 0), (0, 2000)]), [(0, 2000)]);
    for start in [FROM_THE_END, from(1000)] {
        assert_eq!(read(&checker, start, &second_copy), [Repeated]);
    }
}

#[test]
fn a_trim_excuses_no_repeat_and_no_disorder_in_a_reader() {
    let mut checker = checker(&[]);
    checker.exemptions.trimmed_below = Offset(1000);
    assert_eq!(read(&checker, FROM_THE_END, &[(0, 0), (0, 2000)]), [Repeated]);
    assert_eq!(read(&checker, from(0), &[(0, 0), (0, 2000)]), [Repeated]);
    assert_eq!(read(&checker, from(0), &[(0, 1000), (0, 2000)]), [Repeated]);

    let late = [(1, 4000), (0, 5000)];
    assert_eq!(read(&checker, FROM_THE_END, &late), [Reordered]);
    assert_eq!(read(&checker, from(0), &late), [Reordered]);
    assert_eq!(read(&checker, from(0), &[(0, 1000), (2, 6000), (1, 7000)]), [Reordered]);
    checker.exemptions.look_backs.insert(id(0), Offset(1000));
    assert_eq!(read(&checker, FROM_THE_END, &late), [Reordered]);
    assert_eq!(store(&mut checker, &late), [Reordered]);
}

/// Two packs, of three records and of two.
const PACKED: [(u32, u64); 5] = [(0, 0), (1, 1), (2, 2), (3, 3000), (4, 3001)];

fn packed(compressible_bytes: u32, acks: &[(u32, u64)]) -> Checker {
    let mut history = history(acks);
    history.framing = Framing::Packed { compressible_bytes };
    Checker::new(history, 0.0)
}

#[test]
fn only_consecutive_records_of_one_writer_may_lie_within_one_frame() {
    let check = |checker: Checker| anomalies(|report| checker.check_appends(report));
    assert_eq!(check(packed(0, &PACKED)), []);
    assert_eq!(check(packed(0, &[(0, 0), (2, 2)])), []);
    assert_eq!(check(checker(&PACKED)), [Overlap]);
    for second in [(1, 0), (1, 2), (2, 1), (1, 999)] {
        assert_eq!(check(packed(0, &[(0, 0), second])), [Overlap], "{second:?}");
    }
    assert_eq!(check(packed(u32::MAX, &[(0, 0), (1, 48)])), [Overlap]);
    assert_eq!(check(packed(u32::MAX, &[(0, 0), (1, 49)])), []);

    let mut history = packed(u32::MAX, &[(0, 0)]).into_history();
    let other = history.add_writer(WriterHistory::new(WriterId(2)));
    let [_, second] = [0.0; 2].map(|at| history.send(other, BYTES, at));
    history.acknowledge(second, Offset(1), 1.0);
    assert_eq!(check(Checker::new(history, 0.0)), [Overlap]);
}

#[test]
fn a_pack_is_as_long_as_all_its_records() {
    let end = HEADER_BYTES as u64 + 3 * u64::from(BYTES);
    let check =
        |next| anomalies(|report| packed(0, &[(0, 0), (1, 1), (2, 2), (3, next)]).check_appends(report));
    assert_eq!(check(end), []);
    assert_eq!(check(end - 1), [Overlap]);
}

#[test]
fn a_read_of_packs_is_judged_record_by_record() {
    let checker = packed(0, &PACKED);
    assert_eq!(read(&checker, Read::FINAL, &PACKED), []);
    assert_eq!(read(&checker, from(2), &PACKED[2..]), []);
    assert_eq!(read(&checker, from(1), &PACKED[2..]), [Skipped]);
    assert_eq!(read(&checker, from(2), &PACKED[1..]), [Reordered]);
    for nth in 0..PACKED.len() {
        let without = [&PACKED[..nth], &PACKED[nth + 1..]].concat();
        assert_eq!(read(&checker, Read::FINAL, &without), [if nth == 4 { FalseEnd } else { Skipped }]);
        let twice = [&PACKED[..=nth], &PACKED[nth..]].concat();
        assert!(read(&checker, Read::FINAL, &twice).contains(&Repeated));
        let mut moved = PACKED;
        moved[nth].1 += 1;
        assert!(read(&checker, Read::FINAL, &moved).contains(&Disagreement), "{moved:?}");
    }
}
