//! Reading an open lease: only up to a commit mark, and only from a primary that hasn't been deposed (S15).

use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use protocol::messages::LONG_POLL;
use protocol::messages::data::{CommitMark, MAX_READ_BYTES, Tail};
use protocol::{Offset, Refusal};
use replication::primary::Read;
use rpc::Call;

use crate::driver::now;
use crate::replica::Replica;
use crate::server::Server;

/// Under a crowd, a follower's request first waits for this many turns. On a busy lease a batch commits meanwhile, which spares
/// the secondaries a bare confirmation, and one reply carries several batches.
const FOLLOWER_TURNS: u32 = 6;

pub(crate) async fn tail(
    server: Arc<Server>,
    request: Tail,
    call: Call,
) -> Result<(CommitMark, Bytes), Refusal> {
    let Tail { lease, from, max_bytes, wait } = request;
    let replica = server.leases.get(lease)?;
    let read = replica.driver.with(|shard| shard.begin_read(lease))?;
    if let Some(interval) = server.turn_interval().filter(|_| wait) {
        let turns = runtime::knob!("P_TAIL", FOLLOWER_TURNS as u64) as u32;
        if turns > 0 {
            // KNOB
            runtime::sleep(turns * interval).await;
        } // KNOB
    }
    let mark @ CommitMark(commit, ..) = fresh_commit_mark(&replica, read, wait.then_some(from)).await?;
    let length = commit.0.saturating_sub(from.0).min(max_bytes.min(MAX_READ_BYTES).into()) as u32;
    let Some(_charge) = (length > 0).then(|| call.try_charge(length as usize)).flatten() else {
        return Ok((mark, Bytes::new()));
    };
    let handle = lease.handle(replica.chunk_size.index_of(from));
    let position = replica.chunk_size.position_of(from);
    // The mark is good even if this disk isn't: the reader can fetch the bytes from a secondary.
    let bytes = replica.driver.store.read(handle, lease.version, position, length).await.unwrap_or_default();
    Ok((mark, bytes))
}

async fn fresh_commit_mark(
    replica: &Replica,
    read: Read,
    wait_past: Option<Offset>,
) -> Result<CommitMark, Refusal> {
    let wait = |wait_past| async move {
        loop {
            let woken = replica.readable.notified();
            match replica.driver.with(|shard| shard.poll_read(read, wait_past, now())) {
                Poll::Ready(mark) => return mark,
                Poll::Pending => woken.await,
            }
        }
    };
    if wait_past.is_some()
        && let Ok(mark) = runtime::timeout(LONG_POLL, wait(wait_past)).await
    {
        return mark;
    }
    runtime::timeout(LONG_POLL, wait(None)).await.unwrap_or(Err(Refusal::NoLease))
}
