//! Pinging a primary, and telling the leader if it is out of reach.
//!
//! When a server stops, every lease of it stalls at once, in every client. So all of a client's leases on one server share
//! a ping, and take turns to report it.

use coordinator_client::Purpose;
use protocol::messages::heartbeat::Cause;
use protocol::messages::layout::CannotReach;
use protocol::{LeaseId, ReplicaSlot};
use rpc::Keepalive;
use runtime::{FailureDetector, Instant};
use tokio::sync::Mutex;

use crate::Client;

/// What a client's stalled leases on one server share.
#[derive(Default)]
pub struct PrimaryCheck {
    /// Locked while a ping is under way.
    last_ping: Mutex<Option<Ping>>,
    reporting: Mutex<()>,
}

#[derive(Clone, Copy)]
struct Ping {
    ended_at: Instant,
    was_answered: bool,
}

impl PrimaryCheck {
    /// Whether the primary answers a ping. One that is under way, or has only just ended, will do.
    pub async fn answers(
        &self,
        client: &Client,
        primary: &ReplicaSlot,
        detector: &mut FailureDetector,
    ) -> bool {
        let asked_at = runtime::now();
        let mut last_ping = self.last_ping.lock().await;
        if let Some(ping) = last_ping.filter(|ping| ping.ended_at + client.config().stall_timeout > asked_at)
        {
            return ping.was_answered;
        }
        let mut keepalive = Keepalive::send(&client.shared.control, primary, detector);
        let mut outcome = keepalive.next().await;
        if outcome == Err(Cause::Late) {
            outcome = keepalive.next().await;
        }
        if outcome.is_err() {
            runtime::cover("a client can't reach a primary");
            client.deprioritize(&primary.addr);
        }
        *last_ping = Some(Ping { ended_at: runtime::now(), was_answered: outcome.is_ok() });
        outcome.is_ok()
    }

    pub async fn report(&self, client: &Client, lease: LeaseId) {
        let _turn = self.reporting.lock().await;
        let _ =
            client.call_as(Purpose::Background, &CannotReach { lease }, 2 * client.config().ping_delay).await;
    }
}
