//! Running the searches that are as long as what they name: a directory's files, its leases, or its part of the trash.

use std::sync::Arc;
use std::time::Duration;

use protocol::{Principal, Refusal, Role};
use runtime::Task;

use super::Leader;
use crate::catalog::Catalog;

/// A request that has waited this long for its turn is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

impl Leader {
    /// Runs a search on a clone of the catalog and on a thread, so that it holds up neither the log nor other requests.
    /// One runs at a time, and clients get equal shares of that time.
    pub async fn query<T: Send + 'static>(
        self: &Arc<Self>,
        search: impl FnOnce(Catalog) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (leader, caller) = (self.clone(), Self::caller());
        // The request's own task may be waiting for a thread, and mustn't hold a turn meanwhile.
        let querying = Task::spawn(async move {
            let mut turn = runtime::timeout(QUEUE_TIMEOUT, leader.query_queue.turn(caller)).await.ok()?;
            let catalog = leader.read(Catalog::clone);
            let searching = runtime::on_disk_thread(async move {
                let began = runtime::now();
                let found = search(catalog);
                turn.charge(began.elapsed());
                found
            });
            Some(searching.await)
        });
        querying.await.ok_or_else(|| {
            let seconds = QUEUE_TIMEOUT.as_secs();
            Refusal::Unavailable(format!(
                "other searches of the catalog, which run one at a time, took {seconds} s; try again"
            ))
        })
    }

    /// The client whose request is being answered. Operators and the leader itself have one share between them.
    pub fn caller() -> Principal {
        rpc::current_principal().unwrap_or(Principal::Role(Role::Coordinator))
    }
}
