//! Measures the CPU time of each of the leader's periodic jobs, for 4,000 servers of 12 disks and 20,000 busy leases.
//!
//!     cargo run --release -p tallyfs-coordinator --example leader_cost

use std::time::Duration;

use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat, LeaseReport, Progress, Register};
use protocol::messages::namespace::Creation;
use protocol::{ChunkDigest, ChunkIndex, DiskId, FileId, Incarnation, LeaseId, Nonce, Offset, Version};
use tallyfs_coordinator::balance::Balancer;
use tallyfs_coordinator::catalog::{Catalog, Command, LeaseTerms, Proposal};
use tallyfs_coordinator::repair::disk_status::{DiskStatusTable, LivenessClocks};
use tallyfs_coordinator::servers::{PlacementRequest, ServerRegistry};
use tallyfs_coordinator::{Config, Settings};

const SERVERS: u64 = 4000;
const DISKS_PER_SERVER: u64 = 12;
const FILES: u64 = 20_000;
const LATENCY: Duration = Duration::from_millis(5);

fn apply(catalog: &mut Catalog, command: Command) {
    let proposal = Proposal::new(runtime::wall_time(), Default::default(), command);
    catalog.apply(catalog.info().index + 1, proposal).answer.expect("it is valid");
}

/// Prints the median of five runs, and the share of a core that it comes to.
fn measure<T>(job: &str, runs_per_second: u32, mut run: impl FnMut() -> T) {
    let mut times = [(); 5].map(|()| {
        let began = runtime::cpu_time();
        std::hint::black_box(run());
        runtime::cpu_time() - began
    });
    times.sort();
    println!("{job}: {:.1?}, or {:.3} cores", times[2], (times[2] * runs_per_second).as_secs_f64());
}

fn disks_of(server: u64) -> impl Iterator<Item = DiskId> {
    (0..DISKS_PER_SERVER).map(move |nth| DiskId(server * DISKS_PER_SERVER + nth))
}

fn registration(server: u64) -> Register {
    Register {
        addr: format!("server{server}:7000").into(),
        rack: format!("rack{}", server / 40),
        incarnation: Incarnation(server),
        disks: disks_of(server).collect(),
        failed: Vec::new(),
        log_position: None,
        details: Default::default(),
        listener: None.into(),
    }
}

fn heartbeat(server: u64) -> Heartbeat {
    let report = |disk: DiskId| DiskReport {
        disk,
        device: disk.0,
        health: DiskHealth::Healthy,
        total_bytes: 4 << 40,
        free_bytes: 2 << 40,
        append_bytes_per_second: 500_000,
        append_latency: LATENCY,
        damaged: Vec::new(),
        stalled: false,
        late_replicas: Vec::new(),
        stamp: Default::default(),
        damaged_pieces: Vec::new().into(),
    };
    Heartbeat {
        incarnation: Incarnation(server),
        log_position: None,
        leases_as_of: None,
        disks: disks_of(server).map(report).collect(),
        progress: Vec::new(),
        leases: Vec::new(),
        leaving: false,
        appends: None,
        wall_time: None.into(),
        failed_disks: Vec::new(),
    }
}

fn progress(lease: LeaseId, seconds: u32) -> Progress {
    let chunk = ChunkDigest { length: 200_000 * seconds, records: 9 * seconds, ..Default::default() };
    Progress {
        lease,
        commit: Offset(chunk.length.into()),
        first: ChunkIndex(0),
        chunks: vec![chunk],
        marks: None.into(),
    }
}

fn main() {
    let mut catalog = Catalog::default();
    apply(&mut catalog, Command::Init(Settings::default()));
    (0..SERVERS).for_each(|server| apply(&mut catalog, Command::Register(registration(server))));
    let mut registry = ServerRegistry::new(&catalog, Config::default(), runtime::now());
    for file in (1..=FILES).map(FileId) {
        let path = format!("/{}", file.0).parse().expect("it is a path");
        apply(&mut catalog, Command::Create(Creation::regardless(Nonce(file.0)), path));
        let mut placement =
            registry.place(PlacementRequest::new(file, 1), runtime::now()).expect("all are up");
        let terms = vec![LeaseTerms { replicas: placement.replicas.remove(0), chunk_allowance: 512 }];
        apply(&mut catalog, Command::Grant { file, past: Version(0), terms });
        registry.refresh_lease_rates(&catalog, file);
    }
    let mut heartbeats = Vec::from_iter((0..SERVERS).map(heartbeat));
    for grant in catalog.leases() {
        let heartbeat = &mut heartbeats[grant.lease.primary().incarnation.0 as usize];
        heartbeat.progress.push(progress(grant.lease.id, 1));
        heartbeat.leases.push(LeaseReport {
            lease: grant.lease.id,
            bytes_per_second: 200_000,
            divisible_into: 3,
            is_backlogged: false,
            batches: 10,
            delays: [LATENCY; 3],
            senders: Default::default(),
        });
    }

    measure("a second's heartbeats in the registry", 1, || {
        for heartbeat in &mut heartbeats {
            heartbeat.leases.iter_mut().for_each(|report| report.bytes_per_second += 1000);
            let server = catalog.server_of_incarnation(heartbeat.incarnation).expect("it has registered");
            assert!(registry.handle_heartbeat(server, heartbeat, runtime::now()));
        }
    });
    let request = PlacementRequest { grantor: Some((&catalog, None)), ..PlacementRequest::new(FileId(1), 1) };
    measure("placing 100 leases", 3, || {
        (0..100).filter(|_| registry.plan(request, runtime::now()).is_ok()).count()
    });
    let mut balancer = Balancer::new(Config::default().balance, runtime::now());
    let now = runtime::now();
    measure("a round of the balancer", 5, || balancer.poll_moves(&mut registry, now));
    let clocks = LivenessClocks { now, wall: runtime::wall_time(), rediscovery_timeout: Duration::MAX };
    measure("the disks' status for repair", 4, || DiskStatusTable::new(&catalog, &registry, &clocks));
    measure("a new leader's registry", 0, || ServerRegistry::new(&catalog, Config::default(), now));
    let leases = Vec::from_iter(catalog.leases().map(|grant| grant.lease.id));
    let mut seconds = 0;
    measure("applying a second's progress", 1, || {
        seconds += 1;
        for tenth in 0..10 {
            let reports =
                leases.iter().skip(tenth).step_by(10).map(|lease| progress(*lease, seconds)).collect();
            apply(&mut catalog, Command::Progress { reports, chunk_allowance: 512 });
        }
    });
}
