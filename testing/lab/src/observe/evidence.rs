//! Gathering the evidence for the final check: every file through a reader, and every replica by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::Client;
use futures::StreamExt;
use load::Payloads;
use parking_lot::Mutex;
use protocol::messages::admin::Status;
use protocol::messages::data::{MAX_READ_BYTES, Read};
use protocol::messages::housekeeping::ListServers;
use protocol::{Chunk, ChunkIndex, FileId, Handle, Holder, Refusal, Version};
use rayon::prelude::*;
use rpc::CallError;
use runtime::Instant;
use tokio::task::JoinSet;

use super::{Inspector, Placement, piece_files, replica_files};
use crate::check::{Replica, ReplicaScan, ServerState};
use crate::clients::{self, FileNames};
use crate::faults::FaultInjector;
use crate::history::{Event, HistoryFile, Recorder};
use crate::rig::Rig;

const TIMEOUT: Duration = Duration::from_secs(20);
/// How long a hand-over that is under way at the final check has to finish.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(5);
const READ_BACK_TASKS: usize = 16;
/// However late it is, the replicas of one chunk in this many are fetched.
const FETCHED_ONE_IN: usize = 16;

pub type ListedReplica = (Holder, Handle, Version);
pub type Replicas = BTreeMap<(FileId, ChunkIndex), Vec<Replica>>;

/// Reads every file back. What can't be read is simply missing from the history, and the checker says so.
pub async fn read_back(
    inspector: &Inspector,
    sets: &[FileNames],
    payloads: &Payloads,
    scratch: &Path,
    origin: Instant,
) -> Result<Vec<HistoryFile>> {
    let files = inspector.files(sets, TIMEOUT).await;
    if files.is_err() && inspector.leader().await.is_none() {
        let path = scratch.join("leaderless.history");
        Recorder::create(&path)?.record(&Event::Leaderless);
        return Ok(vec![HistoryFile::read(&path, origin)?]);
    }
    let files = Arc::new(Mutex::new(files.unwrap_or_default().into_iter()));
    let mut tasks = JoinSet::new();
    for task in 0..READ_BACK_TASKS {
        let path = scratch.join(format!("read-back{task}.history"));
        let (recorder, client) = (Recorder::create(&path)?, inspector.client.clone());
        let (files, payloads) = (files.clone(), payloads.clone());
        tasks.spawn(async move {
            while let Some((file, _)) = { files.lock().next() } {
                if let Err(error) = clients::read_back(&client, &file, &recorder, &payloads).await {
                    // Each failure takes a reader's whole timeout, so a task stops at its first.
                    recorder.record_failure(format_args!("reading {file} back: {error}"));
                    break;
                }
            }
            // The last task lists the leases of the files that none has read. Their order is judged by those.
            for (_, file) in Arc::into_inner(files).map(Mutex::into_inner).unwrap_or_default() {
                if clients::record_leases(&client, file, &recorder).await.is_err() {
                    break;
                }
            }
            HistoryFile::read(&path, origin)
        });
    }
    drop(files);
    tasks.join_all().await.into_iter().collect()
}

/// Stops the cluster for good, and reads the servers' disks. They freeze before the table is asked for, so that
/// the two describe the same moment.
///
/// Leases end even in a quiet cluster, and one that is frozen as it ends never gets a final seal. So a lease that was
/// open just before the freeze is judged as an open one. Any other unsealed lease has no current replicas.
pub async fn from_disks(
    rig: &Rig,
    injector: &FaultInjector<'_>,
    inspector: &Inspector,
    sets: &[FileNames],
    payloads: &Payloads,
) -> Replicas {
    let servers = Vec::from_iter(rig.servers.clone());
    let earlier = inspector.sealed_placements(sets, TIMEOUT, HAND_OVER_TIMEOUT).await.unwrap_or_default();
    servers.iter().for_each(|&server| injector.throttle.set_share(server, 0.0));
    let states: BTreeMap<_, _> =
        servers.iter().map(|&server| (server, injector.final_state(server))).collect();
    let mut placements = inspector.placements(sets, TIMEOUT).await.unwrap_or_default();
    rig.kill(&Vec::from_iter(0..rig.servers.end));
    Placement::keep_open(&mut placements, earlier);
    let files = servers.par_iter().flat_map_iter(|&server| {
        let dir = &rig.nodes[server].dir;
        let in_place = replica_files::list(dir).into_iter().map(move |file| (server, file, true));
        in_place
            .chain(replica_files::list_quarantined(dir).into_iter().map(move |file| (server, file, false)))
    });
    let ours: Vec<_> =
        files.filter(|(_, file, _)| placements.contains_key(&file.handle.lease.file)).collect();
    let examine = |(server, file, in_place): (usize, replica_files::ReplicaFile, bool)| {
        let (node, placement) = (&rig.nodes[server], &placements[&file.handle.lease.file]);
        let addr = node.addr.as_ref().expect("a server listens");
        let bytes = file.read(|path| node.bad_sectors_of(path));
        Replica {
            server: node.name.clone(),
            rack: node.rack.clone().unwrap_or_default(),
            handle: file.handle,
            current: in_place && placement.is_current(addr, file.handle, file.version),
            is_piece: false,
            tampered: injector.was_tampered_with(server),
            state: states[&server],
            frames: replica_files::intact_frames(&bytes, file.handle, payloads),
        }
    };
    let examine_pieces = |chunk: &Chunk| {
        let (servers, bytes) = piece_files::decode(rig, chunk);
        let frames = replica_files::intact_frames(&bytes, chunk.handle, payloads);
        Vec::from_iter(servers.into_iter().map(|server| Replica {
            server: rig.nodes[server].name.clone(),
            rack: rig.nodes[server].rack.clone().unwrap_or_default(),
            handle: chunk.handle,
            current: true,
            is_piece: true,
            tampered: false,
            state: states[&server],
            frames: frames.clone(),
        }))
    };
    let coded = Vec::from_iter(
        placements.values().flat_map(|it| it.chunks.values()).filter(|it| it.coding.is_some()),
    );
    by_chunk(
        ours.into_par_iter().map(examine).chain(coded.into_par_iter().flat_map(examine_pieces)).collect(),
    )
}

fn by_chunk(replicas: Vec<Replica>) -> Replicas {
    let mut chunks = Replicas::new();
    for replica in replicas {
        chunks.entry((replica.handle.lease.file, replica.handle.index)).or_default().push(replica);
    }
    chunks
}

/// Every replica that readers would be sent to.
pub async fn listed_replicas(
    inspector: &Inspector,
    files: Vec<(String, FileId)>,
) -> Result<Vec<ListedReplica>> {
    let placements = inspector.placements_of(files, TIMEOUT).await?;
    let of_files =
        futures::stream::iter(placements.values()).map(|placement| listed(placement, &inspector.client));
    Ok(of_files.buffer_unordered(READ_BACK_TASKS).concat().await)
}

/// Where the disks are on other machines, has each holder send its raw bytes. After the `deadline`, it passes over most chunks that
/// are listed on three servers in enough racks, if their replicas follow each other in `wanted`.
pub async fn from_servers(
    inspector: &Inspector,
    wanted: Vec<ListedReplica>,
    payloads: &Payloads,
    deadline: Option<Instant>,
) -> Result<ReplicaScan> {
    let chunk_size = inspector.client.call(&Status).await?.chunk_size;
    let servers = inspector.client.call(&ListServers).await?;
    let racks: &BTreeMap<_, _> = &servers.into_iter().map(|server| (server.addr, server.rack)).collect();
    let files: BTreeSet<_> = wanted.iter().map(|(_, handle, _)| handle.lease.file).collect();
    let pool = &inspector.cluster.pool_for(files.into_iter(), TIMEOUT).await?;
    let fetch = |(holder, handle, version): ListedReplica| async move {
        let bytes = fetch(pool, &holder, handle, version).await?;
        Some(Replica {
            server: holder.addr.to_string(),
            rack: racks.get(&holder.addr).cloned().unwrap_or_default(),
            handle,
            current: true,
            is_piece: false,
            tampered: false,
            state: ServerState::Here,
            frames: replica_files::intact_frames(&bytes, handle, payloads),
        })
    };
    let (racks_min, mut unfetched) = (racks.values().collect::<BTreeSet<_>>().len().min(2), BTreeSet::new());
    let is_fetched = |(nth, chunk): &(usize, &[ListedReplica])| {
        let servers = BTreeSet::from_iter(chunk.iter().map(|(holder, ..)| &holder.addr));
        let its_racks = BTreeSet::from_iter(servers.iter().filter_map(|server| racks.get(*server)));
        let is_passed = deadline.is_some_and(|at| at < runtime::now())
            && !nth.is_multiple_of(FETCHED_ONE_IN)
            && servers.len() >= 3
            && its_racks.len() >= racks_min;
        unfetched.extend(is_passed.then(|| (chunk[0].1.lease.file, chunk[0].1.index)));
        !is_passed
    };
    let fetched =
        wanted.chunk_by(|a, b| a.1 == b.1).enumerate().filter(is_fetched).flat_map(|it| it.1).cloned();
    let replicas: Vec<_> =
        futures::stream::iter(fetched).map(fetch).buffer_unordered(READ_BACK_TASKS).collect().await;
    Ok(ReplicaScan {
        chunk_size,
        racks: racks_min,
        unfetched,
        replicas: by_chunk(replicas.into_iter().flatten().collect()),
        lacking_in_time: BTreeSet::new(),
        trimmed_before: BTreeMap::new(),
    })
}

async fn listed(placement: &Placement, client: &Client) -> Vec<ListedReplica> {
    let mut listed = Vec::new();
    for chunk in placement.chunks.values() {
        listed.extend(chunk.holders.iter().map(|holder| (holder.clone(), chunk.handle, chunk.version)));
    }
    for lease in &placement.open {
        for handle in (lease.unrecorded.0..lease.limit.0).map(|index| lease.id.handle(ChunkIndex(index))) {
            let (primary, version) = (lease.primary(), lease.id.version);
            let peek = Read { disk: primary.disk, handle, version, position: 0, length: 1 };
            if client.call_server(&primary.addr, &peek, TIMEOUT).await.is_err() {
                break;
            }
            listed.extend(lease.replicas.iter().map(|slot| (slot.holder(), handle, version)));
        }
    }
    listed
}

async fn fetch(pool: &rpc::Pool, holder: &Holder, handle: Handle, version: Version) -> Option<Vec<u8>> {
    let began = runtime::now();
    let mut bytes = Vec::new();
    loop {
        let read =
            Read { disk: holder.disk, handle, version, position: bytes.len() as u32, length: MAX_READ_BYTES };
        let ((), piece) = match pool.get(&holder.addr).transfer(&read, &[], TIMEOUT).await {
            // A file token that ran out before its first use is now being renewed.
            Err(CallError::Refused(Refusal::BadFileToken(_))) if began.elapsed() < TIMEOUT => {
                runtime::sleep(TIMEOUT / 100).await;
                continue;
            }
            outcome => outcome.ok()?,
        };
        bytes.extend_from_slice(&piece);
        if piece.len() < MAX_READ_BYTES as usize {
            return Some(bytes);
        }
    }
}
