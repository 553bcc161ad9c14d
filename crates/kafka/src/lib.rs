//! Kafka's protocol, as a way into ordinary files.
//!
//! A topic is a file, or a directory of files named 0, 1, 2 and so on. An offset is a record's number. No gateway owns a
//! partition, so any number of gateways can serve one cluster, and any of them can be killed.

mod admin;
mod api;
mod connection;
mod errors;
mod fetch;
mod groups;
mod metadata;
mod port;
mod produce;
mod reach;
mod recent;
mod registry;
mod sasl;
mod session;
mod stats;
mod topics;
mod wire;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use client::RelayedRequest;
use kafka_protocol::protocol::StrBytes;
use protocol::messages::fences::SenderId;
use protocol::{Addr, FilePath};
use rpc::{Account, MemoryBudget, Scheduler};
use tls::Certificate;
use tokio::sync::watch;

pub use crate::port::Port;
// For the fuzzer.
#[doc(hidden)]
pub use crate::produce::Batch;
use crate::registry::Registry;
use crate::session::{Session, Sessions};
pub use crate::stats::Stats;

#[derive(Clone, Debug)]
pub struct StartOptions {
    pub listen: Addr,
    /// The address that clients are told to connect to. By default it is the one that is bound.
    pub advertise: Option<Addr>,
    pub coordinators: Vec<Addr>,
    /// With one, the port speaks only TLS, and every connection must show a token by SASL PLAIN.
    pub certificate: Option<Certificate>,
    pub config: Config,
}

#[derive(Clone, Debug)]
pub struct Config {
    /// The directory whose entries are the topics.
    pub root: FilePath,
    /// The largest request.
    pub request_bytes: usize,
    /// What requests, replies and reads under way may hold between them.
    pub memory_bytes: usize,
    pub connections: rpc::Limits,
    /// A connection with no request under way is closed after this long.
    pub idle_timeout: Duration,
    /// How long a client may take to send the rest of a request, or to take a reply.
    pub transfer_timeout: Duration,
    /// The settings of each token's client of the cluster.
    pub client: client::Config,
    /// How that client shows its token.
    pub credentials_for: fn(&protocol::Token) -> rpc::Credentials,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            root: "/queues".parse().expect("it is a path"),
            request_bytes: 100 << 20,
            memory_bytes: 512 << 20,
            connections: rpc::Limits { clients: 8192, ..rpc::Limits::default() },
            idle_timeout: Duration::from_secs(600),
            transfer_timeout: Duration::from_secs(60),
            client: client::Config { reads_ahead: 2, ..client::Config::default() },
            credentials_for: tls::for_token,
        }
    }
}

/// What every connection shares.
pub struct Broker {
    pub config: Config,
    pub registry: Registry,
    certificate: Option<Certificate>,
    sessions: Sessions,
    groups: groups::Groups,
    claims: groups::Claims,
    /// The fetches that have been refused once, for a loss that lies ahead of them.
    warned: parking_lot::Mutex<recent::Recent<()>>,
    producers: produce::Producers,
    /// Half of the memory is for requests, and half for replies and what is read for them. So no consumer holds a producer up.
    memory: Arc<MemoryBudget>,
    fetch_memory: Arc<fetch::FetchMemory>,
    /// Backlogs and long replies take turns on the threads, and everything else goes ahead of them.
    scheduler: Scheduler,
    meter: stats::Meter,
    leaving: watch::Sender<bool>,
}

impl Broker {
    /// Returns once the gateway has begun to stop. A handler that waits for long should answer then.
    pub async fn until_leaving(&self) {
        _ = self.leaving.subscribe().wait_for(|leaving| *leaving).await;
    }
}

/// What a handler knows besides its request.
#[derive(Clone)]
pub struct Context {
    pub broker: Arc<Broker>,
    pub session: Arc<Session>,
    pub peer: IpAddr,
    /// A random id of the connection.
    pub connection: u64,
    connected_at: runtime::Instant,
    /// The gateway's latest tenure in the registry when the connection was made.
    connected_in_tenure: u64,
    /// The version of the request, and so of its response.
    pub version: i16,
    pub client_id: StrBytes,
    /// The reads that its connection keeps open.
    feeds: Arc<fetch::Feeds>,
    /// The batches that have failed on its connection.
    failures: Arc<produce::Failures>,
    /// A batch on its connection has timed out while the gateway was out of touch with the leader.
    has_timed_out_in_lapse: Arc<AtomicBool>,
    /// When the request may have been sent, which is before it was read if this gateway has been away (S25).
    date: runtime::Instant,
    /// It may have waited for so long that its client has gone on through another gateway.
    is_stale: bool,
    /// Until when the changes that its connection has had answered keep the next one alive.
    changes_deadline: Arc<parking_lot::Mutex<runtime::Instant>>,
    /// Its connection's last heartbeat during a lapse was accepted.
    has_excused_heartbeat: Arc<AtomicBool>,
}

/// A client waits for about this long by default.
const CHANGES_TIME_MAX: Duration = Duration::from_secs(30);

impl Context {
    /// Runs `work` with its changes fenced (S25). A client may give up on one without closing its connection, so it expires soon
    /// after its date, or after the change ahead of it.
    async fn make_changes<T>(&self, work: impl Future<Output = T>) -> T {
        let limit = self.date + CHANGES_TIME_MAX;
        let deadline = limit.min(*self.changes_deadline.lock()).max(self.date + RelayedRequest::PATIENCE);
        let request = RelayedRequest::new(&self.broker.registry.absences, None, self.date, deadline)
            .extendable_to(limit);
        let output = request.carry_out(work).await;
        let changes_deadline = &mut *self.changes_deadline.lock();
        *changes_deadline = request.deadline().max(*changes_deadline);
        output
    }

    /// The client, as well as any gateway can tell it from others.
    fn sender(&self) -> SenderId {
        let token = self.session.token.map_or(0, |it| it.0).to_le_bytes();
        let address = match self.peer {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        SenderId::of([&token, &address.octets(), self.client_id.as_bytes()])
    }

    /// Whom the request's memory is charged to.
    pub fn account(&self) -> Account {
        Account { principal: self.session.principal(self.peer), file: None }
    }
}
