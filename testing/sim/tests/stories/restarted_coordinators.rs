//! How long writers stall when every coordinator restarts, by itself or with the whole site (S3, S18).

use std::time::Duration;

use client::{Appender, Client};
use protocol::messages::admin::Status;
use protocol::messages::members::ListMembers;
use runtime::{now, sleep};
use tallyfs_sim::{Cluster, Settings, Story};

use crate::rolled_back_coordinators::{PATH, SECOND};
use crate::witnesses::{cut_power, restart};

fn five_coordinators() -> Settings {
    Settings { coordinators: 5, disks_by_server: vec![1; 12], racks: 4, ..Settings::plain(1 << 20) }
}

async fn time_append(cluster: &Cluster, writer: &Appender) -> Duration {
    let began = now();
    cluster.append(writer, "record".into()).await.unwrap().await.unwrap();
    began.elapsed()
}

async fn running_writer(cluster: &Cluster, client: &Client) -> Appender {
    let writer = client.appender(PATH).await.unwrap();
    time_append(cluster, &writer).await;
    writer
}

/// Appends for 40 s, and fails if any append takes a tenth of a second, or if the lease ends.
async fn expect_no_stall(cluster: &Cluster, client: &Client, writer: &Appender) {
    for _ in 0..160 {
        let time = time_append(cluster, writer).await;
        assert!(time < SECOND / 10, "an append took {time:?}");
        sleep(SECOND / 4).await;
    }
    assert_eq!(client.call(&Status).await.unwrap().failover_count, 0);
}

#[test]
fn a_writer_outlasts_coordinators_that_take_half_a_minute_to_load_their_snapshots() {
    let mut settings = Settings::plain(1 << 20);
    settings.coordinator.consensus.snapshot_after_bytes = 8 << 10;
    settings.coordinator.consensus.segment_bytes = 8 << 10;
    Story::on(settings).tell(async |cluster, client| {
        for nth in 0..100 {
            client.make_directory(&format!("/{nth:0>250}").repeat(12)).await.unwrap();
        }
        sleep(2 * SECOND).await;
        let writer = running_writer(cluster, &client).await;
        cut_power(&cluster.coordinators);
        for (_, disk) in cluster.coordinators.iter().map(|member| &member.disks[0]) {
            disk.set_read_rate(Some(disk.files().iter().map(|(_, bytes)| *bytes as u64).sum::<u64>() / 30));
        }
        restart(&cluster.coordinators);
        let loading = async {
            sleep(20 * SECOND).await;
            let listing = runtime::timeout(SECOND, client.call(&ListMembers)).await;
            assert!(!matches!(listing, Ok(Ok(_))), "a member has loaded its snapshot already");
        };
        futures::join!(expect_no_stall(cluster, &client, &writer), loading);
    });
}

#[test]
fn a_writer_outlasts_the_wait_of_restarted_coordinators_for_a_dead_one() {
    Story::on(Settings { secured: true, ..five_coordinators() }).as_operator().tell(
        async |cluster, client| {
            let writer = running_writer(cluster, &client).await;
            cut_power(&cluster.coordinators);
            restart(&cluster.coordinators[1..]);
            expect_no_stall(cluster, &client, &writer).await;
        },
    );
}

/// Gives how long after the power returns a writer goes on, whose primary stays dead with that many coordinators.
fn stall_after_a_power_cut(settings: Settings, dead_coordinators: usize) -> Duration {
    Story::on(settings).after(15 * SECOND).tell(async move |cluster, client| {
        let writer = running_writer(cluster, &client).await;
        let [primary, ..] = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        cut_power(&cluster.servers);
        cut_power(&cluster.coordinators);
        sleep(2 * SECOND).await;
        cluster.servers.iter().filter(|it| it.addr != primary.addr).for_each(|it| it.restart());
        restart(&cluster.coordinators[dead_coordinators..]);
        let stall = time_append(cluster, &writer).await;
        eprintln!("the writer went on {stall:?} after the power");
        stall
    })
}

#[test]
fn after_a_power_cut_leases_run_out_while_the_coordinators_wait_for_a_dead_one() {
    assert!(stall_after_a_power_cut(five_coordinators(), 0) < 13 * SECOND);
    assert!(stall_after_a_power_cut(five_coordinators(), 1) < 35 * SECOND);
}

#[test]
fn four_coordinators_that_tolerate_one_old_image_resume_writers_within_15_seconds_of_the_power() {
    let mut settings = five_coordinators();
    settings.coordinator.consensus.old_images_tolerated = 1;
    assert!(stall_after_a_power_cut(settings.clone(), 1) < 15 * SECOND);
    // Three can't rule out the loss of an entry with even one old image.
    assert!(stall_after_a_power_cut(settings, 2) > 25 * SECOND);
}
