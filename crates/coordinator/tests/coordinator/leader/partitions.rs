//! Cuts that leave someone waiting on silence. The times are simulated.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::messages::housekeeping::Mode;
use sim_runtime::Machine;

use crate::leader::SECOND;
use crate::leader::cluster::{Cluster, FILE, addr, scripted};

impl Cluster {
    pub async fn time_an_append(&self) -> Duration {
        let began = self.world.now();
        self.append(1).await;
        self.world.now() - began
    }

    fn isolate(&self, side: &[Machine]) {
        let everyone = self.members.iter().chain(&self.servers).chain([&self.client_machine]);
        let rest: Vec<_> =
            everyone.filter(|it| side.iter().all(|other| other.name() != it.name())).cloned().collect();
        self.world.network().partition(side, &rest);
    }
}

#[test]
fn a_client_that_is_cut_off_from_its_primary_gets_another_within_a_second() {
    scripted(6, |cluster| async move {
        let (_, [primary, ..]) = cluster.lease().await;
        cluster.world.network().partition(&[primary], std::slice::from_ref(&cluster.client_machine));
        let stall = cluster.time_an_append().await;
        assert!(stall < SECOND, "{stall:?}");
        cluster.assert_nothing_is_lost().await;
    });
}

/// Has a new client append while the primary is paused. If `is_cut_off`, the primary then resumes, cut off from that client
/// in the middle of their handshake. Gives how long the append took.
async fn stall_of_a_new_client(cluster: &Cluster, is_cut_off: bool) -> Duration {
    let (machine, members) = (cluster.world.machine("new"), cluster.members.iter().map(addr));
    let connecting = client::Client::connect(members.collect::<Vec<_>>());
    let appender = machine.run(async { connecting.await.unwrap().appender(FILE).await.unwrap() }).await;
    let ((_, [primary, ..]), began) = (cluster.lease().await, cluster.world.now());
    primary.pause();
    let appending = machine.spawn(async move { appender.append(&b"r"[..]).await.unwrap().await });
    if is_cut_off {
        runtime::sleep(SECOND / 50).await;
        cluster.world.network().partition(std::slice::from_ref(&primary), &[machine]);
        primary.resume();
    }
    appending.await.unwrap().unwrap();
    primary.resume();
    cluster.world.now() - began
}

/// No other node can tell that anything is wrong with the second.
#[test]
fn a_new_client_leaves_a_primary_that_accepts_its_connection_and_then_is_paused_or_cut_off() {
    scripted(6, |cluster| async move {
        for is_cut_off in [false, true] {
            let stall = stall_of_a_new_client(&cluster, is_cut_off).await;
            assert!(stall < SECOND, "{stall:?}");
        }
    });
}

#[test]
fn a_client_that_is_cut_off_in_a_handshake_gets_another_primary_within_a_second() {
    scripted(6, |cluster| async move {
        let stall = stall_of_a_new_client(&cluster, true).await;
        assert!(stall < SECOND, "a cut in a handshake stalled a writer for {stall:?}");
    });
}

/// A server is patient with the first keepalive on a new connection, which a paused peer's machine still accepts.
#[test]
fn a_first_lease_that_is_given_to_a_paused_or_dead_server_is_left_within_a_second() {
    scripted(9, |cluster| async move {
        let mut slowest = Duration::ZERO;
        for (nth, server) in cluster.servers.iter().enumerate() {
            if nth % 3 == 0 {
                server.crash()
            } else {
                server.pause()
            }
            let appending = cluster.with_client(|client| async move {
                let began = runtime::now();
                let append = async |file| {
                    let appender = client.appender(&format!("/{nth}/{file}")).await.unwrap();
                    appender.append(&b"r"[..]).await.unwrap().await.unwrap();
                };
                futures::future::join_all((0..3).map(append)).await;
                began.elapsed()
            });
            slowest = slowest.max(appending.await);
            if nth % 3 == 0 {
                cluster.restart(server)
            } else {
                server.resume()
            }
            runtime::sleep(5 * SECOND).await;
        }
        assert!(slowest > SECOND / 4, "no lease was given to a paused server");
        assert!(slowest < SECOND, "{slowest:?}");
    });
}

#[test]
fn losing_the_leader_along_with_the_primary_costs_little_more_than_an_election() {
    scripted(6, |cluster| async move {
        let ((leader, _), (_, [primary, ..])) = (cluster.leader().await, cluster.lease().await);
        cluster.isolate(&[leader, primary]);
        let stall = cluster.time_an_append().await;
        assert!(stall < SECOND * 3 / 2, "{stall:?}");
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn a_leader_that_only_one_server_can_reach_transfers_leadership() {
    scripted(6, |cluster| async move {
        cluster.world.network().partition(&[cluster.leader().await.0], &cluster.servers[1..]);
        for _ in 0..30 {
            runtime::sleep(SECOND).await;
            let stall = cluster.time_an_append().await;
            assert!(stall < 5 * SECOND, "{stall:?}");
        }
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn a_leader_that_one_of_only_three_servers_cannot_reach_transfers_leadership() {
    scripted(3, |cluster| async move {
        cluster.world.network().partition(&[cluster.leader().await.0], &cluster.servers[..1]);
        for _ in 0..30 {
            runtime::sleep(SECOND).await;
            let appending = runtime::timeout(15 * SECOND, cluster.append(1));
            assert!(appending.await.is_ok(), "one cut link stops appends");
        }
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn a_leader_stays_when_one_server_that_can_be_spared_cannot_reach_it() {
    scripted(4, |cluster| async move {
        let (leader, catalog) = cluster.leader().await;
        cluster.world.network().partition(&[leader], &cluster.servers[..1]);
        runtime::sleep(30 * SECOND).await;
        assert_eq!(cluster.leader().await.1.log_position().epoch, catalog.log_position().epoch);
    });
}

/// After each transfer the old leader turns every server away once, and of so many servers a few come late.
#[test]
fn one_transfer_leads_to_no_more_though_hardly_any_of_many_servers_is_in_service() {
    scripted(150, |cluster| async move {
        for server in &cluster.servers[3..] {
            cluster.set_mode(server, Mode::Maintenance { until: runtime::wall_time() + 600 * SECOND }).await;
        }
        cluster.servers[0].crash();
        let epoch = async || cluster.leader().await.1.log_position().epoch;
        let first = epoch().await;
        cluster.world.network().partition(&[cluster.leader().await.0], &cluster.servers[1..2]);
        cluster.until_catalog(|catalog| catalog.log_position().epoch != first).await;
        cluster.world.network().heal();
        let second = epoch().await;
        runtime::sleep(10 * SECOND).await;
        assert_eq!(epoch().await, second, "leadership goes round");
    });
}

#[test]
fn a_client_that_cannot_reach_the_leader_carries_on_through_a_failover() {
    scripted(6, |cluster| async move {
        let ((leader, _), (_, [primary, ..])) = (cluster.leader().await, cluster.lease().await);
        cluster.world.network().partition(&[leader], std::slice::from_ref(&cluster.client_machine));
        primary.crash();
        let stall = cluster.time_an_append().await;
        assert!(stall < 15 * SECOND, "{stall:?}");
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn a_leader_stays_when_the_servers_are_down_for_everyone() {
    scripted(3, |cluster| async move {
        let epoch = cluster.leader().await.1.log_position().epoch;
        cluster.servers.iter().for_each(Machine::crash);
        runtime::sleep(30 * SECOND).await;
        assert_eq!(cluster.leader().await.1.log_position().epoch, epoch);
    });
}

#[test]
fn a_second_removal_waits_for_the_lease_that_the_first_left_running() {
    scripted(6, |cluster| async move {
        let (_, replicas) = cluster.lease().await;
        cluster.world.network().partition(&replicas, &cluster.members);
        let removing = cluster.with_client(|client| async move {
            assert!(runtime::timeout(SECOND, client.remove(FILE, false)).await.is_err());
            client.remove(FILE, false).await
        });
        assert!(matches!(removing.await, Err(client::Error::NotFound(_))));
        assert!(cluster.try_append().await.is_err());
    });
}

#[test]
fn a_lease_leaves_its_only_rack_once_there_are_others() {
    scripted(9, |cluster| async move {
        let rack_of = |machine: &Machine| {
            cluster.servers.iter().position(|it| it.name() == machine.name()).unwrap() % 3
        };
        let racks = async || cluster.lease().await.1.iter().map(rack_of).collect::<BTreeSet<_>>().len();
        let others: Vec<_> = cluster.servers.iter().filter(|server| rack_of(server) != 0).collect();
        others.iter().for_each(|server| server.pause());
        runtime::sleep(5 * SECOND).await;
        cluster.append(1).await;
        assert_eq!(racks().await, 1);

        others.iter().for_each(|server| server.resume());
        runtime::sleep(10 * SECOND).await;
        cluster.append(1).await;
        assert!(racks().await > 1);
        cluster.assert_nothing_is_lost().await;
    });
}
