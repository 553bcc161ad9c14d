//! Giving leases to files that appenders are waiting on, and taking them back.

use std::sync::Arc;
use std::time::Duration;

use protocol::messages::LONG_POLL;
use protocol::messages::heartbeat::Release;
use protocol::messages::layout::{AwaitLease, LeaseOffer};
use protocol::{Lease, LeaseId, Refusal, TokenId};

use super::{HandOverCause, Leader, placement};
use crate::catalog::{Command, Grant, Stage};

/// How long a writer whose lease has ended waits for the others that are being merged with it. After that it gets a
/// lease of its own (W2).
const MERGE_TIMEOUT: Duration = Duration::from_millis(100);

/// Whether a file has leases that a writer can move to.
enum LeaseStatus {
    Ready(Vec<LeaseOffer>),
    /// A lease is in use, or being announced or sealed, and its task will notify the file's watchers.
    Pending,
    /// There is none, but a hand-over that is under way may give one.
    Merging,
    Unleased,
}

impl Leader {
    pub async fn await_lease(
        self: Arc<Self>,
        AwaitLease { file, past }: AwaitLease,
        token: Option<TokenId>,
    ) -> Result<Vec<LeaseOffer>, Refusal> {
        let deadline = runtime::now() + LONG_POLL;
        let past = LeaseId { file, version: past };
        let mut merge_deadline = None;
        self.confirm().await?;
        loop {
            let changed = self.file_watchers.changed(file);
            let (answer, retry_at) = match self.lease_status(past)? {
                LeaseStatus::Ready(offers) => return Ok(offers),
                LeaseStatus::Pending => (Ok(()), deadline),
                LeaseStatus::Merging
                    if runtime::now() < *merge_deadline.get_or_insert(runtime::now() + MERGE_TIMEOUT) =>
                {
                    (Ok(()), merge_deadline.unwrap_or(deadline))
                }
                // No file's watchers are notified when a server turns healthy, so this has to poll.
                LeaseStatus::Merging | LeaseStatus::Unleased => match self.grant(past, token).await {
                    Err(Refusal::Full) => return Err(Refusal::Full),
                    granted => (granted, runtime::now() + self.config.progress_interval),
                },
            };
            let _ = runtime::timeout_at(retry_at.min(deadline), changed).await;
            if runtime::now() >= deadline {
                return answer.map(|()| Vec::new());
            }
        }
    }

    fn lease_status(&self, past: LeaseId) -> Result<LeaseStatus, Refusal> {
        self.read(|catalog| {
            catalog.live_file(past.file)?;
            if catalog.needs_grant(past) {
                let is_merging =
                    catalog.current_leases(past.file).any(|grant| grant.stage == Stage::HandOver);
                return Ok(if is_merging { LeaseStatus::Merging } else { LeaseStatus::Unleased });
            }
            let open: Vec<_> = catalog.leases_after(past).filter(|grant| grant.stage.is_open()).collect();
            // If the first to be announced were offered alone, it would get all the writers.
            if open.is_empty() || !open.iter().all(|grant| self.is_announced(grant.lease.id)) {
                return Ok(LeaseStatus::Pending);
            }
            let was_handed_over = catalog.was_handed_over(past);
            let offer = |grant: &Grant| LeaseOffer {
                lease: Lease {
                    follows_hand_over: was_handed_over.unwrap_or(grant.lease.follows_hand_over),
                    ..grant.lease.clone()
                },
                weight: placement::offer_weight(self, catalog, grant),
                is_exclusive: catalog.concurrent_lease(grant).is_none(),
            };
            Ok(LeaseStatus::Ready(open.into_iter().map(offer).collect()))
        })
    }

    pub(super) fn is_announced(&self, lease: LeaseId) -> bool {
        self.lease_states.lock().get(&lease).is_some_and(|state| state.announced)
    }

    /// Of all the appenders that find a file without a lease, one proposes it.
    async fn grant(self: &Arc<Self>, past: LeaseId, token: Option<TokenId>) -> Result<(), Refusal> {
        let file = past.file;
        self.read(|catalog| catalog.check_lease_quota(token))?;
        self.registry.read().can_place()?;
        if !self.granting.lock().insert(file) {
            return Ok(());
        }
        let granting = async {
            if self.read(|catalog| catalog.needs_grant(past)) {
                let terms = placement::grant_terms(self, file)?;
                placement::propose_placed(
                    self,
                    file,
                    Command::Grant { file, past: past.version, terms }.by(token),
                )
                .await?;
            }
            Ok(())
        };
        let granted = granting.await;
        self.granting.lock().remove(&file);
        granted
    }

    pub async fn release(self: Arc<Self>, Release { progress, idle }: Release) -> Result<(), Refusal> {
        let lease = progress.lease;
        if self.grant_of(lease).is_some_and(|grant| grant.stage == Stage::Active) {
            self.record_hand_over_cause(
                lease,
                if idle { HandOverCause::Idle } else { HandOverCause::Exhausted },
            );
        }
        let next = if idle { Vec::new() } else { placement::successor_terms(&self, lease) };
        match placement::propose_placed(&self, lease.file, Command::Release { progress, next }).await {
            // It was sealed already, by this very release or by a failover.
            Err(Refusal::NoLease) => Ok(()),
            released => released,
        }
    }
}
