//! Finds the under-replicated chunks, going by the files that are really on the disks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use protocol::{Chunk, ChunkIndex, FileId};

use super::Inspector;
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
    /// and its file has the chunk's version, the chunk's length and no damage that the lab did.
    pub async fn lacking(&self) -> Result<BTreeSet<(FileId, ChunkIndex)>> {
        self.count(|server| if self.injector.is_away(server) { ServerState::Gone } else { ServerState::Here })
            .await
    }

    /// The same at the end of `settle_s`, when a server that is rightly still being waited for counts too.
    pub async fn lacking_at_end(&self) -> Result<BTreeSet<(FileId, ChunkIndex)>> {
        self.count(|server| self.injector.final_state(server)).await
    }

    async fn count(&self, state: impl Fn(NodeId) -> ServerState) -> Result<BTreeSet<(FileId, ChunkIndex)>> {
        let deadline = runtime::now() + TIMEOUT;
        let placements = loop {
            match self.inspector.placements(self.sets, Duration::from_secs(1)).await {
                Err(_) if runtime::now() < deadline => runtime::sleep(Duration::from_millis(50)).await,
                outcome => break outcome?,
            }
        };
        let by_addr = |server: NodeId| (self.rig.nodes[server].addr.as_ref(), (server, state(server)));
        let by_addr: BTreeMap<_, _> = self.rig.servers.clone().map(by_addr).collect();
        let mut lacking = BTreeSet::new();
        for (&file, placement) in &placements {
            for (&index, chunk) in &placement.chunks {
                let servers = chunk.holders.iter().filter_map(|holder| by_addr.get(&Some(&holder.addr)));
                if servers
                    .filter(|&&(server, state)| self.holds(server, state, chunk))
                    .map(|it| it.0)
                    .collect::<BTreeSet<_>>()
                    .len()
                    < 3
                {
                    lacking.insert((file, index));
                }
            }
            lacking.extend(placement.unsealed.iter().map(|&index| (file, index)));
        }
        Ok(lacking)
    }

    fn holds(&self, server: NodeId, state: ServerState, chunk: &Chunk) -> bool {
        if state != ServerState::Here {
            return state == ServerState::PoweredOff;
        }
        let path = store::replica_path(&self.rig.nodes[server].dir, chunk.handle, chunk.version);
        let long_enough = path.metadata().is_ok_and(|file| file.len() >= chunk.digest.length.into());
        long_enough && !self.injector.is_damaged(server, chunk.handle, &path)
    }
}
