//! One pass of a job: it lists a chunk's next marked frames, searches for their copies, and records the verdict (V2, V3).

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use protocol::level::Added;
use protocol::messages::LONG_POLL;
use protocol::messages::numbers::ChunkOrdinal;
use protocol::messages::verdicts::{FrameList, FramePlace};
use protocol::verdict::{FrameSummary, SEARCH_BYTES_MAX, SEARCH_FRAMES_MAX, Search, Verdict, VerdictRun};
use protocol::{ChunkIndex, FileId, Handle, Offset};

use super::Obstacle;
use super::listing::{Listed, Lister};
use crate::catalog::{Catalog, ChunkStanding, Command, Judgment, SearchContext, StoredChunk};
use crate::service::Leader;

/// The marked frames in the part of a chunk that follows its judged prefix.
struct Marked {
    frames: Vec<FrameSummary>,
    /// Where that part ends. Its position is the chunk size if the chunk has no more.
    end: FramePlace,
    /// From here on, no holder can list it.
    unreadable: Option<FramePlace>,
}

impl Leader {
    /// Judges more of the chunk that has `wanted`, though perhaps not as far as that.
    pub(super) async fn judge_next(
        self: &Arc<Self>,
        file: FileId,
        wanted: Offset,
        held_for: Duration,
    ) -> Result<(), Obstacle> {
        self.require_checked_history()?;
        let catalog = self.read(Catalog::clone);
        let judgment = Lister { leader: self, catalog: &catalog, held_for }.judge(file, wanted).await;
        if let Err(Obstacle::Unnumbered(_)) = judgment {
            self.hasten_numbering(file).await;
        }
        if let Some(judgment) = judgment? {
            self.propose(Command::RecordVerdict(Added, judgment)).await?;
        }
        Ok(())
    }
}

impl Lister<'_> {
    /// `None` if the chunk has gone.
    async fn judge(&self, file: FileId, wanted: Offset) -> Result<Option<Judgment>, Obstacle> {
        let size = self.catalog.chunk_size();
        let Some(mut chunk) = self.catalog.stored_chunk(file, size.index_of(wanted)) else { return Ok(None) };
        let (handle, start) = (chunk.handle, size.start_of(chunk.handle.index));
        match chunk.standing {
            ChunkStanding::Lost => return Ok(None),
            ChunkStanding::Unnumbered => return Err(Obstacle::Unnumbered(handle)),
            ChunkStanding::Unsettled => {
                let mark = self.leader.ask_commit_mark(handle.lease, runtime::now() + LONG_POLL).await;
                let committed =
                    mark.map_or(0, |mark| mark.0.saturating_sub(start.0).min(size.bytes().into()));
                chunk.length = chunk.length.max(committed as u32);
            }
            ChunkStanding::Final | ChunkStanding::Committed => {}
        }
        if chunk.standing == ChunkStanding::Unsettled && chunk.length <= size.position_of(wanted) {
            return Err(Obstacle::Uncommitted);
        }
        let from = self.catalog.judged_prefix(file, handle.index);
        let Marked { frames, end, unreadable } = self.list_marked(&chunk, from).await?;
        let offset_of = |place: FramePlace| start + place.position.into();
        let mut verdict = Verdict { offsets: offset_of(from)..offset_of(end), runs: Vec::new() };
        if let Some(search) = self.search_for(handle, frames).await? {
            verdict = search.finish(verdict.offsets);
        }
        verdict
            .runs
            .extend(unreadable.map(|it| VerdictRun::unlisted(offset_of(it)..offset_of(end), it.ordinal)));
        Ok(Some(Judgment { lease: handle.lease, verdict, records: end.ordinal }))
    }

    async fn list_marked(&self, chunk: &StoredChunk, from: FramePlace) -> Result<Marked, Obstacle> {
        let (size, marking) = (self.catalog.chunk_size(), self.catalog.marking(chunk.handle.lease.file)?);
        let mut frames = Vec::new();
        let take = |list: FrameList| {
            frames.extend(list.frames.into_iter().filter(|frame| marking.marks(frame)));
            if frames.len() > SEARCH_FRAMES_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let whole = |place| FramePlace { position: size.bytes(), ..place };
        let (end, unreadable) = match self.list(chunk, from, &marking.filter(), take).await? {
            Listed::Whole { end, is_padded } if is_padded || chunk.standing != ChunkStanding::Unsettled => {
                (whole(end), None)
            }
            Listed::Whole { end, .. } => (end, None),
            Listed::Unreadable(place) => (whole(place), Some(place)),
            Listed::Stopped => {
                let left_out = frames[SEARCH_FRAMES_MAX];
                frames.truncate(SEARCH_FRAMES_MAX);
                (FramePlace { position: size.position_of(left_out.offset), ordinal: left_out.ordinal }, None)
            }
        };
        Ok(Marked { frames, end, unreadable })
    }

    /// `None` if there are no frames.
    async fn search_for(
        &self,
        handle: Handle,
        frames: Vec<FrameSummary>,
    ) -> Result<Option<Search>, Obstacle> {
        let file = handle.lease.file;
        let Some(bound) = Search::lowest_bound(&self.catalog.marking(file)?, &frames) else {
            return Ok(None);
        };
        let context = self.catalog.search_context(handle, bound)?;
        let frames =
            Vec::from_iter(frames.into_iter().map(|frame| (frame, self.number_of(&context, &frame))));
        let highest_number = frames.iter().filter_map(|(_, number)| *number).max();
        let mut search = Search::new(self.catalog.scope(&context), frames);
        let plan = self.plan(file, &mut search, |_| true);
        plan.obstacle.map_or(Ok(()), Err)?;
        self.search(&mut search, &context, &plan.chunks).await?;

        let is_numbered_later = |chunk: &StoredChunk| {
            let number = self.number_at(&context, ChunkOrdinal::start_of(chunk.handle.index));
            number > highest_number && !self.catalog.was_wide_at(file, chunk.handle.index)
        };
        self.search_successors(file, &mut search, &context, is_numbered_later).await?;
        Ok(Some(search))
    }

    /// Looks beyond the frames that an earlier release put back, for the copies that have lower numbers (T5).
    async fn search_successors(
        &self,
        file: FileId,
        search: &mut Search,
        context: &SearchContext,
        is_numbered_later: impl Fn(&StoredChunk) -> bool,
    ) -> Result<(), Obstacle> {
        let Some(from) = search.successors_from() else { return Ok(()) };
        let chunks =
            self.catalog.stored_chunks(file, self.catalog.chunk_size().index_of(from)..ChunkIndex(u32::MAX));
        let mut bytes = 0;
        for chunk in chunks.filter(|chunk| chunk.length > 0) {
            if search.successors_from().is_none() || is_numbered_later(&chunk) {
                break;
            }
            bytes += u64::from(chunk.length);
            if chunk.standing == ChunkStanding::Lost || bytes > SEARCH_BYTES_MAX {
                search.handle_hole(self.catalog.extent_of(chunk.handle));
                break;
            }
            self.search(search, context, &[chunk]).await?;
        }
        Ok(())
    }
}
