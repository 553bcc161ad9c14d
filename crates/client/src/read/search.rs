//! Running the leader's search for earlier copies over ordinary reads, for a reader that can't ask the leader (S16).

use std::collections::VecDeque;
use std::ops::Range;

use protocol::messages::layout::LayoutTail;
use protocol::verdict::{FrameSummary, Order, SEARCH_BYTES_MAX, SEARCH_FRAMES_MAX, Scope, Search, Verdict};
use protocol::{ChunkIndex, ConcurrentLease, Offset, RecordNumber, Version};

use super::frame::Frame;
use super::gaps::Gaps;
use super::judged::FrameSource;
use super::lease_stream::{LeaseStream, Stretch};
use super::numbered::run_scan::RunScanner;
use super::numbered::runs::Tolerance;
use super::plan::Finality;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::Error;

/// What the layouts say of the part of a file that a search may need.
#[derive(Default)]
struct Survey {
    /// The first chunk of the marked frames' lease, or that of their lowest bound if it is later.
    first: ChunkIndex,
    concurrent: Vec<ConcurrentLease>,
    trimmed_to: Offset,
    /// Each recorded chunk's start, length and lease, in order.
    chunks: Vec<(Offset, u32, Version)>,
}

impl SourceFile {
    /// Judges these frames of one lease, of which the first is marked, and perhaps those that follow them in their chunk.
    ///
    /// A search that allows repeats waits for no seal. So it counts a provisional copy only from `delivered_from` on.
    pub async fn search_for_copies(
        &self,
        frames: &VecDeque<Frame>,
        lease: Version,
        order: Order,
        delivered_from: Offset,
    ) -> Result<Verdict, Error> {
        runtime::cover("a reader looks back");
        let is_by_number = order == Order::Numbers && self.marking.reopened().next().is_some();
        let mut offsets = frames[0].stored().0..frames[frames.len() - 1].end();
        let mut marked = Vec::from_iter(frames.iter().filter_map(|frame| self.summary_if_marked(frame)));
        if !is_by_number {
            offsets.end =
                self.list_marked_from(offsets.end, self.chunk_end(offsets.start), &mut marked).await;
        }
        let bound = Search::lowest_bound(&self.marking, marked.iter().map(|(frame, _)| frame));
        let bound = bound.expect("the first frame is marked").min(offsets.start);
        let Survey { first, concurrent, trimmed_to, chunks } =
            self.survey(bound, offsets.start, lease).await?;
        let scope = Scope {
            chunk_size: self.chunk_size,
            marking: &self.marking,
            lease,
            first,
            concurrent: &concurrent,
            trimmed_to,
        };
        let mut search = Search::new(scope, marked);
        if is_by_number {
            let below = frames[0].number.expect("the read is numbered");
            Box::pin(self.show_numbers(self.lowest_number_from(bound).await?..below, &mut search)).await?;
            return Ok(search.finish(offsets));
        }
        let ranges = search.ranges();
        if ranges.first().is_some_and(|range| range.end < self.chunk_size.start_of(first)) {
            runtime::cover("a look-back leaves out an overlapping lease");
        }
        // A writer that lies can't then stop a reader that has read on into another lease.
        for pair in chunks.windows(2).filter(|pair| pair[0].2 != pair[1].2 && delivered_from < pair[1].0) {
            search.handle_lease_boundary(self.chunk_end(pair[0].0));
        }
        let mut horizon = horizon_of(&chunks, &ranges, SEARCH_BYTES_MAX);
        // What this reader has passed doesn't count, or it would repeat honest records of a busy file.
        if self.allows_repeats {
            let unread = &chunks[..chunks.partition_point(|chunk| chunk.0 < delivered_from)];
            horizon = horizon.max(horizon_of(unread, &ranges, self.client.config().look_back_bytes_max));
        }
        search.handle_hole(Offset(0)..horizon);
        let from = horizon.max(self.chunk_start(trimmed_to));
        for range in ranges.into_iter().filter(|range| from < range.end) {
            Box::pin(self.show_offsets(range.start.max(from)..range.end, delivered_from, &mut search))
                .await?;
        }
        Ok(search.finish(offsets))
    }

    fn summary_if_marked(&self, frame: &Frame) -> Option<(FrameSummary, Option<RecordNumber>)> {
        summary_of(frame).filter(|(summary, _)| self.marking.marks(summary))
    }

    /// Adds the marked frames that can be read at once from the boundary `from` on, so that one search serves them all. Returns how
    /// far it got.
    async fn list_marked_from(
        &self,
        from: Offset,
        until: Offset,
        marked: &mut Vec<(FrameSummary, Option<RecordNumber>)>,
    ) -> Offset {
        let mut stream = Box::new(LeaseStream::new(self, ReadMode::Snapshot, from, until));
        let mut listed_to = from;
        while marked.len() < SEARCH_FRAMES_MAX
            && let Some(frames) = stream.next_without_retries().await
        {
            listed_to = frames.last().map_or(listed_to, Frame::end);
            marked.extend(frames.iter().filter_map(|frame| self.summary_if_marked(frame)));
        }
        listed_to
    }

    async fn survey(&self, bound: Offset, frame: Offset, lease: Version) -> Result<Survey, Error> {
        let (mut from, last) = (self.chunk_size.index_of(bound), self.chunk_size.index_of(frame));
        let mut survey = Survey { first: last, ..Survey::default() };
        loop {
            let layout = self.locate(from, (last.0 - from.0).saturating_add(1)).await?;
            if frame < layout.start {
                return Err(Error::Trimmed { start: layout.start });
            }
            survey.trimmed_to = layout.trimmed_to;
            for chunk in &layout.chunks {
                let start = self.chunk_size.start_of(chunk.handle.index);
                survey.chunks.push((start, chunk.digest.length, chunk.handle.lease.version));
                if chunk.handle.lease.version == lease {
                    survey.first = survey.first.min(chunk.handle.index);
                }
            }
            if let LayoutTail::Open(open) = &layout.tail
                && open.id.version == lease
            {
                survey.first = survey.first.min(open.first);
            }
            let next = layout.next_page().filter(|next| from < *next && *next <= last);
            let known = survey.concurrent.last().map(|it| it.version);
            survey.concurrent.extend(layout.concurrent.into_iter().filter(|it| Some(it.version) > known));
            let Some(next) = next else { return Ok(survey) };
            from = next;
        }
    }

    /// Shows a search every frame and hole in `range`. Whatever is unreachable, or could still be cut, is waited for.
    async fn show_offsets(
        &self,
        range: Range<Offset>,
        delivered_from: Offset,
        search: &mut Search,
    ) -> Result<(), Error> {
        let mut scan = LeaseStream::new(self, ReadMode::Search, range.start, range.end);
        loop {
            let skipped_to = match scan.next().await {
                Ok(Some(Stretch { frames, finality, .. })) => {
                    let counts = |frame: &&Frame| {
                        !self.allows_repeats || finality == Finality::Final || delivered_from <= frame.offset
                    };
                    for (summary, _) in frames.iter().filter(counts).filter_map(summary_of) {
                        search.observe(&summary, None);
                    }
                    continue;
                }
                Ok(None) => break,
                Err(Error::Trimmed { start }) => {
                    runtime::cover("a look-back meets a trim");
                    scan.skip_to(start);
                    continue;
                }
                Err(Error::Damaged { offset }) => {
                    self.check_is_beyond_repair(offset).await?;
                    runtime::cover("a look-back passes over a damaged chunk");
                    self.chunk_end(offset)
                }
                Err(Error::Unfinalized { offset }) if self.allows_repeats => self.chunk_end(offset),
                Err(Error::Unsealed { .. }) if self.allows_repeats => range.end,
                Err(Error::Unsealed { offset }) => return Err(Error::Unfinalized { offset }),
                Err(error) => return Err(error),
            };
            search.handle_hole(scan.at()..skipped_to);
            scan.skip_to(skipped_to);
        }
        scan.locator().gone().ranges().iter().for_each(|hole| search.handle_hole(hole.clone()));
        Ok(())
    }

    /// Shows a search the frames with these numbers, since a frame that was put back has an old offset and a new number (T5).
    async fn show_numbers(&self, numbers: Range<RecordNumber>, search: &mut Search) -> Result<(), Error> {
        runtime::cover("a numbered reader looks for copies of records that were put back");
        let source = Self { gaps: Gaps::ignored(), ..self.clone() };
        let mut scan = RunScanner::new(&source, numbers, false, Tolerance::ANY);
        let has_ranges = !search.ranges().is_empty();
        while (has_ranges || search.successors_from().is_some())
            && let Some(batch) = scan.next().await?
        {
            batch
                .frames
                .iter()
                .filter_map(summary_of)
                .for_each(|(frame, number)| search.observe(&frame, number));
        }
        search.handle_hole(Offset(0)..self.locate(Default::default(), 1).await?.trimmed_to);
        Ok(())
    }

    /// Fails unless the chunk of a frame that is damaged on all its holders has three of them. A disk that has ceased to
    /// be a holder may still have the frame, and repair would then take it from there.
    async fn check_is_beyond_repair(&self, offset: Offset) -> Result<(), Error> {
        let layout = self.locate(self.chunk_size.index_of(offset), 1).await?;
        if self.allows_repeats || layout.chunks.first().is_none_or(|chunk| chunk.holders.len() >= 3) {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "can't tell yet whether the next record is a repeat: the frame at offset {offset} is damaged on the \
             replicas that are left, and repair may find it on another disk; try again, see `tallyfs status`, or read \
             with `--allow-repeats`"
        )))
    }
}

/// A search by a reader needs no ordinals.
fn summary_of(frame: &Frame) -> Option<(FrameSummary, Option<RecordNumber>)> {
    let (offset, header) = frame.stored();
    Some((FrameSummary::of(offset, 0, &header)?, frame.number))
}

/// The offset below which a search of these ranges would have read too much.
fn horizon_of(chunks: &[(Offset, u32, Version)], ranges: &[Range<Offset>], bytes_max: u64) -> Offset {
    let mut bytes = 0;
    let mut searched = chunks.iter().rev().filter(|chunk| ranges.iter().any(|it| it.contains(&chunk.0)));
    let last_read = searched.find(|(_, length, _)| {
        bytes += u64::from(*length);
        bytes >= bytes_max
    });
    last_read.map_or(Offset(0), |(start, ..)| *start)
}
