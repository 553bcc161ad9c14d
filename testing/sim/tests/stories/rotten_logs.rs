//! Rot and bad sectors at the end of a disk's log, which a start can't tell from a torn write.

use std::rc::Rc;
use std::time::Duration;

use client::{Client, ReadOptions, Start};
use protocol::messages::admin::Status;
use protocol::{Handle, Lease, Offset};
use runtime::disk::BLOCK_BYTES;
use runtime::sleep;
use sim_runtime::Volume;
use tallyfs_sim::{Cluster, Node, Place, Settings, Stop, Story};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);
const FRAME_BYTES: usize = 1024;

fn usual() -> Story {
    Story::on(Settings::plain(1 << 20)).judging_losses()
}

/// Appends a record for each letter, one at a time, so that each has a commit group of its own.
async fn append(cluster: &Cluster, client: &Client, letters: &str) -> (Lease, [Rc<Node>; 3]) {
    let appender = client.appender(PATH).await.unwrap();
    for letter in letters.bytes() {
        let record = vec![letter; FRAME_BYTES - protocol::frame::HEADER_BYTES];
        cluster.append(&appender, record.into()).await.unwrap().await.unwrap();
    }
    let lease = cluster.lease(cluster.files()[0].id).unwrap();
    let replicas = cluster.replicas(&lease);
    (lease, replicas)
}

async fn read_from(client: &Client, from: Start) -> Result<String, client::Error> {
    let mut reader = client.reader(PATH, ReadOptions { from, ..ReadOptions::default() }).await?;
    let mut letters = String::new();
    while let Some(record) = reader.next().await? {
        letters.push(record.data[0].into());
    }
    Ok(letters)
}

async fn expect_after_a_while(client: &Client, letters: &str) {
    sleep(120 * SECOND).await;
    let (read, status) =
        (read_from(client, Start::Offset(Offset(0))).await, client.call(&Status).await.unwrap());
    assert_eq!(read.as_deref(), Ok(letters), "healthy: {}, alarms: {:?}", status.healthy, status.alarms);
}

fn disk(server: &Node) -> &Volume {
    &server.disks[0].1
}

fn first_chunk(lease: &Lease) -> Handle {
    lease.id.handle(lease.first)
}

/// Where the commit group begins that has this frame.
fn table_of(server: &Node, handle: Handle, frame: usize) -> Place {
    let (segment, offset) = server.stored_replica(handle).unwrap().places(frame * FRAME_BYTES).remove(0);
    assert!(store::SegmentId::at(&segment).is_some());
    (segment, offset / BLOCK_BYTES * BLOCK_BYTES)
}

fn rot_table(server: &Node, lease: &Lease, frame: usize) {
    let (segment, offset) = table_of(server, first_chunk(lease), frame);
    assert!(disk(server).rot(segment, offset + 40));
    disk(server).evict();
}

fn rot_frame(server: &Node, handle: Handle, frame: usize) {
    server.stored_replica(handle).unwrap().rot(frame * FRAME_BYTES + 20);
    disk(server).evict();
}

fn while_down(servers: &[Rc<Node>], damage: impl FnOnce()) {
    servers.iter().for_each(|server| server.stop(Stop::PowerCut));
    damage();
    servers.iter().for_each(|server| server.restart());
}

#[test]
fn the_only_disk_left_keeps_its_records_through_a_rotten_bit_in_an_earlier_table() {
    usual().tell_twins_each(0..3, async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abcdef").await;
        while_down(&servers, || {
            servers[1..].iter().for_each(|server| disk(server).wipe());
            rot_table(&servers[0], &lease, 4);
        });
        expect_after_a_while(&client, "abcdef").await;
    });
}

#[test]
fn the_only_disk_left_keeps_its_records_through_a_rotten_bit_in_its_last_table() {
    usual().tell_twins_each(0..3, async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abcdef").await;
        while_down(&servers, || {
            servers[1..].iter().for_each(|server| disk(server).wipe());
            rot_table(&servers[0], &lease, 5);
        });
        expect_after_a_while(&client, "abcdef").await;
    });
}

#[test]
fn a_record_whose_frame_is_intact_on_three_disks_survives_a_rotten_bit_in_their_last_tables() {
    usual().tell_each(0..3, async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abcdef").await;
        while_down(&servers, || servers.iter().for_each(|server| rot_table(server, &lease, 5)));
        expect_after_a_while(&client, "abcdef").await;
    });
}

#[test]
fn the_only_disk_left_keeps_its_records_though_a_block_of_its_last_group_turns_to_zeros() {
    usual().tell_twins_each(0..3, async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abcdef").await;
        while_down(&servers, || {
            servers[1..].iter().for_each(|server| disk(server).wipe());
            let (segment, offset) = table_of(&servers[0], first_chunk(&lease), 5);
            assert!(
                (offset..offset + BLOCK_BYTES)
                    .step_by(512)
                    .all(|at| disk(&servers[0]).zero_sector(&segment, at))
            );
        });
        expect_after_a_while(&client, "abcdef").await;
    });
}

/// The commit mark has been reported, so the lease can't be sealed without the last record.
#[test]
fn a_lease_is_sealed_though_a_reported_record_is_under_a_rotten_last_table() {
    usual().tell_twins_each(0..3, async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abcdef").await;
        sleep(2 * SECOND).await;
        while_down(&servers, || {
            servers[1..].iter().for_each(|server| disk(server).wipe());
            rot_table(&servers[0], &lease, 5);
        });
        expect_after_a_while(&client, "abcdef").await;
    });
}

/// Three records and a pad fill the first chunk. No frame is bad in all three of its replicas (promise 69).
fn rot_a_finished_chunk(frame_on_first_disk: usize) {
    let settings = || {
        let mut settings = Settings::plain(4 * FRAME_BYTES as u32 + 1000);
        settings.chunkserver.store.idle_timeout = 20 * SECOND;
        settings
    };
    Story::on(settings()).judging_losses().tell_each(0..3, async move |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abcde").await;
        // The first chunk reaches the table.
        sleep(3 * SECOND).await;
        // A lease that was granted in two racks has had a replica of it moved to the third.
        let holds = |server: &Rc<Node>| server.stored_replica(first_chunk(&lease)).is_some();
        let others = cluster.servers.iter().filter(|it| !servers.iter().any(|own| Rc::ptr_eq(own, it)));
        let servers: Vec<_> = servers.iter().chain(others).filter(|it| holds(it)).cloned().collect();
        assert_eq!(servers.len(), 3);
        while_down(&servers, || {
            rot_frame(&servers[0], first_chunk(&lease), frame_on_first_disk);
            servers[1..].iter().for_each(|server| rot_frame(server, first_chunk(&lease), 1));
        });
        expect_after_a_while(&client, "abcde").await;
    });
}

#[test]
fn a_finished_chunk_survives_rot_in_all_three_replicas_if_none_is_in_its_last_frame() {
    rot_a_finished_chunk(2);
}

#[test]
fn a_finished_chunk_survives_rot_in_all_three_replicas_if_one_is_in_its_last_frame() {
    rot_a_finished_chunk(4);
}

/// The first copy of a resent record is in a sealed chunk. Two of its replicas are rotten there, and the third has a
/// bad sector, which passes. So the copy isn't gone for good (S14, S16).
fn start_between_two_copies(is_drained: bool) {
    let settings = || {
        let mut settings = Settings::plain(1 << 20);
        settings.chunkserver.store.idle_timeout = 60 * SECOND;
        settings
    };
    Story::on(settings()).judging_losses().tell_each(0..3, async move |cluster, client| {
        let (lease, [primary, ..]) = append(cluster, &client, "ab").await;
        let (appender, handle) = (client.appender(PATH).await.unwrap(), first_chunk(&lease));
        let record = |letter| vec![letter; FRAME_BYTES - protocol::frame::HEADER_BYTES].into();
        cluster.append(&appender, record(b'c')).await.unwrap().await.unwrap();

        // "d" is stored, and its primary dies with the acknowledgement unsent. It is resent to the next lease.
        cluster.world.network().cut(&primary.machine, &cluster.operator);
        let acknowledgement = cluster.append(&appender, record(b'd')).await.unwrap();
        sleep(SECOND / 20).await;
        primary.stop(Stop::PowerCut);
        let second_copy = acknowledgement.await.unwrap();
        primary.restart();
        cluster.world.network().heal();
        // A holder may be in the next lease too. That lease's padding comes after a minute, and the drain a minute later.
        sleep(if is_drained { 130 * SECOND } else { 10 * SECOND }).await;
        assert_eq!(read_from(&client, Start::Offset(second_copy)).await.as_deref(), Ok(""));

        let mut holders = cluster.servers.clone();
        holders.retain(|server| server.stored_replica(handle).is_some());
        assert_eq!(holders.len(), 3);
        let is_in_an_open_segment = |server: &Rc<Node>| {
            let (path, _) = server.stored_replica(handle).unwrap().places(3 * FRAME_BYTES).remove(0);
            store::SegmentId::at(&path).is_some() && disk(server).read(path.with_extension("index")).is_none()
        };
        holders.sort_by_key(|server| !is_in_an_open_segment(server));
        while_down(&holders, || {
            // Until it is drained, a sealed replica's file is a hole, which has no sectors.
            let (path, offset) =
                holders[0].stored_replica(handle).unwrap().places(3 * FRAME_BYTES + 600).remove(0);
            assert_eq!(store::SegmentId::at(&path).is_none(), is_drained);
            assert!(disk(&holders[0]).make_bad_sector(path, offset));
            holders[1..].iter().for_each(|server| rot_frame(server, handle, 3));
        });
        sleep(10 * SECOND).await;
        let while_unreadable = read_from(&client, Start::Offset(second_copy)).await;

        disk(&holders[0]).clear_bad_sectors();
        expect_after_a_while(&client, "abcd").await;
        assert_eq!(while_unreadable.unwrap_or_default(), "", "a reader got the second copy");
    });
}

#[test]
fn a_reader_gets_no_second_copy_while_the_first_has_a_bad_sector_in_its_replicas_file() {
    start_between_two_copies(true);
}

#[test]
fn a_reader_gets_no_second_copy_while_the_first_has_a_bad_sector_at_the_end_of_the_log() {
    start_between_two_copies(false);
}
