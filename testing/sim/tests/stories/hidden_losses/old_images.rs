//! Old images that the catalog knows by their stamps, and disks that it knows to be unmounted (S10).

use std::rc::Rc;
use std::time::Duration;

use client::Client;
use protocol::Lease;
use protocol::messages::admin::Status;
use runtime::sleep;
use sim_runtime::Image;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use super::story::*;
use super::zeroed_logs::{ALL, expect_no_hidden_loss, zero_log};

/// An image of a disk that has a lease is known for one once it is this old.
pub const KNOWN_AGE: Duration = Duration::from_secs(3);

pub struct Imaged {
    pub lease: Lease,
    pub servers: [Rc<Node>; 3],
    /// From when the servers had only "ab".
    pub images: [Vec<Image>; 3],
}

/// Takes images after "ab", and `age` later has "cd" acknowledged, with no commit mark reported for that.
pub async fn append_after_images(cluster: &Cluster, client: &Client, age: Duration) -> Imaged {
    let (lease, servers) = append(cluster, client, "ab").await;
    sleep(2 * SECOND).await;
    let images = servers.each_ref().map(|server| server.images());
    sleep(age).await;
    stop_reports(cluster, &servers[0]);
    assert_eq!(append(cluster, client, "cd").await.0.id, lease.id);
    Imaged { lease, servers, images }
}

impl Imaged {
    /// Restarts the first `count` servers on their images, and the others after `harm`.
    pub async fn go_back(&self, cluster: &Cluster, count: usize, harm: impl Fn(&Node)) {
        while_down(&self.servers, || {
            self.servers.iter().zip(&self.images).take(count).for_each(|(it, images)| it.restore(images));
            self.servers[count..].iter().for_each(|server| harm(server));
        });
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
    }
}

pub fn wipe(server: &Node) {
    server.volumes().for_each(|disk| disk.wipe());
}

/// This is the limit of the promise. Images from the last moment hold the same bytes as if "cd" had never been sent.
#[test]
fn three_losses_raise_an_alarm_unless_the_images_are_from_the_last_three_seconds() {
    for (seed, count) in (0..9).zip([1, 2, 3].into_iter().cycle()) {
        for age in [Duration::ZERO, KNOWN_AGE] {
            Story::on(Settings::plain(CHUNK_BYTES)).seed(seed).damaging_disks().tell_twins(
                async move |cluster, client| {
                    let imaged = append_after_images(cluster, &client, age).await;
                    let handle = imaged.lease.id.handle(imaged.lease.first);
                    let harm = |server: &Node| {
                        if count == 2 { zero_log(server, handle, 2, ALL) } else { wipe(server) }
                    };
                    imaged.go_back(cluster, count, harm).await;
                    if age == KNOWN_AGE {
                        expect_no_hidden_loss(&client).await;
                    } else {
                        expect_a_healthy_file(&client, "ab").await;
                    }
                },
            );
        }
    }
}

#[test]
fn an_old_image_stays_one_through_restarts_until_the_real_disk_is_back() {
    usual().tell_twins(async |cluster, client| {
        let imaged = append_after_images(cluster, &client, KNOWN_AGE).await;
        let real = imaged.servers[1].images();
        imaged.go_back(cluster, 3, wipe).await;
        while_down(&[&cluster.coordinators[..], &cluster.servers].concat(), || {});
        sleep(60 * SECOND).await;
        expect_no_hidden_loss(&client).await;
        while_down(&imaged.servers[1..2], || imaged.servers[1].restore(&real));
        expect_a_healthy_file(&client, "abcd").await;
    });
}

#[test]
fn the_alarm_names_the_old_image_and_the_command_that_seals_without_the_rest() {
    usual().tell_twins(async |cluster, client| {
        let imaged = append_after_images(cluster, &client, KNOWN_AGE).await;
        imaged.go_back(cluster, 1, wipe).await;
        let image = imaged.lease.primary();
        let words = format!("disk {} of {} is an old image", image.disk, image.addr);
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert!(alarms.iter().any(|alarm| alarm.contains(&words)), "{alarms:?}");
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, "ab").await;
    });
}

#[test]
fn every_reader_is_told_of_what_was_given_up_on_after_an_old_image() {
    use client::{Error, ReadOptions, Start};

    use crate::hidden_losses::reopened_seals::{drain, following};

    usual().tell_twins(async |cluster, client| {
        append_after_images(cluster, &client, KNOWN_AGE).await.go_back(cluster, 1, wipe).await;
        let mut follower = client.reader(PATH, following()).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("ab".to_owned(), None));
        let cursor = Start::Cursor(follower.cursor());
        give_up_as_the_alarm_says(&client).await;
        let (next, _) = append(cluster, &client, "z").await;

        let (from, to) =
            (protocol::Offset(2 * FRAME_BYTES as u64), cluster.chunk_size().start_of(next.first));
        let lost = Some(Error::Lost { from, to });
        assert_eq!(drain(&mut follower).await, (String::new(), lost.clone()));
        let split = &client.splits(PATH, 1).await.unwrap()[1];
        assert_eq!(drain(&mut client.read_split(split).await.unwrap()).await, (String::new(), lost.clone()));
        for (from, letters, error) in
            [(Start::Beginning, "ab", lost.clone()), (cursor, "", lost), (Start::Offset(to), "z", None)]
        {
            let options = ReadOptions { from, ..Default::default() };
            assert_eq!(
                drain(&mut client.reader(PATH, options).await.unwrap()).await,
                (letters.to_owned(), error)
            );
        }
        assert_eq!(read_past_losses(&client).await, ("abz".to_owned(), None));
    });
}

#[test]
#[should_panic(expected = "a cursor passed the loss")] // Known bug W1520
fn a_trim_does_not_hide_what_was_given_up_on_after_an_old_image() {
    use client::{ReadOptions, Start};

    use crate::hidden_losses::reopened_seals::{drain, following};

    usual().trusting_restarts().tell(async |cluster, client| {
        append_after_images(cluster, &client, KNOWN_AGE).await.go_back(cluster, 1, wipe).await;
        let mut follower = client.reader(PATH, following()).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("ab".to_owned(), None));
        let resuming = || ReadOptions { from: Start::Cursor(follower.cursor()), ..Default::default() };
        give_up_as_the_alarm_says(&client).await;
        let (next, _) = append(cluster, &client, "z").await;
        sleep(60 * SECOND).await;
        assert!(matches!(read_with(&client, resuming()).await.1, Some(client::Error::Lost { .. })));

        client.trim(PATH, &client::Stop::Seek(cluster.chunk_size().start_of(next.first))).await.unwrap();
        let resumed = async { client.reader(PATH, resuming()).await?.next().await };
        assert!(resumed.await.is_err(), "a cursor passed the loss");
    });
}

#[test]
fn one_old_disk_is_known_beside_its_servers_sound_one() {
    let settings = Settings { disks_by_server: vec![2; 6], ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).damaging_disks().tell_twins(async |cluster, client| {
        let Imaged { lease, servers, images } = append_after_images(cluster, &client, KNOWN_AGE).await;
        while_down(&servers, || {
            for ((server, images), replica) in servers.iter().zip(&images).zip(&lease.replicas) {
                for ((dir, disk), image) in server.disks.iter().zip(images) {
                    if store::disk_named_in(&disk.read(store::identity_path(dir)).unwrap())
                        == Some(replica.disk)
                    {
                        disk.restore(image);
                    }
                }
            }
        });
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
        expect_no_hidden_loss(&client).await;
    });
}

/// Nothing happens in the cluster between the images and the lease, and the power fails before the lease's first heartbeat.
#[test]
fn an_image_of_an_idle_disk_is_known_after_35_seconds() {
    usual().tell_twins(async |cluster, client| {
        sleep(600 * SECOND).await;
        let old = Vec::from_iter(cluster.servers.iter().map(|server| server.images()));
        sleep(35 * SECOND).await;
        append(cluster, &client, "ab").await;
        let servers = &cluster.servers;
        while_down(servers, || servers.iter().zip(&old).for_each(|(server, images)| server.restore(images)));
        sleep(60 * SECOND).await;
        expect_no_hidden_loss(&client).await;
    });
}

#[test]
fn an_image_that_cannot_register_does_not_answer_the_fence() {
    usual().tell_twins(async |cluster, client| {
        let Imaged { lease, servers, images } = append_after_images(cluster, &client, KNOWN_AGE).await;
        while_down(&servers, || servers.iter().zip(&images).for_each(|(it, images)| it.restore(images)));
        heal_and_lose_heartbeats(cluster);
        for (server, other) in
            servers.iter().flat_map(|it| cluster.coordinators.iter().map(move |other| (it, other)))
        {
            cluster.world.network().raise_firewall(&server.machine, &other.machine);
        }
        sleep(60 * SECOND).await;
        assert!(cluster.leaders_catalog().lease(lease.id).is_some(), "the images have sealed the lease");
    });
}

#[test]
fn old_images_do_not_cut_a_sealed_chunk_that_has_lost_its_only_holder() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.coordinator.repair.finalize_delay = 20 * SECOND;
    Story::on(settings).damaging_disks().tell_twins(async |cluster, client| {
        let (_, servers) = append(cluster, &client, "ab").await;
        let images = servers.each_ref().map(|server| server.images());
        sleep(KNOWN_AGE).await;
        append(cluster, &client, "c").await;
        servers[..2].iter().for_each(|server| server.stop(Stop::PowerCut));
        sleep(10 * SECOND).await;
        while_down(&servers[2..], || wipe(&servers[2]));
        for (server, images) in servers[..2].iter().zip(&images) {
            server.restore(images);
            server.restart();
        }
        sleep(60 * SECOND).await;
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, "ab").await;
    });
}

/// The one disk that is mounted is an image too new to be known for one.
#[test]
fn disks_that_are_not_mounted_are_waited_for() {
    usual().tell_twins(async |cluster, client| {
        let imaged = append_after_images(cluster, &client, Duration::ZERO).await;
        let late = &imaged.servers[1..];
        imaged.go_back(cluster, 1, |server| server.machine.unmount(&server.disks[0].0)).await;
        while_down(late, || {});
        sleep(60 * SECOND).await;
        expect_no_hidden_loss(&client).await;
        while_down(late, || late.iter().for_each(|it| it.machine.remount(&it.disks[0].0, &it.disks[0].1)));
        expect_a_healthy_file(&client, "abcd").await;
    });
}

#[test]
fn one_damaged_copy_of_each_stamp_makes_no_old_image() {
    usual().tell_twins(async |cluster, client| {
        let imaged = append_after_images(cluster, &client, KNOWN_AGE).await;
        while_down(&imaged.servers, || {
            let [a, b, c] = imaged.servers.each_ref().map(|server| &server.disks[0].1);
            assert!(
                a.rot("/disk0/stamp", 9)
                    && b.rot("/disk0/stamp", 4100)
                    && c.make_bad_sector("/disk0/stamp", 0)
            );
        });
        heal_and_lose_heartbeats(cluster);
        expect_a_healthy_file(&client, "abcd").await;
    });
}
