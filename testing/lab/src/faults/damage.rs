//! Flipped bits and bad sectors: where they go, and which are still there.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use protocol::{Handle, LeaseId};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::disks::{Flip, files_under};
use crate::observe::replica_files::{self, ReplicaFile};
use crate::rig::shim::SECTOR_BYTES;
use crate::rig::{Node, NodeId};

#[derive(Default)]
pub struct Damage {
    flips: BTreeMap<Handle, Vec<(NodeId, Flip)>>,
    sectors: Vec<BadSector>,
}

struct BadSector {
    firing: usize,
    node: NodeId,
    /// Its index in the shim's table.
    slot: usize,
    /// The replica that it is in, or `None` on a coordinator.
    handle: Option<Handle>,
}

/// One node's part in a firing of `corrupt` or `bad_sector`.
pub struct DamageRequest<'a> {
    pub firing: usize,
    pub id: NodeId,
    pub node: &'a Node,
    pub chunks: usize,
    pub rng: load::Rng,
}

impl Damage {
    pub fn is_flipped(&self, server: NodeId, handle: Handle, path: &Path) -> bool {
        self.flips.get(&handle).into_iter().flatten().any(|&(on, flip)| on == server && flip.is_in(path))
    }

    /// A server's replicas, with the chunks not yet hit first. None is hit a third time, since nothing is promised
    /// then.
    fn candidates(&self, request: &mut DamageRequest) -> Vec<ReplicaFile> {
        let mut hits: BTreeMap<_, _> =
            self.flips.iter().map(|(handle, flips)| (*handle, flips.len())).collect();
        for handle in self.sectors.iter().filter_map(|sector| sector.handle) {
            *hits.entry(handle).or_default() += 1;
        }
        let mut replicas = replica_files::list(&request.node.dir);
        replicas.shuffle(&mut request.rng);
        replicas.retain(|replica| hits.get(&replica.handle) < Some(&2));
        replicas.sort_by_key(|replica| hits.get(&replica.handle));
        replicas
    }

    /// Flips a bit in some replicas, and gives how many. A server with too few has them all hit.
    pub fn flip_bits(&mut self, mut request: DamageRequest) -> usize {
        let replicas = self.candidates(&mut request);
        let made = replicas
            .iter()
            .filter_map(|replica| Some((replica.handle, Flip::make(replica, &mut request.rng)?)));
        let made: Vec<_> = made.take(request.chunks).collect();
        eprintln!("           flipped a bit in {} chunks on {}", made.len(), request.node.name);
        made.iter()
            .for_each(|&(handle, flip)| self.flips.entry(handle).or_default().push((request.id, flip)));
        made.len()
    }

    /// Makes a sector unreadable in some files, and gives how many. Open replicas go first, and among them those of the
    /// leases `targeted`. A coordinator has no replicas, so there it is the files that were written last.
    pub fn make_bad_sectors(&mut self, mut request: DamageRequest, targeted: &[LeaseId]) -> Result<usize> {
        let mut replicas = self.candidates(&mut request);
        replicas.sort_by_cached_key(|it| Reverse((it.is_open(), targeted.contains(&it.handle.lease))));
        let mut files: Vec<_> =
            replicas.iter().map(|replica| (replica.path.clone(), Some(replica))).collect();
        if request.node.rack.is_none() {
            files.extend(files_under(&request.node.dir).into_iter().map(|path| (path, None)));
            files.sort_by_cached_key(|(path, _)| Reverse(path.metadata().and_then(|it| it.modified()).ok()));
        }
        let places = files.into_iter().filter_map(|(path, replica)| {
            let position = match replica {
                Some(replica) => sector_in_record(replica, &mut request.rng)?,
                None => written_byte(&path, &mut request.rng)?,
            };
            Some((path.metadata().ok()?.ino(), position, replica.map(|replica| replica.handle)))
        });
        let before = self.sectors.len();
        for (inode, position, handle) in places.take(request.chunks) {
            let slot = request.node.knobs().add_bad_sector(inode, position)?;
            self.sectors.push(BadSector { firing: request.firing, node: request.id, slot, handle });
        }
        let made = self.sectors.len() - before;
        eprintln!("           made a bad sector in {made} files on {}", request.node.name);
        Ok(made)
    }

    /// Clears a node's bad sectors: those of one firing, or else all.
    pub fn clear_bad_sectors(&mut self, id: NodeId, node: &Node, firing: Option<usize>) {
        let is_meant = |it: &mut BadSector| it.node == id && firing.is_none_or(|firing| firing == it.firing);
        self.sectors.extract_if(.., is_meant).for_each(|sector| node.knobs().clear_bad_sector(sector.slot));
    }
}

/// A byte whose sector lies within one payload if that is long enough, so that the next append doesn't rewrite it.
fn sector_in_record(replica: &ReplicaFile, rng: &mut load::Rng) -> Option<u64> {
    let payload = replica.payloads().choose(rng)?.clone();
    let inner = payload.start.next_multiple_of(SECTOR_BYTES)..payload.end - payload.end % SECTOR_BYTES;
    Some(rng.random_range(if inner.is_empty() { payload } else { inner }))
}

/// The position of a random byte that isn't zero, since zeros may be preallocated space that nobody will read.
fn written_byte(path: &Path, rng: &mut load::Rng) -> Option<u64> {
    let bytes = std::fs::read(path).ok()?;
    (0..).zip(bytes).filter(|(_, byte)| *byte != 0).map(|(position, _)| position).choose(rng)
}
