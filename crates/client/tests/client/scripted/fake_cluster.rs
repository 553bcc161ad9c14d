//! A fake coordinator and three fake chunkservers that answer from a test's script, for states that are hard to reach
//! on a real cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use protocol::frame::{Header, Kind};
use protocol::level::Level;
use protocol::messages::amendments::{Amendment, ListAmendments};
use protocol::messages::data::{Read, ReportDamage};
use protocol::messages::layout::{Layout, LayoutTail, LeaseList, ListLeases, Locate, Watch};
use protocol::messages::namespace::Open;
use protocol::messages::verdicts::AwaitVerdict;
use protocol::verdict::Verdict;
use protocol::{Chunk, ChunkDigest, ChunkIndex, DiskId, Handle, Holder, LeaseId, Refusal, Version};
use rpc::{Identity, Router};
use sim_runtime::{Machine, World};
use tallyfs_client::*;

pub const CHUNK_BYTES: u64 = 4096;
pub const CLUSTER: ClusterId = ClusterId(1);
const FILE: FileId = FileId(1);

pub struct Script {
    pub layout: Layout,
    /// By server and chunk.
    pub replicas: BTreeMap<(u64, u32), (Version, Vec<u8>)>,
    pub reported: Vec<(u64, u32)>,
    pub bytes_served: usize,
    pub layouts_served: usize,
    pub amendments: Vec<Amendment>,
    /// What the leader has judged. Only a cluster at level 3 is asked.
    pub verdicts: Vec<Verdict>,
}

pub struct FakeCluster {
    pub client: Client,
    pub servers: Vec<Machine>,
    script: Arc<Mutex<Script>>,
}

/// Runs a test at level 2, where a reader searches for copies itself.
pub fn on_fake_cluster(test: impl AsyncFn(FakeCluster) + Copy + 'static) {
    on_fake_cluster_at(Level(2), test);
}

/// Runs a test on enough seeds that each replica gets to be tried first.
pub fn on_fake_cluster_at(level: Level, test: impl AsyncFn(FakeCluster) + Copy + 'static) {
    for seed in 0..12 {
        sim_runtime::run(seed, move |world| async move { test(FakeCluster::new(&world, level)).await });
    }
}

pub fn identity_at(level: Level) -> Identity {
    let identity = Identity::outsider();
    identity.raise_level(level);
    identity
}

/// The first send of record `sequence` of the one writer. Its payload is 100 bytes.
pub fn first(sequence: u64) -> (u64, Kind) {
    (sequence, Kind::Record)
}

/// A later send of that record.
pub fn resent(sequence: u64) -> (u64, Kind) {
    (sequence, Kind::Resent { look_back_to: Offset(0) })
}

impl FakeCluster {
    fn new(world: &World, level: Level) -> Self {
        let tail = LayoutTail::End { next: ChunkIndex(0) };
        let layout = Layout {
            cluster: CLUSTER,
            amended: Default::default(),
            cuts: Default::default(),
            provisional: Default::default(),
            marks: Default::default(),
            version: Version(1),
            start: Offset(0),
            trimmed_to: Offset(0),
            trimmed_gap: None,
            chunks: Vec::new(),
            tail,
            concurrent: Vec::new(),
        };
        let script = Script {
            layout,
            replicas: BTreeMap::new(),
            reported: Vec::new(),
            bytes_served: 0,
            layouts_served: 0,
            amendments: Vec::new(),
            verdicts: Vec::new(),
        };
        let script = Arc::new(Mutex::new(script));
        let serve = |name: &str| {
            let (machine, router, addr) = (world.machine(name), router(&script), format!("{name}:1"));
            machine.spawn(async move {
                rpc::serve(runtime::net::listen(&addr).await.unwrap(), identity_at(level), router).await;
            });
            machine
        };
        serve("coordinator");
        let servers = ["s0", "s1", "s2"].map(serve).into();
        let config = Config { read_bytes: 300, locate_chunks: 3, ..Config::default() };
        Self { client: Client::new([Addr::from("coordinator:1")], config), servers, script }
    }

    pub fn script(&self) -> MutexGuard<'_, Script> {
        self.script.lock()
    }

    /// Writes a chunk to all three servers, and records it.
    pub fn add_chunk(&self, index: u32, records: impl IntoIterator<Item = (u64, Kind)>) {
        let frame = |(sequence, kind): (u64, Kind)| (WriterId(1), sequence, kind, vec![sequence as u8; 100]);
        self.add_frames(index, |_| records.into_iter().map(frame).collect());
    }

    /// Like [`add_chunk`](Self::add_chunk), for any writers and payloads.
    pub fn add_frames(&self, index: u32, frames: impl FnOnce(Handle) -> Vec<(WriterId, u64, Kind, Vec<u8>)>) {
        let frame = |(writer, sequence, kind, payload): (_, _, _, Vec<u8>)| {
            (Header { kind, ..Header::record(writer, Sequence(sequence), &payload) }, payload)
        };
        self.add_framed(index, |handle| frames(handle).into_iter().map(frame).collect());
    }

    /// Like [`add_chunk`](Self::add_chunk), for any headers.
    pub fn add_framed(&self, index: u32, frames: impl FnOnce(Handle) -> Vec<(Header, Vec<u8>)>) {
        let mut script = self.script();
        script.layout.version.0 += 1;
        let version = script.layout.version;
        let handle = LeaseId { file: FILE, version }.handle(ChunkIndex(index));
        let (mut bytes, mut digest) = (Vec::new(), ChunkDigest::default());
        for (header, payload) in frames(handle) {
            let header = header.placed(handle, digest.length);
            digest.add(&header);
            bytes.extend(header.encode().into_iter().chain(payload));
        }
        script.replicas.extend((0..3).map(|server| ((server, index), (version, bytes.clone()))));
        let holders =
            (0..3).map(|server| Holder { addr: format!("s{server}:1").into(), disk: DiskId(server) });
        script.layout.chunks.push(Chunk {
            handle,
            version,
            digest,
            holders: holders.collect(),
            provisional: false,
            coding: None.into(),
        });
        script.layout.tail = LayoutTail::End { next: handle.index + 1 };
    }

    pub fn corrupt(&self, server: u64, chunk: u32, corrupt: impl FnOnce(&mut Version, &mut Vec<u8>)) {
        let mut script = self.script();
        let (version, bytes) = script.replicas.get_mut(&(server, chunk)).unwrap();
        corrupt(version, bytes);
    }

    /// Changes the script while the test is busy reading.
    pub fn later(&self, delay: Duration, change: impl FnOnce(&mut Script) + Send + 'static) {
        let script = self.script.clone();
        runtime::spawn(async move {
            runtime::sleep(delay).await;
            change(&mut script.lock());
        });
    }

    pub async fn reader(&self, from: Start) -> Reader {
        self.client.reader("/file", ReadOptions { from, ..ReadOptions::default() }).await.unwrap()
    }

    /// A seek to `from`. A plain read from there must give the same, until it stops with `MayRepeat` at one of those resends.
    pub async fn checked_seek(&self, from: Offset) -> Start {
        let (mut seeking, mut plain) =
            (self.reader(Start::Seek(from)).await, self.reader(Start::Offset(from)).await);
        loop {
            let wanted = seeking.next().await.map(|it| it.map(|record| record.offset));
            let got = plain.next().await.map(|it| it.map(|record| record.offset));
            if let Err(Error::MayRepeat { offset }) = got
                && got != wanted
            {
                assert!(
                    wanted == Ok(Some(offset)) || wanted == Err(Error::OutOfOrder { offset }),
                    "{got:?} for {wanted:?}"
                );
                assert!(self.is_resent(offset), "it stops at {offset}, which is no resend");
            } else {
                assert_eq!(got, wanted);
            }
            if !matches!(got, Ok(Some(_))) {
                return Start::Seek(from);
            }
        }
    }

    fn is_resent(&self, offset: Offset) -> bool {
        let (_, bytes) = &self.script().replicas[&(0, (offset.0 / CHUNK_BYTES) as u32)];
        matches!(
            Header::decode(&bytes[(offset.0 % CHUNK_BYTES) as usize..]).unwrap().kind,
            Kind::Resent { .. }
        )
    }

    pub async fn read(&self, from: Start) -> Vec<u64> {
        let (sequences, end) = drain(&mut self.reader(from).await).await;
        end.map(|()| sequences).unwrap()
    }
}

/// The sequence numbers that a reader gives, and how it ends.
pub async fn drain(reader: &mut Reader) -> (Vec<u64>, Result<(), Error>) {
    let mut sequences = Vec::new();
    loop {
        match reader.next().await {
            Ok(Some(record)) => {
                assert_eq!(record.data, &[record.sequence.0 as u8; 100][..]);
                sequences.push(record.sequence.0);
            }
            end => return (sequences, end.map(drop)),
        }
    }
}

fn router(script: &Arc<Mutex<Script>>) -> Router {
    let mut router = Router::default();
    router
        .call(script, |script, _: Open| async move {
            Ok(Opened {
                cluster: CLUSTER,
                file: FILE,
                chunk_size: ChunkSize::try_from(CHUNK_BYTES as u32).unwrap(),
                lost_through: Version(0),
                amended: script.lock().layout.amended,
            })
        })
        .call(script, |script, _: ListAmendments| async move { Ok(script.lock().amendments.clone()) })
        .call(script, |script, Locate { from, limit, .. }| async move {
            script.lock().layouts_served += 1;
            let mut layout = script.lock().layout.clone();
            layout.chunks.retain(|chunk| chunk.handle.index >= from);
            if layout.chunks.len() > limit as usize {
                layout.chunks.truncate(limit as usize);
                layout.tail = LayoutTail::More;
            }
            Ok(layout)
        })
        .call(script, |script, _: ListLeases| async move {
            let Layout { version, tail: LayoutTail::End { next }, .. } = script.lock().layout else {
                unimplemented!("no test asks for the end of a file that has an unsealed lease");
            };
            Ok(LeaseList { version, leases: Vec::new(), next })
        })
        .call(script, |script, AwaitVerdict { offset, .. }| async move {
            runtime::sleep(Duration::from_millis(20)).await;
            let script = script.lock();
            if offset < script.layout.start {
                return Err(Refusal::Trimmed { start: script.layout.start });
            }
            let has_frame = |chunk: &Chunk| {
                let start = Offset(u64::from(chunk.handle.index.0) * CHUNK_BYTES);
                (start..start + chunk.digest.length.into()).contains(&offset)
            };
            if !script.layout.chunks.iter().any(has_frame) {
                return Err(Refusal::Invalid(format!(
                    "the file has no frame at offset {offset}, or no longer"
                )));
            }
            Ok(script.verdicts.iter().find(|verdict| verdict.offsets.contains(&offset)).cloned())
        })
        .call(script, |script, _: Watch| async move {
            runtime::sleep(Duration::from_millis(20)).await;
            Ok(script.lock().layout.version)
        })
        .call(script, |script, ReportDamage { disk, handle }| async move {
            script.lock().reported.push((disk.0, handle.index.0));
            Ok(())
        })
        .transfer(script, |script, read: Read, _| async move {
            let mut script = script.lock();
            let replica = script.replicas.get(&(read.disk.0, read.handle.index.0));
            let (_, bytes) =
                replica.filter(|(version, _)| *version == read.version).ok_or(Refusal::NoReplica)?;
            let bytes: Bytes =
                bytes.iter().copied().skip(read.position as usize).take(read.length as usize).collect();
            script.bytes_served += bytes.len();
            Ok(((), bytes))
        });
    router
}
