//! What must hold in every state of a wide file, and the situations that each scope must reach.

use std::collections::BTreeSet;

use stateright::Property;

use super::file::{File, Lease, Status};
use super::reader::{Fault, Mode};
use super::{Focus, Scope, State, splits};

type Check = fn(&Scope, &State) -> bool;

pub fn promises() -> Vec<Property<Scope>> {
    let checks: [(&str, Check); 13] = [
        ("ranges are disjoint, and rise with the grants", |_, state| {
            state.file.leases().windows(2).all(|pair| pair[0].limit <= pair[1].start)
        }),
        ("a lease that precedes one precedes every later one", |_, state| {
            precedence_carries_forward(&state.file)
        }),
        ("a writer has a lawful lease, or there is room to grant one", |scope, state| {
            let can_grant = |is_concurrent| state.file.can_grant(scope, is_concurrent, true);
            can_grant(false) || can_grant(true) || !state.has_stranded_writer(scope)
        }),
        ("no file is wider than its maximum has been", |scope, state| state.file.width() <= scope.width),
        ("no record is delivered twice", |_, state| state.reader.fault != Some(Fault::Repeat)),
        ("a writer's records are delivered in order", |_, state| {
            state.reader.fault != Some(Fault::OutOfOrder)
        }),
        ("a follower with nothing to read has every acknowledged record", has_missed_nothing),
        ("a bounded read gives no false end", |_, state| state.reader.fault != Some(Fault::FalseEnd)),
        ("a cursor has fewer positions below its highest than the width", |scope, state| {
            positions_below(state) < scope.width.into()
        }),
        ("no record is acknowledged below a trim", |_, state| !state.file.acknowledged_below_start),
        ("a trim to a cursor takes nothing unread", |_, state| {
            state.reader.fault != Some(Fault::TrimmedUnread)
        }),
        ("a record is committed twice only if an answer is lost", |scope, state| {
            scope.focus != Focus::NoLostAnswers || !has_committed_twice(&state.file)
        }),
        ("splits give each record once", |scope, state| {
            scope.focus != Focus::SplitsAndNarrowing || splits::give_each_record_once(scope, state)
        }),
    ];
    checks.into_iter().map(|(name, check)| Property::always(name, check)).collect()
}

/// A follower is excused only while it waits for the seal of a lease that has ended, or has been told of a trim.
fn has_missed_nothing(scope: &Scope, state: &State) -> bool {
    let State { file, writers, reader } = state;
    let waits_for_seal = |it: &Lease| match reader.mode {
        Mode::OffsetOrder => !it.is_sealed(),
        _ => matches!(it.status, Status::Closed | Status::Skipped),
    };
    matches!(reader.mode, Mode::Idle | Mode::Bounded(_))
        || writers.iter().zip(reader.delivered).all(|(writer, delivered)| delivered >= writer.acknowledged)
        || file.leases().iter().any(waits_for_seal)
        || reader.is_trimmed(scope, file)
        || file.ids().any(|lease| reader.next_offset(scope, file, lease).is_some())
}

fn has_committed_twice(file: &File) -> bool {
    let frames = file.leases().iter().flat_map(|it| (it.start..it.mark).map(|offset| it.frame(offset)));
    let mut seen = BTreeSet::new();
    !frames.into_iter().all(|frame| seen.insert((frame.writer, frame.sequence)))
}

fn precedence_carries_forward(file: &File) -> bool {
    let pairs = file.ids().flat_map(|b| (0..b).map(move |a| (a, b)));
    pairs.filter(|&(a, b)| file.precedes(a, b)).all(|(a, b)| (b..file.ids().end).all(|c| file.precedes(a, c)))
}

fn positions_below(state: &State) -> usize {
    state.reader.cursor.below.iter().flatten().count()
}

fn has_status(state: &State, status: Status) -> bool {
    state.file.leases().iter().any(|it| it.status == status)
}

pub fn coverage_properties(scope: Scope) -> Vec<Property<Scope>> {
    let everywhere: &[(&str, Check)] = &[
        ("a writer may use none of the open leases", |scope, state| {
            has_status(state, Status::Open) && state.has_stranded_writer(scope)
        }),
        ("range is given back and granted again", |_, state| {
            state.file.leases().windows(2).any(|pair| pair[1].start == pair[0].start + 1)
        }),
    ];
    let with_a_closed_lease: &[(&str, Check)] =
        &[("a lease commits a record while the one before it is still closed", |_, State { file, .. }| {
            let [first, second, ..] = file.leases() else { return false };
            first.status == Status::Closed && file.precedes(0, 1) && second.mark > second.start
        })];
    let with_three_leases: &[(&str, Check)] = &[
        ("a lease splits", |_, State { file, .. }| {
            file.ids().end > 2 && file.precedes(0, 1) && file.lists(2, 1)
        }),
        ("two leases merge", |_, State { file, .. }| {
            file.ids().end > 2 && file.lists(1, 0) && file.precedes(0, 2) && file.precedes(1, 2)
        }),
    ];
    let in_focus: &[(&str, Check)] = match scope.focus {
        Focus::Follower => &[
            ("a cursor has a second position", |_, state| positions_below(state) > 0),
            ("a resumed follower looks back", |_, state| state.reader.filter.has_looked_back()),
            ("a delivered record is truncated", |_, State { file, reader, .. }| {
                reader.delivered[0] > 0 && file.leases().iter().all(|it| it.end == it.start)
            }),
            ("an empty skipped lease holds up a record in another", |scope, State { file, reader, .. }| {
                let [first, second, ..] = file.leases() else { return false };
                (first.status, first.end) == (Status::Skipped, first.start)
                    && second.mark > second.start
                    && reader.waits_for(scope, file, 0, 1)
            }),
        ],
        Focus::BoundedRead => &[("a lease grows past the mark that it gave", |_, state| {
            let Mode::Bounded(listing) = state.reader.mode else { return false };
            listing
                .marks
                .iter()
                .zip(state.file.leases())
                .any(|(mark, it)| mark.is_some_and(|mark| mark < it.mark))
        })],
        Focus::BareOffset => &[
            ("a bare offset is refused", |scope, State { file, reader, .. }| {
                reader.last.is_some_and(|(lease, _)| !reader.accepts_offset_in(scope, file, lease.into()))
            }),
            (
                "a bare offset is accepted, after a merge if there are leases enough",
                |scope, State { file, reader, .. }| {
                    reader.last.is_some_and(|(lease, _)| {
                        usize::from(lease) + 1 == scope.leases
                            && reader.accepts_offset_in(scope, file, lease.into())
                    }) && (scope.leases == 2 || file.lists(1, 0))
                },
            ),
        ],
        Focus::OffsetOrder => &[("a lease that overlapped another is read", |_, state| {
            state.reader.last.is_some_and(|(lease, _)| lease == 1) && state.file.lists(1, 0)
        })],
        Focus::Trims => &[
            ("a follower is told of a trim", |scope, state| state.reader.is_trimmed(scope, &state.file)),
            ("part of an open lease is trimmed", |_, State { file, .. }| {
                file.leases().iter().any(|it| it.is_open() && it.start < file.start)
            }),
        ],
        Focus::NoLostAnswers => &[("a record is resent after a fence", |_, State { file, .. }| {
            file.leases().iter().any(|it| it.mark > it.start && it.frame(it.start).look_back_to.is_some())
        })],
        Focus::SplitsAndNarrowing => &[
            ("a split begins above an open lease", |scope, State { file, .. }| {
                splits::cuts(scope, file)
                    .any(|cut| file.leases().iter().any(|it| it.is_open() && it.limit <= cut))
            }),
            ("a file that was wide has a maximum width of 1", |_, State { file, .. }| {
                file.width_max == 1 && file.ids().end > 1 && file.lists(1, 0)
            }),
        ],
    };
    let with_three_leases = with_three_leases.iter().filter(|_| scope.leases >= 3);
    // If the only record waits for its answer from the closed lease, the successor has nothing to commit.
    let can_overtake = scope.focus != Focus::NoLostAnswers || scope.records.iter().sum::<u8>() > 1;
    everywhere
        .iter()
        .chain(with_a_closed_lease.iter().filter(|_| can_overtake))
        .chain(with_three_leases)
        .chain(in_focus)
        .map(|&(name, check)| Property::sometimes(name, check))
        .collect()
}
