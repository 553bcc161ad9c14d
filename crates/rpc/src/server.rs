//! Accepting connections.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use protocol::wire::BadWire;
use runtime::net::{Listener, Stream};

use crate::budget::Budget;
use crate::handshake::{HANDSHAKE_TIME, Language};
use crate::incoming::Caller;
use crate::limiter::{ConnectionLimiter, ConnectionPermit};
use crate::peer::Proof;
use crate::replies::Replies;
use crate::{HttpConnection, Identity, Peer, Principal, Router};

/// Accepting fails when the process is out of file descriptors, which trying again at once won't cure.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// A connection whose requests never run out lets other tasks run after this many.
const REQUESTS_PER_TURN: usize = 128;

/// What all of a node's connections share.
struct Node {
    identity: Identity,
    router: Router,
    payloads: Arc<Budget>,
    replies: Arc<Budget>,
}

/// Answers everyone who connects, until this is dropped. Bad bytes cost their sender its connection, and
/// nothing more.
pub async fn serve(mut listener: Box<dyn Listener>, identity: Identity, router: Router) {
    let limiter = ConnectionLimiter::new(router.limits);
    let node = Arc::new(Node {
        payloads: Budget::new(router.limits.payload_bytes),
        replies: Budget::new(router.limits.reply_bytes),
        identity,
        router,
    });
    let serving = tokio::sync::watch::Sender::new(());
    loop {
        match listener.accept().await {
            Ok((stream, ip)) => {
                let (node, mut stopped) = (node.clone(), serving.subscribe());
                let permit = limiter.admit(ip).await;
                runtime::spawn(async move {
                    let evicted = permit.evicted();
                    tokio::select! {
                        biased;
                        Err(error) = answer(stream, ip, permit, &node) => {
                            tracing::debug!(%error, "a connection ended");
                        }
                        () = evicted => {}
                        _ = stopped.changed() => {}
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection");
                runtime::sleep(ACCEPT_BACKOFF).await;
            }
        }
    }
}

/// Hangs up on everyone until `starting` is done, so that they try another node rather than wait for this one.
pub async fn reject_connections_during<T>(
    mut listener: Box<dyn Listener>,
    starting: impl Future<Output = T>,
) -> (T, Box<dyn Listener>) {
    let (started, mut stop) = tokio::sync::oneshot::channel::<()>();
    // A task of its own, since starting may keep a thread busy for seconds.
    let turning_away = runtime::Task::spawn(async move {
        loop {
            tokio::select! {
                biased;
                _ = &mut stop => return listener,
                accepted = listener.accept() => if accepted.is_err() {
                    runtime::sleep(ACCEPT_BACKOFF).await;
                },
            }
        }
    });
    let outcome = starting.await;
    drop(started);
    (outcome, turning_away.await)
}

async fn answer(
    stream: Stream,
    ip: IpAddr,
    mut permit: ConnectionPermit,
    node: &Node,
) -> io::Result<Infallible> {
    let Node { identity, router, .. } = node;
    // Boxed, so that a connection doesn't carry the handshake's state for life.
    let handshake = runtime::timeout(HANDSHAKE_TIME, Box::pin(identity.answer_on(stream)));
    let (stream, proof, language) = handshake.await.map_err(|_| io::ErrorKind::TimedOut)??;
    let peer = Peer { proof, ip, authorizer: router.authorizer.clone() };
    if language == Language::Other {
        if let Some(host) = &router.host {
            host(HttpConnection { stream, peer }).await;
        }
        return Err(io::Error::other(BadWire::NotTallyfs));
    }
    if peer.is_trusted() {
        permit.stop_counting();
    } else if proof == Proof::NotNeeded {
        // If there is no room, its requests are told so.
        let _ = permit.promote_to_client(Principal::at(ip));
    }
    let replies = Replies::new(node.replies.clone());
    let mut caller = Caller::new(peer, permit, stream.reader, replies.clone(), node.payloads.clone());
    let dispatching = async {
        loop {
            for _ in 0..REQUESTS_PER_TURN {
                router.dispatch_next(&mut caller).await?;
            }
            runtime::yield_now().await;
        }
    };
    tokio::select! {
        biased;
        error = replies.drain_into(stream.writer) => Err(error),
        broken = dispatching => broken,
        _ = replies.closed.wait() => Err(io::Error::other("the caller doesn't read its replies")),
    }
}
