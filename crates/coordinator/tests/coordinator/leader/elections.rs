//! What has to outlast elections, and what a client can do to cause them. The times are simulated.

use std::time::Duration;

use protocol::messages::members::ListMembers;
use protocol::messages::namespace::Stat;
use rpc::{Connection, Identity};
use sim_runtime::{DiskLatency, Machine};
use tallyfs_coordinator::Settings;
use tallyfs_coordinator::catalog::{Catalog, Stage};

use crate::leader::SECOND;
use crate::leader::cluster::{
    Cluster, FILE, addr, scripted, scripted_with_repair_delay, scripted_with_short_leases,
};

/// Too short for a leader to miss a server by itself.
const SHORT_EPOCH: Duration = Duration::from_secs(3);

fn replicas_on(catalog: &Catalog, server: &Machine) -> u64 {
    let disks = &catalog.server(catalog.server_at(&addr(server)).unwrap()).unwrap().disks;
    disks.iter().map(|disk| catalog.table().usage_of(*disk).chunks).sum()
}

impl Cluster {
    /// Gives how long that took.
    async fn hold_elections_until(&self, holds: impl Fn(&Catalog) -> bool) -> Duration {
        let began = self.world.now();
        loop {
            let (leader, _) = self.leader().await;
            runtime::sleep(SHORT_EPOCH).await;
            if holds(&self.leader().await.1) {
                return self.world.now() - began;
            }
            self.restart(&leader);
        }
    }

    /// Those of the file's first lease, once its finished chunks are in the table.
    async fn holders(&self) -> [Machine; 3] {
        self.until_catalog(|catalog| catalog.table().total().chunks >= 2).await;
        self.lease().await.1
    }
}

#[test]
fn a_dead_servers_chunks_are_copied_after_its_grace_period_however_often_the_leader_changes() {
    scripted(4, |cluster| async move {
        let [_, dead, _] = cluster.holders().await;
        dead.crash();
        let waited = cluster.hold_elections_until(|catalog| replicas_on(catalog, &dead) == 0).await;
        assert!(waited >= Settings::default().repair_delay, "{waited:?}");
    });
}

#[test]
fn a_lease_with_no_live_replica_runs_out_however_often_the_leader_changes() {
    scripted(9, |cluster| async move {
        let (lease, replicas) = cluster.lease().await;
        let crashed = cluster.world.now();
        replicas.iter().for_each(Machine::crash);
        let is_skipped = |catalog: &Catalog| {
            assert!(cluster.world.now() - crashed < 60 * SECOND, "the lease never runs out");
            catalog.lease(lease.id).unwrap().stage == Stage::Skipped
        };
        let waited = cluster.hold_elections_until(is_skipped).await;
        assert!(waited >= Settings::default().lease_duration_max(), "{waited:?}");
    });
}

#[test]
fn grace_periods_run_on_through_elections_though_most_servers_are_dead() {
    scripted_with_repair_delay(9, 8 * SECOND, |cluster| async move {
        let holders = cluster.holders().await;
        let others =
            cluster.servers.iter().filter(|it| holders.iter().all(|holder| holder.name() != it.name()));
        others.take(4).chain([&holders[1]]).for_each(Machine::crash);
        let crashed = cluster.world.now();
        let is_repaired = |catalog: &Catalog| {
            assert!(cluster.world.now() - crashed < 60 * SECOND, "the grace period never ends");
            replicas_on(catalog, &holders[1]) == 0
        };
        cluster.hold_elections_until(is_repaired).await;
    });
}

#[test]
fn an_election_does_not_lengthen_a_short_grace_period() {
    scripted_with_repair_delay(4, 8 * SECOND, |cluster| async move {
        let [_, dead, _] = cluster.holders().await;
        dead.crash();
        runtime::sleep(4 * SECOND).await;
        cluster.restart(&cluster.leader().await.0);
        runtime::sleep(10 * SECOND).await;
        assert_eq!(replicas_on(&cluster.leader().await.1, &dead), 0);
    });
}

#[test]
fn a_short_grace_period_holds_for_a_server_that_dies_with_the_leader() {
    scripted_with_repair_delay(4, SECOND, |cluster| async move {
        let [_, dead, _] = cluster.holders().await;
        dead.crash();
        cluster.restart(&cluster.leader().await.0);
        runtime::sleep(12 * SECOND).await;
        assert_eq!(replicas_on(&cluster.leader().await.1, &dead), 0);
    });
}

#[test]
fn a_copy_to_a_disk_that_turns_out_to_be_slow_is_made_elsewhere() {
    scripted_with_repair_delay(6, SECOND, |cluster| async move {
        let [_, dead, _] = cluster.holders().await;
        let nth = cluster.servers.iter().position(|it| it.name() == dead.name()).unwrap();
        // The only other server of its rack, and so the first choice for every copy.
        let slow = &cluster.servers[(nth + 3) % 6];
        slow.disk().set_latency(DiskLatency { sync: 7 * SECOND..=7 * SECOND, ..DiskLatency::default() });
        dead.crash();
        runtime::sleep(12 * SECOND).await;
        assert_eq!(replicas_on(&cluster.leader().await.1, &dead), 0);
    });
}

/// In the test above, the disk is known to have stalled before any copy is placed.
#[test]
fn a_copy_to_a_disk_that_turns_slow_once_it_has_begun_is_made_elsewhere() {
    scripted_with_repair_delay(6, SECOND, |cluster| async move {
        let [_, dead, _] = cluster.holders().await;
        let nth = cluster.servers.iter().position(|it| it.name() == dead.name()).unwrap();
        let slow = cluster.servers[(nth + 3) % 6].disk();
        let (lease, _) = cluster.lease().await;
        dead.crash();
        let deadline = runtime::now() + 12 * SECOND;
        // The seal's own copies come first, and would give the slow disk away.
        cluster.until_catalog(|it| it.lease(lease.id).is_none() && it.provisional(lease.id).is_none()).await;
        let copy_begins = async {
            while !slow.files().iter().any(|(path, _)| path.to_string_lossy().contains(store::INCOMING)) {
                runtime::sleep(SECOND / 10_000).await;
            }
        };
        runtime::timeout_at(deadline, copy_begins).await.unwrap();
        slow.set_latency(DiskLatency { sync: 7 * SECOND..=7 * SECOND, ..DiskLatency::default() });
        runtime::sleep_until(deadline).await;
        assert_eq!(replicas_on(&cluster.leader().await.1, &dead), 0);
    });
}

#[test]
fn nothing_is_copied_when_a_cluster_that_was_stopped_for_long_comes_back_bit_by_bit() {
    scripted(6, |cluster| async move {
        let late = cluster.holders().await;
        let finished_chunks = async || {
            let (_, catalog) = cluster.leader().await;
            catalog.table().pages().flat_map(|(_, rows)| rows).take(2).collect::<Vec<_>>()
        };
        let before = finished_chunks().await;
        // The first to stop is recorded as down, before it is plain that they all are stopping.
        late[2].crash();
        runtime::sleep(5 * SECOND).await;
        cluster.servers.iter().for_each(Machine::crash);
        runtime::sleep(Settings::default().repair_delay + 10 * SECOND).await;
        cluster.members.iter().for_each(|member| cluster.restart(member));
        let is_late = |server: &&Machine| late[1..].iter().any(|it| it.name() == server.name());
        cluster.servers.iter().filter(|it| !is_late(it)).for_each(|server| cluster.restart(server));
        runtime::sleep(10 * SECOND).await;
        assert_eq!(finished_chunks().await, before);
    });
}

#[test]
fn a_file_moves_on_to_other_servers_however_often_the_leader_changes() {
    scripted_with_short_leases(6, |cluster| async move {
        let (first, _) = cluster.lease().await;
        let appending = async {
            loop {
                cluster.append(1).await;
                runtime::sleep(10 * SECOND).await;
            }
        };
        tokio::select! {
            biased;
            _ = cluster.hold_elections_until(|catalog| catalog.lease(first.id).is_none()) => {}
            () = appending => {}
        }
        assert_eq!(cluster.status().await.failover_count, 0);
    });
}

#[test]
fn retention_goes_on_however_often_the_leader_changes() {
    scripted(3, |cluster| async move {
        cluster.holders().await;
        cluster.retain_for(20 * SECOND).await;
        cluster.hold_elections_until(|catalog| catalog.table().total().chunks == 0).await;
    });
}

#[test]
fn a_client_that_keeps_calling_a_follower_causes_no_election() {
    scripted(3, |cluster| async move {
        let (leader, catalog) = cluster.leader().await;
        let follower = addr(cluster.members.iter().find(|it| it.name() != leader.name()).unwrap());
        let pestering = cluster.client_machine.run(async move {
            let connection = Connection::open(follower, Identity::client());
            for _ in 0..1000 {
                let _ = connection.call(&Stat { path: FILE.parse().unwrap() }, SECOND).await;
                runtime::sleep(SECOND / 100).await;
            }
        });
        pestering.await;
        assert_eq!(cluster.leader().await.1.log_position().epoch, catalog.log_position().epoch);
    });
}

#[test]
fn a_client_that_cannot_reach_the_leader_is_served_through_a_follower_with_no_election() {
    scripted(6, |cluster| async move {
        let (leader, catalog) = cluster.leader().await;
        cluster.world.network().partition(&[leader], std::slice::from_ref(&cluster.client_machine));
        for round in 0..10 {
            let began = cluster.world.now();
            cluster.with_client(|client| async move { client.stat(FILE).await.unwrap() }).await;
            assert!(round == 0 || cluster.world.now() - began < SECOND / 10, "it tried the leader again");
            runtime::sleep(SECOND).await;
        }
        assert_eq!(cluster.leader().await.1.log_position().epoch, catalog.log_position().epoch);
        let members = cluster.with_client(|client| async move { client.call(&ListMembers).await });
        assert_eq!(members.await.unwrap().len(), 3);

        // It stays with that follower even once it could reach the leader.
        cluster.world.network().heal();
        let mut relayed = Vec::new();
        for _ in 0..10 {
            runtime::sleep(SECOND).await;
            cluster.status().await;
            relayed.push(cluster.world.coverage()["a follower relays a call"]);
        }
        assert_eq!(relayed[7] + 2, relayed[9]);
    });
}
