//! Where the next copy of a chunk should go, and where it should come from.

use super::fleet::Standing;
use super::need::{Condition, Need};
use crate::catalog::{Catalog, DiskNumber, Row};
use crate::servers::ServerRegistry;

/// How many of the disks that want filling are tried for one chunk.
const TAKERS_TRIED: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub target: DiskNumber,
    pub instead_of: Option<DiskNumber>,
}

/// `shunned` is where the last try failed. It is chosen again only if nothing else will do.
pub fn choose_move(
    catalog: &Catalog,
    registry: &ServerRegistry,
    condition: &Condition,
    need: Need,
    shunned: Option<DiskNumber>,
) -> Option<Move> {
    let Condition { fleet, handle, holders } = *condition;
    let choose = |shunned| {
        let will_do = |disk| fleet.site(disk).accepts && Some(disk) != shunned;
        // Mending a damaged replica where it is keeps the chunk's copyset, and works with only three servers.
        if let Some(target) = holders.iter().find(|disk| fleet.is_damaged(handle, *disk) && will_do(*disk)) {
            return Some(Move { target, instead_of: None });
        }
        let instead_of = condition.outgoing();
        let mut staying: Vec<_> = condition.without(instead_of).collect();
        if !staying.is_empty() {
            // Targets are sought near the first, so each gets its turn at that.
            let first = runtime::random_below(staying.len() as u64) as usize;
            staying.swap(0, first);
        }
        let target =
            registry.place_copy(catalog, &staying, |disk| will_do(disk) && !holders.contains(disk))?;
        (need != Need::Spread || condition.is_spread_by(instead_of, target))
            .then_some(Move { target, instead_of })
    };
    choose(shunned).or_else(|| shunned.and_then(|_| choose(None)))
}

/// A move that brings the disks closer to holding equal shares.
pub fn find_move(
    catalog: &Catalog,
    condition: &Condition,
    row: &Row,
    is_free: impl Fn(DiskNumber) -> bool,
) -> Option<Move> {
    let takers = &condition.fleet.takers;
    let (before, after) = takers.split_at(runtime::random_below(takers.len() as u64) as usize);
    after.iter().chain(before).take(TAKERS_TRIED).filter(|taker| is_free(**taker)).find_map(|&target| {
        let giver =
            condition.giver_to(target, row.digest().length, |it| catalog.table().holding(it).bytes)?;
        Some(Move { target, instead_of: Some(giver) })
    })
}

/// The holders that may have some of the bytes, likeliest first, and at random among equals.
pub fn sources(condition: &Condition) -> Vec<DiskNumber> {
    let Condition { fleet, handle, holders } = *condition;
    let mut sources: Vec<_> =
        holders.iter().filter(|it| fleet.site(*it).standing != Standing::Destroyed).collect();
    sources.sort_by_cached_key(|disk| {
        (!fleet.site(*disk).standing.is_up(), fleet.is_damaged(handle, *disk), runtime::random())
    });
    sources
}
