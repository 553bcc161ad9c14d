//! Copying a chunk from the disks that have it (S21).

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use protocol::frame::{self, BadFrame};
use protocol::messages::chunkserver_control::{Adopt, MakeCopy};
use protocol::messages::data::{MAX_READ_BYTES, ReportDamage};
use protocol::messages::replication::Fetch;
use protocol::{ChunkDigest, Holder, Refusal};

use super::adopt_locked;
use crate::server::Server;

const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// A copy that hasn't begun by now is dropped, since the leader has stopped waiting for it and asked for another.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);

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
    let deadline = began + QUEUE_TIMEOUT + request.spread_over;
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
    let permits =
        if request.is_urgent { &server.repair.urgent_copy_permits } else { &server.repair.copy_permits };
    let _permit =
        runtime::timeout_at(deadline, permits.acquire()).await.map_err(busy)?.expect("it is never closed");
    if fetch_missing_end(server, request).await.is_some()
        && adopt_locked(server, chunk, &guard).await == Ok(true)
    {
        runtime::cover("a copy's target lacked only the chunk's end");
        return Ok(());
    }
    let mut incoming = store.receive(chunk.handle, chunk.version, chunk.digest).await?;
    let mut fetcher = FrameFetcher::new(server, request);
    let mut next = fetcher.next_frames().await?;
    while let Some(frames) = next {
        let share_done = incoming.written_bytes() as f64 / f64::from(chunk.digest.length);
        runtime::sleep_until(began + request.spread_over.mul_f64(share_done)).await;
        // The source's disk and ours work at the same time.
        let (written, fetched) = futures::join!(incoming.write(frames), fetcher.next_frames());
        written?;
        next = fetched?;
    }
    Ok(incoming.finish().await?)
}

/// Extends the target's own replica, if it lacks only a little of the chunk. After a power cut most replicas of a busy disk
/// do, and a whole copy of each would cost its source a seek for every extent in the log.
async fn fetch_missing_end(server: &Server, request: &MakeCopy) -> Option<()> {
    let Adopt { disk, handle, digest, .. } = request.adopt;
    let store = server.disk(disk).ok()?;
    let is_close = |prefix: &ChunkDigest| {
        (1..=server.config.copy_piece_bytes).contains(&digest.length.saturating_sub(prefix.length))
    };
    let verified = store.extendable_prefix(handle).filter(is_close)?;
    let (mut fetcher, mut end) =
        (FrameFetcher { verified, ..FrameFetcher::new(server, request) }, Vec::new());
    while let Some(frames) = fetcher.next_frames().await.ok()? {
        end.push(frames);
    }
    store.extend(handle, end.concat().into(), digest).await.ok()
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

    /// `None` at the end of the chunk.
    async fn next_frames(&mut self) -> Result<Option<Bytes>, Refusal> {
        if self.verified.length == self.chunk.digest.length {
            return Ok(None);
        }
        let mut failures = Vec::new();
        for _ in self.sources {
            let source = &self.sources[self.current];
            match self.next_frames_from(source).await {
                Ok(frames) => return Ok(Some(frames)),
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
