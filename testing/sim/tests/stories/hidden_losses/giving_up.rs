//! Rot in the replicas of an open chunk, and what giving up on a frame costs (S10).

use std::rc::Rc;

use client::{Client, Error, ReadOptions, Start};
use protocol::frame::HEADER_BYTES;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{GetRepairInfo, UnreadableFrame};
use protocol::{Handle, Offset};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Story};

use crate::hidden_losses::story::*;

/// The checker `same_bytes` also fails these stories, if the file is said to end before an acknowledged record.
fn expect_no_silent_loss(damage: fn(&[Rc<Node>; 3], Handle)) {
    usual().tell(async move |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        while_down(&replicas, || damage(&replicas, chunk));
        cluster.world.network().heal();
        sleep(60 * SECOND).await;

        let status = client.call(&Status).await.unwrap();
        let (letters, error) = read(&client).await;
        assert!(
            letters == ALPHABET || (error.is_some() && !status.healthy),
            "{ALPHABET} was acknowledged, and a reader gets {letters}, with the error {error:?} and the alarms {:?}",
            status.alarms
        );
    });
}

#[test]
fn a_frame_that_is_rotten_in_two_open_replicas_loses_nothing() {
    expect_no_silent_loss(|replicas, chunk| replicas[1..].iter().for_each(|it| rot(it, chunk, 2)));
}

/// The records from "d" on are whole on all three disks.
#[test]
fn a_frame_that_is_rotten_in_all_three_open_replicas_does_not_take_later_chunks_in_silence() {
    expect_no_silent_loss(|replicas, chunk| replicas.iter().for_each(|it| rot(it, chunk, 2)));
}

/// The records from "d" on have lost two of their three replicas, and are whole in the third.
#[test]
fn one_rotten_frame_in_the_last_open_replica_does_not_take_later_chunks_in_silence() {
    expect_no_silent_loss(|replicas, chunk| {
        rot(&replicas[0], chunk, 2);
        replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
    });
}

/// Only one replica is ever damaged. The other two servers start with their disks unmounted, and have them back a minute later.
#[test]
fn one_rotten_frame_and_two_disks_that_are_mounted_late_lose_nothing() {
    usual().tell_twins(async |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        let (late, images) = (&replicas[1..], [replicas[1].images(), replicas[2].images()]);
        while_down(&replicas, || {
            rot(&replicas[0], chunk, 2);
            late.iter().for_each(|server| server.disks[0].1.wipe());
        });
        cluster.world.network().heal();
        sleep(60 * SECOND).await;
        while_down(late, || late.iter().zip(&images).for_each(|(server, images)| server.restore(images)));
        sleep(60 * SECOND).await;
        assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));
    });
}

#[test]
fn giving_up_on_a_rotten_frame_costs_only_its_record_and_outlasts_a_restart() {
    // In the payload of "c", in its header, in the last record of the chunk, and in the pad.
    for (position, lost) in [(2600, "c"), (2001, "c"), (3001, "d"), (4001, "-")] {
        usual().tell(async move |cluster, client| {
            let (chunk, replicas) = append_unreported(cluster, &client).await;
            while_down(&replicas, || {
                replicas.iter().for_each(|replica| replica.stored_replica(chunk).unwrap().rot(position));
            });
            heal_and_give_up(cluster, &client).await;
            while_down(&replicas, || {});
            expect_what_is_left(&client, &ALPHABET.replace(lost, "")).await;
        });
    }
}

/// Later frames' tags show that "c" was committed. Only its writer knows that "z" was, since no frame follows it.
#[test]
fn readers_stop_at_a_given_up_record_whose_commit_was_never_reported() {
    for (nth_chunk, frame, lost) in [(0, 2, 'c'), (6, 1, 'z')] {
        usual().tell(async move |cluster, client| {
            let (first, replicas) = append_unreported(cluster, &client).await;
            let chunk = first.lease.handle(first.index + nth_chunk);
            while_down(&replicas, || replicas.iter().for_each(|it| rot(it, chunk, frame)));
            heal_and_give_up(cluster, &client).await;
            expect_what_is_left(&client, &ALPHABET.replace(lost, "")).await;
        });
    }
}

/// The frames of "c" and "d" reach two disks, and the first rots on both. The liveness phase gives up on it, and then runs every checker.
#[test]
fn the_checkers_do_not_take_a_void_for_a_record() {
    sim_runtime::run(0, |world| async move {
        let cluster = Cluster::start(&world, Settings::plain(CHUNK_BYTES)).await;
        let story = cluster.clone();
        let losing = async move {
            let (cluster, client) = (&story, story.client());
            let (lease, replicas) = append(cluster, &client, "ab").await;
            let appender = client.appender(PATH).await.unwrap();
            cluster.world.network().cut(&replicas[0].machine, &replicas[2].machine);
            let ack = cluster.append(&appender, vec![b'c'; 900].into()).await.unwrap();
            let last_ack = cluster.append(&appender, vec![b'd'; 900].into()).await.unwrap();
            sleep(SECOND / 20).await;
            let chunk = lease.id.handle(lease.first);
            while_down(&replicas, || replicas[..2].iter().for_each(|it| cluster.rot(it, chunk, |_| 2600)));
            cluster.world.network().heal();
            ack.await.unwrap();
            last_ack.await.unwrap();
        };
        cluster.operator.run(losing).await;
        cluster.run_liveness_phase().await;
        assert!(world.coverage().contains_key("a seal goes past a frame that was given up on"));
    });
}

#[test]
fn giving_up_on_one_rotten_frame_gives_up_on_no_other() {
    usual().tell_twins(async |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        while_down(&replicas, || {
            [2, 3].into_iter().for_each(|frame| rot(&replicas[0], chunk, frame));
            replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
        });
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
        let first = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.remove(0);
        give_up_as_the_alarm_says(&client).await;
        sleep(10 * SECOND).await;
        client.change(&first.give_up()).await.unwrap_err();
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, &ALPHABET.replace("cd", "")).await;
    });
}

#[test]
fn a_cursor_between_two_frames_that_one_void_has_replaced_stops_there_or_goes_on() {
    usual().tell_twins(async |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        for _ in "abc".chars() {
            reader.next().await.unwrap();
        }
        while_down(&replicas, || {
            let replica = replicas[0].stored_replica(chunk).unwrap();
            // With neither header, nothing shows where "c" ends and "d" begins.
            for frame in [2, 3] {
                (0..HEADER_BYTES).for_each(|byte| replica.rot(frame * FRAME_BYTES + byte));
            }
            replica.disk.evict();
            replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
        });
        heal_and_give_up(cluster, &client).await;
        expect_what_is_left(&client, &ALPHABET.replace("cd", "")).await;

        let resumed = ReadOptions { from: Start::Cursor(reader.cursor()), ..ReadOptions::default() };
        let (from, to) = (Offset(2 * FRAME_BYTES as u64), Offset(CHUNK_BYTES.into()));
        assert_eq!(
            read_with(&client, resumed.clone()).await,
            (String::new(), Some(Error::Lost { from, to }))
        );
        let past_losses = ReadOptions { allow_gaps: true, ..resumed };
        assert_eq!(read_with(&client, past_losses).await, (ALPHABET[4..].to_owned(), None));
    });
}

/// The operator sees all the harm before consenting to any loss, and may give the frames up in any order.
#[test]
fn a_seal_names_every_chunk_of_its_lease_that_it_will_wait_for() {
    usual().tell_twins(async |cluster, client| {
        let (chunks, frames) = await_lost_frames(cluster, &client, &[(0, 2), (1, 0), (3, 3), (5, 1)]).await;
        assert_eq!(Vec::from_iter(frames.iter().map(|frame| frame.handle)), chunks);
        for frame in frames.iter().rev() {
            client.change(&frame.give_up()).await.unwrap();
            sleep(5 * SECOND).await;
        }
        expect_what_is_left(&client, &ALPHABET.replace(['c', 'e', 'p', 'v'], "")).await;
    });
}

/// One disk goes back to an image that ends before "c", and `kept` of the others have the records from "d" on.
fn give_up_beside_an_old_image(kept: usize) {
    usual().tell_twins(async move |cluster, client| {
        let (chunk, replicas, images) = append_after_an_image(cluster, &client).await;
        while_down(&replicas, || {
            replicas[0].restore(&images);
            replicas[1..][..kept].iter().for_each(|replica| rot(replica, chunk, 2));
            replicas[1..][kept..].iter().for_each(|replica| replica.disks[0].1.wipe());
        });
        heal_and_give_up(cluster, &client).await;
        expect_what_is_left(&client, &ALPHABET.replace('c', "")).await;
    });
}

#[test]
fn an_old_image_does_not_make_giving_up_on_a_frame_take_the_records_that_two_disks_have() {
    give_up_beside_an_old_image(2);
}

#[test]
fn an_old_image_does_not_make_giving_up_on_a_frame_take_the_records_that_one_disk_has() {
    give_up_beside_an_old_image(1);
}

#[test]
fn two_old_images_do_not_make_giving_up_on_a_frame_take_the_records_after_it() {
    usual().tell(async |cluster, client| {
        let (_, replicas) = append(cluster, &client, "ab").await;
        let images = replicas.each_ref().map(|it| it.images());
        stop_reports(cluster, &replicas[0]);
        let (lease, _) = append(cluster, &client, &ALPHABET[2..]).await;
        while_down(&replicas, || {
            (0..2).for_each(|slot| replicas[slot].restore(&images[slot]));
            rot(&replicas[2], lease.id.handle(lease.first), 2);
        });
        heal_and_give_up(cluster, &client).await;
        expect_what_is_left(&client, &ALPHABET.replace('c', "")).await;
    });
}

/// Bad sectors take whole commit groups from the last disk that is left, so its first chunk seems to end before its pad.
#[test]
fn giving_up_on_a_hidden_end_of_a_chunk_keeps_the_later_chunks() {
    for (chunks, lost) in [(1, "cde"), (2, "cdefghi")] {
        usual().tell_twins(async move |cluster, client| {
            let (chunk, replicas) = append_unreported(cluster, &client).await;
            while_down(&replicas, || {
                let group_of = |chunk, frame: usize| {
                    let replica = replicas[0].stored_replica(chunk).unwrap();
                    let [(path, offset)] = replica.places(frame * FRAME_BYTES).try_into().unwrap();
                    (path, offset / 4096 * 4096)
                };
                let ((path, from), (_, to)) =
                    (group_of(chunk, 2), group_of(chunk.lease.handle(chunk.index + chunks), 1));
                (from..to)
                    .step_by(512)
                    .for_each(|at| assert!(replicas[0].disks[0].1.make_bad_sector(&path, at)));
                replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
            });
            heal_and_lose_heartbeats(cluster);
            for _ in 0..12 {
                sleep(20 * SECOND).await;
                for frame in client.call(&GetRepairInfo).await.unwrap().unreadable_frames {
                    client.change(&frame.give_up()).await.unwrap();
                }
            }
            expect_reads_of_what_is_left(&client, &ALPHABET.replace(lost, "")).await;
        });
    }
}

/// This goes beyond the two losses that the random sweep allows itself.
#[test]
fn random_rot_in_mid_lease_is_reported_and_costs_only_the_records_that_no_disk_has() {
    for seed in 0..60 {
        Story::on(Settings::plain(CHUNK_BYTES)).seed(seed).damaging_disks().tell_twins(
            async |cluster, client| {
                let ((first, mut replicas), random) =
                    (append_unreported(cluster, &client).await, cluster.random());
                random.shuffle(&mut replicas);
                let (kept, wiped) = replicas.split_at(random.between(1..=3));
                let mut expected = ALPHABET.to_owned();
                while_down(&replicas, || {
                    wiped.iter().for_each(|replica| replica.disks[0].1.wipe());
                    for (nth, letter) in ALPHABET.chars().enumerate().skip(2).filter(|_| random.one_in(6)) {
                        let (chunk, start) =
                            (first.lease.handle(first.index + nth as u32 / 4), nth % 4 * FRAME_BYTES);
                        let rotten: Vec<_> = kept.iter().filter(|_| !random.one_in(4)).collect();
                        for replica in &rotten {
                            let position = start + random.spread(1..=FRAME_BYTES) - 1;
                            replica.stored_replica(chunk).unwrap().rot(position);
                        }
                        expected.retain(|it| it != letter || rotten.len() < kept.len());
                    }
                });
                heal_and_lose_heartbeats(cluster);
                sleep(20 * SECOND).await;
                if expected != ALPHABET {
                    let is_harmed = |chunk: &&[u8]| chunk.iter().any(|it| !expected.as_bytes().contains(it));
                    give_up_as_the_alarms_say(
                        &client,
                        ALPHABET.as_bytes().chunks(4).filter(is_harmed).count(),
                    )
                    .await;
                    sleep(5 * SECOND).await;
                }
                // Neighbouring frames whose headers are gone are given up on together.
                for _ in expected.len() + 1..ALPHABET.len() {
                    for frame in client.call(&GetRepairInfo).await.unwrap().unreadable_frames {
                        client.change(&frame.give_up()).await.unwrap();
                    }
                    sleep(5 * SECOND).await;
                }
                expect_what_is_left(&client, &expected).await;
            },
        );
    }
}

/// The first seal has one holder of the first chunk, which is lost before the chunk can be copied.
#[test]
fn a_second_seal_does_not_take_later_chunks_in_silence() {
    usual().tell_twins(async |cluster, client| {
        let ((chunk, replicas), network) =
            (append_unreported(cluster, &client).await, cluster.world.network());
        while_down(&replicas, || replicas[..2].iter().for_each(|replica| rot(replica, chunk, 2)));
        heal_and_lose_heartbeats(cluster);
        cluster.servers.iter().for_each(|it| network.raise_firewall(&it.machine, &replicas[2].machine));
        sleep(10 * SECOND + cluster.wait_after_reboot()).await;
        assert_eq!(client.call(&GetRepairInfo).await.unwrap().provisional_seals, 1);

        while_down(&replicas[2..], || replicas[2].disks[0].1.wipe());
        cluster.servers.iter().for_each(|it| network.lower_firewall(&it.machine, &replicas[2].machine));
        sleep(60 * SECOND).await;
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, &ALPHABET.replace('c', "")).await;
    });
}

#[test]
fn a_seal_names_both_lost_frames_of_one_chunk() {
    usual().tell_twins(async |cluster, client| {
        let (_, frames) =
            await_lost_frames(cluster, &client, &[(0, 2), (1, 0), (1, 2), (3, 3), (5, 1)]).await;
        assert!(frames.len() >= 4, "{frames:?}");
        assert_eq!(frames.len(), 5, "they are named one at a time");
        for frame in frames {
            client.change(&frame.give_up()).await.unwrap();
        }
        expect_what_is_left(&client, &ALPHABET.replace(['c', 'e', 'g', 'p', 'v'], "")).await;
    });
}

/// Rots these frames of these chunks on a lease's only remaining disk. Gives their chunks, and the frames that the seal names.
async fn await_lost_frames(
    cluster: &Cluster,
    client: &Client,
    lost: &[(u32, usize)],
) -> (Vec<Handle>, Vec<UnreadableFrame>) {
    let (first, replicas) = append_unreported(cluster, client).await;
    let chunks = Vec::from_iter(lost.iter().map(|(nth, _)| first.lease.handle(first.index + *nth)));
    while_down(&replicas, || {
        chunks.iter().zip(lost).for_each(|(chunk, (_, frame))| rot(&replicas[0], *chunk, *frame));
        replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
    });
    heal_and_lose_heartbeats(cluster);
    sleep(60 * SECOND).await;
    (chunks, client.call(&GetRepairInfo).await.unwrap().unreadable_frames)
}
