//! All that is known of one disk, and the decisions that follow from it. Nothing here does IO, or reads a clock.

mod appends;
mod backoff;
mod cache;
mod drain_orders;
mod free_files;
mod health;
mod medium;
mod meter;
mod news;
mod pacing;
mod queue;
mod replicas;
mod segments;
mod shelf;
#[cfg(test)]
mod tests;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::path::PathBuf;

use protocol::{ChunkDigest, Handle, LogPosition, Version};
use runtime::Instant;
use runtime::disk::Space;

use self::appends::Appends;
pub use self::appends::{Append, Run};
pub use self::backoff::Backoff;
use self::cache::RunLimits;
pub use self::drain_orders::{DrainOrder, RunReason};
use self::medium::Medium;
use self::meter::LoadMeter;
use self::pacing::Pacer;
pub use self::queue::{Class, Grant, Queue};
pub use self::replicas::{Damage, Replica, Replicas, Verified};
pub use self::segments::{Log, Segment, Stage};
pub use self::shelf::Listing;
use self::watchdog::Watchdog;
pub use self::watchdog::{Access, Liveness, TICK_INTERVAL};
use crate::append::GroupWrite;
use crate::identity::Identity;
use crate::layout::{ReplicaName, SegmentId};
use crate::log::Extent;
use crate::recovery::Recovered;
use crate::span::{PinnedSegment, SegmentPath};
use crate::{Config, StoreError};

/// For how long a seal takes the digest of what was appended on trust, and doesn't read the replica.
pub const VERIFIED_LIFETIME: std::time::Duration = std::time::Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaInfo {
    pub handle: Handle,
    pub version: Version,
    /// What can be read. For a replica found at start, that may include frames that were never confirmed.
    pub length: u32,
    /// Appends may still lengthen it.
    pub open: bool,
}

/// The outcome of one append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Appended {
    pub handle: Handle,
    /// Where the append ends in its chunk.
    pub end: u32,
    /// `Ok` once these bytes and all before them are durable and readable.
    pub result: Result<(), StoreError>,
}

/// Names a commit group while it is in flight.
pub type GroupId = u64;

struct Group {
    id: GroupId,
    segment: u32,
    extents: Vec<(Handle, Extent)>,
    grant: Grant,
    is_exclusive: bool,
    /// Set when its write returns. It is confirmed only after the group before it.
    result: Option<Result<(), StoreError>>,
}

pub struct State<W> {
    pub identity: Identity,
    /// The newest log position that anybody has asked to have saved in the identity file.
    pub wanted_log_position: Option<LogPosition>,
    pub replicas: Replicas,
    pub log: Log,
    pub queue: Queue<W>,
    pub watchdog: Watchdog,
    pub meter: LoadMeter,
    pub drained_bytes_total: u64,
    pub read_bytes_total: u64,
    appends: Appends,
    pub pacer: Pacer,
    groups: VecDeque<Group>,
    started_group_count: u64,
    /// Outcomes that the store's user has yet to take.
    appended: Vec<Appended>,

    /// A replica that grows past this has the file for its lease's next chunk created, so that no append waits for that.
    busy_replica_bytes: u32,
    run_limits: RunLimits,
    /// Runs are being drained, and appends are to wait for those before they overflow memory.
    holds_appends_to_runs: bool,
    /// At the last health check, the log had less than half as many extents as it may.
    has_few_extents: bool,
    pub medium: Medium,
    /// Replicas whose empty files are to be created, and those whose files are durable and have yet to be used.
    files_to_create: BTreeSet<Handle>,
    unused_files: BTreeSet<Handle>,
    /// The replicas that are being adopted, drained, replaced or removed. Appends and reads take no lock.
    pub locked: BTreeSet<Handle>,
    /// Those of them that may be about to lose bytes, so that their recorded lengths mustn't rise.
    shrinking: BTreeSet<Handle>,
    /// Those of them whose ends have proved to follow a torn write, each with where it is to be cut.
    due_cuts: BTreeMap<Handle, u32>,
    /// The replicas that one of the two drains is writing. The other waits, since it would spoil that work.
    pub draining: BTreeSet<Handle>,
    /// The next health check is to record the replicas' lengths.
    pub has_unrecorded_lengths: bool,
    /// The files of copies that were dropped unfinished.
    abandoned: Vec<PathBuf>,
    /// Files that another of their chunk has replaced, until their removal is known to be durable.
    pub replaced_files: Vec<ReplicaName>,

    pub space: Space,
    /// Why writes are refused: `Full` or `Failed`, with the error of the last write for an operator.
    write_error: Option<(StoreError, String)>,
    /// A read failed. That may be one bad sector, so a probe decides whether it is the whole disk.
    has_read_error: bool,
    /// The last write of the stamp failed, so no probe passes.
    pub is_stamp_stuck: bool,
    /// Rot has been found, so the rest of the disk is to be scrubbed.
    pub wants_scrub: bool,
    /// Something was written or removed since the last health check.
    pub is_active: bool,
    pub quarantine_grew: bool,
    /// The reserve is a former segment's file, which has yet to be overwritten.
    pub has_segment_in_reserve: bool,
    /// As of the last sweep of the quarantine.
    pub late_replicas: Vec<protocol::messages::heartbeat::LateReplica>,
    /// A replica has closed, a segment has, or a file is to be created, and whoever waits for that has yet to be woken.
    has_news: bool,
}

impl<W> State<W> {
    pub fn new(
        identity: Identity,
        replicas: Replicas,
        log: Log,
        space: Space,
        config: &Config,
        now: Instant,
    ) -> Self {
        Self {
            medium: if log.shelf.is_empty() { Medium::default() } else { Medium::FLASH },
            queue: Queue::new(config.transfer_bytes, !log.is_separate),
            identity,
            wanted_log_position: None,
            replicas,
            log,
            watchdog: Watchdog::new(config),
            meter: LoadMeter::new(now),
            drained_bytes_total: 0,
            read_bytes_total: 0,
            appends: Appends::default(),
            pacer: Pacer::new(now),
            groups: VecDeque::new(),
            started_group_count: 0,
            appended: Vec::new(),
            busy_replica_bytes: 4 * config.transfer_bytes as u32,
            run_limits: RunLimits {
                extent_bytes: config.short_extent_bytes(),
                total_bytes: config.run_bytes.min(config.cache_bytes.saturating_mul(4)),
            },
            holds_appends_to_runs: false,
            has_few_extents: true,
            files_to_create: BTreeSet::new(),
            unused_files: BTreeSet::new(),
            locked: BTreeSet::new(),
            shrinking: BTreeSet::new(),
            draining: BTreeSet::new(),
            due_cuts: BTreeMap::new(),
            has_unrecorded_lengths: true,
            abandoned: Vec::new(),
            replaced_files: Vec::new(),
            space,
            write_error: None,
            has_read_error: false,
            is_stamp_stuck: false,
            wants_scrub: false,
            is_active: false,
            quarantine_grew: false,
            has_segment_in_reserve: false,
            late_replicas: Vec::new(),
            has_news: false,
        }
    }

    pub fn info(&self, replica: &Replica) -> ReplicaInfo {
        let handle = replica.name.handle;
        ReplicaInfo { handle, version: replica.version, length: replica.length, open: self.is_open(handle) }
    }

    pub fn is_open(&self, handle: Handle) -> bool {
        self.appends.is_open(handle)
    }

    /// Whether there is no file to create or remove, no segment but the spare, and nothing to verify.
    pub fn is_at_rest(&self) -> bool {
        let has_files = !self.files_to_create.is_empty() || !self.unused_files.is_empty();
        let has_segments = !self.log.has_spare() || self.log.all().nth(1).is_some();
        let has_damage =
            self.wants_scrub || self.replicas.has_unsaved_damage || self.replicas.damaged().next().is_some();
        !(has_files || has_segments || has_damage)
    }

    /// A replica that the caller has locked, and so knows to be there.
    pub fn locked_replica(&mut self, handle: Handle) -> (&mut Replica, &mut Log) {
        assert!(self.locked.contains(&handle), "a replica is changed only under its lock");
        (self.replicas.get_mut(handle).expect("a replica stays while it is locked"), &mut self.log)
    }

    pub fn handle_append(&mut self, handle: Handle, append: Append) {
        let (position, end) = (append.position, append.digest.length);
        let result = self.check_writable().and_then(|()| {
            if position == 0 && self.replicas.get(handle).is_none() && !self.locked.contains(&handle) {
                self.begin_replica(handle);
            }
            self.appends
                .push(handle, append)
                .then_some(())
                .ok_or(StoreError::NotAppendable { handle, position })
        });
        match result {
            Ok(()) if (position..end).contains(&self.busy_replica_bytes) && handle.index.0 < u32::MAX => {
                self.create_file_ahead(handle.lease.handle(handle.index + 1));
            }
            Ok(()) => {}
            Err(error) => {
                if self.write_error.is_some() {
                    self.abort(handle, &error);
                }
                self.appended.push(Appended { handle, end, result: Err(error) });
            }
        }
    }

    /// Queues the frames that complete a closed and locked replica. It closes again once they are confirmed or have failed.
    pub fn handle_extension(&mut self, handle: Handle, append: Append) -> Result<(), StoreError> {
        self.check_writable()?;
        // A write that was given up on would be taken for this one when it returns.
        let is_being_written =
            self.groups.iter().flat_map(|it| &it.extents).any(|(other, _)| *other == handle);
        if is_being_written || append.position != self.locked_replica(handle).0.length {
            return Err(StoreError::BadCopy(handle));
        }
        self.appends.reopen_for(handle, append);
        Ok(())
    }

    /// A new file for a replica that has been removed would make its extents count again, so only a new chunk gets one.
    /// Where syncs are slow, the files that appends are waiting for would queue behind it.
    fn create_file_ahead(&mut self, handle: Handle) {
        let is_new = self.replicas.get(handle).is_none() && !self.log.may_have_removed(handle);
        if is_new && !self.queue.has_slow_syncs() {
            runtime::cover("a replica's file is created ahead");
            self.files_to_create.insert(handle);
            self.has_news = true;
        }
    }

    fn begin_replica(&mut self, handle: Handle) {
        self.replicas.insert(ReplicaName::first(handle), 0, &mut self.log);
        self.appends.open(handle);
        if self.unused_files.remove(&handle) {
            self.appends.note_file(handle);
        } else {
            self.files_to_create.insert(handle);
            self.has_news = true;
        }
    }

    /// The empty file of a replica is now durable, or couldn't be made so. Returns whether the file is to be kept.
    pub fn handle_created(&mut self, handle: Handle, result: &Result<(), StoreError>) -> bool {
        self.files_to_create.remove(&handle);
        match (result, self.appends.lacks_file(handle)) {
            (Ok(()), true) => self.appends.note_file(handle),
            (Ok(()), false) if self.replicas.get(handle).is_none() => _ = self.unused_files.insert(handle),
            (Err(error), true) => self.abort(handle, error),
            _ => {}
        }
        self.unused_files.contains(&handle)
            || self.replicas.get(handle).is_some_and(|replica| replica.name == ReplicaName::first(handle))
    }

    pub fn files_to_create(&self) -> BTreeSet<Handle> {
        self.files_to_create.clone()
    }

    /// The next health check is to remove the file of a copy that was dropped unfinished.
    pub fn abandon(&mut self, path: PathBuf) {
        self.abandoned.push(path);
    }

    pub fn take_abandoned(&mut self) -> Vec<PathBuf> {
        std::mem::take(&mut self.abandoned)
    }

    /// A file that was created for a lease's next chunk, though the lease has ended before it.
    pub fn take_unwanted_file(&mut self) -> Option<Handle> {
        let is_unwanted =
            |handle: &&Handle| !self.replicas.of_lease(handle.lease).any(|it| self.is_open(it.name.handle));
        let handle = *self.unused_files.iter().find(is_unwanted)?;
        self.unused_files.take(&handle)
    }

    /// No more appends will come. Those that are queued still complete.
    pub fn close(&mut self, handle: Handle) {
        self.appends.begin_closing(handle);
        self.has_news |= self.appends.finish_closing(handle);
    }

    /// Closes a replica at once, and fails its unconfirmed appends. A write that is in flight no longer counts for it (S6).
    fn abort(&mut self, handle: Handle, error: &StoreError) {
        if self.appends.lacks_file(handle) {
            self.replicas.remove(handle, &mut self.log);
        }
        let failed = self.appends.abort(handle).into_iter().filter(|it| !it.is_extension);
        self.appended.extend(failed.map(|it| Appended {
            handle,
            end: it.digest.length,
            result: Err(error.clone()),
        }));
        self.has_news = true;
    }

    /// Aborts each of the chosen replicas that has an append unconfirmed.
    pub fn abort_pending(&mut self, error: &StoreError, chooses: impl Fn(Handle) -> bool) {
        for handle in self.appends.pending_handles().into_iter().filter(|handle| chooses(*handle)) {
            self.abort(handle, error);
        }
    }

    /// No new segment can be opened, so appends fail unless they have one to go to.
    pub fn abort_unless_there_is_a_head(&mut self, error: &StoreError) {
        if !self.log.has_head() {
            self.abort_pending(error, |_| true);
        }
    }

    /// The next commit group, if one should be written now. This is the one place where appends are batched and ordered.
    pub fn poll_write(&mut self, now: Instant) -> Option<(GroupId, u64, GroupWrite)> {
        let limit_bytes =
            self.queue.group_limit(self.appends.waiting_bytes(), now).filter(|_| !self.awaits_memory())?;
        if self.is_next_group_short() && self.pacer.pause_end(now).is_some() {
            return None;
        }
        // After a failed write, the next group must go to a new segment, which it does once that failure is confirmed.
        if self.groups.iter().any(|group| group.is_exclusive || group.result.is_some()) {
            return None;
        }
        let head = self.log.prepare_head(now);
        self.has_news |= !self.log.has_spare();
        // A start judges each segment by itself, so a group that follows a torn one has to be in the same segment.
        if head.is_none_or(|head| self.groups.iter().any(|group| group.segment != head)) {
            return None;
        }
        let runs = self.appends.take_group(limit_bytes);
        let write = self.log.append(runs, self.identity.level, self.pacer.busy_group_bytes(), now);
        let extents = write.table.extents.clone();
        let bytes = extents.iter().map(|(_, extent)| extent.length as usize).sum();
        let grant = self.queue.start_group(bytes, limit_bytes, now);
        self.pacer.start_group(extents.iter().map(|(handle, _)| handle.lease.file), bytes, now);
        self.started_group_count += 1;
        let (id, segment, is_exclusive) =
            (self.started_group_count, write.segment.number, write.is_exclusive());
        self.groups.push_back(Group { id, segment, extents, grant, is_exclusive, result: None });
        self.is_active = true;
        Some((id, self.watchdog.begin_steps(Access::Write, write.step_count()), write))
    }

    fn is_next_group_short(&self) -> bool {
        (1..self.queue.long_group_bytes()).contains(&self.appends.waiting_bytes())
    }

    /// When [`poll_write`](Self::poll_write) should be called again, if it is waiting for more appends. Each time is given once.
    pub fn poll_write_timer(&mut self, now: Instant) -> Option<Instant> {
        self.is_next_group_short().then(|| self.pacer.poll_timer(now))?
    }

    /// A commit group's write has returned. Groups are confirmed in the order of the log.
    pub fn handle_written(&mut self, id: GroupId, result: Result<(), StoreError>, now: Instant) {
        let group = self.groups.iter_mut().find(|group| group.id == id).expect("a group is in flight");
        assert!(group.result.replace(result).is_none(), "a write returns once");
        while let Some(group) = self.groups.pop_front_if(|group| group.result.is_some()) {
            let result = group.result.expect("it has returned");
            self.queue.finish_group(group.grant, now);
            let are_appends_waiting = self.appends.waiting_bytes() > 0 || !self.groups.is_empty();
            self.pacer.finish_group(now - group.grant.at, are_appends_waiting);
            match &result {
                Ok(()) => self.confirm(&group.extents, now),
                Err(error) => {
                    runtime::cover("a commit group failed");
                    group.extents.iter().for_each(|(handle, _)| self.abort(*handle, error));
                }
            }
            self.log.finish_group(group.segment, result.is_err(), now);
            self.has_news |= self.log.get(group.segment).is_some_and(|segment| segment.stage != Stage::Open);
        }
    }

    fn confirm(&mut self, extents: &[(Handle, Extent)], now: Instant) {
        let (mut bytes, mut oldest) = (0, now);
        let was_short_of_memory = self.is_short_of_memory();
        for &(handle, extent) in extents {
            let (mut digest, mut frames) = (None::<ChunkDigest>, Vec::new());
            while let Some(append) = self.appends.pop_durable(handle, extent.end()) {
                if !append.is_extension {
                    self.appended.push(Appended { handle, end: append.digest.length, result: Ok(()) });
                }
                if frames.is_empty() {
                    frames = append.frames
                } else {
                    frames.extend(append.frames)
                }
                oldest = oldest.min(append.queued);
                digest = Some(append.digest);
            }
            // There is none if the replica was aborted while the write was in flight.
            let Some(digest) = digest else { continue };
            assert_eq!(digest.length, extent.end(), "a commit group holds whole appends");
            let is_damaged = self.replicas.is_damaged(handle);
            let replica = self.replicas.get_mut(handle).expect("an open replica is listed");
            replica.append(extent, &mut self.log);
            replica.verified = (!is_damaged).then_some(Verified {
                digest,
                scanned_bytes: None,
                expires: now + VERIFIED_LIFETIME,
            });
            self.replicas.cache(handle, extent, frames, self.run_limits(), now);
            bytes += u64::from(extent.length);
            self.has_news |= self.appends.finish_closing(handle);
        }
        self.has_news |= !was_short_of_memory && self.is_short_of_memory();
        self.meter.record(now, bytes, now - oldest);
    }

    /// These bytes of a locked replica's run are durable in its file. An extent that they end within stays in the run.
    pub fn handle_run_drained(&mut self, handle: Handle, Range { start, end }: Range<u32>, now: Instant) {
        let (replica, log) = self.locked_replica(handle);
        replica.release_extents(|it| start <= it.position && it.end() <= end, log);
        let kept = replica.extents().iter().find(|it| it.end() > end).map_or(u32::MAX, |it| it.position);
        if let Some(run) = &mut replica.run {
            run.drained_end = end;
            run.began = now;
        }
        self.replicas.drop_run_before(handle, kept);
        self.is_active = true;
    }

    pub fn tidy_log(&mut self, config: &Config, now: Instant) {
        self.has_few_extents =
            self.log.all().map(|it| it.live_extents).sum::<usize>() < config.log_extents / 2;
        self.log.find_removed_bytes(now);
        self.log.close_old_segments(config, self.is_full(), now);
        if self.log.has_incomplete_segment() && !self.replicas.all().any(|replica| replica.may_be_short()) {
            self.log.close_incomplete_segments();
        }
    }

    /// An incomplete segment has been read again. Once none is left, no replica has to wait for the log (S10).
    pub fn handle_reread(&mut self, segment: u32, recovered: &Recovered) {
        for (handle, extent) in &recovered.extents {
            if let Some(replica) = self.replicas.get_mut(*handle).filter(|replica| replica.may_be_short()) {
                replica.recover(*extent, &mut self.log);
            }
        }
        // What follows a tear was kept while a bad sector hid it. It goes as it would at a start, or the gap would pass for rot.
        for &(handle, position) in &recovered.cuts {
            let Some(replica) = self.replicas.get(handle) else { continue };
            // That includes the start of the lease's next chunk, which would pass for proof that the torn one was whole.
            let ends_here = replica.extents().last().is_some_and(|last| last.segment == segment);
            if replica.may_be_short() && replica.gap.is_some() || ends_here && !self.locked.contains(&handle)
            {
                self.cut_torn_end(handle, position);
            } else if ends_here {
                let due = self.due_cuts.entry(handle).or_insert(position);
                *due = position.min(*due);
            }
        }
        self.log.get_mut(segment).doubt = recovered.doubt();
        if !recovered.is_incomplete() && self.log.get_mut(segment).stage == Stage::Incomplete {
            runtime::cover("an unreadable part of the log reads again");
            self.log.get_mut(segment).stage = Stage::Closed;
            self.wants_scrub = true;
        }
        if !self.log.has_incomplete_segment() {
            self.replicas.all_mut().for_each(|replica| replica.hidden_end = 0);
        }
    }

    fn cut_torn_end(&mut self, handle: Handle, position: u32) {
        if let Some(replica) = self.replicas.get_mut(handle)
            && replica.name == ReplicaName::first(handle)
            && position < replica.length
        {
            replica.cut(position);
            replica.release_extents_past_end(&mut self.log);
            replica.verified = None;
        }
    }

    /// Keeps a locked replica's recorded length from rising until it is unlocked.
    pub fn begin_shrinking(&mut self, handle: Handle) {
        assert!(self.locked.contains(&handle), "a replica shrinks only under its lock");
        self.shrinking.insert(handle);
    }

    /// A cut that has waited for the lock is made now, unless a seal or a copy has settled the replica's length meanwhile.
    pub fn unlock(&mut self, handle: Handle) {
        self.locked.remove(&handle);
        if let Some(replica) = self.replicas.get_mut(handle) {
            replica.unlock_count = replica.unlock_count.wrapping_add(1);
        }
        let is_settled = self.shrinking.remove(&handle);
        if let Some(position) = self.due_cuts.remove(&handle).filter(|_| !is_settled) {
            self.cut_torn_end(handle, position);
        }
    }

    /// A copy of a segment's live frames is durable, and takes its place. Returns a pin of the copy.
    pub fn handle_compacted(
        &mut self,
        id: SegmentId,
        path: PathBuf,
        bytes: u64,
        extents: &[(Handle, Extent)],
    ) -> PinnedSegment {
        // An indexed segment gains no extent, so the copy has all that are still live.
        for &(handle, copy) in extents {
            self.replicas.get_mut(handle).into_iter().for_each(|replica| replica.move_extents_to(copy));
        }
        self.log.revision += 1;
        self.log.free_files.forget(id.number);
        let segment = self.log.get_mut(id.number);
        if extents.iter().all(|(handle, _)| self.replicas.get(*handle).is_some()) {
            segment.has_removed_since = None;
            segment.runs.retain(|(handle, _)| self.replicas.get(*handle).is_some());
        }
        segment.id = id;
        segment.path = SegmentPath::pin(path);
        segment.stage = Stage::Closed;
        segment.bytes = bytes;
        segment.old_bytes_due = None;
        segment.removed_bytes = 0;
        segment.path.clone()
    }

    /// All of a replica has been read from the drive, and its frames add up to `digest`.
    pub fn handle_verified(&mut self, handle: Handle, digest: ChunkDigest) {
        self.replicas.clear_damage(handle, Damage::Unverifiable);
        if let Some(replica) = self.replicas.get_mut(handle) {
            let is_sealed = replica.version > handle.lease.version;
            replica.gap = None;
            if digest.padded || is_sealed {
                replica.hidden_end = 0;
            }
        }
    }

    /// The length that each replica is sure to keep, for the caller to record.
    pub fn take_lengths_to_record(&mut self) -> Vec<(Handle, u32)> {
        self.has_unrecorded_lengths = !self.shrinking.is_empty();
        // A copy whose name couldn't be synced may be back after a power cut, and may be shorter.
        let may_be_replaced = |it: &Replica| {
            self.replaced_files.iter().any(|name| name.handle == it.name.handle && *name > it.name)
        };
        let staying = self.replicas.all().filter(|it| {
            !it.is_being_removed && !may_be_replaced(it) && !self.shrinking.contains(&it.name.handle)
        });
        // What follows a hidden part of the log is cut if that part proves to be torn.
        let incomplete: BTreeSet<_> =
            self.log.all().filter(|it| it.stage == Stage::Incomplete).map(|it| it.id.number).collect();
        let sure_length = |it: &Replica| {
            let doubtful = (!incomplete.is_empty())
                .then(|| it.extents().iter().find(|extent| incomplete.contains(&extent.segment)))
                .flatten();
            let (gap, cut) =
                (it.gap.filter(|_| it.may_be_short()), self.due_cuts.get(&it.name.handle).copied());
            doubtful.map(|extent| extent.position).into_iter().chain(gap).chain(cut).fold(it.length, u32::min)
        };
        staying.map(|it| (it.name.handle, sure_length(it))).collect()
    }

    /// The live extents of one segment, in the order that they lie there.
    pub fn extents_in(&self, segment: &Segment) -> Vec<(Handle, Extent)> {
        self.extents_of_runs(segment, &segment.runs)
    }

    /// The same, for only the runs that begin at these positions of these replicas.
    pub fn extents_of_runs(&self, segment: &Segment, runs: &[(Handle, u32)]) -> Vec<(Handle, Extent)> {
        let mut extents = Vec::new();
        for &(handle, position) in runs {
            let run =
                self.replicas.get(handle).into_iter().flat_map(|it| it.run_at(position, segment.id.number));
            extents.extend(run.map(|extent| (handle, *extent)));
        }
        extents.sort_unstable_by_key(|(_, extent)| extent.offset);
        extents.dedup();
        extents
    }

    /// Whether a partial replica's file has all of its bytes, and will never need more.
    pub fn is_drained(&self, replica: &Replica) -> bool {
        let is_in_file = !replica.name.is_whole && replica.extents().is_empty() && !replica.is_paged_out();
        is_in_file
            && !replica.may_be_short()
            && !replica.is_being_removed
            && !self.is_open(replica.name.handle)
    }
}
