//! Keeping room for nodes and operators in an accept queue that strangers are filling.
//!
//! While the queue is too long, the kernel takes only callers whose first packet has a pass, which comes from the node key.

use std::time::Duration;

use protocol::NodeKey;
use runtime::Instant;
use runtime::net::{AcceptQueue, Listener, Pass};

use crate::handshake::opening_with_proof;

/// A queue that has been longer than `SHORT_QUEUE` for this long holds a flood, and not a crowd that arrived together.
const BURST_TIMEOUT: Duration = Duration::from_secs(1);
const SHORT_QUEUE: usize = 16;
/// How many of a flood's connections a node's may have to wait behind.
const FLOODED_QUEUE_MAX: usize = 256;

pub(crate) struct Gate {
    pass: Pass,
    is_closed: bool,
    long_since: Option<Instant>,
}

/// First bytes that begin with the pass, and go on as any proof of the node key does.
pub(crate) fn opening_with_pass(key: NodeKey) -> Vec<u8> {
    let secret = key.sign(b"the accept queue");
    opening_with_proof(key, u64::from_le_bytes(*secret.first_chunk().expect("a hash is longer")))
}

impl Gate {
    pub fn new(key: NodeKey) -> Self {
        let pass = *opening_with_pass(key).first_chunk().expect("a proof is longer");
        Self { pass, is_closed: false, long_since: None }
    }

    /// To be called before each accept, so that the gate is never closed on an empty queue.
    pub fn adjust(&mut self, listener: &dyn Listener) {
        let should_close = listener.accept_queue().is_ok_and(|queue| self.is_too_long(queue));
        if should_close != self.is_closed {
            match listener.admit_only(should_close.then_some(self.pass)) {
                Ok(()) => self.is_closed = should_close,
                Err(error) => tracing::debug!(%error, "can't filter new connections"),
            }
        }
    }

    fn is_too_long(&mut self, AcceptQueue { len, capacity }: AcceptQueue) -> bool {
        if len <= SHORT_QUEUE {
            self.long_since = None;
            return false;
        }
        let is_flooded = self.long_since.get_or_insert_with(runtime::now).elapsed() >= BURST_TIMEOUT;
        let len_max = (capacity / 4 * 3).min(if is_flooded { FLOODED_QUEUE_MAX } else { usize::MAX });
        // Changing the filter costs more than an accept, so the gate opens at a shorter queue than it closes at.
        len > if self.is_closed { len_max / 4 * 3 } else { len_max }
    }
}
