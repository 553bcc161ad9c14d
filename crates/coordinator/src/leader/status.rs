//! The cluster's health at a glance.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::Refusal;
use protocol::messages::admin::{ClusterStatus, RackStatus, Status};
use protocol::messages::traffic::{AskTraffic, Traffic};
use protocol::messages::upkeep::Census;

use super::Leader;
use crate::catalog::{Catalog, DiskState, Grant, Stage};
use crate::repair;
use crate::roster::Roster;

const BUSIEST_SHOWN: usize = 6;

impl Leader {
    pub async fn traffic(self: Arc<Self>, AskTraffic: AskTraffic) -> Result<Traffic, Refusal> {
        let samples = self.chronicle.lock().samples(self.elected, self.began.elapsed());
        let busiest = self.chronicle.lock().busiest(self.began.elapsed());
        self.read(|catalog| {
            let live = busiest.into_iter().filter(|(file, _)| catalog.live_file(*file).is_ok());
            let busiest =
                live.take(BUSIEST_SHOWN).map(|(file, rate)| (catalog.path_of(file), rate)).collect();
            Ok(Traffic { samples, busiest })
        })
    }

    /// Answers even when the leader has stopped for lost history, since this is where an operator learns of it.
    pub async fn status(self: Arc<Self>, Status: Status) -> Result<ClusterStatus, Refusal> {
        self.leadership.confirm().await?;
        let Census { under_replicated, unavailable, .. } = repair::census(&self).await;
        let catalog = self.read(Catalog::clone);
        let roster = self.roster.read();

        let refusals = [self.check_history(), roster.can_place()].into_iter().filter_map(Result::err);
        let mut alarms: Vec<_> = refusals.map(|refusal| refusal.to_string()).collect();
        alarms.extend(self.clone_alarm());
        let is_lost =
            |it: &Grant| it.disks.iter().all(|disk| catalog.disk(*disk).state == DiskState::Destroyed);
        let overdue = catalog.leases().filter(|grant| grant.stage == Stage::Skipped || is_lost(grant));
        for grant in overdue.take(10) {
            let ([a, b, c], path) = (&grant.lease.seats, catalog.path_of(grant.lease.id.file));
            let (a, b, c, end) =
                (&a.addr, &b.addr, &c.addr, catalog.chunk_size().start_of(grant.lease.limit));
            let trouble = match is_lost(grant) {
                true => format!("is lost, with the disks of {a}, {b} and {c}"),
                false => {
                    format!("can't be sealed until {a}, {b} and {c} are back with their data, or forgotten")
                }
            };
            alarms.push(format!(
                "part of {path} {trouble}; what follows it can be read with `--from {end}`, and \
                 `tallyfs trim {path} --before {end}` gives up on it and on all before it"
            ));
        }
        if unavailable > 0 {
            alarms.push(format!("chunks with no copy within reach: {unavailable}; bring their servers back"));
        }
        if under_replicated > 0 {
            alarms.push(format!("chunks with fewer than three copies within reach: {under_replicated}"));
        }

        let racks = racks(&roster);
        let reports =
            || catalog.disks().filter(|(disk, _)| roster.is_up(*disk)).filter_map(|it| roster.report(it.0));
        let open_leases = catalog.leases().filter(|grant| grant.stage.is_open()).count() as u64;
        Ok(ClusterStatus {
            cluster: self.cluster(),
            leader: self.addr.clone(),
            chunk_size: catalog.chunk_size(),
            healthy: alarms.is_empty(),
            alarms,
            servers: racks.iter().map(|rack| rack.servers).sum(),
            servers_up: racks.iter().map(|rack| rack.servers_up).sum(),
            racks,
            total_bytes: reports().map(|it| it.total_bytes).fold(0, u64::saturating_add),
            free_bytes: reports().map(|it| it.free_bytes).fold(0, u64::saturating_add),
            append_bytes_per_second: reports()
                .map(|it| it.append_bytes_per_second)
                .fold(0, u64::saturating_add)
                / 3,
            files: catalog.file_count(),
            chunks: catalog.table().total().chunks,
            chunk_bytes: catalog.table().total().bytes,
            under_replicated,
            unavailable,
            open_leases,
            unsealed_leases: catalog.leases().count() as u64 - open_leases,
            failover_count: catalog.failover_count(),
            failovers: catalog.failovers().cloned().collect(),
        })
    }
}

fn racks(roster: &Roster) -> Vec<RackStatus> {
    let mut racks = BTreeMap::new();
    for (_, presence) in roster.presences() {
        let name = &presence.server.rack;
        let rack = racks.entry(name).or_insert_with(|| RackStatus {
            name: name.to_string(),
            servers: 0,
            servers_up: 0,
        });
        rack.servers += 1;
        rack.servers_up += usize::from(presence.is_up());
    }
    racks.into_values().collect()
}
