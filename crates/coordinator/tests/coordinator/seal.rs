//! Where a failed lease ends (S10), and each tempting shortcut that would lose an acknowledged record.

use proptest::prelude::*;
use protocol::messages::chunkserver_control::{FenceReply, LostFrame};
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Offset};
use tallyfs_coordinator::lease::seal::ReplicaReport::{Destroyed, Silent};
use tallyfs_coordinator::lease::seal::{ReplicaReport, SealDecision, SealInput, choose_end, verified};
use tallyfs_coordinator::recovery::denials::Source::{OldImage, Own};
use tallyfs_coordinator::recovery::walk::{Continuation, Hole, extend, find_hole, judge_erased};

/// So that offset 2300 reads as position 300 of chunk 2.
const CHUNK: u64 = 1000;

fn chunk(length: u64) -> ChunkDigest {
    ChunkDigest {
        length: length as u32,
        checksum: length as u32,
        records: 1,
        padded: length == CHUNK,
        ..ChunkDigest::default()
    }
}

fn up_to(end: u64) -> Vec<ChunkDigest> {
    (0..end.div_ceil(CHUNK)).map(|nth| chunk(CHUNK.min(end - nth * CHUNK))).collect()
}

fn live(synced: u64, commit: u64) -> ReplicaReport {
    ReplicaReport::Replied(FenceReply::Live { commit: Offset(commit), chunks: up_to(synced) })
}

fn restarted(lengths: &[u64]) -> ReplicaReport {
    ReplicaReport::Replied(FenceReply::Restarted { chunks: lengths.iter().copied().map(chunk).collect() })
}

fn input(commit: u64, reports: [ReplicaReport; 3]) -> SealInput {
    let chunk_size = ChunkSize::try_from(CHUNK as u32).unwrap();
    SealInput {
        chunk_size,
        from: ChunkIndex(0),
        commit: Offset(commit),
        reports,
        sources: [Own; 3],
        merged: Vec::new(),
    }
}

fn end(reports: [ReplicaReport; 3]) -> Option<u64> {
    choose_end(&input(0, reports)).map(|decision| decision.end.0)
}

fn holders(decision: &SealDecision) -> Vec<(bool, [bool; 3])> {
    decision.chunks.iter().map(|chunk| (chunk.finished, chunk.held)).collect()
}

#[test]
fn the_shortest_live_replica_decides() {
    assert_eq!(end([live(900, 300), live(500, 200), live(700, 300)]), Some(500));
    assert_eq!(end([Silent, Silent, live(700, 300)]), Some(700));
}

#[test]
fn a_restarted_replica_never_shortens_the_end() {
    assert_eq!(end([restarted(&[]), live(700, 300), restarted(&[100])]), Some(700));
    assert_eq!(end([restarted(&[100]), restarted(&[700]), restarted(&[])]), Some(700));
}

#[test]
fn an_old_images_frames_count_and_its_denial_does_not() {
    let end = |sources, reports| choose_end(&SealInput { sources, ..input(0, reports) }).map(|it| it.end.0);
    assert_eq!(end([OldImage, Own, Own], [restarted(&[700]), restarted(&[300]), Destroyed]), Some(700));
    assert_eq!(end([OldImage, Own, Own], [restarted(&[700]), Destroyed, Destroyed]), None);
    assert_eq!(end([OldImage; 3], [700; 3].map(|length| restarted(&[length]))), None);
}

#[test]
fn silence_is_not_loss() {
    assert_eq!(end([restarted(&[700]), restarted(&[700]), Silent]), None);
    assert_eq!(end([restarted(&[700]), Destroyed, Destroyed]), Some(700));
}

#[test]
fn empty_disks_do_not_say_that_nothing_was_written() {
    assert_eq!(end([Destroyed, Destroyed, Destroyed]), None);
}

#[test]
fn no_end_is_below_a_commit_mark_that_anyone_reported() {
    assert_eq!(choose_end(&input(800, [restarted(&[700]), Destroyed, Destroyed])), None);
    assert_eq!(end([live(900, 800), live(700, 0), Silent]), None);
}

#[test]
fn rotten_replicas_make_up_a_whole_between_them() {
    let reports = [restarted(&[1000, 40, 300]), restarted(&[10, 1000]), Destroyed];
    let decision = choose_end(&input(1000, reports)).unwrap();
    assert_eq!(decision.end, Offset(2300));
    let (first, second) = ([true, false, false], [false, true, false]);
    assert_eq!(holders(&decision), [(true, first), (false, second), (false, first)]);
}

#[test]
fn a_chunk_that_no_one_replica_holds_whole_is_kept_and_left_to_be_finalized() {
    let reports = [restarted(&[100, 1000, 300]), restarted(&[500, 1000]), Destroyed];
    let decision = choose_end(&SealInput { merged: vec![chunk(1000)], ..input(2000, reports) }).unwrap();
    assert_eq!(decision.end, Offset(2300));
    assert_eq!(holders(&decision)[..2], [(false, [false; 3]), (false, [true, true, false])]);
}

#[test]
fn nothing_is_kept_after_a_chunk_that_nobody_has_whole() {
    assert_eq!(end([restarted(&[1000, 600, 1000]), restarted(&[1000, 500, 200]), Destroyed]), Some(1600));
    assert_eq!(end([restarted(&[1000, 0, 1000]), Destroyed, Destroyed]), Some(1000));
}

#[test]
fn a_silent_replica_holds_only_what_was_finished() {
    let decision = choose_end(&input(0, [Silent, live(2300, 1200), live(2800, 1000)])).unwrap();
    assert_eq!(decision.commit, Offset(1200));
    let reports = [false, true, true];
    assert_eq!(holders(&decision), [(true, [true; 3]), (false, reports), (false, reports)]);
}

#[test]
fn a_lease_that_took_nothing_leaves_no_chunk() {
    let decision = choose_end(&input(0, [live(300, 0), live(0, 0), Silent])).unwrap();
    assert_eq!(decision.chunks, []);
}

#[test]
fn readers_of_an_overdue_seal_get_what_a_replica_verified() {
    let chunk = verified(&input(1000, [restarted(&[1000, 300]), Silent, Silent]));
    let lengths: Vec<_> = chunk.iter().map(|chunk| (chunk.digest.length, chunk.held)).collect();
    assert_eq!(lengths, [(1000, [true, false, false]), (300, [true, false, false])]);
}

#[test]
fn a_chunk_ends_only_where_no_replica_might_have_the_next_frame() {
    let (prefix, longer) = (chunk(300), chunk(400));
    let (ends, goes_on) = (Continuation::Verified(prefix), Continuation::Verified(longer));
    assert_eq!(extend(prefix, &[ends, ends, ends]), Some(prefix));
    assert_eq!(extend(prefix, &[ends, Continuation::Unknown, goes_on]), Some(longer));
    assert_eq!(extend(prefix, &[ends, ends, Continuation::Unknown]), None);
    assert_eq!(extend(prefix, &[Continuation::Unknown]), None);
}

#[test]
fn an_erased_log_ends_a_chunk_only_if_both_other_replicas_end_there() {
    let (ends, unknown) = (Continuation::Verified(chunk(300)), Continuation::Unknown);
    let judge = |others: &[Continuation]| judge_erased(chunk(300), others.iter().copied());
    assert_eq!(judge(&[ends, ends]), ends);
    for other in [unknown, Continuation::Verified(chunk(400)), Continuation::Lost(LostFrame::MISSING_END)] {
        assert_eq!(judge(&[ends, other]), unknown);
    }
    assert_eq!(judge(&[ends]), unknown);
}

#[test]
fn only_an_operator_takes_a_chunk_past_a_rotten_frame_and_nothing_ends_it_there() {
    let (prefix, longer) = (chunk(300), chunk(400));
    let (ends, goes_on) = (Continuation::Verified(prefix), Continuation::Verified(longer));
    let rotten = Continuation::Lost(LostFrame { until: Some(400), is_given_up: false });
    let given_up = Continuation::Lost(LostFrame { until: Some(500), is_given_up: true });
    let decide = |answers: &[Continuation]| (extend(prefix, answers), find_hole(prefix, answers));
    assert_eq!(decide(&[rotten, given_up, goes_on]), (Some(longer), None));
    assert_eq!(decide(&[rotten, ends, ends]), (None, None));
    assert_eq!(decide(&[rotten, rotten, rotten]), (None, None));
    assert_eq!(decide(&[rotten, given_up, Continuation::Unknown]), (None, None));
    assert_eq!(decide(&[given_up, ends, ends]), (None, Some(Hole { marked: 0, until: Some(500) })));
    assert_eq!(decide(&[ends, given_up]), (None, Some(Hole { marked: 1, until: Some(500) })));
    assert_eq!(decide(&[ends, rotten, given_up]).1, Some(Hole { marked: 2, until: Some(400) }));
    assert_eq!(find_hole(prefix, &[given_up, goes_on]), None);
    assert_eq!(decide(&[rotten, given_up]), (None, Some(Hole { marked: 1, until: Some(400) })));
}

proptest! {
    /// Replica `intact` lost nothing, though it may be silent. The other two may have lost anything.
    #[test]
    fn an_acknowledged_byte_is_never_cut_off(
        acknowledged in 0..4000_u64,
        intact in 0..3_usize,
        replicas in prop::array::uniform3((0..4, 0..2000_u64, prop::collection::vec(0..=CHUNK, 0..6))),
    ) {
        let reports = std::array::from_fn(|replica| {
            let (fate, extra, left) = &replicas[replica];
            match fate {
                0 => Silent,
                1 => live(acknowledged + extra, acknowledged / 2),
                _ if replica == intact => ReplicaReport::Replied(FenceReply::Restarted { chunks: up_to(acknowledged + extra) }),
                2 => restarted(left),
                _ => Destroyed,
            }
        });
        let can_decide = !reports.contains(&Silent) || replicas.iter().any(|replica| replica.0 == 1);
        let decision = choose_end(&input(0, reports));
        prop_assert_eq!(decision.is_some(), can_decide);
        if let Some(decision) = decision {
            prop_assert!(decision.end.0 >= acknowledged);
            prop_assert!(decision.chunks.iter().all(|chunk| chunk.held.contains(&true)));
        }
    }
}
