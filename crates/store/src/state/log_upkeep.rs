//! What tidying, draining and compacting the log change.

use std::ops::Range;
use std::path::PathBuf;

use protocol::Handle;
use runtime::Instant;

use super::{Replica, Segment, Stage, State};
use crate::Config;
use crate::layout::SegmentId;
use crate::log::Extent;
use crate::span::{PinnedSegment, SegmentPath};

impl<W> State<W> {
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
        self.review_workload(config, now);
        if self.has_failed() {
            // No drain will free them, and the disk that replaces this one needs the memory.
            self.replicas.drop_runs();
        }
        self.log.close_old_segments(config, self.is_full(), now);
        if self.log.has_incomplete_segment() && !self.replicas.all().any(|replica| replica.may_be_short()) {
            self.log.close_incomplete_segments();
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
