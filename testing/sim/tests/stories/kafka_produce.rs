//! Kafka's producers, behind two gateways (K1 to K4). Each letter is a record.

use std::rc::Rc;

use bytes::Bytes;
use client::{Client, ReadOptions, Start};
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{InitProducerIdRequest, TransactionalId};
use protocol::frame::crc;
use protocol::level::Level;
use protocol::messages::housekeeping::Undelete;
use protocol::messages::width::WidthLimits;
use protocol::{FilePath, LogIndex, Nonce, RecordNumber};
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, KafkaConnection, Node, Produced, Settings, Stop, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND, forget, read, while_down};
use crate::numbered_reads::expect_by_number;

pub fn tell(story: impl AsyncFnOnce(&Rc<Cluster>, Client, [Gateway; 2]) + Send + 'static) {
    tell_at(Level::NEWEST, story);
}

pub fn tell_at(level: Level, story: impl AsyncFnOnce(&Rc<Cluster>, Client, [Gateway; 2]) + Send + 'static) {
    tell_as(with_two_clients(level), story);
}

fn with_two_clients(level: Level) -> Story {
    let mut settings = Settings { clients: 2, ..Settings::plain(CHUNK_BYTES) };
    settings.cluster.level = level.into();
    Story::on(settings).damaging_disks()
}

fn tell_as(start: Story, story: impl AsyncFnOnce(&Rc<Cluster>, Client, [Gateway; 2]) + Send + 'static) {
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

    async fn send(&mut self, batch: Bytes) {
        self.0.send(&self.0.produce_request(batch)).await.unwrap();
    }

    async fn answer(&mut self) -> Produced {
        self.0.receive_produced().await.unwrap()
    }

    pub async fn produce(&mut self, batch: Bytes) -> Produced {
        self.send(batch).await;
        self.answer().await
    }
}

fn letters(claim: KafkaClaim, letters: &str) -> Bytes {
    claim.batch(letters.bytes().map(|letter| vec![letter; 900].into()))
}

/// A batch of the one idempotent producer, whose records are the alphabet.
pub fn batch(text: &str) -> Bytes {
    letters(KafkaClaim { id: 7, epoch: 0, sequence: (text.as_bytes()[0] - b'a').into() }, text)
}

pub fn at(number: u64) -> Produced {
    Ok(Some(RecordNumber(number)))
}

fn replicas(cluster: &Cluster) -> [Rc<Node>; 3] {
    cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap())
}

/// The file has each letter once, and no copy that readers have to drop.
async fn expect_stored(client: &Client, letters: &str) {
    expect_by_number(client, letters).await;
    assert_eq!(client.numbers(PATH).await.unwrap().end.0, letters.len() as u64);
}

#[test]
fn a_retry_through_any_gateway_gets_its_old_number_and_a_gap_is_refused() {
    tell(async |_, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("c")).await, Err(OutOfOrderSequenceNumber));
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

/// Has a second seal cut a batch, which is stored again and read once. The story goes on with that retry's offset.
fn after_a_cut_batch(
    story: impl AsyncFnOnce(&Rc<Cluster>, Client, Gateway, client::Offset) + Send + 'static,
) {
    tell(async move |cluster, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("a")).await, at(0));
        let [primary, near, far] = replicas(cluster);
        cluster.world.network().cut(&primary.machine, &far.machine);
        primary.disks[0].1.hang(sim_runtime::Hang::AllCalls);
        one.send(batch("bc")).await;
        sleep(SECOND / 20).await;

        // The seal has the batch, from the one disk that took it. Nobody can copy that, so the seal stays provisional.
        cluster
            .servers
            .iter()
            .for_each(|it| cluster.world.network().raise_firewall(&it.machine, &near.machine));
        [&cluster.clients[0], &primary, &far].iter().for_each(|it| it.stop(Stop::PowerCut));
        sleep(5 * SECOND).await;
        let mut early = client.reader(PATH, ReadOptions::default()).await.unwrap();
        let mut last = client::Offset(0);
        for letter in *b"ab" {
            let record = early.next().await.unwrap().unwrap();
            assert_eq!(record.data[0], letter);
            last = record.offset;
        }
        other.send(batch("d")).await;
        assert_eq!(other.answer().await, Err(RequestTimedOut));

        near.stop(Stop::PowerCut);
        primary.disks[0].1.end_hang();
        cluster.world.network().heal();
        [primary, far].iter().for_each(|it| it.restart());
        sleep(5 * SECOND).await;
        forget(&client, &[near]).await;
        let number = other.produce(batch("bc")).await.unwrap().unwrap();
        assert_eq!(other.produce(batch("d")).await, at(number.0 + 2));
        expect_by_number(&client, "abcd").await;
        let from = Start::Cursor(early.cursor());
        let mut resumed = client.reader(PATH, ReadOptions { from, ..ReadOptions::default() }).await.unwrap();
        for letter in [Some(b'c'), Some(b'd'), None] {
            assert_eq!(resumed.next().await.unwrap().map(|record| record.data[0]), letter);
        }

        // Like a cursor that has had too many writers, a bare offset can't say whose records were cut.
        let from = Start::Offset(last + 1);
        let mut blind = client.reader(PATH, ReadOptions { from, ..ReadOptions::default() }).await.unwrap();
        let next = blind.next().await.map(|record| record.map(|it| char::from(it.data[0])));
        let Err(client::Error::MayRepeat { offset }) = next else { panic!("it got {next:?}") };
        story(cluster, client, other, offset).await;
    });
}

async fn first_letter(client: &Client, from: client::Offset, resumes: bool) -> Result<char, client::Error> {
    let options = ReadOptions { from: Start::Offset(from), resumes, ..ReadOptions::default() };
    Ok(client.reader(PATH, options).await?.next().await?.unwrap().data[0].into())
}

#[test]
fn a_batch_that_a_second_seal_cuts_is_stored_again_and_read_once() {
    after_a_cut_batch(async |_, client, _, offset| {
        assert_eq!(first_letter(&client, offset, false).await, Err(client::Error::MayRepeat { offset }));
    });
}

#[test]
fn a_cut_that_a_trim_has_passed_stops_only_a_read_that_resumes() {
    after_a_cut_batch(async |cluster, client, _, offset| {
        cluster.release(&cluster.files()[0], offset);
        let trim = client.prepare_trim(PATH, &client::Stop::Offset(offset)).await.unwrap();
        client.change(&trim).await.unwrap();
        assert_eq!(first_letter(&client, offset, false).await, Ok('b'));
        assert_eq!(first_letter(&client, offset, true).await, Err(client::Error::MayRepeat { offset }));
    });
}

#[test]
#[should_panic(expected = "a new batch is doubted")] // Known bug W545b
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
        let read = first_letter(&client, last, false).await;
        assert_ne!(read, Err(client::Error::MayRepeat { offset: last }), "a new batch is doubted");
        assert_eq!(read, Ok('j'));
    });
}

#[test]
fn a_batch_that_a_late_disk_brings_back_is_read_once() {
    for twin in with_two_clients(Level::NEWEST).twins() {
        tell_as(twin, async |cluster, client, [mut gateway, _]| {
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
            assert_eq!(client.stat(PATH).await.unwrap().file.unwrap().records, 6);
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

#[test]
fn a_producer_is_remembered_through_restarts_and_after_its_records_are_trimmed() {
    tell(async |cluster, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("abc")).await, at(0));
        assert_eq!(one.produce(batch("def")).await, at(3));
        while_down(&cluster.servers, || {});
        assert_eq!(other.produce(batch("abc")).await, at(0));
        for text in ["XXX", "YYY"] {
            other.produce(letters(KafkaClaim::NONE, text)).await.unwrap();
        }
        sleep(3 * SECOND).await;
        let second_lease = cluster.chunk_size().start_of(cluster.lease(cluster.files()[0].id).unwrap().first);
        client.trim(PATH, &client::Stop::Offset(second_lease)).await.unwrap();
        sleep(120 * SECOND).await;
        while_down(&cluster.coordinators, || {});
        sleep(30 * SECOND).await;
        assert_eq!(cluster.leaders_catalog().unfolded_rows(cluster.files()[0].id).count(), 0);
        assert_eq!(one.produce(batch("def")).await, Ok(None));
        assert_eq!(one.produce(batch("h")).await, Err(OutOfOrderSequenceNumber));
        assert_eq!(one.produce(batch("g")).await, at(12));
        assert_eq!(read(&client).await, ("XXXYYYg".to_owned(), None));
    });
}

/// Cuts the power of the lease's three servers, appends X, and gives the end of the lease.
async fn skip_lease(cluster: &Cluster, client: &Client) -> client::Stop {
    let limit = cluster.lease(cluster.files()[0].id).unwrap().limit;
    replicas(cluster).iter().for_each(|replica| replica.stop(Stop::PowerCut));
    crate::kafka_topics::write_each(client, PATH, "X").await;
    client::Stop::Offset(cluster.chunk_size().start_of(limit))
}

#[test]
fn a_request_that_its_client_abandoned_is_not_stored_again_after_a_trim_of_an_unsealed_lease() {
    tell(async |cluster, client, [mut one, mut other]| {
        cluster.clients[1].machine.pause();
        other.send(batch("a")).await;
        drop(other);
        assert_eq!(one.produce(batch("a")).await, at(0));
        let servers = replicas(cluster);
        let end = skip_lease(cluster, &client).await;
        forget(&client, &servers).await;
        client.trim(PATH, &end).await.unwrap();
        cluster.clients[1].machine.resume();
        sleep(10 * SECOND).await;
        assert_eq!(read(&client).await, ("X".to_owned(), None));
    });
}

#[test]
fn a_resumed_reader_drops_a_batch_that_a_forgotten_producer_stored_again() {
    // At later levels the trim waits for the fold.
    tell_at(Level(1), async |cluster, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("ab")).await, at(0));
        let options = ReadOptions { follow: true, ..ReadOptions::default() };
        let mut follower = client.reader(PATH, options.clone()).await.unwrap();
        for letter in *b"ab" {
            assert_eq!(follower.next().await.unwrap().unwrap().data[0], letter);
        }
        let limit = cluster.lease(cluster.files()[0].id).unwrap().limit;

        // Nobody can copy from the last replica, so the seal stays provisional, and its chunk can't be folded.
        let [primary, near, far] = replicas(cluster);
        [primary, far].iter().for_each(|it| it.stop(Stop::PowerCut));
        let network = cluster.world.network();
        cluster.servers.iter().for_each(|it| network.raise_firewall(&it.machine, &near.machine));
        crate::kafka_topics::write_each(&client, PATH, "X").await;
        assert_eq!(follower.next().await.unwrap().unwrap().data[0], b'X');
        client.trim(PATH, &client::Stop::Offset(cluster.chunk_size().start_of(limit))).await.unwrap();
        for text in ["ab", "c"] {
            other.produce(batch(text)).await.unwrap();
        }
        assert_eq!(read(&client).await, ("Xabc".to_owned(), None));

        let from = Start::Cursor(follower.cursor());
        let resumed = client.reader(PATH, ReadOptions { from, ..options }).await.unwrap();
        for (which, mut reader) in [("first", follower), ("resumed", resumed)] {
            assert_eq!(reader.next().await.unwrap().unwrap().data[0], b'c', "the {which} reader");
        }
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
fn what_we_cannot_store_is_refused_with_kafkas_own_error_and_uses_no_sequence_number() {
    tell(async |_, client, [mut gateway, _]| {
        let edited = |position: usize, byte: u8| {
            let mut bytes = batch("ab").to_vec();
            bytes[position] = byte;
            let checksum = crc(&bytes[21..]);
            bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
            Bytes::from(bytes)
        };
        let good = batch("ab");
        for (what, bytes, error) in [
            ("a bad checksum", [&good[..99], b"!", &good[100..]].concat().into(), CorruptMessage),
            ("a short header", good.slice(..30), CorruptMessage),
            ("a short batch", good.slice(..100), CorruptMessage),
            ("no batch", Bytes::new(), InvalidRecord),
            ("two batches", good.repeat(2).into(), InvalidRecord),
            ("an old format", edited(16, 1), InvalidRecord),
            ("a transaction", edited(22, 0x10), TransactionalIdAuthorizationFailed),
            ("a control batch", edited(22, 0x30), InvalidRecord),
            ("an unknown codec", edited(22, 5), UnsupportedCompressionType),
            ("the wrong codec", edited(22, 4), InvalidRecord),
            ("a wrong last offset", edited(26, 2), InvalidRecord),
            ("a negative sequence", edited(53, 0xff), InvalidRecord),
            ("a wrong count", edited(60, 3), InvalidRecord),
            ("a record's wrong offset", edited(65, 2), InvalidRecord),
            ("too many bytes", batch("abcde"), MessageTooLarge),
        ] {
            assert_eq!(gateway.produce(bytes).await, Err(error), "{what}");
        }
        let (request, id) = (gateway.0.produce_request(good), Some(TransactionalId("mine".into())));
        gateway.0.send(&request.clone().with_acks(2)).await.unwrap();
        assert_eq!(gateway.answer().await, Err(InvalidRequiredAcks));
        gateway.0.send(&request.clone().with_transactional_id(id.clone())).await.unwrap();
        assert_eq!(gateway.answer().await, Err(TransactionalIdAuthorizationFailed));
        gateway.0.send(&InitProducerIdRequest::default().with_transactional_id(id)).await.unwrap();
        let response = gateway.0.receive::<InitProducerIdRequest>().await.unwrap();
        assert_eq!(response.error_code, TransactionalIdAuthorizationFailed.code());

        // With acks=0, success gets no response, and a failure closes the connection.
        gateway.0.send(&request.with_acks(0)).await.unwrap();
        assert_eq!(gateway.produce(batch("c")).await, at(2));
        gateway.0.send(&gateway.0.produce_request(batch("z")).with_acks(0)).await.unwrap();
        assert!(gateway.0.receive_produced().await.is_err());
        expect_stored(&client, "abc").await;
    });
}

#[test]
fn a_batch_for_a_removed_file_is_refused() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        client.remove(PATH, false).await.unwrap();
        // The first try goes to the primary, and so is in doubt.
        assert_eq!(gateway.produce(batch("b")).await, Err(RequestTimedOut));
        assert_eq!(gateway.produce(batch("b")).await, Err(UnknownTopicOrPartition));
        let path: FilePath = PATH.parse().unwrap();
        let node = cluster.files()[0].id;
        client
            .change(&Undelete {
                nonce: Nonce(1),
                seen: LogIndex(u64::MAX),
                path: path.clone(),
                node,
                to: path,
            })
            .await
            .unwrap();
        expect_stored(&client, "a").await;
    });
}

#[test]
fn a_batch_behind_one_in_doubt_gets_an_error_that_keeps_the_epoch() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        cluster.servers.iter().for_each(|it| it.machine.pause());
        for text in ["b", "c"] {
            assert_eq!(gateway.produce(batch(text)).await, Err(RequestTimedOut));
        }
        cluster.servers.iter().for_each(|it| it.machine.resume());
        sleep(20 * SECOND).await;
        assert_eq!(gateway.produce(batch("d")).await, Err(RequestTimedOut));
        for text in ["b", "c", "d"] {
            gateway.produce(batch(text)).await.unwrap();
        }
        expect_by_number(&client, "abcd").await;
    });
}

#[test]
fn a_stored_batch_whose_topic_is_deleted_before_its_answer_stays_in_doubt() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        let [primary, ..] = replicas(cluster);
        cluster.world.network().cut(&primary.machine, &cluster.clients[0].machine);
        gateway.send(batch("b")).await;
        sleep(SECOND / 20).await;
        client.remove(PATH, false).await.unwrap();
        assert_eq!(gateway.answer().await, Err(RequestTimedOut));
    });
}

#[test]
fn a_committed_batch_whose_wide_topic_is_deleted_before_it_is_numbered_is_acknowledged() {
    tell(async |_, client, [mut gateway, _]| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        gateway.send(batch("b")).await;
        sleep(SECOND / 50).await;
        client.remove(PATH, false).await.unwrap();
        assert_eq!(gateway.answer().await, Ok(None));
        assert_eq!(gateway.produce(batch("c")).await, Err(UnknownTopicOrPartition));
    });
}

#[test]
fn other_records_under_a_stored_batchs_sequence_number_are_refused() {
    tell(async |_, _, [mut one, mut other]| {
        assert_eq!(one.produce(batch("a")).await, at(0));
        let rival = letters(KafkaClaim { id: 7, epoch: 0, sequence: 0 }, "X");
        for gateway in [&mut one, &mut other] {
            assert_eq!(gateway.produce(rival.clone()).await, Err(OutOfOrderSequenceNumber));
        }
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

fn with_later_time(text: &str) -> Bytes {
    let mut later = batch(text).to_vec();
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
        crate::kafka_topics::write_each(&client, PATH, "").await;
        sleep(2 * SECOND).await;
        // The second batch has overtaken the first.
        for text in ["c", "b", "c"] {
            assert_eq!(gateway.produce(batch(text)).await, Err(RequestTimedOut));
        }
        for (text, number) in [("b", 0), ("c", 1), ("b", 0)] {
            assert_eq!(gateway.produce(batch(text)).await, at(crate::kafka_topics::STRIDE + number));
        }
        assert_eq!(gateway.produce(batch("a")).await, Err(OutOfOrderSequenceNumber));
        expect_stored(&client, "bc").await;
    });
}

#[test]
fn a_gap_behind_a_batch_that_failed_at_the_look_up_is_refused_only_if_its_client_insists() {
    tell(async |_, client, [mut gateway, _]| {
        let mut send = async |text| {
            let mut request = gateway.0.produce_request(batch(text));
            request.topic_data[0].name.0 = "late".into();
            gateway.0.send(&request).await.unwrap();
            gateway.answer().await
        };
        assert_eq!(send("a").await, Err(UnknownTopicOrPartition));
        client.appender("/queues/late").await.unwrap();
        assert_eq!(send("b").await, Err(RequestTimedOut));
        assert_eq!(send("b").await, Err(OutOfOrderSequenceNumber));
    });
}

#[test]
fn a_client_that_has_dropped_a_batch_in_doubt_is_told_of_the_gap() {
    tell(async |cluster, _, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        cluster.servers.iter().for_each(|it| it.machine.pause());
        for text in ["b", "c"] {
            assert_eq!(gateway.produce(batch(text)).await, Err(RequestTimedOut));
        }
        cluster.servers.iter().for_each(|it| it.machine.resume());
        sleep(20 * SECOND).await;
        for error in [RequestTimedOut, OutOfOrderSequenceNumber] {
            assert_eq!(gateway.produce(batch("d")).await, Err(error));
        }
    });
}

#[test]
fn a_retry_is_not_stored_again_after_a_trim_of_an_unsealed_lease() {
    tell(async |cluster, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("a")).await, at(0));
        let servers = replicas(cluster);
        let end = skip_lease(cluster, &client).await;
        let early = client.trim(PATH, &end).await;
        servers.iter().for_each(|it| it.restart());
        sleep(30 * SECOND).await;
        client.trim(PATH, &end).await.unwrap();
        assert_eq!(other.produce(batch("a")).await, Ok(None), "the retry was stored again");
        assert!(early.is_err_and(|it| it.to_string().contains("start or forget")));
        assert_eq!(read(&client).await, ("X".to_owned(), None), "the retry was stored again");
    });
}

#[test]
fn a_request_may_name_a_partition_only_once() {
    tell(async |_, client, [mut gateway, _]| {
        let mut request = gateway.0.produce_request(letters(KafkaClaim::NONE, "a"));
        request.topic_data[0].partition_data.extend_from_within(..);
        let answers = gateway.0.call(&request).await.unwrap().responses.remove(0).partition_responses;
        assert_eq!(Vec::from_iter(answers.iter().map(|it| it.error_code)), [0, InvalidRequest.code()]);
        expect_stored(&client, "a").await;
    });
}
