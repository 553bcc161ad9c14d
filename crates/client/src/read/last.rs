//! Finding a file's last records, and refusing where nobody can know which those are (W7).

use std::collections::{BTreeSet, VecDeque};

use protocol::{ConcurrentLease, Offset, Sequence, Version, WriterId};

use super::dedup::{DedupReader, RecordBatch};
use super::file_scan::{FileScanner, Order};
use super::offset_set::OffsetSet;
use super::position::{Place, Position};
use super::source_file::SourceFile;
use crate::Error;

/// A file's last records, as they were when counted. A seal may be finalized, or made again, before they are read.
#[derive(Default)]
pub struct LastRecords {
    pub start: Offset,
    pub records: u64,
    /// Those that were resent, and were counted as first copies.
    pub resent: BTreeSet<(WriterId, Sequence)>,
}

impl SourceFile {
    /// Where the `count` newest records before `end` start. It reads a chunk at a time, backwards.
    pub async fn find_last(&self, count: u64, end: &Position) -> Result<LastRecords, Error> {
        let (mut found, passed) =
            (LastRecords { start: end.head.offset, ..Default::default() }, end.passed());
        let mut until = end.head.offset;
        // The leases that have any of those records, highest first, each with one of its chunks.
        let mut leases = Vec::new();
        while found.records < count
            && let Some((from, lease)) = self.chunk_before(passed.end_below(until)).await?
        {
            let to = end.clone().intersection(Position::before(until));
            let scan = FileScanner::new(self, Order::Bounded, Position::new(Place::boundary(from)), Some(to));
            let mut dedup = DedupReader::new(self, scan, None, Default::default(), Default::default());
            // Each has its offset, and its writer and sequence too if it was resent.
            let mut last = VecDeque::new();
            loop {
                let RecordBatch { records, resent, .. } = match dedup.next().await {
                    Ok(Some(batch)) => batch,
                    Ok(None) => break,
                    Err(Error::Trimmed { .. }) => return Ok(found),
                    Err(error) => return Err(error),
                };
                let with_ids = records.iter().map(|record| (record.offset, (record.writer, record.sequence)));
                for (offset, id) in with_ids.filter(|(_, id)| !found.resent.contains(id)) {
                    last.push_back((offset, resent.binary_search(&offset).is_ok().then_some(id)));
                }
                last.drain(..(last.len() as u64).saturating_sub(count - found.records) as usize);
            }
            if !last.is_empty() {
                leases.push((from, lease));
                leases.dedup_by_key(|(_, lease)| *lease);
            }
            found.records += last.len() as u64;
            (found.start, until) = (last.front().map_or(found.start, |(offset, _)| *offset), from);
            found.resent.extend(last.into_iter().filter_map(|(_, id)| id));
        }
        if found.records == count {
            self.check_is_newest(found.start, &leases, &passed).await?;
        }
        Ok(found)
    }

    /// Fails unless every record below `start` is older than every record from there on, which are in these `leases`.
    ///
    /// Records have no times. Two are known to be in order only within one lease, or if one's lease precedes the other's.
    async fn check_is_newest(
        &self,
        start: Offset,
        leases: &[(Offset, Version)],
        passed: &OffsetSet,
    ) -> Result<(), Error> {
        // A lease that precedes one precedes all that are granted after it, so the lowest two stand for the rest.
        let mut overlaps = Vec::new();
        for &(chunk, version) in leases.iter().rev().take(2) {
            overlaps
                .extend(self.concurrent_lease(chunk, version).await?.into_iter().flat_map(|it| it.overlaps));
        }
        let Some(&lowest) = overlaps.iter().min() else { return Ok(()) };
        let mut until = start;
        while let Some((chunk, version)) = self.chunk_before(passed.end_below(until)).await?
            && version >= lowest
        {
            // An open lease is shown with its whole range, of which only the part below its mark holds records.
            if !passed.contains(chunk) {
                until = chunk;
                continue;
            }
            if overlaps.contains(&version) {
                return Err(Error::AmbiguousLast);
            }
            let lease = self.concurrent_lease(chunk, version).await?;
            until = lease.map_or(chunk, |lease| self.chunk_size.start_of(lease.chunks.start).min(chunk));
        }
        Ok(())
    }

    /// The lease of this version that has the chunk at `chunk`, unless it is exclusive.
    async fn concurrent_lease(
        &self,
        chunk: Offset,
        version: Version,
    ) -> Result<Option<ConcurrentLease>, Error> {
        let layout = self.locate(self.chunk_size.index_of(chunk), 1).await?;
        Ok(layout.concurrent.into_iter().find(|lease| lease.version == version))
    }
}
