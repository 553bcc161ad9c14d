//! The other servers that this one shares leases with: connections to them, and keepalives.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::Cause;
use protocol::{Addr, Incarnation, LeaseId, Seat};
use rpc::{Connection, Identity, Pool};
use runtime::{Instant, Task};
use tokio::sync::{Notify, watch};

use crate::Tuning;
use crate::peak::Peak;
use crate::replica::Replica;
use crate::server::Server;

/// Leases share this many connections to a peer. Each is read by one core, and holds up only its own leases.
const LANES: usize = 4;

/// How fast the memory of a slow reply fades.
const HALF_LIFE: Duration = Duration::from_secs(5);

/// A lull begins when no lease has needed a peer for this many keepalive intervals.
const LULL_INTERVALS: u32 = 10;
/// In a lull, keepalives are this many times as far apart.
const LULL_SLOWDOWN: u32 = 50;

/// A lease that takes this many records in each keepalive interval has its peers asked as many times. The silence
/// is then noticed sooner, and the keepalives are still fewer than its batches.
const BUSY_FACTOR: u32 = 4;

pub(crate) struct Peers {
    identity: Identity,
    keepalive_interval: Duration,
    tolerance: Arc<Mutex<Tolerance>>,
    peers: Mutex<BTreeMap<Incarnation, Weak<Peer>>>,
}

/// Which of the connections to a peer a lease's batches take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Lane(usize);

impl Lane {
    /// Files of small records go together, so that one packet carries the batches of many.
    pub fn of(lease: LeaseId, has_small_records: bool) -> Self {
        Self(if has_small_records { 0 } else { lease.file.0 as usize % LANES })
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
    /// Small calls, which must never queue behind batches.
    control: Pool,
    lanes: Mutex<[Option<Connection>; LANES]>,
    /// Sent again after every keepalive that fails.
    trouble: watch::Sender<Cause>,
    lull: Duration,
    last_needed: Mutex<Instant>,
    needed_again: Notify,
    busy_until: Mutex<Instant>,
    /// Each [`Vigil::Always`] holds a clone.
    always_needed: Arc<()>,
}

/// How much silence is suspicious. Under overload every reply is late, and a fixed time would end lease after
/// lease, each time adding to the load.
struct Tolerance {
    least: Duration,
    slowest_reply: Peak,
}

impl Tolerance {
    fn silence(&self, now: Instant) -> Duration {
        self.least + 2 * self.slowest_reply.at(now)
    }

    fn note_reply(&mut self, took: Duration, now: Instant) {
        self.slowest_reply.note(took.min(4 * self.least), now);
    }
}

impl Peers {
    pub fn new(identity: Identity, tuning: &Tuning) -> Self {
        let tolerance = Tolerance { least: tuning.silence_time, slowest_reply: Peak::new(HALF_LIFE) };
        let tolerance = Arc::new(Mutex::new(tolerance));
        Self { identity, keepalive_interval: tuning.keepalive_interval, tolerance, peers: Mutex::default() }
    }

    pub fn get(&self, seat: &Seat) -> Arc<Peer> {
        let mut peers = self.peers.lock();
        if let Some(peer) = peers.get(&seat.incarnation).and_then(Weak::upgrade) {
            return peer;
        }
        let link = Arc::new(Link {
            addr: seat.addr.clone(),
            incarnation: seat.incarnation,
            identity: self.identity.clone(),
            control: Pool::new(self.identity.clone()),
            lanes: Mutex::default(),
            trouble: watch::Sender::new(Cause::Silent),
            lull: self.keepalive_interval * LULL_INTERVALS,
            last_needed: Mutex::new(runtime::now()),
            needed_again: Notify::new(),
            busy_until: Mutex::new(Instant::BOOT),
            always_needed: Arc::default(),
        });
        let keepalive = Task::spawn(link.clone().keep_alive(self.keepalive_interval, self.tolerance.clone()));
        let peer = Arc::new(Peer { link, _keepalive: keepalive });
        peers.retain(|_, peer| peer.strong_count() > 0);
        peers.insert(seat.incarnation, Arc::downgrade(&peer));
        peer
    }
}

impl Peer {
    pub fn control(&self) -> Connection {
        self.link.note_need();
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
    async fn keep_alive(self: Arc<Self>, interval: Duration, tolerance: Arc<Mutex<Tolerance>>) {
        loop {
            let connection = self.control.get(&self.addr);
            if self.ping(&connection, &tolerance).await {
                tokio::select! {
                    biased;
                    _ = connection.closed() => self.raise(Cause::Gone),
                    () = self.until_due(interval) => {}
                }
            } else {
                connection.close("no answer to a keepalive");
                runtime::sleep(interval).await;
            }
        }
    }

    /// Waits for the next keepalive's turn. The first need after a lull gets one at once, so a silent peer holds
    /// that append up no longer than any other.
    async fn until_due(&self, interval: Duration) {
        if runtime::now() < *self.busy_until.lock() {
            return runtime::sleep(interval / BUSY_FACTOR).await;
        }
        if Arc::strong_count(&self.always_needed) > 1 || self.last_needed.lock().elapsed() < self.lull {
            return runtime::sleep(interval).await;
        }
        runtime::probe("keepalives slow down for an unused lease");
        let _ = runtime::timeout(interval * LULL_SLOWDOWN, self.needed_again.notified()).await;
    }

    fn note_need(&self) {
        let now = runtime::now();
        if now - std::mem::replace(&mut *self.last_needed.lock(), now) >= self.lull {
            self.needed_again.notify_one();
        }
    }

    /// Raises trouble as soon as the reply is overdue, but waits as long again to learn if it was merely late.
    async fn ping(&self, connection: &Connection, tolerance: &Mutex<Tolerance>) -> bool {
        // Silence is counted in slices, so that a pause of our own counts as only one of them.
        const SLICES: u32 = 5;
        let slice = tolerance.lock().silence(runtime::now()) / SLICES;
        let mut reply = pin!(connection.send(&Ping, &[]));
        for waited in 0..2 * SLICES {
            if waited == SLICES {
                self.raise(Cause::Silent);
            }
            match runtime::timeout(slice, &mut reply).await {
                Ok(Ok((incarnation, _))) if incarnation == self.incarnation => {
                    tolerance.lock().note_reply(slice * waited, runtime::now());
                    return true;
                }
                Ok(_) => {
                    self.raise(Cause::Gone);
                    break;
                }
                Err(runtime::Elapsed) => {}
            }
        }
        false
    }

    fn raise(&self, cause: Cause) {
        // These may be stuck in TCP's back-off long after the peer returns, so later leases open their own.
        *self.lanes.lock() = Default::default();
        self.trouble.send_replace(cause);
    }
}

/// When a lease has a peer watched closely.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Vigil {
    WhileInUse,
    /// An append to a silent primary is seen by nobody, so one secondary can't wait for that.
    Always,
}

pub(crate) async fn watch(server: Arc<Server>, replica: Arc<Replica>, peer: Arc<Peer>, vigil: Vigil) {
    let keeping_vigil = async {
        let _held = (vigil == Vigil::Always).then(|| peer.link.always_needed.clone());
        loop {
            let (used, (index, before)) = (replica.next_sync(), replica.open_chunk());
            peer.link.note_need();
            runtime::sleep(peer.link.lull / 2).await;
            let (later_index, after) = replica.open_chunk();
            if later_index > index || after.records - before.records >= BUSY_FACTOR * LULL_INTERVALS / 2 {
                *peer.link.busy_until.lock() = runtime::now() + peer.link.lull;
            }
            used.await;
        }
    };
    tokio::select! {
        biased;
        () = accuse_in_trouble(&server, &replica, &peer) => {}
        () = keeping_vigil => {}
    }
}

/// Appends carry on meanwhile, in case it is a false alarm and the coordinator is away.
async fn accuse_in_trouble(server: &Server, replica: &Replica, peer: &Peer) {
    let mut trouble = peer.link.trouble.subscribe();
    while trouble.changed().await.is_ok() && !replica.is_fenced() {
        let cause = *trouble.borrow_and_update();
        if server.accuse(replica.lease, peer.link.incarnation, cause).await.is_ok() {
            return;
        }
    }
}
