//! What a cursor's readers have delivered of the writers that they saw last (S16).
//!
//! A look-back can't judge a resend whose first copy has been trimmed or lost. For these writers the cursor can.

use protocol::{Sequence, WriterId, WriterRun};
use serde::{Deserialize, Serialize};

/// No cursor lists more writers than this, since it has to fit in a URL.
const WRITERS_MAX: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentWriters {
    /// One for each writer, starting with the writer that was seen longest ago.
    runs: Vec<Run>,
    /// No record of any other writer has been delivered.
    is_complete: bool,
}

/// The writer's records from `first` to `last` have been delivered, and none after those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    writer: WriterId,
    first: Sequence,
    last: Sequence,
}

impl RecentWriters {
    /// For a reader that continues from no delivery.
    pub fn complete() -> Self {
        Self { runs: Vec::new(), is_complete: true }
    }

    /// The form that a cursor has, in which an empty list claims nothing.
    pub fn saved(&self) -> Self {
        if self.runs.is_empty() { Self::default() } else { self.clone() }
    }

    /// Whether a record has been delivered, if that is known.
    pub fn was_delivered(&self, writer: WriterId, sequence: Sequence) -> Option<bool> {
        match self.runs.iter().find(|run| run.writer == writer) {
            Some(run) => (run.first <= sequence).then_some(sequence <= run.last),
            None => self.is_complete.then_some(false),
        }
    }

    /// Notes delivered records, and keeps at most `limit` writers.
    pub fn handle_delivery(&mut self, delivered: WriterRun, is_resent: bool, limit: usize) {
        let WriterRun { writer, first, last, .. } = delivered;
        let known = self.runs.iter().rposition(|run| run.writer == writer).map(|at| self.runs.remove(at));
        let run = match known {
            Some(run) if last <= run.last => run,
            Some(run) if first <= run.last + 1 => Run { last, ..run },
            // If repeats were allowed, a later record of this forgotten writer may have been delivered.
            None if is_resent && !self.is_complete => return,
            _ => Run { writer, first, last },
        };
        self.runs.push(run);
        let excess = self.runs.len().saturating_sub(limit.min(WRITERS_MAX));
        if excess > 0 {
            self.runs.drain(..excess);
            self.is_complete = false;
        }
    }

    /// Whether it is complete, and three numbers for each writer. An empty list has no numbers.
    pub fn to_numbers(&self) -> impl Iterator<Item = u64> {
        let flag = (!self.runs.is_empty()).then_some(self.is_complete.into());
        flag.into_iter().chain(self.runs.iter().flat_map(|run| [run.writer.0, run.first.0, run.last.0]))
    }

    pub fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let Some((&flag, numbers)) = numbers.split_first() else { return Some(Self::default()) };
        let (runs, []) = numbers.as_chunks() else { return None };
        let run = |&[writer, first, last]: &[u64; 3]| Run {
            writer: WriterId(writer),
            first: Sequence(first),
            last: Sequence(last),
        };
        (flag <= 1 && runs.len() <= WRITERS_MAX)
            .then(|| Self { runs: runs.iter().map(run).collect(), is_complete: flag == 1 })
    }
}
