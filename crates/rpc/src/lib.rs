//! Calls between nodes and clients: many at a time over one connection, and delivered in the order sent.

mod accepted;
pub mod audit;
mod callee;
mod coalesce;
mod connection;
mod cork;
mod credentials;
mod fair_queue;
mod gate;
mod handshake;
mod held_polls;
mod inbox;
mod incoming;
mod keepalive;
mod levels;
mod limiter;
mod memory_budget;
mod node_proof;
mod notices;
mod old_clients;
mod outbox;
mod peer;
mod pool;
mod reach;
mod replies;
mod router;
mod scheduler;
mod server;
mod socket_writer;
mod unpackers;
mod weak_map;

use protocol::{Addr, Refusal};

pub use accepted::Accepted;
pub use callee::Callee;
pub use coalesce::Coalescer;
pub use connection::{Connection, Pending};
pub use cork::corked;
pub use credentials::{AuthorizationSource, Authorizer, Credentials, TransportSecurity};
pub use fair_queue::{FairQueue, Turn};
pub use handshake::{HANDSHAKE_TIMEOUT, Identity, knock};
pub use held_polls::HeldPolls;
pub use keepalive::{GRACE, Keepalive};
pub use limiter::{ConnectionLimiter, ConnectionPermit, Limits};
pub use memory_budget::{Account, MemoryBudget, Reservation, StallTimer};
pub use notices::Listener;
pub use outbox::Payload;
pub use peer::{HttpConnection, Peer};
pub use pool::Pool;
pub use protocol::Principal;
pub use reach::check_reach;
pub use replies::{Call, Charge, Responder};
pub use router::{InOrder, Router};
pub use scheduler::{Scheduler, Share, current_principal};
pub use server::{serve, serve_during_start};
pub use unpackers::Unpackers;
pub use weak_map::WeakMap;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The request certainly wasn't sent.
    #[error("can't reach {addr}: {reason}")]
    Unreachable { addr: Addr, reason: String },
    /// The request may or may not have arrived.
    #[error("no answer from {addr}: {reason}")]
    Lost { addr: Addr, reason: String },
}

impl CallError {
    /// Whether the request may have taken effect all the same.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self, Self::Lost { .. } | Self::Refused(Refusal::InDoubt | Refusal::Unconfirmed(..)))
    }
}
