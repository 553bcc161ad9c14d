//! Finding out why a lease has stalled, and telling the leader if its primary is out of this client's reach.
//!
//! A primary that has stopped is reported by its secondaries, so this is only for faults on the way to it. An overload looks much
//! the same, and whatever a stalled client does, thousands do at once. So the cheapest evidence comes first: a ping on the connection
//! that appends use, then a probe that only the server's kernel sees, and last a ping on a second connection. No handshake is
//! abandoned for being slow, and no wait counts this process's own lateness.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use protocol::messages::data::Ping;
use protocol::messages::layout::CannotReach;
use protocol::messages::reach::Echo;
use protocol::{Addr, Lease, Version};
use rpc::{CallError, GRACE, HANDSHAKE_TIMEOUT};
use runtime::{Backoff, Instant, jitter, timeout_unpaused};
use tokio::sync::Mutex;

use super::file_sender::FileSender;
use super::guides;
use super::supervisor::{ReplyCount, has_moved};
use crate::{Client, Config};

/// What a client's stalled leases on one server share, since they all stall together.
#[derive(Default)]
pub struct PrimaryCheck {
    /// When the last probe ended, and whether it was answered. Locked while one is under way.
    last_probe: Mutex<Option<(Instant, bool)>>,
    /// When the last echo ended, and whether it was dropped. Locked while one is under way.
    last_echo: Mutex<Option<(Instant, bool)>>,
    reporting: Mutex<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// The primary is slow, or paused.
    Busy,
    OutOfReach,
    /// The fault is in this one connection.
    Stuck,
}

/// A spell in which one connection has brought no reply.
struct Silence {
    count: ReplyCount,
    length: Duration,
    /// At this length the connection is taken to be broken.
    limit: Duration,
    /// Probes have failed meanwhile, so TCP may be backing off long after they get through.
    was_cut: bool,
}

/// Runs for as long as the lease is stalled, and keeps `is_out_of_reach` up to date.
pub async fn check_primary(sender: &FileSender, version: Version, is_out_of_reach: &AtomicBool) {
    let (client, config) = (&sender.client, sender.client.config());
    let Some(lease) = sender.inspect(version, |lease| lease.route.lease().cloned()) else { return };
    let shared = client.shared.primary_checks.get(lease.primary().incarnation);
    let (mut last_silence, mut failures) = (None::<Silence>, 0u32);
    loop {
        let began = runtime::now();
        let Some(count) = ReplyCount::of(sender, version) else {
            return runtime::sleep(config.ping_delay).await;
        };
        last_silence.take_if(|it| !it.count.is_unchanged() || it.count.connection.is_closed());
        let limit = sender.inspect(version, |it| it.route.silence_limit(config));
        let silence =
            last_silence.get_or_insert(Silence { count, length: Duration::ZERO, limit, was_cut: false });
        let connection = silence.count.connection.clone();
        let finding = shared.examine(sender, &lease, silence).await;
        let is_too_long = silence.length >= silence.limit && connection.is_established();
        if silence.count.is_unchanged() && (finding == Finding::Stuck || is_too_long) {
            runtime::cover("an appender replaces a silent connection");
            connection.close("timed out");
        }
        is_out_of_reach.store(finding == Finding::OutOfReach, Ordering::Relaxed);
        if finding == Finding::OutOfReach {
            runtime::cover("a client can't reach a primary");
            client.deprioritize(&lease.primary().addr);
            sender.inspect(version, |lease| lease.wake_supervisor.notify_one());
            shared.report(sender, &lease).await;
            // The leader acts on a second report that comes 300 ms after the first. If that hasn't helped, more of them won't.
            let backoff = Backoff::new(4 * config.stall_timeout, 2 * config.ping_interval);
            runtime::sleep(jitter(backoff.delay(failures.saturating_sub(1)))).await;
            failures = failures.saturating_add(1);
        } else {
            failures = 0;
            // With no sign of a fault, the next ping or probe would most likely only add to an overload.
            let has_sign = silence.was_cut
                || has_moved(sender, version)
                || sender.inspect(version, |it| it.may_drop_data());
            let interval = match has_sign {
                true => jitter(3 * config.ping_delay),
                false => sender.inspect(version, |it| {
                    it.route.patience_before_connecting(jitter(5 * config.ping_delay), config)
                }),
            };
            runtime::sleep_until(began + interval).await;
        }
        silence.length += began.elapsed().min(2 * config.ping_interval.max(2 * config.ping_delay));
    }
}

impl PrimaryCheck {
    async fn examine(&self, sender: &FileSender, lease: &Lease, silence: &mut Silence) -> Finding {
        let (connection, config) = (silence.count.connection.clone(), sender.client.config());
        let patience = sender.inspect(lease.id.version, |it| {
            it.route.patience_before_connecting(config.ping_delay / 2, config)
        });
        let has_answered = connection.answers_within(patience).await;
        if connection.incarnation().is_some_and(|it| it != lease.primary().incarnation) {
            return Finding::OutOfReach;
        }
        if has_answered || connection.is_closed() {
            return if connection.is_established() { Finding::Busy } else { Finding::OutOfReach };
        }
        let finding = self.examine_silence(sender, lease, silence).await;
        if silence.count.is_unchanged() { finding } else { Finding::Busy }
    }

    async fn examine_silence(&self, sender: &FileSender, lease: &Lease, silence: &mut Silence) -> Finding {
        let (client, config, addr) = (&sender.client, sender.client.config(), &lease.primary().addr);
        // A connection that has just been accepted has shown what a probe would.
        let is_accepted = silence.count.connection.handshake_age().is_some_and(|age| age < config.ping_delay);
        let grace = sender.inspect(lease.id.version, |it| it.route.patience(GRACE));
        if !is_accepted && !self.is_within_reach(config, lease, grace).await {
            silence.was_cut = true;
            return Finding::OutOfReach;
        }
        let (connection, length, was_cut) = (&silence.count.connection, silence.length, silence.was_cut);
        let has_moved = has_moved(sender, lease.id.version);
        // There is a limit, since it may be a proxy or a firewall that accepts the connections.
        let unanswered =
            if has_moved || length >= silence.limit { Finding::OutOfReach } else { Finding::Busy };
        if !connection.is_established() {
            let is_stuck = match connection.is_accepted() {
                true => was_cut && length >= HANDSHAKE_TIMEOUT,
                false => !length.is_zero(),
            };
            return if is_stuck { Finding::Stuck } else { unanswered };
        }
        let (patience, may_drop_data) = sender
            .inspect(lease.id.version, |it| (it.route.patience(config.ping_interval), it.may_drop_data()));
        let is_long = length >= if may_drop_data { patience } else { silence.limit };
        if !silence.count.is_unchanged() || !(has_moved || was_cut || is_long) {
            return Finding::Busy;
        }
        runtime::cover("a writer pings on a second connection");
        let second = client.shared.control.get(addr);
        if !second.answers_within(config.ping_delay + GRACE).await {
            if second.is_established() && (was_cut || unanswered == Finding::OutOfReach) {
                second.close("no answer to a ping");
            }
            return unanswered;
        }
        match is_long && self.drops_data(client, addr).await {
            true => Finding::OutOfReach,
            false if was_cut => Finding::Stuck,
            false => Finding::Busy,
        }
    }

    /// Whether the primary's machine answers a probe. One that is under way, or has only just ended, will do. Only silence counts
    /// against it, since a connection to a process that has gone breaks by itself.
    ///
    /// A full accept queue drops probes too. So their silence is a reason to report the primary, but not to close a connection.
    async fn is_within_reach(&self, config: &Config, lease: &Lease, grace: Duration) -> bool {
        let asked_at = runtime::now();
        let mut last_probe = self.last_probe.lock().await;
        if let Some((_, is_answered)) = last_probe.filter(|(at, _)| *at + config.stall_timeout > asked_at) {
            return is_answered;
        }
        let probe = |slot: usize| runtime::net::probe(&lease.replicas[slot].addr);
        let again = async {
            runtime::sleep(config.ping_delay / 2).await;
            let (primary, secondary) =
                futures::join!(timeout_unpaused(grace, probe(0)), timeout_unpaused(grace, probe(1)));
            // If the secondary is silent too, this machine is more likely to be behind than both are to be out of reach.
            primary.is_ok() || (secondary.is_err() && timeout_unpaused(2 * grace, probe(0)).await.is_ok())
        };
        let is_answered = tokio::select! {
            biased;
            _ = probe(0) => true,
            is_answered = again => is_answered,
        };
        *last_probe = Some((runtime::now(), is_answered));
        is_answered
    }

    /// Whether the path to a primary that answers pings drops full packets, as it does with a wrong MTU. That takes an echo
    /// which is unanswered, and then a ping which is answered, since a server that is only busy is late with both.
    async fn drops_data(&self, client: &Client, addr: &Addr) -> bool {
        let (asked_at, config) = (runtime::now(), client.config());
        let mut last_echo = self.last_echo.lock().await;
        let is_recent = |(at, is_dropped): &(Instant, bool)| {
            *at + if *is_dropped { config.ping_interval } else { 2 * config.ping_interval } > asked_at
        };
        if let Some((_, is_dropped)) = last_echo.filter(is_recent) {
            return is_dropped;
        }
        let pool = &client.shared.control;
        let echo = pool.call(addr, &Echo::default(), config.ping_interval.max(2 * config.ping_delay)).await;
        let is_dropped = matches!(echo, Err(CallError::Lost { .. }))
            && pool.call(addr, &Ping, config.ping_delay).await.is_ok();
        if is_dropped {
            runtime::cover("a primary answers pings, but gets no data");
        }
        *last_echo = Some((runtime::now(), is_dropped));
        is_dropped
    }

    async fn report(&self, sender: &FileSender, lease: &Lease) {
        let _turn = self.reporting.lock().await;
        let commit = sender.inspect(lease.id.version, |it| it.route.tagged_commit());
        let (report, timeout) =
            (CannotReach { lease: lease.id, commit }, 2 * sender.client.config().ping_delay);
        let _ = guides::ask(sender, lease.id.version, &report, timeout).await;
    }
}
