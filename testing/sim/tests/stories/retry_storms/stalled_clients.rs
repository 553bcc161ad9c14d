//! What a crowd of writers sends while it waits, and whom it asks for its next leases.

use protocol::Request;
use protocol::messages::admin::FailOver;
use protocol::messages::held::Held;
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::layout::{AwaitLease, CannotReach, Watch};
use protocol::messages::numbers::AwaitRuns;
use tallyfs_sim::{RequestTap, Sent};

use super::*;

const WRITERS: usize = 150;

/// Each writer has a client of its own, and one of three files.
struct Writers {
    crowd: Crowd,
    tap: RequestTap,
}

/// What happened while each writer appended a record a second.
#[derive(Debug)]
struct Spell {
    records: usize,
    slowest: Duration,
    /// These three count only what clients did.
    connections: usize,
    requests: usize,
    reports: usize,
    leases_asked_of_coordinators: usize,
}

/// A request that is passed on has a multiple of 10,000 added to its number.
fn asks_coordinator_for<R: Request>(sent: &Sent) -> bool {
    sent.callee.starts_with("coordinator") && sent.method.is_some_and(|method| method % 10_000 == R::METHOD)
}

impl Writers {
    async fn start(world: &World) -> Self {
        let tap = RequestTap::new(world);
        let mut crowd = Crowd::without_clients(world).await;
        for (nth, machine) in machines(world, "client", 0..WRITERS).into_iter().enumerate() {
            let connecting = Client::connect(crowd.members());
            let opening =
                async move { connecting.await.unwrap().appender(&format!("/queues/{}", nth % 3)).await };
            let appender = Rc::new(machine.run(opening).await.unwrap());
            crowd.clients.push((machine, vec![appender]));
        }
        let mut writers = Self { crowd, tap };
        writers.append_for(2, async {}).await;
        writers
    }

    async fn append_for(&mut self, seconds: u32, meanwhile: impl Future<Output = ()>) -> Spell {
        self.tap.take();
        let appends = self.crowd.clients.iter().flat_map(|(machine, appenders)| {
            let phase = SECOND * runtime::random_below(1000) as u32 / 1000;
            (0..seconds).map(move |second| {
                let appender = appenders[0].clone();
                machine.spawn(async move {
                    runtime::sleep(phase + second * SECOND).await;
                    let began = runtime::now();
                    appender.append(&b"record"[..]).await.unwrap().await.unwrap();
                    began.elapsed()
                })
            })
        });
        let (times, ()) = futures::join!(join_all(appends), meanwhile);
        let sent = self.tap.take();
        let is_from_client = |it: &&Sent| it.caller.starts_with("client");
        let count = |method| {
            sent.iter().filter(is_from_client).filter(|it| it.method.map(|it| it % 10_000) == method).count()
        };
        let spell = Spell {
            records: times.len(),
            slowest: times.into_iter().map(Option::unwrap).max().unwrap(),
            connections: count(None),
            requests: sent.iter().filter(is_from_client).count() - count(None),
            reports: count(Some(CannotReach::METHOD)),
            leases_asked_of_coordinators: sent
                .iter()
                .filter(|it| asks_coordinator_for::<AwaitLease>(it))
                .count(),
        };
        println!("{spell:?}");
        spell
    }

    /// The lease of each file.
    async fn leases(&self, world: &World) -> (Client, Vec<protocol::Lease>) {
        let connecting = Client::connect(self.crowd.members());
        let asking = async move {
            let (client, mut leases) = (connecting.await.unwrap(), Vec::new());
            for nth in 0..3 {
                let file = client.open(&format!("/queues/{nth}"), false).await.unwrap().file;
                let request = AwaitLease { file, past: protocol::Version(0) };
                leases.push(client.call(&request).await.unwrap().remove(0).lease);
            }
            (client, leases)
        };
        world.machine("observer").run(asking).await
    }

    async fn lease_ends(&self, world: &World) -> u64 {
        let status = self.crowd.status(world).await;
        status.failover_count + status.lease_move_count
    }
}

/// Each client runs four tasks in each 400 ms, which is little more than its records need.
#[test]
fn starved_clients_make_no_more_work_than_healthy_ones() {
    sim_runtime::run(0, move |world| async move {
        let mut writers = Writers::start(&world).await;
        let healthy = writers.append_for(15, async {}).await;
        let quota = CpuQuota { steps: 4, period: SECOND * 4 / 10 };
        writers.crowd.clients.iter().for_each(|(machine, _)| machine.set_cpu_quota(Some(quota)));
        let starved = writers.append_for(15, async {}).await;
        assert!(starved.slowest > SECOND / 2, "the clients weren't starved");
        assert_eq!((starved.reports, writers.lease_ends(&world).await), (0, 0));
        assert!(starved.connections <= healthy.connections + WRITERS / 10, "{starved:?}");
        assert!(starved.requests <= healthy.requests * 3 / 2, "{starved:?}");
    });
}

/// The servers' answers to each other don't wait for their clients' turns, so no lease has to end.
#[test]
fn servers_that_fall_behind_get_one_more_connection_from_each_client_at_most_and_recover() {
    sim_runtime::run(0, move |world| async move {
        let mut writers = Writers::start(&world).await;
        let servers = writers.crowd.servers.clone();
        let set_quota = |quota| servers.iter().for_each(|server| server.set_cpu_quota(quota));
        let overloading = async {
            set_quota(Some(CpuQuota { steps: 12, ..COORDINATOR_CPU }));
            runtime::sleep(15 * SECOND).await;
            set_quota(None);
        };
        let overloaded = writers.append_for(15, overloading).await;
        let ends = writers.lease_ends(&world).await as usize;
        println!("{ends} leases ended");
        assert!(overloaded.slowest > SECOND / 4, "the servers kept up");
        assert!(overloaded.connections <= WRITERS + 2 * ends * WRITERS / 3, "{overloaded:?}");
        assert_eq!(overloaded.reports, 0);
        assert!(writers.append_for(2, async {}).await.slowest < SECOND / 20);
    });
}

#[test]
fn the_leader_is_asked_once_for_all_the_writers_of_a_lease_that_has_ended() {
    sim_runtime::run(0, move |world| async move {
        let mut writers = Writers::start(&world).await;
        let (client, leases) = writers.leases(&world).await;
        let ending = async move {
            for lease in leases {
                client.call(&FailOver { lease: lease.id }).await.unwrap();
            }
        };
        let spell = writers.append_for(3, world.machine("observer").run(ending)).await;
        assert!(spell.leases_asked_of_coordinators <= 2 * 3, "{spell:?}");
        assert!(spell.connections <= WRITERS, "{spell:?}");
        assert!(spell.requests < spell.records + 5 * WRITERS, "{spell:?}");
    });
}

#[test]
fn a_primarys_death_costs_each_of_its_writers_two_handshakes_and_the_leader_a_few_calls() {
    for fault in [Machine::crash, Machine::pause, Machine::cut_power] {
        sim_runtime::run(0, move |world| async move {
            let mut writers = Writers::start(&world).await;
            let leases = writers.leases(&world).await.1;
            let victim = writers.crowd.servers.iter().find(|it| addr(it) == leases[0].primary().addr);
            fault(victim.unwrap());
            let spell = writers.append_for(3, async {}).await;
            let ends = writers.lease_ends(&world).await as usize;
            assert!(spell.leases_asked_of_coordinators <= 4 * ends, "{spell:?}");
            assert!(spell.connections <= 2 * ends * WRITERS / 3, "{spell:?}");
            assert!(spell.slowest < SECOND * 6 / 10, "{spell:?}");
        });
    }
}

#[test]
fn a_servers_death_costs_a_handshake_only_for_the_writers_whose_primary_it_was() {
    for slot in 0..3 {
        sim_runtime::run(0, move |world| async move {
            let mut writers = Writers::start(&world).await;
            writers.append_for(3, async {}).await;
            let leases = writers.leases(&world).await.1;
            let dead = &leases[0].replicas[slot].addr;
            writers.crowd.servers.iter().find(|it| addr(it) == *dead).unwrap().crash();
            let spell = writers.append_for(3, async {}).await;
            let orphaned = leases.iter().filter(|lease| lease.primary().addr == *dead).count();
            assert!(spell.connections <= orphaned * WRITERS / 3, "{spell:?}");
        });
    }
}

#[test]
fn the_followers_of_a_file_share_one_watch_of_the_leader() {
    sim_runtime::run(0, move |world| async move {
        let mut tap = RequestTap::new(&world);
        let crowd = Crowd::without_clients(&world).await;
        let story = async move {
            let appender = Client::connect(crowd.members()).await.unwrap().appender("/queue").await.unwrap();
            appender.append("first").await.unwrap().await.unwrap();
            let followers = (0..20).map(async |_| {
                let options = client::ReadOptions { follow: true, ..Default::default() };
                let client = Client::connect(crowd.members()).await.unwrap();
                let mut reader = client.reader("/queue", options).await.unwrap();
                for _ in 0..2 {
                    reader.next().await.unwrap().unwrap();
                }
            });
            futures::join!(join_all(followers), async {
                runtime::sleep(10 * SECOND).await;
                appender.append("second").await.unwrap().await.unwrap();
            });
        };
        world.machine("client").run(story).await;
        let is_watch =
            |it: &&Sent| asks_coordinator_for::<Watch>(it) || asks_coordinator_for::<Held<Watch>>(it);
        let watches = tap.take().iter().filter(is_watch).count();
        assert!((1..=4).contains(&watches), "{watches}");
    });
}

/// Half of the files have a lease, so their consumers watch at a guide. The others wait at a follower.
#[test]
fn consumers_of_quiet_files_cost_the_leader_no_request_a_second_and_still_hear_of_news_at_once() {
    const FILES: usize = 20;
    sim_runtime::run(0, move |world| async move {
        let mut tap = RequestTap::new(&world);
        let crowd = Crowd::without_clients(&world).await;
        let story = async move {
            let client = Client::connect(crowd.members()).await.unwrap();
            let (mut appenders, mut consumers) = (Vec::new(), Vec::new());
            for nth in 0..FILES {
                let (path, options) =
                    (format!("/quiet/{nth}"), client::ConsumeOptions { follow: true, ..Default::default() });
                appenders.push(client.appender(&path).await.unwrap());
                consumers.push(client.consumer("reader", &path, options).await.unwrap());
                if nth % 2 == 0 {
                    appenders[nth].append("first").await.unwrap().await.unwrap();
                    consumers[nth].next().await.unwrap();
                }
            }
            let consuming = join_all(consumers.iter_mut().map(async |it| it.next().await.unwrap()));
            let (_, appended_at) = futures::join!(consuming, async {
                runtime::sleep(5 * SECOND).await;
                tap.take();
                runtime::sleep(40 * SECOND).await;
                let is_poll = |it: &&Sent| {
                    asks_coordinator_for::<Watch>(it)
                        || asks_coordinator_for::<AwaitRuns>(it)
                        || asks_coordinator_for::<Held<Watch>>(it)
                        || asks_coordinator_for::<Held<AwaitRuns>>(it)
                };
                let polls =
                    tap.take().iter().filter(is_poll).filter(|it| !it.caller.starts_with("client")).count();
                assert!((FILES..=2 * FILES).contains(&polls), "{polls}");
                let appended_at = runtime::now();
                join_all(appenders.iter().map(async |it| it.append("next").await.unwrap().await.unwrap()))
                    .await;
                appended_at
            });
            assert!(appended_at.elapsed() < SECOND / 10, "{:?}", appended_at.elapsed());
        };
        world.machine("client").run(story).await;
    });
}

#[test]
fn a_lease_that_retention_ends_keeps_its_primary_so_its_crowd_makes_no_handshake() {
    sim_runtime::run(0, move |world| async move {
        let mut writers = Writers::start(&world).await;
        let (client, before) = writers.leases(&world).await;
        let retaining = async move {
            let (node, retention) =
                (client.look_up("/queues").await.unwrap().unwrap(), Retention::new(Some(60 * SECOND), None));
            client
                .change(&SetRetention { path: "/queues".parse().unwrap(), node, retention: Some(retention) })
                .await
                .unwrap();
        };
        let spell = writers.append_for(45, world.machine("observer").run(retaining)).await;
        let after = writers.leases(&world).await.1;
        assert!(before.iter().zip(&after).all(|(old, new)| new.id.version.0 >= old.id.version.0 + 2));
        assert_eq!(spell.connections, 0);
    });
}
