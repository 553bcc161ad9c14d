//! A small cluster of real servers in the simulated world.

use std::cell::RefCell;
use std::future::pending;
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::time::Duration;

use chunkserver::Chunkserver;
use client::{Client, Error, ReadOptions, Reader, Record};
use coordinator::catalog::Catalog;
use coordinator::{Coordinator, Settings};
use protocol::Addr;
use protocol::messages::admin::Status;
use sim_runtime::{Machine, World};

pub const CHUNK_BYTES: u32 = 1000;
pub const DATA: &str = "/data";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Cluster {
    pub coordinator: Machine,
    pub servers: Vec<Machine>,
    pub client: Client,
    running: Rc<RefCell<Weak<Coordinator>>>,
}

/// Runs `script` in a fresh world, with the input. Simulated time is limited, so a hang is a failure too.
pub fn simulate<T: 'static>(input: &[u8], script: impl AsyncFnOnce(World, &[u8]) -> T + 'static) -> T {
    let input = input.to_vec();
    sim_runtime::run(0, async move |world| {
        runtime::timeout(Duration::from_secs(3600), script(world, &input)).await.expect("it is stuck")
    })
}

pub fn addr(machine: &Machine) -> Addr {
    format!("{}:1", machine.name()).into()
}

pub fn coordinator_options(listen: Addr, dir: PathBuf) -> coordinator::StartOptions {
    let config = coordinator::Config::default();
    coordinator::StartOptions { listen, advertise: None, dir, peers: Vec::new(), credentials: None, config }
}

pub fn server_options(listen: Addr, dir: PathBuf, coordinator: Addr) -> chunkserver::StartOptions {
    let (rack, disks, coordinators) = ("rack".to_owned(), vec![dir], vec![coordinator]);
    let config = chunkserver::Config::default();
    chunkserver::StartOptions {
        listen,
        advertise: None,
        rack: Some(rack),
        disks,
        coordinators,
        credentials: None,
        config,
    }
}

/// Founds the cluster, and waits for its chunkservers.
pub async fn init_cluster(coordinator: Addr, chunk_bytes: u32, servers: usize) -> Client {
    let settings = Settings { chunk_size: chunk_bytes.try_into().unwrap(), ..Settings::default() };
    while coordinator::init(std::slice::from_ref(&coordinator), settings.clone(), None).await.is_err() {
        runtime::sleep(POLL_INTERVAL).await;
    }
    let client = Client::new([coordinator], client::Config { pack_bytes: 0, ..client::Config::default() });
    while !client.call(&Status).await.is_ok_and(|status| status.servers_up == servers) {
        runtime::sleep(POLL_INTERVAL).await;
    }
    client
}

impl Cluster {
    pub async fn start(world: &World, configure: impl FnOnce(&mut coordinator::Config)) -> Self {
        let (coordinator, running) = (world.machine("coordinator"), Rc::new(RefCell::new(Weak::new())));
        let (mut options, started) = (coordinator_options(addr(&coordinator), DATA.into()), running.clone());
        configure(&mut options.config);
        coordinator.spawn(async move {
            let member = Rc::new(Coordinator::start(options).await.unwrap());
            started.replace(Rc::downgrade(&member));
            panic!("{}", member.failed().await);
        });
        let servers: Vec<_> = (0..4).map(|nth| world.machine(&format!("server{nth}"))).collect();
        servers.iter().for_each(|server| start_server(server, &coordinator));
        let client = init_cluster(addr(&coordinator), CHUNK_BYTES, servers.len()).await;
        Self { coordinator, servers, client, running }
    }

    pub fn restart_server(&self, choice: u8) {
        let server = self.server(choice);
        server.crash();
        start_server(server, &self.coordinator);
    }

    pub fn server(&self, choice: u8) -> &Machine {
        &self.servers[usize::from(choice) % self.servers.len()]
    }

    pub fn catalog(&self) -> Catalog {
        self.running.borrow().upgrade().expect("the coordinator is running").catalog()
    }

    pub async fn read(&self, path: &str, options: ReadOptions) -> Result<Vec<Record>, Error> {
        let mut records = Vec::new();
        drain(self.client.reader(path, options).await?, &mut records).await.map(|()| records)
    }
}

pub async fn drain(mut reader: Reader, records: &mut Vec<Record>) -> Result<(), Error> {
    while let Some(record) = reader.next().await? {
        records.push(record);
    }
    Ok(())
}

fn start_server(machine: &Machine, coordinator: &Machine) {
    let options = server_options(addr(machine), DATA.into(), addr(coordinator));
    machine.spawn(async move {
        let _running = Chunkserver::start(options).await;
        pending::<()>().await;
    });
}
