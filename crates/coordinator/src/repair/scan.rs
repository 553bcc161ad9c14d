//! The replication scan: a pass over the whole chunk table for chunks that need a copy. It runs on a clone of the
//! catalog, and off the threads that serve leases.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use protocol::Handle;
use protocol::coding::{DATA_PIECES, PIECES, piece_bytes};
use protocol::messages::housekeeping::ReplicationStats;

use super::backlog::Backlog;
use super::disk_status::{DiskStatus, DiskStatusTable, Liveness, NetworkLocation};
use super::maintenance::{Maintained, stoppable_servers, vacated_servers};
use super::piece_health::{PIECES_PER_RACK_MAX, PieceHealth, is_changing_form};
use super::priority::{ChunkHealth, Priority};
use super::rebalance::{Reach, movable_chunks, rebalanced_through, waits_for_unavailable_disk};
use super::shares::{self, Share};
use super::{SCAN_PAUSE_FACTOR, propose};
use crate::catalog::{Catalog, Form, Housekeeping, Pieces, Row, Uptime};
use crate::service::Leader;

/// With nothing known to be wrong, the table is scanned only once in this many cycles.
const IDLE_CYCLES_PER_SCAN: u32 = 60;
/// Chunks become due for coding with no sign on any disk, so while coding is in use the scans are closer together.
const IDLE_CYCLES_PER_SCAN_WITH_CODING: u32 = 6;
const TICKS_PER_CYCLE: u32 = 2;
/// About this many chunks are considered for rebalancing in a scan, however many there are. Among 4,000 servers, only about
/// one chunk in a thousand can move to any one of them.
const REBALANCE_SAMPLE_CHUNKS: u64 = 1 << 17;
/// An operator gets the previous scan's counts if a new scan takes longer than this.
const REPLICATION_SCAN_TIMEOUT: Duration = Duration::from_millis(500);

/// The chunks that need a copy, indexed by [`Priority`].
pub type Queues = [VecDeque<Handle>; Priority::ALL.len()];

#[derive(Default)]
pub struct ReplicationScan {
    pub replication: ReplicationStats,
    pub queues: Queues,
    pub rebalance_reach: Reach,
    backlog: Backlog,
}

impl ReplicationScan {
    pub fn run(catalog: &Catalog, status_table: &DiskStatusTable, now: Uptime, queued_max: usize) -> Self {
        Self::run_share(catalog, status_table, now, queued_max, Share::ALL)
    }

    pub(super) fn run_share(
        catalog: &Catalog,
        status_table: &DiskStatusTable,
        now: Uptime,
        queued_max: usize,
        share: Share,
    ) -> Self {
        let queued_max = queued_max.div_ceil(share.count);
        let mut scan = Self::default();
        let mut offered = [0; Priority::ALL.len()];
        let mut offer = |queues: &mut Queues, priority: Priority, handle| {
            offered[priority as usize] += 1;
            reservoir_sample(&mut queues[priority as usize], handle, offered[priority as usize], queued_max);
        };
        let mut sample = Vec::new();
        let stride = catalog.table().total().chunks.div_ceil(REBALANCE_SAMPLE_CHUNKS).max(1);
        let phase = runtime::random_below(stride);
        let healthy_location = |status: &DiskStatus| {
            (status.liveness == Liveness::Up && !status.has_damage).then_some(status.location)
        };
        let healthy: Vec<_> = status_table.statuses.iter().map(healthy_location).collect();
        let may_convert = is_coding_in_use(catalog);
        for (file, rows) in share.of(catalog.table().pages_with_pieces()) {
            let goal = may_convert.then(|| catalog.coding_goal(file));
            for (row, pieces) in rows {
                scan.replication.chunks += 1;
                let is_sampled =
                    !status_table.underfilled.is_empty() && scan.replication.chunks % stride == phase;
                let wanted = goal.map_or(Form::Either, |goal| catalog.wanted_form(goal, file, &row, now));
                let is_settled = match pieces {
                    None => wanted != Form::Pieces && is_healthy_fast_path(&healthy, &row),
                    Some(pieces) => {
                        !is_changing_form(wanted, row.holders)
                            && are_pieces_healthy_fast_path(&healthy, pieces)
                    }
                };
                if is_settled && !is_sampled {
                    continue;
                }
                let handle = row.handle(file);
                let priority = match pieces {
                    None => scan
                        .judge_replicas(&ChunkHealth { status_table, handle, holders: row.holders }, wanted),
                    Some(pieces) => {
                        scan.judge_pieces(&PieceHealth { status_table, handle, pieces }, &row, wanted)
                    }
                };
                if priority.is_some_and(|it| it <= Priority::Drain) {
                    let length = row.digest().length;
                    match pieces {
                        None => scan.backlog.add(length, row.holders.iter(), status_table),
                        Some(pieces) => scan.backlog.add(piece_bytes(length), pieces.disks(), status_table),
                    }
                }
                match priority {
                    None if !is_sampled => {}
                    _ if catalog.is_provisional(handle) => {}
                    None => sample.push((handle, row)),
                    Some(priority) => offer(&mut scan.queues, priority, handle),
                }
            }
        }
        let (reach, movable) = movable_chunks(catalog, status_table, &sample);
        scan.rebalance_reach = reach;
        movable.into_iter().for_each(|handle| offer(&mut scan.queues, Priority::Rebalance, handle));
        scan
    }

    /// Adds the scan of another share of the table.
    pub(super) fn merge(mut self, mut other: Self) -> Self {
        self.replication += other.replication;
        self.backlog.merge(std::mem::take(&mut other.backlog));
        // The reach widens only if no share has a move within the narrower one.
        let reach = |it: &Self| (it.queues[Priority::Rebalance as usize].is_empty(), it.rebalance_reach);
        let narrowest = reach(&self).min(reach(&other));
        for scan in [&mut self, &mut other].into_iter().filter(|scan| reach(scan) != narrowest) {
            scan.queues[Priority::Rebalance as usize].clear();
        }
        self.rebalance_reach = narrowest.1;
        self.queues.iter_mut().zip(other.queues).for_each(|(queue, more)| queue.extend(more));
        self
    }

    fn judge_replicas(&mut self, health: &ChunkHealth, wanted: Form) -> Option<Priority> {
        let (priority, liveness) = (health.priority(), health.holder_liveness());
        let up = liveness.iter().filter(|liveness| liveness.is_up()).count();
        self.count(up < 3, up.checked_sub(1), liveness.contains(&Liveness::Draining), priority);
        let racks =
            Some(health.rack_count()).filter(|racks| up == 3 && *racks < health.status_table.wanted_racks);
        self.replication.in_one_rack.0 += u64::from(racks == Some(1));
        self.replication.in_two_racks.0 += u64::from(racks == Some(2));
        self.replication.to_code.0 += u64::from(wanted == Form::Pieces);
        priority.or_else(|| health.is_due_for_coding(wanted).then_some(Priority::Convert))
    }

    fn judge_pieces(&mut self, health: &PieceHealth, row: &Row, wanted: Form) -> Option<Priority> {
        let (priority, up) = (health.need(wanted, row.holders), health.count(Liveness::is_up));
        let replicas =
            ChunkHealth { status_table: health.status_table, handle: health.handle, holders: row.holders };
        let replicas_up = replicas.holder_liveness().iter().filter(|liveness| liveness.is_up()).count();
        let spare_count = up.checked_sub(DATA_PIECES).max(replicas_up.checked_sub(1));
        self.count(up < PIECES, spare_count, health.count(|it| it == Liveness::Draining) > 0, priority);
        self.replication.to_uncode.0 += u64::from(is_changing_form(wanted, row.holders));
        priority
    }

    /// `spare_count` is how many more losses the chunk would survive, or `None` if it can't be read now.
    fn count(
        &mut self,
        is_short: bool,
        spare_count: Option<usize>,
        is_draining: bool,
        priority: Option<Priority>,
    ) {
        let replication = &mut self.replication;
        replication.under_replicated += u64::from(is_short);
        replication.one_copy += u64::from(spare_count == Some(0));
        replication.unavailable += u64::from(spare_count.is_none());
        replication.in_grace += u64::from(is_short && spare_count.is_some() && priority.is_none());
        replication.to_drain += u64::from(is_draining);
        replication.to_spread += u64::from(priority == Some(Priority::RackSpread));
    }
}

/// Whether the chunk is on three healthy disks in three racks. Nearly every chunk is, and this is far quicker than
/// working out its [`ChunkHealth`].
fn is_healthy_fast_path(healthy: &[Option<NetworkLocation>], row: &Row) -> bool {
    let mut racks = row.holders.iter().filter_map(|disk| *healthy.get(disk.index())?).map(|it| it.rack);
    matches!([racks.next(), racks.next(), racks.next()], [Some(a), Some(b), Some(c)] if a != b && b != c && a != c)
}

/// The same for a coded chunk: whether it is on nine healthy disks, each of another server, and at most three to a rack.
fn are_pieces_healthy_fast_path(healthy: &[Option<NetworkLocation>], pieces: Pieces) -> bool {
    let mut seen = [NetworkLocation::default(); PIECES];
    for (nth, disk) in pieces.disks().enumerate() {
        let Some(&Some(location)) = healthy.get(disk.index()) else { return false };
        let earlier = seen[..nth].iter().filter(|it| it.rack == location.rack);
        if earlier
            .enumerate()
            .any(|(count, it)| it.server == location.server || count + 1 >= PIECES_PER_RACK_MAX)
        {
            return false;
        }
        seen[nth] = location;
    }
    pieces.count() == PIECES
}

/// Keeps a random sample of the chunks offered, in random order. In the table's order, long runs of chunks share
/// their three disks, which would serialise the copies.
fn reservoir_sample(queue: &mut VecDeque<Handle>, handle: Handle, offered: u64, queued_max: usize) {
    let nth = runtime::random_below(offered) as usize;
    if queue.len() < queued_max {
        queue.push_back(handle);
        let last = queue.len() - 1;
        queue.swap(nth, last);
    } else if let Some(entry) = queue.get_mut(nth) {
        *entry = handle;
    }
}

pub async fn scan_loop(leader: Arc<Leader>) {
    let (repair, config) = (&leader.repair, &leader.config.repair);
    // What the last scan went by, if it found nothing to do.
    let mut idle_with: Option<(Arc<DiskStatusTable>, Maintained)> = None;
    for cycle in 0.. {
        let (began, asked) = (runtime::now(), *repair.scan_requests.borrow());
        let (catalog, status_table) = repair.fresh_disk_status(&leader);
        let status_lifetime = super::status_lifetime(began.elapsed());
        let is_fully_replicated = is_fully_replicated(&catalog, &status_table);
        let is_scan_due = match is_coding_in_use(&catalog) {
            true => {
                cycle % IDLE_CYCLES_PER_SCAN_WITH_CODING == 0
                    || repair.replication.borrow().is_some_and(|it| it.0 < asked)
            }
            false => cycle % IDLE_CYCLES_PER_SCAN == 0,
        };
        let vacated = vacated_servers(&catalog, &status_table);
        let is_unchanged = idle_with
            .is_some_and(|(table, servers)| table.has_layout_of(&status_table) && servers == vacated);
        let scan = if is_fully_replicated && is_unchanged && !is_scan_due {
            let replication =
                ReplicationStats { chunks: catalog.table().total().chunks, ..ReplicationStats::default() };
            ReplicationScan { replication, ..ReplicationScan::default() }
        } else {
            if is_fully_replicated {
                // Most callers only want to know that nothing is under-replicated, so they needn't wait for the first
                // scan.
                let replication = ReplicationStats {
                    chunks: catalog.table().total().chunks,
                    ..ReplicationStats::default()
                };
                repair
                    .replication
                    .send_if_modified(|last| last.is_none() && last.replace((0, replication)).is_none());
            }
            let stoppable = stoppable_servers(&catalog, &status_table, vacated.clone()).await;
            *repair.stoppable.lock() = stoppable;
            let (status_table, now, queued_max) =
                (status_table.clone(), leader.clock.uptime(), config.queued_chunks_max);
            let run = move |catalog: &Catalog, share| {
                ReplicationScan::run_share(catalog, &status_table, now, queued_max, share)
            };
            shares::scan(&catalog, run, ReplicationScan::merge).await
        };
        let pause = (began.elapsed() * SCAN_PAUSE_FACTOR).max(status_lifetime);
        // Only a scan finds the chunks that have two holders on one server.
        let ReplicationStats { to_spread, under_replicated, in_one_rack, in_two_racks, .. } =
            scan.replication;
        let is_placed_well = to_spread + under_replicated + *in_one_rack + *in_two_racks == 0;
        let is_converted = *scan.replication.to_code + *scan.replication.to_uncode == 0;
        idle_with =
            (is_fully_replicated && is_placed_well && is_converted).then(|| (status_table.clone(), vacated));
        let is_balanced = scan.replication.under_replicated == 0
            && scan.queues[..=Priority::Rebalance as usize].iter().all(VecDeque::is_empty);
        let does_backlog_fit = scan.backlog.fits(&status_table);
        if repair.audits.lock().outstanding() == 0 {
            repair.manager.lock().handle_clean_audits();
        }
        repair.manager.lock().handle_scan(scan.queues, scan.rebalance_reach, does_backlog_fit);
        repair.manager_changed.notify_one();
        let is_paused = is_balanced && waits_for_unavailable_disk(&catalog, &status_table);
        repair.is_rebalance_paused.store(is_paused, Ordering::Relaxed);
        repair.replication.send_replace(Some((asked, scan.replication)));
        if is_balanced && let Some(last) = rebalanced_through(&catalog, &status_table) {
            let _ = propose(&leader, Housekeeping::SetRebalancedThrough(Some(last))).await;
        }
        drop((catalog, status_table));

        runtime::sleep(pause).await;
        let mut asking = repair.scan_requests.subscribe();
        let _ = runtime::timeout(config.tick_interval * TICKS_PER_CYCLE, asking.wait_for(|now| *now > asked))
            .await;
    }
}

/// Whether every chunk can be seen to have three good holders, and no lease is adding any that need spreading,
/// without looking at the table.
fn is_fully_replicated(catalog: &Catalog, status_table: &DiskStatusTable) -> bool {
    let is_fine = |disk| {
        status_table.status(disk).liveness == Liveness::Up || catalog.table().usage_of(disk).chunks == 0
    };
    catalog.table().short_of_holders().is_empty()
        && catalog.leases().all(|grant| catalog.rack_count(grant) >= status_table.wanted_racks)
        && status_table.damaged.is_empty()
        && status_table.underfilled.is_empty()
        && catalog.disks().all(|(disk, _)| is_fine(disk))
}

fn is_coding_in_use(catalog: &Catalog) -> bool {
    catalog.has_coding_rules() || catalog.table().coded().chunks > 0
}

/// The counts of a scan begun after this call, or of the last one if the table is so large that a new one times out.
pub async fn replication_stats(leader: &Leader) -> ReplicationStats {
    let mut ours = 0;
    leader.repair.scan_requests.send_modify(|asked| {
        *asked += 1;
        ours = *asked;
    });
    let mut latest = leader.repair.replication.subscribe();
    let is_fresh = |latest: &Option<(u64, ReplicationStats)>| latest.is_some_and(|(asked, _)| asked >= ours);
    let _ = runtime::timeout(REPLICATION_SCAN_TIMEOUT, latest.wait_for(is_fresh)).await;
    let latest = *latest.wait_for(Option::is_some).await.expect("the leader keeps the sender");
    latest.expect("it was waited for").1
}
