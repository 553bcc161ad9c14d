//! Kafka's consumers of a file that leaves its name and returns (K5). Each letter is a record.

use client::Client;
use kafka_protocol::ResponseError::PolicyViolation;
use protocol::messages::housekeeping::Undelete;
use runtime::sleep;

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, write_each};
use crate::kafka_groups::tell_of_member;
use crate::kafka_produce::{Gateway, at, batch, tell};

/// The consumer reads "abc", and then the "x" of another file that has the name. The first file then returns, and gets a "d".
async fn read_through_a_stand_in(client: &Client, gateway: &mut Gateway) {
    gateway.produce_each("abc").await;
    assert_eq!(gateway.consume(0, 3).await.unwrap(), "abc");
    client.ending_topics().rename(PATH, "/away", false).await.unwrap();
    write_each(client, PATH, "x").await;
    gateway.metadata().await;
    assert_eq!(gateway.resume(3, STRIDE + 1).await.unwrap(), "x");
    client.remove(PATH, false).await.unwrap();
    client.rename("/away", PATH, false).await.unwrap();
    write_each(client, PATH, "d").await;
    gateway.metadata().await;
}

#[test]
fn a_consumer_is_stopped_and_not_given_a_file_again_that_returns_after_another_has_had_its_name() {
    tell(async |_, client, mut gateways| {
        read_through_a_stand_in(&client, &mut gateways[0]).await;
        sleep(5 * SECOND).await;
        for gateway in &mut gateways {
            for offset in [1, 3, STRIDE, STRIDE + 1] {
                gateway.expect_stop(offset).await;
            }
            assert_eq!(gateway.consume(2 * STRIDE + 3, 2 * STRIDE + 4).await.unwrap(), "d");
        }
    });
}

#[test]
fn a_commit_in_the_file_that_had_the_name_meanwhile_leaves_a_returned_files_offset_alone() {
    tell_of_member(async |_, client, mut member| {
        assert_eq!(member.commit(3).await, None);
        client.ending_topics().rename(PATH, "/away", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(2 * SECOND).await;
        assert_eq!(member.commit(STRIDE as i64 + 1).await, None);
        client.remove(PATH, false).await.unwrap();
        client.rename("/away", PATH, false).await.unwrap();
        sleep(5 * SECOND).await;
        for _ in 0..2 {
            assert_eq!(member.commit(STRIDE as i64 + 1).await, Some(PolicyViolation));
            assert_eq!(member.committed().await, Ok(2 * STRIDE as i64 + 3));
        }
    });
}

#[test]
fn a_consumer_is_stopped_at_a_file_that_returns_after_many_other_names() {
    for names in [1, 12] {
        tell(async move |_, client, [mut gateway, _]| {
            write_each(&client, PATH, "abc").await;
            let paths = (0..names).map(|nth| format!("/queues/name{nth}"));
            let paths = Vec::from_iter([PATH.to_owned()].into_iter().chain(paths).chain([PATH.to_owned()]));
            for pair in paths.windows(2) {
                gateway.metadata().await;
                client.rename(&pair[0], &pair[1], false).await.unwrap();
            }
            sleep(5 * SECOND).await;
            for offset in [2, 3] {
                gateway.expect_stop(offset).await;
            }
        });
    }
}

#[test]
fn a_file_that_returns_before_its_name_has_had_another_is_the_same_topic() {
    for is_moved in [true, false] {
        tell(async move |_, client, [mut gateway, mut other]| {
            assert_eq!(gateway.produce(batch("abc")).await, at(0));
            if is_moved {
                client.ending_topics().rename(PATH, "/away", false).await.unwrap();
                gateway.metadata().await;
                client.rename("/away", PATH, false).await.unwrap();
            } else {
                let node = client.stat(PATH).await.unwrap().id;
                client.remove(PATH, false).await.unwrap();
                gateway.metadata().await;
                let (path, to) = (PATH.parse().unwrap(), PATH.parse().unwrap());
                let seen = client.revision(None).await.unwrap().position.index;
                client.change(&Undelete { nonce: protocol::Nonce(1), seen, path, node, to }).await.unwrap();
            }
            assert_eq!(other.consume(1, 3).await.unwrap(), "bc");
            assert_eq!(other.produce(batch("abc")).await, at(0));
        });
    }
}
