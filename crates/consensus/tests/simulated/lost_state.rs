//! Members whose disks lose state: wiped and damaged ones (S17), and old images (S18).

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::messages::members::{AddMember, Condition, RemoveMember, Role};
use protocol::wire::MAX_MESSAGE_BYTES;
use protocol::{ClusterId, Refusal};
use sim_runtime::{DiskLatency, Image, Job, Machine, World};
use tallyfs_consensus::{Backup, Config, StartError};

use crate::cluster::{Cluster, Node, millis, seconds};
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
        let position = protocol::LogPosition { index: Default::default(), epoch: protocol::LeaderEpoch(0) };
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

#[test]
fn an_old_image_does_not_help_a_stale_member_to_win() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [leader, forgetful, behind] = cluster.roles().await;
        let image = forgetful.machine.disk().image();
        cluster.isolate(&behind);
        // A partition only holds bytes back, so the command mustn't be on its way when it heals.
        world.network().reset_connections(&behind.machine, 1);
        cluster.commit_at(&leader).await.unwrap();
        let command = *leader.consensus().unwrap().applied().borrow();

        // Only the leader now has that command. The other two are a majority.
        leader.machine.cut_power();
        forgetful.machine.cut_power();
        forgetful.machine.disk().restore(&image);
        world.network().heal();
        cluster.start(&forgetful);
        cluster.stays_leaderless().await;
        for node in [&forgetful, &behind] {
            assert!(cluster.member(node).await.unwrap().last_index < Some(command));
        }
        assert_eq!(cluster.member(&forgetful).await.unwrap().condition, Condition::Waiting);

        // Nor is it enough to have heard from the leader, if that goes before passing the command on.
        leader
            .machine
            .disk()
            .set_latency(DiskLatency { sync: millis(900)..=millis(900), ..DiskLatency::default() });
        cluster.start(&leader);
        let is_up =
            async || cluster.member(&forgetful).await.is_some_and(|member| member.condition == Condition::Up);
        cluster.until("the old image to recover", is_up).await;
        leader.machine.cut_power();
        cluster.stays_leaderless().await;

        leader.machine.disk().set_latency(DiskLatency::default());
        cluster.start(&leader);
        cluster.converge().await;
    });
}

#[test]
fn an_old_image_does_not_go_back_to_its_old_membership_when_the_others_fall_silent() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 2).await;
        let [forgetful, other] = cluster.roles().await;
        let image = forgetful.machine.disk().image();
        wipe(&other);
        cluster.start(&other);
        cluster.converge().await;

        // By the image's membership, the only other voter is one whose disk is known to be gone.
        forgetful.machine.cut_power();
        forgetful.machine.disk().restore(&image);
        world.network().raise_firewall(&other.machine, &forgetful.machine);
        cluster.start(&forgetful);
        runtime::sleep(seconds(3)).await;
        other.machine.crash();
        cluster.stays_leaderless().await;

        world.network().heal();
        cluster.start(&other);
        cluster.converge().await;
    });
}

#[test]
fn an_old_image_of_a_lone_voter_does_not_elect_itself() {
    sim_runtime::run(1, |world| async move {
        let mut cluster = Cluster::new(&world, 1).await;
        let (founder, newcomer) = (cluster.leader().await, Node::new(&world, "b"));
        cluster.commit(1).await;
        let image = founder.machine.disk().image();
        cluster.nodes.push(newcomer.clone());
        cluster.start(&newcomer);
        let add = AddMember { addr: newcomer.addr.clone() };
        cluster.until("it to be added", async || cluster.change_members(&add).await.is_ok()).await;
        cluster.converge().await;

        founder.machine.cut_power();
        founder.machine.disk().restore(&image);
        cluster.start(&founder);
        cluster.converge().await;
    });
}

#[test]
fn an_old_image_does_not_revive_a_deposed_leader() {
    sim_runtime::run(1, |world| async move {
        let cluster =
            Cluster::blank(&world, "m", 3, Config { check_quorum_timeout: seconds(50), ..Config::default() });
        cluster.init().await;
        let [deposed, one, other] = cluster.roles().await;
        let images = [&one, &other].map(|node| node.machine.disk().image());
        deposed.machine.pause();
        cluster.commit(1).await;
        let (successor, forgetful, image) =
            if one.leadership().is_some() { (&one, &other, &images[1]) } else { (&other, &one, &images[0]) };

        world
            .network()
            .partition(std::slice::from_ref(&deposed.machine), std::slice::from_ref(&successor.machine));
        forgetful.machine.cut_power();
        forgetful.machine.disk().restore(image);
        // It may ask the successor, but isn't caught up by it.
        world.network().raise_firewall(&successor.machine, &forgetful.machine);
        cluster.start(forgetful);
        deposed.machine.resume();
        let (this, node, leadership) = (cluster.clone(), deposed.clone(), deposed.leadership().unwrap());
        assert!(deposed.machine.run(async move { this.read(&node, leadership).await }).await.is_err());

        world.network().heal();
        cluster.converge().await;
    });
}

/// A leader of five has a command on its own disk, and was told that it is on a second, which then forgot it.
/// That member can't ask the leader. Gives the leader, a third member that it has yet to reach, and the proposal.
async fn with_a_forgotten_answer(world: &World) -> (Cluster, Node, Node, Job<Result<(), Refusal>>) {
    // Without CheckQuorum, and with no elections, only the reply's expiry stands in the way.
    let (election_timeout_min, election_timeout_max) = (seconds(12), seconds(13));
    let config = Config {
        check_quorum_timeout: seconds(50),
        election_timeout_min,
        election_timeout_max,
        ..Config::default()
    };
    let cluster = Cluster::blank(world, "m", 5, config);
    cluster.init().await;
    let [leader, forgetful, late, fourth, fifth] = cluster.roles().await;
    let (network, image) = (world.network(), forgetful.machine.disk().image());
    [&late, &fourth, &fifth]
        .into_iter()
        .for_each(|node| network.raise_firewall(&leader.machine, &node.machine));
    let (this, node) = (cluster.clone(), leader.clone());
    let proposal = world.spawn(async move { this.commit_at(&node).await });
    runtime::sleep(millis(100)).await;

    forgetful.machine.cut_power();
    forgetful.machine.disk().restore(&image);
    network.partition(std::slice::from_ref(&leader.machine), std::slice::from_ref(&forgetful.machine));
    cluster.start(&forgetful);
    (cluster, leader, late, proposal)
}

#[test]
fn a_restarted_member_waits_while_a_silent_leader_could_count_its_answer() {
    sim_runtime::run(1, |world| async move {
        let (cluster, leader, late, proposal) = with_a_forgotten_answer(&world).await;
        runtime::sleep(millis(1500)).await;
        world.network().lower_firewall(&leader.machine, &late.machine);
        proposal.await.unwrap().unwrap();

        // The three that are left are a majority, and none of them has the command.
        leader.machine.cut_power();
        late.machine.cut_power();
        runtime::sleep(seconds(60)).await;
        assert_eq!(cluster.checker.borrow().terms, 1);
    });
}

#[test]
fn a_leader_does_not_count_an_answer_that_its_giver_may_have_forgotten() {
    sim_runtime::run(1, |world| async move {
        let (cluster, leader, late, proposal) = with_a_forgotten_answer(&world).await;
        let network = world.network();
        runtime::sleep(seconds(6)).await;

        network.lower_firewall(&leader.machine, &late.machine);
        assert!(proposal.await.unwrap().is_err(), "it was committed on two disks of five");
        network.heal();
        cluster.converge().await;
    });
}

#[test]
fn five_members_ride_out_a_restart_while_another_is_down() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        cluster.nodes[..2].iter().for_each(|node| node.machine.cut_power());
        cluster.start(&cluster.nodes[1]);
        runtime::sleep(seconds(10)).await;
        // Now there is no quorum without the one that restarted.
        cluster.nodes[2].machine.cut_power();
        cluster.commit(1).await;
    });
}

#[test]
fn four_of_five_that_all_restart_go_on_only_if_at_most_one_can_be_on_an_old_image() {
    for old_images_tolerated in [1, 2] {
        sim_runtime::run(1, move |world| async move {
            let cluster =
                Cluster::blank(&world, "m", 5, Config { old_images_tolerated, ..Config::default() });
            cluster.init().await;
            cluster.nodes.iter().for_each(|node| node.machine.cut_power());
            cluster.nodes[1..].iter().for_each(|node| cluster.start(node));
            if old_images_tolerated == 2 {
                cluster.stays_leaderless().await;
                cluster.forget(&cluster.nodes[0], false).await.unwrap();
            }
            cluster.commit(1).await;
        });
    }
}

#[test]
fn three_members_wait_for_a_silent_one_until_it_is_declared_destroyed() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [destroyed, second, third] = cluster.roles().await;
        cluster.commit(5).await;
        cluster.nodes.iter().for_each(|node| node.machine.cut_power());
        [&second, &third].into_iter().for_each(|node| cluster.start(node));
        cluster.stays_leaderless().await;

        assert!(cluster.forget(&second, false).await.is_err(), "that one is running");
        cluster.forget(&destroyed, false).await.unwrap();
        cluster.commit(1).await;
        wipe(&destroyed);
        cluster.start(&destroyed);
        cluster.converge().await;
    });
}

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
fn a_failed_sync_stops_the_member() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let failing = cluster.leader().await;
        failing.machine.disk().fail_syncs(1);
        cluster.commit(5).await;
        cluster.until("it to stop", async || failing.failure.borrow().is_some()).await;
        assert!(matches!(*failing.failure.borrow(), Some(StartError::Stopped { .. })));
        failing.machine.crash();
        cluster.start(&failing);
        cluster.converge().await;
    });
}

#[test]
fn a_lone_member_keeps_its_last_command_through_rot_in_any_byte_of_its_log() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 1).await;
        cluster.commit(2).await;
        let (machine, segment) = (&cluster.nodes[0].machine, "/data/log-000000000001");
        let confirmed = cluster.nodes[0].state();
        machine.cut_power();
        let (image, files) = (machine.disk().image(), machine.disk().files());
        let (_, length) = files.iter().find(|(path, _)| path.ends_with(segment)).unwrap();
        for position in 0..*length {
            machine.disk().restore(&image);
            assert!(machine.disk().rot(segment, position));
            cluster.start_all();
            assert!(cluster.leader().await.state() == confirmed, "rot at byte {position} of {length}");
            machine.cut_power();
        }
    });
}

#[test]
fn a_lone_member_keeps_its_last_command_though_any_4_kib_of_its_log_turn_to_zeros() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 1).await;
        cluster.commit(10).await;
        let (machine, segment) = (&cluster.nodes[0].machine, "/data/log-000000000001");
        let confirmed = cluster.nodes[0].state();
        machine.cut_power();
        let (image, length) = (machine.disk().image(), machine.disk().read(segment).unwrap().len());
        for start in (0..length).step_by(4096).rev() {
            machine.disk().restore(&image);
            (start..start + 4096).step_by(512).for_each(|at| _ = machine.disk().zero_sector(segment, at));
            cluster.start_all();
            assert!(cluster.leader().await.state() == confirmed, "zeros at byte {start} of {length}");
            machine.cut_power();
        }
    });
}

#[test]
fn a_lone_voter_keeps_its_last_command_through_rot_though_it_has_a_learner() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 2).await;
        let [voter, destroyed] = cluster.roles().await;
        wipe(&destroyed);
        cluster.forget(&destroyed, false).await.unwrap();
        cluster
            .until("a demotion", async || cluster.member(&destroyed).await.unwrap().role == Role::Learner)
            .await;
        cluster.commit(2).await;
        voter.machine.cut_power();
        let (segment, files) = ("/data/log-000000000001", voter.machine.disk().files());
        let (_, length) = files.iter().find(|(path, _)| path.ends_with(segment)).unwrap();
        assert!(voter.machine.disk().rot(segment, length - 1));
        cluster.start_all();
        cluster.converge().await;
    });
}
