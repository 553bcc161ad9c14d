//! Telling readers where a file's chunks are, and when that changes.

use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::amendments::{Amendment, ListAmendments, ListCuts, SealCut};
use protocol::messages::data::{CommitMark, Tail};
use protocol::messages::housekeeping::LocateInTrash;
use protocol::messages::layout::{
    DeclareRetryTime, FindResendHorizon, Layout, LayoutTail, LeaseList, ListLeases, Locate, TailViaLeader,
    Watch,
};
use protocol::messages::places::{FindTime, TimeCandidates};
use protocol::{ChunkIndex, Offset, Principal, Refusal, Version};
use rpc::CallError;

use super::Leader;
use crate::catalog::{Command, Housekeeping};
use crate::lease::Waiter;

impl Leader {
    /// Asks a primary for its commit mark on a reader's behalf. The primary shows that it is fresh, as for anyone (S15).
    pub async fn tail_via_leader(
        self: Arc<Self>,
        TailViaLeader { lease, from, wait }: TailViaLeader,
        principal: Principal,
    ) -> Result<CommitMark, Refusal> {
        super::leases::hurry_failovers(&self, lease.file, Waiter::Reader);
        let grant = self.read(|catalog| catalog.lease(lease).cloned());
        let grant = grant.filter(|grant| grant.stage.is_open()).ok_or(Refusal::NoLease)?;
        let request = Tail { lease, from, max_bytes: 0, wait };
        match self
            .tail_relay
            .call(&grant.lease.primary().addr, request, principal, self.config.heartbeat_interval)
            .await
        {
            Ok(mark) => Ok(mark),
            Err(CallError::Refused(Refusal::NoLease)) => Err(Refusal::NoLease),
            Err(error) => Err(Refusal::Unavailable(format!("the leader can't reach it either: {error}"))),
        }
    }

    pub async fn locate(self: Arc<Self>, locate: Locate) -> Result<Layout, Refusal> {
        let locate = Locate { limit: locate.limit.min(self.config.chunks_per_layout), ..locate };
        let mut layout = self.layout(&locate)?;
        while self.awaits_announcement(&layout, locate.from) {
            let changed = self.file_watchers.changed(locate.file);
            layout = self.layout(&locate)?;
            if self.awaits_announcement(&layout, locate.from) {
                runtime::timeout(LONG_POLL, changed).await.map_err(|_| Refusal::InDoubt)?;
            }
        }
        if layout.chunks.iter().any(|chunk| chunk.provisional) {
            crate::repair::hurry_seals(&self, locate.file);
        }
        if let LayoutTail::Unsealed { lease, verified, .. } = &mut layout.tail {
            let manager = self.leases.manager();
            let chunks = manager.verified_chunks(*lease).iter();
            verified.extend(chunks.filter(|chunk| chunk.handle.index >= locate.from).cloned());
        }
        Ok(layout)
    }

    pub async fn locate_in_trash(self: Arc<Self>, request: LocateInTrash) -> Result<Layout, Refusal> {
        self.read(|catalog| {
            let file = catalog.unpurged_file(request.locate.file)?;
            Ok(catalog.layout_of(file, self.cluster(), &request.locate, |_| ()))
        })
    }

    /// Whether the layout would send a reader to a primary that hasn't heard of its lease. A concurrent lease holds up
    /// only those who ask from within its range, so that a dead server in it delays no reader of another.
    fn awaits_announcement(&self, layout: &Layout, from: ChunkIndex) -> bool {
        let LayoutTail::Open(lease) = &layout.tail else { return false };
        let is_concurrent = layout.concurrent.last().is_some_and(|it| it.version == lease.id.version);
        (!is_concurrent || lease.first <= from) && !self.leases.manager().is_announced(lease.id)
    }

    fn layout(&self, locate: &Locate) -> Result<Layout, Refusal> {
        self.read(|catalog| {
            let registry = self.registry.read();
            catalog.layout(self.cluster(), locate, |disk| registry.read_order(disk))
        })
    }

    /// This waits for no announcement, since a dead server in one lease would hide the others from followers.
    pub async fn list_leases(self: Arc<Self>, ListLeases { file }: ListLeases) -> Result<LeaseList, Refusal> {
        self.read(|catalog| catalog.lease_list(file))
    }

    pub async fn list_cuts(self: Arc<Self>, request: ListCuts) -> Result<Vec<SealCut>, Refusal> {
        self.read(|catalog| Ok(catalog.readable_file(request.file)?.cuts.0.clone()))
    }

    pub async fn list_amendments(
        self: Arc<Self>,
        request: ListAmendments,
    ) -> Result<Vec<Amendment>, Refusal> {
        self.read(|catalog| Ok(catalog.readable_file(request.file)?.amendments.to_vec()))
    }

    pub async fn find_resend_horizon(self: Arc<Self>, request: FindResendHorizon) -> Result<Offset, Refusal> {
        let now = self.clock.uptime();
        self.read(|catalog| catalog.resend_horizon(&request, now))
    }

    pub async fn find_time(self: Arc<Self>, request: FindTime) -> Result<TimeCandidates, Refusal> {
        let now = self.settle_time(request.time).await?;
        self.read(|catalog| catalog.find_time(&request, now))
    }

    pub async fn declare_retry_time(self: Arc<Self>, request: DeclareRetryTime) -> Result<(), Refusal> {
        if !self.read(|catalog| catalog.covers_retry_time(request.file, request.time))? {
            self.propose(Command::Housekeeping(Housekeeping::DeclareRetryTime(request))).await?;
        }
        Ok(())
    }

    pub async fn watch(self: Arc<Self>, Watch { file, past }: Watch) -> Result<Version, Refusal> {
        let deadline = runtime::now() + LONG_POLL;
        loop {
            let changed = self.file_watchers.changed(file);
            super::leases::hurry_failovers(&self, file, Waiter::Reader);
            let version = self.read(|catalog| catalog.readable_file(file).map(|file| file.version))?;
            if version > past || runtime::timeout_at(deadline, changed).await.is_err() {
                return Ok(version);
            }
        }
    }
}
