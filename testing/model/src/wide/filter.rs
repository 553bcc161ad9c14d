//! Which frames of a wide file are duplicates (W6), as a reader would find for itself by looking back.

use super::Shortcut::*;
use super::file::File;
use super::{LEASES_MAX, Scope, WRITERS};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Filter {
    /// For each writer, how many of its records are known to have an earlier copy, or to have been delivered.
    known: [u8; WRITERS],
    /// For each lease, the offset from which look-backs have covered it.
    covered_from: [Option<u8>; LEASES_MAX],
}

impl Filter {
    pub fn new(known: [u8; WRITERS]) -> Self {
        Self { known, ..Self::default() }
    }

    pub fn has_looked_back(&self) -> bool {
        self.covered_from.iter().any(Option::is_some)
    }

    /// Whether the frame at `offset` is its record's first copy. It then counts as scanned.
    pub fn is_first(&mut self, scope: &Scope, file: &File, lease: usize, offset: u8) -> bool {
        let frame = file.leases()[lease].frame(offset);
        let writer = usize::from(frame.writer);
        if let Some(bound) = frame.look_back_to.filter(|_| frame.sequence >= self.known[writer]) {
            self.look_back(scope, file, lease, bound);
        }
        let is_first = frame.look_back_to.is_none() || frame.sequence >= self.known[writer];
        self.known[writer] = self.known[writer].max(frame.sequence + 1);
        is_first
    }

    fn look_back(&mut self, scope: &Scope, file: &File, own: usize, bound: u8) {
        let lowest_covered = self.covered_from.iter().flatten().min().copied();
        for id in (0..own).filter(|&id| file.precedes(id, own) || scope.takes(LookBackThroughEveryLease)) {
            let lease = &file.leases()[id];
            let covered =
                if scope.takes(RememberOneCoveredOffset) { lowest_covered } else { self.covered_from[id] };
            let from = bound.max(lease.start).max(file.start);
            for offset in from..lease.readable().end.min(covered.unwrap_or(u8::MAX)) {
                let frame = lease.frame(offset);
                let known = &mut self.known[usize::from(frame.writer)];
                *known = (*known).max(frame.sequence + 1);
                self.covered_from[id] = Some(from);
            }
        }
    }
}
