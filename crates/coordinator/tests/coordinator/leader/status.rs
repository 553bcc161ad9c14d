//! `status` is healthy only when the leader knows that nothing is wrong. The times are simulated.

use protocol::messages::admin::FailOver;
use protocol::messages::housekeeping::{Limits, Mode, SetLimits, SetMode};
use protocol::messages::quotas::{Resource, SetQuota};
use sim_runtime::Machine;
use tallyfs_coordinator::Settings;

use crate::leader::SECOND;
use crate::leader::cluster::{Cluster, addr, scripted};

impl Cluster {
    async fn until_healthy(&self) {
        while !self.status().await.healthy {
            runtime::sleep(SECOND).await;
        }
    }

    /// A server that holds nothing.
    async fn bystander(&self) -> &Machine {
        let (_, replicas) = self.lease().await;
        self.servers.iter().find(|it| replicas.iter().all(|replica| replica.name() != it.name())).unwrap()
    }

    pub async fn set_mode(&self, server: &Machine, mode: Mode) {
        let request = SetMode { addr: addr(server), mode };
        self.with_client(|client| async move { client.change(&request).await.unwrap() }).await;
    }
}

#[test]
fn it_is_never_healthy_while_a_dead_server_has_chunks_not_even_just_after_an_election() {
    scripted(6, |cluster| async move {
        let (_, [dead, ..]) = cluster.lease().await;
        dead.crash();
        cluster.append(1).await;
        for tenth in 0..200 {
            assert!(!cluster.status().await.healthy, "after {tenth} tenths of a second");
            if tenth % 50 == 10 {
                cluster.restart(&cluster.leader().await.0);
            }
            runtime::sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn it_names_a_server_that_is_down_and_what_is_left_of_its_grace_period() {
    scripted(6, |cluster| async move {
        let dead = cluster.bystander().await;
        dead.crash();
        runtime::sleep(90 * SECOND).await;
        cluster.restart(&cluster.leader().await.0);
        runtime::sleep(5 * SECOND).await;
        assert!(cluster.has_alarm(&format!("server {} is down", addr(dead))).await);
        assert!(cluster.has_alarm("its grace period has 3m").await, "{:?}", cluster.status().await.alarms);

        // Once nothing depends on it, it is only mentioned.
        runtime::sleep(Settings::default().repair_delay).await;
        let status = cluster.status().await;
        assert!(status.healthy && format!("{status:?}").contains(&format!("server {} is down", addr(dead))));
    });
}

#[test]
fn a_server_that_is_away_for_maintenance_and_holds_nothing_leaves_it_healthy() {
    scripted(6, |cluster| async move {
        let away = cluster.bystander().await;
        cluster.set_mode(away, Mode::Maintenance { until: runtime::wall_time() + 3600 * SECOND }).await;
        away.crash();
        runtime::sleep(10 * SECOND).await;
        assert_eq!(cluster.status().await.alarms, [""; 0]);
    });
}

#[test]
fn a_server_under_maintenance_takes_leases_only_while_appends_would_stop_without_it() {
    scripted(4, |cluster| async move {
        let (maintained, (_, [dead, ..])) = (cluster.bystander().await, cluster.lease().await);
        cluster.set_mode(maintained, Mode::Maintenance { until: runtime::wall_time() + 3600 * SECOND }).await;
        dead.crash();
        runtime::timeout(30 * SECOND, cluster.append(1)).await.unwrap();
        let (lease, _) = cluster.lease().await;
        runtime::sleep(5 * SECOND).await;
        assert_eq!(cluster.lease().await.0.id, lease.id);
        cluster.restart(&dead);
        runtime::sleep(10 * SECOND).await;
        cluster.append(1).await;
        assert_eq!(cluster.bystander().await.name(), maintained.name());
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn it_names_the_drained_server_that_appends_lack() {
    scripted(4, |cluster| async move {
        let drained = cluster.bystander().await;
        cluster.set_mode(drained, Mode::Draining).await;
        cluster.lease().await.1[0].crash();
        runtime::sleep(10 * SECOND).await;
        assert!(cluster.has_alarm(&format!("server resume {}", addr(drained))).await);
    });
}

#[test]
fn it_names_a_coordinator_that_is_down() {
    scripted(3, |cluster| async move {
        let (leader, _) = cluster.leader().await;
        let follower = cluster.members.iter().find(|it| it.name() != leader.name()).unwrap();
        follower.cut_power();
        assert!(cluster.has_alarm(&format!("coordinator {}", addr(follower))).await);
        cluster.restart(follower);
        cluster.until_healthy().await;
    });
}

#[test]
fn it_is_unhealthy_while_leases_keep_failing() {
    scripted(6, |cluster| async move {
        for _ in 0..12 {
            let moving = cluster.with_client(|client| async move {
                let path = format!("/{}", runtime::random());
                client.appender(&path).await.unwrap().append("record").await.unwrap().await.unwrap();
                client.open(&path, false).await.unwrap().file
            });
            let file = moving.await;
            let lease = cluster.leader().await.1.current_leases(file).next().unwrap().lease.id;
            cluster
                .with_client(|client| async move { client.call(&FailOver { lease }).await.unwrap() })
                .await;
            runtime::sleep(2 * SECOND).await;
        }
        assert!(cluster.has_alarm("12 failovers").await, "{:?}", cluster.status().await.alarms);
        cluster.restart(&cluster.leader().await.0);
        runtime::sleep(3 * SECOND).await;
        assert!(cluster.has_alarm("failovers").await);
        cluster.until_healthy().await;
    });
}

#[test]
fn it_is_unhealthy_while_a_quota_has_everybodys_new_files_refused() {
    scripted(3, |cluster| async move {
        for (resource, word) in [(Resource::Names, "names"), (Resource::Leases, "leases")] {
            for most in [1, 100] {
                let quota = SetQuota { resource, cluster: Some(most), per_token: None };
                cluster.with_client(async move |client| client.change(&quota).await.unwrap()).await;
                assert_eq!(cluster.has_alarm(&format!("quota of {most} {word}")).await, most == 1);
            }
        }
    });
}

#[test]
fn it_says_when_repair_is_stuck() {
    scripted(6, |cluster| async move {
        let limits = SetLimits(Limits { cluster: Some(0), ..Limits::default() });
        cluster.with_client(|client| async move { client.change(&limits).await.unwrap() }).await;
        cluster.set_mode(&cluster.lease().await.1[0], Mode::Draining).await;
        runtime::sleep(10 * SECOND).await;
        assert!(cluster.has_alarm("a limit is zero").await);
    });
}

#[test]
fn it_names_a_lease_that_is_long_unsealed_and_advises_no_trim_while_its_servers_may_return() {
    scripted(6, |cluster| async move {
        let (_, replicas) = cluster.lease().await;
        replicas.iter().for_each(Machine::pause);
        runtime::sleep(10 * SECOND).await;
        for _ in 0..2 {
            assert!(cluster.has_alarm("can't be sealed").await && !cluster.has_alarm("trim").await);
            runtime::sleep(30 * SECOND).await;
        }
    });
}

#[test]
fn it_advises_no_trim_of_a_lost_lease_that_has_intact_chunks_before_it() {
    scripted(9, |cluster| async move {
        let (_, first) = cluster.lease().await;
        for server in &first {
            cluster.set_mode(server, Mode::Maintenance { until: runtime::wall_time() + 3600 * SECOND }).await;
        }
        runtime::sleep(3 * SECOND).await;
        cluster.append(1).await;
        let (_, replicas) = cluster.lease().await;
        replicas.iter().for_each(Machine::crash);
        replicas.iter().for_each(|replica| replica.disk().wipe());
        replicas.iter().for_each(|replica| cluster.restart(replica));
        runtime::sleep(20 * SECOND).await;
        assert!(cluster.has_alarm("is lost").await && !cluster.has_alarm("trim").await);
    });
}
