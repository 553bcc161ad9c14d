//! A connection's handshake, which keeps out other versions, other clusters and impostors.

use std::io::{self, Cursor};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use protocol::level::Level;
use protocol::messages::reach::Identify;
use protocol::wire::{Hello, MAGIC};
use protocol::{Addr, Authorization, ClusterId, NodeKey, Refusal, Request, Role};
use runtime::net::{ReadHalf, Stream};
use serde::{Serialize, Serializer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf};

use crate::levels::KnownLevel;
use crate::node_proof::{NodeProof, SeenProofs};
use crate::peer::PeerAuth;
use crate::{AuthorizationSource, Connection, Credentials};

/// How long a connection may take to open.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const TLS_FIRST_BYTE: u8 = 22;
/// More than a client's first message of TLS takes.
const FIRST_FLIGHT_BYTES_MAX: usize = 4096;
/// What a caller that has the node key sends before TLS, followed by a [`NodeProof`]. A node without credentials takes it
/// for TLS, and hangs up.
const HAS_NODE_KEY: [u8; MAGIC.len()] = [TLS_FIRST_BYTE, b'K', b'E', b'Y'];
/// What a node without credentials sends before its hello. An open cluster takes its word.
const IS_OPEN_NODE: [u8; MAGIC.len()] = [TLS_FIRST_BYTE, b'N', b'O', b'D'];

/// Who a node or client is. Clones share it, so all of its connections learn of a change.
///
/// With credentials, it calls only chunkservers, unless it was made by [`to_coordinators`](Self::to_coordinators).
#[derive(Clone, Default)]
pub struct Identity {
    cluster: Arc<OnceLock<ClusterId>>,
    level: Arc<KnownLevel>,
    learns_cluster: bool,
    pub(crate) is_node: bool,
    credentials: Option<Credentials>,
    pub(crate) calls_coordinators: bool,
    allows_aliases: bool,
    pub(crate) is_patient: bool,
    pub(crate) resets: bool,
    authorization_source: Option<Arc<dyn AuthorizationSource>>,
    /// When a connection last couldn't be opened or accepted for want of descriptors or memory.
    last_shortage: Arc<parking_lot::Mutex<Option<runtime::Instant>>>,
}

/// What an accepted connection turned out to speak.
#[derive(PartialEq, Eq)]
pub(crate) enum Protocol {
    Tallyfs,
    /// Anything else is taken for HTTP.
    Http,
}

/// An accepted connection whose first bytes have been read.
pub(crate) struct Opened {
    stream: Stream,
    first: [u8; MAGIC.len()],
    /// Whether the caller has shown that it is a node or an operator, and so needn't wait behind strangers.
    pub is_from_node: bool,
}

impl Opened {
    /// Whether its next step is the costly one of a stranger's TLS.
    pub fn needs_key_exchange(&self) -> bool {
        !self.is_from_node && self.first[0] == TLS_FIRST_BYTE
    }
}

impl Identity {
    /// A client belongs to the first cluster that it meets. A node, by contrast, has to [`join`](Self::join).
    pub fn client() -> Self {
        Self { learns_cluster: true, ..Self::outsider() }
    }

    /// A coordinator or a chunkserver, whose calls don't wait behind clients' even in an open cluster.
    pub fn node() -> Self {
        Self { is_node: true, ..Self::outsider() }
    }

    pub fn is_node(&self) -> bool {
        self.is_node
    }

    /// Whether this process has just been unable to open or accept a connection, through no fault of the other end.
    pub fn is_short_of_descriptors(&self) -> bool {
        self.last_shortage.lock().is_some_and(|at| at.elapsed() < Duration::from_secs(1))
    }

    pub(crate) fn handle_socket_error(&self, error: &io::Error) {
        if runtime::is_resource_exhaustion(error) {
            *self.last_shortage.lock() = Some(runtime::now());
        }
    }

    /// A caller that belongs to no cluster, and so may call the nodes of any. It speaks to each at that node's level.
    pub fn outsider() -> Self {
        Self { level: Arc::new(KnownLevel::new(Level::OLDEST_RUNNING)), ..Self::default() }
    }

    /// The cluster's level, as far as this process knows it. A default identity takes it to be the newest.
    pub fn level(&self) -> Level {
        self.level.get()
    }

    /// For a coordinator, whose cluster may be older than the level that it begins at until that is [raised](Self::raise_level).
    pub fn assuming_level(self) -> Self {
        Self { level: Arc::new(KnownLevel::assumed(self.level())), ..self }
    }

    pub fn is_level_assumed(&self) -> bool {
        self.level.is_assumed()
    }

    /// Notes that the cluster has been finalized at `level`.
    pub fn raise_level(&self, level: Level) {
        self.level.raise(level);
    }

    /// Only a coordinator is believed, or one chunkserver could make others send what older nodes can't read.
    pub(crate) fn handle_callee_level(&self, level: Level) {
        if self.calls_coordinators && (self.is_node || self.learns_cluster) {
            self.raise_level(level);
        }
    }

    pub fn with(self, credentials: Option<Credentials>) -> Self {
        Self { credentials, ..self }
    }

    pub fn with_authorization_source(self, source: Arc<dyn AuthorizationSource>) -> Self {
        Self { authorization_source: Some(source), ..self }
    }

    pub fn to_coordinators(&self) -> Self {
        Self { calls_coordinators: true, ..self.clone() }
    }

    /// Whether a node may be called by another address than the one that it advertises, as users do. An address that the
    /// cluster gave out is never an alias, so by default a node of another name is the wrong node.
    pub fn allowing_aliases(self, allows_aliases: bool) -> Self {
        Self { allows_aliases, ..self }
    }

    /// For connections whose owner watches them, and closes those that are stuck. Their handshakes have no timeout of their own,
    /// since one that is begun again takes as long, and adds to the load of a server that is behind.
    pub fn patient(&self) -> Self {
        Self { is_patient: true, ..self.clone() }
    }

    /// With `resets`, a request that hasn't reached the server when its connection closes never will.
    pub fn resetting(self, resets: bool) -> Self {
        Self { resets, ..self }
    }

    pub(crate) fn identify(&self, addr: &Addr) -> Identify {
        Identify {
            addr: (!self.allows_aliases).then(|| addr.clone()),
            must_be_coordinator: self.calls_coordinators,
        }
    }

    pub fn credentials(&self) -> Option<Credentials> {
        self.credentials.clone()
    }

    pub(crate) fn node_key(&self) -> Option<NodeKey> {
        self.credentials.as_ref()?.transport.node_key()
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    /// From now on, talks only to this cluster. Fails if it already belongs to another.
    pub fn join(&self, cluster: ClusterId) -> io::Result<()> {
        match *self.cluster.get_or_init(|| cluster) {
            ours if ours == cluster => Ok(()),
            ours => Err(io::Error::other(format!("it belongs to another cluster ({cluster}, not {ours})"))),
        }
    }

    pub(crate) async fn handshake_as_caller(
        &self,
        mut stream: Stream,
        has_sent_proof: bool,
    ) -> io::Result<Stream> {
        if let Some(credentials) = &self.credentials {
            let callee = if self.calls_coordinators { Role::Coordinator } else { Role::Chunkserver };
            if let Some(key) = self.node_key().filter(|_| !has_sent_proof) {
                send(&mut stream, &opening_with_proof(key, runtime::random())).await?;
            }
            stream = credentials.transport.connect(stream, callee).await?;
        }
        let preamble = if self.is_node && self.credentials.is_none() { &IS_OPEN_NODE[..] } else { &[] };
        send(&mut stream, &[preamble, &Hello { cluster: self.cluster() }.encode()].concat()).await?;
        let theirs = receive(&mut stream).await?;
        self.check_hello(&theirs, stream)
    }

    /// Reads a connection's first bytes, and finds out whether a node sent them. That takes only microseconds.
    pub(crate) async fn open_as_server(&self, mut stream: Stream, seen: &SeenProofs) -> io::Result<Opened> {
        let is_from_node = match (receive(&mut stream).await?, &self.credentials) {
            (IS_OPEN_NODE, credentials) => credentials.is_none(),
            // A wrong proof is left to TLS, which tells the caller that it has another cluster's credentials.
            (HAS_NODE_KEY, Some(credentials)) => {
                let (proof, key) =
                    (NodeProof::decode(receive(&mut stream).await?), credentials.transport.node_key());
                key.is_some_and(|key| seen.accept(&proof, key, runtime::wall_time()))
            }
            (first, _) => return Ok(Opened { stream, first, is_from_node: false }),
        };
        let first = receive(&mut stream).await?;
        Ok(Opened { stream, first, is_from_node })
    }

    /// Answers a handshake. The caller speaks first, so one port can serve TLS, plain calls and HTTP.
    pub(crate) async fn handshake_as_server(
        &self,
        Opened { mut stream, mut first, .. }: Opened,
    ) -> io::Result<(Stream, PeerAuth, Protocol)> {
        let auth = match (&self.credentials, first[0] == TLS_FIRST_BYTE) {
            (None, false) => PeerAuth::NotNeeded,
            (None, true) => return Err(io::Error::other("the caller uses TLS, and this node doesn't")),
            (Some(_), false) => PeerAuth::Unencrypted,
            (Some(credentials), true) => {
                let role;
                (stream, role) = credentials.transport.accept(unless_hung_up(first, stream)?).await?;
                first = receive(&mut stream).await?;
                role.map_or(PeerAuth::NoCertificate, PeerAuth::Certificate)
            }
        };
        if first != MAGIC {
            return Ok((unread(first, stream), auth, Protocol::Http));
        }
        let theirs = receive_rest(&first, &mut stream).await?;
        if auth == PeerAuth::Unencrypted {
            send(&mut stream, &Hello::tls_required()).await?;
            return Err(io::Error::other("the caller doesn't use TLS"));
        }
        send(&mut stream, &Hello { cluster: self.cluster() }.encode()).await?;
        Ok((self.check_hello(&theirs, stream)?, auth, Protocol::Tallyfs))
    }

    fn check_hello(&self, theirs: &[u8; Hello::BYTES], stream: Stream) -> io::Result<Stream> {
        match Hello::decode(theirs).map_err(io::Error::other)?.cluster {
            Some(cluster) if self.learns_cluster || self.cluster().is_some() => {
                self.join(cluster).map(|()| stream)
            }
            Some(theirs) => {
                let reader = UncheckedReader { reader: stream.reader, ours: self.clone(), theirs };
                Ok(Stream { reader: Box::new(reader), writer: stream.writer })
            }
            None => Ok(stream),
        }
    }

    /// Adds the authorization that the request needs. A token goes only to coordinators, so a
    /// compromised chunkserver can't collect any.
    pub(crate) fn with_authorization<'a, R: Request>(
        &self,
        request: &'a R,
        connection: &Connection,
    ) -> AuthorizedRequest<'a, R> {
        let authorization = match (&self.credentials, &self.authorization_source) {
            (Some(credentials), _) if self.calls_coordinators => credentials.token.map(Authorization::Token),
            (_, Some(source)) => source.clone().authorization(request.access(), connection),
            _ => None,
        };
        AuthorizedRequest(request, authorization)
    }

    pub(crate) fn handle_refusal(&self, refusal: &Refusal) {
        if let Some(source) = &self.authorization_source {
            source.handle_refusal(refusal);
        }
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Identity").field("cluster", &self.cluster()).finish_non_exhaustive()
    }
}

/// Reads a connection that was opened before this node had a cluster. It fails once the node has joined another than
/// its peer's, as the handshake would have.
struct UncheckedReader {
    reader: ReadHalf,
    ours: Identity,
    theirs: ClusterId,
}

impl AsyncRead for UncheckedReader {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.ours.cluster().is_some() {
            self.ours.join(self.theirs)?;
        }
        Pin::new(&mut self.reader).poll_read(cx, buffer)
    }
}

/// A request, followed by its authorization or by nothing at all.
pub(crate) struct AuthorizedRequest<'a, R>(&'a R, Option<Authorization>);

impl<R: Serialize> Serialize for AuthorizedRequest<'_, R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.1 {
            Some(authorization) => (self.0, authorization).serialize(serializer),
            None => self.0.serialize(serializer),
        }
    }
}

/// Returns once the process at `addr` has answered a greeting in plain text. That waits behind neither clients' requests nor key
/// exchanges, and costs a fraction of a handshake. It proves nothing about who is there.
pub async fn knock(addr: &Addr) -> io::Result<()> {
    let mut stream = runtime::net::connect(addr).await?;
    send(&mut stream, &Hello { cluster: None }.encode()).await?;
    receive::<{ Hello::BYTES }>(&mut stream).await.map(drop)
}

/// The first bytes of a caller that has the node key. The first twelve depend only on `number`.
pub(crate) fn opening_with_proof(key: NodeKey, number: u64) -> Vec<u8> {
    [&HAS_NODE_KEY[..], &NodeProof::new(key, runtime::wall_time(), number).encode()].concat()
}

async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.writer.write_all(bytes).await?;
    stream.writer.flush().await
}

async fn receive<const BYTES: usize>(stream: &mut Stream) -> io::Result<[u8; BYTES]> {
    receive_rest(&[], stream).await
}

async fn receive_rest<const BYTES: usize>(received: &[u8], stream: &mut Stream) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    bytes[..received.len()].copy_from_slice(received);
    stream.reader.read_exact(&mut bytes[received.len()..]).await?;
    Ok(bytes)
}

/// Fails if the caller has gone while it waited for its turn, since a node that is behind would otherwise stay so by exchanging
/// keys with callers that have given up.
fn unless_hung_up(first: [u8; MAGIC.len()], mut stream: Stream) -> io::Result<Stream> {
    let mut received = Vec::with_capacity(FIRST_FLIGHT_BYTES_MAX);
    received.extend_from_slice(&first);
    while received.len() < FIRST_FLIGHT_BYTES_MAX
        && let Some(read) = stream.reader.read_buf(&mut received).now_or_never()
    {
        if read? == 0 {
            runtime::cover("a node skips the handshake of a caller that has gone");
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(unread(received.into_boxed_slice(), stream))
}

fn unread(received: impl AsRef<[u8]> + Send + Unpin + 'static, Stream { reader, writer }: Stream) -> Stream {
    Stream { reader: Box::new(Cursor::new(received).chain(reader)), writer }
}
