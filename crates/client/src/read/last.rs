//! Finding where a file's last records start, and refusing where nobody can know which those are (W7).

use std::collections::VecDeque;

use protocol::verdict::Marking;
use protocol::{Offset, Version};

use super::ReadOptions;
use super::file_scan::FileScanner;
use super::frame::Frame;
use super::gaps::Gaps;
use super::judged::JudgedReader;
use super::merge::Order;
use super::offset_set::OffsetSet;
use super::position::{Place, Position};
use super::source_file::SourceFile;
use crate::Error;

/// No more places than this are held, since a compressed chunk can have tens of millions of records.
const PLACES_MAX: u64 = 4096;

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
            let last = match self.last_in_chunk(count, from, to).await {
                Err(Error::Trimmed { .. }) => break,
                last => last?,
            };
            if let Some((first, records)) = last {
                found.start = first;
                count -= records;
                found.leases.push((from, lease));
                found.leases.dedup_by_key(|(_, lease)| *lease);
            }
            until = from;
        }
        Ok(LastRecords { is_whole_file: count > 0, ..found })
    }

    /// Where up to `count` of the last records in the chunk at `from` begin, and how many they are.
    async fn last_in_chunk(
        &self,
        count: u64,
        from: Offset,
        to: Position,
    ) -> Result<Option<(Place, u64)>, Error> {
        let (mut first, mut total, mut places) = (None, 0, VecDeque::new());
        let kept = if count <= PLACES_MAX { count } else { 0 };
        self.visit_frames(from, to.clone(), |frame| {
            first = first.or(Some(frame.place_of(0)).filter(|_| frame.len() > 0));
            total += u64::from(frame.len());
            let unwanted = u64::from(frame.len()).saturating_sub(kept) as u32;
            places.extend((unwanted..frame.len()).map(|nth| frame.place_of(nth)));
            places.drain(..(places.len() as u64).saturating_sub(kept) as usize);
        })
        .await?;
        if total <= count {
            return Ok(first.map(|first| (first, total)));
        }
        let (mut start, mut before) = (places.front().copied(), total - count);
        if start.is_none() {
            self.visit_frames(from, to, |frame| match before.checked_sub(frame.len().into()) {
                Some(rest) => before = rest,
                None => start = start.or(Some(frame.place_of(before as u32))),
            })
            .await?;
        }
        Ok(start.map(|start| (start, count)))
    }

    /// A doubtful frame is among them, since the read gives it or stops.
    async fn visit_frames(
        &self,
        from: Offset,
        to: Position,
        mut visit: impl FnMut(&Frame),
    ) -> Result<(), Error> {
        let scan = FileScanner::new(self, Order::Bounded, Position::new(Place::boundary(from)), Some(to));
        let mut reader = JudgedReader::new(self, scan, &ReadOptions::default(), None);
        reader.is_counting = true;
        while let Some(batch) = reader.next().await? {
            batch.deliveries.iter().for_each(|it| visit(&it.frame));
        }
        Ok(())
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
