//! How many trios of servers share a chunk, after the real placement, scan and plans have grown or shrunk a cluster.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat, LateReplica, Progress, Register};
use protocol::messages::namespace::Creation;
use protocol::{ChunkDigest, DiskId, Incarnation, LeaderEpoch, LogIndex, Nonce, Version};
use runtime::Instant;

use super::audit::{add_hashes, expected_hashes};
use super::disk_status::{DiskStatusTable, LivenessClocks};
use super::plan::{Move, choose_repair_move};
use super::priority::ChunkHealth;
use super::rebalance::find_rebalance_move;
use super::scan::ReplicationScan;
use super::shares::Share;
use crate::catalog::{
    AdoptReceipt, Answer, Catalog, Command, HolderChange, Housekeeping, LeaseTerms, Mode, Proposal, Uptime,
};
use crate::servers::{PlacementRequest, ServerRegistry};

const SERVERS: u64 = 400;
const SERVERS_PER_RACK: u64 = SERVERS / 100;
const LEASES_PER_SERVER: u64 = 12;
const CHUNKS_PER_LEASE: u32 = 8;
const CLOCKS: LivenessClocks =
    LivenessClocks { now: Instant::BOOT, wall: SystemTime::UNIX_EPOCH, rediscovery_timeout: Duration::ZERO };

/// Server `n` runs as incarnation `n`, and has disk `n`.
pub struct Fleet {
    pub catalog: Catalog,
    pub registry: ServerRegistry,
    /// What each disk reports from now on.
    pub late_replicas: Vec<LateReplica>,
    entries: u64,
}

impl Fleet {
    pub fn filled(servers: u64, leases: u64) -> Self {
        let catalog = Catalog::default();
        let registry = ServerRegistry::new(&catalog, Default::default(), Instant::BOOT);
        let mut fleet = Self { catalog, registry, late_replicas: Vec::new(), entries: 0 };
        fleet.apply(Command::Init(Default::default()));
        fleet.apply(Command::BeginEpoch(LeaderEpoch(1)));
        fleet.add_servers(0..servers);
        (0..leases).for_each(|file| fleet.write_file(file));
        fleet
    }

    fn apply(&mut self, command: Command) -> Answer {
        self.entries += 1;
        let proposal = Proposal::new(SystemTime::UNIX_EPOCH, Uptime::ZERO, command);
        self.catalog.apply(LogIndex(self.entries), proposal).answer.unwrap()
    }

    pub fn add_servers(&mut self, servers: Range<u64>) {
        self.hear_from(servers, 1 << 39);
    }

    fn hear_from(&mut self, servers: Range<u64>, free_bytes: u64) {
        for server in servers {
            let incarnation = Incarnation(server);
            self.apply(Command::Register(Register {
                addr: format!("server{server}:1").into(),
                rack: format!("rack{}", server / SERVERS_PER_RACK),
                incarnation,
                disks: vec![DiskId(server)],
                failed: Vec::new(),
                details: Default::default(),
                listener: None.into(),
                log_position: None,
            }));
            let report = DiskReport {
                disk: DiskId(server),
                device: 0,
                health: DiskHealth::Healthy,
                total_bytes: 1 << 40,
                free_bytes,
                append_bytes_per_second: 0,
                append_latency: Duration::ZERO,
                damaged: Vec::new(),
                stalled: false,
                late_replicas: self.late_replicas.clone(),
                stamp: Default::default(),
                damaged_pieces: Vec::new().into(),
            };
            let heartbeat = Heartbeat {
                incarnation,
                log_position: None,
                leases_as_of: None,
                disks: vec![report],
                progress: Vec::new(),
                leases: Vec::new(),
                leaving: false,
                appends: None,
                wall_time: None.into(),
                failed_disks: Vec::new(),
            };
            let number = self.catalog.server_of_incarnation(incarnation).unwrap();
            self.registry.refresh_server(&self.catalog, number, Instant::BOOT);
            self.registry.handle_heartbeat(number, &heartbeat, Instant::BOOT);
        }
    }

    /// The registry goes on counting the file's lease, so files are spread evenly.
    fn write_file(&mut self, name: u64) {
        let create = Command::Create(Creation::regardless(Nonce(name)), format!("/{name}").parse().unwrap());
        let Answer::File(file) = self.apply(create) else { panic!("no file was made") };
        let replicas =
            self.registry.place(PlacementRequest::new(file, 1), Instant::BOOT).unwrap().replicas.remove(0);
        let terms = vec![LeaseTerms { replicas, chunk_allowance: CHUNKS_PER_LEASE }];
        self.apply(Command::Grant { file, past: Version(0), terms });
        let lease = self.catalog.leases_of(file).next().unwrap().lease.clone();
        let size = self.catalog.chunk_size();
        let digest = ChunkDigest {
            length: size.bytes(),
            checksum: 0,
            records: 1,
            padded: true,
            ..ChunkDigest::default()
        };
        let progress = Progress {
            lease: lease.id,
            commit: size.start_of(lease.limit),
            first: lease.first,
            chunks: vec![digest; CHUNKS_PER_LEASE as usize],
            marks: None.into(),
        };
        self.apply(Command::Release { progress, next: Vec::new() });
    }

    /// Makes every copy that the scans call for.
    fn settle(&mut self) {
        loop {
            let status_table = DiskStatusTable::new(&self.catalog, &self.registry, &CLOCKS);
            let scan = ReplicationScan::run(&self.catalog, &status_table, Uptime::ZERO, usize::MAX);
            let queued = Vec::from_iter(scan.queues.iter().flatten().copied());
            if queued.is_empty() {
                return;
            }
            for batch in queued.chunks(SERVERS as usize / 4) {
                let status_table = DiskStatusTable::new(&self.catalog, &self.registry, &CLOCKS);
                for &handle in batch {
                    let row = self.catalog.row_of(handle).unwrap();
                    let health = ChunkHealth { status_table: &status_table, handle, holders: row.holders };
                    let planned = match health.priority() {
                        Some(priority) => {
                            let Self { catalog, registry, .. } = self;
                            choose_repair_move(
                                catalog,
                                registry,
                                &health,
                                priority,
                                None,
                                |_| true,
                                |_| false,
                            )
                        }
                        None => {
                            find_rebalance_move(&self.catalog, &health, &row, scan.rebalance_reach, |_| true)
                        }
                    };
                    let Some(Move { target, replaces }) = planned else { continue };
                    let incarnation = self.catalog.incarnation_of(target).unwrap();
                    let receipt =
                        AdoptReceipt { disk: target, incarnation, requested_at: LogIndex(self.entries) };
                    let change = HolderChange::Add { handle, version: row.version, receipt, replaces };
                    self.apply(Command::Housekeeping(Housekeeping::ChangeHolders(vec![change])));
                }
            }
        }
    }

    fn trio_count(&self) -> usize {
        let rows = self.catalog.table().pages().flat_map(|(_, rows)| rows);
        BTreeSet::from_iter(rows.map(|row| BTreeSet::from_iter(row.holders.iter()))).len()
    }

    /// What each of these servers holds as a share of the mean, least first.
    fn shares(&self, servers: Range<u64>) -> Vec<f64> {
        let chunks = |disk| self.catalog.table().usage_of(disk).chunks as f64;
        let in_use = self.catalog.disks().filter(|(disk, _)| chunks(*disk) > 0.0).count();
        let mean = 3.0 * self.catalog.table().total().chunks as f64 / in_use as f64;
        let mut shares =
            Vec::from_iter(servers.map(|it| chunks(self.catalog.disk_number(DiskId(it)).unwrap()) / mean));
        shares.sort_by(f64::total_cmp);
        shares
    }
}

/// Checks by what factor `change` multiplies the trios, and that it leaves no server overloaded.
fn expect_few_new_trios(factor_max: f64, change: fn(&mut Fleet)) {
    sim_runtime::run(0, move |_| async move {
        let mut fleet = Fleet::filled(SERVERS, SERVERS * LEASES_PER_SERVER);
        let before = fleet.trio_count();
        change(&mut fleet);
        let after = fleet.trio_count();
        let fullest = fleet.shares(0..SERVERS).pop().unwrap();
        println!("{before} trios became {after}, and the fullest server has {fullest:.2} of the mean");
        assert!(after as f64 <= before as f64 * factor_max && fullest < 1.7);
    });
}

#[test]
fn growing_by_a_tenth_fills_the_new_servers_and_adds_few_trios() {
    expect_few_new_trios(1.5, |fleet| {
        let added = SERVERS..SERVERS + SERVERS / 10;
        fleet.add_servers(added.clone());
        fleet.settle();
        let shares = fleet.shares(added);
        assert!(shares[0] >= 0.88, "{shares:?}");
    });
}

#[test]
fn draining_a_tenth_adds_few_trios() {
    expect_few_new_trios(1.25, |fleet| {
        for server in 0..SERVERS / 10 {
            let addr = format!("server{server}:1").into();
            let number = fleet.catalog.server_at(&addr).unwrap();
            fleet.apply(Command::Housekeeping(Housekeeping::SetMode { addr, mode: Mode::Draining }));
            fleet.registry.refresh_server(&fleet.catalog, number, Instant::BOOT);
        }
        fleet.settle();
        assert_eq!(fleet.shares(0..SERVERS / 10).pop(), Some(0.0));
    });
}

#[test]
fn repairing_ten_lost_racks_in_turn_adds_few_trios() {
    expect_few_new_trios(1.25, |fleet| {
        for server in 0..SERVERS / 10 {
            let number = fleet.catalog.server_of_incarnation(Incarnation(server)).unwrap();
            fleet.apply(Command::Housekeeping(Housekeeping::Forget(vec![DiskId(server)])));
            fleet.registry.refresh_server(&fleet.catalog, number, Instant::BOOT);
            if (server + 1) % SERVERS_PER_RACK == 0 {
                fleet.settle();
            }
        }
        assert_eq!(fleet.shares(0..SERVERS / 10).pop(), Some(0.0));
    });
}

#[test]
fn new_servers_are_filled_though_they_outnumber_the_old_ones() {
    for (old, all) in [(3, 4), (3, 6), (3, 40), (40, 80), (20, 100)] {
        sim_runtime::run(0, move |_| async move {
            let mut fleet = Fleet::filled(old, all * 4);
            fleet.add_servers(old..all);
            fleet.settle();
            let shares = fleet.shares(old..all);
            assert!(shares[0] >= 0.75, "from {old} servers to {all}: {shares:?}");
        });
    }
}

#[test]
fn the_shares_of_a_scan_add_up_to_the_whole() {
    sim_runtime::run(0, |_| async {
        let mut fleet = Fleet::filled(20, 50);
        fleet.apply(Command::Housekeeping(Housekeeping::Forget(vec![DiskId(0)])));
        fleet.add_servers(20..22);
        let (catalog, disks) = (&fleet.catalog, Vec::from_iter(fleet.catalog.disks().map(|(disk, _)| disk)));
        let status_table = DiskStatusTable::new(catalog, &fleet.registry, &CLOCKS);
        let [whole, added] = [1, 3].map(|count| {
            let shares = (0..count).map(|nth| Share { nth, count });
            let run =
                |share| ReplicationScan::run_share(catalog, &status_table, Uptime::ZERO, usize::MAX, share);
            let scan = shares.clone().map(run).reduce(ReplicationScan::merge).unwrap();
            let hashes = shares.map(|share| expected_hashes(catalog, &disks, share)).reduce(add_hashes);
            (scan.replication, scan.rebalance_reach, scan.queues.map(BTreeSet::from_iter), hashes)
        });
        assert!(whole.0.under_replicated > 0 && whole == added);
    });
}

#[test]
fn pieces_keep_to_few_sets_of_nine_racks_and_a_rebuilt_piece_stays_beside_the_others() {
    sim_runtime::run(0, |_| async {
        let Fleet { catalog, registry, .. } = Fleet::filled(SERVERS, 0);
        let place = |_| registry.place_pieces(&catalog, &[], 9, 3, |_| true).unwrap();
        let sets = BTreeSet::from_iter((0..SERVERS * 20).map(place));
        assert!(sets.len() <= 4 * SERVERS as usize);
        let rack = |disk: &_| &catalog.server(catalog.disk(*disk).server).unwrap().rack;
        assert!(sets.iter().all(|set| BTreeSet::from_iter(set.iter().map(rack)).len() == 9));

        let stays_beside = |set: &&Vec<_>| {
            let new = registry.place_pieces(&catalog, &set[1..], 1, 3, |disk| disk != set[0]).unwrap();
            sets.contains(&[&set[1..], &new].concat())
        };
        assert!(sets.iter().filter(stays_beside).count() >= sets.len() * 9 / 10);
    });
}

#[test]
fn new_servers_are_filled_though_every_old_one_stays_full() {
    sim_runtime::run(0, |_| async {
        let mut fleet = Fleet::filled(3, 24);
        fleet.hear_from(0..3, 0);
        fleet.add_servers(3..6);
        fleet.settle();
        let shares = fleet.shares(3..6);
        assert!(shares[0] >= 0.75, "{shares:?}");
    });
}
