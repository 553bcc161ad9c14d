//! Finds the under-replicated chunks, going by the files that are really on the disks.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use protocol::{Chunk, ChunkIndex, FileId, Handle};
use store::ReplicaName;

use super::{Inspector, Placement, Placements, replica_files};
use crate::check::ServerState;
use crate::clients::FileNames;
use crate::faults::FaultInjector;
use crate::rig::{NodeId, Rig};

/// How long to wait for the table, which is long enough for an election.
const TIMEOUT: Duration = Duration::from_secs(5);

pub struct ReplicationCheck<'a> {
    pub rig: &'a Rig,
    pub injector: &'a FaultInjector<'a>,
    pub inspector: &'a Inspector,
    pub sets: &'a [FileNames],
}

impl ReplicationCheck<'_> {
    /// The chunks with fewer than three replicas. A replica counts if the table lists it, its server is within reach,
    /// and it has the chunk's version, the chunk's length and no damage that the lab did.
    ///
    /// Reading a log would be a load of its own. So where only the log has a replica's length, that is checked only
    /// on a disk that was restored.
    pub async fn lacking(&self) -> Result<BTreeSet<(FileId, ChunkIndex)>> {
        let is_here = |server| !self.injector.is_away(server);
        Ok(self.count(&self.placements().await?, is_here, |server| self.injector.may_be_restored(server)))
    }

    /// The same at the end of `settle_s`, when a server that is rightly still being waited for counts too.
    /// Every length is checked. A lease that was still open in `earlier` isn't late for being in its hand-over now.
    pub async fn lacking_at_end(&self, earlier: Placements) -> Result<BTreeSet<(FileId, ChunkIndex)>> {
        let mut placements = self.placements().await?;
        Placement::keep_open(&mut placements, earlier);
        let counts = |server| self.injector.final_state(server) == ServerState::Here;
        let mut lacking = self.count(&placements, counts, |_| true);
        // The table is read before the disks, so a replica that is moved in between is found in neither place.
        if !lacking.is_empty()
            && let Ok(later) = self.placements().await
        {
            let still_lacking = self.count(&later, counts, |_| true);
            lacking
                .retain(|it| still_lacking.contains(it) || !self.has_moved(*it, &placements, &later, counts));
        }
        Ok(lacking)
    }

    /// Whether the table had the chunk sealed on three servers that count, and has since replaced one of them.
    fn has_moved(
        &self,
        (file, index): (FileId, ChunkIndex),
        before: &Placements,
        after: &Placements,
        counts: impl Fn(NodeId) -> bool,
    ) -> bool {
        let servers = |placements: &Placements| {
            let placement =
                placements.get(&file).filter(|it| !it.unsealed.values().any(|it| *it == index))?;
            let holders = &placement.chunks.get(&index).filter(|chunk| !chunk.provisional)?.holders;
            let holds = |server: &NodeId| {
                holders.iter().any(|holder| self.rig.nodes[*server].addr.as_ref() == Some(&holder.addr))
            };
            Some(self.rig.servers.clone().filter(holds).filter(|it| counts(*it)).collect::<Vec<_>>())
        };
        servers(before)
            .zip(servers(after))
            .is_some_and(|(before, after)| before.len() >= 3 && before != after)
    }

    async fn placements(&self) -> Result<Placements> {
        let deadline = runtime::now() + TIMEOUT;
        loop {
            match self.inspector.placements(self.sets, Duration::from_secs(1)).await {
                Err(_) if runtime::now() < deadline => runtime::sleep(Duration::from_millis(50)).await,
                outcome => return outcome,
            }
        }
    }

    fn count(
        &self,
        placements: &Placements,
        counts: impl Fn(NodeId) -> bool,
        reads_log: impl Fn(NodeId) -> bool,
    ) -> BTreeSet<(FileId, ChunkIndex)> {
        let by_addr = |server: NodeId| {
            (self.rig.nodes[server].addr.as_ref(), (server, reads_log(server).then(OnceCell::new)))
        };
        let by_addr: BTreeMap<_, _> =
            self.rig.servers.clone().filter(|it| counts(*it)).map(by_addr).collect();
        let mut lacking = BTreeSet::new();
        for (&file, placement) in placements {
            for (&index, chunk) in &placement.chunks {
                let servers = chunk.holders.iter().filter_map(|holder| by_addr.get(&Some(&holder.addr)));
                if servers
                    .filter(|(server, lengths)| self.holds(*server, lengths.as_ref(), chunk))
                    .map(|it| it.0)
                    .collect::<BTreeSet<_>>()
                    .len()
                    < 3
                {
                    lacking.insert((file, index));
                }
            }
            lacking.extend(placement.unsealed.values().map(|&index| (file, index)));
        }
        lacking
    }

    /// `lengths` are those of the server's replicas, once its log has been read.
    fn holds(
        &self,
        server: NodeId,
        lengths: Option<&OnceCell<BTreeMap<Handle, u64>>>,
        chunk: &Chunk,
    ) -> bool {
        let (dir, &Chunk { handle, version, .. }) = (&self.rig.nodes[server].dir, chunk);
        let read_log = || replica_files::list(dir).iter().map(|it| (it.handle, it.length)).collect();
        // In this order, since the drain may rename the file at any moment.
        [false, true].into_iter().any(|is_whole| {
            let name = ReplicaName { handle, version, is_whole };
            let path = name.path(dir);
            let Ok(file) = path.metadata() else { return false };
            let length = match lengths {
                _ if name != ReplicaName::first(handle) => file.len(),
                Some(lengths) => lengths.get_or_init(read_log).get(&handle).copied().unwrap_or(0),
                None => u64::MAX,
            };
            length >= chunk.digest.length.into() && !self.injector.is_damaged(server, chunk, &path, is_whole)
        })
    }
}
