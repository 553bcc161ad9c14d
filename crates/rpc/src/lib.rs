//! Calls between nodes and clients: many at a time over one connection, and delivered in the order sent.

mod budget;
mod caller;
mod connection;
mod coordinators;
mod credentials;
mod door;
mod file_tokens;
mod handshake;
mod inbox;
mod outbox;
mod pool;
mod replies;
mod router;
mod server;
mod turns;
mod visit;
mod wire;

use protocol::{Addr, Refusal};

pub use connection::{Connection, Pending};
pub use coordinators::Coordinators;
pub use credentials::{Credentials, Guard, Shield};
pub use door::{Door, Limits, Place};
pub use file_tokens::FileTokens;
pub use handshake::Identity;
pub use outbox::Payload;
pub use pool::Pool;
pub use protocol::Principal;
pub use replies::{Call, Charge, Responder};
pub use router::{InOrder, Router};
pub use server::{serve, turn_away_during};
pub use turns::{Turn, Turns, WeakMap};
pub use visit::{Visit, Visitor};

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
        matches!(self, Self::Lost { .. } | Self::Refused(Refusal::InDoubt))
    }
}
