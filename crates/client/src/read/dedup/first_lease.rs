//! The lease that a resent record was first sent to, and the leases that its writer therefore can't have used (W2, W6).
//!
//! Those are most of what lies between a resend and its lower bound: up to a lease's life of the whole file.

use std::ops::Range;

use protocol::{ChunkIndex, Offset, Version};

use crate::Error;
use crate::read::source_file::SourceFile;

/// A concurrent lease, and the later ones that overlap it.
pub struct FirstLease {
    range: Range<Offset>,
    pub overlaps: Vec<Version>,
    /// Their ranges, which come next, since a lease that precedes one precedes all that are granted after it.
    pub overlapped: Range<Offset>,
}

impl FirstLease {
    /// Whether `mark` can only be this lease's. The start of its range is also the last mark of the lease below.
    pub fn has_mark(&self, mark: Offset) -> bool {
        self.range.start < mark && mark < self.range.end
    }

    /// Finds the concurrent lease whose mark `look_back` starts at, and those that overlap it as far as that ends.
    pub async fn find(source: &SourceFile, look_back: Range<Offset>) -> Result<Option<Self>, Error> {
        let start_of = |index: ChunkIndex| source.chunk_size.start_of(index);
        let next_from = async |offset| {
            let layout = source.locate(source.chunk_size.index_of(offset), 1).await?;
            Ok::<_, Error>(layout.concurrent.into_iter().next())
        };
        let Some(first) = next_from(look_back.start).await? else { return Ok(None) };
        let range = start_of(first.chunks.start)..start_of(first.chunks.end);
        let mut found = Self { overlaps: Vec::new(), overlapped: range.end..range.end, range };
        if !found.has_mark(look_back.start) {
            return Ok(None);
        }
        while found.overlapped.end < look_back.end
            && let Some(next) = next_from(found.overlapped.end).await?
            && next.overlaps.contains(&first.version)
            && start_of(next.chunks.end) > found.overlapped.end
        {
            found.overlaps.push(next.version);
            found.overlapped.end = start_of(next.chunks.end);
        }
        Ok(Some(found))
    }
}
