//! Which records a consumer has committed, by writer and sequence number (T11).
//!
//! A look-back can't judge a resend whose first copy has been trimmed or lost. For the latest writers this can.

use serde::{Deserialize, Serialize};

use crate::{Offset, WriterRun};

/// A batch's receipt has such a list, and has to fit in a URL.
pub const COMMITTED_RUNS_MAX: usize = 64;

/// A set of records. A pool commits its batches in any order, so one writer may have several runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedRecords {
    pub runs: Vec<WriterRun>,
    /// The set may also have any record below this offset.
    pub unlisted_below: Offset,
}

impl CommittedRecords {
    pub fn add(&mut self, mut new: WriterRun) {
        self.runs.retain(|run| {
            let touches = run.writer == new.writer
                && run.first.0 <= new.last.0.saturating_add(1)
                && new.first.0 <= run.last.0.saturating_add(1);
            if touches {
                new.first = new.first.min(run.first);
                new.last = new.last.max(run.last);
                new.last_offset = new.last_offset.max(run.last_offset);
            }
            !touches
        });
        self.runs.push(new);
        self.keep_newest(COMMITTED_RUNS_MAX);
    }

    pub fn add_all(&mut self, other: &Self) {
        self.unlisted_below = self.unlisted_below.max(other.unlisted_below);
        other.runs.iter().for_each(|run| self.add(*run));
    }

    /// Lists only the `count` runs that end at the highest offsets.
    pub fn keep_newest(&mut self, count: usize) {
        while self.runs.len() > count
            && let Some(oldest) = (0..self.runs.len()).min_by_key(|nth| self.runs[*nth].last_offset)
        {
            let end = Offset(self.runs.swap_remove(oldest).last_offset.0.saturating_add(1));
            self.unlisted_below = self.unlisted_below.max(end);
        }
    }
}

#[test]
fn runs_join_in_any_order_and_a_forgotten_one_raises_the_bound() {
    use crate::{Sequence, WriterId};

    let run = |writer, first, last| WriterRun {
        writer: WriterId(writer),
        first: Sequence(first),
        last: Sequence(last),
        last_offset: Offset(100 * writer + last),
    };
    let mut records = CommittedRecords::default();
    [run(1, 6, 9), run(2, 3, 5), run(1, 0, 2)].into_iter().for_each(|it| records.add(it));
    assert_eq!(records.runs, [run(1, 6, 9), run(2, 3, 5), run(1, 0, 2)]);
    records.add(run(1, 3, 5));
    assert_eq!(records.runs, [run(2, 3, 5), run(1, 0, 9)]);
    records.keep_newest(1);
    assert_eq!(records, CommittedRecords { runs: vec![run(2, 3, 5)], unlisted_below: Offset(110) });
}
