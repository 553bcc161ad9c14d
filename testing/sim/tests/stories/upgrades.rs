//! A cluster that begins at the previous release's level keeps its data through the finalizing of the upgrade.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use client::{Client, ReadOptions};
use protocol::level::Level;
use protocol::messages::recovery::{AcceptLoss, GetLoss};
use protocol::messages::upgrade::GetUpgrade;
use runtime::sleep;
use sim_runtime::DiskLatency;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::restored_leases::move_to_new_addresses;
use crate::rolled_back_coordinators::{accept_loss, roll_back};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);
/// How long every call to a disk takes.
const DISK_STEP: Duration = Duration::from_micros(200);

fn unfinalized() -> Story {
    let mut settings = Settings::plain(4096);
    settings.cluster.level = Level::OLDEST_RUNNING.into();
    settings.disk = DiskLatency { call: DISK_STEP..=DISK_STEP, sync: DISK_STEP..=DISK_STEP };
    settings.coordinator.consensus.snapshot_after_bytes = 2000;
    Story::on(settings).as_operator()
}

async fn append(cluster: &Cluster, client: &Client, letters: &str) {
    let appender = client.appender(PATH).await.unwrap();
    for letter in letters.bytes() {
        cluster.append(&appender, vec![letter; 900].into()).await.unwrap().await.unwrap();
    }
}

async fn read(client: &Client) -> String {
    let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
    let mut letters = String::new();
    while let Some(record) = reader.next().await.unwrap() {
        letters.push(record.data[0].into());
    }
    letters
}

/// The level whose format number a node's directory would have after a power cut.
fn stored_level(node: &Node) -> Level {
    let (dir, volume) = &node.disks[0];
    let of_coordinator = volume.with_durable(dir.join("member"), |file| file[20] - 7);
    Level(of_coordinator.or_else(|| volume.with_durable(dir.join("identity"), |file| file[8] - 5)).unwrap())
}

pub fn stored_levels(cluster: &Cluster) -> BTreeSet<Level> {
    cluster.nodes().map(|node| stored_level(node)).collect()
}

fn cut_all_power(cluster: &Cluster) {
    cluster.nodes().for_each(|node| node.stop(Stop::PowerCut));
    cluster.nodes().for_each(Node::restart);
}

#[test]
fn finalizing_raises_every_directory_and_hands_the_open_leases_over() {
    unfinalized().tell(async |cluster, client| {
        cluster.keep_checking_levels();
        append(cluster, &client, "abcde").await;
        let lease = || cluster.lease(cluster.files()[0].id).unwrap().id;
        let old_lease = lease();
        // Some nodes may still be joining.
        sleep(SECOND).await;
        assert_eq!(stored_levels(cluster), [Level::OLDEST_RUNNING].into());

        cluster.finalize().await.unwrap();
        sleep(3 * SECOND).await;
        append(cluster, &client, "f").await;
        assert_ne!(lease(), old_lease);
        assert_eq!(stored_levels(cluster), [Level::NEWEST].into());
        cluster.finalize().await.expect("it is safe to repeat");

        cut_all_power(cluster);
        append(cluster, &client, "g").await;
        assert_eq!(read(&client).await, "abcdefg");
        assert_eq!(client.call(&GetUpgrade).await.unwrap().level, Level::NEWEST);
    });
}

#[test]
fn finalizing_waits_for_every_coordinator_but_not_for_a_server_that_is_down() {
    unfinalized().tell(async |cluster, client| {
        append(cluster, &client, "a").await;
        let (coordinator, server) = (&cluster.coordinators[2], &cluster.servers[0]);
        [coordinator, server].iter().for_each(|node| node.stop(Stop::Crash));
        sleep(10 * SECOND).await;
        let error = cluster.finalize().await.unwrap_err().to_string();
        assert!(error.contains(&format!("{} didn't answer", coordinator.addr)), "{error}");
        assert_eq!(cluster.level(), Level::OLDEST_RUNNING);

        coordinator.restart();
        sleep(3 * SECOND).await;
        cluster.finalize().await.unwrap();
        server.restart();
        sleep(5 * SECOND).await;
        assert_eq!(stored_levels(cluster), [Level::NEWEST].into());
        assert!(client.call(&GetUpgrade).await.unwrap().nodes.iter().all(|node| node.release.is_some()));
    });
}

/// Cuts every node's power after each call that `victim` makes to its disk while it raises its directory's format.
fn cut_power_at_each_step(victim: fn(&Cluster) -> Rc<Node>, draft: &'static str) {
    let cut_after = |steps: u32| {
        unfinalized().seed(steps.into()).tell(async move |cluster, client| {
            cluster.keep_checking_levels();
            append(cluster, &client, "abcdef").await;
            sleep(3 * SECOND).await;
            let victim = victim(cluster);
            let cutting = async {
                let (dir, volume) = &victim.disks[0];
                while volume.read(dir.join(draft)).is_none() {
                    sleep(DISK_STEP / 2).await;
                }
                sleep(DISK_STEP * steps).await;
                cut_all_power(cluster);
                stored_level(&victim)
            };
            let (_, left_at) = futures::join!(cluster.finalize(), cutting);
            append(cluster, &client, "g").await;
            cluster.finalize().await.unwrap();
            sleep(5 * SECOND).await;
            assert_eq!(read(&client).await, "abcdefg");
            assert_eq!(stored_levels(cluster), [Level::NEWEST].into());
            let files = cluster.nodes().flat_map(|node| node.disks[0].1.files());
            assert_eq!(files.filter(|(path, _)| path.to_string_lossy().contains("damaged-")).count(), 0);
            left_at
        })
    };
    let left_at = Vec::from_iter((0..12).map(cut_after));
    assert_eq!(
        [left_at[0], left_at[11]],
        [Level::OLDEST_RUNNING, Level::NEWEST],
        "the cuts span the migration"
    );
}

#[test]
fn a_power_cut_while_a_coordinator_raises_its_format_loses_nothing() {
    cut_power_at_each_step(|cluster| cluster.leader().clone(), "member.draft");
}

#[test]
fn a_power_cut_while_a_chunkserver_raises_its_format_loses_nothing() {
    let primary =
        |cluster: &Cluster| cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap())[0].clone();
    cut_power_at_each_step(primary, "identity.draft");
}

#[test]
fn accepting_a_loss_raises_an_old_catalog_to_the_level_of_its_disks() {
    unfinalized().tell(async |cluster, client| {
        append(cluster, &client, "ab").await;
        sleep(3 * SECOND).await;
        let images = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        cluster.finalize().await.unwrap();
        sleep(5 * SECOND).await;

        cluster.restore_coordinators(&images);
        sleep(15 * SECOND).await;
        assert_eq!(client.call(&GetUpgrade).await.unwrap().level, Level::OLDEST_RUNNING);
        let alarm = client.call(&GetLoss).await.unwrap().unwrap().alarm;
        client.change(&AcceptLoss { alarm, without_silent: false }).await.unwrap();
        assert_eq!(client.call(&GetUpgrade).await.unwrap().level, Level::NEWEST);
        sleep(15 * SECOND).await;
        assert_eq!(read(&client).await, "ab");
    });
}

#[test]
fn accepting_a_loss_takes_the_level_of_servers_at_addresses_that_the_catalog_lacks() {
    unfinalized().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        let upgrading_and_moving = async {
            cluster.finalize().await.unwrap();
            sleep(5 * SECOND).await;
            move_to_new_addresses(cluster, &cluster.servers).await;
        };
        roll_back(cluster, false, upgrading_and_moving).await;
        accept_loss(&client).await;
        assert_eq!(client.call(&GetUpgrade).await.unwrap().level, Level::NEWEST);
    });
}
