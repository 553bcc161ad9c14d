//! Coordinators that are short of CPU for good.

use std::rc::Rc;
use std::time::Duration;

use client::Client;
use protocol::ChunkIndex;
use protocol::messages::layout::Locate;
use sim_runtime::{CpuQuota, World};
use tallyfs_sim::{Cluster, Settings};

const SECOND: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_millis(100);

/// Makes look-ups one after another, as a reader of many chunks does, within the liveness phase's limit.
fn look_ups_finish(starves_leader: bool) {
    sim_runtime::run(0, move |world| async move {
        let cluster = Cluster::start(&world, Settings::plain(1 << 20)).await;
        runtime::sleep(Duration::from_secs(3)).await;
        let leader = cluster.leader().addr.clone();
        let starved = cluster.coordinators.iter().find(|it| (it.addr == leader) == starves_leader).unwrap();
        starved.machine.set_cpu_quota(Some(CpuQuota { steps: 31, period: Duration::from_millis(100) }));

        // A client that picked its front at random might never meet the starved follower.
        let members = if starves_leader { cluster.coordinator_addrs() } else { vec![starved.addr.clone()] };
        let operator = cluster.operator.clone();
        let looking_up = operator.run(async move {
            let (client, file) = (Client::new(members, Default::default()), cluster.files()[0].id);
            for _ in 0..2000 {
                client.call(&Locate { file, from: ChunkIndex(0), limit: 1 }).await.unwrap();
            }
        });
        runtime::timeout(Duration::from_secs(120), looking_up).await.expect("the look-ups are still going");
    });
}

#[test]
fn a_starved_follower_does_not_hold_up_look_ups() {
    look_ups_finish(false);
}

#[test]
fn a_starved_leader_does_not_hold_up_look_ups_for_good() {
    look_ups_finish(true);
}

#[test]
fn coordinators_that_are_all_short_of_cpu_keep_their_leader() {
    sim_runtime::run(0, move |world| async move {
        let cluster = Cluster::start(&world, Settings::plain(1 << 20)).await;
        runtime::sleep(Duration::from_secs(3)).await;
        let leader = cluster.leader().addr.clone();
        for member in &cluster.coordinators {
            member.machine.set_cpu_quota(Some(CpuQuota { steps: 150, period: Duration::from_millis(100) }));
        }
        let (operator, began) = (cluster.operator.clone(), world.now());
        let flooding = operator.run(async move {
            let (client, file) = (cluster.operator_client(), cluster.files()[0].id);
            while world.now() < began + Duration::from_secs(90) {
                client.call(&Locate { file, from: ChunkIndex(0), limit: 1 }).await.unwrap();
                assert_eq!(cluster.leader().addr, leader);
            }
            assert!(world.coverage().contains_key("a leader compares its share of CPU with the others'"));
        });
        flooding.await;
    });
}

/// Such a leader reads its followers' replies too late to count any of them as a recent heartbeat.
#[test]
fn a_leader_that_is_too_starved_to_hear_heartbeats_in_time_transfers_leadership() {
    for (seed, steps) in (0..).zip(16..32) {
        sim_runtime::run(seed, move |world| async move {
            let settings = Settings { coordinators: 5, ..Settings::plain(1 << 20) };
            let cluster = Cluster::start(&world, settings).await;
            runtime::sleep(Duration::from_secs(3)).await;
            let starved = cluster.leader().addr.clone();
            let quota = CpuQuota { steps, period: Duration::from_millis(100) };
            cluster.leader().machine.set_cpu_quota(Some(quota));
            // This is time for one comparison, and not for a second.
            runtime::sleep(Duration::from_secs(24)).await;
            assert_ne!(cluster.leader().addr, starved, "with {steps} steps");
        });
    }
}

/// Starts a steady load that takes most of a core, and gives how many steps the leader needs for it in each period.
async fn start_loaded(world: &World) -> (Rc<Cluster>, u64) {
    let cluster = Cluster::start(world, Settings::plain(1 << 20)).await;
    runtime::sleep(3 * SECOND).await;
    let loaded = cluster.clone();
    cluster.operator.spawn(async move {
        let (client, file) = (loaded.operator_client(), loaded.files()[0].id);
        loop {
            let client = client.clone();
            runtime::spawn(async move {
                drop(client.call(&Locate { file, from: ChunkIndex(0), limit: 1 }).await)
            });
            runtime::sleep(PERIOD / 130).await;
        }
    });
    let cpu_time = || cluster.leader().machine.run(async { runtime::cpu_time() });
    let before = cpu_time().await;
    runtime::sleep(10 * PERIOD).await;
    let needed = (cpu_time().await - before) / 10;
    assert!(needed > PERIOD * 9 / 10, "the load needs only {needed:?} in each period");
    (cluster.clone(), needed.as_micros() as u64 / 50)
}

#[test]
fn a_leader_with_a_half_or_a_quarter_of_the_cpu_that_it_needs_hands_over_within_five_seconds() {
    for divisor in [2, 4] {
        sim_runtime::run(divisor, move |world| async move {
            let (cluster, needed) = start_loaded(&world).await;
            let (slow, began) = (cluster.leader(), runtime::now());
            slow.machine.set_cpu_quota(Some(CpuQuota { steps: needed / divisor, period: PERIOD }));
            while !world.coverage().contains_key("a starved leader transfers leadership") {
                assert!(began.elapsed() < 4 * SECOND, "it still leads, with 1/{divisor} of what it needs");
                runtime::sleep(PERIOD).await;
            }
            runtime::sleep(SECOND).await;
            assert_ne!(cluster.leader().addr, slow.addr);
        });
    }
}

/// The flood goes straight to the leader, so the followers are idle, and each begins its measurement with a whole quota.
#[test]
fn coordinators_that_all_have_half_a_core_keep_their_leader_in_a_flood() {
    sim_runtime::run(0, move |world| async move {
        let cluster = Cluster::start(&world, Settings::plain(1 << 20)).await;
        runtime::sleep(3 * SECOND).await;
        let (leader, file) = (cluster.leader().addr.clone(), cluster.files()[0].id);
        for member in &cluster.coordinators {
            member.machine.set_cpu_quota(Some(CpuQuota { steps: 1000, period: PERIOD }));
        }
        for _ in 0..16 {
            let leader = leader.clone();
            cluster.operator.spawn(async move {
                let connection = rpc::Connection::open(leader, rpc::Identity::client());
                while connection
                    .call(&Locate { file, from: ChunkIndex(0), limit: 1 }, 5 * SECOND)
                    .await
                    .is_ok()
                {}
            });
        }
        runtime::sleep(6 * SECOND).await;
        assert!(world.coverage().contains_key("a leader compares its share of CPU with the others'"));
        assert!(!world.coverage().contains_key("a starved leader transfers leadership"));
        assert_eq!(cluster.leader().addr, leader);
    });
}

#[test]
fn a_member_that_left_for_slowness_does_not_win_the_next_election() {
    for seed in 0..8 {
        sim_runtime::run(seed, move |world| async move {
            let cluster = Cluster::start(&world, Settings::plain(1 << 20)).await;
            runtime::sleep(3 * SECOND).await;
            let slow = cluster.leader();
            slow.machine.set_cpu_quota(Some(CpuQuota { steps: 31, period: PERIOD }));
            runtime::sleep(15 * SECOND).await;
            assert_ne!(cluster.leader().addr, slow.addr);
            // A follower has little to do, so a small quota needn't keep it from winning.
            slow.machine.set_cpu_quota(None);
            runtime::sleep(SECOND).await;
            cluster.leader().machine.crash();
            runtime::sleep(2 * SECOND).await;
            assert_ne!(cluster.leader().addr, slow.addr, "seed {seed}");
        });
    }
}

#[test]
#[should_panic(expected = "it hasn't noticed that it is behind")] // Known bug H1511
fn a_leader_that_is_stopped_for_half_of_every_half_second_notices_that_it_is_behind() {
    sim_runtime::run(0, move |world| async move {
        let cluster = Cluster::start(&world, Settings::plain(1 << 20)).await;
        runtime::sleep(3 * SECOND).await;
        let slow = cluster.leader();
        for _ in 0..10 {
            slow.machine.pause();
            runtime::sleep(SECOND / 4).await;
            slow.machine.resume();
            runtime::sleep(SECOND / 4).await;
        }
        let has_noticed =
            world.coverage().contains_key("a leader compares its share of CPU with the others'");
        assert!(has_noticed || cluster.leader().addr != slow.addr, "it hasn't noticed that it is behind");
    });
}
