//! Where a Kafka group begins in a partition that has been added or replaced (K7).

use std::rc::Rc;

use client::{Client, ConsumeOptions, Start};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::DeleteGroupsRequest;
use runtime::sleep;
use tallyfs_sim::Cluster;

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, write_each};
use crate::kafka_groups::{Member, group, tell_of_member};
use crate::kafka_produce::{Gateway, tell, tell_stored};

#[test]
fn a_group_begins_at_the_start_only_of_a_partition_that_was_added_after_its_first_commit() {
    tell(async |cluster, client, [mut gateway, _]| {
        write_each(&client, PATH, "a").await;
        assert_eq!(gateway.grow("0", 2).await, Ok(()));
        write_each(&client, "/queues/0/1", "b").await;
        sleep(5 * SECOND).await;
        let mut member = Member::join(cluster).await;
        assert_eq!(member.commit(1).await, None);
        write_each(&client, "/queues/0/2", "c").await;
        member.change_gateway(cluster).await;
        assert_eq!([member.committed_on("0", 1).await, member.committed_on("0", 2).await], [Ok(-1), Ok(0)]);
    });
}

#[test]
fn a_group_begins_at_the_start_of_a_topic_that_has_replaced_its_own() {
    tell_of_member(async |_, client, mut member| {
        assert_eq!(member.commit(3).await, None);
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(5 * SECOND).await;
        assert_eq!(member.committed().await, Ok(STRIDE as i64));
    });
}

#[test]
fn a_group_begins_at_the_start_of_every_partition_of_a_wider_topic_that_has_replaced_its_own() {
    tell_of_member(async |_, client, mut member| {
        assert_eq!(member.commit(3).await, None);
        client.remove(PATH, false).await.unwrap();
        write_each(&client, "/queues/0/0", "x").await;
        write_each(&client, "/queues/0/1", "y").await;
        sleep(5 * SECOND).await;
        assert_eq!(member.committed().await, Ok(STRIDE as i64));
        assert_eq!(member.committed_on("0", 1).await.map(|it| it % STRIDE as i64), Ok(0));
    });
}

#[test]
fn a_group_with_a_deleted_ones_name_is_new_to_a_replaced_topic() {
    for topic_goes_first in [false, true] {
        tell_of_member(async move |cluster, client, mut member| {
            assert_eq!(member.commit(3).await, None);
            member.leave().await;
            if topic_goes_first {
                client.remove(PATH, false).await.unwrap();
            }
            member.call(DeleteGroupsRequest::default().with_groups_names(vec![group()])).await;
            if !topic_goes_first {
                client.remove(PATH, false).await.unwrap();
            }
            write_each(&client, PATH, "x").await;
            sleep(5 * SECOND).await;
            assert_eq!(Member::join(cluster).await.committed().await, Ok(-1));
        });
    }
}

#[test]
fn a_group_begins_at_the_start_of_a_replaced_topic_at_another_gateway() {
    tell_of_member(async |cluster, client, mut member| {
        assert_eq!(member.commit(3).await, None);
        member.change_gateway(cluster).await;
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(5 * SECOND).await;
        assert_eq!(member.committed().await.unwrap(), STRIDE as i64, "the member would skip to the end");
    });
}

#[test]
fn a_group_that_last_ran_at_level_1_begins_at_the_start_of_an_added_partition() {
    tell_stored("level-1-group", async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.grow("0", 2).await, Ok(()));
        write_each(&client, "/queues/0/1", "b").await;
        let first = Member::join(cluster).await.committed_on("0", 1).await.unwrap();
        assert_eq!(first, 0, "the member would skip to the end");
    });
}

#[test]
fn a_group_begins_at_the_start_of_an_older_file_that_is_moved_in_unless_its_offset_there_is_removed() {
    tell(async |cluster, client, _| {
        write_each(&client, "/older", "x").await;
        client.remove(PATH, false).await.unwrap();
        write_each(&client, "/queues/0/0", "a").await;
        sleep(5 * SECOND).await;
        let mut member = Member::join(cluster).await;
        assert_eq!(member.commit(0).await, None);
        client.rename("/older", "/queues/0/1", false).await.unwrap();
        assert_eq!(member.committed_on("0", 1).await, Ok(0));
        member.leave().await;
        client.remove_consumer("group", "/queues/0/1").await.unwrap();
        assert_eq!(Member::join(cluster).await.committed_on("0", 1).await, Ok(-1));
    });
}

#[test]
fn a_consumer_that_is_no_member_begins_at_the_start_of_a_replaced_topic() {
    tell_of_member(async |_, client, mut member| {
        member.leave().await;
        assert_eq!(member.commit_in(-1, 3).await, None);
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(5 * SECOND).await;
        assert_eq!(member.committed().await, Ok(STRIDE as i64));
        assert!(client.consumer_info("group", PATH).await.is_err(), "a mere question has made a consumer");
    });
}

#[test]
fn a_group_that_a_native_client_or_another_gateway_has_removed_is_new_to_a_replaced_topic() {
    for is_native in [true, false] {
        tell_of_member(async move |cluster, client, mut member| {
            assert_eq!(member.commit(3).await, None);
            member.leave().await;
            if is_native {
                client.remove_consumer("group", PATH).await.unwrap();
            }
            client.remove(PATH, false).await.unwrap();
            if !is_native {
                member.change_gateway(cluster).await;
                member.call(DeleteGroupsRequest::default().with_groups_names(vec![group()])).await;
                cluster.clients.iter().for_each(|node| node.machine.resume());
            }
            write_each(&client, PATH, "x").await;
            sleep(5 * SECOND).await;
            assert_eq!(Member::join(cluster).await.committed().await, Ok(-1));
        });
    }
}

#[test]
fn a_group_that_a_seek_has_prepared_begins_at_the_start_of_an_added_partition() {
    tell(async |cluster, client, [mut gateway, _]| {
        write_each(&client, PATH, "a").await;
        client.seek_consumer("group", PATH, Start::Beginning, true).await.unwrap();
        assert_eq!(gateway.grow("0", 2).await, Ok(()));
        write_each(&client, "/queues/0/1", "b").await;
        sleep(5 * SECOND).await;
        assert_eq!(Member::join(cluster).await.committed_on("0", 1).await, Ok(0));
    });
}

#[test]
fn the_start_that_a_group_is_given_in_a_replaced_topic_can_be_removed_from_one_partition() {
    tell_of_member(async |_, client, mut member| {
        assert_eq!(member.commit(3).await, None);
        member.leave().await;
        client.remove(PATH, false).await.unwrap();
        write_each(&client, "/queues/0/0", "x").await;
        write_each(&client, "/queues/0/1", "y").await;
        sleep(5 * SECOND).await;
        assert_eq!(member.committed().await, Ok(STRIDE as i64));
        assert_eq!(member.commit_in(-1, -1).await, None);
        assert_eq!(member.committed().await, Ok(-1));
        assert_eq!(member.committed_on("0", 1).await.map(|it| it % STRIDE as i64), Ok(0));
    });
}

#[test]
fn a_group_whose_consumer_a_native_reader_made_begins_at_the_start_of_an_added_partition() {
    async fn add_a_partition(cluster: &Rc<Cluster>, client: Client, [mut gateway, _]: [Gateway; 2]) {
        assert_eq!(gateway.grow("0", 2).await, Ok(()));
        write_each(&client, "/queues/0/1", "b").await;
        sleep(5 * SECOND).await;
        assert_eq!(Member::join(cluster).await.committed_on("0", 1).await, Ok(0));
    }
    for (is_served, stored) in [(false, "level-1-consumer"), (true, "level-1-served-consumer")] {
        tell_stored(stored, add_a_partition);
        tell(async move |cluster, client, mut gateways| {
            write_each(&client, PATH, "a").await;
            if is_served {
                gateways[0].metadata().await;
            }
            client.consumer("group", PATH, ConsumeOptions::default()).await.unwrap();
            add_a_partition(cluster, client, gateways).await;
        });
    }
}

/// Partition 1 is older than the group's consumer and partition 2 is newer. No gateway has seen either before the group runs.
async fn first_offsets(cluster: &Rc<Cluster>) -> [Result<i64, ResponseError>; 2] {
    sleep(5 * SECOND).await;
    let mut member = Member::join(cluster).await;
    [member.committed_on("0", 1).await, member.committed_on("0", 2).await]
}

#[test]
fn a_group_begins_at_the_start_of_a_partition_that_a_native_writer_added_after_its_consumer() {
    tell(async |cluster, client, _| {
        client.remove(PATH, false).await.unwrap();
        write_each(&client, "/queues/0/0", "a").await;
        write_each(&client, "/queues/0/1", "b").await;
        sleep(5 * SECOND).await;
        client.consumer("group", "/queues/0/0", ConsumeOptions::default()).await.unwrap();
        write_each(&client, "/queues/0/2", "c").await;
        assert_eq!(first_offsets(cluster).await, [Ok(-1), Ok(0)], "the member would skip to the end");
    });
}

#[test]
fn a_group_begins_at_the_start_of_each_partition_that_may_have_been_added_at_level_1() {
    tell_stored("level-1-partitions", async |cluster, _, _| {
        cluster.finalize().await.unwrap();
        assert_eq!(first_offsets(cluster).await, [Ok(0), Ok(0)]);
    });
}
