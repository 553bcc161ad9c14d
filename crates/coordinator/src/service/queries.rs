//! Running the searches that are as long as what they name: a directory's files, its leases, or its part of the trash.

use std::time::Duration;

use protocol::{Refusal, TokenId};

use super::Leader;
use crate::catalog::Catalog;

/// A request that has waited this long for its turn is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

impl Leader {
    /// Runs a search on a clone of the catalog and on a thread, so that it holds up neither the log nor other requests.
    /// One runs at a time, and tokens take turns.
    pub async fn query<T: Send + 'static>(
        &self,
        token: Option<TokenId>,
        search: impl FnOnce(Catalog) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let turn = runtime::timeout(QUEUE_TIMEOUT, self.query_turns.lock(token)).await.map_err(|_| {
            let seconds = QUEUE_TIMEOUT.as_secs();
            Refusal::Unavailable(format!(
                "other searches of the catalog, which run one at a time, took {seconds} s; try again"
            ))
        })?;
        let catalog = self.read(Catalog::clone);
        let searching = runtime::on_disk_thread(async move {
            let _turn = turn;
            search(catalog)
        });
        Ok(searching.await)
    }
}
