//! Where a Kafka group begins in a partition that was empty when it first ran (K7).

use client::Client;
use protocol::RecordNumber;
use protocol::level::Level;
use runtime::sleep;
use tallyfs_sim::Cluster;

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::write_each;
use crate::kafka_groups::Member;
use crate::kafka_produce::{tell, tell_at};

async fn join_before_the_first_record<'a>(cluster: &'a Cluster, client: &Client, shown: i64) -> Member<'a> {
    sleep(5 * SECOND).await;
    let mut member = Member::join(cluster).await;
    assert_eq!(member.committed().await, Ok(shown));
    write_each(client, PATH, "a").await;
    member
}

#[test]
fn a_restarted_group_keeps_the_starts_that_it_was_shown_at_level_2() {
    for is_finalized in [false, true] {
        for (commits, leaves) in [(false, true), (false, false), (true, true)] {
            tell_at(Level(2), async move |cluster, client, [mut gateway, _]| {
                let mut member = join_before_the_first_record(cluster, &client, 0).await;
                assert_eq!(gateway.grow("0", 2).await, Ok(()));
                assert_eq!(member.committed_on("0", 1).await, Ok(0));
                if commits {
                    assert_eq!(member.commit(0).await, None);
                }
                if leaves {
                    member.leave().await;
                }
                write_each(&client, "/queues/0/1", "b").await;
                if is_finalized {
                    cluster.finalize().await.unwrap();
                }
                let mut next = Member::join(cluster).await;
                for partition in [1, 0] {
                    assert_eq!(next.committed_on("0", partition).await, Ok(0));
                }
            });
        }
    }
}

#[test]
fn a_member_that_has_given_its_session_up_keeps_the_start_that_it_was_shown_at_level_2() {
    tell_at(Level(2), async |cluster, client, _| {
        let mut member = join_before_the_first_record(cluster, &client, 0).await;
        cluster.finalize().await.unwrap();
        member.join_again().await;
        assert_eq!(member.committed().await, Ok(0));
    });
}

#[test]
fn a_group_that_commits_begins_at_the_start_of_each_partition_that_was_empty_then() {
    for leaves in [true, false] {
        tell(async move |cluster, client, [mut gateway, _]| {
            assert_eq!(gateway.grow("0", 3).await, Ok(()));
            for path in ["/queues/0/0", "/queues/0/1"] {
                write_each(&client, path, "a").await;
            }
            sleep(5 * SECOND).await;
            let mut member = Member::join(cluster).await;
            assert_eq!(member.committed_on("0", 2).await, Ok(-1));
            assert_eq!(member.commit(1).await, None);
            write_each(&client, "/queues/0/2", "b").await;
            if leaves {
                member.leave().await;
            }
            member.join_again().await;
            assert_eq!(member.committed_on("0", 1).await, Ok(-1));
            assert_eq!(member.committed_on("0", 2).await, Ok(0), "the member would skip to the end");
        });
    }
}

#[test]
fn a_restarted_group_that_never_commits_is_reset_once_it_has_had_records() {
    tell(async |cluster, client, [mut gateway, _]| {
        let mut member = join_before_the_first_record(cluster, &client, -1).await;
        gateway.0.fetch(RecordNumber(0), RecordNumber(1)).await.unwrap();
        member.leave().await;
        assert_eq!(Member::join(cluster).await.committed().await, Ok(-1), "the partition is read again");
    });
}

#[test]
fn a_running_member_that_never_commits_is_reset_once_it_has_had_records() {
    tell(async |cluster, client, [mut gateway, _]| {
        let mut member = join_before_the_first_record(cluster, &client, -1).await;
        gateway.0.fetch(RecordNumber(0), RecordNumber(1)).await.unwrap();
        member.join_again().await;
        assert_eq!(member.committed().await, Ok(-1), "the partition is read again");
    });
}
