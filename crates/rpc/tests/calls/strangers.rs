//! Work for callers that have shown no credentials mustn't hold up the calls of other nodes.
//!
//! Most of this is in real time, since a simulated task takes none. It counts pieces of work, and doesn't time them.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::BoxFuture;
use protocol::messages::data::Ping;
use protocol::messages::members::CountServerCalls;
use protocol::wire::{Envelope, Hello};
use protocol::{Incarnation, NodeKey, Request, Role};
use runtime::net::Stream;
use sim_runtime::{CpuQuota, Machine, World};
use tallyfs_rpc::{Connection, Credentials, Identity, Router, TransportSecurity, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

const FLOOD: usize = 400;
const TIMEOUT: Duration = Duration::from_secs(30);
const STRANGER: [u8; 4] = [22, 0, 0, 0];
/// A stranger whose handshake costs nothing.
const PINGER: [u8; 4] = [22, 2, 0, 0];
const NODE: [u8; 4] = [22, 1, 0, 0];

/// Stands in for TLS and for HTTP, each of which keeps a thread busy for a stranger.
#[derive(Default)]
struct Costly {
    done: AtomicUsize,
    lacks_node_key: bool,
}

impl Costly {
    fn work(&self) {
        let began = runtime::now();
        while began.elapsed() < Duration::from_millis(5) {}
        self.done.fetch_add(1, SeqCst);
    }
}

impl TransportSecurity for Costly {
    fn connect(&self, mut stream: Stream, _: Role) -> BoxFuture<'_, io::Result<Stream>> {
        Box::pin(async { stream.writer.write_all(&NODE).await.map(|()| stream) })
    }

    fn accept(&self, mut stream: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>> {
        Box::pin(async {
            let caller = stream.reader.read_u32().await?.to_be_bytes();
            if caller == STRANGER {
                self.work();
            }
            Ok((stream, (caller == NODE).then_some(Role::Coordinator)))
        })
    }

    fn node_key(&self) -> Option<NodeKey> {
        (!self.lacks_node_key).then(|| NodeKey::derive(b"the authority's key"))
    }
}

/// Has a flood of connections each send `opening`, while a node makes one call after another on a connection that it had
/// already. Gives the most of the flood that were served during one call.
fn served_before_a_node(opening: &[u8]) -> usize {
    served_after(&[], opening, Router::share_threads)
}

fn threads() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

/// Starts a node that is `configure`d, and gives its address and the identity to call it with.
fn start(
    callee: &Runtime,
    costly: &Arc<Costly>,
    configure: fn(&mut Router) -> &mut Router,
) -> (String, Identity) {
    let identity = Identity::default().with(Some(Credentials { transport: costly.clone(), token: None }));
    let addr = callee.block_on(async {
        let (mut router, page) = (Router::default(), costly.clone());
        configure(&mut router).call(costly, async |_, CountServerCalls| Ok(0));
        router.call(costly, async |costly, Ping| {
            costly.work();
            Ok(Incarnation(1))
        });
        router.http(move |_| {
            let page = page.clone();
            async move { page.work() }
        });
        let listener = runtime::net::listen("127.0.0.1:0").await.unwrap();
        let addr = listener.addr();
        runtime::spawn(serve(listener, identity.clone(), router));
        addr
    });
    (addr, identity)
}

/// Like [`served_before_a_node`], once the flood's `handshake`s have been answered, and for a node that is `configure`d.
fn served_after(handshake: &[u8], opening: &[u8], configure: fn(&mut Router) -> &mut Router) -> usize {
    let (callee, caller, costly) = (threads(), threads(), Arc::new(Costly::default()));
    let (addr, identity) = start(&callee, &costly, configure);
    caller.block_on(async {
        let node = Connection::open(addr.as_str().into(), identity.to_coordinators());
        assert_eq!(node.call(&CountServerCalls, TIMEOUT).await, Ok(0));
        let mut flood: Vec<_> = (0..FLOOD).map(|_| TcpStream::connect(&addr).unwrap()).collect();
        if !handshake.is_empty() {
            flood.iter_mut().for_each(|stranger| stranger.write_all(handshake).unwrap());
            flood.iter_mut().for_each(|stranger| stranger.read_exact(&mut [0; Hello::BYTES]).unwrap());
        }
        runtime::sleep(Duration::from_millis(200)).await;
        flood.iter_mut().for_each(|stranger| _ = stranger.write_all(opening));
        let mut most = 0;
        for _ in 0..20 {
            let before = costly.done.load(SeqCst);
            node.call(&CountServerCalls, TIMEOUT).await.unwrap();
            most = most.max(costly.done.load(SeqCst) - before);
        }
        most
    })
}

#[test]
fn a_flood_of_handshakes_is_overtaken_by_a_node() {
    let served = served_before_a_node(&STRANGER);
    assert!(served < FLOOD / 10, "a node's call waited for {served} of {FLOOD} handshakes");
}

#[test]
fn a_flood_of_http_requests_is_overtaken_by_a_node() {
    let served = served_before_a_node(b"GET /health HTTP/1.1\r\n\r\n");
    assert!(served < FLOOD / 10, "a node's call waited for {served} of {FLOOD} HTTP requests");
}

#[test]
fn a_flood_of_handshakes_is_overtaken_on_a_node_that_shares_no_threads_between_clients() {
    let served = served_after(&[], &STRANGER, |chunkserver| chunkserver);
    assert!(served < FLOOD / 10, "a node's call waited for {served} of {FLOOD} handshakes");
}

#[test]
fn a_flood_of_pings_on_unauthenticated_connections_is_overtaken_by_a_node() {
    let handshake = [&PINGER[..], &Hello { cluster: None }.encode()].concat();
    let mut ping = bytes::BytesMut::new();
    Envelope::write(&mut ping, 1, Ping::METHOD, &Ping, 0);
    for configure in [Router::share_threads, (|chunkserver| chunkserver) as fn(&mut Router) -> &mut Router] {
        let served = served_after(&handshake, &ping, configure);
        assert!(served < FLOOD / 10, "a node's call waited for {served} of {FLOOD} pings");
    }
}

/// Has a flood of connections each send `opening`, and then connects as a node, from the same address. Gives how many of the
/// flood's handshakes were served before the node's first call.
fn served_before_a_new_connection(opening: &[u8]) -> usize {
    let (callee, caller, costly) = (threads(), threads(), Arc::new(Costly::default()));
    let (addr, identity) = start(&callee, &costly, Router::share_threads);
    caller.block_on(async {
        let mut flood: Vec<_> = (0..FLOOD).map(|_| TcpStream::connect(&addr).unwrap()).collect();
        flood.iter_mut().for_each(|stranger| _ = stranger.write_all(opening));
        let node = Connection::open(addr.as_str().into(), identity.to_coordinators());
        node.call(&CountServerCalls, TIMEOUT).await.unwrap();
        costly.done.load(SeqCst)
    })
}

/// A primary has to connect to the replicas of a new lease, which is failed over if that takes long.
#[test]
fn a_flood_of_handshakes_is_overtaken_by_a_node_that_connects_from_the_same_address() {
    let served = served_before_a_new_connection(&STRANGER);
    assert!(served < FLOOD / 10, "a node's new connection waited for {served} of {FLOOD} handshakes");
}

#[test]
fn strangers_that_replay_a_nodes_proof_are_overtaken_too() {
    let micros = runtime::wall_time().duration_since(std::time::UNIX_EPOCH).unwrap().as_micros();
    let stamp = (micros << 64).to_le_bytes();
    let signature = Costly::default().node_key().unwrap().sign(&stamp);
    let served = served_before_a_new_connection(&[b"\x16KEY", &stamp[..], &signature, &STRANGER].concat());
    assert!(served < FLOOD / 10, "a node's new connection waited for {served} of {FLOOD} handshakes");
}

#[test]
fn no_keys_are_exchanged_with_callers_that_hung_up_while_they_waited() {
    let (callee, costly) = (threads(), Arc::new(Costly::default()));
    let (addr, _) = start(&callee, &costly, Router::share_threads);
    let connect = || {
        let mut stranger = TcpStream::connect(&addr).unwrap();
        stranger.write_all(&[&STRANGER[..], &Hello { cluster: None }.encode()].concat()).unwrap();
        stranger
    };
    drop(Vec::from_iter((0..FLOOD).map(|_| connect())));
    let before = costly.done.load(SeqCst);
    connect().read_exact(&mut [0; Hello::BYTES]).unwrap();
    let served = costly.done.load(SeqCst) - before;
    assert!(served < FLOOD / 10, "a caller waited for {served} that had gone");
}

/// Starts a simulated node, and gives its machine and the identity to call it with.
async fn start_simulated(world: &World) -> (Machine, Identity) {
    let (machine, costly) = (world.machine("callee"), Arc::new(Costly::default()));
    let identity = Identity::node().with(Some(Credentials { transport: costly.clone(), token: None }));
    let (mut router, ours) = (Router::default(), identity.clone());
    router.call(&costly, async |_, CountServerCalls| Ok(0));
    let listener = machine.run(async { runtime::net::listen("callee:1").await.unwrap() }).await;
    drop(machine.spawn(serve(listener, ours, router)));
    (machine, identity.to_coordinators())
}

async fn can_call_within(identity: Identity, timeout: Duration) -> bool {
    Connection::open("callee:1".into(), identity).call(&CountServerCalls, timeout).await.is_ok()
}

/// A full accept queue drops attempts to connect, as a cut does.
#[test]
fn a_node_whose_attempt_to_connect_is_dropped_gets_in_soon_after_there_is_room() {
    sim_runtime::run(0, async |world| {
        let ((callee, identity), caller) = (start_simulated(&world).await, world.machine("caller"));
        world.network().cut(&caller, &callee);
        let calling = caller.spawn(can_call_within(identity, Duration::from_millis(500)));
        runtime::sleep(Duration::from_millis(250)).await;
        world.network().heal();
        assert_eq!(calling.await, Some(true));
    });
}

/// Has strangers from a node's own machine each send `opening`, so many a second, to a callee that takes 2,000 steps in
/// a second. Gives whether the node can then connect and be answered within a second.
fn a_node_gets_in_beside(opening: &'static [u8], per_second: u32) -> bool {
    gets_in_beside(opening, per_second, |node| node)
}

fn gets_in_beside(opening: &'static [u8], per_second: u32, who: fn(Identity) -> Identity) -> bool {
    sim_runtime::run(0, async move |world| {
        let ((callee, identity), caller) = (start_simulated(&world).await, world.machine("caller"));
        callee.set_cpu_quota(Some(CpuQuota { steps: 20, period: Duration::from_millis(10) }));
        drop(caller.spawn(async move {
            loop {
                runtime::spawn(async move {
                    let mut stranger = runtime::net::connect("callee:1").await.unwrap();
                    let _ = stranger.writer.write_all(opening).await;
                    runtime::sleep(TIMEOUT).await;
                });
                runtime::sleep(Duration::from_secs(1) / per_second).await;
            }
        }));
        runtime::sleep(Duration::from_secs(4)).await;
        caller.run(can_call_within(who(identity), Duration::from_secs(1))).await
    })
}

#[test]
fn strangers_that_connect_faster_than_a_node_accepts_keep_no_node_out() {
    assert!(a_node_gets_in_beside(b"\x16KEY", 500), "even a flood that is accepted in time is too much");
    assert!(a_node_gets_in_beside(b"\x16KEY", 4000), "the flood kept a node out");
}

#[test]
#[should_panic(expected = "the flood kept a client out")] // Known bug X10
fn strangers_that_connect_faster_than_a_node_accepts_keep_no_client_out() {
    let client = |node: Identity| {
        let transport = Arc::new(Costly { lacks_node_key: true, ..Costly::default() });
        node.with(Some(Credentials { transport, token: None }))
    };
    assert!(gets_in_beside(b"\x16KEY", 500, client), "even a flood that is accepted in time is too much");
    assert!(
        [4000, 5000, 6000].into_iter().all(|rate| gets_in_beside(b"\x16KEY", rate, client)),
        "the flood kept a client out"
    );
}
