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
