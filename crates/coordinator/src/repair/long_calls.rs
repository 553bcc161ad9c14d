//! Calls that take as long as a disk does, such as those that read a whole replica.
//!
//! A server carries out a request even after the leader has stopped waiting. After a timeout its work wouldn't count, and the
//! next request would queue behind that work. So these calls wait for as long as their connection answers pings. A server
//! whose disk hangs refuses them.

use std::time::Duration;

use protocol::Request;
use protocol::messages::data::Ping;
use rpc::{CallError, Connection};

/// A connection that has answered nothing for this long is pinged.
const PING_INTERVAL: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_secs(15);
/// No disk that works needs this long.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(3600);

pub async fn call<R: Request>(connection: Connection, request: &R) -> Result<R::Reply, CallError> {
    let silent = async {
        loop {
            let answered_before = connection.answered();
            runtime::sleep(PING_INTERVAL).await;
            if connection.answered() == answered_before
                && let Err(error) = connection.call(&Ping, PING_TIMEOUT).await
            {
                return CallError::Lost { addr: connection.addr().clone(), reason: error.to_string() };
            }
        }
    };
    tokio::select! {
        biased;
        reply = connection.call(request, CALL_TIMEOUT) => reply,
        error = silent => Err(error),
    }
}
