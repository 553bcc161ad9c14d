//! An exhaustive model of one wide file: a file with several leases open at once.
//! `journal/wide-files-model.md` states the rules W1 to W9 that this checks, and what it found.
//!
//! A lease is reduced to what the crate's other model shows of it: a committed prefix, and an unacknowledged tail
//! that a seal may keep and a second seal may drop. A chunk holds one record, so an offset is a chunk's index.

mod file;
mod filter;
mod promises;
mod reader;
mod splits;
mod writer;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::file::{CoordinatorStep, File, Status};
use self::reader::{Reader, ReaderStep};
use self::writer::{Append, Writer};
use crate::Findings;

const LEASES_MAX: usize = 4;
const WRITERS: usize = 2;
/// The most records that one writer has.
const RECORDS_MAX: usize = 2;

/// What is explored. Readers don't affect each other, so a scope has one.
#[derive(Clone, Copy, Debug)]
pub struct Scope {
    /// How many leases are granted in all.
    pub leases: usize,
    /// The maximum width, at first.
    pub width: u8,
    /// How many records each writer appends.
    pub records: [u8; WRITERS],
    /// Sends may be refused or lost, besides being stored.
    pub sends_fail: bool,
    pub focus: Focus,
    pub shortcut: Option<Shortcut>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Focus {
    /// A follower reads leases side by side, and is stopped and resumed from its cursor.
    Follower,
    /// A bounded read begins at any time, and a follower resumes from the cursor that it gives.
    BoundedRead,
    /// A follower resumes from the offset of the last record that it delivered, unless that is refused.
    BareOffset,
    /// The same, for a follower in offset order, which is never refused.
    OffsetOrder,
    /// Retention and the follower trim the file. The follower resumes from cursors and from bare offsets.
    Trims,
    /// A job reads the file as two splits, and the maximum width is lowered.
    SplitsAndNarrowing,
    /// There is no reader, and each writer gets every answer that a primary gives. In the other scopes any may be lost.
    NoLostAnswers,
}

/// Breaches of the rules, in the order of the rules. Each breaks a promise, which shows that the model can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    ForgetTheBoundAtAnyRefusal,
    UnmarkAResendBoundedJustBelowTheLease,
    GrantBesideAnExclusiveLease,
    RaiseAnyLimit,
    GiveBackAnyRange,
    GiveBackAfterAnUndecidedSeal,
    GiveBackAtASecondSeal,
    MoveToAnyLaterLease,
    JudgePrecedenceByTheListAlone,
    KeepToALoweredMaximum,
    FollowWithoutWaiting,
    FollowPastASkippedLease,
    OmitUnbegunLeasesFromTheCursor,
    OmitProvisionalDeliveriesFromTheCursor,
    ListOnlyOpenLeases,
    ReadLeasesSealedSinceTheList,
    BoundByAnyLeasesMark,
    RenewTheBoundAtEachMove,
    LookBackThroughEveryLease,
    RememberOneCoveredOffset,
    JudgeOverlapByTheLeasesOwnList,
    ResumeAnyOffsetInOffsetOrder,
    PassAnOpenLeaseInOffsetOrder,
    ForgetAnyEmptyLease,
    ResumeAtTheEndOfATrimmedRange,
    TrimPastAnUnsealedLease,
    TrimToTheHighestPosition,
    CheckOnlyTheHighestPositionForATrim,
    SplitAfterAnUndecidedSeal,
    CloseAtTheCommitMark,
    GiveAMarkWhileClosed,
    FollowPastAClosedLease,
    ResendWhileTheLeaseDrains,
    TakeClosingForAnAnswer,
    TrimPastAClosedLease,
    SplitAfterAClosedLease,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    file: File,
    writers: [Writer; WRITERS],
    reader: Reader,
}

impl State {
    /// Whether some writer may use none of the open leases.
    fn has_stranded_writer(&self, scope: &Scope) -> bool {
        self.writers
            .iter()
            .any(|writer| !self.file.ids().any(|lease| writer.may_use(scope, &self.file, lease)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Coordinator(CoordinatorStep),
    Writer(Append),
    /// A closed lease commits its next frame.
    Drain {
        lease: usize,
    },
    Reader(ReaderStep),
}

impl Scope {
    /// Visits every reachable state, or stops at the first broken promise. With a shortcut the search is breadth
    /// first on one thread, so that the counterexample is short, and the same in every run.
    pub fn explore(self) -> Findings {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures);
        match self.shortcut {
            Some(_) => self.findings(checker.spawn_bfs().join()),
            None => self.findings(checker.threads(threads).spawn_dfs().join()),
        }
    }

    fn findings(self, checker: impl Checker<Self>) -> Findings {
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
        vec![State { file: File::new(self.width), reader: Reader::new(self.focus), ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        state.file.steps(self, state.has_stranded_writer(self), |step| steps.push(Step::Coordinator(step)));
        // Writers with as many records are interchangeable, so the first can be taken to begin first.
        let only_first = self.records[0] == self.records[1] && state.writers[0].lease.is_none();
        for (id, writer) in state.writers.iter().enumerate().take(if only_first { 1 } else { WRITERS }) {
            writer.appends(id, self, &state.file, |append| steps.push(Step::Writer(append)));
        }
        for (lease, it) in state.file.leases().iter().enumerate() {
            if it.status == Status::Closed && it.mark < it.end {
                steps.push(Step::Drain { lease });
            }
        }
        state.reader.steps(self, &state.file, |step| steps.push(Step::Reader(step)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Coordinator(step) => next.file.take(self, step),
            Step::Writer(append) => next.writers[append.writer].take(self, &mut next.file, append),
            Step::Drain { lease } => {
                let frame = next.file.commit(lease);
                next.writers[usize::from(frame.writer)].handle_commit(frame);
            }
            Step::Reader(step) => {
                next.reader.take(self, &mut next.file, state.writers.map(|it| it.acknowledged), step)
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::promises().into_iter().chain(promises::coverage_properties(*self)).collect()
    }
}
