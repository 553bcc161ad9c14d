//! Where the next copy of a chunk should go, and where it should come from.

use super::disk_status::Liveness;
use super::priority::{ChunkHealth, Priority};
use crate::catalog::{Catalog, DiskNumber};
use crate::servers::{ReserveShare, ServerRegistry};

pub const NO_TARGET: &str = "no other server is up, in service and has room; add one, or free some space";

/// Where a copy goes, and the holder that it replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub target: DiskNumber,
    pub replaces: Option<DiskNumber>,
}

/// Chooses the target of a repair. `excluded` is where the last copy failed, and is chosen again only if no other
/// disk is eligible.
pub fn choose_repair_move(
    catalog: &Catalog,
    registry: &ServerRegistry,
    health: &ChunkHealth,
    priority: Priority,
    excluded: Option<DiskNumber>,
    has_room: impl Fn(DiskNumber) -> bool,
    is_busy: impl Fn(DiskNumber) -> bool,
) -> Option<Move> {
    let ChunkHealth { status_table, handle, holders } = *health;
    let choose = |excluded| {
        let is_eligible = |disk| status_table.status(disk).accepts_copies && Some(disk) != excluded;
        // Replacing a damaged replica in place keeps the chunk's copyset, and works with only three servers.
        // It takes space only until the damaged replica has gone, so it may use the reserve.
        let chunk_bytes = catalog.chunk_size().bytes().into();
        let is_only_low = |disk| {
            let status = status_table.status(disk);
            let is_steady = status.liveness == Liveness::Up && !status.in_maintenance && !status.is_flapping;
            is_steady && Some(disk) != excluded && registry.takes_copy(disk, chunk_bytes, ReserveShare::Copy)
        };
        let can_mend = |disk| is_eligible(disk) || is_only_low(disk);
        if let Some(target) = holders.iter().find(|it| status_table.is_damaged(handle, *it) && can_mend(*it))
        {
            return Some(Move { target, replaces: None });
        }
        let replaces = health.holder_to_replace();
        let mut staying: Vec<_> = health.remaining_holders(replaces).collect();
        if !staying.is_empty() {
            // Placement looks for targets near the first holder, so a random one goes first to spread the copies.
            let first = runtime::random_below(staying.len() as u64) as usize;
            staying.swap(0, first);
        }
        let is_useful = |disk| priority != Priority::RackSpread || health.gains_rack(replaces, disk);
        let is_acceptable =
            |disk| is_eligible(disk) && has_room(disk) && !holders.contains(disk) && is_useful(disk);
        // A move that can wait does so for the best target.
        let is_busy = |disk| priority < Priority::Drain && is_busy(disk);
        Some(Move {
            target: registry.place_copy_avoiding(catalog, &staying, is_acceptable, is_busy)?,
            replaces,
        })
    };
    choose(excluded).or_else(|| excluded.and_then(|_| choose(None)))
}

/// The holders that may have some of the bytes, likeliest first, and at random among equals.
pub fn sources(health: &ChunkHealth) -> Vec<DiskNumber> {
    let ChunkHealth { status_table, handle, holders } = *health;
    let mut sources: Vec<_> =
        holders.iter().filter(|it| status_table.status(*it).liveness != Liveness::Destroyed).collect();
    sources.sort_by_cached_key(|disk| {
        (
            !status_table.status(*disk).liveness.is_up(),
            !status_table.status(*disk).has_failed,
            status_table.is_damaged(handle, *disk),
            // Just after an election, a dead server counts as up, but has made no report.
            status_table.status(*disk).total_bytes == 0,
            runtime::random(),
        )
    });
    sources
}
