//! Planning the next copy of a replicated chunk.

use protocol::Handle;

use super::job::{Flow, Plan, Skip};
use super::{Context, RepairManager, Work};
use crate::catalog::{DiskNumber, Row};
use crate::repair::disk_status::Liveness;
use crate::repair::plan::{self, NO_TARGET};
use crate::repair::priority::{ChunkHealth, Priority};
use crate::repair::rebalance::find_rebalance_move;
use crate::servers::suits_retry;

impl RepairManager {
    pub(super) fn plan_replica(
        &self,
        context: &Context,
        handle: Handle,
        row: &Row,
        priority: Priority,
    ) -> Result<Plan, Skip> {
        let Context { catalog, registry, status_table, now, .. } = *context;
        let health = ChunkHealth { status_table, handle, holders: row.holders };
        let is_up = |disk: &DiskNumber| status_table.status(*disk).liveness.is_up();
        let partial_sources = self.partial_sources.get(&handle).into_iter().flatten().copied();
        let partial_sources: Vec<_> = partial_sources.filter(|disk| !row.holders.contains(*disk)).collect();
        let has_only_parts =
            health.holder_liveness()[0] >= Liveness::Lost && partial_sources.iter().any(is_up);
        let need = health.priority().or(has_only_parts.then_some(Priority::LastCopy));
        let avoided = self.check_due(handle, need, priority, now)?;

        let to = if priority == Priority::Rebalance {
            self.choose_rebalance_move(|is_free| {
                find_rebalance_move(catalog, &health, row, self.rebalance_reach, is_free)
            })?
        } else {
            let has_room = |disk| self.has_room(context, disk, priority);
            let is_busy = |disk| !self.has_capacity(context, disk, priority);
            let choose = |has_room: &dyn Fn(DiskNumber) -> bool| {
                plan::choose_repair_move(catalog, registry, &health, priority, avoided, has_room, is_busy)
            };
            let failures = self.retries.get(&handle).map_or(0, |retry| retry.failures);
            let up = Vec::from_iter(row.holders.iter().filter(is_up));
            choose(&|disk| has_room(disk) && suits_retry(catalog, &up, failures, disk))
                .or_else(|| (failures > 0).then(|| choose(&has_room))?)
                .ok_or_else(|| Skip::Stuck(NO_TARGET.to_owned()))?
        };
        check_target_is_settled(context, to.target, priority)?;

        let mut sources = plan::sources(&health);
        sources.extend(partial_sources);
        if health.priority().is_none() {
            sources.sort_by_key(|disk| !is_up(disk));
        }
        let flows = vec![Flow { from: sources[0], to: to.target, bytes: row.digest().length.into() }];
        Ok(Plan { row: *row, work: Work::Replica { to, sources }, flows })
    }

    /// A target takes one such move at a time, or it would be overfilled before the table showed it.
    pub(super) fn choose_rebalance_move<M>(
        &self,
        find: impl Fn(&dyn Fn(DiskNumber) -> bool) -> Option<M>,
    ) -> Result<M, Skip> {
        find(&|target| self.jobs_on(target) == 0)
            .ok_or_else(|| if find(&|_| true).is_some() { Skip::Wait } else { Skip::Dequeue })
    }
}

/// A move that can wait stays off a disk that may turn out to have the part already, or whose neighbours may.
pub(super) fn check_target_is_settled(
    context: &Context,
    target: DiskNumber,
    priority: Priority,
) -> Result<(), Skip> {
    let Context { config, status_table, audits, now, .. } = *context;
    if priority >= Priority::RackSpread && audits.is_running(target) {
        return Err(Skip::Wait);
    }
    // A rack's servers return one after another, and the next may have this very chunk.
    if priority == Priority::RackSpread
        && audits.uptime(target, now) < config.rediscovery_timeout
        && status_table.is_rack_incomplete(target)
    {
        return Err(Skip::Dequeue);
    }
    Ok(())
}
