//! Acts on what expires: chunks past their retention, entries of the trash, and servers' maintenance windows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use protocol::messages::housekeeping::Mode;
use protocol::{ChunkIndex, FileId, Refusal};
use runtime::Instant;

use crate::catalog::{Catalog, Housekeeping, TrimCause, TrimHold, TrimStep, Uptime};
use crate::repair::{SCAN_PAUSE_FACTOR, chunkserver_calls, propose};
use crate::service::Leader;
use crate::service::changes::in_doubt_if;

const TICKS_PER_CYCLE: u32 = 4;
/// Limits the log entries spent on one batch in a cycle, so that one huge file doesn't keep all the others waiting.
const ENTRIES_PER_CYCLE: usize = 32;
/// Freeing a name takes far longer than dropping a chunk, so a purge has this many times as many entries, each smaller.
const PURGE_SPLIT: u32 = 8;

/// Readers get as long to catch up as retention waited for a chunk's servers, but no longer than this.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(5 * 60);

/// The files whose retention waits for servers that are down, since their readers are waiting too (W8).
struct HeldFiles(BTreeMap<FileId, Hold>);

struct Hold {
    since: Instant,
    /// How long earlier leaders had waited.
    inherited: Duration,
    until: Instant,
}

impl HeldFiles {
    /// The log doesn't say which files the last leader held, but it shows what that leader left undropped, and for how long.
    /// Their readers' time to catch up begins again.
    async fn inherit(leader: &Leader) -> Self {
        let (catalog, now) = (leader.read(Catalog::clone), runtime::now());
        let chunks_max = leader.config.repair.chunks_per_entry;
        let inheriting = async move {
            let hold = |file| {
                let step = catalog.as_if_folded().next_step_of_rule(file, chunks_max, catalog.uptime());
                matches!(step, TrimStep::Cut(_)).then_some(())?;
                let waited = catalog.time_past_retention(file, catalog.uptime())?.min(CATCH_UP_TIME_MAX);
                Some((file, Hold { since: now, inherited: waited, until: now + waited }))
            };
            Self(catalog.files_past_retention(catalog.uptime()).into_iter().filter_map(hold).collect())
        };
        runtime::on_disk_thread(inheriting).await
    }

    fn remove_from(&mut self, files: &mut Vec<FileId>, leader: &Leader) {
        let now = runtime::now();
        leader.read(|catalog| {
            let registry = leader.registry.read();
            let is_within_reach = |disk| {
                registry.disk_report(disk).is_some() && (registry.is_up(disk) || registry.has_failed(disk))
            };
            let chunks_max = leader.config.repair.chunks_per_entry;
            for &file in files.iter().filter(|file| catalog.live_file(**file).is_ok()) {
                if catalog.would_expire_out_of_reach(file, leader.clock.uptime(), chunks_max, is_within_reach)
                {
                    let held = self.0.entry(file).or_insert(Hold {
                        since: now,
                        inherited: Duration::ZERO,
                        until: now,
                    });
                    held.until = now + (now - held.since + held.inherited).min(CATCH_UP_TIME_MAX);
                } else if self.0.get(&file).is_some_and(|held| held.until < now) {
                    self.0.remove(&file);
                }
            }
        });
        files.retain(|file| !self.0.contains_key(file));
    }

    /// Forgets the files that have nothing left to drop.
    fn keep_only(&mut self, past_retention: &[FileId]) {
        self.0 = past_retention.iter().filter_map(|file| self.0.remove_entry(file)).collect();
    }
}

pub async fn expiry_loop(leader: Arc<Leader>) {
    let cycle = leader.config.repair.tick_interval * TICKS_PER_CYCLE;
    let mut held = HeldFiles::inherit(&leader).await;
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
    held: &mut HeldFiles,
) -> Result<(), Refusal> {
    held.keep_only(&past_retention);
    let chunks_max = leader.config.repair.chunks_per_entry;
    let now = leader.clock.uptime();
    let mut all_holds = BTreeMap::new();
    for batch in past_retention.chunks(chunks_max as usize) {
        let mut files = batch.to_vec();
        for _ in 0..ENTRIES_PER_CYCLE {
            leader.fold_before_trim(&files).await;
            held.remove_from(&mut files, leader);
            let catalog = leader.read(Catalog::clone);
            let planning = async move { (next_steps(&catalog, files, chunks_max, now), catalog) };
            let (Steps { cuts, holds, unfinished }, catalog) = runtime::on_disk_thread(planning).await;
            all_holds.extend(holds);
            if cuts.is_empty() {
                break;
            }
            leader.cut_files(&catalog, cuts, TrimCause::Retention).await?;
            files = unfinished;
        }
    }
    join_all(all_holds.iter().map(|(file, hold)| leader.judge_for_trim(*file, hold))).await;
    leader.held_trims.replace(all_holds);
    Ok(())
}

/// One entry's worth of retention.
#[derive(Default)]
struct Steps {
    cuts: Vec<(FileId, ChunkIndex)>,
    holds: Vec<(FileId, TrimHold)>,
    /// The files that may have more to drop after the entry.
    unfinished: Vec<FileId>,
}

fn next_steps(catalog: &Catalog, files: Vec<FileId>, mut chunks_left: u32, now: Uptime) -> Steps {
    let mut steps = Steps::default();
    for file in files {
        match (chunks_left > 0).then(|| catalog.next_step_of_rule(file, chunks_left, now)) {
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
