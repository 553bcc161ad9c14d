//! Telling a lease's writers where to go as soon as it is handed over.
//!
//! A writer with a record or two a second would otherwise find that out from the refusal of its next one, and then perhaps wait
//! for a handshake too. Told in advance, it does both between two records. One that misses the notice is refused as before.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use protocol::level::{Added, Feature};
use protocol::messages::data::Append;
use protocol::messages::guides::LeaseMoved;
use protocol::messages::layout::AwaitLease;
use protocol::{LeaseId, Principal};
use rpc::{Listener, Responder};

use crate::guide::await_offers;
use crate::server::Server;

/// The leader splits a lease long before it has this many clients.
const LISTENERS_MAX: usize = 4096;
/// How many long polls for the successors are made. A hand-over that takes longer has sent its writers to ask for themselves.
const POLLS_MAX: usize = 3;
/// Notices go this many at a time. If each may cost a handshake, they go one at a time for each successor, so that a writer which
/// has a record to send finds no queue of those.
const NOTICES_PER_PAUSE: usize = 64;
const PAUSE: Duration = Duration::from_millis(1);

/// The connections that have appended under one lease.
#[derive(Default)]
pub(crate) struct Audience {
    /// By the connection's label.
    listeners: BTreeMap<u64, Listener>,
    prune_at: usize,
    /// Whom the leader is asked for.
    latest: Option<Principal>,
}

impl Audience {
    pub fn add(&mut self, label: u64, responder: &Responder<Append>) {
        self.latest = Some(responder.principal());
        if self.listeners.contains_key(&label) || !responder.level().has(Feature::Guides) {
            return;
        }
        if self.listeners.len() >= self.prune_at {
            self.listeners.retain(|_, listener| listener.is_open());
            self.prune_at = 2 * self.listeners.len() + 16;
        }
        if self.listeners.len() < LISTENERS_MAX {
            self.listeners.insert(label, responder.listener());
        }
    }

    /// Waits for the successors of a lease that is being handed over, and tells its writers of them.
    pub async fn tell_successors(self, server: Arc<Server>, past: LeaseId) {
        let Some(principal) = self.latest.filter(|_| self.listeners.values().any(Listener::is_open)) else {
            return;
        };
        let request = AwaitLease { file: past.file, past: past.version };
        for _ in 0..POLLS_MAX {
            match await_offers(server.clone(), past, None, request.clone(), principal).await {
                Ok(offers) if offers.is_empty() => {}
                Ok(offers) => return self.tell(&server, &LeaseMoved { added: Added, past, offers }).await,
                Err(_) => return,
            }
        }
    }

    async fn tell(&self, server: &Server, notice: &LeaseMoved) {
        runtime::cover("a primary tells its writers of its lease's successors");
        let stays_here = notice.offers.iter().all(|offer| offer.lease.primary().addr == server.addr);
        let at_once = if stays_here { NOTICES_PER_PAUSE } else { notice.offers.len() };
        for listeners in Vec::from_iter(self.listeners.values()).chunks(at_once) {
            listeners.iter().for_each(|listener| listener.tell(notice));
            runtime::sleep(PAUSE).await;
        }
    }
}
