//! Connections: how many, for how long, and ending them cleanly.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use futures::future::OptionFuture;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use protocol::{Addr, TokenId};
use rpc::{ConnectionLimiter, Principal, Scheduler};
use runtime::Task;
use runtime::net::Stream;
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::failure::Failure;
use crate::fence::Dating;
use crate::upload::Upload;
use crate::{Shared, StartOptions};

/// The most that a connection buffers each way, and so the limit on a request's headers.
const BUFFER_BYTES: usize = 64 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const BACKLOG: i32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A running gateway. Dropping it stops it taking connections.
pub struct Gateway {
    addr: SocketAddr,
    shared: Arc<Shared>,
    /// Each open connection has a receiver.
    connections: Arc<watch::Sender<()>>,
    accepting: Vec<Task>,
}

impl Gateway {
    /// Returns once its ports are bound. The cluster needn't be up: until it is, requests get 503.
    pub async fn start(options: StartOptions) -> io::Result<Self> {
        let s3 = OptionFuture::from(options.s3.as_ref().map(listen)).await.transpose()?;
        let listener = listen(&options.listen).await?;
        let (addr, limiter) = (listener.local_addr()?, ConnectionLimiter::new(options.config.connections));
        let connections = Arc::new(watch::Sender::new(()));
        let shared = Arc::new(Shared::new(options));
        let ports = s3.map(|it| (it, crate::s3::routes(shared.clone()))).into_iter();
        let ports = ports.chain([(listener, crate::routes(shared.clone()))]);
        let serve = |(listener, routes)| {
            accept(listener, routes, limiter.clone(), shared.clone(), connections.clone())
        };
        let accepting = ports.map(serve).map(Task::spawn).collect();
        Ok(Self { addr, shared, connections, accepting })
    }

    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// Has /metrics also show what `source` adds.
    pub fn add_metrics(&self, source: impl Fn(&mut monitor::Scrape) + Send + 'static) {
        self.shared.more_metrics.lock().push(Box::new(source));
    }

    /// Answers the appends that are under way, and cuts reads short so that their clients go elsewhere.
    pub async fn leave(self) {
        drop(self.accepting);
        self.shared.leaving.send_replace(true);
        self.connections.closed().await;
    }
}

/// A connection's permit at the limiter, which each of its requests carries.
#[derive(Clone)]
pub(crate) struct ConnectionPermit {
    permit: Arc<Mutex<rpc::ConnectionPermit>>,
    pub peer: IpAddr,
}

impl ConnectionPermit {
    /// Counts the connection as a client's, now that its token is known to be good or none is needed.
    pub fn authenticated(&self, token: Option<TokenId>) -> Result<(), Failure> {
        let principal = token.map_or(Principal::at(self.peer), Principal::Token);
        self.permit.lock().promote_to_client(principal).map_err(Failure::busy)
    }
}

async fn listen(addr: &Addr) -> io::Result<TcpListener> {
    let named = |error: io::Error| io::Error::new(error.kind(), format!("can't listen on {addr}: {error}"));
    let listener = TcpListener::bind(&**addr).await.map_err(named)?;
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}

async fn accept(
    listener: TcpListener,
    routes: Router,
    limiter: Arc<ConnectionLimiter>,
    shared: Arc<Shared>,
    connections: Arc<watch::Sender<()>>,
) {
    let scheduler = Scheduler::for_unauthenticated();
    loop {
        match listener.accept().await {
            Ok((socket, peer)) => {
                let permit = limiter.admit(peer.ip()).await;
                let (evicted, open) = (permit.evicted(), connections.subscribe());
                let (scheduler, share) = (scheduler.clone(), permit.watch_share());
                let permit = ConnectionPermit { permit: Arc::new(Mutex::new(permit)), peer: peer.ip() };
                let serving = serve(socket, permit, routes.clone(), shared.clone());
                runtime::spawn(async move {
                    let serving = pin!(serving);
                    tokio::select! {
                        biased;
                        () = scheduler.run(share, serving) => {}
                        () = evicted => {}
                    }
                    drop(open);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection");
                runtime::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve(socket: TcpStream, permit: ConnectionPermit, mut routes: Router, shared: Arc<Shared>) {
    let mut dating = Dating::new(&shared.absences);
    _ = socket.set_nodelay(true);
    _ = notice_silence(&socket, shared.config.stall_timeout);
    let (reader, writer) = socket.into_split();
    let mut stream = Stream { reader: Box::new(reader), writer: Box::new(writer) };
    if let Some(certificate) = &shared.certificate {
        let handshake = runtime::timeout(HANDSHAKE_TIMEOUT, certificate.credentials.transport.accept(stream));
        let Ok(Ok((private, role))) = handshake.await else { return };
        stream = private;
        dating.handle_handshake();
        if let Some(role) = role {
            routes = routes.layer(Extension(role));
        }
    }
    let socket = tokio::io::join(stream.reader, stream.writer);
    let routes = TowerToHyperService::new(routes);
    let idle_timeout = shared.config.header_timeout;
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(permit.clone());
        request.extensions_mut().insert(dating.next_request());
        routes.call(Upload::wrap(request, idle_timeout))
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(shared.config.header_timeout)
        .max_buf_size(BUFFER_BYTES);
    let mut connection = pin!(http.serve_connection(TokioIo::new(socket), service));
    tokio::select! {
        _ = &mut connection => return,
        () = shared.until_leaving() => connection.as_mut().graceful_shutdown(),
    }
    _ = connection.await;
}

/// Has the kernel close a dead connection. Without this, a tail whose client has vanished, or has stopped reading, would keep its turn for ever.
fn notice_silence(socket: &TcpStream, limit: Duration) -> rustix::io::Result<()> {
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, limit / 4)?;
    sockopt::set_tcp_user_timeout(socket, limit.as_millis() as u32)
}
