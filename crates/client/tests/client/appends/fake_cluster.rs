//! A fake coordinator, a fake primary for each lease and one secondary for all, whose leases are granted and ended by the test.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use protocol::frame::{HEADER_BYTES, Header};
use protocol::messages::LONG_POLL;
use protocol::messages::data::{Append, Appended, Ping};
use protocol::messages::layout::{AwaitFence, AwaitLease, CannotReach, DeclareRetryTime, LeaseOffer};
use protocol::messages::namespace::Open;
use protocol::{ChunkIndex, DiskId, Incarnation, Lease, LeaseId, Refusal, ReplicaSlot, Version};
use rpc::{Identity, Router};
use runtime::net::{AcceptQueue, Listener, Pass, Stream};
use sim_runtime::{Machine, Network, World};
use tallyfs_client::*;

const FILE: FileId = FileId(1);
const CHUNK_BYTES: u32 = 1 << 20;
/// Lease `n` has the chunks from `n` times this.
const RANGE_CHUNKS: u32 = 100;
const LEASES_MAX: u32 = 8;

#[derive(Default)]
pub struct Script {
    pub leases: BTreeMap<u32, FakeLease>,
    /// The `past` of every `AwaitLease` so far.
    pub asked: Vec<u32>,
    /// How many times `CannotReach` has come.
    pub report_count: usize,
    /// How long a primary takes over each new connection, one at a time, whether or not its caller is still there.
    pub handshake_time: Duration,
    /// How many connections the primaries have taken.
    pub handshake_count: usize,
}

struct PrimaryListener(Box<dyn Listener>, Arc<Mutex<Script>>);

impl Listener for PrimaryListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, IpAddr)>> {
        Box::pin(async {
            let accepted = self.0.accept().await;
            let handshake_time = self.1.lock().handshake_time;
            if !handshake_time.is_zero() {
                runtime::sleep(handshake_time).await;
            }
            self.1.lock().handshake_count += 1;
            accepted
        })
    }

    fn addr(&self) -> String {
        self.0.addr()
    }

    fn id(&self) -> Option<u64> {
        self.0.id()
    }

    fn accept_queue(&self) -> io::Result<AcceptQueue> {
        self.0.accept_queue()
    }

    fn admit_only(&self, pass: Option<Pass>) -> io::Result<()> {
        self.0.admit_only(pass)
    }

    fn ignore_probes(&self) -> io::Result<()> {
        self.0.ignore_probes()
    }
}

pub struct FakeLease {
    pub offer: LeaseOffer,
    overlaps: Vec<u32>,
    has_ended: bool,
    was_fenced: bool,
    /// How long the primary takes to answer what it has stored.
    pub reply_delay: Duration,
    /// What it has stored. Each frame takes up one offset.
    pub frames: Vec<Header>,
}

pub struct FakeCluster {
    pub client: Client,
    pub network: Network,
    primaries: BTreeMap<u32, Machine>,
    script: Arc<Mutex<Script>>,
}

pub fn on_fake_cluster(test: impl AsyncFn(FakeCluster) + Copy + 'static) {
    for seed in 0..12 {
        sim_runtime::run(seed, move |world| async move { test(FakeCluster::new(&world)).await });
    }
}

/// The lease whose range holds `offset`.
pub fn lease_at(offset: Offset) -> u32 {
    (offset.0 / u64::from(RANGE_CHUNKS) / u64::from(CHUNK_BYTES)) as u32
}

impl FakeCluster {
    fn new(world: &World) -> Self {
        let script = Arc::default();
        let serve = |name: &str| {
            let (machine, router, addr) = (world.machine(name), router(&script), format!("{name}:1"));
            let primarys_script = name.starts_with('s').then(|| script.clone());
            machine.spawn(async move {
                let mut listener = runtime::net::listen(&addr).await.unwrap();
                if let Some(script) = primarys_script {
                    listener = Box::new(PrimaryListener(listener, script));
                    listener.ignore_probes().unwrap();
                }
                rpc::serve(listener, Identity::default(), router).await;
            });
            machine
        };
        serve("coordinator");
        serve("backup");
        let primaries = (1..=LEASES_MAX).map(|lease| (lease, serve(&format!("s{lease}")))).collect();
        let client =
            Client::new([Addr::from("coordinator:1")], Config { pack_bytes: 0, ..Config::default() });
        Self { client, network: world.network().clone(), primaries, script }
    }

    pub fn script(&self) -> MutexGuard<'_, Script> {
        self.script.lock()
    }

    pub fn primary(&self, lease: u32) -> &Machine {
        &self.primaries[&lease]
    }

    pub async fn appenders(&self, count: usize) -> Vec<Appender> {
        futures::future::try_join_all((0..count).map(|_| self.client.appender("/file"))).await.unwrap()
    }

    /// Appenders that each have a client of their own.
    pub async fn separate_appenders(&self, count: usize) -> Vec<Appender> {
        let open = async |_| {
            Client::new([Addr::from("coordinator:1")], Config { pack_bytes: 0, ..Config::default() })
                .appender("/file")
                .await
        };
        futures::future::try_join_all((0..count).map(open)).await.unwrap()
    }

    /// Ends leases in good order, and grants a successor for each weight. Leases are numbered from 1.
    pub fn hand_over(&self, ending: &[u32], weights: &[u32]) {
        self.script().replace(ending, weights, false);
    }

    pub fn fail_over(&self, ending: u32) {
        self.script().replace(&[ending], &[1], true);
    }
}

impl Script {
    fn open_leases(&self) -> impl Iterator<Item = (u32, &FakeLease)> {
        self.leases.iter().filter(|(_, lease)| !lease.has_ended).map(|(version, lease)| (*version, lease))
    }

    fn replace(&mut self, ending: &[u32], weights: &[u32], is_fenced: bool) {
        for version in ending {
            let lease = self.leases.get_mut(version).unwrap();
            lease.has_ended = true;
            lease.was_fenced = is_fenced;
        }
        let is_exclusive = self.open_leases().count() + weights.len() == 1;
        for &weight in weights {
            let version = self.leases.len() as u32 + 1;
            let replica = ReplicaSlot {
                addr: format!("s{version}:1").into(),
                disk: DiskId(1),
                incarnation: Incarnation(1),
            };
            let secondary = ReplicaSlot { addr: "backup:1".into(), ..replica.clone() };
            let first = ChunkIndex(version * RANGE_CHUNKS);
            let lease = Lease {
                id: LeaseId { file: FILE, version: Version(version) },
                replicas: [replica, secondary.clone(), secondary],
                first,
                unrecorded: first,
                limit: first + RANGE_CHUNKS,
            };
            let lease = FakeLease {
                offer: LeaseOffer {
                    lease,
                    past_was_fenced: false,
                    weight,
                    is_exclusive,
                    outlasts_resends: true.into(),
                },
                overlaps: self.open_leases().map(|(version, _)| version).collect(),
                has_ended: false,
                was_fenced: false,
                reply_delay: Duration::ZERO,
                frames: Vec::new(),
            };
            self.leases.insert(version, lease);
        }
    }

    fn offers(&self, past: u32) -> Vec<LeaseOffer> {
        let lawful =
            self.open_leases().filter(|(version, lease)| past < *version && !lease.overlaps.contains(&past));
        let past_was_fenced = self.leases.get(&past).is_some_and(|lease| lease.was_fenced);
        lawful.map(|(_, lease)| LeaseOffer { past_was_fenced, ..lease.offer.clone() }).collect()
    }

    fn append(&mut self, request: &Append, mut payload: &[u8]) -> Result<(Appended, Duration), Refusal> {
        let lease = self.leases.get_mut(&request.lease.version.0).filter(|lease| !lease.has_ended);
        let lease = lease.ok_or(Refusal::NoLease)?;
        let start = u64::from(lease.offer.lease.first.0) * u64::from(CHUNK_BYTES);
        let mut offsets = Vec::new();
        while !payload.is_empty() {
            let header = Header::decode(payload).unwrap();
            payload = &payload[HEADER_BYTES + header.payload_bytes as usize..];
            offsets.push(Offset(start + lease.frames.len() as u64));
            lease.frames.push(header);
        }
        Ok((
            Appended {
                offsets,
                commit: Offset(start + lease.frames.len() as u64),
                commit_tag: 0,
                ordinals: Default::default(),
                clock: None.into(),
            },
            lease.reply_delay,
        ))
    }
}

fn router(script: &Arc<Mutex<Script>>) -> Router {
    let mut router = Router::default();
    router
        .call(script, |_, Open { path, .. }| async move {
            // Any other path is a second file to the client, though it is offered the same leases.
            let file = if path.as_str() == "/file" { FILE } else { FILE + 1 };
            Ok(Opened {
                cluster: protocol::ClusterId(1),
                file,
                chunk_size: ChunkSize::try_from(CHUNK_BYTES).unwrap(),
                lost_through: Version(0),
                amended: Default::default(),
            })
        })
        .call(script, |_, _: Ping| async { Ok(Incarnation(1)) })
        .call(script, |_, _: DeclareRetryTime| async { Ok(()) })
        .call(script, |script, _: CannotReach| async move {
            script.lock().report_count += 1;
            Ok(())
        })
        .call(script, |script, AwaitLease { past, .. }| async move {
            script.lock().asked.push(past.0);
            let deadline = runtime::now() + LONG_POLL;
            while script.lock().offers(past.0).is_empty() && runtime::now() < deadline {
                runtime::sleep(Duration::from_millis(1)).await;
            }
            Ok(script.lock().offers(past.0))
        })
        .call(script, |script, AwaitFence { lease }| async move {
            let was_fenced = || script.lock().leases[&lease.version.0].was_fenced;
            let deadline = runtime::now() + LONG_POLL;
            while !was_fenced() && runtime::now() < deadline {
                runtime::sleep(Duration::from_millis(1)).await;
            }
            Ok(was_fenced())
        })
        .transfer(script, |script, request: Append, payload| {
            let taken = script.lock().append(&request, &payload);
            async move {
                let (appended, delay) = taken?;
                runtime::sleep(delay).await;
                Ok((appended, Bytes::new()))
            }
        });
    router
}
