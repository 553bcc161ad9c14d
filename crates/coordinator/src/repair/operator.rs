//! Handlers for an operator's requests about servers and repair.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use protocol::messages::changes::{Once, Revision};
use protocol::messages::housekeeping::{
    DiskInfo, DrainDisk, Forget, GetRepairInfo, ListServers, Mode, Rebalance, RepairInfo, ReplicationStats,
    ServerInfo, SetLimits, SetMode,
};
use protocol::{FileId, Holder, Refusal, TokenId};

use super::disk_status::Liveness;
use super::gc::NeededOrphans;
use super::replication_stats;
use crate::catalog::{Catalog, Command, DiskNumber, Holdings, Housekeeping, Server, ServerNumber};
use crate::servers::ServerRegistry;
use crate::service::Leader;

const DRAIN_REASONS_MAX: usize = 3;

pub async fn list_servers(leader: Arc<Leader>, ListServers: ListServers) -> Result<Vec<ServerInfo>, Refusal> {
    // A part that is listed after this look at the audits is then in the catalog.
    let mut unlisted = describe_unlisted_parts(&leader).await;
    let catalog = leader.read(Catalog::clone);
    let holdings = catalog.holdings();
    let stoppable = leader.repair.stoppable.lock().clone();
    let registry = leader.registry.read();
    let disk_info = |disk: &DiskNumber| {
        let (report, usage) = (registry.disk_report(*disk), holdings.replicas_on(*disk));
        let drained_from =
            catalog.server(catalog.disk(*disk).server).filter(|_| *catalog.disk(*disk).is_draining);
        DiskInfo {
            disk: catalog.disk(*disk).id,
            health: report.map(|report| report.health),
            total_bytes: report.map_or(0, |report| report.total_bytes),
            free_bytes: report.map_or(0, |report| report.free_bytes),
            replicas: usage.chunks,
            replica_bytes: usage.bytes,
            load_bytes_per_second: registry.disk_rate(*disk),
            delay: registry.delays().delay(*disk),
            slowness_percent: (100.0 * registry.delays().slowness(*disk)).round() as u32,
            leases_to_drain: drained_from.map(|server| holdings.lease_count_on_disk(server, *disk)).into(),
            stands_in_for: registry.stands_in_for(&catalog, *disk).map(|it| catalog.disk(it).id).into(),
        }
    };
    let info = catalog.servers().map(|(number, server)| {
        let down = registry.state_of(number).filter(|state| !state.is_up());
        let is_needed = matches!(server.mode, Mode::Maintenance { .. })
            && stoppable.get(&number) != Some(&server.mode)
            && registry.state_of(number).is_some_and(|state| !state.missing);
        ServerInfo {
            addr: server.addr.clone(),
            rack: server.rack.to_string(),
            mode: server.mode,
            silent_for: down.map(|state| state.downtime(runtime::now())),
            leases: holdings.lease_count_on(server),
            earlier_leases: holdings.earlier_lease_count_on(server),
            drain_waits_for: describe_drain(&catalog, &holdings, &registry, server)
                .into_iter()
                .chain(unlisted.remove(&number))
                .chain(is_needed.then(|| ServerInfo::OTHER_COPIES.to_owned()))
                .chain(describe_witnessing(&catalog, number, server).map(str::to_owned))
                .collect(),
            disks: server.disks.iter().map(disk_info).collect(),
        }
    });
    Ok(info.collect())
}

/// What a drain waits for while a restarted leader could still need to hear from what is being drained (S19).
fn describe_witnessing(catalog: &Catalog, number: ServerNumber, server: &Server) -> Option<&'static str> {
    if server.mode == Mode::Draining {
        return catalog.is_witness(number).then_some(
            "three other servers to take over as witnesses of changes; if that lasts, start those that are down",
        );
    }
    let is_needed = |disk: &DiskNumber| catalog.is_draining(*disk) && catalog.is_named_as_witness(*disk);
    let reason =
        "other disks to take over as witnesses of changes; if that lasts, start the servers that are down";
    server.disks.iter().any(is_needed).then_some(reason)
}

/// For each draining server that may have a chunk's last copy unknown to the table, as after a restore (S19), a sentence that
/// says so.
async fn describe_unlisted_parts(leader: &Leader) -> BTreeMap<ServerNumber, String> {
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    let disks = catalog.servers().flat_map(|(_, server)| &server.disks).copied();
    let draining = Vec::from_iter(disks.filter(|disk| catalog.is_draining(*disk)));
    let is_down = |disk| matches!(status_table.status(disk).liveness, Liveness::InGrace | Liveness::Lost);
    let is_searching = draining.iter().copied().any(is_down) && may_lack_moved_chunks(leader, &catalog).await;
    let audits = leader.repair.audits.lock();
    let describe = |disk| {
        let reason = match audits.unlisted_parts(disk) {
            None if !is_down(disk) => "an audit of what it holds".to_owned(),
            None if is_searching => format!(
                "disk {}, which is down and may have chunks that have been missing since a restore; bring it back, or `server \
                 forget` it only if it is destroyed",
                catalog.disk(disk).id
            ),
            None | Some(NeededOrphans { recorded: 0, strays: 0 }) => return None,
            Some(NeededOrphans { recorded: 0, strays }) => format!(
                "the seals of leases that were open when history was lost, since it has {strays} of their replicas or pieces; if \
                 that lasts, `tallyfs status` says why"
            ),
            Some(NeededOrphans { recorded: count, .. }) => format!(
                "repair to save {count} replicas or pieces that an audit found there, which may be their chunks' last; if \
                 that lasts, `tallyfs status` says why"
            ),
        };
        Some((catalog.disk(disk).server, reason))
    };
    draining.into_iter().filter_map(describe).collect()
}

/// Whether a lost history may have moved chunks that have yet to be found, so that any disk could have their last copies (S19).
async fn may_lack_moved_chunks(leader: &Leader, catalog: &Catalog) -> bool {
    if !catalog.has_lost_history() {
        return false;
    }
    let is_unsettled = leader.repair.audits.lock().has_first_pass_pending()
        || catalog.unsealed_leases().any(|grant| catalog.is_abandoned(grant.lease.id))
        || catalog.provisional_seals().any(|(lease, _)| catalog.is_abandoned(lease));
    is_unsettled || replication_stats(leader).await.unavailable > 0
}

/// What keeps a draining server's replicas where they are, other than the copying of recorded chunks.
fn describe_drain(
    catalog: &Catalog,
    holdings: &Holdings,
    registry: &ServerRegistry,
    server: &Server,
) -> Vec<String> {
    let is_draining = |disk: &DiskNumber| catalog.is_draining(*disk);
    let server =
        &Server { disks: server.disks.iter().copied().filter(is_draining).collect(), ..server.clone() };
    let describe = |what: &str, file: FileId, disks: Vec<DiskNumber>| {
        let away =
            disks.into_iter().filter(|disk| !registry.is_up(*disk)).filter_map(|disk| catalog.holder(disk));
        let away: Vec<_> = away.map(|Holder { addr, disk }| format!("disk {disk} of {addr}")).collect();
        let advice = if away.is_empty() {
            "if that lasts, `tallyfs status` says why".to_owned()
        } else {
            format!(
                "it needs {}; bring that back, or `server forget` only what is destroyed",
                away.join(" and ")
            )
        };
        format!(
            "{what} of {}, since this server may have the last copy of its records; {advice}",
            catalog.describe_file(file)
        )
    };
    let leases = holdings.ended_leases_on(server);
    let leases =
        leases.map(|grant| describe("the seal of a lease", grant.lease.id.file, grant.disks.to_vec()));
    let seals = holdings.provisional_seals_on(server).filter_map(|lease| {
        let disks = catalog.provisional(lease)?.disks.to_vec();
        Some(describe("three holders to confirm a seal", lease.file, disks))
    });
    let reports = server.disks.iter().filter_map(|disk| registry.disk_report(*disk));
    let late = reports.flat_map(|report| &report.late_replicas).map(|late| {
        format!(
            "its late records in {} to be saved and that file removed; `tallyfs status` says how",
            late.path
        )
    });
    late.chain(leases).chain(seals).take(DRAIN_REASONS_MAX).collect()
}

pub async fn set_mode(
    leader: Arc<Leader>,
    request: Once<SetMode>,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    let _changing = leader.repair.changing_mode.write().await;
    leader.change_once(request, token, |change| check_mode(&leader, change)).await.map(drop)
}

async fn check_mode(leader: &Leader, SetMode { addr, mode }: SetMode) -> Result<Command, Refusal> {
    let catalog = leader.read(Catalog::clone);
    let number = catalog.find_server(&addr)?;
    // A maintenance ends by putting its server in service.
    if matches!(mode, Mode::Maintenance { .. })
        && catalog.server(number).is_some_and(|it| it.mode == Mode::Draining)
    {
        return Err(Refusal::Invalid(format!(
            "{addr} is being drained, and can be stopped once `server drain {addr}` ends; to maintain it instead, first call \
             the drain off with `server resume {addr}`"
        )));
    }
    if mode != Mode::InService {
        check_three_others_serve(leader, &catalog, number, &addr)?;
    }
    Ok(Command::Housekeeping(Housekeeping::SetMode { addr, mode }))
}

fn is_serving(leader: &Leader, catalog: &Catalog, disk: DiskNumber) -> bool {
    leader.registry.read().is_up(disk) && !catalog.is_draining(disk)
}

fn check_three_others_serve(
    leader: &Leader,
    catalog: &Catalog,
    leaving: ServerNumber,
    name: &str,
) -> Result<(), Refusal> {
    let others = catalog.servers().filter(|(other, it)| *other != leaving && it.mode == Mode::InService);
    let working =
        others.filter(|(_, it)| it.disks.iter().any(|disk| is_serving(leader, catalog, *disk))).count();
    if working < 3 {
        return Err(Refusal::Invalid(format!(
            "without {name}, only {working} servers would be up and in service, and three are needed; add one first"
        )));
    }
    Ok(())
}

pub async fn drain_disk(
    leader: Arc<Leader>,
    request: Once<DrainDisk>,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    leader.change_once(request, token, |change| check_disk_drain(&leader, change)).await.map(drop)
}

async fn check_disk_drain(leader: &Leader, change: DrainDisk) -> Result<Command, Refusal> {
    let catalog = leader.read(Catalog::clone);
    let disk = catalog.find_disk(&change.addr, change.disk)?;
    let number = catalog.disk(disk).server;
    let disks = &catalog.server(number).expect("it was just found").disks;
    let serving = disks.iter().copied().filter(|it| is_serving(leader, &catalog, *it));
    // The catalog itself refuses if there is no other, but doesn't know whether that works.
    let has_other = disks.iter().any(|it| *it != disk && !catalog.is_draining(*it));
    if change.is_draining && has_other && serving.eq([disk]) {
        check_three_others_serve(
            leader,
            &catalog,
            number,
            &format!("the last working disk of {}", change.addr),
        )?;
    }
    Ok(Command::Housekeeping(Housekeeping::DrainDisk(change)))
}

pub async fn forget(
    leader: Arc<Leader>,
    request: Once<Forget>,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    let seen = request.seen;
    leader.change_once(request, token, |change| check_forget(&leader, seen, change)).await.map(drop)
}

/// Refuses to forget a disk that may have been up since the caller looked (S22).
async fn check_forget(
    leader: &Leader,
    seen: Revision,
    Forget { addr, disk }: Forget,
) -> Result<Command, Refusal> {
    let catalog = leader.read(Catalog::clone);
    // No server lists such a disk. If it registers meanwhile, the catalog refuses the change.
    let is_replaced =
        |id: &_| catalog.disk_number(*id).is_some_and(|it| catalog.is_only_presumed_destroyed(it));
    if let Some(id) = disk.filter(is_replaced) {
        return Ok(Command::Housekeeping(Housekeeping::Forget(vec![id])));
    }
    let server = catalog.server(catalog.find_server(&addr)?).expect("it was just found");
    let is_named = |number: &DiskNumber| disk.is_none_or(|id| catalog.disk(*number).id == id);
    let disks: Vec<_> = server.disks.iter().copied().filter(is_named).collect();
    if disks.is_empty() {
        return Err(Refusal::Invalid(format!("{addr} has no such disk; see `server list --json`")));
    }
    if seen.position.epoch != catalog.log_position().epoch {
        return Err(Refusal::Invalid(format!(
            "another coordinator has taken the lead since this change looked, and can't tell whether {addr} has been \
             back; look, and try again"
        )));
    }
    let (number, tick_interval) = (catalog.disk(disks[0]).server, leader.config.repair.tick_interval);
    loop {
        let since_look = leader.clock.uptime().0.saturating_sub(seen.uptime);
        let (last_up, is_up) = {
            let registry = leader.registry.read();
            let last_up = |disk| {
                let state = registry.state_of(number)?;
                state.disks_last_up.get(disk).max(state.disks_held_back.get(disk)).copied()
            };
            let held_back = registry.held_back_disks(number, runtime::now());
            let is_up = |disk: &DiskNumber| registry.is_running(*disk) || held_back.contains(disk);
            (disks.iter().filter_map(last_up).max(), disks.iter().any(is_up))
        };
        // A server's last heartbeat may have been on its way during the look.
        if last_up.is_some_and(|at| at.elapsed() + tick_interval < since_look) {
            return Err(Refusal::Invalid(format!(
                "{addr} is running, or has been since this change looked; drain it, stop it, and then forget it"
            )));
        }
        if !is_up {
            break;
        }
        // A server that was stopped a moment ago counts as up until its heartbeats time out.
        runtime::sleep(tick_interval).await;
    }
    Ok(Command::Housekeeping(Housekeeping::Forget(disks.iter().map(|disk| catalog.disk(*disk).id).collect())))
}

pub async fn get_repair_info(
    leader: Arc<Leader>,
    GetRepairInfo: GetRepairInfo,
) -> Result<RepairInfo, Refusal> {
    let (repair, replication) = (&leader.repair, replication_stats(&leader).await);
    let (catalog, status_table) = repair.cached_disk_status(&leader);
    let limits = catalog.limits();

    let mut stuck = stuck_reasons(&leader, &replication);
    if replication.unavailable > 0 {
        stuck.insert(
            "no good copy is within reach; bring their servers back".to_owned(),
            replication.unavailable,
        );
    }
    if let Some(obstacle) = status_table.coding_obstacle().filter(|_| *replication.to_code > 0) {
        stuck.insert(obstacle.to_owned(), *replication.to_code);
    }
    let copies_under_way = repair.manager.lock().jobs_under_way() as u64;
    let disks_to_discard_from = repair.pending_discards.lock().len();
    let disks_to_reconcile = repair.audits.lock().outstanding().max(disks_to_discard_from) as u64;
    let unreadable_frames = repair.unreadable_frames.lock().list(&catalog);
    Ok(RepairInfo {
        replication,
        provisional_seals: catalog.provisional_seals().count() as u64,
        copies_under_way,
        disks_to_reconcile,
        rebalancing: catalog.disks().any(|(disk, _)| catalog.is_awaiting_rebalance(disk))
            && !repair.is_rebalance_paused.load(Ordering::Relaxed)
            || (!status_table.underfilled.is_empty() && copies_under_way > 0),
        limits,
        totals: *repair.totals.lock(),
        stuck: stuck.into_iter().collect(),
        unreadable_frames,
    })
}

const NO_OTHER_RACK: &str =
    "they are in one rack, and no other has a server that is up, in service and has room";

/// Why chunks that could be repaired aren't being, and how many each reason holds up.
pub fn stuck_reasons(leader: &Leader, replication: &ReplicationStats) -> BTreeMap<String, u64> {
    let (repair, limits) = (&leader.repair, leader.read(Catalog::limits));
    let mut stuck: BTreeMap<String, u64> = repair.manager.lock().stuck().collect();
    leader.read(|catalog| {
        for reason in repair.seals.lock().stuck_reasons(catalog) {
            *stuck.entry(reason.to_string()).or_default() += 1;
        }
    });
    if *replication.in_one_rack > 0 && repair.fresh_disk_status(leader).1.racks < 2 {
        stuck.insert(NO_OTHER_RACK.to_owned(), *replication.in_one_rack);
    }
    let waiting = replication.under_replicated - replication.in_grace
        + replication.to_drain
        + replication.to_spread
        + *replication.to_code
        + *replication.to_uncode;
    if waiting > 0 && [limits.server, limits.rack, limits.cluster].contains(&Some(0)) {
        stuck.insert("a limit is zero; raise it with `repair limit`".to_owned(), waiting);
    }
    stuck
}

pub async fn set_limits(
    leader: Arc<Leader>,
    request: Once<SetLimits>,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    let command = |SetLimits(limits)| Command::Housekeeping(Housekeeping::SetLimits(limits));
    leader.set_once(request, token, command).await.map(drop)
}

pub async fn rebalance(
    leader: Arc<Leader>,
    request: Once<Rebalance>,
    token: Option<TokenId>,
) -> Result<(), Refusal> {
    let command = |Rebalance| Command::Housekeeping(Housekeeping::SetRebalancedThrough(None));
    leader.set_once(request, token, command).await.map(drop)
}
