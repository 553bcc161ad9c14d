//! The leader's jobs for coded chunks: converting, rebuilding, moving, and going back to replicas (S24).

use std::rc::Rc;
use std::time::Duration;

use client::Client;
use protocol::Addr;
use protocol::level::Added;
use protocol::messages::coding::{CodingRule, SetCoding};
use protocol::messages::housekeeping::{Forget, Limits, ListServers, Mode, RepairInfo, SetLimits, SetMode};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Stop, Story};

use crate::rolled_back_coordinators::accept_loss;
use crate::space::{
    PATH, SECOND, append, await_repair, expect_records, is_settled, remove_servers, settings, tell,
    with_small_logs,
};

const CHUNKS: usize = 12;
const RECORDS: usize = 4 * CHUNKS + 1;

async fn set_rule(client: &Client, rule: CodingRule) {
    client
        .change(&SetCoding { added: Added, path: "/queues".parse().unwrap(), rule: Some(rule) })
        .await
        .unwrap();
}

fn piece_counts(cluster: &Cluster) -> Vec<usize> {
    cluster.servers.iter().map(|server| server.stored_pieces().len()).collect()
}

/// How many replicas and pieces of the full chunks are on the disks.
fn stored_counts(cluster: &Cluster) -> (usize, usize) {
    let (catalog, file) = (cluster.leaders_catalog(), cluster.files()[0].id);
    let handles =
        Vec::from_iter(catalog.table().rows_with_pieces(file).take(CHUNKS).map(|it| it.0.handle(file)));
    let servers = || cluster.servers.iter();
    let replicas = servers().flat_map(|server| handles.iter().filter_map(|it| server.stored_replica(*it)));
    let pieces =
        servers().flat_map(|server| server.stored_pieces()).filter(|it| handles.contains(&it.name.handle));
    (replicas.count(), pieces.count())
}

async fn await_coded(cluster: &Cluster, client: &Client) -> RepairInfo {
    await_repair(client, |info| is_settled(info) && stored_counts(cluster) == (0, 9 * CHUNKS)).await
}

async fn code(cluster: &Cluster, client: &Client) {
    set_rule(client, CodingRule::After(Duration::ZERO)).await;
    await_coded(cluster, client).await;
}

async fn uncode(cluster: &Cluster, client: &Client) {
    set_rule(client, CodingRule::Off).await;
    await_repair(client, |info| is_settled(info) && stored_counts(cluster) == (3 * CHUNKS, 0)).await;
}

fn tell_coded(story: impl AsyncFnOnce(&Cluster, &Client) + Send + 'static) {
    tell(settings(12, 4096), async |cluster, client| {
        append(cluster, client, PATH, RECORDS).await;
        code(cluster, client).await;
        story(cluster, client).await;
        expect_records(client, RECORDS).await;
    });
}

/// Has the coordinators go back to what they knew before `lost_history`.
async fn restore_after(cluster: &Cluster, client: &Client, lost_history: impl Future<Output = ()>) {
    let backup = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
    lost_history.await;
    cluster.restore_coordinators(&backup);
    sleep(10 * SECOND).await;
    accept_loss(client).await;
}

#[test]
fn coding_waits_for_twelve_servers_and_for_the_budget() {
    tell(settings(12, 4096), async |cluster, client| {
        remove_servers(client, &cluster.servers[11..]).await;
        append(cluster, client, PATH, RECORDS).await;
        set_rule(client, CodingRule::After(Duration::ZERO)).await;
        let info = await_repair(client, |info| *info.replication.to_code == CHUNKS as u64).await;
        assert!(info.stuck[0].0.contains("twelve servers"), "{info:?}");

        client.change(&SetLimits(Limits { cluster: Some(0), ..Limits::default() })).await.unwrap();
        cluster.servers[11].restart();
        sleep(5 * SECOND).await;
        await_repair(
            client,
            |info| matches!(&info.stuck[..], [(reason, _)] if reason.contains("limit is zero")),
        )
        .await;
        assert_eq!(stored_counts(cluster), (3 * CHUNKS, 0));

        client.change(&SetLimits(Limits::default())).await.unwrap();
        await_coded(cluster, client).await;
    });
}

#[test]
fn a_lost_racks_pieces_are_rebuilt_as_far_as_servers_allow_and_it_takes_them_back_uncopied() {
    tell_coded(async |cluster, client| {
        let rack = || cluster.servers.iter().step_by(3);
        rack().for_each(|server| server.stop(Stop::PowerCut));
        expect_records(client, RECORDS).await;
        let survivors = || cluster.servers.iter().filter(|server| server.machine.is_running());
        let is_on_all = || survivors().all(|server| server.stored_pieces().len() == CHUNKS);
        let info = await_repair(client, |info| is_on_all() && !info.stuck.is_empty()).await;
        assert!(info.stuck[0].0.contains("nine servers"), "{info:?}");

        rack().for_each(|server| server.restart());
        let info = await_coded(cluster, client).await;
        // The third of each chunk's pieces there was never replaced, so it needs no taking back.
        assert!(info.totals.adopted >= 2 * CHUNKS as u64, "{info:?}");
    });
}

#[test]
fn a_drain_moves_pieces_and_one_that_would_leave_under_nine_servers_waits_until_coding_is_off() {
    tell_coded(async |cluster, client| {
        // A drain of the lease's servers would close its chunk, which the nine that are left can't code.
        let leased = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        let others = cluster.servers.iter().filter(|server| leased.iter().all(|it| it.addr != server.addr));
        let drained = Vec::from_iter(others.take(4));
        let drain = |nth: usize| SetMode { addr: drained[nth].addr.clone(), mode: Mode::Draining };
        for nth in 0..3 {
            client.change(&drain(nth)).await.unwrap();
        }
        await_coded(cluster, client).await;
        assert_eq!(Vec::from_iter(drained.iter().map(|it| it.stored_pieces().len())), [0, 0, 0, CHUNKS]);

        client.change(&drain(3)).await.unwrap();
        await_repair(client, |info| info.stuck.iter().any(|(reason, _)| reason.contains("--off"))).await;
        uncode(cluster, client).await;
    });
}

#[test]
fn a_new_server_is_given_its_share_of_the_pieces() {
    tell(settings(13, 4096), async |cluster, client| {
        remove_servers(client, &cluster.servers[12..]).await;
        append(cluster, client, PATH, RECORDS).await;
        code(cluster, client).await;
        cluster.servers[12].restart();
        await_repair(client, |_| piece_counts(cluster)[12] >= CHUNKS / 2).await;
        await_coded(cluster, client).await;
        assert_eq!(piece_counts(cluster).into_iter().step_by(3).sum::<usize>(), 3 * CHUNKS);
        expect_records(client, RECORDS).await;
    });
}

#[test]
fn a_catalog_from_before_the_coding_takes_the_pieces_back_though_a_server_has_lost_its_own() {
    // If the wiped server had a replica of the open lease, then by default its seal waits for an operator (S10).
    Story::on(settings(12, 4096)).tell_twins(async |cluster, client| {
        let client = &client;
        append(cluster, client, PATH, RECORDS).await;
        await_repair(client, |info| info.replication.chunks == CHUNKS as u64).await;
        let lost_history = async {
            code(cluster, client).await;
            cluster.wipe(&cluster.servers[0]);
        };
        restore_after(cluster, client, lost_history).await;
        // The restored catalog has no rule, so the chunks go on to become replicas again.
        await_repair(client, |info| is_settled(info) && stored_counts(cluster) == (3 * CHUNKS, 0)).await;
        assert!(cluster.world.coverage().contains_key("a chunk's pieces are taken back"));
        expect_records(client, RECORDS).await;
    });
}

#[test]
fn a_catalog_that_lists_pieces_takes_back_the_replicas_that_have_replaced_them() {
    tell_coded(async |cluster, client| {
        restore_after(cluster, client, uncode(cluster, client)).await;
        await_coded(cluster, client).await;
    });
}

#[test]
fn a_catalog_that_lists_pieces_finds_them_after_they_have_all_moved() {
    tell_coded(async |cluster, client| {
        let lost_history = async {
            uncode(cluster, client).await;
            code(cluster, client).await;
        };
        restore_after(cluster, client, lost_history).await;
        await_repair(client, |info| info.totals.adopted > 0).await;
        await_coded(cluster, client).await;
    });
}

#[test]
fn a_target_that_has_failed_is_tried_again_if_its_rack_has_no_other() {
    tell(settings(16, 4096), async |cluster, client| {
        // This leaves racks of six, three and three.
        remove_servers(client, &[10, 11, 13, 14].map(|nth| cluster.servers[nth].clone())).await;
        append(cluster, client, PATH, RECORDS).await;
        let disk = &cluster.servers[1].disks[0].1;
        disk.set_out_of_descriptors(true);
        set_rule(client, CodingRule::After(Duration::ZERO)).await;
        await_repair(client, |info| info.totals.failed_copies > 0).await;
        disk.set_out_of_descriptors(false);
        await_coded(cluster, client).await;
    });
}

/// Restores a catalog from before the coding, in a cluster that is down to eight servers, and drains five of those.
#[test]
fn a_restored_catalog_takes_back_pieces_with_under_nine_servers() {
    tell(settings(12, 4096), async move |cluster, client| {
        append(cluster, client, PATH, RECORDS).await;
        await_repair(client, |info| info.replication.chunks == CHUNKS as u64).await;
        let lost_history = async {
            code(cluster, client).await;
            assert!(drain(client, &cluster.servers[9..]).await);
            sleep(20 * SECOND).await;
            cluster.servers[8..].iter().for_each(|server| server.stop(Stop::PowerCut));
        };
        restore_after(cluster, client, lost_history).await;
        assert!(drain(client, &cluster.servers[3..8]).await);
        cluster.servers[3..8].iter().for_each(|server| server.stop(Stop::PowerCut));
        let mut reader = client.reader(PATH, Default::default()).await.unwrap();
        for _ in 0..4 * CHUNKS {
            reader.next().await.unwrap().expect("the full chunks have four records each");
        }
        cluster.servers.iter().filter(|it| !it.machine.is_running()).for_each(|server| server.restart());
    });
}

/// Returns whether `server drain` would call the servers drained within two minutes.
async fn drain(client: &Client, servers: &[Rc<Node>]) -> bool {
    for server in servers {
        client.change(&SetMode { addr: server.addr.clone(), mode: Mode::Draining }).await.unwrap();
    }
    for _ in 0..120 {
        let mut listed = client.call(&ListServers).await.unwrap();
        listed.retain(|info| servers.iter().any(|server| server.addr == info.addr));
        if listed
            .iter()
            .all(|it| it.disks[0].replicas == 0 && !it.drain_waits_for.iter().any(|it| it.contains("audit")))
        {
            return true;
        }
        sleep(SECOND).await;
    }
    false
}

#[test]
fn a_chunk_whose_pieces_would_crowd_a_rack_goes_back_to_replicas() {
    for is_drain in [false, true] {
        tell_coded(async move |cluster, client| {
            // This leaves racks of two, four and four.
            let leaving = [0, 3].map(|nth| cluster.servers[nth].clone());
            if is_drain {
                assert!(drain(client, &leaving).await);
            }
            remove_servers(client, &leaving).await;
            sleep(120 * SECOND).await;
            let rack = || cluster.servers.iter().skip(1).step_by(3);
            rack().for_each(|server| server.stop(Stop::PowerCut));
            expect_records(client, RECORDS).await;
            rack().for_each(|server| server.restart());
        });
    }
}

#[test]
fn a_drain_to_eight_servers_turns_the_pieces_of_a_removed_file_into_replicas() {
    tell(settings(12, 4096), async |cluster, client| {
        append(cluster, client, PATH, RECORDS).await;
        code(cluster, client).await;
        client.remove(PATH, false).await.unwrap();
        for server in &cluster.servers[..4] {
            client.change(&SetMode { addr: server.addr.clone(), mode: Mode::Draining }).await.unwrap();
        }
        await_repair(client, |info| is_settled(info) && piece_counts(cluster) == [0; 12]).await;
        assert_eq!(stored_counts(cluster), (3 * CHUNKS, 0));
    });
}

#[test]
fn a_removed_file_that_loses_a_piece_with_no_server_to_spare_goes_back_to_replicas() {
    tell(settings(12, 4096), async |cluster, client| {
        append(cluster, client, PATH, RECORDS).await;
        code(cluster, client).await;
        client.remove(PATH, false).await.unwrap();
        let gone = &cluster.servers[..4];
        for server in gone {
            server.stop(Stop::PowerCut);
            sleep(30 * SECOND).await;
            client.change(&Forget { addr: server.addr.clone(), disk: None }).await.unwrap();
        }
        await_repair(client, |info| is_settled(info) && piece_counts(cluster)[4..] == [0; 8]).await;
    });
}

/// A restore leaves such chunks, if they had gone back to replicas since the backup.
#[test]
fn a_chunk_that_has_too_few_pieces_does_not_hold_up_the_others_on_their_way_back_to_replicas() {
    let mut settings = settings(12, 4096);
    settings.coordinator.repair.concurrent_copies_max = 1;
    tell(settings, async |cluster, client| {
        append(cluster, client, PATH, RECORDS).await;
        code(cluster, client).await;
        let pieces = cluster.servers.iter().flat_map(|server| server.stored_pieces());
        for piece in pieces.filter(|it| it.name.handle.index.0 == 0).take(4) {
            piece.disk.remove_tree(&piece.path);
        }
        set_rule(client, CodingRule::Off).await;
        await_repair(client, |_| stored_counts(cluster).0 == 3 * (CHUNKS - 1)).await;
    });
}

#[test]
fn the_replicas_of_a_moment_without_a_rule_are_freed_though_there_is_no_room_for_more() {
    for loses_a_server in [false, true] {
        tell_coded(async move |cluster, client| {
            let (file, disks) = (cluster.files()[0].id, || cluster.servers.iter().map(|it| &it.disks[0].1));
            let count_in_both_forms = || {
                let catalog = cluster.leaders_catalog();
                let rows = catalog.table().rows_with_pieces(file);
                rows.filter(|(row, pieces)| pieces.is_some() && row.holders.count() > 0).count()
            };
            client.change(&SetLimits(Limits { cluster: Some(20_000), ..Limits::default() })).await.unwrap();
            set_rule(client, CodingRule::Off).await;
            while count_in_both_forms() < CHUNKS / 2 {
                sleep(SECOND / 100).await;
            }
            client.change(&SetLimits(Limits { cluster: Some(0), ..Limits::default() })).await.unwrap();
            set_rule(client, CodingRule::After(Duration::ZERO)).await;
            sleep(10 * SECOND).await;
            if loses_a_server {
                cluster.servers[0].stop(Stop::PowerCut);
            } else {
                disks().for_each(|disk| disk.set_capacity(Some(disk.used_bytes() + 4096)));
            }
            sleep(20 * SECOND).await;
            assert!(count_in_both_forms() > 0);

            // Eleven servers code nothing, and nor do full ones. So a chunk that went all the way back would stay so.
            client.change(&SetLimits(Limits::default())).await.unwrap();
            await_repair(client, |info| info.replication.under_replicated == 0 && count_in_both_forms() == 0)
                .await;
            assert!(client.locate(PATH).await.unwrap()[..CHUNKS].iter().all(|chunk| chunk.pieces.is_some()));
            if loses_a_server {
                cluster.servers[0].restart();
            }
            await_repair(client, |_| stored_counts(cluster) == (0, 9 * CHUNKS)).await;
            disks().for_each(|disk| disk.set_capacity(None));
        });
    }
}

/// The first full chunk's holders: those of its replicas, and those of its pieces.
fn first_chunks_holders(cluster: &Cluster) -> (Vec<Addr>, Vec<Addr>) {
    let (catalog, file) = (cluster.leaders_catalog(), cluster.files()[0].id);
    let (row, pieces) = catalog.table().rows_with_pieces(file).next().unwrap();
    let addr = |disk| catalog.holder(disk).unwrap().addr;
    (row.holders.iter().map(addr).collect(), pieces.unwrap_or_default().disks().map(addr).collect())
}

async fn limit_repair(client: &Client, cluster: Option<u64>) {
    client.change(&SetLimits(Limits { cluster, ..Limits::default() })).await.unwrap();
}

async fn maintain(client: &Client, servers: &[Addr]) {
    for addr in servers {
        let mode = Mode::Maintenance { until: runtime::wall_time() + 3600 * SECOND };
        client.change(&SetMode { addr: addr.clone(), mode }).await.unwrap();
    }
}

async fn until(mut holds: impl FnMut() -> bool) {
    let waiting = async {
        while !holds() {
            sleep(SECOND / 1000).await;
        }
    };
    runtime::timeout(120 * SECOND, waiting).await.unwrap();
}

/// Lets repair do what it will, then reads the first chunk without these servers, and ends their maintenance.
async fn read_without(cluster: &Cluster, client: &Client, servers: &[Addr]) {
    limit_repair(client, None).await;
    sleep(20 * SECOND).await;
    let nodes = || cluster.servers.iter().filter(|it| servers.contains(&it.addr));
    nodes().for_each(|node| node.stop(Stop::PowerCut));
    let mut reader = client.reader(PATH, Default::default()).await.unwrap();
    reader.next().await.expect("the chunk can be read without the servers under maintenance").unwrap();
    nodes().for_each(|node| node.restart());
    for addr in servers {
        client.change(&SetMode { addr: addr.clone(), mode: Mode::InService }).await.unwrap();
    }
}

#[test]
fn a_replica_is_kept_while_four_of_its_chunks_pieces_are_under_maintenance() {
    tell_coded(async |cluster, client| {
        let four = &first_chunks_holders(cluster).1[..4];
        maintain(client, four).await;
        sleep(SECOND).await;
        limit_repair(client, Some(20_000)).await;
        set_rule(client, CodingRule::Off).await;
        until(|| !first_chunks_holders(cluster).0.is_empty()).await;
        set_rule(client, CodingRule::After(Duration::ZERO)).await;
        read_without(cluster, client, four).await;
        await_coded(cluster, client).await;
    });
}

#[test]
fn pieces_are_kept_while_all_of_their_chunks_replicas_are_under_maintenance() {
    tell_coded(async |cluster, client| {
        limit_repair(client, Some(20_000)).await;
        set_rule(client, CodingRule::Off).await;
        until(|| first_chunks_holders(cluster).0.len() == 3).await;
        limit_repair(client, Some(0)).await;
        let (three, pieces) = first_chunks_holders(cluster);
        maintain(client, &three).await;
        assert_eq!(first_chunks_holders(cluster).1, pieces, "the pieces went before the maintenance began");
        assert_eq!(pieces.len(), 9);
        read_without(cluster, client, &three).await;
        uncode(cluster, client).await;
    });
}

#[test]
fn a_coding_that_is_under_way_keeps_its_replicas_if_four_of_its_targets_go_under_maintenance() {
    tell(settings(12, 4096), async |cluster, client| {
        append(cluster, client, PATH, RECORDS).await;
        limit_repair(client, Some(1000)).await;
        set_rule(client, CodingRule::After(Duration::ZERO)).await;
        let has_piece = |server: &&Rc<Node>| !server.stored_pieces().is_empty();
        until(|| cluster.servers.iter().filter(has_piece).count() == 9).await;
        let four = Vec::from_iter(cluster.servers.iter().filter(has_piece).take(4).map(|it| it.addr.clone()));
        maintain(client, &four).await;
        let coded_count = || cluster.leaders_catalog().table().coded().chunks;
        assert_eq!(coded_count(), 0, "the coding ended before the maintenance began");
        sleep(20 * SECOND).await;
        assert_eq!(coded_count(), 0, "a chunk has come to depend on servers under maintenance");
    });
}

#[test]
fn partial_replicas_are_freed_though_their_chunks_lack_pieces_and_there_is_no_room_for_copies() {
    tell(with_small_logs(settings(12, 4096)), async |cluster, client| {
        append(cluster, client, PATH, RECORDS).await;
        code(cluster, client).await;
        let (file, disks) = (cluster.files()[0].id, || cluster.servers.iter().map(|it| &it.disks[0].1));
        let in_both_forms = || {
            let catalog = cluster.leaders_catalog();
            let rows = catalog.table().rows_with_pieces(file);
            rows.filter(|(row, pieces)| pieces.is_some() && row.holders.count() > 0).count()
        };
        limit_repair(client, Some(20_000)).await;
        set_rule(client, CodingRule::Off).await;
        until(|| in_both_forms() >= CHUNKS / 2).await;
        limit_repair(client, Some(0)).await;
        set_rule(client, CodingRule::After(Duration::ZERO)).await;
        for server in &cluster.servers {
            let filler = server.disks[0].0.join("filler");
            let filling = async move { runtime::disk::replace(&filler, vec![0; 8 << 20].into()).await };
            server.machine.run(filling).await.unwrap();
        }
        // Just over a twentieth of each disk is free, which is enough for leases and too little for copies.
        disks().for_each(|disk| disk.set_capacity(Some(disk.used_bytes() + disk.used_bytes() / 18)));
        cluster.servers[0].stop(Stop::PowerCut);
        sleep(20 * SECOND).await;
        assert!(in_both_forms() > 0);
        limit_repair(client, None).await;
        await_repair(client, |_| in_both_forms() == 0).await;
        assert!(client.locate(PATH).await.unwrap()[..CHUNKS].iter().all(|chunk| chunk.pieces.is_some()));
        expect_records(client, RECORDS).await;
    });
}

#[test]
fn a_job_that_waits_for_another_starts_as_soon_as_that_has_ended() {
    let mut settings = settings(12, 4096);
    settings.coordinator.repair.concurrent_copies_max = 1;
    // Repair then looks for work every quarter of a second.
    settings.coordinator.repair.tick_interval = 3 * SECOND;
    tell(settings, async |cluster, client| {
        append(cluster, client, PATH, RECORDS).await;
        code(cluster, client).await;
        set_rule(client, CodingRule::Off).await;
        until(|| stored_counts(cluster).0 > 0).await;
        let began = runtime::now();
        until(|| cluster.leaders_catalog().table().coded().chunks == 0).await;
        let (job_count, time) = (4 * CHUNKS as u32, began.elapsed());
        assert!(time < job_count * SECOND / 8, "{job_count} jobs took {time:?}");
    });
}
