//! When a reader of a file at rest must stop at a void with `Lost`, and when it may stop at a resent record with `OutOfOrder` or `MayRepeat` (S16).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use client::Error;
use protocol::Offset;

use super::Contents;

/// What has become of a record's first copy.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Hole {
    Void,
    Trim,
    /// A reopened seal has put it back before the reader's start, where it doesn't count (S16).
    PutBack,
}

/// A file as its replicas hold it, once nothing changes it any more.
pub(crate) struct FileAtRest<'a> {
    pub contents: &'a Contents,
    /// The lower bound of each frame that is marked as resent, whether or not any copy of it was acknowledged.
    pub bounds: BTreeMap<Offset, Offset>,
    pub voids: Vec<Range<Offset>>,
    /// The starts of the voids that are on the disks, and that readers must be told of.
    pub losses: BTreeSet<Offset>,
    pub released_below: Offset,
    pub are_trims_orderly: bool,
    pub reopened: Vec<Range<Offset>>,
}

impl FileAtRest<'_> {
    /// Judges a reader that went from `from` to the end of the file with no error.
    pub fn on_clean_end(&self, from: Offset) {
        let passed = self.losses.range(from.max(self.released_below)..).next();
        require!(passed.is_none(), "a reader from {from} passed the void at {passed:?} in silence");
    }

    /// The hole that justifies this error of a reader that began at `from`, if one does.
    pub fn cause_of(&self, error: &Error, from: Offset) -> Option<Hole> {
        if let Error::Lost { from: lost, to } = *error {
            let is_loss = self.voids.iter().any(|void| void.start == lost);
            return (is_loss && from < to && self.contents.range(lost..to).next().is_none())
                .then_some(Hole::Void);
        }
        let (Error::MayRepeat { offset } | Error::OutOfOrder { offset }) = *error else { return None };
        let (record, &bound) = (self.contents.get(&offset)?, self.bounds.get(&offset)?);
        let earlier = || self.contents.range(..offset).filter(|(_, other)| other.writer == record.writer);
        if let Some((copy, _)) = earlier().rfind(|(_, other)| *other == record) {
            let is_hidden =
                *copy < from && self.reopened.iter().any(|it| it.contains(copy) && it.contains(&from));
            let is_late = earlier().any(|(at, other)| *at >= from && other.sequence > record.sequence);
            return (is_hidden && is_late && matches!(error, Error::OutOfOrder { .. }))
                .then_some(Hole::PutBack);
        }
        let has_void = |above, below| self.voids.iter().any(|void| above < void.end && void.start < below);
        if matches!(error, Error::MayRepeat { .. }) {
            // The reader had nothing from before its start, or from what was trimmed.
            return has_void(bound.max(from), offset).then_some(Hole::Void);
        }
        // A verdict doesn't say where the later record is, and whoever read up to `from` may have had it.
        let (&later, _) = earlier().rfind(|(_, other)| from <= offset && other.sequence > record.sequence)?;
        // A trim that was only asked for leaves no hole.
        let is_trimmed = bound < self.released_below && self.contents.range(..=bound).next().is_none();
        has_void(bound, later)
            .then_some(Hole::Void)
            .or((is_trimmed && !self.are_trims_orderly).then_some(Hole::Trim))
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Sequence, WriterId};

    use super::*;
    use crate::history::RecordId;

    /// One writer's records are at offsets 10, 20 and 30. The last was resent, and first sent at offset 10.
    fn cause(sequences: [u64; 3], void: u64, from: u64, stop: fn(Offset) -> Error) -> Option<Hole> {
        let record = |sequence| RecordId { writer: WriterId(1), sequence: Sequence(sequence) };
        let file = FileAtRest {
            contents: &[10, 20, 30].map(Offset).into_iter().zip(sequences.map(record)).collect(),
            bounds: [(Offset(30), Offset(10))].into(),
            voids: vec![Offset(void)..Offset(void + 5)],
            losses: [Offset(void)].into(),
            released_below: Offset(0),
            are_trims_orderly: false,
            reopened: vec![Offset(10)..Offset(25)],
        };
        file.cause_of(&stop(Offset(30)), Offset(from))
    }

    #[test]
    fn a_void_justifies_a_stop_only_where_it_can_have_taken_the_first_copy() {
        let late = |offset| Error::OutOfOrder { offset };
        let may_repeat = |offset| Error::MayRepeat { offset };
        assert_eq!(cause([0, 2, 1], 15, 0, late), Some(Hole::Void));
        assert_eq!(cause([0, 1, 2], 15, 0, late), None, "no later record came first");
        assert_eq!(cause([0, 2, 1], 15, 21, late), Some(Hole::Void));
        assert_eq!(cause([0, 2, 1], 15, u64::MAX, late), None, "only one record is read");
        assert_eq!(cause([0, 2, 1], 25, 0, late), None, "the void is after the later record");
        assert_eq!(cause([0, 2, 1], 5, 0, late), None, "the void is before the first send");
        assert_eq!(cause([1, 2, 1], 15, 0, late), None, "the first copy is there");

        assert_eq!(cause([1, 2, 1], 35, 15, late), Some(Hole::PutBack));
        assert_eq!(cause([1, 2, 1], 35, 21, late), None, "the later record is before the start");

        assert_eq!(cause([0, 1, 2], 25, 0, may_repeat), Some(Hole::Void));
        assert_eq!(cause([0, 1, 2], 15, 20, may_repeat), None, "the void is before the start");
        assert_eq!(cause([0, 1, 1], 25, 0, may_repeat), None, "the first copy is there");
    }
}
