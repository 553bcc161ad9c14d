//! The sequence numbers of one writer that a reader has seen a copy of.

use protocol::Sequence;
use protocol::messages::data::MAX_OUTSTANDING_RECORDS;

/// A set's runs beyond this many count against its reader's limit.
const RUNS_FREE: usize = 16;

/// The runs of consecutive numbers, each as its first and its last. They are in order, and no two touch.
///
/// It holds no number that wasn't inserted. A later record is no proof of an earlier one, whose copy may be gone. It
/// forgets only a run that has too many others above it to be outstanding, which no writer resends (S8). How far below them it
/// is says nothing, since a pack of any length counts as one outstanding record.
#[derive(Default)]
pub struct SequenceSet(Vec<(u64, u64)>);

impl SequenceSet {
    pub fn contains(&self, Sequence(number): Sequence) -> bool {
        self.0.get(self.0.partition_point(|run| run.1 < number)).is_some_and(|run| run.0 <= number)
    }

    pub fn insert(&mut self, Sequence(first): Sequence, Sequence(last): Sequence) {
        match self.0.last_mut() {
            Some((_, highest)) if highest.checked_add(1) == Some(first) => *highest = last,
            _ => self.insert_run((first, last)),
        }
    }

    /// How many runs it has beyond those that any set may have.
    pub fn extra_runs(&self) -> usize {
        self.0.len().saturating_sub(RUNS_FREE)
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(u64, u64)>()
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|run| self.insert_run(run));
    }

    fn insert_run(&mut self, new: (u64, u64)) {
        let lowest = self.0.partition_point(|run| run.1.saturating_add(1) < new.0);
        let touched = lowest..self.0.partition_point(|run| run.0 <= new.1.saturating_add(1));
        let joined =
            self.0[touched.clone()].iter().fold(new, |all, run| (all.0.min(run.0), all.1.max(run.1)));
        self.0.splice(touched, [joined]);

        self.0.drain(..self.0.len().saturating_sub(MAX_OUTSTANDING_RECORDS as usize));
    }
}

#[test]
fn a_set_remembers_every_pack_that_may_be_outstanding_and_no_more() {
    let mut set = SequenceSet::default();
    for pack in 0..=MAX_OUTSTANDING_RECORDS {
        assert_eq!(set.contains(Sequence(0)), pack > 0);
        set.insert(Sequence(pack * 10_000), Sequence(pack * 10_000 + 5000));
    }
    assert!(!set.contains(Sequence(0)));
}
