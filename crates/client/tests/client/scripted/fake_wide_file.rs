//! A fake cluster at level 2 with one wide file, whose leases a test grants, fills, skips and seals by hand.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use protocol::frame::{Header, Kind};
use protocol::level::Level;
use protocol::messages::LONG_POLL;
use protocol::messages::consumers::FindConsumersHorizon;
use protocol::messages::data::{CommitMark, Read, Tail};
use protocol::messages::layout::{
    FindResendHorizon, Layout, LayoutTail, LeaseList, ListLeases, Locate, TailViaLeader, UnsealedLease, Watch,
};
use protocol::messages::namespace::Open;
use protocol::{
    Chunk, ChunkDigest, ChunkIndex, ConcurrentLease, DiskId, Incarnation, Lease, LeaseId, Refusal,
    ReplicaSlot, Version,
};
use rpc::Router;
use tallyfs_client::*;

use crate::scripted::fake_cluster::{CHUNK_BYTES, CLUSTER, identity_at};
use crate::scripted::offset_of;

const FILE: FileId = FileId(1);
const SERVER: &str = "server:1";
const FRAMES_PER_CHUNK: usize = 3;
const RANGE_CHUNKS: u32 = 8;
const PAYLOAD: [u8; 100] = [7; 100];
/// How often a long poll looks at the file.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Open,
    /// Readers are given all its frames, as verified by a restarted replica.
    Skipped,
    Provisional,
    Finalized,
}

#[derive(Clone)]
pub struct FakeLease {
    version: Version,
    first: ChunkIndex,
    /// `None` for an exclusive lease.
    overlaps: Option<Vec<Version>>,
    pub stage: Stage,
    pub frames: Vec<Header>,
    /// How many frames are below the commit mark.
    pub committed: usize,
    /// A full chunk is recorded once this many later frames are committed, or the lease is full.
    pub report_lag: usize,
    /// Its primary answers nobody.
    pub is_silent: bool,
    /// Its primary answers only the leader.
    pub is_cut_off: bool,
    /// Its successor has been granted early, so it takes nothing more, and no later lease overlaps it.
    pub is_closed: bool,
    /// These of its chunks have no holder left.
    pub lost: Vec<ChunkIndex>,
    /// It was given back empty, so no layout describes it.
    is_forgotten: bool,
}

/// Leases are named by their places in `leases`.
#[derive(Clone, Default)]
pub struct WideFile {
    pub leases: Vec<FakeLease>,
    pub version: Version,
    pub frontier: ChunkIndex,
    /// The chunks before this have been trimmed.
    pub start: ChunkIndex,
    /// A closed lease gives its commit mark, as if it had been asked just before its hand-over began (W9).
    pub has_late_marks: bool,
    /// That of each new lease.
    pub report_lag: usize,
    pub chunks_read: Vec<ChunkIndex>,
    pub longest_read: u32,
    pub layouts_served: usize,
    pub watches_served: usize,
}

impl FakeLease {
    pub fn offset_of(&self, frame: usize) -> Offset {
        offset_of(self.chunk_of(frame).0.into(), (frame % FRAMES_PER_CHUNK) as u64)
    }

    pub fn mark(&self) -> Offset {
        self.offset_of(self.committed)
    }

    pub fn chunks(&self) -> Range<ChunkIndex> {
        self.first..self.first + RANGE_CHUNKS
    }

    /// The first frame that isn't in a recorded chunk, unless the lease is finalized.
    pub fn first_unrecorded(&self) -> usize {
        let lag = if self.chunk_of(self.committed) < self.chunks().end { self.report_lag } else { 0 };
        self.committed.saturating_sub(lag) / FRAMES_PER_CHUNK * FRAMES_PER_CHUNK
    }

    /// Leaves a void in place of a frame, as `repair give-up` does.
    pub fn give_up_on(&mut self, frame: usize) {
        self.frames[frame] =
            Header { kind: Kind::Void, ..Header::record(WriterId(0), Sequence(0), &PAYLOAD) };
    }

    pub fn is_current(&self) -> bool {
        self.stage == Stage::Open && !self.is_closed
    }

    pub fn is_concurrent(&self) -> bool {
        self.overlaps.is_some()
    }

    pub fn is_full(&self) -> bool {
        self.frames.len() == RANGE_CHUNKS as usize * FRAMES_PER_CHUNK
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.stage, Stage::Provisional | Stage::Finalized)
    }

    pub fn chunk_of(&self, frame: usize) -> ChunkIndex {
        self.first + (frame / FRAMES_PER_CHUNK) as u32
    }

    fn lease(&self) -> Lease {
        let replica = |n| ReplicaSlot { addr: SERVER.into(), disk: DiskId(n), incarnation: Incarnation(n) };
        Lease {
            id: LeaseId { file: FILE, version: self.version },
            replicas: [0, 1, 2].map(replica),
            first: self.first,
            unrecorded: self.chunk_of(self.first_unrecorded()),
            limit: self.chunks().end,
        }
    }

    fn concurrent(&self) -> Option<ConcurrentLease> {
        Some(ConcurrentLease {
            version: self.version,
            chunks: self.chunks(),
            overlaps: self.overlaps.clone()?,
        })
    }

    fn stored(&self) -> impl Iterator<Item = (Chunk, Vec<u8>)> {
        self.frames.chunks(FRAMES_PER_CHUNK).zip(0..).map(|(frames, nth)| {
            let (lease, mut digest, mut bytes) = (self.lease(), ChunkDigest::default(), Vec::new());
            let handle = lease.id.handle(self.first + nth);
            for header in frames.iter().chain((frames.len() == FRAMES_PER_CHUNK).then_some(&Header::PAD)) {
                let header = header.placed(handle, digest.length);
                digest.add(&header);
                bytes.extend(header.encode().iter().chain(&PAYLOAD[..header.payload_bytes as usize]));
            }
            let provisional = self.stage != Stage::Finalized && handle.index >= lease.unrecorded;
            let holders = lease.replicas.iter().filter(|_| !self.lost.contains(&handle.index));
            let holders = holders.map(ReplicaSlot::holder).collect();
            (
                Chunk { handle, version: self.version, digest, holders, provisional, coding: None.into() },
                bytes,
            )
        })
    }
}

impl WideFile {
    pub fn grant(&mut self) -> usize {
        let open = self.leases.iter().filter(|lease| lease.is_current());
        self.add_lease(Some(open.map(|lease| lease.version).collect()))
    }

    /// Grants the successor of leases that are closed, and still draining.
    pub fn grant_early(&mut self) -> usize {
        self.add_lease(Some(Vec::new()))
    }

    pub fn grant_exclusive(&mut self) -> usize {
        assert!(self.leases.iter().all(|lease| lease.stage != Stage::Open));
        self.add_lease(None)
    }

    fn add_lease(&mut self, overlaps: Option<Vec<Version>>) -> usize {
        self.version.0 += 1;
        let (version, first, stage) = (self.version, self.frontier, Stage::Open);
        self.frontier = first + if overlaps.is_some() { RANGE_CHUNKS } else { 0 };
        let frames = Vec::new();
        self.leases.push(FakeLease {
            version,
            first,
            overlaps,
            stage,
            frames,
            committed: 0,
            report_lag: self.report_lag,
            is_silent: false,
            is_cut_off: false,
            is_closed: false,
            lost: Vec::new(),
            is_forgotten: false,
        });
        self.leases.len() - 1
    }

    pub fn precedes(&self, earlier: usize, later: usize) -> bool {
        let version = self.leases[earlier].version;
        earlier < later && self.leases[later].overlaps.as_ref().is_none_or(|it| !it.contains(&version))
    }

    /// Stores a record such as "x1", writer x's second, above the commit mark. `bound` marks it as resent.
    pub fn store(&mut self, lease: usize, record: &str, bound: Option<Offset>) -> Offset {
        let (writer, sequence) = (record.as_bytes()[0].into(), record[1..].parse().unwrap());
        let kind = bound.map_or(Kind::Record, |look_back_to| Kind::Resent { look_back_to });
        let lease = &mut self.leases[lease];
        lease.frames.push(Header { kind, ..Header::record(WriterId(writer), Sequence(sequence), &PAYLOAD) });
        lease.offset_of(lease.frames.len() - 1)
    }

    pub fn commit(&mut self, lease: usize) {
        self.leases[lease].committed = self.leases[lease].frames.len();
    }

    pub fn append(&mut self, lease: usize, record: &str) -> Offset {
        let offset = self.store(lease, record, None);
        self.commit(lease);
        offset
    }

    pub fn resend(&mut self, lease: usize, record: &str, bound: Offset) {
        self.store(lease, record, Some(bound));
        self.commit(lease);
    }

    /// Ends a lease, or moves one that has ended on to a later stage.
    pub fn end(&mut self, lease: usize, stage: Stage) {
        self.version.0 += 1;
        self.leases[lease].stage = stage;
        self.frontier = self.frontier.max(self.leases[lease].chunks().end);
    }

    pub fn seal(&mut self, lease: usize) {
        let it = &mut self.leases[lease];
        it.is_forgotten |= it.stage == Stage::Open && it.frames.is_empty();
        self.end(lease, Stage::Finalized);
    }

    /// Seals a lease, perhaps for the second time, without the frames that were never committed.
    pub fn seal_without_tail(&mut self, lease: usize) {
        let committed = self.leases[lease].committed;
        self.leases[lease].frames.truncate(committed);
        self.seal(lease);
    }

    fn layout(&self, Locate { from, limit, .. }: Locate) -> Layout {
        let (from, start) = (from.max(self.start), offset_of(self.start.0.into(), 0));
        let (mut chunks, mut concurrent) = (Vec::new(), Vec::new());
        let mut tail = LayoutTail::End { next: self.frontier };
        for it in self.leases.iter().filter(|it| from < it.chunks().end || self.frontier <= it.first) {
            let lease = it.lease();
            let stored = it.stored().map(|(chunk, _)| chunk).filter(|chunk| chunk.handle.index >= from);
            let (recorded, verified): (Vec<_>, _) =
                stored.partition(|chunk| it.is_sealed() || chunk.handle.index < lease.unrecorded);
            chunks.extend(recorded);
            concurrent.extend(it.concurrent().filter(|_| !it.is_forgotten));
            tail = match it.stage {
                _ if chunks.len() > limit as usize => LayoutTail::More,
                Stage::Open => LayoutTail::Open(lease),
                Stage::Skipped => {
                    LayoutTail::Unsealed { lease: lease.id, indices: lease.unrecorded..lease.limit, verified }
                }
                Stage::Provisional | Stage::Finalized => continue,
            };
            break;
        }
        chunks.truncate(limit as usize);
        Layout {
            cluster: CLUSTER,
            amended: Default::default(),
            cuts: Default::default(),
            provisional: Default::default(),
            marks: Default::default(),
            version: self.version,
            start,
            trimmed_to: start,
            trimmed_gap: None,
            chunks,
            tail,
            concurrent,
        }
    }

    fn lease_list(&self) -> LeaseList {
        let describe = |it: &FakeLease| UnsealedLease {
            lease: it.lease(),
            is_open: it.stage == Stage::Open,
            is_skipped: it.stage == Stage::Skipped,
            concurrent: it.concurrent(),
        };
        let leases = self.leases.iter().filter(|it| !it.is_sealed()).map(describe).collect();
        LeaseList { version: self.version, leases, next: self.frontier }
    }
}

#[derive(Clone)]
pub struct WideCluster {
    pub client: Client,
    file: Arc<Mutex<WideFile>>,
}

pub fn on_wide_cluster(test: impl AsyncFn(WideCluster) + Copy + 'static) {
    on_wide_cluster_with(0..6, test);
}

pub fn on_wide_cluster_with(seeds: Range<u64>, test: impl AsyncFn(WideCluster) + Copy + 'static) {
    for seed in seeds {
        sim_runtime::run(seed, move |world| async move {
            let file = Arc::default();
            let router = router(&file);
            world.machine("server").spawn(async move {
                rpc::serve(runtime::net::listen(SERVER).await.unwrap(), identity_at(Level(2)), router).await;
            });
            let client = Client::new([SERVER.into()], Config { locate_chunks: 3, ..Config::default() });
            let running = test(WideCluster { client, file });
            runtime::timeout(Duration::from_secs(3600), running).await.expect("the test is stuck");
        });
    }
}

impl WideCluster {
    pub fn with_config(self, config: Config) -> Self {
        Self { client: Client::new([SERVER.into()], config), ..self }
    }

    pub fn file(&self) -> MutexGuard<'_, WideFile> {
        self.file.lock()
    }

    /// Grants this many concurrent leases.
    pub fn grant<const COUNT: usize>(&self) -> [usize; COUNT] {
        std::array::from_fn(|_| self.file().grant())
    }

    pub async fn open(&self, options: ReadOptions) -> Result<Reader, Error> {
        self.client.reader("/file", options).await
    }

    pub async fn reader(&self, from: Start) -> Reader {
        self.open(ReadOptions { from, ..ReadOptions::default() }).await.unwrap()
    }

    pub async fn follower(&self, from: Start) -> Reader {
        self.open(ReadOptions { from, follow: true, ..ReadOptions::default() }).await.unwrap()
    }
}

pub fn was_read(cluster: &WideCluster, lease: usize) -> bool {
    let file = cluster.file();
    file.chunks_read.iter().any(|index| file.leases[lease].chunks().contains(index))
}

pub fn name(record: &Record) -> String {
    format!("{}{}", record.writer.0 as u8 as char, record.sequence)
}

/// The records that a reader gives until it ends, or has given none for a minute.
pub async fn given(reader: &mut Reader) -> String {
    let mut names = Vec::new();
    while let Ok(Some(record)) =
        runtime::timeout(Duration::from_secs(60), reader.next()).await.map(Result::unwrap)
    {
        names.push(name(&record));
    }
    names.join(" ")
}

/// A reader's cursor, by way of text.
pub fn saved(reader: &Reader) -> Start {
    Start::Cursor(reader.cursor().to_string().parse().unwrap())
}

async fn long_poll(file: &Mutex<WideFile>, is_answered: impl Fn(&WideFile) -> bool) {
    let deadline = runtime::now() + LONG_POLL;
    while !is_answered(&file.lock()) && runtime::now() < deadline {
        runtime::sleep(POLL_INTERVAL).await;
    }
}

async fn tail(file: &Mutex<WideFile>, Tail { lease, from, wait, .. }: Tail) -> Result<CommitMark, Refusal> {
    let nth = file.lock().leases.iter().position(|it| it.version == lease.version).ok_or(Refusal::NoLease)?;
    let has_news = |it: &FakeLease| !wait || it.stage != Stage::Open || it.mark() > from;
    long_poll(file, |file| file.leases.get(nth).is_none_or(has_news)).await;
    let lease = file.lock().leases.get(nth).cloned().ok_or(Refusal::NoLease)?;
    if lease.is_silent {
        std::future::pending::<()>().await;
    }
    let gives_mark = lease.is_current() || (lease.stage == Stage::Open && file.lock().has_late_marks);
    gives_mark.then(|| CommitMark::from(lease.mark())).ok_or(Refusal::NoLease)
}

fn router(file: &Arc<Mutex<WideFile>>) -> Router {
    let mut router = Router::default();
    router
        .call(file, |_, _: Open| async {
            Ok(Opened {
                cluster: CLUSTER,
                file: FILE,
                chunk_size: ChunkSize::try_from(CHUNK_BYTES as u32).unwrap(),
                lost_through: Version(0),
                amended: Default::default(),
            })
        })
        .call(file, |file, locate: Locate| async move {
            file.lock().layouts_served += 1;
            Ok(file.lock().layout(locate))
        })
        .call(file, |_, FindResendHorizon { offset, .. }| async move { Ok(offset) })
        .call(file, |_, FindConsumersHorizon { offset, .. }| async move { Ok(offset) })
        .call(file, |file, _: ListLeases| async move { Ok(file.lock().lease_list()) })
        .call(file, |file, Watch { past, .. }| async move {
            file.lock().watches_served += 1;
            long_poll(&file, |file| file.version > past).await;
            Ok(file.lock().version)
        })
        .call(file, |file, TailViaLeader { lease, from, wait }| async move {
            tail(&file, Tail { lease, from, max_bytes: 0, wait }).await
        })
        .transfer(file, |file, request: Tail, _| async move {
            if file.lock().leases.iter().any(|it| it.version == request.lease.version && it.is_cut_off) {
                std::future::pending::<()>().await;
            }
            Ok((tail(&file, request).await?, Bytes::new()))
        })
        .transfer(file, |file, read: Read, _| async move {
            let mut file = file.lock();
            file.chunks_read.push(read.handle.index);
            file.longest_read = file.longest_read.max(read.length);
            let lease = file.leases.iter().find(|it| it.version == read.handle.lease.version);
            let stored = lease.and_then(|it| it.stored().find(|(chunk, _)| chunk.handle == read.handle));
            // A replica that a seal has shortened has a new version, and refuses reads at the old one.
            let end = (read.position + read.length) as usize;
            let is_for_one_frame = end > CHUNK_BYTES as usize;
            let is_current = |(chunk, bytes): &(Chunk, Vec<u8>)| {
                !chunk.holders.is_empty() && (chunk.digest.padded || end <= bytes.len() || is_for_one_frame)
            };
            let (_, bytes) = stored.filter(is_current).ok_or(Refusal::NoReplica)?;
            Ok(((), bytes.into_iter().take(end).skip(read.position as usize).collect::<Bytes>()))
        });
    router
}
