//! Kafka's batches that a second seal cuts, or that a late disk brings back (K2, K3). Each letter is a record.

use std::rc::Rc;

use client::{Client, ReadOptions, Start};
use kafka_protocol::ResponseError::*;
use protocol::level::Level;
use protocol::messages::layout::ListLeases;
use protocol::messages::width::WidthLimits;
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Stop};

use crate::hidden_losses::story::{PATH, SECOND, forget, read, stop_reports, while_down};
use crate::kafka_produce::{Gateway, at, batch, replicas, tell, tell_as, tell_at, with_two_clients};
use crate::numbered_reads::expect_by_number;

/// Leaves a batch on only the second of these servers, and stops the other two.
async fn fail_with_a_batch_on_one_disk(cluster: &Cluster, one: &mut Gateway) -> [Rc<Node>; 3] {
    assert_eq!(one.produce(batch("a")).await, at(0));
    let [primary, near, far] = replicas(cluster);
    cluster.world.network().cut(&primary.machine, &far.machine);
    primary.disks[0].1.hang(sim_runtime::Hang::AllCalls);
    one.send(batch("bc")).await;
    sleep(SECOND / 20).await;

    // The seal has the batch, from the one disk that took it. Nobody can copy that, so the seal stays provisional.
    cluster.servers.iter().for_each(|it| cluster.world.network().raise_firewall(&it.machine, &near.machine));
    [&cluster.clients[0], &primary, &far].iter().for_each(|it| it.stop(Stop::PowerCut));
    [primary, near, far]
}

/// Has a second seal cut that batch, which is then stored again.
async fn lose_that_disk(
    cluster: &Cluster,
    client: &Client,
    other: &mut Gateway,
    [primary, near, far]: [Rc<Node>; 3],
) {
    other.send(batch("d")).await;
    assert_eq!(other.answer().await, Err(RequestTimedOut));

    near.stop(Stop::PowerCut);
    primary.disks[0].1.end_hang();
    cluster.world.network().heal();
    [primary, far].iter().for_each(|it| it.restart());
    sleep(5 * SECOND).await;
    forget(client, &[near]).await;
    let number = other.produce(batch("bc")).await.unwrap().unwrap();
    assert_eq!(other.produce(batch("d")).await, at(number.0 + 2));
    expect_by_number(client, "abcd").await;
}

/// Has a second seal cut a batch, which no reader is given. Gives the offset that the batch had.
async fn cut_a_batch(cluster: &Cluster, client: &Client, [one, other]: [&mut Gateway; 2]) -> client::Offset {
    let following = |from| ReadOptions { from, follow: true, ..ReadOptions::default() };
    let mut early = client.reader(PATH, following(Start::Beginning)).await.unwrap();
    let servers = fail_with_a_batch_on_one_disk(cluster, one).await;
    sleep(5 * SECOND).await;
    let had = drain_for(&mut early, SECOND).await;
    assert!("a".starts_with(&had), "a reader got {had}, which may be cut");
    let mut lenient =
        client.reader(PATH, ReadOptions { allow_repeats: true, ..Default::default() }).await.unwrap();
    lenient.next().await.unwrap();
    let cut = lenient.next().await.unwrap().unwrap().offset;
    // This one begins within the batch, so that its producer's earlier record is before its start.
    let mut within = client.reader(PATH, following(Start::Seek(cut + 1))).await.unwrap();
    assert_eq!(drain_for(&mut within, SECOND).await, "");
    let cursor = early.cursor().to_string().parse().unwrap();

    lose_that_disk(cluster, client, other, servers).await;
    let mut resumed = client.reader(PATH, following(Start::Cursor(cursor))).await.unwrap();
    for reader in [&mut early, &mut resumed] {
        assert_eq!(had.clone() + &drain_for(reader, 5 * SECOND).await, "abcd");
    }
    assert_eq!(drain_for(&mut within, 5 * SECOND).await, "bcd");
    cut
}

/// What a follower gives until it has had nothing for this long.
async fn drain_for(follower: &mut client::Reader, time: std::time::Duration) -> String {
    let mut letters = String::new();
    while let Ok(record) = runtime::timeout(time, follower.next()).await {
        letters.push(record.unwrap().unwrap().data[0].into());
    }
    letters
}

/// The story goes on with the offset of the cut batch's retry.
fn after_a_cut_batch(
    story: impl AsyncFnOnce(&Rc<Cluster>, Client, Gateway, client::Offset) + Clone + Send + 'static,
) {
    for level in [Level(2), Level::NEWEST] {
        let story = story.clone();
        tell_at(level, async move |cluster, client, [mut one, mut other]| {
            let cut = cut_a_batch(cluster, &client, [&mut one, &mut other]).await;
            let options = ReadOptions { from: Start::Offset(cut + 1), ..ReadOptions::default() };
            let retry = client.reader(PATH, options).await.unwrap().next().await.unwrap().unwrap();
            story(cluster, client, other, retry.offset).await;
        });
    }
}

async fn first_letter(client: &Client, from: client::Offset) -> Result<char, client::Error> {
    let options = ReadOptions { from: Start::Offset(from), ..ReadOptions::default() };
    Ok(client.reader(PATH, options).await?.next().await?.unwrap().data[0].into())
}

#[test]
fn a_batch_that_a_second_seal_cuts_is_stored_again_and_read_once_even_after_a_trim() {
    after_a_cut_batch(async |cluster, client, _, offset| {
        assert_eq!(first_letter(&client, offset).await, Ok('b'));
        cluster.release(&cluster.files()[0], offset);
        assert_eq!(client.trim(PATH, &client::Stop::Offset(offset)).await, Ok(offset));
        assert_eq!(first_letter(&client, offset).await, Ok('b'));
    });
}

#[test]
fn a_cut_stops_no_read_from_an_offset_at_a_batch_that_came_long_after() {
    after_a_cut_batch(async |_, client, mut gateway, _| {
        for text in ["e", "f", "g", "h", "i", "j"] {
            gateway.produce(batch(text)).await.unwrap();
        }
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        let mut last = client::Offset(0);
        while let Some(record) = reader.next().await.unwrap() {
            last = record.offset;
        }
        let read = first_letter(&client, last).await;
        assert_ne!(read, Err(client::Error::MayRepeat { offset: last }), "a new batch is doubted");
        assert_eq!(read, Ok('j'));
        let newcomer = tallyfs_sim::KafkaClaim { id: 8, epoch: 0, sequence: 0 };
        gateway.produce(newcomer.batch(["N".into()])).await.unwrap();
        assert_eq!(first_letter(&client, last + 1).await, Ok('N'));
    });
}

#[test]
fn a_cut_whose_batches_were_never_listed_stops_no_read_at_a_batch_that_came_long_after() {
    tell(async |cluster, client, [mut one, mut other]| {
        let servers = fail_with_a_batch_on_one_disk(cluster, &mut one).await;
        // From the moment of the seal, no coordinator can ask its one holder for the list.
        while cluster.leaders_catalog().provisional_seals().next().is_none() {
            sleep(SECOND / 20_000).await;
        }
        for coordinator in &cluster.coordinators {
            cluster.world.network().raise_firewall(&coordinator.machine, &servers[1].machine);
        }
        sleep(5 * SECOND).await;
        lose_that_disk(cluster, &client, &mut other, servers).await;
        other.produce(batch("e")).await.unwrap();
        let options = ReadOptions { from: Start::Last(1), ..ReadOptions::default() };
        let offset = client.reader(PATH, options).await.unwrap().next().await.unwrap().unwrap().offset;
        let read = first_letter(&client, offset).await;
        assert_ne!(read, Err(client::Error::MayRepeat { offset }), "a new batch is doubted");
        assert_eq!(read, Ok('e'));
    });
}

#[test]
fn a_batch_that_a_late_disk_brings_back_is_read_once() {
    // Only below level 3 are its records put back.
    let twins = |(level, stored)| with_two_clients(level).twins().map(|twin| (twin, stored));
    for (twin, stored) in [(Level(2), 6), (Level::NEWEST, 4)].into_iter().flat_map(twins) {
        tell_as(twin, async move |cluster, client, [mut gateway, _]| {
            assert_eq!(gateway.produce(batch("a")).await, at(0));
            let [primary, secondaries @ ..] = replicas(cluster);
            secondaries.iter().for_each(|it| cluster.world.network().cut(&primary.machine, &it.machine));
            gateway.send(batch("bc")).await;
            sleep(SECOND / 20).await;
            primary.stop(Stop::PowerCut);
            cluster.take_for_dead(&primary);
            while_down(&secondaries, || cluster.world.network().heal());
            _ = gateway.answer().await;
            let number = gateway.produce(batch("bc")).await.unwrap().unwrap();
            assert_eq!(gateway.produce(batch("d")).await, at(number.0 + 2));

            primary.restart();
            sleep(90 * SECOND).await;
            assert_eq!(client.stat(PATH).await.unwrap().file.unwrap().records, stored);
            assert_eq!(read(&client).await, ("abcd".to_owned(), None));
            expect_by_number(&client, "abcd").await;
            let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
            for letter in "abcd".bytes().map(Some).chain([None]) {
                assert_eq!(reader.next().await.unwrap().map(|record| record.data[0]), letter);
                let from = Start::Cursor(reader.cursor());
                reader = client.reader(PATH, ReadOptions { from, ..ReadOptions::default() }).await.unwrap();
            }
            assert_eq!(gateway.produce(batch("bc")).await, Ok(Some(number)));
        });
    }
}

/// The servers of the open lease that has begun a chunk, as soon as one has.
async fn servers_of_used_lease(cluster: &Cluster, client: &Client) -> [Rc<Node>; 3] {
    loop {
        for listed in client.call(&ListLeases { file: cluster.files()[0].id }).await.unwrap().leases {
            let (lease, servers) = (&listed.lease, cluster.replicas(&listed.lease));
            if servers.iter().all(|it| it.stored_replica(lease.id.handle(lease.first)).is_some()) {
                return servers;
            }
        }
        sleep(SECOND / 1000).await;
    }
}

#[test]
fn a_retry_to_a_wide_file_is_told_no_wrong_offset_if_its_first_copy_is_put_back_and_numbered_first() {
    tell_as(with_two_clients(Level(2)).trusting_restarts(), async |cluster, client, [mut one, mut other]| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        assert_eq!(one.produce(batch("a")).await, at(0));
        let [primary, secondaries @ ..] = servers_of_used_lease(cluster, &client).await;
        secondaries.iter().for_each(|it| cluster.world.network().cut(&primary.machine, &it.machine));
        one.send(batch("bc")).await;
        sleep(SECOND / 20).await;
        [&primary, &cluster.clients[0]].iter().for_each(|it| it.stop(Stop::PowerCut));
        while_down(&secondaries, || cluster.world.network().heal());
        sleep(30 * SECOND).await;

        // The retry has no number until its primary reports it.
        other.send(batch("bc")).await;
        let [successor, ..] = servers_of_used_lease(cluster, &client).await;
        stop_reports(cluster, &successor);
        primary.restart();
        while cluster.leaders_catalog().file_numbers(cluster.files()[0].id).next.0 < 3 {
            sleep(SECOND / 100).await;
        }
        cluster.world.network().heal();
        let answers = [other.answer().await, other.produce(batch("bc")).await];

        assert_eq!(
            client.stat(PATH).await.unwrap().file.unwrap().records,
            5,
            "the batch wasn't stored twice"
        );
        expect_by_number(&client, "abc").await;
        let options = ReadOptions { number_order: true, ..ReadOptions::default() };
        let mut reader = client.reader(PATH, options).await.unwrap();
        let a = reader.next().await.unwrap().unwrap();
        let b = reader.next().await.unwrap().unwrap();
        let chunk_of = |offset| cluster.chunk_size().index_of(offset);
        assert_eq!(chunk_of(a.offset), chunk_of(b.offset), "the retry was numbered first");
        assert!(answers.iter().all(|it| *it == Ok(None) || *it == Ok(b.number)), "it is told {answers:?}");
    });
}
