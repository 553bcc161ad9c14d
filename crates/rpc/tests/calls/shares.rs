//! What many connections can make a node hold between them, and that they leave room for others.
//!
//! The cluster is open, so each machine is a principal. Time is simulated.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use protocol::messages::data::{Append, Appended, Check};
use protocol::messages::layout::{AwaitLease, Watch};
use protocol::messages::namespace::{Creation, MakeDirectory, Stat};
use protocol::messages::recovery::ReadBackup;
use protocol::wire::MAX_MESSAGE_BYTES;
use protocol::{
    Addr, ChunkIndex, DiskId, FileId, FilePath, LeaseId, Nonce, Offset, Refusal, Sequence, Version, WriterId,
};
use runtime::net::Stream;
use sim_runtime::World;
use tallyfs_rpc::{CallError, Connection, Identity, InOrder, Limits, Responder, Router, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::node::{A_WHILE, Echo, Fetch, Keep, TIMEOUT, encode, exchange_hellos};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const NODE: &str = "node:1";

/// Takes `Keep`s into a queue of 16 MiB, as a primary does, and never answers a long poll, a `Stat` or a `Check`.
struct Service {
    queue: Arc<Semaphore>,
    fetched_bytes: AtomicUsize,
    /// Each unanswered request holds a clone.
    polls: Arc<()>,
}

impl InOrder<Keep> for Service {
    type Admission = OwnedSemaphorePermit;

    async fn admit(&self, _: &Keep, payload_bytes: usize) -> OwnedSemaphorePermit {
        self.queue.clone().acquire_many_owned(payload_bytes as u32).await.unwrap()
    }

    fn take(&self, Keep(number): Keep, _: BytesMut, room: OwnedSemaphorePermit, responder: Responder<Keep>) {
        runtime::spawn(async move {
            runtime::sleep(A_WHILE).await;
            responder.reply(Ok(number));
            drop(room);
        });
    }
}

/// Every file but the first is stuck.
impl InOrder<Append> for Service {
    type Admission = ();

    async fn admit(&self, append: &Append, _: usize) {
        if append.lease.file != FileId(0) {
            pending().await
        }
    }

    fn take(&self, _: Append, _: BytesMut, (): (), responder: Responder<Append>) {
        responder.reply(Ok(Appended {
            offsets: Vec::new(),
            commit: Offset(0),
            commit_tag: 0,
            ordinals: Default::default(),
            clock: None.into(),
        }));
    }
}

impl Service {
    async fn hold<T>(self: Arc<Self>) -> T {
        let _poll = self.polls.clone();
        pending().await
    }

    fn polls(&self) -> usize {
        Arc::strong_count(&self.polls) - 1
    }
}

/// Runs `test` on one machine, against a node on another.
fn with_node(limits: Limits, test: impl AsyncFnOnce(World, Arc<Service>) + 'static) {
    sim_runtime::run(0, async move |world| {
        let queue = Arc::new(Semaphore::new(16 * MIB));
        let service = Arc::new(Service { queue, fetched_bytes: 0.into(), polls: Arc::default() });
        let mut router = Router::default();
        router.limits(limits).in_order::<Keep>(&service).in_order::<Append>(&service);
        router.call(&service, async |_, Echo(number)| Ok(number));
        router.call(&service, |service, _: Check| service.hold());
        router.call(&service, |service, _: Stat| service.hold());
        router.call(&service, |service, _: MakeDirectory| service.hold());
        router.call(&service, |service, _: Watch| service.hold());
        router.call(&service, |service, _: AwaitLease| service.hold());
        router.call(&service, async |_, _: ReadBackup| Ok(Some(vec![0; MAX_MESSAGE_BYTES].into())));
        router.transfer(&service, async |service: Arc<Service>, Fetch(bytes), _| {
            service.fetched_bytes.fetch_add(bytes, SeqCst);
            Ok(((), Bytes::from(vec![0; bytes])))
        });
        let listener = world.machine("node").run(async { runtime::net::listen(NODE).await.unwrap() }).await;
        world.machine("node").spawn(serve(listener, Identity::default(), router));
        world
            .machine("here")
            .run(async { runtime::timeout(600 * SECOND, test(world, service)).await })
            .await
            .unwrap();
    });
}

fn connect() -> Connection {
    Connection::open(Addr::from(NODE), Identity::client())
}

/// Connections that have each sent this, or as much of it as the node would take.
async fn open_connections(count: usize, bytes: &[u8]) -> Vec<Stream> {
    let sending = (0..count).map(async |_| {
        let mut stream = runtime::net::connect(NODE).await.unwrap();
        exchange_hellos(&mut stream).await;
        _ = runtime::timeout(A_WHILE, stream.writer.write_all(bytes)).await;
        stream
    });
    join_all(sending).await
}

async fn is_closed(stream: &mut Stream) -> bool {
    runtime::timeout(SECOND, stream.reader.read_to_end(&mut Vec::new())).await.is_ok()
}

async fn keep(bytes: usize, limit: Duration) -> Result<u64, CallError> {
    Ok(connect().transfer(&Keep(1), &[vec![0; bytes].into()], limit).await?.0)
}

async fn fetch(bytes: usize, limit: Duration) -> Result<usize, CallError> {
    Ok(connect().transfer(&Fetch(bytes), &[], limit).await?.1.len())
}

fn part_of_a_payload(sent_bytes: usize) -> Vec<u8> {
    [&encode(&Keep(0), MIB)[..], &vec![0; sent_bytes]].concat()
}

fn watch() -> Watch {
    Watch { file: FileId(1), past: Version(0) }
}

#[test]
fn senders_that_stall_early_in_a_payload_hold_up_nobody() {
    with_node(Limits::default(), async |_, _| {
        let _stalled = open_connections(500, &part_of_a_payload(1400)).await;
        assert_eq!(keep(MIB, 2 * A_WHILE).await, Ok(1));
    });
}

#[test]
fn a_payload_is_charged_for_what_has_arrived_and_not_for_what_was_announced() {
    with_node(Limits::default(), async |_, _| {
        let _stalled = open_connections(80, &part_of_a_payload(100 * KIB)).await;
        assert_eq!(keep(MIB, 2 * A_WHILE).await, Ok(1));
    });
}

#[test]
fn senders_that_fill_their_share_and_then_trickle_hold_up_only_their_own_large_payloads_and_briefly() {
    with_node(Limits::default(), async |world, _| {
        let mut trickling = open_connections(500, &part_of_a_payload(100 * KIB)).await;
        runtime::spawn(async move {
            loop {
                for stream in &mut trickling {
                    _ = runtime::timeout(Duration::ZERO, stream.writer.write_all(&[0; 100])).await;
                }
                runtime::sleep(A_WHILE / 2).await;
            }
        });
        let elsewhere = world.machine("elsewhere").spawn(keep(MIB, 2 * A_WHILE));
        assert_eq!(tokio::join!(keep(KIB, 2 * A_WHILE), keep(MIB, 2 * SECOND)), (Ok(1), Ok(1)));
        assert_eq!(elsewhere.await.unwrap(), Ok(1));
    });
}

#[test]
fn a_flood_of_payloads_waits_in_its_senders_and_none_is_cut_off() {
    with_node(Limits::default(), async |_, service| {
        let stuck = service.queue.acquire_many(16 * MIB as u32).await;
        let mut senders = open_connections(200, &[]).await;
        let (request, sent) = (part_of_a_payload(MIB), AtomicUsize::new(0));
        let sending = join_all(senders.iter_mut().map(async |stream| {
            stream.writer.write_all(&request).await.unwrap();
            sent.fetch_add(1, SeqCst);
            stream.reader.read_u8().await.unwrap();
        }));
        tokio::join!(sending, async {
            runtime::sleep(15 * SECOND).await;
            assert!(sent.load(SeqCst) <= 64, "the node holds {sent:?} MiB");
            drop(stuck);
        });
    });
}

#[test]
fn files_that_are_flooded_and_stuck_leave_room_for_a_quiet_file_of_the_same_principal() {
    with_node(Limits::default(), async |_, _| {
        let append = |file| Append {
            fence: None.into(),
            lease: LeaseId { file: FileId(file), version: Version(1) },
            writer: WriterId(1),
            oldest_outstanding: Sequence(0),
        };
        let mut flood = Vec::new();
        for file in 1..=3 {
            flood
                .push(open_connections(60, &[&encode(&append(file), MIB)[..], &vec![0; MIB]].concat()).await);
        }
        connect().transfer(&append(0), &[vec![0; MIB].into()], A_WHILE).await.unwrap();
    });
}

#[test]
fn unread_replies_are_bounded_for_the_node_and_leave_room_for_others() {
    with_node(Limits::default(), async |world, service| {
        let _not_reading = open_connections(200, &encode(&Fetch(4 * MIB), 0).repeat(4)).await;
        runtime::sleep(SECOND).await;
        assert!(service.fetched_bytes.load(SeqCst) <= 128 * MIB);
        assert_eq!(world.machine("elsewhere").run(fetch(4 * MIB, SECOND)).await, Ok(4 * MIB));
        assert_eq!(fetch(KIB, A_WHILE).await, Ok(KIB));
        assert_eq!(fetch(4 * MIB, 5 * SECOND).await, Ok(4 * MIB));
    });
}

#[test]
fn a_reply_that_is_never_read_is_dropped_in_the_end() {
    with_node(Limits::default(), async |_, _| {
        let mut not_reading = open_connections(2, &encode(&Fetch(4 * MIB), 0)).await;
        runtime::sleep(20 * SECOND).await;
        assert!(!is_closed(&mut not_reading[0]).await);
        runtime::sleep(20 * SECOND).await;
        assert!(is_closed(&mut not_reading[1]).await);
    });
}

#[test]
fn slow_readers_that_want_more_than_their_share_all_get_their_replies() {
    with_node(Limits::default(), async |_, _| {
        let mut readers = open_connections(100, &encode(&Fetch(MIB), 0)).await;
        let reading = readers.iter_mut().map(async |stream| {
            for _ in 0..16 {
                stream.reader.read_exact(&mut vec![0; 64 * KIB]).await.unwrap();
                runtime::sleep(SECOND / 2).await;
            }
        });
        join_all(reading).await;
    });
}

#[test]
fn three_thousand_clients_of_one_principal_are_all_served() {
    with_node(Limits::default(), async |_, _| {
        let calls = (0..3000).map(async |_| fetch(80 * KIB, TIMEOUT).await.unwrap());
        join_all(calls).await;
    });
}

#[test]
fn requests_in_flight_are_bounded_for_the_node() {
    with_node(Limits::default(), async |_, service| {
        let _polling = open_connections(20, &encode(&watch(), 0).repeat(8000)).await;
        runtime::sleep(SECOND).await;
        assert!((10_000..20_000).contains(&service.polls()), "{}", service.polls());
        assert_eq!(connect().call(&Echo(1), A_WHILE).await, Ok(1));
    });
}

#[test]
fn one_principal_can_queue_little_work_ahead_of_another() {
    let handle = LeaseId { file: FileId(1), version: Version(1) }.handle(ChunkIndex(0));
    for request in
        [encode(&Stat { path: FilePath::root() }, 0), encode(&Check { disk: DiskId(1), handle }, 0)]
    {
        with_node(Limits::default(), async move |world, service| {
            let _asking = open_connections(20, &request.repeat(1000)).await;
            runtime::sleep(SECOND).await;
            assert!((1000..2500).contains(&service.polls()), "{}", service.polls());
            assert_eq!(world.machine("elsewhere").run(fetch(MIB, A_WHILE)).await, Ok(MIB));
        });
    }
}

#[test]
fn a_small_payload_counts_for_as_long_as_its_request_is_in_flight() {
    with_node(Limits { reply_bytes: 8 * MIB, ..Limits::default() }, async |_, service| {
        let request = [&encode(&watch(), 64 * KIB)[..], &vec![0; 64 * KIB]].concat();
        let _polling = open_connections(20, &request.repeat(10)).await;
        runtime::sleep(SECOND).await;
        assert!((1..=64).contains(&service.polls()), "{}", service.polls());
    });
}

#[test]
fn hanging_up_cancels_reads_and_requests_for_leases_but_no_change() {
    with_node(Limits::default(), async |_, service| {
        let connection = connect();
        drop(connection.send(&watch(), &[]));
        drop(connection.send(&AwaitLease { file: FileId(1), past: Version(0) }, &[]));
        drop(
            connection.send(
                &MakeDirectory { creation: Creation::regardless(Nonce(0)), path: FilePath::root() },
                &[],
            ),
        );
        runtime::sleep(A_WHILE).await;
        assert_eq!(service.polls(), 3);
        drop(connection);
        runtime::sleep(A_WHILE).await;
        assert_eq!(service.polls(), 1);
    });
}

#[test]
fn a_reply_that_is_too_long_is_refused_and_the_connection_goes_on() {
    with_node(Limits::default(), async |_, _| {
        let connection = connect();
        let refused = connection.call(&ReadBackup { nonce: Nonce(0), block: 0 }, TIMEOUT).await;
        assert!(matches!(refused, Err(CallError::Refused(Refusal::Invalid(_)))));
        assert_eq!(connection.call(&Echo(1), TIMEOUT).await, Ok(1));
    });
}

#[test]
fn one_principal_can_have_all_the_connections_only_until_another_wants_some() {
    with_node(Limits { clients: 10, ..Limits::default() }, async |world, _| {
        let open_many = async || {
            let connections = Vec::from_iter((0..20).map(|_| connect()));
            let answers = join_all(connections.iter().map(|it| it.call(&Echo(1), SECOND))).await;
            (answers.iter().flatten().count(), connections)
        };
        let (first, _held) = open_many().await;
        let (second, _held) = world.machine("elsewhere").run(open_many()).await;
        assert_eq!((first, second), (10, 5));
    });
}

#[test]
fn silent_sockets_delay_nobody_and_evict_only_each_other() {
    with_node(Limits { unauthenticated: 10, ..Limits::default() }, async |world, _| {
        let mut slow = runtime::net::connect(NODE).await.unwrap();
        let dialling = async { join_all((0..100).map(|_| runtime::net::connect(NODE))).await };
        let _silent = world.machine("elsewhere").run(dialling).await;
        assert_eq!(connect().call(&Echo(1), A_WHILE).await, Ok(1));
        exchange_hellos(&mut slow).await;
    });
}
