//! Directories that hold different histories of one cluster, as after a restore. None is ever overwritten (S17).

use std::path::{Path, PathBuf};

use futures::future::join_all;
use protocol::Addr;
use protocol::messages::members::{AddMember, Condition};
use rpc::Identity;
use sim_runtime::{DiskLatency, Image};
use tallyfs_consensus::{Backup, Config, StartError};

use crate::cluster::{Cluster, DIR, Node, millis, seconds};
use crate::test_machine::TestMachine;

async fn back_up(cluster: &Cluster) -> Backup<TestMachine> {
    let leader = cluster.leader().await;
    Backup { cluster: leader.consensus().unwrap().cluster().unwrap(), machine: leader.state().unwrap() }
}

async fn restore(backup: Backup<TestMachine>, node: &Node, members: Vec<Addr>) {
    node.machine.disk().wipe();
    let addr = node.addr.clone();
    let restoring = async move { backup.restore(DIR.as_ref(), &addr, &members, Identity::default()).await };
    node.machine.run(restoring).await.unwrap();
    node.machine.crash();
}

fn stop_all(cluster: &Cluster) {
    cluster.nodes.iter().for_each(|node| node.machine.cut_power());
}

async fn failure_of(cluster: &Cluster, node: &Node) -> StartError {
    cluster.until("it to stop", async || node.failure.borrow().is_some()).await;
    node.machine.crash();
    node.failure.take().unwrap()
}

#[test]
fn a_restore_gives_way_to_members_that_were_down_and_return_with_their_data() {
    for (size, named) in [(3, 3), (3, 1), (5, 5)] {
        sim_runtime::run(1, move |world| async move {
            let cluster = Cluster::new(&world, size).await;
            let (backup, restored) = (back_up(&cluster).await, &cluster.nodes[0]);
            cluster.commit(5).await;
            stop_all(&cluster);
            restore(backup, restored, cluster.addrs()[..named].to_vec()).await;
            cluster.start(restored);
            cluster.stays_leaderless().await;

            cluster.start_all();
            assert!(matches!(failure_of(&cluster, restored).await, StartError::RestoredBesideData { .. }));
            restored.machine.disk().wipe();
            cluster.start(restored);
            cluster.converge().await;
        });
    }
}

#[test]
fn a_restore_that_names_one_of_three_members_makes_no_cluster_of_one() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let (backup, restored) = (back_up(&cluster).await, &cluster.nodes[0]);
        stop_all(&cluster);
        cluster.nodes.iter().for_each(|node| node.machine.disk().wipe());
        restore(backup, restored, vec![restored.addr.clone()]).await;
        cluster.start_all();
        assert!(matches!(failure_of(&cluster, restored).await, StartError::RestoredWithout { .. }));
    });
}

#[test]
fn a_directory_from_before_a_restore_is_left_alone_by_the_restored_group() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let backup = back_up(&cluster).await;
        cluster.commit(5).await;
        cluster.converge().await;
        stop_all(&cluster);
        let old = &cluster.nodes[2];
        let image = old.machine.disk().image();
        cluster.nodes.iter().for_each(|node| node.machine.disk().wipe());
        restore(backup, &cluster.nodes[0], cluster.addrs()).await;
        let restored = Cluster { checker: Default::default(), ..cluster.clone() };
        restored.start_all();
        restored.converge().await;

        old.machine.cut_power();
        old.machine.disk().restore(&image);
        let files = old.machine.disk().files();
        restored.start(old);
        assert!(matches!(failure_of(&restored, old).await, StartError::Superseded { .. }));
        assert_eq!(old.machine.disk().files(), files);
        restored.commit(1).await;
    });
}

#[test]
fn newer_directories_that_are_put_back_one_at_a_time_keep_their_history() {
    // The newer history is one entry, some that are still in the log, or many that a snapshot covers.
    for (newer_commands, stale_commands) in [(1, 0), (5, 1), (5, 20), (300, 1), (300, 20)] {
        put_back_one_at_a_time(newer_commands, stale_commands, false);
    }
}

/// Each process answers a poll twice, and both histories begin with a leap from the same term.
#[test]
fn two_histories_leap_to_different_terms_though_each_member_has_two_names() {
    put_back_one_at_a_time(5, 20, true);
}

/// The two others elect a leader and commit without it. It is all that they hear from once they are back on old images.
#[test]
fn two_histories_get_different_terms_though_a_member_that_was_cut_off_has_run_throughout() {
    for seed in 0..10 {
        sim_runtime::run(seed, move |world| async move {
            let cluster = Cluster::new(&world, 3).await;
            cluster.commit(1).await;
            cluster.converge().await;
            let [bystander, others @ ..] = cluster.roles::<3>().await;
            let swap_disks = |cluster: &Cluster, images: &[Image; 2]| {
                others.iter().for_each(|node| node.machine.cut_power());
                let replaced = others.each_ref().map(|node| node.machine.disk().image());
                for (node, image) in others.iter().zip(images) {
                    node.machine.disk().restore(image);
                    cluster.start(node);
                }
                replaced
            };
            let old = others.each_ref().map(|node| node.machine.disk().image());
            cluster.isolate(&bystander);
            runtime::sleep(seconds(2)).await;
            cluster.commit(5).await;
            runtime::sleep(seconds(2)).await;

            let stale = Cluster { checker: Default::default(), ..cluster.clone() };
            let newer = swap_disks(&stale, &old);
            runtime::sleep(seconds(1)).await;
            *cluster.checker.borrow_mut() = Default::default();
            world.network().heal();
            stale.commit(20).await;
            runtime::sleep(seconds(2)).await;

            swap_disks(&Cluster { checker: Default::default(), ..cluster.clone() }, &newer);
            runtime::sleep(seconds(20)).await;
            assert!(others.iter().all(has_diverged), "the two histories were taken for one, on seed {seed}");
        });
    }
}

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

fn has_diverged(node: &Node) -> bool {
    matches!(*node.failure.borrow(), Some(StartError::Diverged { .. }))
}

fn put_back_one_at_a_time(newer_commands: usize, stale_commands: usize, has_aliases: bool) {
    sim_runtime::run(1, move |world| async move {
        let config = Config { snapshot_after_bytes: 40_000, ..Config::default() };
        let cluster = Cluster { has_aliases, ..Cluster::blank(&world, "m", 3, config) };
        cluster.init().await;
        cluster.converge().await;
        let images = || Vec::from_iter(cluster.nodes.iter().map(|node| node.machine.disk().image()));
        let old = images();
        if has_aliases {
            stop_all(&cluster);
            cluster.start_all();
        }
        cluster.commit(newer_commands).await;
        runtime::sleep(seconds(2)).await;
        stop_all(&cluster);
        let newer = images();
        cluster.nodes.iter().zip(&old).for_each(|(node, image)| node.machine.disk().restore(image));
        let stale = Cluster { checker: Default::default(), ..cluster.clone() };
        stale.start_all();
        stale.leader().await;
        stale.commit(stale_commands).await;

        for (node, image) in cluster.nodes.iter().zip(&newer) {
            node.machine.cut_power();
            node.machine.disk().restore(image);
            cluster.start(node);
            runtime::sleep(seconds(10)).await;
        }
        stop_all(&cluster);
        cluster.start_all();
        cluster.converge().await;
    });
}

/// Two histories of three members. They commit `newer_commands`, and lose power `seconds_later`. They go back to older
/// images, and commit `stale_commands`. The last leader's newer directory is then put back.
#[derive(Clone, Copy, Default)]
struct Fork {
    newer_commands: usize,
    seconds_later: u64,
    stale_commands: usize,
    /// It is a follower's directory that is put back.
    is_follower: bool,
    /// The images are from before an election, and the follower is sent all that has happened since at once.
    is_follower_late: bool,
    /// How often the stale group changes its leader.
    stale_elections: usize,
    /// How often all the stale members restart, besides the two times that they always do.
    stale_restarts: usize,
    /// If the returning member stops, it is started again after this many more changes of leader.
    later_elections: usize,
    /// Each of the other members is then wiped in turn, and rebuilt from a snapshot.
    are_others_rebuilt: bool,
}

#[derive(Debug, PartialEq)]
enum Fate {
    /// Some member has stopped rather than follow the other history.
    Stopped,
    /// The newer history can be read from a copy of the directory.
    KeptAside,
    Overwritten,
}

fn put_back_one_directory(seed: u64, newer_commands: usize, seconds_later: u64, stale_commands: usize) {
    let fork = Fork { newer_commands, seconds_later, stale_commands, ..Fork::default() };
    assert_eq!(fate_of_a_newer_directory(seed, fork), Fate::Stopped, "the two histories were taken for one");
}

fn copies_kept_by(node: &Node) -> Vec<PathBuf> {
    node.machine.disk().names(DIR, |name| name.starts_with("replaced-").then(|| Path::new(DIR).join(name)))
}

async fn change_leader(cluster: &Cluster, times: usize) {
    for _ in 0..times {
        let leader = cluster.leader().await;
        let consensus = leader.consensus().unwrap();
        leader.machine.run(async move { consensus.step_down().await }).await;
        cluster.commit(1).await;
        runtime::sleep(seconds(2)).await;
    }
}

fn fate_of_a_newer_directory(seed: u64, fork: Fork) -> Fate {
    let Fork { newer_commands, seconds_later, stale_commands, .. } = fork;
    sim_runtime::run(seed, move |world| async move {
        let config = Config { snapshot_after_bytes: 40_000, segment_bytes: 10_000, ..Config::default() };
        let cluster = Cluster::blank(&world, "m", 3, config);
        cluster.init().await;
        cluster.converge().await;
        let images = || Vec::from_iter(cluster.nodes.iter().map(|node| node.machine.disk().image()));
        let old = images();
        // Both histories begin with an election, which may give the same member the same term.
        stop_all(&cluster);
        cluster.start_all();
        let late = &cluster.nodes[0];
        if fork.is_follower_late {
            let is_up =
                async |node| cluster.member(node).await.is_some_and(|it| it.condition == Condition::Up);
            let have_recovered = async || is_up(&cluster.nodes[1]).await && is_up(&cluster.nodes[2]).await;
            cluster.until("the others to recover", have_recovered).await;
            cluster.isolate(late);
        }
        cluster.commit(1).await;
        runtime::sleep(seconds(if fork.is_follower_late { 5 } else { 2 })).await;
        let old = if seconds_later == 0 && !fork.is_follower_late { images() } else { old };
        cluster.commit(newer_commands).await;
        let [leader, follower, last] = cluster.roles().await;
        let confirmed = leader.state().unwrap();
        let returning = match fork {
            Fork { is_follower_late: true, .. } => late.clone(),
            Fork { is_follower: true, .. } => follower.clone(),
            _ => leader.clone(),
        };
        if fork.is_follower_late {
            world.network().heal();
            while late.state().as_ref() != Some(&confirmed) {
                runtime::sleep(millis(1)).await;
            }
        }
        if fork.is_follower {
            // The follower has had time to sync the commands, but not their commit index.
            runtime::sleep(millis(20)).await;
        }
        runtime::sleep(seconds(seconds_later)).await;
        stop_all(&cluster);
        let newer = returning.machine.disk().image();

        cluster.nodes.iter().zip(&old).for_each(|(node, image)| node.machine.disk().restore(image));
        let stale = Cluster { checker: Default::default(), ..cluster.clone() };
        stale.start_all();
        stale.commit(stale_commands).await;
        runtime::sleep(seconds(2)).await;
        // It is the disks that must remember how the stale history began.
        for _ in 0..=fork.stale_restarts {
            stop_all(&stale);
            stale.start_all();
            stale.commit(1).await;
        }
        change_leader(&stale, fork.stale_elections).await;
        for node in [&follower, &last].into_iter().filter(|_| fork.are_others_rebuilt) {
            node.machine.cut_power();
            node.machine.disk().wipe();
            stale.start(node);
            stale.converge().await;
        }

        returning.machine.cut_power();
        returning.machine.disk().restore(&newer);
        stale.start(&returning);
        runtime::sleep(seconds(20)).await;
        if fork.later_elections > 0 && has_diverged(&returning) {
            returning.machine.crash();
            change_leader(&stale, fork.later_elections).await;
            stale.commit(stale_commands).await;
            stale.start(&returning);
            runtime::sleep(seconds(20)).await;
        }
        if cluster.nodes.iter().any(has_diverged) {
            return Fate::Stopped;
        }
        stale.converge().await;
        let Some(copy) = copies_kept_by(&returning).pop() else { return Fate::Overwritten };
        let kept = returning.machine.run(async move { Backup::<TestMachine>::read(&copy).await }).await;
        assert!(kept.unwrap().machine == confirmed);
        Fate::KeptAside
    })
}

#[test]
fn two_histories_are_told_apart_though_the_same_member_wins_the_next_election_in_both() {
    (0..10).for_each(|seed| put_back_one_directory(seed, 3, 2, 10));
}

#[test]
fn a_newer_directory_is_not_overwritten_by_a_snapshot_of_a_longer_stale_history() {
    (0..10).for_each(|seed| put_back_one_directory(seed, 3, 2, 300));
}

#[test]
fn a_newer_directory_is_not_overwritten_though_its_only_newer_command_was_committed_as_the_power_failed() {
    put_back_one_directory(1, 1, 0, 1);
}

/// A follower's disk may not say that the command was committed, and it then looks like any other that a leader's death cut
/// short.
#[test]
fn a_follower_keeps_a_copy_of_a_command_that_was_committed_as_the_power_failed() {
    for stale_commands in [1, 300] {
        let fork = Fork { newer_commands: 1, stale_commands, is_follower: true, ..Fork::default() };
        let fates = Vec::from_iter((0..10).map(|seed| fate_of_a_newer_directory(seed, fork)));
        assert!(fates.contains(&Fate::KeptAside) && !fates.contains(&Fate::Overwritten), "{fates:?}");
    }
}

/// If the newer history drew the higher term, the stale members take it up, and no leap is left to be seen.
#[test]
fn a_follower_that_has_saved_no_commit_since_an_election_is_not_overwritten_whichever_history_has_the_higher_term()
 {
    let fork = Fork {
        newer_commands: 1,
        stale_commands: 1,
        is_follower: true,
        is_follower_late: true,
        ..Fork::default()
    };
    let fates = Vec::from_iter((0..60).map(|seed| fate_of_a_newer_directory(seed, fork)));
    assert!(!fates.contains(&Fate::Overwritten), "{fates:?}");
}

/// The follower has only a snapshot, and a vote that is higher than any of the stale group's, and may name its leader.
#[test]
fn a_newer_directory_with_only_a_snapshot_is_not_taken_for_a_follower_of_a_shorter_or_longer_history() {
    for stale_commands in [0, 300] {
        let fork = Fork {
            newer_commands: 300,
            stale_commands,
            is_follower: true,
            is_follower_late: true,
            ..Fork::default()
        };
        let fates = Vec::from_iter((0..20).map(|seed| fate_of_a_newer_directory(seed, fork)));
        assert!(!fates.contains(&Fate::Overwritten), "{fates:?}");
    }
}

const LONG_FORK: Fork = Fork {
    newer_commands: 3,
    seconds_later: 2,
    stale_commands: 300,
    is_follower: false,
    is_follower_late: false,
    stale_elections: 0,
    stale_restarts: 0,
    later_elections: 0,
    are_others_rebuilt: false,
};

#[test]
fn a_newer_directory_is_not_overwritten_by_a_leader_that_was_itself_rebuilt_from_a_snapshot() {
    for seed in 0..5 {
        assert_eq!(
            fate_of_a_newer_directory(seed, Fork { are_others_rebuilt: true, ..LONG_FORK }),
            Fate::Stopped
        );
    }
}

#[test]
fn a_newer_directory_stops_its_member_again_however_many_elections_the_stale_group_holds() {
    for fork in [Fork { stale_elections: 40, ..LONG_FORK }, Fork { later_elections: 40, ..LONG_FORK }] {
        let fates = Vec::from_iter((0..20).map(|seed| fate_of_a_newer_directory(seed, fork)));
        assert!(fates.iter().all(|fate| *fate == Fate::Stopped), "{fates:?}");
    }
}

#[test]
fn a_newer_directory_is_kept_aside_if_the_stale_group_no_longer_knows_how_its_history_began() {
    let fork = Fork { stale_restarts: 40, ..LONG_FORK };
    let fates = Vec::from_iter((0..5).map(|seed| fate_of_a_newer_directory(seed, fork)));
    // If the newer history drew the higher term, the ballots alone tell the two apart.
    assert!(fates.contains(&Fate::KeptAside) && !fates.contains(&Fate::Overwritten), "{fates:?}");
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

/// Its own process took the command, as in the test above, but the others have restarted since.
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
