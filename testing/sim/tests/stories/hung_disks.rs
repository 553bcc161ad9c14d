//! A disk that stops answering costs only what is on it, and needs no operator.

use std::time::Duration;

use client::Client;
use futures::future::join_all;
use protocol::messages::admin::{ClusterStatus, Status};
use protocol::messages::housekeeping::{Forget, ListServers};
use protocol::messages::members::{Condition, ListMembers};
use runtime::{now, sleep};
use sim_runtime::{DiskLatency, Hang, Volume};
use tallyfs_sim::{Cluster, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);
const HANGS: [Hang; 2] = [Hang::Syncs, Hang::AllCalls];

/// Three servers with two disks each, so that no lease can do without the server whose disk hangs.
fn usual() -> Story {
    Story::on(Settings { disks_by_server: vec![2; 3], files: 4, ..Settings::plain(1 << 20) })
}

/// Appends to every file, twice a second, and gives the longest that any append took.
async fn append_for(cluster: &Cluster, client: &Client, time: Duration) -> Duration {
    let end = now() + time;
    let waits = cluster.files().into_iter().map(async |file| {
        let (appender, mut longest) = (client.appender(&file.path).await.unwrap(), Duration::ZERO);
        while now() < end {
            let began = now();
            cluster.append(&appender, vec![b'a'; 50].into()).await.unwrap().await.unwrap();
            longest = longest.max(began.elapsed());
            sleep(SECOND / 2).await;
        }
        longest
    });
    join_all(waits).await.into_iter().max().unwrap()
}

async fn status_within(client: &Client, time: Duration, holds: impl Fn(&ClusterStatus) -> bool) {
    let deadline = now() + time;
    loop {
        let status = client.call(&Status).await.unwrap();
        if holds(&status) {
            return;
        }
        assert!(now() < deadline, "after {time:?}: {:?}", status.alarms);
        sleep(SECOND / 10).await;
    }
}

fn names_first_disk(status: &ClusterStatus, cause: &str) -> bool {
    let names = |alarm: &String| ["server0", "/disk0", cause].iter().all(|word| alarm.contains(word));
    !status.healthy && status.alarms.iter().any(names)
}

#[test]
fn appends_leave_a_hung_disk_within_a_second_and_its_chunks_are_copied() {
    for hang in HANGS {
        usual().tell_each(0..2, async move |cluster, client| {
            let (server, disk) = (&cluster.servers[0], &cluster.servers[0].disks[0].1);
            // A restart seals every lease, so that the disk has chunks to lose.
            append_for(cluster, &client, SECOND).await;
            server.stop(Stop::Crash);
            server.restart();
            sleep(5 * SECOND).await;
            append_for(cluster, &client, SECOND).await;
            assert!(disk.files().iter().any(|(path, _)| store::replica_at(path).is_some()));

            disk.hang(hang);
            let named = status_within(&client, 15 * SECOND, |it| names_first_disk(it, "hung"));
            let (longest, ()) = futures::join!(append_for(cluster, &client, 20 * SECOND), named);
            assert!(longest <= SECOND, "an append took {longest:?}");
            let is_copied =
                |it: &ClusterStatus| it.chunks > 0 && it.under_replicated + it.unsealed_leases == 0;
            status_within(&client, 10 * SECOND, is_copied).await;

            // Nothing more is asked of it, for as long as it hangs.
            let calls = disk.hung_calls();
            assert!(append_for(cluster, &client, 30 * SECOND).await <= SECOND);
            assert_eq!(disk.hung_calls(), calls);

            disk.end_hang();
            status_within(&client, 10 * SECOND, |it| it.healthy).await;
            cluster.run_liveness_phase().await;
        });
    }
}

#[test]
fn an_idle_disk_that_hangs_is_named() {
    for hang in HANGS {
        usual().tell_each(0..2, async move |cluster, client| {
            sleep(10 * SECOND).await;
            cluster.servers[0].disks[0].1.hang(hang);
            status_within(&client, 15 * SECOND, |it| names_first_disk(it, "hung")).await;
        });
    }
}

#[test]
fn a_server_starts_without_a_disk_that_hangs_or_fails_and_takes_it_in_later() {
    for (hang, cause) in [(Some(Hang::Syncs), "hung"), (Some(Hang::AllCalls), "hung"), (None, "Input/output")]
    {
        usual().tell_each(0..2, async move |cluster, client| {
            let (server, disk) = (&cluster.servers[0], &cluster.servers[0].disks[0].1);
            append_for(cluster, &client, SECOND).await;
            server.stop(Stop::Crash);
            match hang {
                Some(hang) => disk.hang(hang),
                None => disk.fail_reads(u64::MAX),
            }
            server.restart();
            assert!(append_for(cluster, &client, 5 * SECOND).await < 3 * SECOND);
            status_within(&client, SECOND, |it| names_first_disk(it, cause)).await;

            disk.end_hang();
            disk.fail_reads(0);
            cluster.run_liveness_phase().await;
        });
    }
}

fn add_a_disk_while_the_old_one_does_not_open(keep_closed: fn(&Volume)) {
    usual().tell_each(0..2, async move |cluster, client| {
        sleep(2 * SECOND).await;
        // Each server is brought down to one disk, so that the other is an addition.
        for server in &cluster.servers {
            server.stop(Stop::Crash);
            server.disks[1].1.hang(Hang::AllCalls);
            server.restart();
        }
        sleep(5 * SECOND).await;
        for listed in client.call(&ListServers).await.unwrap() {
            let server = cluster.node(&listed.addr).unwrap();
            let disk = store::disk_named_in(&server.disks[1].1.read("/disk1/identity").unwrap());
            client.change(&Forget { addr: listed.addr, disk }).await.unwrap();
        }
        append_for(cluster, &client, SECOND).await;
        for server in &cluster.servers {
            server.stop(Stop::Crash);
            server.disks[1].1.end_hang();
            server.disks[1].1.wipe();
            keep_closed(&server.disks[0].1);
            server.restart();
        }
        sleep(5 * SECOND).await;
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert!(!alarms.iter().any(|alarm| alarm.contains("is lost")), "{alarms:?}");
        for server in &cluster.servers {
            server.disks[0].1.end_hang();
            server.disks[0].1.fail_reads(0);
        }
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn a_disk_that_is_slow_to_open_is_not_taken_for_replaced_by_a_new_one() {
    add_a_disk_while_the_old_one_does_not_open(|disk| disk.hang(Hang::AllCalls));
}

#[test]
fn a_disk_that_fails_to_open_is_not_taken_for_replaced_by_a_new_one() {
    add_a_disk_while_the_old_one_does_not_open(|disk| disk.fail_reads(u64::MAX));
}

#[test]
fn a_new_disk_serves_beside_a_hung_one_and_replaces_the_old_once_both_have_opened() {
    usual().tell_each(0..2, async |cluster, client| {
        append_for(cluster, &client, SECOND).await;
        let (server, other) = (&cluster.servers[0], &cluster.servers[0].disks[0].1);
        server.stop(Stop::Crash);
        other.hang(Hang::AllCalls);
        server.disks[1].1.wipe();
        server.restart();
        let appending = runtime::timeout(20 * SECOND, append_for(cluster, &client, 5 * SECOND));
        appending.await.expect("the new disk takes appends");
        other.end_hang();
        status_within(&client, 30 * SECOND, |it| it.healthy).await;
    });
}

#[test]
fn a_live_replica_with_a_hung_disk_reports_from_memory() {
    usual().tell_each(0..2, async |cluster, client| {
        append_for(cluster, &client, SECOND).await;
        cluster.servers[0].volumes().for_each(|disk| disk.hang(Hang::AllCalls));
        let appender = client.appender("/queues/0").await.unwrap();
        let _unacknowledged = cluster.append(&appender, "b".into()).await.unwrap();
        sleep(SECOND / 10).await;
        for server in &cluster.servers[1..] {
            server.stop(Stop::PowerCut);
            server.restart();
        }
        sleep(2 * SECOND).await;
        status_within(&client, 15 * SECOND, |it| it.unsealed_leases == 0).await;
    });
}

#[test]
fn a_slow_disk_and_a_paused_server_are_not_taken_for_hung() {
    usual().tell_each(0..2, async |cluster, client| {
        let server = &cluster.servers[0];
        server.volumes().for_each(|disk| {
            disk.set_latency(DiskLatency { sync: SECOND..=3 * SECOND, ..DiskLatency::default() })
        });
        let pausing = async {
            sleep(20 * SECOND).await;
            server.machine.pause();
            sleep(20 * SECOND).await;
            server.machine.resume();
        };
        futures::join!(append_for(cluster, &client, 60 * SECOND), pausing);
        assert!(!cluster.world.coverage().contains_key("a disk hung"));
    });
}

#[test]
fn a_leader_whose_disk_hangs_does_not_stop_the_cluster() {
    for hang in HANGS {
        usual().tell_each(0..2, async move |cluster, client| {
            append_for(cluster, &client, SECOND).await;
            let hung = cluster.leader().clone();
            hung.volumes().for_each(|disk| disk.hang(hang));
            let began = now();
            client.open("/new", true).await.unwrap();
            assert!(began.elapsed() < 5 * SECOND, "a change took {:?}", began.elapsed());
            // Long enough for the leases to be handed over.
            let longest = append_for(cluster, &client, 60 * SECOND).await;
            assert!(longest < SECOND, "an append took {longest:?}");
            client.open("/newer", true).await.unwrap();
            assert_ne!(client.call(&Status).await.unwrap().leader, hung.addr);
            let members = client.call(&ListMembers).await.unwrap();
            assert!(members.iter().all(|it| (it.condition == Condition::DiskHung) == (it.addr == hung.addr)));

            hung.volumes().for_each(|disk| disk.end_hang());
            cluster.run_liveness_phase().await;
        });
    }
}
