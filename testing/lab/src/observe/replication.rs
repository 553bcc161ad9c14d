//! Finds the under-replicated chunks, going by the files that are really on the disks.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use protocol::coding::PIECES;
use protocol::{Chunk, ChunkIndex, FileId, Handle};
use store::ReplicaName;

use super::{Inspector, Placement, Placements, piece_files, replica_files};
use crate::check::ServerState;
use crate::clients::FileNames;
use crate::faults::FaultInjector;
use crate::rig::{NodeId, Rig};

/// How long to wait for the table, which is long enough for an election.
const TIMEOUT: Duration = Duration::from_secs(5);

/// For each chunk that lacks a listed replica, the servers that had a good one at that moment, listed or not.
type Found = BTreeMap<(FileId, ChunkIndex), Vec<NodeId>>;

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
        let reads_log = |server| self.injector.may_be_restored(server);
        Ok(self.count(&self.placements().await?, is_here, reads_log, None))
    }

    /// The same at the end of `settle_s`, when a server that is rightly still being waited for counts too.
    /// Every length is checked. A lease that was still open in `earlier` isn't late for being sealed now.
    pub async fn lacking_at_end(&self, earlier: Placements) -> Result<BTreeSet<(FileId, ChunkIndex)>> {
        let mut placements = self.placements().await?;
        Placement::keep_open(&mut placements, earlier);
        let counts = |server| self.injector.final_state(server) == ServerState::Here;
        let mut found = Found::new();
        let mut lacking = self.count(&placements, counts, |_| true, Some(&mut found));
        // The table is read before the disks, so a replica that is moved in between isn't where the table had it.
        // Only the table is read again, so a copy that ends after the count is still late.
        if !lacking.is_empty()
            && let Ok(later) = self.placements().await
        {
            // Likewise, a chunk that was coded in between has had its replicas taken away.
            let is_coded = |placements: &Placements, (file, index): &(FileId, ChunkIndex)| {
                placements.get(file).and_then(|it| it.chunks.get(index)).is_some_and(|it| it.coding.is_some())
            };
            let is_newly_coded = |chunk: &_| !is_coded(&placements, chunk) && is_coded(&later, chunk);
            if lacking.iter().any(is_newly_coded) {
                let still_lacking = self.count(&later, counts, |_| false, None);
                lacking.retain(|chunk| !is_newly_coded(chunk) || still_lacking.contains(chunk));
            }
            lacking.retain(|chunk| {
                if is_coded(&placements, chunk) || is_coded(&later, chunk) {
                    return true;
                }
                let [before, after] = [&placements, &later].map(|it| self.listed(it, *chunk, counts));
                !found.get(chunk).is_some_and(|found| has_moved(&before, found, &after))
            });
        }
        Ok(lacking)
    }

    /// The servers that count among those that the table lists for the chunk. There are none until it is sealed.
    fn listed(
        &self,
        placements: &Placements,
        (file, index): (FileId, ChunkIndex),
        counts: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let placement = placements.get(&file).filter(|it| !it.unsealed.values().any(|it| *it == index));
        let chunk = placement.and_then(|it| it.chunks.get(&index)).filter(|chunk| !chunk.provisional);
        let is_listed = |server: &NodeId| {
            let addr = self.rig.nodes[*server].addr.as_ref();
            chunk.is_some_and(|chunk| chunk.holders.iter().any(|holder| addr == Some(&holder.addr)))
        };
        self.rig.servers.clone().filter(is_listed).filter(|it| counts(*it)).collect()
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
        mut found: Option<&mut Found>,
    ) -> BTreeSet<(FileId, ChunkIndex)> {
        let by_addr = |server: NodeId| {
            (self.rig.nodes[server].addr.as_ref(), (server, reads_log(server).then(OnceCell::new)))
        };
        let by_addr: BTreeMap<_, _> =
            self.rig.servers.clone().filter(|it| counts(*it)).map(by_addr).collect();
        let mut lacking = BTreeSet::new();
        for (&file, placement) in placements {
            for (&index, chunk) in &placement.chunks {
                let holding = |(server, lengths): &(NodeId, Option<_>)| {
                    self.holds(*server, lengths.as_ref(), chunk).then_some(*server)
                };
                let servers = chunk.holders.iter().filter_map(|holder| by_addr.get(&Some(&holder.addr)));
                let needed = if chunk.coding.is_some() { PIECES } else { 3 };
                if servers.filter_map(holding).collect::<BTreeSet<_>>().len() < needed {
                    lacking.insert((file, index));
                    if let Some(found) = &mut found {
                        found.insert((file, index), by_addr.values().filter_map(holding).collect());
                    }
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
        if chunk.coding.is_some() {
            let listed =
                self.rig.nodes[server].addr.as_ref().and_then(|addr| piece_files::listed_on(chunk, addr));
            return listed
                .map(|name| store::piece_path(dir, name))
                .is_some_and(|path| path.exists() && !self.injector.is_damaged(server, chunk, &path, true));
        }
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

/// Whether a chunk was listed on three servers `before` the count, and is listed `after` it on another three, all of
/// which the count `found` it on.
fn has_moved(before: &[NodeId], found: &[NodeId], after: &[NodeId]) -> bool {
    before.len() >= 3 && before != after && after.iter().filter(|it| found.contains(it)).count() >= 3
}

#[cfg(test)]
mod tests {
    use super::has_moved;

    #[test]
    fn only_a_chunk_that_had_three_replicas_when_it_was_counted_is_excused() {
        assert!(has_moved(&[1, 2, 3], &[1, 2, 4], &[1, 2, 4]));
        assert!(!has_moved(&[1, 2, 3], &[1, 2], &[1, 2, 4]), "it was repaired after the count");
        assert!(!has_moved(&[1, 2], &[1, 2, 4], &[1, 2, 4]), "the table had too few in time");
        assert!(!has_moved(&[1, 2, 3], &[1, 2, 4], &[1, 2, 3]), "the third is a stray");
        assert!(!has_moved(&[1, 2, 3], &[1, 2, 3], &[1, 2, 3]), "it was mended where it was");
    }
}
