//! Schedules scrubbing: every replica is read now and then, so that rot is found while there are good copies to
//! repair it from.
//!
//! Damage comes in bursts, so the pause between a disk's passes starts short, grows for as long as nothing is found
//! anywhere, and is short again as soon as something is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::chunkserver_control::Scrub;
use runtime::Instant;

use super::budget::Transfer;
use super::disk_status::DiskStatusTable;
use super::{Config, chunkserver_calls};
use crate::catalog::{Catalog, DiskNumber, Usage};
use crate::service::Leader;

/// A disk pauses between passes for the time since damage was last found, divided by this.
const PAUSE_DIVISOR: u32 = 16;
/// The pause is at least this long for each disk that there is, or a large cluster with little data would never be
/// idle.
const PAUSE_PER_DISK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
enum ScrubState {
    Running,
    DueAt(Instant),
    PausedSince(Instant),
}

pub async fn scrub_loop(leader: Arc<Leader>) {
    let config = &leader.config.repair;
    let states = Arc::new(Mutex::new(BTreeMap::<DiskNumber, ScrubState>::new()));
    let (mut last_damage, mut damaged) = (runtime::now(), 0);
    loop {
        runtime::sleep(config.tick_interval).await;
        let ((catalog, status_table), now) = (leader.repair.cached_disk_status(&leader), runtime::now());
        if std::mem::replace(&mut damaged, status_table.damaged.len() + status_table.damaged_pieces.len())
            < damaged
        {
            last_damage = now;
        }
        if leader.repair.manager.lock().has_under_replicated() {
            continue;
        }
        // This walks every open lease.
        let (statuses, owned_config) = (status_table.clone(), config.clone());
        let scrub_rates =
            runtime::on_disk_thread(async move { scrub_rates(&catalog, &statuses, &owned_config) }).await;
        let pause_min = (config.retry_interval / 2).max(PAUSE_PER_DISK * scrub_rates.len() as u32);
        // A pass is paced for seven eighths of the interval. Half of the rest is left for what a restart repeats.
        let pause = ((now - last_damage) / PAUSE_DIVISOR).max(pause_min).min(config.scrub_interval / 16);
        let mut due = Vec::new();
        for (disk, held, rate) in scrub_rates {
            let one_replica = Duration::from_secs_f64((held.bytes / held.chunks) as f64 / rate);
            let first = || {
                ScrubState::DueAt(
                    now + Duration::from_nanos(runtime::random_below(one_replica.as_nanos() as u64)),
                )
            };
            match *states.lock().entry(disk).or_insert_with(first) {
                // Each request is up to a tick late. The next makes up for that, or it would add up over a pass.
                ScrubState::DueAt(since) if now >= since => {
                    due.push((since, disk, rate, (now - since).min(2 * config.tick_interval)));
                }
                ScrubState::PausedSince(since) if now >= since + pause => {
                    due.push((since, disk, rate, Duration::ZERO))
                }
                _ => {}
            }
        }
        due.retain(|(_, disk, ..)| !leader.repair.audits.lock().is_running(*disk));
        // When the budget is short, it goes to those that have waited longest.
        due.sort_by_key(|(since, ..)| *since);
        for (_, disk, rate, late) in due {
            let transfer = Transfer { from: status_table.status(disk).location, to: None, urgent: false };
            // Repair waits out whatever is charged in advance, so that is no more than the budget soon pays for.
            let allowed_rate = leader.repair.manager.lock().budget.tightest_rate(&transfer).unwrap_or(rate);
            let bytes = (rate.min(allowed_rate) * config.tick_interval.as_secs_f64() * 2.0) as u64;
            if leader.repair.try_spend(&leader, &transfer, bytes) {
                states.lock().insert(disk, ScrubState::Running);
                let (task_leader, states) = (leader.clone(), states.clone());
                leader.spawn(async move {
                    let next = scrub(&task_leader, disk, transfer, bytes, rate, late).await;
                    states.lock().insert(disk, next);
                });
            }
        }
    }
}

/// What each disk that is up holds, if anything, and the bytes a second at which it is to be scrubbed.
fn scrub_rates(
    catalog: &Catalog,
    status_table: &DiskStatusTable,
    config: &Config,
) -> Vec<(DiskNumber, Usage, f64)> {
    let open = open_chunks(catalog);
    let usage = |disk| {
        let (recorded, open) = (catalog.table().usage_of(disk), open.get(&disk).copied().unwrap_or_default());
        (disk, Usage { chunks: recorded.chunks + open.chunks, bytes: recorded.bytes + open.bytes })
    };
    let held = catalog.disks().map(|(disk, _)| usage(disk)).filter(|(_, held)| held.bytes > 0).collect();
    let mut rates = share_rate(held, config);
    rates.retain(|(disk, ..)| status_table.status(*disk).liveness.is_up());
    rates
}

/// Divides the cluster's rate among its disks, so that a pass takes each about as long.
fn share_rate(held: Vec<(DiskNumber, Usage)>, config: &Config) -> Vec<(DiskNumber, Usage, f64)> {
    let all_bytes = held.iter().map(|(_, held)| pass_bytes(*held)).sum::<f64>();
    let overall =
        (all_bytes / (config.scrub_interval * 7 / 8).as_secs_f64()).max(config.scrub_bytes_per_second as f64);
    held.into_iter()
        .map(|(disk, held)| (disk, held, (overall * pass_bytes(held) / all_bytes).max(1.0)))
        .collect()
}

/// The most that a pass over these replicas is charged.
fn pass_bytes(held: Usage) -> f64 {
    held.bytes as f64 + held.chunks as f64 * f64::from(Scrub::BYTES_PER_REPLICA_MIN)
}

/// What each disk holds that isn't in the table yet.
fn open_chunks(catalog: &Catalog) -> BTreeMap<DiskNumber, Usage> {
    let mut open = BTreeMap::<_, Usage>::new();
    for grant in catalog.leases().filter(|grant| grant.open_chunk.length > 0) {
        for disk in grant.disks {
            let held = open.entry(disk).or_default();
            held.chunks += 1;
            held.bytes += u64::from(grant.open_chunk.length);
        }
    }
    open
}

/// Has a disk scrub `bytes`, which are already charged to the budget. The server reads whole replicas, so it may read
/// more.
async fn scrub(
    leader: &Leader,
    disk: DiskNumber,
    transfer: Transfer,
    bytes: u64,
    rate: f64,
    late: Duration,
) -> ScrubState {
    let began = runtime::now();
    let Some(holder) = leader.read(|catalog| catalog.holder(disk)) else {
        return ScrubState::PausedSince(began);
    };
    let request = Scrub { disk: holder.disk, bytes };
    let Ok(scrubbed) = chunkserver_calls::call(leader, &holder.addr, disk, &request).await else {
        return ScrubState::DueAt(runtime::now() + leader.config.repair.retry_interval);
    };
    leader.repair.manager.lock().budget.spend(
        &transfer,
        scrubbed.bytes.saturating_sub(bytes),
        runtime::now(),
    );
    leader.repair.totals.lock().scrubbed_bytes += scrubbed.bytes;
    let share =
        Duration::from_secs_f64(scrubbed.bytes as f64 / rate).min(leader.config.repair.scrub_interval);
    let paced = began + share.saturating_sub(late);
    if scrubbed.finished_pass { ScrubState::PausedSince(paced) } else { ScrubState::DueAt(paced) }
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;

    use super::*;

    #[test]
    fn a_disk_of_tiny_replicas_is_scrubbed_as_soon_as_one_of_large_replicas() {
        let disk = |number| DiskNumber(NonZero::new(number).unwrap());
        let tiny = Usage { chunks: 1000, bytes: 1000 * 81 };
        let large = Usage { chunks: 1000, bytes: 1000 << 26 };
        let rates = share_rate(vec![(disk(1), tiny), (disk(2), large)], &Config::default());
        let tiny_pass = 1000.0 * f64::from(Scrub::BYTES_PER_REPLICA_MIN) / rates[0].2;
        let large_pass = large.bytes as f64 / rates[1].2;
        assert!(tiny_pass <= large_pass, "{tiny_pass} s against {large_pass} s");
    }
}
