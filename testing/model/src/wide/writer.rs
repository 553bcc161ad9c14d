//! A writer, which moves from lease to lease and resends what it hasn't heard about (W2, W6).

use std::ops::Range;

use super::Shortcut::*;
use super::file::{File, Frame, Lease, Status};
use super::{Focus, RECORDS_MAX, Scope};

/// A record is sent to a lease. If the lease is new to the writer, this is also the move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Append {
    pub writer: usize,
    pub sequence: u8,
    pub lease: usize,
    pub fate: Fate,
}

/// Nobody can see a frame of an open lease before it is committed, so it is committed at once, or else only once its
/// lease has been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Committed,
    Uncommitted,
    /// It isn't stored, and the writer is told so.
    Refused,
    /// It isn't stored, and the writer can't tell.
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Writer {
    pub lease: Option<u8>,
    /// How many records have been committed. Each counts as acknowledged, since the answer could be on its way.
    pub acknowledged: u8,
    /// How many answers the writer had when it last moved.
    answered: u8,
    /// The next record to send to its lease.
    next: u8,
    /// The lower bound of each record that has had a send which wasn't refused (S9).
    bounds: [Option<u8>; RECORDS_MAX],
}

impl Writer {
    /// Whether the writer may send to this lease (W2).
    pub fn may_use(&self, scope: &Scope, file: &File, lease: usize) -> bool {
        let may_move = |own: usize| match scope.shortcut {
            Some(MoveToAnyLaterLease) => !file.leases()[own].is_open() && own < lease,
            Some(JudgePrecedenceByTheListAlone) => !file.leases()[own].is_open() && !file.lists(lease, own),
            _ => file.precedes(own, lease),
        };
        file.leases()[lease].is_open()
            && self.lease.map(usize::from).is_none_or(|own| own == lease || may_move(own))
    }

    pub fn appends(&self, writer: usize, scope: &Scope, file: &File, mut offer: impl FnMut(Append)) {
        for (lease, it) in file.leases().iter().enumerate() {
            if it.end == it.limit || !self.may_use(scope, file, lease) {
                continue;
            }
            let stays = self.lease == Some(lease as u8);
            let sequences = if stays { self.next..self.next + 1 } else { self.restarts(writer, scope, file) };
            for sequence in sequences.filter(|&sequence| sequence < scope.records[writer]) {
                offer(Append { writer, sequence, lease, fate: Fate::Uncommitted });
                if it.mark == it.end {
                    offer(Append { writer, sequence, lease, fate: Fate::Committed });
                }
                if scope.sends_fail {
                    offer(Append { writer, sequence, lease, fate: Fate::Refused });
                }
            }
            // Several sends are in flight, so a later one may be lost while an earlier one is refused.
            for sequence in (self.next..scope.records[writer]).filter(|_| stays && scope.sends_fail) {
                offer(Append { writer, sequence, lease, fate: Fate::Lost });
            }
        }
    }

    /// The records that the writer could begin with at its next lease.
    fn restarts(&self, writer: usize, scope: &Scope, file: &File) -> Range<u8> {
        let is_draining = self.lease.is_some_and(|own| {
            let it = &file.leases()[usize::from(own)];
            it.status == Status::Closed
                && (it.mark..it.end).any(|at| usize::from(it.frame(at).writer) == writer)
        });
        if is_draining && scope.takes(TakeClosingForAnAnswer) {
            self.next..self.next + 1
        } else if scope.focus != Focus::NoLostAnswers {
            self.answered..self.acknowledged + 1
        } else if is_draining && !scope.takes(ResendWhileTheLeaseDrains) {
            0..0
        } else {
            self.acknowledged..self.acknowledged + 1
        }
    }

    pub fn take(&mut self, scope: &Scope, file: &mut File, append: Append) {
        let Append { writer, sequence, lease, fate } = append;
        if self.lease.replace(lease as u8) != Some(lease as u8) {
            (self.answered, self.next) = (sequence, sequence);
            self.bounds[..sequence.into()].fill(None);
        }
        let Lease { start, mark: own_mark, .. } = file.leases()[lease];
        let bound = &mut self.bounds[usize::from(sequence)];
        if fate == Fate::Refused {
            bound.take_if(|_| scope.takes(ForgetTheBoundAtAnyRefusal));
            return;
        }
        // The primary removes the mark from a resend whose bound is within its own lease (S9).
        let own_from = start.saturating_sub(scope.takes(UnmarkAResendBoundedJustBelowTheLease).into());
        let frame = Frame { writer: writer as u8, sequence, look_back_to: bound.filter(|it| *it < own_from) };
        *bound = match scope.shortcut {
            Some(RenewTheBoundAtEachMove) => Some(own_mark),
            Some(BoundByAnyLeasesMark) => bound.or(file.leases().iter().map(|it| it.mark).max()),
            _ => bound.or(Some(own_mark)),
        };
        if fate == Fate::Lost {
            return;
        }
        self.next = sequence + 1;
        file.lease_mut(lease).push(frame);
        if fate == Fate::Committed {
            self.handle_commit(file.commit(lease));
        }
    }

    pub fn handle_commit(&mut self, frame: Frame) {
        self.acknowledged = self.acknowledged.max(frame.sequence + 1);
    }
}
