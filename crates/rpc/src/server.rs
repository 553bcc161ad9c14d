//! Accepting connections.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use protocol::wire::BadWire;
use runtime::net::{Listener, Stream};
use tokio::sync::Semaphore;

use crate::gate::Gate;
use crate::handshake::{HANDSHAKE_TIMEOUT, Protocol};
use crate::incoming::IncomingConnection;
use crate::limiter::{ConnectionLimiter, ConnectionPermit};
use crate::memory_budget::MemoryBudget;
use crate::node_proof::SeenProofs;
use crate::peer::PeerAuth;
use crate::replies::Replies;
use crate::{HttpConnection, Identity, Peer, Principal, Router, Scheduler, WeakMap};

/// Accepting fails when the process is out of file descriptors, which trying again at once won't cure.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A connection whose requests never run out lets other tasks run after this many.
const REQUESTS_PER_YIELD: usize = 128;
/// A new connection's task takes no turn until its first bytes are read, so other tasks run after this many have begun.
const ACCEPTS_PER_YIELD: u64 = 16;

/// A caller whose machine is short of CPU takes seconds over each step, and would only begin again if it were dropped.
const KEY_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(15);

/// Lets a few of an address's key exchanges into the scheduler's line at a time. The cheap steps that follow each then wait behind
/// those few, so a crowd's handshakes finish one after another, and not all at the end.
struct KeyExchanges(Semaphore);

impl Default for KeyExchanges {
    fn default() -> Self {
        Self(Semaphore::new(4 * runtime::worker_count().max(4)))
    }
}

/// What all of a node's connections share.
struct Server {
    identity: Identity,
    router: Router,
    scheduler: Scheduler,
    seen_proofs: SeenProofs,
    key_exchanges: WeakMap<IpAddr, KeyExchanges>,
    payloads: Arc<MemoryBudget>,
    replies: Arc<MemoryBudget>,
}

/// Answers everyone who connects, until this is dropped. Bad bytes cost their sender its connection, and
/// nothing more.
pub async fn serve(mut listener: Box<dyn Listener>, identity: Identity, router: Router) {
    serve_on(&mut *listener, identity, router).await;
}

async fn serve_on(listener: &mut dyn Listener, identity: Identity, mut router: Router) {
    crate::levels::add_routes(&mut router, &identity);
    let mut gate = identity.node_key().map(Gate::new);
    let limiter = ConnectionLimiter::new(router.limits);
    let server = Arc::new(Server {
        payloads: MemoryBudget::new(router.limits.payload_bytes),
        replies: MemoryBudget::new(router.limits.reply_bytes),
        scheduler: match router.shares_threads {
            true => Scheduler::for_clients_too(),
            false => Scheduler::for_unauthenticated(),
        },
        seen_proofs: SeenProofs::default(),
        key_exchanges: WeakMap::default(),
        identity,
        router,
    });
    let serving = tokio::sync::watch::Sender::new(());
    for count in 1u64.. {
        if count % ACCEPTS_PER_YIELD == 0 {
            runtime::yield_now().await;
        }
        if let Some(gate) = &mut gate {
            gate.adjust(&*listener);
        }
        match listener.accept().await {
            Ok((stream, ip)) => {
                let (server, mut stopped) = (server.clone(), serving.subscribe());
                let permit = limiter.admit(ip).await;
                runtime::spawn(async move {
                    let evicted = permit.evicted();
                    tokio::select! {
                        biased;
                        Err(error) = serve_connection(stream, ip, permit, &server) => {
                            tracing::debug!(%error, "a connection ended");
                        }
                        () = evicted => {}
                        _ = stopped.changed() => {}
                    }
                });
            }
            Err(error) => {
                server.identity.handle_socket_error(&error);
                tracing::warn!(%error, "can't accept a connection");
                runtime::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Closes every new connection until `starting` is done, so that callers try another node rather than wait for this
/// one. If `early_routes` gives any meanwhile, it serves those.
pub async fn serve_during_start<T>(
    mut listener: Box<dyn Listener>,
    early_routes: impl Future<Output = Option<(Identity, Router)>> + Send + 'static,
    starting: impl Future<Output = T>,
) -> (T, Box<dyn Listener>) {
    let (started, stop) = tokio::sync::oneshot::channel::<()>();
    // A task of its own, since starting may keep a thread busy for seconds.
    let serving = runtime::Task::spawn(async move {
        let serving = async {
            let (identity, router) = tokio::select! {
                biased;
                Some(routes) = early_routes => routes,
                never = reject_connections(&mut *listener) => match never {},
            };
            serve_on(&mut *listener, identity, router).await;
        };
        tokio::select! {
            biased;
            _ = stop => {}
            () = serving => {}
        }
        // The next gate begins open.
        let _ = listener.admit_only(None);
        listener
    });
    let outcome = starting.await;
    drop(started);
    (outcome, serving.await)
}

async fn reject_connections(listener: &mut dyn Listener) -> Infallible {
    loop {
        if listener.accept().await.is_err() {
            runtime::sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

async fn serve_connection(
    stream: Stream,
    ip: IpAddr,
    mut permit: ConnectionPermit,
    server: &Server,
) -> io::Result<Infallible> {
    let Server { identity, router, scheduler, seen_proofs, .. } = server;
    let share = permit.watch_share();
    // Boxed, so that a connection doesn't carry the handshake's state for life.
    let handshake = Box::pin(async {
        // This takes no turn, since the first bytes may be a node's.
        let began = runtime::now();
        let opened = runtime::timeout(HANDSHAKE_TIMEOUT, identity.open_as_server(stream, seen_proofs)).await;
        let opened = opened.map_err(|_| io::ErrorKind::TimedOut)??;
        if opened.is_from_node {
            permit.stop_counting();
        } else if router.refusal_of_others.is_some() {
            return Err(io::Error::other("this node is starting, and answers only other nodes"));
        }
        // Waiting for a turn doesn't count, or a node that is behind would drop each handshake that it had half done.
        let line = opened.needs_key_exchange().then(|| server.key_exchanges.get(ip));
        let limit = if line.is_some() { KEY_EXCHANGE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        let time_left = limit.saturating_sub(began.elapsed());
        let mut place = match &line {
            Some(line) => line.0.acquire().await.ok(),
            None => None,
        };
        let mut handshake = pin!(runtime::timeout_unpaused(time_left, identity.handshake_as_server(opened)));
        let handshake = poll_fn(|context| {
            place.take();
            handshake.as_mut().poll(context)
        });
        scheduler.run(&share, pin!(handshake)).await.map_err(|_| io::ErrorKind::TimedOut)?
    });
    let (stream, auth, protocol) = handshake.await?;
    let peer = Peer { auth, ip, authorizer: router.authorizer.clone() };
    if permit.principal().is_none() && peer.is_limited() {
        return Err(io::Error::other("the caller has the node key, but no node's certificate"));
    }
    if protocol == Protocol::Http {
        if let Some(http_handler) = &router.http_handler {
            scheduler.run(&share, pin!(http_handler(HttpConnection { stream, peer }))).await;
        }
        return Err(io::Error::other(BadWire::NotTallyfs));
    }
    if peer.is_trusted() {
        permit.stop_counting();
    } else if auth == PeerAuth::NotNeeded {
        // If the node is full, each request is refused with the reason.
        let _ = permit.promote_to_client(Principal::at(ip));
    }
    let replies = Replies::new(server.replies.clone(), identity.clone());
    let payloads = server.payloads.clone();
    let mut incoming =
        IncomingConnection::new(peer, permit, stream.reader, replies.clone(), payloads, scheduler.clone());
    incoming.old_clients = router.old_clients.clone();
    let dispatching = async {
        loop {
            for _ in 0..REQUESTS_PER_YIELD {
                router.dispatch_next(&mut incoming).await?;
            }
            runtime::yield_now().await;
        }
    };
    let serving = async {
        tokio::select! {
            biased;
            error = replies.drain_into(stream.writer) => Err(error),
            broken = dispatching => broken,
            _ = replies.closed.wait() => Err(io::Error::other("the caller doesn't read its replies")),
        }
    };
    scheduler.run(&share, pin!(serving)).await
}
