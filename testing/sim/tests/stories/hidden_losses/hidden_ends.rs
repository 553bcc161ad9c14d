//! Giving up on acknowledged frames at a lease's end, which bad sectors in all three logs hide (S10).

use client::Client;
use protocol::frame::HEADER_BYTES;
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use runtime::sleep;
use tallyfs_sim::{Cluster, Settings, Story};

use crate::hidden_losses::story::*;

const LONG_BYTES: usize = 100_000;

fn with_long_chunks() -> Story {
    Story::on(Settings::plain(1 << 20)).damaging_disks().judging_losses()
}

/// Has "ab" and the long "cd" acknowledged and reported. The long ones from `first_lost` on then become unreadable.
async fn hide_the_end(cluster: &Cluster, client: &Client, first_lost: usize) {
    let (lease, servers) = append(cluster, client, "ab").await;
    sleep(10 * SECOND).await;
    let appender = client.appender(PATH).await.unwrap();
    for letter in *b"cd" {
        cluster
            .append(&appender, vec![letter; LONG_BYTES - HEADER_BYTES].into())
            .await
            .unwrap()
            .await
            .unwrap();
    }
    sleep(2 * SECOND).await;
    while_down(&servers, || {
        for server in &servers {
            let replica = server.stored_replica(lease.id.handle(lease.first)).unwrap();
            let positions = first_lost * LONG_BYTES + 20_000..2 * LONG_BYTES - 20_000;
            positions.step_by(8192).for_each(|position| replica.make_bad_sector(position));
        }
    });
    sleep(30 * SECOND).await;
}

async fn offered_give_ups(client: &Client) -> Vec<GiveUp> {
    let frames = client.call(&GetRepairInfo).await.unwrap().unreadable_frames;
    assert!(frames.iter().all(|frame| frame.is_committed));
    frames.iter().map(|frame| GiveUp { even_if_acknowledged: true, ..frame.give_up() }).collect()
}

#[test]
fn the_lease_is_sealed_once_the_offered_give_ups_have_been_run() {
    for (first_lost, left) in [(1, "abc"), (0, "ab")] {
        with_long_chunks().tell(async move |cluster, client| {
            hide_the_end(cluster, &client, first_lost).await;
            for _ in 0..6 {
                if let Some(give_up) = offered_give_ups(&client).await.first() {
                    client.change(give_up).await.unwrap();
                }
                sleep(10 * SECOND).await;
            }
            append(cluster, &client, "e").await;
            expect_a_healthy_file_past_losses(&client, &format!("{left}e")).await;
            assert_eq!(read_between_losses(&client).await[0], left);
        });
    }
}

#[test]
fn no_loss_is_recorded_for_a_frame_that_reads_again() {
    with_long_chunks().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abc").await;
        // They are drained meanwhile. A start reads its log again only now and then, but a file at every request.
        sleep(10 * SECOND).await;
        let handle = lease.id.handle(lease.first);
        while_down(&servers, || {
            servers.iter().for_each(|it| it.stored_replica(handle).unwrap().make_bad_sector(2500))
        });
        sleep(30 * SECOND).await;
        let give_ups = offered_give_ups(&client).await;
        servers.iter().for_each(|server| server.disks[0].1.clear_bad_sectors());
        client.change(&give_ups[0]).await.unwrap();
        let has_no_loss = cluster.leaders_catalog().are_stored(lease.id.file, 0, []);
        assert_eq!(has_no_loss, Ok(true));
        expect_a_healthy_file(&client, "abc").await;
    });
}
