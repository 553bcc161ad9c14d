use tallyfs_model::late_disk::Kind::{BareOffsets, Follower, Splits};
use tallyfs_model::late_disk::Scope;
use tallyfs_model::late_disk::Shortcut::*;
use tallyfs_model::late_disk::Writer::{GoesPast, Resends};

#[test]
fn a_seal_that_waits_for_every_disk_is_never_short_and_never_grows() {
    every_promise_holds(false);
}

#[test]
fn a_seal_without_the_third_disk_loses_nothing_once_that_returns() {
    every_promise_holds(true);
}

fn every_promise_holds(has_timeout: bool) {
    for writer in [Resends, GoesPast] {
        for reader in [Follower, Splits, BareOffsets] {
            let findings = Scope { has_timeout, writer, reader, shortcut: None }.explore();
            println!("{writer:?}, {reader:?}: {} states", findings.states);
            assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
        }
    }
}

#[test]
fn every_shortcut_breaks_a_promise() {
    for (shortcut, writer, reader, promise) in [
        (BelieveOldImages, Resends, Follower, "a seal is short only if"),
        (SealFromOneDisk, Resends, Follower, "a seal is short only if"),
        (DropUnprovedFrames, Resends, Follower, "once every disk is back"),
        (AppendUnprovedFramesAgain, Resends, Follower, "the file keeps its writer's order"),
        (AppendUnprovedFramesAgain, GoesPast, Follower, "the file keeps its writer's order"),
        (LookBackAtLateFrames, Resends, Splits, "no reader misses"),
        (LookBackAtLateFrames, Resends, BareOffsets, "no reader misses"),
        (LetSplitsGrow, Resends, Splits, "no reader gets a record twice"),
    ] {
        let findings = Scope { has_timeout: true, writer, reader, shortcut: Some(shortcut) }.explore();
        let found = findings.broken.iter().find(|(broken, _)| broken.starts_with(promise));
        let (promise, steps) = found.unwrap_or_else(|| panic!("{shortcut:?}: {findings:#?}"));
        println!("{shortcut:?} with {writer:?} and {reader:?} breaks \"{promise}\": {}", steps.join(", "));
    }
}
