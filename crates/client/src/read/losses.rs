//! A loss as one range of offsets: from the first that was given up on, to the first that could hold a surviving record (S16).

use std::ops::Range;

use futures::future::BoxFuture;
use protocol::frame::Kind;
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::layout::LayoutTail;
use protocol::{ChunkIndex, ConcurrentLease, Offset, Version};

use super::lease_stream::LeaseStream;
use super::offset_set::OffsetSet;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::Error;

impl SourceFile {
    /// The loss that begins at an offset which was given up on, unless a disk has brought its frame back or a trim has taken it.
    /// It is boxed since a stream calls it.
    pub fn loss_from(&self, start: Offset) -> BoxFuture<'_, Result<Option<Range<Offset>>, Error>> {
        Box::pin(async move {
            if start < self.locate(Default::default(), 1).await?.start {
                return Ok(None);
            }
            let mut stream = LeaseStream::new(self, ReadMode::Snapshot, start, self.chunk_end(start));
            let end = loop {
                let frames = match stream.next().await {
                    Ok(Some(stretch)) => stretch.frames,
                    Ok(None) => break self.first_possible_record_after(start).await?,
                    Err(Error::Trimmed { .. }) => return Ok(None),
                    Err(error) => return Err(error),
                };
                // A give-up writes a pad where its replica ended, which may be short of where the lease did.
                if let Some(next) = frames.iter().find(|it| it.offset == start || it.header.kind != Kind::Pad)
                {
                    break next.offset;
                }
            };
            Ok(Some(start..end).filter(|loss| !loss.is_empty()))
        })
    }

    /// Like [`loss_from`](Self::loss_from), but a trim excuses nothing, since the reader had passed the place before it.
    pub async fn loss_behind_reader(&self, start: Offset) -> Result<Option<Range<Offset>>, Error> {
        let loss = self.loss_from(start).await?;
        let is_trimmed = loss.is_none() && start < self.locate(Default::default(), 1).await?.start;
        Ok(loss.or(is_trimmed.then(|| start..self.chunk_end(start))))
    }

    /// The loss that began before `place` and includes it.
    pub async fn loss_around(&self, place: Offset) -> Result<Option<Range<Offset>>, Error> {
        let Some(start) = self.given_up.within(Offset(0)..place).ranges().last().map(|last| last.start)
        else {
            return Ok(None);
        };
        // A read that starts well beyond a loss mustn't need that loss's chunk.
        if self.chunk_end(start) <= place && self.first_possible_record_after(start).await? <= place {
            return Ok(None);
        }
        Ok(self.loss_from(start).await?.filter(|loss| loss.contains(&place)))
    }

    /// Where the next chunk or lease begins, after the chunk that has `offset`. Nobody knows how far a lost end went before that.
    async fn first_possible_record_after(&self, offset: Offset) -> Result<Offset, Error> {
        let index = self.chunk_size.index_of(offset);
        let layout = self.locate(index + 1, 1).await?;
        let tail = match &layout.tail {
            LayoutTail::More => None,
            LayoutTail::End { next } => Some(*next),
            LayoutTail::Open(lease) => Some(lease.unrecorded),
            LayoutTail::Unsealed { indices, .. } => Some(indices.start),
        };
        let own = self.locate(index, 1).await?.concurrent;
        let bounds = own.iter().chain(&layout.concurrent).flat_map(|it| [it.chunks.start, it.chunks.end]);
        let chunks = layout.chunks.iter().map(|chunk| chunk.handle.index);
        let next: Option<ChunkIndex> = bounds.filter(|bound| index < *bound).chain(chunks).chain(tail).min();
        // The records of chunks that have been trimmed away may have begun at once.
        let is_trimmed = offset < layout.start;
        Ok(self.chunk_size.start_of(next.filter(|_| !is_trimmed).unwrap_or_default().max(index + 1)))
    }

    /// The starts of the losses below `first` whose leases don't precede its own, and that so may be newer than it (W7).
    pub async fn losses_beside(&self, first: Offset) -> Result<OffsetSet, Error> {
        let mut beside = OffsetSet::default();
        let Some(lease) = self.concurrent_lease_at(first).await? else { return Ok(beside) };
        for start in self.given_up_offsets().await?.into_iter().filter(|start| *start < first) {
            if self.concurrent_lease_at(start).await?.is_some_and(|it| lease.overlaps.contains(&it.version)) {
                beside.insert(start..start + 1);
            }
        }
        Ok(beside)
    }

    pub async fn given_up_offsets(&self) -> Result<Vec<Offset>, Error> {
        let losses = self.losses_after(Version(0), AmendmentKind::GivenUp).await?;
        Ok(losses.into_iter().map(|it| it.start).collect())
    }

    pub async fn concurrent_lease_at(&self, offset: Offset) -> Result<Option<ConcurrentLease>, Error> {
        let index = self.chunk_size.index_of(offset);
        Ok(self.locate(index, 1).await?.concurrent.into_iter().find(|lease| lease.chunks.contains(&index)))
    }

    /// The first loss that begins at one of these offsets.
    pub async fn loss_among(&self, offsets: &OffsetSet) -> Result<Option<Range<Offset>>, Error> {
        if offsets.is_empty() {
            return Ok(None);
        }
        for start in self.given_up_offsets().await? {
            if offsets.contains(start)
                && let Some(loss) = self.loss_from(start).await?
            {
                return Ok(Some(loss));
            }
        }
        Ok(None)
    }

    /// Stops at the first loss at one of these offsets, or names them all.
    pub async fn pass_losses_among(&self, mut offsets: OffsetSet) -> Result<(), Error> {
        while let Some(lost) = self.loss_among(&offsets).await? {
            offsets.remove(lost.clone());
            self.gaps.pass(super::Gap::Lost(lost))?;
        }
        Ok(())
    }
}
