//! Rot in every replica of a chunk that is in the table.

use std::rc::Rc;

use client::Client;
use protocol::Handle;
use protocol::messages::admin::Status;
use protocol::messages::data::Check;
use protocol::messages::housekeeping::{GetRepairInfo, Limits, SetLimits};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::hidden_losses::story::*;

/// A chunk is in the table when the power of its three holders is cut. In each, the frame `rotten` has rotted.
fn expect_a_recorded_chunk_to_be_mended(rotten: [usize; 3]) {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.disks_by_server = vec![1; 3];
    Story::on(settings).damaging_disks().tell(async move |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abcd").await;
        let chunk = lease.id.handle(lease.first);
        // A hand-over pads the chunk and records it. The last record and the pad are the log's last two commit groups.
        replicas[0].terminate.notify_waiters();
        while client.call(&Status).await.unwrap().chunks == 0 {
            sleep(SECOND / 1000).await;
        }
        for (replica, frame) in replicas.iter().zip(rotten) {
            replica.stop(Stop::PowerCut);
            rot(replica, chunk, frame);
        }
        replicas[0].restart();
        sleep(120 * SECOND).await;
        replicas[1..].iter().for_each(|replica| replica.restart());
        sleep(20 * 60 * SECOND).await;
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert_eq!((read(&client).await, alarms), (("abcd".to_owned(), None), Vec::new()));
    });
}

#[test]
fn a_recorded_chunk_survives_rot_in_all_three_replicas_away_from_their_ends() {
    expect_a_recorded_chunk_to_be_mended([0, 2, 2]);
}

/// Two of them rot in their pads, which are in the log's last group.
#[test]
fn a_recorded_chunk_survives_rot_in_all_three_replicas_when_two_come_back_short() {
    expect_a_recorded_chunk_to_be_mended([0, 4, 4]);
}

/// One holder goes back to an image that has "ab", one is wiped, and the third has rot in "a". Each frame is on some disk.
#[test]
fn a_holder_that_is_removed_for_being_short_still_gives_its_frames_to_a_copy() {
    usual().tell_twins(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "ab").await;
        let (chunk, images) = (lease.id.handle(lease.first), replicas[0].images());
        append(cluster, &client, "cde").await;
        sleep(2 * SECOND).await;
        assert_eq!(client.call(&Status).await.unwrap().chunks, 1);
        replicas[0].stop(Stop::PowerCut);
        replicas[0].restore(&images);
        while_down(&replicas[1..], || {
            replicas[1].disks[0].1.wipe();
            rot(&replicas[2], chunk, 0);
        });
        sleep(120 * SECOND).await;
        replicas[0].restart();
        sleep(20 * 60 * SECOND).await;
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert_eq!((read(&client).await, alarms), (("abcde".to_owned(), None), Vec::new()));
    });
}

#[test]
fn a_chunk_that_is_known_to_be_unreadable_stays_an_alarm_when_its_servers_restart() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.disks_by_server = vec![1; 3];
    // As in a large cluster, a pass of the scrubber takes days.
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, ALPHABET).await;
        let chunk = lease.id.handle(lease.first);
        sleep(120 * SECOND).await;
        while_down(&replicas, || replicas.iter().for_each(|replica| rot(replica, chunk, 2)));
        sleep(5 * SECOND).await;
        for replica in &lease.replicas {
            let check = Check { disk: replica.disk, handle: chunk };
            client.call_server(&replica.addr, &check, 10 * SECOND).await.unwrap();
        }
        sleep(5 * SECOND).await;
        assert_eq!(client.call(&Status).await.unwrap().unavailable, 1);

        while_down(&replicas, || {});
        sleep(10 * 60 * SECOND).await;
        let status = client.call(&Status).await.unwrap();
        let (_, error) = read(&client).await;
        assert!(!status.healthy, "the cluster is called healthy, and a reader gets {error:?}");
    });
}

/// Seals "abcd", and keeps `count` of its servers away until they have been replaced. Gives those, and the holders.
async fn replace_holders(cluster: &Cluster, client: &Client, count: usize) -> (Handle, [Vec<Rc<Node>>; 2]) {
    let (lease, replicas) = append(cluster, client, "abcd").await;
    replicas[..count].iter().for_each(|server| server.stop(Stop::PowerCut));
    sleep(600 * SECOND).await;
    let holders = client.locate(PATH).await.unwrap().remove(0).holders;
    let holders = holders.iter().map(|holder| cluster.node(&holder.addr).unwrap().clone()).collect();
    (lease.id.handle(lease.first), [replicas[..count].to_vec(), holders])
}

#[test]
fn a_chunk_whose_holders_are_all_away_is_put_together_from_incomplete_replicas() {
    Story::on(Settings { disks_by_server: vec![1; 7], ..Settings::plain(CHUNK_BYTES) })
        .damaging_disks()
        .tell(async |cluster, client| {
            let (chunk, [former, holders]) = replace_holders(cluster, &client, 2).await;
            holders.iter().for_each(|server| server.stop(Stop::PowerCut));
            for (frame, server) in former.iter().enumerate() {
                rot(server, chunk, frame);
                server.restart();
            }
            sleep(20 * 60 * SECOND).await;
            assert_eq!(read(&client).await, ("abcd".to_owned(), None));
        });
}

#[test]
fn an_excess_replica_is_not_deleted_for_holders_that_have_rotted_unseen() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (chunk, [former, holders]) = replace_holders(cluster, &client, 1).await;
        holders.iter().for_each(|server| rot(server, chunk, 2));
        former[0].restart();
        sleep(60 * SECOND).await;
        expect_a_healthy_file(&client, "abcd").await;
    });
}

/// Each of a server's other excess replicas waits for a holder to be reread, which a limit of zero never allows.
#[test]
fn an_excess_replica_that_is_the_last_good_copy_does_not_wait_for_the_others_to_be_deleted() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let letters = "abcd".repeat(200);
        let (_, replicas) = append(cluster, &client, &letters).await;
        replicas[0].stop(Stop::PowerCut);
        sleep(600 * SECOND).await;
        client.change(&SetLimits(Limits { server: Some(0), rack: None, cluster: None })).await.unwrap();
        for chunk in client.locate(PATH).await.unwrap().iter().step_by(40) {
            for holder in &chunk.holders {
                rot(cluster.node(&holder.addr).unwrap(), chunk.handle, 2);
                let check = Check { disk: holder.disk, handle: chunk.handle };
                client.call_server(&holder.addr, &check, 10 * SECOND).await.unwrap();
            }
        }
        sleep(5 * SECOND).await;
        replicas[0].restart();
        sleep(30 * SECOND).await;
        assert_eq!(client.call(&Status).await.unwrap().unavailable, 0);
        assert_eq!(read(&client).await, (letters, None));

        client.change(&SetLimits(Limits { server: None, rack: None, cluster: None })).await.unwrap();
        sleep(120 * SECOND).await;
        assert_eq!(client.call(&GetRepairInfo).await.unwrap().disks_to_reconcile, 0);
    });
}
