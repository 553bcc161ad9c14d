//! The background task of one lease's sender. It detects stalls, finds the lease's successors, asks the leader for late
//! writers, and fails the records that time out.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::messages::layout::{AwaitBucketLease, AwaitFence, AwaitLease};
use protocol::{LeaseId, Version};
use rpc::Connection;
use runtime::Instant;
use tokio::sync::Notify;

use super::file_sender::{FileSender, NextAction};
use super::guides::ask;
use super::late::ask_leader;
use super::primary_check::check_primary;

pub async fn supervise(sender: Arc<FileSender>, version: Version, wake: Arc<Notify>) {
    let is_out_of_reach = AtomicBool::new(false);
    let mut lateness = Duration::ZERO;
    // These futures are boxed, so that the task of a healthy lease stays small.
    let (mut awaiting_lease, mut checking_primary) = (Fuse::terminated(), Fuse::terminated());
    let mut before_the_end: Option<ReplyCount> = None;
    let mut asking = FuturesUnordered::new();
    loop {
        let checks = match sender.tick(version, std::mem::take(&mut lateness)) {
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
        leave_unreachable_primary(&sender, version, is_out_of_reach.load(Ordering::Relaxed));
        asking
            .extend(sender.take_late_writers(version).into_iter().map(|it| ask_leader(&sender, version, it)));
        if checks.is_some_and(|checks| !checks.await_lease) {
            awaiting_lease = Fuse::terminated();
        } else if checks.is_some() && awaiting_lease.is_terminated() {
            awaiting_lease = await_lease(&sender, version).boxed().fuse();
        }
        if !checks.is_some_and(|checks| checks.check_primary) {
            checking_primary = Fuse::terminated();
            is_out_of_reach.store(false, Ordering::Relaxed);
        } else if checking_primary.is_terminated() {
            checking_primary = check_primary(&sender, version, &is_out_of_reach).boxed().fuse();
        }
        let mut timer =
            checks.map_or_else(Fuse::terminated, |checks| runtime::sleep_until(checks.next_check).fuse());
        let is_pausing = checks.is_none() && sender.inspect(version, |lease| lease.route.is_quiet());
        let mut keeping_token =
            if is_pausing { keep_file_token(&sender, version).boxed().fuse() } else { Fuse::terminated() };
        tokio::select! {
            biased;
            count = &mut awaiting_lease => before_the_end = count,
            () = &mut checking_primary => {}
            Some(()) = asking.next(), if !asking.is_empty() => {}
            () = wake.notified() => {}
            never = &mut keeping_token => match never {},
            () = &mut timer => lateness = checks.map_or(Duration::ZERO, |it| it.next_check.elapsed()),
        }
    }
}

/// A quiet file's next record may come after its file token has expired, and would then wait for the leader.
async fn keep_file_token(sender: &FileSender, version: Version) -> Infallible {
    let primary = sender.inspect(version, |lease| lease.connection.clone());
    if let Some((file_tokens, primary)) = sender.client.shared.file_tokens.as_ref().zip(primary) {
        file_tokens.keep_through_pause(&primary, sender.file).await;
    }
    std::future::pending().await
}

/// How many replies a connection had brought at some moment, to tell later whether it has fallen silent.
pub struct ReplyCount {
    pub connection: Connection,
    answered: u64,
    at: Instant,
}

impl ReplyCount {
    pub fn of(sender: &FileSender, version: Version) -> Option<Self> {
        let connection = sender.inspect(version, |lease| lease.connection.clone())?;
        Some(Self { answered: connection.answered(), connection, at: runtime::now() })
    }

    pub fn is_unchanged(&self) -> bool {
        self.connection.answered() == self.answered
    }
}

/// Long-polls once for a lease's successors, or for its fence if those are known, on behalf of all the writers that are on it.
/// Meanwhile they carry on with the lease. With news of its end, this returns its connection's count from before the poll.
async fn await_lease(sender: &FileSender, past: Version) -> Option<ReplyCount> {
    let (began, before) = (runtime::now(), ReplyCount::of(sender, past));
    let (file, config) = (sender.file, sender.client.config());
    let timeout = config.connect_timeout;
    let (reply, guide) = match sender.bucket {
        _ if has_moved(sender, past) => {
            let request = AwaitFence { lease: LeaseId { file, version: past } };
            let (was_fenced, guide) = ask(sender, past, &request, timeout).await;
            (was_fenced.map(|it| sender.inspect(past, |lease| lease.route.offers_after_fence(it))), guide)
        }
        None => ask(sender, past, &AwaitLease { file, past }, timeout).await,
        Some(bucket) => ask(sender, past, &AwaitBucketLease { file, past, bucket }, timeout).await,
    };
    if sender.handle_offers(past, reply, guide) {
        return before;
    }
    sender.inspect(past, |lease| lease.wake_supervisor.notify_one());
    runtime::sleep_until(began + runtime::jitter(config.stall_timeout)).await;
    None
}

pub fn has_moved(sender: &FileSender, version: Version) -> bool {
    sender.inspect(version, |lease| lease.route.successors().is_some())
}

/// Stops waiting for the answers of a former primary that is out of reach, or has lately been if the requests have yet to leave.
fn leave_unreachable_primary(sender: &FileSender, version: Version, is_out_of_reach: bool) {
    let former =
        sender.inspect(version, |lease| lease.route.successors().and_then(|_| lease.connection.clone()));
    let is_hopeless = |it: &Connection| match it.is_established() {
        true => is_out_of_reach && it.is_overdue(),
        false => is_out_of_reach || sender.client.is_deprioritized(it.addr()),
    };
    if let Some(connection) = former.filter(is_hopeless) {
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
