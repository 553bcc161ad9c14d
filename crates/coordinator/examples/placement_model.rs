//! Places leases of known rates on clusters of several shapes, with the real registry and catalog and nothing else,
//! and prints how even the result is. journal/placement.md has its figures.
//!
//! `cargo run --release -p tallyfs-coordinator --example placement_model`

use std::collections::BTreeSet;

use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat, Progress, Register};
use protocol::{DiskId, FileId, Incarnation, LeaseId, LogIndex, Nonce, Version};
use runtime::Instant;
use tallyfs_coordinator::catalog::{Catalog, Command, DiskNumber, LeaseTerms, Proposal};
use tallyfs_coordinator::servers::{PlacementRequest, ServerRegistry};
use tallyfs_coordinator::{Config, Settings};

const DISK_BYTES_PER_SECOND: f64 = 40e6;
/// A file is as wide as keeps each lease below this share of an ordinary disk.
const LEASE_SHARE_MAX: f64 = 0.2;
const ROTATIONS: usize = 6;
const SEEDS: u64 = 5;

#[derive(Clone, Copy)]
struct Shape {
    name: &'static str,
    servers: u64,
    racks: u64,
    files: u64,
    zipf: f64,
    utilisation: f64,
    /// Servers take these in turn, seven to each: a multiple of an ordinary disk's speed, and its free part.
    disks: &'static [(f64, f64)],
}

fn main() {
    let even = Shape {
        name: "even",
        servers: 48,
        racks: 3,
        files: 300,
        zipf: 0.0,
        utilisation: 0.5,
        disks: &[(1.0, 1.0)],
    };
    let zipf = Shape { name: "Zipf", zipf: 1.0, ..even };
    let shapes = [
        even,
        zipf,
        Shape { name: "Zipf, 6 racks", racks: 6, ..zipf },
        Shape { name: "Zipf, mixed speeds", disks: &[(0.5, 1.0), (1.0, 1.0), (2.0, 1.0)], ..zipf },
        Shape { name: "Zipf, some empty", disks: &[(1.0, 0.2), (1.0, 0.2), (1.0, 1.0)], ..zipf },
        Shape { name: "one file, 12 wide", files: 1, utilisation: 0.145, ..zipf },
        Shape { name: "4,000 servers", servers: 4000, racks: 100, files: 10_000, zipf: 0.5, ..zipf },
    ];
    println!("{:20} worst/mean  cold/mean  trios/server  shared %  µs/lease", "");
    for shape in shapes {
        let began = runtime::now();
        let runs = (0..SEEDS).map(|seed| sim_runtime::run(seed, move |_| async move { run(shape) }));
        let runs: Vec<_> = runs.collect();
        let mean = |figure: fn(&Figures) -> f64| runs.iter().map(figure).sum::<f64>() / SEEDS as f64;
        println!(
            "{:20} {:10.2} {:10.2} {:13.1} {:9.1} {:9.0}",
            shape.name,
            mean(|it| it.worst),
            mean(|it| it.cold),
            mean(|it| it.trios_per_server),
            mean(|it| 100.0 * it.shared),
            began.elapsed().as_secs_f64() * 1e6 / mean(|it| it.placed as f64) / SEEDS as f64,
        );
    }
}

#[derive(Default)]
struct Figures {
    /// The busiest disk's utilisation, over the cluster's.
    worst: f64,
    /// The same of the busiest disk of a lease, averaged over the colder half of the files.
    cold: f64,
    trios_per_server: f64,
    /// The part of wide files' replicas that are on a server with another of the same file's.
    shared: f64,
    placed: usize,
}

struct Cluster {
    catalog: Catalog,
    registry: ServerRegistry,
    trios: BTreeSet<BTreeSet<DiskId>>,
    placed: usize,
}

/// Grants every file its leases, and then hands each lease over a few times, in random order.
fn run(shape: Shape) -> Figures {
    let mut cluster = Cluster::new(shape);
    let capacity: u64 = cluster.catalog.disks().map(|(disk, _)| cluster.registry.disk_capacity(disk)).sum();
    let popularity = |rank: u64| (rank as f64).powf(-shape.zipf);
    let unit = shape.utilisation * capacity as f64 / 3.0 / (1..=shape.files).map(popularity).sum::<f64>();
    for rank in shuffled((1..=shape.files).collect()) {
        let (file, rate) = (FileId(rank), unit * popularity(rank));
        let width = (rate / DISK_BYTES_PER_SECOND / LEASE_SHARE_MAX).ceil().min(32.0);
        let first = cluster.grant(file);
        cluster.hand_over(first, width as u32, Some((rate / width) as u64));
    }
    let mut figures = Figures::default();
    for _ in 0..ROTATIONS {
        for lease in shuffled(cluster.catalog.leases().map(|grant| grant.lease.id).collect()) {
            cluster.hand_over(lease, 1, None);
        }
        let (worst, cold) = cluster.utilisations(shape);
        figures.worst += worst / shape.utilisation / ROTATIONS as f64;
        figures.cold += cold / shape.utilisation / ROTATIONS as f64;
        figures.shared += cluster.shared_part(shape) / ROTATIONS as f64;
    }
    let trios_per_server = cluster.trios.len() as f64 / shape.servers as f64;
    Figures { trios_per_server, placed: cluster.placed, ..figures }
}

impl Cluster {
    fn new(shape: Shape) -> Self {
        let mut catalog = Catalog::default();
        apply(&mut catalog, Command::Init(Settings::default()));
        for n in 0..shape.servers {
            let (addr, rack) = (format!("server{n}:7000").into(), format!("rack{}", n % shape.racks));
            let (incarnation, disks) = (Incarnation(n), vec![DiskId(n)]);
            apply(
                &mut catalog,
                Command::Register(Register { addr, rack, incarnation, disks, log_position: None }),
            );
        }
        for n in 0..shape.files {
            apply(&mut catalog, Command::Create(Nonce(n), format!("/{n}").parse().unwrap()));
        }
        let mut registry = ServerRegistry::new(&catalog, Config::default(), Instant::BOOT);
        for n in 0..shape.servers {
            let server = catalog.server_of_incarnation(Incarnation(n)).unwrap();
            let (speed, free) = shape.disks[n as usize / 7 % shape.disks.len()];
            registry.handle_heartbeat(server, &heartbeat(n, speed, free), Instant::BOOT);
        }
        registry.tick(Instant::BOOT);
        Self { catalog, registry, trios: BTreeSet::new(), placed: 0 }
    }

    fn grant(&mut self, file: FileId) -> LeaseId {
        let terms = self.place(PlacementRequest::new(file, 1));
        apply(&mut self.catalog, Command::Grant { file, past: Version(0), terms });
        self.registry.refresh_lease_load(&self.catalog, file);
        self.catalog.current_leases(file).next().unwrap().lease.id
    }

    fn hand_over(&mut self, lease: LeaseId, successors: u32, rate: Option<u64>) {
        let (file, predecessors) = (lease.file, &[lease.version]);
        let next =
            self.place(PlacementRequest { predecessors, rate, ..PlacementRequest::new(file, successors) });
        let first = self.catalog.lease(lease).unwrap().lease.first;
        let commit = self.catalog.chunk_size().start_of(first);
        let progress = Progress { lease, commit, first, chunks: Vec::new() };
        apply(&mut self.catalog, Command::HandOver { file, leases: predecessors.to_vec(), successors });
        apply(&mut self.catalog, Command::Release { progress, next });
        self.registry.refresh_lease_load(&self.catalog, file);
    }

    fn place(&mut self, request: PlacementRequest) -> Vec<LeaseTerms> {
        let leases = self.registry.place(request, Instant::BOOT).unwrap().replicas;
        self.placed += leases.len();
        self.trios.extend(leases.iter().map(|replicas| replicas.iter().map(|it| it.disk).collect()));
        leases.into_iter().map(|replicas| LeaseTerms { replicas, chunk_allowance: 1 }).collect()
    }

    fn utilisations(&self, shape: Shape) -> (f64, f64) {
        let disks = self.catalog.disks().map(|(disk, _)| self.registry.disk_utilisation(disk));
        let cold = self.catalog.leases().map(|grant| grant.lease.id).filter(|it| it.file.0 > shape.files / 2);
        let cold: Vec<_> = cold.filter_map(|lease| self.registry.lease_utilisation(lease)).collect();
        (disks.fold(0.0, f64::max), cold.iter().sum::<f64>() / cold.len() as f64)
    }

    fn shared_part(&self, shape: Shape) -> f64 {
        let (mut replicas, mut distinct) = (0, 0);
        for file in (1..=shape.files).map(FileId).filter(|file| self.catalog.width(*file) > 1) {
            let disks: Vec<DiskNumber> = self.catalog.current_leases(file).flat_map(|it| it.disks).collect();
            replicas += disks.len();
            distinct += BTreeSet::from_iter(disks).len();
        }
        (replicas - distinct) as f64 / replicas.max(1) as f64
    }
}

fn heartbeat(server: u64, speed: f64, free: f64) -> Heartbeat {
    let report = DiskReport {
        disk: DiskId(server),
        device: 0,
        health: DiskHealth::Healthy,
        total_bytes: 1 << 40,
        free_bytes: (free * (1_u64 << 40) as f64) as u64,
        append_bytes_per_second: 0,
        capacity_bytes_per_second: Some((speed * DISK_BYTES_PER_SECOND) as u64),
        append_latency: Default::default(),
        damaged: Vec::new(),
        stalled: false,
    };
    Heartbeat {
        incarnation: Incarnation(server),
        log_position: None,
        disks: vec![report],
        progress: Vec::new(),
        demand: Vec::new(),
        leases_as_of: None,
        leaving: false,
        appends: None,
        failed_disks: Vec::new(),
    }
}

fn shuffled<T>(mut items: Vec<T>) -> Vec<T> {
    items.sort_by_cached_key(|_| runtime::random());
    items
}

fn apply(catalog: &mut Catalog, command: Command) {
    let proposal = Proposal::new(std::time::UNIX_EPOCH, Default::default(), command);
    catalog.apply(LogIndex(1), proposal).answer.unwrap();
}
