//! Clusters that were stored at levels 0 and 1 start with this release, under faults and on old images.

use std::time::Duration;

use client::{Client, Error};
use protocol::level::{Added, Level};
use protocol::messages::admin::Status;
use protocol::messages::recovery::{Resume, Suspended};
use protocol::messages::upgrade::GetUpgrade;
use runtime::sleep;
use tallyfs_sim::{Cluster, Settings, Stop, StoredCluster, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND, append, read};
use crate::rolled_back_coordinators::{accept_loss, has_lost_history};
use crate::upgrades::stored_levels;

/// A story whose cluster has just been started on the disks that were stored under this name.
pub fn stored(name: &'static str) -> Story {
    Story::on(Settings { stored: Some(name), ..Settings::plain(CHUNK_BYTES) }).damaging_disks().as_operator()
}

fn put_coordinators_back_to(cluster: &Cluster, name: &str) {
    cluster.restore_coordinators(&StoredCluster::load(name).images_of(&cluster.coordinators));
}

/// The stored file has "abcde" in a sealed lease, and "fg" in an open one.
async fn expect_a_whole_cluster(cluster: &Cluster, client: &Client) {
    sleep(30 * SECOND).await;
    append(cluster, client, "h").await;
    sleep(30 * SECOND).await;
    assert_eq!(read(client).await, ("abcdefgh".to_owned(), None));
    let numbers = client.numbers(PATH).await.unwrap();
    assert_eq!((numbers.start.0, numbers.end.0), (0, 8));
    assert_eq!(client.call(&GetUpgrade).await.unwrap().level, Level::OLDEST_RUNNING);
    assert_eq!(stored_levels(cluster), [Level::OLDEST_RUNNING].into());
    let status = client.call(&Status).await.unwrap();
    assert!(status.healthy, "{:?}", status.alarms);
}

#[test]
fn an_old_cluster_rises_to_level_2_by_itself_and_no_further() {
    for name in ["level-0", "level-1"] {
        stored(name).tell(async |cluster, client| {
            expect_a_whole_cluster(cluster, &client).await;
            cluster.finalize().await.unwrap();
            append(cluster, &client, "i").await;
            assert_eq!(read(&client).await, ("abcdefghi".to_owned(), None));
        });
    }
}

#[test]
fn power_cuts_during_the_migration_lose_nothing() {
    for name in ["level-0", "level-1"] {
        stored(name).tell_each(0..6, async |cluster, client| {
            while cluster.level() < Level::OLDEST_RUNNING {
                sleep(SECOND / 1000).await;
            }
            let (random, nodes) = (cluster.random(), [&cluster.coordinators[..], &cluster.servers].concat());
            for longest in [10, 100, 3000, 3000] {
                sleep(random.time(Duration::ZERO..=Duration::from_millis(longest))).await;
                for node in nodes.iter().filter(|_| random.one_in(2)) {
                    node.stop(Stop::PowerCut);
                    node.restart();
                }
            }
            expect_a_whole_cluster(cluster, &client).await;
        });
    }
}

#[test]
fn no_disks_format_rises_until_its_server_has_registered() {
    stored("level-0").tell(async |cluster, client| {
        cluster.coordinators.iter().for_each(|node| node.stop(Stop::Crash));
        sleep(120 * SECOND).await;
        assert_eq!(stored_levels(cluster), [Level::OLDEST].into());
        cluster.coordinators.iter().for_each(|node| node.restart());
        expect_a_whole_cluster(cluster, &client).await;
    });
}

#[test]
fn old_images_raise_the_alarm_though_they_are_migrated_first() {
    for (early, later) in [("level-0", "level-0-later"), ("level-1", "level-1-later")] {
        stored(later).tell(async move |cluster, client| {
            put_coordinators_back_to(cluster, early);
            sleep(30 * SECOND).await;
            assert!(has_lost_history(&client).await);
            assert!(matches!(client.stat(PATH).await, Err(Error::Unavailable(_))));
        });
    }
}

#[test]
fn a_rule_that_level_0_lifted_and_lost_is_suspended() {
    stored("level-0-rule-lifted").tell(async |cluster, client| {
        put_coordinators_back_to(cluster, "level-0-rule");
        sleep(30 * SECOND).await;
        accept_loss(&client).await;
        sleep(900 * SECOND).await;
        assert_eq!(read(&client).await.0, "a", "the lifted rule has dropped records");
        let alarms = client.call(&Status).await.unwrap().alarms.concat();
        assert!(alarms.contains("--resume retention") && alarms.contains("--resume trash"), "{alarms}");
        client.change(&Resume(Added, Suspended::Retention)).await.unwrap();
        sleep(900 * SECOND).await;
        assert_eq!(read(&client).await.0, "", "the rule was never in force");
    });
}

/// Had the lost history trimmed the file before it was numbered, its numbers would name other records.
#[test]
fn images_from_before_there_were_numbers_give_no_number_to_a_second_record() {
    for (lost, has_silent_servers) in
        ["level-0-finalized", "level-0-later"].map(|it| [(it, false), (it, true)]).concat()
    {
        stored(lost).tell(async move |cluster, client| {
            sleep(30 * SECOND).await;
            let given = client.numbers(PATH).await.unwrap();
            assert_eq!((given.start.0, given.end.0), (0, 12));

            // The images have an open lease, which a leader that hears from no server would end.
            let silent = if has_silent_servers { &cluster.servers[..] } else { &[] };
            silent.iter().for_each(|node| node.stop(Stop::Crash));
            put_coordinators_back_to(cluster, "level-0");
            sleep(60 * SECOND).await;
            silent.iter().for_each(|node| node.restart());
            sleep(15 * SECOND).await;
            accept_loss(&client).await;
            sleep(60 * SECOND).await;
            let numbers = client.numbers(PATH).await.unwrap();
            assert!(
                given.end <= numbers.start && numbers.start < numbers.end,
                "{given:?}, and then {numbers:?}"
            );
        });
    }
}

#[test]
fn a_directory_of_level_0_can_be_restored() {
    stored("level-0").tell(async |cluster, client| {
        cluster.coordinators.iter().for_each(|node| node.stop(Stop::Crash));
        let (node, members) = (cluster.coordinators[0].clone(), cluster.coordinator_addrs());
        let (machine, all) = (node.machine.clone(), cluster.coordinators.clone());
        let restoring = async move {
            let mut backup = coordinator::Backup::read(&node.disks[0].0).await.unwrap();
            assert_eq!(backup.machine.level(), Level::OLDEST);
            backup.machine.mark_restored();
            all.iter().for_each(|node| node.disks[0].1.wipe());
            let identity = rpc::Identity::outsider().to_coordinators();
            backup.restore(&node.disks[0].0, &node.addr, &members, identity).await.unwrap();
        };
        machine.run(restoring).await;
        machine.cut_power();
        cluster.coordinators.iter().for_each(|node| node.restart());
        sleep(30 * SECOND).await;
        cluster.accept_loss(&client).await;
        sleep(60 * SECOND).await;
        assert_eq!(read(&client).await.0, "abcdefg");
        assert_eq!(client.call(&GetUpgrade).await.unwrap().level, Level::OLDEST_RUNNING);
    });
}
