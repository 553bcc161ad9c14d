//! Copying a damaged replica of an unsealed lease as it is (S12).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::Refusal;
use protocol::messages::chunkserver_control::CopyVerbatim;
use protocol::messages::replication::Fetch;
use rpc::CallError;

use crate::server::Server;

const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// A fetch that fails is tried again this much further on. It is the smallest sector.
const SKIP_BYTES: usize = 512;
/// A source that fails for longer than this is more likely to be hung than to have bad sectors.
const UNREADABLE_BYTES_MAX: usize = 64 << 10;

pub async fn copy_verbatim(server: Arc<Server>, request: CopyVerbatim) -> Result<u32, Refusal> {
    let CopyVerbatim { log_position, disk, handle, source } = request;
    let store = server.disk(disk)?;
    let copying = async {
        let _guard = server.repair.chunk_locks.lock(disk, handle).await;
        server.persist_log_position(log_position, store).await?;
        let (mut copy, mut unreadable) = (store.receive_verbatim(handle).await?, 0);
        loop {
            let (position, length) = (copy.length() + unreadable as u32, server.config.copy_piece_bytes);
            let fetch = Fetch {
                disk: source.disk,
                handle,
                position,
                length,
                timeout: FETCH_TIMEOUT,
                is_urgent: true,
            };
            let piece =
                match server.repair.sources.get(&source.addr).transfer(&fetch, &[], FETCH_TIMEOUT).await {
                    Ok(((), piece)) => piece,
                    Err(CallError::Refused(Refusal::NoReplica)) if position == 0 => Bytes::new(),
                    Err(CallError::Refused(Refusal::DiskFailed(_))) if unreadable < UNREADABLE_BYTES_MAX => {
                        unreadable += SKIP_BYTES;
                        continue;
                    }
                    Err(error) => {
                        return Err(Refusal::Unavailable(format!("the source gives no more: {error}")));
                    }
                };
            copy = copy.write(vec![0; std::mem::take(&mut unreadable)].into()).await?;
            if piece.is_empty() {
                let length = copy.length();
                return Ok(copy.finish().await.map(|()| length)?);
            }
            copy = copy.write(piece).await?;
        }
    };
    store.unless_hung(copying).await
}
