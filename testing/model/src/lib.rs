//! An exhaustive model of fence, seal and read. `docs/internals/testing.md` says what it covers, and what it found.
//!
//! One writer's records go to one lease of several chunks. Its three replicas sync, crash, and lose data in every
//! order, while the coordinator fences them, seals, and repairs. The writer then resends under a second lease,
//! which never fails. The replicas, the commit mark and the primary's answer to a read are the real ones of
//! [`replication`]. The seal is the real [`coordinator::lease::seal::choose_end`], and readers obey the real
//! [`protocol::verdict::Search`].
//!
//! [`wide`] is a second model, of a design that is not built: a file with several leases open at once.

pub mod absences;
pub mod consumers;
pub mod damaged_ends;
pub mod keepers;
pub mod late_disk;
mod log;
mod machines;
pub mod numbers;
mod promises;
mod state;
pub mod stays;
mod steps;
pub mod times;
pub mod wide;

use stateright::{Checker, HasDiscoveries, Model, Property};

pub use crate::log::Log;
use crate::state::State;
use crate::steps::Step;

/// What is explored. Freshness and repair don't affect each other, so each has a scope of its own.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub log: Log,
    pub focus: Focus,
    /// How many replicas may lose data that they had synced. The promise is 2.
    pub losses: usize,
    pub shortcut: Option<Shortcut>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Focus {
    /// Leases run out and are skipped, and a reader asks the old primary for the end of the file.
    Freshness,
    /// Replicas adopt the seal, are copied and are sealed again, and a reader looks back meanwhile.
    Repair,
    /// Restarted replicas fail to read a frame that they have. The error may be transient, so it isn't one of the losses.
    BadSectors,
}

/// Tempting departures from the protocol. Each breaks a promise, which shows that the model can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    AcknowledgeBeforeSync,
    AcknowledgeOnTwo,
    TrustRestartedAsLive,
    TakeShortestRestarted,
    TakeSilenceForLoss,
    TakeUnreadableForLoss,
    ForgetAnExpiredLease,
    AdoptWithoutChecking,
    LetRestartedConfirm,
    ReadAfterExpiry,
    MoveOnAtARestartedFence,
    KeepChunksPastAHole,
    KeepLaterChunksAtReseal,
    ResealWithoutFencing,
    TrustAProvisionalCopy,
}

/// What an exploration saw.
#[derive(Debug)]
pub struct Findings {
    pub states: usize,
    /// Each broken promise, with the steps that break it.
    pub broken: Vec<(&'static str, Vec<String>)>,
    /// Situations that the scope is meant to reach, and didn't.
    pub unreached: Vec<&'static str>,
}

impl Findings {
    fn new<M>(checker: &impl Checker<M>, promises: &[Property<M>], coverage: &[Property<M>]) -> Self
    where
        M: Model<State: Clone + PartialEq, Action: Clone + PartialEq + std::fmt::Debug>,
    {
        let steps = |name| {
            Some(checker.discovery(name)?.into_actions().iter().map(|step| format!("{step:?}")).collect())
        };
        Self {
            states: checker.unique_state_count(),
            broken: promises.iter().filter_map(|it| Some((it.name, steps(it.name)?))).collect(),
            unreached: coverage.iter().map(|it| it.name).filter(|name| steps(name).is_none()).collect(),
        }
    }
}

impl Scope {
    /// Visits every reachable state, or stops at the first broken promise.
    pub fn explore(self) -> Findings {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let checker =
            self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        Findings::new(&checker, &promises::promises(), &promises::coverage_properties(self))
    }

    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }
}

impl Model for Scope {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        self.all_steps(steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(step, &mut next)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::promises().into_iter().chain(promises::coverage_properties(*self)).collect()
    }
}
