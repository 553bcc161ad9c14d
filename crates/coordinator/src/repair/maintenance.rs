//! Which of the servers under maintenance can be stopped. Any of them may be stopped at any moment, so a chunk has to be
//! readable without them all.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::coding::DATA_PIECES;

use super::disk_status::{DiskStatusTable, Liveness};
use super::piece_health::PieceHealth;
use super::priority::ChunkHealth;
use super::shares::{self, Share};
use crate::catalog::{Catalog, DiskNumber, Mode, ServerNumber};

/// Servers with their modes, which tell one maintenance of a server from its next.
pub type Maintained = BTreeMap<ServerNumber, Mode>;

pub const KEEPS_BOTH_FORMS: &str = "a chunk can't change its form, since it would then need servers that are under maintenance; it goes on once they are resumed";

/// Whether `needed` of these disks are on servers that aren't under maintenance. A chunk gives up one form only if that is so
/// of the other, since servers may have been called stoppable on the strength of either.
pub fn are_enough_in_service(
    catalog: &Catalog,
    disks: impl IntoIterator<Item = DiskNumber>,
    needed: usize,
) -> bool {
    let is_maintained = |disk: &DiskNumber| {
        catalog
            .server(catalog.disk(*disk).server)
            .is_some_and(|it| matches!(it.mode, Mode::Maintenance { .. }))
    };
    disks.into_iter().filter(|disk| !is_maintained(disk)).count() >= needed
}

/// The servers under maintenance that have been heard from and have handed over their leases, so that the table has all their chunks.
pub fn vacated_servers(catalog: &Catalog, status_table: &DiskStatusTable) -> Maintained {
    let maintained = catalog.servers().filter(|(_, server)| {
        matches!(server.mode, Mode::Maintenance { .. })
            && catalog.lease_count_on(server.incarnation) == 0
            && server.disks.iter().all(|disk| status_table.status(*disk).liveness != Liveness::Unknown)
    });
    maintained.map(|(number, server)| (number, server.mode)).collect()
}

/// Those of `vacated` that no chunk needs.
pub async fn stoppable_servers(
    catalog: &Catalog,
    status_table: &Arc<DiskStatusTable>,
    mut vacated: Maintained,
) -> Maintained {
    if !status_table
        .statuses
        .iter()
        .any(|it| it.liveness.is_up() && vacated.contains_key(&it.location.server))
    {
        return vacated;
    }
    let table = status_table.clone();
    let run = move |catalog: &Catalog, share| needed_disks(catalog, &table, share);
    let merge = |one: Vec<bool>, other| one.into_iter().zip(other).map(|(a, b)| a || b).collect();
    let is_needed = shares::scan(catalog, run, merge).await;
    for (status, _) in status_table.statuses.iter().zip(is_needed).filter(|(_, is_needed)| *is_needed) {
        vacated.remove(&status.location.server);
    }
    vacated
}

/// For each disk, by its index, whether it has a part of a chunk that only servers under maintenance keep readable.
fn needed_disks(catalog: &Catalog, status_table: &DiskStatusTable, share: Share) -> Vec<bool> {
    type Part = (DiskNumber, Liveness);
    let may_be_up = |(_, liveness): &Part| *liveness <= Liveness::Unknown;
    let stays = |(disk, liveness): &Part| liveness.is_up() && !status_table.status(*disk).in_maintenance;
    let mut is_needed = vec![false; status_table.statuses.len()];
    for (file, rows) in share.of(catalog.table().pages_with_pieces()) {
        for (row, pieces) in rows {
            let (handle, pieces) = (row.handle(file), pieces.unwrap_or_default());
            let whole = ChunkHealth { status_table, handle, holders: row.holders };
            let coded = PieceHealth { status_table, handle, pieces };
            let replicas = || row.holders.iter().map(|disk| (disk, whole.liveness(disk)));
            let pieces = || pieces.iter().map(|(number, disk)| (disk, coded.liveness(number)));
            let is_readable = |counts: &dyn Fn(&Part) -> bool| {
                replicas().any(|it| counts(&it)) || pieces().filter(counts).count() >= DATA_PIECES
            };
            if !is_readable(&stays) && is_readable(&may_be_up) {
                replicas()
                    .chain(pieces())
                    .filter(may_be_up)
                    .for_each(|(disk, _)| is_needed[disk.index()] = true);
            }
        }
    }
    is_needed
}
