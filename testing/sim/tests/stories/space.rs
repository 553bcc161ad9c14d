//! Repair evens out the disks, leaves room for appends, and copies nothing that is about to come back.

use std::rc::Rc;
use std::time::Duration;

use client::{Client, ReadOptions};
use protocol::level::Added;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{
    DrainDisk, Forget, GetRepairInfo, ListServers, Mode, RepairInfo, SetMode,
};
use runtime::{now, sleep};
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

pub const PATH: &str = "/queues/0";
pub const SECOND: Duration = Duration::from_secs(1);
const LARGE_CHUNK_BYTES: u32 = 256 << 10;

pub fn settings(servers: usize, chunk_bytes: u32) -> Settings {
    let mut settings = Settings { disks_by_server: vec![1; servers], ..Settings::plain(chunk_bytes) };
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    settings.cluster.repair_delay = 8 * SECOND;
    settings
}

pub fn tell(settings: Settings, story: impl AsyncFnOnce(&Cluster, &Client) + 'static) {
    Story::on(settings).tell(async |cluster, client| story(cluster, &client).await);
}

/// Appends so many records, each of which takes most of a quarter of a chunk.
pub async fn append(cluster: &Cluster, client: &Client, path: &str, count: usize) {
    let appender = client.appender(path).await.unwrap();
    let bytes = cluster.chunk_size().bytes() as usize / 4 - 100;
    for nth in 0..count {
        cluster.append(&appender, vec![nth as u8; bytes].into()).await.unwrap().await.unwrap();
    }
}

pub async fn expect_records(client: &Client, count: usize) {
    let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
    for nth in 0..count {
        assert!(reader.next().await.unwrap().unwrap().data.iter().all(|byte| *byte == nth as u8));
    }
    assert!(reader.next().await.unwrap().is_none());
}

pub async fn await_repair(client: &Client, is_reached: impl Fn(&RepairInfo) -> bool) -> RepairInfo {
    let began = now();
    loop {
        sleep(SECOND).await;
        let info = client.call(&GetRepairInfo).await.unwrap();
        if is_reached(&info) {
            return info;
        }
        assert!(began.elapsed() < 120 * SECOND, "{info:?}");
    }
}

pub fn is_settled(info: &RepairInfo) -> bool {
    let chunks = info.replication;
    let waiting =
        chunks.under_replicated + chunks.to_drain + chunks.to_spread + *chunks.to_code + *chunks.to_uncode;
    waiting + info.provisional_seals + info.copies_under_way + info.disks_to_reconcile == 0
        && !info.rebalancing
}

/// Leaves the servers stopped and empty, so that a restart has them join as new ones.
pub async fn remove_servers(client: &Client, servers: &[Rc<Node>]) {
    sleep(SECOND).await;
    servers.iter().for_each(|server| server.stop(Stop::PowerCut));
    sleep(6 * SECOND).await;
    for server in servers {
        client.change(&Forget { addr: server.addr.clone(), disk: None }).await.unwrap();
        server.disks[0].1.wipe();
    }
}

pub async fn part_counts(client: &Client) -> Vec<u64> {
    client
        .call(&ListServers)
        .await
        .unwrap()
        .iter()
        .flat_map(|it| &it.disks)
        .map(|disk| disk.replicas)
        .collect()
}

pub fn with_small_logs(mut settings: Settings) -> Settings {
    settings.chunkserver.store.segment_bytes = LARGE_CHUNK_BYTES.into();
    settings.chunkserver.store.reserve_bytes = 64 << 10;
    settings
}

#[test]
fn empty_servers_are_filled_from_disks_that_are_full() {
    tell(with_small_logs(settings(6, LARGE_CHUNK_BYTES)), async |cluster, client| {
        let (old, new) = cluster.servers.split_at(3);
        remove_servers(client, new).await;
        append(cluster, client, PATH, 81).await;
        await_repair(client, is_settled).await;
        for server in old {
            let disk = &server.disks[0].1;
            disk.set_capacity(Some(disk.used_bytes() + u64::from(LARGE_CHUNK_BYTES)));
        }
        sleep(8 * SECOND).await;
        let alarms = client.call(&Status).await.unwrap().alarms.join("\n");
        assert!(alarms.contains("space") && !alarms.contains("failed"), "{alarms}");

        for server in new {
            server.disks[0].1.set_capacity(Some(old[0].disks[0].1.used_bytes()));
            server.restart();
        }
        await_repair(client, |info| info.totals.copies > 0 && is_settled(info)).await;
        let counts = part_counts(client).await;
        assert!(counts.iter().all(|count| (8..=12).contains(count)), "{counts:?}");
    });
}

#[test]
fn a_new_server_that_is_out_of_service_at_first_is_filled_afterwards() {
    for is_maintenance in [true, false] {
        tell(settings(4, 4096), async move |cluster, client| {
            remove_servers(client, &cluster.servers[3..]).await;
            append(cluster, client, PATH, 161).await;
            await_repair(client, is_settled).await;

            let new = &cluster.servers[3];
            let set_mode = async |mode| client.change(&SetMode { addr: new.addr.clone(), mode }).await;
            let until = runtime::wall_time() + 3600 * SECOND;
            new.restart();
            while set_mode(if is_maintenance { Mode::Maintenance { until } } else { Mode::Draining })
                .await
                .is_err()
            {}
            sleep(30 * SECOND).await;
            await_repair(client, is_settled).await;

            set_mode(Mode::InService).await.unwrap();
            sleep(30 * SECOND).await;
            await_repair(client, is_settled).await;
            let counts = part_counts(client).await;
            assert!(counts.iter().all(|count| *count >= 15), "{counts:?}");
        });
    }
}

#[test]
fn repair_leaves_room_for_appends() {
    repair_fifty_chunks_into(40, |info| {
        assert!(info.totals.copies >= 25 && info.stuck[0].0.contains("room"), "{info:?}");
    });
}

#[test]
fn repair_ends_in_a_cluster_that_only_just_has_room() {
    repair_fifty_chunks_into(70, |info| assert!(is_settled(info), "{info:?}"));
    repair_fifty_chunks_into(56, |info| assert!(is_settled(info), "repair stopped though all would fit"));
}

fn repair_fifty_chunks_into(free_chunks: u64, check: fn(&RepairInfo)) {
    let mut settings = with_small_logs(settings(4, LARGE_CHUNK_BYTES));
    (settings.racks, settings.files) = (4, 2);
    tell(settings, async move |cluster, client| {
        append(cluster, client, PATH, 201).await;
        let holders = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        let spare = cluster.servers.iter().min_by_key(|server| server.disks[0].1.used_bytes()).unwrap();
        let disk = &spare.disks[0].1;
        disk.set_capacity(Some(disk.used_bytes() + free_chunks * u64::from(LARGE_CHUNK_BYTES)));
        holders[0].stop(Stop::PowerCut);
        sleep(30 * SECOND).await;

        check(&await_repair(client, |info| !info.stuck.is_empty() || is_settled(info)).await);
        append(cluster, client, "/queues/1", 4).await;
    });
}

#[test]
fn nothing_is_copied_while_servers_boot_one_after_another_but_last_copies_are_once_no_more_come() {
    let mut settings = settings(9, 4096);
    // Without this, a cluster with no spare witness does nothing while two servers are neither up nor forgotten (S19).
    settings.coordinator.third_disk_timeout = Some(15 * SECOND);
    boot_all_servers_and_then_only(settings, 7, false);
}

#[test]
fn nothing_is_copied_while_twelve_servers_boot_but_last_copies_are_on_the_defaults_once_ten_have_come() {
    boot_all_servers_and_then_only(Settings { racks: 4, ..settings(12, 4096) }, 10, false);
}

/// Nothing is repaired before the check of the history, which needs all but two servers, or the absent ones forgotten.
#[test]
fn nothing_is_copied_while_servers_boot_but_last_copies_are_once_four_have_come_and_the_rest_are_forgotten() {
    boot_all_servers_and_then_only(settings(9, 4096), 4, true);
}

fn boot_all_servers_and_then_only(settings: Settings, count: usize, forgets_the_rest: bool) {
    let mut settings = Settings { files: 12, ..settings };
    settings.cluster.repair_delay = 300 * SECOND;
    tell(settings, async move |cluster, client| {
        for file in cluster.files() {
            append(cluster, client, &file.path, 9).await;
        }
        let boot = async |servers: &[Rc<Node>], interval| {
            cluster.servers.iter().chain(&cluster.coordinators).for_each(|node| node.stop(Stop::PowerCut));
            cluster.coordinators.iter().for_each(Node::restart);
            for server in servers {
                sleep(interval).await;
                server.restart();
            }
        };
        // This seals the open chunks, whose copies wait for nothing.
        boot(&cluster.servers, Duration::ZERO).await;
        await_repair(client, |info| info.replication.chunks == 36 && is_settled(info)).await;

        boot(&cluster.servers, 6 * SECOND).await;
        assert_eq!(await_repair(client, is_settled).await.totals.copies, 0);

        // Two holders of the first chunk stay away, and its third comes.
        let holders = client.locate(PATH).await.unwrap().remove(0).holders;
        let mut servers = cluster.servers.clone();
        servers.sort_by_key(|server| match holders.iter().position(|it| it.addr == server.addr) {
            Some(0) => 0,
            None => 1,
            Some(_) => 2,
        });
        boot(&servers[..count], 4 * SECOND).await;
        if forgets_the_rest {
            for server in &servers[count..] {
                if let Err(error) = client.change(&Forget { addr: server.addr.clone(), disk: None }).await {
                    assert!(error.to_string().contains("has been made, but could yet be undone"), "{error}");
                }
            }
        }
        await_repair(client, |info| info.replication.one_copy > 0).await;
        await_repair(client, |info| info.replication.one_copy == 0).await;
    });
}

#[test]
fn a_drained_disk_is_emptied_into_its_neighbour_and_stays_drained_through_restarts() {
    let settings = Settings { disks_by_server: vec![2; 3], ..settings(3, 4096) };
    tell(settings, async |cluster, client| {
        append(cluster, client, PATH, 21).await;
        let primary = cluster.lease(cluster.files()[0].id).unwrap().primary().clone();
        let drain = |disk| DrainDisk { added: Added, addr: primary.addr.clone(), disk, is_draining: true };
        let disks = async || {
            let servers = client.call(&ListServers).await.unwrap();
            let mut disks = servers.into_iter().find(|server| server.addr == primary.addr).unwrap().disks;
            disks.sort_by_key(|info| info.disk != primary.disk);
            disks
        };
        client.change(&drain(primary.disk)).await.unwrap();
        let refusal = client.change(&drain(disks().await[1].disk)).await.unwrap_err().to_string();
        assert!(refusal.contains("no other disk in service"), "{refusal}");
        await_repair(client, |info| info.totals.copies >= 6 && is_settled(info)).await;
        let status = client.call(&Status).await.unwrap();
        assert_eq!((status.failover_count, status.alarms, status.notices), (0, Vec::new(), Vec::new()));

        for node in cluster.coordinators.iter().chain(cluster.node(&primary.addr)) {
            node.stop(Stop::PowerCut);
            node.restart();
        }
        await_repair(client, is_settled).await;
        let drained = disks().await.remove(0);
        assert_eq!((drained.replicas, *drained.leases_to_drain), (0, Some(0)));
        expect_records(client, 21).await;
    });
}

/// Each request for the counts has the table scanned, which queues the stuck chunks again.
#[test]
fn chunks_that_have_nowhere_to_go_do_not_stop_scrubbing() {
    let mut settings = settings(3, 4096);
    settings.coordinator.repair.scrub_bytes_per_second = 100_000;
    settings.coordinator.repair.scrub_interval = 60 * SECOND;
    tell(settings, async |cluster, client| {
        append(cluster, client, PATH, 4400).await;
        cluster.servers[0].stop(Stop::PowerCut);
        await_repair(client, |info| !info.stuck.is_empty() && info.replication.in_grace == 0).await;
        let scrubbed_after = async |time| {
            let began = now();
            loop {
                sleep(SECOND / 10).await;
                let info = client.call(&GetRepairInfo).await.unwrap();
                if began.elapsed() > time {
                    return info.totals.scrubbed_bytes;
                }
            }
        };
        let before = scrubbed_after(10 * SECOND).await;
        assert!(scrubbed_after(10 * SECOND).await > before);
        cluster.servers[0].restart();
    });
}

#[test]
fn a_disk_that_has_lost_its_identity_does_not_keep_its_server_from_starting() {
    let settings = Settings { disks_by_server: vec![2; 3], ..settings(3, 4096) };
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        let server = &cluster.servers[0];
        server.stop(Stop::PowerCut);
        let (dir, disk) = &server.disks[0];
        let identity = dir.join("identity");
        let moving = async move { runtime::disk::rename(&identity, &identity.with_file_name("other")).await };
        server.machine.run(moving).await.unwrap();
        server.machine.crash();
        server.restart();
        sleep(10 * SECOND).await;
        append(cluster, &client, PATH, 1).await;
        let alarms = client.call(&Status).await.unwrap().alarms.join("\n");
        assert!(alarms.contains("no identity file"), "{alarms}");
        disk.wipe();
    });
}
