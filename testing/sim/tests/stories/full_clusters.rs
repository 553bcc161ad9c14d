//! A cluster that is short of space, or of racks, still reads every file to its end, and says what it has had to do.

use std::rc::Rc;

use client::{Client, Error, ReadOptions};
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{Mode, RepairInfo, SetMode};
use runtime::{sleep, timeout};
use tallyfs_sim::{Cluster, Node, Settings, Stop};

use crate::space::{PATH, SECOND, append, await_repair, is_settled, settings, tell, with_small_logs};

const CHUNK_BYTES: u32 = 256 << 10;
/// Less than the reserve of two chunks, and more than the half of it at which a disk's leases leave.
const LOW_FREE_BYTES: u64 = 480 << 10;

fn of_servers(count: usize) -> Settings {
    let mut settings = with_small_logs(settings(count, CHUNK_BYTES));
    settings.chunkserver.store.segment_bytes = 32 << 10;
    settings.chunkserver.store.reserve_bytes = 8 << 10;
    settings
}

fn leave_free(server: &Node, bytes: Option<u64>) {
    let disk = &server.disks[0].1;
    disk.set_capacity(bytes.map(|bytes| disk.used_bytes() + bytes));
}

fn beyond_the_first_rack(cluster: &Cluster) -> impl Iterator<Item = &Rc<Node>> {
    cluster.servers.iter().enumerate().filter(|(nth, _)| nth % 3 != 0).map(|(_, server)| server)
}

async fn count_records(client: &Client, path: &str) -> Result<usize, Error> {
    let (mut reader, mut count) = (client.reader(path, ReadOptions::default()).await?, 0);
    while reader.next().await?.is_some() {
        count += 1;
    }
    Ok(count)
}

#[test]
fn a_cluster_in_which_only_one_rack_has_room_is_full() {
    tell(of_servers(9), async |cluster, client| {
        beyond_the_first_rack(cluster).for_each(|server| leave_free(server, Some(LOW_FREE_BYTES)));
        sleep(8 * SECOND).await;
        let appender = client.appender(PATH).await.unwrap();
        let refused = appender.append(vec![0]).await.unwrap().await.unwrap_err();
        assert!(refused.to_string().contains("out of space"), "{refused}");
        assert!(client.call(&Status).await.unwrap().alarms.join("\n").contains("space"));

        leave_free(&cluster.servers[1], None);
        sleep(8 * SECOND).await;
        append(cluster, client, PATH, 9).await;
        sleep(8 * SECOND).await;
        let status = client.call(&Status).await.unwrap();
        assert!(status.healthy && status.notices.join("\n").contains("only two racks"), "{status:?}");
    });
}

#[test]
fn writers_go_on_in_one_rack_while_the_others_are_down_and_status_says_so_until_the_chunks_are_spread() {
    tell(of_servers(9), async |cluster, client| {
        beyond_the_first_rack(cluster).for_each(|server| server.stop(Stop::PowerCut));
        sleep(30 * SECOND).await;
        append(cluster, client, PATH, 9).await;
        let info = await_repair(client, |info| *info.replication.in_one_rack == 2).await;
        assert!(
            info.stuck.iter().any(|(reason, chunks)| reason.contains("one rack") && *chunks == 2),
            "{info:?}"
        );
        let status = client.call(&Status).await.unwrap();
        assert!(
            status.degraded
                && status.alarms.contains(&"chunks with all three copies in one rack: 3".to_owned())
        );

        beyond_the_first_rack(cluster).for_each(|server| server.restart());
        sleep(30 * SECOND).await;
        await_repair(client, is_settled).await;
        let status = client.call(&Status).await.unwrap();
        assert!(status.healthy && !status.notices.join("\n").contains("rack"), "{status:?}");
    });
}

/// Has ten records acknowledged on disks that are low on space, and leaves an eleventh on all of the lease's disks but the last.
async fn leave_a_record_in_flight(cluster: &Cluster, client: &Client) -> [Rc<Node>; 3] {
    let appender = client.appender(PATH).await.unwrap();
    let send = async || cluster.append(&appender, vec![7; 100].into()).await.unwrap();
    send().await.await.unwrap();
    cluster.servers.iter().for_each(|server| leave_free(server, Some(LOW_FREE_BYTES)));
    sleep(8 * SECOND).await;
    for _ in 1..10 {
        send().await.await.unwrap();
    }
    let replicas = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
    replicas[2].machine.pause();
    assert!(timeout(SECOND / 20, send().await).await.is_err());
    replicas
}

#[test]
fn a_seal_from_disks_that_are_low_on_space_is_finished_in_their_reserve() {
    for servers in [3, 4] {
        tell(of_servers(servers), async |cluster, client| {
            leave_a_record_in_flight(cluster, client).await;
            cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut));
            cluster.servers.iter().for_each(|server| server.restart());
            sleep(20 * SECOND).await;
            assert!((10..=11).contains(&count_records(client, PATH).await.unwrap()));
            await_repair(client, |info| info.provisional_seals == 0).await;
        });
    }
}

#[test]
fn a_dead_primarys_last_records_are_read_though_every_disk_is_low_on_space() {
    tell(of_servers(6), async |cluster, client| {
        let [primary, _, last] = leave_a_record_in_flight(cluster, client).await;
        primary.stop(Stop::PowerCut);
        last.machine.resume();
        sleep(5 * SECOND).await;
        assert!((10..=11).contains(&count_records(client, PATH).await.unwrap()));
        await_repair(client, |info| info.provisional_seals == 0).await;
    });
}

#[test]
fn a_running_server_under_maintenance_takes_a_seals_third_copy_if_no_other_can() {
    tell(of_servers(4), async |cluster, client| {
        append(cluster, client, PATH, 2).await;
        let replicas = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        let fourth = cluster.servers.iter().find(|it| replicas.iter().all(|other| other.addr != it.addr));
        let mode = Mode::Maintenance { until: runtime::wall_time() + 3600 * SECOND };
        client.change(&SetMode { addr: fourth.unwrap().addr.clone(), mode }).await.unwrap();
        replicas[0].stop(Stop::PowerCut);
        append(cluster, client, PATH, 1).await;
        await_repair(client, |info| info.provisional_seals == 0).await;
    });
}

#[test]
fn seals_and_repair_do_without_a_rack_that_only_the_leader_can_reach() {
    tell(of_servers(12), async |cluster, client| {
        append(cluster, client, PATH, 10).await;
        let secondary = &cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap())[1];
        let rack = cluster.servers.iter().position(|it| it.addr == secondary.addr).unwrap() % 3;
        let machines = |is_inside: bool| {
            let servers =
                cluster.servers.iter().enumerate().filter(|(nth, _)| (nth % 3 == rack) == is_inside);
            Vec::from_iter(servers.map(|(_, server)| server.machine.clone()))
        };
        cluster.world.network().partition(&machines(true), &machines(false));
        secondary.stop(Stop::PowerCut);
        sleep(20 * SECOND).await;
        let is_whole = |info: &RepairInfo| info.provisional_seals + info.replication.under_replicated == 0;
        await_repair(client, is_whole).await;
    });
}

/// Kills the primary of a chunk of 180 KiB, while each disk that could take a copy of it has `free_bytes`.
fn read_a_dead_primarys_chunk(free_bytes: u64) {
    tell(of_servers(6), async move |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        let send = async |bytes| cluster.append(&appender, vec![7; bytes].into()).await.unwrap();
        for _ in 0..9 {
            send(20 << 10).await.await.unwrap();
        }
        let replicas = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        let others = cluster.servers.iter().filter(|it| replicas.iter().all(|other| other.addr != it.addr));
        others.for_each(|server| leave_free(server, Some(free_bytes)));
        sleep(8 * SECOND).await;
        send(100).await.await.unwrap();
        replicas[0].stop(Stop::PowerCut);
        sleep(20 * SECOND).await;
        let count = timeout(60 * SECOND, count_records(client, PATH)).await;
        assert!(matches!(count, Ok(Ok(10))), "the acknowledged records can't be read: {count:?}");
    });
}

#[test]
fn a_dead_primarys_last_records_are_read_if_their_chunk_fits_in_a_reserve() {
    read_a_dead_primarys_chunk(LOW_FREE_BYTES);
}

#[test]
#[should_panic(expected = "the acknowledged records can't be read")] // Known bug H1510
fn a_dead_primarys_last_records_are_read_though_no_disk_has_room_for_their_chunk() {
    read_a_dead_primarys_chunk(100 << 10);
}
