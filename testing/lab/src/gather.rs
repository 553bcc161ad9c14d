//! Reading a cluster back from several machines at once, for a run that is too large for one machine's link.
//!
//! Each machine fetches a share of the replicas, and reads a share of the chunks, so a hot file is spread like any
//! other. The checker is given a file's chunks end to end, as one read.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::{Client, ReadOptions, Start, Stop};
use futures::{Stream, StreamExt};
use load::Payloads;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::layout::Layout;
use protocol::{ChunkIndex, ChunkSize, ConcurrentLease, FileId, Handle, LeaseId, Offset};
use runtime::Instant;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::check::ReplicaScan;
use crate::clients::{self, FileNames, Share};
use crate::history::{Event, HistoryFile, PRELOAD, ReadMode, Time};
use crate::observe::Inspector;
use crate::observe::evidence::{self, ListedReplica};
use crate::scenario::Scenario;

const MAGIC: &[u8] = b"tallyfs evidence 2\n";
const CHUNKS_AT_ONCE: usize = 4;
const LISTINGS_AT_ONCE: usize = 32;
/// A follower lists the files this many times while retention keeps a chunk.
const LISTINGS_PER_AGE: u32 = 12;
const TIMEOUT: Duration = Duration::from_secs(20);

/// What one machine found, which `gather` writes and `check` reads.
#[derive(Serialize, Deserialize)]
pub struct Evidence {
    root: String,
    share: Share,
    scan: ReplicaScan,
    chunks: Vec<ChunkRead>,
    /// The concurrent leases of this share of the files.
    leases: Vec<Event>,
}

#[derive(Serialize, Deserialize)]
struct ChunkRead {
    file: FileId,
    index: ChunkIndex,
    frames: Result<Frames, String>,
}

#[derive(Serialize, Deserialize)]
struct Frames {
    events: Vec<Event>,
    /// Where the file began when the read ended.
    file_start: Offset,
}

/// One machine's reading of its share.
pub struct Gatherer<'a> {
    inspector: &'a Inspector,
    root: String,
    share: Share,
    sets: Vec<FileNames>,
    payloads: Payloads,
    chunk_size: ChunkSize,
    /// The chunks that have been read, or are being read.
    begun: BTreeSet<(FileId, ChunkIndex)>,
    reads: JoinSet<ChunkRead>,
    turns: Arc<Semaphore>,
    leases: BTreeMap<FileId, Vec<ConcurrentLease>>,
}

impl<'a> Gatherer<'a> {
    pub async fn new(
        inspector: &'a Inspector,
        scenario: &Scenario,
        root: &str,
        share: Share,
    ) -> Result<Self> {
        Ok(Self {
            inspector,
            root: root.to_owned(),
            share,
            sets: FileNames::of_every_set(scenario, root),
            payloads: Payloads::of(scenario.payload, scenario.seed),
            chunk_size: inspector.client.call(&Status).await?.chunk_size,
            begun: BTreeSet::new(),
            reads: JoinSet::new(),
            turns: Arc::new(Semaphore::new(CHUNKS_AT_ONCE)),
            leases: BTreeMap::new(),
        })
    }

    /// Reads each chunk soon after it is finished, `until` the load is over. Meanwhile a retention rule drops the chunks
    /// that are older than `age`. A chunk that is dropped before it has been read counts as lost.
    pub async fn follow(&mut self, age: Duration, until: Instant) -> Result<()> {
        self.set_retention(Some(age)).await?;
        while runtime::now() < until {
            let next_listing = runtime::now() + runtime::jitter(age / LISTINGS_PER_AGE);
            // A listing fails while there is no leader, and the next one makes up for it.
            if let Err(error) = self.read_finished_chunks().await {
                eprintln!("can't list the chunks: {error:#}");
            }
            runtime::sleep_until(next_listing.min(until)).await;
        }
        self.set_retention(None).await
    }

    async fn set_retention(&self, age: Option<Duration>) -> Result<()> {
        let client = &self.inspector.client;
        for names in self.sets.iter().filter(|_| self.share.index == 0) {
            let node = client.look_up(&names.dir).await?.context("`load` has made no files")?;
            let retention = Some(Retention { age, bytes: None });
            client.change(&SetRetention { path: names.dir.parse()?, node, retention }).await?;
        }
        Ok(())
    }

    async fn read_finished_chunks(&mut self) -> Result<()> {
        let files = self.inspector.files(&self.sets, TIMEOUT).await?;
        let mut listings = layouts(&self.inspector.client, files.iter().map(|(_, file)| *file));
        for (path, file) in &files {
            let pages = listings.next().await.expect("each file is listed")?;
            for chunk in pages.iter().flat_map(|page| &page.chunks) {
                self.begin_read(path, chunk.handle);
            }
            self.note_leases(*file, pages);
        }
        Ok(())
    }

    fn begin_read(&mut self, path: &str, Handle { lease: LeaseId { file, .. }, index }: Handle) {
        if !is_in(self.share, file, index) || !self.begun.insert((file, index)) {
            return;
        }
        let (client, path, chunk_size) = (self.inspector.client.clone(), path.to_owned(), self.chunk_size);
        let (payloads, turns) = (self.payloads.clone(), self.turns.clone());
        self.reads.spawn(async move {
            let _turn = turns.acquire().await;
            let frames = read_chunk(&client, &path, index, chunk_size, &payloads).await;
            ChunkRead { file, index, frames: frames.map_err(|error| error.to_string()) }
        });
    }

    /// Notes a file's concurrent leases, and keeps those from earlier listings that have been trimmed away since.
    fn note_leases(&mut self, file: FileId, pages: Vec<Layout>) {
        if is_in(self.share, file, ChunkIndex(0)) {
            let mut listed = Vec::from_iter(pages.into_iter().flat_map(|page| page.concurrent));
            listed.dedup_by_key(|lease| lease.version);
            let known = self.leases.entry(file).or_default();
            known.retain(|old| listed.first().is_none_or(|first| old.chunks.end <= first.chunks.start));
            known.extend(listed);
        }
    }

    /// Reads the chunks that have yet to be read, and fetches the replicas of all that are left.
    pub async fn finish(mut self) -> Result<Evidence> {
        let mut files = BTreeMap::new();
        for names in &self.sets {
            let listed = self.inspector.list(names, TIMEOUT).await?;
            files.extend(listed.into_iter().map(|(path, info)| (info.id, (path, info.start))));
        }
        let listed = list_share(self.inspector, &self.sets, self.share).await?;
        for (_, handle, _) in &listed {
            self.begin_read(&files[&handle.lease.file].0, *handle);
        }
        let chunks = std::mem::take(&mut self.reads).join_all().await;
        let mut scan = fetch_replicas(self.inspector, &self.sets, self.share, listed, &self.payloads).await?;
        scan.trimmed_before = files.iter().map(|(file, (_, start))| (*file, *start)).collect();
        let ours = Vec::from_iter(files.into_keys().filter(|file| is_in(self.share, *file, ChunkIndex(0))));
        let mut listings = layouts(&self.inspector.client, ours.iter().copied());
        for file in &ours {
            self.note_leases(*file, listings.next().await.expect("each file is listed")?);
        }
        let events =
            |(file, leases): (_, Vec<_>)| leases.into_iter().map(move |lease| Event::Listed { file, lease });
        let leases = self.leases.into_iter().flat_map(events).collect();
        Ok(Evidence { root: self.root, share: self.share, scan, chunks, leases })
    }
}

impl Evidence {
    /// Puts every share together, as if one machine had read it all at the time `at`.
    pub fn merge(shares: Vec<Self>, root: &str, at: Time) -> Result<(Vec<HistoryFile>, ReplicaScan)> {
        ensure!(shares.iter().all(|share| share.root == root), "this evidence is of another root");
        Share::ensure_complete(shares.iter().map(|evidence| evidence.share), "evidence")?;
        let mut scan = ReplicaScan { replicas: BTreeMap::new(), ..shares[0].scan.clone() };
        let mut files = BTreeMap::<FileId, BTreeMap<ChunkIndex, _>>::new();
        let mut leases = Vec::new();
        for share in shares {
            scan.replicas.extend(share.scan.replicas);
            leases.extend(share.leases);
            for ChunkRead { file, index, frames } in share.chunks {
                files.entry(file).or_default().insert(index, frames);
            }
        }
        let reads = files.into_iter().map(|(file, chunks)| as_one_read(file, chunks.into_values()));
        let timed = |events: Vec<Event>| {
            HistoryFile::of(&Vec::from_iter(events.into_iter().map(|event| (at, event))))
        };
        Ok((reads.chain([leases]).map(timed).collect(), scan))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let bytes = postcard::to_extend(self, MAGIC.to_vec())?;
        std::fs::write(path, bytes).with_context(|| format!("can't write {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
        ensure!(bytes.starts_with(MAGIC), "{} is not evidence that `gather` wrote", path.display());
        postcard::from_bytes(&bytes[MAGIC.len()..]).with_context(|| format!("{} is damaged", path.display()))
    }
}

/// The files' layouts, in order.
fn layouts(
    client: &Client,
    files: impl Iterator<Item = FileId>,
) -> impl Stream<Item = Result<Vec<Layout>, client::Error>> + Unpin {
    let list = move |file| load::layouts(file, move |locate| async move { client.call(&locate).await });
    futures::stream::iter(files).map(list).buffered(LISTINGS_AT_ONCE)
}

async fn list_share(inspector: &Inspector, sets: &[FileNames], share: Share) -> Result<Vec<ListedReplica>> {
    let mut listed = evidence::listed_replicas(inspector, sets).await?;
    listed.retain(|&(_, handle, _)| is_in(share, handle.lease.file, handle.index));
    Ok(listed)
}

/// A lease may be sealed after it was listed, and its chunk's old version is then refused. So if any replica couldn't be
/// had, the chunks whose listing has changed are fetched afresh. The others are judged as they were found.
async fn fetch_replicas(
    inspector: &Inspector,
    sets: &[FileNames],
    share: Share,
    listed: Vec<ListedReplica>,
    payloads: &Payloads,
) -> Result<ReplicaScan> {
    let mut scan = evidence::from_servers(inspector, listed.clone(), payloads).await?;
    if scan.replicas.values().map(Vec::len).sum::<usize>() < listed.len() {
        let mut relisted = list_share(inspector, sets, share).await?;
        let changed: Vec<_> = relisted
            .iter()
            .filter(|replica| !listed.contains(replica))
            .map(|&(_, handle, _)| handle)
            .collect();
        relisted.retain(|(_, handle, _)| changed.contains(handle));
        scan.replicas.extend(evidence::from_servers(inspector, relisted, payloads).await?.replicas);
    }
    Ok(scan)
}

/// Deals a file's chunks round the shares, beginning at a different one for each file.
fn is_in(share: Share, file: FileId, index: ChunkIndex) -> bool {
    share.has((file.0 as usize).wrapping_add(index.0 as usize))
}

async fn read_chunk(
    client: &Client,
    path: &str,
    index: ChunkIndex,
    chunk_size: ChunkSize,
    payloads: &Payloads,
) -> Result<Frames, client::Error> {
    let options = ReadOptions {
        from: Start::Seek(chunk_size.start_of(index)),
        to: Some(Stop::Seek(chunk_size.start_of(index + 1))),
        frames: true,
        ..ReadOptions::default()
    };
    let mut reader = client.reader(path, options).await?;
    let mut frames = Vec::new();
    let began = runtime::now();
    loop {
        match reader.next().await {
            Ok(Some(record)) => frames.extend(clients::frame_event(0, &record, chunk_size, payloads)),
            Ok(None) => break,
            // A newly sealed chunk can't be read until one of its holders has adopted the seal.
            Err(error) if error.is_transient() && began.elapsed() < 3 * TIMEOUT => {
                runtime::sleep(TIMEOUT / 100).await
            }
            Err(error) => return Err(error),
        }
    }
    let file_start = client.stat(path).await?.file.map_or(Offset(0), |file| file.start);
    Ok(Frames { events: frames, file_start })
}

/// A read that meets a chunk that couldn't be read stops there, and so the checker finds that it never ended.
fn as_one_read(file: FileId, chunks: impl Iterator<Item = Result<Frames, String>>) -> Vec<Event> {
    let mut events =
        vec![Event::Opened { read: 0, group: PRELOAD, file, mode: ReadMode::ReadBack, took_us: 0 }];
    let mut first_copies = FxHashMap::default();
    for frames in chunks {
        match frames {
            Ok(Frames { events: frames, file_start }) => {
                for mut frame in frames {
                    // A reader that starts after a record's first copy has been trimmed is rightly given its second.
                    if let Event::Got { seen, duplicate, .. } = &mut frame {
                        let first = *first_copies.entry((seen.writer, seen.label)).or_insert(seen.offset);
                        *duplicate |= first < file_start.min(seen.offset);
                    }
                    events.push(frame);
                }
            }
            Err(why) => {
                events.push(Event::failure(format_args!("reading file {file} back: {why}")));
                return events;
            }
        }
    }
    events.push(Event::Ended { read: 0 });
    events
}
