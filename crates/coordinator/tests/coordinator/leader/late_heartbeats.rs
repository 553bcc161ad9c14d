//! A leader that is late with heartbeats' replies gets no more work for it, and blames no server.

use std::time::Duration;

use protocol::messages::admin::{FailOver, Reason};
use sim_runtime::Machine;
use tallyfs_coordinator::Config;

use crate::leader::cluster::{Cluster, scripted, scripted_with_config};

const SECOND: Duration = Duration::from_secs(1);

/// With this, pausing the followers holds up each heartbeat for as long as a test likes, and causes no election.
fn slow_to_elect() -> Config {
    let consensus = consensus::Config {
        election_timeout_min: 6 * SECOND,
        election_timeout_max: 7 * SECOND,
        check_quorum_timeout: 10 * SECOND,
        reply_lifetime: 20 * SECOND,
        ..Default::default()
    };
    Config { consensus, ..Config::default() }
}

async fn leader_and_followers(cluster: &Cluster) -> (Machine, Vec<Machine>) {
    let (leader, _) = cluster.leader().await;
    let followers = cluster.members.iter().filter(|it| it.name() != leader.name()).cloned().collect();
    (leader, followers)
}

async fn fail_over(cluster: &Cluster) {
    let lease = cluster.lease().await.0.id;
    cluster.with_client(async move |client| client.call(&FailOver { lease }).await.unwrap()).await;
}

#[test]
fn servers_wait_for_late_replies_and_are_not_called_missing_meanwhile() {
    scripted_with_config(slow_to_elect(), |cluster| async move {
        runtime::sleep(5 * SECOND).await;
        let (leader, followers) = leader_and_followers(&cluster).await;
        let network = cluster.world.network();
        let connections =
            || Vec::from_iter(cluster.servers.iter().map(|it| network.connections(it, &leader)));
        let before = connections();
        followers.iter().for_each(Machine::pause);
        runtime::sleep(5 * SECOND).await;
        followers.iter().for_each(Machine::resume);
        cluster.append(20).await;
        assert_eq!(connections(), before, "a server gave up on its heartbeat");
        let status = cluster.status().await;
        assert_eq!((status.servers_up, status.failovers), (cluster.servers.len(), vec![]));
    });
}

/// The firewall stands for a queue in which one server's heartbeats wait, while the leader's own calls to it get through.
#[test]
fn a_leader_that_is_behind_does_not_blame_a_server_that_answers() {
    scripted(3, |cluster| async move {
        runtime::sleep(5 * SECOND).await;
        let (leader, followers) = leader_and_followers(&cluster).await;
        let network = cluster.world.network();
        followers.iter().for_each(|it| network.set_delay(it, SECOND / 5));
        runtime::sleep(2 * SECOND).await;
        network.raise_firewall(&cluster.servers[0], &leader);
        fail_over(&cluster).await;
        runtime::sleep(SECOND * 3 / 2).await;
        network.lower_firewall(&cluster.servers[0], &leader);
        cluster.append(5).await;
        let failovers = cluster.status().await.failovers;
        assert!(failovers.iter().all(|it| it.reason != Reason::LeaseUnacknowledged), "{failovers:?}");
    });
}
