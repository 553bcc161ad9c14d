//! What the leader does about each kind of fault, as scripted tests on a simulated cluster.

mod ages;
mod cluster;
mod creations;
mod elections;
mod floods;
mod full_follower_logs;
mod heartbeats;
mod late_heartbeats;
mod losses;
mod partitions;
mod power_cuts;
mod status;
mod width;

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{FILE, addr, scripted, scripted_with_short_leases};
use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::Cause;
use protocol::messages::housekeeping::GetRepairInfo;
use sim_runtime::DiskLatency;
use tallyfs_coordinator::catalog::Stage;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_killed_primary_costs_one_failover_and_no_records() {
    scripted(6, |cluster| async move {
        let (_, [primary, ..]) = cluster.lease().await;
        primary.crash();
        cluster.append(20).await;
        let failovers = cluster.status().await.failovers;
        let causes: Vec<_> =
            failovers.into_iter().map(|failover| (failover.reason, failover.suspect)).collect();
        assert_eq!(causes, [(Reason::Reported(Cause::Gone), Some(addr(&primary)))]);
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn a_paused_primary_is_sealed_without_being_waited_for() {
    scripted(6, |cluster| async move {
        let (_, [primary, ..]) = cluster.lease().await;
        primary.pause();
        cluster.append(20).await;
        primary.resume();
        cluster.append(20).await;
        runtime::sleep(5 * SECOND).await;
        assert_eq!(cluster.status().await.failover_count, 1, "its failure reports on waking were believed");
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn a_lease_outlives_an_election() {
    scripted(6, |cluster| async move {
        let (before, _) = cluster.lease().await;
        cluster.leader().await.0.crash();
        for _ in 0..20 {
            cluster.append(5).await;
            runtime::sleep(SECOND).await;
        }
        let (after, _) = cluster.lease().await;
        assert!(after.id == before.id && after.limit > before.limit);
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn a_new_leader_finishes_the_failover_that_the_old_one_began() {
    scripted(6, |cluster| async move {
        let (lease, replicas) = cluster.lease().await;
        let (leader, _) = cluster.leader().await;
        replicas.iter().for_each(|replica| cluster.world.network().raise_firewall(&leader, replica));
        replicas[0].crash();
        cluster.until_catalog(|catalog| catalog.lease(lease.id).is_some_and(|it| !it.stage.is_open())).await;
        leader.crash();
        cluster.append(20).await;
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn appends_go_on_past_a_lease_with_no_live_replica_but_only_once_it_has_run_out() {
    skip_a_lease_and_then_wipe_replica::<1>();
    skip_a_lease_and_then_wipe_replica::<2>();
}

fn skip_a_lease_and_then_wipe_replica<const SLOT: usize>() {
    scripted(6, |cluster| async move {
        let (lease, replicas) = cluster.lease().await;
        let cut = cluster.world.now();
        replicas.iter().for_each(|replica| replica.crash());
        cluster.append(20).await;
        assert!(
            cluster.world.now() - cut >= 10 * SECOND - 2 * SECOND,
            "renewed a second or so before the crash"
        );
        assert!(cluster.lease().await.0.first >= lease.limit);
        assert!(cluster.status().await.alarms.iter().any(|alarm| alarm.contains("can't be sealed")));

        // Two restarted servers can't speak for the third, however long it is silent.
        replicas[SLOT].disk().wipe();
        replicas[..2].iter().for_each(|replica| cluster.restart(replica));
        runtime::sleep(30 * SECOND).await;
        assert_eq!(cluster.leases().await[0].stage, Stage::Skipped);

        cluster.restart(&replicas[2]);
        cluster.until_catalog(|catalog| catalog.lease(lease.id).is_none()).await;
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn no_append_succeeds_after_a_removal_even_at_servers_that_never_heard_of_it() {
    scripted(6, |cluster| async move {
        let (_, replicas) = cluster.lease().await;
        cluster.world.network().partition(&replicas, &cluster.members);
        cluster.append(1).await;
        cluster.with_client(|client| async move { client.remove(FILE, false).await.unwrap() }).await;
        assert!(cluster.try_append().await.is_err());
    });
}

#[test]
fn a_busy_file_is_handed_from_lease_to_lease_with_no_failover() {
    scripted_with_short_leases(6, |cluster| async move {
        let (first, _) = cluster.lease().await;
        while cluster.lease().await.0.id == first.id {
            cluster.append(1).await;
            runtime::sleep(SECOND).await;
        }
        cluster.append(5).await;
        let status = cluster.status().await;
        assert!(status.healthy && status.failover_count == 0, "{status:?}");
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn a_file_finds_the_one_primary_that_its_client_can_reach() {
    scripted(6, |cluster| async move {
        let (_, replicas) = cluster.lease().await;
        let reachable = cluster
            .servers
            .iter()
            .find(|it| replicas.iter().all(|replica| replica.name() != it.name()))
            .unwrap();
        for server in cluster.servers.iter().filter(|server| server.name() != reachable.name()) {
            cluster.world.network().cut(&cluster.client_machine, server);
        }
        cluster.append(20).await;
        assert_eq!(cluster.lease().await.0.primary().addr, addr(reachable));
    });
}

#[test]
fn a_file_finds_three_servers_without_the_one_that_reports_everyone() {
    scripted(4, |cluster| async move {
        let (_, [deaf, ..]) = cluster.lease().await;
        cluster.servers.iter().for_each(|other| cluster.world.network().cut(other, &deaf));
        let mut seconds_seated = 0;
        for _ in 0..60 {
            cluster.append(1).await;
            runtime::sleep(SECOND).await;
            let replicas = cluster.leases().await.into_iter().flat_map(|grant| grant.lease.replicas);
            seconds_seated += replicas.filter(|replica| replica.addr == addr(&deaf)).count();
        }
        // A hand-over may try it again, once: if it is alone in its rack, nothing else brings back three racks.
        assert!(seconds_seated <= 1);
        // Even if that was in the last second, the file leaves it again.
        cluster.append(1).await;
        assert!(cluster.lease().await.1.iter().all(|replica| replica.name() != deaf.name()));
        assert!(cluster.status().await.failover_count < 10);
    });
}

#[test]
fn appends_wait_for_a_third_server_and_status_says_why() {
    scripted(3, |cluster| async move {
        cluster.servers[1].crash();
        cluster.until_catalog(|catalog| catalog.leases().next().is_none()).await;
        assert!(cluster.status().await.alarms.iter().any(|alarm| alarm.contains("three healthy servers")));
        cluster.restart(&cluster.servers[1]);
        cluster.append(20).await;
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn coordinators_restored_from_a_backup_stop_and_raise_an_alarm() {
    scripted(6, |cluster| async move {
        let backups: Vec<_> = cluster.members.iter().map(|member| member.disk().image()).collect();
        cluster.lease().await.1[0].crash();
        cluster.append(20).await;
        for (member, backup) in cluster.members.iter().zip(&backups) {
            member.crash();
            member.disk().restore(backup);
        }
        cluster.members.iter().for_each(|member| cluster.restart(member));
        while !cluster.status().await.alarms.iter().any(|alarm| alarm.contains("lost history")) {
            runtime::sleep(SECOND / 10).await;
        }
        // The alarm shows before the entry that records it is committed.
        cluster.until_catalog(|catalog| catalog.lost_position().is_some()).await;
        let stopped_at = cluster.leader().await.1.log_position();
        assert!(
            cluster.with_client(|client| async move { client.make_directory("/new").await }).await.is_err()
        );
        runtime::sleep(100 * SECOND).await;
        assert_eq!(cluster.leader().await.1.log_position(), stopped_at);
    });
}

#[test]
fn a_slow_disk_is_left_behind_but_a_slow_cluster_is_left_alone() {
    scripted(6, |cluster| async move {
        let slow = DiskLatency { sync: SECOND..=2 * SECOND, ..DiskLatency::default() };
        let (first, [_, laggard, _]) = cluster.lease().await;
        laggard.disk().set_latency(slow);
        while cluster.lease().await.0.id == first.id {
            cluster.append(1).await;
        }
        let failover = cluster.status().await.failovers.remove(0);
        assert_eq!(
            (failover.reason, failover.suspect),
            (Reason::Reported(Cause::DiskSilent), Some(addr(&laggard)))
        );

        // Any three servers include a slow one now, so moving gains nothing.
        let erratic = DiskLatency { sync: SECOND / 100..=2 * SECOND, ..DiskLatency::default() };
        cluster.servers[..4].iter().for_each(|server| server.disk().set_latency(erratic.clone()));
        let until = cluster.world.now() + 300 * SECOND;
        while cluster.world.now() < until {
            cluster.append(1).await;
        }
        let failovers = cluster.status().await.failover_count;
        assert!(failovers < 20, "{failovers} in five minutes");
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn replication_stats_count_the_chunks_that_a_lease_in_two_racks_of_three_leaves_to_spread() {
    scripted(6, |cluster| async move {
        let rack = [&cluster.servers[0], &cluster.servers[3]];
        rack.iter().for_each(|server| server.crash());
        cluster.append(20).await;
        rack.iter().for_each(|server| cluster.restart(server));
        runtime::sleep(10 * SECOND).await;

        cluster.append(20).await;
        runtime::sleep(3 * SECOND).await;
        let replication = async || {
            cluster.with_client(|it| async move { it.call(&GetRepairInfo).await.unwrap().replication }).await
        };
        while replication().await.to_spread > 0 {
            runtime::sleep(SECOND / 10).await;
        }
        let (_, catalog) = cluster.leader().await;
        for row in catalog.table().pages().flat_map(|(_, rows)| rows) {
            let rack = |disk| &catalog.server(catalog.disk(disk).server).unwrap().rack;
            assert_eq!(row.holders.iter().map(rack).collect::<BTreeSet<_>>().len(), 3, "chunk {}", row.index);
        }
    });
}
