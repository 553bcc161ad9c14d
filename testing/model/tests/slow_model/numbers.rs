use tallyfs_model::numbers::Fault::*;
use tallyfs_model::numbers::Scope;
use tallyfs_model::numbers::Shortcut::*;

const NARROW: Scope = Scope {
    leases: 3,
    frames: 3,
    is_wide: false,
    trims: true,
    is_upgraded: false,
    faults: &[],
    fault_count: 0,
    shortcut: None,
};
const WIDE: Scope = Scope { is_wide: true, frames: 2, ..NARROW };
const UPGRADED: Scope = Scope { is_upgraded: true, leases: 2, frames: 3, ..WIDE };
const ONE_FAULT: Scope =
    Scope { faults: &[PowerCut, GiveUp, DestroyDisks], fault_count: 1, leases: 2, frames: 3, ..WIDE };
const TWO_FAULTS: Scope = Scope { fault_count: 2, frames: 2, ..ONE_FAULT };
const RESTORED: Scope =
    Scope { faults: &[PowerCut, GiveUp, Restore], is_wide: false, trims: false, ..TWO_FAULTS };

#[test]
fn numbers_keep_their_promises() {
    [NARROW, WIDE, UPGRADED, ONE_FAULT, TWO_FAULTS, RESTORED].into_iter().for_each(check);
}

#[test]
#[ignore = "takes over a CPU-minute"]
fn numbers_keep_their_promises_with_one_more_frame() {
    for scope in [NARROW, WIDE, UPGRADED, ONE_FAULT, TWO_FAULTS, RESTORED] {
        check(Scope { frames: scope.frames + 1, ..scope });
    }
}

fn check(scope: Scope) {
    let findings = scope.explore();
    println!("{scope:?}: {} states", findings.states);
    assert!(findings.broken.is_empty() && findings.unreached.is_empty(), "{findings:#?}");
}

#[test]
fn every_shortcut_breaks_a_promise() {
    for (shortcut, scope) in [
        (NumberAProvisionalSeal, NARROW),
        (PassASkippedLease, NARROW),
        (PassAnyConcurrentLease, WIDE),
        (ForgetTrimmedChunks, NARROW),
        (TrimALeaseWithoutALeap, NARROW),
        (CountPastAVoid, TWO_FAULTS),
        (ForgetAGiveUpThatLeftNoVoid, TWO_FAULTS),
        (ReuseAnAbsentDisksNumbers, TWO_FAULTS),
        (NumberLateRecordsInPlace, TWO_FAULTS),
        (LeapByAConstant, RESTORED),
        (GiveATrimmedLeaseABase, UPGRADED),
    ] {
        let findings = Scope { shortcut: Some(shortcut), ..scope }.explore();
        let (promise, steps) =
            findings.broken.first().unwrap_or_else(|| panic!("{shortcut:?} breaks nothing"));
        println!("{shortcut:?} breaks \"{promise}\": {}", steps.join(", "));
    }
}
