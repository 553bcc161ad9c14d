//! The file that a reader reads, with the reader's timeouts, and the queries on the file's layout.

use std::sync::Arc;
use std::time::Duration;

use protocol::level::Added;
use protocol::messages::amendments::{Amendment, ListAmendments};
use protocol::messages::layout::{Layout, Locate};
use protocol::verdict::Marking;
use protocol::{ChunkIndex, ChunkSize, ClusterId, FileId, Lease, Offset, Request, Version};
use tokio::sync::Notify;

use super::Cursor;
use super::gaps::Gaps;
use super::offset_set::OffsetSet;
use super::position::{Place, Position};
use super::seal_wait::SealWaits;
use crate::{Client, Error};

#[derive(Clone)]
pub struct SourceFile {
    pub client: Client,
    pub cluster: ClusterId,
    pub file: FileId,
    pub chunk_size: ChunkSize,
    pub give_up_after: Duration,
    /// It reads what a seal could still cut, waits only briefly for a verdict, and never fails for a copy that is gone.
    pub allows_repeats: bool,
    pub gaps: Gaps,
    /// It is dividing a window into splits, which report a trim themselves, so a time that one may have moved is no error.
    pub splits_window: bool,
    /// The offsets of the acknowledged records that were given up on. A scan stops at each, or names it.
    pub given_up: OffsetSet,
    pub marking: Marking,
    /// The version of the last amendment that the reader knows of, and where to say that the file has another.
    pub known_amendment: Option<(Version, Arc<Notify>)>,
    pub seal_waits: SealWaits,
    /// A follower is finding its start or a verdict, so no wait for a seal has a limit.
    pub awaits_seals: bool,
}

impl SourceFile {
    /// Asks the coordinator, for no longer than the reader waits.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, Error> {
        self.client.call_within(request, self.give_up_after.min(self.client.config().timeout)).await
    }

    /// How long a reader that allows repeats waits for a seal before it does without.
    pub fn repeats_timeout(&self) -> Duration {
        self.client.config().finalize_timeout.min(self.give_up_after)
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
        if self.known_amendment.as_ref().is_some_and(|(version, _)| *version != *layout.amended) {
            // No scan may act on this layout.
            return Err(self.start_again().await);
        }
        Ok(layout)
    }

    /// Has the pipeline drop all its stages, and start again from the reader's cursor. It returns only if there is no pipeline.
    pub async fn start_again(&self) -> Error {
        let Some((_, outdated)) = &self.known_amendment else {
            return Error::Unavailable("a seal has just cut the file's last records; try again".to_owned());
        };
        outdated.notify_one();
        std::future::pending().await
    }

    pub async fn list_amendments(&self) -> Result<Vec<Amendment>, Error> {
        self.call(&ListAmendments { file: self.file, added: Added }).await
    }

    pub fn cursor_at(&self, position: Position) -> Cursor {
        Cursor::new(self.cluster, self.file, position)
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

    /// The place at a frame boundary, for a reader that has come to this open lease.
    pub fn place_in(&self, lease: &Lease, offset: Offset) -> Place {
        let follows_pad =
            self.chunk_start(offset) == offset && self.chunk_size.start_of(lease.unrecorded) < offset;
        if follows_pad { Place::after_pad(offset) } else { Place::boundary(offset) }
    }

    pub fn follows_pad(&self, place: Place) -> bool {
        !place.is_boundary && place.offset > Offset(0) && self.chunk_start(place.offset) == place.offset
    }

    /// The offset that a seal [ends below](Self::is_sealed_below) if it has cut frames before `place`, unless a user gave that.
    pub fn mark_at(&self, place: Place) -> Option<Offset> {
        let in_padding = self.follows_pad(place).then(|| Offset(place.offset.0 - 1));
        in_padding.or(place.is_boundary.then_some(place.offset))
    }

    pub fn boundary_at_or_after(&self, place: Place) -> Offset {
        if (place.is_boundary && place.index_in_pack == 0) || self.follows_pad(place) {
            place.offset
        } else {
            self.chunk_end(place.offset)
        }
    }

    pub fn boundary_at_or_before(&self, place: Place) -> Offset {
        if place.is_boundary { place.frame_start() } else { self.chunk_start(place.offset) }
    }
}
