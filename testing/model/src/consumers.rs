//! Every state of one consumer name and a few workers, over the catalog's real rules for it (T11, T12).
//!
//! A request stays on the network for ever, so it may arrive late, often or never, and that also covers a worker that dies. The
//! leader may take any claim for lapsed at any time. So nothing here rests on a clock.

use std::collections::{BTreeSet, VecDeque};

use coordinator::catalog::{ConsumerPlace, RangeClaim};
use protocol::messages::consumers::ConsumerEpoch;
use protocol::{Nonce, RecordNumber};
use rustc_hash::FxHashSet;

/// A rule left out, which the promises must notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    IgnoreEpochs,
    IgnoreWhoseClaimItIs,
    ConfirmAnyFinishedRange,
    RedrawALapsedRange,
    CommitAllBelowARange,
    OpenAnUnfinishedPoolAlone,
    LetACommitGoBack,
}

#[derive(Clone, Copy, Debug)]
pub struct Scope {
    pub records: u64,
    pub openings: u64,
    pub claims: u64,
    pub breach: Option<Breach>,
}

/// What a worker has been given and has dealt with, and so also its commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Batch {
    epoch: ConsumerEpoch,
    claim: Option<Nonce>,
    start: u64,
    end: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    place: ConsumerPlace,
    openings: u64,
    claim_requests: Vec<ConsumerEpoch>,
    batches: BTreeSet<Batch>,
    confirmed: BTreeSet<Batch>,
}

type Verdict<T = ()> = Result<T, &'static str>;

impl Scope {
    /// The count of states, or the first promise that is broken.
    pub fn explore(self) -> Verdict<usize> {
        let first = State {
            place: ConsumerPlace::new(ConsumerEpoch(0), false, RecordNumber(0)),
            openings: 0,
            claim_requests: Vec::new(),
            batches: BTreeSet::new(),
            confirmed: BTreeSet::new(),
        };
        let mut seen = FxHashSet::default();
        let mut unvisited = VecDeque::from([first]);
        while let Some(state) = unvisited.pop_front() {
            state.check()?;
            for next in self.successors(&state)? {
                unvisited.extend(seen.insert(next.clone()).then_some(next));
            }
        }
        Ok(seen.len())
    }

    fn successors(self, state: &State) -> Verdict<Vec<State>> {
        let mut successors = Vec::new();
        let mut step = |change: &dyn Fn(&mut State) -> Verdict| {
            let mut next = state.clone();
            change(&mut next).map(|()| successors.push(next))
        };
        for is_shared in [false, true].into_iter().filter(|_| state.openings < self.openings) {
            step(&|state| {
                self.open(state, is_shared);
                Ok(())
            })?;
        }
        if state.place.is_shared() && (state.claim_requests.len() as u64) < self.claims {
            step(&|state| {
                state.claim_requests.push(state.place.epoch());
                Ok(())
            })?;
        }
        for length in 1..=2 {
            step(&|state| self.read_alone(state, length))?;
            for (nonce, epoch) in (0..).map(Nonce).zip(&state.claim_requests) {
                for lapsed in state.place.claims().iter().map(|claim| Some(claim.nonce)).chain([None]) {
                    step(&|state| self.claim(state, *epoch, nonce, lapsed, length))?;
                }
            }
        }
        for batch in &state.batches {
            step(&|state| self.commit(state, *batch))?;
        }
        Ok(successors)
    }

    fn open(self, state: &mut State, is_shared: bool) {
        state.openings += 1;
        let epoch = ConsumerEpoch(state.openings);
        if !state.place.open(epoch, is_shared) && self.breach == Some(Breach::OpenAnUnfinishedPoolAlone) {
            state.place = ConsumerPlace::new(epoch, false, state.place.lowest_unfinished());
        }
    }

    /// A lone consumer goes on from its place, as a gateway's does.
    fn read_alone(self, state: &mut State, length: u64) -> Verdict {
        let start = state.place.lowest_unfinished().0;
        if state.place.is_shared() || start + length > self.records {
            return Ok(());
        }
        state.give(Batch { epoch: state.place.epoch(), claim: None, start, end: start + length })
    }

    fn claim(
        self,
        state: &mut State,
        epoch: ConsumerEpoch,
        nonce: Nonce,
        lapsed: Option<Nonce>,
        length: u64,
    ) -> Verdict {
        let end = (state.place.next() + length).min(RecordNumber(self.records));
        let Ok(Some(numbers)) = state.place.claim(epoch, nonce, lapsed, end) else { return Ok(()) };
        state.place.forget_takeovers(1);
        // A worker takes only one answer, so a late copy of its request gets a range that nobody works on.
        if state.batches.iter().any(|batch| batch.claim == Some(nonce)) {
            return Ok(());
        }
        let is_redrawn = lapsed.is_some() && self.breach == Some(Breach::RedrawALapsedRange);
        let end = if is_redrawn { numbers.start + length } else { numbers.end };
        state.give(Batch { epoch, claim: Some(nonce), start: numbers.start.0, end: end.0 })
    }

    fn commit(self, state: &mut State, batch: Batch) -> Verdict {
        let place = &mut state.place;
        let epoch = if self.breach == Some(Breach::IgnoreEpochs) { place.epoch() } else { batch.epoch };
        let numbers = RecordNumber(batch.start)..RecordNumber(batch.end);
        let holder = place.claims().iter().find(|claim| claim.numbers == numbers).map(|claim| claim.nonce);
        let nonce = holder.filter(|_| self.breach == Some(Breach::IgnoreWhoseClaimItIs)).or(batch.claim);
        let mut is_confirmed = match nonce {
            None => place.commit_to(epoch, numbers.end).is_ok(),
            Some(nonce) => place.commit_claim(epoch, &RangeClaim { numbers: numbers.clone(), nonce }).is_ok(),
        };
        match self.breach {
            Some(Breach::ConfirmAnyFinishedRange) => {
                is_confirmed |= place.check(epoch, true).is_ok() && holder.is_none()
            }
            Some(Breach::LetACommitGoBack) if is_confirmed && nonce.is_none() => {
                place.seek(epoch, numbers.end)
            }
            Some(Breach::CommitAllBelowARange) if is_confirmed => {
                for lower in place.clone().claims().iter().filter(|claim| claim.numbers.end <= numbers.start)
                {
                    _ = place.commit_claim(epoch, lower);
                }
            }
            _ => {}
        }
        if is_confirmed && holder.is_some() && holder != batch.claim {
            return Err("a claim that has been replaced commits nothing");
        }
        state.confirmed.extend(is_confirmed.then_some(batch));
        Ok(())
    }
}

impl Batch {
    fn overlaps(&self, other: &Self) -> bool {
        self.start < other.end && other.start < self.end
    }
}

impl State {
    fn give(&mut self, batch: Batch) -> Verdict {
        if self.confirmed.iter().any(|other| other.overlaps(&batch)) {
            return Err("no record that was committed comes again");
        }
        let mut rivals =
            self.batches.iter().filter(|other| other.epoch == batch.epoch && other.overlaps(&batch));
        if batch.claim.is_some() && rivals.any(|other| (other.start, other.end) != (batch.start, batch.end)) {
            return Err("a pool's range keeps its bounds");
        }
        self.batches.insert(batch);
        Ok(())
    }

    fn check(&self) -> Verdict {
        for number in 0..self.place.next().0 {
            let has_it = self.confirmed.iter().filter(|batch| (batch.start..batch.end).contains(&number));
            let committers = BTreeSet::from_iter(has_it.map(|batch| (batch.epoch, batch.claim)));
            let is_claimed =
                self.place.claims().iter().any(|claim| claim.numbers.contains(&RecordNumber(number)));
            match committers.len() {
                0 if !is_claimed => return Err("no record is missed"),
                2.. => return Err("only one worker commits each record"),
                _ => {}
            }
        }
        Ok(())
    }
}
