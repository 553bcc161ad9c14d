//! One disk's log that reads as zeros from some commit group on (S10).

use std::ops::Range;
use std::rc::Rc;

use client::Client;
use protocol::Handle;
use protocol::messages::admin::Status;
use runtime::disk::{self, BLOCK_BYTES, Mode};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node};

use crate::hidden_losses::story::*;

pub const ALL: Range<usize> = 0..usize::MAX;

/// Zeroes these bytes of the log, which are counted from the start of the group that has a frame.
pub fn zero_log(server: &Node, handle: Handle, frame: usize, bytes: Range<usize>) {
    let replica = server.stored_replica(handle).unwrap();
    let (segment, position) = replica.places(frame * FRAME_BYTES).remove(0);
    let sectors = bytes.step_by(512).map(|at| position / BLOCK_BYTES * BLOCK_BYTES + at);
    assert!(sectors.take_while(|at| replica.disk.zero_sector(&segment, *at)).count() >= 8);
}

#[test]
fn zeros_at_the_end_of_one_log_need_no_operator_while_the_other_two_are_sound() {
    // The last two spare the group's first table, and the filler after the group.
    for (frame, bytes) in [(2, ALL), (0, ALL), (2, 512..usize::MAX), (2, 0..BLOCK_BYTES)] {
        for (slot, letters) in [(0, "abc"), (2, "abc"), (1, ALPHABET)] {
            let bytes = bytes.clone();
            usual().tell(async move |cluster, client| {
                let (lease, servers) = append(cluster, &client, letters).await;
                let last = lease.id.handle(lease.first + letters.len() as u32 / 4);
                let frame = frame.min(letters.len() % 4 - 1);
                while_down(&servers, || zero_log(&servers[slot], last, frame, bytes));
                expect_a_healthy_file(&client, letters).await;
            });
        }
    }
}

/// Has "abcd" acknowledged, and then gives two servers images from when they had only "ab". `damage` gets all three.
async fn go_back_on_two_disks(cluster: &Cluster, client: &Client, damage: impl FnOnce(Handle, &[Rc<Node>])) {
    let (lease, servers) = append(cluster, client, "ab").await;
    let images = servers.each_ref().map(|server| server.images());
    stop_reports(cluster, &servers[0]);
    append(cluster, client, "cd").await;
    while_down(&servers, || {
        (0..2).for_each(|slot| servers[slot].restore(&images[slot]));
        damage(lease.id.handle(lease.first), &servers);
    });
    heal_and_lose_heartbeats(cluster);
    sleep(60 * SECOND).await;
}

pub async fn expect_no_hidden_loss(client: &Client) {
    let ((letters, error), status) = (read(client).await, client.call(&Status).await.unwrap());
    assert!(error.is_some() && !status.alarms.is_empty(), "the file ends in silence after {letters}");
}

#[test]
fn one_old_image_does_not_end_a_chunk_beside_a_zeroed_log() {
    usual().tell_twins(async |cluster, client| {
        go_back_on_two_disks(cluster, &client, |handle, servers| {
            servers[1].disks[0].1.wipe();
            zero_log(&servers[2], handle, 2, ALL);
        })
        .await;
        expect_no_hidden_loss(&client).await;
    });
}

/// Only two disks are harmed. The third is sound, and isn't mounted at first.
#[test]
fn a_seal_that_waits_beside_a_zeroed_log_keeps_the_records_of_a_disk_that_is_mounted_late() {
    usual().tell_twins(async |cluster, client| {
        let (first, servers, old) = append_after_an_image(cluster, &client).await;
        let real = servers[1].images();
        while_down(&servers, || {
            servers[0].restore(&old);
            servers[1].disks[0].1.wipe();
            zero_log(&servers[2], first, 2, ALL);
        });
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
        while_down(&servers[1..2], || servers[1].restore(&real));
        expect_a_healthy_file(&client, ALPHABET).await;
    });
}

/// The third disk's first table of "c" is left, or else its later groups are.
#[test]
fn two_old_images_do_not_end_a_chunk_while_a_zeroed_log_shows_that_it_went_on() {
    for bytes in [512..usize::MAX, 0..2 * BLOCK_BYTES] {
        usual().tell(async move |cluster, client| {
            go_back_on_two_disks(cluster, &client, |handle, it| zero_log(&it[2], handle, 2, bytes)).await;
            expect_no_hidden_loss(&client).await;
        });
    }
}

/// A start has zeros in place of what it can't read, but those aren't a loss.
#[test]
fn two_old_images_do_not_end_a_chunk_beside_a_log_whose_end_is_unreadable() {
    usual().tell(async |cluster, client| {
        let mut third = None;
        go_back_on_two_disks(cluster, &client, |handle, servers| {
            let replica = servers[2].stored_replica(handle).unwrap();
            let (segment, position) = replica.places(2 * FRAME_BYTES).remove(0);
            let sectors = (position / BLOCK_BYTES * BLOCK_BYTES..).step_by(512).take(48);
            sectors.for_each(|at| assert!(replica.disk.make_bad_sector(&segment, at)));
            third = Some(servers[2].clone());
        })
        .await;
        expect_no_hidden_loss(&client).await;
        third.unwrap().disks[0].1.clear_bad_sectors();
        expect_a_healthy_file(&client, "abcd").await;
    });
}

/// Cuts the log off so many bytes into the group that has a frame. The server must be stopped before it writes again.
async fn cut_log(server: &Node, handle: Handle, frame: usize, bytes: usize) {
    let (segment, position) = server.stored_replica(handle).unwrap().places(frame * FRAME_BYTES).remove(0);
    let cutting = async move {
        let file = disk::open(&segment, Mode::Update).await?;
        file.set_length((position / BLOCK_BYTES * BLOCK_BYTES + bytes) as u64).await?;
        file.sync().await
    };
    server.machine.run(cutting).await.unwrap();
}

#[test]
fn a_log_that_is_cut_off_needs_no_operator_while_the_other_two_are_sound() {
    for (frame, bytes) in
        [(0, 0), (1, 512), (2, 0), (2, 100), (2, 512), (2, BLOCK_BYTES), (2, 2 * BLOCK_BYTES)]
    {
        for slot in [0, 2] {
            usual().tell(async move |cluster, client| {
                let (lease, servers) = append(cluster, &client, "abc").await;
                cut_log(&servers[slot], lease.id.handle(lease.first), frame, bytes).await;
                while_down(&servers, || {});
                expect_a_healthy_file(&client, "abc").await;
            });
        }
    }
}

#[test]
fn a_zeroed_log_holds_up_a_seal_only_until_its_bad_sector_reads_again() {
    usual().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abc").await;
        let handle = lease.id.handle(lease.first);
        while_down(&servers, || {
            let replica = servers[2].stored_replica(handle).unwrap();
            let (segment, position) = replica.places(2 * FRAME_BYTES).remove(0);
            zero_log(&servers[2], handle, 2, ALL);
            assert!(replica.disk.make_bad_sector(&segment, position));
        });
        sleep(60 * SECOND).await;
        expect_no_hidden_loss(&client).await;
        servers[2].disks[0].1.clear_bad_sectors();
        expect_a_healthy_file(&client, "abc").await;
    });
}

/// Has "abc" acknowledged, and leaves one sound replica of it.
async fn wipe_one_disk_and_zero_a_log(cluster: &Cluster, client: &Client) {
    let (lease, servers) = append(cluster, client, "abc").await;
    while_down(&servers, || {
        servers[1].disks[0].1.wipe();
        zero_log(&servers[2], lease.id.handle(lease.first), 2, ALL);
    });
    sleep(60 * SECOND).await;
}

async fn recover_from_one_sound_replica(cluster: &Rc<Cluster>, client: Client) {
    wipe_one_disk_and_zero_a_log(cluster, &client).await;
    expect_a_healthy_file(&client, "abc").await;
}

#[test]
#[should_panic(expected = "and no other disk can give it")] // Known bug H63
fn a_zeroed_log_beside_a_wiped_disk_needs_no_operator() {
    usual().trusting_restarts().tell(recover_from_one_sound_replica);
}

#[test]
#[should_panic(expected = "and no other disk can give it")] // Known bug H63
fn a_zeroed_log_beside_a_wiped_disk_needs_only_that_disk_forgotten_on_the_defaults() {
    usual().forgetting_what_is_gone().tell(recover_from_one_sound_replica);
}

#[test]
fn giving_up_on_a_zeroed_log_beside_a_wiped_disk_loses_nothing() {
    usual().tell_twins(async |cluster, client| {
        wipe_one_disk_and_zero_a_log(cluster, &client).await;
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, "abc").await;
    });
}

#[test]
fn two_images_from_before_a_lease_do_not_end_it_beside_a_zeroed_log() {
    usual().tell(async |cluster, client| {
        sleep(5 * SECOND).await;
        let old = Vec::from_iter(cluster.servers.iter().map(|it| (it.addr.clone(), it.images())));
        client.appender("/other").await.unwrap().append("x").await.unwrap().await.unwrap();
        sleep(100 * SECOND).await;
        let (lease, servers) = append(cluster, &client, "ab").await;
        while_down(&servers, || {
            servers[..2]
                .iter()
                .for_each(|it| it.restore(&old.iter().find(|old| old.0 == it.addr).unwrap().1));
            zero_log(&servers[2], lease.id.handle(lease.first), 0, ALL);
        });
        sleep(60 * SECOND).await;
        expect_no_hidden_loss(&client).await;
    });
}

/// Every server stops while only the primary has "c", which then rots.
#[test]
fn rot_in_a_frame_that_only_one_disk_synced_needs_no_operator() {
    // The second is in the frame's header.
    for position in [600, 2] {
        usual().tell(async move |cluster, client| {
            let (lease, servers) = append(cluster, &client, "ab").await;
            let (writer, network) = (cluster.client(), cluster.world.network());
            stop_reports(cluster, &servers[0]);
            servers[1..].iter().for_each(|it| network.raise_firewall(&servers[0].machine, &it.machine));
            let appender = writer.appender(PATH).await.unwrap();
            let record = vec![b'c'; FRAME_BYTES - protocol::frame::HEADER_BYTES];
            let _sent = cluster.append(&appender, record.into()).await.unwrap();
            sleep(SECOND / 20).await;
            while_down(&servers, || {
                let replica = servers[0].stored_replica(lease.id.handle(lease.first)).unwrap();
                assert_eq!(replica.length, 3 * FRAME_BYTES);
                replica.rot(2 * FRAME_BYTES + position);
            });
            servers[1..].iter().for_each(|it| network.lower_firewall(&servers[0].machine, &it.machine));
            heal_and_lose_heartbeats(cluster);
            expect_a_healthy_file(&client, "abc").await;
            expect_notices_of_one_denial(&client, 0).await;
        });
    }
}

pub async fn expect_notices_of_one_denial(client: &Client, count: usize) {
    let notices = client.call(&Status).await.unwrap().notices;
    let named = notices.iter().filter(|it| it.contains(PATH) && it.contains("on the word of one disk"));
    assert_eq!(named.count(), count, "{notices:?}");
}

#[test]
fn a_seal_from_one_fresh_image_beside_two_wiped_disks_has_a_notice() {
    usual().tell_twins(async |cluster, client| {
        go_back_on_two_disks(cluster, &client, |_, it| it[1..].iter().for_each(|it| it.disks[0].1.wipe()))
            .await;
        expect_notices_of_one_denial(&client, 1).await;
    });
}
