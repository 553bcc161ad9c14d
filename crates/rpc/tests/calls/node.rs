//! A node to call, and a raw socket to misbehave on.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use protocol::wire::{Envelope, Hello};
use protocol::{Access, Addr, ClusterId, Refusal, Request};
use runtime::Task;
use runtime::net::Stream;
use serde::{Deserialize, Serialize};
use tallyfs_rpc::{Connection, Identity, InOrder, Responder, Router, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;

pub const CLUSTER: ClusterId = ClusterId(1);
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for something that must not happen to have happened.
pub const A_WHILE: Duration = Duration::from_millis(200);

/// Is answered with its own number and payload, unless the node has been told to refuse.
#[derive(Clone, Serialize, Deserialize)]
pub struct Echo(pub u64);

/// Is admitted only with a permit, and kept unanswered.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keep(pub u64);

/// Asks for this many bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fetch(pub usize);

impl Request for Echo {
    type Reply = u64;
    const METHOD: u16 = 1;

    fn access(&self) -> Access<'_> {
        Access::Admin
    }
}

impl Request for Keep {
    type Reply = u64;
    const METHOD: u16 = 2;

    fn access(&self) -> Access<'_> {
        Access::Admin
    }
}

impl Request for Fetch {
    type Reply = ();
    const METHOD: u16 = 3;

    fn access(&self) -> Access<'_> {
        Access::Admin
    }

    fn reply_bytes(&self) -> usize {
        self.0
    }
}

pub struct Service {
    pub permits: Semaphore,
    pub kept: Mutex<Vec<(u64, BytesMut, Responder<Keep>)>>,
    pub refusal: Mutex<Option<Refusal>>,
    pub fetches: AtomicUsize,
}

impl InOrder<Keep> for Service {
    type Admission = ();

    async fn admit(&self, _: &Keep, _: usize) {
        self.permits.acquire().await.unwrap().forget();
    }

    fn take(&self, request: Keep, payload: BytesMut, (): (), responder: Responder<Keep>) {
        self.kept.lock().push((request.0, payload, responder));
    }
}

pub struct Node {
    pub addr: Addr,
    pub service: Arc<Service>,
    pub listen: &'static str,
    _serving: Task,
}

impl Node {
    pub async fn start(listen: &'static str) -> Self {
        let service = Arc::new(Service {
            permits: Semaphore::new(0),
            kept: Mutex::default(),
            refusal: Mutex::default(),
            fetches: AtomicUsize::new(0),
        });
        let mut router = Router::default();
        router.in_order(&service);
        router.transfer(&service, async |service: Arc<Service>, Echo(number), payload| {
            service.refusal.lock().clone().map_or(Ok((number, payload)), Err)
        });
        router.transfer(&service, async |service: Arc<Service>, Fetch(bytes), _| {
            service.fetches.fetch_add(1, SeqCst);
            Ok(((), Bytes::from(vec![0; bytes])))
        });
        let listener = runtime::net::listen(listen).await.unwrap();
        let addr = listener.addr().into();
        Self { addr, service, listen, _serving: Task::spawn(serve(listener, member_of(CLUSTER), router)) }
    }

    pub fn connect(&self) -> Connection {
        Connection::open(self.addr.clone(), Identity::client())
    }

    pub async fn connect_raw(&self) -> Stream {
        let mut stream = runtime::net::connect(&self.addr).await.unwrap();
        exchange_hellos(&mut stream).await;
        stream
    }

    pub async fn until_kept(&self, count: usize) {
        until(|| self.service.kept.lock().len() >= count).await;
    }

    /// An address at which nothing listens.
    pub fn dead_addr(&self) -> Addr {
        self.listen.replace(":0", ":1").into()
    }
}

pub fn member_of(cluster: ClusterId) -> Identity {
    let identity = Identity::default();
    identity.join(cluster).unwrap();
    identity
}

pub async fn exchange_hellos(stream: &mut Stream) {
    stream.writer.write_all(&Hello { cluster: None }.encode()).await.unwrap();
    stream.reader.read_exact(&mut [0; Hello::BYTES]).await.unwrap();
}

pub fn encode<R: Request>(request: &R, payload_bytes: usize) -> BytesMut {
    let mut bytes = BytesMut::new();
    Envelope::write(&mut bytes, 1, R::METHOD, request, payload_bytes);
    bytes
}

pub async fn until(mut holds: impl FnMut() -> bool) {
    while !holds() {
        runtime::sleep(Duration::from_millis(2)).await;
    }
}
