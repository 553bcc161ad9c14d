//! Members whose disks lose state: wiped and damaged ones (S17), and old images (S18).

mod damaged_logs;
mod demotions;
mod old_images;

use protocol::ClusterId;
use protocol::wire::MAX_MESSAGE_BYTES;
use sim_runtime::Machine;
use tallyfs_consensus::{Backup, Config};

use crate::cluster::{Cluster, Node, seconds};
use crate::test_machine::Put;

fn wipe(node: &Node) {
    node.machine.cut_power();
    node.machine.disk().wipe();
}

#[test]
fn a_wiped_member_is_rebuilt_from_a_snapshot_with_no_election() {
    sim_runtime::run(1, |world| async move {
        let config = Config { snapshot_after_bytes: 4000, piece_bytes: 1000, ..Config::default() };
        let cluster = Cluster::blank(&world, "m", 3, config);
        cluster.init().await;
        cluster.commit(300).await;
        let [_, wiped, _] = cluster.roles().await;
        wipe(&wiped);
        cluster.start(&wiped);
        cluster.converge().await;
        assert_eq!(cluster.checker.borrow().terms, 1);
        assert!(world.coverage().contains_key("a coordinator receives a snapshot"));
    });
}

#[test]
fn a_part_that_is_longer_than_any_message_is_stored_sent_and_backed_up() {
    sim_runtime::run(1, |world| async move {
        let cluster =
            Cluster::blank(&world, "m", 3, Config { snapshot_after_bytes: 400, ..Config::default() });
        cluster.init().await;
        let [leader, wiped, _] = cluster.roles().await;
        let (leadership, put) =
            (leader.leadership().unwrap(), Put { nonce: 1, slot: 100, bytes: Some(MAX_MESSAGE_BYTES) });
        leader.machine.run(async move { leadership.propose(put).await }).await.unwrap();
        cluster.commit(300).await;
        wipe(&wiped);
        cluster.start(&wiped);
        cluster.converge().await;
        assert!(world.coverage().contains_key("a coordinator receives a snapshot"));
        assert!(wiped.state() == leader.state());

        let backup = Backup { cluster: ClusterId(1), machine: leader.state().unwrap() };
        let position = protocol::LogPosition {
            index: Default::default(),
            epoch: protocol::LeaderEpoch(0),
            servers: 0.into(),
        };
        assert!(backup.blocks(position).all(|block| block.len() < MAX_MESSAGE_BYTES));
    });
}

#[test]
fn a_member_that_stops_at_any_step_of_taking_a_snapshot_catches_up() {
    let stop_after = |steps, stop: fn(&Machine)| {
        sim_runtime::run(steps, move |world| async move {
            let config = Config { snapshot_after_bytes: 4000, ..Config::default() };
            let cluster = Cluster::blank(&world, "m", 3, config);
            cluster.init().await;
            cluster.commit(10).await;
            let [_, behind, _] = cluster.roles().await;
            behind.machine.crash();
            cluster.commit(300).await;
            cluster.start(&behind);
            let receiving =
                async { while world.next_coverage_mark().await.0 != "a coordinator receives a snapshot" {} };
            runtime::timeout(seconds(60), receiving).await.unwrap();
            behind.machine.steps(steps).await;
            stop(&behind.machine);
            cluster.start(&behind);
            cluster.converge().await;
            world.coverage().contains_key("a coordinator's snapshot is ahead of its log")
        })
    };
    for stop in [Machine::crash, Machine::cut_power] {
        let ahead = (1..=60).filter(|steps| stop_after(*steps, stop)).count();
        assert!(ahead > 0, "no stop fell between saving the snapshot and cutting the log");
    }
}

#[test]
fn a_deposed_leaders_work_never_sees_the_machine_go_back() {
    sim_runtime::run(1, |world| async move {
        let cluster =
            Cluster::blank(&world, "m", 3, Config { snapshot_after_bytes: 4000, ..Config::default() });
        cluster.init().await;
        let deposed = cluster.leader().await;
        let _still_held = deposed.leadership().unwrap();
        cluster.isolate(&deposed);
        cluster.commit(300).await;
        world.network().heal();
        let count = || deposed.state().unwrap().count;
        while count() < 300 {
            assert!(count() > 0);
            deposed.machine.steps(1).await;
        }
        assert!(world.coverage().contains_key("a coordinator receives a snapshot"));
    });
}

#[test]
fn a_damaged_member_sets_its_data_aside_and_rejoins() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        cluster.commit(20).await;
        let damaged = cluster.leader().await;
        damaged.machine.cut_power();
        // The first groups are mirrored, since they were written by the only voter.
        let (segment, files) = ("/data/log-000000000001", damaged.machine.disk().files());
        let (_, length) = files.iter().find(|(path, _)| path.ends_with(segment)).unwrap();
        assert!(damaged.machine.disk().rot(segment, length - 1000));
        cluster.start(&damaged);
        cluster.converge().await;
        let is_kept = |(path, _): &(std::path::PathBuf, _)| path.to_string_lossy().contains("damaged-");
        assert_eq!(damaged.machine.disk().files().iter().filter(|file| is_kept(file)).count(), 2);
    });
}

#[test]
fn rot_does_not_gather_on_running_members() {
    sim_runtime::run(1, |world| async move {
        let config = Config { snapshot_after_bytes: 4000, scrub_interval: seconds(10), ..Config::default() };
        let cluster = Cluster::blank(&world, "m", 3, config);
        cluster.init().await;
        cluster.commit(100).await;
        runtime::sleep(seconds(1)).await;
        for disk in cluster.nodes.iter().map(|node| node.machine.disk()) {
            disk.files().into_iter().for_each(|(path, length)| _ = disk.rot(path, length / 2));
        }
        runtime::sleep(seconds(15)).await;
        cluster.nodes.iter().for_each(|node| node.machine.cut_power());
        cluster.start_all();
        cluster.converge().await;
        assert!(!world.coverage().contains_key("a coordinator's damaged data is set aside"));
    });
}

#[test]
fn a_wiped_minority_rejoins_though_all_the_others_restart() {
    for size in [3, 5] {
        sim_runtime::run(1, move |world| async move {
            let cluster = Cluster::new(&world, size).await;
            cluster.commit(10).await;
            cluster.nodes.iter().for_each(|node| node.machine.cut_power());
            cluster.nodes[..size / 2].iter().for_each(wipe);
            cluster.start_all();
            cluster.converge().await;
        });
    }
}

#[test]
fn a_wiped_majority_never_goes_on_without_what_it_committed() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [leader, second, behind] = cluster.roles().await;
        cluster.isolate(&behind);
        cluster.commit_at(&leader).await.unwrap();
        [&leader, &second].into_iter().for_each(wipe);
        world.network().heal();
        cluster.start_all();
        cluster.stays_leaderless().await;
    });
}

#[test]
fn the_survivors_of_a_destroyed_majority_go_on_only_when_the_loss_is_accepted() {
    for size in [3, 5] {
        sim_runtime::run(1, move |world| async move {
            let cluster = Cluster::new(&world, size).await;
            cluster.commit(10).await;
            cluster.converge().await;
            let destroyed = &cluster.nodes[..size / 2 + 1];
            destroyed.iter().for_each(wipe);
            let forget = async |node: &Node, accept_loss| cluster.forget(node, accept_loss).await;
            assert!(forget(&destroyed[0], true).await.unwrap().is_some(), "the others are merely silent");
            cluster.start_all();
            runtime::sleep(seconds(2)).await;
            for node in destroyed {
                forget(node, false).await.unwrap();
            }
            cluster.stays_leaderless().await;
            assert_eq!(forget(&destroyed[0], true).await.unwrap(), None);
            cluster.converge().await;
        });
    }
}

#[test]
fn one_survivor_of_five_goes_on_once_each_of_the_others_is_forgotten_with_its_loss() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        cluster.converge().await;
        let destroyed = &cluster.nodes[1..];
        destroyed.iter().for_each(wipe);
        for (node, is_last) in destroyed.iter().zip([false, false, false, true]) {
            cluster.stays_leaderless().await;
            let outcome = cluster.forget(node, true).await;
            assert_eq!(outcome.unwrap().is_none(), is_last);
        }
        cluster.commit(1).await;
    });
}
