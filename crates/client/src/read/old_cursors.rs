//! What the cursors of releases up to 0.3.0 say of records that a seal could cut, which their readers were given (S16).

use std::collections::{BTreeMap, BTreeSet};

use protocol::messages::layout::LayoutTail;
use protocol::{Offset, Sequence, Version, WriterId, WriterRun};
use serde::{Deserialize, Serialize};

use super::Cursor;
use super::locate::Locator;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::Error;

/// No cursor had more runs than this.
const RUNS_MAX: usize = 1024;

/// Only the offsets are used. A new cursor has one while its reader goes back for [records that were put back](super::reopened).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvisionalDeliveries {
    runs: BTreeSet<WriterRun>,
    pub last_offsets: BTreeSet<Offset>,
}

impl ProvisionalDeliveries {
    /// Some records that were delivered. A seal keeps a prefix, so while these are there, so are all the others.
    pub fn offsets(&self) -> impl Iterator<Item = Offset> {
        self.runs.iter().map(|run| run.last_offset).chain(self.last_offsets.iter().copied())
    }

    /// The count of last offsets, those offsets, and four numbers for each run. An empty set has no numbers.
    pub fn to_numbers(&self) -> impl Iterator<Item = u64> {
        let count = self.offsets().next().map(|_| self.last_offsets.len() as u64);
        let runs =
            self.runs.iter().flat_map(|run| [run.writer.0, run.first.0, run.last.0, run.last_offset.0]);
        count.into_iter().chain(self.last_offsets.iter().map(|offset| offset.0)).chain(runs)
    }

    pub fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let Some((count, numbers)) = numbers.split_first() else { return Some(Self::default()) };
        let (last_offsets, numbers) = numbers.split_at_checked(usize::try_from(*count).ok()?)?;
        let (runs, []) = numbers.as_chunks() else { return None };
        let run = |&[writer, first, last, offset]: &[u64; 4]| WriterRun {
            writer: WriterId(writer),
            first: Sequence(first),
            last: Sequence(last),
            last_offset: Offset(offset),
        };
        let last_offsets = last_offsets.iter().copied().map(Offset).collect();
        (runs.len() <= RUNS_MAX).then(|| Self { runs: runs.iter().map(run).collect(), last_offsets })
    }
}

impl SourceFile {
    /// The cursor without its provisional deliveries, in a file whose last amendment is `amended`. A reopened seal needs them.
    pub async fn settle(&self, mut cursor: Cursor, amended: Version) -> Result<Cursor, Error> {
        if !self.allows_repeats {
            self.check_not_cut(&cursor.provisional_deliveries).await?;
        }
        if amended <= cursor.amended {
            cursor.provisional_deliveries = ProvisionalDeliveries::default();
        }
        Ok(cursor)
    }

    /// Waits until no seal can cut these deliveries, and fails if one has. Their resent copies would then be delivered too.
    async fn check_not_cut(&self, deliveries: &ProvisionalDeliveries) -> Result<(), Error> {
        let mut last_in_chunks = BTreeMap::new();
        for offset in deliveries.offsets() {
            let last = last_in_chunks.entry(self.chunk_size.index_of(offset)).or_insert(offset);
            *last = offset.max(*last);
        }
        for (index, offset) in last_in_chunks {
            self.await_committed(offset).await?;
            let layout = self.locate(index, 1).await?;
            let is_stored = layout.chunks.first().is_some_and(|chunk| {
                let has_offset =
                    chunk.digest.padded || self.chunk_size.position_of(offset) < chunk.digest.length;
                chunk.handle.index == index && has_offset
            });
            let is_open = matches!(&layout.tail, LayoutTail::Open(lease) if lease.unrecorded <= index);
            let was_trimmed = offset < layout.start && !layout.cuts.iter().any(|cut| cut.contains(&offset));
            if !(is_stored || is_open || was_trimmed) {
                runtime::cover("an old cursor had records that a seal has cut");
                return Err(Error::MayRepeat { offset });
            }
        }
        Ok(())
    }

    async fn await_committed(&self, offset: Offset) -> Result<(), Error> {
        let mut locator = Locator::new(self.clone(), ReadMode::Search);
        loop {
            match locator.next(offset, Offset(offset.0.saturating_add(1))).await {
                Ok(_) | Err(Error::Trimmed { .. }) => return Ok(()),
                Err(error) => locator.handle_failure(error).await?,
            }
        }
    }
}
