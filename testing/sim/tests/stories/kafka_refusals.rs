//! The errors that Kafka's producers get, for batches that are refused and for those in doubt (K3). Each letter is a record.

use bytes::Bytes;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{InitProducerIdRequest, TransactionalId};
use protocol::frame::crc;
use protocol::messages::housekeeping::Undelete;
use protocol::messages::width::WidthLimits;
use protocol::{FilePath, LogIndex, Nonce};
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_produce::{Gateway, at, batch, expect_stored, letters, replicas, tell};
use crate::numbered_reads::expect_by_number;

async fn store_a_and_leave_b_and_c_in_doubt(cluster: &Cluster, gateway: &mut Gateway) {
    assert_eq!(gateway.produce(batch("a")).await, at(0));
    cluster.servers.iter().for_each(|it| it.machine.pause());
    for text in ["b", "c"] {
        assert_eq!(gateway.produce(batch(text)).await, Err(RequestTimedOut));
    }
    cluster.servers.iter().for_each(|it| it.machine.resume());
    sleep(20 * SECOND).await;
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
            ("a transaction", edited(22, 0x10), ClusterAuthorizationFailed),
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
        assert_eq!(gateway.answer().await, Err(ClusterAuthorizationFailed));
        gateway.0.send(&InitProducerIdRequest::default().with_transactional_id(id)).await.unwrap();
        let response = gateway.0.receive::<InitProducerIdRequest>().await.unwrap();
        assert_eq!(response.error_code, ClusterAuthorizationFailed.code());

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
        store_a_and_leave_b_and_c_in_doubt(cluster, &mut gateway).await;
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
fn no_batch_overtakes_one_that_keeps_failing_at_the_look_up_unless_its_client_drops_that() {
    tell(async |_, client, [mut gateway, _]| {
        let mut send = async |topic: &'static str, text| {
            let mut request = gateway.0.produce_request(batch(text));
            request.topic_data[0].name.0 = topic.into();
            gateway.0.send(&request).await.unwrap();
            gateway.answer().await
        };
        // The wrong name stands in for any failure that the producer's task doesn't see.
        for _ in 0..3 {
            assert_eq!(send("missing", "a").await, Err(UnknownTopicOrPartition));
            assert_eq!(send("0", "b").await, Err(RequestTimedOut));
        }
        assert_eq!(send("0", "b").await, at(0));
        assert_eq!(send("missing", "c").await, Err(UnknownTopicOrPartition));
        assert_eq!(send("0", "d").await, Err(RequestTimedOut));
        assert_eq!(send("0", "d").await, Err(OutOfOrderSequenceNumber));
        expect_stored(&client, "b").await;
    });
}

#[test]
fn a_client_that_has_dropped_a_batch_in_doubt_is_told_of_the_gap() {
    tell(async |cluster, _, [mut gateway, _]| {
        store_a_and_leave_b_and_c_in_doubt(cluster, &mut gateway).await;
        for error in [RequestTimedOut, OutOfOrderSequenceNumber] {
            assert_eq!(gateway.produce(batch("d")).await, Err(error));
        }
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
