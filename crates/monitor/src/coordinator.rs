//! A coordinator's metrics. Only the leader gives the cluster's, so that no sum counts them five times.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use protocol::messages::admin::ClusterStatus;
use protocol::messages::housekeeping::RepairInfo;
use protocol::messages::members::{Condition, Member};
use protocol::messages::recovery::GetLoss;
use protocol::messages::upgrade::Upgrade;
use protocol::stats::{CoordinatorStats, StatsSource};
use protocol::{Addr, Refusal};
use rpc::{CallError, Identity, Peer};

use crate::overview::Observer;
use crate::{AllowedHosts, Scrape, http, page};

/// `addr` and `identity` are the coordinator's own, by which it asks whoever leads. `allowed_hosts` is for a
/// coordinator without credentials.
pub fn watch_coordinator(
    node: &mut rpc::Router,
    addr: Addr,
    identity: Identity,
    stats: StatsSource<CoordinatorStats>,
    allowed_hosts: Option<AllowedHosts>,
) {
    let observer = Arc::new(Observer::new(addr, identity));
    let scraped = (stats.clone(), observer.clone());
    let metrics = get(move || {
        let (stats, observer) = scraped.clone();
        async move { http::metrics(scrape(stats(), &observer).await) }
    });
    let confirming = from_fn_with_state((stats.clone(), observer.clone()), confirm_token);
    let page = page::routes(observer).route_layer(from_fn_with_state(allowed_hosts, http::check_site));
    http::host(node, move || stats().health, page.route("/metrics", metrics).route_layer(confirming));
}

/// This member has found the token good in its own catalog, which may be behind, or frozen since its removal. So a
/// token is taken only by a healthy member, and only once the leader agrees. A certificate needs neither.
async fn confirm_token(
    State((stats, observer)): State<(StatsSource<CoordinatorStats>, Arc<Observer>)>,
    Extension(peer): Extension<Peer>,
    request: Request,
    next: Next,
) -> Response {
    let Some(token) = peer.token(http::token(request.headers()).as_deref()) else {
        return next.run(request).await;
    };
    let trouble = match stats().health {
        Err(trouble) => trouble.to_owned(),
        // The leader answers this request cheaply, and even while it has stopped for lost history.
        Ok(()) => match observer.ask_as(Some(token), GetLoss).await {
            Ok(_) => return next.run(request).await,
            Err(CallError::Refused(refusal @ (Refusal::Unauthenticated(_) | Refusal::Forbidden(_)))) => {
                return http::deny(&peer, refusal);
            }
            Err(error) => error.to_string(),
        },
    };
    let reason = format!(
        "this coordinator can't tell whether the token is still good: {trouble}; ask another coordinator, or use \
         monitor.pem\n"
    );
    (StatusCode::SERVICE_UNAVAILABLE, reason).into_response()
}

async fn scrape(stats: CoordinatorStats, observer: &Observer) -> Scrape {
    let overview = if stats.leads { Some(observer.overview().await) } else { None };
    let mut scrape = Scrape::new("coordinator");
    scrape.gauge("node_healthy", "Whether /health says ok", stats.health.is_ok());
    scrape.gauge("coordinator_leader", "Whether this coordinator leads", stats.leads);
    scrape.gauge("coordinator_applied_index", "How much of the log it has applied", stats.applied.0);
    scrape.counter("coordinator_requests", "Requests that it has taken as the leader", stats.requests);
    if let Some(overview) = overview
        && let Ok(status) = &overview.status
    {
        describe_cluster(&mut scrape, status);
        describe_members(&mut scrape, &overview.members);
        scrape.gauge(
            "history_lost",
            "Whether the leader has stopped for lost history",
            overview.is_history_lost,
        );
        overview.repair.as_ref().inspect(|repair| describe_repair(&mut scrape, repair));
        overview.lags.as_ref().inspect(|lags| crate::consumers::describe_lags(&mut scrape, lags));
        overview.space.as_ref().inspect(|space| crate::space::describe_space(&mut scrape, space));
        overview.upgrade.as_ref().inspect(|upgrade| describe_upgrade(&mut scrape, upgrade));
    }
    scrape
}

fn describe_cluster(scrape: &mut Scrape, status: &ClusterStatus) {
    scrape.gauge("cluster_healthy", "Whether `tallyfs status` says so", status.healthy);
    let servers = [("up", status.servers_up), ("down", status.servers - status.servers_up)];
    scrape.gauges(("servers", "state"), "Chunkservers", servers);
    let slow = status.slow_servers.iter().map(|addr| (&**addr, 1_u64));
    scrape.gauges(("server_slow", "server"), "1 for each server that is far slower than its peers", slow);
    let width_max = status.widest_files.first().map_or(status.open_files.min(1), |file| file.width.into());
    for (name, help, value) in [
        ("cluster_size_bytes", "The size of the disks that are up", status.total_bytes),
        ("cluster_free_bytes", "What could still be written to them", status.free_bytes),
        ("files", "Files, those in the trash included", status.files),
        ("chunks", "Recorded chunks", status.chunks),
        ("chunk_bytes", "What they and the open ones hold, counted once", status.chunk_bytes),
        (
            "chunks_under_replicated",
            "Chunks with fewer than three copies within reach",
            status.under_replicated,
        ),
        ("chunks_unavailable", "Chunks with none", status.unavailable),
        ("files_open", "Files that are being appended to", status.open_files),
        ("files_wide", "Files that have several leases", status.wide_files),
        ("file_width_max", "The most leases that one file has", width_max),
        (
            "files_short_of_indices",
            "Open files with under half of their indices left",
            status.files_short_of_indices,
        ),
        ("leases_open", "Leases that take appends", status.open_leases),
        ("leases_unsealed", "Leases that have ended, and whose end isn't known yet", status.unsealed_leases),
        ("replicas_beyond_seal", "Replicas with records that their seals lack", status.late_replicas),
    ] {
        scrape.gauge(name, help, value);
    }
    scrape.counter("failovers", "Leases that have had to be fenced", status.failover_count);
    scrape.counter("lease_moves", "Leases that have ended, for any reason", status.lease_move_count);
    scrape.counter("lease_splits", "Leases that this leader has split", status.balance.splits);
    scrape.counter("lease_merges", "Merges of leases under this leader", status.balance.merges);
    scrape.counter(
        "lease_rebalances",
        "Leases that it has moved off slow or busy disks",
        status.balance.moves,
    );
}

fn describe_upgrade(scrape: &mut Scrape, upgrade: &Upgrade) {
    scrape.gauge("cluster_level", "The level that the cluster is finalized at", u64::from(upgrade.level.0));
    scrape.gauges(("nodes", "version"), "Coordinators and chunkservers that are up", upgrade.versions());
    scrape.gauge("old_clients", "Addresses of the previous release's clients", upgrade.old_clients.len());
}

fn describe_members(scrape: &mut Scrape, members: &[Member]) {
    let up = members.iter().filter(|member| member.condition == Condition::Up).count();
    scrape.gauges(
        ("coordinators", "state"),
        "Members of the group",
        [("up", up), ("down", members.len() - up)],
    );
}

fn describe_repair(
    scrape: &mut Scrape,
    RepairInfo { replication, totals, stuck, copies_under_way, unreadable_frames, .. }: &RepairInfo,
) {
    scrape.gauge("chunks_with_one_copy", "Chunks with a single copy within reach", replication.one_copy);
    scrape.gauge(
        "chunks_in_grace",
        "Under-replicated chunks whose servers may yet return",
        replication.in_grace,
    );
    scrape.gauge("chunks_to_drain", "Chunks on draining servers", replication.to_drain);
    scrape.gauge("repair_copies_under_way", "Copies being made", *copies_under_way);
    scrape.gauge(
        "frames_unreadable",
        "Unreadable frames that seals are waiting for",
        unreadable_frames.len(),
    );
    let held_up = stuck.iter().map(|(_, chunks)| chunks).sum::<u64>();
    scrape.gauge("repair_stuck_chunks", "Chunks that need work and can't get it", held_up);
    for (name, help, value) in [
        ("repair_copies", "Copies made under this leader", totals.copies),
        ("repair_copied_bytes", "Their size", totals.copied_bytes),
        ("repair_failed_copies", "Copies that failed", totals.failed_copies),
        ("scrubbed_bytes", "Bytes read back and verified under this leader", totals.scrubbed_bytes),
    ] {
        scrape.counter(name, help, value);
    }
}
