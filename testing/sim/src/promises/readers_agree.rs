//! All numbered readers deliver the same records under the same numbers, wherever they start (T9).
//!
//! They may differ only about a record whose first copy has been given up on, or taken by a disorderly trim, since its second
//! copy then takes over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use client::Record;
use protocol::{FileId, Offset, RecordNumber, Sequence, WriterId};

use super::{one_number, read_once};
use crate::Cluster;
use crate::history::RecordId;

/// What all of one file's numbered readers have done.
#[derive(Default)]
pub(crate) struct NumberedReads {
    delivered: BTreeMap<RecordNumber, (Offset, RecordId)>,
    numbers: BTreeMap<RecordId, (RecordNumber, Offset)>,
    /// The end of each range of numbers that some reader passed without a record, by its start.
    passed: BTreeMap<RecordNumber, RecordNumber>,
}

/// One read, by any number of readers that go on from each other.
pub(crate) struct NumberedRead<'a> {
    cluster: &'a Cluster,
    file: FileId,
    /// What had been acknowledged when it began.
    owed: Vec<(Offset, RecordId)>,
    delivered: BTreeSet<RecordId>,
    newest: BTreeMap<WriterId, Sequence>,
    last_number: Option<RecordNumber>,
}

impl<'a> NumberedRead<'a> {
    pub fn begin(cluster: &'a Cluster, file: FileId) -> Self {
        let owed = cluster
            .wire_state
            .borrow_mut()
            .file(file)
            .acknowledged
            .iter()
            .map(|(offset, id)| (*offset, *id))
            .collect();
        Self { cluster, file, owed, delivered: BTreeSet::new(), newest: BTreeMap::new(), last_number: None }
    }

    /// The reader has passed these numbers without a record.
    pub fn pass(&mut self, numbers: Range<RecordNumber>) {
        require!(numbers.start <= numbers.end, "a reader of file {} went back: {numbers:?}", self.file);
        if numbers.is_empty() {
            return;
        }
        let delivered = self.with_reads(|reads| {
            let end = reads.passed.entry(numbers.start).or_insert(numbers.end);
            *end = numbers.end.max(*end);
            Vec::from_iter(reads.delivered.range(numbers).map(|(number, copy)| (*number, *copy)))
        });
        delivered.into_iter().for_each(|(number, (offset, id))| self.check_disagreement(number, offset, id));
    }

    pub fn deliver(&mut self, record: &Record) {
        let (Self { cluster, file, .. }, &Record { offset, writer, sequence, .. }) = (&*self, record);
        let (cluster, file, id) = (*cluster, *file, RecordId { writer, sequence });
        let number = record.number.expect("the read is numbered");
        read_once::on_delivery(cluster, file, record);
        one_number::on_number(cluster, file, number, offset);
        require!(
            self.last_number.replace(number) < Some(number),
            "the numbers of file {file} fell to {number}"
        );
        require!(
            self.newest.insert(writer, sequence) < Some(sequence),
            "number {number} of file {file} is a repeat, or out of order"
        );
        self.delivered.insert(id);
        let ((other_number, other_offset), was_passed) = self.with_reads(|reads| {
            let is_new = reads.delivered.insert(number, (offset, id)).is_none();
            let was_passed = is_new && reads.passed.range(..=number).any(|(_, end)| number < *end);
            (*reads.numbers.entry(id).or_insert((number, offset)), was_passed)
        });
        require!(
            other_number == number || self.may_be_parted(offset.min(other_offset)),
            "{id:?} of file {file} was delivered as both number {other_number} and {number}"
        );
        if was_passed {
            self.check_disagreement(number, offset, id);
        }
    }

    /// The read has gone from the file's beginning to its end.
    pub fn end_whole(self) {
        runtime::cover("a file is read whole in the order of numbers");
        for (offset, id) in &self.owed {
            // A trim that isn't orderly can take the first copy of a record whose acknowledged copy is a duplicate.
            let was_trimmed = || {
                !self.cluster.are_trims_orderly()
                    && one_number::has_trimmed_copy(self.cluster, self.file, *id)
            };
            require!(
                self.delivered.contains(id) || self.may_be_gone(*offset) || was_trimmed(),
                "a numbered read of file {} missed the record at offset {offset}",
                self.file
            );
        }
    }

    /// One reader has delivered this number, and another has passed it.
    fn check_disagreement(&self, number: RecordNumber, offset: Offset, id: RecordId) {
        let first_sent = one_number::first_sent(self.cluster, self.file, offset);
        let first_delivered = self.with_reads(|reads| reads.numbers[&id].1);
        require!(
            self.may_be_gone(offset) || self.may_be_parted(first_sent.min(first_delivered)),
            "only some readers of file {} deliver number {number}, at offset {offset}",
            self.file
        );
    }

    /// Whether a first copy at this offset may be gone, while its second is left.
    fn may_be_parted(&self, offset: Offset) -> bool {
        let has_loss = !self.cluster.wire_state.borrow_mut().file(self.file).given_up.is_empty();
        has_loss || (!self.cluster.are_trims_orderly() && self.may_be_gone(offset))
    }

    fn may_be_gone(&self, offset: Offset) -> bool {
        let mut wire_state = self.cluster.wire_state.borrow_mut();
        let file = wire_state.file(self.file);
        offset < file.released_below || !file.given_up.is_empty()
    }

    fn with_reads<T>(&self, action: impl FnOnce(&mut NumberedReads) -> T) -> T {
        action(&mut self.cluster.wire_state.borrow_mut().file(self.file).numbers.reads)
    }
}
