//! Accepting connections.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use runtime::net::{Listener, Stream};

use crate::handshake::HANDSHAKE_TIME;
use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::router::Caller;
use crate::{Identity, Router};

/// Accepting fails when the process is out of file descriptors, which trying again at once won't cure.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Answers everyone who connects, until this is dropped. Bad bytes cost their sender its connection, and
/// nothing more.
pub async fn serve(mut listener: Box<dyn Listener>, identity: Identity, router: Router) {
    let router = Arc::new(router);
    let serving = tokio::sync::watch::Sender::new(());
    loop {
        match listener.accept().await {
            Ok(stream) => {
                let (identity, router, mut stopped) = (identity.clone(), router.clone(), serving.subscribe());
                runtime::spawn(async move {
                    tokio::select! {
                        biased;
                        Err(error) = answer(stream, &identity, &router) => tracing::debug!(%error, "a connection ended"),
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
pub async fn turn_away_during<T>(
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

async fn answer(mut stream: Stream, identity: &Identity, router: &Router) -> io::Result<Infallible> {
    runtime::timeout(HANDSHAKE_TIME, identity.greet(&mut stream))
        .await
        .map_err(|_| io::ErrorKind::TimedOut)??;
    let outbox = Arc::new(Outbox::default());
    let mut caller = Caller::new(Inbox::new(stream.reader), outbox.clone());
    let dispatching = async {
        loop {
            router.dispatch_next(&mut caller).await?;
        }
    };
    tokio::select! {
        biased;
        error = outbox.drain_into(stream.writer) => Err(error),
        broken = dispatching => broken,
    }
}
