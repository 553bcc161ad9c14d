//! Copying a chunk from the disks that have it (S21).

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use protocol::frame::{self, BadFrame};
use protocol::messages::chunkserver_control::{Adopt, MakeCopy, Pace};
use protocol::messages::data::{MAX_READ_BYTES, ReportDamage};
use protocol::messages::replication::Fetch;
use protocol::{ChunkDigest, Holder, Refusal};
use runtime::Instant;
use store::{Incoming, StoreError};

use super::{RepairState, adopt_locked};
use crate::server::Server;

const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// A copy that hasn't begun by now is dropped, since the leader has stopped waiting for it and asked for another.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// On a disk that is taking appends, a throttled copy is synced about this often.
const SYNC_INTERVAL: Duration = Duration::from_millis(10);
const SLICE_BYTES_MIN: usize = 256 << 10;

pub async fn fetch(server: Arc<Server>, request: Fetch) -> Result<((), Bytes), Refusal> {
    let Fetch { disk, handle, position, length } = request;
    Ok(((), server.disk(disk)?.salvage(handle, position, length.min(MAX_READ_BYTES)).await?))
}

pub async fn make_copy(server: Arc<Server>, request: MakeCopy) -> Result<(), Refusal> {
    // The permits for copies are shared by the whole server, so a hung disk mustn't keep any.
    server.disk(request.adopt.disk)?.unless_hung(copy(&server, &request)).await
}

async fn copy(server: &Server, request: &MakeCopy) -> Result<(), Refusal> {
    let (began, chunk) = (runtime::now(), &request.adopt);
    let store = server.disk(chunk.disk)?;
    let deadline = began + QUEUE_TIMEOUT + request.pace.delay();
    let busy = |_| Refusal::Unavailable("the server is busy with earlier copies".to_owned());
    let guard = server.repair.chunk_locks.lock(chunk.disk, chunk.handle);
    let guard = runtime::timeout_at(deadline, guard).await.map_err(busy)?;
    match adopt_locked(server, chunk, &guard).await {
        Ok(true) => {
            runtime::cover("a copy's target had the chunk already");
            return Ok(());
        }
        // A replica that can't even be read is replaced like any other that doesn't match.
        Ok(false) | Err(Refusal::DiskFailed(_)) => {}
        Err(refusal) => return Err(refusal),
    }
    let RepairState { paced_copy_permits, urgent_copy_permits, .. } = &server.repair;
    let permits = if request.pace == Pace::UNTHROTTLED { urgent_copy_permits } else { paced_copy_permits };
    let _permit =
        runtime::timeout_at(deadline, permits.acquire()).await.map_err(busy)?.expect("it is never closed");
    let mut incoming = store.receive(chunk.handle, chunk.version, chunk.digest).await?;
    let mut fetcher = FrameFetcher::new(server, request);
    while incoming.written_bytes() < chunk.digest.length as usize {
        let frames = fetcher.next_frames().await?;
        // Both kinds of pace are needed. A long repair is throttled by the coordinator's budget, which is set from
        // latencies that are a second old. The copies after a failover are over sooner than that, so only this disk can
        // time them.
        match request.pace {
            Pace::SpreadOver(time) => write_paced(&mut incoming, frames, chunk.digest, began, time).await?,
            Pace::YieldFor(time) => incoming.write_between_appends(frames, began + time).await?,
        }
    }
    Ok(incoming.finish().await?)
}

/// Writes each byte no sooner than it is due, if the whole chunk is to take `spread_over`.
async fn write_paced(
    incoming: &mut Incoming,
    mut frames: Bytes,
    whole: ChunkDigest,
    began: Instant,
    spread_over: Duration,
) -> Result<(), StoreError> {
    let length = whole.length as usize;
    let is_sliced = !spread_over.is_zero() && incoming.competes_with_appends();
    let slice_bytes = if is_sliced { slice_bytes(length, spread_over) } else { length };
    while !frames.is_empty() {
        let share_done = incoming.written_bytes() as f64 / length as f64;
        runtime::sleep_until(began + spread_over.mul_f64(share_done)).await;
        incoming.write(frames.split_to(slice_bytes.min(frames.len()))).await?;
        if is_sliced {
            incoming.sync().await?;
        }
    }
    Ok(())
}

/// An append waits for whatever flush is under way, however low the copy's average rate. So a tighter budget has
/// to mean smaller flushes, and not just fewer.
fn slice_bytes(length: usize, spread_over: Duration) -> usize {
    ((length as f64 * SYNC_INTERVAL.div_duration_f64(spread_over)) as usize).max(SLICE_BYTES_MIN)
}

/// Takes each frame from whichever source has it whole, so a chunk survives rot in every one of its replicas,
/// as long as that is in different places.
struct FrameFetcher<'a> {
    server: &'a Server,
    chunk: &'a Adopt,
    sources: &'a [Holder],
    current: usize,
    verified: ChunkDigest,
    /// What the current source has sent beyond `verified`.
    unverified: BytesMut,
}

impl<'a> FrameFetcher<'a> {
    fn new(server: &'a Server, request: &'a MakeCopy) -> Self {
        let (verified, unverified) = (ChunkDigest::default(), BytesMut::new());
        Self { server, chunk: &request.adopt, sources: &request.sources, current: 0, verified, unverified }
    }

    async fn next_frames(&mut self) -> Result<Bytes, Refusal> {
        let mut failures = Vec::new();
        for _ in self.sources {
            let source = &self.sources[self.current];
            match self.next_frames_from(source).await {
                Ok(frames) => return Ok(frames),
                Err(reason) => failures.push(format!("{}: {reason}", source.addr)),
            }
            runtime::cover("a copy turned to another source");
            self.unverified.clear();
            self.current = (self.current + 1) % self.sources.len();
        }
        let (handle, position) = (self.chunk.handle, self.verified.length);
        tracing::debug!(%handle, position, ?failures, "a copy ran out of sources");
        Err(Refusal::NoReplica)
    }

    async fn next_frames_from(&mut self, source: &Holder) -> Result<Bytes, String> {
        let (disk, handle, start) = (source.disk, self.chunk.handle, self.verified.length);
        let connection = self.server.repair.sources.get(&source.addr);
        loop {
            let position = start + self.unverified.len() as u32;
            let length = (self.chunk.digest.length - position).min(self.server.config.copy_piece_bytes);
            let fetch = Fetch { disk, handle, position, length };
            let ((), piece) =
                connection.transfer(&fetch, &[], FETCH_TIMEOUT).await.map_err(|it| it.to_string())?;
            if piece.is_empty() || piece.len() > length as usize {
                return Err(BadFrame::Incomplete.to_string());
            }
            self.unverified.extend_from_slice(&piece);
            let fault = frame::verify_all(&self.unverified, handle, &mut self.verified).err();
            if self.verified.length > start {
                return Ok(self.unverified.split_to((self.verified.length - start) as usize).freeze());
            }
            if let Some(fault @ (BadFrame::Header | BadFrame::Payload)) = fault {
                drop(connection.send(&ReportDamage { disk, handle }, &[]));
                return Err(fault.to_string());
            }
        }
    }
}
