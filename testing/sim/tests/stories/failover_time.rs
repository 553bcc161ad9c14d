//! What an append waits for when its primary is killed.

use std::time::Duration;

use client::ReadOptions;
use coordinator::catalog::Catalog;
use futures::future::join_all;
use protocol::LeaseId;
use runtime::{Task, sleep};
use sim_runtime::DiskLatency;
use tallyfs_sim::{Settings, Stop, Story};

use crate::hidden_losses::story::{PATH, SECOND, append};

const SYNC: Duration = Duration::from_millis(20);
/// All of them together take 3 to 6 ms.
const ROUND_TRIPS: Duration = Duration::from_millis(8);

/// One ends the lease, one seals it, two witness its successor, one names the new replicas' files, and a disk's first commit group takes three.
/// A ninth is allowed only if the log shows another entry, of progress or of stamps, that the failover's two could have waited behind.
#[test]
fn an_append_across_the_kill_of_its_primary_waits_for_eight_syncs() {
    let mut undisturbed = 0;
    for seed in 0..3 {
        // Stamps are logged a quarter of a second apart, so the last of these tends to meet them.
        for after_entry in [None, Some(2 * SYNC), Some(10 * SYNC)] {
            let (took, entries) = append_across_a_kill(seed, after_entry);
            let limit = if entries == 2 { 8 * SYNC } else { 9 * SYNC } + ROUND_TRIPS;
            assert!(
                took < limit,
                "seed {seed}, {after_entry:?}: the append took {took:?} and {entries} entries"
            );
            undisturbed += u32::from(entries == 2);
        }
    }
    assert!(undisturbed >= 3, "only {undisturbed} failovers had the log to themselves");
}

/// Gives how long the append took, and how many entries were logged from the kill until the lease was sealed.
fn append_across_a_kill(seed: u64, after_entry: Option<Duration>) -> (Duration, u64) {
    let mut settings = Settings::plain(1 << 20);
    settings.disk.sync = SYNC..=SYNC;
    Story::on(settings).seed(seed).tell(async move |cluster, client| {
        let (_, [primary, ..]) = append(cluster, &client, "a").await;
        let appender = client.appender(PATH).await.unwrap();
        for _ in 0..10 {
            sleep(SECOND / 3).await;
            cluster.append(&appender, "b".into()).await.unwrap().await.unwrap();
        }
        let logged = || cluster.leaders_catalog().log_position().index.0;
        if let Some(delay) = after_entry {
            let before = logged();
            while logged() == before {
                sleep(SYNC).await;
            }
            sleep(delay).await;
            cluster.append(&appender, "b".into()).await.unwrap().await.unwrap();
        }
        let lease = cluster.lease(cluster.files()[0].id).unwrap().id;
        let (before, killed) = (logged(), runtime::now());
        primary.stop(Stop::Crash);
        let appending = async {
            cluster.append(&appender, "c".into()).await.unwrap().await.unwrap();
            killed.elapsed()
        };
        let counting = async {
            while cluster.leaders_catalog().lease(lease).is_some() {
                sleep(SYNC / 10).await;
            }
            logged() - before
        };
        futures::join!(appending, counting)
    })
}

/// The killed server is in about 1,800 leases, so most of them wait for their turn to be failed over.
#[test]
fn the_seals_of_followers_that_have_read_everything_give_way_to_a_backlog_of_failovers() {
    let mut settings = Settings { files: 2400, disks_by_server: vec![1; 4], ..Settings::plain(1 << 20) };
    settings.disk.sync = SYNC / 20..=SYNC / 20;
    Story::on(settings).run(async |cluster| {
        let (client, files) = (cluster.client(), cluster.files());
        let append_to = async |path: &str| {
            let appender = client.appender(path).await.unwrap();
            cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
        };
        for some in files.chunks(100) {
            join_all(some.iter().map(|file| append_to(&file.path))).await;
        }
        let victim = cluster.servers[0].clone();
        let mut leases = Vec::from_iter(files.iter().map(|file| (file, cluster.lease(file.id).unwrap())));
        leases.retain(|(_, lease)| cluster.replicas(lease).iter().any(|it| it.name() == victim.name()));
        let followed = &leases[..10];
        let mut followers = Vec::new();
        for (file, _) in followed {
            let options = ReadOptions { follow: true, ..ReadOptions::default() };
            let mut reader = client.reader(&file.path, options).await.unwrap();
            reader.next().await.unwrap().unwrap();
            followers.push(Task::spawn(async move { reader.next().await.unwrap().unwrap() }));
        }
        let slow = DiskLatency { sync: 2 * SYNC..=2 * SYNC, ..DiskLatency::default() };
        cluster.coordinators.iter().flat_map(|it| it.volumes()).for_each(|it| it.set_latency(slow.clone()));
        sleep(3 * SECOND).await;

        victim.stop(Stop::Crash);
        let mut has_seen_seal = false;
        while let catalog = cluster.leaders_catalog()
            && leases.iter().any(|it| catalog.lease(it.1.id).is_some_and(|it| it.stage.is_open()))
        {
            for (_, lease) in followed.iter().filter(|it| catalog.lease(it.1.id).is_none()) {
                has_seen_seal = true;
                assert!(
                    catalog.provisional(lease.id).is_some(),
                    "a seal was finalized ahead of the failovers"
                );
            }
            sleep(SYNC / 2).await;
        }
        assert!(has_seen_seal);
        join_all(followed.iter().map(|(file, _)| append_to(&file.path))).await;
        join_all(followers).await;
    });
}

/// The server says nothing, so every request to it waits. Its 800 seals mustn't wait for it in turn, 64 at a time.
#[test]
fn the_seals_of_a_server_that_lost_its_power_do_not_each_wait_for_it_and_share_their_entries() {
    let mut settings = Settings { files: 1600, disks_by_server: vec![1; 4], ..Settings::plain(1 << 20) };
    settings.disk.sync = SYNC / 20..=SYNC / 20;
    Story::on(settings).run(async |cluster| {
        let (client, files) = (cluster.client(), cluster.files());
        let append_to = async |path: &str| {
            let appender = client.appender(path).await.unwrap();
            cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
        };
        for some in files.chunks(100) {
            join_all(some.iter().map(|file| append_to(&file.path))).await;
        }
        sleep(3 * SECOND).await;
        let victim = cluster.servers[0].clone();
        let mut leases = Vec::from_iter(files.iter().map(|file| cluster.lease(file.id).unwrap()));
        leases.retain(|lease| cluster.replicas(lease).iter().any(|it| it.name() == victim.name()));

        victim.stop(Stop::PowerCut);
        let first_entry = cluster.leaders_catalog().log_position().index.0;
        let time_until = async |is_done: fn(&Catalog, LeaseId) -> bool| {
            let began = runtime::now();
            while let catalog = cluster.leaders_catalog()
                && !leases.iter().all(|it| is_done(&catalog, it.id))
            {
                sleep(SYNC).await;
            }
            began.elapsed()
        };
        let sealing = time_until(|catalog, lease| catalog.lease(lease).is_none()).await;
        let finalizing = time_until(|catalog, lease| catalog.provisional(lease).is_none()).await;
        let entries = cluster.leaders_catalog().log_position().index.0 - first_entry;
        println!(
            "{} leases took {sealing:?} to seal, {finalizing:?} to finalize, and {entries} entries",
            leases.len()
        );
        assert!(finalizing < SECOND * 2 / 3 && entries < leases.len() as u64 / 3);
    });
}
