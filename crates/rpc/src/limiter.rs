//! How many connections a node keeps, counted so that no caller can shut out another.
//!
//! Strangers, who have yet to show any right, are counted by address, and clients by principal. When either kind is at
//! its limit, the oldest connection of whoever has the most is closed to make way.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::Refusal;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::Principal;

/// How many evicted connections may have yet to close before accepting waits for them.
const CLOSING_CONNECTIONS: usize = 64;

/// What callers may make a node hold. Other nodes and operators aren't counted.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections that have yet to make a request that takes any right.
    pub unauthenticated: usize,
    /// Those that have made one.
    pub clients: usize,
    /// Both kinds together. Strangers get what clients leave, so it must be more than `clients`.
    pub sockets: usize,
    /// Payloads that are being received, or are waiting to be admitted.
    pub payload_bytes: usize,
    /// Requests in flight, and their replies until they are read.
    pub reply_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            unauthenticated: 8192,
            clients: 65_536,
            sockets: usize::MAX,
            payload_bytes: 128 << 20,
            reply_bytes: 256 << 20,
        }
    }
}

impl Limits {
    /// Leaves a quarter of the process's file descriptors for files and other nodes, and an eighth of the rest for
    /// strangers.
    pub fn within_descriptors(self, descriptors: usize) -> Self {
        let sockets = descriptors - descriptors / 4;
        Self { sockets, clients: self.clients.min(sockets - sockets.div_ceil(8)), ..self }
    }
}

pub struct ConnectionLimiter {
    limits: Limits,
    crowd: Mutex<Crowd>,
    descriptors: Arc<Semaphore>,
}

#[derive(Default)]
struct Crowd {
    arrivals: u64,
    unauthenticated: Table,
    clients: Table,
}

#[derive(Default)]
struct Table {
    /// Each principal's connections, by order of arrival.
    connections: BTreeMap<Principal, BTreeMap<u64, Arc<Notify>>>,
    /// The last has the most connections, and among equals the oldest.
    ranking: BTreeSet<(usize, Reverse<u64>, Principal)>,
    len: usize,
}

/// One connection's part of the count. It must last for as long as the socket.
pub struct ConnectionPermit {
    limiter: Arc<ConnectionLimiter>,
    number: u64,
    principal: Principal,
    standing: Standing,
    put_out: Arc<Notify>,
    descriptor: Option<OwnedSemaphorePermit>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Stranger,
    Client,
    Uncounted,
}

impl ConnectionLimiter {
    pub fn new(limits: Limits) -> Arc<Self> {
        let sockets = limits.sockets.min(limits.unauthenticated.saturating_add(limits.clients));
        let descriptors = Semaphore::new(sockets.min(u32::MAX as usize) + CLOSING_CONNECTIONS);
        Arc::new(Self { limits, crowd: Mutex::default(), descriptors: Arc::new(descriptors) })
    }

    /// Counts a connection that was just accepted. It never waits for a stranger to speak or to time out: the kernel's
    /// queue is first come, first served, so nodes would wait in it too.
    pub async fn admit(self: &Arc<Self>, ip: IpAddr) -> ConnectionPermit {
        let descriptor = self.descriptors.clone().acquire_owned().await.ok();
        let mut crowd = self.crowd.lock();
        if crowd.unauthenticated.len
            >= self.limits.unauthenticated.min(self.limits.sockets - crowd.clients.len)
        {
            crowd.unauthenticated.evict();
        }
        crowd.arrivals += 1;
        let (number, principal, put_out) = (crowd.arrivals, Principal::at(ip), Arc::new(Notify::new()));
        crowd.unauthenticated.insert(principal, number, put_out.clone());
        ConnectionPermit {
            limiter: self.clone(),
            number,
            principal,
            standing: Standing::Stranger,
            put_out,
            descriptor,
        }
    }
}

impl Table {
    fn count(&self, principal: Principal) -> usize {
        self.connections.get(&principal).map_or(0, BTreeMap::len)
    }

    fn largest_count(&self) -> usize {
        self.ranking.last().map_or(0, |(count, ..)| *count)
    }

    fn insert(&mut self, principal: Principal, number: u64, put_out: Arc<Notify>) {
        self.change(principal, |connections| connections.insert(number, put_out));
    }

    fn remove(&mut self, principal: Principal, number: u64) -> Option<Arc<Notify>> {
        self.change(principal, |connections| connections.remove(&number))
    }

    fn evict(&mut self) {
        if let Some(&(_, Reverse(oldest), principal)) = self.ranking.last() {
            self.remove(principal, oldest).expect("it is ranked").notify_one();
        }
    }

    fn change<T>(
        &mut self,
        principal: Principal,
        change: impl FnOnce(&mut BTreeMap<u64, Arc<Notify>>) -> T,
    ) -> T {
        let rank = |it: &BTreeMap<u64, _>| Some((it.len(), Reverse(*it.keys().next()?), principal));
        let connections = self.connections.entry(principal).or_default();
        if let Some(rank) = rank(connections) {
            self.ranking.remove(&rank);
        }
        self.len -= connections.len();
        let changed = change(connections);
        self.len += connections.len();
        match rank(connections) {
            Some(rank) => _ = self.ranking.insert(rank),
            None => _ = self.connections.remove(&principal),
        }
        changed
    }
}

impl ConnectionPermit {
    /// Resolves once the connection has to make way for another.
    pub fn evicted(&self) -> impl Future<Output = ()> + Send + use<> {
        self.put_out.clone().notified_owned()
    }

    /// Counts a stranger as a client from now on, unless its principal has its share of a full node already.
    pub fn promote_to_client(&mut self, principal: Principal) -> Result<(), Refusal> {
        if self.standing != Standing::Stranger {
            return Ok(());
        }
        let Crowd { unauthenticated, clients, .. } = &mut *self.limiter.crowd.lock();
        let is_full = clients.len >= self.limiter.limits.clients;
        if is_full && clients.count(principal) + 1 >= clients.largest_count() {
            return Err(Refusal::Unavailable(format!(
                "this node has {} connections already, {} of them from {principal}; close some, or raise its \
                 --max-connections and its limit on open files",
                clients.len,
                clients.count(principal),
            )));
        }
        if is_full {
            clients.evict();
        }
        unauthenticated.remove(self.principal, self.number);
        clients.insert(principal, self.number, self.put_out.clone());
        self.principal = principal;
        self.standing = Standing::Client;
        Ok(())
    }

    pub(crate) fn is_stranger(&self) -> bool {
        self.standing == Standing::Stranger
    }

    /// Whom the connection is counted against, if anyone.
    pub(crate) fn principal(&self) -> Option<Principal> {
        (self.standing != Standing::Uncounted).then_some(self.principal)
    }

    pub(crate) fn stop_counting(&mut self) {
        match std::mem::replace(&mut self.standing, Standing::Uncounted) {
            Standing::Stranger => {
                _ = self.limiter.crowd.lock().unauthenticated.remove(self.principal, self.number)
            }
            Standing::Client => _ = self.limiter.crowd.lock().clients.remove(self.principal, self.number),
            Standing::Uncounted => {}
        }
        self.descriptor = None;
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.stop_counting();
    }
}
