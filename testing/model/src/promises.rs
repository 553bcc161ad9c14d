//! The properties that must hold in every state, and those that some state must reach for that to mean anything.

use std::cell::RefCell;
use std::collections::BTreeMap;

use protocol::frame::{Header, Kind};
use protocol::verdict::{self, FrameSummary, Marking, Order, Search};
use protocol::{ChunkIndex, Offset, Sequence, Version, WriterId};
use stateright::Property;

use crate::log::{CHUNKS_MAX, Lengths, Log};
use crate::state::{Read, Report, Stage, State};
use crate::{Focus, Scope, Shortcut};

pub fn promises() -> Vec<Property<Scope>> {
    vec![
        Property::always("an acknowledged record is still on some disk", is_on_some_disk),
        Property::always("no seal cuts off an acknowledged record", is_within_the_seal),
        Property::always("a replica at the current version has the sealed bytes", current_replicas_are_whole),
        Property::always("no chunk has two primaries acknowledging", leases_do_not_overlap),
        Property::always("a deposed primary gives no end of file", |_, state: &State| {
            state.read != Read::Answered
        }),
        Property::always("splits give each record once and in order", splits_give_each_record_once),
        Property::always("a record dropped as a duplicate has a copy that stays", dropped_records_stay),
    ]
}

pub fn coverage_properties(scope: Scope) -> Vec<Property<Scope>> {
    let mut coverage_properties = vec![Property::sometimes(
        "a seal of two chunks keeps records that weren't acknowledged",
        |_, state: &State| state.committed == 0 && state.table[1].frames > 0,
    )];
    coverage_properties.extend(match scope.focus {
        Focus::Freshness => [
            Property::sometimes("a lease is skipped, and sealed later", |_, state: &State| {
                state.stage == Stage::Sealed && state.next_lease == Some(CHUNKS_MAX as u8)
            }),
            Property::sometimes("all three confirm a read after the next lease began", |_, state: &State| {
                state.read == Read::Waiting { confirmed: [true; 3] }
            }),
        ],
        Focus::Repair => [
            Property::sometimes("a chunk is sealed again", |_, state: &State| {
                state.table.iter().any(|row| row.resealed)
            }),
            Property::sometimes("a look-back finds an earlier copy", |_, state: &State| state.dropped != 0),
        ],
        Focus::BadSectors => [
            Property::sometimes("no replica can read all that it has", |_, state: &State| {
                state.reports.iter().all(|report| matches!(report, Report::Unreadable { .. }))
            }),
            Property::sometimes(
                "two replicas have lost data, and the third can't be read",
                |_, state: &State| {
                    let is_unreadable =
                        |replica: usize| matches!(state.reports[replica], Report::Unreadable { .. });
                    is_unreadable(0) && state.replicas[1..].iter().all(|replica| replica.has_lost_data)
                },
            ),
        ],
    });
    coverage_properties
}

fn covers(longer: Lengths, shorter: Lengths) -> bool {
    longer.iter().zip(shorter).all(|(longer, shorter)| *longer >= shorter)
}

fn is_on_some_disk(scope: &Scope, state: &State) -> bool {
    let longest = std::array::from_fn(|chunk| {
        state.replicas.iter().map(|replica| replica.disk[chunk]).fold(0, u8::max)
    });
    covers(longest, scope.log.prefix(state.committed))
}

fn is_within_the_seal(scope: &Scope, state: &State) -> bool {
    state.stage != Stage::Sealed || covers(state.sealed_lengths(), scope.log.prefix(state.committed))
}

fn current_replicas_are_whole(_: &Scope, state: &State) -> bool {
    let is_whole = |chunk: usize| {
        state.replicas.iter().all(|it| !it.current[chunk] || it.disk[chunk] == state.table[chunk].frames)
    };
    (0..CHUNKS_MAX).all(is_whole)
}

fn leases_do_not_overlap(scope: &Scope, state: &State) -> bool {
    state.next_lease.is_none_or(|first| state.committed <= first * scope.log.whole())
}

thread_local! {
    /// Cached results, since millions of states share a few dozen files.
    static JUDGED: RefCell<BTreeMap<(Log, Lengths, u8), bool>> = RefCell::default();
}

/// Checks the splits, whichever answers reached the writer, and wherever the file is split.
fn splits_give_each_record_once(scope: &Scope, state: &State) -> bool {
    let check = |oldest_outstanding| {
        let file = file(scope, state, oldest_outstanding);
        (0..file.len()).all(|split| {
            let delivered = [read(&file[..split], &file), read(&file[split..], &file)].concat();
            delivered.into_iter().eq(0..scope.log.records)
        })
    };
    let judge = || (0..=scope.log.records_in(state.committed)).all(check);
    let case = (scope.log, state.sealed_lengths(), state.committed);
    state.stage != Stage::Sealed || JUDGED.with_borrow_mut(|judged| *judged.entry(case).or_insert_with(judge))
}

fn dropped_records_stay(scope: &Scope, state: &State) -> bool {
    let kept = scope.log.records(state.sealed_lengths()).fold(0, |kept, (_, sequence)| kept | 1 << sequence);
    state.dropped & !kept == 0
}

/// Reads the second lease alone, while the first may still be provisional (S16).
pub fn dropped_by_second_split(scope: &Scope, state: &State) -> u8 {
    let file = file(scope, state, 0);
    let (first_lease, second_lease) = file.split_at(file.len() - usize::from(scope.log.records));
    let sealed = &state.table[state.finished.into()..];
    let is_finalized = sealed.iter().all(|row| row.finalized || row.frames == 0)
        || scope.takes(Shortcut::TrustAProvisionalCopy);
    let final_frames =
        if is_finalized { first_lease.len() } else { (state.finished * scope.log.records_per_chunk).into() };
    let all = (1 << scope.log.records) - 1;
    read(second_lease, &first_lease[..final_frames])
        .into_iter()
        .fold(all, |dropped, sequence| dropped & !(1 << sequence))
}

type Frame = (Offset, Header);

/// The sealed lease, and after it the writer's outstanding records, each resent with the tightest bound (S9).
fn file(scope: &Scope, state: &State, oldest_outstanding: u8) -> Vec<Frame> {
    let header = |sequence: u8| Header::record(WriterId(1), Sequence(sequence.into()), &[0]);
    let first_sends = scope.log.records(scope.log.prefix(scope.log.frames()));
    let resent = first_sends.skip(oldest_outstanding.into()).map(|(look_back_to, sequence)| {
        (Log::place(CHUNKS_MAX, sequence), Header { kind: Kind::Resent { look_back_to }, ..header(sequence) })
    });
    scope
        .log
        .records(state.sealed_lengths())
        .map(|(offset, sequence)| (offset, header(sequence)))
        .chain(resent)
        .collect()
}

/// The sequence numbers that a reader of `frames` delivers, if the search for the second lease's verdict is shown `searched`.
fn read(frames: &[Frame], searched: &[Frame]) -> Vec<u8> {
    let summary = |(offset, header): &Frame| FrameSummary::of(*offset, 0, header).expect("it has a record");
    let scope = verdict::Scope {
        chunk_size: Log::chunk_size(),
        marking: &Marking::default(),
        lease: Version(2),
        first: ChunkIndex(CHUNKS_MAX as u32),
        concurrent: &[],
        trimmed_to: Offset(0),
    };
    let mut search = Search::new(scope, frames.iter().map(|frame| (summary(frame), None)));
    searched.iter().for_each(|frame| search.observe(&summary(frame), None));
    let verdict = search.finish(Offset(0)..Offset(u64::MAX));
    let is_live = |offset| verdict.outcome_at(offset, Order::Offsets) == Some(verdict::Outcome::Live);
    frames.iter().filter(|(offset, _)| is_live(*offset)).map(|(_, header)| header.sequence.0 as u8).collect()
}
