//! Acts on what expires: chunks past their retention, entries of the trash, and servers' maintenance windows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use protocol::level::Added;
use protocol::messages::housekeeping::Mode;
use protocol::{ChunkIndex, FileId, Refusal};

use crate::catalog::{Catalog, Housekeeping, Leniency, TrimHold, TrimStep, Uptime};
use crate::repair::{SCAN_PAUSE_FACTOR, chunkserver_calls, propose};
use crate::service::Leader;
use crate::service::changes::in_doubt_if;
use crate::service::retention_holds::{Look, RetentionHolds, has_spare_room};

const TICKS_PER_CYCLE: u32 = 4;
/// Limits the log entries spent on one batch in a cycle, so that one huge file doesn't keep all the others waiting.
const ENTRIES_PER_CYCLE: usize = 32;
/// Freeing a name takes far longer than dropping a chunk, so a purge has this many times as many entries, each smaller.
const PURGE_SPLIT: u32 = 8;

pub async fn expiry_loop(leader: Arc<Leader>) {
    let cycle = leader.config.repair.tick_interval * TICKS_PER_CYCLE;
    let (catalog, chunks_max) = (leader.read(Catalog::clone), leader.config.repair.chunks_per_entry);
    let mut held =
        runtime::on_disk_thread(async move { RetentionHolds::inherit(&catalog, chunks_max) }).await;
    loop {
        let (catalog, now, began) = (leader.read(Catalog::clone), leader.clock.uptime(), runtime::now());
        let (past_retention, expired): (_, Vec<_>) = runtime::on_disk_thread(async move {
            let mut files = catalog.files_past_retention(now);
            files.retain(|file| !catalog.is_retention_suspended(*file));
            let due = catalog.recoverable().take_while(|(expires, _)| *expires <= now);
            (files, due.filter(|(expires, _)| !catalog.is_expiry_suspended(*expires)).collect())
        })
        .await;
        let pause = began.elapsed() * SCAN_PAUSE_FACTOR;

        // Whatever is refused now is found again in the next cycle.
        end_maintenance(&leader).await;
        // A slow disk can hold these up for minutes, and a server's chunks aren't repaired until its window has ended.
        let ending_meanwhile = async {
            loop {
                runtime::sleep(cycle).await;
                end_maintenance(&leader).await;
            }
        };
        tokio::select! {
            biased;
            _ = async { tokio::join!(trim(&leader, past_retention, &mut held), purge(&leader, &expired)) } => {}
            () = ending_meanwhile => {}
        }
        runtime::sleep(pause.max(cycle)).await;
    }
}

async fn end_maintenance(leader: &Arc<Leader>) {
    let ending: Vec<_> = leader.read(|catalog| {
        let ending = catalog.servers().filter_map(|(_, server)| match server.mode {
            Mode::Maintenance { until }
                if server.maintenance_left(leader.clock.uptime(), runtime::wall_time()).is_none() =>
            {
                Some(Housekeeping::EndMaintenance { addr: server.addr.clone(), until })
            }
            _ => None,
        });
        ending.collect()
    });
    for command in ending {
        let _ = propose(leader, command).await;
    }
}

async fn trim(
    leader: &Arc<Leader>,
    past_retention: Vec<FileId>,
    held: &mut RetentionHolds,
) -> Result<(), Refusal> {
    let chunks_max = leader.config.repair.chunks_per_entry;
    let (catalog, now) = (leader.read(Catalog::clone), leader.clock.uptime());
    let has_space = has_spare_room(&catalog, &leader.registry.read());
    let due = BTreeSet::from_iter(&past_retention);
    held.keep_only(|file| due.contains(&file));
    held.follow_seals(&catalog.files_awaiting_seals(), Look { catalog: &catalog, now, has_space });
    leader.discard_failed_tails(Look { catalog: &catalog, now, has_space }).await;
    drop(catalog);
    let mut all_holds = BTreeMap::new();
    for batch in past_retention.chunks(chunks_max as usize) {
        let mut files = batch.to_vec();
        for _ in 0..ENTRIES_PER_CYCLE {
            leader.fold_before_trim(&files).await;
            let (catalog, now) = (leader.read(Catalog::clone), leader.clock.uptime());
            let lenient = leniencies(leader, &files, held, Look { catalog: &catalog, now, has_space });
            let planning = async move { (next_steps(&catalog, lenient, chunks_max, now), catalog) };
            let (Steps { cuts, holds, unfinished }, catalog) = runtime::on_disk_thread(planning).await;
            all_holds.extend(holds);
            if cuts.is_empty() {
                break;
            }
            if has_space {
                leader.keep_failed_tails(&catalog, &cuts);
            }
            leader.cut_by_rules(&catalog, cuts).await?;
            files = unfinished;
        }
    }
    let (catalog, now) = (leader.read(Catalog::clone), leader.clock.uptime());
    let look = Look { catalog: &catalog, now, has_space };
    leader.held_trims.replace(&all_holds, held.reasons(look).collect());
    let unlogged = held.unlogged(look);
    drop(catalog);
    for waits in unlogged.chunks(chunks_max as usize) {
        propose(leader, Housekeeping::HoldRetention(Added, waits.to_vec())).await?;
    }
    join_all(all_holds.iter().map(|(file, hold)| leader.judge_for_trim(*file, hold))).await;
    Ok(())
}

/// The files that aren't waiting for their servers, each with what it is to keep beyond its rule.
fn leniencies(
    leader: &Leader,
    files: &[FileId],
    held: &mut RetentionHolds,
    look: Look<'_>,
) -> Vec<(FileId, Leniency)> {
    let (registry, chunks_max) = (leader.registry.read(), leader.config.repair.chunks_per_entry);
    let is_within_reach =
        |disk| registry.disk_report(disk).is_some() && (registry.is_up(disk) || registry.has_failed(disk));
    let leniency = |&file: &FileId| {
        look.catalog.live_file(file).ok()?;
        let is_out_of_reach =
            look.catalog.would_expire_out_of_reach(file, look.now, chunks_max, is_within_reach);
        Some((file, held.leniency(file, is_out_of_reach, look)?))
    };
    files.iter().filter_map(leniency).collect()
}

/// One entry's worth of retention.
#[derive(Default)]
struct Steps {
    cuts: Vec<(FileId, ChunkIndex)>,
    holds: Vec<(FileId, TrimHold)>,
    /// The files that may have more to drop after the entry.
    unfinished: Vec<FileId>,
}

fn next_steps(catalog: &Catalog, files: Vec<(FileId, Leniency)>, mut chunks_left: u32, now: Uptime) -> Steps {
    let mut steps = Steps::default();
    for (file, leniency) in files {
        match (chunks_left > 0).then(|| catalog.next_step_of_rule(file, chunks_left, leniency, now)) {
            Some(TrimStep::Cut(cut)) => {
                chunks_left = chunks_left.saturating_sub(catalog.count_steps_to(file, cut));
                steps.cuts.push((file, cut));
                steps.unfinished.push(file);
            }
            Some(TrimStep::Wait(hold)) => steps.holds.push((file, hold)),
            Some(TrimStep::Done) => {}
            None => steps.unfinished.push(file),
        }
    }
    steps
}

/// Marks these entries of the trash for purging, and frees some of what is marked. The next cycle goes on with it.
pub async fn purge(leader: &Arc<Leader>, entries: &[(Uptime, FileId)]) -> Result<(), Refusal> {
    let chunks_max = leader.config.repair.chunks_per_entry.div_ceil(PURGE_SPLIT);
    let mut batches = entries.chunks(chunks_max as usize);
    let mut entries_left = ENTRIES_PER_CYCLE * PURGE_SPLIT as usize;
    let mut has_begun = false;
    while entries_left > 0 {
        let turn = leader.purge_queue.turn(Leader::caller()).await;
        let trash = batches.next().unwrap_or_default().to_vec();
        if trash.is_empty() && !leader.read(Catalog::can_purge) {
            break;
        }
        entries_left -= usize::from(trash.is_empty());
        let step = propose(leader, Housekeeping::Purge { trash, chunks_max });
        let answer = step.await.map_err(|refusal| in_doubt_if(has_begun, refusal))?;
        has_begun = true;
        drop(turn);
        chunkserver_calls::send_discards(leader, answer, leader.config.repair.request_timeout).await;
    }
    Ok(())
}
