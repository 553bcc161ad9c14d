//! A Kafka group stays on its gateway while that runs, and is sent on before it stops (K6).

use futures::future::join;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{FindCoordinatorRequest, ListGroupsRequest};
use protocol::level::Level;
use runtime::sleep;
use sim_runtime::Machine;
use tallyfs_sim::{Cluster, Settings, Stop, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND};
use crate::kafka_calls::write_each;
use crate::kafka_groups::{Member, group, tell_of_member};
use crate::kafka_produce::{Gateway, tell_as, tell_at};

/// Every gateway names this one as the group's, and only it lists the group.
async fn expect_group_on(cluster: &Cluster, holder: &Machine) {
    for (nth, node) in cluster.clients.iter().enumerate() {
        let Gateway(mut connection) = Gateway::open(cluster, nth).await;
        let request = FindCoordinatorRequest::default().with_coordinator_keys(vec![group().0]);
        assert_eq!(&*connection.call(&request).await.unwrap().coordinators[0].host, holder.name());
        let listed = connection.call(&ListGroupsRequest::default()).await.unwrap().groups;
        assert_eq!(listed.len(), usize::from(node.name() == holder.name()));
    }
}

async fn keep_alive(member: &mut Member<'_>, seconds: u32) {
    for _ in 0..seconds {
        assert_eq!(member.heartbeat().await, None, "the group has moved");
        sleep(SECOND).await;
    }
}

#[test]
fn a_gateway_that_is_added_takes_a_group_only_once_it_has_long_had_no_members() {
    for level in [Level(2), Level::NEWEST] {
        tell_at(level, async move |cluster, client, _| {
            write_each(&client, PATH, "a").await;
            sleep(5 * SECOND).await;
            let mut member = Member::join(cluster).await;
            let added = member.gateway;
            member.change_gateway(cluster).await;
            assert_eq!(member.commit(1).await, None);
            if level < Level::NEWEST {
                cluster.finalize().await.unwrap();
            }
            keep_alive(&mut member, 3).await;
            added.resume();
            keep_alive(&mut member, 200).await;
            expect_group_on(cluster, member.gateway).await;
            assert!(Member::join_at(cluster, added).await.is_none());
            member.leave().await;
            sleep(200 * SECOND).await;
            expect_group_on(cluster, added).await;
        });
    }
}

#[test]
fn a_group_stays_on_its_gateway_through_an_election_and_an_outage_of_the_coordinators() {
    tell_of_member(async |cluster, _, mut member| {
        let added = member.gateway;
        member.change_gateway(cluster).await;
        assert_eq!(member.commit(1).await, None);
        added.resume();
        cluster.leader().stop(Stop::Crash);
        sleep(10 * SECOND).await;
        expect_group_on(cluster, member.gateway).await;
        cluster.coordinators.iter().for_each(|it| it.machine.pause());
        sleep(90 * SECOND).await;
        cluster.coordinators.iter().for_each(|it| it.machine.resume());
        sleep(10 * SECOND).await;
        expect_group_on(cluster, member.gateway).await;
        keep_alive(&mut member, 3).await;
    });
}

#[test]
fn a_gateway_that_returns_as_another_claims_its_group_does_not_share_it() {
    for delay_ms in (0..600).step_by(40) {
        tell_of_member(async move |cluster, _, mut member| {
            let returning = member.gateway;
            let mut twin = member.twin(cluster).await;
            member.change_gateway(cluster).await;
            for node in &cluster.coordinators {
                cluster.world.network().set_delay(&node.machine, SECOND / 20);
            }
            returning.resume();
            let claiming = async {
                sleep(delay_ms * SECOND / 1000).await;
                member.heartbeat().await
            };
            let returned = async {
                for _ in 0..30 {
                    twin.heartbeat().await;
                    sleep(SECOND / 50).await;
                }
            };
            join(claiming, returned).await;
            sleep(2 * SECOND).await;
            let mut answers = [member.heartbeat().await, twin.heartbeat().await].map(|it| it.is_none());
            answers.sort();
            assert_eq!(answers, [false, true], "{delay_ms} ms");
        });
    }
}

#[test]
fn a_gateway_that_is_stopped_sends_its_members_on_for_longer_than_a_heartbeat() {
    let settings = Settings { clients: 2, has_kafka_groups: true, ..Settings::plain(CHUNK_BYTES) };
    tell_as(Story::on(settings), async |cluster, _, _| {
        sleep(5 * SECOND).await;
        let mut member = Member::join(cluster).await;
        let [leaving, staying] = [true, false]
            .map(|is| cluster.clients.iter().find(|it| (it.name() == member.gateway.name()) == is).unwrap());
        leaving.terminate.notify_waiters();
        sleep(7 * SECOND / 2).await;
        assert_eq!(member.heartbeat().await, Some(NotCoordinator));
        member.connect_to(cluster, &staying.machine).await;
        keep_alive(&mut member, 10).await;
    });
}
