//! The log's segments: where the next commit group goes, how much of each is live, and which to index, drain or free.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use protocol::Handle;
use protocol::level::Level;
use runtime::Instant;

use super::Backoff;
use super::appends::Run;
use super::free_files::FreeFiles;
use super::pool::Pool;
use super::shelf::Shelf;
use super::write_once::Tenancy;
use crate::Config;
use crate::append::{GroupWrite, GroupWriter, Room};
use crate::layout::SegmentId;
use crate::log::{Extent, LEAD_BYTES, Table};
use crate::recovery::Doubt;
use crate::span::{PinnedSegment, SegmentPath};

/// A full disk waits this long before it spends its reserve on freeing padding. Whatever filled it may still be writing.
const PADDING_DRAIN_DELAY: Duration = Duration::from_secs(30);

/// After this many long commit groups, the log is worth a file of the pool. A trickle would use one up at each pause.
const BUSY_GROUP_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It is the head or the spare, or it has a commit group in flight.
    Open,
    Closed,
    Indexed,
    /// It is on the shelf, so it may have live extents that aren't counted here.
    Shelved,
    /// It may have extents that a bad sector hides, or that have been cut off, so it is neither indexed nor drained (S10).
    Incomplete,
}

pub struct Segment {
    pub id: SegmentId,
    pub path: PinnedSegment,
    pub stage: Stage,
    /// The length of its file.
    pub bytes: u64,
    pub live_bytes: u64,
    pub live_extents: usize,
    /// Some of its extents are no longer live though their replicas are, so an index won't list them.
    pub has_released: bool,
    /// How many of its bytes belong to replicas that have been removed.
    pub removed_bytes: u64,
    /// Since when its file has had bytes of a removed replica, whether or not those had been drained.
    pub has_removed_since: Option<Instant>,
    /// Where in its chunk each replica's extents in this segment begin, whether or not they are still live.
    pub runs: Vec<(Handle, u32)>,
    pub tenancy: Tenancy,
    pub closed: Instant,
    pub has_read_error: bool,
    /// It has been taken off the shelf to be drained.
    pub is_unshelved: bool,
    /// Why it was incomplete when it was last read.
    pub doubt: Option<Doubt>,
    /// Its file is a recycled one and still has old bytes, which have to be gone by then.
    pub old_bytes_due: Option<Instant>,
    /// What wrote it, from when it closes until it is indexed, unless a write has failed.
    pub writer: Option<Box<GroupWriter>>,
    /// After a drain that left something behind, the next waits.
    pub backoff: Backoff,
    groups_in_flight: usize,
}

impl Segment {
    pub fn new(dir: &Path, id: SegmentId, stage: Stage, bytes: u64, now: Instant) -> Self {
        Self {
            id,
            path: SegmentPath::pin(id.path(dir)),
            stage,
            bytes,
            live_bytes: 0,
            live_extents: 0,
            has_released: false,
            removed_bytes: 0,
            has_removed_since: None,
            runs: Vec::new(),
            tenancy: Tenancy::default(),
            closed: now,
            has_read_error: false,
            is_unshelved: false,
            doubt: None,
            old_bytes_due: None,
            writer: None,
            backoff: Backoff::new(now),
            groups_in_flight: 0,
        }
    }

    /// Its old bytes can't be cut off, so they have to go with the segment.
    pub fn keep_old_bytes(&mut self, now: Instant) {
        self.has_removed_since = self.has_removed_since.or(self.old_bytes_due.map(|_| now));
    }

    /// It may have frames that were never confirmed. No removal would find those, so they are erased unasked.
    pub fn note_unlisted_bytes(&mut self, now: Instant) {
        self.has_removed_since.get_or_insert(now);
    }

    pub fn is_being_written(&self) -> bool {
        self.stage == Stage::Open
    }

    /// The most that a compacted copy of it takes.
    fn compacted_bytes(&self) -> u64 {
        let table_bytes = Table::encoded_bytes(self.live_extents);
        (Table::group_bytes(table_bytes, self.live_bytes as usize) + LEAD_BYTES) as u64
    }

    pub fn is_due_for_erasing(&self, config: &Config, now: Instant) -> bool {
        self.has_removed_since.is_some_and(|since| now - since >= config.erase_delay)
    }

    fn is_settled(&self) -> bool {
        matches!(self.stage, Stage::Closed | Stage::Indexed)
    }

    fn is_dead(&self) -> bool {
        self.is_settled() && self.live_extents == 0 && Arc::strong_count(&self.path) == 1
    }
}

pub struct Log {
    segments: BTreeMap<u32, Segment>,
    head: Option<GroupWriter>,
    /// Empty, and with a name that is durable, so that no append waits for a new segment.
    spare: Option<GroupWriter>,
    pub free_files: FreeFiles,
    pub pool: Pool,
    pub segment_bytes: u64,
    /// How many bytes take as long to read as a seek does, or 0 unless the disk is known to seek.
    pub seek_bytes: usize,
    /// How many long commit groups there have been since a head was last closed before it was full.
    long_group_count: u32,
    /// It is on another device than the replicas' files.
    pub is_separate: bool,
    /// Rises when a segment closes or empties, and at each health check. Only then are the segments searched for work.
    pub revision: u64,
    last_number: u32,
    /// Replicas that have been removed, each with the last segment that may still have its extents.
    removed: BTreeMap<Handle, u32>,
    /// The segments of those that have been removed since the last search for them.
    new_removals: Vec<Range<u32>>,
    pub shelf: Shelf,
    last_group: Instant,
    head_opened: Instant,
}

impl Log {
    pub fn new(now: Instant) -> Self {
        Self {
            segments: BTreeMap::new(),
            head: None,
            spare: None,
            free_files: FreeFiles::default(),
            pool: Pool::default(),
            segment_bytes: 0,
            seek_bytes: 0,
            long_group_count: 0,
            is_separate: false,
            revision: 0,
            last_number: 0,
            removed: BTreeMap::new(),
            new_removals: Vec::new(),
            shelf: Shelf::default(),
            last_group: now,
            head_opened: now,
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Segment> {
        self.segments.values()
    }

    pub fn get(&self, number: u32) -> Option<&Segment> {
        self.segments.get(&number)
    }

    pub fn get_mut(&mut self, number: u32) -> &mut Segment {
        self.segments.get_mut(&number).expect("a segment stays while it is live, pinned or being written")
    }

    pub fn insert(&mut self, segment: Segment) {
        self.last_number = self.last_number.max(segment.id.number);
        self.segments.insert(segment.id.number, segment);
    }

    /// Enters a segment that a start has found on the shelf.
    pub fn insert_shelved(&mut self, id: SegmentId, bytes: u64) {
        self.last_number = self.last_number.max(id.number);
        self.shelf.insert_marked(id, bytes);
    }

    /// Leaves a segment to the shelf alone.
    pub fn forget(&mut self, number: u32) {
        self.segments.remove(&number);
    }

    pub fn last_number(&self) -> u32 {
        self.last_number
    }

    /// Numbers rise, so that a start knows which segment came first.
    pub fn take_number(&mut self) -> u32 {
        self.last_number = self.last_number.wrapping_add(1);
        self.last_number
    }

    pub fn has_head(&self) -> bool {
        self.head.is_some()
    }

    pub fn head_number(&self) -> Option<u32> {
        self.head.as_ref().map(GroupWriter::number)
    }

    pub fn has_spare(&self) -> bool {
        self.spare.is_some()
    }

    pub fn seeks(&self) -> bool {
        self.seek_bytes > 0
    }

    fn is_busy(&self) -> bool {
        self.long_group_count >= BUSY_GROUP_COUNT
    }

    /// The salt of the pool's file that the next spare is to be, if the log has no dead segment to recycle.
    pub fn take_from_pool(&mut self) -> Option<u64> {
        self.is_busy().then_some(())?;
        self.pool.demand += 1;
        self.pool.salts.pop()
    }

    /// Gives up a spare whose groups would take two writes, if the log is worth a file of the pool.
    pub fn drop_blank_spare(&mut self) {
        if self.is_busy() && !self.pool.salts.is_empty() {
            self.drop_spare_if(|spare, _| spare.is_blank());
        }
    }

    fn drop_spare_if(&mut self, is_unwanted: impl FnOnce(&GroupWriter, &Segment) -> bool) {
        if let Some(spare) = self.spare.take_if(|spare| is_unwanted(spare, &self.segments[&spare.number()])) {
            // It has no extents, so it is dead.
            self.get_mut(spare.number()).stage = Stage::Indexed;
            self.revision += 1;
        }
    }

    pub fn set_spare(&mut self, segment: Segment, writer: GroupWriter) {
        self.spare = Some(writer);
        self.insert(segment);
    }

    pub fn note_read_error(&mut self, path: &PinnedSegment) {
        for segment in self.segments.values_mut().filter(|segment| Arc::ptr_eq(&segment.path, path)) {
            segment.has_read_error = true;
            // Quarantine may come to have a link to its file.
            self.free_files.forget(segment.id.number);
        }
    }

    /// No replica is waiting for the incomplete segments any more, so they become like any others.
    pub fn close_incomplete_segments(&mut self) {
        let incomplete = self.segments.values_mut().filter(|segment| segment.stage == Stage::Incomplete);
        incomplete.for_each(|segment| segment.stage = Stage::Closed);
    }

    pub fn has_incomplete_segment(&self) -> bool {
        self.all().any(|segment| segment.stage == Stage::Incomplete)
    }

    /// Whether no incomplete segment has anything left in it that a start couldn't use.
    pub fn is_only_erased(&self) -> bool {
        self.all().all(|segment| segment.stage != Stage::Incomplete || segment.doubt == Some(Doubt::Erased))
    }

    pub fn add_live(&mut self, extent: Extent) {
        let segment = self.get_mut(extent.segment);
        segment.live_bytes += u64::from(extent.length);
        segment.live_extents += 1;
    }

    pub fn release(&mut self, extent: Extent) {
        self.get_mut(extent.segment).has_released = true;
        self.release_deleted(extent);
    }

    /// Releases an extent of a replica that has gone, and so needs no record of its length.
    pub fn release_deleted(&mut self, extent: Extent) {
        self.shelf.release(extent);
        let segment = self.get_mut(extent.segment);
        segment.live_bytes -= u64::from(extent.length);
        segment.live_extents -= 1;
        self.revision += u64::from(segment.live_extents == 0);
    }

    pub fn note_removed(&mut self, handle: Handle, segments: Range<u32>) {
        self.removed.insert(handle, self.last_number);
        self.new_removals.push(segments);
    }

    /// Starts the clock of each segment that has come to hold bytes of a removed replica.
    pub fn find_removed_bytes(&mut self, now: Instant) {
        if !self.new_removals.is_empty() {
            mem::take(&mut self.new_removals)
                .into_iter()
                .for_each(|it| self.shelf.start_erase_clocks(it, now));
            for segment in self.segments.values_mut().filter(|it| it.has_removed_since.is_none()) {
                let is_removed =
                    |(handle, _): &(Handle, u32)| self.removed.get(handle) >= Some(&segment.id.number);
                segment.has_removed_since = segment.runs.iter().any(is_removed).then_some(now);
            }
        }
    }

    pub fn may_have_removed(&self, handle: Handle) -> bool {
        self.removed.contains_key(&handle)
    }

    /// A full head is written on for a while if the spare is late.
    fn room(&self) -> Room {
        let limit_bytes = self.segment_bytes * if self.spare.is_some() { 1 } else { 2 };
        Room { usual_bytes: self.segment_bytes, limit_bytes }
    }

    pub fn is_head_full(&self) -> bool {
        self.head.as_ref().is_some_and(|head| head.is_full(self.room()))
    }

    /// Moves on to the spare if the head is full or is slower, and returns the number of the head, if there is one.
    pub fn prepare_head(&mut self, now: Instant) -> Option<u32> {
        let has_pooled_spare = self.is_busy() && self.spare.as_ref().is_some_and(GroupWriter::is_from_pool);
        if self.is_head_full() || has_pooled_spare && self.head.as_ref().is_some_and(GroupWriter::is_blank) {
            self.close_head(now);
        }
        if self.head.is_none() {
            self.head = self.spare.take();
            self.head_opened = now;
        }
        self.head_number()
    }

    pub fn close_head(&mut self, now: Instant) {
        if let Some(head) = self.head.take() {
            let number = head.number();
            self.get_mut(number).writer = Some(head.into());
            self.close_if_finished(number, now);
        }
    }

    fn close_if_finished(&mut self, number: u32, now: Instant) {
        let is_head = self.head.as_ref().is_some_and(|head| head.number() == number);
        let segment = self.get_mut(number);
        if !is_head && segment.groups_in_flight == 0 {
            segment.stage = Stage::Closed;
            segment.closed = now;
            self.revision += 1;
        }
    }

    /// Lays a commit group out at the end of the head.
    pub fn append(
        &mut self,
        runs: BTreeMap<Handle, Run>,
        level: Level,
        busy_group_bytes: Option<usize>,
        now: Instant,
    ) -> GroupWrite {
        let room = self.room();
        let head = self.head.as_mut().expect("a head has been prepared");
        let segment = self.segments.get_mut(&head.number()).expect("the head is listed");
        let write = head.lay_out(runs, level, segment.groups_in_flight == 0, busy_group_bytes, room);
        segment.bytes = head.file_bytes();
        segment.groups_in_flight += 1;
        self.long_group_count = self.long_group_count.saturating_add(write.is_long().into());
        self.last_group = now;
        write
    }

    /// Nothing more is written to a segment after a write to it has failed, so only its last groups can be torn.
    pub fn finish_group(&mut self, number: u32, has_failed: bool, now: Instant) {
        let segment = self.get_mut(number);
        segment.groups_in_flight -= 1;
        if has_failed {
            segment.writer = None;
            segment.note_unlisted_bytes(now);
        }
        self.head.take_if(|head| has_failed && head.number() == number);
        self.close_if_finished(number, now);
    }

    pub fn is_idle(&self, config: &Config, now: Instant) -> bool {
        now - self.last_group >= config.idle_timeout
    }

    /// Closes a head that has been open for long enough to be drained.
    pub fn close_old_segments(&mut self, config: &Config, is_disk_full: bool, now: Instant) {
        self.revision += 1;
        let first_used = self.all().find(|segment| !segment.runs.is_empty()).map(|segment| segment.id.number);
        self.removed.retain(|_, last| first_used.is_some_and(|first| first <= *last));
        let is_idle = self.is_idle(config, now) || is_disk_full;
        let must_lose_old_bytes =
            |segment: &Segment| segment.old_bytes_due.is_some_and(|due| is_idle || due <= now);
        let is_head_due =
            self.head.as_ref().is_some_and(|head| must_lose_old_bytes(&self.segments[&head.number()]));
        self.drop_spare_if(|spare, segment| {
            must_lose_old_bytes(segment) || is_disk_full && spare.is_from_pool()
        });
        if is_idle || is_head_due || now - self.head_opened >= config.drain_delay {
            self.close_head(now);
            self.long_group_count = 0;
        }
    }

    pub fn next_to_index(&self) -> Option<&Segment> {
        self.all().find(|segment| segment.stage == Stage::Closed)
    }

    /// A segment with no live bytes. Its file is never used again, since old bytes would make a torn write look like rot.
    pub fn next_to_remove(&self) -> Option<&Segment> {
        self.all().find(|segment| segment.is_dead())
    }

    pub fn take_if_dead(&mut self, number: u32) -> Option<Segment> {
        self.get(number).filter(|segment| segment.is_dead())?;
        self.segments.remove(&number)
    }

    /// Whether a drain would free at least `wanted_bytes` of removed replicas, or else an eighth of a log that has
    /// taken no append for a while. A segment that has lately been passed over doesn't count, since a drain would fail too.
    pub fn has_space_to_free(&self, wanted_bytes: u64, now: Instant) -> bool {
        let sum = |bytes_of: fn(&Segment) -> u64| {
            self.all()
                .filter(|it| it.live_extents > 0 && it.backoff.retry_at <= now)
                .map(bytes_of)
                .sum::<u64>()
        };
        sum(|it| it.removed_bytes) >= wanted_bytes
            || now - self.last_group >= PADDING_DRAIN_DELAY
                && sum(|it| it.live_bytes) < sum(|it| it.bytes) / 8 * 7
    }

    pub fn has_segment_to_erase(&self, config: &Config, now: Instant) -> bool {
        self.all().any(|segment| segment.is_settled() && segment.is_due_for_erasing(config, now))
    }

    /// The segment that compacting would shorten most, of those that are sure to fit in `room_bytes`. One that has bytes of a
    /// removed replica is worth it even if it gets no shorter.
    pub fn next_to_compact(&self, room_bytes: u64, now: Instant) -> Option<&Segment> {
        let is_ready = |it: &&Segment| {
            it.stage == Stage::Indexed
                && it.live_extents > 0
                && it.backoff.retry_at <= now
                && it.id.has_successor()
        };
        let fits = |it: &&Segment| {
            it.compacted_bytes() <= room_bytes
                && (it.compacted_bytes() < it.bytes || it.has_removed_since.is_some())
        };
        self.all()
            .filter(is_ready)
            .filter(fits)
            .max_by_key(|it| it.bytes.saturating_sub(it.compacted_bytes()))
    }

    /// Whether the log is idle and has segments to drain, none of which would fit.
    pub fn lacks_room_to_drain(&self, config: &Config, free_bytes: u64, now: Instant) -> bool {
        self.is_idle(config, now)
            && self.drainable().map(|segment| segment.live_bytes).min() > Some(free_bytes)
    }

    pub fn live_bytes(&self) -> u64 {
        let unshelved = self.all().filter(|segment| segment.stage != Stage::Shelved);
        unshelved.map(|segment| segment.live_bytes).sum::<u64>() + self.shelf.usage.1
    }

    pub fn drainable(&self) -> impl Iterator<Item = &Segment> {
        self.all().filter(|segment| segment.is_settled() && segment.live_extents > 0)
    }
}
