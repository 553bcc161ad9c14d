//! The other servers that this one shares leases with: connections to them, keepalives, and failure detection.

mod keepalive;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::Cause;
use protocol::{Addr, Incarnation, LeaseId, ReplicaSlot};
use rpc::{Connection, Identity, Pool};
use runtime::{Instant, Task};
use tokio::sync::watch;

pub(crate) use self::keepalive::KeepaliveMode;
use self::keepalive::KeepaliveSchedule;
use crate::Config;
use crate::peak::Peak;
use crate::replica::Replica;
use crate::server::Server;

/// Leases share this many connections to a peer. Each is read by one core, and holds up only its own leases.
const LANES: usize = 4;

/// The half-life of the slowest recent keepalive reply, by which the timeout is lengthened.
const SLOW_REPLY_HALF_LIFE: Duration = Duration::from_secs(5);

pub(crate) struct Peers {
    identity: Identity,
    keepalive_interval: Duration,
    detector: Arc<Mutex<FailureDetector>>,
    peers: Mutex<BTreeMap<Incarnation, Weak<Peer>>>,
}

/// Which of the connections to a peer a lease's batches take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Lane(usize);

impl Lane {
    pub const SHARED: Self = Self(0);

    /// Files of small records go together, so that one packet carries the batches of many.
    pub fn of(lease: LeaseId, has_small_records: bool) -> Self {
        if has_small_records { Self::SHARED } else { Self(lease.file.0 as usize % LANES) }
    }
}

/// Another server process. It is watched for as long as some lease holds on to it.
pub(crate) struct Peer {
    link: Arc<Link>,
    _keepalive: Task,
}

struct Link {
    addr: Addr,
    incarnation: Incarnation,
    identity: Identity,
    /// The connections for small calls, which must never queue behind batches.
    control: Pool,
    lanes: Mutex<[Option<Connection>; LANES]>,
    /// Why the peer is suspected. It is sent again after every keepalive that fails.
    failure: watch::Sender<Cause>,
    schedule: KeepaliveSchedule,
}

/// An adaptive timeout for keepalives. Under overload every reply is late, and a fixed timeout would end lease after
/// lease, each time adding to the load.
struct FailureDetector {
    timeout_min: Duration,
    slowest_reply: Peak,
}

impl FailureDetector {
    /// A busy peer gets half as long. A backlog is growing meanwhile, and there are many recent replies to go by.
    fn timeout(&self, is_busy: bool, now: Instant) -> Duration {
        self.timeout_min / if is_busy { 2 } else { 1 } + 2 * self.slowest_reply.at(now)
    }

    fn note_reply(&mut self, took: Duration, now: Instant) {
        self.slowest_reply.note(took.min(4 * self.timeout_min), now);
    }
}

impl Peers {
    pub fn new(identity: Identity, config: &Config) -> Self {
        let detector = FailureDetector {
            timeout_min: config.silence_timeout,
            slowest_reply: Peak::new(SLOW_REPLY_HALF_LIFE),
        };
        let detector = Arc::new(Mutex::new(detector));
        Self { identity, keepalive_interval: config.keepalive_interval, detector, peers: Mutex::default() }
    }

    pub fn get(&self, slot: &ReplicaSlot) -> Arc<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(&slot.incarnation).and_then(Weak::upgrade) {
            return peer;
        }
        let link = Arc::new(Link {
            addr: slot.addr.clone(),
            incarnation: slot.incarnation,
            identity: self.identity.clone(),
            control: Pool::new(self.identity.clone()),
            lanes: Mutex::default(),
            failure: watch::Sender::new(Cause::Silent),
            schedule: KeepaliveSchedule::new(self.keepalive_interval),
        });
        let keepalive = Task::spawn(link.clone().keep_alive(self.detector.clone()));
        let peer = Arc::new(Peer { link, _keepalive: keepalive });
        peers.retain(|_, peer| peer.strong_count() > 0);
        peers.insert(slot.incarnation, Arc::downgrade(&peer));
        peer
    }
}

impl Peer {
    pub fn control(&self) -> Connection {
        self.link.schedule.note_need();
        self.link.control.get(&self.link.addr)
    }

    pub fn lane(&self, Lane(number): Lane) -> Connection {
        let lane = &mut self.link.lanes.lock()[number];
        lane.take_if(|connection| connection.is_closed());
        lane.get_or_insert_with(|| Connection::open(self.link.addr.clone(), self.link.identity.clone()))
            .clone()
    }
}

impl Link {
    async fn keep_alive(self: Arc<Self>, detector: Arc<Mutex<FailureDetector>>) {
        loop {
            let connection = self.control.get(&self.addr);
            if self.ping(&connection, &detector).await {
                tokio::select! {
                    biased;
                    _ = connection.closed() => self.notify_failure(Cause::Gone),
                    () = self.schedule.until_due() => {}
                }
            } else {
                connection.close("no answer to a keepalive");
                runtime::sleep(self.schedule.interval).await;
            }
        }
    }

    /// Sends one keepalive, and returns whether it was answered. It signals a failure as soon as the reply is overdue,
    /// but waits as long again to learn if it was merely late.
    async fn ping(&self, connection: &Connection, detector: &Mutex<FailureDetector>) -> bool {
        // Silence is counted in slices, so that a pause of our own counts as only one of them.
        const SLICES: u32 = 5;
        let slice = detector.lock().timeout(self.schedule.is_busy(), runtime::now()) / SLICES;
        let mut reply = pin!(connection.send(&Ping, &[]));
        for waited in 0..2 * SLICES {
            if waited == SLICES {
                self.notify_failure(Cause::Silent);
            }
            match runtime::timeout(slice, &mut reply).await {
                Ok(Ok((incarnation, _))) if incarnation == self.incarnation => {
                    detector.lock().note_reply(slice * waited, runtime::now());
                    return true;
                }
                Ok(_) => {
                    self.notify_failure(Cause::Gone);
                    break;
                }
                // If a packet was lost, another shows TCP the gap at once. Its own timer would take 200 ms.
                Err(runtime::Elapsed) => drop(connection.send(&Ping, &[])),
            }
        }
        false
    }

    fn notify_failure(&self, cause: Cause) {
        // These connections may be stuck in TCP's back-off long after the peer returns, so later leases open their own.
        *self.lanes.lock() = Default::default();
        self.failure.send_replace(cause);
    }
}

pub(crate) async fn watch(server: Arc<Server>, replica: Arc<Replica>, peer: Arc<Peer>, mode: KeepaliveMode) {
    tokio::select! {
        biased;
        () = report_failures(&server, &replica, &peer) => {}
        _ = peer.link.schedule.track_lease(&replica, mode) => {}
    }
}

/// Reports the peer's failures to the coordinator, until a report gets through. Appends carry on meanwhile, in case it
/// is a false alarm and the coordinator is unreachable.
async fn report_failures(server: &Server, replica: &Replica, peer: &Peer) {
    let mut failure = peer.link.failure.subscribe();
    while failure.changed().await.is_ok() && !replica.is_fenced() {
        let cause = *failure.borrow_and_update();
        if server.report_failure(replica.lease, peer.link.incarnation, cause).await.is_ok() {
            return;
        }
    }
}
