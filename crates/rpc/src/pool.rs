//! One connection to each peer.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::{Addr, Request};
use runtime::{Instant, Task};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{CallError, Callee, Connection, Identity};

/// A pool drops a connection that nobody has asked for in this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A client closes a connection that it hasn't used for this long, since clients are too many for nodes to hold their idle ones.
const CLIENT_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that comes back to a coordinator within this time then keeps its connection for twice the pause, so that a consumer
/// which commits now and then doesn't shake hands each time.
const FRONT_IDLE_TIMEOUT_MAX: Duration = Duration::from_secs(120);
/// A leader opens thousands of connections at once, so not every new one has the pool searched for idle ones.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// Each connection, and when it was last known to be in use.
type Connections = Mutex<FxHashMap<Addr, (Connection, Instant)>>;

/// Opens connections on demand, and replaces those that have closed.
///
/// Calls on a connection wait behind one another, so each kind of traffic has a pool of its own.
pub struct Pool {
    identity: Identity,
    connections: Arc<Connections>,
    /// Runs while a client has connections.
    closing_idle: Mutex<Option<Task>>,
    pauses: Arc<Mutex<Pauses>>,
    sweep_at: Mutex<Instant>,
    /// The addresses that are known not to be aliases, though `identity` allows those.
    advertised: Mutex<FxHashSet<Addr>>,
    capacity: usize,
}

/// How long a client's pool waits before it closes an idle connection.
struct Pauses {
    idle_timeout: Duration,
    /// The last use of its last connection, if that has been closed for being idle.
    idle_since: Option<Instant>,
}

impl Pauses {
    fn handle_return(&mut self, now: Instant) {
        let Some(pause) = self.idle_since.take().map(|since| now - since) else { return };
        self.idle_timeout = match pause < FRONT_IDLE_TIMEOUT_MAX {
            true => FRONT_IDLE_TIMEOUT_MAX.min(2 * pause),
            false => CLIENT_IDLE_TIMEOUT,
        };
    }
}

impl Pool {
    pub fn new(identity: Identity) -> Self {
        Self {
            identity,
            pauses: Arc::new(Mutex::new(Pauses { idle_timeout: CLIENT_IDLE_TIMEOUT, idle_since: None })),
            connections: Arc::default(),
            closing_idle: Mutex::default(),
            sweep_at: Instant::BOOT.into(),
            advertised: Mutex::default(),
            capacity: usize::MAX,
        }
    }

    /// Bounds the descriptors of a pool that calls thousands of servers in turn. A full one forgets the half of its
    /// connections that were asked for longest ago, and calls that are waiting on those go on.
    pub fn keeping_at_most(self, capacity: usize) -> Self {
        Self { capacity: capacity.max(1), ..self }
    }

    /// Notes addresses that the cluster has given out. From now on only the nodes that advertise them are called there.
    pub fn note_advertised(&self, addrs: &[Addr]) {
        self.advertised.lock().extend(addrs.iter().cloned());
    }

    pub fn get(&self, addr: &Addr) -> Connection {
        let now = runtime::now();
        let is_advertised = || self.advertised.lock().contains(addr);
        let mut connections = self.connections.lock();
        if let Some((connection, last_used)) = connections.get_mut(addr)
            && !connection.is_closed()
            && !(connection.callee() == Callee::Aliased && is_advertised())
        {
            *last_used = now;
            return connection.clone();
        }
        let sweep_at = &mut *self.sweep_at.lock();
        if *sweep_at <= now {
            *sweep_at = now + SWEEP_INTERVAL;
            connections.retain(|_, (it, last_used)| !it.is_closed() && now - *last_used < IDLE_TIMEOUT);
        }
        if connections.len() >= self.capacity {
            let mut times = Vec::from_iter(connections.values().map(|(_, last_used)| *last_used));
            let median = *times.select_nth_unstable((connections.len() - 1) / 2).1;
            connections.retain(|_, (_, last_used)| *last_used > median);
        }
        let identity = self.identity.clone();
        let identity = if is_advertised() { identity.allowing_aliases(false) } else { identity };
        let connection = Connection::open(addr.clone(), identity);
        connections.insert(addr.clone(), (connection.clone(), now));
        let closing_idle = &mut *self.closing_idle.lock();
        let is_running = connections.len() > 1 && closing_idle.as_mut().is_some_and(Task::is_running);
        if !self.identity.is_node && !is_running {
            if self.identity.calls_coordinators {
                self.pauses.lock().handle_return(now);
            }
            *closing_idle = Some(Task::spawn(close_idle(self.connections.clone(), self.pauses.clone())));
        }
        connection
    }

    /// Whether a call to `addr` would need no new connection.
    pub fn has(&self, addr: &Addr) -> bool {
        self.connections.lock().get(addr).is_some_and(|(connection, _)| !connection.is_closed())
    }

    /// How long each handshake that is under way has taken, since its connection was accepted.
    pub fn handshake_ages(&self) -> Vec<Duration> {
        self.connections.lock().values().filter_map(|(connection, _)| connection.handshake_age()).collect()
    }

    /// Has the next call open a new connection, and so resolve `addr` again. Calls that are waiting go on.
    pub fn forget(&self, addr: &Addr) {
        self.connections.lock().remove(addr);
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

async fn close_idle(connections: Arc<Connections>, pauses: Arc<Mutex<Pauses>>) {
    let idle_timeout = pauses.lock().idle_timeout;
    while !connections.lock().is_empty() {
        runtime::sleep(CLIENT_IDLE_TIMEOUT / 2).await;
        let (now, mut idle_since) = (runtime::now(), None);
        let mut connections = connections.lock();
        connections.retain(|_, (connection, last_used)| {
            if connection.is_in_use() {
                *last_used = now;
            }
            let is_idle = now - *last_used >= idle_timeout;
            idle_since = idle_since.max(is_idle.then_some(*last_used));
            !connection.is_closed() && !is_idle
        });
        pauses.lock().idle_since = idle_since.filter(|_| connections.is_empty());
    }
}
