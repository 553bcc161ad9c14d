//! A file's leases as the catalog knows them, and the view of them that the real tally is given.

use coordinator::catalog::tallies::{CountedChunk, FileView, Standing};
use protocol::messages::numbers::ChunkOrdinal;
use protocol::{ChunkIndex, Version};

use super::Shortcut;

pub const FRAMES_PER_CHUNK: u8 = 2;
pub const CHUNKS_PER_LEASE: u8 = 2;
/// More records than a lease's range can hold.
const CAPACITY: u64 = 100;

/// One stored copy of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub lease: u8,
    pub frame: u8,
    pub nth_in_frame: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    #[default]
    Open,
    /// It has ended, and still commits the frames that it took (W9).
    Closed,
    Skipped,
    Provisional,
    Final,
    /// It was trimmed whole, or only a lost history knew of it.
    Forgotten,
}

/// Each count here is of frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lease {
    pub id: u8,
    pub stage: Stage,
    /// A bit for each earlier lease that it overlaps. `None` if it is exclusive.
    pub overlaps: Option<u8>,
    pub reported: u8,
    /// How much of it is in the chunk table, or was before a trim.
    pub recorded: u8,
    /// How much of that can no longer change, until its seal is final. It is a whole number of chunks.
    pub decided: u8,
    pub trimmed_chunks: u8,
    /// The frame that readers find a void in place of.
    pub void: Option<u8>,
    pub can_be_reopened: bool,
    pub are_disks_destroyed: bool,
}

impl Lease {
    pub fn version(&self) -> Version {
        Version(u32::from(self.id) + 1)
    }

    pub fn index(&self, nth_chunk: u8) -> ChunkIndex {
        ChunkIndex((self.id * CHUNKS_PER_LEASE + nth_chunk).into())
    }

    /// Each chunk's first frame is a pack of two records.
    pub fn records(&self, frames: std::ops::Range<u8>) -> impl Iterator<Item = Record> + use<> {
        let Self { id: lease, void, .. } = *self;
        let frames = frames.filter(move |frame| void != Some(*frame));
        frames.flat_map(move |frame| {
            (0..2 - frame % 2).map(move |nth_in_frame| Record { lease, frame, nth_in_frame })
        })
    }

    pub fn stored_records(&self) -> impl Iterator<Item = Record> {
        self.records(self.trimmed_chunks * FRAMES_PER_CHUNK..self.recorded)
    }

    pub fn place_of(&self, frame: u8) -> ChunkOrdinal {
        let before = self.records(frame - frame % FRAMES_PER_CHUNK..frame);
        ChunkOrdinal { chunk: self.index(frame / FRAMES_PER_CHUNK), ordinal: before.count() as u32 }
    }

    pub fn chunks(&self) -> impl Iterator<Item = CountedChunk> {
        (self.trimmed_chunks..self.recorded.div_ceil(FRAMES_PER_CHUNK)).map(|nth| {
            let frames = nth * FRAMES_PER_CHUNK..self.recorded.min((nth + 1) * FRAMES_PER_CHUNK);
            CountedChunk {
                index: self.index(nth),
                lease: self.version(),
                records: self.records(frames).count() as u32,
            }
        })
    }

    pub fn is_unsealed(&self) -> bool {
        self.stage <= Stage::Skipped
    }

    pub fn overlaps(&self, earlier: u8) -> bool {
        self.overlaps.is_some_and(|bits| bits >> earlier & 1 == 1)
    }
}

/// A shortcut is taken by telling the tally something that isn't so.
pub struct View<'a> {
    pub leases: &'a [Lease],
    pub shortcut: Option<Shortcut>,
}

impl View<'_> {
    fn owner_of(&self, chunk: ChunkIndex) -> Option<&Lease> {
        self.leases.get(chunk.0 as usize / usize::from(CHUNKS_PER_LEASE))
    }
}

impl FileView for View<'_> {
    fn chunks(&self, from: ChunkIndex) -> impl Iterator<Item = CountedChunk> {
        self.leases.iter().flat_map(Lease::chunks).filter(move |chunk| chunk.index >= from)
    }

    fn lease_after(&self, past: Version, _: ChunkIndex) -> Option<(Version, ChunkIndex)> {
        self.leases.iter().filter(|lease| lease.version() > past).find_map(|lease| {
            let first = if lease.is_unsealed() { lease.index(0) } else { lease.chunks().next()?.index };
            Some((lease.version(), first))
        })
    }

    fn lease_at(&self, chunk: ChunkIndex) -> Option<Version> {
        self.owner_of(chunk).map(Lease::version)
    }

    fn overlaps(&self, first: ChunkIndex, earlier: Version) -> bool {
        let passes_any = self.shortcut == Some(Shortcut::PassAnyConcurrentLease);
        self.owner_of(first)
            .is_some_and(|it| it.overlaps(earlier.0 as u8 - 1) || (passes_any && it.overlaps.is_some()))
    }

    fn standing(&self, version: Version) -> Standing {
        let lease = &self.leases[version.0 as usize - 1];
        let undecided = |from| Standing::Undecided { from, are_disks_destroyed: lease.are_disks_destroyed };
        let from = lease.place_of(lease.decided).chunk;
        match (lease.stage, self.shortcut) {
            (Stage::Open | Stage::Closed, _) => Standing::Open {
                reported: lease.place_of(lease.reported),
                capacity: CAPACITY,
                may_have_base: lease.overlaps.is_none()
                    && (lease.trimmed_chunks == 0 || self.shortcut == Some(Shortcut::GiveATrimmedLeaseABase)),
            },
            (Stage::Skipped, Some(Shortcut::PassASkippedLease))
            | (Stage::Provisional, Some(Shortcut::NumberAProvisionalSeal))
            | (Stage::Final | Stage::Forgotten, _) => Standing::Final,
            (Stage::Skipped, _) => undecided(from),
            (Stage::Provisional, _) => {
                lease.chunks().find(|it| it.index >= from).map_or(Standing::Final, |it| undecided(it.index))
            }
        }
    }
}
