//! The background task of a [`FileSender`]. It gets leases, detects stalls, and fails the records that time out.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use protocol::Lease;
use protocol::messages::layout::{AwaitLease, LeaseOffer};
use rpc::Connection;
use runtime::Instant;

use super::sender::{FileSender, NextAction};

pub async fn supervise(sender: Arc<FileSender>) {
    // These futures are boxed, so that the task of a healthy file stays small.
    let (mut awaiting_lease, mut checking_primary) = (Fuse::terminated(), Fuse::terminated());
    loop {
        let checks = match sender.tick() {
            NextAction::Monitor(checks) => Some(checks),
            NextAction::Sleep => None,
            NextAction::Exit => return,
        };
        if checks.is_some_and(|checks| checks.await_lease) && awaiting_lease.is_terminated() {
            awaiting_lease = await_lease(&sender).boxed().fuse();
        }
        if !checks.is_some_and(|checks| checks.check_primary) {
            checking_primary = Fuse::terminated();
        } else if checking_primary.is_terminated() {
            checking_primary = check_primary(&sender).boxed().fuse();
        }
        let mut timer =
            checks.map_or_else(Fuse::terminated, |checks| runtime::sleep_until(checks.next_check).fuse());
        tokio::select! {
            biased;
            () = &mut awaiting_lease => {}
            () = &mut checking_primary => {}
            () = sender.wake_supervisor.notified() => {}
            () = &mut timer => {}
        }
    }
}

/// Long-polls the coordinator once for a newer lease, on behalf of all the file's writers. Meanwhile they carry on
/// with the lease that they have.
async fn await_lease(sender: &FileSender) {
    let (client, config) = (&sender.client, sender.client.config());
    let (past, began) = (sender.version(), runtime::now());
    let before = sender.connection().map(|connection| (connection.answered(), connection));
    let reply = client.call_within(&AwaitLease { file: sender.file, past }, config.connect_timeout).await;
    let reply = reply.map(choose_lease);
    if matches!(&reply, Ok(Some(lease)) if lease.id.version > past && lease.follows_hand_over) {
        drain_replies(sender).await;
    }
    if sender.handle_lease(reply)
        && let Some((answered, connection)) = before
    {
        runtime::spawn(close_if_silent(connection, answered, began + config.stall_timeout));
    }
    if sender.version() == past {
        sender.wake_supervisor.notify_one();
        runtime::sleep_until(began + runtime::jitter(config.stall_timeout)).await;
    }
}

/// One of the offers, at random by weight.
fn choose_lease(offers: Vec<LeaseOffer>) -> Option<Lease> {
    let total: u64 = offers.iter().map(|offer| u64::from(offer.weight)).sum();
    let mut left = runtime::random_below(total.max(1));
    let is_chosen =
        |offer: &LeaseOffer| left.checked_sub(offer.weight.into()).map(|rest| left = rest).is_none();
    offers.into_iter().find(is_chosen).map(|offer| offer.lease)
}

/// Closes the connection to a former primary, on which requests were abandoned, unless another reply comes by
/// `deadline`. After a partition, TCP's back-off would keep the connection dead long after a later lease could use
/// it.
async fn close_if_silent(connection: Connection, answered: u64, deadline: Instant) {
    runtime::sleep_until(deadline).await;
    if connection.answered() == answered {
        runtime::cover("an appender leaves a silent primary");
        connection.close("its server fell silent");
    }
}

/// Waits briefly for the replies of a primary that has handed over. It replies to every request first, but the new
/// lease can reach the client before those replies do, and a record that was resent then would be stored twice.
async fn drain_replies(sender: &FileSender) {
    let config = sender.client.config();
    let deadline = runtime::now() + config.ping_interval;
    while sender.awaits_replies() && runtime::now() < deadline {
        runtime::cover("an appender waits for a former primary's answers");
        runtime::sleep(config.backoff_min / 4).await;
    }
}

/// Pings the primary, to tell backpressure from an unreachable server or a dead connection. It closes the connection
/// if that has brought no reply and either the ping fails or `silence_timeout` passes.
async fn check_primary(sender: &FileSender) {
    let (client, config) = (&sender.client, sender.client.config());
    let Some(lease) = sender.lease() else { return };
    let before = sender.connection().map(|connection| (connection.answered(), connection));
    let began = runtime::now();
    loop {
        let answers = client.check_primary(&lease, 2 * config.ping_delay).await;
        let silent = before.as_ref().filter(|(answered, connection)| connection.answered() == *answered);
        if let Some((_, connection)) = silent
            && (!answers || began.elapsed() >= config.silence_timeout)
        {
            runtime::cover("an appender replaces a silent connection");
            connection.close("timed out");
        }
        runtime::sleep(config.ping_interval).await;
        if silent.is_none_or(|(_, connection)| connection.is_closed()) {
            return;
        }
    }
}
