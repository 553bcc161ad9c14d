use tallyfs_model::wide::Focus::{self, *};
use tallyfs_model::wide::Scope;
use tallyfs_model::wide::Shortcut::*;

const EVERY_FOCUS: [Focus; 7] =
    [Follower, BoundedRead, BareOffset, OffsetOrder, Trims, SplitsAndNarrowing, NoLostAnswers];

fn holds(leases: usize, width: u8, records: [u8; 2], focus: Focus) {
    holds_in(Scope { leases, width, records, sends_fail: false, focus, shortcut: None });
}

fn holds_in(scope: Scope) {
    let findings = scope.explore();
    println!("{scope:?}: {} states", findings.states);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn two_writers_in_two_leases_reach_every_reader_once_and_in_order() {
    EVERY_FOCUS.into_iter().for_each(|focus| holds(2, 2, [2, 1], focus));
}

#[test]
fn a_writer_that_moves_twice_reaches_every_reader_once_and_in_order() {
    for focus in [Follower, BareOffset, OffsetOrder, SplitsAndNarrowing, NoLostAnswers] {
        holds(3, 2, [2, 0], focus);
    }
    holds(3, 2, [1, 0], BoundedRead);
    holds(3, 2, [1, 0], Trims);
}

#[test]
fn a_writer_whose_sends_are_refused_or_lost_reaches_every_reader_once_and_in_order() {
    let holds = |leases, records, focus| {
        holds_in(Scope { leases, width: 2, records, sends_fail: true, focus, shortcut: None })
    };
    for focus in EVERY_FOCUS {
        holds(3, [1, 0], focus);
    }
    holds(3, [2, 0], Follower);
    holds(3, [2, 0], SplitsAndNarrowing);
}

#[test]
fn a_follower_keeps_two_writers_apart_through_splits_and_merges() {
    holds(3, 2, [1, 1], Follower);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it after changing the rules for wide files"]
fn the_promises_hold_for_two_writers_and_a_width_of_three() {
    EVERY_FOCUS.into_iter().for_each(|focus| holds(3, 3, [1, 1], focus));
}

#[test]
#[ignore = "takes minutes and gigabytes; run it after changing the rules for wide files"]
fn the_promises_hold_for_a_follower_of_more_records_or_more_leases() {
    holds(3, 2, [2, 1], Follower);
    holds(4, 2, [1, 1], Follower);
}

#[test]
fn every_breach_of_a_rule_for_wide_files_breaks_a_promise() {
    // Each with a small scope that shows it, and some words of the promise that it breaks.
    let shortcuts = [
        (ForgetTheBoundAtAnyRefusal, Follower, 2, [1, 0], "twice"),
        (UnmarkAResendBoundedJustBelowTheLease, Follower, 2, [1, 0], "twice"),
        (GrantBesideAnExclusiveLease, Follower, 2, [2, 0], "disjoint"),
        (RaiseAnyLimit, Follower, 2, [2, 0], "disjoint"),
        (GiveBackAnyRange, Follower, 3, [1, 0], "disjoint"),
        (GiveBackAfterAnUndecidedSeal, Follower, 2, [1, 1], "every acknowledged"),
        (GiveBackAtASecondSeal, Follower, 2, [1, 1], "every acknowledged"),
        (MoveToAnyLaterLease, Follower, 2, [1, 0], "twice"),
        (JudgePrecedenceByTheListAlone, Follower, 2, [1, 0], "twice"),
        (KeepToALoweredMaximum, SplitsAndNarrowing, 2, [1, 0], "lawful lease"),
        (FollowWithoutWaiting, Follower, 2, [2, 0], "in order"),
        (FollowPastASkippedLease, Follower, 2, [2, 0], "in order"),
        (OmitUnbegunLeasesFromTheCursor, Follower, 2, [1, 1], "every acknowledged"),
        (OmitProvisionalDeliveriesFromTheCursor, Follower, 2, [1, 0], "twice"),
        (ListOnlyOpenLeases, BoundedRead, 2, [1, 0], "false end"),
        (ReadLeasesSealedSinceTheList, BoundedRead, 2, [2, 0], "in order"),
        (BoundByAnyLeasesMark, Follower, 3, [1, 0], "twice"),
        (RenewTheBoundAtEachMove, Follower, 3, [1, 0], "twice"),
        (LookBackThroughEveryLease, Follower, 3, [1, 1], "every acknowledged"),
        (RememberOneCoveredOffset, Follower, 3, [1, 1], "twice"),
        (JudgeOverlapByTheLeasesOwnList, BareOffset, 2, [1, 1], "twice"),
        (ResumeAnyOffsetInOffsetOrder, BareOffset, 2, [1, 1], "every acknowledged"),
        (PassAnOpenLeaseInOffsetOrder, OffsetOrder, 2, [1, 1], "twice"),
        (ForgetAnyEmptyLease, BareOffset, 2, [1, 1], "every acknowledged"),
        (ResumeAtTheEndOfATrimmedRange, Trims, 2, [2, 1], "twice"),
        (TrimPastAnUnsealedLease, Trims, 2, [1, 1], "below a trim"),
        (TrimToTheHighestPosition, Trims, 2, [1, 1], "below a trim"),
        (CheckOnlyTheHighestPositionForATrim, Trims, 2, [1, 1], "every acknowledged"),
        (SplitAfterAnUndecidedSeal, SplitsAndNarrowing, 2, [1, 0], "splits"),
        (CloseAtTheCommitMark, Follower, 2, [1, 1], "every acknowledged"),
        (GiveAMarkWhileClosed, BoundedRead, 2, [2, 0], "in order"),
        (FollowPastAClosedLease, Follower, 2, [2, 0], "in order"),
        (ResendWhileTheLeaseDrains, NoLostAnswers, 2, [1, 0], "committed twice"),
        (TakeClosingForAnAnswer, Follower, 2, [2, 0], "every acknowledged"),
        (TrimPastAClosedLease, Trims, 2, [1, 1], "below a trim"),
        (SplitAfterAClosedLease, SplitsAndNarrowing, 2, [1, 0], "splits"),
    ];
    for (shortcut, focus, leases, records, expected) in shortcuts {
        let sends_fail = shortcut == ForgetTheBoundAtAnyRefusal;
        let findings =
            Scope { leases, width: 2, records, sends_fail, focus, shortcut: Some(shortcut) }.explore();
        let (promise, steps) =
            findings.broken.iter().find(|(promise, _)| promise.contains(expected)).unwrap_or_else(|| {
                panic!("{shortcut:?} broke no promise with \"{expected}\" in it: {findings:#?}")
            });
        println!("{shortcut:?} breaks \"{promise}\": {}", steps.join(", "));
    }
}
