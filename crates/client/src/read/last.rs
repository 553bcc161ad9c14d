//! Finding where a file's last records start, and refusing where nobody can know which those are (W7).

use std::collections::VecDeque;

use protocol::verdict::Marking;
use protocol::{Offset, Version};

use super::ReadOptions;
use super::file_scan::FileScanner;
use super::gaps::Gaps;
use super::judged::JudgedReader;
use super::merge::Order;
use super::offset_set::OffsetSet;
use super::position::{Place, Position};
use super::source_file::SourceFile;
use crate::Error;

/// A file's last records. Nothing that a reader is given can change, so one that begins at `start` gets just these.
#[derive(Default)]
pub struct LastRecords {
    pub start: Place,
    /// The file has no record before `start`.
    pub is_whole_file: bool,
    /// The leases that have any of the records, highest first, each with one of its chunks.
    leases: Vec<(Offset, Version)>,
}

impl SourceFile {
    /// Finds the `count` newest records before `end`, in a file whose last amendment is `amended`.
    pub async fn find_last(
        &self,
        count: u64,
        end: &Position,
        amended: Version,
    ) -> Result<LastRecords, Error> {
        let amendments = if amended > Version(0) { self.list_amendments().await? } else { Vec::new() };
        // The read itself stops at any gap among its records, or names it.
        let source = Self { marking: Marking::new(&amendments), gaps: Gaps::default(), ..self.clone() };
        let found = source.count_back(count, end).await?;
        if !found.is_whole_file {
            self.check_is_newest(found.start.offset, &found.leases, &end.passed()).await?;
        }
        Ok(found)
    }

    /// It reads a chunk at a time, backwards.
    async fn count_back(&self, mut count: u64, end: &Position) -> Result<LastRecords, Error> {
        let (mut found, passed) = (LastRecords { start: end.head, ..Default::default() }, end.passed());
        let mut until = end.head.offset;
        while count > 0
            && let Some((from, lease)) = self.chunk_before(passed.end_below(until)).await?
        {
            let to = end.clone().intersection(Position::before(until));
            let places = match self.last_places(count, from, to).await {
                Err(Error::Trimmed { .. }) => break,
                places => places?,
            };
            if let Some(first) = places.front() {
                found.start = *first;
                found.leases.push((from, lease));
                found.leases.dedup_by_key(|(_, lease)| *lease);
            }
            count -= places.len() as u64;
            until = from;
        }
        Ok(LastRecords { is_whole_file: count > 0, ..found })
    }

    /// The places of up to `count` of the last records in the chunk at `from`. A doubtful one counts, since the read gives it or stops.
    async fn last_places(&self, count: u64, from: Offset, to: Position) -> Result<VecDeque<Place>, Error> {
        let scan = FileScanner::new(self, Order::Bounded, Position::new(Place::boundary(from)), Some(to));
        let mut reader = JudgedReader::new(self, scan, &ReadOptions::default(), None);
        reader.is_counting = true;
        let mut places = VecDeque::new();
        while let Some(batch) = reader.next().await? {
            for frame in batch.deliveries.iter().map(|it| &it.frame) {
                let unwanted = u64::from(frame.len()).saturating_sub(count) as u32;
                places.extend((unwanted..frame.len()).map(|nth| frame.place_of(nth)));
                places.drain(..(places.len() as u64).saturating_sub(count) as usize);
            }
        }
        Ok(places)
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
        for &(chunk, _) in leases.iter().rev().take(2) {
            overlaps.extend(self.concurrent_lease_at(chunk).await?.into_iter().flat_map(|it| it.overlaps));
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
            let lease = self.concurrent_lease_at(chunk).await?;
            until = lease.map_or(chunk, |lease| self.chunk_size.start_of(lease.chunks.start).min(chunk));
        }
        Ok(())
    }
}
