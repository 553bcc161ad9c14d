//! The file that a reader reads, with the reader's timeouts, and the queries on the file's layout.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use protocol::level::Added;
use protocol::messages::amendments::{Amendment, ListAmendments, ListCuts, SealCut};
use protocol::messages::layout::{Layout, LayoutTail, Locate};
use protocol::{ChunkIndex, ChunkSize, ClusterId, ConcurrentLease, FileId, Offset, Request, Version};
use tokio::sync::Notify;

use super::Cursor;
use super::gaps::Gaps;
use super::offset_set::OffsetSet;
use super::position::{Place, Position};
use super::seal_wait::SealWaits;
use crate::read::retried::RetriedBatches;
use crate::{Client, Error};

#[derive(Clone)]
pub struct SourceFile {
    pub client: Client,
    pub cluster: ClusterId,
    pub file: FileId,
    pub chunk_size: ChunkSize,
    pub give_up_after: Duration,
    /// How long a follower waits for a seal to be finalized before it reads the provisional chunk.
    pub hold_back_for: Duration,
    /// A look-back is limited in length, waits only briefly for a seal to be finalized, and never fails for a copy that
    /// is gone.
    pub allows_repeats: bool,
    pub gaps: Gaps,
    /// For a split, the parts of the file that were in open leases when the splits were made.
    pub open_when_split: OffsetSet,
    /// The offsets that a reopened seal has filled, and that the reader is to see as empty (S11).
    pub hidden: OffsetSet,
    /// The offsets of the acknowledged records that were given up on. A scan stops at each, or names it.
    pub given_up: OffsetSet,
    /// Those of them that were given up on after the reader's cursor was made.
    pub newly_given_up: OffsetSet,
    /// Where each frame that was given up on began, whether or not the reader stops there.
    pub voids: OffsetSet,
    pub retried: RetriedBatches,
    /// The version of the last amendment that the reader knows of, and where to say that the file has another.
    pub known_amendment: Option<(Version, Arc<Notify>)>,
    pub seal_waits: SealWaits,
    /// A follower is finding its start, so no wait for a seal has a limit.
    pub awaits_seals: bool,
}

impl SourceFile {
    /// Asks the coordinator, for no longer than the reader waits.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, Error> {
        self.client.call_within(request, self.give_up_after.min(self.client.config().timeout)).await
    }

    pub fn check_cluster(&self, answering: ClusterId) -> Result<(), Error> {
        if answering != self.cluster {
            return Err(Error::Invalid(format!(
                "the reader or split is for cluster {}, but this is cluster {answering}; check the coordinators' address, or \
                 open the file again",
                self.cluster
            )));
        }
        Ok(())
    }

    pub async fn locate(&self, from: ChunkIndex, limit: u32) -> Result<Layout, Error> {
        let limit = limit.clamp(1, self.client.config().locate_chunks);
        let layout = self.call(&Locate { file: self.file, from, limit }).await?;
        self.check_cluster(layout.cluster)?;
        if let Some((version, outdated)) = &self.known_amendment
            && *version != *layout.amended
        {
            // No scan may act on this layout. The pipeline drops them all, and starts again from the reader's cursor.
            outdated.notify_one();
            return std::future::pending().await;
        }
        Ok(layout)
    }

    pub async fn list_amendments(&self) -> Result<Vec<Amendment>, Error> {
        self.call(&ListAmendments { file: self.file, added: Added }).await
    }

    /// What second seals have cut at this offset or before it.
    pub async fn list_cuts_through(&self, last: protocol::Offset) -> Result<Vec<SealCut>, Error> {
        let cuts = self.call(&ListCuts { file: self.file, added: Added }).await?;
        Ok(cuts.into_iter().filter(|cut| cut.offsets.start <= last).collect())
    }

    pub fn cursor_at(&self, position: Position) -> Cursor {
        Cursor::new(self.cluster, self.file, position)
    }

    /// Whether at most `limit` bytes are stored in `range`, not counting the leases that are `left_out`. Offsets don't
    /// tell, since a failover can skip many (S12).
    pub async fn stores_at_most(
        &self,
        range: Range<Offset>,
        left_out: &[Version],
        limit: u64,
    ) -> Result<bool, Error> {
        let bytes_from = |start: Offset| range.end.0.saturating_sub(start.0);
        let (mut at, mut stored) = (range.start, 0);
        while stored <= limit && stored.saturating_add(bytes_from(at)) > limit {
            let layout = self.locate(self.chunk_size.index_of(at), u32::MAX).await?;
            for chunk in layout.chunks.iter().filter(|chunk| !left_out.contains(&chunk.handle.lease.version))
            {
                // However short a chunk is, it takes a request to read it.
                let bytes = chunk.digest.length.max(self.chunk_size.bytes() / 64);
                stored += bytes_from(self.chunk_size.start_of(chunk.handle.index)).min(bytes.into());
            }
            let next = layout.next_page().map(|index| self.chunk_size.start_of(index));
            at = match layout.tail {
                LayoutTail::Open(lease) if !left_out.contains(&lease.id.version) => {
                    stored += bytes_from(self.chunk_size.start_of(lease.unrecorded).max(at));
                    range.end
                }
                _ => next.filter(|next| *next > at).unwrap_or(range.end),
            };
        }
        Ok(stored <= limit)
    }

    /// The ranges of those of these concurrent leases that reach into `range`, and perhaps of others of them.
    pub async fn ranges_of(
        &self,
        leases: &[Version],
        range: Range<Offset>,
    ) -> Result<Vec<Range<Offset>>, Error> {
        let (mut ranges, mut from) = (Vec::new(), self.chunk_size.index_of(range.start));
        let mut unseen = leases.to_vec();
        while !unseen.is_empty() && self.chunk_size.start_of(from) < range.end {
            let layout = self.locate(from, u32::MAX).await?;
            for ConcurrentLease { version, chunks, .. } in &layout.concurrent {
                if unseen.contains(version) {
                    ranges.push(self.chunk_size.start_of(chunks.start)..self.chunk_size.start_of(chunks.end));
                }
                unseen.retain(|later| later > version);
            }
            let Some(next) = layout.next_page().filter(|next| *next > from) else { break };
            from = next;
        }
        Ok(ranges)
    }

    /// The start of the earliest chunk from which at most `limit` bytes are stored before `end`.
    pub async fn look_back_horizon(
        &self,
        end: Offset,
        left_out: &[Version],
        limit: u64,
    ) -> Result<Offset, Error> {
        let (mut low, mut high) = (0, self.chunk_size.index_of(end).0);
        while low < high {
            let middle = low.midpoint(high);
            if self.stores_at_most(self.chunk_size.start_of(ChunkIndex(middle))..end, left_out, limit).await?
            {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Ok(self.chunk_size.start_of(ChunkIndex(high)))
    }

    pub fn chunk_start(&self, offset: Offset) -> Offset {
        self.chunk_size.start_of(self.chunk_size.index_of(offset))
    }

    pub fn chunk_end(&self, offset: Offset) -> Offset {
        self.chunk_start(offset) + u64::from(self.chunk_size.bytes())
    }

    /// The place at an offset that a user gave.
    pub fn place_at(&self, offset: Offset) -> Place {
        Place { offset, is_boundary: self.chunk_start(offset) == offset, index_in_pack: 0 }
    }

    pub fn boundary_at_or_after(&self, place: Place) -> Offset {
        if place.is_boundary && place.index_in_pack == 0 {
            place.offset
        } else {
            self.chunk_end(place.offset)
        }
    }

    pub fn boundary_at_or_before(&self, place: Place) -> Offset {
        if place.is_boundary { place.frame_start() } else { self.chunk_start(place.offset) }
    }
}
