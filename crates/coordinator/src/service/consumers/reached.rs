//! Keeping a consumer's place from passing records that have yet to be appended.
//!
//! The catalog takes any number that a live lease has reserved (T4), since only the primary knows how many it has used.

use protocol::messages::data::CommitMark;
use protocol::messages::layout::TailViaLeader;
use protocol::{FileId, LeaseId, RecordNumber, Refusal};
use std::sync::Arc;

use crate::catalog::Catalog;
use crate::service::Leader;

impl Leader {
    /// A lease that has ended takes no more records, and its seal lowers any place that is beyond it.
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
        let Some((base, request)) = self.read(question) else { return Ok(()) };
        match self.clone().tail_via_leader(request, Self::caller()).await {
            Ok(CommitMark(_, count, ..)) if count.is_none_or(|count| number <= base + count) => Ok(()),
            Ok(_) => Err(Refusal::Invalid(format!("number {number} is beyond the end of the file"))),
            Err(cause) => {
                Err(Refusal::Unavailable(format!("the file's primary hasn't said where it ends: {cause}")))
            }
        }
    }
}
