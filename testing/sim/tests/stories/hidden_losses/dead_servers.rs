//! A power cut after which some of a lease's servers stay down (S10).

use std::rc::Rc;

use client::Client;
use protocol::messages::housekeeping::{Forget, GetRepairInfo};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story, printed_forgets};

use super::final_seals::expect_late_records;
use super::old_images::{Imaged, KNOWN_AGE, append_after_images};
use super::story::*;
use super::zeroed_logs::expect_no_hidden_loss;

/// Restarted coordinators go on with two servers unheard only if their panel has a witness to spare (S19).
fn large() -> Story {
    Story::on(Settings { disks_by_server: vec![1; 12], racks: 4, ..Settings::plain(CHUNK_BYTES) })
        .damaging_disks()
}

fn cut_the_sites_power(cluster: &Cluster, dead: &[Rc<Node>], damage: impl FnOnce()) {
    dead.iter().for_each(|server| server.stop(Stop::PowerCut));
    while_down(&[&cluster.coordinators[..], &cluster.servers].concat(), damage);
    heal_and_lose_heartbeats(cluster);
}

#[test]
fn two_restarted_disks_seal_without_a_third_that_stays_down() {
    for slot in 0..3 {
        usual().tell_twins(async move |cluster, client| {
            let (_, servers) = append_unreported(cluster, &client).await;
            cluster.take_for_dead(&servers[slot]);
            cut_the_sites_power(cluster, &servers[slot..=slot], || {});
            sleep(30 * SECOND).await;
            assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));
            sleep(600 * SECOND).await;
            expect_a_healthy_file(&client, ALPHABET).await;
        });
    }
}

/// The two are images from the last moment, so a seal without the third would be short.
#[test]
fn the_third_disk_has_fifteen_seconds_from_when_the_other_two_are_back() {
    usual().trusting_restarts().tell(async |cluster, client| {
        let Imaged { lease, servers, images } =
            append_after_images(cluster, &client, Default::default()).await;
        servers.iter().for_each(|server| server.stop(Stop::PowerCut));
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
        for (server, images) in servers[..2].iter().zip(&images) {
            server.restore(images);
            server.restart();
        }
        let is_sealed = || cluster.leaders_catalog().lease(lease.id).is_none();
        sleep(14 * SECOND).await;
        assert!(!is_sealed());
        sleep(3 * SECOND).await;
        assert!(is_sealed());
    });
}

#[test]
fn one_restarted_disk_waits_beside_a_silent_one_and_another_that_is_silent_or_wiped() {
    for dead in [1..3, 2..3] {
        large().tell_twins(async move |cluster, client| {
            let Imaged { servers, images, .. } =
                append_after_images(cluster, &client, Default::default()).await;
            cut_the_sites_power(cluster, &servers[dead.clone()], || {
                servers[0].restore(&images[0]);
                servers[1..dead.start].iter().for_each(|server| server.disks[0].1.wipe());
            });
            sleep(120 * SECOND).await;
            expect_no_hidden_loss(&client).await;
            servers[dead].iter().for_each(|server| server.restart());
            expect_a_healthy_file(&client, "abcd").await;
        });
    }
}

#[test]
fn a_known_old_image_is_not_one_of_the_two() {
    large().tell_twins(async |cluster, client| {
        let Imaged { servers, images, .. } = append_after_images(cluster, &client, KNOWN_AGE).await;
        cut_the_sites_power(cluster, &servers[2..], || servers[0].restore(&images[0]));
        sleep(120 * SECOND).await;
        expect_no_hidden_loss(&client).await;
        forget(&client, &servers[2..]).await;
        expect_a_healthy_file(&client, "abcd").await;
    });
}

#[test]
fn nobody_is_asked_to_give_up_on_a_frame_that_the_third_disk_may_have() {
    usual().tell_twins(async |cluster, client| {
        let (handle, servers) = append_unreported(cluster, &client).await;
        cut_the_sites_power(cluster, &servers[2..], || servers[..2].iter().for_each(|it| rot(it, handle, 2)));
        sleep(120 * SECOND).await;
        expect_no_hidden_loss(&client).await;
        assert_eq!(client.call(&GetRepairInfo).await.unwrap().unreadable_frames, []);
        servers[2].restart();
        expect_a_healthy_file(&client, ALPHABET).await;
    });
}

/// This is the price of `third_disk_timeout`, and of forgetting a server that wasn't gone.
async fn seal_from_two_images_and_bring_back_the_third_disk(cluster: &Cluster, client: &Client) {
    let Imaged { servers, images, .. } = append_after_images(cluster, client, Default::default()).await;
    cluster.take_for_dead(&servers[2]);
    cut_the_sites_power(cluster, &servers[2..], || {
        (0..2).for_each(|slot| servers[slot].restore(&images[slot]))
    });
    sleep(600 * SECOND).await;
    assert_eq!(read(client).await, ("ab".to_owned(), None));
    servers[2].restart();
}

#[test]
fn two_images_from_the_last_moment_lack_the_last_records_until_the_third_disk_returns() {
    at_level_2(Settings::plain(CHUNK_BYTES)).tell_twins(async |cluster, client| {
        seal_from_two_images_and_bring_back_the_third_disk(cluster, &client).await;
        expect_a_healthy_file(&client, "abcd").await;
    });
}

#[test]
fn the_records_that_two_images_lack_raise_the_alarm_when_the_third_disk_returns() {
    usual().tell_twins(async |cluster, client| {
        seal_from_two_images_and_bring_back_the_third_disk(cluster, &client).await;
        expect_late_records(cluster, &client, "ab", "cd", true).await;
    });
}

#[test]
fn two_images_from_the_last_moment_give_their_records_and_an_error_while_the_third_disk_is_away() {
    large().tell(async |cluster, client| {
        let Imaged { servers, images, .. } = append_after_images(cluster, &client, Default::default()).await;
        let bystander = cluster.servers.iter().find(|it| servers.iter().all(|own| own.addr != it.addr));
        cut_the_sites_power(cluster, &[servers[2].clone(), bystander.unwrap().clone()], || {
            (0..2).for_each(|slot| servers[slot].restore(&images[slot]))
        });
        append(cluster, &client, "z").await;
        sleep(600 * SECOND).await;
        let (letters, error) = read(&client).await;
        assert!(letters == "ab" && error.is_some(), "a reader gets {letters}, and {error:?}");
        assert_eq!(printed_forgets(&client).await, [Forget { addr: servers[2].addr.clone(), disk: None }]);
        servers[2].restart();
        expect_a_healthy_file(&client, "abcdz").await;
    });
}

#[test]
fn nobody_is_told_to_forget_a_server_while_no_disk_of_its_lease_is_back() {
    usual().tell(async |cluster, client| {
        let (_, servers) = append_unreported(cluster, &client).await;
        cut_the_sites_power(cluster, &servers, || {});
        for (server, printed) in servers.iter().zip([0, 2, 1]) {
            sleep(60 * SECOND).await;
            assert_eq!(printed_forgets(&client).await.len(), printed);
            server.restart();
        }
        expect_a_healthy_file(&client, ALPHABET).await;
    });
}

/// Their machines never went down, so the lease's processes have certainly stopped, and the disks are certainly gone.
#[test]
fn servers_that_were_only_killed_seal_at_once_and_with_no_operator_though_two_are_wiped() {
    usual().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "ab").await;
        servers.iter().for_each(|server| server.stop(Stop::Crash));
        servers[1..].iter().for_each(|server| server.disks[0].1.wipe());
        servers.iter().for_each(|server| server.restart());
        sleep(3 * SECOND).await;
        assert!(cluster.leaders_catalog().lease(lease.id).is_none());
        expect_a_healthy_file(&client, "ab").await;
    });
}
