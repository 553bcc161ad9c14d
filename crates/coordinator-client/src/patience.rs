//! Waiting for a leader that is slow, without waiting any longer for one that is dead or cut off.

use std::time::Duration;

use protocol::Request;
use protocol::messages::data::Ping;
use rpc::{CallError, Connection};

/// A heartbeat's reply that took longer would renew no lease.
const PATIENCE_MAX: Duration = Duration::from_secs(10);

/// Makes a call that fails only once its connection has brought nothing for `silence_timeout`.
pub(crate) async fn call_patiently<R: Request>(
    connection: &Connection,
    request: &R,
    silence_timeout: Duration,
) -> Result<R::Reply, CallError> {
    tokio::select! {
        biased;
        outcome = connection.call(request, PATIENCE_MAX.max(silence_timeout)) => outcome,
        error = until_silent(connection, silence_timeout) => Err(error),
    }
}

async fn until_silent(connection: &Connection, timeout: Duration) -> CallError {
    loop {
        let answered = connection.answered();
        runtime::sleep(timeout / 4).await;
        // A coordinator refuses a ping at once, with no quorum round. The ping's timeout closes a connection that is dead.
        if connection.answered() == answered
            && let Err(error) = connection.call(&Ping, timeout - timeout / 4).await
            && connection.answered() == answered
        {
            return error;
        }
    }
}
