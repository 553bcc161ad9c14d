//! The requests for the cluster's status and its recent traffic.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::Refusal;
use protocol::messages::admin::{ClusterStatus, RackStatus, Status, WideFile};
use protocol::messages::heartbeat::{DiskHealth, DiskReport};
use protocol::messages::housekeeping::ReplicationStats;
use protocol::messages::members::{Condition, Member};
use protocol::messages::traffic::{GetTraffic, Traffic};

use super::Leader;
use super::accept_loss::describe_suspended;
use super::alarms::{Alarms, first_few};
use crate::catalog::{Catalog, Stage};
use crate::repair;
use crate::servers::ServerRegistry;

const BUSIEST_SHOWN: usize = 6;
const WIDEST_SHOWN: usize = 8;

impl Leader {
    pub async fn traffic(self: Arc<Self>, GetTraffic: GetTraffic) -> Result<Traffic, Refusal> {
        let samples = self.traffic_history.lock().samples(self.elected, self.began.elapsed());
        let busiest = self.traffic_history.lock().busiest(self.began.elapsed());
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
        let (replication, members) =
            tokio::join!(biased; repair::replication_stats(&self), self.consensus.list_members());
        let (members, stuck_reasons) = (members?, repair::operator::stuck_reasons(&self, &replication));
        if self.check_history().is_err() {
            // The alarm says that nothing changes any more, so what was proposed before it has to be applied first.
            self.proposals_under_way.closed().await;
        }
        let quota_notices = super::byte_quotas::notices(&self.read(Catalog::clone));
        let seal_notices = super::late_records::notices_of_lone_denials(&self.read(Catalog::clone));
        let (catalog, registry) = self.catalog_and_registry();
        let leases = catalog.lease_counts();
        let Alarms { outages, mut warnings, notices } =
            self.alarms(&catalog, &registry, &replication, &members);
        let stuck = stuck_reasons
            .iter()
            .map(|(reason, chunks)| format!("chunks whose repair is held up: {chunks}; {reason}"));
        warnings.extend(first_few(stuck, "reasons why repair is held up"));
        let degraded = outages.is_empty() && !warnings.is_empty();
        let alarms = [outages, warnings].concat();
        let racks = racks(&registry);
        let open_bytes: u64 = catalog.leases().map(|grant| u64::from(grant.open_chunk.length)).sum();
        let up = || catalog.disks().map(|(disk, _)| disk).filter(|disk| registry.is_up(*disk));
        let sum = |figure: fn(&DiskReport) -> u64| {
            up().filter_map(|disk| registry.disk_report(disk)).map(figure).fold(0, u64::saturating_add)
        };
        Ok(ClusterStatus {
            cluster: self.cluster(),
            leader: self.addr.clone(),
            chunk_size: catalog.chunk_size(),
            healthy: alarms.is_empty(),
            alarms,
            servers: racks.iter().map(|rack| rack.servers).sum(),
            servers_up: racks.iter().map(|rack| rack.servers_up).sum(),
            slow_servers: registry.slow_servers().map(|state| state.server.addr.clone()).collect(),
            racks,
            total_bytes: sum(|it| it.total_bytes),
            free_bytes: sum(|it| if it.health == DiskHealth::Full { 0 } else { it.free_bytes }),
            append_bytes_per_second: sum(|it| it.append_bytes_per_second) / 3,
            files: catalog.file_count(),
            chunks: catalog.table().total().chunks,
            chunk_bytes: catalog.table().total().bytes + open_bytes,
            under_replicated: replication.under_replicated,
            unavailable: replication.unavailable,
            open_leases: leases.open,
            open_files: leases.open_files,
            wide_files: leases.wide_files,
            widest_files: widest_files(&catalog),
            files_short_of_indices: catalog.files_short_of_indices().len() as u64,
            unsealed_leases: leases.unsealed,
            late_replicas: sum(|it| it.late_replicas.len() as u64),
            failover_count: catalog.failover_count(),
            failovers: catalog.failovers().cloned().collect(),
            lease_move_count: catalog.lease_move_count(),
            balance: self.balancer.totals(),
            degraded,
            notices: [
                notices,
                quota_notices,
                seal_notices,
                self.held_trims.notices(&catalog, crate::catalog::ROOT),
            ]
            .concat(),
            coordinators: members.len(),
            coordinators_up: members.iter().filter(|member| member.condition == Condition::Up).count(),
        })
    }

    fn alarms(
        &self,
        catalog: &Catalog,
        registry: &ServerRegistry,
        replication: &ReplicationStats,
        members: &[Member],
    ) -> Alarms {
        let (mut alarms, now) = (Alarms::default(), runtime::now());
        let refusals = [
            self.check_history().and_then(|()| self.check_witnesses(catalog, registry)),
            registry.can_place(),
        ]
        .into_iter()
        .filter_map(Result::err);
        alarms.outages.extend(refusals.map(|refusal| refusal.to_string()));
        let mut frames = self.repair.unreadable_frames.lock().list(catalog);
        alarms.add_missing_chunks(catalog, &self.repair.strays.lock(), &mut frames);
        alarms.add_unreadable_frames(&frames, |it| {
            self.repair.unreadable_frames.lock().silent_copy(catalog, it)
        });
        alarms.add_seals_on_failed_disks(catalog, registry);
        alarms.add_search_for_strays(catalog, || self.repair.strays.lock().awaited_disks(catalog, registry));
        let awaited = super::awaited_disks::alarms(catalog, registry, self.config.trusts_restarts());
        alarms.outages.extend(first_few(awaited, "servers and disks that seals wait for"));
        alarms.add_leases(catalog, registry, |grant| {
            let fenced = self.leases.manager().fenced_at(grant.lease.id);
            grant.stage == Stage::Skipped
                || fenced.is_some_and(|at| now - at >= self.config.heartbeat_timeout)
        });
        alarms.add_short_seals(catalog);
        alarms.add_late_replicas(catalog, registry);
        alarms.outages.extend(self.judging.alarms(catalog));
        alarms.add_quotas(catalog);
        for what in catalog.suspended() {
            // Such a group only reads records again, which is no cause for alarm.
            let is_notice = matches!(what, protocol::messages::recovery::Suspended::Groups(_));
            let sentences = if is_notice { &mut alarms.notices } else { &mut alarms.warnings };
            sentences.push(describe_suspended(what, catalog.level()));
        }
        alarms.add_chunks(replication);
        alarms.add_racks(catalog, replication);
        alarms.add_servers(catalog, registry, now, runtime::wall_time());
        alarms.add_failed_disks(registry);
        alarms.add_absent_disks(catalog, registry);
        alarms.add_slow_servers(registry);
        alarms.add_files_short_of_indices(catalog);
        let is_history_whole = self.history_check.is_done() && self.check_history().is_ok();
        alarms.add_coordinators(members, is_history_whole);
        alarms.add_stalled_coordinators(&self.leadership.stalled_members());
        alarms.warnings.extend(self.clone_alarms());
        alarms.add_space_and_failovers(catalog, registry, catalog.excess_failovers(self.clock.uptime()));
        alarms
    }
}

fn widest_files(catalog: &Catalog) -> Vec<WideFile> {
    let describe = |(file, width)| WideFile { path: catalog.path_of(file), width };
    catalog.wide_files().take(WIDEST_SHOWN).map(describe).collect()
}

fn racks(registry: &ServerRegistry) -> Vec<RackStatus> {
    let mut racks = BTreeMap::new();
    for (_, state) in registry.states() {
        let name = &state.server.rack;
        let rack = racks.entry(name).or_insert_with(|| RackStatus {
            name: name.to_string(),
            servers: 0,
            servers_up: 0,
        });
        rack.servers += 1;
        rack.servers_up += usize::from(state.is_up());
    }
    racks.into_values().collect()
}
