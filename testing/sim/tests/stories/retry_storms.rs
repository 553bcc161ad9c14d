//! Many writers that all need the leader at once, after an outage. The leader has ample time for the work that they need
//! done, but only if it isn't buried under their retries. A crowd that opens its files at once, or that starts cold, is here too.
//!
//! The nodes are started here, and not by `Cluster`, whose checkers are too slow for thousands of records.

mod cold_starts;
mod planned_changes;
mod slow_failovers;
mod stalled_clients;

use std::future::pending;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use chunkserver::Chunkserver;
use client::{Appender, Client};
use coordinator::Coordinator;
use futures::future::join_all;
use protocol::messages::admin::{ClusterStatus, Status};
use protocol::messages::housekeeping::ListServers;
use protocol::messages::members::FindLeader;
use protocol::messages::namespace::{Creation, Open};
use protocol::{Addr, Nonce};
use sim_runtime::{CpuQuota, DiskLatency, Machine, World};

const SECOND: Duration = Duration::from_secs(1);
const CLIENTS: usize = 100;
const FILES: usize = 40;
/// Every writer appends one record in this time.
const ROUND: Duration = Duration::from_secs(10);
/// A quarter of a core, as the simulator counts it, so that a small crowd will do.
const COORDINATOR_CPU: CpuQuota = CpuQuota { steps: 250, period: Duration::from_millis(50) };

struct Crowd {
    coordinators: Vec<Machine>,
    servers: Vec<Machine>,
    /// Each client's machine, with its appender for each file. All settings are the defaults.
    clients: Vec<(Machine, Vec<Rc<Appender>>)>,
}

fn addr(machine: &Machine) -> Addr {
    format!("{}:1", machine.name()).into()
}

fn machines(world: &World, prefix: &str, numbers: Range<usize>) -> Vec<Machine> {
    numbers.map(|number| world.machine(&format!("{prefix}{number}"))).collect()
}

impl Crowd {
    async fn without_clients(world: &World) -> Self {
        Self::of_servers(world, 6).await
    }

    async fn of_servers(world: &World, count: usize) -> Self {
        let (coordinators, servers) =
            (machines(world, "coordinator", 0..3), machines(world, "server", 0..count));
        let crowd = Self { coordinators, servers, clients: Vec::new() };
        crowd.start_coordinators();
        runtime::sleep(SECOND).await;
        let members = crowd.members();
        let forming = async move { coordinator::init(&members, Default::default(), None).await.unwrap() };
        world.machine("operator").run(forming).await;
        crowd.start_servers();
        runtime::sleep(3 * SECOND).await;
        crowd
    }

    async fn start(world: &World) -> Self {
        let mut crowd = Self::without_clients(world).await;
        for machine in machines(world, "client", 0..CLIENTS) {
            let members = crowd.members();
            let opening = machine.run(async move {
                let client = Client::connect(members).await.unwrap();
                let open = async |file| Rc::new(client.appender(&format!("/queues/{file}")).await.unwrap());
                join_all((0..FILES).map(open)).await
            });
            let appenders = opening.await;
            crowd.clients.push((machine, appenders));
        }
        crowd.coordinators.iter().for_each(|it| it.set_cpu_quota(Some(COORDINATOR_CPU)));
        // Each writer has to ask the leader for its first lease, so this is the very work that an outage brings.
        let first_round = crowd.append_once_each().await;
        assert_eq!(first_round.failed, 0, "the cluster can't carry this load at the best of times");
        assert!(first_round.slowest < 2 * SECOND, "the cluster can barely carry this load");
        crowd
    }

    fn members(&self) -> Vec<Addr> {
        self.coordinators.iter().map(addr).collect()
    }

    async fn status(&self, world: &World) -> ClusterStatus {
        let connecting = Client::connect(self.members());
        world.machine("observer").run(async { connecting.await.unwrap().call(&Status).await.unwrap() }).await
    }

    fn start_coordinators(&self) {
        self.start_coordinators_with(coordinator::Config::default());
    }

    fn start_coordinators_with(&self, config: coordinator::Config) {
        for machine in &self.coordinators {
            let options = coordinator::StartOptions {
                credentials: None,
                listen: addr(machine),
                advertise: None,
                dir: "/data".into(),
                peers: self.members(),
                config: config.clone(),
            };
            machine.spawn(async move {
                let _running = Coordinator::start(options).await.unwrap();
                pending::<()>().await;
            });
        }
    }

    fn start_servers(&self) {
        for machine in &self.servers {
            let options = chunkserver::StartOptions {
                credentials: None,
                listen: addr(machine),
                advertise: None,
                rack: Some(machine.name().to_owned()),
                disks: vec!["/data".into()],
                coordinators: self.members(),
                config: chunkserver::Config::default(),
            };
            machine.spawn(async move {
                let _running = Chunkserver::start(options).await.unwrap();
                pending::<()>().await;
            });
        }
    }

    /// Has each writer append one record, at some time in the next [`ROUND`], and waits for all the outcomes.
    async fn append_once_each(&self) -> Round {
        let append = async |appender: Rc<Appender>| {
            runtime::sleep(ROUND * runtime::random_below(10_000) as u32 / 10_000).await;
            let began = runtime::now();
            let outcome = appender.append(&b"record"[..]).await.unwrap().await;
            (outcome.is_err(), began.elapsed())
        };
        let appends = self.clients.iter().flat_map(|(machine, appenders)| {
            appenders.iter().map(|appender| machine.spawn(append(appender.clone())))
        });
        let outcomes: Vec<_> = join_all(appends).await.into_iter().flatten().collect();
        assert_eq!(outcomes.len(), CLIENTS * FILES);
        Round {
            failed: outcomes.iter().filter(|(has_failed, _)| *has_failed).count(),
            slowest: outcomes.iter().map(|(_, latency)| *latency).max().unwrap(),
        }
    }

    /// Has each client `open` each file at some time in the next second, and gives how long it took them all.
    async fn open_at_once(&self, open: impl AsyncFn(&Client, usize) + Copy + 'static) -> Duration {
        let began = runtime::now();
        let clients = self.clients.iter().map(|(machine, _)| {
            let members = self.members();
            machine.run(async move {
                let client = Client::connect(members).await.unwrap();
                let opens = (0..FILES).map(async |file| {
                    runtime::sleep(SECOND * runtime::random_below(1000) as u32 / 1000).await;
                    open(&client, file).await;
                });
                join_all(opens).await;
            })
        });
        join_all(clients).await;
        began.elapsed()
    }

    /// One round of appends during an outage, which ends as the last record is queued. No record comes after that, and
    /// each has at least 50 s of its 60 left.
    async fn expect_recovery(&self, end_outage: impl FnOnce(&Self)) {
        let ending = async {
            runtime::sleep(ROUND).await;
            end_outage(self);
        };
        let (Round { failed, slowest }, ()) = futures::join!(self.append_once_each(), ending);
        println!("the slowest append took {slowest:?}");
        assert!(failed == 0, "{failed} of {} records timed out, long after the outage", CLIENTS * FILES);
    }
}

struct Round {
    failed: usize,
    slowest: Duration,
}

#[test]
fn a_crowd_resumes_after_all_coordinators_were_down_until_its_leases_ran_out() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::start(&world).await;
        crowd.coordinators.iter().for_each(Machine::crash);
        runtime::sleep(coordinator::Settings::default().lease_duration).await;
        crowd.expect_recovery(Crowd::start_coordinators).await;
    });
}

#[test]
fn a_crowd_resumes_after_all_servers_were_down_for_ten_seconds() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::start(&world).await;
        crowd.servers.iter().for_each(Machine::crash);
        crowd.expect_recovery(Crowd::start_servers).await;
    });
}

/// A machine that is short of CPU freezes a server as this does. The crowds on real processes must allow for that, so it is
/// here that a crowd may cause no failover at all, and that one freeze may end only that server's leases, each once.
#[test]
fn a_frozen_server_costs_a_crowd_only_its_own_leases() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::start(&world).await;
        let status = async || {
            let members = crowd.members();
            let asking = async move { Client::connect(members).await.unwrap().call(&Status).await.unwrap() };
            crowd.clients[0].0.run(asking).await
        };
        assert_eq!(status().await.failover_count, 0);

        let frozen = &crowd.servers[0];
        let freezing = async {
            runtime::sleep(SECOND).await;
            frozen.pause();
            runtime::sleep(SECOND).await;
            frozen.resume();
        };
        assert_eq!(futures::join!(crowd.append_once_each(), freezing).0.failed, 0);
        let status = status().await;
        let of_frozen = status.failovers.iter().filter(|it| it.suspect == Some(addr(frozen)));
        let files = std::collections::BTreeSet::from_iter(of_frozen.map(|it| it.lease.file));
        assert!(!files.is_empty() && status.failover_count == files.len() as u64, "{:?}", status.failovers);
    });
}

/// The control: the same outage and the same records, which come only once it is over.
#[test]
fn a_crowd_that_sent_nothing_during_the_outage_resumes() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::start(&world).await;
        crowd.coordinators.iter().for_each(Machine::crash);
        runtime::sleep(coordinator::Settings::default().lease_duration + ROUND).await;
        crowd.start_coordinators();
        runtime::sleep(3 * SECOND).await;
        crowd.expect_recovery(|_| {}).await;
    });
}

/// A leader that is behind takes a fixed number of steps in each second, so these times count its work.
#[test]
fn a_burst_of_opens_of_missing_files_is_no_more_work_than_two_calls_each() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::start(&world).await;
        let in_two_calls = crowd.open_at_once(async |client, file| {
            let path = format!("/before/{file}");
            if client.open(&path, false).await.is_err() {
                let create = Some(Creation::regardless(Nonce(runtime::random())));
                client.call(&Open { path: path.parse().unwrap(), create }).await.unwrap();
            }
        });
        let in_two_calls = in_two_calls.await;
        let took = crowd
            .open_at_once(async |client, file| {
                _ = client.open(&format!("/after/{file}"), true).await.unwrap()
            })
            .await;
        assert!(
            took < in_two_calls * 5 / 4,
            "a burst of opens is more work than it was: {took:?}, {in_two_calls:?}"
        );
    });
}

/// Starts new clients within `spread`, while one server has only so many `steps` in each 50 ms. Each appends a record to
/// each of a few files.
async fn failovers_in_a_cold_start(world: World, steps: u64, spread: Duration) -> u64 {
    let crowd = Crowd::without_clients(&world).await;
    crowd.servers[0].set_cpu_quota(Some(CpuQuota { steps, ..COORDINATOR_CPU }));
    let clients = machines(&world, "client", 0..CLIENTS).into_iter().zip(0..).map(|(machine, nth)| {
        let members = crowd.members();
        machine.spawn(async move {
            runtime::sleep(spread * nth / CLIENTS as u32).await;
            let client = Client::connect(members).await.unwrap();
            let append = async |file| {
                let appender = client.appender(&format!("/queues/{file}")).await.unwrap();
                appender.append(&b"record"[..]).await.unwrap().await.unwrap();
            };
            join_all((0..12).map(append)).await;
            client.call(&Status).await.unwrap().failover_count
        })
    });
    join_all(clients).await.into_iter().flatten().max().unwrap()
}

#[test]
fn a_crowd_that_starts_at_once_causes_no_failover() {
    let failovers = |spread| sim_runtime::run(0, move |world| failovers_in_a_cold_start(world, 35, spread));
    assert_eq!(failovers(ROUND), 0, "the server is too slow for this work at any pace");
    assert_eq!(failovers(Duration::ZERO), 0, "a server that was only busy lost leases");
}

/// About two seeds in five show it.
#[test]
#[should_panic(expected = "a server that was only busy lost leases")] // Known bug H44
fn a_crowd_that_starts_at_once_causes_no_failover_on_a_server_that_can_only_just_serve_it() {
    for seed in 0..32 {
        let failovers =
            |spread| sim_runtime::run(seed, move |world| failovers_in_a_cold_start(world, 15, spread));
        assert!(
            failovers(Duration::ZERO) == 0 || failovers(ROUND) > 0,
            "a server that was only busy lost leases"
        );
    }
}

/// The leader's own checks would take 25 s to go round.
#[test]
fn an_idle_server_behind_a_firewall_is_soon_found_among_hundreds() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::of_servers(&world, 500).await;
        let hidden = Vec::from_iter(crowd.servers.iter().step_by(25));
        for caller in crowd.servers.iter().chain(&crowd.coordinators) {
            hidden.iter().for_each(|server| world.network().raise_firewall(caller, server));
        }
        runtime::sleep(23 * SECOND).await;
        assert_eq!(crowd.status(&world).await.servers_up as usize, 500 - hidden.len());
    });
}

/// One answer from the leader serves all hundred writers of a lease.
#[test]
fn a_slow_leader_keeps_a_crowd_waiting_for_forty_leases_no_longer_than_a_round() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::start(&world).await;
        // The idle leases are given back.
        runtime::sleep(70 * SECOND).await;
        crowd
            .coordinators
            .iter()
            .for_each(|it| it.set_cpu_quota(Some(CpuQuota { steps: 60, ..COORDINATOR_CPU })));
        assert!(
            runtime::timeout(2 * ROUND, crowd.append_once_each()).await.is_ok(),
            "appends stalled with no fault"
        );
    });
}

/// How many connections the machine `client` opens to coordinators in the course of `work`.
async fn connections_to_coordinators(world: &World, work: impl Future<Output = ()> + 'static) -> usize {
    let mut tap = world.network().tap();
    world.machine("client").run(work).await;
    let packets = std::iter::from_fn(|| tap.try_recv().ok());
    let ours = packets.filter(|it| &*it.caller == "client" && it.callee.starts_with("coordinator"));
    std::collections::BTreeSet::from_iter(ours.map(|it| it.connection)).len()
}

#[test]
fn a_slow_primary_sends_no_client_to_a_second_coordinator() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::without_clients(&world).await;
        let members = crowd.members();
        let asking = async move { Client::connect(members).await.unwrap().call(&FindLeader).await.unwrap() };
        let leader = world.machine("asker").run(asking).await;
        let appending = async move {
            let follower = crowd.members().into_iter().find(|member| *member != leader);
            let appender = Client::connect(follower).await.unwrap().appender("/queue").await.unwrap();
            appender.append("prompt").await.unwrap().await.unwrap();
            for server in &crowd.servers {
                let sync = SECOND * 7 / 10;
                server.disk().set_latency(DiskLatency { sync: sync..=sync, ..DiskLatency::default() });
            }
            let began = runtime::now();
            appender.append("slow").await.unwrap().await.unwrap();
            assert!(began.elapsed() > SECOND / 2);
            runtime::sleep(SECOND).await;
        };
        assert_eq!(connections_to_coordinators(&world, appending).await, 1);
    });
}

/// To a client, a paused coordinator is like one that is far behind with a crowd's handshakes.
#[test]
fn a_client_with_two_slow_handshakes_waits_before_it_begins_a_third() {
    let handshakes = |pause| {
        sim_runtime::run(0, move |world| async move {
            let crowd = Crowd::without_clients(&world).await;
            crowd.coordinators.iter().for_each(Machine::pause);
            let knocks =
                || world.coverage().get("a client knocks at a silent front").map_or(0, |it| *it as usize);
            let knocks_before = knocks();
            let calling = async move {
                let client = Client::new(crowd.members(), client::Config::default());
                assert!(runtime::timeout(pause, client.stat("/")).await.is_err());
            };
            let connections = connections_to_coordinators(&world, calling).await;
            let knocks = knocks() - knocks_before;
            assert!(knocks <= 2, "{knocks} knocks");
            connections - knocks
        })
    };
    assert_eq!([handshakes(2 * SECOND), handshakes(4 * SECOND)], [2, 3]);
}

/// Kills one of six servers while so many files are open. Gives the server's leases, and the failovers in the next 20 s if there
/// is then a leader to ask.
fn failovers_after_a_death(seed: u64, files: usize) -> (u64, Option<u64>) {
    sim_runtime::run(seed, move |world| async move {
        let crowd = Crowd::without_clients(&world).await;
        let story = async move {
            let client = Client::connect(crowd.members()).await.unwrap();
            for file in 0..files {
                let appender = client.appender(&format!("/queues/{file}")).await.unwrap();
                appender.append(&b"record"[..]).await.unwrap().await.unwrap();
            }
            let servers = client.call(&ListServers).await.unwrap();
            let leases = servers.iter().find(|it| it.addr == addr(&crowd.servers[0])).unwrap().leases;
            crowd.coordinators.iter().for_each(|it| it.set_cpu_quota(Some(COORDINATOR_CPU)));
            crowd.servers[0].crash();
            runtime::sleep(20 * SECOND).await;
            (leases, client.call(&Status).await.ok().map(|status| status.failover_count))
        };
        world.machine("client").run(story).await
    })
}

/// Failing over all of a server's leases puts the leader seconds behind, and the other servers' heartbeats wait in that queue.
#[test]
fn a_leader_that_is_behind_with_one_servers_failovers_blames_no_other() {
    let (leases, failovers) = failovers_after_a_death(0, 600);
    assert_eq!(failovers, Some(leases));
}

#[test]
fn a_leader_that_is_behind_with_one_servers_failovers_keeps_its_quorum() {
    let (leases, failovers) = failovers_after_a_death(1, 1500);
    assert!(failovers.expect("no leader outlasts the failovers") <= leases);
}

/// The leader takes a fixed number of steps in each second, so these times count its work.
#[test]
fn many_files_are_granted_and_failed_over_together() {
    sim_runtime::run(0, move |world| async move {
        let crowd = Crowd::without_clients(&world).await;
        let story = async move {
            let client = Client::connect(crowd.members()).await.unwrap();
            let open = async |file| client.appender(&format!("/queues/{file}")).await.unwrap();
            let appenders = join_all((0..600).map(open)).await;
            let append_to_all = async || {
                let began = runtime::now();
                join_all(
                    appenders.iter().map(async |it| it.append(&b"record"[..]).await.unwrap().await.unwrap()),
                )
                .await;
                began.elapsed()
            };
            crowd.coordinators.iter().for_each(|it| it.set_cpu_quota(Some(COORDINATOR_CPU)));
            let granting = append_to_all().await;
            runtime::sleep(3 * SECOND).await;
            crowd.servers[0].crash();
            let failing_over = append_to_all().await;
            println!("the grants took {granting:?}, and the failovers {failing_over:?}");
            assert!(granting < 2 * SECOND && failing_over < SECOND * 3 / 2);
        };
        world.machine("client").run(story).await;
    });
}
