//! Keeping a consumer's place from passing records that have yet to be appended.
//!
//! The catalog takes any number that a live lease has reserved (T4), since only the primary knows how many it has used.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::LONG_POLL;
use protocol::messages::data::CommitMark;
use protocol::messages::layout::TailViaLeader;
use protocol::{FileId, LeaseId, Principal, RecordNumber, Refusal};
use rpc::Coalescer;
use rustc_hash::FxHashMap;

use crate::catalog::Catalog;
use crate::service::Leader;

const RETRY_DELAY: Duration = Duration::from_millis(100);
const COUNTS_MAX: usize = 1 << 16;

/// What primaries have said of their leases' records, so that a file's consumers share one question.
#[derive(Default)]
pub(super) struct Counts {
    /// The highest that each has given. A lease's count never falls.
    known: Mutex<FxHashMap<LeaseId, u64>>,
    asking: Coalescer<LeaseId, Result<Option<u64>, Refusal>>,
}

impl Counts {
    fn note(&self, lease: LeaseId, count: u64) {
        let mut known = self.known.lock();
        if known.len() >= COUNTS_MAX {
            known.clear();
        }
        let highest = known.entry(lease).or_default();
        *highest = count.max(*highest);
    }
}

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
        let (counts, deadline) = (&self.consumers.counts, runtime::now() + LONG_POLL);
        // An earlier answer can show that the number has been reached. Only one to a later question can show that it hasn't.
        let mut needs_fresh = false;
        while let Some((base, request)) = self.read(question) {
            let lease = request.lease;
            if counts.known.lock().get(&lease).is_some_and(|count| number <= base + *count) {
                break;
            }
            let counting = self.clone().count_records(request, Self::caller());
            let asking = async {
                match needs_fresh {
                    true => counts.asking.fresh(lease, counting).await,
                    false => counts.asking.join(lease, |_| Duration::ZERO, counting).await,
                }
            };
            match runtime::timeout_at(deadline, asking).await.unwrap_or(Err(Refusal::InDoubt)) {
                Ok(count) if count.is_none_or(|count| number <= base + count) => break,
                Ok(_) if !needs_fresh => needs_fresh = true,
                Ok(_) => {
                    return Err(Refusal::Invalid(format!("number {number} is beyond the end of the file")));
                }
                Err(_) if runtime::now() >= deadline => return Err(Refusal::InDoubt),
                Err(_) => runtime::sleep(RETRY_DELAY).await,
            }
        }
        Ok(())
    }

    async fn count_records(
        self: Arc<Self>,
        request: TailViaLeader,
        caller: Principal,
    ) -> Result<Option<u64>, Refusal> {
        runtime::cover("the leader asks a primary for its count of records");
        let lease = request.lease;
        let CommitMark(_, count, ..) = self.clone().tail_via_leader(request, caller).await?;
        Ok(count.inspect(|count| self.consumers.counts.note(lease, *count)))
    }
}
