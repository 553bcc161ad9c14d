//! Pinging a primary, and telling the leader if it is out of reach.
//!
//! When a server stops, every lease of it stalls at once, in every client. So all of a client's leases on one server share
//! a ping, and take turns to report it.
//!
//! When a server returns, every client connects to it at once, and its handshakes fall behind. Clients that took that for
//! a failure would all start their handshakes again, and none would ever finish. So a server whose machine accepts
//! connections is given time. If its process has stopped, its secondaries report that. A link that is cut after that is
//! just as silent, so meanwhile the client probes the machine, which costs the server's process nothing.

use coordinator_client::Purpose;
use protocol::ReplicaSlot;
use protocol::messages::data;
use protocol::messages::heartbeat::Cause;
use protocol::messages::layout::CannotReach;
use protocol::messages::reach::Echo;
use rpc::{CallError, GRACE, HANDSHAKE_TIMEOUT, Keepalive};
use runtime::{FailureDetector, Instant};
use tokio::sync::Mutex;

use crate::Client;

/// What a client's stalled leases on one server share.
#[derive(Default)]
pub struct PrimaryCheck {
    /// Locked while a ping is under way.
    last_ping: Mutex<Option<Ping>>,
    /// When the last probe ended, and whether it was answered. Locked while one is under way.
    last_probe: Mutex<Option<(Instant, bool)>>,
    /// When the last echo ended, and whether it was dropped. Locked while one is under way.
    last_echo: Mutex<Option<(Instant, bool)>>,
    reporting: Mutex<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PingOutcome {
    Answered,
    /// Its machine has accepted a connection, and its process has yet to answer.
    Busy,
    Failed,
}

#[derive(Clone, Copy)]
struct Ping {
    ended_at: Instant,
    outcome: PingOutcome,
    /// When the first was sent of the pings in a row that had a connection accepted, and no answer.
    busy_since: Option<Instant>,
}

impl PrimaryCheck {
    /// Pings the primary. A ping that is under way, or has only just ended, will do.
    pub async fn ping(
        &self,
        client: &Client,
        primary: &ReplicaSlot,
        detector: &mut FailureDetector,
    ) -> PingOutcome {
        let asked_at = runtime::now();
        let mut last_ping = self.last_ping.lock().await;
        if let Some(ping) = last_ping.filter(|ping| ping.ended_at + client.config().stall_timeout > asked_at)
        {
            return ping.outcome;
        }
        let mut keepalive = Keepalive::send(&client.shared.control, primary, detector);
        let mut answer = keepalive.next().await;
        if answer == Err(Cause::Late) {
            answer = keepalive.next().await;
        }
        if answer.is_err() {
            runtime::cover("a client can't reach a primary");
            client.deprioritize(&primary.addr);
        }
        let is_busy = answer == Err(Cause::Silent) && keepalive.was_accepted();
        let busy_since = is_busy.then(|| last_ping.and_then(|ping| ping.busy_since).unwrap_or(asked_at));
        let outcome = match answer {
            Ok(()) => PingOutcome::Answered,
            // There is a limit, since it may be a proxy or a firewall that accepts the connections.
            Err(_) if busy_since.is_some_and(|since| since.elapsed() < HANDSHAKE_TIMEOUT) => {
                PingOutcome::Busy
            }
            Err(_) => PingOutcome::Failed,
        };
        *last_ping = Some(Ping { ended_at: runtime::now(), outcome, busy_since });
        outcome
    }

    /// Whether the primary's machine answers a probe in the time that a ping gets. A probe that is under way, or has only
    /// just ended, will do. Only silence counts against it, since a connection to a process that has gone breaks by itself.
    ///
    /// A full accept queue drops probes too. So their silence is a reason to report the primary, but not to close a connection.
    pub async fn is_within_reach(&self, client: &Client, primary: &ReplicaSlot) -> bool {
        let (asked_at, config) = (runtime::now(), client.config());
        let mut last_probe = self.last_probe.lock().await;
        if let Some((_, is_answered)) = last_probe.filter(|(at, _)| *at + config.stall_timeout > asked_at) {
            return is_answered;
        }
        // The first may be lost, and this process may be paused while it waits.
        let second = async {
            runtime::sleep(config.ping_delay).await;
            runtime::timeout(GRACE, runtime::net::probe(&primary.addr)).await.is_ok()
        };
        let is_answered = tokio::select! {
            biased;
            _ = runtime::net::probe(&primary.addr) => true,
            is_answered = second => is_answered,
        };
        if !is_answered {
            client.deprioritize(&primary.addr);
        }
        *last_probe = Some((runtime::now(), is_answered));
        is_answered
    }

    /// Whether the path to a primary that answers pings drops full packets, as it does with a wrong MTU. That takes an echo
    /// which is unanswered, and then a ping which is answered, since a server that is only busy is late with both.
    pub async fn drops_data(&self, client: &Client, primary: &ReplicaSlot) -> bool {
        let (asked_at, config) = (runtime::now(), client.config());
        let mut last_echo = self.last_echo.lock().await;
        if let Some((_, is_dropped)) = last_echo.filter(|(at, _)| *at + config.ping_interval > asked_at) {
            return is_dropped;
        }
        let (pool, addr) = (&client.shared.control, &primary.addr);
        let echo = pool.call(addr, &Echo::default(), config.ping_interval.max(2 * config.ping_delay)).await;
        let is_dropped = matches!(echo, Err(CallError::Lost { .. }))
            && pool.call(addr, &data::Ping, config.ping_delay).await.is_ok();
        if is_dropped {
            runtime::cover("a primary answers pings, but gets no data");
            client.deprioritize(addr);
        }
        *last_echo = Some((runtime::now(), is_dropped));
        is_dropped
    }

    pub async fn report(&self, client: &Client, report: CannotReach) {
        let _turn = self.reporting.lock().await;
        let _ = client.call_as(Purpose::Background, &report, 2 * client.config().ping_delay).await;
    }
}
