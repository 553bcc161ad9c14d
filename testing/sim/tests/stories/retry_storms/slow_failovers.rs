//! What a crowd sends while its failovers take seconds, as they do when a rack's death has put the leader behind.

use std::cell::Cell;

use protocol::messages::admin::FailOver;
use sim_runtime::Conditions;
use tallyfs_sim::RequestTap;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// What some clients did, on average.
#[derive(Debug)]
struct Cost {
    /// With probes, and with attempts that failed.
    connections: f64,
    to_servers: f64,
    to_coordinators: f64,
}

struct Meter {
    world: World,
    tap: RequestTap,
}

impl Meter {
    fn new(world: &World) -> Self {
        let latency = MILLISECOND..=4 * MILLISECOND;
        world.network().set_conditions(Conditions { latency, ..Conditions::default() });
        Self { world: world.clone(), tap: RequestTap::new(world) }
    }

    async fn cost_of(&mut self, clients: &[Machine], work: impl Future<Output = ()>) -> Cost {
        let connects = || clients.iter().map(|it| self.world.network().connect_count(it)).sum::<usize>();
        let before = connects();
        self.tap.take();
        work.await;
        let mut sent = self.tap.take();
        sent.retain(|it| it.method.is_some() && clients.iter().any(|client| *client.name() == *it.caller));
        let each = |count: usize| count as f64 / clients.len() as f64;
        let count = |callee| each(sent.iter().filter(|it| it.callee.starts_with(callee)).count());
        let cost = Cost {
            connections: each(connects() - before),
            to_servers: count("server"),
            to_coordinators: count("coordinator"),
        };
        println!("{cost:?}");
        cost
    }
}

async fn lease_of(crowd: &Crowd, world: &World, path: &'static str) -> protocol::Lease {
    let connecting = Client::connect(crowd.members());
    let asking = async move {
        let client = connecting.await.unwrap();
        let file = client.open(path, false).await.unwrap().file;
        let request = protocol::messages::layout::AwaitLease { file, past: protocol::Version(0) };
        client.call(&request).await.unwrap().remove(0).lease
    };
    world.machine("observer").run(asking).await
}

/// Forty clients that append to one file.
struct Writers {
    crowd: Crowd,
    clients: Vec<Machine>,
    appenders: Vec<Rc<Appender>>,
}

impl Writers {
    async fn start(world: &World) -> Self {
        let crowd = Crowd::without_clients(world).await;
        let (clients, mut appenders) = (machines(world, "client", 0..40), Vec::new());
        for machine in &clients {
            let connecting = Client::connect(crowd.members());
            let opening = async move { connecting.await.unwrap().appender("/queue").await.unwrap() };
            appenders.push(Rc::new(machine.run(opening).await));
        }
        let writers = Self { crowd, clients, appenders };
        // By then they have closed their connections to the coordinators.
        let began = runtime::now();
        while began.elapsed() < 20 * SECOND {
            writers.append_once_each().await;
            runtime::sleep(SECOND / 4).await;
        }
        writers
    }

    async fn append_once_each(&self) {
        let appends = self.clients.iter().zip(self.appenders.clone()).map(|(machine, appender)| {
            machine.run(async move {
                runtime::sleep(runtime::jitter(100 * MILLISECOND)).await;
                appender.append("record").await.unwrap().await.unwrap();
            })
        });
        join_all(appends).await;
    }
}

/// Does the `fault` to one of a lease's servers, while the coordinators' disks are slow. Each writer then appends a record.
/// If that takes over 2 s, this gives the cost of each 2 s.
fn cost_to_writers(slot: usize, fault: fn(&Machine)) -> Cost {
    sim_runtime::run(0, move |world| async move {
        let mut meter = Meter::new(&world);
        let writers = Writers::start(&world).await;
        let Writers { crowd, clients, .. } = &writers;
        let victim = lease_of(crowd, &world, "/queue").await.replicas[slot].addr.clone();
        slow_down_syncs(&crowd.coordinators, SECOND / 2);
        fault(crowd.servers.iter().find(|it| addr(it) == victim).unwrap());
        let began = runtime::now();
        let cost = meter.cost_of(clients, writers.append_once_each()).await;
        assert!(began.elapsed() > SECOND, "the failover was quick");
        // How many of those syncs a failover meets is down to chance.
        let excess = began.elapsed().div_duration_f64(2 * SECOND).max(1.0);
        Cost { connections: cost.connections / excess, to_servers: cost.to_servers / excess, ..cost }
    })
}

fn slow_down_syncs(machines: &[Machine], sync: Duration) {
    let slow = DiskLatency { sync: sync..=sync, ..DiskLatency::default() };
    machines.iter().for_each(|it| it.disk().set_latency(slow.clone()));
}

/// A new lease is offered only once chunkservers have saved a position in the log, and here that takes them 4 s.
#[test]
fn a_guide_keeps_its_writers_while_the_leader_is_slow_to_offer_their_next_lease() {
    sim_runtime::run(0, move |world| async move {
        let mut meter = Meter::new(&world);
        let writers = Writers::start(&world).await;
        let (lease, connecting) =
            (lease_of(&writers.crowd, &world, "/queue").await, Client::connect(writers.crowd.members()));
        slow_down_syncs(&writers.crowd.servers, 4 * SECOND);
        let ending =
            async move { connecting.await.unwrap().call(&FailOver { lease: lease.id }).await.unwrap() };
        world.machine("observer").run(ending).await;
        let recovering = async {
            runtime::sleep(5 * SECOND).await;
            slow_down_syncs(&writers.crowd.servers, MILLISECOND);
        };
        let cost = meter
            .cost_of(&writers.clients, async { futures::join!(writers.append_once_each(), recovering).0 })
            .await;
        assert_eq!(cost.to_coordinators, 0.0);
    });
}

/// Appends have been taking about 100 ms, and then the clients' packets are held up for five times as long.
#[test]
fn a_slow_cluster_that_gets_slower_is_sent_no_new_connection() {
    sim_runtime::run(0, move |world| async move {
        let mut meter = Meter::new(&world);
        let writers = Writers::start(&world).await;
        slow_down_syncs(&writers.crowd.servers, 80 * MILLISECOND);
        for _ in 0..3 {
            writers.append_once_each().await;
        }
        writers.clients.iter().for_each(|it| world.network().set_delay(it, 500 * MILLISECOND));
        let cost = meter.cost_of(&writers.clients, writers.append_once_each()).await;
        assert_eq!(cost.connections, 0.0);
    });
}

/// The primary's reports show no load meanwhile, which must not hide its crowd.
#[test]
fn a_secondarys_death_costs_a_writer_no_connection_and_few_requests_however_slow_the_failover() {
    for fault in [Machine::crash, Machine::cut_power] {
        let cost = cost_to_writers(1, fault);
        assert!(
            cost.connections == 0.0 && cost.to_servers <= 14.0 && cost.to_coordinators == 0.0,
            "{cost:?}"
        );
    }
}

#[test]
fn a_writer_spends_few_attempts_and_reports_on_a_primary_that_has_failed() {
    let faults: [(fn(&Machine), _); 3] =
        [(Machine::crash, 5.0), (Machine::pause, 4.0), (Machine::cut_power, 10.0)];
    for (fault, connections_max) in faults {
        let cost = cost_to_writers(0, fault);
        assert!(cost.connections <= connections_max && cost.to_servers <= 14.0, "{cost:?}");
    }
}

/// Each consumer has a client and a quiet file of its own. One of six servers fails while the leader is short of CPU.
fn cost_to_consumers(fault: fn(&Machine)) -> Cost {
    sim_runtime::run(0, move |world| async move {
        let mut meter = Meter::new(&world);
        let crowd = Crowd::without_clients(&world).await;
        let (clients, consumed) = (machines(&world, "client", 0..60), Rc::new(Cell::new(0)));
        let connecting = Client::connect(crowd.members());
        let opening = async move {
            let client = connecting.await.unwrap();
            let open = async |nth| client.appender(&format!("/quiet/{nth}")).await.unwrap();
            Rc::new(join_all((0..400).map(open)).await)
        };
        let (writer, count) = (world.machine("writer"), clients.len());
        let appenders = writer.run(opening).await;
        for (nth, machine) in clients.iter().enumerate() {
            let (connecting, consumed) = (Client::connect(crowd.members()), consumed.clone());
            machine.spawn(async move {
                let options = client::ConsumeOptions { follow: true, ..Default::default() };
                let client = connecting.await.unwrap();
                let mut consumer =
                    client.consumer("reader", &format!("/quiet/{nth}"), options).await.unwrap();
                loop {
                    consumer.next().await.unwrap().unwrap().commit().await.unwrap();
                    consumed.set(consumed.get() + 1);
                }
            });
        }
        let append_to_all = async || {
            let (appenders, goal) = (appenders.clone(), consumed.get() + count);
            let append = async |it: &Appender| _ = it.append("record").await.unwrap().await.unwrap();
            writer.run(async move { join_all(appenders.iter().map(append)).await }).await;
            while consumed.get() < goal {
                runtime::sleep(10 * MILLISECOND).await;
            }
        };
        append_to_all().await;
        let at_rest = meter.cost_of(&clients, runtime::sleep(10 * SECOND)).await;
        assert!(at_rest.to_servers <= 13.0, "more than one poll a second: {at_rest:?}");
        crowd.coordinators.iter().for_each(|it| it.set_cpu_quota(Some(COORDINATOR_CPU)));
        slow_down_syncs(&crowd.coordinators, SECOND / 5);
        fault(&crowd.servers[0]);
        let cost = meter.cost_of(&clients, runtime::sleep(5 * SECOND)).await;
        crowd.coordinators.iter().for_each(|it| it.set_cpu_quota(None));
        append_to_all().await;
        cost
    })
}

#[test]
fn consumers_of_quiet_files_wait_for_their_failovers_without_polling_the_leader() {
    let cost = cost_to_consumers(Machine::crash);
    assert!(cost.to_coordinators <= 5.5, "{cost:?}");
}
