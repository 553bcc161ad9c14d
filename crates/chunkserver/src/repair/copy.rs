//! Copying a chunk from the disks that have it (S21).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::messages::chunkserver_control::{Adopt, CopyState, MakeCopy};
use protocol::messages::data::MAX_READ_BYTES;
use protocol::messages::replication::{Fetch, Fetched};
use protocol::{ChunkDigest, Refusal};
use runtime::Instant;
use store::StoreError;
use tokio::sync::SemaphorePermit;

use super::adopt_locked;
use super::copy_jobs::{JobKey, Urgency};
use super::frame_fetcher::{FrameFetcher, NoFrame};
use crate::coding::read::read_coded;
use crate::server::Server;

/// A copy that hasn't begun by now is refused, so that the leader can choose another target.
pub const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);

pub async fn fetch(server: Arc<Server>, request: Fetch) -> Result<(Fetched, Bytes), Refusal> {
    let purpose = request.purpose();
    let Fetch { disk, handle, position, length, timeout, .. } = request;
    let (store, length) = (&server.disk(disk)?, length.min(MAX_READ_BYTES));
    let busy = |_| Refusal::Unavailable(format!("the disk had no time for the read within {timeout:?}"));
    if store.replica(handle).is_none()
        && let Some(own) = store.pieces().of(handle).pop()
    {
        let reading =
            Box::pin(read_coded(&server, store, own, position..position.saturating_add(length), purpose));
        return Ok((
            Fetched { unreadable_bytes: 0 },
            runtime::timeout(timeout, reading).await.map_err(busy)??,
        ));
    }
    let reading = store.salvage(purpose, handle, position, length);
    match runtime::timeout(timeout, reading).await.map_err(busy)? {
        Err(StoreError::BadSector { unreadable_bytes }) => Ok((Fetched { unreadable_bytes }, Bytes::new())),
        piece => Ok((Fetched { unreadable_bytes: 0 }, piece?)),
    }
}

pub async fn make_copy(server: Arc<Server>, request: MakeCopy) -> Result<CopyState, Refusal> {
    let copying = |urgency| {
        let (server, request) = (server.clone(), request.clone());
        // The permits for copies are shared by the whole server, so a hung disk mustn't keep any.
        async move { server.disk(request.adopt.disk)?.unless_hung(copy(&server, &request, &urgency)).await }
    };
    let adopt = &request.adopt;
    let key = JobKey::Replica(
        adopt.disk,
        adopt.handle,
        adopt.version,
        adopt.digest.length,
        adopt.log_position.index,
    );
    server.repair.copy_jobs.begin_or_join(key, request.is_urgent, copying).await
}

pub fn busy() -> Refusal {
    Refusal::Unavailable("the server is busy with earlier copies".to_owned())
}

pub async fn copy_permit<'a>(
    server: &'a Server,
    urgency: &Urgency,
    deadline: Instant,
) -> Result<SemaphorePermit<'a>, Refusal> {
    let permit = async {
        tokio::select! {
            biased;
            _ = urgency.wait() => server.repair.urgent_copy_permits.acquire().await,
            permit = server.repair.copy_permits.acquire() => permit,
        }
    };
    Ok(runtime::timeout_at(deadline, permit).await.map_err(|_| busy())?.expect("it is never closed"))
}

async fn copy(server: &Server, request: &MakeCopy, urgency: &Urgency) -> Result<CopyState, Refusal> {
    let (began, chunk) = (runtime::now(), &request.adopt);
    let store = &server.disk(chunk.disk)?;
    let deadline = began + QUEUE_TIMEOUT + request.spread_over;
    let guard = server.repair.chunk_locks.lock(chunk.disk, chunk.handle);
    let guard = runtime::timeout_at(deadline, guard).await.map_err(|_| busy())?;
    let has_more = store.replica(chunk.handle).is_some_and(|it| it.length > chunk.digest.length);
    let keeps_rest = request.is_prefix && has_more;
    let has_chunk = if keeps_rest {
        guard.note_adopt(chunk.log_position.index);
        server.persist_log_position(chunk.log_position, store).await?;
        let verified = store.examine(chunk.handle, chunk.digest.length).await;
        verified.map(|verified| verified == chunk.digest).map_err(Refusal::from)
    } else {
        adopt_locked(server, chunk, &guard, urgency.initialized()).await
    };
    match has_chunk {
        Ok(true) => {
            runtime::cover("a copy's target had the chunk already");
            return Ok(CopyState::Done);
        }
        // A replica that can't even be read is replaced like any other that doesn't match.
        Ok(false) | Err(Refusal::DiskFailed(_)) => {}
        Err(refusal) => return Err(refusal),
    }
    let _permit = copy_permit(server, urgency, deadline).await?;
    if !keeps_rest
        && fetch_missing_end(server, request, urgency).await.is_some()
        && adopt_locked(server, chunk, &guard, urgency.initialized()).await == Ok(true)
    {
        runtime::cover("a copy's target lacked only the chunk's end");
        return Ok(CopyState::Done);
    }
    let mut incoming = store.receive(chunk.handle, chunk.version, chunk.digest).await?;
    let mut fetcher = FrameFetcher::new(server, request, urgency, ChunkDigest::default());
    let mut next = fetcher.next_frames().await;
    while let Ok(Some(frames)) = next {
        let share_done = incoming.written_bytes() as f64 / f64::from(chunk.digest.length);
        runtime::sleep_until(began + request.spread_over.mul_f64(share_done)).await;
        if urgency.initialized() {
            incoming.make_urgent();
        }
        // The source's disk and ours work at the same time.
        let (written, fetched) = futures::join!(incoming.write(frames), fetcher.next_frames());
        written?;
        next = fetched;
    }
    match next {
        Ok(_) if keeps_rest => Ok(incoming.finish_as_prefix().await.map(|()| CopyState::Done)?),
        Ok(_) => Ok(incoming.finish().await.map(|()| CopyState::Done)?),
        Err(NoFrame::Missing) => Err(Refusal::NoReplica),
        Err(NoFrame::Late { lacking }) => Ok(CopyState::SourcesLate { lacking }),
    }
}

/// Extends the target's own replica, if it lacks only a little of the chunk. After a power cut most replicas of a busy disk
/// do, and a whole copy of each would cost its source a seek for every extent in the log.
async fn fetch_missing_end(server: &Server, request: &MakeCopy, urgency: &Urgency) -> Option<()> {
    let Adopt { disk, handle, digest, .. } = request.adopt;
    let store = &server.disk(disk).ok()?;
    let is_close =
        |length| (1..=server.config.copy_piece_bytes).contains(&digest.length.saturating_sub(length));
    // A disk that was away when the lease was sealed has yet to verify what it has.
    if store.extendable_prefix(handle).is_none() && is_close(store.replica(handle)?.length) {
        store.examine_for_seal(handle, digest.length).await.ok()?;
    }
    let verified = store.extendable_prefix(handle).filter(|prefix| is_close(prefix.length))?;
    let (mut fetcher, mut end) = (FrameFetcher::new(server, request, urgency, verified), Vec::new());
    while let Some(frames) = fetcher.next_frames().await.ok()? {
        end.push(frames);
    }
    store.extend(handle, end.concat().into(), digest).await.ok()
}
