//! The gateway's bodies, headers and query strings, over loopback to a cluster in this process.
//!
//! The gateway doesn't run in the simulated world, so the cluster is real, and outlasts each input.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use chunkserver::Chunkserver;
use client::{Client, ReadOptions, Start};
use coordinator::Coordinator;
use flate2::Compression;
use flate2::write::GzEncoder;
use gateway::Gateway;
use protocol::Offset;
use protocol::messages::housekeeping::{Retention, SetRetention};
use serde::Deserialize;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::cluster;
use crate::damage::{self, Edit};
use crate::draw::Input;

const CHUNK_BYTES: u32 = 32 << 10;
const BODY_BYTES_MAX: usize = 48 << 10;
const QUERIES: [&str; 7] = [
    "",
    "last=2&format=json&cursors=true",
    "from=0&to=99",
    "format=raw&last=1",
    "cursor=1-0-0",
    "create=false",
    "oversized=refuse",
];
const LABEL: &str = "Tallyfs-Producer: w\r\nTallyfs-Sequence: 1\r\nTallyfs-Sequence-Never-Restarts: true\r\nAuthorization: Bearer tfs1_AAAA\r\n";

struct Running {
    runtime: Runtime,
    client: Client,
    gateway: Gateway,
    _nodes: (Coordinator, Vec<Chunkserver>, tempfile::TempDir),
}

static RUNNING: LazyLock<Running> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (client, gateway, nodes) = runtime.block_on(async {
        let (dir, listen) = (tempfile::tempdir().unwrap(), || "127.0.0.1:0".into());
        let options = cluster::coordinator_options(listen(), dir.path().join("coordinator"));
        let (coordinator, mut servers) = (Coordinator::start(options).await.unwrap(), Vec::new());
        let addr = coordinator.addr().clone();
        for nth in 0..3 {
            let options = cluster::server_options(listen(), dir.path().join(nth.to_string()), addr.clone());
            servers.push(Chunkserver::start(options).await.unwrap());
        }
        let client = cluster::init_cluster(addr.clone(), CHUNK_BYTES, servers.len()).await;
        let retention = Some(Retention::new(None, Some(1 << 20)));
        client
            .change(&SetRetention {
                path: protocol::FilePath::root(),
                node: coordinator::catalog::ROOT,
                retention,
            })
            .await
            .unwrap();
        client.appender("/small").await.unwrap().append("record").await.unwrap().await.unwrap();
        let config = gateway::Config { body_bytes: BODY_BYTES_MAX, ..gateway::Config::default() };
        let options = gateway::StartOptions {
            s3: None,
            listen: listen(),
            coordinators: vec![addr],
            certificate: None,
            allowed_hosts: monitor::AllowedHosts::new([]),
            config,
        };
        (client, Gateway::start(options).await.unwrap(), (coordinator, servers, dir))
    });
    Running { runtime, client, gateway, _nodes: nodes }
});

#[derive(Clone, Copy, Deserialize)]
enum Framing {
    Lines,
    Json,
    Whole,
}

#[derive(Deserialize)]
enum Subject {
    /// The body is the rest of the input, after some bulk.
    Append {
        framing: Framing,
        bulk: Option<Bytes>,
        gzip: Option<Vec<Edit>>,
    },
    Request {
        is_post: bool,
        path: Vec<Edit>,
        query: (u8, Vec<Edit>),
        headers: Vec<Edit>,
    },
}

pub fn run(input: &[u8]) {
    let (running, mut input) = (&*RUNNING, Input::new(input));
    match input.any() {
        Subject::Append { framing, bulk, gzip } => {
            append(running, framing, &[&bulk.unwrap_or_default(), input.rest()].concat(), gzip);
        }
        Subject::Request { is_post, path, query: (nth, query), headers } => {
            let edited = |text: &str, edits: &[Edit]| {
                let mut bytes = text.as_bytes().to_vec();
                damage::edit(&mut bytes, edits);
                String::from_utf8_lossy(&bytes).into_owned()
            };
            // Edited paths are only read, or the namespace would grow for as long as the fuzzer runs.
            let target = if is_post {
                "POST /v1/files/other".to_owned()
            } else {
                format!("GET {}", edited("/v1/files/small", &path))
            };
            let query = edited(QUERIES[usize::from(nth) % QUERIES.len()], &query);
            let head = format!("{target}?{query} HTTP/1.1\r\n{}", edited(LABEL, &headers));
            let (status, _) = send(running.gateway.addr(), &head, b"record");
            assert_ne!(status, Some(500));
        }
    }
}

/// Posts a body, and checks that the file gets exactly the body's records, at the offsets in the reply.
fn append(running: &Running, framing: Framing, body: &[u8], gzip: Option<Vec<Edit>>) {
    let kind = ["text/plain", "application/json", "application/octet-stream"][framing as usize];
    let mut head = format!("POST /v1/files/queue HTTP/1.1\r\nContent-Type: {kind}\r\n");
    let mut sent = body.to_vec();
    if let Some(edits) = &gzip {
        head += "Content-Encoding: gzip\r\n";
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(body).unwrap();
        sent = encoder.finish().unwrap();
        damage::edit(&mut sent, edits);
    }
    let (status, reply) = send(running.gateway.addr(), &head, &sent);
    let is_intact = gzip.is_none_or(|edits| edits.is_empty());
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let is_array = text.trim_ascii_start().starts_with(b"[");
    let values: Option<Vec<Value>> =
        serde_json::Deserializer::from_slice(text).into_iter().map(Result::ok).collect();
    if status != Some(200) {
        let is_valid = !matches!(framing, Framing::Json) || (!is_array && values.is_some());
        let is_acceptable = is_intact && is_valid && (1..CHUNK_BYTES as usize / 2).contains(&body.len());
        return assert!(!is_acceptable && matches!(status, Some(400 | 413 | 422)), "{status:?}: {reply}");
    }
    let reply: Value = serde_json::from_str(&reply).unwrap();
    let offsets: Vec<_> =
        reply["offsets"].as_array().unwrap().iter().filter_map(Value::as_u64).map(Offset).collect();
    let records = running.runtime.block_on(async {
        let (Some(first), Some(last)) = (offsets.first(), offsets.last()) else { return Vec::new() };
        let options = ReadOptions {
            from: Start::Offset(*first),
            to: Some(client::Stop::Offset(*last + 1)),
            ..ReadOptions::default()
        };
        let mut records = Vec::new();
        cluster::drain(running.client.reader("/queue", options).await.unwrap(), &mut records).await.unwrap();
        records
    });
    assert_eq!(records.len(), offsets.len());
    let records: Vec<_> = records.iter().map(|record| &record.data[..]).collect();
    let parse = |bytes: &[u8]| serde_json::from_slice::<Value>(bytes).ok();
    match framing {
        Framing::Lines if is_intact => {
            assert_eq!(
                records,
                Vec::from_iter(body.split(|byte| *byte == b'\n').filter(|line| !line.is_empty()))
            );
        }
        Framing::Json if is_array => {
            assert_eq!(parse(&[b"[", &records.join(&b',')[..], b"]"].concat()), parse(text));
        }
        Framing::Lines => {}
        Framing::Json => {
            assert_eq!(records.iter().map(|record| parse(record)).collect::<Option<Vec<_>>>(), values)
        }
        Framing::Whole => assert_eq!(records, [body]),
    }
}

/// Sends a request, and gives the status and the body. A read that follows the file is cut off.
fn send(gateway: SocketAddr, head: &str, body: &[u8]) -> (Option<u16>, String) {
    let mut stream = TcpStream::connect(gateway).unwrap();
    let may_hang = head.starts_with("GET") || !head.contains("/queue HTTP");
    stream.set_read_timeout(may_hang.then_some(Duration::from_millis(200))).unwrap();
    let head =
        format!("{head}Host: localhost\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
    _ = stream.write_all(&[head.as_bytes(), body].concat());
    let mut reply = Vec::new();
    _ = stream.read_to_end(&mut reply);
    let reply = String::from_utf8_lossy(&reply);
    let status = reply.split(' ').nth(1).and_then(|status| status.parse().ok());
    (status, reply.split_once("\r\n\r\n").unwrap_or_default().1.to_owned())
}
