//! Measures the catalog alone at full size: 47 million chunks in 300 files, on 4,000 servers.
//!
//! `cargo run --release -p tallyfs-coordinator --example full_table`

use consensus::StateMachine;
use protocol::messages::heartbeat::{Progress, Register};
use protocol::messages::layout::Locate;
use protocol::messages::namespace::Creation;
use protocol::{ChunkDigest, ChunkIndex, DiskId, FileId, Incarnation, LogIndex, Nonce, Version};
use tallyfs_coordinator::catalog::{Catalog, Command, LeaseTerms, Proposal};
use tallyfs_coordinator::repair::ReplicationScan;
use tallyfs_coordinator::repair::disk_status::{DiskStatusTable, Liveness, LivenessClocks};
use tallyfs_coordinator::servers::{PlacementRequest, ServerRegistry};
use tallyfs_coordinator::{Config, Settings};

const SERVERS: u64 = 4000;
const RACKS: u64 = 100;
const FILES: u64 = 300;
const LEASES_PER_FILE: u64 = 1567;
const CHUNKS_PER_LEASE: u32 = 100;

fn main() {
    let mut catalog = Catalog::default();
    apply(&mut catalog, Command::Init(Settings::default()));
    for n in 0..SERVERS {
        let (addr, rack) = (format!("server{n}:7000").into(), format!("rack{}", n % RACKS));
        let register = Register {
            addr,
            rack,
            incarnation: Incarnation(n),
            disks: vec![DiskId(n)],
            failed: Vec::new(),
            log_position: None,
        };
        apply(&mut catalog, Command::Register(register));
    }
    (0..FILES).for_each(|n| {
        apply(&mut catalog, Command::Create(Creation::regardless(Nonce(n)), format!("/{n}").parse().unwrap()))
    });

    let mut registry = ServerRegistry::new(&catalog, Config::default(), runtime::now());
    timed("placing, granting and recording 470,100 leases", || {
        (0..LEASES_PER_FILE).for_each(|_| lease_every_file(&mut catalog, &mut registry));
    });
    let chunks = catalog.table().total().chunks;
    println!("{chunks} chunks, at {:.1} resident bytes each", resident_bytes() as f64 / chunks as f64);

    timed("100,000 look-ups of 16 chunks", || {
        for n in 0..100_000 {
            let locate = Locate { file: FileId(1 + n % FILES), from: ChunkIndex(n as u32), limit: 16 };
            catalog.layout(protocol::ClusterId(1), &locate, |disk| registry.read_order(disk)).unwrap();
        }
    });
    let holders = || catalog.table().pages().flat_map(|(_, rows)| rows).map(|row| row.holders.count());
    assert_eq!(timed("a scan", || holders().sum::<usize>()) as u64, 3 * chunks);
    scan_after_losing_a_rack(&catalog, &registry);

    let earlier = timed("a clone", || catalog.clone());
    let parts: Vec<_> = timed("encoding everything", || catalog.parts(None).collect());
    println!(
        "which is {} MB",
        parts.iter().flat_map(|(_, bytes)| bytes).map(Vec::len).sum::<usize>() / 1_000_000
    );
    lease_every_file(&mut catalog, &mut registry);
    let changed = timed("encoding 30,000 more chunks", || catalog.parts(Some(&earlier)).count());
    println!("which is {changed} parts of {}", parts.len());
    drop((catalog, earlier));

    let mut restored = Catalog::default();
    timed("restoring", || {
        parts.into_iter().for_each(|(id, bytes)| restored.restore_part(id, &bytes.unwrap()).unwrap());
        restored.restored();
    });
}

fn scan_after_losing_a_rack(catalog: &Catalog, registry: &ServerRegistry) {
    let (now, config) = (runtime::now(), Config::default().repair);
    let clocks =
        LivenessClocks { now, wall: runtime::wall_time(), rediscovery_timeout: config.rediscovery_timeout };
    let mut status_table =
        timed("the status of the disks", || DiskStatusTable::new(catalog, registry, &clocks));
    let rack = status_table.statuses.last().unwrap().location.rack;
    status_table
        .statuses
        .iter_mut()
        .filter(|status| status.location.rack == rack)
        .for_each(|status| status.liveness = Liveness::Lost);
    let scan = timed("a replication scan after the loss of a rack", || {
        ReplicationScan::run(catalog, &status_table, config.queued_chunks_max)
    });
    println!("which finds {} chunks to copy", scan.replication.under_replicated);
}

fn lease_every_file(catalog: &mut Catalog, registry: &mut ServerRegistry) {
    for file in (1..=FILES).map(FileId) {
        let terms = LeaseTerms {
            replicas: registry
                .place(PlacementRequest::new(file, 1), runtime::now())
                .unwrap()
                .replicas
                .remove(0),
            chunk_allowance: CHUNKS_PER_LEASE,
        };
        apply(catalog, Command::Grant { file, past: Version(0), terms: vec![terms] });
        let (lease, size) = (&catalog.current_leases(file).next().unwrap().lease, catalog.chunk_size());
        let chunk =
            ChunkDigest { length: size.bytes() - 5000, checksum: 0xDEAD_BEEF, records: 2000, padded: true };
        let (commit, chunks) = (size.start_of(lease.limit), vec![chunk; CHUNKS_PER_LEASE as usize]);
        let progress = Progress { lease: lease.id, commit, first: lease.first, chunks };
        apply(catalog, Command::Release { progress, next: Vec::new() });
        registry.refresh_lease_rates(catalog, file);
    }
}

fn apply(catalog: &mut Catalog, command: Command) {
    catalog
        .apply(LogIndex(1), Proposal::new(runtime::wall_time(), Default::default(), command))
        .answer
        .unwrap();
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = runtime::now();
    let done = work();
    println!("{what}: {:.2?}", began.elapsed());
    done
}

fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this needs Linux");
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    kibibytes.unwrap().trim().parse::<u64>().unwrap() << 10
}
