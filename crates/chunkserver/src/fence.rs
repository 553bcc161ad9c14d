//! Fencing a lease that is ending, and reporting how far this server's replica of it goes (S10).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use protocol::Refusal;
use protocol::messages::chunkserver_control::{Fence, FenceLeases, FenceReply};

use crate::server::Server;

/// A disk that takes longer than this to finish its syncs leaves the coordinator to ask again.
const QUIESCE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn handle_fence(server: Arc<Server>, request: Fence) -> Result<FenceReply, Refusal> {
    server.note_log_position(request.log_position);
    if server.disk(request.replica.disk).is_ok_and(|store| store.is_stalled()) {
        // The answer will be late, and the leader gives a suspect no lease until its next heartbeat.
        server.heartbeat.send_now();
    }
    if request.replica.incarnation == server.incarnation {
        report_live_replica(&server, &request).await
    } else {
        report_restarted_replica(&server, &request).await
    }
}

pub(crate) async fn handle_fences(
    server: Arc<Server>,
    FenceLeases(_, requests): FenceLeases,
) -> Result<Vec<Option<FenceReply>>, Refusal> {
    let replies = join_all(requests.into_iter().map(|request| handle_fence(server.clone(), request))).await;
    Ok(replies.into_iter().map(Result::ok).collect())
}

async fn report_live_replica(server: &Server, request: &Fence) -> Result<FenceReply, Refusal> {
    let driver = server.disks.driver(request.replica.disk)?;
    if !driver.with(|shard| shard.handle_fence(request.lease, request.log_position.index))? {
        runtime::cover("a lease is fenced before it was heard of");
        return Ok(FenceReply::Live { commit: Default::default(), chunks: Vec::new() });
    }
    let replica = server.leases.get(request.lease)?;
    let quiesced = runtime::timeout(QUIESCE_TIMEOUT, replica.quiesce()).await;
    quiesced.map_err(|_| Refusal::Unavailable("the disk is still syncing".to_owned()))?;
    replica.inspect(|it| it.report(request.from)).flatten().ok_or(Refusal::NoLease)
}

async fn report_restarted_replica(server: &Server, request: &Fence) -> Result<FenceReply, Refusal> {
    runtime::cover("a restarted replica reports from its disk");
    let store = server.disk(request.replica.disk)?;
    server.checked_disks.require(request.replica.disk)?;
    // After lost history, even the process that had the replica is asked in this way (S19).
    server.quiesce_lease(request.lease).await;
    let last = store.replicas_of(request.lease).iter().map(|replica| replica.handle.index).max();
    let (mut index, mut chunks) = (request.from, Vec::new());
    while Some(index) <= last {
        chunks.push(store.examine_for_seal(request.lease.handle(index), u32::MAX).await?);
        index = index + 1;
    }
    Ok(FenceReply::Restarted { chunks })
}
