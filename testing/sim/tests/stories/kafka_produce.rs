//! Kafka's producers, behind two gateways (K1 to K4). Each letter is a record.

use std::rc::Rc;

use bytes::Bytes;
use client::Client;
use kafka_protocol::ResponseError::*;
use protocol::RecordNumber;
use protocol::frame::crc;
use protocol::level::Level;
use protocol::messages::width::WidthLimits;
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, KafkaConnection, Node, Produced, Settings, Stop, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND, forget, while_down};
use crate::numbered_reads::expect_by_number;

pub fn tell(story: impl AsyncFnOnce(&Rc<Cluster>, Client, [Gateway; 2]) + Send + 'static) {
    tell_at(Level::NEWEST, story);
}

pub fn tell_at(level: Level, story: impl AsyncFnOnce(&Rc<Cluster>, Client, [Gateway; 2]) + Send + 'static) {
    tell_as(with_two_clients(level), story);
}

/// Tells a story on a stored cluster, once that has been migrated.
pub fn tell_stored(
    name: &'static str,
    story: impl AsyncFnOnce(&Rc<Cluster>, Client, [Gateway; 2]) + Send + 'static,
) {
    let settings = Settings { clients: 2, stored: Some(name), ..Settings::plain(CHUNK_BYTES) };
    tell_as(Story::on(settings).damaging_disks().after(30 * SECOND), story);
}

pub fn with_two_clients(level: Level) -> Story {
    let mut settings = Settings { clients: 2, ..Settings::plain(CHUNK_BYTES) };
    settings.cluster.level = level.into();
    Story::on(settings).damaging_disks()
}

pub fn tell_as(start: Story, story: impl AsyncFnOnce(&Rc<Cluster>, Client, [Gateway; 2]) + Send + 'static) {
    start.tell(async |cluster, client| {
        cluster.clients.iter().for_each(|node| cluster.serve_kafka(&node.machine));
        sleep(2 * SECOND).await;
        story(cluster, client, [Gateway::open(cluster, 0).await, Gateway::open(cluster, 1).await]).await;
    });
}

pub struct Gateway(pub KafkaConnection);

impl Gateway {
    pub async fn open(cluster: &Cluster, nth: usize) -> Self {
        Self(KafkaConnection::open(&cluster.clients[nth].machine, &cluster.files()[0]).await.unwrap())
    }

    pub async fn send(&mut self, batch: Bytes) {
        self.0.send(&self.0.produce_request(batch)).await.unwrap();
    }

    pub async fn answer(&mut self) -> Produced {
        self.0.receive_produced().await.unwrap()
    }

    pub async fn produce(&mut self, batch: Bytes) -> Produced {
        self.send(batch).await;
        self.answer().await
    }
}

pub fn letters(claim: KafkaClaim, letters: &str) -> Bytes {
    claim.batch(letters.bytes().map(|letter| vec![letter; 900].into()))
}

/// A batch of the one idempotent producer, whose records are the alphabet.
pub fn batch(text: &str) -> Bytes {
    letters(KafkaClaim { id: 7, epoch: 0, sequence: (text.as_bytes()[0] - b'a').into() }, text)
}

pub fn at(number: u64) -> Produced {
    Ok(Some(RecordNumber(number)))
}

pub fn replicas(cluster: &Cluster) -> [Rc<Node>; 3] {
    cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap())
}

/// The file has each letter once, and no copy that readers have to drop.
pub async fn expect_stored(client: &Client, letters: &str) {
    expect_by_number(client, letters).await;
    assert_eq!(client.numbers(PATH).await.unwrap().end.0, letters.len() as u64);
}

#[test]
fn a_retry_through_any_gateway_gets_its_old_number_and_a_gap_is_refused() {
    tell(async |_, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("c")).await, Err(RequestTimedOut));
        assert_eq!(one.produce(batch("ab")).await, at(0));
        assert_eq!(other.produce(letters(KafkaClaim::NONE, "X")).await, at(2));
        assert_eq!(other.produce(batch("ab")).await, at(0));
        assert_eq!(other.produce(batch("d")).await, Err(OutOfOrderSequenceNumber));
        assert_eq!(other.produce(batch("c")).await, at(3));
        assert_eq!(other.produce(batch("d")).await, at(4));
        // The first gateway takes this batch for the next, and the primary has forgotten it.
        assert_eq!(one.produce(batch("c")).await, at(3));
        assert_eq!(other.produce(batch("e")).await, at(5));
        assert_eq!(one.produce(batch("f")).await, at(6));
        assert_eq!(one.produce(batch("ab")).await, at(0));
        expect_stored(&client, "abXcdef").await;
    });
}

#[test]
fn an_unknown_producer_goes_on_in_mid_sequence_and_what_it_skipped_is_never_called_stored() {
    tell(async |_, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("c")).await, Err(RequestTimedOut));
        assert_eq!(one.produce(batch("c")).await, at(0));
        assert_eq!(other.produce(batch("d")).await, at(1));
        for gateway in [&mut one, &mut other] {
            assert_eq!(gateway.produce(batch("b")).await, Err(OutOfOrderSequenceNumber));
            assert_eq!(gateway.produce(batch("f")).await, Err(OutOfOrderSequenceNumber));
        }
        expect_stored(&client, "cd").await;
    });
}

#[test]
fn a_newer_epoch_fences_the_older_at_every_gateway() {
    tell(async |_, client, [mut one, mut other]| {
        let newer = |sequence, text| letters(KafkaClaim { id: 7, epoch: 1, sequence }, text);
        assert_eq!(one.produce(batch("ab")).await, at(0));
        assert_eq!(other.produce(newer(2, "X")).await, Err(OutOfOrderSequenceNumber));
        assert_eq!(other.produce(newer(0, "A")).await, at(2));
        assert_eq!(one.produce(batch("c")).await, Err(InvalidProducerEpoch));
        assert_eq!(one.produce(newer(1, "B")).await, at(3));
        expect_stored(&client, "abAB").await;
    });
}

#[test]
fn batches_whose_acknowledgements_die_with_their_primary_are_not_stored_again() {
    for is_idempotent in [true, false] {
        tell(async move |cluster, client, [mut gateway, _]| {
            let all = if is_idempotent { "abcdef" } else { "abcdefghijklmnopqrst" };
            let nth = |nth: usize| {
                if is_idempotent {
                    batch(&all[nth..=nth])
                } else {
                    letters(KafkaClaim::NONE, &all[nth..=nth])
                }
            };
            assert_eq!(gateway.produce(nth(0)).await, at(0));
            let [primary, ..] = replicas(cluster);
            cluster.world.network().cut(&primary.machine, &cluster.clients[0].machine);
            for index in 1..all.len() - 1 {
                gateway.send(nth(index)).await;
            }
            sleep(SECOND / 10).await;
            primary.stop(Stop::Crash);
            let died = runtime::now();
            gateway.send(nth(all.len() - 1)).await;
            for number in 1..all.len() as u64 {
                assert_eq!(gateway.answer().await, at(number));
            }
            assert!(died.elapsed() < SECOND / 2, "the producer stalled for {:?}", died.elapsed());
            expect_stored(&client, all).await;
        });
    }
}

#[test]
fn a_crowd_of_producers_is_held_up_briefly_by_a_failover_and_hardly_by_an_election() {
    const PRODUCERS: i64 = 250;
    tell(async |cluster, client, mut gateways| {
        for sequence in 0..3 {
            match sequence {
                1 => replicas(cluster)[0].stop(Stop::Crash),
                2 => cluster.leader().stop(Stop::Crash),
                _ => {}
            }
            let began = runtime::now();
            for id in 0..2 * PRODUCERS {
                gateways[id as usize % 2]
                    .send(KafkaClaim { id, epoch: 0, sequence }.batch(["x".into()]))
                    .await;
            }
            for id in 0..2 * PRODUCERS {
                gateways[id as usize % 2].answer().await.unwrap().unwrap();
            }
            let limit = if sequence == 2 { SECOND / 10 } else { SECOND / 2 };
            assert!(began.elapsed() < limit, "round {sequence} took {:?}", began.elapsed());
        }
        assert_eq!(client.numbers(PATH).await.unwrap().end.0, 6 * PRODUCERS as u64);
    });
}

#[test]
fn a_batch_that_only_the_primary_has_is_not_taken_for_stored() {
    tell(async |cluster, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("a")).await, at(0));
        // The secondaries still confirm the primary's commit marks.
        let [primary, secondaries @ ..] = replicas(cluster);
        secondaries.iter().for_each(|it| it.disks[0].1.hang(sim_runtime::Hang::AllCalls));
        one.send(batch("b")).await;
        sleep(SECOND / 20).await;
        cluster.clients[0].stop(Stop::Crash);
        other.send(batch("b")).await;
        sleep(SECOND / 5).await;
        primary.stop(Stop::PowerCut);
        while_down(&secondaries, || secondaries.iter().for_each(|it| it.disks[0].1.end_hang()));
        forget(&client, &[primary]).await;
        let number = other.answer().await.unwrap().unwrap();
        // The numbers leap over any that the forgotten disk's records had (T5).
        let mut reader = client.reader(PATH, crate::numbered_reads::numbered()).await.unwrap();
        for expected in [(b'a', Some(RecordNumber(0))), (b'b', Some(number))] {
            assert_eq!(reader.next().await.unwrap().map(|it| (it.data[0], it.number)), Some(expected));
        }
        expect_by_number(&client, "ab").await;
        assert_eq!(client.numbers(PATH).await.unwrap().end, number + 1);
    });
}

#[test]
fn producers_share_a_wide_file_and_each_is_told_its_numbers() {
    tell(async |cluster, client, [mut gateway, mut consumer]| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 4, max: 4 })).await.unwrap();
        let sent = Vec::from_iter((0..3).flat_map(|sequence| (0..8).map(move |id| (id, sequence))));
        let value = |(id, sequence)| Bytes::from(format!("{id} {sequence}"));
        for &(id, sequence) in &sent {
            gateway.send(KafkaClaim { id, epoch: 0, sequence }.batch([value((id, sequence))])).await;
        }
        let mut told = Vec::new();
        for name in sent {
            told.push((gateway.answer().await.unwrap().unwrap(), value(name)));
        }
        assert!((0..16).all(|nth| told[nth].0 < told[nth + 8].0));
        assert!(cluster.leaders_catalog().leases().filter(|it| it.open_chunk.records > 0).count() > 1);
        told.sort();
        assert_eq!(consumer.0.fetch(RecordNumber(0), RecordNumber(24)).await.unwrap(), told);
    });
}

#[test]
fn a_retry_whose_client_has_given_it_a_new_time_is_still_a_retry() {
    tell(async |_, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("ab")).await, at(0));
        assert_eq!(other.produce(with_later_time("ab")).await, at(0));
        expect_stored(&client, "ab").await;
    });
}

#[test]
fn a_retry_with_a_new_time_that_arrives_together_with_its_first_try_is_still_a_retry() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        replicas(cluster)[0].stop(Stop::PowerCut);
        gateway.send(batch("b")).await;
        gateway.send(with_later_time("b")).await;
        assert_eq!([gateway.answer().await, gateway.answer().await], [at(1); 2]);
        expect_stored(&client, "ab").await;
    });
}

pub fn with_later_time(text: &str) -> Bytes {
    restamped(&batch(text))
}

pub fn restamped(batch: &[u8]) -> Bytes {
    let mut later = batch.to_vec();
    later[34] += 1;
    let checksum = crc(&later[21..]);
    later[17..21].copy_from_slice(&checksum.to_be_bytes());
    later.into()
}

#[test]
fn a_producer_goes_on_in_a_topic_that_is_made_again_from_its_oldest_batch() {
    tell(async |_, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        client.remove(PATH, false).await.unwrap();
        crate::kafka_calls::write_each(&client, PATH, "").await;
        sleep(2 * SECOND).await;
        // The second batch has overtaken the first.
        for text in ["c", "b", "c"] {
            assert_eq!(gateway.produce(batch(text)).await, Err(RequestTimedOut));
        }
        for (text, number) in [("b", 0), ("c", 1), ("b", 0)] {
            assert_eq!(gateway.produce(batch(text)).await, at(crate::kafka_calls::STRIDE + number));
        }
        assert_eq!(gateway.produce(batch("a")).await, Err(OutOfOrderSequenceNumber));
        expect_stored(&client, "bc").await;
    });
}
