use tallyfs_model::order::Breach::{self, *};
use tallyfs_model::order::Fault::{self, *};
use tallyfs_model::order::Focus::{self, *};
use tallyfs_model::order::Scope;

const EVERY_FOCUS: [Focus; 7] = [Cursor, Position, BoundedReads, Windows, Trims, Removal, Restore];

/// Three writers with fourteen records, in eight leases of which three may be open at once.
fn large(focus: Focus, breach: Option<Breach>) -> Scope {
    let packs: &[&[u8]] = &[&[1, 2, 1, 1], &[2, 1, 2], &[1, 2, 1]];
    Scope { focus, leases: 8, width: 3, packs, sends_fail: true, ticks: 32, ceiling_ticks: 16, breach }
}

/// One writer, in two leases that are side by side or one after the other.
fn small(focus: Focus, packs: &'static [&'static [u8]]) -> Scope {
    Scope { focus, leases: 2, width: 2, packs, sends_fail: false, ticks: 0, ceiling_ticks: 1, breach: None }
}

fn holds_in_walks(focus: Focus, seeds: u64) {
    let scope = large(focus, None);
    let coverage =
        scope.walk(0..seeds).unwrap_or_else(|found| panic!("{focus:?}: {:?}", scope.shrink(found)));
    println!("{focus:?}: {coverage:?}");
    assert!(coverage.reached.iter().all(|(_, count)| *count > 0), "{focus:?}: {coverage:?}");
}

fn holds_in_every_state(scope: Scope) {
    let states = scope.explore().unwrap_or_else(|found| panic!("{scope:?}: {found:?}"));
    println!("{scope:?}: {states} states");
}

#[test]
fn every_reader_gets_one_order_in_random_walks() {
    EVERY_FOCUS.into_iter().for_each(|focus| holds_in_walks(focus, 4000));
}

#[test]
fn a_reader_that_resumes_from_a_position_misses_nothing_in_any_state_of_two_leases() {
    holds_in_every_state(small(Position, &[&[1]]));
}

#[test]
#[ignore = "takes ten minutes of CPU; run it after changing the rules of order"]
fn every_reader_gets_one_order_in_many_more_walks() {
    std::thread::scope(|threads| {
        for focus in EVERY_FOCUS {
            threads.spawn(move || holds_in_walks(focus, 300_000));
        }
    });
}

#[test]
#[ignore = "takes twenty minutes of CPU; run it after changing the rules of order"]
fn every_reader_gets_one_order_in_every_state_of_two_leases() {
    // A backup may be taken in any state, so that scope has too many.
    for focus in EVERY_FOCUS.into_iter().filter(|focus| *focus != Restore) {
        holds_in_every_state(small(focus, &[&[2]]));
    }
}

/// Each breach, with the kind of reader that shows it, and the faults that it may lead to.
const BREACHES: &[(Breach, Focus, &[Fault])] = {
    // A position that is given out again may show first as two records in one place, or as one that is passed over.
    const REUSED: &[Fault] = &[Missed, SharedPosition];
    // A resend that gets ahead of its first copy may show first as either of these.
    const OVERTAKEN: &[Fault] = &[Repeated, OutOfOrder, Missed];
    &[
        // O1
        (SetTheTimeBackAtAnElection, Cursor, REUSED),
        (GiveACeilingFromAnUncommittedTime, Cursor, REUSED),
        (PromiseAboveTheCeiling, Cursor, REUSED),
        (RenewALeaseThatIsEnding, Cursor, REUSED),
        // O2
        (ShareALane, Cursor, &[SharedPosition]),
        (StampAPackAsOneRecord, Cursor, REUSED),
        // O3
        (PromiseWhatTwoHaveHeard, Cursor, &[Missed]),
        (PromisePastFramesInFlight, Cursor, &[Missed]),
        (PromiseOnlyByAppending, Cursor, &[Stuck]),
        // O4
        (PromiseAfterClosing, Cursor, &[Missed]),
        (CloseAtThePromise, Cursor, REUSED),
        (SealFromMemoryAtTheLastFrame, Cursor, &[Missed]),
        (SealFromDisksAtTheLastFrame, Cursor, REUSED),
        (SkipAtTheCommittedTime, Cursor, REUSED),
        (ForgetCeilingsAtAnElection, Cursor, REUSED),
        // O5
        (GrantWhenNoLeaseEnds, Cursor, &[Missed]),
        (GrantAboveThePredecessorAlone, Cursor, REUSED),
        (GrantBelowTheCommittedTime, Cursor, &[Missed]),
        (ForgetTheFloorAtARemoval, Removal, REUSED),
        // O6
        (PromiseLaterGrantsByAnUncommittedTime, Cursor, &[Missed]),
        (PassASkippedLease, Cursor, &[Missed]),
        (PassAClosedLease, Cursor, &[Missed]),
        (TakeAPromiseBeforeItsFrames, Cursor, &[Missed]),
        (TakeAPageForTheWholeList, Cursor, &[Missed]),
        (LearnOfASealWithoutAList, Cursor, &[Missed]),
        (ReadVerifiedFramesBeforeASkip, Cursor, &[Missed]),
        // O7, with S15 and W9
        (EndAtTheLeastPromise, BoundedReads, &[FalseEnd]),
        (EndWithoutAClosedLease, BoundedReads, &[FalseEnd]),
        (EndWithoutLaterGrants, BoundedReads, &[Missed]),
        (TakeAClosedLeasesMarkAsFresh, BoundedReads, &[FalseEnd]),
        (TakeADeposedPrimarysMarkAsFresh, BoundedReads, &[FalseEnd]),
        // O8
        (MoveWithoutNamingTheLastPosition, Cursor, &[OutOfOrder]),
        (LeaveAnOpenLeaseInDoubt, Cursor, OVERTAKEN),
        (ResendWithoutNamingTheFilesFloor, Cursor, OVERTAKEN),
        (ForgetARecordThatWasGivenUpOn, Cursor, &[OutOfOrder]),
        (TakeOneRefusalForAll, Cursor, OVERTAKEN),
        // O9
        (RenewTheBoundAtEachSend, Position, &[Repeated]),
        (FindTheFirstLeaseByAnOffset, Position, &[Repeated]),
        (UnmarkABoundFromTheLeasesFirstOffsetOn, Cursor, &[Repeated]),
        (UnmarkABoundWithinTheLeasesRange, Cursor, &[Repeated]),
        (UnmarkABoundAboveTheLeasesFloor, Cursor, &[Repeated]),
        (LookBackInSealedLeasesAlone, Windows, &[Repeated]),
        (TrustAProvisionalCopy, Windows, &[Missed]),
        // O10
        (JudgeAPackByItsFirstRecord, Position, &[Missed]),
        (OmitProvisionalDeliveriesFromTheCursor, Cursor, &[Repeated]),
        (PutAProvisionalRecordInAWindow, Windows, &[Truncated]),
        (ExpectAPositionToRepeatNothing, Position, &[Repeated]),
        (ExpectOneOrderAcrossASecondSeal, Cursor, &[Truncated]),
        // O11, and W8's removal
        (EndARowAtItsLastFramesStart, Cursor, &[Missed]),
        (SeekToTheFirstFrameThatBeginsAbove, Cursor, &[Missed]),
        (TrimPastAnOpenLease, Trims, &[StoredBelowATrim]),
        (TrimPastAClosedLease, Trims, &[StoredBelowATrim]),
        (DropASkippedLeaseInSilence, Trims, &[Missed]),
        (RemoveWithoutWaitingForAClosedLease, Removal, &[AcknowledgedAfterRemoval]),
        // O12
        (AcceptALossWithoutALeap, Restore, REUSED),
        (LookBackInAnAbandonedLease, Restore, &[Missed]),
        (ExpectALossToRepeatNothing, Restore, &[Repeated, Missed]),
    ]
};

#[test]
fn every_breach_of_a_rule_of_order_breaks_a_promise() {
    for &(breach, focus, expected) in BREACHES {
        let scope = large(focus, Some(breach));
        let found = scope.walk(0..200_000).err().unwrap_or_else(|| panic!("{breach:?} broke no promise"));
        let found = scope.shrink(found);
        println!("{breach:?}: {found:?}");
        assert!(expected.contains(&found.fault), "{breach:?} should have led to one of {expected:?}");
    }
}
