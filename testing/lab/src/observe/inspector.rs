//! Asks the coordinators where things are, to resolve faults' targets and to find replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use client::Client;
use futures::future::select_ok;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use protocol::messages::admin::Status;
use protocol::messages::layout::{LayoutTail, ListLeases};
use protocol::messages::namespace::{FileInfo, List, Open, Stat};
use protocol::{Addr, Chunk, ChunkIndex, FileId, FilePath, Handle, Lease, LeaseId, Request, Version};

use crate::clients::{ClusterAccess, FileNames};
use crate::metrics::LeaseEnds;

/// The timeout of a look-up for a fault's target. A later answer would make the fault late.
const TARGETING_TIMEOUT: Duration = Duration::from_millis(250);

/// A client that asks every coordinator at once, so that it never waits on one that a fault has stopped.
pub struct Inspector {
    pub client: Client,
    pub cluster: ClusterAccess,
    coordinators: rpc::Pool,
    leases: Mutex<BTreeMap<String, Vec<Lease>>>,
}

pub type Placements = BTreeMap<FileId, Placement>;

/// Where the coordinator sends a file's readers.
#[derive(Clone, Default)]
pub struct Placement {
    pub chunks: BTreeMap<ChunkIndex, Chunk>,
    pub open: Vec<Lease>,
    /// The leases that have ended and aren't sealed, each with its first chunk that isn't in the table.
    pub unsealed: BTreeMap<LeaseId, ChunkIndex>,
    /// The version that each chunk's replicas are being moved to, if its lease counts as open though it is sealed.
    sealing: BTreeMap<Handle, Version>,
}

impl Placement {
    /// Counts as open each lease that was still open in `earlier`, and whose seal isn't final. Until it is, the lease's own
    /// three replicas must keep every acknowledged record (S13).
    pub fn keep_open(placements: &mut Placements, earlier: Placements) {
        for lease in earlier.into_values().flat_map(|placement| placement.open) {
            let Some(placement) = placements.get_mut(&lease.id.file) else { continue };
            let provisional =
                placement.chunks.extract_if(.., |_, it| it.provisional && it.handle.lease == lease.id);
            let sealing = Vec::from_iter(provisional.map(|(_, chunk)| (chunk.handle, chunk.version)));
            if placement.unsealed.remove(&lease.id).is_some() || !sealing.is_empty() {
                placement.sealing.extend(sealing);
                placement.open.push(lease);
            }
        }
    }

    fn is_being_sealed(&self) -> bool {
        !self.unsealed.is_empty() || self.chunks.values().any(|chunk| chunk.provisional)
    }

    pub fn is_current(&self, server: &Addr, handle: Handle, version: Version) -> bool {
        if let Some(chunk) = self.chunks.get(&handle.index) {
            let listed = chunk.holders.iter().any(|holder| holder.addr == *server);
            return listed && (chunk.handle, chunk.version) == (handle, version);
        }
        self.open.iter().any(|lease| {
            let is_replica = lease.replicas.iter().any(|replica| replica.addr == *server);
            let has_version = version == lease.id.version || self.sealing.get(&handle) == Some(&version);
            is_replica && lease.id == handle.lease && has_version
        })
    }
}

impl Inspector {
    pub fn new(cluster: ClusterAccess) -> Self {
        Self {
            client: cluster.client(),
            coordinators: cluster.coordinator_pool(),
            cluster,
            leases: Mutex::default(),
        }
    }

    /// The answer, and which member gave it.
    async fn ask<R: Request>(&self, request: &R, limit: Duration) -> Result<(usize, R::Reply)> {
        let ask = |(index, member)| {
            let call = runtime::timeout(limit, self.coordinators.call(member, request, limit));
            async move { anyhow::Ok((index, call.await.ok().context("no coordinator answers")??)) }.boxed()
        };
        Ok(select_ok(self.cluster.coordinators.iter().enumerate().map(ask)).await?.0)
    }

    /// The member that can show a quorum behind it.
    pub async fn leader(&self) -> Option<usize> {
        self.ask(&Stat { path: FilePath::root() }, TARGETING_TIMEOUT).await.ok().map(|answer| answer.0)
    }

    /// A file's open leases. While no coordinator leads, leases stay where they were last seen.
    pub async fn leases(&self, path: &str) -> Vec<Lease> {
        let fresh = async {
            let (_, opened) =
                self.ask(&Open { path: path.parse()?, create: None }, TARGETING_TIMEOUT).await?;
            anyhow::Ok(self.ask(&ListLeases { file: opened.file }, TARGETING_TIMEOUT).await?.1.leases)
        };
        let fresh = fresh.await;
        let mut leases = self.leases.lock();
        let leases = leases.entry(path.to_owned()).or_default();
        if let Ok(fresh) = fresh {
            *leases = fresh.into_iter().filter(|it| it.is_open).map(|it| it.lease).collect();
        }
        leases.clone()
    }

    /// How many leases the cluster has ever ended. Waits for a leader, without which none can end.
    pub async fn lease_ends(&self, deadline: runtime::Instant) -> Option<LeaseEnds> {
        loop {
            match self.ask(&Status, Duration::from_secs(2)).await {
                Ok((_, status)) => return Some(LeaseEnds::of(&status)),
                Err(_) if runtime::now() < deadline => runtime::sleep(Duration::from_millis(20)).await,
                Err(_) => return None,
            }
        }
    }

    /// Every file of the scenario's that exists now.
    pub async fn files(&self, sets: &[FileNames], limit: Duration) -> Result<Vec<(String, FileId)>> {
        let mut files = Vec::new();
        for names in sets {
            files.extend(self.list(names, limit).await?.into_iter().map(|(path, file)| (path, file.id)));
        }
        Ok(files)
    }

    /// The files of one set that exist now, with their paths.
    pub async fn list(&self, names: &FileNames, limit: Duration) -> Result<Vec<(String, FileInfo)>> {
        let mut files = Vec::new();
        let mut request = List { path: names.dir.parse()?, after: None };
        loop {
            let page = self.ask(&request, limit).await?.1;
            request.after = page.entries.last().map(|entry| entry.name.clone());
            let named = |entry: client::Entry| Some((format!("{}/{}", names.dir, entry.name), entry.file?));
            files.extend(page.entries.into_iter().filter_map(named));
            if !page.more {
                return Ok(files);
            }
        }
    }

    pub async fn placements(&self, sets: &[FileNames], limit: Duration) -> Result<Placements> {
        self.placements_of(self.files(sets, limit).await?, limit).await
    }

    pub async fn placements_of(&self, files: Vec<(String, FileId)>, limit: Duration) -> Result<Placements> {
        let files = futures::stream::iter(files);
        files.map(|(_, file)| self.placement(file, limit)).buffer_unordered(16).try_collect().await
    }

    /// The same, but waits for each ended lease to have a final seal, for up to `wait` in all.
    pub async fn sealed_placements(
        &self,
        sets: &[FileNames],
        limit: Duration,
        wait: Duration,
    ) -> Result<Placements> {
        let mut placements = self.placements(sets, limit).await?;
        let deadline = runtime::now() + wait;
        for (&file, placement) in &mut placements {
            while placement.is_being_sealed() && runtime::now() < deadline {
                runtime::sleep(Duration::from_millis(20)).await;
                *placement = self.placement(file, limit).await?.1;
            }
        }
        Ok(placements)
    }

    async fn placement(&self, file: FileId, limit: Duration) -> Result<(FileId, Placement)> {
        let locate = |locate| async move { anyhow::Ok(self.ask(&locate, limit).await?.1) };
        let mut placement = Placement::default();
        for layout in load::layouts(file, locate).await? {
            placement.chunks.extend(layout.chunks.into_iter().map(|chunk| (chunk.handle.index, chunk)));
            match layout.tail {
                LayoutTail::Open(lease) => placement.open.push(lease),
                LayoutTail::Unsealed { lease, indices, .. } => {
                    _ = placement.unsealed.insert(lease, indices.start)
                }
                LayoutTail::More | LayoutTail::End { .. } => {}
            }
        }
        Ok((file, placement))
    }
}

#[cfg(test)]
mod tests {
    use protocol::{ChunkDigest, DiskId, Incarnation, ReplicaSlot};

    use super::*;

    fn slot(server: u64) -> ReplicaSlot {
        let addr = Addr::from(format!("127.0.0.1:{server}").as_str());
        ReplicaSlot { addr, disk: DiskId(server), incarnation: Incarnation(server) }
    }

    /// Servers 1 to 3 had the lease, and its seal lists 1 and 2. Only 1 has the seal's version, and 4 has a stray.
    fn current_servers(was_open: bool, provisional: bool) -> Vec<u64> {
        let (id, first) = (LeaseId { file: FileId(1), version: Version(1) }, ChunkIndex(0));
        let lease =
            Lease { id, replicas: [1, 2, 3].map(slot), first, unrecorded: first, limit: ChunkIndex(9) };
        let chunk = Chunk {
            handle: id.handle(first),
            version: Version(2),
            digest: ChunkDigest::default(),
            holders: vec![slot(1).holder(), slot(2).holder()],
            provisional,
            coding: None.into(),
        };
        let earlier = Placement { open: Vec::from_iter(was_open.then_some(lease)), ..Placement::default() };
        let later = Placement { chunks: [(first, chunk)].into(), ..Placement::default() };
        let mut placements = Placements::from([(id.file, later)]);
        Placement::keep_open(&mut placements, [(id.file, earlier)].into());
        let is_current = |&(server, version): &(u64, _)| {
            placements[&id.file].is_current(&slot(server).addr, id.handle(first), Version(version))
        };
        [(1, 2), (2, 1), (3, 1), (4, 1)].into_iter().filter(is_current).map(|(server, _)| server).collect()
    }

    #[test]
    fn a_lease_that_fails_over_during_the_check_is_judged_by_its_own_replicas() {
        assert_eq!(current_servers(true, true), [1, 2, 3]);
        assert_eq!(current_servers(false, true), [1], "it had time to be finalized");
        assert_eq!(current_servers(true, false), [1], "a final seal's holders must have its version");
    }
}
