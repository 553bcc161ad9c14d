//! The catalog and the registry, a command at a time.

mod batches;
mod byte_quotas;
mod closed_leases;
mod coding;
mod consumers;
mod departures;
mod disk_seals;
mod expiry;
mod holders;
mod kafka_producers;
mod kept;
mod lease_manager;
mod leases;
mod limits;
mod losses;
mod moves;
mod namespace;
mod numbers;
mod old_images;
mod pins;
mod placement;
mod resend_horizon;
mod retention;
mod revisions;
mod seal_manager;
mod servers;
mod snapshots;
mod topics;
mod trim_limits;
mod undeleted_rules;
mod unfinalized;
mod unread_offsets;
mod wide_histories;
mod wide_offsets;
mod width;
mod windows;

use std::ops::Deref;
use std::time::{Duration, SystemTime};

use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{Progress, Register};
use protocol::messages::layout::{Layout, Locate};
use protocol::messages::namespace::{Creation, Remove, Rename};
use protocol::{
    ChunkDigest, ChunkIndex, DiskId, FileId, FilePath, Incarnation, LeaderEpoch, LeaseId, LogIndex, Nonce,
    Offset, Refusal, ReplicaSlot, Version,
};
use tallyfs_coordinator::Settings;
use tallyfs_coordinator::catalog::{Answer, Catalog, Command, LeaseTerms, Outcome, Proposal, Uptime};

/// So that offset 2300 reads as position 300 of chunk 2.
const CHUNK: u64 = 1000;
const CHUNK_ALLOWANCE: u32 = 500;
/// What a caller has seen that no entry comes after.
const UP_TO_DATE: LogIndex = LogIndex(u64::MAX);

/// A catalog, and the log that feeds it. Server `n` starts as incarnation `n`, with disk `n`.
#[derive(Clone)]
struct Log {
    catalog: Catalog,
    entries: u64,
}

impl Deref for Log {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        &self.catalog
    }
}

impl Log {
    fn new(servers: u64, racks: u64) -> Self {
        Self::with(Settings::default(), servers, racks)
    }

    /// Only below level 3 can a seal be reopened.
    fn at_level_2(servers: u64, racks: u64) -> Self {
        Self::with(
            Settings { level: protocol::level::Level(2).into(), ..Settings::default() },
            servers,
            racks,
        )
    }

    fn with(settings: Settings, servers: u64, racks: u64) -> Self {
        let mut log = Self { catalog: Catalog::default(), entries: 0 };
        let settings = Settings { chunk_size: (CHUNK as u32).try_into().unwrap(), ..settings };
        log.apply(Command::Init(settings)).unwrap();
        log.apply(Command::BeginEpoch(LeaderEpoch(1))).unwrap();
        for server in 0..servers {
            let register = Register {
                rack: format!("rack{}", server % racks),
                ..registration(server, server, &[server])
            };
            log.apply(Command::Register(register)).unwrap();
        }
        log
    }

    fn apply(&mut self, command: Command) -> Result<Answer, Refusal> {
        self.commit(command).answer
    }

    fn commit(&mut self, command: Command) -> Outcome {
        self.entries += 1;
        let uptime = Uptime(Duration::from_secs(self.entries));
        self.catalog
            .apply(LogIndex(self.entries), Proposal::new(SystemTime::UNIX_EPOCH + uptime.0, uptime, command))
    }

    fn try_create(&mut self, name: &str) -> Result<Answer, Refusal> {
        self.apply(Command::Create(Creation::regardless(Nonce(self.entries)), path(name)))
    }

    fn create(&mut self, name: &str) -> FileId {
        self.try_create(name).unwrap();
        self.resolve(&path(name)).unwrap()
    }

    fn rename(&mut self, from: &str, to: &str, replace: bool) -> Result<Answer, Refusal> {
        self.apply(Command::Rename(Rename {
            nonce: Nonce(self.entries),
            seen: UP_TO_DATE,
            from: path(from),
            node: self.resolve(&path(from))?,
            to: path(to),
            replace: self.resolve(&path(to)).ok().filter(|_| replace),
            ends_topics: false.into(),
        }))
    }

    fn remove(&mut self, name: &str, recursive: bool) -> Result<Answer, Refusal> {
        let node = self.resolve(&path(name)).ok();
        self.apply(Command::Remove(Remove {
            nonce: Nonce(self.entries),
            seen: UP_TO_DATE,
            path: path(name),
            node,
            recursive,
            ends_topics: false.into(),
        }))
    }

    fn grant(&mut self, file: FileId) -> LeaseId {
        self.apply(Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2])] }).unwrap();
        self.current_leases(file).next().unwrap().lease.id
    }

    fn report(&mut self, progress: Progress) {
        self.apply(Command::Progress { reports: vec![progress], chunk_allowance: CHUNK_ALLOWANCE }).unwrap();
    }

    fn end(&mut self, lease: LeaseId) -> Result<Answer, Refusal> {
        self.apply(Command::End { lease, reason: Reason::MissedHeartbeats, suspect: Some(Incarnation(0)) })
    }

    fn locate(&self, file: FileId, from: u32) -> Layout {
        self.layout(protocol::ClusterId(1), &Locate { file, from: ChunkIndex(from), limit: 1000 }, |_| true)
            .unwrap()
    }
}

fn path(text: &str) -> FilePath {
    text.parse().unwrap()
}

fn registration(server: u64, incarnation: u64, disks: &[u64]) -> Register {
    let (addr, disks) = (format!("server{server}:1").into(), disks.iter().copied().map(DiskId).collect());
    Register {
        addr,
        rack: "rack".to_owned(),
        incarnation: Incarnation(incarnation),
        disks,
        failed: Vec::new(),
        details: Default::default(),
        listener: None.into(),
        log_position: None,
    }
}

fn terms(servers: [u64; 3]) -> LeaseTerms {
    let replica =
        |n| ReplicaSlot { addr: format!("server{n}:1").into(), disk: DiskId(n), incarnation: Incarnation(n) };
    LeaseTerms { replicas: servers.map(replica), chunk_allowance: CHUNK_ALLOWANCE }
}

/// The chunks from `first` up to the offset `end`, with a record in each.
fn chunks(first: u32, end: u64) -> Vec<ChunkDigest> {
    let chunk = |index| {
        let length = CHUNK.min(end - index * CHUNK);
        ChunkDigest {
            length: length as u32,
            checksum: index as u32,
            records: 1,
            padded: length == CHUNK,
            ..ChunkDigest::default()
        }
    };
    (u64::from(first)..end.div_ceil(CHUNK)).map(chunk).collect()
}

fn progress(lease: LeaseId, first: u32, commit: u64) -> Progress {
    Progress {
        lease,
        commit: Offset(commit),
        first: ChunkIndex(first),
        chunks: chunks(first, commit),
        marks: None.into(),
    }
}
