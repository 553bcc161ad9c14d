//! Newer directories that are put back beside members which have gone on from old images.

use protocol::messages::members::Condition;
use sim_runtime::Image;
use tallyfs_consensus::{Backup, Config, StartError};

use super::{change_leader, copies_kept_by, stop_all};
use crate::cluster::{Cluster, Node, millis, seconds};
use crate::test_machine::TestMachine;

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
