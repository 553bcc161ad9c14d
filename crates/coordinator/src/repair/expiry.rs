//! What runs out with time: chunks past their retention, the trash, and spells of maintenance.

use std::sync::Arc;

use protocol::messages::housekeeping::Mode;
use protocol::{FileId, Refusal};

use super::{REST_FACTOR, errands, propose};
use crate::catalog::{Catalog, Housekeeping, Uptime};
use crate::service::Leader;

const TICKS_PER_CYCLE: u32 = 4;
/// So that one huge file doesn't keep all the others waiting.
const ENTRIES_PER_CYCLE: usize = 32;

pub async fn keep_expiring(leader: Arc<Leader>) {
    loop {
        let (catalog, now, began) = (leader.read(Catalog::clone), leader.clock.uptime(), runtime::now());
        let is_over = |mode| matches!(mode, Mode::Maintenance { until } if until <= runtime::wall_time());
        let back: Vec<_> =
            catalog.servers().filter(|(_, it)| is_over(it.mode)).map(|(_, it)| it.addr.clone()).collect();
        let (overgrown, expired) = runtime::on_disk_thread(async move {
            let entries = catalog.recoverable().map(|(entry, _)| entry);
            (catalog.overgrown_files(now), entries.take_while(|(expires, _)| *expires <= now).collect())
        })
        .await;
        let rest = began.elapsed() * REST_FACTOR;

        // Whatever is refused now is found again in the next cycle.
        for addr in back {
            let _ = propose(&leader, Housekeeping::SetMode { addr, mode: Mode::InService }).await;
        }
        let _ = tokio::join!(trim(&leader, overgrown), purge(&leader, expired));
        runtime::sleep(rest.max(leader.config.repair.tick * TICKS_PER_CYCLE)).await;
    }
}

async fn trim(leader: &Arc<Leader>, overgrown: Vec<FileId>) -> Result<(), Refusal> {
    let at_most = leader.config.repair.chunks_per_entry;
    let now = leader.clock.uptime();
    for batch in overgrown.chunks(at_most as usize) {
        let mut files = batch.to_vec();
        for _ in 0..ENTRIES_PER_CYCLE {
            errands::discard(leader, Housekeeping::Expire { files: files.clone(), at_most }).await?;
            leader.read(|catalog| files.retain(|file| catalog.is_overgrown(*file, now)));
            if files.is_empty() {
                break;
            }
        }
    }
    Ok(())
}

/// Dooms these entries of the trash, and frees some of what is doomed. The next cycle goes on with it.
pub async fn purge(leader: &Arc<Leader>, trash: Vec<(Uptime, FileId)>) -> Result<(), Refusal> {
    let at_most = leader.config.repair.chunks_per_entry;
    for batch in trash.chunks(at_most as usize) {
        errands::discard(leader, Housekeeping::Purge { trash: batch.to_vec(), at_most }).await?;
    }
    for _ in 0..ENTRIES_PER_CYCLE {
        if !leader.read(Catalog::can_purge) {
            break;
        }
        errands::discard(leader, Housekeeping::Purge { trash: Vec::new(), at_most }).await?;
    }
    Ok(())
}
