//! Copying a damaged replica of an unsealed lease as it is (S12).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::messages::chunkserver_control::CopyVerbatim;
use protocol::messages::replication::Fetch;
use protocol::{ChunkDigest, Handle, Holder, Refusal};
use rpc::CallError;
use store::Store;

use crate::server::Server;

const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a fetch is made that fails without naming a bad sector.
const FETCH_ATTEMPTS: usize = 3;
/// A source that fails for longer than this is more likely to be hung than to have bad sectors.
const UNREADABLE_BYTES_MAX: u32 = 64 << 10;

pub async fn copy_verbatim(server: Arc<Server>, request: CopyVerbatim) -> Result<u32, Refusal> {
    let CopyVerbatim { log_position, disk, handle, source } = request;
    let store = server.disk(disk)?;
    let copying = async {
        let _guard = server.repair.chunk_locks.lock(disk, handle).await;
        server.persist_log_position(log_position, store).await?;
        let mut copy = store.receive_verbatim(handle).await?;
        // The source may have rotted in frames that an earlier copy brought here.
        let good_length =
            store.examine_rest(handle, ChunkDigest::default(), u32::MAX).await.map_or(0, |it| it.length);
        loop {
            let (unreadable, piece) = next_readable(&server, &source, handle, copy.length()).await?;
            let mut bytes = [&vec![0; unreadable as usize][..], &piece].concat();
            let kept = bytes.len().min(good_length.saturating_sub(copy.length()) as usize);
            read_own(store, handle, copy.length(), &mut bytes[..kept]).await;
            copy = copy.write(bytes.into()).await?;
            if piece.is_empty() {
                let length = copy.length();
                return Ok(copy.finish().await.map(|()| length)?);
            }
        }
    };
    store.unless_hung(copying).await
}

/// Replaces `bytes` with what this disk's replica has at `position`, as far as that can be read.
async fn read_own(store: &Store, handle: Handle, mut position: u32, mut bytes: &mut [u8]) {
    while !bytes.is_empty()
        && let Ok(own) = store.salvage_urgently(handle, position, bytes.len() as u32).await
        && !own.is_empty()
    {
        bytes[..own.len()].copy_from_slice(&own);
        (position, bytes) = (position + own.len() as u32, &mut bytes[own.len()..]);
    }
}

/// How many bytes from `position` on the source can't read, and what follows them, which is nothing where its replica ends.
async fn next_readable(
    server: &Server,
    source: &Holder,
    handle: Handle,
    position: u32,
) -> Result<(u32, Bytes), Refusal> {
    let fetch = async |skipped: u32| fetch(server, source, handle, position + skipped).await;
    let (mut failed_starts, mut skipped) = (Vec::new(), 0);
    let piece = loop {
        match fetch(skipped).await? {
            (0, piece) => break piece,
            (unreadable, _) if skipped.saturating_add(unreadable) <= UNREADABLE_BYTES_MAX => {
                failed_starts.push(skipped);
                skipped += unreadable;
            }
            _ => return Err(Refusal::Unavailable("the source has too many bad sectors in a row".to_owned())),
        }
    };
    // Zeros for an error that has passed would spoil a good frame.
    for start in failed_starts {
        if let (0, earlier) = fetch(start).await? {
            return Ok((start, earlier));
        }
    }
    Ok((skipped, piece))
}

/// How many bytes from `position` on are in a bad sector, or if none are, what the source has there.
async fn fetch(
    server: &Server,
    source: &Holder,
    handle: Handle,
    position: u32,
) -> Result<(u32, Bytes), Refusal> {
    let (disk, length) = (source.disk, server.config.copy_piece_bytes);
    let request = Fetch { disk, handle, position, length, timeout: FETCH_TIMEOUT, is_urgent: true };
    let mut attempts = 0;
    loop {
        attempts += 1;
        match server.repair.sources.get(&source.addr).transfer(&request, &[], FETCH_TIMEOUT).await {
            Ok((fetched, piece)) => return Ok((fetched.unreadable_bytes, piece)),
            Err(CallError::Refused(Refusal::NoReplica)) if position == 0 => return Ok((0, Bytes::new())),
            Err(CallError::Refused(Refusal::DiskFailed(_))) if attempts < FETCH_ATTEMPTS => {}
            Err(error) => return Err(Refusal::Unavailable(format!("the source gives no more: {error}"))),
        }
    }
}
