//! A disk that dies needs no operator, and what it can still give is saved.

use std::time::Duration;

use client::{Client, ReadOptions};
use futures::future::join_all;
use protocol::Holder;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::Forget;
use runtime::sleep;
use sim_runtime::{Conditions, DiskLatency, Volume};
use tallyfs_sim::{Settings, Stop, Story};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

/// How many records a reader gets, and the error that stops it, if any does.
async fn count_records(client: &Client) -> (usize, Option<String>) {
    let (mut reader, mut count) = (client.reader(PATH, ReadOptions::default()).await.unwrap(), 0);
    loop {
        match reader.next().await {
            Ok(Some(_)) => count += 1,
            Ok(None) => return (count, None),
            Err(error) => return (count, Some(error.to_string())),
        }
    }
}

fn refuse_writes(disk: &Volume) {
    disk.fail_writes(u64::MAX);
    disk.fail_syncs(u64::MAX);
}

/// The only fault is that the primary's disk dies in a burst, while its links to the secondaries are a few batches behind.
/// It has no sync to finish, so it is the first to answer the fence. Then `operator` is given the dead disk.
fn expect_a_burst_to_be_readable(
    sync_time: Duration,
    operator: impl AsyncFnOnce(&Client, Holder) + Send + 'static,
) {
    const WRITERS: usize = 4;
    const RECORDS: usize = 30;
    let settings = Settings {
        // Twelve disks share a server's cache, so the dead one's last few megabytes aren't all in memory.
        disks_by_server: vec![12; 4],
        network: Conditions { latency: 2 * MILLISECOND..=4 * MILLISECOND, ..Conditions::default() },
        ..Settings::plain(64 << 20)
    };
    Story::on(settings).as_operator().judging_losses().tell(async move |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, "first".into()).await.unwrap().await.unwrap();
        let lease = cluster.lease(cluster.files()[0].id).unwrap();
        let [primary, secondaries @ ..] = cluster.replicas(&lease);
        let latency = DiskLatency { sync: sync_time / 2..=sync_time, ..DiskLatency::default() };
        secondaries.iter().flat_map(|it| it.volumes()).for_each(|disk| disk.set_latency(latency.clone()));

        let writers = (0..WRITERS).map(async |_| {
            let (appender, mut acks) = (cluster.client().appender(PATH).await.unwrap(), Vec::new());
            for _ in 0..RECORDS {
                acks.push(cluster.append(&appender, vec![b'x'; 200_000].into()).await.unwrap());
            }
            join_all(acks).await.into_iter().for_each(|ack| _ = ack.unwrap());
        });
        let dying = async {
            sleep(100 * MILLISECOND).await;
            let (_, disk) = primary.disk_named(lease.primary().disk).unwrap();
            refuse_writes(disk);
            disk.fail_reads(u64::MAX);
        };
        futures::join!(join_all(writers), dying);
        sleep(10 * SECOND).await;
        operator(&client, lease.primary().holder()).await;

        // This is longer than the grace period.
        sleep(6 * 60 * SECOND).await;
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert_eq!(count_records(&client).await, (1 + WRITERS * RECORDS, None), "{alarms:?}");
    });
}

#[test]
fn a_disk_that_dies_in_a_burst_needs_no_operator_if_the_others_are_quick() {
    expect_a_burst_to_be_readable(4 * MILLISECOND, async |_, _| {});
}

#[test]
fn a_disk_that_dies_in_a_burst_needs_no_operator_if_the_others_are_busy() {
    expect_a_burst_to_be_readable(160 * MILLISECOND, async |_, _| {});
}

#[test]
fn a_disk_that_dies_in_a_burst_costs_nothing_once_it_is_forgotten() {
    expect_a_burst_to_be_readable(160 * MILLISECOND, async |client, Holder { addr, disk }| {
        client.change(&Forget { addr, disk: Some(disk) }).await.unwrap();
    });
}

/// The primary's disk alone has the last record, and seals the lease with it. It dies before the chunk can be copied.
fn kill_the_only_holder(mut settings: Settings, operator: impl AsyncFnOnce(&Client, Holder) + 'static) {
    settings.chunkserver.store.cache_bytes = 0;
    Story::on(settings).as_operator().judging_losses().tell(async move |cluster, client| {
        let (appender, network) = (client.appender(PATH).await.unwrap(), cluster.world.network());
        cluster.append(&appender, "first".into()).await.unwrap().await.unwrap();
        let lease = cluster.lease(cluster.files()[0].id).unwrap();
        let [primary, secondaries @ ..] = cluster.replicas(&lease);
        cluster.servers.iter().for_each(|it| network.raise_firewall(&it.machine, &primary.machine));
        secondaries.iter().for_each(|it| it.stop(Stop::PowerCut));
        cluster.append(&appender, "second".into()).await.unwrap().await.unwrap();
        refuse_writes(&primary.disks[0].1);
        primary.disks[0].1.fail_reads(u64::MAX);
        network.heal();
        secondaries.iter().for_each(|it| it.restart());
        sleep(60 * SECOND).await;

        operator(&client, lease.primary().holder()).await;
        sleep(60 * SECOND).await;
        assert_eq!(count_records(&client).await, (2, None));
    });
}

#[test]
fn a_dead_disk_that_is_the_only_holder_needs_no_operator_if_its_commit_mark_is_final() {
    kill_the_only_holder(Settings::plain(1 << 20), async |_, _| {});
}

/// Some of a lease's disks go read-only together. They serve reads for twenty minutes more, and then their servers die.
fn expect_read_only_disks_to_be_copied(read_only_count: usize) {
    Story::on(Settings::plain(4096)).as_operator().judging_losses().tell(async move |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, "first".into()).await.unwrap().await.unwrap();
        let servers = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        servers[..read_only_count].iter().for_each(|server| refuse_writes(&server.disks[0].1));
        cluster.append(&appender, "second".into()).await.unwrap().await.unwrap();
        sleep(20 * 60 * SECOND).await;

        let alarms = client.call(&Status).await.unwrap().alarms;
        servers.iter().for_each(|server| server.stop(Stop::PowerCut));
        assert_eq!(count_records(&client).await, (2, None), "until then the alarms were {alarms:?}");
    });
}

#[test]
fn a_chunk_is_copied_when_two_of_its_disks_go_read_only() {
    expect_read_only_disks_to_be_copied(2);
}

#[test]
fn a_chunk_is_copied_when_all_of_its_disks_go_read_only() {
    expect_read_only_disks_to_be_copied(3);
}

#[test]
fn a_sealed_chunk_is_copied_when_all_of_its_disks_go_read_only() {
    Story::on(Settings::plain(4096)).as_operator().judging_losses().tell(async move |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, "first".into()).await.unwrap().await.unwrap();
        let servers = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        // The idle lease is given back, so its chunk is in the table with three holders.
        sleep(180 * SECOND).await;
        servers.iter().for_each(|server| refuse_writes(&server.disks[0].1));
        sleep(20 * 60 * SECOND).await;

        let alarms = client.call(&Status).await.unwrap().alarms;
        servers.iter().for_each(|server| server.stop(Stop::PowerCut));
        assert_eq!(count_records(&client).await, (1, None), "until then the alarms were {alarms:?}");
    });
}

/// Disks notice at different moments, so the other servers are down until all three have, and no copy can begin earlier.
#[test]
fn a_sealed_chunk_is_copied_after_all_of_its_disks_are_known_to_be_read_only() {
    Story::on(Settings::plain(4096)).as_operator().judging_losses().tell(async move |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, "first".into()).await.unwrap().await.unwrap();
        let servers = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        sleep(180 * SECOND).await;
        let others =
            || cluster.servers.iter().filter(|it| servers.iter().all(|server| server.addr != it.addr));
        others().for_each(|server| server.stop(Stop::PowerCut));
        servers.iter().for_each(|server| refuse_writes(&server.disks[0].1));
        sleep(60 * SECOND).await;
        others().for_each(|server| server.restart());
        sleep(20 * 60 * SECOND).await;

        let alarms = client.call(&Status).await.unwrap().alarms;
        servers.iter().for_each(|server| server.stop(Stop::PowerCut));
        assert_eq!(count_records(&client).await, (1, None), "until then the alarms were {alarms:?}");
    });
}

/// Only a primary's commit mark is final, so a second seal can't do without a secondary that made the first.
#[test]
fn the_alarm_names_a_dead_disk_that_is_the_only_holder_of_a_sealed_chunk() {
    let mut settings = Settings::plain(1 << 20);
    settings.chunkserver.store.cache_bytes = 0;
    Story::on(settings).as_operator().judging_losses().tell(async |cluster, client| {
        let (appender, network) = (client.appender(PATH).await.unwrap(), cluster.world.network());
        cluster.append(&appender, "first".into()).await.unwrap().await.unwrap();
        let lease = cluster.lease(cluster.files()[0].id).unwrap();
        let [primary, holder, other] = cluster.replicas(&lease);
        let others = [primary, other];
        others.iter().for_each(|it| it.disks[0].1.hang(sim_runtime::Hang::AllCalls));
        let second = cluster.append(&appender, "second".into()).await.unwrap();
        sleep(50 * MILLISECOND).await;
        cluster.servers.iter().for_each(|it| network.raise_firewall(&it.machine, &holder.machine));
        others.iter().for_each(|it| it.stop(Stop::PowerCut));
        others.iter().for_each(|it| it.disks[0].1.end_hang());
        while cluster.leaders_catalog().lease(lease.id).is_some() {
            sleep(100 * MILLISECOND).await;
        }
        refuse_writes(&holder.disks[0].1);
        holder.disks[0].1.fail_reads(u64::MAX);
        network.heal();
        others.iter().for_each(|it| it.restart());
        second.await.unwrap();
        sleep(60 * SECOND).await;

        let Holder { addr, disk } = lease.replicas[1].holder();
        let alarms = client.call(&Status).await.unwrap().alarms;
        let command = format!("`tallyfs server forget {addr} --disk {disk}`");
        assert!(alarms.iter().any(|alarm| alarm.contains(&command)), "{alarms:?}");
        client.change(&Forget { addr, disk: Some(disk) }).await.unwrap();
        sleep(60 * SECOND).await;
        assert_eq!(count_records(&client).await, (2, None));
    });
}
