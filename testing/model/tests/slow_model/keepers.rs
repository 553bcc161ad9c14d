use tallyfs_model::keepers::Scope;
use tallyfs_model::keepers::Shortcut::*;

/// Each frame is in a chunk of its own. That includes every state of two frames in one chunk.
const SIX_SERVERS: Scope = Scope {
    frames: 2,
    frames_per_chunk: 1,
    keepers: 3,
    quorum: 2,
    sends_lone_frames: false,
    harms: 2,
    faults: 2,
    shortcut: None,
};
const FIVE_SERVERS: Scope = Scope { keepers: 2, quorum: 1, faults: 1, ..SIX_SERVERS };
const FOUR_SERVERS: Scope = Scope { keepers: 1, ..FIVE_SERVERS };

fn every_promise_holds(scope: Scope) {
    let findings = scope.explore();
    println!("{scope:?}: {} states", findings.states);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn two_of_three_keepers_hide_nothing_and_do_without_two_servers() {
    every_promise_holds(SIX_SERVERS);
}

#[test]
fn one_keeper_hides_nothing_and_does_without_one_server() {
    every_promise_holds(FIVE_SERVERS);
    every_promise_holds(FOUR_SERVERS);
}

#[test]
fn a_lone_frame_may_go_to_a_keeper_whole_and_at_once() {
    every_promise_holds(Scope { sends_lone_frames: true, ..FOUR_SERVERS });
}

#[test]
#[ignore = "125 million states, which take a quarter of an hour on two cores"]
fn larger_scopes_hold_too() {
    every_promise_holds(Scope { sends_lone_frames: true, ..SIX_SERVERS });
    every_promise_holds(Scope { keepers: 4, quorum: 3, faults: 3, ..SIX_SERVERS });
    every_promise_holds(Scope { harms: 3, faults: 1, ..SIX_SERVERS });
    every_promise_holds(Scope { frames: 3, frames_per_chunk: 2, ..SIX_SERVERS });
}

#[test]
fn every_shortcut_breaks_a_promise() {
    let (hides, cuts, waits) = ("acknowledged", "was read", "needs no operator");
    // Each scope is one that holds without the shortcut, or a part of one.
    let (one_frame, two_chunks) = (Scope { frames: 1, ..SIX_SERVERS }, FOUR_SERVERS);
    for (shortcut, scope, promise) in [
        (CountOneTooFew, one_frame, hides),
        (CountEveryKeeper, one_frame, hides),
        (CountAnUnreadableReplica, one_frame, hides),
        (AcknowledgeOnOneKeeperTooFew, one_frame, hides),
        (KeepMarksOnlyInMemory, one_frame, hides),
        (KeepMarksAfterAFence, one_frame, hides),
        (KeepOnAReplicasMachine, one_frame, hides),
        (MarkAfterTwoSyncs, one_frame, waits),
        (MarkAtOnce, one_frame, waits),
        (ReadUpToOneKeepersMark, one_frame, cuts),
        (MarkPastAHole, two_chunks, waits),
        (AskKeepersByChunk, two_chunks, hides),
        (EndAtAPad, two_chunks, hides),
        (TakeALaterChunkForTheFrame, two_chunks, waits),
        (ResealWithoutFencingKeepers, one_frame, hides),
        (ResealWithoutKeepers, one_frame, waits),
        (ForgetMarksAtTheFirstSeal, one_frame, hides),
        (ResealBelowARaisedMark, one_frame, cuts),
    ] {
        let findings = Scope { shortcut: Some(shortcut), ..scope }.explore();
        let found = findings.broken.iter().find(|(broken, _)| broken.ends_with(promise));
        let (promise, steps) = found.unwrap_or_else(|| panic!("{shortcut:?}: {findings:#?}"));
        println!("{shortcut:?} breaks \"{promise}\" among {} states: {}", findings.states, steps.join(", "));
    }
}
