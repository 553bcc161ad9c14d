//! A command that fails has changed nothing, and what a node or an alarm reports is so.

use std::cell::RefCell;
use std::path::PathBuf;

use chunkserver::{Chunkserver, StartOptions};
use client::{Client, Error, ReadOptions, Start};
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{
    GetRepairInfo, GiveUp, Keep, ListServers, Mode, Retention, SetMode, Trim,
};
use protocol::stats::{ChunkserverStats, StatsSource};
use protocol::{Lease, RecordNumber};
use runtime::sleep;
use sim_runtime::Hang;
use tallyfs_sim::{Cluster, Settings, Stop, Story};

use crate::hidden_losses::story::*;
use crate::rolled_back_coordinators::accept_loss;

fn from_number(number: RecordNumber) -> ReadOptions {
    ReadOptions { from: Start::Number(number), ..ReadOptions::default() }
}

#[test]
fn a_restored_lease_whose_first_chunks_were_trimmed_keeps_the_rest() {
    Story::on(Settings::plain(CHUNK_BYTES)).damaging_disks().tell(async move |cluster, client| {
        let (lease, _) = append(cluster, &client, "ab").await;
        let backup = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        append(cluster, &client, "cdefghijklmn").await;
        let start = cluster.chunk_size().start_of(lease.first + 2);
        cluster.release(&cluster.files()[0], start);
        client.trim(PATH, &client::Stop::Offset(start)).await.unwrap();
        sleep(2 * SECOND).await;
        cluster.restore_coordinators(&backup);
        sleep(10 * SECOND).await;
        accept_loss(&client).await;
        append(cluster, &client, "opqrs").await;
        sleep(30 * SECOND).await;

        let alarms = client.call(&Status).await.unwrap().alarms.join("\n");
        assert!(
            alarms.contains(&format!("trim {PATH} --before {start}")) && !alarms.contains("corrupt"),
            "{alarms}"
        );
        let keep = Keep::Within(Retention::new(Some(SECOND), None));
        client.change(&Trim { path: PATH.parse().unwrap(), file: lease.id.file, keep }).await.unwrap();
        assert_eq!(client.trim(PATH, &client::Stop::Seek(start)).await, Ok(start));
        expect_a_healthy_file(&client, "ijklmnopqrs").await;
        let first = client.numbers(PATH).await.unwrap().start;
        assert_eq!(read_with(&client, from_number(first)).await, ("ijklmnopqrs".to_owned(), None));
    });
}

/// Rots the last copy of an acknowledged frame, and returns the request that gives it up.
async fn lose_a_frame(cluster: &Cluster, client: &Client) -> (Lease, GiveUp) {
    let (lease, replicas) = append(cluster, client, "abc").await;
    sleep(3 * SECOND).await;
    while_down(&replicas, || {
        rot(&replicas[0], lease.id.handle(lease.first), 1);
        replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
    });
    sleep(60 * SECOND).await;
    let mut give_up = client.call(&GetRepairInfo).await.unwrap().unreadable_frames[0].give_up();
    give_up.even_if_acknowledged = true;
    (lease, give_up)
}

#[test]
fn giving_up_changes_nothing_on_a_full_disk_and_says_why() {
    usual().tell_twins(async |cluster, client| {
        let (lease, give_up) = lose_a_frame(cluster, &client).await;
        let amended = || cluster.leaders_catalog().live_file(lease.id.file).unwrap().amended();
        let before = amended();
        let server = cluster.servers.iter().find(|it| it.disk_named(give_up.disk).is_some()).unwrap();
        let volume = &server.disks[0].1;
        volume.set_capacity(Some(0));
        let error = client.change(&give_up).await.unwrap_err().to_string();
        assert_eq!(amended(), before, "{error}");
        assert!(error.contains("nothing was given up") && error.contains("full"), "{error}");

        volume.set_capacity(None);
        sleep(30 * SECOND).await;
        client.change(&give_up).await.unwrap();
        assert_ne!(amended(), before);
    });
}

#[test]
fn giving_up_changes_nothing_if_the_server_has_just_stopped_and_later_names_a_number_that_reads() {
    usual().tell_twins(async |cluster, client| {
        let (lease, give_up) = lose_a_frame(cluster, &client).await;
        let amended = || cluster.leaders_catalog().live_file(lease.id.file).unwrap().amended();
        let (before, server) =
            (amended(), cluster.servers.iter().find(|it| it.disk_named(give_up.disk).is_some()).unwrap());
        server.stop(Stop::Crash);
        client.change(&give_up).await.unwrap_err();
        assert_eq!(amended(), before);

        server.restart();
        sleep(30 * SECOND).await;
        client.change(&give_up).await.unwrap();
        sleep(30 * SECOND).await;
        let (_, Some(Error::Leapt { to, .. })) = read_with(&client, from_number(RecordNumber(0))).await
        else {
            panic!("the numbers don't leap");
        };
        assert_eq!(read_with(&client, from_number(to)).await, ("c".to_owned(), None));
    });
}

#[test]
fn a_leader_that_is_checking_its_history_is_not_called_unreachable() {
    let mut settings = Settings { secured: true, ..Settings::plain(CHUNK_BYTES) };
    // The leader holds a token's calls only until it misses the servers, and then it refuses them.
    settings.coordinator.heartbeat_timeout = 20 * SECOND;
    Story::on(settings).after(3 * SECOND).tell(async |cluster, _| {
        while_down(&cluster.coordinators, || {
            cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut))
        });
        sleep(3 * SECOND).await;
        assert_eq!(cluster.client().reach().await, Ok(()));
        cluster.servers.iter().for_each(|server| server.restart());
    });
}

#[test]
fn a_disk_that_is_still_opening_gets_its_grace_period() {
    Story::on(Settings { disks_by_server: vec![2; 6], ..Settings::plain(CHUNK_BYTES) }).tell(
        async |cluster, client| {
            let (lease, [server, ..]) = append(cluster, &client, ALPHABET).await;
            sleep(120 * SECOND).await;
            let copies = async || client.call(&GetRepairInfo).await.unwrap().totals.copies;
            let (before, disk) = (copies().await, &server.disk_named(lease.primary().disk).unwrap().1);
            while_down(std::slice::from_ref(&server), || disk.hang(Hang::AllCalls));
            sleep(cluster.settings.cluster.repair_delay / 2).await;
            disk.end_hang();
            sleep(10 * SECOND).await;
            assert_eq!(copies().await, before);
        },
    );
}

#[test]
fn a_server_is_not_healthy_while_a_disk_opens() {
    thread_local!(static SOURCE: RefCell<Option<StatsSource<ChunkserverStats>>> = const { RefCell::new(None) });
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, _| {
        let (machine, dirs) = (cluster.world.machine("extra"), ["/quick", "/slow"].map(PathBuf::from));
        let [_, slow] = dirs.each_ref().map(|dir| machine.mount(dir));
        let options = StartOptions {
            credentials: None,
            listen: "extra:7000".into(),
            advertise: None,
            rack: Some("rack0".to_owned()),
            disks: dirs.to_vec(),
            coordinators: cluster.coordinator_addrs(),
            config: cluster.settings.chunkserver.clone(),
        };
        slow.hang(Hang::AllCalls);
        let _running = machine.spawn(async {
            let server = Chunkserver::start_monitored(options, |_, source| SOURCE.set(Some(source))).await;
            server.unwrap().failed().await
        });
        let stats_later = async || {
            sleep(30 * SECOND).await;
            machine.run(async { SOURCE.with_borrow(|source| source.as_ref().unwrap()()) }).await
        };
        assert_eq!(stats_later().await.health, Err("a disk is still opening"));
        slow.end_hang();
        assert_eq!(stats_later().await.health, Ok(()));
        machine.run(async { drop(SOURCE.take()) }).await;
    });
}

#[test]
fn a_step_of_the_clock_neither_ends_a_maintenance_nor_lengthens_it() {
    for step_seconds in [3600, -3600] {
        Story::on(Settings::plain(CHUNK_BYTES)).tell(async move |cluster, client| {
            sleep(3 * SECOND).await;
            let mode = Mode::Maintenance { until: runtime::wall_time() + 60 * SECOND };
            client.change(&SetMode { addr: cluster.servers[0].addr.clone(), mode }).await.unwrap();
            cluster.coordinators.iter().for_each(|node| node.machine.step_wall_time(step_seconds));
            for is_under_maintenance in [true, false] {
                sleep(40 * SECOND).await;
                let servers = client.call(&ListServers).await.unwrap();
                assert_eq!(servers.iter().any(|server| server.mode == mode), is_under_maintenance);
            }
        });
    }
}
