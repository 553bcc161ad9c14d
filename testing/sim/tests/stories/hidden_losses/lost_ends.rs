//! Readers that resume beyond the first lost offset of a lease, where nobody knows how far its records went (S16).

use std::time::Duration;

use client::{Client, Error, ReadOptions, Start};
use protocol::Offset;
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use runtime::sleep;
use tallyfs_sim::{Cluster, Settings, Story};

use super::old_images::{KNOWN_AGE, append_after_images, wipe};
use super::story::*;

async fn read_from(client: &Client, from: Start) -> (String, Option<Error>) {
    read_with(client, ReadOptions { from, ..ReadOptions::default() }).await
}

/// A cursor and a bare offset from after each record.
async fn starts_after_each_record(client: &Client) -> Vec<[Start; 2]> {
    let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
    let mut starts = Vec::new();
    while let Some(record) = reader.next().await.unwrap() {
        starts.push([Start::Cursor(reader.cursor()), Start::Offset(record.offset + 1)]);
    }
    starts
}

/// Each start fails, gives what is `left` once it allows repeats, and then has a cursor that nothing stops.
async fn expect_losses(client: &Client, starts: &[[Start; 2]], left: &str) {
    for from in starts.as_flattened() {
        let outcome = read_from(client, from.clone()).await;
        assert!(matches!(outcome, (_, Some(Error::Lost { .. }))), "{from:?} passes the loss: {outcome:?}");
        let options = ReadOptions { from: from.clone(), allow_gaps: true, ..ReadOptions::default() };
        let mut reader = client.reader(PATH, options).await.unwrap();
        let mut letters = String::new();
        while let Some(record) = reader.next().await.unwrap() {
            letters.push(record.data[0].into());
        }
        assert_eq!(letters, left);
        assert_eq!(read_from(client, Start::Cursor(reader.cursor())).await, (String::new(), None));
    }
}

/// The only disk that is left never had "c", and has lost the header or the payload of "b". Only the first leaves a pad.
#[test]
fn a_reader_between_two_lost_records_is_told_though_only_the_first_is_a_void() {
    for rotten in [1600, 1001] {
        usual().tell_twins(async move |cluster, client| {
            let imaged = append_after_images(cluster, &client, Duration::ZERO).await;
            let starts = starts_after_each_record(&client).await;
            while_down(&imaged.servers, || {
                imaged.servers[0].restore(&imaged.images[0]);
                imaged.servers[0]
                    .stored_replica(imaged.lease.id.handle(imaged.lease.first))
                    .unwrap()
                    .rot(rotten);
                imaged.servers[1..].iter().for_each(|server| wipe(server));
            });
            heal_and_lose_heartbeats(cluster);
            for _ in 0..3 {
                sleep(60 * SECOND).await;
                for frame in client.call(&GetRepairInfo).await.unwrap().unreadable_frames {
                    client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
                }
            }
            expect_losses(&client, &starts, "").await;
            append(cluster, &client, "A").await;
            expect_losses(&client, &starts, "A").await;
        });
    }
}

/// Loses all but "ab" of four chunks, and gives the starts from before that. The last cursor is at the start of a chunk.
async fn lose_an_end_of_four_chunks(cluster: &Cluster, client: &Client) -> Vec<[Start; 2]> {
    let imaged = append_after_images(cluster, client, KNOWN_AGE).await;
    append(cluster, client, "efghijklmn").await;
    let mut starts = starts_after_each_record(client).await.split_off(1);
    let boundary = Offset((2 * CHUNK_BYTES).into());
    let options = ReadOptions { to: Some(client::Stop::Offset(boundary)), ..ReadOptions::default() };
    let mut reader = client.reader(PATH, options).await.unwrap();
    while reader.next().await.unwrap().is_some() {}
    assert_eq!(reader.cursor().offset(), boundary);
    starts.push([Start::Cursor(reader.cursor()), Start::Offset(boundary + 1)]);
    imaged.go_back(cluster, 1, wipe).await;
    give_up_as_the_alarm_says(client).await;
    sleep(60 * SECOND).await;
    starts
}

#[test]
fn a_reader_anywhere_in_a_lost_end_of_several_chunks_is_told() {
    usual().tell_twins(async |cluster, client| {
        let starts = lose_an_end_of_four_chunks(cluster, &client).await;
        expect_losses(&client, &starts, "").await;
        append(cluster, &client, "A").await;
        expect_losses(&client, &starts, "A").await;
    });
}

#[test]
fn a_bare_offset_at_the_start_of_a_chunk_in_a_lost_end_is_told() {
    usual().tell_twins(async |cluster, client| {
        lose_an_end_of_four_chunks(cluster, &client).await;
        let from = Start::Offset(Offset(CHUNK_BYTES.into()));
        expect_losses(&client, &[[from.clone(), from]], "").await;
    });
}

/// A void that is this long takes several frames, and only the first has an amendment.
#[test]
fn a_reader_far_into_a_long_void_is_told() {
    Story::on(Settings::plain(1 << 20)).damaging_disks().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "a").await;
        sleep(2 * SECOND).await;
        stop_reports(cluster, &servers[0]);
        let appender = client.appender(PATH).await.unwrap();
        let record = Vec::from_iter((0..270_000).map(|_| runtime::random() as u8));
        cluster.append(&appender, record[..250_000].to_vec().into()).await.unwrap().await.unwrap();
        let second =
            cluster.append(&appender, record[250_000..].to_vec().into()).await.unwrap().await.unwrap();
        let third = cluster.append(&appender, "c".into()).await.unwrap().await.unwrap();
        let fourth = cluster.append(&appender, "d".into()).await.unwrap().await.unwrap();
        append(cluster, &client, "e").await;
        let starts = starts_after_each_record(&client).await;
        while_down(&servers, || {
            for replica in servers.iter().map(|it| it.stored_replica(lease.id.handle(lease.first)).unwrap()) {
                [1000, second.0, third.0, fourth.0].into_iter().for_each(|at| replica.rot(at as usize + 1));
            }
        });
        heal_and_give_up(cluster, &client).await;
        sleep(60 * SECOND).await;
        expect_losses(&client, &starts[..4], "e").await;
    });
}

/// A layout may list fewer chunks than were asked for, as it does for coded ones.
#[test]
fn readers_in_a_later_lease_go_on_however_little_a_layout_lists() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.client.locate_chunks = 1;
    Story::on(settings).damaging_disks().tell_twins(async |cluster, client| {
        lose_an_end_of_four_chunks(cluster, &client).await;
        let (lease, _) = append(cluster, &client, "ABCDEF").await;
        let from = Start::Seek(cluster.chunk_size().start_of(lease.first));
        let mut reader = client.reader(PATH, ReadOptions { from, ..ReadOptions::default() }).await.unwrap();
        for left in ["BCDEF", "CDEF", "DEF", "EF", "F", ""] {
            let offset = reader.next().await.unwrap().unwrap().offset;
            for from in [Start::Cursor(reader.cursor()), Start::Offset(offset + 1)] {
                assert_eq!(read_from(&client, from).await, (left.to_owned(), None));
            }
        }
    });
}

#[test]
fn readers_in_the_chunk_after_a_void_go_on_before_and_after_it_is_trimmed() {
    usual().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "a").await;
        stop_reports(cluster, &servers[0]);
        append(cluster, &client, "bcdef").await;
        let starts = starts_after_each_record(&client).await;
        while_down(&servers, || servers.iter().for_each(|it| rot(it, lease.id.handle(lease.first), 3)));
        heal_and_give_up(cluster, &client).await;
        sleep(60 * SECOND).await;
        for start in [0, CHUNK_BYTES] {
            client.trim(PATH, &client::Stop::Seek(Offset(start.into()))).await.unwrap();
            for (from, left) in starts[4..].as_flattened().iter().zip(["f", "f", "", ""]) {
                assert_eq!(read_from(&client, from.clone()).await, (left.to_owned(), None));
            }
        }
    });
}
