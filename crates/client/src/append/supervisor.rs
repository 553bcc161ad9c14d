//! The background task of one lease's sender. It detects stalls, finds the lease's successors, asks the leader for late
//! writers, and fails the records that time out.

use std::sync::Arc;

use coordinator_client::Purpose;
use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::messages::data::Ping;
use protocol::messages::layout::{AwaitBucketLease, AwaitFence, AwaitLease, CannotReach};
use protocol::{Lease, LeaseId, Version};
use rpc::{Connection, HANDSHAKE_TIMEOUT};
use runtime::{Backoff, FailureDetector, Instant};
use tokio::sync::Notify;

use super::file_sender::{FileSender, NextAction};
use super::late::ask_leader;
use super::primary_check::{PingOutcome, PrimaryCheck};

/// How many times a primary that is out of reach is reported before the reports back off.
const QUICK_REPORTS: u32 = 4;

pub async fn supervise(sender: Arc<FileSender>, version: Version, wake: Arc<Notify>) {
    // These futures are boxed, so that the task of a healthy lease stays small.
    let (mut awaiting_lease, mut checking_primary) = (Fuse::terminated(), Fuse::terminated());
    let mut before_the_end: Option<ReplyCount> = None;
    let mut asking = FuturesUnordered::new();
    loop {
        let checks = match sender.tick(version) {
            NextAction::Monitor(checks) => Some(checks),
            NextAction::Sleep => None,
            NextAction::Exit { abandoned_requests } => {
                if let Some(count) = before_the_end.filter(|_| abandoned_requests) {
                    let deadline = count.at + sender.client.config().stall_timeout;
                    runtime::spawn(close_if_silent(count, deadline));
                }
                return;
            }
        };
        leave_unreachable_primary(&sender, version);
        asking
            .extend(sender.take_late_writers(version).into_iter().map(|it| ask_leader(&sender, version, it)));
        if checks.is_some_and(|checks| checks.await_lease) && awaiting_lease.is_terminated() {
            awaiting_lease = await_lease(&sender, version).boxed().fuse();
        }
        if !checks.is_some_and(|checks| checks.check_primary) {
            checking_primary = Fuse::terminated();
        } else if checking_primary.is_terminated() {
            checking_primary = check_primary(&sender, version).boxed().fuse();
        }
        let mut timer =
            checks.map_or_else(Fuse::terminated, |checks| runtime::sleep_until(checks.next_check).fuse());
        tokio::select! {
            biased;
            count = &mut awaiting_lease => before_the_end = count,
            () = &mut checking_primary => {}
            Some(()) = asking.next(), if !asking.is_empty() => {}
            () = wake.notified() => {}
            () = &mut timer => {}
        }
    }
}

/// How many replies a connection had brought at some moment, to tell later whether it has fallen silent.
struct ReplyCount {
    connection: Connection,
    answered: u64,
    at: Instant,
}

impl ReplyCount {
    fn of(sender: &FileSender, version: Version) -> Option<Self> {
        let connection = sender.inspect(version, |lease| lease.connection.clone())?;
        Some(Self { answered: connection.answered(), connection, at: runtime::now() })
    }

    fn is_unchanged(&self) -> bool {
        self.connection.answered() == self.answered
    }
}

/// Long-polls the coordinator once for a lease's successors, on behalf of all the writers that are on it. Meanwhile
/// they carry on with the lease. With news of its end, this returns its connection's count from before the poll.
async fn await_lease(sender: &FileSender, past: Version) -> Option<ReplyCount> {
    let (client, config) = (&sender.client, sender.client.config());
    // `AwaitLease` is answered at once if the successors are known, and then only a fence would be news.
    if has_moved(sender, past) {
        let lease = LeaseId { file: sender.file, version: past };
        while let Ok(false) =
            client.call_as(Purpose::Background, &AwaitFence { lease }, config.connect_timeout).await
        {}
    }
    let began = runtime::now();
    let before = ReplyCount::of(sender, past);
    let (file, timeout) = (sender.file, config.connect_timeout);
    let reply = match sender.bucket {
        None => client.call_as(Purpose::Background, &AwaitLease { file, past }, timeout).await,
        Some(bucket) => {
            client.call_as(Purpose::Background, &AwaitBucketLease { file, past, bucket }, timeout).await
        }
    };
    if sender.handle_offers(past, reply) {
        return before;
    }
    sender.inspect(past, |lease| lease.wake_supervisor.notify_one());
    runtime::sleep_until(began + runtime::jitter(config.stall_timeout)).await;
    None
}

fn cannot_reach(sender: &FileSender, lease: LeaseId) -> CannotReach {
    CannotReach { lease, commit: sender.inspect(lease.version, |it| it.route.tagged_commit()) }
}

fn has_moved(sender: &FileSender, version: Version) -> bool {
    sender.inspect(version, |lease| lease.route.successors().is_some())
}

/// Stops waiting for the answers of a former primary that has lately been out of reach, if the requests have yet to leave.
fn leave_unreachable_primary(sender: &FileSender, version: Version) {
    let former =
        sender.inspect(version, |lease| lease.route.successors().and_then(|_| lease.connection.clone()));
    if let Some(connection) =
        former.filter(|it| !it.is_established() && sender.client.is_deprioritized(it.addr()))
    {
        connection.close("its lease has moved");
    }
}

/// Closes the connection to a former primary, on which requests were abandoned, unless another reply comes by
/// `deadline`. After a partition, TCP's back-off would keep the connection dead long after a later lease could use
/// it.
async fn close_if_silent(count: ReplyCount, deadline: Instant) {
    runtime::sleep_until(deadline).await;
    if count.is_unchanged() {
        runtime::cover("an appender leaves a silent primary");
        count.connection.close("its server fell silent");
    }
}

/// Puts a ping off, for a limited time, while a new connection for appends shows the primary to be within reach: it has
/// been accepted, and is in its handshake or is bringing replies. A ping would take a handshake of its own, which a server
/// that all clients are connecting to can ill afford. After a failed ping, a connection that is open counts as new.
///
/// A primary that goes out of reach during the handshake is reported once, and the wait goes on until the lease has moved.
async fn wait_while_connecting(
    sender: &FileSender,
    lease: &Lease,
    check: &PrimaryCheck,
    has_ping_failed: bool,
) {
    let (client, version) = (&sender.client, lease.id.version);
    let deadline = runtime::now() + HANDSHAKE_TIMEOUT;
    let (mut is_lively, mut has_reported) = (has_ping_failed, false);
    // The handshake may have only just ended, with the first reply on its way.
    if !has_ping_failed
        && !has_moved(sender, version)
        && let Some(count) = ReplyCount::of(sender, version)
        && (count.answered == 0 && count.connection.is_established() && !count.connection.is_closed())
    {
        runtime::sleep(client.config().stall_timeout).await;
        is_lively = !count.is_unchanged();
    }
    while !has_moved(sender, version)
        && runtime::now() < deadline
        && let Some(count) = ReplyCount::of(sender, version)
        && (count.connection.is_accepted() && !count.connection.is_closed())
        && (is_lively || !count.connection.is_established())
    {
        let was_established = count.connection.is_established();
        if !was_established
            && !has_reported
            && !check.is_within_reach(client, lease.primary()).await
            && !count.connection.is_established()
        {
            check.report(client, cannot_reach(sender, lease.id)).await;
            has_reported = true;
        }
        runtime::sleep_until(count.at + 2 * client.config().ping_delay).await;
        is_lively = !was_established || !count.is_unchanged();
    }
}

/// Pings the primary, to tell backpressure from an unreachable server or a dead connection. It closes the connection
/// if that has brought no reply and either the ping fails or `silence_timeout` passes.
async fn check_primary(sender: &FileSender, version: Version) {
    let (client, config) = (&sender.client, sender.client.config());
    let Some(lease) = sender.inspect(version, |lease| lease.route.lease().cloned()) else { return };
    let new_detector = || FailureDetector::new(config.ping_delay, config.ping_delay / 5);
    let mut detector = new_detector();
    let shared_check = client.shared.primary_checks.get(lease.primary().incarnation);
    let mut before = ReplyCount::of(sender, version);
    let mut failures: u32 = 0;
    let mut has_awaited_drain = false;
    wait_while_connecting(sender, &lease, &shared_check, false).await;
    loop {
        let is_stuck =
            |count: &ReplyCount| count.is_unchanged() && count.at.elapsed() >= config.ping_interval;
        let may_drop_data = failures > 0 || before.as_ref().is_some_and(is_stuck);
        let answers = match shared_check.ping(client, lease.primary(), &mut detector).await {
            PingOutcome::Answered if may_drop_data => !shared_check.drops_data(client, lease.primary()).await,
            PingOutcome::Answered => true,
            // Its writers have somewhere better to go.
            PingOutcome::Busy if has_moved(sender, version) => false,
            PingOutcome::Busy => {
                if !shared_check.is_within_reach(client, lease.primary()).await {
                    shared_check.report(client, cannot_reach(sender, lease.id)).await;
                }
                true
            }
            PingOutcome::Failed => false,
        };
        // A resend to the next lease would start from nothing, so with slow disks and many hand-overs no record would ever be
        // acknowledged. If the connection itself answers, the silence is counted afresh, which outlasts a closed lease's drain.
        if let Some(count) =
            before.as_ref().filter(|it| it.is_unchanged() && it.at.elapsed() >= config.silence_timeout)
            && answers
            && has_moved(sender, version)
            && !std::mem::replace(&mut has_awaited_drain, true)
        {
            let _ = count.connection.call(&Ping, config.ping_delay).await;
        }
        let silent = before.as_ref().filter(|count| count.is_unchanged());
        if let Some(count) = silent
            && (!answers || count.at.elapsed() >= config.silence_timeout)
        {
            runtime::cover("an appender replaces a silent connection");
            count.connection.close("timed out");
        }
        let was_silent = silent.is_some();
        if answers {
            failures = 0;
            runtime::sleep(config.ping_interval).await;
        } else {
            shared_check.report(client, cannot_reach(sender, lease.id)).await;
            // The leader acts on a second report soon after the first. If that hasn't helped, more of them won't.
            let backoff = Backoff::new(config.stall_timeout, config.ping_interval);
            runtime::sleep(backoff.delay(failures.saturating_sub(QUICK_REPORTS))).await;
            failures = failures.saturating_add(1);
            wait_while_connecting(sender, &lease, &shared_check, true).await;
        }
        if !was_silent || before.as_ref().is_some_and(|count| count.connection.is_closed()) {
            before = ReplyCount::of(sender, version);
            detector = new_detector();
        }
    }
}
