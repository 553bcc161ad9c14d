//! Listing a file's chunks, with those that are open and those that are lost.

use std::collections::BTreeMap;

use protocol::level::Feature;
use protocol::messages::layout::{Layout, LayoutTail, UnsealedLease};
use protocol::messages::namespace::Opened;
use protocol::{Chunk, ChunkIndex, ChunkSize, ClusterId, FileId, Lease, LeaseId, Offset, Version};

use crate::read::locate::Locator;
use crate::read::plan::{Extent, ExtentEnd, ReadPlan};
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;
use crate::{Client, Error};

/// A chunk that has records, or has lost some.
#[derive(Clone)]
pub struct ListedChunk {
    pub(super) source: SourceFile,
    /// Its place in the file.
    pub index: ChunkIndex,
    pub(super) contents: Contents,
    /// The file's start, and its last amendment.
    pub(super) origin: Offset,
    pub(super) amended: Version,
    /// The file's version when its listing began.
    pub(super) first_version: Version,
}

/// How far a listing of a file goes. A later page keeps to it, or would give newer records of a writer without their predecessors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListingEnd {
    /// No later lease holds anything that was acknowledged before the listing began.
    pub version: Version,
    /// An open lease that has been listed up to a commit mark within a chunk.
    pub cut_lease: Option<Version>,
}

#[derive(Clone)]
pub(super) enum Contents {
    /// Only a holder knows the rendered bytes of a chunk that the catalog has yet to record.
    Stored {
        extent: Extent,
        recorded_bytes: Option<u64>,
    },
    Lost(Error),
}

/// Gives a file's chunks in order, a page at a time.
pub struct ChunkPages {
    source: SourceFile,
    locator: Locator,
    next: Option<ChunkIndex>,
    page_chunks: u32,
    is_finished_only: bool,
    end: Option<ListingEnd>,
}

impl ListedChunk {
    /// What a listing that stops at this chunk needs in order to [go on](ChunkPages::up_to).
    pub fn listing_end(&self) -> ListingEnd {
        let cut = self.stored().ok().filter(|(extent, _)| extent.ending != ExtentEnd::EndOfChunk);
        let cut_lease = cut.map(|(extent, _)| extent.replicas.handle.lease.version);
        ListingEnd { version: self.first_version, cut_lease }
    }

    pub(super) fn stored(&self) -> Result<(Extent, Option<u64>), Error> {
        match &self.contents {
            Contents::Stored { extent, recorded_bytes } => Ok((extent.clone(), *recorded_bytes)),
            Contents::Lost(error) => Err(error.clone()),
        }
    }
}

impl Client {
    /// The chunks from `from` on have every record that has been acknowledged, or the listing fails. With `is_finished_only`
    /// it leaves out those that may yet grow, or be cut.
    #[doc(hidden)]
    pub async fn chunk_pages(
        &self,
        file: FileId,
        chunk_size: ChunkSize,
        from: ChunkIndex,
        is_finished_only: bool,
    ) -> Result<ChunkPages, Error> {
        self.known_level().require(Feature::Objects)?;
        let source = self
            .source(opened(self.cluster_id().await?, file, chunk_size, Version(0)), self.config().timeout);
        let locator = Locator::new(source.clone(), ReadMode::Snapshot);
        Ok(ChunkPages {
            source,
            locator,
            next: Some(from),
            page_chunks: u32::MAX,
            is_finished_only,
            end: None,
        })
    }
}

pub(super) fn opened(cluster: ClusterId, file: FileId, chunk_size: ChunkSize, amended: Version) -> Opened {
    Opened { cluster, file, chunk_size, lost_through: Version(0), amended: amended.into() }
}

impl ChunkPages {
    /// Goes on with an earlier listing, if there was one.
    pub fn up_to(self, end: Option<ListingEnd>) -> Self {
        Self { end, ..self }
    }

    /// The chunk at which the listing begins, if there is one.
    pub async fn only_first(mut self) -> Result<Option<ListedChunk>, Error> {
        let wanted = self.next;
        self.page_chunks = 1;
        Ok(self.next().await?.into_iter().flatten().find(|chunk| Some(chunk.index) == wanted))
    }

    /// A page may be empty. `None` follows the last.
    pub async fn next(&mut self) -> Result<Option<Vec<ListedChunk>>, Error> {
        let Some(from) = self.next else { return Ok(None) };
        loop {
            match self.page_from(from).await {
                Ok(page) => {
                    self.locator.handle_progress();
                    return Ok(Some(page));
                }
                Err(error) => self.locator.handle_failure(error).await?,
            }
        }
    }

    async fn page_from(&mut self, from: ChunkIndex) -> Result<Vec<ListedChunk>, Error> {
        let layout = self.source.locate(from, self.page_chunks).await?;
        self.locator.handle_version(layout.version);
        let ListingEnd { version: first_version, cut_lease } =
            *self.end.get_or_insert(ListingEnd { version: layout.version, cut_lease: None });
        let is_wanted = |lease: LeaseId| lease.version <= first_version && Some(lease.version) != cut_lease;
        let is_finished_only = self.is_finished_only;
        // A request for one chunk waits for no other.
        let is_one = self.page_chunks == 1;
        let must_have =
            |lease: LeaseId, index| !is_finished_only && is_wanted(lease) && (!is_one || index <= from);
        let mut found = BTreeMap::new();
        for chunk in layout.chunks.iter().filter(|chunk| is_wanted(chunk.handle.lease)) {
            let index = chunk.handle.index;
            if !chunk.provisional {
                found.extend(self.recorded(chunk).map(|contents| (index, contents)));
            } else if must_have(chunk.handle.lease, index) {
                return Err(Error::Unfinalized { offset: self.source.chunk_size.start_of(index) });
            }
        }
        match &layout.tail {
            LayoutTail::Open(lease) if must_have(lease.id, lease.unrecorded) => {
                let stored = |extent: Extent| {
                    (extent.replicas.handle.index, Contents::Stored { extent, recorded_bytes: None })
                };
                found.extend(self.committed(lease, &layout, from).await?.into_iter().map(stored));
            }
            LayoutTail::Unsealed { lease, indices, .. } if must_have(*lease, indices.start) => {
                return Err(Error::Unsealed { offset: self.source.chunk_size.start_of(indices.start) });
            }
            LayoutTail::More | LayoutTail::End { .. } | LayoutTail::Open(_) | LayoutTail::Unsealed { .. } => {
            }
        }
        let next = layout.next_page().filter(|next| from < *next);
        if *layout.amended > Version(0) {
            found.extend(self.losses(from, if is_one { Some(from + 1) } else { next }).await?);
        }
        self.next = next;
        let (source, origin, amended) = (&self.source, layout.start, *layout.amended);
        Ok(found
            .into_iter()
            .map(|(index, contents)| ListedChunk {
                source: source.clone(),
                index,
                contents,
                origin,
                amended,
                first_version,
            })
            .collect())
    }

    fn recorded(&self, chunk: &Chunk) -> Option<Contents> {
        let (from, digest) = (self.source.chunk_size.start_of(chunk.handle.index), chunk.digest);
        if digest.records == 0 {
            return None;
        }
        if chunk.holders.is_empty() {
            return Some(Contents::Lost(Error::Lost { from, to: from + digest.length.into() }));
        }
        let mut plan = ReadPlan::new(self.source.chunk_size, from, 0);
        plan.add_recorded(chunk.clone());
        Some(Contents::Stored {
            extent: plan.extents.pop_front()?,
            recorded_bytes: Some(digest.rendered_bytes()),
        })
    }

    /// An open lease's chunks, up to a fresh commit mark.
    async fn committed(
        &mut self,
        lease: &Lease,
        layout: &Layout,
        from: ChunkIndex,
    ) -> Result<Vec<Extent>, Error> {
        let concurrent = layout.concurrent.iter().find(|it| it.version == lease.id.version).cloned();
        let listed = UnsealedLease { lease: lease.clone(), is_open: true, is_skipped: false, concurrent };
        let (mark, size) = (self.locator.commit_mark(&listed).await?, self.source.chunk_size);
        let mut plan = ReadPlan::new(size, size.start_of(from.max(lease.unrecorded)), 0);
        plan.add_open(lease, mark);
        Ok(plan.extents.into())
    }

    async fn losses(
        &self,
        from: ChunkIndex,
        until: Option<ChunkIndex>,
    ) -> Result<Vec<(ChunkIndex, Contents)>, Error> {
        let mut losses = Vec::new();
        for start in self.source.given_up_offsets().await? {
            let index = self.source.chunk_size.index_of(start);
            if from <= index
                && until.is_none_or(|until| index < until)
                && let Some(loss) = self.source.loss_from(start).await?
            {
                losses.push((index, Contents::Lost(Error::Lost { from: loss.start, to: loss.end })));
            }
        }
        Ok(losses)
    }
}
