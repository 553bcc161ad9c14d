//! What a caller can make a node hold: connections, messages and unread replies.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use protocol::messages::data::{CommitMark, Tail};
use protocol::wire::{Envelope, MAX_CLIENT_MESSAGE_BYTES};
use protocol::{Addr, FileId, LeaseId, Offset, Refusal, Role, Version};
use runtime::Task;
use runtime::net::Stream;
use tallyfs_rpc::{
    Call, CallError, Connection, Credentials, Identity, Limits, Router, TransportSecurity, serve,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::node::{A_WHILE, Echo, TIMEOUT, encode, exchange_hellos};

const MIB: usize = 1 << 20;
const TLS_PREFIX: [u8; 4] = [22; 4];

/// Lets everyone in, as callers with no certificate.
struct NoCertificates;

impl TransportSecurity for NoCertificates {
    fn connect(&self, _: Stream, _: Role) -> BoxFuture<'_, io::Result<Stream>> {
        unreachable!("it only answers")
    }

    fn accept(&self, mut stream: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>> {
        Box::pin(async { stream.reader.read_u32().await.map(|_| (stream, None)) })
    }
}

/// Answers `Echo(n)` with `n` bytes that it never declared, and each `Tail` with a mebibyte.
async fn start(limits: Limits, secured: bool) -> (Addr, Arc<AtomicUsize>, Task) {
    let (calls, mut router) = (Arc::new(AtomicUsize::new(0)), Router::default());
    router.limits(limits);
    router.transfer(&calls, async |calls: Arc<AtomicUsize>, Echo(bytes), _| {
        calls.fetch_add(1, SeqCst);
        Ok((bytes, Bytes::from(vec![0; bytes as usize])))
    });
    router.transfer_as(&calls, async |_, _: Tail, _, call: Call| {
        Ok((CommitMark::from(Offset(0)), call.try_charge(MIB).map_or(Bytes::new(), |_| vec![0; MIB].into())))
    });
    router.http(async |mut connection| {
        let mut word = [0; 5];
        if connection.stream.reader.read_exact(&mut word).await.is_ok() {
            _ = connection.stream.writer.write_all(&word).await;
        }
    });
    let credentials = secured.then(|| Credentials { transport: Arc::new(NoCertificates), token: None });
    let listener = runtime::net::listen("node:0").await.unwrap();
    (
        listener.addr().into(),
        calls,
        Task::spawn(serve(listener, Identity::default().with(credentials), router)),
    )
}

fn simulated(test: impl Future<Output = ()> + 'static) {
    sim_runtime::run(0, async |world| {
        world.machine("node").run(runtime::timeout(TIMEOUT, test)).await.unwrap()
    });
}

async fn connect(addr: &Addr, secured: bool) -> Stream {
    let mut stream = runtime::net::connect(addr).await.unwrap();
    stream.writer.write_all(if secured { &TLS_PREFIX } else { &[] }).await.unwrap();
    exchange_hellos(&mut stream).await;
    stream
}

/// All that arrives until the other end hangs up or falls silent, and whether it hung up.
async fn drain(stream: &mut Stream) -> (usize, bool) {
    let (mut buffer, mut bytes) = (vec![0; MIB], 0);
    loop {
        match runtime::timeout(A_WHILE, stream.reader.read(&mut buffer)).await {
            Ok(Ok(read @ 1..)) => bytes += read,
            outcome => return (bytes, outcome.is_ok()),
        }
    }
}

#[test]
fn clients_beyond_the_limit_are_refused_until_one_leaves() {
    simulated(async {
        let (addr, _, _serving) = start(Limits { clients: 1, ..Limits::default() }, false).await;
        let first = Connection::open(addr.clone(), Identity::client());
        assert_eq!(first.call(&Echo(0), TIMEOUT).await, Ok(0));
        let second = Connection::open(addr, Identity::client());
        let refused = second.call(&Echo(0), TIMEOUT).await;
        assert!(matches!(refused, Err(CallError::Refused(Refusal::Unavailable(_)))));
        drop(first);
        runtime::sleep(A_WHILE).await;
        assert_eq!(second.call(&Echo(0), TIMEOUT).await, Ok(0));
    });
}

#[test]
fn silent_unauthenticated_connections_are_evicted_for_a_client_and_never_evict_one() {
    simulated(async {
        let (addr, _, _serving) = start(Limits { unauthenticated: 2, ..Limits::default() }, false).await;
        let early = Connection::open(addr.clone(), Identity::client());
        assert_eq!(early.call(&Echo(0), TIMEOUT).await, Ok(0));
        let mut oldest = runtime::net::connect(&addr).await.unwrap();
        let _other = runtime::net::connect(&addr).await.unwrap();
        let late = Connection::open(addr, Identity::client());
        assert_eq!(late.call(&Echo(0), Duration::from_secs(2)).await, Ok(0));
        assert_eq!(drain(&mut oldest).await, (0, true));
        assert_eq!(early.call(&Echo(0), TIMEOUT).await, Ok(0));
    });
}

#[test]
fn a_caller_without_a_certificate_reaches_no_route_and_is_cut_off_for_a_long_message() {
    simulated(async {
        let (addr, calls, _serving) = start(Limits::default(), true).await;
        let mut stream = connect(&addr, true).await;
        stream.writer.write_all(&[&encode(&Echo(0), MIB)[..], &vec![0; MIB]].concat()).await.unwrap();
        assert!(matches!(drain(&mut stream).await, (1.., false)));
        assert_eq!(calls.load(SeqCst), 0);

        let mut long = bytes::BytesMut::new();
        Envelope::write(&mut long, 1, 1, &vec![0_u8; MAX_CLIENT_MESSAGE_BYTES], 0);
        stream.writer.write_all(&long[..Envelope::BYTES]).await.unwrap();
        assert_eq!(drain(&mut stream).await, (0, true));
    });
}

#[test]
fn a_caller_that_leaves_long_replies_unread_is_cut_off() {
    simulated(async {
        let (addr, _, _serving) = start(Limits::default(), false).await;
        let mut stream = connect(&addr, false).await;
        stream.writer.write_all(&encode(&Echo(MIB as u64), 0).repeat(200)).await.unwrap();
        runtime::sleep(A_WHILE).await;
        assert!(matches!(drain(&mut stream).await, (bytes, true) if bytes < 70 * MIB));
    });
}

#[test]
fn tails_that_go_unread_are_answered_without_their_bytes() {
    simulated(async {
        let (addr, _, _serving) = start(Limits::default(), false).await;
        let lease = LeaseId { file: FileId(1), version: Version(1) };
        let tail = Tail { lease, from: Offset(0), max_bytes: MIB as u32, wait: true };
        let mut stream = connect(&addr, false).await;
        stream.writer.write_all(&encode(&tail, 0).repeat(200)).await.unwrap();
        runtime::sleep(A_WHILE).await;
        assert!(matches!(drain(&mut stream).await, (bytes, false) if (MIB..22 * MIB).contains(&bytes)));
    });
}

#[test]
fn an_http_connection_reaches_its_handler_with_all_its_bytes() {
    simulated(async {
        let (addr, _, _serving) = start(Limits::default(), false).await;
        let (mut stream, mut received) = (runtime::net::connect(&addr).await.unwrap(), [0; 5]);
        stream.writer.write_all(b"GET /").await.unwrap();
        stream.reader.read_exact(&mut received).await.unwrap();
        assert_eq!(&received, b"GET /");
    });
}
