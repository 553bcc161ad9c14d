//! Saying what a change would drop, with every append counted that was acknowledged before the question.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use protocol::messages::data::{CommitMark, Tail};
use protocol::messages::housekeeping::{DropPreview, Keep, PreviewDrop, Trim};
use protocol::{FileId, LeaseId, Offset, Refusal};
use runtime::Instant;

use super::Leader;
use crate::catalog::{Catalog, Grant};

/// How long a preview waits for primaries to report, which is within what its caller allows.
const REPORT_TIMEOUT: Duration = Duration::from_secs(4);
pub(super) const PRIMARIES_ASKED_AT_ONCE: usize = 32;

impl Leader {
    pub async fn preview_drop(self: Arc<Self>, change: PreviewDrop) -> Result<DropPreview, Refusal> {
        let mut uncounted = BTreeSet::new();
        if let PreviewDrop::Trim(Trim { path, file, keep }) = &change {
            // A trim drops only what is counted here, so it needn't be sure of having counted everything.
            self.read(|catalog| catalog.check_node_at(path, *file))?;
            self.await_finished_chunks(*file, *keep).await;
            self.judge_for_preview(*file, *keep).await?;
        } else {
            let change = change.clone();
            let find =
                move |catalog: Catalog| catalog.drop_target(&change).map(|it| catalog.leases_to_count(it));
            uncounted = self.await_reports(self.query(find).await??, REPORT_TIMEOUT).await;
        }
        self.confirm().await?;
        let now = self.clock.uptime();
        let count = move |catalog: Catalog| {
            let target = catalog.drop_target(&change)?;
            Ok(catalog.count_drops(target, now, &uncounted))
        };
        self.query(count).await?
    }

    /// Chunks that were finished a moment ago reach the table with their primary's next heartbeat.
    async fn await_finished_chunks(&self, file: FileId, keep: Keep) {
        let is_behind = |catalog: &Catalog| {
            catalog.live_leases(file).any(|grant| match keep {
                Keep::From(offset) | Keep::InOrderFrom(_, offset) | Keep::OnlyFrom(_, offset) => {
                    catalog.chunk_size().index_of(offset) > grant.lease.unrecorded
                }
                Keep::Within(_) => true,
            })
        };
        let deadline = runtime::now() + self.config.heartbeat_interval * 3 / 2;
        while self.read(is_behind) && runtime::now() < deadline {
            runtime::sleep(self.config.progress_interval).await;
        }
    }

    /// Waits until the catalog has all that these leases have committed by now. Returns the files for which it hasn't.
    pub(super) async fn await_reports(&self, leases: Vec<LeaseId>, timeout: Duration) -> BTreeSet<FileId> {
        let deadline = runtime::now() + timeout;
        let mut waiting: Vec<(LeaseId, Option<Offset>)> = leases.into_iter().map(|id| (id, None)).collect();
        loop {
            let ask = |(id, mark): (LeaseId, Option<Offset>)| async move {
                (id, if mark.is_some() { mark } else { self.ask_commit_mark(id, deadline).await })
            };
            waiting =
                stream::iter(waiting).map(ask).buffer_unordered(PRIMARIES_ASKED_AT_ONCE).collect().await;
            // A lease that has been sealed is in the table whole.
            let catalog = self.read(Catalog::clone);
            let is_behind = |grant: &Grant, mark: Option<Offset>| {
                !grant.stage.is_open() || mark.is_none_or(|mark| grant.commit < mark)
            };
            waiting.retain(|(id, mark)| catalog.lease(*id).is_some_and(|grant| is_behind(grant, *mark)));
            if waiting.is_empty() || runtime::now() >= deadline {
                return waiting.into_iter().map(|(id, _)| id.file).collect();
            }
            runtime::sleep(self.config.progress_interval).await;
        }
    }

    pub(super) async fn ask_commit_mark(&self, lease: LeaseId, deadline: Instant) -> Option<Offset> {
        let grant = self.read(|catalog| catalog.lease(lease).cloned());
        let grant = grant.filter(|grant| grant.stage.is_open() && runtime::now() < deadline)?;
        let request = Tail { lease, from: grant.commit, max_bytes: 0, wait: false };
        let (primary, timeout) = (&grant.lease.primary().addr, self.config.heartbeat_interval);
        let asking = self.tail_relay.call(primary, request, Self::caller(), timeout);
        let CommitMark(mark, ..) = runtime::timeout_at(deadline, asking).await.ok()?.ok()?;
        Some(mark)
    }
}
