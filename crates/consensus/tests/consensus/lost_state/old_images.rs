//! Members that return on old images, or that may have, since they have restarted (S18).

use protocol::Refusal;
use protocol::messages::members::{AddMember, Condition};
use sim_runtime::{DiskLatency, Job, World};
use tallyfs_consensus::Config;

use super::wipe;
use crate::cluster::{Cluster, Node, millis, seconds};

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
