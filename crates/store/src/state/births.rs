//! *Births*: replicas that take appends before their files' names are durable, which spares a slow disk a sync for each.
//!
//! A name in the log, the *birth mark*, has a segment's number. A start makes the missing file of each replica whose first extent
//! lies in that segment or a later one. So the mark has to pass a replica's first extent, or go, before the replica is removed.

use std::collections::BTreeMap;

use protocol::Handle;
use protocol::level::Feature;

use super::State;
use crate::log::Extent;

/// A start that can't tell which replicas were born drops the disk's stamp. That shows only if the catalog has recorded one.
const STAMP_COUNT_MIN: u64 = 8;

/// Moving the mark takes two syncs, so it waits until it can pass this many segments.
const STRIDE_SEGMENTS: u32 = 4;

#[derive(Default)]
pub struct Births {
    /// The mark as the directory lists it, and the lowest that a power cut could leave.
    pub mark: Option<u32>,
    floor: Option<u32>,
    /// A mark is durable, and isn't about to be removed.
    pub is_marked: bool,
    /// The replicas that a start could make files for, each with the segment of its first extent.
    born: BTreeMap<Handle, u32>,
    /// How many times files have been created without a sync, and how many of those a later sync has covered.
    pub creation_count: u64,
    synced_count: u64,
    /// How many stamps this process has saved.
    pub stamp_count: u64,
}

impl Births {
    pub fn note_group(&mut self, extents: &[(Handle, Extent)]) {
        let is_birth = |it: &Extent| it.position == 0 && self.floor.is_some_and(|floor| floor <= it.segment);
        let births = extents.iter().filter(|(_, extent)| is_birth(extent));
        self.born.extend(births.map(|(handle, extent)| (*handle, extent.segment)));
    }

    pub fn could_bring_back(&self, handle: Handle) -> bool {
        self.born.contains_key(&handle)
    }

    pub fn has_unsynced_files(&self) -> bool {
        self.synced_count < self.creation_count
    }

    /// A sync of the replicas' directory has succeeded, which began when `creation_count` was this.
    pub fn handle_files_synced(&mut self, creation_count: u64) {
        self.synced_count = self.synced_count.max(creation_count);
    }

    /// The log's directory is durable with this mark, or with none.
    pub fn handle_mark_synced(&mut self, mark: Option<u32>) {
        self.floor = mark;
        self.born.retain(|_, segment| mark.is_some_and(|mark| mark <= *segment));
    }
}

impl<W> State<W> {
    /// The mark that the log should have once the files that exist now are durable.
    pub fn wanted_birth_mark(&self) -> Option<u32> {
        let is_wanted = self.identity.level.has(Feature::Births)
            && self.log.seeks()
            && self.queue.takes_turns()
            && self.births.stamp_count >= STAMP_COUNT_MIN
            && self.check_writable().is_ok();
        let head = self.log.head_number().filter(|_| is_wanted)?;
        let first_open = self.log.all().find(|it| it.is_being_written())?.id.number;
        Some(match self.births.mark {
            // The head may have first extents that have gone unnoted.
            None => head + 1,
            Some(mark) if first_open >= mark + STRIDE_SEGMENTS => first_open,
            Some(mark) => mark,
        })
    }

    /// Returns whether a first mark may be made with this number. One whose removal couldn't be synced may be lower.
    pub fn begin_marking_births(&mut self, mark: u32) -> bool {
        let is_ahead = self.log.head_number().is_some_and(|head| head < mark);
        self.births.floor = self.births.floor.or(is_ahead.then_some(mark));
        is_ahead
    }

    pub fn takes_births(&self) -> bool {
        let Births { mark, is_marked, .. } = self.births;
        is_marked && mark.zip(self.log.head_number()).is_some_and(|(mark, head)| mark <= head)
    }

    /// Files have just been created. Returns whether they may take appends without a sync.
    pub fn excuse_sync_of_new_files(&mut self) -> bool {
        let is_excused = self.takes_births();
        self.births.creation_count += u64::from(is_excused);
        is_excused
    }
}
