//! Commit groups: when the next is written, and what its outcome confirms.

use protocol::{ChunkDigest, Handle};
use runtime::Instant;

use super::{Access, Appended, Grant, Stage, State, VERIFIED_LIFETIME, Verified};
use crate::StoreError;
use crate::append::GroupWrite;
use crate::log::Extent;

/// Names a commit group while it is in flight.
pub type GroupId = u64;

pub struct Group {
    id: GroupId,
    segment: u32,
    pub extents: Vec<(Handle, Extent)>,
    grant: Grant,
    is_exclusive: bool,
    /// Set when its write returns. It is confirmed only after the group before it.
    result: Option<Result<(), StoreError>>,
}

impl<W> State<W> {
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
        let runs = self.appends.take_group(limit_bytes, now);
        let write = self.log.append(runs, self.identity.level, self.pacer.busy_group_bytes(), now);
        let extents = write.table.extents.clone();
        self.births.note_group(&extents);
        let bytes = extents.iter().map(|(_, extent)| extent.length as usize).sum();
        let mut grant = self.queue.start_group(bytes, limit_bytes, now);
        grant.write_count = write.step_count();
        self.pacer.start_group(extents.iter().map(|(handle, _)| handle.lease.file), bytes, now);
        self.started_group_count += 1;
        let (id, segment, is_exclusive) =
            (self.started_group_count, write.segment.number, write.is_exclusive());
        self.groups.push_back(Group { id, segment, extents, grant, is_exclusive, result: None });
        self.is_active = true;
        Some((
            id,
            self.watchdog.begin_steps(Access::log_write(self.log.is_separate), write.step_count()),
            write,
        ))
    }

    fn is_next_group_short(&self) -> bool {
        (1..self.queue.long_group_bytes()).contains(&self.appends.waiting_bytes())
    }

    /// When [`poll_write`](Self::poll_write) should be called again, if it is waiting for more appends or for a turn's end. Each time is given once.
    pub fn poll_write_timer(&mut self, now: Instant) -> Option<Instant> {
        let pause_end = self.is_next_group_short().then(|| self.pacer.poll_timer(now)).flatten();
        pause_end.or_else(|| (self.appends.waiting_bytes() > 0).then(|| self.queue.poll_timer(now))?)
    }

    /// A commit group's write has returned. Groups are confirmed in the order of the log.
    pub fn handle_written(&mut self, id: GroupId, result: Result<(), StoreError>, now: Instant) {
        let group = self.groups.iter_mut().find(|group| group.id == id).expect("a group is in flight");
        assert!(group.result.replace(result).is_none(), "a write returns once");
        while let Some(group) = self.groups.pop_front_if(|group| group.result.is_some()) {
            let result = group.result.expect("it has returned");
            self.queue.finish_group(group.grant, now);
            self.queue.foresee_group(self.appends.waiting_bytes(), self.log.is_head_full());
            let are_appends_waiting = self.appends.waiting_bytes() > 0 || !self.groups.is_empty();
            self.pacer.finish_group(now - group.grant.at, group.grant.write_count, are_appends_waiting);
            match &result {
                Ok(()) => self.confirm(&group.extents, group.grant, now),
                Err(error) => {
                    runtime::cover("a commit group failed");
                    group.extents.iter().for_each(|(handle, _)| self.abort(*handle, error));
                }
            }
            self.log.finish_group(group.segment, result.is_err(), now);
            self.has_news |= self.log.get(group.segment).is_some_and(|segment| segment.stage != Stage::Open);
        }
    }

    fn confirm(&mut self, extents: &[(Handle, Extent)], grant: Grant, now: Instant) {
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
                self.group_stats.waits.count(1, 0, grant.at - append.queued);
                oldest = oldest.min(append.queued);
                digest = Some(append.digest);
            }
            // There is none if the replica was aborted while the write was in flight.
            let Some(digest) = digest else {
                self.log.get_mut(extent.segment).note_unlisted_bytes(now);
                continue;
            };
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
            self.workload.recent.add(handle.lease.file, extent.length.into());
            self.has_news |= self.appends.finish_closing(handle);
        }
        self.has_news |= !was_short_of_memory && self.is_short_of_memory();
        self.group_stats.times.count(1, bytes, now - grant.at);
        self.group_stats.writes_total += u64::from(grant.write_count);
        self.meter.record(now, bytes, now - oldest);
    }
}
