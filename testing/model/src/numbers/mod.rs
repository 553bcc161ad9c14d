//! A model of one file's numbers (T1 to T7), over the catalog's real [`Tally`].
//!
//! Leases are granted alone and side by side, and store, commit and report frames. They are closed, skipped, sealed, sealed
//! again, reopened, trimmed and destroyed, an operator gives up on frames, and the catalog is restored from a backup. After each
//! step, [`promises`] notes every number that anyone could have been told.

mod file;
mod promises;
mod steps;

use std::collections::BTreeSet;

use coordinator::catalog::tallies::Tally;
use protocol::RecordNumber;
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::file::{Lease, Record, View};
use self::steps::Step;
use crate::Findings;

#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub leases: usize,
    /// How many frames all the leases store between them.
    pub frames: u8,
    pub is_wide: bool,
    pub trims: bool,
    /// The file is written before numbering begins, and each log entry then numbers only one chunk or lease (T7).
    pub is_upgraded: bool,
    pub faults: &'static [Fault],
    /// How many of those happen.
    pub fault_count: u8,
    pub shortcut: Option<Shortcut>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A seal from disks, which may lack one of them, and may be reopened.
    PowerCut,
    GiveUp,
    DestroyDisks,
    Restore,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    NumberAProvisionalSeal,
    PassASkippedLease,
    PassAnyConcurrentLease,
    ForgetTrimmedChunks,
    TrimALeaseWithoutALeap,
    CountPastAVoid,
    ForgetAGiveUpThatLeftNoVoid,
    ReuseAnAbsentDisksNumbers,
    NumberLateRecordsInPlace,
    LeapByAConstant,
    GiveATrimmedLeaseABase,
}

/// What a backup has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Catalog {
    leases: Vec<Lease>,
    /// `None` until numbering begins.
    tally: Option<Tally>,
}

/// What a lease's servers have done, whatever the catalog knows of it. Each count is of frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disks {
    stored: u8,
    committed: u8,
    given_up: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    catalog: Catalog,
    backup: Option<Box<Catalog>>,
    /// By lease.
    disks: Vec<Disks>,
    fault_count: u8,
    told: BTreeSet<(RecordNumber, Record)>,
    /// The end of each leap that has ever warned readers.
    warnings: BTreeSet<RecordNumber>,
    broken: Option<&'static str>,
}

impl Scope {
    /// Visits every reachable state, or stops at the first broken promise.
    pub fn explore(self) -> Findings {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        Findings::new(&checker.spawn_dfs().join(), &promises::promises(), &promises::coverage(&self))
    }

    fn view<'a>(&self, leases: &'a [Lease]) -> View<'a> {
        View { leases, shortcut: self.shortcut }
    }
}

impl Model for Scope {
    type State = State;
    /// A step, and whether the file is followed when the catalog applies it.
    type Action = (Step, bool);

    fn init_states(&self) -> Vec<State> {
        let catalog = Catalog { leases: Vec::new(), tally: (!self.is_upgraded).then(Tally::default) };
        vec![State { catalog, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(Step, bool)>) {
        for step in self.steps(state) {
            actions.push((step, false));
            actions.extend(self.is_wide.then_some((step, true)));
        }
    }

    fn next_state(&self, state: &State, (step, is_followed): (Step, bool)) -> Option<State> {
        let mut next = state.clone();
        self.take(step, is_followed, &mut next);
        next.broken = promises::observe(self, &mut next).err();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::promises().into_iter().chain(promises::coverage(self)).collect()
    }
}
