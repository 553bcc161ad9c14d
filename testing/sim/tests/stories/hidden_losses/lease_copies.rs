//! Copying what is left of a lease whose seal waits for absent servers (S12).

use std::rc::Rc;
use std::time::Duration;

use client::{Client, Error, ReadOptions};
use protocol::Handle;
use protocol::frame::HEADER_BYTES;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::hidden_losses::story::*;

/// What a reader that allows repeats gets of an unsealed lease. Any other must stop after the `committed` letters, at the
/// last mark that was reported (S16).
async fn read_copy(client: &Client, committed: &str) -> (String, Option<Error>) {
    let (letters, error) = read_with(client, ReadOptions::default()).await;
    assert!(letters == committed && matches!(error, Some(Error::Unsealed { .. })), "{letters}, {error:?}");
    read_with(client, ReadOptions { allow_repeats: true, ..ReadOptions::default() }).await
}

/// A lease's three servers stop together, and one comes back for a while.
#[test]
fn the_last_replica_of_an_unsealed_lease_is_copied_and_outlives_its_disk() {
    for (wait, lost_copies) in [(30 * SECOND, 0), (6 * 60 * SECOND, 1)] {
        Story::on(Settings { disks_by_server: vec![1; 7], ..Settings::plain(CHUNK_BYTES) })
            .damaging_disks()
            .tell(async move |cluster, client| {
                let (chunk, replicas) = append_unreported(cluster, &client).await;
                replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
                heal_and_lose_heartbeats(cluster);
                replicas[0].restart();
                sleep(wait).await;
                let mut lost = cluster.servers.clone();
                lost.retain(|it| {
                    it.stored_replica(chunk).is_some() && !replicas.iter().any(|own| Rc::ptr_eq(own, it))
                });
                assert_eq!(lost.len(), 1 + lost_copies);
                lost.truncate(lost_copies);
                lost.extend(replicas);
                lost.iter().for_each(|server| server.stop(Stop::PowerCut));
                forget(&client, &lost).await;
                expect_a_healthy_file(&client, ALPHABET).await;
            });
    }
}

/// The copy has the rotten frame too, so it gives readers the records before it and then an error, as its source would.
#[test]
fn the_last_replica_of_an_unsealed_lease_is_copied_past_a_rotten_frame() {
    usual().tell(async |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        rot(&replicas[0], chunk.lease.handle(chunk.index + 2), 1);
        heal_and_lose_heartbeats(cluster);
        replicas[0].restart();
        sleep(30 * SECOND).await;
        replicas[0].stop(Stop::PowerCut);
        forget(&client, &replicas).await;
        sleep(60 * SECOND).await;
        let (letters, error) = read_copy(&client, "ab").await;
        assert_eq!(letters, "abcdefghi");
        assert!(error.is_some() && !client.call(&Status).await.unwrap().healthy);
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, &ALPHABET.replace('j', "")).await;
    });
}

/// One replica has "j" rotten, and another "k". They are never up together, so only the copy can have both.
#[test]
fn a_verbatim_copy_of_an_unsealed_lease_is_mended_from_a_replica_that_returns_later() {
    usual().tell(async |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        heal_and_lose_heartbeats(cluster);
        for (replica, frame) in replicas.iter().zip([1, 2]) {
            rot(replica, chunk.lease.handle(chunk.index + 2), frame);
            replica.restart();
            sleep(60 * SECOND).await;
            replica.stop(Stop::PowerCut);
        }
        forget(&client, &replicas).await;
        expect_a_healthy_file(&client, ALPHABET).await;
    });
}

/// The bad sector is in the payload of "j".
#[test]
fn the_last_replica_of_an_unsealed_lease_is_copied_past_a_bad_sector() {
    usual().tell(async |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        let replica = replicas[0].stored_replica(chunk.lease.handle(chunk.index + 2)).unwrap();
        for (path, position) in replica.places(FRAME_BYTES + 520) {
            assert!(replicas[0].disks[0].1.make_bad_sector(path, position));
        }
        return_to_be_copied(cluster, &replicas[0]).await;
        forget(&client, &replicas).await;
        sleep(60 * SECOND).await;
        give_up_as_the_alarm_says(&client).await;
        sleep(60 * SECOND).await;
        let (letters, error) = read_past_losses(&client).await;
        assert!(
            letters.starts_with("abcdefghi") && letters.ends_with(&ALPHABET[11..]),
            "{letters}, {error:?}"
        );
        expect_reads_of_what_is_left(&client, &letters).await;
    });
}

/// The survivor has a bad sector at the very end of "y" or of "z", and is replaced once it has been copied.
#[test]
fn a_copy_past_a_bad_sector_makes_up_no_frame_and_spoils_none() {
    for position in [FRAME_BYTES - 1, 2 * FRAME_BYTES - 1] {
        usual().tell(async move |cluster, client| {
            let (first, replicas) = append_unreported(cluster, &client).await;
            let chunk = first.lease.handle(first.index + 6);
            replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
            // It drains its log while it is still cut off.
            replicas[0].restart();
            sleep(200 * SECOND).await;
            replicas[0].stop(Stop::PowerCut);
            for (path, position) in replicas[0].stored_replica(chunk).unwrap().places(position) {
                assert!(replicas[0].disks[0].1.make_bad_sector(path, position));
            }
            return_to_be_copied(cluster, &replicas[0]).await;
            let mut others =
                cluster.servers.iter().filter(|it| !replicas.iter().any(|own| Rc::ptr_eq(own, it)));
            let copied = others.find_map(|it| Some(it.stored_replica(chunk)?.length));
            forget(&client, &replicas[..1]).await;
            replicas[1..].iter().for_each(|replica| replica.restart());
            expect_a_healthy_file(&client, ALPHABET).await;
            assert_eq!(copied, Some(2 * FRAME_BYTES));
        });
    }
}

/// Short records follow the alphabet, each in a sector of its own in the survivor's log. Those of "2" and "4" go bad.
#[test]
fn a_copy_keeps_a_short_frame_between_two_bad_sectors() {
    const SHORT_BYTES: usize = 100;
    usual().tell(async |cluster, client| {
        let (first, replicas) = append_unreported(cluster, &client).await;
        let (chunk, appender) = (first.lease.handle(first.index + 6), client.appender(PATH).await.unwrap());
        for digit in "12345678".bytes() {
            let record = vec![digit; SHORT_BYTES - HEADER_BYTES];
            cluster.append(&appender, record.into()).await.unwrap().await.unwrap();
        }
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        replicas[0].restart();
        sleep(SECOND).await;
        let replica = replicas[0].stored_replica(chunk).unwrap();
        for (path, position) in
            [1, 3].into_iter().flat_map(|nth| replica.places(2 * FRAME_BYTES + nth * SHORT_BYTES))
        {
            assert!(replica.disk.make_bad_sector(path, position));
        }
        replica.disk.evict();
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
        replicas[0].stop(Stop::PowerCut);
        forget(&client, &replicas).await;
        for _ in 0..2 {
            sleep(60 * SECOND).await;
            if !client.call(&GetRepairInfo).await.unwrap().unreadable_frames.is_empty() {
                give_up_as_the_alarm_says(&client).await;
            }
        }
        expect_a_healthy_file_past_losses(&client, &format!("{ALPHABET}135678")).await;
        assert_eq!(read_between_losses(&client).await.join("-"), format!("{ALPHABET}1-3-5678"));
    });
}

/// The survivor has rot in "j". Some of its reads fail while it is being copied, and would have worked if they were repeated.
#[test]
fn a_passing_read_error_leaves_no_zeros_in_the_copy_of_an_unsealed_lease() {
    usual().tell(async |cluster, client| {
        let (first, replicas) = append_unreported(cluster, &client).await;
        let chunk = first.lease.handle(first.index + 2);
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        rot(&replicas[0], chunk, 1);
        heal_and_lose_heartbeats(cluster);
        replicas[0].restart();
        let has = |handle| cluster.servers.iter().filter(|it| it.stored_replica(handle).is_some()).count();
        while has(first.lease.handle(first.index + 3)) < 4 {
            sleep(SECOND / 10_000).await;
        }
        replicas[0].disks[0].1.fail_reads(2);
        sleep(60 * SECOND).await;
        replicas[0].stop(Stop::PowerCut);
        forget(&client, &replicas).await;
        sleep(60 * SECOND).await;
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, &ALPHABET.replace('j', "")).await;
    });
}

/// The server that comes back is on an old image, and the other two are only late.
#[test]
fn a_copy_of_an_unsealed_lease_does_not_decide_its_end_and_goes_once_it_is_sealed() {
    usual().tell(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "ab").await;
        let (chunk, images) = (lease.id.handle(lease.first), replicas[0].images());
        append(cluster, &client, "c").await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        replicas[0].restore(&images);
        replicas[0].restart();
        sleep(6 * 60 * SECOND).await;
        let count = || cluster.servers.iter().filter(|it| it.stored_replica(chunk).is_some()).count();
        assert_eq!(count(), 5);
        assert!(read(&client).await.1.is_some());
        replicas[1..].iter().for_each(|replica| replica.restart());
        expect_a_healthy_file(&client, "abc").await;
        assert_eq!(count(), 3);
    });
}

#[test]
fn a_copy_of_a_rotten_lease_that_stored_nothing_is_made_again() {
    copy_from_a_survivor_out_of_reach(120 * SECOND, false);
}

/// The survivor is reached in time to give "a", but not what follows.
#[test]
fn a_copy_that_a_partition_cut_short_is_made_again() {
    copy_from_a_survivor_out_of_reach(30 * SECOND, false);
}

#[test]
fn a_copy_that_is_made_again_keeps_a_frame_that_has_since_rotted_at_its_source() {
    copy_from_a_survivor_out_of_reach(30 * SECOND, true);
}

/// The lease has "abc", and the survivor has rot in "b". For a `time`, no other chunkserver can reach it.
fn copy_from_a_survivor_out_of_reach(time: Duration, rots_once_copied: bool) {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    Story::on(settings).damaging_disks().tell(async move |cluster, client| {
        let (chunk, replicas) = append_and_stop(cluster, &client, "abc").await;
        let (survivor, network) = (&replicas[0], cluster.world.network());
        rot(survivor, chunk, 1);
        let others = cluster.servers.iter().filter(|it| !Rc::ptr_eq(it, survivor));
        others.for_each(|it| network.cut(&it.machine, &survivor.machine));
        survivor.restart();
        sleep(time).await;
        network.heal();
        if rots_once_copied {
            while cluster.servers.iter().filter(|it| it.stored_replica(chunk).is_some()).count() < 4 {
                sleep(SECOND / 10).await;
            }
            rot(survivor, chunk, 0);
        }
        sleep(90 * SECOND).await;
        survivor.stop(Stop::PowerCut);
        forget(&client, &replicas).await;
        sleep(60 * SECOND).await;
        assert_eq!(read_copy(&client, "").await.0, "a");
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, "ac").await;
    });
}

#[test]
fn a_copy_keeps_a_good_frame_after_a_bad_one_that_is_rotten_at_a_second_source() {
    copy_from_two_sources_in_turn(2);
}

#[test]
fn a_copy_is_mended_and_extended_from_a_second_source_that_has_rot_beyond_it() {
    copy_from_two_sources_in_turn(3);
}

/// Cuts the power of a lease's servers once it has these letters. Returns its first chunk, and those servers.
async fn append_and_stop(cluster: &Cluster, client: &Client, letters: &str) -> (Handle, [Rc<Node>; 3]) {
    let (lease, replicas) = append(cluster, client, letters).await;
    replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
    (lease.id.handle(lease.first), replicas)
}

/// Stops a lease's servers, and puts the first on an image that lacks the `later` letters.
async fn stop_with_an_old_image(
    cluster: &Cluster,
    client: &Client,
    [earlier, later]: [&str; 2],
) -> (Handle, [Rc<Node>; 3]) {
    let (lease, replicas) = append(cluster, client, earlier).await;
    let images = replicas[0].images();
    append(cluster, client, later).await;
    replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
    replicas[0].restore(&images);
    (lease.id.handle(lease.first), replicas)
}

/// The first source has "abc", with rot in "b". The second has "abcd", with rot in one frame. They are never up together.
fn copy_from_two_sources_in_turn(rotten_at_second: usize) {
    usual().tell(async move |cluster, client| {
        let (chunk, replicas) = stop_with_an_old_image(cluster, &client, ["abc", "d"]).await;
        for (replica, frame) in replicas.iter().zip([1, rotten_at_second]) {
            rot(replica, chunk, frame);
            return_to_be_copied(cluster, replica).await;
        }
        forget(&client, &replicas).await;
        sleep(60 * SECOND).await;
        let (letters, error) = match rotten_at_second {
            // The copy is whole, so its lease has been sealed.
            2 => read_with(&client, ReadOptions::default()).await,
            _ => read_copy(&client, "").await,
        };
        assert!(letters.starts_with("ab"), "the second source wasn't copied: {letters}, {error:?}");
        assert!(letters.starts_with("abc"), "the copy has lost a frame that it had: {letters}, {error:?}");
    });
}

/// The first source has rot in "b" and "d", and the second in "c".
#[test]
fn a_copy_takes_a_frame_after_a_bad_one_from_a_second_source_of_the_same_length() {
    copy_from_sources_with_rot_in(&[&[1, 3], &[2]]);
}

/// The copy verifies further than the third source, which alone has "d".
#[test]
fn a_copy_takes_a_frame_from_a_third_source_that_has_rot_earlier() {
    copy_from_sources_with_rot_in(&[&[1, 3], &[2, 3], &[1]]);
}

/// Each source has "abcd", with rot in these frames. No two are up together.
fn copy_from_sources_with_rot_in(rotten: &'static [&[usize]]) {
    usual().tell(async move |cluster, client| {
        let (chunk, replicas) = append_and_stop(cluster, &client, "abcd").await;
        for (replica, frames) in replicas.iter().zip(rotten) {
            frames.iter().for_each(|frame| rot(replica, chunk, *frame));
            return_to_be_copied(cluster, replica).await;
        }
        forget(&client, &replicas).await;
        expect_a_healthy_file(&client, "abcd").await;
    });
}

/// The copy has "abc", with rot in "b", and can't read its "c" while a longer source is up, which has rot in "c".
#[test]
fn a_copy_keeps_a_frame_that_it_cannot_read_for_a_while() {
    usual().tell(async move |cluster, client| {
        let (chunk, replicas) = stop_with_an_old_image(cluster, &client, ["abc", "d"]).await;
        rot(&replicas[0], chunk, 1);
        return_to_be_copied(cluster, &replicas[0]).await;

        let others = cluster.servers.iter().filter(|it| !replicas.iter().any(|own| Rc::ptr_eq(own, it)));
        let copies: Vec<_> = others.filter_map(|it| it.stored_replica(chunk)).collect();
        assert!(!copies.is_empty());
        for copy in &copies {
            copy.make_bad_sector(2 * FRAME_BYTES + 600);
            copy.disk.evict();
        }
        rot(&replicas[1], chunk, 2);
        replicas[1].restart();
        sleep(60 * SECOND).await;
        copies.iter().for_each(|copy| copy.disk.clear_bad_sectors());
        sleep(120 * SECOND).await;
        replicas[1].stop(Stop::PowerCut);
        forget(&client, &replicas).await;
        expect_a_healthy_file(&client, "abcd").await;
    });
}

/// Both sources have lost the header of "b", so the second verifies no more than the first. Only the second has "c".
#[test]
fn a_copy_takes_a_frame_after_a_lost_header_from_a_source_that_verifies_no_further() {
    usual().tell(async move |cluster, client| {
        let (chunk, replicas) = append_and_stop(cluster, &client, "abcd").await;
        for (replica, frame) in replicas.iter().zip([2, 3]) {
            replica.stored_replica(chunk).unwrap().rot(FRAME_BYTES + 9);
            rot(replica, chunk, frame);
            return_to_be_copied(cluster, replica).await;
        }
        forget(&client, &replicas).await;
        sleep(60 * SECOND).await;
        give_up_as_the_alarm_says(&client).await;
        expect_what_is_left(&client, "acd").await;
    });
}

async fn give_up_an_acknowledged_frame(client: &Client) {
    let frame = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.remove(0);
    client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
}

/// The survivor has rot in "b", and can't read "c" until after it has been copied.
#[test]
fn a_copy_takes_a_frame_that_its_source_reads_only_later() {
    usual().tell(async move |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abcd").await;
        let (chunk, survivor) = (lease.id.handle(lease.first), &replicas[0]);
        sleep(10 * SECOND).await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        survivor.stored_replica(chunk).unwrap().make_bad_sector(2 * FRAME_BYTES + 600);
        rot(survivor, chunk, 1);
        survivor.restart();
        sleep(60 * SECOND).await;
        survivor.disks[0].1.clear_bad_sectors();
        sleep(120 * SECOND).await;
        survivor.stop(Stop::PowerCut);
        forget(&client, &replicas).await;
        sleep(60 * SECOND).await;
        give_up_an_acknowledged_frame(&client).await;
        expect_what_is_left(&client, "acd").await;
    });
}

/// The first source is an old image, with only "a". The second has "abcd", with rot in "b", so it verifies no more.
#[test]
fn a_copy_with_no_bad_frame_takes_the_frames_after_a_second_sources_rot() {
    usual().tell(async move |cluster, client| {
        let (chunk, replicas) = stop_with_an_old_image(cluster, &client, ["a", "bcd"]).await;
        rot(&replicas[1], chunk, 1);
        for replica in &replicas[..2] {
            return_to_be_copied(cluster, replica).await;
        }
        forget(&client, &replicas).await;
        sleep(60 * SECOND).await;
        assert!(read(&client).await.1.is_some(), "three records have gone in silence");
        give_up_an_acknowledged_frame(&client).await;
        expect_what_is_left(&client, "acd").await;
    });
}
