//! Servers that keep their logs on another device, and come back without them (S10).

use client::Client;
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::hidden_losses::story::*;
use crate::hidden_losses::zeroed_logs::expect_notices_of_one_denial;

fn with_log_devices() -> Settings {
    Settings { has_log_devices: true, ..Settings::plain(CHUNK_BYTES) }
}

fn lose_log(server: &Node) {
    server.log_device.as_ref().unwrap().wipe();
}

#[test]
fn one_lost_log_device_needs_no_operator() {
    Story::on(with_log_devices()).damaging_disks().tell(async |cluster, client| {
        let (_, servers) = append(cluster, &client, "abc").await;
        while_down(&servers, || lose_log(&servers[0]));
        sleep(60 * SECOND).await;
        expect_a_healthy_file(&client, "abc").await;
    });
}

#[test]
fn two_lost_log_devices_need_no_operator() {
    Story::on(with_log_devices()).damaging_disks().tell(async |cluster, client| {
        let (_, servers) = append(cluster, &client, "abc").await;
        while_down(&servers, || servers[..2].iter().for_each(|it| lose_log(it)));
        sleep(60 * SECOND).await;
        expect_a_healthy_file(&client, "abc").await;
        expect_notices_of_one_denial(&client, 1).await;
    });
}

fn finalizing_late() -> Settings {
    let mut settings = with_log_devices();
    settings.coordinator.repair.finalize_delay = 20 * SECOND;
    settings
}

async fn lose_the_log_of_the_only_holder(cluster: &Cluster, client: &Client, slot: usize) {
    let (_, mut servers) = append(cluster, client, "ab").await;
    servers.swap(0, slot);
    // A third record reaches only the disk of the replica in that slot, which then seals the lease alone.
    let appender = client.appender(PATH).await.unwrap();
    let devices = || servers[1..].iter().map(|it| it.log_device.as_ref().unwrap());
    devices().for_each(|device| device.hang(sim_runtime::Hang::AllCalls));
    let record = vec![b'c'; FRAME_BYTES - protocol::frame::HEADER_BYTES];
    let resent = cluster.append(&appender, record.into()).await.unwrap();
    sleep(SECOND / 10).await;
    servers[1..].iter().for_each(|server| server.stop(Stop::PowerCut));
    devices().for_each(|device| device.end_hang());
    resent.await.unwrap();
    sleep(SECOND).await;
    while_down(&servers[..1], || lose_log(&servers[0]));
    servers[1..].iter().for_each(|server| server.restart());
    sleep(30 * SECOND).await;
}

#[test]
fn a_chunk_is_sealed_again_once_its_only_holder_has_lost_its_log_device() {
    Story::on(finalizing_late()).damaging_disks().tell(async |cluster, client| {
        sleep(5 * SECOND).await;
        lose_the_log_of_the_only_holder(cluster, &client, 0).await;
        expect_a_healthy_file(&client, "abc").await;
    });
}

#[test]
fn a_primary_that_loses_a_frame_beyond_its_last_commit_mark_needs_no_operator() {
    Story::on(finalizing_late()).damaging_disks().tell(async |cluster, client| {
        lose_the_log_of_the_only_holder(cluster, &client, 0).await;
        expect_a_healthy_file(&client, "abc").await;
    });
}

/// A disk's first health check records its replicas' lengths. A frame below a recorded length is lost as a rotten one is.
#[test]
fn the_alarm_names_an_only_holder_that_had_recorded_the_frame_which_it_lost() {
    Story::on(finalizing_late()).damaging_disks().tell(async |cluster, client| {
        lose_the_log_of_the_only_holder(cluster, &client, 1).await;
        give_up_as_the_alarm_says(&client).await;
        expect_a_healthy_file_past_losses(&client, "abc").await;
        assert!(read_between_losses(&client).await.len() > 1, "a reader passed the void in silence");
    });
}
