//! Copying a damaged replica of an unsealed lease as it is (S12).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::messages::chunkserver_control::CopyVerbatim;
use protocol::messages::replication::Fetch;
use protocol::{Handle, Holder, Refusal};
use rpc::CallError;

use crate::server::Server;

const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// A fetch that fails is tried again this much further on. It is the smallest sector.
const SKIP_BYTES: u32 = 512;
/// A source that fails for longer than this is more likely to be hung than to have bad sectors.
const UNREADABLE_BYTES_MAX: u32 = 64 << 10;

pub async fn copy_verbatim(server: Arc<Server>, request: CopyVerbatim) -> Result<u32, Refusal> {
    let CopyVerbatim { log_position, disk, handle, source } = request;
    let store = server.disk(disk)?;
    let copying = async {
        let _guard = server.repair.chunk_locks.lock(disk, handle).await;
        server.persist_log_position(log_position, store).await?;
        let mut copy = store.receive_verbatim(handle).await?;
        loop {
            let (unreadable, piece) = next_readable(&server, &source, handle, copy.length()).await?;
            copy = copy.write(vec![0; unreadable as usize].into()).await?;
            if piece.is_empty() {
                let length = copy.length();
                return Ok(copy.finish().await.map(|()| length)?);
            }
            copy = copy.write(piece).await?;
        }
    };
    store.unless_hung(copying).await
}

/// How many bytes from `position` on the source can't read, and what follows them, which is nothing where its replica ends.
async fn next_readable(
    server: &Server,
    source: &Holder,
    handle: Handle,
    position: u32,
) -> Result<(u32, Bytes), Refusal> {
    let fetch = async |skipped: u32| {
        let (disk, position, length) = (source.disk, position + skipped, server.config.copy_piece_bytes);
        let request = Fetch { disk, handle, position, length, timeout: FETCH_TIMEOUT, is_urgent: true };
        match server.repair.sources.get(&source.addr).transfer(&request, &[], FETCH_TIMEOUT).await {
            Ok(((), piece)) => Ok(Some(piece)),
            Err(CallError::Refused(Refusal::NoReplica)) if position == 0 => Ok(Some(Bytes::new())),
            Err(CallError::Refused(Refusal::DiskFailed(_))) if skipped < UNREADABLE_BYTES_MAX => Ok(None),
            Err(error) => Err(Refusal::Unavailable(format!("the source gives no more: {error}"))),
        }
    };
    let mut unreadable = 0;
    let mut piece = loop {
        match fetch(unreadable).await? {
            Some(piece) => break piece,
            None => unreadable += SKIP_BYTES,
        }
    };
    // The skips went too far if the replica or one of its extents ends within the sector, or if the error has passed. Zeros
    // for those bytes would spoil a good frame, or look like one more frame that has rotted.
    let (mut failing, mut probe) = (0, unreadable.saturating_sub(1));
    while failing < unreadable {
        match fetch(probe).await? {
            Some(earlier) => (unreadable, piece) = (probe, earlier),
            None => failing = probe + 1,
        }
        probe = failing.midpoint(unreadable);
    }
    Ok((unreadable, piece))
}
