use tallyfs_model::consumers::Breach::*;
use tallyfs_model::consumers::Scope;

const SCOPE: Scope = Scope { records: 3, openings: 2, claims: 4, breach: None };

#[test]
fn consumers_and_pools_keep_their_promises_in_every_state() {
    for scope in [
        SCOPE,
        Scope { records: 4, openings: 1, ..SCOPE },
        Scope { records: 2, openings: 4, claims: 3, ..SCOPE },
    ] {
        println!("{scope:?}: {} states", scope.explore().unwrap());
    }
}

#[test]
fn every_breach_breaks_a_promise() {
    for (breach, promise) in [
        (IgnoreEpochs, "only one worker commits each record"),
        (IgnoreWhoseClaimItIs, "a claim that has been replaced commits nothing"),
        (ConfirmAnyFinishedRange, "only one worker commits each record"),
        (RedrawALapsedRange, "a pool's range keeps its bounds"),
        (CommitAllBelowARange, "no record is missed"),
        (OpenAnUnfinishedPoolAlone, "no record that was committed comes again"),
        (LetACommitGoBack, "no record that was committed comes again"),
    ] {
        assert_eq!(Scope { breach: Some(breach), ..SCOPE }.explore(), Err(promise), "{breach:?}");
    }
}
