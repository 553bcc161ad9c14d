//! How many connections a node keeps, counted so that no caller can shut out another.
//!
//! Unauthenticated connections, which have yet to make an authorized request, are counted by address, and clients'
//! connections by principal. When either class is at its limit, the oldest connection of whoever has the most is
//! closed. A coordinator closes an idle client's first, since that won't come back until it has something to ask.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Refusal;
use runtime::Instant;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::{Principal, Share};

/// How many evicted connections may have yet to close before accepting waits for them.
const CLOSING_CONNECTIONS_MAX: usize = 64;

/// A client that is waiting in a long poll asks again well within this time.
const IDLE_TIME_MIN: Duration = Duration::from_secs(2);
/// How many clients' connections are looked at for one that is idle.
const IDLE_SEARCH_MAX: usize = 16;

/// What callers may make a node hold. Other nodes and operators aren't counted.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections that have yet to make a request that needs authorization.
    pub unauthenticated: usize,
    /// Connections that have made such a request.
    pub clients: usize,
    /// Both classes together. It must be more than `clients`, since unauthenticated connections get only the rest.
    pub sockets: usize,
    /// Whether a full node closes idle clients' connections for new ones, and otherwise has those ask again. That suits a node
    /// which most clients need only as they start.
    pub evicts_idle_clients: bool,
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
            evicts_idle_clients: false,
            payload_bytes: 128 << 20,
            reply_bytes: 256 << 20,
        }
    }
}

impl Limits {
    /// Leaves a quarter of the process's file descriptors for files and other nodes, and an eighth of the rest for
    /// unauthenticated connections.
    pub fn within_descriptors(self, descriptors: usize) -> Self {
        let sockets = descriptors - descriptors / 4;
        Self { sockets, clients: self.clients.min(sockets - sockets.div_ceil(8)), ..self }
    }
}

/// Counts accepted connections against [`Limits`], and picks which to evict.
pub struct ConnectionLimiter {
    limits: Limits,
    counts: Mutex<Counts>,
    descriptors: Arc<Semaphore>,
}

#[derive(Default)]
struct Counts {
    arrivals: u64,
    unauthenticated: ConnectionTable,
    clients: ConnectionTable,
    /// Clients' connections, in the order in which they will be looked at for one that is idle.
    idle_search: VecDeque<Weak<Activity>>,
}

struct Activity {
    principal: Principal,
    number: u64,
    last_request: Mutex<Instant>,
}

impl Counts {
    /// Returns whether it found one.
    fn evict_idle_client(&mut self) -> bool {
        let mut busy_count = 0;
        while busy_count < IDLE_SEARCH_MAX
            && let Some(next) = self.idle_search.pop_front()
        {
            let Some(activity) = next.upgrade() else { continue };
            if activity.last_request.lock().elapsed() < IDLE_TIME_MIN {
                busy_count += 1;
                self.idle_search.push_back(next);
            } else if let Some(eviction) = self.clients.remove(activity.principal, activity.number) {
                runtime::cover("a full node closes an idle client's connection");
                eviction.notify_one();
                return true;
            }
        }
        false
    }

    fn watch_activity(&mut self, principal: Principal, number: u64) -> Arc<Activity> {
        if self.idle_search.len() > 2 * self.clients.len {
            self.idle_search.retain(|it| it.strong_count() > 0);
        }
        let activity = Arc::new(Activity { principal, number, last_request: runtime::now().into() });
        self.idle_search.push_back(Arc::downgrade(&activity));
        activity
    }
}

#[derive(Default)]
struct ConnectionTable {
    /// Each principal's connections, by order of arrival.
    connections: BTreeMap<Principal, BTreeMap<u64, Arc<Notify>>>,
    /// Principals by their count of connections, and among equals by the oldest. The last is the next to lose one.
    ranking: BTreeSet<(usize, Reverse<u64>, Principal)>,
    len: usize,
}

/// One connection's entry in the limiter. It must last for as long as the socket.
pub struct ConnectionPermit {
    limiter: Arc<ConnectionLimiter>,
    number: u64,
    principal: Principal,
    class: Class,
    eviction: Arc<Notify>,
    descriptor: Option<OwnedSemaphorePermit>,
    /// Present for a client that may be evicted for being idle.
    activity: Option<Arc<Activity>>,
    /// For the scheduler of the task that owns this.
    share: Arc<Mutex<Option<Share>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Unauthenticated,
    Client,
    Uncounted,
}

impl ConnectionLimiter {
    pub fn new(limits: Limits) -> Arc<Self> {
        let sockets = limits.sockets.min(limits.unauthenticated.saturating_add(limits.clients));
        let descriptors = Semaphore::new(sockets.min(u32::MAX as usize) + CLOSING_CONNECTIONS_MAX);
        Arc::new(Self { limits, counts: Mutex::default(), descriptors: Arc::new(descriptors) })
    }

    /// Counts a connection that was just accepted. It never waits for another connection to speak or to time out: the
    /// kernel's accept queue is first come, first served, so other nodes would wait in it too.
    pub async fn admit(self: &Arc<Self>, ip: IpAddr) -> ConnectionPermit {
        let descriptor = self.descriptors.clone().acquire_owned().await.ok();
        let mut counts = self.counts.lock();
        let is_full = counts.unauthenticated.len >= self.limits.sockets - counts.clients.len;
        if counts.unauthenticated.len >= self.limits.unauthenticated
            || (is_full && !counts.evict_idle_client())
        {
            counts.unauthenticated.evict();
        }
        counts.arrivals += 1;
        let (number, principal, eviction) = (counts.arrivals, Principal::at(ip), Arc::new(Notify::new()));
        counts.unauthenticated.insert(principal, number, eviction.clone());
        ConnectionPermit {
            limiter: self.clone(),
            number,
            principal,
            class: Class::Unauthenticated,
            eviction,
            descriptor,
            activity: None,
            share: Arc::new(Mutex::new(Some(Share::Unauthenticated(principal)))),
        }
    }
}

impl ConnectionTable {
    fn count(&self, principal: Principal) -> usize {
        self.connections.get(&principal).map_or(0, BTreeMap::len)
    }

    fn largest_count(&self) -> usize {
        self.ranking.last().map_or(0, |(count, ..)| *count)
    }

    fn insert(&mut self, principal: Principal, number: u64, eviction: Arc<Notify>) {
        self.change(principal, |connections| connections.insert(number, eviction));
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
    /// Resolves once the connection has been evicted for another, and must close.
    pub fn evicted(&self) -> impl Future<Output = ()> + Send + use<> {
        self.eviction.clone().notified_owned()
    }

    /// Counts the connection as a client's from now on, unless the node is full and the principal already has its
    /// share.
    pub fn promote_to_client(&mut self, principal: Principal) -> Result<(), Refusal> {
        if self.class != Class::Unauthenticated {
            self.activity.iter().for_each(|it| *it.last_request.lock() = runtime::now());
            return Ok(());
        }
        let (counts, limits) = (&mut *self.limiter.counts.lock(), self.limiter.limits);
        let is_full = counts.clients.len >= limits.clients && !counts.evict_idle_client();
        let Counts { unauthenticated, clients, .. } = counts;
        if is_full && clients.count(principal) + 1 >= clients.largest_count() {
            let refusal = if limits.evicts_idle_clients { Refusal::NotYet } else { Refusal::Unavailable };
            return Err(refusal(format!(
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
        clients.insert(principal, self.number, self.eviction.clone());
        self.activity = limits.evicts_idle_clients.then(|| counts.watch_activity(principal, self.number));
        self.principal = principal;
        self.class = Class::Client;
        *self.share.lock() = Some(Share::Client(principal));
        Ok(())
    }

    pub(crate) fn is_unauthenticated(&self) -> bool {
        self.class == Class::Unauthenticated
    }

    /// Whom the connection is counted against, if anyone.
    pub(crate) fn principal(&self) -> Option<Principal> {
        (self.class != Class::Uncounted).then_some(self.principal)
    }

    pub(crate) fn share(&self) -> Option<Share> {
        *self.share.lock()
    }

    /// A function that gives the connection's share of the threads, as it then is.
    pub fn watch_share(&self) -> impl Fn() -> Option<Share> + use<> {
        let share = self.share.clone();
        move || *share.lock()
    }

    pub(crate) fn stop_counting(&mut self) {
        match std::mem::replace(&mut self.class, Class::Uncounted) {
            Class::Unauthenticated => {
                _ = self.limiter.counts.lock().unauthenticated.remove(self.principal, self.number)
            }
            Class::Client => _ = self.limiter.counts.lock().clients.remove(self.principal, self.number),
            Class::Uncounted => {}
        }
        self.descriptor = None;
        self.activity = None;
        *self.share.lock() = None;
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.stop_counting();
    }
}
