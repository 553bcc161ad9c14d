//! A Kafka group passes no unread record in silence (K7), and no commit undoes a seek (T11). Each letter is a record.

use client::{Client, Start};
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::DescribeGroupsRequest;
use protocol::level::Level;
use runtime::sleep;
use tallyfs_sim::Cluster;

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, outcome, write_each};
use crate::kafka_groups::{Member, group, tell_of_member};
use crate::kafka_produce::{tell, tell_at};

const NEXT: i64 = STRIDE as i64;

/// Tells of a member that has committed the first of three records, before the upgrade is finalized and after.
fn tell_at_both_levels(story: impl for<'a> AsyncFn(&'a Cluster, Client, Member<'a>) + Copy + Send + 'static) {
    for level in [Level(3), Level::NEWEST] {
        tell_at(level, async move |cluster, client, _| {
            write_each(&client, PATH, "abc").await;
            sleep(5 * SECOND).await;
            let mut member = Member::join(cluster).await;
            assert_eq!(member.commit(1).await, None);
            story(cluster, client, member).await;
        });
    }
}

/// The member sends nothing but heartbeats, as on a quiet topic.
async fn expect_expelled(member: &mut Member<'_>) {
    for _ in 0..4 {
        if member.heartbeat().await == Some(UnknownMemberId) {
            return;
        }
        sleep(3 * SECOND).await;
    }
    panic!("the member stays where it was");
}

/// It stays stopped until a seek, which also brings its member back.
async fn expect_stopped_until_a_seek(cluster: &Cluster, client: &Client, start: i64) {
    sleep(5 * SECOND).await;
    let mut member = Member::join(cluster).await;
    assert_eq!(member.committed().await, Err(PolicyViolation), "the group passes unread records");
    client.seek_consumer("group", PATH, Start::Beginning, true).await.unwrap();
    expect_expelled(&mut member).await;
    assert_eq!(Member::join(cluster).await.committed().await, Ok(start));
}

#[test]
fn a_group_has_an_offset_just_after_its_topic_is_made_again_and_waits_until_then() {
    tell_at_both_levels(async |_, client, mut member| {
        assert_eq!(member.commit(3).await, None);
        client.remove(PATH, false).await.unwrap();
        assert_eq!(member.committed().await, Err(CoordinatorLoadInProgress));
        write_each(&client, PATH, "x").await;
        assert_eq!(member.committed().await, Ok(NEXT));
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "y").await;
        assert_eq!(member.committed().await, Ok(2 * NEXT), "the answer is about the cached file");
        assert_eq!(member.committed_on("never", 0).await, Ok(-1));
    });
}

#[test]
fn a_group_is_not_given_its_offset_in_a_file_that_has_just_been_moved() {
    tell_at_both_levels(async |_, client, mut member| {
        write_each(&client, "/next", "x").await;
        assert_eq!(member.committed().await, Ok(1));
        client.ending_topics().rename("/next", PATH, true).await.unwrap();
        let answer = member.committed().await;
        assert!(matches!(answer, Err(PolicyViolation | CoordinatorLoadInProgress)), "{answer:?}");
    });
}

#[test]
fn a_group_that_was_behind_in_a_partition_which_the_next_topic_lacks_is_stopped() {
    for level in [Level(3), Level::NEWEST] {
        tell_at(level, async |cluster, client, [mut gateway, _]| {
            assert_eq!(gateway.grow("0", 2).await, Ok(()));
            sleep(5 * SECOND).await;
            let mut member = Member::join(cluster).await;
            assert_eq!(member.commit(0).await, None);
            member.leave().await;
            write_each(&client, "/queues/0/1", "unread").await;
            client.ending_topics().rename(PATH, "/moved", false).await.unwrap();
            write_each(&client, PATH, "x").await;
            expect_stopped_until_a_seek(cluster, &client, NEXT).await;
        });
    }
}

#[test]
fn a_group_is_stopped_though_a_topic_has_been_made_and_deleted_since_the_move() {
    tell_at_both_levels(async |cluster, client, mut member| {
        member.leave().await;
        client.ending_topics().rename(PATH, "/moved", false).await.unwrap();
        write_each(&client, PATH, "").await;
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "x").await;
        expect_stopped_until_a_seek(cluster, &client, 2 * NEXT).await;
    });
}

#[test]
fn a_group_is_stopped_though_the_replacing_file_brings_an_offset_of_its_own() {
    tell_at_both_levels(async |cluster, client, mut member| {
        member.leave().await;
        write_each(&client, "/queues/1", "x").await;
        client.seek_consumer("group", "/queues/1", Start::End, true).await.unwrap();
        assert_eq!(member.committed_on("1", 0).await, Ok(1));
        client.ending_topics().rename("/queues/1", PATH, true).await.unwrap();
        expect_stopped_until_a_seek(cluster, &client, NEXT).await;
    });
}

#[test]
fn a_running_member_cannot_commit_its_way_past_a_moved_topics_unread_records() {
    tell_at_both_levels(async |cluster, client, mut member| {
        client.ending_topics().rename(PATH, "/moved", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(5 * SECOND).await;
        assert_eq!(member.commit(NEXT + 1).await, Some(PolicyViolation));
        assert_eq!(member.heartbeat().await, Some(UnknownMemberId));
        expect_stopped_until_a_seek(cluster, &client, NEXT).await;
    });
}

#[test]
fn a_running_member_that_commits_a_moved_topics_end_goes_on() {
    tell_at_both_levels(async |_, client, mut member| {
        client.ending_topics().rename(PATH, "/moved", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(5 * SECOND).await;
        assert_eq!(member.commit(3).await, None);
        assert_eq!(member.commit(NEXT + 1).await, None);
    });
}

#[test]
fn a_running_member_that_was_behind_in_a_deleted_topic_is_told_once() {
    tell_at_both_levels(async |_, client, mut member| {
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(5 * SECOND).await;
        assert_eq!(member.commit(NEXT + 1).await, Some(PolicyViolation));
        assert_eq!(member.commit(NEXT + 1).await, None);
    });
}

#[test]
fn a_seek_moves_a_member_that_has_nothing_to_commit() {
    tell_at_both_levels(async |cluster, client, mut member| {
        for changes_gateway in [false, true] {
            if changes_gateway {
                member.change_gateway(cluster).await;
            }
            for _ in 0..5 {
                assert_eq!(member.heartbeat().await, None);
                sleep(3 * SECOND).await;
            }
            client.seek_consumer("group", PATH, Start::Beginning, false).await.unwrap();
            expect_expelled(&mut member).await;
            member = Member::join(cluster).await;
            assert_eq!(member.committed().await, Ok(0));
        }
    });
}

#[test]
fn a_members_first_commit_does_not_undo_a_seek_that_made_its_consumer() {
    tell_of_member(async |cluster, client, mut member| {
        assert_eq!(member.committed().await, Ok(-1));
        client.seek_consumer("group", PATH, Start::Beginning, true).await.unwrap();
        assert_eq!(member.commit(3).await, Some(UnknownMemberId));
        assert_eq!(Member::join(cluster).await.committed().await, Ok(0));
    });
}

#[test]
fn a_consumer_that_is_no_member_commits_after_a_seek_only_once_it_has_been_told_of_it() {
    tell_at_both_levels(async |cluster, client, mut member| {
        member.leave_as_outsider().await;
        assert_eq!(member.commit(2).await, None);
        let mut restarted = member.twin(cluster).await;
        client.seek_consumer("group", PATH, Start::Beginning, false).await.unwrap();
        assert_eq!(member.commit(3).await, Some(UnknownMemberId));
        assert_eq!(restarted.committed().await, Ok(0));
        assert_eq!(member.commit(3).await, Some(UnknownMemberId), "another client's question has excused it");
        assert_eq!(restarted.commit(1).await, None);
    });
}

#[test]
fn a_seek_outlasts_the_gateway_of_a_consumer_that_is_no_member_but_not_a_reset() {
    tell_of_member(async |cluster, client, mut member| {
        member.leave_as_outsider().await;
        assert_eq!(member.commit(2).await, None);
        client.seek_consumer("group", PATH, Start::Beginning, false).await.unwrap();
        member.change_gateway(cluster).await;
        assert_eq!(member.commit(3).await, Some(UnknownMemberId));
        member.call(DescribeGroupsRequest::default().with_groups(vec![group()])).await;
        assert_eq!(member.commit(3).await, None);
    });
}

#[test]
fn a_directory_with_a_numbered_file_beyond_its_partitions_is_refused_as_a_topic() {
    tell(async |_, client, [mut gateway, _]| {
        client.remove(PATH, false).await.unwrap();
        for (name, is_whole) in [("0", true), ("02", true), ("2", false), ("1", true), ("256", false)] {
            write_each(&client, &format!("{PATH}/{name}"), "x").await;
            let answer = outcome(gateway.metadata().await.topics[0].error_code);
            assert_eq!(answer, if is_whole { Ok(()) } else { Err(InvalidTopicException) }, "with {name}");
        }
    });
}

#[test]
fn a_group_begins_at_the_start_of_a_partition_that_was_empty_but_had_a_lease() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.grow("0", 2).await, Ok(()));
        sleep(5 * SECOND).await;
        let mut member = Member::join(cluster).await;
        // Its record is stored, and has yet to be reported.
        write_each(&client, "/queues/0/1", "a").await;
        assert_eq!(member.commit(0).await, None);
        assert_eq!(member.committed_on("0", 1).await, Ok(0), "the member would skip to the end");
    });
}

#[test]
fn a_group_that_has_yet_to_commit_in_one_partition_of_a_moved_backlog_is_stopped() {
    for (level, is_grown_again) in
        [Level(3), Level::NEWEST].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        tell_at(level, async move |cluster, client, [mut gateway, _]| {
            assert_eq!(gateway.grow("0", 2).await, Ok(()));
            write_each(&client, "/queues/0/1", "unread").await;
            sleep(5 * SECOND).await;
            let mut member = Member::join(cluster).await;
            assert_eq!(member.commit(0).await, None);
            assert_eq!(member.committed_on("0", 1).await, Ok(-1));
            client.ending_topics().rename(PATH, "/moved", false).await.unwrap();
            write_each(&client, PATH, "x").await;
            if is_grown_again {
                assert_eq!(gateway.grow("0", 2).await, Ok(()));
            }
            sleep(5 * SECOND).await;
            let answer = member.committed_on("0", is_grown_again.into()).await;
            assert_eq!(answer, Err(PolicyViolation), "{level:?}, and grown again: {is_grown_again}");
        });
    }
}

#[test]
#[should_panic(expected = "the group passes unread records")] // Known bug W1471
fn a_running_consumer_that_is_no_member_does_not_lift_the_stop_for_a_missing_partition() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.grow("0", 2).await, Ok(()));
        sleep(5 * SECOND).await;
        let mut member = Member::join(cluster).await;
        member.leave_as_outsider().await;
        assert_eq!(member.commit(0).await, None);
        write_each(&client, "/queues/0/1", "unread").await;
        client.ending_topics().rename(PATH, "/moved", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(5 * SECOND).await;
        member.commit(NEXT + 1).await;
        expect_stopped_until_a_seek(cluster, &client, NEXT).await;
    });
}

#[test]
#[should_panic(expected = "it knew of the seek")] // Known bug H1472
fn a_consumer_that_is_no_member_and_began_after_a_seek_commits_at_its_next_gateway() {
    tell_of_member(async |cluster, client, mut member| {
        member.leave_as_outsider().await;
        client.seek_consumer("group", PATH, Start::Beginning, true).await.unwrap();
        assert_eq!(member.committed().await, Ok(0));
        member.change_gateway(cluster).await;
        assert_eq!(member.commit(3).await, None, "it knew of the seek");
    });
}
