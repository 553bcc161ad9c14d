//! Random walks, for scopes that have too many states to visit them all.

use std::hash::BuildHasher;
use std::mem::discriminant;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxBuildHasher;

use super::file::{FileStep, SECONDARIES, Stage};
use super::promises::situations;
use super::reader::ReaderStep;
use super::rules::position::{LANE_POSITIONS, Position, TICK};
use super::writer::WriterStep;
use super::{Counterexample, Fault, Scope, State, Step};

const STEPS: Range<usize> = 50..400;
/// Time and each open lease's promise rise by a tick in each round, so this is more than any walk can need.
const SETTLING_ROUNDS: usize = 200;

/// What some walks saw, if none broke a promise.
#[derive(Debug)]
pub struct Coverage {
    pub steps: usize,
    /// Each situation that the scope is meant to reach, and in how many walks it did.
    pub reached: Vec<(&'static str, usize)>,
}

/// Each walk has its own weight for each kind of step, so some are nearly all faults, and others nearly none.
fn weight(shifts: &[u8; 256], step: &Step) -> u32 {
    use FileStep::*;
    let kind = match step {
        Step::File(step) => FxBuildHasher.hash_one((0, discriminant(step))),
        Step::Writer(_, step) => FxBuildHasher.hash_one((1, discriminant(step))),
        Step::Reader(id, step) => FxBuildHasher.hash_one((2 + id, discriminant(step))),
    };
    let usual = match step {
        Step::File(Seal { .. }) => 1,
        Step::File(Skip { .. } | Close { .. } | Elect | Remove | BackUp | Restore) => 8,
        Step::Writer(_, WriterStep::Refuse { .. } | WriterStep::Reconnect | WriterStep::GiveUp) => 16,
        Step::File(Round { .. } | CommitTime | SealAgain { .. } | Finalize { .. }) => 32,
        _ => 128,
    };
    usual << (shifts[usize::from(kind as u8)] % 6)
}

impl Scope {
    /// Takes one walk for each seed, and stops at the first that breaks a promise.
    pub fn walk(&self, seeds: Range<u64>) -> Result<Coverage, Counterexample> {
        let situations = situations(self.focus);
        let mut coverage =
            Coverage { steps: 0, reached: situations.iter().map(|(name, _)| (*name, 0)).collect() };
        for seed in seeds {
            let (scope, mut state, mut random) = self.begin(seed);
            let shifts = random.random();
            let mut steps = Vec::new();
            let fault = (0..random.random_range(STEPS)).find_map(|_| {
                let possible = state.steps(&scope);
                let step = *possible
                    .choose_weighted(&mut random, |step| weight(&shifts, step))
                    .expect("there are steps");
                state.take(&scope, step);
                steps.push(step);
                state.fault(&scope)
            });
            coverage.steps += steps.len();
            if let Some(fault) = fault.or_else(|| scope.settle(&mut state)) {
                return Err(Counterexample { fault, seed: Some(seed), steps });
            }
            for ((_, count), (_, is_reached)) in coverage.reached.iter_mut().zip(&situations) {
                *count += usize::from(is_reached(&state));
            }
        }
        Ok(coverage)
    }

    /// Draws a walk's own scope, within this one. Time that passes freely would hide most breaches.
    fn begin(&self, seed: u64) -> (Self, State, SmallRng) {
        let mut random = SmallRng::seed_from_u64(seed);
        let scope = Self {
            width: random.random_range(1..=self.width + 1).min(self.width),
            ticks: self.ticks >> random.random_range(0..4),
            ceiling_ticks: self.ceiling_ticks >> random.random_range(0..4),
            ..*self
        };
        let boundary =
            Position(random.random_range(0..2 * LANE_POSITIONS)) + TICK * random.random_range(1..10);
        (scope, State::new(&scope, boundary), random)
    }

    /// Ends every fault, leaves the open leases open, and has the readers read all that they can.
    fn settle(&self, state: &mut State) -> Option<Fault> {
        let end =
            |state: &State| state.file.leases.iter().map(|it| it.last_position()).max().unwrap_or_default();
        let is_behind = |state: &State| {
            let mut unfinished = state.readers.iter().filter(|it| it.until != Some(it.at));
            unfinished.any(|it| (state.file.start..end(state)).contains(&it.at))
        };
        let scope = &Self { ticks: u32::MAX, ..*self };
        for _ in 0..SETTLING_ROUNDS {
            for step in state.steps(scope) {
                let is_healing = match step {
                    Step::File(FileStep::CommitTime | FileStep::Renew { .. } | FileStep::Finalize { .. }) => {
                        true
                    }
                    Step::File(FileStep::Replicate { to, .. } | FileStep::Round { to, .. }) => {
                        to == SECONDARIES
                    }
                    Step::File(FileStep::Seal { lease, .. }) => {
                        matches!(state.file.leases[lease].stage(), Stage::Closed | Stage::Skipped)
                    }
                    Step::Reader(_, ReaderStep::CatchUp | ReaderStep::End) => true,
                    Step::Reader(_, ReaderStep::Begin { .. } | ReaderStep::TakeMark { .. }) => true,
                    _ => false,
                };
                if is_healing && state.steps(scope).contains(&step) {
                    state.take(scope, step);
                    if let Some(fault) = state.fault(scope) {
                        return Some(fault);
                    }
                }
            }
            if !is_behind(state) {
                return None;
            }
        }
        Some(Fault::Stuck)
    }

    /// Leaves out a walk's steps for as long as the rest still lead to its fault.
    pub fn shrink(&self, mut found: Counterexample) -> Counterexample {
        let Some((scope, first, _)) = found.seed.map(|seed| self.begin(seed)) else { return found };
        let replay = |steps: Vec<Step>| {
            let (mut state, mut taken) = (first.clone(), Vec::new());
            for step in steps {
                if state.steps(&scope).contains(&step) {
                    state.take(&scope, step);
                    taken.push(step);
                    if let Some(fault) = state.fault(&scope) {
                        return (fault == found.fault).then_some(taken);
                    }
                }
            }
            (scope.settle(&mut state) == Some(found.fault)).then_some(taken)
        };
        loop {
            let length = found.steps.len();
            for nth in (0..length).rev() {
                let Some((before, [_, after @ ..])) = found.steps.split_at_checked(nth) else { continue };
                found.steps = replay([before, after].concat()).unwrap_or(found.steps);
            }
            if found.steps.len() == length {
                return found;
            }
        }
    }
}
