//! The table of the disk's replicas: where each one's bytes are, and what is known to be wrong with it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use protocol::{ChunkDigest, ChunkIndex, Handle, LeaseId, Version};
use runtime::Instant;

use super::cache::{Cache, MemoryRun};
use super::segments::Log;
use super::shelf::Listing;
use crate::layout::ReplicaName;
use crate::log::Extent;
use crate::span::{Place, Span};

/// Why a replica is listed as damaged, from the weakest evidence to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// A read failed, which may pass. It is tried once more when the disk has been probed.
    Unreadable,
    /// Its bytes didn't verify, or couldn't be read a second time.
    Unverifiable,
    /// It isn't what the coordinator has on record, however well its own frames verify.
    Mismatched,
}

/// Frames that were lately appended or scanned. A seal's requests, and their retries, needn't read them again.
#[derive(Clone, Copy)]
pub struct Verified {
    pub digest: ChunkDigest,
    /// How far the disk was asked to read, if this is what a scan found.
    pub scanned_bytes: Option<u32>,
    pub expires: Instant,
}

pub struct Replica {
    /// The name of its file, whose version is ahead of `version` until the directory has been synced.
    pub name: ReplicaName,
    /// The name that its file is being given.
    pub next_name: Option<ReplicaName>,
    /// Its file is being removed, so a read that doesn't find it has found no damage.
    pub is_being_removed: bool,
    /// The version that it is sure to have after a power cut.
    pub version: Version,
    /// Bytes that are unsynced, or whose write failed, count for nothing (S6).
    pub length: u32,
    /// Changes whenever it is cut or replaced, so that work which began before can tell.
    pub generation: u64,
    /// An incomplete segment of the log may have frames for it below this position (S10).
    pub hidden_end: u32,
    /// Where a start found bytes to be missing.
    pub gap: Option<u32>,
    pub verified: Option<Verified>,
    /// How often damage has been noted in this chunk's replica, so that work which began before can tell.
    pub damage_count: u32,
    /// In order of position. All the other bytes below `length` are in its file, unless it is paged out.
    extents: Vec<Extent>,
    /// Its last bytes, each piece with its position.
    pub(super) recent: VecDeque<(u32, Bytes)>,
    pub run: Option<Box<MemoryRun>>,
    /// How often it has been unlocked, so that work which lets go of the lock can tell whether anybody else has had it.
    pub unlock_count: u32,
    /// Its file is known to be at least this long, since extents have been drained up to here.
    pub(super) drained_end: u32,
    pub listing: Listing,
    /// The numbers of the segments that may have its bytes, whether or not those are still live.
    pub segments: Range<u32>,
}

impl Replica {
    pub fn extents(&self) -> &[Extent] {
        &self.extents
    }

    pub fn is_paged_out(&self) -> bool {
        self.listing == Listing::PagedOut
    }

    /// Gives up its extents, which stay live.
    pub(super) fn page_out(&mut self) -> Vec<Extent> {
        self.listing = Listing::PagedOut;
        std::mem::take(&mut self.extents)
    }

    /// Takes back an extent that was paged out, except for what a seal has cut off since.
    pub(super) fn restore(&mut self, extent: Extent, log: &mut Log) {
        if extent.position < self.length {
            self.recover(extent.within(0..self.length), log);
        }
    }

    pub(super) fn note_segment(&mut self, number: u32) {
        let start = if self.segments.is_empty() { number } else { self.segments.start.min(number) };
        self.segments = start..self.segments.end.max(number + 1);
    }

    pub fn may_be_short(&self) -> bool {
        self.hidden_end > 0
    }

    /// Adds an extent that has been found in the log, except for the bytes that the replica has there already.
    pub fn recover(&mut self, mut extent: Extent, log: &mut Log) {
        // The drain reads all of a segment's extents into memory, so none is believed beyond the segment's end.
        let room = log.get_mut(extent.segment).bytes.saturating_sub(extent.offset.into());
        extent.length = room.min(extent.length.into()) as u32;
        if extent.length > 0 && self.name == ReplicaName::first(self.name.handle) {
            self.length = self.length.max(extent.end());
        }
        let (mut position, end) = (extent.position, extent.end().min(self.length));
        while position < end && !self.name.is_whole {
            let at = self.extents.partition_point(|earlier| earlier.end() <= position);
            let free_end = self.extents.get(at).map_or(end, |later| later.position.min(end));
            if position < free_end {
                self.insert(at, extent.within(position..free_end), log);
                self.verified = None;
            }
            position = self.extents[at].end();
        }
    }

    fn insert(&mut self, at: usize, extent: Extent, log: &mut Log) {
        let begins_run = self.extents[..at].last().is_none_or(|earlier| earlier.segment != extent.segment);
        self.extents.insert(at, extent);
        self.note_segment(extent.segment);
        log.add_live(extent);
        log.get_mut(extent.segment).tenancy.add(self.name.handle.lease.file, extent.length.into());
        // It may also have come between two extents of another segment.
        for first in self.extents[at..].iter().take(2).filter(|_| begins_run) {
            log.get_mut(first.segment).runs.push((self.name.handle, first.position));
        }
    }

    /// Its extent at `position` and those after it, for as long as they are in this segment.
    pub fn run_at(&self, position: u32, segment: u32) -> impl Iterator<Item = &Extent> {
        let at = self.extents.partition_point(|earlier| earlier.position < position);
        self.extents[at..].iter().take_while(move |extent| extent.segment == segment)
    }

    /// The first of its bytes that is neither in the log nor within a file of this length.
    pub fn find_gap(&self, file_bytes: u32) -> Option<u32> {
        let mut covered = file_bytes;
        let inner = self.extents.iter().find_map(|extent| {
            let gap = (extent.position > covered).then_some(covered);
            covered = covered.max(extent.end());
            gap
        });
        inner.or((covered < self.length).then_some(covered))
    }

    /// Whether it has bytes in this segment that follow a gap. Draining those would hide the gap from the next start.
    pub fn has_gap_before(&self, segment: u32) -> bool {
        self.gap.is_some_and(|gap| self.extents.iter().any(|it| it.segment == segment && it.position > gap))
    }

    pub fn append(&mut self, extent: Extent, log: &mut Log) {
        assert_eq!(extent.position, self.length, "commit groups are confirmed in order");
        self.length = extent.end();
        self.insert(self.extents.len(), extent, log);
    }

    /// Lets go of the extents whose bytes are now durable in its file.
    pub fn release_extents(&mut self, is_drained: impl Fn(&Extent) -> bool, log: &mut Log) {
        for extent in self.extents.extract_if(.., |extent| is_drained(extent)) {
            self.drained_end = self.drained_end.max(extent.end());
            log.release(extent);
        }
        self.extents.shrink_to(2 * self.extents.len());
    }

    /// Its extents within `copy` now lie there, in a compacted copy of their segment.
    pub fn move_extents_to(&mut self, copy: Extent) {
        let first = self.extents.partition_point(|earlier| earlier.position < copy.position);
        let within = self.extents[first..].iter_mut().take_while(|it| it.end() <= copy.end());
        within
            .filter(|it| it.segment == copy.segment)
            .for_each(|it| *it = copy.within(it.position..it.end()));
    }

    pub fn cut(&mut self, length: u32) {
        self.generation += u64::from(length < self.length);
        self.length = length;
        self.gap.take_if(|gap| *gap >= length);
    }

    /// Lets go of the extents that have been cut off, once a power cut could no longer restore its length.
    pub fn release_extents_past_end(&mut self, log: &mut Log) {
        let length = self.length;
        while let Some(last) = self.extents.pop_if(|last| last.end() > length) {
            self.generation += 1;
            log.release(last);
            if last.position < length {
                self.insert(self.extents.len(), last.within(0..length), log);
            }
        }
    }

    /// Where the bytes at these positions are. With `from_memory`, recent ones come from there.
    pub fn spans(&self, positions: Range<u32>, from_memory: bool, log: &Log) -> VecDeque<Span> {
        assert!(!self.is_paged_out(), "a replica is paged in before it is read");
        let (handle, end) = (self.name.handle, positions.end.min(self.length));
        let recent = self.bytes_in_memory();
        let recent_start = recent.front().filter(|_| from_memory).map_or(end, |(start, _)| end.min(*start));
        let mut spans = VecDeque::new();
        let mut position = positions.start;
        while position < end {
            let (span_end, place) = if position >= recent_start {
                let (start, piece) = &recent[recent.partition_point(|(it, _)| *it <= position) - 1];
                let span_end = end.min(start + piece.len() as u32);
                (
                    span_end,
                    Place::Memory(piece.slice((position - start) as usize..(span_end - start) as usize)),
                )
            } else {
                self.place_on_disk(position..recent_start, log)
            };
            spans.push_back(Span {
                handle,
                position,
                length: span_end - position,
                place,
                seek_bytes: log.seek_bytes,
            });
            position = span_end;
        }
        spans
    }

    /// Where the first of these positions is, and how far the others follow it there.
    fn place_on_disk(&self, positions: Range<u32>, log: &Log) -> (u32, Place) {
        match self.extents.get(self.extents.partition_point(|extent| extent.end() <= positions.start)) {
            Some(extent) if extent.position <= positions.start => {
                let part = extent.within(positions);
                let segment = log.get(part.segment).expect("a live segment is listed").path.clone();
                (part.end(), Place::Log { segment, offset: part.offset })
            }
            next => {
                let end = next.map_or(positions.end, |next| next.position.min(positions.end));
                (end, Place::File { has_gap: self.gap.is_some() })
            }
        }
    }
}

#[derive(Default)]
pub struct Replicas {
    pub(super) table: BTreeMap<Handle, Replica>,
    damaged: BTreeMap<Handle, Damage>,
    /// A replica has joined or left `damaged` since that list was last saved.
    pub has_unsaved_damage: bool,
    pub(super) cache: Cache,
    entered_count: u64,
}

impl Replicas {
    pub fn get(&self, handle: Handle) -> Option<&Replica> {
        self.table.get(&handle)
    }

    pub fn get_mut(&mut self, handle: Handle) -> Option<&mut Replica> {
        self.table.get_mut(&handle)
    }

    pub fn all(&self) -> impl Iterator<Item = &Replica> {
        self.table.values()
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.table.values_mut()
    }

    pub fn of_lease(&self, lease: LeaseId) -> impl DoubleEndedIterator<Item = &Replica> {
        self.table.range(lease.handle(ChunkIndex(0))..=lease.handle(ChunkIndex(u32::MAX))).map(|(_, it)| it)
    }

    /// Enters a file, in place of any other replica of its chunk.
    pub fn insert(&mut self, name: ReplicaName, length: u32, log: &mut Log) {
        let damage_count = self.get(name.handle).map_or(0, |old| old.damage_count);
        for extent in self.get(name.handle).map_or(&[][..], Replica::extents) {
            log.get_mut(extent.segment).has_released = true;
        }
        self.remove(name.handle, log);
        self.entered_count += 1;
        let replica = Replica {
            name,
            next_name: None,
            is_being_removed: false,
            version: name.version,
            length,
            generation: self.entered_count << 24,
            hidden_end: 0,
            gap: None,
            verified: None,
            damage_count,
            extents: Vec::new(),
            recent: VecDeque::new(),
            run: None,
            unlock_count: 0,
            drained_end: 0,
            listing: Listing::Unlisted,
            segments: 0..0,
        };
        self.table.insert(name.handle, replica);
    }

    pub fn remove(&mut self, handle: Handle, log: &mut Log) {
        self.has_unsaved_damage |= self.damaged.remove(&handle).is_some();
        self.drop_run_before(handle, u32::MAX);
        if let Some(replica) = self.table.remove(&handle) {
            if replica.listing != Listing::Unlisted {
                log.shelf.obsolete_lists.push((handle, replica.is_paged_out()));
            }
            for extent in replica.extents {
                log.release_deleted(extent);
                log.get_mut(extent.segment).removed_bytes += u64::from(extent.length);
            }
            log.note_removed(handle, replica.segments);
        }
    }

    pub fn damaged(&self) -> impl Iterator<Item = Handle> {
        self.damaged.keys().copied()
    }

    pub fn is_damaged(&self, handle: Handle) -> bool {
        self.damaged.contains_key(&handle)
    }

    /// Returns whether this is the first damage found in the replica.
    pub fn note_damage(&mut self, handle: Handle, damage: Damage) -> bool {
        let Some(replica) = self.table.get_mut(&handle) else { return false };
        replica.verified = None;
        replica.damage_count = replica.damage_count.wrapping_add(1);
        let known = self.damaged.get(&handle).copied();
        self.has_unsaved_damage |= known.is_none();
        self.damaged.insert(handle, known.map_or(damage, |known| known.max(damage)));
        known.is_none()
    }

    /// Forgets damage for which the evidence was no stronger than `disproved`. The replica's segments can then be drained at
    /// once, however long the tries that met the damage took.
    pub fn clear_damage(&mut self, handle: Handle, disproved: Damage, log: &mut Log) {
        if self.damaged.get(&handle).is_some_and(|known| *known <= disproved) {
            self.damaged.remove(&handle);
            self.has_unsaved_damage = true;
            for extent in self.table.get(&handle).map_or(&[][..], Replica::extents) {
                let segment = log.get_mut(extent.segment);
                segment.backoff = super::Backoff::new(segment.closed);
            }
        }
    }

    /// An unreadable replica that is due its second try.
    pub fn take_unreadable(&mut self) -> Option<Handle> {
        let (handle, damage) = self.damaged.iter_mut().find(|(_, damage)| **damage == Damage::Unreadable)?;
        *damage = Damage::Unverifiable;
        Some(*handle)
    }
}
