//! Charging a reader's tables of writers to a budget, for a process that reads on behalf of many.

use std::fmt::Debug;
use std::sync::Arc;

use protocol::WriterId;

use super::filter::{WriterHistory, Writers};
use crate::Error;

/// What a table may hold without a charge, which is enough for a few thousand writers. Charges grow in steps of this.
const ALLOWANCE_BYTES: usize = 1 << 20;
/// A table's entries are measured again after this many frames, or half as many as it has entries if that is more.
const FRAMES_PER_COUNT_MIN: usize = 4096;

/// Memory that readers share, for [`Config::reader_memory`](crate::Config::reader_memory).
pub trait ReaderMemory: Debug + Send + Sync {
    /// Sets `bytes` aside until the result is dropped, or says why it can't. It must not wait.
    fn reserve(&self, bytes: usize) -> Result<Box<dyn Send + Sync>, String>;
}

/// What one table has been charged. It only grows, as the table's allocation does.
pub(in crate::read) struct TableCharge {
    budget: Option<Arc<dyn ReaderMemory>>,
    reservations: Vec<Box<dyn Send + Sync>>,
    covered_bytes: usize,
    /// What the entries held outside the table when they were last measured.
    entry_bytes: usize,
    frames_since_count: usize,
}

impl TableCharge {
    pub fn new(budget: Option<Arc<dyn ReaderMemory>>) -> Self {
        Self {
            budget,
            reservations: Vec::new(),
            covered_bytes: ALLOWANCE_BYTES,
            entry_bytes: 0,
            frames_since_count: 0,
        }
    }

    /// Charges for a table as it is shown `frame_count` more frames.
    pub(super) fn cover(&mut self, writers: &Writers, frame_count: usize) -> Result<(), Error> {
        self.frames_since_count += frame_count;
        if self.budget.is_some() && self.frames_since_count >= FRAMES_PER_COUNT_MIN.max(writers.len() / 2) {
            self.entry_bytes = writers.values().map(WriterHistory::heap_bytes).sum();
            self.frames_since_count = 0;
        }
        self.grow_to(table_bytes(writers) + self.entry_bytes)
    }

    /// Charges for a table before it takes in the entries of another.
    pub(super) fn cover_merge(
        &mut self,
        writers: &Writers,
        other: &Writers,
        its_charge: &Self,
    ) -> Result<(), Error> {
        let entry_bytes = self.entry_bytes + its_charge.entry_bytes;
        self.grow_to(table_bytes(writers) + table_bytes(other) + entry_bytes)?;
        self.frames_since_count += other.len();
        Ok(())
    }

    /// Charges for this many bytes in all.
    pub fn grow_to(&mut self, bytes: usize) -> Result<(), Error> {
        let Some(budget) = self.budget.as_ref().filter(|_| bytes > self.covered_bytes) else { return Ok(()) };
        let more = (bytes - self.covered_bytes).next_multiple_of(ALLOWANCE_BYTES);
        let reservation = budget.reserve(more).map_err(|reason| {
            Error::Unavailable(format!(
                "there is no memory to remember this many of the file's writers: {reason}"
            ))
        })?;
        self.reservations.push(reservation);
        self.covered_bytes += more;
        Ok(())
    }
}

/// Twice the slots, since a table holds its old allocation too while it grows.
fn table_bytes(table: &Writers) -> usize {
    2 * table.capacity() * size_of::<(WriterId, WriterHistory)>()
}
