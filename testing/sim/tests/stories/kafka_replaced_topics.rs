//! Kafka's clients of a topic whose file is moved or replaced (K5). Each letter is a record.

use kafka_protocol::ResponseError::*;
use runtime::sleep;
use tallyfs_sim::{KafkaClaim, Stop};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, write_each};
use crate::kafka_produce::{Gateway, at, batch, letters, tell};

impl Gateway {
    /// Like `consume`, and tries again while it is told to, as a client does.
    pub async fn resume(&mut self, from: u64, to: u64) -> Result<String, String> {
        for _ in 0..50 {
            match self.consume(from, to).await {
                Err(error) if error.contains("NotLeaderOrFollower") => sleep(SECOND / 10).await,
                outcome => return outcome,
            }
        }
        panic!("a consumer at {from} is kept waiting");
    }

    pub async fn expect_stop(&mut self, at: u64) {
        let read = self.resume(at, at + 1).await;
        assert!(
            read.as_ref().is_err_and(|it| it.contains("InvalidRecord")),
            "a consumer at {at} got {read:?}"
        );
    }
}

#[test]
fn a_consumer_that_has_read_a_removed_topic_gets_all_of_the_next_and_any_other_stops() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("abc").await;
        assert_eq!(gateway.consume(0, 3).await.unwrap(), "abc");
        for base in (1..=5).map(|nth| nth * STRIDE) {
            client.remove(PATH, false).await.unwrap();
            write_each(&client, PATH, "vwxyz").await;
            gateway.metadata().await;
            let end = if base == STRIDE { 3 } else { base - STRIDE + 5 };
            assert_eq!(gateway.resume(end, base + 5).await.unwrap(), "vwxyz");
            gateway.expect_stop(end - 1).await;
            assert_eq!(gateway.watermarks().await, [base, base + 5]);
            assert_eq!(gateway.consume(0, base + 5).await.unwrap(), "vwxyz");
        }
    });
}

#[test]
fn a_consumer_at_zero_gets_all_of_a_trimmed_file_that_replaces_its_topic() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.watermarks().await, [0, 0]);
        let appender = client.appender("/next").await.unwrap();
        for letter in *b"abcdef" {
            appender
                .append(vec![letter; cluster.chunk_size().max_payload_bytes() * 9 / 10])
                .await
                .unwrap()
                .await
                .unwrap();
        }
        sleep(5 * SECOND).await;
        let second_chunk = cluster.chunk_size().start_of(protocol::ChunkIndex(1));
        let id = client.open("/next", false).await.unwrap().file;
        cluster.release(&tallyfs_sim::QueueFile { id, path: "/next".to_owned() }, second_chunk);
        client.trim("/next", &client::Stop::Offset(second_chunk)).await.unwrap();
        client.rename(PATH, "/rotated", false).await.unwrap();
        client.rename("/next", PATH, false).await.unwrap();
        sleep(5 * SECOND).await;
        let trimmed = (gateway.watermarks().await[0] - STRIDE) as usize;
        assert!((1..6).contains(&trimmed));
        assert_eq!(gateway.consume(0, STRIDE + 6).await.unwrap(), "abcdef"[trimmed..]);
    });
}

#[test]
fn a_consumer_that_reconnects_as_its_topic_is_replaced_skips_none_of_the_new_one() {
    tell(async |_, client, [mut gateway, mut other]| {
        gateway.produce_each("ab").await;
        assert_eq!(gateway.consume(0, 2).await.unwrap(), "ab");
        client.remove(PATH, false).await.unwrap();
        client.appender(PATH).await.unwrap().append("z").await.unwrap().await.unwrap();
        other.produce_each("ab").await;
        assert_eq!(other.resume(2, STRIDE + 3).await.unwrap(), "zab");
    });
}

#[test]
fn every_call_agrees_on_the_offsets_of_a_file_that_is_moved_over_a_topic() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        write_each(&client, "/next", "xy").await;
        assert_eq!(gateway.produce(letters(KafkaClaim { id: 8, epoch: 0, sequence: 0 }, "a")).await, at(0));
        assert_eq!(gateway.watermarks().await, [0, 1]);
        client.ending_topics().rename(PATH, "/rotated", false).await.unwrap();
        client.rename("/next", PATH, false).await.unwrap();
        assert_eq!(other.produce(batch("b")).await, Err(RequestTimedOut));
        assert_eq!(other.produce(batch("a")).await, at(STRIDE + 2));
        // This gateway's cache still has the earlier file.
        assert_eq!(gateway.consume(STRIDE + 1, STRIDE + 3).await.unwrap(), "ya");

        cluster.leader().stop(Stop::Crash);
        sleep(10 * SECOND).await;
        assert_eq!(gateway.watermarks().await, [STRIDE, STRIDE + 3]);
        assert_eq!(gateway.consume(1, STRIDE + 3).await.unwrap(), "xya");
        assert_eq!(gateway.delete_below(1).await, Ok(STRIDE as i64));
    });
}

#[test]
fn once_a_topic_has_been_moved_no_batch_is_acknowledged_in_its_old_file_or_at_its_old_offsets() {
    for moved in [PATH, "/queues"] {
        tell(async move |_, client, [mut gateway, mut other]| {
            // As a client would, it sends the batch again if it is told to.
            let mut produce = async |letter: &'static str| {
                let batch = KafkaClaim::NONE.batch([letter.into()]);
                match gateway.produce(batch.clone()).await {
                    Err(error) if error.is_retriable() => gateway.produce(batch).await,
                    produced => produced,
                }
            };
            assert_eq!(produce("a").await, at(0));
            let client = client.ending_topics();
            client.rename(moved, "/old", false).await.unwrap();
            write_each(&client, PATH, "x").await;
            assert_eq!(produce("b").await, at(STRIDE + 1));
            assert_eq!(other.consume(STRIDE, STRIDE + 2).await.unwrap(), "xb");

            client.rename(PATH, "/queues/away", false).await.unwrap();
            other.metadata().await;
            client.rename("/queues/away", PATH, false).await.unwrap();
            assert_eq!(produce("c").await, at(2 * STRIDE + 2));
        });
    }
}

#[test]
fn a_consumer_at_zero_is_led_to_the_end_of_an_empty_remade_topic() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("a").await;
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "").await;
        gateway.metadata().await;
        let (mut records, mut from, end) =
            (Vec::new(), protocol::RecordNumber(0), protocol::RecordNumber(STRIDE));
        assert_eq!(gateway.0.fetch_once(&mut records, &mut from).await.unwrap(), Ok(Some(end)));
        assert_eq!((from, records.len()), (end, 0));
        assert_eq!(gateway.watermarks().await, [STRIDE; 2]);
        write_each(&client, PATH, "b").await;
        assert_eq!(gateway.consume(0, STRIDE + 1).await.as_deref(), Ok("b"));
    });
}

#[test]
fn a_topic_that_is_made_again_after_a_restore_reuses_no_offset_of_the_lost_one() {
    for is_an_older_file in [false, true] {
        tell(async move |cluster, client, [mut gateway, _]| {
            client.rename(PATH, "/moved", false).await.unwrap();
            sleep(5 * SECOND).await;
            let backup = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
            write_each(&client, PATH, "").await;
            assert_eq!(gateway.watermarks().await, [0, 0]);
            sleep(5 * SECOND).await;
            cluster.restore_coordinators(&backup);
            sleep(10 * SECOND).await;
            crate::rolled_back_coordinators::accept_loss(&client).await;
            sleep(10 * SECOND).await;
            if is_an_older_file {
                client.rename("/moved", PATH, false).await.unwrap();
            }
            write_each(&client, PATH, "xyz").await;
            let [start, end] = gateway.watermarks().await;
            assert!(start >= STRIDE, "a consumer of the lost topic would skip this one's first records");
            // An older file's consumers stop at the loss.
            if !is_an_older_file {
                assert_eq!(gateway.consume(0, end).await.unwrap(), "xyz");
            }
            gateway.expect_stop(2).await;
        });
    }
}

#[test]
fn a_consumer_gets_nothing_that_was_appended_to_its_file_after_a_move() {
    for is_reading in [true, false] {
        tell(async move |_, client, [mut gateway, _]| {
            write_each(&client, PATH, "a").await;
            gateway.metadata().await;
            if is_reading {
                assert_eq!(gateway.consume(0, 1).await.unwrap(), "a");
            }
            client.rename(PATH, "/moved", false).await.unwrap();
            write_each(&client, "/moved", "b").await;
            let consumed = gateway.consume(1, 2).await;
            assert!(consumed.is_err(), "it got {consumed:?}");
        });
    }
}

#[test]
fn the_end_is_the_new_files_as_soon_as_a_move_has_returned() {
    tell(async |_, client, [mut gateway, _]| {
        write_each(&client, PATH, "a").await;
        write_each(&client, "/new", "xyz").await;
        assert_eq!(gateway.watermarks().await, [0, 1]);
        client.rename(PATH, "/old", false).await.unwrap();
        client.rename("/new", PATH, false).await.unwrap();
        assert_eq!(gateway.watermarks().await, [STRIDE, STRIDE + 3]);
    });
}

#[test]
fn a_consumer_is_given_or_told_of_what_it_had_yet_to_read_of_a_rotated_file() {
    tell(async |_, client, [mut gateway, mut other]| {
        gateway.produce_each("ab").await;
        client.ending_topics().rename(PATH, "/rotated", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(2 * SECOND).await;
        other.expect_stop(1).await;
        other.expect_stop(0).await;
        assert_eq!(other.resume(2, STRIDE + 1).await.unwrap(), "x");
    });
}
