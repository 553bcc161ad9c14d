//! Keeping a consumer's place from passing records that have yet to be appended.
//!
//! The catalog takes any number that a lease has reserved (T4), since only its primary or its seal knows how many it has used.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::Feature;
use protocol::messages::LONG_POLL;
use protocol::messages::data::CommitMark;
use protocol::messages::layout::TailViaLeader;
use protocol::{FileId, LeaseId, Principal, RecordNumber, Refusal};
use rpc::Coalescer;
use rustc_hash::FxHashMap;

use crate::catalog::{Catalog, Stage};
use crate::lease::Waiter;
use crate::service::Leader;
use crate::service::leases::hurry_failovers;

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

/// Who can say whether a file has reached a number.
enum Witness {
    /// That of the lease with this base.
    Primary(RecordNumber, TailViaLeader),
    /// The seal that the lease with this base is waiting for.
    Seal(RecordNumber, LeaseId),
}

/// `None` if the catalog can take the number as it is.
fn witness_of(catalog: &Catalog, file: FileId, number: RecordNumber) -> Result<Option<Witness>, Refusal> {
    if number <= catalog.file_numbers(file).next || catalog.live_file(file).is_err() {
        return Ok(None);
    }
    // A lease that is granted before the entry is applied would reserve the number.
    catalog.check_reached(file, number)?;
    if let Some(live) = catalog.live_lease(file) {
        let lease = LeaseId { file, version: live.lease };
        let request =
            catalog.lease(lease).map(|grant| TailViaLeader { lease, from: grant.commit, wait: false });
        return Ok(request.map(|request| Witness::Primary(live.base, request)));
    }
    let Some((ended, stored_to)) = catalog.ended_lease_with_base(file) else { return Ok(None) };
    let lease = LeaseId { file, version: ended.lease };
    match catalog.lease(lease).map(|grant| grant.stage) {
        _ if number <= stored_to => Ok(None),
        // Its seal may never come, and will lower any place that is beyond it.
        Some(Stage::Skipped) if catalog.has(Feature::CheckedPlaces) => Ok(None),
        Some(_) => Ok(Some(Witness::Seal(ended.base, lease))),
        None => Err(beyond_the_end(number)),
    }
}

fn beyond_the_end(number: RecordNumber) -> Refusal {
    Refusal::Invalid(format!("number {number} is beyond the end of the file"))
}

impl Leader {
    /// While neither a lease's primary nor its seal says how many records it has, this waits, and then has the client ask again
    /// until its own timeout.
    pub(super) async fn check_reached(
        self: &Arc<Self>,
        file: FileId,
        number: RecordNumber,
    ) -> Result<(), Refusal> {
        let (counts, deadline) = (&self.consumers.counts, runtime::now() + LONG_POLL);
        let is_known =
            |lease, base| counts.known.lock().get(&lease).is_some_and(|count| number <= base + *count);
        // An earlier answer can show that the number has been reached. Only one to a later question can show that it hasn't.
        let mut needs_fresh = false;
        loop {
            let changed = self.file_watchers.changed(file);
            let (base, request) = match self.read(|catalog| witness_of(catalog, file, number))? {
                Some(Witness::Primary(base, request)) if !is_known(request.lease, base) => (base, request),
                Some(Witness::Seal(base, lease)) if !is_known(lease, base) => {
                    hurry_failovers(self, file, Waiter::Reader);
                    runtime::timeout_at(deadline, changed).await.or(Err(Refusal::InDoubt))?;
                    continue;
                }
                _ => return Ok(()),
            };
            let lease = request.lease;
            let counting = self.clone().count_records(request, Self::caller());
            let asking = async {
                match needs_fresh {
                    true => counts.asking.fresh(lease, counting).await,
                    false => counts.asking.join(lease, |_| Duration::ZERO, counting).await,
                }
            };
            match runtime::timeout_at(deadline, asking).await.unwrap_or(Err(Refusal::InDoubt)) {
                Ok(count) if count.is_none_or(|count| number <= base + count) => return Ok(()),
                Ok(_) if !needs_fresh => needs_fresh = true,
                Ok(_) => return Err(beyond_the_end(number)),
                Err(_) if runtime::now() >= deadline => return Err(Refusal::InDoubt),
                Err(_) => runtime::sleep(RETRY_DELAY).await,
            }
        }
    }

    /// The number after every record that has been acknowledged, in a file whose one lease numbers its own (T4).
    pub(in crate::service) async fn end_of_live_lease(
        self: &Arc<Self>,
        file: FileId,
    ) -> Result<RecordNumber, Refusal> {
        let unknown =
            || Refusal::Unavailable("the file's end is unknown while its lease changes hands".to_owned());
        let question = self.read(|catalog| {
            let live = catalog.live_lease(file)?;
            let lease = LeaseId { file, version: live.lease };
            Some((live.base, TailViaLeader { lease, from: catalog.lease(lease)?.commit, wait: false }))
        });
        let (base, request) = question.ok_or_else(unknown)?;
        let (lease, counting) = (request.lease, self.clone().count_records(request, Self::caller()));
        let count = self.consumers.counts.asking.fresh(lease, counting).await.ok().flatten();
        Ok(base + count.ok_or_else(unknown)?)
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
