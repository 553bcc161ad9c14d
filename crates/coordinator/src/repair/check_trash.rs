//! Naming the removed files whose chunks lack copies, which `fsck` can't read for itself.

use std::sync::Arc;

use protocol::coding::PIECES;
use protocol::messages::housekeeping::{CheckTrash, TrashFault};
use protocol::{ChunkIndex, FileId, Refusal};

use super::disk_status::{DiskStatusTable, Liveness};
use super::piece_health::PieceHealth;
use super::priority::ChunkHealth;
use crate::catalog::{Catalog, Row, Stage};
use crate::service::Leader;

pub async fn check_trash(
    leader: Arc<Leader>,
    CheckTrash { within, .. }: CheckTrash,
) -> Result<Vec<TrashFault>, Refusal> {
    let (_, status_table) = leader.repair.cached_disk_status(&leader);
    let limit = leader.config.entries_per_page;
    let check = move |catalog: Catalog| {
        let describe = |file| {
            let (index, problem) = first_fault(&catalog, &status_table, file)?;
            Some(TrashFault {
                path: catalog.path_of(file).parse().unwrap_or_else(|_| within.clone()),
                index,
                problem,
            })
        };
        catalog.recoverable_files(&within).filter_map(describe).take(limit).collect()
    };
    leader.query(check).await
}

fn first_fault(
    catalog: &Catalog,
    status_table: &DiskStatusTable,
    file: FileId,
) -> Option<(ChunkIndex, String)> {
    let describe = |row: &Row| {
        let handle = row.handle(file);
        let replicas = ChunkHealth { status_table, handle, holders: row.holders }.holder_liveness();
        let (good, all, parts) = match catalog.pieces_of(handle) {
            Some(pieces) => {
                (PieceHealth { status_table, handle, pieces }.count(Liveness::is_up), PIECES, "pieces")
            }
            None => (replicas.iter().filter(|it| it.is_up()).count(), replicas.len(), "replicas"),
        };
        (good < all).then(|| (row.index, format!("{good} of its {all} {parts} are sound and within reach")))
    };
    catalog.untrimmed_rows(file, ChunkIndex(0)).find_map(describe).or_else(|| {
        let grant = catalog.leases_of(file).find(|grant| grant.stage == Stage::Skipped)?;
        Some((grant.lease.unrecorded, "its lease can't be sealed yet; see `tallyfs status`".to_owned()))
    })
}
