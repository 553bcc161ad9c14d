//! Keeping a consumer's place from passing records that have yet to be appended.
//!
//! The catalog takes any number that a live lease has reserved (T4), since only the primary knows how many it has used.

use protocol::messages::LONG_POLL;
use protocol::messages::data::CommitMark;
use protocol::messages::layout::TailViaLeader;
use protocol::{FileId, LeaseId, RecordNumber, Refusal};
use std::sync::Arc;
use std::time::Duration;

use crate::catalog::Catalog;
use crate::service::Leader;

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Leader {
    /// A lease that has ended takes no more records, and its seal lowers any place that is beyond it.
    /// While a live lease's primary doesn't answer, this waits, and then has the client ask again until its own timeout.
    pub(super) async fn check_reached(
        self: &Arc<Self>,
        file: FileId,
        number: RecordNumber,
    ) -> Result<(), Refusal> {
        let question = |catalog: &Catalog| {
            let live = catalog.live_lease(file).filter(|_| catalog.file_numbers(file).next < number)?;
            let lease = LeaseId { file, version: live.lease };
            Some((live.base, TailViaLeader { lease, from: catalog.lease(lease)?.commit, wait: false }))
        };
        let deadline = runtime::now() + LONG_POLL;
        while let Some((base, request)) = self.read(question) {
            let asking = self.clone().tail_via_leader(request, Self::caller());
            match runtime::timeout_at(deadline, asking).await.unwrap_or(Err(Refusal::InDoubt)) {
                Ok(CommitMark(_, count, ..)) if count.is_none_or(|count| number <= base + count) => break,
                Ok(_) => {
                    return Err(Refusal::Invalid(format!("number {number} is beyond the end of the file")));
                }
                Err(_) if runtime::now() >= deadline => return Err(Refusal::InDoubt),
                Err(_) => runtime::sleep(RETRY_DELAY).await,
            }
        }
        Ok(())
    }
}
