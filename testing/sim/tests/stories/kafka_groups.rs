//! A Kafka group that moves between gateways (T11).

use client::ConsumeOptions;
use futures::future::join_all;
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    GroupId, HeartbeatRequest, JoinGroupRequest, LeaveGroupRequest, OffsetCommitRequest, OffsetFetchRequest,
    SyncGroupRequest, TopicName,
};
use kafka_protocol::protocol::{Request, StrBytes};
use protocol::RecordNumber;
use protocol::level::{Added, Level};
use protocol::messages::recovery::{Resume, Suspended};
use runtime::sleep;
use sim_runtime::Machine;
use tallyfs_sim::{Cluster, KafkaConnection};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, write_each};
use crate::kafka_produce::{batch, tell, tell_at, with_two_clients};

/// Version 0, with the topic "0" and no data of the user's.
const SUBSCRIPTION: &[u8] = b"\0\0\0\0\0\x01\0\x010\xff\xff\xff\xff";
/// The same with the topics "0" and "1".
const WIDER_SUBSCRIPTION: &[u8] = b"\0\0\0\0\0\x02\0\x010\0\x011\xff\xff\xff\xff";

pub struct Member<'a> {
    pub gateway: &'a Machine,
    connection: KafkaConnection,
    id: StrBytes,
    generation: i32,
}

pub fn group() -> GroupId {
    GroupId("group".into())
}

fn join_request(subscription: &'static [u8]) -> JoinGroupRequest {
    let protocol = JoinGroupRequestProtocol::default().with_name("range".into());
    JoinGroupRequest::default()
        .with_group_id(group())
        .with_session_timeout_ms(600_000)
        .with_rebalance_timeout_ms(3000)
        .with_protocol_type("consumer".into())
        .with_protocols(vec![protocol.with_metadata(subscription.into())])
}

impl<'a> Member<'a> {
    /// Joins at whichever running gateway has the group, and waits until it is the only member.
    pub async fn join(cluster: &'a Cluster) -> Self {
        let gateways = cluster.clients.iter().map(|node| &node.machine).filter(|it| !it.is_paused());
        let attempts = join_all(gateways.map(|gateway| Self::join_at(cluster, gateway))).await;
        let mut members = Vec::from_iter(attempts.into_iter().flatten());
        assert_eq!(members.len(), 1);
        members.remove(0)
    }

    pub async fn join_at(cluster: &Cluster, gateway: &'a Machine) -> Option<Self> {
        let connection = KafkaConnection::open(gateway, &cluster.files()[0]).await.unwrap();
        let mut member = Self { gateway, connection, id: StrBytes::default(), generation: -1 };
        let offer = member.call(join_request(SUBSCRIPTION)).await;
        if offer.error_code == NotCoordinator.code() {
            return None;
        }
        member.id = offer.member_id;
        member.subscribe(SUBSCRIPTION).await;
        Some(member)
    }

    /// Joins under a new id on the same connection, as librdkafka does once it has given its session up.
    pub async fn join_again(&mut self) {
        self.id = self.call(join_request(SUBSCRIPTION)).await.member_id;
        self.subscribe(SUBSCRIPTION).await;
    }

    async fn subscribe(&mut self, subscription: &'static [u8]) {
        let joined = self.call(join_request(subscription).with_member_id(self.id.clone())).await;
        assert_eq!((joined.error_code, joined.members.len()), (0, 1));
        self.generation = joined.generation_id;
        // The roster then takes several pages.
        let share = SyncGroupRequestAssignment::default()
            .with_member_id(self.id.clone())
            .with_assignment(vec![1; 40_000].into());
        let sync = SyncGroupRequest::default()
            .with_assignments(vec![share])
            .with_group_id(group())
            .with_generation_id(self.generation);
        assert_eq!(self.call(sync.with_member_id(self.id.clone())).await.error_code, 0);
    }

    pub async fn call<R: Request>(&mut self, request: R) -> R::Response {
        self.connection.send(&request).await.unwrap();
        self.connection.receive::<R>().await.unwrap()
    }

    /// Pauses its gateway, and connects to the other.
    pub async fn change_gateway(&mut self, cluster: &'a Cluster) {
        self.gateway.pause();
        sleep(5 * SECOND).await;
        let running = cluster.clients.iter().map(|node| &node.machine).find(|it| !it.is_paused()).unwrap();
        self.connect_to(cluster, running).await;
    }

    /// The same member, on another connection to its gateway.
    pub async fn twin(&self, cluster: &Cluster) -> Self {
        let connection = KafkaConnection::open(self.gateway, &cluster.files()[0]).await.unwrap();
        Self { connection, id: self.id.clone(), ..*self }
    }

    pub async fn connect_to(&mut self, cluster: &Cluster, gateway: &'a Machine) {
        self.gateway = gateway;
        self.connection = KafkaConnection::open(gateway, &cluster.files()[0]).await.unwrap();
    }

    pub async fn heartbeat(&mut self) -> Option<ResponseError> {
        let request = HeartbeatRequest::default().with_group_id(group()).with_member_id(self.id.clone());
        ResponseError::try_from_code(self.call(request.with_generation_id(self.generation)).await.error_code)
    }

    pub async fn leave(&mut self) {
        let members = vec![MemberIdentity::default().with_member_id(self.id.clone())];
        self.call(LeaveGroupRequest::default().with_group_id(group()).with_members(members)).await;
    }

    /// Goes on as a consumer that uses `assign` does.
    pub async fn leave_as_outsider(&mut self) {
        self.leave().await;
        (self.id, self.generation) = (StrBytes::default(), -1);
    }

    pub async fn committed(&mut self) -> Result<i64, ResponseError> {
        self.committed_on("0", 0).await
    }

    pub async fn committed_on(&mut self, topic: &'static str, partition: i32) -> Result<i64, ResponseError> {
        let topic = OffsetFetchRequestTopic::default().with_name(TopicName(topic.into()));
        let topics = Some(vec![topic.with_partition_indexes(vec![partition])]);
        let response =
            self.call(OffsetFetchRequest::default().with_group_id(group()).with_topics(topics)).await;
        let answer = &response.topics[0].partitions[0];
        ResponseError::try_from_code(answer.error_code).map_or(Ok(answer.committed_offset), Err)
    }

    pub async fn commit(&mut self, offset: i64) -> Option<ResponseError> {
        self.commit_in(self.generation, offset).await
    }

    fn commit_request(&self, generation: i32, offset: i64) -> OffsetCommitRequest {
        let topic = OffsetCommitRequestTopic::default()
            .with_name(TopicName(PATH.trim_start_matches("/queues/").into()))
            .with_partitions(vec![OffsetCommitRequestPartition::default().with_committed_offset(offset)]);
        let request = OffsetCommitRequest::default().with_group_id(group()).with_member_id(self.id.clone());
        request.with_generation_id_or_member_epoch(generation).with_topics(vec![topic])
    }

    pub async fn commit_in(&mut self, generation: i32, offset: i64) -> Option<ResponseError> {
        let response = self.call(self.commit_request(generation, offset)).await;
        ResponseError::try_from_code(response.topics[0].partitions[0].error_code)
    }
}

#[test]
fn a_commit_of_an_offset_in_a_replaced_topic_passes_none_of_the_new_one() {
    tell(async |cluster, client, [mut gateway, _]| {
        gateway.produce(batch("ab")).await.unwrap();
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "xyz").await;
        sleep(5 * SECOND).await;
        let mut member = Member::join(cluster).await;
        for (offset, place) in [(2, 0), (STRIDE + 1, 1)] {
            assert_eq!(member.commit(offset as i64).await, None);
            assert_eq!(client.consumer_info("group", PATH).await.unwrap().place.0, place);
        }
    });
}

#[test]
fn a_gateway_that_was_paused_takes_no_commit_from_the_members_that_it_had() {
    for (level, has_committed) in
        [Level(2), Level::NEWEST].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        with_two_clients(level).tell(async move |cluster, client| {
            cluster.clients.iter().for_each(|node| cluster.serve_kafka(&node.machine));
            let appender = client.appender(PATH).await.unwrap();
            for _ in 0..10 {
                appender.append("record").await.unwrap().await.unwrap();
            }
            sleep(5 * SECOND).await;
            let mut old = Member::join(cluster).await;
            if has_committed {
                assert_eq!(old.commit(2).await, None);
            }
            old.gateway.pause();
            sleep(5 * SECOND).await;
            let mut new = Member::join(cluster).await;
            assert_eq!(new.commit(8).await, None);

            old.gateway.resume();
            assert!(matches!(old.commit(3).await, Some(NotCoordinator | UnknownMemberId)));
            sleep(5 * SECOND).await;
            // From level 3, the group comes back only if its new gateway lapses in turn.
            if level == Level::NEWEST {
                assert_eq!(old.commit(1).await, Some(NotCoordinator));
                new.gateway.pause();
                sleep(5 * SECOND).await;
            }
            assert_eq!(old.commit(1).await, Some(UnknownMemberId));
            new.gateway.resume();
            assert_eq!(new.commit(9).await, Some(NotCoordinator));
            assert_eq!(client.consumer_info("group", PATH).await.unwrap().place.0, 8);
            assert_eq!(Member::join(cluster).await.commit(10).await, None);
        });
    }
}

#[test]
fn a_commit_that_waited_while_its_gateway_was_cut_off_undoes_no_later_one() {
    tell(async |cluster, client, _| {
        write_each(&client, PATH, "abcdefghij").await;
        sleep(5 * SECOND).await;
        let mut old = Member::join(cluster).await;
        old.leave().await;
        assert_eq!(old.commit_in(-1, 1).await, None);
        let (network, gateway) = (cluster.world.network(), old.gateway);
        cluster.coordinators.iter().for_each(|it| network.cut(gateway, &it.machine));
        let elsewhere = async {
            sleep(5 * SECOND).await;
            assert_eq!(Member::join(cluster).await.commit(8).await, None);
            network.heal();
        };
        futures::join!(old.commit_in(-1, 2), elsewhere);
        sleep(5 * SECOND).await;
        let late =
            OffsetCommitRequest::default().with_group_id(group()).with_generation_id_or_member_epoch(-1);
        assert!(old.connection.call(&late).await.is_err(), "a commit may also have waited in the network");
        assert_eq!(client.consumer_info("group", PATH).await.unwrap().place.0, 8);
    });
}

#[test]
fn a_member_that_a_move_has_expelled_cannot_undo_it_as_an_outsider() {
    tell(async |cluster, client, _| {
        write_each(&client, PATH, "abc").await;
        sleep(5 * SECOND).await;
        let mut member = Member::join(cluster).await;
        assert_eq!(member.commit(1).await, None);
        client.consumer("group", PATH, ConsumeOptions::default()).await.unwrap();
        assert_eq!(member.committed().await, Err(CoordinatorLoadInProgress));
        assert_eq!(member.commit_in(-1, 2).await, Some(UnknownMemberId));
        assert_eq!(Member::join(cluster).await.committed().await, Ok(1));
    });
}

#[test]
fn a_groups_place_in_an_empty_partition_outlives_its_gateway_at_level_2() {
    tell_at(Level(2), async move |cluster, client, _| {
        write_each(&client, PATH, "").await;
        sleep(5 * SECOND).await;
        let mut member = Member::join(cluster).await;
        assert_eq!(member.committed().await, Ok(0));
        member.gateway.pause();
        write_each(&client, PATH, "x").await;
        sleep(5 * SECOND).await;
        assert_eq!(Member::join(cluster).await.committed().await, Ok(0), "the group has lost its place");
    });
}

/// Tells of a group's only member, on a partition with three records.
pub fn tell_of_member(
    story: impl for<'a> AsyncFnOnce(&'a Cluster, client::Client, Member<'a>) + Send + 'static,
) {
    tell(async |cluster, client, _| {
        write_each(&client, PATH, "abc").await;
        sleep(5 * SECOND).await;
        story(cluster, client, Member::join(cluster).await).await;
    });
}

/// Only the member knows where it began, so it must not be made to begin again.
#[test]
fn a_member_that_has_committed_nothing_outlives_its_gateway() {
    tell_of_member(async |cluster, _, mut member| {
        assert_eq!(member.committed().await, Ok(-1));
        member.change_gateway(cluster).await;
        assert_eq!(member.heartbeat().await, None, "the group has lost its place");
        assert_eq!(member.committed().await, Ok(-1));
        assert!(member.commit_in(-1, 1).await.is_some(), "an outsider took the group for empty");
        assert_eq!(member.commit(3).await, None);
    });
}

#[test]
fn a_member_that_has_left_does_not_outlive_its_gateway() {
    tell_of_member(async |cluster, _, mut member| {
        member.leave().await;
        member.change_gateway(cluster).await;
        assert_eq!(member.heartbeat().await, Some(UnknownMemberId));
    });
}

#[test]
fn a_member_that_outlives_its_gateway_undoes_no_move() {
    tell_of_member(async |cluster, client, mut member| {
        assert_eq!(member.commit(1).await, None);
        client.consumer("group", PATH, ConsumeOptions::default()).await.unwrap();
        member.change_gateway(cluster).await;
        assert_eq!(member.commit(2).await, Some(UnknownMemberId));
        assert_eq!(Member::join(cluster).await.committed().await, Ok(1));
    });
}

#[test]
fn a_members_commit_that_waited_in_the_network_undoes_no_later_one() {
    tell_of_member(async |cluster, client, mut member| {
        assert_eq!(member.commit(1).await, None);
        let connection = KafkaConnection::open(member.gateway, &cluster.files()[0]).await.unwrap();
        let mut old = Member { connection, id: member.id.clone(), ..member };
        assert_eq!(old.heartbeat().await, None);
        member.change_gateway(cluster).await;
        assert_eq!(member.commit(3).await, None);
        old.gateway.resume();
        member.gateway.pause();
        sleep(5 * SECOND).await;
        let late = old.commit_request(old.generation, 2);
        assert!(old.connection.call(&late).await.is_err());
        member.gateway.resume();
        assert_eq!(client.consumer_info("group", PATH).await.unwrap().place.0, 3);
    });
}

#[test]
fn a_negative_commit_stands_for_the_start_or_for_no_offset() {
    tell_of_member(async |_, _, mut member| {
        for (offset, stored) in [(2, 2), (-2, 0), (-1, -1), (1, 1)] {
            assert_eq!(member.commit(offset).await, None);
            assert_eq!(member.committed().await, Ok(stored));
        }
    });
}

fn restore_under_a_young_group(keeps_its_id: bool, keeps_its_gateway: bool) {
    tell(async move |cluster, client, _| {
        write_each(&client, PATH, "abc").await;
        sleep(5 * SECOND).await;
        let backup = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        let mut member = Member::join(cluster).await;
        assert_eq!(member.commit(1).await, None);
        sleep(5 * SECOND).await;
        cluster.restore_coordinators(&backup);
        sleep(10 * SECOND).await;
        crate::rolled_back_coordinators::accept_loss(&client).await;
        sleep(10 * SECOND).await;
        // Once groups are resumed, only the gateway or the member's id can show that this one is older.
        if keeps_its_id || keeps_its_gateway {
            client.change(&Resume(Added, Suspended::Groups(Added))).await.unwrap();
        }
        if !keeps_its_gateway {
            member.change_gateway(cluster).await;
        }
        if keeps_its_id {
            assert_eq!(member.heartbeat().await, Some(UnknownMemberId));
        }
        let offset = Member::join(cluster).await.committed().await.unwrap();
        let from = RecordNumber(offset.try_into().expect("the group has no offset"));
        let records = member.connection.fetch(from, from + 3).await.unwrap();
        assert_eq!(Vec::from_iter(records.into_iter().map(|(_, value)| value)), ["a", "b", "c"]);
    });
}

#[test]
fn a_group_that_is_younger_than_the_restored_backup_skips_nothing() {
    restore_under_a_young_group(true, true);
    restore_under_a_young_group(true, false);
}

#[test]
fn a_young_group_whose_members_are_restarted_during_a_restore_skips_nothing() {
    restore_under_a_young_group(false, true);
}

#[test]
fn a_young_group_that_loses_its_members_and_its_gateway_during_a_restore_skips_nothing() {
    restore_under_a_young_group(false, false);
}

#[test]
fn an_offset_on_a_topic_that_inherited_members_did_not_follow_expels_nobody() {
    for follows_it_now in [false, true] {
        tell_of_member(async move |cluster, client, mut member| {
            write_each(&client, "/queues/1", "x").await;
            client.consumer("group", "/queues/1", ConsumeOptions::default()).await.unwrap();
            member.change_gateway(cluster).await;
            if follows_it_now {
                member.subscribe(WIDER_SUBSCRIPTION).await;
            }
            assert_eq!(member.committed_on("1", 0).await, Ok(0), "it follows the topic: {follows_it_now}");
            assert_eq!(member.heartbeat().await, None);
        });
    }
}

#[test]
fn a_gateway_that_has_not_heard_of_its_successor_undoes_no_commit_of_that_one() {
    // From level 3, a gateway that returns takes no group from one that runs.
    tell_at(Level(2), async |cluster, client, _| {
        write_each(&client, PATH, "abc").await;
        sleep(5 * SECOND).await;
        let mut old = Member::join(cluster).await;
        old.leave().await;
        let returning = old.gateway;
        old.change_gateway(cluster).await;
        assert_eq!(old.commit_in(-1, 1).await, None);
        // The pause is too short for its registration to lapse.
        old.gateway.pause();
        returning.resume();
        sleep(SECOND / 20).await;
        let connection = KafkaConnection::open(returning, &cluster.files()[0]).await.unwrap();
        let mut new = Member { gateway: returning, connection, id: old.id.clone(), ..old };
        assert_eq!(new.commit_in(-1, 3).await, None);
        old.gateway.resume();
        _ = old.connection.call(&old.commit_request(-1, 2)).await;
        assert_eq!(client.consumer_info("group", PATH).await.unwrap().place.0, 3);
    });
}

#[test]
fn a_members_session_lasts_while_there_is_no_leader() {
    tell_of_member(async |cluster, _, mut member| {
        cluster.coordinators.iter().for_each(|it| it.machine.pause());
        sleep(5 * SECOND).await;
        for answer in [None, Some(NotCoordinator), None] {
            assert_eq!(member.heartbeat().await, answer);
        }
        cluster.coordinators.iter().for_each(|it| it.machine.resume());
    });
}

#[test]
fn as_on_kafka_a_member_that_has_committed_nothing_has_no_offset_when_it_joins_again() {
    tell_of_member(async |_, client, mut member| {
        assert_eq!(member.committed().await, Ok(-1));
        write_each(&client, PATH, "d").await;
        member.connection.fetch(RecordNumber(3), RecordNumber(4)).await.unwrap();
        member.subscribe(SUBSCRIPTION).await;
        assert_eq!(member.committed().await, Ok(-1));
    });
}

#[test]
fn a_static_member_that_restarts_gets_no_id_that_the_next_gateway_would_not_know() {
    tell_of_member(async |cluster, _, mut member| {
        member.leave().await;
        let join = join_request(SUBSCRIPTION).with_group_instance_id(Some("instance".into()));
        let joined = member.call(join.clone()).await;
        let sync = SyncGroupRequest::default().with_group_id(group()).with_member_id(joined.member_id);
        assert_eq!(member.call(sync.with_generation_id(joined.generation_id)).await.error_code, 0);
        cluster.coordinators.iter().for_each(|it| cluster.world.network().cut(member.gateway, &it.machine));
        assert_eq!(member.call(join).await.error_code, NotCoordinator.code());
        cluster.world.network().heal();
    });
}
