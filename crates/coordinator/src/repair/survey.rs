//! Going through the whole table for chunks that need work: on a clone, and off the threads that serve leases.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use protocol::Handle;
use protocol::messages::housekeeping::ReplicationStats;

use super::fleet::{Fleet, Site, Standing};
use super::need::{Condition, Need};
use super::{REST_FACTOR, plan, propose};
use crate::catalog::{Catalog, Housekeeping, Row};
use crate::service::Leader;

/// With nothing known to be wrong, the table is scanned only once in this many cycles.
const CALM_CYCLES: u32 = 60;
const TICKS_PER_CYCLE: u32 = 2;
/// About this many chunks are considered for a move to a newcomer, however many there are.
const BALANCE_SAMPLE: u64 = 1 << 14;
/// An operator gets the last census if a new one takes longer than this.
const REPLICATION_SCAN_TIMEOUT: Duration = Duration::from_millis(500);

/// By [`Need`].
pub type Queues = [VecDeque<Handle>; Need::ALL.len()];

#[derive(Default)]
pub struct Survey {
    pub replication: ReplicationStats,
    pub queues: Queues,
}

impl Survey {
    pub fn of(catalog: &Catalog, fleet: &Fleet, most_queued: usize) -> Self {
        let mut survey = Self::default();
        let mut offered = [0; Need::ALL.len()];
        let stride = catalog.table().total().chunks.div_ceil(BALANCE_SAMPLE).max(1);
        let phase = runtime::random_below(stride);
        let sound_rack =
            |site: &Site| (site.standing == Standing::Up && !site.has_damage).then_some(site.place.rack);
        let sound_racks: Vec<_> = fleet.sites.iter().map(sound_rack).collect();
        for (file, rows) in catalog.table().pages() {
            for row in rows {
                survey.replication.chunks += 1;
                let is_sampled = !fleet.takers.is_empty() && survey.replication.chunks % stride == phase;
                if !is_sampled && is_plainly_well(&sound_racks, row) {
                    continue;
                }
                let condition = Condition { fleet, handle: row.handle(file), holders: row.holders };
                let mut need = condition.need();
                survey.count(&condition, need);
                if need.is_none() && is_sampled {
                    need = plan::find_move(catalog, &condition, row, |_| true).map(|_| Need::Balance);
                }
                if let Some(need) = need.filter(|_| !catalog.is_provisional(condition.handle)) {
                    offered[need as usize] += 1;
                    offer(
                        &mut survey.queues[need as usize],
                        condition.handle,
                        offered[need as usize],
                        most_queued,
                    );
                }
            }
        }
        survey
    }

    fn count(&mut self, condition: &Condition, need: Option<Need>) {
        let (replication, standings) = (&mut self.replication, condition.standings());
        let up = standings.iter().filter(|standing| standing.is_up()).count();
        replication.under_replicated += u64::from(up < 3);
        replication.one_copy += u64::from(up == 1);
        replication.unavailable += u64::from(up == 0);
        replication.in_grace += u64::from(up < 3 && up > 0 && need.is_none());
        replication.to_drain += u64::from(standings.contains(&Standing::Draining));
        replication.to_spread += u64::from(need == Some(Need::Spread));
    }
}

/// Three sound disks in three racks. That is nearly every chunk, and far quicker to see than its [`Condition`].
fn is_plainly_well(sound_racks: &[Option<u64>], row: &Row) -> bool {
    let mut racks = row.holders.iter().filter_map(|disk| *sound_racks.get(disk.slot())?);
    matches!([racks.next(), racks.next(), racks.next()], [Some(a), Some(b), Some(c)] if a != b && b != c && a != c)
}

/// Keeps a random sample, in random order. In the table's order, long runs of chunks share their three disks.
fn offer(queue: &mut VecDeque<Handle>, handle: Handle, offered: u64, most_queued: usize) {
    let nth = runtime::random_below(offered) as usize;
    if queue.len() < most_queued {
        queue.push_back(handle);
        let last = queue.len() - 1;
        queue.swap(nth, last);
    } else if let Some(place) = queue.get_mut(nth) {
        *place = handle;
    }
}

pub async fn keep_surveying(leader: Arc<Leader>) {
    let (repair, config) = (&leader.repair, &leader.config.repair);
    // The racks that there were at the last scan, if it found nothing to do.
    let mut calm_with_racks = None;
    for cycle in 0.. {
        let (began, asked) = (runtime::now(), *repair.censuses_asked.borrow());
        let (catalog, fleet) = repair.look(&leader);
        let is_calm = is_calm(&catalog, &fleet);
        let survey = if is_calm && calm_with_racks == Some(fleet.racks) && cycle % CALM_CYCLES != 0 {
            let replication =
                ReplicationStats { chunks: catalog.table().total().chunks, ..ReplicationStats::default() };
            Survey { replication, ..Survey::default() }
        } else {
            if is_calm {
                // That is all that most who ask want to know, and they needn't wait for a scan to hear it.
                let replication = ReplicationStats {
                    chunks: catalog.table().total().chunks,
                    ..ReplicationStats::default()
                };
                repair
                    .replication
                    .send_if_modified(|last| last.is_none() && last.replace((0, replication)).is_none());
            }
            let (catalog, fleet, most_queued) = (catalog.clone(), fleet.clone(), config.queued_chunks);
            runtime::on_disk_thread(async move { Survey::of(&catalog, &fleet, most_queued) }).await
        };
        let rest = began.elapsed() * REST_FACTOR;
        calm_with_racks = (is_calm && survey.replication.to_spread == 0).then_some(fleet.racks);
        let is_balanced =
            survey.replication.under_replicated == 0 && survey.queues.iter().all(VecDeque::is_empty);
        repair.work.lock().begin_again(survey.queues);
        repair.work_changed.notify_one();
        repair.replication.send_replace(Some((asked, survey.replication)));
        if is_balanced {
            finish_balancing(&leader, &catalog, &fleet).await;
        }
        drop((catalog, fleet));

        runtime::sleep(rest).await;
        let mut asking = repair.censuses_asked.subscribe();
        let _ = runtime::timeout(config.tick * TICKS_PER_CYCLE, asking.wait_for(|now| *now > asked)).await;
    }
}

/// Whether every chunk can be seen to have three good holders, and no lease is adding any that need spreading,
/// without looking at the table.
fn is_calm(catalog: &Catalog, fleet: &Fleet) -> bool {
    let is_fine =
        |disk| fleet.site(disk).standing == Standing::Up || catalog.table().holding(disk).chunks == 0;
    catalog.table().short().is_empty()
        && catalog.leases().all(|grant| catalog.racks_of(grant) >= fleet.racks)
        && fleet.damaged.is_empty()
        && fleet.takers.is_empty()
        && catalog.disks().all(|(disk, _)| is_fine(disk))
}

async fn finish_balancing(leader: &Arc<Leader>, catalog: &Catalog, fleet: &Fleet) {
    let newcomers: Vec<_> =
        catalog.disks().map(|(disk, _)| disk).filter(|it| catalog.is_newcomer(*it)).collect();
    let was_considered = |disk: &_| {
        let site = fleet.site(*disk);
        site.total_bytes > 0 || site.standing >= Standing::Away
    };
    if let Some(last) = newcomers.last().filter(|_| newcomers.iter().all(was_considered)) {
        let _ = propose(leader, Housekeeping::BalancedTo(Some(*last))).await;
    }
}

/// A census begun after this call, or the last one if the table is so large that a new one takes long.
pub async fn replication(leader: &Leader) -> ReplicationStats {
    let mut ours = 0;
    leader.repair.censuses_asked.send_modify(|asked| {
        *asked += 1;
        ours = *asked;
    });
    let mut latest = leader.repair.replication.subscribe();
    let is_fresh = |latest: &Option<(u64, ReplicationStats)>| latest.is_some_and(|(asked, _)| asked >= ours);
    let _ = runtime::timeout(REPLICATION_SCAN_TIMEOUT, latest.wait_for(is_fresh)).await;
    let latest = *latest.wait_for(Option::is_some).await.expect("the leader keeps the sender");
    latest.expect("it was waited for").1
}
