//! The cluster's health at a glance.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::Refusal;
use protocol::messages::admin::{ClusterStatus, RackStatus, Status};
use protocol::messages::heartbeat::{DiskReport, FailedDisk};
use protocol::messages::traffic::{AskTraffic, Traffic};
use protocol::messages::upkeep::Census;

use super::Leader;
use crate::catalog::{Catalog, DiskState, Grant, Stage};
use crate::repair;
use crate::roster::Roster;

const BUSIEST_SHOWN: usize = 6;
const FAILED_DISKS_SHOWN: usize = 20;
const OVERDUE_SHOWN: usize = 10;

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
        let census = repair::census(&self).await;
        let catalog = self.read(Catalog::clone);
        let roster = self.roster.read();
        let alarms = self.alarms(&catalog, &roster, &census);
        let racks = racks(&roster);
        let up = || catalog.disks().map(|(disk, _)| disk).filter(|disk| roster.is_up(*disk));
        let sum = |figure: fn(&DiskReport) -> u64| {
            up().filter_map(|disk| roster.report(disk)).map(figure).fold(0, u64::saturating_add)
        };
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
            total_bytes: sum(|it| it.total_bytes),
            free_bytes: sum(|it| it.free_bytes),
            append_bytes_per_second: sum(|it| it.append_bytes_per_second) / 3,
            files: catalog.file_count(),
            chunks: catalog.table().total().chunks,
            chunk_bytes: catalog.table().total().bytes,
            under_replicated: census.under_replicated,
            unavailable: census.unavailable,
            open_leases,
            unsealed_leases: catalog.leases().count() as u64 - open_leases,
            failover_count: catalog.failover_count(),
            failovers: catalog.failovers().cloned().collect(),
            lease_move_count: catalog.lease_move_count(),
        })
    }

    fn alarms(&self, catalog: &Catalog, roster: &Roster, census: &Census) -> Vec<String> {
        let refusals = [self.check_history(), roster.can_place()].into_iter().filter_map(Result::err);
        let mut alarms: Vec<_> = refusals.map(|refusal| refusal.to_string()).collect();
        alarms.extend(self.clone_alarm());
        alarms.extend(failed_disk_alarms(roster));
        alarms.extend(catalog.leases().filter_map(|grant| overdue_alarm(catalog, grant)).take(OVERDUE_SHOWN));
        let Census { under_replicated, unavailable, .. } = *census;
        if unavailable > 0 {
            alarms.push(format!("chunks with no copy within reach: {unavailable}; bring their servers back"));
        }
        if under_replicated > 0 {
            alarms.push(format!("chunks with fewer than three copies within reach: {under_replicated}"));
        }
        alarms
    }
}

/// What to say of a lease that can't be sealed (S10).
fn overdue_alarm(catalog: &Catalog, grant: &Grant) -> Option<String> {
    let [a, b, c] = grant.lease.seats.each_ref().map(|seat| &seat.addr);
    let trouble = if grant.disks.iter().all(|disk| catalog.disk(*disk).state == DiskState::Destroyed) {
        format!("is lost, with the disks of {a}, {b} and {c}")
    } else if grant.stage == Stage::Skipped {
        format!("can't be sealed until {a}, {b} and {c} are back with their data, or forgotten")
    } else {
        return None;
    };
    let (path, end) =
        (catalog.path_of(grant.lease.id.file), catalog.chunk_size().start_of(grant.lease.limit));
    Some(format!(
        "part of {path} {trouble}; what follows it can be read with `--from {end}`, and \
         `tallyfs trim {path} --before {end}` gives up on it and on all before it"
    ))
}

fn failed_disk_alarms(roster: &Roster) -> Vec<String> {
    let up = roster.presences().map(|(_, presence)| presence).filter(|presence| presence.is_up());
    let mut failed = up.flat_map(|it| it.failed_disks.iter().map(|disk| (&it.server.addr, disk)));
    let describe = |(addr, FailedDisk { dir, cause }): (_, &FailedDisk)| {
        format!("disk {dir} of {addr} is out of use until it works again or is replaced: {cause}")
    };
    let mut alarms: Vec<_> = failed.by_ref().take(FAILED_DISKS_SHOWN).map(describe).collect();
    let more = failed.count();
    alarms.extend((more > 0).then(|| format!("more disks that are out of use: {more}")));
    alarms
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
