//! Real coordinators and chunkservers, at their default settings, in a simulated world.

use std::future::pending;
use std::time::Duration;

use chunkserver::Chunkserver;
use coordinator::Coordinator;
use sim_runtime::{Machine, World};
use tallyfs_client::*;

pub const FILE: &str = "/queues/clicks";
pub const SECOND: Duration = Duration::from_secs(1);
const CHUNK_BYTES: u32 = 16 << 10;

#[derive(Clone, Copy)]
pub struct Shape {
    pub servers: usize,
    /// With none, each server is a rack of its own.
    pub racks: Option<usize>,
    pub chunk_bytes: u32,
}

const SMALL: Shape = Shape { servers: 6, racks: None, chunk_bytes: CHUNK_BYTES };

pub struct Cluster {
    racks: Option<usize>,
    pub world: World,
    pub coordinators: Vec<Machine>,
    pub servers: Vec<Machine>,
    /// Where the test runs.
    pub here: Machine,
    pub client: Client,
}

pub fn on_cluster(test: impl AsyncFn(Cluster) + Copy + 'static) {
    with_chunks_of(CHUNK_BYTES, test);
}

pub fn with_chunks_of(chunk_bytes: u32, test: impl AsyncFn(Cluster) + Copy + 'static) {
    with_shape(Shape { chunk_bytes, ..SMALL }, test);
}

pub fn with_shape(shape: Shape, test: impl AsyncFn(Cluster) + Copy + 'static) {
    for seed in 0..4 {
        sim_runtime::run(seed, move |world| async move {
            let running =
                world.machine("here").spawn(async move { test(Cluster::start(world, shape).await).await });
            runtime::timeout(600 * SECOND, running).await.expect("the test is stuck").unwrap();
        });
    }
}

/// Runs `work` on one cluster, which has nothing in common with that of another seed.
pub fn on_cluster_of_seed<T: 'static>(seed: u64, work: impl AsyncFnOnce(Cluster) -> T + 'static) -> T {
    sim_runtime::run(seed, move |world| async move {
        world.machine("here").run(async move { work(Cluster::start(world, SMALL).await).await }).await
    })
}

pub fn addr(machine: &Machine) -> Addr {
    format!("{}:1", machine.name()).into()
}

impl Cluster {
    async fn start(world: World, Shape { servers, racks, chunk_bytes }: Shape) -> Self {
        let machines =
            |prefix, count| Vec::from_iter((0..count).map(|n| world.machine(&format!("{prefix}{n}"))));
        let (coordinators, servers) = (machines("c", 3), machines("s", servers));
        let members: Vec<_> = coordinators.iter().map(addr).collect();
        for machine in &coordinators {
            let (listen, peers, config) = (addr(machine), members.clone(), coordinator::Config::default());
            let options = coordinator::StartOptions {
                credentials: None,
                listen,
                advertise: None,
                dir: "/data".into(),
                peers,
                config,
            };
            machine.spawn(async move {
                let _running = Coordinator::start(options).await.unwrap();
                pending::<()>().await;
            });
        }
        runtime::sleep(SECOND).await;
        let settings =
            coordinator::Settings { chunk_size: chunk_bytes.try_into().unwrap(), ..Default::default() };
        coordinator::init(&members, settings, None).await.unwrap();

        // Each record has a frame of its own and is sent at once, so that a test knows where and when it lands.
        let client = Client::new(members, tallyfs_client::Config { pack_bytes: 0, ..Default::default() });
        client.reach().await.unwrap();
        let cluster = Self { racks, here: world.machine("here"), world, coordinators, servers, client };
        cluster.servers.iter().for_each(|server| cluster.start_server(server));
        runtime::sleep(3 * SECOND).await;
        cluster
    }

    pub fn start_server(&self, machine: &Machine) {
        let nth = || self.servers.iter().position(|it| it.name() == machine.name()).unwrap();
        let options = chunkserver::StartOptions {
            credentials: None,
            listen: addr(machine),
            advertise: None,
            rack: Some(self.racks.map_or(machine.name().to_owned(), |racks| format!("r{}", nth() % racks))),
            disks: vec!["/data".into()],
            coordinators: self.coordinators.iter().map(addr).collect(),
            config: chunkserver::Config::default(),
        };
        machine.spawn(async move {
            let _running = Chunkserver::start(options).await.unwrap();
            pending::<()>().await;
        });
    }

    /// The replicas of the file's lease, the primary first.
    pub async fn replicas(&self) -> Vec<Machine> {
        let open = self.client.locate(FILE).await.unwrap().pop().unwrap();
        assert_eq!(open.primary(), Some(&open.holders[0].addr));
        let machine = |at: &Addr| self.servers.iter().find(|server| addr(server) == *at).unwrap().clone();
        open.holders.iter().map(|holder| machine(&holder.addr)).collect()
    }

    pub async fn appender(&self, give_up_after: Duration) -> Appender {
        self.client.appender_with(FILE, AppendOptions { give_up_after, ..Default::default() }).await.unwrap()
    }

    pub async fn reader(&self, from: Start, follow: bool) -> Reader {
        self.client.reader(FILE, ReadOptions { from, follow, ..Default::default() }).await.unwrap()
    }

    /// The sequence numbers of the records from there to the end.
    pub async fn read(&self, from: Start) -> Vec<u64> {
        let (mut reader, mut sequences) = (self.reader(from, false).await, Vec::new());
        while let Some(record) = reader.next().await.unwrap() {
            sequences.push(record.sequence.0);
        }
        sequences
    }
}

pub async fn queue(appender: &Appender) -> Ack {
    appender.append(vec![7; 1000]).await.unwrap()
}

pub async fn append(appender: &Appender, count: usize) {
    for _ in 0..count {
        queue(appender).await;
    }
    appender.flush().await.unwrap();
}
