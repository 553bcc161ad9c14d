//! The other servers that this one shares leases with: connections to them, keepalives, and failure detection.

mod keepalive;
pub mod watching;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::heartbeat::Cause;
use protocol::{Incarnation, LeaseId, ReplicaSlot};
use rpc::{Connection, Identity, Keepalive, Pool};
use runtime::{FailureDetector, Task};
use tokio::sync::watch;

pub(crate) use self::keepalive::KeepaliveMode;
use self::keepalive::KeepaliveSchedule;
use crate::Config;

/// Leases share this many connections to a peer. Each is read by one core, and holds up only its own leases.
const LANES: usize = 4;

/// An unanswered keepalive is repeated this many times before the peer is late.
const TICKS_PER_TIMEOUT: u32 = 6;

/// How long a peer whose machine has accepted a new connection has to answer the first keepalive on it. That connection
/// waits to be accepted behind those of clients, who hear of a new lease when we do.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(700);

pub(crate) struct Peers {
    identity: Identity,
    keepalive_interval: Duration,
    silence_timeout: Duration,
    peers: Mutex<BTreeMap<Incarnation, Weak<Peer>>>,
}

/// Which of the connections to a peer a lease's batches take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Lane(usize);

impl Lane {
    /// Files of small records go together, so that one packet carries the batches of many.
    pub const SHARED: Self = Self(0);
    /// So do the other files while their server works in turns, unless it has a backlog.
    pub const CROWD: Self = Self(1);

    pub fn of(lease: LeaseId) -> Self {
        Self(lease.file.0 as usize % LANES)
    }
}

/// Another server process. It is watched for as long as some lease holds on to it.
pub(crate) struct Peer {
    link: Arc<Link>,
    _keepalive: Task,
}

struct Link {
    /// Any of its replicas, for the address and the incarnation.
    peer: ReplicaSlot,
    identity: Identity,
    /// The connections for small calls, which must never queue behind batches.
    control: Pool,
    lanes: Mutex<[Option<Connection>; LANES]>,
    /// Why the peer is suspected, if it is. That is sent again for as long as it lasts.
    failure: watch::Sender<Option<Cause>>,
    schedule: KeepaliveSchedule,
    /// The peer's batches and its replies to ours, which show as well as a keepalive does that it is alive.
    messages: Arc<AtomicU64>,
}

impl Peers {
    pub fn new(identity: Identity, config: &Config) -> Self {
        let &Config { keepalive_interval, silence_timeout, .. } = config;
        Self { identity, keepalive_interval, silence_timeout, peers: Mutex::default() }
    }

    pub fn get(&self, slot: &ReplicaSlot) -> Arc<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(&slot.incarnation).and_then(Weak::upgrade) {
            return peer;
        }
        let link = Arc::new(Link {
            peer: slot.clone(),
            identity: self.identity.clone(),
            control: Pool::new(self.identity.clone()),
            lanes: Mutex::default(),
            failure: watch::Sender::new(None),
            schedule: KeepaliveSchedule::new(self.keepalive_interval),
            messages: Arc::default(),
        });
        let detector = FailureDetector::new(self.silence_timeout, self.silence_timeout / TICKS_PER_TIMEOUT);
        let keepalive = Task::spawn(link.clone().keep_alive(detector));
        let peer = Arc::new(Peer { link, _keepalive: keepalive });
        peers.retain(|_, peer| peer.strong_count() > 0);
        peers.insert(slot.incarnation, Arc::downgrade(&peer));
        peer
    }
}

impl Peer {
    pub fn control(&self) -> Connection {
        self.link.schedule.note_need();
        self.link.control.get(&self.link.peer.addr)
    }

    pub fn count_batch(&self) {
        self.link.messages.fetch_add(1, Ordering::Relaxed);
    }

    pub fn lane(&self, Lane(number): Lane) -> Connection {
        let lane = &mut self.link.lanes.lock()[number];
        lane.take_if(|connection| connection.is_closed());
        let Link { peer, identity, messages, .. } = &*self.link;
        lane.get_or_insert_with(|| {
            Connection::open(peer.addr.clone(), identity.clone()).count_replies_in(messages.clone())
        })
        .clone()
    }
}

impl Link {
    async fn keep_alive(self: Arc<Self>, mut detector: FailureDetector) {
        loop {
            if self.ping(&mut detector).await {
                self.failure.send_if_modified(|failure| failure.take().is_some());
                let connection = self.control.get(&self.peer.addr);
                tokio::select! {
                    biased;
                    _ = connection.closed() => self.notify_failure(Cause::Gone),
                    () = self.schedule.until_due() => {}
                }
            } else {
                self.notify_failure(Cause::Gone);
                runtime::sleep(self.schedule.interval).await;
            }
        }
    }

    /// Waits for a keepalive's answer, however long that takes. Returns `false` if the process has gone.
    async fn ping(&self, detector: &mut FailureDetector) -> bool {
        let other_messages = || self.messages.load(Ordering::Relaxed);
        let mut keepalive =
            Keepalive::send(&self.control, &self.peer, detector).with_other_messages(&other_messages);
        loop {
            match keepalive.next().await {
                Ok(()) => return true,
                Err(Cause::Gone) => return false,
                Err(_) if keepalive.is_opening_within(FIRST_ANSWER_TIMEOUT) => {}
                // Only a busy lease is in a hurry, since its backlog grows meanwhile.
                Err(Cause::Late) if !self.schedule.is_busy() => {}
                Err(cause) => self.notify_failure(cause),
            }
        }
    }

    fn notify_failure(&self, cause: Cause) {
        // These connections may be stuck in TCP's back-off long after the peer returns, so later leases open their own.
        *self.lanes.lock() = Default::default();
        self.failure.send_replace(Some(cause));
    }
}
