//! A client's flood must not hold up seals, whichever members are slow to take their snapshots. The times are simulated.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::messages::namespace::{Creation, MakeDirectory};
use protocol::{FilePath, Nonce};
use rpc::{Connection, Identity};
use sim_runtime::{DiskLatency, Machine};
use tallyfs_coordinator::Config;

use crate::leader::cluster::{Cluster, addr, scripted_with_config};

const SECOND: Duration = Duration::from_secs(1);

/// The shipped sizes divided by 100. With `SLOW_CALL`, a catalog of 20 MB takes about as long to save as one of 2 GB.
fn config() -> Config {
    let mut config = Config::default();
    config.consensus.log_bytes_max /= 100;
    config.consensus.snapshot_after_bytes /= 100;
    config.consensus.segment_bytes /= 100;
    config.consensus.piece_bytes /= 100;
    config
}

const SLOW_CALL: Duration = Duration::from_millis(7);

/// Keeps 100 requests in flight that each make new directories.
fn flood(cluster: &Cluster, leader: &Machine) {
    let leader = addr(leader);
    cluster.world.machine("flooder").spawn(async move {
        let connection = Connection::open(leader, Identity::client());
        let sending = (0..100).map(async |_| {
            while !connection.is_closed() {
                let path: FilePath = format!("/{:0255}", runtime::random()).repeat(15).parse().unwrap();
                drop(
                    connection
                        .send(
                            &MakeDirectory { creation: Creation::regardless(Nonce(runtime::random())), path },
                            &[],
                        )
                        .await,
                );
            }
        });
        join_all(sending).await;
    });
}

/// Kills the primary every few seconds, and times the next append.
async fn expect_quick_failovers(cluster: Rc<Cluster>, is_flooded: bool, is_leader_slow_too: bool) {
    let (leader, _) = cluster.leader().await;
    for member in cluster.members.iter().filter(|it| is_leader_slow_too || it.name() != leader.name()) {
        member.disk().set_latency(DiskLatency { call: SLOW_CALL..=SLOW_CALL, ..DiskLatency::default() });
    }
    if is_flooded {
        flood(&cluster, &leader);
    }
    let mut stalls = Vec::new();
    for _ in 0..10 {
        runtime::sleep(5 * SECOND).await;
        cluster.append(1).await;
        let (_, [primary, ..]) = cluster.lease().await;
        primary.crash();
        let began = runtime::now();
        cluster.append(1).await;
        stalls.push(began.elapsed());
        cluster.restart(&primary);
    }
    let refusals = cluster.world.coverage().get("a follower's log is full").copied().unwrap_or(0);
    assert!(
        stalls.iter().all(|stall| *stall < 2 * SECOND),
        "failovers took {stalls:.1?}, and full followers refused entries {refusals} times"
    );
}

#[test]
fn slow_snapshots_hold_up_no_seal_without_a_flood() {
    scripted_with_config(config(), |cluster| expect_quick_failovers(cluster, false, true));
}

#[test]
fn a_flood_holds_up_no_seal_if_every_member_is_slow_to_take_snapshots() {
    scripted_with_config(config(), |cluster| expect_quick_failovers(cluster, true, true));
}

#[test]
fn a_flood_holds_up_no_seal_if_only_the_followers_are_slow_to_take_snapshots() {
    scripted_with_config(config(), |cluster| expect_quick_failovers(cluster, true, false));
}
