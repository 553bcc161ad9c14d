//! A server that boots after a power cut, and soon dies again (S10, S13).

use std::rc::Rc;

use client::{AppendOptions, Client};
use protocol::Lease;
use protocol::Offset;
use protocol::frame::HEADER_BYTES;
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Stop};

use super::final_seals::expect_late_records;
use super::old_images::{Imaged, KNOWN_AGE, append_after_images};
use super::reopened_seals::{drain, following, go_back};
use super::story::*;

/// After "ab", only the primary stores "c", whose writer gives up. All three servers are left without power.
async fn cut_with_a_frame_in_flight(cluster: &Cluster, client: &Client) -> (Lease, [Rc<Node>; 3]) {
    let (lease, servers) = append(cluster, client, "ab").await;
    let options = AppendOptions { give_up_after: SECOND / 25, ..Default::default() };
    let appender = client.appender_with(PATH, options).await.unwrap();
    let machines = servers.each_ref().map(|server| server.machine.clone());
    cluster.world.network().partition(&machines[..1], &machines[1..]);
    servers.iter().for_each(|server| stop_reports(cluster, server));
    appender.append(vec![b'c'; FRAME_BYTES - HEADER_BYTES]).await.unwrap().await.unwrap_err();
    sleep(SECOND / 5).await;
    servers.iter().for_each(|server| server.stop(Stop::PowerCut));
    heal_and_lose_heartbeats(cluster);
    (lease, servers)
}

async fn until_sealed(cluster: &Cluster, lease: &Lease) {
    while cluster.leaders_catalog().lease(lease.id).is_some() {
        sleep(SECOND / 1000).await;
    }
}

#[test]
fn a_disk_that_answers_its_fence_and_dies_is_not_waited_for() {
    for slot in 0..3 {
        usual().tell_twins(async move |cluster, client| {
            let (_, mut servers) = append(cluster, &client, "ab").await;
            servers.swap(0, slot);
            servers.iter().for_each(|server| server.stop(Stop::PowerCut));
            return_to_be_copied(cluster, &servers[0]).await;
            cluster.take_for_dead(&servers[0]);
            servers[1..].iter().for_each(|server| server.restart());
            sleep(45 * SECOND).await;
            assert_eq!(read(&client).await, ("ab".to_owned(), None));
        });
    }
}

#[test]
fn a_late_disk_that_dies_as_it_reopens_a_seal_takes_no_acknowledged_record_away() {
    at_level_2(tallyfs_sim::Settings::plain(CHUNK_BYTES)).tell_twins(async |cluster, client| {
        let (_, [late, others @ ..]) = cut_with_a_frame_in_flight(cluster, &client).await;
        cluster.take_for_dead(&late);
        others.iter().for_each(|server| server.restart());
        sleep(60 * SECOND).await;
        let mut follower = client.reader(PATH, following()).await.unwrap();
        let mut letters = drain(&mut follower).await.0;
        assert_eq!(letters, "ab");
        for next in ["y", "z"] {
            let amended = async || client.open(PATH, false).await.unwrap().amended;
            let before = amended().await;
            late.restart();
            while amended().await == before {}
            late.stop(Stop::PowerCut);
            sleep(45 * SECOND).await;
            assert_eq!(read(&client).await, (letters.clone(), None));
            append(cluster, &client, next).await;
            assert_eq!(drain(&mut follower).await, (next.to_owned(), None));
            letters += next;
        }
        late.restart();
        expect_a_healthy_file(&client, "abcyz").await;
        let missed = client::Error::Missed { from: Offset(2000), to: Offset(3000) };
        assert_eq!(drain(&mut follower).await, (String::new(), Some(missed)));
        go_back(&client, follower.cursor(), "c").await;
    });
}

#[test]
fn a_second_power_cut_that_kills_the_one_holder_of_a_new_seal_leaves_the_file_readable() {
    usual().tell_twins(async |cluster, client| {
        let (lease, servers) = cut_with_a_frame_in_flight(cluster, &client).await;
        servers.iter().for_each(|server| server.restart());
        until_sealed(cluster, &lease).await;
        while_down(&[&cluster.coordinators[..], &servers[1..]].concat(), || servers[0].stop(Stop::PowerCut));
        cluster.take_for_dead(&servers[0]);
        sleep(45 * SECOND).await;
        assert_eq!(read(&client).await, ("ab".to_owned(), None));
        servers[0].restart();
        expect_late_records(cluster, &client, "ab", "c", false).await;
    });
}

#[test]
fn a_primary_that_seals_alone_and_dies_needs_no_operator() {
    usual().tell(async |cluster, client| {
        let (lease, [primary, secondaries @ ..]) = append(cluster, &client, "ab").await;
        let (appender, network) = (client.appender(PATH).await.unwrap(), cluster.world.network());
        // Nobody can copy the chunk from it.
        cluster.servers.iter().for_each(|it| network.raise_firewall(&it.machine, &primary.machine));
        secondaries.iter().for_each(|server| server.stop(Stop::PowerCut));
        let record = vec![b'c'; FRAME_BYTES - HEADER_BYTES];
        let appended = cluster.append(&appender, record.into()).await.unwrap();
        until_sealed(cluster, &lease).await;
        primary.stop(Stop::PowerCut);
        network.heal();
        secondaries.iter().for_each(|server| server.restart());
        appended.await.unwrap();
        sleep(90 * SECOND).await;
        let without_holder = read(&client).await;
        primary.restart();
        expect_a_healthy_file(&client, "abc").await;
        assert_eq!(without_holder, ("abc".to_owned(), None), "the file can't be read without its holder");
    });
}

#[test]
fn a_late_disk_that_has_rotted_below_the_seal_still_gives_its_last_frame() {
    usual().tell_twins(async |cluster, client| {
        let (lease, [late, others @ ..]) = cut_with_a_frame_in_flight(cluster, &client).await;
        cluster.take_for_dead(&late);
        others.iter().for_each(|server| server.restart());
        sleep(60 * SECOND).await;
        rot(&late, lease.id.handle(lease.first), 0);
        late.restart();
        expect_late_records(cluster, &client, "ab", "c", false).await;
    });
}

#[test]
fn a_known_old_image_does_not_help_to_seal_again_without_the_holder() {
    usual().tell_twins(async |cluster, client| {
        let Imaged { lease, servers, images } = append_after_images(cluster, &client, KNOWN_AGE).await;
        while_down(&servers, || (1..3).for_each(|slot| servers[slot].restore(&images[slot])));
        heal_and_lose_heartbeats(cluster);
        until_sealed(cluster, &lease).await;
        servers[0].stop(Stop::PowerCut);
        assert!(
            !cluster
                .leaders_catalog()
                .can_reseal_without(lease.id, cluster.leaders_catalog().own_disks(lease.id)[0])
        );
        sleep(120 * SECOND).await;
        assert!(read(&client).await.1.is_some());
        servers[0].restart();
        expect_a_healthy_file(&client, "abcd").await;
    });
}

#[test]
fn a_server_that_returns_late_with_a_frame_in_flight_changes_nothing_that_was_read() {
    usual().tell(async |cluster, client| {
        let (_, [late, others @ ..]) = cut_with_a_frame_in_flight(cluster, &client).await;
        others.iter().for_each(|server| server.restart());
        append(cluster, &client, "z").await;
        let options = client::ReadOptions { offset_order: true, ..following() };
        let mut follower = client.reader(PATH, options).await.unwrap();
        let (before, error) = drain(&mut follower).await;
        assert_eq!(error, None);
        late.restart();
        let (after, error) = drain(&mut follower).await;
        assert_eq!((before + &after, error), ("abcz".to_owned(), None));
        assert_eq!(client.open(PATH, false).await.unwrap().amended, Default::default());
    });
}

/// The secondaries come back on images from the last moment, so only the primary's commit mark shows that they are short.
#[test]
fn a_second_seal_without_the_primary_never_ends_below_its_last_commit_mark() {
    usual().tell(async |cluster, client| {
        let (lease, [primary, secondaries @ ..]) = append(cluster, &client, "ab").await;
        let images = secondaries.each_ref().map(|server| server.images());
        append(cluster, &client, "c").await;
        let network = cluster.world.network();
        cluster.servers.iter().for_each(|it| network.raise_firewall(&it.machine, &primary.machine));
        secondaries.iter().for_each(|server| server.stop(Stop::PowerCut));
        until_sealed(cluster, &lease).await;
        primary.stop(Stop::PowerCut);
        network.heal();
        for (server, images) in secondaries.iter().zip(&images) {
            server.restore(images);
            server.restart();
        }
        sleep(90 * SECOND).await;
        assert!(read(&client).await.1.is_some());
        primary.restart();
        expect_a_healthy_file(&client, "abc").await;
    });
}
