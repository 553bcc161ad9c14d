//! Being asked to stop.

use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Signals this close to the first count as the same request, since `timeout` sends one to its child, and one to the
/// process group.
pub const SAME_STOP_WINDOW: Duration = Duration::from_secs(2);

/// From this call on, Ctrl-C and SIGTERM no longer end the process, but resolve the future.
pub fn stop_requested() -> Result<impl Future<Output = ()> + Send + Unpin + 'static> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(Box::pin(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }))
}

/// Waits for a second request to stop, just after the first has come.
pub async fn stopped_again() -> Result<()> {
    runtime::sleep(SAME_STOP_WINDOW).await;
    stop_requested()?.await;
    Ok(())
}

/// Like [`stop_requested`], and SIGHUP is ignored too. Tools send that to have a daemon reload, and not to kill it.
pub fn node_stop_requested() -> Result<impl Future<Output = ()> + Send + Unpin + 'static> {
    let mut hangup = signal(SignalKind::hangup())?;
    runtime::spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::info!("SIGHUP is ignored; restart the node to change its settings or credentials");
        }
    });
    stop_requested()
}

/// Drops `work` on Ctrl-C or SIGTERM, so that it gets to clean up.
pub async fn unless_stopped(work: impl Future<Output = Result<()>>) -> Result<()> {
    let stop = stop_requested()?;
    tokio::select! {
        done = work => done,
        () = stop => anyhow::bail!("interrupted"),
    }
}
