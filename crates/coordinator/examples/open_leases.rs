//! Measures the leader's CPU time for a heartbeat, and for making a file and its first lease, with few leases open and with
//! many. The coordinator has one thread to itself, and six real chunkservers share the rest of the process.
//!
//! `cargo run --release -p tallyfs-coordinator --example open_leases -- DIR [LEASES]`

#![allow(clippy::disallowed_methods, reason = "it never runs in the simulator")]

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use chunkserver::Chunkserver;
use client::{Appender, Client};
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use protocol::messages::admin::Status;
use protocol::messages::chunkserver_control::NotifyLease;
use protocol::messages::layout::AwaitLease;
use protocol::messages::members::CountServerCalls;
use protocol::messages::namespace::{Creation, Open};
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::{Addr, FileId, LeaseId, Nonce, Version};
use rpc::{Identity, Pool};
use tallyfs_coordinator::{Config, Coordinator, Settings};

const SERVERS: usize = 6;
const FILES_TIMED: u64 = 500;
const BUSY_FILES: u64 = 1000;
const WINDOW: Duration = Duration::from_secs(5);
const WRITERS: usize = 3000;
/// Long enough that no lease ends, and no server is suspected, while the machine is kept busy.
const NEVER: Duration = Duration::from_secs(3600);

struct Bench {
    client: Client,
    servers: Vec<Addr>,
    /// The coordinator's thread, in `/proc`.
    leader_thread: PathBuf,
    file_count: u64,
}

fn main() {
    let mut args = std::env::args().skip(1);
    let dir = PathBuf::from(args.next().expect("give an empty directory, best in memory"));
    let many = args.next().map_or(20_000, |count| count.parse().expect("give a number of leases"));
    let (addr, leader_thread) = start_coordinator(dir.join("coordinator"));
    let tokio = tokio::runtime::Builder::new_multi_thread().worker_threads(SERVERS).enable_all().build();
    tokio.unwrap().block_on(async {
        while tallyfs_coordinator::init(std::slice::from_ref(&addr), Settings::default(), None).await.is_err()
        {
        }
        let running = join_all((0..SERVERS).map(|nth| start_server(&dir, nth, &addr))).await;
        let client = Client::connect(vec![addr]).await.unwrap();
        while client.call(&Status).await.unwrap().servers_up < SERVERS {}
        let servers = running.iter().map(|server| server.addr().clone()).collect();
        let mut bench = Bench { client, servers, leader_thread, file_count: 0 };
        for leases in [100, many] {
            bench.make_files(leases.max(bench.file_count) - bench.file_count, 256).await;
            println!("with {} leases open", bench.client.call(&Status).await.unwrap().open_leases);
            bench.time_heartbeats().await;
            bench.time_new_files().await;
        }
        bench.time_a_crowd_of_writers().await;
        println!("failovers: {}", bench.client.call(&Status).await.unwrap().failover_count);
        std::process::exit(0);
    })
}

impl Bench {
    /// What the leader does when idle is measured first, and taken off the other figures.
    async fn time_heartbeats(&self) {
        // New leases report for the first time.
        runtime::sleep(Duration::from_secs(3)).await;
        let (idle, idle_heartbeats) = self.observe(std::future::pending()).await;
        println!("  idle: {:.1?} of CPU a second", idle / WINDOW.as_secs() as u32);

        // A server that is told of a lease sends heartbeats to fetch it, even if there is none.
        let (pool, lease) = (Pool::new(Identity::client()), LeaseId { file: FileId(0), version: Version(0) });
        let prompt = async |server| loop {
            let _ = pool.call(server, &NotifyLease { lease }, WINDOW).await;
        };
        let (cpu, heartbeats) = self.observe(join_all(self.servers.iter().map(prompt)).map(drop)).await;
        println!("  a heartbeat: {:.0?} of CPU", cpu.saturating_sub(idle) / (heartbeats - idle_heartbeats));

        let busy_count = BUSY_FILES.min(self.file_count);
        let open = async |number| self.client.appender(&format!("/{number}")).await.unwrap();
        let appenders = join_all((0..busy_count).map(open)).await;
        let append = async |appender: &Appender| loop {
            runtime::sleep(runtime::jitter(Duration::from_millis(500))).await;
            appender.append(vec![0; 100]).await.unwrap().await.unwrap();
        };
        let mut appending = pin!(join_all(appenders.iter().map(append)).map(drop));
        let _ = runtime::timeout(Duration::from_secs(3), &mut appending).await;
        let (cpu, _) = self.observe(appending).await;
        let each = cpu.saturating_sub(idle) / (busy_count * WINDOW.as_secs()) as u32;
        println!("  each of {busy_count} leases that take appends: {each:.1?} of CPU a second");
    }

    /// The leader's CPU time, and the heartbeats that it answers, while `work` runs for one window.
    async fn observe(&self, work: impl Future<Output = ()>) -> (Duration, u32) {
        let calls = self.client.call(&CountServerCalls).await.unwrap();
        let began = self.leader_cpu();
        let _ = runtime::timeout(WINDOW, work).await;
        let cpu = self.leader_cpu() - began;
        (cpu, (self.client.call(&CountServerCalls).await.unwrap() - calls) as u32)
    }

    async fn time_new_files(&mut self) {
        let started = runtime::now();
        let began = self.leader_cpu();
        self.make_files(FILES_TIMED, 4).await;
        let cpu = (self.leader_cpu() - began) / FILES_TIMED as u32;
        let rate = FILES_TIMED as f64 / started.elapsed().as_secs_f64();
        println!("  a file and its lease, four at a time: {cpu:.0?} of CPU each, and {rate:.0} a second");
    }

    async fn time_a_crowd_of_writers(&self) {
        let open =
            Open { path: "/wide".parse().unwrap(), create: Some(Creation::regardless(Nonce(u64::MAX))) };
        let file = self.client.call(&open).await.unwrap().file;
        let limits = Some(WidthLimits { min: 16, max: 16 });
        self.client.change(&SetWidth { path: open.path, limits }).await.unwrap();
        let began = self.leader_cpu();
        let request = AwaitLease { file, past: Version(0) };
        let replies = join_all((0..WRITERS).map(|_| self.client.call(&request))).await;
        let cpu = (self.leader_cpu() - began) / WRITERS as u32;
        let offers: usize = replies.iter().map(|offers| offers.as_ref().unwrap().len()).sum();
        println!(
            "{WRITERS} writers ask for a new file of width 16: {cpu:.0?} of CPU each, for {offers} offers"
        );
    }

    async fn make_files(&mut self, count: u64, at_once: usize) {
        let numbers = futures::stream::iter(self.file_count..self.file_count + count);
        let make = async |number| {
            let open = Open {
                path: format!("/{number}").parse().unwrap(),
                create: Some(Creation::regardless(Nonce(number))),
            };
            let file = self.client.call(&open).await.unwrap().file;
            while self.client.call(&AwaitLease { file, past: Version(0) }).await.unwrap().is_empty() {}
        };
        numbers.for_each_concurrent(at_once, make).await;
        self.file_count += count;
    }

    fn leader_cpu(&self) -> Duration {
        let schedstat = std::fs::read_to_string(self.leader_thread.join("schedstat")).unwrap();
        Duration::from_nanos(schedstat.split(' ').next().unwrap().parse().unwrap())
    }
}

fn start_coordinator(dir: PathBuf) -> (Addr, PathBuf) {
    let config = Config { rotation_interval: NEVER, notify_timeout: NEVER, ..Config::default() };
    let listen = "127.0.0.1:0".into();
    let options = tallyfs_coordinator::StartOptions {
        listen,
        advertise: None,
        dir,
        peers: Vec::new(),
        credentials: None,
        config,
    };
    let (started, receiver) = std::sync::mpsc::channel();
    let run = move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let coordinator = Coordinator::start(options).await.unwrap();
            let thread = std::fs::canonicalize("/proc/thread-self").unwrap();
            started.send((coordinator.addr().clone(), thread)).unwrap();
            panic!("{}", coordinator.failed().await);
        })
    };
    std::thread::Builder::new().name("coordinator".to_owned()).spawn(run).unwrap();
    receiver.recv().unwrap()
}

async fn start_server(dir: &Path, nth: usize, coordinator: &Addr) -> Chunkserver {
    let mut config = chunkserver::Config { silence_timeout: NEVER, ..Default::default() };
    config.replication.idle_timeout = NEVER;
    let options = chunkserver::StartOptions {
        credentials: None,
        listen: "127.0.0.1:0".into(),
        advertise: None,
        rack: format!("rack{}", nth % 3),
        disks: vec![dir.join(format!("server{nth}"))],
        coordinators: vec![coordinator.clone()],
        config,
    };
    Chunkserver::start(options).await.unwrap()
}
