//! Whom a lease's writers ask about it. The lease's own servers ask the leader once for all of their clients.
//!
//! A question goes on the connection that appends use. Only if that is silent or broken does it also go to one other server, and
//! only if that fails too, or either refuses, to the coordinators. So a primary that is merely slow causes no handshake.

use std::future::pending;
use std::time::Duration;

use coordinator_client::Purpose;
use protocol::level::Feature;
use protocol::{Request, Version};
use rpc::Connection;

use super::file_sender::FileSender;
use crate::client::Shared;
use crate::{Client, Config, Error};

/// An answer, and the connection that brought it if that is to a chunkserver.
type Answer<R> = (Result<<R as Request>::Reply, Error>, Option<Connection>);

pub async fn ask<R: Request>(
    sender: &FileSender,
    version: Version,
    request: &R,
    timeout: Duration,
) -> Answer<R> {
    let client = &sender.client;
    let at_coordinators = || async { (client.call_as(Purpose::Background, request, timeout).await, None) };
    if client.known_level().has(Feature::Guides)
        && let Some(answer) = ask_servers(sender, version, request, &at_coordinators).await
    {
        return answer;
    }
    at_coordinators().await
}

/// Gives `None` if a guide refuses. Guides that are silent may yet answer, so they are still listened to while it asks `at_coordinators`.
async fn ask_servers<R: Request, F: Future<Output = Answer<R>>>(
    sender: &FileSender,
    version: Version,
    request: &R,
    at_coordinators: impl Fn() -> F,
) -> Option<Answer<R>> {
    let (client, config) = (&sender.client, sender.client.config());
    let primary = sender.inspect(version, |it| it.connection.clone())?;
    let patience = |usual| sender.inspect(version, |it| it.route.patience_before_connecting(usual, config));
    let at_another = || async {
        let (other, answered) = (other_guide(sender, version, &primary)?, primary.answered());
        runtime::cover("a writer turns to another guide");
        // In an overload this guide is slow too, and the coordinators are the last who should get a crowd's handshakes.
        let pings = Pings::unless_prompt(config, runtime::jitter(patience(2 * config.ping_interval)));
        let unaccepted = async {
            let _ = runtime::timeout_unpaused(patience(config.ping_delay), pending::<()>()).await;
            if other.is_accepted() { pending().await } else { None }
        };
        let last_resort = || async {
            let is_primary_back = primary.answered() != answered && !primary.is_closed();
            if is_primary_back { None } else { Some(Box::pin(at_coordinators()).await) }
        };
        tokio::select! {
            biased;
            answer = ask_guide(client, &other, request, pings, last_resort) => answer,
            answer = unaccepted => answer,
        }
    };
    let usual = if primary.is_established() { config.stall_timeout / 2 } else { config.ping_delay };
    let pings = match sender.inspect(version, |it| it.route.is_lease_refused()) {
        true => Pings::unless_prompt(config, patience(usual)),
        false => Pings { delay: Duration::ZERO, patience: patience(usual) },
    };
    let _polling =
        (!R::MAX_WAIT.is_zero()).then(|| sender.inspect(version, |it| it.route.begin_poll_at_primary()));
    ask_guide(client, &primary, request, pings, &at_another).await
}

/// When a guide is first pinged, and how long it has to answer each ping.
struct Pings {
    delay: Duration,
    patience: Duration,
}

impl Pings {
    /// For a guide that has given no sign of being silent. Most questions are answered before it needs a ping.
    fn unless_prompt(config: &Config, patience: Duration) -> Self {
        Self { delay: config.stall_timeout, patience }
    }
}

/// Until a new primary has answered, that is whoever offered the lease, since a second handshake would only slow the first.
///
/// The leader makes the first secondary the next primary if it can, so a new connection to that is one that appends can use. But a
/// primary that is only silent may be overloaded, and its writers' handshakes are then spread over both secondaries.
fn other_guide(sender: &FileSender, version: Version, primary: &Connection) -> Option<Connection> {
    let Shared { control, appends, .. } = &*sender.client.shared;
    let has_other_files = sender.client.shared.senders.has_several();
    sender.inspect(version, |it| {
        let lease = it.route.lease()?;
        let is_new = it.offered_by.as_ref().is_none_or(|guide| *guide.addr() != lease.primary().addr);
        if is_new && it.route.tagged_commit().is_none() {
            return it.offered_by.clone();
        }
        let is_broken = primary.is_closed() || !primary.is_established();
        let asked_before =
            lease.secondaries().into_iter().find(|secondary| !is_broken && appends.has(&secondary.addr));
        let drawn = || lease.secondaries()[if is_broken { 0 } else { runtime::random_below(2) as usize }];
        let other = &asked_before.unwrap_or_else(drawn).addr;
        Some(match lease.secondaries().iter().find(|secondary| control.has(&secondary.addr)) {
            Some(known) => control.get(&known.addr),
            // Other files' appends may be holding that connection up.
            None if appends.has(other) && has_other_files => control.get(other),
            None => appends.get(other),
        })
    })
}

/// Gives `None` if the guide refuses. Once its connection breaks, or leaves a ping unanswered, `next` runs as well. If that gives
/// nothing, neither does this, unless the guide has come back meanwhile.
async fn ask_guide<R: Request, F: Future<Output = Option<Answer<R>>>>(
    client: &Client,
    guide: &Connection,
    request: &R,
    Pings { delay, patience }: Pings,
    next: impl Fn() -> F,
) -> Option<Answer<R>> {
    let is_overdue = guide.is_overdue();
    let asking = async {
        let reply = match client.prepare_at(guide, request.access()).await {
            true => guide.send(request, &[]).await.ok(),
            false => None,
        };
        match reply {
            None if guide.is_closed() => pending().await,
            reply => reply.map(|(reply, _)| (Ok(reply), Some(guide.clone()))),
        }
    };
    let watching = async {
        if !is_overdue && !delay.is_zero() {
            let _ = runtime::timeout(delay, guide.closed()).await;
        }
        loop {
            let answered = guide.answered();
            if (is_overdue && guide.is_overdue()) || !guide.answers_within(patience).await {
                let answer = next().await;
                if answer.is_some() || guide.answered() == answered || guide.is_closed() {
                    return answer;
                }
                runtime::cover("a writer stays with a guide that was only late");
            }
            // A long poll that runs out is as good as a ping.
            let interval = runtime::jitter(client.config().ping_interval * 4 / 3);
            let _ = runtime::timeout(interval, guide.closed()).await;
        }
    };
    // A connection that has been silent for long gets no more questions until it answers.
    let asking = async {
        while is_overdue && guide.is_overdue() {
            runtime::sleep(client.config().ping_delay).await;
        }
        asking.await
    };
    tokio::select! {
        biased;
        answer = asking => answer,
        answer = watching => answer,
    }
}
