//! Measures what numbering costs `Catalog::apply`, in time and in bytes of snapshot. Level 0 numbers nothing, so it is the baseline.
//!
//!     cargo run --release -p tallyfs-catalog --example numbering_cost

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::time::{Duration, Instant, SystemTime};

use consensus::StateMachine;
use protocol::level::{Added, Level};
use protocol::messages::heartbeat::{Progress, Register};
use protocol::messages::namespace::Creation;
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::{ChunkDigest, DiskId, FileId, FilePath, Incarnation, LogIndex, Nonce, ReplicaSlot};
use tallyfs_catalog::{Catalog, Command, Grant, LeaseTerms, Numbering, Proposal, Settings, Uptime};

const FILES: u64 = 300;
/// A lease reports once a second for a minute, and fills two chunks.
const REPORTS_PER_LEASE: u32 = 60;
const REPORTS_PER_CHUNK: u32 = 30;
const RECORDS_PER_REPORT: u32 = 200;

#[derive(Default)]
struct Log {
    catalog: Catalog,
    entries: u64,
    times: Vec<Duration>,
}

impl Log {
    fn new(level: Level, width: u32) -> Self {
        let mut log = Self::default();
        log.apply(Command::Init(Settings { level: level.into(), ..Settings::default() }));
        for ReplicaSlot { addr, disk, incarnation } in replicas() {
            let (rack, disks, failed) = (addr.to_string(), vec![disk], Vec::new());
            let details = Default::default();
            log.apply(Command::Register(Register {
                addr,
                rack,
                incarnation,
                disks,
                failed,
                details,
                listener: None.into(),
                log_position: None,
            }));
        }
        let limits = Some(WidthLimits { min: width, max: width });
        log.apply(Command::SetWidth(SetWidth { path: FilePath::root(), limits }));
        for FileId(id) in files() {
            let path = format!("/{id}").parse().expect("it is a path");
            log.apply(Command::Create(Creation::regardless(Nonce(id)), path));
        }
        log
    }

    fn apply(&mut self, command: Command) {
        self.entries += 1;
        let proposal = Proposal::new(SystemTime::UNIX_EPOCH, Uptime::ZERO, command);
        let began = Instant::now();
        self.catalog.apply(LogIndex(self.entries), proposal).answer.expect("it is accepted");
        self.times.push(began.elapsed());
    }

    /// Gives every file its leases, has each report this many times, and releases them.
    fn run_leases(&mut self, reports: u32) {
        for file in files() {
            let past = self.catalog.file(file).expect("it was created").version;
            let terms = vec![LeaseTerms { replicas: replicas(), chunk_allowance: 16 }; 4];
            self.apply(Command::Grant { file, past, terms });
        }
        for nth in 1..=reports {
            let reports = self.catalog.leases().map(|grant| self.progress(grant, nth)).collect();
            self.apply(Command::Progress { reports, chunk_allowance: 16 });
        }
        for progress in Vec::from_iter(self.catalog.leases().map(|it| self.progress(it, REPORTS_PER_LEASE))) {
            self.apply(Command::Release { progress, next: Vec::new() });
        }
    }

    fn progress(&self, Grant { lease, .. }: &Grant, nth: u32) -> Progress {
        let digest = |reports| ChunkDigest {
            length: reports << 21,
            records: reports * RECORDS_PER_REPORT,
            padded: reports == REPORTS_PER_CHUNK,
            ..ChunkDigest::default()
        };
        let (finished, open) = (nth / REPORTS_PER_CHUNK, digest(nth % REPORTS_PER_CHUNK));
        let chunks =
            (0..finished).map(|_| digest(REPORTS_PER_CHUNK)).chain(Some(open).filter(|it| it.length > 0));
        let commit = self.catalog.chunk_size().end_of(lease.first + finished, &open);
        Progress { lease: lease.id, commit, first: lease.first, chunks: chunks.collect(), marks: None.into() }
    }

    fn report(&mut self, name: &str) {
        self.times.sort();
        let total: Duration = self.times.iter().sum();
        let [median, longest] = [self.times.len() / 2, self.times.len() - 1].map(|nth| self.times[nth]);
        let bytes: usize = self.catalog.parts(None).filter_map(|(_, bytes)| Some(bytes?.len())).sum();
        let (entries, chunks) = (self.times.len(), self.catalog.table().total().chunks);
        println!(
            "{name}: {total:.0?} for {entries} entries (median {median:.1?}, longest {longest:.1?}), {chunks} chunks, {bytes} bytes"
        );
        self.times.clear();
    }
}

fn files() -> impl Iterator<Item = FileId> {
    (1..=FILES).map(FileId)
}

fn replicas() -> [ReplicaSlot; 3] {
    [0, 1, 2].map(|n| ReplicaSlot {
        addr: format!("server{n}:1").into(),
        disk: DiskId(n),
        incarnation: Incarnation(n),
    })
}

fn main() {
    for (width, level, is_followed) in
        [(1, 0, false), (1, 1, false), (4, 0, false), (4, 1, false), (4, 1, true)].repeat(3)
    {
        let mut log = Log::new(Level(level), width);
        for file in files().filter(|_| is_followed) {
            log.apply(Command::Numbering(Added, Numbering::Follow(file)));
        }
        (0..20).for_each(|_| log.run_leases(REPORTS_PER_LEASE - 1));
        log.report(&format!("20 minutes at width {width}, level {level}, followed: {is_followed}"));
    }
    let mut log = Log::new(Level(0), 1);
    (0..4000).for_each(|_| log.run_leases(0));
    log.report("an old catalog");
    log.apply(Command::Finalize(Level::NEWEST));
    while log.catalog.has_numbering_backlog() {
        log.apply(Command::Numbering(Added, Numbering::CatchUp(Vec::new())));
    }
    log.report("numbering it");
}
