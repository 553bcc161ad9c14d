//! Choosing the moves that fill underfilled disks, and keep chunks on the copysets.
//!
//! The chance that several failures at once lose a chunk grows with the number of trios of servers that share one. If any
//! chunk could move to any new server, nearly every move would make another trio.

use std::collections::BTreeSet;

use protocol::Handle;
use protocol::coding::{PIECES, PieceNumber, piece_bytes};
use rustc_hash::FxHashMap;

use super::disk_status::{DiskStatusTable, Liveness};
use super::piece_health::PieceHealth;
use super::plan::Move;
use super::priority::{ChunkHealth, fullness_gain};
use crate::catalog::{Catalog, DiskNumber, Row, ServerNumber};
use crate::servers::ServerRegistry;

/// A chunk whose holders are all full is offered to this many underfilled disks.
const TARGETS_PER_FULL_CHUNK: usize = 16;

/// Which chunks an underfilled disk may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// Those that the move leaves on one of its server's copysets.
    #[default]
    Copysets,
    /// Those that keep a replica on a *partner*, which is a server that shares a copyset with its own.
    Partners,
    /// Those too whose holders are all full. A full server is in no copyset, and so has no partners.
    FullDisks,
}

/// An underfilled disk, as one of its server's partners sees it.
#[derive(Clone, Copy, Debug)]
struct Vacancy {
    target: DiskNumber,
    /// The remaining server of the copyset that the two share.
    third: ServerNumber,
}

/// The underfilled disks, by their servers' partners.
#[derive(Clone, Debug, Default)]
pub struct Vacancies(FxHashMap<ServerNumber, Vec<Vacancy>>);

impl Vacancies {
    pub fn new(catalog: &Catalog, registry: &ServerRegistry, underfilled: &[DiskNumber]) -> Self {
        let mut by_partner = FxHashMap::<_, Vec<_>>::default();
        for disks in underfilled.chunk_by(|a, b| catalog.disk(*a).server == catalog.disk(*b).server) {
            let server = catalog.disk(disks[0]).server;
            for mut copyset in registry.copysets_of(server) {
                copyset.sort_by_key(|member| *member != server);
                let [_, a, b] = copyset;
                for (partner, third) in [(a, b), (b, a)] {
                    by_partner
                        .entry(partner)
                        .or_default()
                        .extend(disks.iter().map(|&target| Vacancy { target, third }));
                }
            }
        }
        Self(by_partner)
    }

    fn targets(&self) -> BTreeSet<DiskNumber> {
        self.0.values().flatten().map(|vacancy| vacancy.target).collect()
    }
}

/// The disks that await their share, in order, each with whether a scan that found no move shows that it needs none. That
/// isn't so for a disk that is away, out of service or in no copyset, since nothing was offered to it.
fn awaiting_disks(
    catalog: &Catalog,
    status_table: &DiskStatusTable,
) -> impl Iterator<Item = (DiskNumber, bool)> {
    let targets = status_table.vacancies.targets();
    catalog.disks().filter(|(disk, _)| catalog.is_awaiting_rebalance(*disk)).map(move |(disk, _)| {
        let status = status_table.status(disk);
        let is_available = status.liveness == Liveness::Up
            && status.total_bytes > 0
            && !status.in_maintenance
            && !status.is_flapping;
        let was_offered = targets.contains(&disk) || status_table.underfilled.binary_search(&disk).is_err();
        (disk, status.liveness == Liveness::Destroyed || is_available && was_offered)
    })
}

/// After a scan that found no move, the last disk up to which none awaits its share any longer.
pub fn rebalanced_through(catalog: &Catalog, status_table: &DiskStatusTable) -> Option<DiskNumber> {
    awaiting_disks(catalog, status_table).take_while(|(_, is_done)| *is_done).last().map(|(disk, _)| disk)
}

/// Whether some disk can't be given its share for now, and none is merely about to send its first report.
pub fn waits_for_unavailable_disk(catalog: &Catalog, status_table: &DiskStatusTable) -> bool {
    let waiting = awaiting_disks(catalog, status_table).filter(|(_, is_done)| !is_done);
    let mut statuses = waiting.map(|(disk, _)| status_table.status(disk)).peekable();
    statuses.peek().is_some() && statuses.all(|it| it.total_bytes > 0 || it.liveness >= Liveness::InGrace)
}

/// Those of the sampled chunks that have a move, and the reach that this took. The reach widens only when no move along the
/// copysets is left, as happens when most of a new server's partners are new too.
pub fn movable_chunks(
    catalog: &Catalog,
    status_table: &DiskStatusTable,
    sample: &[(Handle, Row)],
) -> (Reach, Vec<Handle>) {
    let within = |reach| {
        let has_move = |&&(handle, row): &&(Handle, Row)| {
            if let Some(pieces) = catalog.pieces_of(handle) {
                let health = PieceHealth { status_table, handle, pieces };
                return find_piece_move(catalog, &health, &row, reach, |_| true).is_some();
            }
            let health = ChunkHealth { status_table, handle, holders: row.holders };
            find_rebalance_move(catalog, &health, &row, reach, |_| true).is_some()
        };
        let handles: Vec<_> = sample.iter().filter(has_move).map(|(handle, _)| *handle).collect();
        (!handles.is_empty()).then_some((reach, handles))
    };
    within(Reach::Copysets)
        .or_else(|| within(Reach::Partners))
        .or_else(|| within(Reach::FullDisks))
        .unwrap_or_default()
}

/// A move that brings the disks closer to holding equal shares. Of several, it is the one between the most unequal disks.
pub fn find_rebalance_move(
    catalog: &Catalog,
    health: &ChunkHealth,
    row: &Row,
    reach: Reach,
    is_free: impl Fn(DiskNumber) -> bool,
) -> Option<Move> {
    let ChunkHealth { status_table, holders, .. } = *health;
    let server = |disk| status_table.status(disk).location.server;
    let held = |disk| catalog.table().usage_of(disk).bytes;
    let mut moves = Vec::new();
    let mut consider = |source, target| {
        let gain =
            health.rebalance_gain(source, target, row.digest().length, held).filter(|_| is_free(target));
        moves.extend(gain.map(|gain| (gain, Move { target, replaces: Some(source) })));
    };
    for target in targets_off_full_disks(status_table, holders.iter(), reach) {
        holders.iter().for_each(|source| consider(source, target));
    }
    for partner in holders.iter() {
        for &Vacancy { target, third } in status_table.vacancies.0.get(&server(partner)).into_iter().flatten()
        {
            let keeps_third = |source| holders.iter().any(|disk| disk != source && server(disk) == third);
            for source in
                holders.iter().filter(|it| *it != partner && (reach >= Reach::Partners || keeps_third(*it)))
            {
                consider(source, target);
            }
        }
    }
    moves.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, best)| best)
}

/// The same for a coded chunk. A target that shares a copyset with two of its holders is their neighbour in a ring.
pub fn find_piece_move(
    catalog: &Catalog,
    health: &PieceHealth,
    row: &Row,
    reach: Reach,
    is_free: impl Fn(DiskNumber) -> bool,
) -> Option<(PieceNumber, DiskNumber)> {
    let PieceHealth { status_table, pieces, .. } = *health;
    let server = |disk| status_table.status(disk).location.server;
    let held = |disk| catalog.table().usage_of(disk).bytes;
    let vacancies =
        pieces.disks().filter_map(|partner| status_table.vacancies.0.get(&server(partner))).flatten();
    let is_in_reach =
        |it: &&Vacancy| reach >= Reach::Partners || pieces.disks().any(|disk| server(disk) == it.third);
    let targets: BTreeSet<_> = vacancies
        .filter(is_in_reach)
        .map(|it| it.target)
        .chain(targets_off_full_disks(status_table, pieces.disks(), reach))
        .filter(|it| is_free(*it))
        .collect();
    let mut moves = Vec::new();
    for target in targets {
        for (number, source) in pieces.iter().filter(|(number, _)| health.is_apart(*number, target)) {
            let gain = fullness_gain(status_table, source, target, piece_bytes(row.digest().length), held)
                .filter(|_| health.others_in_rack(number, target) <= health.others_in_rack(number, source));
            moves.extend(gain.map(|gain| (gain, (number, target))));
        }
    }
    let (_, best) = moves.into_iter().max_by(|a, b| a.0.total_cmp(&b.0))?;
    (health.count(|it| it == Liveness::Up) == PIECES).then_some(best)
}

/// The targets depend on the holders alone, so that chunks which shared a copyset make few new ones.
fn targets_off_full_disks(
    status_table: &DiskStatusTable,
    holders: impl Iterator<Item = DiskNumber> + Clone,
    reach: Reach,
) -> impl Iterator<Item = DiskNumber> {
    let applies =
        reach == Reach::FullDisks && holders.clone().all(|disk| !status_table.status(disk).accepts_copies);
    let targets = if applies { &status_table.underfilled[..] } else { &[] };
    let (before, after) =
        targets.split_at(holders.map(DiskNumber::index).sum::<usize>() % targets.len().max(1));
    after.iter().chain(before).copied().take(TARGETS_PER_FULL_CHUNK)
}
