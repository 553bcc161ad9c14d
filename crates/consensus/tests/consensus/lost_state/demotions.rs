//! Voters that stay away, and what the others may still commit and lose without them.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::messages::members::{RemoveMember, Role};
use sim_runtime::{Image, World};
use tallyfs_consensus::Config;

use super::wipe;
use crate::cluster::{Cluster, Node, millis, seconds};
use crate::test_machine::TURN_ON_WITNESSES;

#[test]
fn a_voter_that_stays_away_is_demoted_so_that_the_others_can_restart() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        let [leader, second, third, fourth, away] = cluster.roles().await;
        away.machine.cut_power();
        cluster
            .until("a demotion", async || cluster.member(&away).await.unwrap().role == Role::Learner)
            .await;
        for node in [&leader, &second] {
            node.machine.cut_power();
            cluster.start(node);
            cluster.commit(1).await;
        }
        [&leader, &second, &third, &fourth].into_iter().for_each(|node| node.machine.cut_power());
        [&leader, &second, &third, &fourth].into_iter().for_each(|node| cluster.start(node));
        cluster.commit(1).await;
        cluster.start(&away);
        cluster.converge().await;
    });
}

#[test]
fn a_demotion_does_not_make_two_wipes_of_five_fatal() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        let [leader, second, _, _, away] = cluster.roles().await;
        away.machine.cut_power();
        cluster
            .until("a demotion", async || cluster.member(&away).await.unwrap().role == Role::Learner)
            .await;
        cluster.commit(5).await;
        // Two of four voters are left, which is no majority.
        wipe(&leader);
        wipe(&second);
        cluster.start_all();
        cluster.converge().await;
    });
}

#[test]
fn two_destroyed_members_of_five_leave_no_quorum_of_two() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        let [leader, _, third, fourth, fifth] = cluster.roles().await;
        for node in [&fourth, &fifth] {
            wipe(node);
            cluster.forget(node, false).await.unwrap();
        }
        runtime::sleep(seconds(5)).await;
        cluster.commit_at(&leader).await.unwrap();
        cluster.isolate(&third);
        assert!(cluster.commit_at(&leader).await.is_err(), "it was committed on two disks of five");
        world.network().heal();
        cluster.start_all();
        cluster.converge().await;
    });
}

/// One of five is demoted, and two of the other four are then destroyed. Gives the three that are out.
async fn with_three_of_five_out(world: &World) -> (Cluster, [Node; 3]) {
    let cluster = Cluster::new(world, 5).await;
    let [_, _, third, fourth, away] = cluster.roles().await;
    away.machine.cut_power();
    cluster.until("a demotion", async || cluster.member(&away).await.unwrap().role == Role::Learner).await;
    cluster.commit(5).await;
    for node in [&third, &fourth] {
        wipe(node);
        cluster.forget(node, false).await.unwrap();
    }
    runtime::sleep(seconds(20)).await;
    assert_eq!(cluster.leaders().count(), 0, "two disks of five can commit");
    (cluster, [third, fourth, away])
}

#[test]
fn two_of_five_commit_nothing_until_any_third_is_started_and_then_commit_on_three_disks() {
    for nth in 0..3 {
        sim_runtime::run(1, move |world| async move {
            let (cluster, out) = with_three_of_five_out(&world).await;
            cluster.start(&out[nth]);
            cluster.commit(1).await;
            out[nth].machine.pause();
            let leader = cluster.leaders().next().expect("one of the two leads");
            assert!(cluster.commit_at(leader).await.is_err(), "it was committed on two disks of five");
            out[nth].machine.resume();
            cluster.start_all();
            cluster.converge().await;
        });
    }
}

#[test]
fn two_of_five_go_on_once_an_operator_has_removed_a_member() {
    sim_runtime::run(1, |world| async move {
        let (cluster, [destroyed, ..]) = with_three_of_five_out(&world).await;
        cluster.change_members(&RemoveMember { addr: destroyed.addr.clone() }).await.unwrap();
        cluster.commit(1).await;
    });
}

/// One of five is demoted. Two more are lost with a command in flight, and are forgotten. Gives the leader and one of those.
async fn with_a_command_on_two_disks_of_five(
    world: &World,
    delay: Duration,
    lose: fn(&Node),
) -> (Cluster, [Node; 2]) {
    let config = Config { check_quorum_timeout: seconds(20), ..Config::default() };
    let cluster = Cluster::blank(world, "m", 5, config);
    cluster.init().await;
    let [leader, _, third, fourth, away] = cluster.roles().await;
    away.machine.cut_power();
    cluster.until("a demotion", async || cluster.member(&away).await.unwrap().role == Role::Learner).await;
    runtime::sleep(delay).await;
    [&third, &fourth].into_iter().for_each(lose);
    let (this, node) = (cluster.clone(), leader.clone());
    let proposal = world.spawn(async move { this.commit_at(&node).await });
    runtime::sleep(millis(10)).await;
    for node in [&third, &fourth] {
        cluster.forget(node, false).await.unwrap();
    }
    assert!(proposal.await.unwrap().is_err(), "it was committed on two disks of five");
    (cluster, [leader, third])
}

#[test]
fn a_command_in_flight_is_not_confirmed_on_the_two_disks_that_are_left_of_five() {
    sim_runtime::run(1, |world| async move {
        let (cluster, _) = with_a_command_on_two_disks_of_five(&world, seconds(1), wipe).await;
        cluster.start_all();
        cluster.converge().await;
    });
}

#[test]
fn a_forgotten_member_that_returns_counts_as_a_third_disk_only_once_it_has_what_was_acknowledged_for_it() {
    // It has to return before the leader next looks at the membership.
    for delay_ms in (1000..2000).step_by(25) {
        sim_runtime::run(delay_ms, move |world| async move {
            let (cluster, [leader, forgotten]) =
                with_a_command_on_two_disks_of_five(&world, millis(delay_ms), |node| node.machine.crash())
                    .await;
            let command = *leader.consensus().unwrap().applied().borrow();
            cluster.start(&forgotten);
            cluster.leader().await;
            let held = cluster.member(&forgotten).await.unwrap().last_index;
            assert!(held >= Some(command), "the leader would confirm what only two disks have");
            cluster.start_all();
            cluster.converge().await;
        });
    }
}

/// The demoted member is the third that is out, so it has to return. Nobody types anything.
#[test]
fn two_of_five_may_be_lost_at_any_step_of_a_demotion() {
    let losses: [fn(&Node, &Image); 2] =
        [|node, _| wipe(node), |node, image| node.machine.disk().restore(image)];
    for (lose, is_leader_lost) in losses.into_iter().flat_map(|lose| [(lose, false), (lose, true)]) {
        let lose_two_after = move |steps| {
            sim_runtime::run(steps, move |world| async move {
                let cluster = Cluster::blank(
                    &world,
                    "m",
                    5,
                    Config { demotion_timeout: seconds(3), ..Config::default() },
                );
                cluster.init().await;
                let [leader, second, third, _, away] = cluster.roles().await;
                let lost = [if is_leader_lost { &leader } else { &third }, &second];
                let images = lost.map(|node| node.machine.disk().image());
                away.machine.cut_power();
                cluster.commit(3).await;
                while world.next_coverage_mark().await.0 != "an absent coordinator is demoted" {}
                let applied = || leader.consensus().unwrap().applied().borrow().0;
                let before = applied();
                leader.machine.steps(steps).await;
                let entries_applied = applied() - before;
                for (node, image) in lost.into_iter().zip(&images) {
                    node.machine.cut_power();
                    lose(node, image);
                }
                cluster.start_all();
                cluster.converge().await;
                entries_applied
            })
        };
        let stages = BTreeSet::from_iter((1..=200).step_by(5).map(lose_two_after));
        assert_eq!(stages, [0, 1, 2].into(), "a demotion has two entries");
    }
}

#[test]
fn three_of_five_ride_out_a_restart_once_the_other_two_have_stayed_away() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        let [leader, second, _, fourth, fifth] = cluster.roles().await;
        [&fourth, &fifth].into_iter().for_each(|node| node.machine.cut_power());
        runtime::sleep(2 * cluster.config.demotion_timeout).await;
        for node in [&second, &leader] {
            node.machine.cut_power();
            cluster.start(node);
            cluster.commit(1).await;
        }
        cluster.start_all();
        cluster.converge().await;
    });
}

#[test]
fn one_wipe_of_three_is_not_fatal_however_long_another_has_been_away() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [leader, _, away] = cluster.roles().await;
        away.machine.cut_power();
        runtime::sleep(2 * cluster.config.demotion_timeout).await;
        cluster.commit(5).await;
        wipe(&leader);
        cluster.start_all();
        cluster.converge().await;
    });
}

#[test]
fn three_of_five_elect_a_leader_though_one_of_them_was_cut_off_for_long() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        let [leader, second, _, _, away] = cluster.roles().await;
        let leadership = leader.consensus().unwrap().leadership().unwrap();
        leader.machine.run(async move { leadership.propose(TURN_ON_WITNESSES).await }).await.unwrap();
        cluster.isolate(&away);
        runtime::sleep(seconds(60)).await;
        leader.machine.cut_power();
        second.machine.cut_power();
        world.network().heal();
        runtime::sleep(seconds(90)).await;
        assert_eq!(cluster.leaders().count(), 1, "three of five have no leader");
    });
}
