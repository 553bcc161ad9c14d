//! The rules for a chain of readers, each of which goes on from the one before (S16).

use std::collections::{BTreeMap, BTreeSet};

use tallyfs_client::{Error, Offset, Record};

use super::Run;
use super::world::{Copy, Id};

/// What a chain has given so far.
#[derive(Clone, Default)]
pub struct Chain {
    given: BTreeSet<Id>,
    newest: BTreeMap<char, usize>,
    given_offsets: BTreeSet<Offset>,
    /// The given copies whose leases had ended when it allowed repeats. It may have passed their seals unchecked.
    unguarded: BTreeSet<Offset>,
    /// The offsets of the copies that are before its start.
    pub before_start: BTreeSet<Offset>,
    /// The records that had been committed when it began at the file's end.
    pub not_owed: BTreeSet<Id>,
    /// It gives nothing below this.
    pub lowest: Offset,
    /// What it has done, for the message of a failure.
    pub log: Vec<String>,
}

impl Chain {
    pub fn is_empty(&self) -> bool {
        self.given.is_empty()
    }

    #[track_caller]
    fn require(&self, run: &Run, holds: bool, broken: std::fmt::Arguments<'_>) {
        assert!(holds, "{broken}\n{}\n{}", self.log.join(" "), run.describe());
    }

    /// Unless repeats are allowed, a record is new, and later than all that its writer has had.
    pub fn give(&mut self, run: &Run, record: &Record, allows_repeats: bool) {
        let id @ (writer, sequence) = (char::from(record.writer.0 as u8), record.sequence.0 as usize);
        self.log.push(format!("{writer}{sequence}@{}", record.offset));
        let is_new = self.given.insert(id);
        let newest = self.newest.get(&writer).copied();
        self.newest.insert(writer, sequence.max(newest.unwrap_or(0)));
        self.given_offsets.insert(record.offset);
        if allows_repeats {
            let copies = run
                .copies(|copy, file| self.given_offsets.contains(&copy.offset) && copy.has_ended_lease(file));
            self.unguarded.extend(copies.iter().map(|copy| copy.offset));
        }
        let is_cut = |copy: &Copy, file: &_| {
            copy.id == id && self.unguarded.contains(&copy.offset) && copy.is_cut(file)
        };
        let allows_repeats = allows_repeats || (!is_new && !run.copies(is_cut).is_empty());
        self.require(run, allows_repeats || is_new, format_args!("a silent repeat of {id:?}"));
        self.require(run, allows_repeats || newest < Some(sequence), format_args!("{id:?} is out of order"));
    }

    /// A reader stops only just after a frame that was cut, or at a resent record with a hole after its bound. It calls that
    /// record late only if it is.
    pub fn stop(&mut self, run: &Run, error: &Error) {
        self.log.push(format!("{error:?}"));
        let (Error::MayRepeat { offset } | Error::OutOfOrder { offset }) = *error else {
            let is_trimmed = matches!(error, Error::Trimmed { .. }) && run.start() > Offset(0);
            return self.require(run, is_trimmed, format_args!("a needless error"));
        };
        let follows_cut = !run.copies(|copy, file| copy.is_cut(file) && copy.end(file) == offset).is_empty();
        if follows_cut && matches!(error, Error::MayRepeat { .. }) {
            return;
        }
        let copies = run.copies(|_, _| true);
        let Copy { id, bound, .. } = *copies.iter().find(|copy| copy.offset == offset).unwrap();
        let bound = bound.unwrap_or(offset);
        let has_hole_from = |from| {
            let lost = run.copies(|copy, file| {
                (from..offset).contains(&copy.offset) && (!copy.is_kept(file) || copy.is_lost(file))
            });
            from < run.start() || !lost.is_empty()
        };
        // A verdict can't tell a later record that was delivered from one that was passed over.
        let is_later = |copy: &Copy| copy.id.0 == id.0 && copy.id.1 > id.1 && copy.offset < offset;
        let is_late = copies.iter().any(is_later) && !self.is_empty();
        let has_cause = match error {
            Error::MayRepeat { .. } => has_hole_from(bound.max(self.lowest)),
            _ => is_late && has_hole_from(bound),
        };
        self.require(run, has_cause, format_args!("a needless stop at {id:?}"));
    }

    /// A chain that has ended has given the record of each of these copies, unless the file kept one before its start.
    pub fn end(&self, run: &Run, owed: &[Copy]) {
        let earlier = run.copies(|copy, file| self.before_start.contains(&copy.offset) && copy.is_kept(file));
        for Copy { id, offset, .. } in owed.iter().filter(|copy| !self.before_start.contains(&copy.offset)) {
            let is_met = self.given.contains(id)
                || self.not_owed.contains(id)
                || earlier.iter().any(|copy| copy.id == *id);
            self.require(run, is_met, format_args!("a silent gap: {id:?} at {offset}"));
        }
    }
}
