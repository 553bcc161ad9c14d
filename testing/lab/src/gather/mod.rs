//! Reading a cluster back from several machines at once, for a run that is too large for one machine's link.
//!
//! Each machine fetches a share of the replicas, and reads a share of the chunks, so a hot file is spread like any
//! other. The checker is given a file's chunks end to end, as one read.

pub mod hand_offs;
mod listings;
mod roll_call;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::{Client, ReadOptions, Start, Stop};
use futures::StreamExt;
use load::Payloads;
use protocol::messages::admin::Status;
use protocol::{ChunkIndex, ChunkSize, FileId, Handle, LeaseId, Offset};
use rayon::prelude::*;
use runtime::Instant;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};

use self::hand_offs::Ticket;
use self::listings::Listings;
use self::roll_call::RollCall;
use crate::check::ReplicaScan;
use crate::clients::{self, FileNames, Share};
use crate::history::{Event, HistoryBuilder, HistoryFile, PRELOAD, ReadMode, Time};
use crate::observe::Inspector;
use crate::observe::evidence::{self, ListedReplica};
use crate::scenario::Scenario;

const MAGIC: &[u8] = b"tallyfs evidence 5\n";
const CHUNKS_AT_ONCE: usize = 4;
const LISTINGS_AT_ONCE: usize = 32;
/// A follower lists the files this many times while retention keeps a chunk.
const LISTINGS_PER_AGE: u32 = 12;
/// How often a follower offers the chunks that have waited too long, or looks for such offers.
const HAND_OFF_INTERVAL: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(20);

/// What one machine found, which `gather` writes and `check` reads.
#[derive(Serialize, Deserialize)]
pub struct Evidence {
    root: String,
    share: Share,
    scan: ReplicaScan,
    chunks: Vec<ChunkRead>,
    /// The concurrent leases of the files that it listed, and the trims that it saw.
    events: Vec<(Time, Event)>,
}

#[derive(Serialize, Deserialize)]
struct ChunkRead {
    file: FileId,
    index: ChunkIndex,
    frames: Result<Frames, Unread>,
}

/// A read, and the trim that it saw.
type ReadAndTrim = (ChunkRead, Option<(Time, Event)>);

/// Why a chunk wasn't read.
#[derive(Serialize, Deserialize)]
enum Unread {
    TrimmedBeforeListing,
    TrimmedAfterListing,
    Failed(String),
}

/// The retention rule that a follower runs under.
#[derive(Clone, Copy)]
struct Rule {
    age: Duration,
    load_start: Instant,
}

impl Rule {
    /// The event for having just been told where a file starts.
    fn trim_seen(self, file: FileId, start: Offset) -> (Time, Event) {
        (
            self.load_start.elapsed().as_secs_f64(),
            Event::Trimmed { file, start, age_s: self.age.as_secs_f64() },
        )
    }
}

#[derive(Serialize, Deserialize)]
struct Frames {
    events: HistoryFile,
    /// Where the file began when the read ended.
    file_start: Offset,
}

/// Which chunks fall to one machine.
struct Deal {
    share: Share,
    /// The files of the sets that keep everything. They are many and small, so each is listed and read by one machine alone.
    whole_files: BTreeSet<FileId>,
}

impl Deal {
    /// Deals a file's chunks round the shares, beginning at a different one for each file.
    fn has(&self, file: FileId, index: ChunkIndex) -> bool {
        let turn = if self.whole_files.contains(&file) { 0 } else { index.0 as usize };
        self.share.has((file.0 as usize).wrapping_add(turn))
    }

    fn has_any_of(&self, file: FileId) -> bool {
        !self.whole_files.contains(&file) || self.has(file, ChunkIndex(0))
    }
}

/// One machine's reading of its share.
pub struct Gatherer<'a> {
    inspector: &'a Inspector,
    root: String,
    deal: Deal,
    sets: Vec<FileNames>,
    payloads: Payloads,
    chunk_size: ChunkSize,
    /// The chunks that have been read, or are being read.
    begun: BTreeSet<(FileId, ChunkIndex)>,
    /// Each gives nothing if another follower has taken its chunk.
    reads: JoinSet<Option<ReadAndTrim>>,
    /// When each read was begun, from the oldest that may be unfinished.
    backlog: VecDeque<(Instant, AbortHandle, Arc<Ticket>)>,
    paths: BTreeMap<FileId, String>,
    turns: Arc<Semaphore>,
    listings: BTreeMap<FileId, Listings>,
    /// `None` unless it has followed the load. No trim then has any excuse.
    rule: Option<Rule>,
    /// The trims that it has seen, and who held its chunks.
    events: Vec<(Time, Event)>,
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
            deal: Deal { share, whole_files: BTreeSet::new() },
            sets: FileNames::of_every_set(scenario, root),
            payloads: Payloads::of(scenario.payload, scenario.seed),
            chunk_size: inspector.client.call(&Status).await?.chunk_size,
            begun: BTreeSet::new(),
            reads: JoinSet::new(),
            backlog: VecDeque::new(),
            paths: BTreeMap::new(),
            turns: Arc::new(Semaphore::new(CHUNKS_AT_ONCE)),
            listings: BTreeMap::new(),
            rule: None,
            events: Vec::new(),
        })
    }

    /// Reads each chunk soon after it is finished, `until` the load is over. Meanwhile a retention rule drops the chunks
    /// that are older than `age`. The first follower lifts the rule while any is behind. A chunk that is dropped before it has been
    /// read fails the run.
    pub async fn follow(&mut self, age: Duration, load_start: Instant, until: Instant) -> Result<()> {
        self.rule = Some(Rule { age, load_start });
        let (mut roll_call, mut is_held_back) = (RollCall::new(&self.root, self.deal.share), true);
        while runtime::now() < until {
            let next_listing = runtime::now() + runtime::jitter(age / LISTINGS_PER_AGE);
            // A listing fails while there is no leader, and the next one makes up for it.
            if let Err(error) = self.read_finished_chunks().await {
                eprintln!("can't list the chunks: {error:#}");
            } else if self.lag() < age / 4 {
                _ = roll_call.answer(&self.inspector.client).await;
            }
            if self.deal.share.index == 0 {
                let is_behind = !roll_call.have_all_answered(&self.inspector.client, age / 2).await;
                if is_behind != is_held_back && self.set_retention((!is_behind).then_some(age)).await.is_ok()
                {
                    is_held_back = is_behind;
                    let state = if is_held_back { "held back" } else { "in force" };
                    let at = load_start.elapsed().as_secs_f64();
                    eprintln!("retention is {state} from {at:.0} s");
                    self.events.push((at, Event::Retention { is_in_force: !is_held_back }));
                }
            }
            self.share_work(age, next_listing.min(until)).await;
        }
        if self.deal.share.index == 0 {
            self.events.push((load_start.elapsed().as_secs_f64(), Event::Retention { is_in_force: false }));
        }
        self.set_retention(None).await
    }

    /// Goes on reading finished chunks, with no retention, while the cluster settles.
    pub async fn catch_up(&mut self, until: Instant) {
        while runtime::now() < until {
            _ = self.read_finished_chunks().await;
            self.share_work(Duration::ZERO, until.min(runtime::now() + TIMEOUT / 4)).await;
        }
    }

    /// Offers the chunks that have waited for an eighth of `age`, and takes others' whenever it has a turn to spare.
    async fn share_work(&mut self, age: Duration, until: Instant) {
        let client = &self.inspector.client;
        while self.deal.share.count > 1 && runtime::now() < until {
            let waiting = self.backlog.iter().filter(|(_, read, _)| !read.is_finished());
            for (_, _, ticket) in waiting.skip(CHUNKS_AT_ONCE).filter(|(since, ..)| since.elapsed() > age / 8)
            {
                _ = runtime::timeout_at(until, ticket.offer(client)).await;
            }
            let spare = self.turns.available_permits().saturating_sub(CHUNKS_AT_ONCE / 2);
            if spare > 0 {
                let knows = |file| self.paths.contains_key(&file);
                for (file, index) in hand_offs::claim_offered(client, &self.root, spare, knows).await {
                    eprintln!("reading chunk {index} of file {file} for a follower that is behind");
                    self.spawn_read(&self.paths[&file].clone(), file, index);
                }
            }
            runtime::sleep_until(until.min(runtime::now() + HAND_OFF_INTERVAL)).await;
        }
        runtime::sleep_until(until).await;
    }

    /// How long the oldest unread chunk has waited.
    fn lag(&mut self) -> Duration {
        while self.backlog.pop_front_if(|(_, read, _)| read.is_finished()).is_some() {}
        self.backlog.front().map_or(Duration::ZERO, |(began, ..)| began.elapsed())
    }

    async fn set_retention(&self, age: Option<Duration>) -> Result<()> {
        let client = &self.inspector.client;
        for names in self.sets.iter().filter(|names| self.deal.share.index == 0 && !names.set.keep_all) {
            crate::set_rules::set_retention(names, age, client).await?;
        }
        Ok(())
    }

    async fn read_finished_chunks(&mut self) -> Result<()> {
        let mut files = Vec::new();
        for names in self.sets.iter().filter(|names| !names.set.keep_all) {
            files.extend(self.inspector.files(std::slice::from_ref(names), TIMEOUT).await?);
        }
        self.list_and_read(files).await
    }

    /// A wide file takes a call for each of its open leases, so no file waits for another's listing, or fails with it.
    async fn list_and_read(&mut self, files: Vec<(String, FileId)>) -> Result<()> {
        let client = &self.inspector.client;
        let list = async |(path, file)| {
            (path, file, load::layouts(file, |locate| async move { client.call(&locate).await }).await)
        };
        let mut listings = futures::stream::iter(files).map(list).buffer_unordered(LISTINGS_AT_ONCE);
        let mut outcome = Ok(());
        while let Some((path, file, pages)) = listings.next().await {
            let pages = pages.unwrap_or_else(|error| {
                outcome = Err(error.into());
                Vec::new()
            });
            for chunk in pages.iter().flat_map(|page| &page.chunks) {
                // Without a rule, each file is listed once, by one machine.
                if self.begin_read(&path, chunk.handle) || self.rule.is_none() {
                    self.events.extend(Event::holders_of(chunk).map(|event| (0.0, event)));
                }
            }
            self.paths.insert(file, path);
            self.listings.entry(file).or_default().add(&pages, self.chunk_size);
            let last = self.rule_of(file).zip(pages.last());
            self.events.extend(last.map(|(rule, page)| rule.trim_seen(file, page.start)));
        }
        outcome
    }

    /// A set that keeps everything has no rule, so no trim of its files has an excuse.
    fn rule_of(&self, file: FileId) -> Option<Rule> {
        self.rule.filter(|_| !self.deal.whole_files.contains(&file))
    }

    /// Whether the chunk is in this share, and new to it.
    fn begin_read(&mut self, path: &str, Handle { lease: LeaseId { file, .. }, index }: Handle) -> bool {
        let is_new = self.deal.has(file, index) && self.begun.insert((file, index));
        if is_new {
            self.spawn_read(path, file, index);
        }
        is_new
    }

    fn spawn_read(&mut self, path: &str, file: FileId, index: ChunkIndex) {
        let ticket = Arc::new(Ticket::new(&self.root, file, index));
        let own_ticket = ticket.clone();
        let (client, path, chunk_size) = (self.inspector.client.clone(), path.to_owned(), self.chunk_size);
        let (payloads, turns) = (self.payloads.clone(), self.turns.clone());
        let rule = self.rule_of(file);
        let read = self.reads.spawn(async move {
            let _turn = turns.acquire().await;
            own_ticket.take_up(&client).await.then_some(())?;
            let (start, frames) = match read_chunk(&client, &path, index, chunk_size, &payloads).await {
                Ok(frames) => (frames.file_start, Ok(frames)),
                Err(client::Error::Trimmed { start }) if rule.is_some() => {
                    (start, Err(Unread::TrimmedAfterListing))
                }
                Err(error) => (Offset(0), Err(Unread::Failed(error.to_string()))),
            };
            Some((ChunkRead { file, index, frames }, rule.map(|rule| rule.trim_seen(file, start))))
        });
        self.backlog.push_back((runtime::now(), read, ticket));
    }

    /// Reads the chunks that have yet to be read, and fetches the replicas of all that are left. After `fetching_time`, it
    /// fetches only those of a sample, and of chunks whose listing looks short.
    pub async fn finish(mut self, fetching_time: Option<Duration>) -> Result<Evidence> {
        let mut files = BTreeMap::new();
        for names in &self.sets {
            let listed = self.inspector.list(names, TIMEOUT).await?;
            if names.set.keep_all {
                self.deal.whole_files.extend(listed.iter().map(|(_, info)| info.id));
            }
            files.extend(listed.into_iter().map(|(path, info)| (info.id, (path, info.start))));
        }
        let listed = list_share(self.inspector, &self.sets, &self.deal).await?;
        for (_, handle, _) in &listed {
            _ = self.begin_read(&files[&handle.lease.file].0, *handle);
        }
        // A follower has to know how far each file was trimmed. Otherwise one machine's listing of a file is enough.
        let is_wanted =
            |file| (self.rule.is_some() && self.deal.has_any_of(file)) || self.deal.has(file, ChunkIndex(0));
        let wanted = files.iter().filter(|(file, _)| is_wanted(**file));
        self.list_and_read(wanted.map(|(file, (path, _))| (path.clone(), *file)).collect()).await?;
        let (mut chunks, trims): (Vec<_>, Vec<_>) = self.reads.join_all().await.into_iter().flatten().unzip();
        let deadline = fetching_time.map(|time| runtime::now() + time);
        let mut scan =
            fetch_replicas(self.inspector, &self.sets, &self.deal, listed, &self.payloads, deadline).await?;
        scan.trimmed_before = files.iter().map(|(file, (_, start))| (*file, *start)).collect();
        let mut events = Vec::from_iter(trims.into_iter().flatten().chain(self.events));
        for (file, listings) in self.listings {
            let is_ours = |index: &ChunkIndex| self.rule.is_some() && self.deal.has(file, *index);
            let unread = |index| ChunkRead { file, index, frames: Err(Unread::TrimmedBeforeListing) };
            chunks.extend(listings.unlisted().into_iter().filter(is_ours).map(unread));
            events.extend(listings.leases.into_values().map(|lease| (0.0, Event::Listed { file, lease })));
        }
        Ok(Evidence { root: self.root, share: self.deal.share, scan, chunks, events })
    }
}

impl Evidence {
    /// Puts every share together, as if one machine had read it all at the time `at`.
    pub fn merge(shares: Vec<Self>, root: &str, at: Time) -> Result<(Vec<HistoryFile>, ReplicaScan)> {
        ensure!(shares.iter().all(|share| share.root == root), "this evidence is of another root");
        Share::ensure_complete(shares.iter().map(|evidence| evidence.share), "evidence")?;
        let mut scan = ReplicaScan { replicas: BTreeMap::new(), ..shares[0].scan.clone() };
        let mut files = BTreeMap::<FileId, BTreeMap<ChunkIndex, _>>::new();
        let mut events = Vec::new();
        for share in shares {
            scan.replicas.extend(share.scan.replicas);
            scan.unfetched.extend(share.scan.unfetched);
            events.extend(share.events);
            for ChunkRead { file, index, frames } in share.chunks {
                // Two followers may have read it, and one of them too late. Any other failure stands.
                let chunks = files.entry(file).or_default();
                if matches!(chunks.get(&index), None | Some(Err(Unread::TrimmedAfterListing)))
                    || matches!(frames, Err(Unread::Failed(_) | Unread::TrimmedBeforeListing))
                {
                    chunks.insert(index, frames);
                }
            }
        }
        let reads = files.into_par_iter().map(|(file, chunks)| as_one_read(file, chunks, at));
        Ok((reads.chain([HistoryFile::of(&events)]).collect(), scan))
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

async fn list_share(inspector: &Inspector, sets: &[FileNames], deal: &Deal) -> Result<Vec<ListedReplica>> {
    let mut files = inspector.files(sets, TIMEOUT).await?;
    files.retain(|(_, file)| deal.has_any_of(*file));
    let mut listed = evidence::listed_replicas(inspector, files).await?;
    listed.retain(|&(_, handle, _)| deal.has(handle.lease.file, handle.index));
    Ok(listed)
}

/// A lease may be sealed after it was listed, and its chunk's old version is then refused. So if any replica couldn't be
/// had, the chunks whose listing has changed are fetched afresh. The others are judged as they were found.
async fn fetch_replicas(
    inspector: &Inspector,
    sets: &[FileNames],
    deal: &Deal,
    mut listed: Vec<ListedReplica>,
    payloads: &Payloads,
    deadline: Option<Instant>,
) -> Result<ReplicaScan> {
    // The small files come first, and then some chunks of every other.
    listed.sort_by_key(|(_, handle, _)| {
        (!deal.whole_files.contains(&handle.lease.file), FxBuildHasher.hash_one(handle), *handle)
    });
    let mut scan = evidence::from_servers(inspector, listed.clone(), payloads, deadline).await?;
    listed.retain(|(_, handle, _)| !scan.unfetched.contains(&(handle.lease.file, handle.index)));
    if scan.replicas.values().map(Vec::len).sum::<usize>() < listed.len() {
        let mut relisted = list_share(inspector, sets, deal).await?;
        relisted.retain(|(_, handle, _)| !scan.unfetched.contains(&(handle.lease.file, handle.index)));
        let changed: Vec<_> = relisted
            .iter()
            .filter(|replica| !listed.contains(replica))
            .map(|&(_, handle, _)| handle)
            .collect();
        relisted.retain(|(_, handle, _)| changed.contains(handle));
        scan.replicas.extend(evidence::from_servers(inspector, relisted, payloads, None).await?.replicas);
    }
    Ok(scan)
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
    // The leader may be changing, and a newly sealed chunk can't be read until one of its holders has adopted the seal.
    let deadline = runtime::now() + 3 * TIMEOUT;
    let pause_after = async |error: client::Error| {
        if !error.is_transient() || deadline <= runtime::now() {
            return Err(error);
        }
        runtime::sleep(TIMEOUT / 100).await;
        Ok(())
    };
    let mut reader = loop {
        match client.reader(path, options.clone()).await {
            Ok(reader) => break reader,
            Err(error) => pause_after(error).await?,
        }
    };
    let mut frames = Vec::new();
    loop {
        match reader.next().await {
            Ok(Some(record)) => frames.extend(clients::frame_event(0, &record, chunk_size, payloads)),
            Ok(None) => break,
            Err(error) => pause_after(error).await?,
        }
    }
    let file_start = loop {
        match client.stat(path).await {
            Ok(stat) => break stat.file.map_or(Offset(0), |file| file.start),
            Err(error) => pause_after(error).await?,
        }
    };
    Ok(Frames { events: frames.into_iter().map(|frame| (0.0, frame)).collect(), file_start })
}

/// The read goes on past a chunk that retention took. It stops at any other that couldn't be read, and so the checker finds
/// that it never ended.
fn as_one_read(file: FileId, chunks: BTreeMap<ChunkIndex, Result<Frames, Unread>>, at: Time) -> HistoryFile {
    let mut read = HistoryBuilder::default();
    read.push(at, &Event::Opened { read: 0, group: PRELOAD, file, mode: ReadMode::ReadBack, took_us: 0 });
    let mut first_copies = FxHashMap::default();
    for (index, frames) in chunks {
        match frames {
            Ok(Frames { events: frames, file_start }) => {
                for (_, mut frame) in frames.events() {
                    // A reader that starts after a record's first copy has been trimmed is rightly given its second.
                    if let Event::Got { seen, duplicate, .. } = &mut frame {
                        let first = *first_copies.entry((seen.writer, seen.label)).or_insert(seen.offset);
                        *duplicate |= first < file_start.min(seen.offset);
                    }
                    read.push(at, &frame);
                }
            }
            Err(Unread::TrimmedBeforeListing) => {
                read.push(at, &Event::Unlisted { file, index });
                read.push(at, &Event::Overtaken { read: 0, index });
            }
            Err(Unread::TrimmedAfterListing) => read.push(at, &Event::Overtaken { read: 0, index }),
            Err(Unread::Failed(why)) => {
                read.push(at, &Event::failure(format_args!("reading file {file} back: {why}")));
                return read.finish();
            }
        }
    }
    read.push(at, &Event::Ended { read: 0 });
    read.finish()
}
