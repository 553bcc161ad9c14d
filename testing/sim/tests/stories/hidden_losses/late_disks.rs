//! Seals that rest on disks alone, and the disks that return afterwards (S11).

use std::rc::Rc;

use protocol::ReplicaSlot;
use protocol::frame::HEADER_BYTES;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::Forget;
use runtime::sleep;
use tallyfs_sim::{Settings, Stop, Story};

use crate::hidden_losses::final_seals::expect_late_records;
use crate::hidden_losses::story::*;

/// Until they return, nothing tells the leader that the two empty disks aren't replacements, or that the third is an old image.
#[test]
fn two_disks_that_return_after_a_seal_from_an_old_image_keep_their_records_and_prove_the_loss() {
    usual().tell_twins(async |cluster, client| {
        let (_, replicas, old) = append_after_an_image(cluster, &client).await;
        let (late, images) = (&replicas[1..], [replicas[1].images(), replicas[2].images()]);
        while_down(&replicas, || {
            replicas[0].restore(&old);
            late.iter().for_each(|server| server.disks[0].1.wipe());
        });
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
        while_down(late, || late.iter().zip(&images).for_each(|(server, images)| server.restore(images)));
        expect_late_records(cluster, &client, "ab", &ALPHABET[2..], true).await;
    });
}

/// One disk goes back to an old image, and the other two aren't mounted. Nothing shows that the lease went further.
#[test]
fn a_seal_that_rests_on_disks_alone_gives_no_offset_out_again() {
    usual().tell_twins(async |cluster, client| {
        let (first, replicas, images) = append_after_an_image(cluster, &client).await;
        while_down(&replicas, || {
            replicas[0].restore(&images);
            replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
        });
        heal_and_lose_heartbeats(cluster);
        sleep(5 * SECOND).await;
        let (next, _) = append(cluster, &client, "z").await;
        assert!(next.first.0 > first.index.0 + 6, "the next lease starts at chunk {}", next.first);
    });
}

/// The lease is sealed after "ab", from old images and empty disks. Then some of its real disks return. With three
/// servers the short chunk is about to be copied onto them, and with six they are about to discard their replicas.
#[test]
fn a_disk_that_returns_with_more_than_a_seal_from_disks_alone_keeps_its_records_for_an_operator() {
    for (servers, old_images, returning) in
        [(3, 1, 1..3), (6, 1, 1..3), (6, 1, 0..1), (6, 2, 2..3), (6, 3, 0..1)]
    {
        let mut settings = Settings { disks_by_server: vec![1; servers], ..Settings::plain(CHUNK_BYTES) };
        settings.chunkserver.store.quarantine_max_age = 10 * SECOND;
        Story::on(settings).damaging_disks().tell_twins(async move |cluster, client| {
            let (_, replicas) = append(cluster, &client, "ab").await;
            let old = replicas.each_ref().map(|replica| replica.images());
            stop_reports(cluster, &replicas[0]);
            append(cluster, &client, &ALPHABET[2..]).await;
            let real = replicas.each_ref().map(|replica| replica.images());
            while_down(&replicas, || {
                (0..old_images).for_each(|slot| replicas[slot].restore(&old[slot]));
                replicas[old_images..].iter().for_each(|server| server.disks[0].1.wipe());
            });
            heal_and_lose_heartbeats(cluster);
            sleep(60 * SECOND).await;
            let back = &replicas[returning.clone()];
            while_down(back, || returning.for_each(|slot| replicas[slot].restore(&real[slot])));
            sleep(60 * SECOND).await;
            while_down(back, || {});
            sleep(60 * SECOND).await;

            expect_late_records(cluster, &client, "ab", &ALPHABET[2..], true).await;
        });
    }
}

/// Only the primary has "c", which its writer sends again. After a power cut its disk and some other are mounted late.
#[test]
fn a_disk_that_returns_with_a_frame_that_was_never_acknowledged_stops_no_reader() {
    for late in 1..=2 {
        usual().tell_twins(async move |cluster, client| {
            let (_, replicas) = append(cluster, &client, "ab").await;
            let appender = client.appender(PATH).await.unwrap();
            let machines = replicas.each_ref().map(|replica| replica.machine.clone());
            cluster.world.network().partition(&machines[..1], &machines[1..]);
            let sent = cluster.append(&appender, vec![b'c'; 100].into()).await.unwrap();
            sleep(SECOND / 20).await;
            let (late, real) = (&replicas[..late], replicas.each_ref().map(|replica| replica.images()));
            while_down(&replicas, || late.iter().for_each(|server| server.disks[0].1.wipe()));
            heal_and_lose_heartbeats(cluster);
            sent.await.unwrap();
            sleep(60 * SECOND).await;
            while_down(late, || late.iter().zip(&real).for_each(|(server, images)| server.restore(images)));
            expect_late_records(cluster, &client, "abc", "c", false).await;
        });
    }
}

/// Two disks have frames that the third never got, in several chunks. They are mounted late, so the third seals the lease.
#[test]
fn two_disks_that_return_with_many_frames_that_were_never_committed_stop_no_reader() {
    usual().tell_twins(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "ab").await;
        let appender = client.appender(PATH).await.unwrap();
        let machines = replicas.each_ref().map(|replica| replica.machine.clone());
        cluster.world.network().partition(&machines[..2], &machines[2..]);
        let mut sent = Vec::new();
        for letter in ALPHABET[2..10].bytes() {
            sent.push(
                cluster.append(&appender, vec![letter; FRAME_BYTES - HEADER_BYTES].into()).await.unwrap(),
            );
            sleep(SECOND / 200).await;
        }
        let stored = (0..).map_while(|nth| replicas[0].stored_replica(lease.id.handle(lease.first + nth)));
        let stored_count: usize = stored.map(|replica| replica.length / FRAME_BYTES).sum();
        assert!(stored_count > 4, "the frames don't reach a second chunk");
        let (late, real) = (&replicas[..2], replicas.each_ref().map(|replica| replica.images()));
        while_down(&replicas, || late.iter().for_each(|server| server.disks[0].1.wipe()));
        heal_and_lose_heartbeats(cluster);
        futures::future::try_join_all(sent).await.unwrap();
        sleep(60 * SECOND).await;
        while_down(late, || late.iter().zip(&real).for_each(|(server, images)| server.restore(images)));
        expect_late_records(cluster, &client, &ALPHABET[..10], &ALPHABET[2..stored_count], false).await;
    });
}

/// The tag of "c" shows that "b" was committed. If "b" is the last frame, no disk knows that.
#[test]
fn one_frame_after_the_first_that_a_seal_lacks_proves_the_loss() {
    for (lost, is_proved) in [("b", false), ("bc", true)] {
        usual().tell_twins(async move |cluster, client| {
            let (_, replicas) = append(cluster, &client, "a").await;
            let old = replicas[0].images();
            stop_reports(cluster, &replicas[0]);
            append(cluster, &client, lost).await;
            let real = replicas[1].images();
            while_down(&replicas, || {
                replicas[0].restore(&old);
                replicas[1..].iter().for_each(|server| server.disks[0].1.wipe());
            });
            heal_and_lose_heartbeats(cluster);
            sleep(60 * SECOND).await;
            while_down(&replicas[1..2], || replicas[1].restore(&real));
            sleep(60 * SECOND).await;
            expect_late_records(cluster, &client, "a", lost, is_proved).await;
        });
    }
}

/// The lease is sealed from a copy of an old image, after all three of its disks have been forgotten.
#[test]
fn a_disk_that_returns_with_more_than_a_seal_from_copies_alone_keeps_its_records_for_an_operator() {
    Story::on(Settings { disks_by_server: vec![1; 7], ..Settings::plain(CHUNK_BYTES) })
        .damaging_disks()
        .tell(async |cluster, client| {
            let (_, replicas, old) = append_after_an_image(cluster, &client).await;
            replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
            replicas[0].restore(&old);
            return_to_be_copied(cluster, &replicas[0]).await;
            forget(&client, &replicas).await;
            sleep(60 * SECOND).await;
            replicas[1].restart();
            sleep(60 * SECOND).await;
            expect_late_records(cluster, &client, "ab", &ALPHABET[2..], true).await;
        });
}

/// A clone of an old image takes a disk's place, while the other two replicas are wiped.
#[test]
fn an_original_that_is_refused_for_its_clone_is_reported_and_gives_its_records_back() {
    usual().tell_twins(async |cluster, client| {
        let (_, replicas) = append(cluster, &client, "ab").await;
        let (original, images) = (&replicas[0], replicas[0].images());
        append(cluster, &client, &ALPHABET[2..]).await;
        sleep(2 * SECOND).await;
        let clone =
            cluster.servers.iter().find(|it| !replicas.iter().any(|own| Rc::ptr_eq(own, it))).unwrap();
        original.stop(Stop::PowerCut);
        while_down(&replicas[1..], || replicas[1..].iter().for_each(|server| server.disks[0].1.wipe()));
        while_down(std::slice::from_ref(clone), || clone.restore(&images));
        sleep(600 * SECOND).await;
        original.restart();
        sleep(600 * SECOND).await;
        let (alarms, refusal) =
            (client.call(&Status).await.unwrap().alarms, format!("{} can't join", original.addr));
        assert!(alarms.iter().any(|alarm| alarm.contains(&refusal)), "{alarms:?}");
        assert!(read(&client).await.1.is_some());

        clone.stop(Stop::PowerCut);
        sleep(10 * SECOND).await;
        while_down(&replicas[..1], || {});
        sleep(60 * SECOND).await;
        assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));
    });
}

/// A disk that has moved in replaces none, so the server's own counts as missing, though the server is up.
#[test]
fn a_seal_that_waits_for_a_missing_disk_of_a_running_server_names_the_disk_and_the_command() {
    for story in [usual().trusting_restarts(), usual()] {
        story.tell(async |cluster, client| {
            let (lease, replicas) = append(cluster, &client, ALPHABET).await;
            let donor =
                cluster.servers.iter().find(|it| !replicas.iter().any(|own| Rc::ptr_eq(own, it))).unwrap();
            donor.stop(Stop::PowerCut);
            while_down(&replicas, || {
                replicas[0].restore(&donor.images());
                if cluster.trusts_restarts() {
                    // Two sound disks would seal without the missing one.
                    replicas[1].disks[0].1.wipe();
                }
            });
            sleep(60 * SECOND).await;
            let ReplicaSlot { addr, disk, .. } = lease.replicas[0].clone();
            let command = format!("`tallyfs server forget {addr} --disk {disk}`");
            let alarms = client.call(&Status).await.unwrap().alarms;
            assert!(alarms.iter().any(|alarm| alarm.contains(&command)), "{alarms:?}");
            client.change(&Forget { addr, disk: Some(disk) }).await.unwrap();
            expect_a_healthy_file(&client, ALPHABET).await;
        });
    }
}

/// The images are an hour older than the lease.
#[test]
fn an_image_from_before_a_lease_does_not_end_it() {
    for old_images in [1, 3] {
        usual().tell_twins(async move |cluster, client| {
            append(cluster, &client, "ab").await;
            sleep(600 * SECOND).await;
            let old = Vec::from_iter(cluster.servers.iter().map(|it| (it.addr.clone(), it.images())));
            client.appender("/other").await.unwrap().append("x").await.unwrap().await.unwrap();
            sleep(3600 * SECOND).await;
            let (_, replicas) = append(cluster, &client, "cd").await;
            while_down(&replicas, || {
                for replica in &replicas[..old_images] {
                    replica.restore(&old.iter().find(|it| it.0 == replica.addr).unwrap().1);
                }
                replicas[old_images..].iter().for_each(|server| server.disks[0].1.wipe());
            });
            sleep(60 * SECOND).await;
            let ((letters, error), status) = (read(&client).await, client.call(&Status).await.unwrap());
            assert!(error.is_some() && !status.healthy, "the file ends in silence after {letters}");
        });
    }
}
