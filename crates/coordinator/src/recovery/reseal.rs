//! Whether a provisional chunk that no holder has confirmed is sealed again from its stale replicas (S13).

use std::collections::BTreeSet;

use protocol::{ChunkDigest, Handle};

use crate::catalog::{Catalog, DiskNumber, DiskState, Reseal, Row};
use crate::servers::ServerRegistry;

/// What a second seal has to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// A holder is up, and has yet to say whether it has the chunk.
    SlowHolder,
    /// The holders are silent, and silence isn't loss.
    SilentHolders,
    /// One of the lease's disks is silent, and it may have more than the others.
    SilentDisk,
    /// The search for a lost history's chunks isn't over (S19).
    Search,
    /// The walk through the frames has met an obstacle.
    NextFrame,
    /// The chunk would be cut on the word of old images alone.
    OldImages,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// No replica is whole, but between them they have all that was sealed. The seal stands, and a copy puts them together.
    Merge,
    Propose(Reseal),
}

/// A chunk is sealed again only once it has no holder but the one that is `away`. `answered` are the disks that have
/// failed to adopt it.
pub fn check_holders(
    catalog: &Catalog,
    registry: &ServerRegistry,
    row: &Row,
    answered: &BTreeSet<DiskNumber>,
    away: Option<DiskNumber>,
) -> Result<(), Wait> {
    if catalog.surviving_holders(row).any(|disk| registry.is_up(disk) && !answered.contains(&disk)) {
        return Err(Wait::SlowHolder);
    }
    catalog
        .surviving_holders(row)
        .find(|disk| Some(*disk) != away)
        .map_or(Ok(()), |_| Err(Wait::SilentHolders))
}

/// Those of the lease's disks that have said what they verify, once all the others are destroyed or `away`.
pub fn disks_left(
    catalog: &Catalog,
    disks: [DiskNumber; 3],
    verified: [Option<ChunkDigest>; 3],
    away: Option<DiskNumber>,
) -> Result<Vec<DiskNumber>, Wait> {
    let left = disks.into_iter().zip(verified).filter(|(disk, _)| Some(*disk) != away);
    let left = left.filter(|(disk, it)| it.is_some() || catalog.disk(*disk).state != DiskState::Destroyed);
    left.map(|(disk, it)| it.map(|_| disk).ok_or(Wait::SilentDisk)).collect()
}

/// Where the walk through the frames begins.
pub fn longest(verified: [Option<ChunkDigest>; 3]) -> ChunkDigest {
    verified.into_iter().flatten().max_by_key(|it| it.length).unwrap_or_default()
}

/// What to do once the walk has ended at `merged`.
pub fn next_step(handle: Handle, row: &Row, verified: [Option<ChunkDigest>; 3], merged: ChunkDigest) -> Step {
    assert!(merged.length >= longest(verified).length, "a walk only lengthens its prefix");
    if merged != longest(verified) && merged == row.digest() {
        return Step::Merge;
    }
    Step::Propose(Reseal { handle, version: row.version, verified, merged })
}
