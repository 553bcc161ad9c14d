//! The one task behind an outlet. It finds leases, notices stalls, and gives up on records that are overdue.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use protocol::messages::layout::AwaitLease;
use rpc::Connection;
use runtime::Instant;

use super::outlet::{Duty, Outlet};

pub async fn supervise(outlet: Arc<Outlet>) {
    // Boxed, so that an outlet with no troubles stays small.
    let (mut seeking, mut checking) = (Fuse::terminated(), Fuse::terminated());
    loop {
        let advice = match outlet.tick() {
            Duty::Watch(advice) => Some(advice),
            Duty::Sleep => None,
            Duty::Retire => return,
        };
        if advice.is_some_and(|advice| advice.seek_lease) && seeking.is_terminated() {
            seeking = seek_lease(&outlet).boxed().fuse();
        }
        if !advice.is_some_and(|advice| advice.check_primary) {
            checking = Fuse::terminated();
        } else if checking.is_terminated() {
            checking = check_primary(&outlet).boxed().fuse();
        }
        let mut timer =
            advice.map_or_else(Fuse::terminated, |advice| runtime::sleep_until(advice.ask_again).fuse());
        tokio::select! {
            biased;
            () = &mut seeking => {}
            () = &mut checking => {}
            () = outlet.news.notified() => {}
            () = &mut timer => {}
        }
    }
}

/// One long poll, for all of the file's writers. They carry on with the lease they have meanwhile.
async fn seek_lease(outlet: &Outlet) {
    let (client, config) = (&outlet.client, outlet.client.config());
    let (past, began) = (outlet.version(), runtime::now());
    let before = outlet.connection().map(|connection| (connection.answered(), connection));
    let reply = client.call_within(&AwaitLease { file: outlet.file, past }, config.connect_timeout).await;
    if matches!(&reply, Ok(Some(lease)) if lease.id.version > past && lease.follows_hand_over) {
        hear_out(outlet).await;
    }
    if outlet.handle_lease(reply)
        && let Some((answered, connection)) = before
    {
        runtime::spawn(close_if_silent(connection, answered, began + config.stall_timeout));
    }
    if outlet.version() == past {
        outlet.news.notify_one();
        runtime::sleep_until(began + runtime::jitter(config.stall_timeout)).await;
    }
}

/// Closes a former primary's connection, on which requests were left, if it has brought no further answer by `deadline`.
/// After a partition, TCP's back-off would keep it dead long after a later lease could use it.
async fn close_if_silent(connection: Connection, answered: u64, deadline: Instant) {
    runtime::sleep_until(deadline).await;
    if connection.answered() == answered {
        runtime::cover("an appender leaves a silent primary");
        connection.close("its server fell silent");
    }
}

/// A primary answers everything before it hands over, but news of its successor can overtake the answers. A record
/// that was sent again without waiting for them would be stored twice.
async fn hear_out(outlet: &Outlet) {
    let config = outlet.client.config();
    let deadline = runtime::now() + config.ping_interval;
    while outlet.awaits_answers() && runtime::now() < deadline {
        runtime::cover("an appender waits for a former primary's answers");
        runtime::sleep(config.backoff_min / 4).await;
    }
}

/// Tells a primary that is pushing back from one that is out of reach, or a connection that has died quietly.
async fn check_primary(outlet: &Outlet) {
    let (client, config) = (&outlet.client, outlet.client.config());
    let Some(lease) = outlet.lease() else { return };
    let before = outlet.connection().map(|connection| (connection.answered(), connection));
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
