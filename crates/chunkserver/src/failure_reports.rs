//! Telling the coordinator of failed replicas. The leases that a peer's death concerns share their calls.

use std::sync::Arc;

use coordinator_client::Purpose;
use futures::future::join_all;
use protocol::level::Added;
use protocol::messages::heartbeat::{Cause, ReportFailure, ReportFailures};
use protocol::{Incarnation, LeaseId};
use tokio::sync::oneshot;

use crate::config::COORDINATOR_TIMEOUT;
use crate::server::{Server, UnsentReport};

const REPORTS_PER_REQUEST_MAX: usize = 1024;

impl Server {
    /// Reports that another replica has failed, so that the coordinator ends the lease. Returns whether it accepted that.
    pub async fn report_failure(
        self: &Arc<Self>,
        lease: LeaseId,
        suspect: Incarnation,
        cause: Cause,
    ) -> bool {
        tracing::debug!(%lease, %suspect, ?cause, "reporting a replica's failure");
        let (reply, is_accepted) = oneshot::channel();
        let is_first = {
            let mut unsent = self.unsent_reports.lock();
            unsent.push((ReportFailure { lease, reporter: self.incarnation, suspect, cause }, reply));
            unsent.len() == 1
        };
        if is_first {
            runtime::spawn(send_unsent(self.clone()));
        }
        is_accepted.await == Ok(true)
    }
}

async fn send_unsent(server: Arc<Server>) {
    // The other leases' tasks were woken by the same failure, and are waiting for a thread.
    runtime::yield_now().await;
    let mut unsent = std::mem::take(&mut *server.unsent_reports.lock()).into_iter();
    let size = REPORTS_PER_REQUEST_MAX;
    let calls = (0..unsent.len().div_ceil(size)).map(|_| send(&server, unsent.by_ref().take(size).collect()));
    join_all(calls).await;
}

async fn send(server: &Server, unsent: Vec<UnsentReport>) {
    let (reports, replies): (Vec<_>, Vec<_>) = unsent.into_iter().unzip();
    let outcomes = match &reports[..] {
        [report] => server
            .coordinators
            .call_as(Purpose::Patient, report, COORDINATOR_TIMEOUT)
            .await
            .map(|()| vec![true]),
        _ => {
            server
                .coordinators
                .call_as(Purpose::Patient, &ReportFailures(Added, reports), COORDINATOR_TIMEOUT)
                .await
        }
    };
    for (reply, is_accepted) in replies.into_iter().zip(outcomes.unwrap_or_default()) {
        let _ = reply.send(is_accepted);
    }
}
