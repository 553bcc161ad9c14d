//! A chunkserver's metrics.

use axum::Router;
use axum::routing::get;
use protocol::messages::heartbeat::{DiskHealth, DiskReport};
use protocol::messages::traffic::AppendTally;
use protocol::stats::{BatchStats, ChunkserverStats, StatsSource, StoreStats};

use crate::{Scrape, http};

pub fn watch_chunkserver(node: &mut rpc::Router, stats: StatsSource<ChunkserverStats>) {
    let scraped = stats.clone();
    let metrics = get(move || std::future::ready(http::metrics(scrape(&scraped()))));
    http::host(node, move || stats().health, Router::new().route("/metrics", metrics));
}

fn scrape(stats: &ChunkserverStats) -> Scrape {
    let mut scrape = Scrape::new("chunkserver");
    scrape.gauge("node_healthy", "Whether /health says ok", stats.health.is_ok());
    scrape.counter("append_bytes", "Bytes of records acknowledged as primary", stats.appends.bytes);
    let help = "From a record's arrival at this primary to its acknowledgement";
    scrape.latencies("append_latency_seconds", help, &stats.appends);
    let each = |part: fn(&BatchStats) -> &AppendTally| {
        stats.batches.iter().map(move |(dir, it)| (dir.display(), part(it)))
    };
    let help = "From an append's arrival at this primary to the sending of its batch";
    scrape.latencies_by(("batch_wait_seconds", "dir"), help, each(|it| &it.waits));
    let help = "From the sending of a batch until its primary hears of its own sync";
    scrape.latencies_by(("batch_own_sync_seconds", "dir"), help, each(|it| &it.own_syncs));
    let help = "From the sending of a batch to a secondary's answer";
    scrape.latencies_by(("batch_round_trip_seconds", "dir"), help, each(|it| &it.round_trips));
    let help = "From the sending of a batch to the last of its three answers";
    scrape.latencies_by(("batch_slowest_seconds", "dir"), help, each(|it| &it.slowest));
    let replicas = [("primary", stats.primary_replicas), ("secondary", stats.secondary_replicas)];
    scrape.gauges(("leases", "role"), "Leases that this server is part of", replicas);
    let queues = [("primary", stats.primary_queue_bytes), ("secondary", stats.secondary_queue_bytes)];
    scrape.gauges(("queued_bytes", "role"), "Appends that are waiting for a disk, under load", queues);

    let disks = || stats.disks.iter().map(|(dir, report)| (dir.display(), report.as_ref()));
    let is =
        |health| disks().map(move |(dir, it)| (dir, it.map_or(DiskHealth::Failed, |it| it.health) == health));
    scrape.gauges(
        ("disk_failed", "dir"),
        "Whether the disk has failed, or can't be opened",
        is(DiskHealth::Failed),
    );
    scrape.gauges(("disk_full", "dir"), "Whether the disk is too full to be written", is(DiskHealth::Full));
    let open = || disks().filter_map(|(dir, report)| Some((dir, report?)));
    let each = |figure: fn(&DiskReport) -> u64| open().map(move |(dir, report)| (dir, figure(report)));
    scrape.gauges(("disk_size_bytes", "dir"), "The size of its file system", each(|it| it.total_bytes));
    scrape.gauges(("disk_free_bytes", "dir"), "What could still be written there", each(|it| it.free_bytes));
    let help = "Replicas on it that failed verification";
    scrape.gauges(("disk_damaged_replicas", "dir"), help, each(|it| it.damaged.len() as u64));
    let syncs = open().map(|(dir, report)| (dir, report.append_latency));
    scrape.gauges(("disk_sync_seconds", "dir"), "The 99th percentile of the last second's syncs", syncs);

    let each = |figure: fn(&StoreStats) -> u64| {
        stats.stores.iter().map(move |(dir, it)| (dir.display(), figure(it)))
    };
    scrape.gauges(("disk_log_bytes", "dir"), "The size of its log's segments", each(|it| it.log_bytes));
    let help = "Bytes in its log that have yet to be drained into replicas' files";
    scrape.gauges(("disk_log_live_bytes", "dir"), help, each(|it| it.log_live_bytes));
    scrape.gauges(("disk_log_extents", "dir"), "The runs that those bytes are in", each(|it| it.log_extents));
    let help = "Bytes drained from its log into replicas' files";
    scrape.counters(("disk_drained_bytes", "dir"), help, each(|it| it.drained_bytes_total));
    let help = "Bytes read for clients, and for other servers' copies";
    scrape.counters(("disk_read_bytes", "dir"), help, each(|it| it.read_bytes_total));
    let groups = || stats.stores.iter().map(|(dir, it)| (dir.display(), &it.groups));
    let help = "From the start of a commit group to its confirmation";
    scrape.latencies_by(("disk_group_seconds", "dir"), help, groups().map(|(dir, it)| (dir, &it.times)));
    let help = "From a batch's arrival at the disk's queue to the start of its commit group";
    scrape.latencies_by(("disk_group_wait_seconds", "dir"), help, groups().map(|(dir, it)| (dir, &it.waits)));
    let help = "Durable writes that its commit groups have taken";
    scrape.counters(("disk_group_writes", "dir"), help, each(|it| it.groups.writes_total));
    scrape.gauges(("disk_pieces", "dir"), "Pieces of coded chunks on it", each(|it| it.pieces));
    let damaged = open().map(|(dir, report)| (dir, report.damaged_pieces.len()));
    scrape.gauges(("disk_damaged_pieces", "dir"), "Pieces on it that failed verification", damaged);
    scrape.counter("pieces_made", "Pieces encoded, rebuilt or copied here", stats.coding.pieces_made_total);
    let help = "Bytes decoded from parity, because a piece was missing, damaged or slow";
    scrape.counter("decoded_bytes", help, stats.coding.decoded_bytes_total);
    let help = "Reads refused because fewer than six of a chunk's pieces could be read";
    scrape.counter("undecodable_reads", help, stats.coding.refused_reads_total);
    scrape
}
