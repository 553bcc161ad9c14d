//! Faults after which a healthy majority of the members must go on, or a member must catch up, with no operator.

use protocol::messages::members::{Condition, ListMembers, Member, RemoveMember, Role};
use sim_runtime::{Conditions, DiskLatency, Hang, World};
use tallyfs_consensus::Config;

use crate::cluster::{Cluster, Node, millis, seconds};
use crate::test_machine::{Put, TURN_ON_WITNESSES};

/// Fails unless some member commits a command within a minute.
async fn expect_a_commit(cluster: &Cluster) {
    let committing = async {
        loop {
            let leader = cluster.leaders().next().cloned();
            match leader {
                Some(leader) if cluster.commit_at(&leader).await.is_ok() => return,
                _ => runtime::sleep(millis(100)).await,
            }
        }
    };
    if runtime::timeout(seconds(60), committing).await.is_err() {
        panic!("nothing was committed in a minute: {}", describe(cluster).await);
    }
}

async fn describe(cluster: &Cluster) -> String {
    let members = cluster.call(&ListMembers).await.unwrap_or_default();
    let describe = |it: &Member| {
        format!("{} {:?} {:?} at {:?}", it.addr, it.role, it.condition, it.last_index.map(|index| index.0))
    };
    members.iter().map(describe).collect::<Vec<_>>().join(", ")
}

fn cut_link(world: &World, one: &Node, other: &Node) {
    world.network().partition(std::slice::from_ref(&one.machine), std::slice::from_ref(&other.machine));
}

/// The leader loses its links to all but one follower, one after another, and then its power. Nobody restarts, and the
/// followers can always reach each other.
fn expect_the_followers_to_outlive_their_leader<const N: usize>(seconds_between_cuts: u64) {
    sim_runtime::run(1, move |world| async move {
        let cluster = Cluster::new(&world, N).await;
        let members: [Node; N] = cluster.roles().await;
        for follower in &members[2..] {
            cut_link(&world, &members[0], follower);
            runtime::sleep(seconds(seconds_between_cuts)).await;
        }
        members[0].machine.cut_power();
        world.network().heal();
        expect_a_commit(&cluster).await;
    });
}

#[test]
fn two_of_three_outlive_a_leader_that_had_just_lost_a_link() {
    expect_the_followers_to_outlive_their_leader::<3>(20);
}

#[test]
fn two_of_three_outlive_a_leader_that_had_lost_a_link_for_a_while() {
    expect_the_followers_to_outlive_their_leader::<3>(40);
}

#[test]
fn four_of_five_outlive_a_leader_that_had_lost_links_for_a_while() {
    expect_the_followers_to_outlive_their_leader::<5>(40);
}

/// Two members are down, and a third is cut off for an instant. The other two then go back to old images.
fn expect_two_old_images_of_five_to_undo_nothing(seconds_down: u64) {
    sim_runtime::run(1, move |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        let [leader, second, third, fourth, fifth] = cluster.roles().await;
        [&fourth, &fifth].into_iter().for_each(|node| node.machine.cut_power());
        runtime::sleep(seconds(seconds_down)).await;
        let images = [&leader, &second].map(|node| (node, node.machine.disk().image()));

        cluster.isolate(&third);
        world.network().reset_connections(&third.machine, 1);
        let was_confirmed = cluster.commit_at(&leader).await.is_ok();
        let history = cluster.checker.borrow().history.clone();
        for (node, image) in &images {
            node.machine.cut_power();
            node.machine.disk().restore(image);
        }
        world.network().heal();
        cluster.start_all();

        let state = cluster.leader().await.state().unwrap();
        assert!(
            !was_confirmed || state.history(0).eq(history.iter().copied()),
            "{} commands were confirmed, and the new leader has {}",
            history.len(),
            state.count
        );
    });
}

#[test]
fn two_old_images_of_five_undo_nothing_while_two_others_have_just_gone_down() {
    expect_two_old_images_of_five_to_undo_nothing(20);
}

#[test]
fn two_old_images_of_five_undo_nothing_while_two_others_have_been_down_for_a_while() {
    expect_two_old_images_of_five_to_undo_nothing(40);
}

/// A follower restarts, and has yet to catch up when the leader can no longer call anyone. The leader still answers.
/// The third member has all that the restarted one could ever have acknowledged.
fn expect_two_of_three_to_replace_a_leader_that_cannot_call(has_a_proposal_in_flight: bool) {
    sim_runtime::run(1, move |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [leader, up_to_date, restarted] = cluster.roles().await;
        restarted.machine.crash();
        cluster.commit(5).await;
        world.network().raise_firewall(&leader.machine, &restarted.machine);
        cluster.start(&restarted);
        runtime::sleep(seconds(2)).await;

        world.network().raise_firewall(&leader.machine, &up_to_date.machine);
        if has_a_proposal_in_flight {
            cluster.commit_at(&leader).await.unwrap_err();
        }
        runtime::sleep(seconds(2)).await;
        expect_a_commit(&cluster).await;
    });
}

#[test]
fn an_idle_leader_that_cannot_call_is_replaced_while_a_follower_catches_up() {
    expect_two_of_three_to_replace_a_leader_that_cannot_call(false);
}

#[test]
fn a_busy_leader_that_cannot_call_is_replaced_while_a_follower_catches_up() {
    expect_two_of_three_to_replace_a_leader_that_cannot_call(true);
}

/// All five lose power when the leader has written an entry that nobody else has. One disk hangs soon after they start.
fn expect_four_of_five_to_go_on_beside_a_hung_disk(nth_hangs: usize) {
    sim_runtime::run(1, move |world| async move {
        let cluster = Cluster::new(&world, 5).await;
        cluster.converge().await;
        let members: [Node; 5] = cluster.roles().await;
        members[1..].iter().for_each(|node| node.machine.cut_power());
        cluster.commit_at(&members[0]).await.unwrap_err();
        members[0].machine.cut_power();

        let hung = &members[nth_hangs];
        cluster.start(hung);
        runtime::sleep(seconds(1)).await;
        hung.machine.disk().hang(Hang::Syncs);
        cluster.start_all();
        runtime::sleep(seconds(20)).await;
        // It will do if an operator has to ask.
        if cluster.leaders().next().is_none() {
            drop(cluster.forget(hung, false).await);
        }
        expect_a_commit(&cluster).await;
    });
}

#[test]
fn four_of_five_go_on_after_a_power_cut_if_a_followers_disk_hangs() {
    expect_four_of_five_to_go_on_beside_a_hung_disk(1);
}

#[test]
fn four_of_five_go_on_after_a_power_cut_if_the_last_leaders_disk_hangs() {
    expect_four_of_five_to_go_on_beside_a_hung_disk(0);
}

fn expect_a_restarted_member_to_rejoin(one_way_millis: u64) {
    sim_runtime::run(1, move |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let latency = millis(one_way_millis)..=millis(one_way_millis);
        world.network().set_conditions(Conditions { latency, ..Conditions::default() });
        cluster.commit(5).await;
        let [leader, _, restarted] = cluster.roles().await;
        restarted.machine.crash();
        cluster.start(&restarted);
        runtime::sleep(seconds(120)).await;

        cluster.commit_at(&leader).await.expect("Raft itself works at this latency");
        let consensus = restarted.consensus().unwrap();
        assert_eq!(restarted.machine.run(async move { consensus.health() }).await, Ok(()));
    });
}

#[test]
fn a_restarted_member_rejoins_over_a_round_trip_of_100_ms() {
    expect_a_restarted_member_to_rejoin(50);
}

#[test]
fn a_restarted_member_rejoins_over_a_round_trip_of_180_ms() {
    expect_a_restarted_member_to_rejoin(90);
}

/// The shipped sizes, divided by 100: a state of 20 MB takes about as long to send and load as one of 2 GB does, and 100
/// commands a second stand for 10,000. Returns how many snapshots were sent.
fn rebuild_a_wiped_member(commands_per_second: u32) -> u64 {
    sim_runtime::run(1, move |world| async move {
        let shipped = Config::default();
        let config = Config {
            snapshot_after_bytes: shipped.snapshot_after_bytes / 100,
            log_bytes_max: shipped.log_bytes_max / 100,
            segment_bytes: shipped.segment_bytes / 100,
            piece_bytes: shipped.piece_bytes / 100,
            ..shipped
        };
        let cluster = Cluster::blank(&world, "m", 3, config);
        cluster.init().await;
        let [leader, _, wiped] = cluster.roles().await;
        let leadership = leader.leadership().unwrap();
        let filling = async move {
            for slot in 0..2000 {
                leadership.propose(Put { nonce: slot, slot, bytes: Some(10_000) }).await.unwrap();
            }
        };
        leader.machine.run(filling).await;
        let leadership = leader.leadership().unwrap();
        leader.machine.spawn(async move {
            while !leadership.is_lost() {
                let leadership = leadership.clone();
                runtime::spawn(async move {
                    drop(leadership.propose(Put { nonce: runtime::random(), slot: 2000, bytes: None }).await)
                });
                runtime::sleep(seconds(1) / commands_per_second).await;
            }
        });
        // A leader that still had its whole log would send that, and no snapshot.
        let (mut fullest, filled) = (0, runtime::now());
        while leader.consensus().unwrap().log_percent() >= fullest {
            assert!(filled.elapsed() < seconds(300), "the leader never drops the start of its log");
            fullest = leader.consensus().unwrap().log_percent();
            runtime::sleep(millis(100)).await;
        }
        wiped.machine.cut_power();
        wiped.machine.disk().wipe();
        wiped
            .machine
            .disk()
            .set_latency(DiskLatency { call: millis(7)..=millis(7), ..DiskLatency::default() });
        cluster.start(&wiped);
        runtime::sleep(seconds(5)).await;

        let snapshots = || world.coverage().get("a coordinator receives a snapshot").copied().unwrap_or(0);
        let began = runtime::now();
        while cluster
            .member(&wiped)
            .await
            .is_none_or(|it| (it.role, it.condition) != (Role::Voter, Condition::Up))
        {
            assert!(
                began.elapsed() < seconds(300),
                "in five minutes it has been sent {} whole snapshots, and still doesn't vote: {}",
                snapshots(),
                describe(&cluster).await
            );
            runtime::sleep(seconds(1)).await;
        }
        snapshots()
    })
}

#[test]
fn a_wiped_member_is_rebuilt_under_a_light_load() {
    rebuild_a_wiped_member(20);
}

#[test]
fn a_wiped_member_is_sent_one_snapshot_under_a_light_load() {
    assert_eq!(rebuild_a_wiped_member(20), 1);
}

#[test]
fn a_wiped_member_is_rebuilt_under_a_heavy_load() {
    rebuild_a_wiped_member(170);
}

#[test]
fn a_removal_that_would_leave_a_hung_disk_in_every_quorum_is_refused() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [_, healthy, hung] = cluster.roles().await;
        hung.machine.disk().hang(Hang::Syncs);
        cluster.commit(1).await;
        let is_known = async || cluster.member(&hung).await.unwrap().condition == Condition::DiskHung;
        cluster.until("the hung disk to be listed", is_known).await;

        drop(cluster.change_members(&RemoveMember { addr: healthy.addr.clone() }).await);
        expect_a_commit(&cluster).await;
    });
}

/// All five lose power, four return, and a witness that knows of no loss calls those.
async fn restart_four_of_five(world: &World, has_witnesses: bool) -> Cluster {
    let cluster = Cluster::new(world, 5).await;
    if has_witnesses {
        let leader = cluster.leader().await;
        let leadership = leader.leadership().unwrap();
        leader.machine.run(async move { leadership.propose(TURN_ON_WITNESSES).await }).await.unwrap();
    }
    // Members save their commit index once a second.
    runtime::sleep(seconds(2)).await;
    cluster.nodes.iter().for_each(|node| node.machine.cut_power());
    cluster.nodes[1..].iter().for_each(|node| cluster.start(node));
    runtime::sleep(seconds(1)).await;
    for node in &cluster.nodes[1..] {
        let member = node.consensus().unwrap();
        node.machine.run(async move { member.note_witness_report(protocol::LogIndex(0)) }).await;
    }
    // They wait 25 s for the fifth.
    runtime::sleep(seconds(20)).await;
    assert!(cluster.nodes[1..].iter().all(|node| node.leadership().is_none()));
    cluster
}

#[test]
fn four_of_five_go_on_with_no_operator_after_all_have_stopped_together() {
    sim_runtime::run(1, |world| async move {
        let cluster = restart_four_of_five(&world, true).await;
        // They restarted 21 s ago.
        runtime::timeout(seconds(39), expect_a_commit(&cluster))
            .await
            .expect("nothing was committed in a minute");
    });
}

#[test]
fn four_of_five_wait_for_the_fifth_unless_their_logs_say_that_changes_have_witnesses() {
    sim_runtime::run(
        1,
        |world| async move { restart_four_of_five(&world, false).await.stays_leaderless().await },
    );
}

#[test]
fn a_follower_that_takes_no_snapshot_stops_at_its_logs_limit_and_catches_up_later() {
    sim_runtime::run(1, |world| async move {
        let mut cluster = Cluster::new(&world, 3).await;
        let [leader, _, stuck] = cluster.roles().await;
        let shipped = cluster.config.clone();
        stuck.machine.crash();
        // The limit is far below the size at which it would take a snapshot.
        cluster.config.log_bytes_max = 16_000;
        cluster.start(&stuck);
        cluster.converge().await;
        cluster.commit(1000).await;
        runtime::sleep(seconds(1)).await;
        assert!(world.coverage().contains_key("a follower's log is full"));
        assert!(stuck.state() != leader.state());

        stuck.machine.crash();
        cluster.config = shipped;
        cluster.start(&stuck);
        cluster.converge().await;
    });
}
