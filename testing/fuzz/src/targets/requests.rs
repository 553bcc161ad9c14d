//! Sequences of requests, well formed or not, to a coordinator and chunkservers in the simulated world.
//!
//! Every node must survive them all. If they are only what a token for one directory allows, then that directory's
//! file stays readable, and a file outside it takes appends and keeps its records.

use std::time::Duration;

use bytes::BytesMut;
use client::ReadOptions;
use protocol::frame::Header;
use protocol::messages::data::Append;
use protocol::wire::{Envelope, Hello};
use protocol::{Access, Addr, FileId, FilePath, Nonce, Request, Sequence};
use runtime::net::Stream;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::frames::Frame;
use super::{catalog, messages};
use crate::cluster::{self, Cluster, simulate};
use crate::damage::{self, Edit};
use crate::draw::{Input, KnownValues};

const TENANT: &str = "/a";
const TENANT_FILE: &str = "/a/a";
const BYSTANDER: &str = "/z";
const STEPS_MAX: u64 = 24;
const STEP_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
enum Step {
    Request(u8),
    Append(Append, Sequence, Vec<Frame>),
    /// A connection of its own, with damage to the handshake or beneath the envelope's checksum.
    Malformed {
        request: u8,
        hello: Vec<Edit>,
        message: Vec<Edit>,
    },
    Wait(bool),
}

pub fn run(input: &[u8]) {
    simulate(input, async |world, input| {
        let (mut input, cluster) = (Input::new(input), Cluster::start(&world, |_| {}).await);
        let tenant = cluster.client.appender(TENANT_FILE).await.unwrap();
        let bystander = cluster.client.appender(BYSTANDER).await.unwrap();
        for appender in [&tenant, &tenant, &bystander] {
            appender.append(vec![1; 600]).await.unwrap().await.unwrap();
        }
        let mut nodes = Vec::new();
        for machine in cluster.servers.iter().chain([&cluster.coordinator]) {
            nodes.push(connect(&cluster::addr(machine), &[]).await);
        }

        let mut is_tenant = true;
        for call in 0..STEPS_MAX {
            let mut known = catalog::known_in(&cluster.catalog());
            known.add([Nonce(call)]);
            let Some(step) = input.next(&known) else { break };
            let mut draw = |nth| {
                messages::choose(
                    nth,
                    RequestGenerator { input: &mut input, known: &known, bystander: bystander.file() },
                )
            };
            let sent = match step {
                Step::Request(nth) => draw(nth),
                Step::Append(append, first, frames) => {
                    Some(Sent::new(&append, &payload(&append, first, &frames), bystander.file()))
                }
                Step::Malformed { request, hello, message } => {
                    let Some(Sent { mut bytes, .. }) = draw(request) else { continue };
                    damage::edit(&mut bytes, &message);
                    damage::fix_leading_checksum(&mut bytes);
                    for machine in [&cluster.coordinator, cluster.server(request)] {
                        _ = connect(&cluster::addr(machine), &hello).await.write_all(&bytes).await;
                    }
                    is_tenant = false;
                    None
                }
                Step::Wait(is_long) => {
                    runtime::sleep(Duration::from_millis(if is_long { 1100 } else { 100 })).await;
                    None
                }
            };
            if let Some(sent) = sent {
                is_tenant &= sent.is_tenant;
                for node in &mut nodes {
                    _ = runtime::timeout(STEP_INTERVAL, node.write_all(&sent.bytes)).await;
                }
            }
            runtime::sleep(STEP_INTERVAL).await;
        }

        runtime::sleep(Duration::from_millis(1100)).await;
        catalog::check_invariants(&cluster.catalog());
        if is_tenant {
            bystander.append(vec![2; 600]).await.unwrap().await.unwrap();
            let records = cluster.read(BYSTANDER, ReadOptions::default()).await.unwrap();
            assert_eq!(
                Vec::from_iter(records.into_iter().map(|record| record.data)),
                [&[1; 600][..], &[2; 600]]
            );
            if cluster.client.open(TENANT_FILE, false).await.is_ok() {
                cluster.read(TENANT_FILE, ReadOptions::default()).await.unwrap();
            }
        }
    });
}

/// Says hello, and throws away whatever comes back.
async fn connect(addr: &Addr, edits: &[Edit]) -> runtime::net::WriteHalf {
    let Stream { mut reader, mut writer } = runtime::net::connect(addr).await.expect("the node is up");
    runtime::spawn(async move { while let Ok(1..) = reader.read(&mut [0; 1024]).await {} });
    let mut hello = Hello { cluster: None }.encode().to_vec();
    damage::edit(&mut hello, edits);
    _ = writer.write_all(&hello).await;
    writer
}

fn payload(append: &Append, first: Sequence, frames: &[Frame]) -> Vec<u8> {
    let header = |nth: u64, frame: &Frame| -> Header {
        frame.header(append.writer, Sequence(first.0.wrapping_add(nth)))
    };
    (0..)
        .zip(frames)
        .flat_map(|(nth, frame)| [&header(nth, frame).encode(), frame.payload()].concat())
        .collect()
}

struct Sent {
    bytes: Vec<u8>,
    /// A token for the tenant's directory would allow it.
    is_tenant: bool,
}

impl Sent {
    fn new<R: Request>(request: &R, payload: &[u8], bystander: FileId) -> Self {
        let is_own = |path: &FilePath| path.is_within(&TENANT.parse().unwrap());
        let is_tenant = match request.access() {
            Access::Anyone | Access::Somewhere(_) => true,
            Access::Path(_, path) => is_own(path),
            Access::Move(from, to) => is_own(from) && is_own(to),
            Access::File(_, file) => file != bystander,
            _ => false,
        };
        let mut bytes = BytesMut::new();
        Envelope::write(&mut bytes, 1, R::METHOD, request, payload.len());
        Self { bytes: [&bytes, payload].concat(), is_tenant }
    }
}

struct RequestGenerator<'a, 'i> {
    input: &'a mut Input<'i>,
    known: &'a KnownValues,
    bystander: FileId,
}

impl messages::Choice for RequestGenerator<'_, '_> {
    type Output = Option<Sent>;

    /// Leaves out what only a coordinator may say. Raft and the chunkservers take that on trust.
    fn with<R: Request>(&mut self) -> Option<Sent> {
        let request: R = self.input.draw(self.known)?;
        (request.access() != Access::Coordinator).then(|| Sent::new(&request, &[], self.bystander))
    }
}
