use tallyfs_model::times::Breach::*;
use tallyfs_model::times::Scope;

#[test]
fn a_time_keeps_its_place_in_every_state() {
    for (leases, frames) in [(2, 3), (3, 2)] {
        let scope = Scope { leases, frames, breach: None };
        println!("{scope:?}: {} states", scope.explore().unwrap());
    }
}

#[test]
fn every_breach_breaks_a_promise() {
    let (stays, keeps_order) =
        ("a time always resolves to the same place", "windows keep each writer's order");
    for (breach, promise) in [
        (WaitOneSecond, stays),
        (CutAtAnyCommitMark, stays),
        (CutAnUnsealedLease, ""),
        (TrustAProvisionalFrame, stays),
        (StepTheLeadersClockBack, stays),
        (CutEachLeaseAlone, keeps_order),
        (FilterByStamp, ""),
    ] {
        let broken =
            Scope { leases: 2, frames: 2, breach: Some(breach) }.explore().expect_err(&format!("{breach:?}"));
        // Two of the breaches break both promises.
        assert!(
            broken == promise || (promise.is_empty() && [stays, keeps_order].contains(&broken)),
            "{breach:?}: {broken}"
        );
    }
}
