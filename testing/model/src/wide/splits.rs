//! A job that reads the file as two splits (W8). Each split has a filter of its own, and they run at different times.

use std::ops::Range;

use super::Shortcut::{SplitAfterAClosedLease, SplitAfterAnUndecidedSeal};
use super::file::{CoordinatorStep, File, Lease, Status};
use super::filter::Filter;
use super::{RECORDS_MAX, Scope, State, WRITERS};

/// The offsets at which the second split may begin: those with nothing below them that a reader could be given and
/// a seal could then drop. An open lease below is no obstacle, since the job reads it only to its mark.
pub fn cuts<'a>(scope: &'a Scope, file: &'a File) -> impl Iterator<Item = u8> + 'a {
    file.leases().iter().flat_map(Lease::readable).filter(|&cut| {
        file.leases().iter().filter(|it| it.start < cut).all(|it| match it.status {
            Status::Open | Status::Finalized => true,
            Status::Closed => scope.takes(SplitAfterAClosedLease),
            Status::Skipped => scope.takes(SplitAfterAnUndecidedSeal),
            Status::Provisional => false,
        })
    })
}

/// Whether the splits give each acknowledged record once and no record twice, at every cut, and whichever of them
/// runs after seals have dropped the tails, or closed leases have drained.
pub fn give_each_record_once(scope: &Scope, state: &State) -> bool {
    let (before, after) = (&state.file, &without_tails(scope, state.file));
    let drained = &drained(state.file);
    let runs = [(before, before), (before, after), (after, before), (before, drained), (drained, before)];
    cuts(scope, before).all(|cut| {
        runs.into_iter().all(|(lower, upper)| {
            let mut copies = [[0; RECORDS_MAX]; WRITERS];
            read(scope, lower, 0..cut, &mut copies);
            read(scope, upper, cut..u8::MAX, &mut copies);
            copies.iter().zip(&state.writers).all(|(copies, writer)| {
                copies.iter().all(|&count| count <= 1) && !copies[..writer.acknowledged.into()].contains(&0)
            })
        })
    })
}

fn without_tails(scope: &Scope, mut file: File) -> File {
    for lease in file.ids() {
        let end = file.leases()[lease].lasting().end;
        file.take(scope, CoordinatorStep::SealAgain { lease, end });
    }
    file
}

fn drained(mut file: File) -> File {
    for lease in file.ids() {
        let it = file.lease_mut(lease);
        if it.status == Status::Closed {
            it.mark = it.end;
        }
    }
    file
}

fn read(scope: &Scope, file: &File, split: Range<u8>, copies: &mut [[u8; RECORDS_MAX]; WRITERS]) {
    let mut filter = Filter::default();
    for (lease, it) in file.leases().iter().enumerate() {
        for offset in it.readable().filter(|offset| split.contains(offset)) {
            let frame = it.frame(offset);
            copies[usize::from(frame.writer)][usize::from(frame.sequence)] +=
                u8::from(filter.is_first(scope, file, lease, offset));
        }
    }
}
