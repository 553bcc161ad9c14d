//! The refusal to end a Kafka topic unasked, and what its clients are told once it has ended (K5). Each letter is a record.

use client::{Client, ConsumeOptions, Error};
use kafka_protocol::ResponseError::*;
use protocol::level::Level;
use runtime::sleep;
use tallyfs_sim::{QueueFile, Stop};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, write_each};
use crate::kafka_groups::{Member, tell_of_member};
use crate::kafka_produce::{Gateway, at, batch, replicas, tell, tell_at};

fn refusal(outcome: Result<(), Error>) -> String {
    let Err(Error::Invalid(text)) = outcome else { panic!("a topic is ended unasked: {outcome:?}") };
    assert!(text.contains("--end-topic"), "{text}");
    text
}

/// Tries each way of taking the topic's file by a rename.
async fn refusals_of_moves(client: &Client) -> Vec<String> {
    write_each(client, "/next", "").await;
    let mut texts = Vec::new();
    for (from, to) in [(PATH, "/moved"), ("/queues", "/moved"), ("/next", PATH)] {
        texts.push(refusal(client.rename(from, to, true).await));
    }
    texts
}

#[test]
fn a_topic_with_a_producer_is_not_moved_or_replaced_so_its_retry_is_stored_once() {
    for level in [Level(2), Level::NEWEST] {
        tell_at(level, async move |_, client, [mut gateway, mut other]| {
            gateway.produce_each("ab").await;
            for text in refusals_of_moves(&client).await {
                assert!(text.contains("retry would be stored again"), "{text}");
                assert_eq!(text.contains("upgrade finalize"), level < Level::NEWEST);
            }
            assert_eq!(other.produce(batch("b")).await, at(1));
            let ended = client.ending_topics().rename(PATH, "/moved", false).await;
            assert_eq!(ended.is_ok(), level == Level::NEWEST);
        });
    }
}

#[test]
fn a_topic_with_a_group_is_not_moved_or_replaced_and_the_refusal_says_who_is_behind() {
    tell_of_member(async |_, client, mut member| {
        sleep(2 * SECOND).await;
        for (offset, is_behind) in [(1, true), (3, false)] {
            assert_eq!(member.commit(offset).await, None);
            for text in refusals_of_moves(&client).await {
                assert_eq!(text.contains("behind: group (by 2)"), is_behind, "{text}");
            }
        }
    });
}

#[test]
fn a_topic_is_found_beneath_a_tree_that_is_smaller_or_larger_than_the_list_of_topics() {
    for crowded in ["/queues", "/queues/deep/er", "/elsewhere"] {
        tell(async move |_, client, [mut gateway, _]| {
            gateway.produce_each("a").await;
            for nth in 0..4 {
                write_each(&client, &format!("/queues/listed{nth}"), "").await;
            }
            gateway.metadata().await;
            for nth in 0..4 {
                client.rename(&format!("/queues/listed{nth}"), &format!("/old{nth}"), false).await.unwrap();
                write_each(&client, &format!("{crowded}/file{nth}"), "").await;
            }
            refusal(client.rename("/queues", "/moved", false).await);
        });
    }
}

#[test]
fn a_producer_that_begins_while_a_move_is_being_committed_is_not_left_with_an_ended_topic() {
    for delay_ms in (0..400).step_by(20) {
        tell(async move |cluster, client, [mut gateway, _]| {
            gateway.metadata().await;
            let file = client.stat(PATH).await.unwrap().id;
            for node in &cluster.coordinators {
                cluster.world.network().set_delay(&node.machine, SECOND / 50);
            }
            let moving = async {
                sleep(delay_ms * SECOND / 1000).await;
                client.rename(PATH, "/moved", false).await
            };
            if futures::join!(gateway.produce(batch("a")), moving).1.is_ok() {
                let moved = client.stat("/moved").await.unwrap().id;
                let end = client.numbers("/moved").await.unwrap().end.0;
                assert_eq!((moved, end), (file, 0), "{delay_ms} ms");
            }
        });
    }
}

#[test]
fn a_topic_that_was_only_listed_or_read_natively_is_moved_and_a_consumer_at_zero_stops() {
    for replaces in [false, true] {
        tell(async move |_, client, [mut gateway, mut other]| {
            write_each(&client, PATH, "ab").await;
            write_each(&client, "/next", "x").await;
            gateway.metadata().await;
            client.consumer("native", PATH, ConsumeOptions::default()).await.unwrap();
            if !replaces {
                client.rename(PATH, "/moved", false).await.unwrap();
            }
            client.rename("/next", PATH, true).await.unwrap();
            other.expect_stop(0).await;
            assert_eq!(other.resume(2, STRIDE + 1).await.unwrap(), "x");
        });
    }
}

#[test]
fn only_a_whole_topic_is_removed_or_moved() {
    for level in [Level(2), Level::NEWEST] {
        tell_at(level, async move |cluster, client, [mut gateway, _]| {
            assert_eq!(gateway.create("wide", 4, ["retention.ms", "-1"]).await, Ok(()));
            write_each(&client, "/queues/1", "").await;
            gateway.metadata().await;
            // These two look like partitions of /queues, but are topics.
            client.remove("/queues/1", false).await.unwrap();
            if level == Level::NEWEST {
                cluster.clients.iter().for_each(|node| node.machine.pause());
                cluster.leader().stop(Stop::Crash);
                sleep(10 * SECOND).await;
            }
            for path in ["/queues/wide/1", "/queues/wide/3"] {
                assert!(refusal(client.remove(path, false).await).contains("4 partitions"));
                refusal(client.rename(path, "/moved", false).await);
            }
            let ended = client.ending_topics().remove("/queues/wide/3", false).await;
            assert_eq!(ended.is_ok(), level == Level::NEWEST);
            client.remove("/queues/wide", true).await.unwrap();
            cluster.clients.iter().for_each(|node| node.machine.resume());
        });
    }
}

#[test]
fn a_group_that_was_behind_when_its_topic_was_moved_is_stopped_until_it_is_reset() {
    for (committed, replaces) in [(0, false), (2, false), (2, true), (3, false), (3, true)] {
        tell_of_member(async move |cluster, client, mut member| {
            assert_eq!(member.commit(committed).await, None);
            member.leave().await;
            write_each(&client, "/next", "x").await;
            if !replaces {
                client.ending_topics().rename(PATH, "/moved", false).await.unwrap();
            }
            client.ending_topics().rename("/next", PATH, true).await.unwrap();
            sleep(2 * SECOND).await;
            let mut member = Member::join(cluster).await;
            let first = member.committed().await;
            assert!(first.is_ok() || (committed < 3 && first == Err(PolicyViolation)), "{first:?}");
            sleep(5 * SECOND).await;
            if committed < 3 {
                assert_eq!(member.committed().await, Err(PolicyViolation), "the group passes unread records");
                assert_eq!(member.commit(committed).await, Some(PolicyViolation));
                member.leave_as_outsider().await;
                assert_eq!(member.commit(STRIDE as i64).await, None);
            }
            assert_eq!(member.committed().await, Ok(STRIDE as i64));
        });
    }
}

#[test]
fn a_file_that_had_the_name_while_no_client_asked_is_not_passed_in_silence() {
    for arrival in ["made", "moved in", "moved in a directory"] {
        tell_of_member(async move |cluster, client, mut member| {
            assert_eq!(member.commit(3).await, None);
            member.leave().await;
            client.remove(PATH, false).await.unwrap();
            let staged = match arrival {
                "made" => PATH,
                "moved in" => "/staged",
                _ => "/staged/0",
            };
            write_each(&client, staged, "unseen").await;
            if staged != PATH {
                client.rename("/staged", PATH, false).await.unwrap();
            }
            client.rename(PATH, "/rotated", false).await.unwrap();
            write_each(&client, PATH, "x").await;
            sleep(5 * SECOND).await;
            Gateway::open(cluster, 0).await.expect_stop(3).await;
            assert_eq!(
                Member::join(cluster).await.committed().await,
                Err(PolicyViolation),
                "the group passes unread records"
            );
        });
    }
}

#[test]
fn a_file_that_came_and_went_with_a_directory_above_its_topic_is_not_passed_in_silence() {
    for (staged, returns) in [("/staged/0", false), ("/staged/0/0", false), ("/staged/0", true)] {
        tell(async move |cluster, client, [mut gateway, _]| {
            write_each(&client, PATH, "abc").await;
            assert_eq!(gateway.consume(0, 3).await.unwrap(), "abc");
            drop(gateway);
            sleep(5 * SECOND).await;
            write_each(&client, staged, "unseen").await;
            for (from, to) in [("/queues", "/first"), ("/staged", "/queues"), ("/queues", "/second")] {
                client.rename(from, to, false).await.unwrap();
            }
            if returns {
                client.rename("/first", "/queues", false).await.unwrap();
            }
            write_each(&client, PATH, "x").await;
            sleep(5 * SECOND).await;
            Gateway::open(cluster, 0).await.expect_stop(3).await;
        });
    }
}

#[test]
fn a_consumer_passes_empty_topics_and_one_that_has_been_purged() {
    tell(async |_, client, [mut gateway, mut other]| {
        gateway.produce_each("ab").await;
        for _ in 0..3 {
            client.remove(PATH, false).await.unwrap();
            sleep(5 * SECOND).await;
            client.empty_trash(PATH, &client.list_trash(PATH).await.unwrap()).await.unwrap();
            sleep(5 * SECOND).await;
            write_each(&client, PATH, "").await;
            gateway.metadata().await;
        }
        write_each(&client, PATH, "x").await;
        other.expect_stop(1).await;
        assert_eq!(other.resume(2, 3 * STRIDE + 1).await.unwrap(), "x");
    });
}

#[test]
fn a_consumer_waits_while_the_ended_topics_last_lease_may_have_more_records() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        gateway.produce_each("a").await;
        sleep(2 * SECOND).await;
        let servers = replicas(cluster);
        gateway.produce(batch("b")).await.unwrap();
        servers.iter().for_each(|it| it.machine.pause());
        client.remove(PATH, false).await.unwrap();
        client.open(PATH, true).await.unwrap();
        assert_eq!(other.high_watermark(1).await, Err(NotLeaderOrFollower));
        servers.iter().for_each(|it| it.machine.resume());
        write_each(&client, PATH, "x").await;
        sleep(20 * SECOND).await;
        other.expect_stop(1).await;
        assert_eq!(other.resume(2, STRIDE + 1).await.unwrap(), "x");
    });
}

#[test]
fn a_consumer_that_comes_from_an_ended_topic_is_told_of_a_trim_of_the_next() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        write_each(&client, PATH, "a").await;
        gateway.metadata().await;
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "").await;
        sleep(2 * SECOND).await;
        gateway.produce_each("abcdef").await;
        sleep(2 * SECOND).await;
        let file = QueueFile { id: client.stat(PATH).await.unwrap().id, path: PATH.to_owned() };
        cluster.release(&file, cluster.chunk_size().start_of(protocol::ChunkIndex(1)));
        assert_eq!(gateway.delete_below(STRIDE as i64 + 4).await, Ok(STRIDE as i64 + 4));
        assert!(other.resume(1, STRIDE + 6).await.is_err_and(|it| it.contains("OffsetOutOfRange")));
    });
}

#[test]
fn no_file_that_is_first_served_after_a_restore_takes_offsets_of_the_lost_history() {
    tell(async |cluster, client, [mut gateway, _]| {
        write_each(&client, PATH, "a").await;
        sleep(5 * SECOND).await;
        let backup = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "").await;
        assert_eq!(gateway.watermarks().await, [0, 0]);
        sleep(5 * SECOND).await;
        cluster.restore_coordinators(&backup);
        sleep(10 * SECOND).await;
        crate::rolled_back_coordinators::accept_loss(&client).await;
        sleep(10 * SECOND).await;
        assert!(gateway.watermarks().await[0] >= 1000 * STRIDE, "the lost topic's offsets are used again");
        gateway.expect_stop(1).await;
    });
}
