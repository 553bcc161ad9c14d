//! Whom a lease's writers ask about it. The lease's own servers ask the leader once for all of their clients.
//!
//! A question goes on the connection that appends use. Only if that is silent or broken does it also go to one other server, and
//! only if that fails too, or either refuses, to the coordinators. So a primary that is merely slow causes no handshake.

use std::future::{pending, ready};
use std::time::Duration;

use coordinator_client::Purpose;
use protocol::level::Feature;
use protocol::{Request, Version};
use rpc::Connection;

use super::file_sender::FileSender;
use crate::client::Shared;
use crate::{Client, Error};

/// Gives the answer, and the connection that brought it if that is to a chunkserver.
pub async fn ask<R: Request>(
    sender: &FileSender,
    version: Version,
    request: &R,
    timeout: Duration,
) -> (Result<R::Reply, Error>, Option<Connection>) {
    let client = &sender.client;
    if client.known_level().has(Feature::Guides)
        && let Some((reply, guide)) = ask_servers(sender, version, request).await
    {
        return (Ok(reply), Some(guide));
    }
    (client.call_as(Purpose::Background, request, timeout).await, None)
}

async fn ask_servers<R: Request>(
    sender: &FileSender,
    version: Version,
    request: &R,
) -> Option<(R::Reply, Connection)> {
    let (client, config) = (&sender.client, sender.client.config());
    let primary = sender.inspect(version, |it| it.connection.clone())?;
    let patience = |usual| sender.inspect(version, |it| it.route.patience(usual));
    let at_another = async {
        let other = other_guide(sender, version, &primary)?;
        runtime::cover("a writer turns to another guide");
        // In an overload this guide is slow too, and the coordinators are the last who should get a crowd's handshakes.
        let patience = runtime::jitter(patience(2 * config.ping_interval));
        let unaccepted = async {
            let _ = runtime::timeout_unpaused(config.ping_delay, pending::<()>()).await;
            if other.is_accepted() { pending().await } else { None }
        };
        tokio::select! {
            biased;
            answer = ask_guide(client, &other, request, patience, ready(None)) => answer,
            answer = unaccepted => answer,
        }
    };
    let usual = if primary.is_established() { config.stall_timeout / 2 } else { config.ping_delay };
    ask_guide(client, &primary, request, patience(usual), at_another).await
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

/// Gives `None` if the guide refuses. Once its connection breaks, or leaves a ping unanswered for `patience`, `next` runs as well.
async fn ask_guide<R: Request>(
    client: &Client,
    guide: &Connection,
    request: &R,
    patience: Duration,
    next: impl Future<Output = Option<(R::Reply, Connection)>>,
) -> Option<(R::Reply, Connection)> {
    let is_overdue = guide.is_overdue();
    let asking = async {
        let reply = match client.prepare_at(guide, request.access()).await {
            true => guide.send(request, &[]).await.ok(),
            false => None,
        };
        match reply {
            None if guide.is_closed() => pending().await,
            reply => reply.map(|(reply, _)| (reply, guide.clone())),
        }
    };
    let watching = async {
        while !is_overdue && guide.answers_within(patience).await {
            let _ = runtime::timeout(runtime::jitter(client.config().ping_interval), guide.closed()).await;
        }
        next.await
    };
    tokio::select! {
        biased;
        answer = asking, if !is_overdue => answer,
        answer = watching => answer,
    }
}
