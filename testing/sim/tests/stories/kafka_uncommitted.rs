//! How long a Kafka group keeps the start that it was given in an empty partition (K7).

use client::Client;
use protocol::RecordNumber;
use protocol::level::Level;
use runtime::sleep;
use tallyfs_sim::Cluster;

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::write_each;
use crate::kafka_groups::Member;
use crate::kafka_produce::{tell, tell_at};

async fn join_before_the_first_record<'a>(cluster: &'a Cluster, client: &Client) -> Member<'a> {
    sleep(5 * SECOND).await;
    let mut member = Member::join(cluster).await;
    assert_eq!(member.committed().await, Ok(0));
    write_each(client, PATH, "a").await;
    member
}

#[test]
fn a_restarted_group_keeps_the_starts_that_it_was_shown() {
    for level in [Level::OLDEST_RUNNING, Level::NEWEST] {
        for (commits, leaves) in [(false, true), (false, false), (true, true)] {
            tell_at(level, async move |cluster, client, [mut gateway, _]| {
                let mut member = join_before_the_first_record(cluster, &client).await;
                assert_eq!(gateway.grow("0", 2).await, Ok(()));
                assert_eq!(member.committed_on("0", 1).await, Ok(0));
                if commits {
                    assert_eq!(member.commit(0).await, None);
                }
                if leaves {
                    member.leave().await;
                }
                write_each(&client, "/queues/0/1", "b").await;
                let mut next = Member::join(cluster).await;
                for partition in [1, 0] {
                    assert_eq!(next.committed_on("0", partition).await, Ok(0));
                }
            });
        }
    }
}

#[test]
fn a_member_that_has_given_its_session_up_keeps_its_start() {
    tell(async |cluster, client, _| {
        let mut member = join_before_the_first_record(cluster, &client).await;
        member.join_again().await;
        assert_eq!(member.committed().await, Ok(0));
    });
}

#[test]
#[should_panic(expected = "the partition is read again")] // Known bug W850
fn a_restarted_group_that_never_commits_is_reset_once_it_has_had_records() {
    tell(async |cluster, client, [mut gateway, _]| {
        let mut member = join_before_the_first_record(cluster, &client).await;
        gateway.0.fetch(RecordNumber(0), RecordNumber(1)).await.unwrap();
        member.leave().await;
        assert_eq!(Member::join(cluster).await.committed().await, Ok(-1), "the partition is read again");
    });
}

#[test]
#[should_panic(expected = "the partition is read again")] // Known bug W850
fn a_running_member_that_never_commits_is_reset_once_it_has_had_records() {
    tell(async |cluster, client, [mut gateway, _]| {
        let mut member = join_before_the_first_record(cluster, &client).await;
        gateway.0.fetch(RecordNumber(0), RecordNumber(1)).await.unwrap();
        member.join_again().await;
        assert_eq!(member.committed().await, Ok(-1), "the partition is read again");
    });
}
