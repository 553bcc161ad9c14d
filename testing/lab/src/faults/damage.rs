//! Flipped bits and bad sectors: where they go, and which are still there.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::Result;
use protocol::{Chunk, Handle, LeaseId};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::disks::files_under;
use crate::observe::piece_files;
use crate::observe::replica_files::{self, ReplicaFile};
use crate::rig::shim::SECTOR_BYTES;
use crate::rig::{Node, NodeId};

#[derive(Default)]
pub struct Damage {
    flips: Vec<Flip>,
    piece_flips: Vec<Flip>,
    sectors: Vec<BadSector>,
}

/// A byte of a replica, and where it was when the lab damaged it. The drain may since have moved it to the replica's file.
struct Place {
    handle: Handle,
    position: u64,
    path: PathBuf,
    offset: u64,
}

struct Flip {
    node: NodeId,
    place: Place,
    /// What the byte was changed to.
    byte: u8,
}

struct BadSector {
    firing: usize,
    node: NodeId,
    /// Its index in the shim's table.
    slot: usize,
    /// `None` on a coordinator.
    place: Option<Place>,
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
    /// Whether a server's replica of a chunk, whose file is at `path`, has a flipped bit or a bad sector.
    pub fn is_in(&self, id: NodeId, node: &Node, chunk: &Chunk, path: &Path, is_whole: bool) -> bool {
        if store::piece_at(path).is_some() {
            let is_there =
                |it: &Flip| it.place.path == path && byte_at(path, it.place.offset) == Some(it.byte);
            return self.piece_flips.iter().any(is_there);
        }
        let is_ours = |it: &Place| it.handle == chunk.handle && it.position < chunk.digest.length.into();
        let is_in_log = |it: &Place| !is_whole && it.path.starts_with(node.dir.join(store::LOG));
        let is_flipped = |Flip { place, byte, .. }: &Flip| {
            let in_log = is_in_log(place).then(|| byte_at(&place.path, place.offset)).flatten();
            in_log.or_else(|| byte_at(path, place.position)) == Some(*byte)
        };
        let is_unreadable =
            |it: &Place| node.bad_sectors_of(&it.path).iter().any(|bad| bad.contains(&it.offset));
        let mut sectors = self.sectors.iter().filter(|it| it.node == id).filter_map(|it| it.place.as_ref());
        self.flips.iter().any(|flip| flip.node == id && is_ours(&flip.place) && is_flipped(flip))
            || sectors.any(|place| is_ours(place) && is_in_log(place) && is_unreadable(place))
            || !node.bad_sectors_of(path).is_empty()
    }

    /// A server's replicas, with the chunks not yet hit first. None is hit a third time, since nothing is promised
    /// then.
    fn candidates(&self, request: &mut DamageRequest) -> Vec<ReplicaFile> {
        let mut hits = BTreeMap::<_, usize>::new();
        let sectors = self.sectors.iter().filter_map(|sector| sector.place.as_ref());
        for place in self.flips.iter().map(|flip| &flip.place).chain(sectors) {
            *hits.entry(place.handle).or_default() += 1;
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
        let flips = replicas.iter().filter_map(|replica| flip_bit(request.id, replica, &mut request.rng));
        let before = self.flips.len();
        self.flips.extend(flips.take(request.chunks));
        let made = self.flips.len() - before + self.flip_bits_in_pieces(&mut request);
        eprintln!("           flipped a bit in {made} chunks on {}", request.node.name);
        made
    }

    /// No chunk is hit in a second piece, which leaves room for the loss of two servers.
    fn flip_bits_in_pieces(&mut self, request: &mut DamageRequest) -> usize {
        let mut pieces = piece_files::list(&request.node.dir);
        pieces.shuffle(&mut request.rng);
        pieces.retain(|(name, _)| self.piece_flips.iter().all(|flip| flip.place.handle != name.handle));
        let flips = pieces.into_iter().filter_map(|(name, path)| {
            let offset = request.rng.random_range(0..name.footer_range().start);
            flip_bit_at(
                request.id,
                Place { handle: name.handle, position: offset, path, offset },
                &mut request.rng,
            )
        });
        let before = self.piece_flips.len();
        self.piece_flips.extend(flips.take(request.chunks));
        self.piece_flips.len() - before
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
            let Some(replica) = replica else {
                return Some((path.metadata().ok()?.ino(), written_byte(&path, &mut request.rng)?, None));
            };
            let place = sector_in_record(replica, &mut request.rng)?;
            Some((place.path.metadata().ok()?.ino(), place.offset, Some(place)))
        });
        let before = self.sectors.len();
        for (inode, offset, place) in places.take(request.chunks) {
            let slot = request.node.knobs().add_bad_sector(inode, offset)?;
            self.sectors.push(BadSector { firing: request.firing, node: request.id, slot, place });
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

impl Place {
    fn of(replica: &ReplicaFile, position: u64) -> Option<Self> {
        let (path, offset) = replica.locate(position)?;
        Some(Self { handle: replica.handle, position, path: path.to_owned(), offset })
    }
}

fn byte_at(path: &Path, offset: u64) -> Option<u8> {
    let mut byte = [0];
    replica_files::open(path)?.read_exact_at(&mut byte, offset).ok().map(|()| byte[0])
}

/// Flips one bit of a payload. `None` if the replica has no record yet, or has just gone.
fn flip_bit(node: NodeId, replica: &ReplicaFile, rng: &mut load::Rng) -> Option<Flip> {
    let payload = replica.random_payload(rng)?;
    let place = Place::of(replica, rng.random_range(payload))?;
    flip_bit_at(node, place, rng)
}

fn flip_bit_at(node: NodeId, place: Place, rng: &mut load::Rng) -> Option<Flip> {
    let byte = byte_at(&place.path, place.offset)? ^ (1 << rng.random_range(0..8));
    let file = replica_files::open(&place.path)?;
    file.write_all_at(&[byte], place.offset).and_then(|()| file.sync_data()).ok()?;
    Some(Flip { node, place, byte })
}

/// A byte whose sector lies within one payload if that is long enough, so that it harms no other replica in the log.
fn sector_in_record(replica: &ReplicaFile, rng: &mut load::Rng) -> Option<Place> {
    let payload = replica.random_payload(rng)?;
    let (_, start) = replica.locate(payload.start)?;
    let end = start + payload.end - payload.start;
    let inner = start.next_multiple_of(SECTOR_BYTES)..end - end % SECTOR_BYTES;
    let offset = rng.random_range(if inner.is_empty() { start..end } else { inner });
    Place::of(replica, payload.start + offset - start)
}

/// The position of a random byte that isn't zero, since zeros may be preallocated space that nobody will read.
fn written_byte(path: &Path, rng: &mut load::Rng) -> Option<u64> {
    let bytes = std::fs::read(path).ok()?;
    (0..).zip(bytes).filter(|(_, byte)| *byte != 0).map(|(position, _)| position).choose(rng)
}
