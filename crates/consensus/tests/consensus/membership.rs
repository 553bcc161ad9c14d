//! What an operator does to the membership, on purpose or by mistake.

use protocol::Refusal;
use protocol::messages::members::{
    AddMember, Condition, GetMembersRevision, ListMembers, OverMembers, RemoveMember, Role,
};
use rpc::CallError;
use sim_runtime::{DiskLatency, Hang};
use tallyfs_consensus::{Config, StartError};

use crate::cluster::{Cluster, Node, millis, seconds};
use crate::test_machine::TURN_ON_WITNESSES;

#[test]
fn a_cluster_grows_from_one_member_and_sheds_its_leader() {
    sim_runtime::run(1, |world| async move {
        let mut cluster = Cluster::new(&world, 1).await;
        for name in ["b", "c", "d"] {
            let node = Node::new(&world, name);
            let add = AddMember { addr: node.addr.clone() };
            assert!(matches!(
                cluster.change_members(&add).await,
                Err(CallError::Refused(Refusal::Unavailable(_)))
            ));
            cluster.nodes.push(node.clone());
            cluster.start(&node);
            cluster.until("it to be added", async || cluster.change_members(&add).await.is_ok()).await;
            cluster.converge().await;
        }
        while cluster.nodes.len() > 1 {
            let addr = cluster.leader().await.addr;
            cluster.change_members(&RemoveMember { addr: addr.clone() }).await.unwrap();
            cluster.nodes.retain(|node| node.addr != addr);
            cluster.converge().await;
        }
        let last = RemoveMember { addr: cluster.nodes[0].addr.clone() };
        assert!(matches!(cluster.change_members(&last).await, Err(CallError::Refused(Refusal::Invalid(_)))));
    });
}

#[test]
fn a_removal_that_would_leave_no_quorum_is_refused() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [_, up, down] = cluster.roles().await;
        down.machine.crash();
        assert!(cluster.change_members(&RemoveMember { addr: up.addr }).await.is_err());
        cluster.change_members(&RemoveMember { addr: down.addr.clone() }).await.unwrap();
        assert!(cluster.member(&down).await.is_none());
    });
}

#[test]
fn a_directory_of_another_member_or_cluster_is_refused() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [first, second, _] = cluster.roles().await;
        let (own_image, neighbours_image) = (first.machine.disk().image(), second.machine.disk().image());
        let start_on = async |image| {
            first.machine.cut_power();
            first.machine.disk().restore(image);
            cluster.start(&first);
            cluster.until("a refusal", async || first.failure.borrow().is_some()).await;
            first.failure.take().unwrap()
        };
        assert!(matches!(start_on(&neighbours_image).await, StartError::OtherAddr { .. }));

        for node in &cluster.nodes {
            node.machine.cut_power();
            node.machine.disk().wipe();
        }
        Cluster::blank(&world, "m", 3, Config::default()).init().await;
        assert!(matches!(start_on(&own_image).await, StartError::OtherCluster { .. }));
    });
}

#[test]
fn a_member_that_is_still_starting_can_be_added() {
    sim_runtime::run(1, |world| async move {
        let mut cluster = Cluster::new(&world, 3).await;
        let node = Node::new(&world, "late");
        cluster.nodes.push(node.clone());
        let starting = async {
            runtime::sleep(crate::cluster::millis(500)).await;
            cluster.start(&node);
        };
        let add = AddMember { addr: node.addr.clone() };
        futures::future::join(cluster.change_members(&add), starting).await.0.unwrap();
    });
}

/// Each late request was sent before the opposite change, which may have had nothing to do.
#[test]
fn no_late_request_undoes_a_later_change_under_the_same_leader_or_the_next() {
    for (changes_leader, is_first_made) in [(false, false), (false, true), (true, false), (true, true)] {
        sim_runtime::run(1, move |world| async move {
            let cluster = Cluster::new(&world, 5).await;
            let leader = cluster.leader().await;
            let node = cluster.nodes.iter().find(|node| node.addr != leader.addr).unwrap();
            let add = AddMember { addr: node.addr.clone() };
            let remove = RemoveMember { addr: node.addr.clone() };
            let look = async || cluster.call(&GetMembersRevision).await.unwrap();
            let expect_the_change_to_stand = async |late: Result<(), CallError>, is_member: bool| {
                assert!(matches!(late, Err(CallError::Refused(Refusal::Invalid(_)))), "{late:?}");
                let listed = cluster.call(&ListMembers).await.unwrap();
                assert_eq!(listed.iter().any(|member| member.addr == node.addr), is_member);
            };
            let pass_time = async || {
                runtime::sleep(seconds(5)).await;
                if changes_leader {
                    let leader = cluster.leader().await;
                    leader.machine.crash();
                    cluster.start(&leader);
                    runtime::sleep(seconds(5)).await;
                }
            };

            let late = OverMembers { seen: look().await, change: remove.clone() };
            if is_first_made {
                cluster.call(&late).await.unwrap();
                cluster.call(&late).await.expect("a resend finds it done");
            }
            cluster.change_members(&add).await.unwrap();
            pass_time().await;
            expect_the_change_to_stand(cluster.call(&late).await, true).await;

            cluster.change_members(&remove).await.unwrap();
            let late = OverMembers { seen: look().await, change: add.clone() };
            if is_first_made {
                cluster.call(&late).await.unwrap();
            }
            cluster.change_members(&remove).await.unwrap();
            pass_time().await;
            expect_the_change_to_stand(cluster.call(&late).await, false).await;
        });
    }
}

/// Five members confirm nothing on fewer than three disks, and three voters have a quorum of two.
#[test]
fn a_group_that_is_changed_before_its_newcomers_have_caught_up_goes_on_serving() {
    for (size, removed_count) in [(1, 0), (3, 0), (5, 2)] {
        sim_runtime::run(1, move |world| async move {
            let mut cluster = Cluster::new(&world, size).await;
            cluster.converge().await;
            let leader = cluster.leader().await;
            let expect_a_commit = async |after: &str| {
                assert!(leader.leadership().is_some(), "{after} has stopped a cluster of {size}");
                cluster.commit_at(&leader).await.unwrap();
            };
            let newcomers = ["a", "b", "c", "d"].map(|name| Node::new(&world, name));
            for node in &newcomers {
                cluster.start(node);
                runtime::sleep(seconds(1)).await;
                node.machine.disk().hang(Hang::Syncs);
            }
            for node in &newcomers {
                drop(cluster.change_members(&AddMember { addr: node.addr.clone() }).await);
                expect_a_commit("an addition").await;
            }
            for node in cluster.nodes.iter().filter(|node| node.addr != leader.addr).take(removed_count) {
                drop(cluster.change_members(&RemoveMember { addr: node.addr.clone() }).await);
                expect_a_commit("a removal").await;
            }

            cluster.nodes.extend(newcomers);
            for node in &cluster.nodes {
                node.machine.disk().end_hang();
                let add = AddMember { addr: node.addr.clone() };
                cluster.until("it to be added", async || cluster.change_members(&add).await.is_ok()).await;
            }
            cluster.converge().await;
        });
    }
}

#[test]
fn an_addition_that_has_to_wait_for_a_learner_is_tried_until_its_timeout_and_no_longer() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        cluster.converge().await;
        let [fourth, fifth] = ["a", "b"].map(|name| Node::new(&world, name));
        let add = async |node: &Node| cluster.change_members(&AddMember { addr: node.addr.clone() }).await;
        cluster.start(&fourth);
        cluster.start(&fifth);
        runtime::sleep(seconds(1)).await;
        fourth.machine.disk().hang(Hang::Syncs);
        add(&fourth).await.unwrap();

        let began = runtime::now();
        let refused = add(&fifth).await;
        assert!(matches!(refused, Err(CallError::Refused(Refusal::NotYet(_)))), "{refused:?}");
        assert!((seconds(10)..seconds(11)).contains(&began.elapsed()), "it took {:?}", began.elapsed());

        let catching_up = async {
            runtime::sleep(seconds(2)).await;
            fourth.machine.disk().end_hang();
        };
        tokio::join!(add(&fifth), catching_up).0.unwrap();
    });
}

#[test]
fn two_addresses_can_be_removed_at_once() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        let (leader, seen) = (cluster.leader().await, cluster.call(&GetMembersRevision).await.unwrap());
        for node in cluster.nodes.iter().filter(|node| node.addr != leader.addr).take(2) {
            cluster
                .call(&OverMembers { seen, change: RemoveMember { addr: node.addr.clone() } })
                .await
                .unwrap();
        }
    });
}

#[test]
fn a_member_is_not_reported_as_a_voter_until_its_promotion_is_committed() {
    sim_runtime::run(1, |world| async move {
        let mut cluster = Cluster::new(&world, 2).await;
        let [_, slow] = cluster.roles().await;
        let node = Node::new(&world, "new");
        cluster.nodes.push(node.clone());
        cluster.start(&node);
        cluster.change_members(&AddMember { addr: node.addr.clone() }).await.unwrap();
        slow.machine.disk().hang(Hang::Syncs);
        for _ in 0..100 {
            runtime::sleep(seconds(1) / 20).await;
            assert_eq!(cluster.member(&node).await.unwrap().role, Role::Learner);
            let consensus = node.consensus().unwrap();
            node.machine.run(async move { consensus.health() }).await.unwrap_err();
        }
        slow.machine.disk().end_hang();
        cluster.converge().await;
    });
}

#[test]
fn three_of_five_elect_a_leader_as_soon_as_two_that_have_rejoined_are_listed_as_voters() {
    for seed in 0..40 {
        sim_runtime::run(seed, |world| async move {
            let cluster = Cluster::blank(&world, "m", 5, Config::default());
            tallyfs_consensus::init::<crate::test_machine::TestMachine>(
                &cluster.addrs(),
                TURN_ON_WITNESSES,
                None,
            )
            .await
            .unwrap();
            cluster.converge().await;
            let mut nodes = cluster.nodes.clone();
            world.random().shuffle(&mut nodes);
            for node in &nodes {
                node.machine.crash();
                let sync = millis(1)..=millis(*world.random().pick(&[2, 50, 400]));
                node.machine.disk().set_latency(DiskLatency { sync, ..DiskLatency::default() });
            }
            nodes[..2].iter().for_each(|node| node.machine.disk().wipe());
            cluster.start_all();
            cluster
                .until("five voters", async || {
                    let listed = cluster.call(&ListMembers).await.unwrap_or_default();
                    listed
                        .iter()
                        .filter(|it| it.role != Role::Learner && it.condition == Condition::Up)
                        .count()
                        == 5
                })
                .await;
            nodes[3..].iter().for_each(|node| node.machine.crash());
            cluster.commit(1).await;
        });
    }
}
