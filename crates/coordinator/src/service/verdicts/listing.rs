//! Fetching frames' summaries from their holders, and showing them to a search (V2).

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use protocol::level::Added;
use protocol::messages::numbers::{ChunkOrdinal, FindNumber};
use protocol::messages::verdicts::{FrameList, FramePlace, ListFrames};
use protocol::verdict::{FrameFilter, FrameSummary, SEARCH_BYTES_MAX, Search};
use protocol::{FileId, Holder, Offset, RecordNumber, Refusal};
use rpc::CallError;

use super::Obstacle;
use crate::catalog::{Catalog, ChunkStanding, SearchContext, StoredChunk};
use crate::service::Leader;

/// A holder that hasn't answered by then may be paused, so the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
const LIST_TIMEOUT: Duration = Duration::from_secs(10);
const CHUNKS_LISTED_AT_ONCE: usize = 4;
/// A chunk that lacks a holder may get a damaged header back from the disk that it had, so a search waits this long for repair.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);

/// One search's view of the cluster.
pub(super) struct Lister<'a> {
    pub leader: &'a Leader,
    pub catalog: &'a Catalog,
    /// How long the search has been held up so far.
    pub held_for: Duration,
}

/// How far a chunk could be listed.
pub(super) enum Listed {
    /// To its length, or to its pad.
    Whole { end: FramePlace, is_padded: bool },
    /// As far as its caller wanted.
    Stopped,
    /// To a header that is damaged on every holder.
    Unreadable(FramePlace),
}

/// The chunks that a search is to read, nearest first.
#[derive(Default)]
pub(super) struct Plan {
    pub chunks: Vec<StoredChunk>,
    /// Why some others can't be read yet.
    pub obstacle: Option<Obstacle>,
}

impl Lister<'_> {
    /// Tells the search of the chunks that are lost, and of those that lie beyond [`SEARCH_BYTES_MAX`] or that `is_affordable` refuses.
    pub fn plan(
        &self,
        file: FileId,
        search: &mut Search,
        mut is_affordable: impl FnMut(&StoredChunk) -> bool,
    ) -> Plan {
        let (mut plan, mut bytes) = (Plan::default(), 0);
        let ranges = search.ranges();
        if ranges.len() > 1 {
            runtime::cover("a look-back leaves out an overlapping lease");
        }
        for chunk in ranges.iter().rev().flat_map(|range| self.catalog.chunks_to_search(file, range)) {
            match chunk.standing {
                ChunkStanding::Unsettled => plan.obstacle = Some(Obstacle::Unsettled(chunk.handle)),
                ChunkStanding::Unnumbered => plan.obstacle = Some(Obstacle::Unnumbered(chunk.handle)),
                ChunkStanding::Lost => search.handle_hole(self.catalog.extent_of(chunk.handle)),
                ChunkStanding::Final | ChunkStanding::Committed => {
                    bytes += u64::from(chunk.length);
                    if bytes > SEARCH_BYTES_MAX || !is_affordable(&chunk) {
                        search.handle_hole(Offset(0)..self.catalog.extent_of(chunk.handle).end);
                        break;
                    }
                    plan.chunks.push(chunk);
                }
            }
        }
        plan
    }

    /// Shows the search whichever of these chunks can be listed, and fails if that isn't all of them.
    pub async fn search(
        &self,
        search: &mut Search,
        context: &SearchContext,
        chunks: &[StoredChunk],
    ) -> Result<(), Obstacle> {
        let (filter, search) = (search.filter(), Mutex::new(search));
        let scans = Vec::from_iter(chunks.iter().map(|chunk| self.show(&search, context, chunk, &filter)));
        let outcomes: Vec<_> = stream::iter(scans).buffer_unordered(CHUNKS_LISTED_AT_ONCE).collect().await;
        outcomes.into_iter().collect()
    }

    async fn show(
        &self,
        search: &Mutex<&mut Search>,
        context: &SearchContext,
        chunk: &StoredChunk,
        filter: &FrameFilter,
    ) -> Result<(), Obstacle> {
        let observe = |list: FrameList| {
            let mut search = search.lock();
            list.frames.iter().for_each(|frame| search.observe(frame, self.number_of(context, frame)));
            list.voids.into_iter().for_each(|void| search.handle_hole(void));
            ControlFlow::Continue(())
        };
        if let Listed::Unreadable(place) = self.list(chunk, FramePlace::default(), filter, observe).await? {
            runtime::cover("a search passes over a damaged chunk");
            let Range { start, end } = self.catalog.extent_of(chunk.handle);
            search.lock().handle_hole(start + place.position.into()..end);
        }
        Ok(())
    }

    /// Only a file with a reopened seal has frames whose numbers aren't in the order of their offsets.
    pub fn number_of(&self, context: &SearchContext, frame: &FrameSummary) -> Option<RecordNumber> {
        context.marking.reopened().next()?;
        let chunk = self.catalog.chunk_size().index_of(frame.offset);
        self.number_at(context, ChunkOrdinal { chunk, ordinal: frame.ordinal })
    }

    pub fn number_at(&self, context: &SearchContext, place: ChunkOrdinal) -> Option<RecordNumber> {
        let among = vec![place..ChunkOrdinal { ordinal: place.ordinal + 1, ..place }];
        let number =
            self.catalog.find_number(&FindNumber { added: Added, file: context.view, among }).ok()?;
        Some(number).filter(|number| *number < self.catalog.file_numbers(context.view).next)
    }

    /// Gives `take` each page of a chunk's list, from whichever holder has it, since each may be damaged in another place.
    pub async fn list(
        &self,
        chunk: &StoredChunk,
        mut from: FramePlace,
        filter: &FrameFilter,
        mut take: impl FnMut(FrameList) -> ControlFlow<()>,
    ) -> Result<Listed, Obstacle> {
        let (mut holders, is_any_down) = self.holders_of(chunk);
        while from.position < chunk.length {
            let list = match self.ask_holders(chunk, &mut holders, from, filter).await {
                Ok(list) => list,
                Err(None) if is_any_down => {
                    return Err(Obstacle::Unlisted(chunk.handle, "one or more are down".to_owned()));
                }
                Err(None) if self.is_beyond_repair(chunk, &holders) => return Ok(Listed::Unreadable(from)),
                Err(error) => {
                    let cause = error.map_or("none has a sound copy".to_owned(), |error| error.to_string());
                    return Err(Obstacle::Unlisted(chunk.handle, cause));
                }
            };
            let is_padded = list.is_padded;
            from = list.end;
            if take(list).is_break() {
                return Ok(Listed::Stopped);
            }
            if is_padded {
                return Ok(Listed::Whole { end: from, is_padded });
            }
        }
        Ok(Listed::Whole { end: from, is_padded: false })
    }

    /// A chunk that isn't final may yet be sealed from a stale replica (S13).
    fn is_beyond_repair(&self, chunk: &StoredChunk, holders: &[Holder]) -> bool {
        chunk.standing == ChunkStanding::Final && (holders.len() >= 3 || self.held_for >= REPAIR_TIMEOUT)
    }

    /// The holders that are up, best first, and whether there are others. A search that waited for those would keep its turn.
    fn holders_of(&self, chunk: &StoredChunk) -> (Vec<Holder>, bool) {
        let registry = self.leader.registry.read();
        let surviving = chunk.disks.iter().filter_map(|disk| Some((*disk, self.catalog.holder(*disk)?)));
        let (mut up, down): (Vec<_>, Vec<_>) = surviving.partition(|(disk, _)| registry.is_up(*disk));
        up.sort_by_key(|(disk, _)| registry.read_order(*disk));
        (up.into_iter().map(|(_, holder)| holder).collect(), !down.is_empty())
    }

    /// Takes the first list that any holder gives, and puts that holder first. The error is `None` if every holder says that the
    /// header is damaged.
    async fn ask_holders(
        &self,
        chunk: &StoredChunk,
        holders: &mut [Holder],
        from: FramePlace,
        filter: &FrameFilter,
    ) -> Result<FrameList, Option<CallError>> {
        let &StoredChunk { handle, version, length, .. } = chunk;
        let chunk_start = self.catalog.chunk_size().start_of(handle.index);
        let ask = |(nth, Holder { addr, disk })| async move {
            let filter = filter.clone();
            let request =
                ListFrames { added: Added, disk, handle, version, chunk_start, from, length, filter };
            (nth, self.leader.judging.pool.call(&addr, &request, LIST_TIMEOUT).await)
        };
        let mut unasked = Vec::from_iter(holders.iter().cloned().enumerate()).into_iter();
        let mut calls = FuturesUnordered::new();
        let mut failure = None;
        loop {
            calls.extend(unasked.next().map(ask));
            match runtime::timeout(HEDGE_DELAY, calls.next()).await {
                Ok(Some((nth, Ok(list)))) => {
                    holders.swap(0, nth);
                    return Ok(list);
                }
                Ok(Some((_, Err(CallError::Refused(Refusal::Corrupt))))) | Err(_) => {}
                Ok(Some((_, Err(error)))) => failure = Some(error),
                Ok(None) => return Err(failure),
            }
        }
    }
}
