//! Look-ups while one coordinator is starved of CPU for good.

use std::time::Duration;

use client::Client;
use protocol::ChunkIndex;
use protocol::messages::layout::Locate;
use sim_runtime::CpuQuota;
use tallyfs_sim::{Cluster, Settings};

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
