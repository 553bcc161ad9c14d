//! An exhaustive model of reads by time (T10).
//!
//! Leases are granted side by side, stamp frames by clocks that are a little off, commit them, end, and are sealed and sealed
//! again. A reader resolves a time whenever the rule lets it. The promise is that its answer never changes afterwards, so
//! that two windows which meet at that time agree on every frame. A tick is a second.

use std::collections::BTreeSet;

/// The time that the reader resolves. The model's clock starts just before it.
const TIME: u8 = 4;
const SETTLING_TICKS: u8 = 2;

/// How far a primary's clock may be behind the leader's, and a resent frame's stamp below its primary's.
const ERROR_TICKS: u8 = 1;

#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub leases: usize,
    pub frames: usize,
    pub breach: Option<Breach>,
}

/// A departure from the rule, or from what it assumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    WaitOneSecond,
    CutAtAnyCommitMark,
    CutAnUnsealedLease,
    TrustAProvisionalFrame,
    CutEachLeaseAlone,
    FilterByStamp,
    StepTheLeadersClockBack,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Open,
    Ended,
    Provisional,
    Final,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Lease {
    /// The leases that had ended when it was granted.
    predecessors: Vec<usize>,
    stamps: Vec<u8>,
    committed: usize,
    /// The highest reading of its primary's clock.
    clock: u8,
    stage: Stage,
}

/// The frames before a time, each by its lease and its place there.
type Cut = BTreeSet<(usize, usize)>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    now: u8,
    leases: Vec<Lease>,
    frames_taken: usize,
    first_answer: Option<Cut>,
}

impl Scope {
    /// Gives the number of states, or the first promise that one of them breaks.
    pub fn explore(self) -> Result<usize, &'static str> {
        let first = State { now: TIME - 1, leases: Vec::new(), frames_taken: 0, first_answer: None };
        let mut seen = BTreeSet::from([first.clone()]);
        let mut unexplored = vec![first];
        while let Some(state) = unexplored.pop() {
            self.check(&state)?;
            unexplored.extend(self.successors(&state).into_iter().filter(|next| seen.insert(next.clone())));
        }
        Ok(seen.len())
    }

    fn has(self, breach: Breach) -> bool {
        self.breach == Some(breach)
    }

    fn check(self, state: &State) -> Result<(), &'static str> {
        let Some(cut) = self.resolve(state, TIME) else {
            let is_at_rest = |it: &Lease| {
                it.stage == Stage::Final || (it.stage == Stage::Open && it.committed == it.stamps.len())
            };
            let is_stuck = state.now >= TIME + SETTLING_TICKS && state.leases.iter().all(is_at_rest);
            return if is_stuck { Err("a time resolves once the file is at rest") } else { Ok(()) };
        };
        let is_stored = |&&(lease, nth): &&(usize, usize)| nth < state.leases[lease].stamps.len();
        if state.first_answer.as_ref().is_some_and(|first| !first.iter().filter(is_stored).eq(&cut)) {
            return Err("a time always resolves to the same place");
        }
        if self.resolve(state, TIME - 1).is_some_and(|earlier| !earlier.is_subset(&cut)) {
            return Err("a later time resolves to a later place");
        }
        let is_passed =
            |&lease: &usize| (0..state.leases[lease].stamps.len()).all(|nth| cut.contains(&(lease, nth)));
        for &(lease, nth) in &cut {
            if !state.leases[lease].predecessors.iter().all(is_passed)
                || !cut.contains(&(lease, nth.saturating_sub(1)))
            {
                return Err("windows keep each writer's order");
            }
        }
        Ok(())
    }

    /// `None` if the reader has to wait.
    fn resolve(self, state: &State, time: u8) -> Option<Cut> {
        if state.now < time + SETTLING_TICKS - u8::from(self.has(Breach::WaitOneSecond)) {
            return None;
        }
        let mut cut = Cut::new();
        let mut going_on = Vec::new();
        for (number, lease) in state.leases.iter().enumerate() {
            if going_on.iter().any(|it| lease.predecessors.contains(it))
                && !self.has(Breach::CutEachLeaseAlone)
            {
                let is_unsure = going_on.iter().any(|it| state.leases[*it].stage == Stage::Provisional);
                return (!is_unsure || self.has(Breach::TrustAProvisionalFrame)).then_some(cut);
            }
            let (known, uncommitted) = match lease.stage {
                Stage::Ended if !self.has(Breach::CutAnUnsealedLease) => return None,
                Stage::Ended => (&lease.stamps[..lease.committed], &[][..]),
                Stage::Open => lease.stamps.split_at(lease.committed),
                Stage::Provisional | Stage::Final => (&lease.stamps[..], &[][..]),
            };
            let first_later = known.iter().position(|stamp| *stamp >= time);
            let awaits_commit = first_later.is_none() && uncommitted.iter().any(|stamp| *stamp < time);
            if awaits_commit && !self.has(Breach::CutAtAnyCommitMark) {
                return None;
            }
            let end = first_later.filter(|_| !self.has(Breach::FilterByStamp)).unwrap_or(known.len());
            cut.extend((0..end).filter(|nth| known[*nth] < time).map(|nth| (number, nth)));
            going_on.extend((first_later.is_some() || lease.stage == Stage::Open).then_some(number));
        }
        Some(cut)
    }

    fn successors(self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        let mut step = |change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            successors.push(next);
        };
        if state.now < TIME + SETTLING_TICKS {
            step(&|next| next.now += 1);
        } else if self.has(Breach::StepTheLeadersClockBack) {
            step(&|next| next.now -= 1);
        }
        if state.first_answer.is_none() {
            step(&|next| next.first_answer = self.resolve(state, TIME));
        }
        if state.leases.len() < self.leases {
            let predecessors =
                (0..state.leases.len()).filter(|it| state.leases[*it].stage != Stage::Open).collect();
            let lease =
                Lease { predecessors, stamps: Vec::new(), committed: 0, clock: 0, stage: Stage::Open };
            step(&|next| next.leases.push(lease.clone()));
        }
        for (number, lease) in state.leases.iter().enumerate() {
            for changed in lease.successors(state.now, state.frames_taken < self.frames) {
                step(&|next| {
                    next.frames_taken += changed.stamps.len().saturating_sub(lease.stamps.len());
                    next.leases[number] = changed.clone();
                });
            }
        }
        successors
    }
}

impl Lease {
    fn successors(&self, now: u8, may_take: bool) -> Vec<Self> {
        // A seal keeps every committed frame, and any number of those after them.
        let seals = |stage| {
            let sealed = move |kept| Self { stamps: self.stamps[..kept].to_vec(), stage, ..self.clone() };
            (self.committed..=self.stamps.len()).map(sealed).collect()
        };
        match self.stage {
            Stage::Open => {
                let mut successors = vec![
                    Self { stage: Stage::Ended, clock: 0, ..self.clone() },
                    Self { committed: self.stamps.len().min(self.committed + 1), ..self.clone() },
                ];
                for reading in (now - ERROR_TICKS..=now).filter(|_| may_take) {
                    let clock = self.clock.max(reading);
                    let taken =
                        |stamp| Self { stamps: [&self.stamps[..], &[stamp]].concat(), clock, ..self.clone() };
                    successors.extend((clock - ERROR_TICKS..=clock).map(taken));
                }
                successors
            }
            Stage::Ended => seals(Stage::Provisional),
            Stage::Provisional => seals(Stage::Final),
            Stage::Final => Vec::new(),
        }
    }
}
