//! Reading a cluster back from several machines at once, for a run that is too large for one machine's link.
//!
//! Each machine fetches a share of the replicas, and reads a share of the *stripes*, which are a few chunks of one file.
//! So a hot file is spread like any other. The checker is given a file's stripes end to end, as one read.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::{Client, ReadOptions, Start, Stop};
use futures::StreamExt;
use load::Payloads;
use protocol::messages::admin::Status;
use protocol::{ChunkIndex, ChunkSize, FileId, Handle};
use serde::{Deserialize, Serialize};

use crate::check::ReplicaScan;
use crate::clients::{self, FileNames, Share};
use crate::history::{Event, HistoryBundle, HistoryFile, PRELOAD, ReadMode, Time};
use crate::observe::Inspector;
use crate::observe::evidence::{self, ListedReplica};
use crate::scenario::Scenario;

const MAGIC: &[u8] = b"tallyfs evidence 1\n";
const STRIPE_CHUNKS: u32 = 2;
const STRIPES_AT_ONCE: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(20);

/// What one machine found, which `gather` writes and `check` reads.
#[derive(Serialize, Deserialize)]
pub struct Evidence {
    root: String,
    share: Share,
    scan: ReplicaScan,
    stripes: Vec<Stripe>,
    /// The concurrent leases of this share of the files.
    leases: Vec<Event>,
}

#[derive(Serialize, Deserialize)]
struct Stripe {
    file: FileId,
    number: u32,
    frames: Result<Vec<Event>, String>,
}

impl Evidence {
    /// Gathers one share of the evidence for the run that `history` is part of.
    pub async fn gather(inspector: &Inspector, history: &HistoryBundle, share: Share) -> Result<Self> {
        let scenario = Scenario::from_source(&history.source)?;
        let sets = FileNames::of_every_set(&scenario, &history.root);
        let (client, payloads) = (&inspector.client, &Payloads::of(scenario.payload, scenario.seed));
        let chunk_size = client.call(&Status).await?.chunk_size;
        let paths: &BTreeMap<_, _> =
            &inspector.files(&sets, TIMEOUT).await?.into_iter().map(|(path, file)| (file, path)).collect();
        let listed = list_share(inspector, &sets, share).await?;

        let stripes: BTreeSet<_> = listed.iter().map(|&(_, handle, _)| stripe_of(handle)).collect();
        let read = |(file, number)| async move {
            let frames = read_stripe(client, &paths[&file], number, chunk_size, payloads).await;
            Stripe { file, number, frames: frames.map_err(|error| error.to_string()) }
        };
        let stripes =
            futures::stream::iter(stripes).map(read).buffer_unordered(STRIPES_AT_ONCE).collect().await;
        let scan = fetch_replicas(inspector, &sets, share, listed, payloads).await?;

        let mut leases = Vec::new();
        for &file in paths.keys().filter(|&&file| is_in(share, (file, 0))) {
            let of_file = load::concurrent_leases(client, file).await?;
            leases.extend(of_file.into_iter().map(|lease| Event::Listed { file, lease }));
        }
        Ok(Self { root: history.root.clone(), share, scan, stripes, leases })
    }

    /// Puts every share together, as if one machine had read it all at the time `at`.
    pub fn merge(shares: Vec<Self>, root: &str, at: Time) -> Result<(Vec<HistoryFile>, ReplicaScan)> {
        ensure!(shares.iter().all(|share| share.root == root), "this evidence is of another root");
        Share::ensure_complete(shares.iter().map(|evidence| evidence.share), "evidence")?;
        let mut scan = ReplicaScan { replicas: BTreeMap::new(), ..shares[0].scan.clone() };
        let mut files = BTreeMap::<FileId, BTreeMap<u32, _>>::new();
        let mut leases = Vec::new();
        for share in shares {
            scan.replicas.extend(share.scan.replicas);
            leases.extend(share.leases);
            for Stripe { file, number, frames } in share.stripes {
                files.entry(file).or_default().insert(number, frames);
            }
        }
        let reads = files.into_iter().map(|(file, stripes)| as_one_read(file, stripes.into_values()));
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

async fn list_share(inspector: &Inspector, sets: &[FileNames], share: Share) -> Result<Vec<ListedReplica>> {
    let mut listed = evidence::listed_replicas(inspector, sets).await?;
    listed.retain(|&(_, handle, _)| is_in(share, stripe_of(handle)));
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

fn stripe_of(handle: Handle) -> (FileId, u32) {
    (handle.lease.file, handle.index.0 / STRIPE_CHUNKS)
}

/// Deals a file's stripes round the shares, beginning at a different one for each file.
fn is_in(share: Share, (file, number): (FileId, u32)) -> bool {
    share.has((file.0 as usize).wrapping_add(number as usize))
}

async fn read_stripe(
    client: &Client,
    path: &str,
    number: u32,
    chunk_size: ChunkSize,
    payloads: &Payloads,
) -> Result<Vec<Event>, client::Error> {
    let start_of = |number: u32| chunk_size.start_of(ChunkIndex(number.saturating_mul(STRIPE_CHUNKS)));
    let options = ReadOptions {
        from: Start::Seek(start_of(number)),
        to: Some(Stop::Seek(start_of(number + 1))),
        frames: true,
        ..ReadOptions::default()
    };
    let mut reader = client.reader(path, options).await?;
    let mut frames = Vec::new();
    while let Some(record) = reader.next().await? {
        frames.extend(clients::frame_event(0, &record, chunk_size, payloads));
    }
    Ok(frames)
}

/// A read that meets a stripe that couldn't be read stops there, and so the checker finds that it never ended.
fn as_one_read(file: FileId, stripes: impl Iterator<Item = Result<Vec<Event>, String>>) -> Vec<Event> {
    let mut events =
        vec![Event::Opened { read: 0, group: PRELOAD, file, mode: ReadMode::ReadBack, took_us: 0 }];
    for frames in stripes {
        match frames {
            Ok(frames) => events.extend(frames),
            Err(why) => {
                events.push(Event::failure(format_args!("reading file {file} back: {why}")));
                return events;
            }
        }
    }
    events.push(Event::Ended { read: 0 });
    events
}
