//! Telling readers where a file's chunks are, and when that changes.

use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::data::{CommitMark, Tail};
use protocol::messages::layout::{Layout, LayoutTail, LeaseList, ListLeases, Locate, TailViaLeader, Watch};
use protocol::{Principal, Refusal, Version};
use rpc::CallError;

use super::Leader;

impl Leader {
    /// Asks a primary for its commit mark on a reader's behalf. The primary shows that it is fresh, as for anyone (S15).
    pub async fn tail_via_leader(
        self: Arc<Self>,
        TailViaLeader { lease, from, wait }: TailViaLeader,
        principal: Principal,
    ) -> Result<CommitMark, Refusal> {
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
        let permit = self.lookup_permits.acquire().await;
        self.confirm().await?;
        let locate = Locate { limit: locate.limit.min(self.config.chunks_per_layout), ..locate };
        let mut layout = self.layout(&locate)?;
        drop(permit);
        // Wait for an open lease to be announced, or the reader would go to a primary that hasn't heard of it.
        while let LayoutTail::Open(lease) = &layout.tail
            && !self.leases.manager().is_announced(lease.id)
        {
            let changed = self.file_watchers.changed(locate.file);
            layout = self.layout(&locate)?;
            if matches!(&layout.tail, LayoutTail::Open(lease) if !self.leases.manager().is_announced(lease.id))
            {
                runtime::timeout(LONG_POLL, changed).await.map_err(|_| Refusal::InDoubt)?;
            }
        }
        if let LayoutTail::Unsealed { lease, verified, .. } = &mut layout.tail {
            let manager = self.leases.manager();
            let chunks = manager.verified_chunks(*lease).iter();
            verified.extend(chunks.filter(|chunk| chunk.handle.index >= locate.from).cloned());
        }
        Ok(layout)
    }

    fn layout(&self, locate: &Locate) -> Result<Layout, Refusal> {
        self.read(|catalog| {
            let registry = self.registry.read();
            catalog.layout(locate, |disk| registry.is_responsive(disk))
        })
    }

    /// Waits for open leases to be announced, as [`locate`](Self::locate) does.
    pub async fn list_leases(self: Arc<Self>, ListLeases { file }: ListLeases) -> Result<LeaseList, Refusal> {
        let deadline = runtime::now() + LONG_POLL;
        self.confirm().await?;
        loop {
            let changed = self.file_watchers.changed(file);
            let list = self.read(|catalog| catalog.lease_list(file))?;
            if list.leases.iter().all(|it| !it.is_open || self.leases.manager().is_announced(it.lease.id)) {
                return Ok(list);
            }
            runtime::timeout_at(deadline, changed).await.map_err(|_| Refusal::InDoubt)?;
        }
    }

    pub async fn watch(self: Arc<Self>, Watch { file, past }: Watch) -> Result<Version, Refusal> {
        let deadline = runtime::now() + LONG_POLL;
        self.confirm().await?;
        loop {
            let changed = self.file_watchers.changed(file);
            let version = self.read(|catalog| catalog.live_file(file).map(|file| file.version))?;
            if version > past || runtime::timeout_at(deadline, changed).await.is_err() {
                return Ok(version);
            }
        }
    }
}
