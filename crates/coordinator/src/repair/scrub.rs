//! Having every replica read now and then, so that rot is found while there are good copies to mend it from.
//!
//! Damage comes in bursts, so the rest between a disk's passes starts short, grows for as long as nothing is
//! found anywhere, and is short again as soon as something is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::orders::Scrub;
use runtime::Instant;

use super::budget::Flow;
use super::fleet::Fleet;
use super::{Config, errands};
use crate::catalog::{Catalog, DiskNumber, Holding};
use crate::service::Leader;

/// A disk rests for this part of the time since damage was last found.
const REST_PART: u32 = 16;
/// And for at least this long for each disk that there is, or a large cluster with little data would never be idle.
const REST_PER_DISK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
enum Turn {
    Working,
    After(Instant),
    RestingSince(Instant),
}

pub async fn keep_scrubbing(leader: Arc<Leader>) {
    let config = &leader.config.repair;
    let turns = Arc::new(Mutex::new(BTreeMap::<DiskNumber, Turn>::new()));
    let (mut last_damage, mut damaged) = (runtime::now(), 0);
    loop {
        runtime::sleep(config.tick).await;
        let ((catalog, fleet), now) = (leader.repair.glance(&leader), runtime::now());
        if std::mem::replace(&mut damaged, fleet.damaged.len()) < damaged {
            last_damage = now;
        }
        if leader.repair.work.lock().is_pressing() {
            continue;
        }
        let shares = shares(&catalog, &fleet, config);
        let least_rest = (config.retry_interval / 2).max(REST_PER_DISK * shares.len() as u32);
        let rest = ((now - last_damage) / REST_PART).max(least_rest).min(config.scrub_period / 8);
        let mut due = Vec::new();
        for (disk, held, rate) in shares {
            let one_replica = Duration::from_secs_f64((held.bytes / held.chunks) as f64 / rate);
            let first = || {
                Turn::After(now + Duration::from_nanos(runtime::random_below(one_replica.as_nanos() as u64)))
            };
            match *turns.lock().entry(disk).or_insert_with(first) {
                Turn::After(since) if now >= since => due.push((since, disk, rate)),
                Turn::RestingSince(since) if now >= since + rest => due.push((since, disk, rate)),
                _ => {}
            }
        }
        // When the budget is short, it goes to those that have waited longest.
        due.sort_by_key(|(since, ..)| *since);
        for (_, disk, rate) in due {
            let flow = Flow { from: fleet.site(disk).place, to: None, vital: false };
            let bytes = (rate * config.tick.as_secs_f64() * 2.0) as u64;
            if leader.repair.try_spend(&flow, bytes) {
                turns.lock().insert(disk, Turn::Working);
                let (task_leader, turns) = (leader.clone(), turns.clone());
                leader.spawn(async move {
                    let next = scrub(&task_leader, disk, flow, bytes, rate).await;
                    turns.lock().insert(disk, next);
                });
            }
        }
    }
}

/// What each disk that is up holds, if anything, and the bytes a second at which it is to be scrubbed.
fn shares(catalog: &Catalog, fleet: &Fleet, config: &Config) -> Vec<(DiskNumber, Holding, f64)> {
    let open = open_chunks(catalog);
    let all_bytes = 3 * catalog.table().total().bytes + open.values().map(|it| it.bytes).sum::<u64>();
    let overall = (all_bytes as f64 / (config.scrub_period * 7 / 8).as_secs_f64())
        .max(config.scrub_bytes_per_second as f64);
    let share = |disk| {
        let (recorded, open) = (catalog.table().holding(disk), open.get(&disk).copied().unwrap_or_default());
        let held = Holding { chunks: recorded.chunks + open.chunks, bytes: recorded.bytes + open.bytes };
        (held.bytes > 0).then(|| (disk, held, (overall * held.bytes as f64 / all_bytes as f64).max(1.0)))
    };
    let disks = catalog.disks().map(|(disk, _)| disk);
    disks.filter(|disk| fleet.site(*disk).standing.is_up()).filter_map(share).collect()
}

/// What each disk holds that isn't in the table yet.
fn open_chunks(catalog: &Catalog) -> BTreeMap<DiskNumber, Holding> {
    let mut open = BTreeMap::<_, Holding>::new();
    for grant in catalog.leases().filter(|grant| grant.open_chunk.length > 0) {
        for disk in grant.disks {
            let held = open.entry(disk).or_default();
            held.chunks += 1;
            held.bytes += u64::from(grant.open_chunk.length);
        }
    }
    open
}

/// `bytes` have been paid for. The server reads whole replicas, so it may well read more.
async fn scrub(leader: &Leader, disk: DiskNumber, flow: Flow, bytes: u64, rate: f64) -> Turn {
    let began = runtime::now();
    let Some(holder) = leader.read(|catalog| catalog.holder(disk)) else { return Turn::RestingSince(began) };
    let order = Scrub { disk: holder.disk, bytes };
    let Ok(scrubbed) = errands::call(leader, &holder.addr, disk, &order, Duration::ZERO).await else {
        return Turn::After(runtime::now() + leader.config.repair.retry_interval);
    };
    leader.repair.budget.lock().spend(&flow, scrubbed.bytes.saturating_sub(bytes), runtime::now());
    leader.repair.totals.lock().scrubbed_bytes += scrubbed.bytes;
    let paced =
        began + Duration::from_secs_f64(scrubbed.bytes as f64 / rate).min(leader.config.repair.scrub_period);
    if scrubbed.finished_pass { Turn::RestingSince(paced) } else { Turn::After(paced) }
}
