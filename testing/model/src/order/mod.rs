//! A model of one order for every file, which isn't built yet. `journal/one-order-model.md` states the rules O1 to O12
//! that this checks, and what it found.
//!
//! [`rules`] has the decisions that are to ship. The rest is the world around them: a catalog, three servers for each
//! lease, writers and readers, any of which may take its next step at any moment.

mod file;
mod promises;
mod reader;
pub mod rules;
mod walk;
mod writer;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::file::{File, FileStep};
pub use self::promises::Fault;
use self::reader::{Reader, ReaderStep};
use self::rules::position::{Position, TICK};
use self::writer::{Writer, WriterStep};

/// What is explored.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub focus: Focus,
    /// How many leases are granted in all.
    pub leases: usize,
    pub width: usize,
    /// For each writer, how many records each of its packs holds.
    pub packs: &'static [&'static [u8]],
    /// Sends may be refused, repeated on a new connection, or given up on.
    pub sends_fail: bool,
    /// How far the committed time rises.
    pub ticks: u32,
    /// How far a ceiling is above the committed time.
    pub ceiling_ticks: u32,
    pub breach: Option<Breach>,
}

/// Readers don't affect each other, so a scope has one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Focus {
    /// A follower is stopped, and resumed from its cursor.
    Cursor,
    /// The same, from a bare position.
    Position,
    /// Bounded reads, each from the position at which the last ended.
    BoundedReads,
    /// Two jobs read adjacent windows of time, in either order or at once.
    Windows,
    /// The file is trimmed under a follower that resumes from positions.
    Trims,
    /// It is removed and undeleted under such a follower.
    Removal,
    /// The catalog is restored from a backup under such a follower (S19).
    Restore,
}

/// Breaches of the rules, in the order of the rules. Each breaks a promise, which shows that the model can tell.
///
/// Those that begin with `Expect` breach nothing. They check a promise that is stronger than the rules keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    SetTheTimeBackAtAnElection,
    GiveACeilingFromAnUncommittedTime,
    PromiseAboveTheCeiling,
    RenewALeaseThatIsEnding,
    ShareALane,
    StampAPackAsOneRecord,
    PromiseWhatTwoHaveHeard,
    PromisePastFramesInFlight,
    PromiseOnlyByAppending,
    PromiseAfterClosing,
    CloseAtThePromise,
    SealFromMemoryAtTheLastFrame,
    SealFromDisksAtTheLastFrame,
    SkipAtTheCommittedTime,
    ForgetCeilingsAtAnElection,
    GrantWhenNoLeaseEnds,
    GrantAboveThePredecessorAlone,
    GrantBelowTheCommittedTime,
    ForgetTheFloorAtARemoval,
    PromiseLaterGrantsByAnUncommittedTime,
    PassASkippedLease,
    PassAClosedLease,
    TakeAPromiseBeforeItsFrames,
    TakeAPageForTheWholeList,
    LearnOfASealWithoutAList,
    ReadVerifiedFramesBeforeASkip,
    EndAtTheLeastPromise,
    EndWithoutAClosedLease,
    EndWithoutLaterGrants,
    TakeAClosedLeasesMarkAsFresh,
    TakeADeposedPrimarysMarkAsFresh,
    MoveWithoutNamingTheLastPosition,
    LeaveAnOpenLeaseInDoubt,
    ResendWithoutNamingTheFilesFloor,
    ForgetARecordThatWasGivenUpOn,
    TakeOneRefusalForAll,
    RenewTheBoundAtEachSend,
    FindTheFirstLeaseByAnOffset,
    UnmarkABoundFromTheLeasesFirstOffsetOn,
    UnmarkABoundWithinTheLeasesRange,
    UnmarkABoundAboveTheLeasesFloor,
    LookBackInSealedLeasesAlone,
    TrustAProvisionalCopy,
    JudgeAPackByItsFirstRecord,
    OmitProvisionalDeliveriesFromTheCursor,
    PutAProvisionalRecordInAWindow,
    ExpectAPositionToRepeatNothing,
    ExpectOneOrderAcrossASecondSeal,
    EndARowAtItsLastFramesStart,
    SeekToTheFirstFrameThatBeginsAbove,
    TrimPastAnOpenLease,
    TrimPastAClosedLease,
    DropASkippedLeaseInSilence,
    RemoveWithoutWaitingForAClosedLease,
    AcceptALossWithoutALeap,
    LookBackInAnAbandonedLease,
    ExpectALossToRepeatNothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    File(FileStep),
    Writer(usize, WriterStep),
    Reader(usize, ReaderStep),
}

/// The steps that break a promise. A walk's may leave out the last few, in which all faults end and the readers catch up.
#[derive(Debug)]
pub struct Counterexample {
    pub fault: Fault,
    pub seed: Option<u64>,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    file: File,
    writers: Vec<Writer>,
    /// One, or two for adjacent windows.
    readers: Vec<Reader>,
}

impl State {
    /// `boundary` is where two windows meet.
    fn new(scope: &Scope, boundary: Position) -> Self {
        let readers = match scope.focus {
            Focus::Windows => {
                vec![Reader::new(Position(0), Some(boundary)), Reader::new(boundary, Some(Position::MAX))]
            }
            _ => vec![Reader::new(Position(0), None)],
        };
        let writers = (0..scope.packs.len()).map(|id| Writer::new(id, scope)).collect();
        Self { file: File::default(), writers, readers }
    }

    fn steps(&self, scope: &Scope) -> Vec<Step> {
        let mut steps = Vec::new();
        self.file.steps(scope, |step| steps.push(Step::File(step)));
        for (id, writer) in self.writers.iter().enumerate() {
            writer.steps(scope, &self.file, |step| steps.push(Step::Writer(id, step)));
        }
        for (id, reader) in self.readers.iter().enumerate() {
            reader.steps(scope, &self.file, |step| steps.push(Step::Reader(id, step)));
        }
        steps
    }

    fn take(&mut self, scope: &Scope, step: Step) {
        match step {
            Step::File(step) => self.file.take(scope, step),
            Step::Writer(id, step) => self.writers[id].take(scope, &mut self.file, step),
            Step::Reader(id, step) => self.readers[id].take(scope, &self.file, step),
        }
        // The leap in the file's version tells a reader to drop all that it knows of leases (S19).
        if step == Step::File(FileStep::Restore) {
            self.readers[0].resume(scope);
        }
        self.writers.iter_mut().for_each(|writer| writer.drop_requests_to_sealed_leases(&self.file));
    }
}

impl Scope {
    /// Visits every reachable state, and returns how many there are.
    pub fn explore(self) -> Result<usize, Counterexample> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
        let checker =
            self.checker().finish_when(HasDiscoveries::AnyFailures).threads(threads).spawn_dfs().join();
        let Some(path) = checker.discoveries().into_values().next() else {
            return Ok(checker.unique_state_count());
        };
        let fault = path.last_state().fault(&self).expect("it is a counterexample");
        Err(Counterexample { fault, seed: None, steps: path.into_actions() })
    }

    fn takes(&self, breach: Breach) -> bool {
        self.breach == Some(breach)
    }

    fn has_offset_bounds(&self) -> bool {
        use Breach::*;
        [
            FindTheFirstLeaseByAnOffset,
            UnmarkABoundFromTheLeasesFirstOffsetOn,
            UnmarkABoundWithinTheLeasesRange,
        ]
        .into_iter()
        .any(|breach| self.takes(breach))
    }
}

impl Model for Scope {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        // The windows meet within the first pack that a lease can stamp, or after the first tick.
        let mut states = Vec::from([Position(file::RUN), Position(0) + TICK].map(|it| State::new(self, it)));
        states.dedup();
        states
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        *steps = state.steps(self);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        next.take(self, step);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("every promise is kept", |scope, state: &State| state.fault(scope).is_none())]
    }
}
