//! Giving leases to files that appenders are waiting on, and taking them back.

use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::heartbeat::Release;
use protocol::messages::layout::AwaitLease;
use protocol::{FileId, Lease, LeaseId, Refusal, TokenId};

use super::{HandOverCause, Leader};
use crate::catalog::{Command, LeaseTerms, Stage};

/// Whether a file has a lease that an appender can use.
enum LeaseStatus {
    Ready(Lease),
    /// A lease is being announced or sealed, and its task will notify the file's watchers.
    Pending,
    Unleased,
}

impl Leader {
    pub async fn await_lease(
        self: Arc<Self>,
        AwaitLease { file, past }: AwaitLease,
        token: Option<TokenId>,
    ) -> Result<Option<Lease>, Refusal> {
        let deadline = runtime::now() + LONG_POLL;
        self.confirm().await?;
        loop {
            let changed = self.file_watchers.changed(file);
            let (answer, retry_at) = match self.lease_status(file)? {
                LeaseStatus::Ready(lease) if lease.id.version > past => return Ok(Some(lease)),
                LeaseStatus::Ready(lease) => (Ok(Some(lease)), deadline),
                LeaseStatus::Pending => (Ok(None), deadline),
                // No file's watchers are notified when a server turns healthy, so this has to poll.
                LeaseStatus::Unleased => match self.grant(file, token).await {
                    Err(Refusal::Full) => return Err(Refusal::Full),
                    granted => (granted.map(|()| None), runtime::now() + self.config.progress_interval),
                },
            };
            let _ = runtime::timeout_at(retry_at.min(deadline), changed).await;
            if runtime::now() >= deadline {
                return answer;
            }
        }
    }

    fn lease_status(&self, file: FileId) -> Result<LeaseStatus, Refusal> {
        self.read(|catalog| {
            catalog.live_file(file)?;
            Ok(match catalog.current_lease(file) {
                Some(it) if it.stage.is_open() && self.is_announced(it.lease.id) => {
                    LeaseStatus::Ready(it.lease.clone())
                }
                Some(_) => LeaseStatus::Pending,
                None => LeaseStatus::Unleased,
            })
        })
    }

    pub(super) fn is_announced(&self, lease: LeaseId) -> bool {
        self.lease_states.lock().get(&lease).is_some_and(|state| state.announced)
    }

    /// Of all the appenders that find a file without a lease, one proposes it.
    async fn grant(self: &Arc<Self>, file: FileId, token: Option<TokenId>) -> Result<(), Refusal> {
        self.read(|catalog| catalog.check_lease_quota(token))?;
        self.registry.read().can_place()?;
        if !self.granting.lock().insert(file) {
            return Ok(());
        }
        let granting = async {
            if self.read(|catalog| catalog.current_lease(file).is_none()) {
                self.propose_placed(file, Command::Grant { file, terms: self.place(file)? }.by(token))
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
        let next = if idle { None } else { self.place_successor(lease) };
        match self.propose_placed(lease.file, Command::Release { progress, next }).await {
            // It was sealed already, by this very release or by a failover.
            Err(Refusal::NoLease) => Ok(()),
            released => released,
        }
    }

    /// The lease to grant in the same entry as this one's seal, if the file should and can have one (S12).
    pub(super) fn place_successor(&self, lease: LeaseId) -> Option<LeaseTerms> {
        let is_current =
            self.read(|catalog| catalog.lease(lease).is_some_and(|it| it.stage != Stage::Skipped));
        is_current.then(|| self.place(lease.file).ok())?
    }

    fn place(&self, file: FileId) -> Result<LeaseTerms, Refusal> {
        let unreachable_primaries = self.failover_limiter.lock().unreachable_primaries(file).to_vec();
        let chunk_allowance = self.read(|catalog| {
            catalog.live_file(file).map(|_| self.config.chunk_allowance(catalog.chunk_size()))
        })?;
        Ok(LeaseTerms {
            replicas: self.registry.write().place(file, &unreachable_primaries, runtime::now())?,
            chunk_allowance,
        })
    }

    /// Proposes a command that may start or finish one of a file's leases, and updates the load that results.
    pub(super) async fn propose_placed(
        self: &Arc<Self>,
        file: FileId,
        command: Command,
    ) -> Result<(), Refusal> {
        let answer = self.propose(command).await;
        self.refresh_lease_load(file);
        answer.map(drop)
    }

    pub(super) fn refresh_lease_load(&self, file: FileId) {
        self.read(|catalog| self.registry.write().refresh_lease_load(catalog, file));
    }
}
