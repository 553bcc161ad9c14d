//! The waits and the rules by which a provisional seal does without a disk (S13). [`crate::recovery::reseal`] decides what a
//! second seal then makes of the other disks' answers.

use std::time::Duration;

use protocol::{ChunkIndex, LeaseId};
use runtime::Instant;

use super::evidence::Evidence;
use super::{Call, Context, CutAt, SealedChunk, Stop};
use crate::catalog::{Catalog, DiskNumber, DiskState};

/// How long a second seal that can lose nothing waits for a holder, whose unacknowledged records readers may have seen.
const LONE_HOLDER_TIMEOUT: Duration = Duration::from_secs(15);

/// How long one chunk has been kept waiting.
#[derive(Default)]
pub struct Waits {
    /// The only one of the lease's disks that is down, and since when that has been so.
    down: Option<(DiskNumber, Instant)>,
    /// Since when every search has stopped at a frame that was never acknowledged.
    stopped_since: Option<Instant>,
}

impl Waits {
    /// A disk of the lease that has stayed down for as long as the other two wait for a third.
    pub fn away_disk(&mut self, chunk: &SealedChunk, cx: Context) -> Option<DiskNumber> {
        let down = Vec::from_iter(chunk.lease_disks.into_iter().filter(|it| !cx.servers.is_up(*it)));
        let earlier = self.down.take();
        let [disk] = down[..] else { return None };
        let (_, since) = *self.down.insert(earlier.filter(|it| it.0 == disk).unwrap_or((disk, cx.now)));
        let is_safe = cx.catalog.is_commit_final(chunk.handle.lease);
        let timeout = cx.config.third_disk_timeout.or(is_safe.then_some(LONE_HOLDER_TIMEOUT))?;
        (cx.now - since >= timeout).then_some(disk)
    }

    /// A holder that can't read a frame neither confirms its chunk nor is removed. If every disk is up and still none has
    /// confirmed, a search finds the frame that is missing, for the alarm (S10). With a final commit mark it does without the
    /// stale replicas that are down. `evidence` is `None` if no search is needed.
    pub fn plan_search(&mut self, evidence: Option<&Evidence>, cx: Context) -> Option<Search> {
        let stopped_since = self.stopped_since.take();
        let evidence = evidence?;
        let is_commit_final = cx.catalog.is_commit_final(evidence.chunk.handle.lease);
        let mut disks = evidence.candidates();
        disks.retain(|disk| cx.catalog.disk(*disk).state != DiskState::Destroyed);
        if is_commit_final {
            let is_stale = |disk| evidence.chunk.lease_disks.contains(&disk) && !evidence.is_holder(disk);
            disks.retain(|disk| !is_stale(*disk) || cx.servers.is_up(*disk));
        }
        // The search reads the whole chunk on every disk, which would only add to the work of one that is late.
        let is_late = |disk| !evidence.answered.contains(&disk) && !evidence.is_damaged(disk, cx);
        let is_useful = (is_commit_final || disks.iter().any(|disk| evidence.is_holder(*disk)))
            && disks.iter().all(|disk| !is_late(*disk) && cx.servers.is_responsive(*disk));
        is_useful.then_some(Search { disks, is_commit_final, stopped_since })
    }

    /// A frame beyond a final commit mark was never acknowledged, so the chunk is ended before one that a search stopped at.
    pub fn cut_after(
        &mut self,
        search: Search,
        stop: &Stop,
        chunk: SealedChunk,
        cx: Context,
    ) -> Option<Call> {
        let is_unacknowledged = search.is_commit_final
            && cx.catalog.is_committed_after(chunk.handle, &stop.prefix) == Some(false);
        (is_unacknowledged && stop.prefix.length < chunk.row.digest().length).then_some(())?;
        let since = *self.stopped_since.insert(search.stopped_since.unwrap_or(cx.now));
        let is_due = stop.is_for_good || cx.now - since >= LONE_HOLDER_TIMEOUT;
        is_due.then_some(Call::Cut(chunk, search.disks, CutAt::Prefix(stop.prefix)))
    }
}

/// A search for a frame that no disk can give, with what was known when it began.
pub struct Search {
    pub disks: Vec<DiskNumber>,
    is_commit_final: bool,
    stopped_since: Option<Instant>,
}

/// Ends a seal at its final commit mark, if the chunk there would keep all its holders.
pub fn cut_at_final_mark<'a>(
    catalog: &Catalog,
    lease: LeaseId,
    evidence_of: impl FnOnce(ChunkIndex) -> Option<&'a Evidence>,
) -> Option<Call> {
    let row = catalog.uncommitted_rows(lease).next().filter(|_| catalog.is_commit_final(lease))?;
    let Evidence { chunk, confirmed, .. } = evidence_of(row.index)?;
    let holders = Vec::from_iter(catalog.surviving_holders(&row));
    let would_stay = |disk| confirmed.contains(disk) && chunk.lease_disks.contains(disk);
    (!holders.is_empty() && holders.iter().all(would_stay)).then_some(())?;
    Some(Call::Cut(
        SealedChunk { row, ..*chunk },
        holders,
        CutAt::Bytes(catalog.committed_bytes(chunk.handle)),
    ))
}
