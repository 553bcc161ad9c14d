//! When a member keeps a copy of its directory, and when it needs none.

use std::path::PathBuf;

use futures::future::join_all;
use protocol::messages::members::AddMember;
use sim_runtime::DiskLatency;
use tallyfs_consensus::{Backup, Config};

use super::{change_leader, copies_kept_by, stop_all};
use crate::cluster::{Cluster, Node, millis, seconds};
use crate::test_machine::TestMachine;

/// The leader is sent commands all the while, which it can't commit.
#[test]
fn a_restart_of_most_members_beside_their_leader_keeps_nothing_aside() {
    for seed in 0..20 {
        sim_runtime::run(seed, move |world| async move {
            let cluster = Cluster::new(&world, 5).await;
            cluster.commit(1).await;
            let [leader, _, restarted @ ..] = cluster.roles::<5>().await;
            restarted.iter().for_each(|node| node.machine.cut_power());
            restarted.iter().for_each(|node| cluster.start(node));
            let send = async |nth: u64| {
                runtime::sleep(millis(10 * seed + 5 * nth)).await;
                if leader.consensus().unwrap().leadership().is_some() {
                    let _ = cluster.commit_at(&leader).await;
                }
            };
            join_all((0..400).map(send)).await;
            cluster.commit(1).await;
            cluster.converge().await;
            assert!(cluster.nodes.iter().all(|node| copies_kept_by(node).is_empty()), "a needless copy");
        });
    }
}

#[test]
fn ordinary_truncations_snapshots_and_power_cuts_keep_nothing_aside() {
    sim_runtime::run(1, |world| async move {
        let cluster =
            Cluster::blank(&world, "m", 3, Config { snapshot_after_bytes: 40_000, ..Config::default() });
        cluster.init().await;
        for commands in [1, 300] {
            let deposed = cluster.leader().await;
            cluster.isolate(&deposed);
            cluster.commit_at(&deposed).await.unwrap_err();
            deposed.machine.cut_power();
            world.network().heal();
            cluster.commit(commands).await;
            cluster.start_all();
            cluster.converge().await;

            let [_, _, behind] = cluster.roles().await;
            behind.machine.cut_power();
            cluster.commit(commands).await;
            stop_all(&cluster);
            cluster.start_all();
            cluster.converge().await;
        }
        assert!(world.coverage().contains_key("a coordinator receives a snapshot"));
        assert!(cluster.nodes.iter().all(|node| copies_kept_by(node).is_empty()));
    });
}

/// As when the machines' batteries run out one after another.
#[test]
fn a_power_cut_that_takes_the_leader_first_keeps_nothing_aside() {
    for commands in [1, 300] {
        sim_runtime::run(1, move |world| async move {
            let config = Config { snapshot_after_bytes: 40_000, ..Config::default() };
            let cluster = Cluster::blank(&world, "m", 3, config);
            cluster.init().await;
            let deposed = cluster.leader().await;
            cluster.isolate(&deposed);
            let outcomes = join_all((0..10).map(|_| cluster.commit_at(&deposed))).await;
            assert!(outcomes.iter().all(Result::is_err));
            deposed.machine.cut_power();
            world.network().heal();
            cluster.commit(commands).await;
            stop_all(&cluster);
            cluster.start_all();
            cluster.converge().await;
            assert_eq!(copies_kept_by(&deposed), Vec::<PathBuf>::new());
        });
    }
}

/// The slow member saves its leap after the first leader's election, which mustn't look like another restart of all.
#[test]
fn a_power_cut_from_which_one_member_returns_slowly_keeps_nothing_aside() {
    return_slowly(false);
}

#[test]
fn a_power_cut_from_which_one_member_returns_slowly_keeps_nothing_aside_though_another_is_silent() {
    return_slowly(true);
}

fn return_slowly(is_one_silent: bool) {
    for seed in 0..10 {
        sim_runtime::run(seed, move |world| async move {
            let cluster = Cluster::new(&world, 3).await;
            cluster.commit(1).await;
            let [_, _, slow] = cluster.roles().await;
            stop_all(&cluster);
            slow.machine
                .disk()
                .set_latency(DiskLatency { sync: seconds(2)..=seconds(2), ..Default::default() });
            cluster.start_all();

            let deposed = cluster.leader().await;
            cluster.isolate(&deposed);
            slow.machine.disk().set_latency(DiskLatency::default());
            cluster.commit_at(&deposed).await.unwrap_err();
            cluster.commit(1).await;
            if is_one_silent {
                let leader = cluster.leader().await;
                let is_follower = |node: &&Node| node.addr != leader.addr && node.addr != deposed.addr;
                cluster.nodes.iter().find(is_follower).unwrap().machine.cut_power();
                world.network().heal();
                runtime::sleep(seconds(20)).await;
                cluster.start_all();
            }
            world.network().heal();
            cluster.converge().await;
            assert!(copies_kept_by(&deposed).is_empty(), "a needless copy");
        });
    }
}

#[test]
fn two_restarts_while_the_leader_is_cut_off_keep_nothing_aside() {
    assert_eq!(restart_two_without_the_leader(Config::default(), false), 0, "a needless copy");
}

#[test]
fn two_restarts_while_the_leader_is_down_keep_nothing_aside() {
    assert_eq!(restart_two_without_the_leader(Config::default(), true), 0, "a needless copy");
}

/// Nothing on its disk says that its command was never committed. That is for the witnesses to say.
#[test]
fn a_leader_keeps_a_copy_if_two_restarted_members_have_gone_on_without_it() {
    for is_leader_down in [false, true] {
        let config = Config { old_images_tolerated: 1, ..Config::default() };
        assert_eq!(restart_two_without_the_leader(config, is_leader_down), 1);
    }
}

/// The leader has a command that no other member has. Two followers run throughout. Returns how many copies it keeps.
fn restart_two_without_the_leader(config: Config, is_leader_down: bool) -> usize {
    sim_runtime::run(1, move |world| async move {
        let cluster = Cluster::blank(&world, "m", 5, config);
        cluster.init().await;
        cluster.converge().await;
        let [deposed, _, _, restarted @ ..] = cluster.roles::<5>().await;
        restarted.iter().for_each(|node| node.machine.cut_power());
        cluster.isolate(&deposed);
        cluster.commit_at(&deposed).await.unwrap_err();
        if is_leader_down {
            deposed.machine.cut_power();
        }
        restarted.iter().for_each(|node| cluster.start(node));
        runtime::sleep(seconds(20)).await;
        world.network().heal();
        cluster.start_all();
        cluster.commit(1).await;
        cluster.converge().await;
        copies_kept_by(&deposed).len()
    })
}

/// Its own process took the command, as in the tests above, but the others have restarted since.
#[test]
fn a_member_that_runs_on_while_the_others_go_back_to_old_images_keeps_a_copy() {
    for seed in 0..10 {
        sim_runtime::run(seed, move |world| async move {
            let cluster =
                Cluster::blank(&world, "m", 5, Config { old_images_tolerated: 1, ..Config::default() });
            cluster.init().await;
            stop_all(&cluster);
            cluster.start_all();
            cluster.converge().await;
            let [others @ .., witness] = cluster.roles::<5>().await;
            expect_a_copy_once_the_others_go_back(&cluster, witness, others).await;
        });
    }
}

/// Every member that it polled when it restarted is still running, since it was then alone.
#[test]
fn a_member_keeps_a_copy_if_those_that_were_added_after_its_restart_go_back_to_old_images() {
    for seed in 0..10 {
        sim_runtime::run(seed, move |world| async move {
            let mut cluster =
                Cluster::blank(&world, "m", 1, Config { old_images_tolerated: 1, ..Config::default() });
            cluster.init().await;
            stop_all(&cluster);
            cluster.start_all();
            for name in ["b", "c", "d", "e"] {
                let node = Node::new(&world, name);
                cluster.nodes.push(node.clone());
                cluster.start(&node);
                cluster.change_members(&AddMember { addr: node.addr }).await.unwrap();
                cluster.converge().await;
            }
            change_leader(&cluster, 1).await;
            let [leader, witness, third, fourth, fifth] = cluster.roles().await;
            assert_eq!(witness.addr, cluster.nodes[0].addr);
            expect_a_copy_once_the_others_go_back(&cluster, witness, [leader, third, fourth, fifth]).await;
        });
    }
}

/// The leader is the first of the `others`.
async fn expect_a_copy_once_the_others_go_back(cluster: &Cluster, witness: Node, others: [Node; 4]) {
    let old = others.each_ref().map(|node| node.machine.disk().image());

    // The witness is cut off once it has the command, and before that is committed.
    let slow = DiskLatency { sync: millis(200)..=millis(200), ..Default::default() };
    others.iter().for_each(|node| node.machine.disk().set_latency(slow.clone()));
    let cutting_off = async {
        runtime::sleep(millis(100)).await;
        cluster.isolate(&witness);
    };
    tokio::join!(biased; cluster.commit(1), cutting_off);
    let confirmed = others[0].state().unwrap();
    for (node, image) in others.iter().zip(&old) {
        node.machine.cut_power();
        node.machine.disk().restore(image);
        node.machine.disk().set_latency(DiskLatency::default());
    }
    let stale = Cluster { checker: Default::default(), ..cluster.clone() };
    stale.start_all();
    stale.commit(1).await;
    // What the old leader sent into the partition would tell the witness of the commit.
    cluster.world.network().reset_connections(&witness.machine, 1);
    cluster.world.network().heal();
    stale.converge().await;

    let copy = copies_kept_by(&witness).pop().expect("a confirmed command was overwritten");
    let kept = witness.machine.run(async move { Backup::<TestMachine>::read(&copy).await }).await;
    assert!(kept.unwrap().machine == confirmed);
}
