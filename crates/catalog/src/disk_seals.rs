//! The seals that rested on disks alone, and the replicas that turn up with more (S11).
//!
//! Beyond the seal of a live replica nothing was acknowledged. But restarted replicas may all have been old images, and
//! a disk that the seal did without may come back. Below level 3 the seal is then reopened.

use protocol::level::{Feature, Since};
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::chunkserver_control::LateFrames;
use protocol::messages::numbers::ChunkOrdinal;
use protocol::messages::width::MAX_WIDTH;
use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, Incarnation, LeaseId, Offset, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::leases::index_after;
use super::{Catalog, Change, DiskNumber, Provisional, Row};

/// A file that has this many forgets those that no longer guard a promise. It is two power cuts of the widest file.
const DISK_SEALS_KEPT: usize = 2 * MAX_WIDTH as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSeal {
    lease: Version,
    /// How many of the lease's three disks weren't destroyed.
    pub witnesses: u8,
    /// `None` if late disks aren't examined for it.
    end: Since<1, Option<SealEnd>>,
    /// How far beyond its end a late disk's frames have been found to go.
    pub found_until: Since<3, Offset>,
    /// Of the disks that weren't destroyed, only one denied the next frame.
    has_lone_denial: Since<4, bool>,
}

/// Where a lease's next frame would be, with what it takes to add that frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealEnd {
    pub index: ChunkIndex,
    /// What the seal has of that chunk, which may be nothing. It has no pad.
    pub digest: ChunkDigest,
    /// The end of the lease's range, which is never given out again (S12).
    limit: ChunkIndex,
    disks: [DiskNumber; 3],
    /// The process that tagged the lease's commit marks.
    pub primary: Since<2, Option<Incarnation>>,
}

impl SealEnd {
    /// The end of a seal that has nothing from chunk `index` on.
    pub(super) fn new(
        index: ChunkIndex,
        limit: ChunkIndex,
        disks: [DiskNumber; 3],
        primary: Option<Incarnation>,
    ) -> Self {
        Self { index, digest: ChunkDigest::default(), limit, disks, primary: primary.into() }
    }

    /// The end of the same lease, if its last chunks are these, from chunk `first` on.
    pub(super) fn after(self, first: ChunkIndex, chunks: &[ChunkDigest]) -> Self {
        let padded = chunks.iter().take_while(|chunk| chunk.padded).count();
        let digest = chunks.get(padded).copied().unwrap_or_default();
        Self { index: index_after(first, padded as u32), digest, ..self }
    }
}

/// Lengthens a seal by the frames that one disk has beyond it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reopen {
    pub lease: LeaseId,
    /// The end that the disk was asked about.
    pub end: SealEnd,
    pub disk: DiskNumber,
    pub late: LateFrames,
}

impl Catalog {
    pub fn disk_seal(&self, lease: LeaseId) -> Option<DiskSeal> {
        self.file(lease.file)?.disk_seals.iter().rfind(|seal| seal.lease == lease.version).copied()
    }

    pub fn seal_end(&self, lease: LeaseId) -> Option<SealEnd> {
        *self.disk_seal(lease)?.end
    }

    /// The end of a seal from disks, unless a trim has passed it. Below level 3, such a seal can be reopened.
    pub fn reopenable_end(&self, lease: LeaseId) -> Option<SealEnd> {
        let start = self.file(lease.file)?.start;
        self.seal_end(lease).filter(|end| start <= self.chunk_size().start_of(end.index))
    }

    /// Whether a seal that can be reopened may have been made without this disk.
    pub(super) fn may_reopen_a_seal(&self, disk: DiskNumber) -> bool {
        self.namespace.nodes().filter_map(|(id, _)| self.file(id)).any(|file| {
            let mut ends =
                file.disk_seals.iter().filter(|seal| seal.witnesses < 3).filter_map(|seal| *seal.end);
            ends.any(|end| end.disks.contains(&disk) && file.start <= self.chunk_size().start_of(end.index))
        })
    }

    /// Whether a seal lacks this offset, and could still be reopened to include it.
    pub(super) fn may_be_put_back(&self, file: FileId, offset: Offset) -> bool {
        if self.has(Feature::FinalSeals) {
            return false;
        }
        let (Some(file), size) = (self.file(file), self.chunk_size()) else { return false };
        file.disk_seals.iter().filter_map(|seal| *seal.end).any(|end| {
            file.start <= size.start_of(end.index)
                && (size.end_of(end.index, &end.digest)..size.start_of(end.limit)).contains(&offset)
        })
    }

    /// What a seal had of a trimmed chunk, if a replica of that chunk may have frames which no reader was ever given.
    pub fn sealed_part_of(&self, handle: Handle) -> Option<ChunkDigest> {
        let end = self.seal_end(handle.lease).filter(|end| end.index <= handle.index)?;
        Some(if end.index == handle.index { end.digest } else { ChunkDigest::default() })
    }

    /// A seal that can still be reopened is never forgotten, since a disk may be away for any time. There is at most one
    /// for each lease in the untrimmed part of the file.
    pub(super) fn note_disk_seal(&mut self, lease: LeaseId, witnesses: usize, end: Option<SealEnd>) {
        let end = end.filter(|_| self.has(Feature::Amendments));
        let chunk_size = self.chunk_size();
        let found_until = self.disk_seal(lease).map(|seal| seal.found_until).unwrap_or_default();
        let has_lone_denial = self.disk_seal(lease).map(|seal| seal.has_lone_denial).unwrap_or_default();
        let file = self.file_mut(lease.file);
        let seals = &mut file.disk_seals;
        seals.retain(|seal| seal.lease != lease.version || seal.end.is_none());
        let is_final =
            |seal: &DiskSeal| seal.end.is_none_or(|end| chunk_size.start_of(end.index) < file.start);
        if seals.iter().filter(|seal| is_final(seal)).count() >= DISK_SEALS_KEPT
            && let Some(oldest) = seals.iter().position(is_final)
        {
            seals.remove(oldest);
        }
        seals.push(DiskSeal {
            lease: lease.version,
            witnesses: witnesses as u8,
            end: Since(end),
            found_until,
            has_lone_denial,
        });
    }

    /// Marks the seal that has just been noted.
    pub(super) fn note_lone_denial(&mut self, lease: LeaseId) {
        let seal = self.file_mut(lease.file).disk_seals.last_mut().expect("a seal has been noted");
        assert_eq!(seal.lease, lease.version);
        *seal.has_lone_denial = true;
    }

    /// The untrimmed ends of seals that at most one disk vouches for. Each is short if that disk was an image from its last seconds.
    pub fn ends_on_one_denial(&self) -> impl Iterator<Item = (FileId, Offset)> {
        let files = self.namespace.nodes().filter_map(|(id, _)| Some((id, self.file(id)?)));
        files.flat_map(move |(id, file)| {
            let seals = file.disk_seals.iter().filter(|seal| seal.witnesses <= 1 || *seal.has_lone_denial);
            let ends = seals
                .filter_map(|seal| *seal.end)
                .map(|end| self.chunk_size().end_of(end.index, &end.digest));
            ends.filter(move |end| file.start <= *end && self.live_file(id).is_ok()).map(move |end| (id, end))
        })
    }

    pub(super) fn note_late_frames(&mut self, lease: LeaseId, until: Offset) {
        if self.disk_seal(lease).is_some() {
            let seals = self.file_mut(lease.file).disk_seals.iter_mut();
            for seal in seals.filter(|seal| seal.lease == lease.version) {
                *seal.found_until = until.max(*seal.found_until);
            }
        }
    }

    /// The longer chunks are provisional, with the late disk as their one holder, and are finalized as any seal's are (S13).
    pub(super) fn reopen(&mut self, reopen: &Reopen) -> Result<(), Refusal> {
        let &Reopen { lease, end, disk, ref late } = reopen;
        if self.has(Feature::FinalSeals) {
            return Err(Refusal::Unavailable("no seal is reopened once the upgrade is finalized".to_owned()));
        }
        if self.reopenable_end(lease) != Some(end) || !self.is_longer_seal(reopen) {
            return Err(Refusal::Unavailable(format!(
                "those frames don't follow on from the seal of lease {lease}"
            )));
        }
        let (file, size) = (lease.file, self.chunk_size());
        let records: u64 = late.chunks.iter().map(|chunk| u64::from(chunk.records)).sum();
        let old_end = ChunkOrdinal { chunk: end.index, ordinal: end.digest.records };
        self.tally_reopening(
            lease,
            old_end..ChunkOrdinal::start_of(end.limit),
            records > old_end.ordinal.into(),
        );
        self.cut_pins(lease, end.index..end.limit, end.digest);
        let version = self.raise_version(file);
        self.provisional.insert(lease, self.reopened_seal(reopen, version));
        // The frames are as old as their neighbours, and retention goes by that.
        let finished = self.table.rows(file, end.index).next().map_or(self.uptime(), |row| row.finished());
        let mut offsets = size.end_of(end.index, &end.digest)..size.end_of(end.index, &end.digest);
        for (index, digest) in (end.index.0..).map(ChunkIndex).zip(&late.chunks) {
            let row = Row::new(lease.handle(index), version, *digest, [disk].into_iter().collect(), finished);
            offsets.end = self.records_end(&row);
            self.set_row(file, index, Some(row));
        }
        let witnesses = self.disk_seal(lease).map_or(0, |seal| seal.witnesses);
        self.note_disk_seal(lease, witnesses.into(), Some(end.after(end.index, &late.chunks)));
        if !offsets.is_empty() {
            self.note_restored_batches(file, offsets.clone());
            self.hold_retention(file, self.uptime().since(finished).unwrap_or_default());
            let last_overlap = self.later_overlaps(file, end.index).last();
            let successors_from = size.start_of(last_overlap.map_or(end.limit, |it| it.lease.chunks.end));
            self.amend(
                file,
                offsets,
                AmendmentKind::Reopened { was_committed: late.was_committed, successors_from },
                late.kafka_writers.clone(),
            );
        }
        // The chunk can be sealed a second time again, and a replica that was once marked could then bring a void (T5).
        if self.has_given_up_in(file, end.index..=end.index) {
            self.tally_give_up(lease, ChunkOrdinal::start_of(end.index));
        }
        self.changes.push(Change::Sealed(lease));
        Ok(())
    }

    fn is_longer_seal(&self, Reopen { end, disk, late: LateFrames { chunks, .. }, .. }: &Reopen) -> bool {
        self.servers.has_disk(*disk)
            && !self.is_destroyed(*disk)
            && chunks.first().is_some_and(|first| first.length > end.digest.length)
            && chunks.iter().all(|chunk| (1..=self.chunk_size().bytes()).contains(&chunk.length))
            && chunks.iter().rev().skip(1).all(|chunk| chunk.padded)
            && index_after(end.index, chunks.len() as u32) <= end.limit
    }

    /// What it would take to seal the lease again, if the late disk is lost before its frames are copied. The chunk may
    /// have moved since its seal, so its present holders are asked sooner than the lease's own disks.
    fn reopened_seal(
        &self,
        &Reopen { lease, end, disk, ref late }: &Reopen,
        version: Version,
    ) -> Provisional {
        let before = self.provisional(lease);
        let holders = self.row_of(lease.handle(end.index)).into_iter().flat_map(|row| row.holders.iter());
        let copies = before.into_iter().flat_map(|seal| seal.disks.iter().chain(&seal.copies)).copied();
        let mut disks = vec![disk];
        for other in holders.chain(end.disks).chain(copies) {
            if !disks.contains(&other) {
                disks.push(other);
            }
        }
        disks.sort_by_key(|disk| self.is_destroyed(*disk));
        let (disks, copies) = disks.split_first_chunk().expect("a lease has three different disks");
        let old_end = self.chunk_size().end_of(end.index, &end.digest);
        Provisional {
            kafka_batches: None.into(),
            disks: *disks,
            copies: copies.to_vec(),
            first: before.map_or(end.index, |seal| seal.first.min(end.index)),
            version,
            commit: if late.was_committed { old_end + 1 } else { before.map_or(old_end, |seal| seal.commit) },
            is_commit_final: false.into(),
            raised_mark: Default::default(),
            primary: None.into(),
        }
    }
}
