//! A power cut after which some of a lease's servers stay down (S10).

use std::rc::Rc;

use protocol::level::Level;
use protocol::messages::housekeeping::GetRepairInfo;
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use super::old_images::{Imaged, KNOWN_AGE, append_after_images};
use super::story::*;
use super::zeroed_logs::expect_no_hidden_loss;

fn cut_the_sites_power(cluster: &Cluster, dead: &[Rc<Node>], damage: impl FnOnce()) {
    dead.iter().for_each(|server| server.stop(Stop::PowerCut));
    while_down(&[&cluster.coordinators[..], &cluster.servers].concat(), damage);
    heal_and_lose_heartbeats(cluster);
}

#[test]
fn two_restarted_disks_seal_without_a_third_that_stays_down() {
    for slot in 0..3 {
        usual().tell(async move |cluster, client| {
            let (_, servers) = append_unreported(cluster, &client).await;
            cut_the_sites_power(cluster, &servers[slot..=slot], || {});
            sleep(30 * SECOND).await;
            assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));
            sleep(600 * SECOND).await;
            expect_a_healthy_file(&client, ALPHABET).await;
        });
    }
}

#[test]
fn a_cluster_that_is_not_finalized_waits_for_the_third_disk() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.cluster.level = Level::OLDEST.into();
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (_, servers) = append_unreported(cluster, &client).await;
        cut_the_sites_power(cluster, &servers[2..], || {});
        sleep(60 * SECOND).await;
        expect_no_hidden_loss(&client).await;
    });
}

/// The two are images from the last moment, so a seal without the third would be short.
#[test]
fn the_third_disk_has_fifteen_seconds_from_when_the_other_two_are_back() {
    usual().tell(async |cluster, client| {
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
        usual().tell(async move |cluster, client| {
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
    usual().tell(async |cluster, client| {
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
    usual().tell(async |cluster, client| {
        let (handle, servers) = append_unreported(cluster, &client).await;
        cut_the_sites_power(cluster, &servers[2..], || servers[..2].iter().for_each(|it| rot(it, handle, 2)));
        sleep(120 * SECOND).await;
        expect_no_hidden_loss(&client).await;
        assert_eq!(client.call(&GetRepairInfo).await.unwrap().unreadable_frames, []);
        servers[2].restart();
        expect_a_healthy_file(&client, ALPHABET).await;
    });
}

/// This is the limit of the promise.
#[test]
fn two_images_from_the_last_moment_lack_the_last_records_until_the_third_disk_returns() {
    usual().tell(async |cluster, client| {
        let Imaged { servers, images, .. } = append_after_images(cluster, &client, Default::default()).await;
        cut_the_sites_power(cluster, &servers[2..], || {
            (0..2).for_each(|slot| servers[slot].restore(&images[slot]))
        });
        sleep(600 * SECOND).await;
        assert_eq!(read(&client).await, ("ab".to_owned(), None));
        servers[2].restart();
        expect_a_healthy_file(&client, "abcd").await;
    });
}
