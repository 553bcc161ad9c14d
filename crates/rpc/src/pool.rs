//! One connection to each peer.

use std::time::Duration;

use parking_lot::Mutex;
use protocol::{Addr, Request};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::{CallError, Connection, Identity};

/// A pool drops a connection that nobody has asked for in this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Opens connections on demand, and replaces those that have closed.
///
/// Calls on a connection wait behind one another, so each kind of traffic has a pool of its own.
pub struct Pool {
    identity: Identity,
    connections: Mutex<FxHashMap<Addr, (Connection, Instant)>>,
}

impl Pool {
    pub fn new(identity: Identity) -> Self {
        Self { identity, connections: Mutex::default() }
    }

    pub fn get(&self, addr: &Addr) -> Connection {
        let now = runtime::now();
        let mut connections = self.connections.lock();
        if let Some((connection, last_used)) = connections.get_mut(addr)
            && !connection.is_closed()
        {
            *last_used = now;
            return connection.clone();
        }
        connections
            .retain(|_, (connection, last_used)| !connection.is_closed() && now - *last_used < IDLE_TIMEOUT);
        let connection = Connection::open(addr.clone(), self.identity.clone());
        connections.insert(addr.clone(), (connection.clone(), now));
        connection
    }

    /// Fails the calls that are waiting on `addr`. The next call opens a new connection.
    pub fn disconnect(&self, addr: &Addr, reason: &str) {
        let removed = self.connections.lock().remove(addr);
        removed.inspect(|(connection, _)| connection.close(reason));
    }

    pub async fn call<R: Request>(
        &self,
        addr: &Addr,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        self.get(addr).call(request, timeout).await
    }
}
