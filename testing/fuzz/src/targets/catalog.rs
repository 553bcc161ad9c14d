//! Sequences of catalog commands, through snapshots and restores.
//!
//! A second catalog is restored from each snapshot and given the commands that follow, as a follower would be.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use consensus::{MAX_COMMAND_BYTES, PartId, StateMachine};
use coordinator::catalog::{
    AdoptReceipt, Catalog, Command, HolderChange, Housekeeping, LeaseTerms, Proposal, ROOT, Reseal, Settings,
    Uptime,
};
use coordinator::lease::seal::{SealDecision, SealedChunk};
use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{Progress, Register};
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::layout::Locate;
use protocol::messages::namespace::{Creation, List, Remove, Rename};
use protocol::messages::numbers::ListRuns;
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::wire::MAX_MESSAGE_BYTES;
use protocol::{
    Access, ChunkDigest, ChunkIndex, DiskId, FileId, FilePath, Incarnation, LeaderEpoch, LogIndex, Nonce,
    Offset, ReplicaSlot, Rights, Secret, TokenId, TokenKey, Version,
};
use serde::Deserialize;

use crate::cluster::CHUNK_BYTES;
use crate::draw::{Input, KnownValues};
use crate::{encode, wide_files};

const STEPS_MAX: usize = 100;
/// Beyond this many files and directories, an input is only slower.
const NODES_MAX: usize = 1000;
/// How many of each thing a command can name.
const CHOICES: usize = 4;

pub const FULL: ChunkDigest = ChunkDigest {
    length: CHUNK_BYTES,
    checksum: 1,
    records: 2,
    padded: true,
    saved_bytes: protocol::level::Since(0),
};
const HALF: ChunkDigest = ChunkDigest {
    length: CHUNK_BYTES / 2,
    checksum: 2,
    records: 1,
    padded: false,
    saved_bytes: protocol::level::Since(0),
};

#[derive(Deserialize)]
enum Step {
    Apply(Command),
    ApplyLater(u32, Command),
    /// These two are commands too. They are drawn more often, since they have the most to reach.
    Housekeeping(Housekeeping),
    Rename(Rename),
    /// A command that moves one of the leases on. Drawn field by field, few would be accepted.
    Lease(wide_files::LeaseStep),
    Snapshot,
    /// Draws the next few steps again and again, each time from the catalog as it has become.
    Repeat {
        steps: u8,
        times: u8,
    },
}

#[derive(Clone, Default)]
struct Log {
    leader: Catalog,
    follower: Option<Catalog>,
    snapshot: BTreeMap<PartId, Vec<u8>>,
    snapshot_of: Option<Catalog>,
    entries: u64,
    seconds: u64,
    steps: usize,
}

pub fn run(input: &[u8]) {
    static START: LazyLock<Log> = LazyLock::new(Log::populated);
    let mut log = START.clone();
    log.take_steps(&mut Input::new(input), STEPS_MAX);
    log.snapshot();
}

impl Log {
    /// A catalog with a lease at each stage, chunks both finished and provisional, a wide file, a retention and some
    /// trash. From an empty catalog, most commands would be many lucky steps away from doing anything.
    fn populated() -> Self {
        let mut log = Self::default();
        let chunk_size = CHUNK_BYTES.try_into().unwrap();
        log.apply(Command::Init(Settings { chunk_size, ..Settings::default() }));
        log.apply(Command::BeginEpoch(LeaderEpoch(1)));
        let replica = |nth| ReplicaSlot {
            addr: format!("server{nth}:1").into(),
            disk: DiskId(nth),
            incarnation: Incarnation(nth),
        };
        for ReplicaSlot { addr, disk, incarnation } in (0..4).map(replica) {
            let (rack, disks) = (format!("rack{}", disk.0 % 3), vec![disk]);
            log.apply(Command::Register(Register {
                addr,
                rack,
                incarnation,
                disks,
                failed: Vec::new(),
                details: Default::default(),
                listener: None.into(),
                log_position: None,
            }));
        }
        for name in ["/a/a", "/a/b", "/b", "/c/a"] {
            log.apply(Command::Create(Creation::regardless(log.nonce()), name.parse().unwrap()));
            let file = log.leader.resolve(&name.parse().unwrap()).unwrap();
            let terms = LeaseTerms { replicas: [0, 1, 2].map(replica), chunk_allowance: 200 };
            log.apply(
                Command::Grant { file, past: Version(0), terms: vec![terms] }.by(Some(TokenId(file.0 % 2))),
            );
            let lease = log.leader.current_leases(file).next().unwrap().lease.id;
            let commit = chunk_size.start_of(ChunkIndex(2));
            let progress =
                Progress { lease, commit, first: ChunkIndex(0), chunks: vec![FULL; 2], marks: None.into() };
            log.apply(Command::Progress { reports: vec![progress], chunk_allowance: 200 });
            if name != "/a/a" {
                log.apply(Command::End { lease, reason: Reason::Restarted, suspect: None });
            }
            let chunks = vec![SealedChunk { digest: FULL, finished: false, held: [true, false, false] }; 2];
            let decision = SealDecision {
                end: chunk_size.start_of(ChunkIndex(4)),
                commit,
                chunks,
                keeps_range: false,
                lacks_a_disk: false.into(),
                is_commit_final: false.into(),
                has_lone_denial: false.into(),
            };
            match name {
                "/a/b" => log.apply(Command::Seal { lease, decision, next: Vec::new() }),
                "/b" => log.apply(Command::Skip(lease)),
                _ => {}
            }
        }
        let path: FilePath = "/wide".parse().unwrap();
        log.apply(Command::Create(Creation::regardless(log.nonce()), path.clone()));
        let file = log.leader.resolve(&path).unwrap();
        log.apply(Command::SetWidth(SetWidth { path, limits: Some(WidthLimits { min: 2, max: 3 }) }));
        let terms = LeaseTerms { replicas: [0, 1, 2].map(replica), chunk_allowance: 2 };
        log.apply(Command::Grant { file, past: Version(0), terms: vec![terms; 2] });
        assert_eq!(log.leader.width(file), 2);
        let retention = Some(Retention::new(Some(Duration::from_secs(100)), None));
        log.apply(Command::Housekeeping(Housekeeping::SetRetention(SetRetention {
            path: "/a".parse().unwrap(),
            node: log.leader.resolve(&"/a".parse().unwrap()).unwrap(),
            retention,
        })));
        log.apply(Command::Remove(Remove {
            nonce: log.nonce(),
            seen: LogIndex(u64::MAX),
            path: "/c".parse().unwrap(),
            node: log.leader.resolve(&"/c".parse().unwrap()).ok(),
            recursive: true,
            ends_topics: false.into(),
        }));
        assert!(log.leader.trash().count() == 1 && log.leader.provisional_seals().count() == 1);
        log
    }

    fn nonce(&self) -> Nonce {
        Nonce(self.entries)
    }

    fn take_steps(&mut self, input: &mut Input, count: usize) {
        for _ in 0..count {
            self.steps += 1;
            if self.steps > STEPS_MAX || self.leader.node(FileId(NODES_MAX as u64)).is_some() {
                return;
            }
            let mut known = known_in(&self.leader);
            known.add([self.nonce()]);
            match input.next(&known) {
                None => return,
                Some(Step::Apply(command)) => self.apply(command),
                Some(Step::ApplyLater(seconds, command)) => {
                    self.seconds += u64::from(seconds);
                    self.apply(command);
                }
                Some(Step::Housekeeping(housekeeping)) => self.apply(Command::Housekeeping(housekeeping)),
                Some(Step::Rename(rename)) => self.apply(Command::Rename(rename)),
                Some(Step::Lease(step)) => {
                    step.command(&self.leader).into_iter().for_each(|it| self.apply(it))
                }
                Some(Step::Snapshot) => self.snapshot(),
                Some(Step::Repeat { steps, times }) => {
                    let start = *input;
                    for _ in 0..times % 40 {
                        *input = start;
                        self.take_steps(input, usize::from(steps % 8));
                    }
                }
            }
        }
    }

    fn apply(&mut self, command: Command) {
        self.entries += 1;
        let (index, uptime) = (LogIndex(self.entries), Uptime(Duration::from_secs(self.seconds)));
        let proposal = Proposal::new(SystemTime::UNIX_EPOCH + uptime.0, uptime, command);
        let logged = postcard::from_bytes(&encode(&proposal)).expect("a logged command can be read");
        let before = self.leader.clone();
        let outcome = self.leader.apply(index, proposal);
        wide_files::check_step(&before, &self.leader);
        if let Some(follower) = &mut self.follower {
            assert_eq!(follower.apply(index, logged), outcome);
        }
    }

    /// Adds a layer to the snapshot, and restores a new follower from it.
    fn snapshot(&mut self) {
        assert!(self.follower.as_ref().is_none_or(|it| *it == self.leader), "a restored catalog diverged");
        let mut previous = None;
        for (id, bytes) in self.leader.parts(self.snapshot_of.as_ref()) {
            assert!(previous.replace(id) < Some(id));
            assert!(
                bytes.as_ref().map_or(0, Vec::len) <= MAX_COMMAND_BYTES,
                "{id:?} has grown out of all proportion"
            );
            self.snapshot.remove(&id);
            self.snapshot.extend(bytes.map(|bytes| (id, bytes)));
        }
        let mut restored = Catalog::default();
        self.snapshot.iter().for_each(|(id, bytes)| restored.restore_part(*id, bytes).unwrap());
        restored.restored();
        assert!(restored == self.leader, "the restored catalog differs");
        for (disk, _) in restored.disks() {
            assert_eq!(restored.table().usage_of(disk), self.leader.table().usage_of(disk));
        }
        check_invariants(&restored);
        (self.follower, self.snapshot_of) = (Some(restored), Some(self.leader.clone()));
    }
}

fn secret() -> Secret {
    Secret::draw(|| 7)
}

/// Every file and directory, in the trash or not, each after the directory that it is in.
fn nodes(catalog: &Catalog) -> Vec<FileId> {
    let mut nodes: Vec<_> = [ROOT].into_iter().chain(catalog.trash().map(|(_, id)| id)).collect();
    let mut visited = 0;
    while let Some(&id) = nodes.get(visited) {
        nodes.extend(catalog.children(id, None));
        visited += 1;
    }
    nodes
}

pub fn check_invariants(catalog: &Catalog) {
    let (nodes, now) = (nodes(catalog), catalog.uptime());
    let files: Vec<_> = nodes.iter().filter_map(|id| Some((*id, catalog.file(*id)?))).collect();
    assert_eq!(files.len() as u64, catalog.file_count(), "a file is out of reach");
    let chunks: u64 = files.iter().map(|(_, file)| file.totals.chunks).sum();
    assert_eq!(chunks, catalog.table().total().chunks, "a chunk has no file");
    for (id, file) in files {
        let rows: Vec<_> = catalog.table().rows(id, ChunkIndex(0)).collect();
        assert_eq!(file.totals.records, rows.iter().map(|row| u64::from(row.digest().records)).sum::<u64>());
        assert!(rows.iter().all(|row| row.lease <= row.version && row.version <= file.version));
        assert!(rows.is_sorted_by(|a, b| a.index < b.index && a.lease <= b.lease), "leases overlap");
        wide_files::check_file(catalog, id);
        let request = ListRuns { added: Default::default(), file: id, from: Default::default(), limit: 1000 };
        if let Ok(page) = catalog.run_page(protocol::ClusterId(1), &request) {
            assert!(page.until <= page.numbers.next);
        }
        let layout = catalog.layout(
            protocol::ClusterId(1),
            &Locate { file: id, from: ChunkIndex(0), limit: 1000 },
            |_| true,
        );
        assert_eq!(layout.is_ok(), catalog.is_within(id, ROOT));
        for token in catalog.tokens().filter(|_| layout.is_ok()) {
            let (key, access) = (TokenKey { id: token.id, secret: secret() }, Access::File(Rights::READ, id));
            if catalog.authorise(&key, access, token.created).is_ok() {
                assert!(
                    token.revoked.is_none() && catalog.is_within(id, catalog.resolve(&token.scope).unwrap())
                );
            }
        }
    }
    for id in nodes.into_iter().filter(|id| catalog.children(*id, None).next().is_none()) {
        if catalog.is_within(id, ROOT) {
            let path: FilePath = catalog.path_of(id).parse().expect("every file has a path that names it");
            assert_eq!(catalog.resolve(&path), Ok(id));
            catalog.stat(&path).unwrap();
        }
    }
    for grant in catalog.leases() {
        assert!(grant.lease.first <= grant.lease.unrecorded && grant.lease.unrecorded <= grant.lease.limit);
        assert!(catalog.rack_count(grant) <= 3 && catalog.file(grant.lease.id.file).is_some());
    }
    let root = catalog.list(&List { path: FilePath::root(), after: None }, 1000).unwrap();
    assert!(encode(&(root, Vec::from_iter(catalog.failovers()))).len() <= MAX_MESSAGE_BYTES);
    _ = (
        catalog.files_past_retention(now),
        catalog.can_purge(),
        catalog.file_token_rules(catalog.info().as_of),
    );
}

/// What commands and requests could name in this catalog, and what its servers could plausibly report.
pub fn known_in(catalog: &Catalog) -> KnownValues {
    let (mut known, nodes, applied) = (KnownValues::default(), nodes(catalog), catalog.info().index);
    let ends = nodes.iter().take(CHOICES).chain(nodes.iter().skip(CHOICES).rev().take(CHOICES));
    let files = nodes.iter().filter(|id| catalog.file(**id).is_some()).take(CHOICES + 1);
    known.add(ends.filter_map(|id| catalog.path_of(*id).parse::<FilePath>().ok()));
    known.add(files.clone().copied());
    known.add(catalog.trash().take(CHOICES));
    known.add(catalog.trash().take(CHOICES).map(|(_, id)| id));
    known.add(catalog.tokens().take(CHOICES).map(|token| token.id));
    known.add([FULL, HALF]);
    known.add([applied]);
    known.add([secret().fingerprint()]);
    known.add([catalog.chunk_size()]);
    // Only a leader knows a disk by its number, and it takes that from the catalog.
    known.add_all(catalog.disks().map(|(number, _)| number));

    let replica = |(number, disk): (_, &coordinator::catalog::Disk)| {
        let (addr, incarnation) = (catalog.holder(number)?.addr, catalog.incarnation_of(number)?);
        Some((number, ReplicaSlot { addr, disk: disk.id, incarnation }))
    };
    let (disks, replicas): (Vec<_>, Vec<_>) = catalog.disks().filter_map(replica).take(CHOICES).unzip();
    known.add(
        replicas
            .array_windows()
            .map(|replicas| LeaseTerms { replicas: replicas.clone(), chunk_allowance: 200 }),
    );
    known.add(replicas.iter().map(|replica| replica.addr.clone()));
    known.add(replicas.iter().map(|replica| replica.disk));
    known.add(replicas.iter().map(|replica| replica.incarnation));
    let receipt = |(disk, replica): (&_, &ReplicaSlot)| AdoptReceipt {
        disk: *disk,
        incarnation: replica.incarnation,
        requested_at: applied,
    };
    let receipts: Vec<_> = disks.iter().zip(&replicas).map(receipt).collect();
    known.add(receipts.iter().copied());
    known.add(replicas);

    for grant in catalog.leases().take(CHOICES + 1) {
        let (lease, first) = (grant.lease.id, grant.lease.unrecorded);
        known.add([lease]);
        known.add([lease.version]);
        known.add([lease.handle(first)]);
        known.add([grant.commit]);
        for chunks in [vec![HALF], vec![FULL], vec![FULL, FULL, HALF]] {
            let bytes: u64 = chunks.iter().map(|chunk| u64::from(chunk.length)).sum();
            let (start, end) =
                (catalog.chunk_size().start_of(first), catalog.chunk_size().start_of(first) + bytes);
            let kept = chunks.iter().map(|&digest| SealedChunk {
                digest,
                finished: false,
                held: [true, true, false],
            });
            known.add([SealDecision {
                end,
                commit: start,
                chunks: kept.collect(),
                keeps_range: false,
                lacks_a_disk: false.into(),
                is_commit_final: false.into(),
                has_lone_denial: false.into(),
            }]);
            known.add([Progress { lease, commit: end, first, chunks, marks: None.into() }]);
        }
    }
    let rows = |id: &FileId| {
        let (file, mut rows) = (*id, catalog.table().rows(*id, ChunkIndex(0)));
        [rows.next(), rows.next_back()].into_iter().flatten().map(move |row| (file, row))
    };
    for (file, row) in files.flat_map(rows) {
        let (handle, version) = (row.handle(file), row.version);
        known.add([handle]);
        known.add([version]);
        known.add([catalog.chunk_size().start_of(row.index), Offset(u64::MAX)]);
        known.add([Reseal { handle, version, verified: [Some(HALF); 3], merged: ChunkDigest::default() }]);
        known.add(row.holders.iter().map(|disk| HolderChange::Remove { handle, version, disk }));
        known.add(receipts.iter().map(|&receipt| HolderChange::Add {
            handle,
            version,
            receipt,
            replaces: None,
        }));
    }
    for (lease, _) in catalog.provisional_seals().take(CHOICES) {
        known.add([lease]);
        known.add([catalog.provisional_rows(lease)]);
    }
    known
}
