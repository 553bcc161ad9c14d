//! The *shelf*: the part of the log whose extents are listed on the disk, and not in memory.
//!
//! Many extents [stay in the log for good](super::write_once). A closed replica's extents are written to its *list*, and are then *paged
//! out*. A read pages them in again. One rule keeps this safe: **an extent that is live and not in memory is in a segment on the
//! shelf, and no such segment is drained, compacted or freed.** The shelf's counts of live bytes only guide what is taken off it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use protocol::Handle;
use runtime::Instant;

use super::drain_orders::wants_space;
use super::write_once::Tenancy;
use super::{Backoff, Damage, Replica, Segment, Stage, State};
use crate::Config;
use crate::layout::SegmentId;
use crate::log::{Extent, ExtentList, Tenants};

/// Extents are paged out once those in memory reach this fraction of the log's limits.
const IN_MEMORY_DIVISOR: usize = 16;
/// How many replicas or segments are dealt with at a time.
const BATCH: usize = 32;

pub struct Shelved {
    pub id: SegmentId,
    bytes: u64,
    live_bytes: u64,
    has_removed_since: Option<Instant>,
    tenancy: Tenancy,
    /// It has its file of tenants, so a start won't read its index.
    is_marked: bool,
}

#[derive(Default)]
pub struct Shelf {
    segments: BTreeMap<u32, Shelved>,
    /// Their size, and how much of it is live, as of the last search.
    pub usage: (u64, u64),
    /// The segments that a start has found, and whose tenants have yet to be read.
    pub uncounted: Vec<SegmentId>,
    has_unknown_tenants: bool,
    /// The segments whose extents could be read neither from their indexes nor from their own tables.
    unreadable: BTreeMap<u32, Backoff>,
    /// Lists that are to be removed, each with whether its extents have yet to be counted as dead.
    pub obsolete_lists: Vec<(Handle, bool)>,
    /// Replicas that are paged out, and may have nothing on the shelf any more.
    pub to_review: BTreeSet<Handle>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Listing {
    Unlisted,
    /// It may have a list, but all of its extents have been in memory since this time.
    PagedIn(Instant),
    PagedOut,
}

impl Shelf {
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn ids(&self) -> Vec<SegmentId> {
        self.segments.values().map(|it| it.id).collect()
    }

    /// One of the segments, and about how much of it is live.
    pub fn pick(&self, random: u64) -> Option<(SegmentId, u64)> {
        let (first, last) = (*self.segments.first_key_value()?.0, *self.segments.last_key_value()?.0);
        let number = first + (random % (u64::from(last - first) + 1)) as u32;
        self.segments.range(number..).next().map(|(_, it)| (it.id, it.live_bytes))
    }

    pub fn insert_marked(&mut self, id: SegmentId, bytes: u64) {
        let shelved = Shelved {
            id,
            bytes,
            live_bytes: bytes,
            has_removed_since: None,
            tenancy: Tenancy::default(),
            is_marked: true,
        };
        self.segments.insert(id.number, shelved);
        self.uncounted.push(id);
        self.usage = (self.usage.0 + bytes, self.usage.1 + bytes);
    }

    pub fn note_unreadable(&mut self, id: SegmentId, now: Instant) -> &mut Backoff {
        self.unreadable.entry(id.number).or_insert(Backoff::new(now))
    }

    pub fn unreadable_ids(&self) -> impl Iterator<Item = SegmentId> {
        self.unreadable.keys().filter_map(|number| Some(self.segments.get(number)?.id))
    }

    pub fn release(&mut self, extent: Extent) {
        if let Some(shelved) = self.segments.get_mut(&extent.segment) {
            shelved.live_bytes = shelved.live_bytes.saturating_sub(extent.length.into());
        }
    }

    pub fn start_erase_clocks(&mut self, numbers: Range<u32>, now: Instant) {
        self.segments.range_mut(numbers).for_each(|(_, it)| _ = it.has_removed_since.get_or_insert(now));
    }
}

impl<W> State<W> {
    /// The list that a replica is about to be given, if it may have one.
    pub fn begin_listing(&mut self, handle: Handle, config: &Config, now: Instant) -> Option<ExtentList> {
        let replica =
            self.replicas.get(handle).filter(|it| !it.is_paged_out() && self.may_page_out(it, config))?;
        let list = self.list_of(replica);
        self.replicas.get_mut(handle)?.listing = Listing::PagedIn(now);
        Some(list)
    }

    /// A replica has become whole, so it has no more use for a list.
    pub fn discard_list(&mut self, handle: Handle) {
        let (replica, log) = self.locked_replica(handle);
        if std::mem::replace(&mut replica.listing, Listing::Unlisted) != Listing::Unlisted {
            log.shelf.obsolete_lists.push((handle, false));
        }
    }

    fn list_of(&self, replica: &Replica) -> ExtentList {
        let salt_of = |extent: &Extent| self.log.get(extent.segment).expect("it is live").id.salt;
        ExtentList(replica.extents().iter().map(|extent| (salt_of(extent), *extent)).collect())
    }

    /// A start looks for no gap in a replica that has a list, and for no hidden end. So it must be as final as a whole one.
    fn may_page_out(&self, replica: &Replica, config: &Config) -> bool {
        let handle = replica.name.handle;
        let may_shelve = |extent: &Extent| {
            let segment = self.log.get(extent.segment).expect("it is live");
            // Whoever has pinned it may be compacting it.
            let is_free = segment.stage == Stage::Indexed && Arc::strong_count(&segment.path) == 1;
            segment.stage == Stage::Shelved || is_free && self.log.is_worth_keeping(segment, config)
        };
        let is_sound =
            || !replica.may_be_short() && replica.gap.is_none() && !self.replicas.is_damaged(handle);
        let is_at_rest =
            || !self.is_open(handle) && !self.locked.contains(&handle) && !replica.is_being_removed;
        !replica.extents().is_empty()
            && replica.run.is_none()
            && is_sound()
            && is_at_rest()
            && replica.extents().iter().all(may_shelve)
    }

    /// The replicas whose extents should leave memory now. Those that have lately been read come last.
    pub fn next_to_page_out(&self, config: &Config) -> Vec<Handle> {
        let extent_count: usize = self.log.all().map(|it| it.live_extents).sum();
        let bytes: u64 = self.log.drainable().map(|it| it.bytes).sum();
        let is_small = extent_count <= config.log_extents / IN_MEMORY_DIVISOR
            && bytes <= config.log_bytes / IN_MEMORY_DIVISOR as u64;
        if is_small || !self.writes_once() && self.log.shelf.is_empty() {
            return Vec::new();
        }
        let ready = self.replicas.all().filter(|it| self.may_page_out(it, config));
        let mut ready: Vec<_> = ready.map(|it| (it.listing, it.segments.end, it.name.handle)).collect();
        ready.sort_unstable();
        ready.into_iter().take(BATCH).map(|(.., handle)| handle).collect()
    }

    /// Whether any replica has bytes in memory or in the log, or the shelf has anything to clear up.
    pub fn has_log_to_look_after(&self) -> bool {
        let Shelf { segments, usage, uncounted, obsolete_lists, to_review, .. } = &self.log.shelf;
        let is_shelf_bare = segments.is_empty()
            && *usage == (0, 0)
            && uncounted.is_empty()
            && obsolete_lists.is_empty()
            && to_review.is_empty();
        !is_shelf_bare
            || self.replicas.runs().next().is_some()
            || self.log.all().any(|it| it.live_extents > 0)
    }

    /// A replica's list is durable. Returns whether its extents have left memory, which they do unless they have changed.
    pub fn handle_listed(&mut self, handle: Handle, list: &ExtentList, config: &Config) -> bool {
        if !self
            .replicas
            .get(handle)
            .is_some_and(|it| self.may_page_out(it, config) && self.list_of(it) == *list)
        {
            return false;
        }
        for extent in self.replicas.get_mut(handle).expect("it is there").page_out() {
            let segment = self.log.get_mut(extent.segment);
            let Segment { id, bytes, live_bytes, has_removed_since, tenancy, .. } = *segment;
            segment.stage = Stage::Shelved;
            segment.live_bytes -= u64::from(extent.length);
            segment.live_extents -= 1;
            let shelved = Shelved { id, bytes, live_bytes, has_removed_since, tenancy, is_marked: false };
            self.log.shelf.segments.entry(id.number).or_insert(shelved);
        }
        true
    }

    /// Brings a replica's extents back into memory. Those in other segments than the shelf's are there already, or drained.
    pub fn handle_list_read(
        &mut self,
        handle: Handle,
        list: ExtentList,
        file_bytes: u32,
        home: &Path,
        now: Instant,
    ) {
        let Some(replica) = self.replicas.get_mut(handle).filter(|it| it.is_paged_out()) else { return };
        for (salt, extent) in list.0 {
            let id = SegmentId { number: extent.segment, salt };
            if let Some(bytes) =
                self.log.shelf.segments.get(&id.number).filter(|it| it.id == id).map(|it| it.bytes)
            {
                if self.log.get(id.number).is_none() {
                    self.log.insert(Segment::new(home, id, Stage::Shelved, bytes, now));
                }
                replica.restore(extent, &mut self.log);
            }
        }
        replica.listing = Listing::PagedIn(now);
        replica.gap = replica.find_gap(file_bytes.max(replica.drained_end));
        if replica.gap.is_some() {
            self.replicas.note_damage(handle, Damage::Unverifiable);
        }
    }

    /// Forgets the marked segments that have no extent in memory, and returns the unmarked ones, each with its former tenants.
    pub fn poll_unmarked(&mut self, now: Instant) -> Vec<(SegmentId, Tenants)> {
        self.log.find_removed_bytes(now);
        let shelved = self.log.all().filter(|it| it.stage == Stage::Shelved);
        let mut unmarked = Vec::new();
        for id in Vec::from_iter(shelved.map(|it| it.id)) {
            let Shelved { is_marked, has_removed_since, .. } = self.log.shelf.segments[&id.number];
            let segment = self.log.get_mut(id.number);
            if segment.live_extents > 0 {
                // Each paging in adds to these.
                segment.runs.sort_unstable();
                segment.runs.dedup();
            } else if !is_marked {
                let bytes = segment.runs.iter().map(|(handle, _)| (*handle, 0)).collect();
                unmarked.push((id, Tenants { bytes, has_removed: has_removed_since.is_some() }));
            } else if Arc::strong_count(&segment.path) == 1 {
                self.log.forget(id.number);
            }
        }
        unmarked
    }

    pub fn set_marked(&mut self, id: SegmentId, is_marked: bool) {
        self.log.shelf.segments.entry(id.number).and_modify(|it| it.is_marked = is_marked);
    }

    /// The tenants of a segment that a start found have been read. Without them, nothing shows that it has no removed bytes.
    pub fn handle_counted(&mut self, id: SegmentId, tenants: Option<Tenants>, now: Instant) {
        let Some(shelved) = self.log.shelf.segments.get_mut(&id.number) else { return };
        self.log.shelf.has_unknown_tenants |= tenants.is_none();
        let mut has_removed = tenants.as_ref().is_none_or(|it| it.has_removed);
        if let Some(tenants) = tenants {
            shelved.live_bytes = 0;
            for (handle, bytes) in tenants.bytes {
                shelved.tenancy.add(handle.lease.file, bytes.into());
                match self.replicas.get_mut(handle) {
                    Some(replica) => {
                        replica.note_segment(id.number);
                        shelved.live_bytes += if replica.name.is_whole { 0 } else { u64::from(bytes) };
                    }
                    None => has_removed = true,
                }
            }
        }
        shelved.has_removed_since = shelved.has_removed_since.or(has_removed.then_some(now));
    }

    /// The segments to take off the shelf, so that they can be freed or drained. It leaves the drain little at a time.
    pub fn next_to_unshelve(&mut self, config: &Config, now: Instant) -> Vec<SegmentId> {
        let shelf = &mut self.log.shelf;
        shelf.usage =
            shelf.segments.values().fold((0, 0), |sum, it| (sum.0 + it.bytes, sum.1 + it.live_bytes));
        let (bytes, live_bytes) = self.log.usage();
        let wants_space = wants_space(bytes.saturating_sub(live_bytes), self.space.free_bytes);
        let waiting = self.log.drainable().filter(|it| it.is_unshelved && it.backoff.retry_at <= now);
        let has_time = waiting.count() < BATCH;
        // Replicas that can't be paged out may have more extents on the shelf than memory allows.
        let in_memory = || self.log.all().filter(|it| it.stage == Stage::Shelved);
        let is_crowded = in_memory().map(|it| it.live_extents).sum::<usize>() > config.log_extents;
        let most_crowded =
            in_memory().max_by_key(|it| it.live_extents).filter(|_| is_crowded).map(|it| it.id);
        let mean_share = live_bytes * 1024 / bytes.max(1);
        let is_due = |it: &Shelved| {
            self.log.seeks() && it.tenancy.is_interleaved()
                || wants_space && it.live_bytes * 1024 / it.bytes.max(1) <= mean_share
                || it
                    .has_removed_since
                    .is_some_and(|since| now - since >= config.erase_delay || self.log.is_idle(config, now))
                || most_crowded == Some(it.id)
                || !self.may_write_once()
        };
        let due = self.log.shelf.segments.values().filter(|it| it.live_bytes == 0 || has_time && is_due(it));
        let is_rested =
            |it: &&Shelved| self.log.shelf.unreadable.get(&it.id.number).is_none_or(|it| it.retry_at <= now);
        let mut due: Vec<_> = due.filter(is_rested).collect();
        if due.len() > BATCH {
            due.select_nth_unstable_by_key(BATCH, |it| it.live_bytes);
        }
        due.into_iter().take(BATCH).map(|it| it.id).collect()
    }

    /// Takes a segment off the shelf, given all the extents of its index. Returns whether it could.
    pub fn handle_unshelved(
        &mut self,
        id: SegmentId,
        extents: &[(Handle, Extent)],
        home: &Path,
        now: Instant,
    ) -> bool {
        // The extents that a seal is cutting off are live until the cut is durable.
        if extents.iter().any(|(handle, _)| {
            self.shrinking.contains(handle) && self.replicas.get(*handle).is_some_and(Replica::is_paged_out)
        }) {
            return false;
        }
        self.log.find_removed_bytes(now);
        let shelved =
            self.log.shelf.segments.remove(&id.number).expect("one task at a time changes the shelf");
        self.log.shelf.unreadable.remove(&id.number);
        let usage = &mut self.log.shelf.usage;
        *usage = (usage.0.saturating_sub(shelved.bytes), usage.1.saturating_sub(shelved.live_bytes));
        if self.log.get(id.number).is_none() {
            self.log.insert(Segment::new(home, id, Stage::Shelved, shelved.bytes, now));
        }
        let segment = self.log.get_mut(id.number);
        segment.stage = Stage::Indexed;
        segment.is_unshelved = true;
        segment.has_released = true;
        segment.has_removed_since = shelved.has_removed_since.or(Some(now));
        segment.removed_bytes = 0;
        for &(handle, extent) in extents {
            match self.replicas.get_mut(handle) {
                Some(replica) if replica.is_paged_out() => {
                    replica.restore(extent, &mut self.log);
                    self.log.shelf.to_review.insert(handle);
                }
                Some(_) => {}
                None => self.log.get_mut(id.number).removed_bytes += u64::from(extent.length),
            }
        }
        self.log.revision += 1;
        true
    }

    /// Some replicas that are paged out, though they have nothing on the shelf. Once paged in, they can become whole.
    pub fn poll_reviewed(&mut self) -> Vec<Handle> {
        let shelf = &mut self.log.shelf;
        let count = if shelf.uncounted.is_empty() { BATCH * BATCH } else { 0 };
        let mut handles: Vec<_> = std::iter::from_fn(|| shelf.to_review.pop_first()).take(count).collect();
        let has_left = |it: &Replica| shelf.segments.range(it.segments.clone()).next().is_none();
        handles.retain(|handle| self.replicas.get(*handle).is_some_and(has_left));
        handles
    }

    /// The replicas that are paged out, and may have extents in a segment.
    pub fn paged_out_of(&self, id: SegmentId) -> Vec<Handle> {
        let is_unknown = !self.log.shelf.uncounted.is_empty() || self.log.shelf.has_unknown_tenants;
        let tenants = self
            .replicas
            .all()
            .filter(|it| it.is_paged_out() && (is_unknown || it.segments.contains(&id.number)));
        tenants.map(|it| it.name.handle).collect()
    }

    /// The segments on the shelf that may have extents of a replica.
    pub fn shelved_for(&self, handle: Handle) -> Vec<SegmentId> {
        let shelf = &self.log.shelf;
        match self.replicas.get(handle).filter(|_| shelf.uncounted.is_empty() && !shelf.has_unknown_tenants) {
            Some(replica) => shelf.segments.range(replica.segments.clone()).map(|(_, it)| it.id).collect(),
            None => shelf.ids(),
        }
    }
}
