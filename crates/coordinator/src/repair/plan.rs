//! Where the next copy of a chunk should go, and where it should come from.

use super::disk_snapshot::Liveness;
use super::priority::{ChunkHealth, Priority};
use crate::catalog::{Catalog, DiskNumber, Row};
use crate::servers::ServerRegistry;

/// How many of the disks that want filling are tried for one chunk.
const TARGETS_TRIED_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub target: DiskNumber,
    pub replaces: Option<DiskNumber>,
}

/// `shunned` is where the last try failed. It is chosen again only if nothing else will do.
pub fn choose_move(
    catalog: &Catalog,
    registry: &ServerRegistry,
    health: &ChunkHealth,
    priority: Priority,
    excluded: Option<DiskNumber>,
) -> Option<Move> {
    let ChunkHealth { snapshot, handle, holders } = *health;
    let choose = |excluded| {
        let will_do = |disk| snapshot.status(disk).accepts_copies && Some(disk) != excluded;
        // Mending a damaged replica where it is keeps the chunk's copyset, and works with only three servers.
        if let Some(target) = holders.iter().find(|disk| snapshot.is_damaged(handle, *disk) && will_do(*disk))
        {
            return Some(Move { target, replaces: None });
        }
        let replaces = health.holder_to_replace();
        let mut staying: Vec<_> = health.without(replaces).collect();
        if !staying.is_empty() {
            // Targets are sought near the first, so each gets its turn at that.
            let first = runtime::random_below(staying.len() as u64) as usize;
            staying.swap(0, first);
        }
        let target =
            registry.place_copy(catalog, &staying, |disk| will_do(disk) && !holders.contains(disk))?;
        (priority != Priority::RackSpread || health.gains_rack(replaces, target))
            .then_some(Move { target, replaces })
    };
    choose(excluded).or_else(|| excluded.and_then(|_| choose(None)))
}

/// A move that brings the disks closer to holding equal shares.
pub fn find_move(
    catalog: &Catalog,
    health: &ChunkHealth,
    row: &Row,
    is_free: impl Fn(DiskNumber) -> bool,
) -> Option<Move> {
    let underfilled = &health.snapshot.underfilled;
    let (before, after) = underfilled.split_at(runtime::random_below(underfilled.len() as u64) as usize);
    after.iter().chain(before).take(TARGETS_TRIED_MAX).filter(|target| is_free(**target)).find_map(
        |&target| {
            let source = health
                .rebalance_source(target, row.digest().length, |it| catalog.table().usage_of(it).bytes)?;
            Some(Move { target, replaces: Some(source) })
        },
    )
}

/// The holders that may have some of the bytes, likeliest first, and at random among equals.
pub fn sources(health: &ChunkHealth) -> Vec<DiskNumber> {
    let ChunkHealth { snapshot, handle, holders } = *health;
    let mut sources: Vec<_> =
        holders.iter().filter(|it| snapshot.status(*it).liveness != Liveness::Destroyed).collect();
    sources.sort_by_cached_key(|disk| {
        (!snapshot.status(*disk).liveness.is_up(), snapshot.is_damaged(handle, *disk), runtime::random())
    });
    sources
}
