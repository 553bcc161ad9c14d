//! A replica's file that has been cut between two frames, or has gone (S10).

use std::rc::Rc;

use client::Client;
use protocol::Handle;
use protocol::messages::housekeeping::Forget;
use runtime::disk::{self, Mode};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Stop};

use crate::hidden_losses::story::*;

/// Cuts a drained replica's file to so many frames, or removes it, and restarts its server.
async fn shorten(server: &Rc<Node>, handle: Handle, frames: Option<u64>) {
    let replica = server.stored_replica(handle).unwrap();
    let [(path, _)] = replica.places(0).try_into().unwrap();
    assert!(store::replica_at(&path).is_some(), "it is still in the log");
    let shortening = async move {
        let Some(frames) = frames else {
            disk::remove(&path).await?;
            return disk::sync_dir(path.parent().unwrap()).await;
        };
        let file = disk::open(&path, Mode::Update).await?;
        file.set_length(frames * FRAME_BYTES as u64).await?;
        file.sync().await
    };
    server.machine.run(shortening).await.unwrap();
    while_down(std::slice::from_ref(server), || {});
}

/// Stops the alphabet's servers. The first then drains its log, and its file of the `nth` chunk keeps `frames`, or is lost.
async fn shorten_a_drained_replica(
    cluster: &Cluster,
    client: &Client,
    nth: u32,
    frames: Option<u64>,
) -> [Rc<Node>; 3] {
    let (first, replicas) = append_unreported(cluster, client).await;
    replicas[1..].iter().for_each(|replica| replica.stop(Stop::PowerCut));
    while_down(&replicas[..1], || {});
    sleep(600 * SECOND).await;
    shorten(&replicas[0], first.lease.handle(first.index + nth), frames).await;
    heal_and_lose_heartbeats(cluster);
    replicas
}

/// What is left of the file verifies. The seal rests on that disk, or on the copy that was made of it.
#[test]
fn a_last_replica_that_is_cut_between_frames_or_missing_does_not_take_later_chunks_in_silence() {
    for (frames, lost) in [(Some(2), "gh"), (Some(4), "-"), (Some(0), "efgh"), (None, "efgh")] {
        for destroyed in [1..3, 0..3] {
            usual().tell(async move |cluster, client| {
                let replicas = shorten_a_drained_replica(cluster, &client, 1, frames).await;
                sleep(60 * SECOND).await;
                replicas[destroyed.clone()].iter().for_each(|replica| replica.stop(Stop::PowerCut));
                forget(&client, &replicas[destroyed]).await;
                sleep(60 * SECOND).await;
                give_up_as_the_alarm_says(&client).await;
                expect_what_is_left(&client, &ALPHABET.replace(lost, "")).await;
            });
        }
    }
}

/// The mark is all that the new file of "efgh" has, and must still be there after a power cut.
#[test]
fn giving_up_on_a_replica_that_is_cut_between_frames_or_missing_outlasts_a_power_cut() {
    for (frames, lost) in [(Some(2), "gh"), (None, "efgh")] {
        usual().tell_twins(async move |cluster, client| {
            let replicas = shorten_a_drained_replica(cluster, &client, 1, frames).await;
            replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
            replicas[1..].iter().for_each(|replica| replica.restart());
            sleep(60 * SECOND).await;
            give_up_as_the_alarm_says(&client).await;
            while_down(&replicas, || {});
            expect_what_is_left(&client, &ALPHABET.replace(lost, "")).await;
        });
    }
}

/// No later chunk shows that the file of "yz" was once longer. The seal rests on that disk, or on the copy that was made of it.
#[test]
fn a_leases_last_chunk_that_is_cut_between_frames_does_not_end_early_in_silence() {
    for (frames, lost) in [(Some(1), "z"), (Some(0), "yz"), (None, "yz")] {
        for destroyed in [1..3, 0..3] {
            usual().tell(async move |cluster, client| {
                let replicas = shorten_a_drained_replica(cluster, &client, 6, frames).await;
                if destroyed.contains(&0) {
                    sleep(60 * SECOND).await;
                    replicas[0].stop(Stop::PowerCut);
                }
                forget(&client, &replicas[destroyed]).await;
                sleep(60 * SECOND).await;
                give_up_as_the_alarm_says(&client).await;
                expect_what_is_left(&client, &ALPHABET.replace(lost, "")).await;
            });
        }
    }
}

/// The seal can't become final, since no other server is up to take a copy.
#[test]
fn a_last_chunk_that_is_cut_after_it_took_a_seals_version_does_not_end_early_in_silence() {
    for (frames, lost) in [(Some(1), "z"), (None, "yz")] {
        usual().tell(async move |cluster, client| {
            let (first, replicas) = append_unreported(cluster, &client).await;
            let chunk = first.lease.handle(first.index + 6);
            cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut));
            heal_and_lose_heartbeats(cluster);
            sleep(10 * SECOND).await;
            for server in &replicas[1..] {
                // It takes effect, but no witness is up to confirm it.
                let outcome = client.change(&Forget { addr: server.addr.clone(), disk: None }).await;
                assert!(matches!(outcome, Err(client::Error::Unknown(_))), "{outcome:?}");
            }
            replicas[0].restart();
            sleep(600 * SECOND).await;
            assert!(replicas[0].stored_replica(chunk).unwrap().name.version > chunk.lease.version);
            shorten(&replicas[0], chunk, frames).await;
            let others = cluster.servers.iter().filter(|it| !replicas.iter().any(|own| Rc::ptr_eq(own, it)));
            others.for_each(|server| server.restart());
            sleep(120 * SECOND).await;
            give_up_as_the_alarm_says(&client).await;
            expect_what_is_left(&client, &ALPHABET.replace(lost, "")).await;
        });
    }
}

#[test]
fn a_replica_that_is_cut_between_frames_needs_no_operator_while_another_has_them() {
    usual().tell_twins(async |cluster, client| {
        let replicas = shorten_a_drained_replica(cluster, &client, 1, Some(2)).await;
        replicas[1].disks[0].1.wipe();
        replicas[1..].iter().for_each(|replica| replica.restart());
        expect_a_healthy_file(&client, ALPHABET).await;
    });
}
