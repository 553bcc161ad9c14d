//! The faults of the network that every site meets: reused IP addresses, a wrong MTU and firewalls. The times are simulated.

use std::rc::Rc;
use std::time::Duration;

use protocol::messages::admin::{ClusterStatus, Status};
use protocol::messages::members::{Condition, ListMembers, Role};
use runtime::{now, sleep};
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);

fn tell(settings: Settings, story: impl AsyncFn(&Rc<Cluster>) + Copy + 'static) {
    for seed in 0..4 {
        let settings = settings.clone();
        Story::on(settings).seed(seed).run(async move |cluster| {
            append(&cluster, 1).await;
            story(&cluster).await;
            cluster.world.network().heal();
            cluster.run_liveness_phase().await;
        });
    }
}

fn plain() -> Settings {
    Settings::plain(1 << 20)
}

/// Appends a record to each file from a new client, and gives the time that this took.
async fn append(cluster: &Rc<Cluster>, bytes: usize) -> Duration {
    let (began, client) = (now(), cluster.client());
    for file in cluster.files() {
        let appender = client.appender(&file.path).await.unwrap();
        cluster.append(&appender, vec![b'r'; bytes].into()).await.unwrap().await.unwrap();
    }
    began.elapsed()
}

async fn status(cluster: &Cluster) -> ClusterStatus {
    cluster.operator_client().call(&Status).await.unwrap()
}

/// Restarts the nodes, each on the IP address of the next. Their names are right again after two seconds.
async fn swap_addresses(cluster: &Cluster, nodes: &[Rc<Node>]) {
    let network = cluster.world.network();
    for (node, next) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
        node.stop(Stop::Crash);
        network.set_stale_name(&node.machine, Some(&next.machine));
    }
    nodes.iter().for_each(|node| node.restart());
    sleep(2 * SECOND).await;
    network.heal();
}

fn followers(cluster: &Cluster) -> Vec<Rc<Node>> {
    cluster.coordinators.iter().filter(|it| it.addr != cluster.leader().addr).cloned().collect()
}

#[test]
fn coordinators_that_restart_on_each_others_addresses_all_take_the_log_again() {
    for count in [2, 3] {
        tell(Settings { coordinators: 5, secured: true, ..plain() }, async move |cluster| {
            swap_addresses(cluster, &followers(cluster)[..count]).await;
            sleep(45 * SECOND).await;
            append(cluster, 1).await;
            let members = cluster.operator_client().call(&ListMembers).await.unwrap();
            assert!(
                members.iter().all(|it| it.condition == Condition::Up && it.role != Role::Learner),
                "{members:?}"
            );
        });
    }
}

#[test]
fn another_members_answer_is_no_proof_that_a_disk_is_gone() {
    tell(Settings { coordinators: 5, ..plain() }, async |cluster| {
        let [moved, other, ..] = &followers(cluster)[..] else { panic!("there are four followers") };
        moved.stop(Stop::Crash);
        cluster.world.network().set_stale_name(&moved.machine, Some(&other.machine));
        moved.restart();
        sleep(10 * SECOND).await;
        let members = cluster.operator_client().call(&ListMembers).await.unwrap();
        let member = members.iter().find(|it| it.addr == moved.addr).unwrap();
        assert_eq!((member.condition, member.role), (Condition::Unreachable, Role::Voter));
    });
}

#[test]
fn servers_that_restart_on_each_others_addresses_have_their_leases_sealed() {
    tell(Settings { files: 4, ..plain() }, async |cluster| {
        swap_addresses(cluster, &cluster.servers).await;
        sleep(10 * SECOND).await;
        let status = status(cluster).await;
        assert_eq!(status.unsealed_leases, 0, "{:?}", status.alarms);
        assert!(append(cluster, 1).await < SECOND);
    });
}

#[test]
fn a_client_that_reached_a_follower_by_the_leaders_name_finds_the_leader() {
    tell(plain(), async |cluster| {
        let (network, client) = (cluster.world.network(), cluster.client());
        network.set_stale_name(&cluster.leader().machine, Some(&followers(cluster)[0].machine));
        let correcting = async {
            sleep(2 * SECOND).await;
            network.heal();
        };
        futures::join!(client.call(&Status), correcting).0.unwrap();
        // A follower would relay for a client that still had the wrong connection, but only a leader answers this.
        client.call(&protocol::messages::members::FindLeader).await.unwrap();
    });
}

#[test]
fn a_coordinator_that_answers_polls_but_gets_no_entries_is_an_alarm() {
    tell(plain(), async |cluster| {
        let follower = followers(cluster).remove(0);
        cluster.world.network().limit_packets(&follower.machine, Some(200));
        // The simulator splits some writes, so the entry is many times the limit.
        cluster.client().open(&format!("/{}", "long".repeat(60)).repeat(12), true).await.unwrap();
        sleep(15 * SECOND).await;
        let ClusterStatus { alarms, .. } = status(cluster).await;
        let alarm = format!("{} is running, but is taking no log entries", follower.addr);
        assert!(alarms.iter().any(|it| it.contains(&alarm)), "{alarms:?}");
        cluster.world.network().heal();
        sleep(5 * SECOND).await;
        assert!(status(cluster).await.healthy);
    });
}

fn replicas(cluster: &Cluster) -> [Rc<Node>; 3] {
    cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap())
}

/// Keeps every other machine from calling the node, which can still call them.
fn close_port(cluster: &Cluster, node: &Node) {
    for caller in cluster.nodes().map(|it| &it.machine).chain([&cluster.operator]) {
        cluster.world.network().raise_firewall(caller, &node.machine);
    }
}

#[test]
fn a_replica_that_drops_large_packets_loses_its_lease_and_counts_as_down() {
    for slot in [0, 1] {
        tell(plain(), async move |cluster| {
            let faulty = replicas(cluster)[slot].clone();
            cluster.world.network().limit_packets(&faulty.machine, Some(1500));
            let took = append(cluster, 10_000).await;
            assert!(took < 6 * SECOND, "{took:?}");
            sleep(15 * SECOND).await;
            let ClusterStatus { alarms, servers_up, .. } = status(cluster).await;
            assert_eq!(servers_up, 5);
            assert!(
                alarms.iter().any(|it| it.contains(&*faulty.addr) && it.contains("carries no data")),
                "{alarms:?}"
            );
        });
    }
}

#[test]
fn a_server_behind_a_firewall_gets_no_lease_and_is_repaired_after_a_grace_period_that_outlasts_an_election() {
    let mut settings = Settings { files: 8, ..plain() };
    settings.cluster.repair_delay = 60 * SECOND;
    tell(settings, async |cluster| {
        let hidden = replicas(cluster)[0].clone();
        while status(cluster).await.open_leases > 0 {
            sleep(10 * SECOND).await;
        }
        close_port(cluster, &hidden);
        sleep(45 * SECOND).await;
        let before = status(cluster).await;
        assert!(!before.healthy && before.servers_up == 5 && before.under_replicated > 0, "{before:?}");

        cluster.leader().terminate.notify_waiters();
        sleep(45 * SECOND).await;
        append(cluster, 1).await;
        let after = status(cluster).await;
        assert!(!after.healthy && after.under_replicated == 0, "{after:?}");
        assert_eq!(after.failover_count, before.failover_count);

        cluster.world.network().heal();
        sleep(10 * SECOND).await;
        assert_eq!(status(cluster).await.servers_up, 6);
    });
}

#[test]
fn servers_that_are_all_behind_firewalls_count_as_down_unless_only_the_leader_says_so() {
    for (coordinators, servers_up) in [(3, 0), (1, 6)] {
        tell(Settings { coordinators, ..plain() }, async move |cluster| {
            cluster.servers.iter().for_each(|server| close_port(cluster, server));
            sleep(40 * SECOND).await;
            let status = status(cluster).await;
            assert_eq!(status.servers_up, servers_up);
            assert!(status.alarms.iter().any(|it| it.contains("move data to")), "{status:?}");
        });
    }
}

#[test]
fn observers_that_can_call_no_server_condemn_none() {
    tell(plain(), async |cluster| {
        for (observer, server) in
            cluster.servers[..2].iter().flat_map(|it| [it].into_iter().cycle().zip(&cluster.servers))
        {
            cluster.world.network().raise_firewall(&observer.machine, &server.machine);
        }
        for _ in 0..60 {
            sleep(SECOND).await;
            assert_eq!(status(cluster).await.servers_up, 6);
        }
        cluster.world.network().heal();
        for server in &cluster.servers {
            cluster.world.network().raise_firewall(&cluster.leader().machine, &server.machine);
        }
        sleep(40 * SECOND).await;
        assert_eq!(status(cluster).await.servers_up, 6);
    });
}

#[test]
fn servers_that_only_the_coordinators_can_reach_stay_down_until_their_peers_can_too() {
    tell(plain(), async |cluster| {
        for caller in &cluster.servers {
            cluster
                .servers
                .iter()
                .for_each(|it| cluster.world.network().raise_firewall(&caller.machine, &it.machine));
        }
        sleep(30 * SECOND).await;
        for _ in 0..30 {
            sleep(SECOND).await;
            assert_eq!(status(cluster).await.servers_up, 0);
        }
    });
}
