use tallyfs_model::Focus::{self, BadSectors, Freshness, Repair};
use tallyfs_model::Shortcut::*;
use tallyfs_model::{Log, Scope};

const TWO_CHUNKS: Log = Log { records: 2, records_per_chunk: 1 };

fn holds(log: Log, focus: Focus) {
    let findings = Scope { log, focus, losses: 2, shortcut: None }.explore();
    println!("{log:?}, {focus:?}: {} states", findings.states);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn no_read_is_stale_and_no_seal_is_short() {
    holds(TWO_CHUNKS, Freshness);
}

#[test]
fn repair_loses_nothing_and_readers_see_each_record_once() {
    holds(TWO_CHUNKS, Repair);
}

#[test]
fn a_read_error_that_may_pass_cuts_nothing_off() {
    holds(TWO_CHUNKS, BadSectors);
}

#[test]
#[ignore = "takes minutes and gigabytes; run it with --release after changing the protocol"]
fn the_promises_hold_for_three_records() {
    for focus in [Freshness, Repair, BadSectors] {
        holds(Log { records: 3, records_per_chunk: 2 }, focus);
    }
}

#[test]
fn losing_all_three_replicas_does_lose_records() {
    let findings = Scope { log: TWO_CHUNKS, focus: Repair, losses: 3, shortcut: None }.explore();
    assert!(!findings.broken.is_empty());
}

#[test]
fn every_shortcut_breaks_a_promise() {
    let shortcuts = [
        (AcknowledgeBeforeSync, Repair),
        (AcknowledgeOnTwo, Repair),
        (TrustRestartedAsLive, Repair),
        (TakeShortestRestarted, Repair),
        (TakeSilenceForLoss, Repair),
        (TakeUnreadableForLoss, BadSectors),
        (ForgetAnExpiredLease, Freshness),
        (AdoptWithoutChecking, Repair),
        (LetRestartedConfirm, Freshness),
        (ReadAfterExpiry, Freshness),
        (MoveOnAtARestartedFence, Freshness),
        (KeepChunksPastAHole, Repair),
        (KeepLaterChunksAtReseal, Repair),
        (ResealWithoutFencing, Repair),
        (TrustAProvisionalCopy, Repair),
    ];
    for (shortcut, focus) in shortcuts {
        let findings = Scope { log: TWO_CHUNKS, focus, losses: 2, shortcut: Some(shortcut) }.explore();
        let (promise, steps) =
            findings.broken.first().unwrap_or_else(|| panic!("{shortcut:?} broke nothing"));
        println!("{shortcut:?} breaks \"{promise}\": {}", steps.join(", "));
    }
}
