//! Asking chunkservers where the coordinators are, when every one that a caller knew may have been replaced.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::Addr;
use protocol::messages::members::GetMembers;
use rpc::{Connection, Identity};
use runtime::{Instant, Task};

use crate::members::Members;

const SERVERS_MAX: usize = 8;
/// It is longer than an election, so that no ordinary change of leader sends every client to a chunkserver.
const ASK_DELAY: Duration = Duration::from_secs(3);
const ASK_INTERVAL: Duration = Duration::from_secs(2);

/// The chunkservers that a caller has met last. Heartbeats keep their lists of members up to date.
pub(crate) struct Servers {
    identity: Identity,
    known: VecDeque<Addr>,
    /// When to ask the next, if no leader has answered by then.
    ask_at: Option<Instant>,
    asking: Option<Task>,
}

impl Servers {
    pub fn new(identity: Identity) -> Self {
        Self { identity, known: VecDeque::new(), ask_at: None, asking: None }
    }

    pub fn learn(&mut self, addr: &Addr) {
        if !self.known.contains(addr) {
            self.known.truncate(SERVERS_MAX - 1);
            self.known.push_front(addr.clone());
        }
    }

    pub fn knows_any(&self) -> bool {
        !self.known.is_empty()
    }

    pub fn handle_leader_found(&mut self) {
        (self.ask_at, self.asking) = (None, None);
    }

    /// Once the leader has been missing for a while, this asks each server in turn, and adds its answer to `members`.
    pub fn handle_leader_missing(&mut self, members: &Arc<Mutex<Members>>) {
        let now = runtime::now();
        if now < *self.ask_at.get_or_insert(now + ASK_DELAY) {
            return;
        }
        let Some(server) = self.known.pop_front() else { return };
        let (connection, members) =
            (Connection::open(server.clone(), self.identity.clone()), members.clone());
        self.known.push_back(server);
        self.ask_at = Some(now + ASK_INTERVAL);
        self.asking = Some(Task::spawn(async move {
            if let Ok(addrs) = connection.call(&GetMembers, ASK_INTERVAL).await {
                members.lock().learn(&addrs);
            }
        }));
    }
}
