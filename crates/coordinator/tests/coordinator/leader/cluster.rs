//! Real coordinators, chunkservers and a client, on simulated machines.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use chunkserver::Chunkserver;
use client::{Appender, Client, ReadOptions};
use protocol::messages::admin::{ClusterStatus, Status};
use protocol::{Addr, Lease, Offset};
use sim_runtime::{Machine, World};
use tallyfs_coordinator::catalog::{Catalog, Grant};
use tallyfs_coordinator::{Config, Coordinator, Settings};

pub const FILE: &str = "/queue";
const SEEDS: u64 = 8;
/// In simulated time.
const TIMEOUT: Duration = Duration::from_secs(600);

/// Each member that has been started. A crash drops it.
type Running = Rc<RefCell<Vec<(Machine, Weak<Coordinator>)>>>;

pub struct Cluster {
    pub world: World,
    pub members: Vec<Machine>,
    pub servers: Vec<Machine>,
    pub client_machine: Machine,
    pub client: Client,
    appender: Rc<Appender>,
    acknowledged: RefCell<Vec<Offset>>,
    running: Running,
    config: Config,
}

/// Runs `script` on a few seeds, each with a fresh cluster whose file has had some appends.
pub fn scripted<F: Future<Output = ()> + 'static>(servers: usize, script: fn(Rc<Cluster>) -> F) {
    scripted_with_repair_delay(servers, Settings::default().repair_delay, script);
}

pub fn scripted_with_repair_delay<F: Future<Output = ()> + 'static>(
    servers: usize,
    repair_delay: Duration,
    script: fn(Rc<Cluster>) -> F,
) {
    (0..SEEDS).for_each(|seed| run(seed, servers, repair_delay, Config::default(), script));
}

/// Like [`scripted`], with coordinators that take restarted servers at their word (S10).
pub fn scripted_trusting_restarts<F: Future<Output = ()> + 'static>(
    servers: usize,
    script: fn(Rc<Cluster>) -> F,
) {
    let config = Config { third_disk_timeout: Some(Duration::from_secs(15)), ..Config::default() };
    (0..SEEDS).for_each(|seed| run(seed, servers, Settings::default().repair_delay, config.clone(), script));
}

/// Like [`scripted`], with leases that are handed over after about a minute.
pub fn scripted_with_short_leases<F: Future<Output = ()> + 'static>(
    servers: usize,
    script: fn(Rc<Cluster>) -> F,
) {
    let config = Config { lease_age_max: Duration::from_secs(60), ..Config::default() };
    (0..SEEDS).for_each(|seed| run(seed, servers, Settings::default().repair_delay, config.clone(), script));
}

/// Runs `script` on one seed, since a script that needs other limits usually does much work to reach them.
pub fn scripted_with_config<F: Future<Output = ()> + 'static>(config: Config, script: fn(Rc<Cluster>) -> F) {
    run(0, 6, Settings::default().repair_delay, config, script);
}

fn run<F: Future<Output = ()> + 'static>(
    seed: u64,
    servers: usize,
    repair_delay: Duration,
    config: Config,
    script: fn(Rc<Cluster>) -> F,
) {
    sim_runtime::run(seed, move |world| async move {
        let cluster = Rc::new(Cluster::start(world, servers, repair_delay, config).await);
        cluster.append(20).await;
        runtime::timeout(TIMEOUT, script(cluster)).await.expect("the script is stuck");
    });
}

pub fn addr(machine: &Machine) -> Addr {
    format!("{}:1", machine.name()).into()
}

fn record(nth: usize) -> Vec<u8> {
    format!("{nth:01000}").into_bytes()
}

impl Cluster {
    async fn start(world: World, servers: usize, repair_delay: Duration, config: Config) -> Self {
        let machines =
            |role, count| (0..count).map(|nth| world.machine(&format!("{role}{nth}"))).collect::<Vec<_>>();
        let (members, servers, client_machine) =
            (machines("member", 3), machines("server", servers), world.machine("client"));
        let (addrs, running): (Vec<_>, _) = (members.iter().map(addr).collect(), Rc::default());
        members.iter().for_each(|member| start_member(member, &addrs, &running, config.clone()));
        servers.iter().for_each(|server| start_server(server, &addrs));
        let expected = servers.len();
        let connecting = client_machine.run(async move {
            let settings =
                Settings { chunk_size: (8 << 10).try_into().unwrap(), repair_delay, ..Settings::default() };
            while tallyfs_coordinator::init(&addrs, settings.clone(), None).await.is_err() {
                runtime::sleep(Duration::from_millis(100)).await;
            }
            let client = Client::new(addrs, client::Config { pack_bytes: 0, ..client::Config::default() });
            client.reach().await.unwrap();
            while client.call(&Status).await.unwrap().servers_up < expected {
                runtime::sleep(Duration::from_millis(100)).await;
            }
            (Rc::new(client.appender(FILE).await.unwrap()), client)
        });
        let (appender, client) = connecting.await;
        Self {
            world,
            members,
            servers,
            client_machine,
            client,
            appender,
            acknowledged: RefCell::default(),
            running,
            config,
        }
    }

    pub fn restart(&self, machine: &Machine) {
        machine.crash();
        let addrs: Vec<_> = self.members.iter().map(addr).collect();
        if addrs.contains(&addr(machine)) {
            start_member(machine, &addrs, &self.running, self.config.clone());
        } else {
            start_server(machine, &addrs);
        }
    }

    pub async fn with_client<T: 'static, F: Future<Output = T> + 'static>(
        &self,
        work: impl FnOnce(Client) -> F,
    ) -> T {
        self.client_machine.run(work(self.client.clone())).await
    }

    pub async fn try_append(&self) -> Result<(), client::AppendError> {
        let (appender, record) = (self.appender.clone(), record(self.acknowledged.borrow().len()));
        let appending =
            async move { appender.append(record).await.map_err(client::AppendError::Refused)?.await };
        let offset = self.client_machine.run(appending).await?;
        self.acknowledged.borrow_mut().push(offset);
        Ok(())
    }

    pub async fn append(&self, records: usize) {
        for _ in 0..records {
            self.try_append().await.unwrap();
        }
    }

    pub async fn assert_nothing_is_lost(&self) {
        let reading = self.with_client(|client| async move {
            let (mut reader, mut records) =
                (client.reader(FILE, ReadOptions::default()).await.unwrap(), Vec::new());
            while let Some(record) = reader.next().await.unwrap() {
                records.push(record.data);
            }
            records
        });
        let (read, acknowledged) = (reading.await, self.acknowledged.borrow().len());
        assert!(
            read == (0..acknowledged).map(record).collect::<Vec<_>>(),
            "read {} of {acknowledged}",
            read.len()
        );
    }

    pub async fn status(&self) -> ClusterStatus {
        self.with_client(|client| async move { client.call(&Status).await.unwrap() }).await
    }

    /// The leader's machine, and its catalog.
    pub async fn leader(&self) -> (Machine, Catalog) {
        self.until(|| {
            let running = self.running.borrow();
            let mut members =
                running.iter().filter_map(|(machine, member)| Some((machine, member.upgrade()?)));
            let (machine, leader) =
                members.find(|(machine, member)| member.is_leader() && !machine.is_paused())?;
            Some((machine.clone(), leader.catalog()))
        })
        .await
    }

    pub async fn leases(&self) -> Vec<Grant> {
        self.leader().await.1.leases().cloned().collect()
    }

    /// The file's newest lease, and the machines of its replicas.
    pub async fn lease(&self) -> (Lease, [Machine; 3]) {
        let lease = self.leases().await.pop().expect("the file has no lease").lease;
        let replicas =
            lease.replicas.each_ref().map(|replica| self.world.machine(replica.addr.trim_end_matches(":1")));
        (lease, replicas)
    }

    pub async fn until_catalog(&self, holds: impl Fn(&Catalog) -> bool) {
        while !holds(&self.leader().await.1) {
            runtime::sleep(Duration::from_millis(1)).await;
        }
    }

    async fn until<T>(&self, look: impl Fn() -> Option<T>) -> T {
        loop {
            match look() {
                Some(found) => return found,
                None => runtime::sleep(Duration::from_millis(10)).await,
            }
        }
    }
}

fn start_member(machine: &Machine, peers: &[Addr], running: &Running, config: Config) {
    let (listen, dir, peers) = (addr(machine), "/data".into(), peers.to_vec());
    let options =
        tallyfs_coordinator::StartOptions { credentials: None, listen, advertise: None, dir, peers, config };
    let (running, here) = (running.clone(), machine.clone());
    machine.spawn(async move {
        let member = Rc::new(Coordinator::start(options).await.unwrap());
        running.borrow_mut().push((here, Rc::downgrade(&member)));
        panic!("{}", member.failed().await);
    });
}

fn start_server(machine: &Machine, coordinators: &[Addr]) {
    let number: usize = machine.name().trim_start_matches("server").parse().unwrap();
    let options = chunkserver::StartOptions {
        credentials: None,
        listen: addr(machine),
        advertise: None,
        rack: Some(format!("rack{}", number % 3)),
        disks: vec!["/data".into()],
        coordinators: coordinators.to_vec(),
        config: chunkserver::Config::default(),
    };
    machine.spawn(async move { panic!("{}", Chunkserver::start(options).await.unwrap().failed().await) });
}
