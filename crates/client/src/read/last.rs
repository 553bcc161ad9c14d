//! Estimating where a file's last records start, and refusing where nobody can know which those are (W7).

use std::collections::{BTreeSet, VecDeque};

use protocol::{ConcurrentLease, Offset, Sequence, Version, WriterId};

use super::dedup::{DedupReader, RecordBatch};
use super::file_scan::FileScanner;
use super::merge::Order;
use super::offset_set::OffsetSet;
use super::position::{Place, Position};
use super::source_file::SourceFile;
use super::unpack::Delivery;
use crate::Error;

/// A file's last records, as they were when counted. A seal may be finalized, or made again, before they are read.
#[derive(Clone, Default)]
pub struct Estimate {
    pub start: Place,
    pub records: u64,
    /// The file has no record before `start`.
    pub is_whole_file: bool,
    /// Those that were resent, and were counted as first copies.
    pub resent: BTreeSet<(WriterId, Sequence)>,
    /// The leases that have any of the records, highest first, each with one of its chunks.
    pub leases: Vec<(Offset, Version)>,
}

impl Estimate {
    /// The position before the records, which are the last before `end`.
    pub fn position(&self, end: &Position) -> Position {
        end.clone().intersection(Position::new(self.start))
    }

    /// The estimate for a file that has too few records, of which the first is at `start`.
    fn of_whole_file(self, start: Place) -> Self {
        Self { start, is_whole_file: true, ..self }
    }

    /// Stops counting the resent records that come after this later record of their writer. A reader that keeps order
    /// won't give those of an honest writer: each is a duplicate whose first copy is provisional or gone, or it stops the reader.
    fn uncount_resends_below(&mut self, (writer, sequence): (WriterId, Sequence)) {
        let overtaken = self.resent.extract_if((writer, Sequence(0))..(writer, sequence), |_| true);
        self.records -= overtaken.count() as u64;
    }
}

impl SourceFile {
    /// Where the `count` newest records before `end` start. It reads a chunk at a time, backwards.
    pub async fn estimate_last(
        &self,
        count: u64,
        end: &Position,
        keeps_order: bool,
    ) -> Result<Estimate, Error> {
        let (mut found, passed) = (Estimate { start: end.head, ..Default::default() }, end.passed());
        // `lowest` is below `found.start` if the lowest record that has been met was counted by its resend.
        let (mut until, mut lowest) = (end.head.offset, end.head);
        while found.records < count
            && let Some((from, lease)) = self.chunk_before(passed.end_below(until)).await?
        {
            let to = end.clone().intersection(Position::before(until));
            let scan = FileScanner::new(self, Order::Bounded, Position::new(Place::boundary(from)), Some(to));
            let mut dedup = DedupReader::new(self, scan, None, Default::default(), Default::default());
            // Each has its place, its id, and whether it was resent. There are enough to make up for every counted resend,
            // which may be met again here, and may then be uncounted.
            let mut last = VecDeque::new();
            let needed = (count - found.records).saturating_add(2 * found.resent.len() as u64);
            loop {
                let RecordBatch { deliveries, .. } = match dedup.next().await {
                    Ok(Some(batch)) => batch,
                    Ok(None) => break,
                    Err(Error::Trimmed { .. }) => return Ok(found.of_whole_file(lowest)),
                    Err(error) => return Err(error),
                };
                for Delivery { frame, is_resent, .. } in deliveries {
                    let newest = frame.records().skip(u64::from(frame.len()).saturating_sub(needed) as usize);
                    last.extend(
                        newest.map(|(place, sequence)| (place, (frame.header.writer, sequence), is_resent)),
                    );
                    last.drain(..(last.len() as u64).saturating_sub(needed) as usize);
                }
            }
            let mut resent = Vec::new();
            while found.records < count
                && let Some((place, id, is_resent)) = last.pop_back()
            {
                lowest = place;
                if keeps_order {
                    found.uncount_resends_below(id);
                }
                if !found.resent.contains(&id) {
                    found.leases.push((from, lease));
                    found.leases.dedup_by_key(|(_, lease)| *lease);
                    (found.start, found.records) = (place, found.records + 1);
                    resent.extend(is_resent.then_some(id));
                }
            }
            found.resent.extend(resent);
            until = from;
        }
        Ok(if found.records < count { found.of_whole_file(lowest) } else { found })
    }

    /// Fails unless the estimate's records are known to be the newest before `end`.
    pub async fn check_estimate(&self, estimate: &Estimate, end: &Position) -> Result<(), Error> {
        if estimate.is_whole_file {
            return Ok(());
        }
        self.check_is_newest(estimate.start.offset, &estimate.leases, &end.passed()).await
    }

    /// Fails unless every record below `start` is older than every record from there on, which are in these `leases`.
    ///
    /// Records have no times. Two are known to be in order only within one lease, or if one's lease precedes the other's.
    pub async fn check_is_newest(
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
