//! What is promised of numbers, checked against all that anyone could have been told.

use std::collections::BTreeMap;

use coordinator::catalog::tallies::{Tally, Work};
use protocol::RecordNumber;
use stateright::Property;

use super::file::{FRAMES_PER_CHUNK, Lease, Record, Stage};
use super::{Scope, State};

const ONE_RECORD: &str = "no number names two records";
const NONE_BEHIND: &str = "no record is numbered behind a reader";
const ONE_NUMBER: &str = "a record gets a second number only after a warning";
const STORED: &str = "each number in a run names a stored record";
const IN_ORDER: &str = "numbers keep each writer's order, unless a warning comes between";
const ALL_NUMBERED: &str = "once every seal is final, each stored record has exactly one number";
const TRIMS_SHOW: &str = "a reader that resumes at a trimmed record is told so";

pub fn promises() -> Vec<Property<Scope>> {
    macro_rules! kept {
        ($($promise:ident),*) => {
            vec![$(Property::always($promise, |_, state: &State| state.broken != Some($promise))),*]
        };
    }
    kept!(ONE_RECORD, NONE_BEHIND, ONE_NUMBER, STORED, IN_ORDER, ALL_NUMBERED, TRIMS_SHOW)
}

pub fn coverage(scope: &Scope) -> Vec<Property<Scope>> {
    let interleaved = Property::sometimes("numbers go back to a lower lease", |_, state: &State| {
        !state.told.iter().is_sorted_by_key(|(_, record)| record.lease)
    });
    let renumbered = Property::sometimes("a record has had two numbers", |_, state: &State| {
        state
            .told
            .iter()
            .any(|(number, record)| state.told.iter().any(|it| it.1 == *record && it.0 != *number))
    });
    let coverage = [(interleaved, scope.is_wide), (renumbered, scope.fault_count > 0)];
    coverage.into_iter().filter(|it| it.1).map(|it| it.0).collect()
}

fn require(holds: bool, promise: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(promise)
}

/// Adds what anyone could be told now to what has been told, and returns the first promise that this breaks.
pub fn observe(scope: &Scope, state: &mut State) -> Result<(), &'static str> {
    let (Some(tally), leases) = (&state.catalog.tally, &state.catalog.leases) else { return Ok(()) };
    let warnings = tally.leaps().iter().filter(|leap| !leap.cause.is_harmless());
    state.warnings.extend(warnings.map(|leap| leap.numbers.end));
    let is_warned = |low: RecordNumber, high| state.warnings.range(low + 1..=high).next().is_some();

    let mut numbered = records_in_runs(scope, state, tally)?;
    if leases.iter().all(|lease| lease.stage >= Stage::Final) && is_caught_up(scope, tally, leases) {
        let mut records = Vec::from_iter(numbered.values().copied());
        records.sort();
        require(leases.iter().flat_map(Lease::stored_records).eq(records), ALL_NUMBERED)?;
    }
    if let Some(live) = tally.lease_with_base() {
        let nth = live.lease.0 as usize - 1;
        let committed = Lease { void: None, ..leases[nth] }.records(0..state.disks[nth].committed);
        for (number, record) in (live.base.0..).map(RecordNumber).zip(committed) {
            require(*numbered.entry(number).or_insert(record) == record, ONE_RECORD)?;
        }
    }
    for (number, record) in numbered {
        if state.told.contains(&(number, record)) {
            continue;
        }
        require(state.told.iter().all(|told| told.0 != number), ONE_RECORD)?;
        for &(earlier_number, earlier) in &state.told {
            require(earlier_number < number, NONE_BEHIND)?;
            let may_follow = earlier < record || leases[usize::from(earlier.lease)].overlaps(record.lease);
            let promise = if earlier == record { ONE_NUMBER } else { IN_ORDER };
            require(may_follow || is_warned(earlier_number, number), promise)?;
        }
        state.told.insert((number, record));
    }
    let is_trimmed = |record: &Record| {
        let lease = &leases[usize::from(record.lease)];
        record.frame < lease.recorded.min(lease.trimmed_chunks * FRAMES_PER_CHUNK)
    };
    let mut untrimmed = state.told.iter().filter(|(number, _)| *number >= tally.numbers().trimmed_below);
    // A fault can withdraw a number, and then it is the leap that tells the reader.
    require(state.fault_count > 0 || !untrimmed.any(|(_, record)| is_trimmed(record)), TRIMS_SHOW)
}

/// Finds each run's records as a reader would, by counting from the start of its chunk.
fn records_in_runs(
    scope: &Scope,
    state: &State,
    tally: &Tally,
) -> Result<BTreeMap<RecordNumber, Record>, &'static str> {
    let (mut numbered, view) = (BTreeMap::new(), scope.view(&state.catalog.leases));
    for run in tally.runs_from(RecordNumber(0), &view) {
        let nth = run.lease.0 as usize - 1;
        let lease = &state.catalog.leases[nth];
        let first = (run.start.chunk.0 - lease.index(0).0) as u8 * FRAMES_PER_CHUNK;
        let end = if lease.is_unsealed() { state.disks[nth].stored } else { lease.recorded };
        let frames = first.max(lease.trimmed_chunks * FRAMES_PER_CHUNK)..end.min(first + FRAMES_PER_CHUNK);
        let mut records = lease.records(frames).skip(run.start.ordinal as usize);
        for number in (0..run.count).map(|nth| run.first + nth.into()) {
            require(numbered.insert(number, records.next().ok_or(STORED)?).is_none(), ONE_RECORD)?;
        }
    }
    Ok(numbered)
}

fn is_caught_up(scope: &Scope, tally: &Tally, leases: &[Lease]) -> bool {
    let mut work = Work { steps_left: 1, ..Work::default() };
    tally.clone().advance(&scope.view(leases), false, &mut work);
    work.steps_left == 1
}
