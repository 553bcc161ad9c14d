//! Reading an open lease: only up to a commit mark, and only from a primary that hasn't been deposed (S15).

use std::sync::Arc;

use bytes::Bytes;
use protocol::messages::LONG_POLL;
use protocol::messages::data::{CommitMark, MAX_READ_BYTES, Tail};
use protocol::{Offset, Refusal};
use rpc::Call;

use super::{Primary, Stage};
use crate::replica::Replica;
use crate::server::Server;

pub(crate) async fn tail(
    server: Arc<Server>,
    request: Tail,
    call: Call,
) -> Result<(CommitMark, Bytes), Refusal> {
    let Tail { lease, from, max_bytes, wait } = request;
    let primary = server.leases.primary(lease)?;
    let commit = primary.fresh_commit_mark(wait.then_some(from)).await?;
    let Replica { chunk_size, store, .. } = &*primary.replica;
    let length = commit.0.saturating_sub(from.0).min(max_bytes.min(MAX_READ_BYTES).into()) as u32;
    let Some(_charge) = (length > 0).then(|| call.try_charge(length as usize)).flatten() else {
        return Ok((CommitMark(commit), Bytes::new()));
    };
    let handle = lease.handle(chunk_size.index_of(from));
    // The mark is good even if this disk isn't: the reader can fetch the bytes from a secondary.
    let bytes =
        store.read(handle, lease.version, chunk_size.position_of(from), length).await.unwrap_or_default();
    Ok((CommitMark(commit), bytes))
}

impl Primary {
    /// The commit mark, once it is known to have been the file's end at some moment after this call (S15).
    async fn fresh_commit_mark(&self, wait_past: Option<Offset>) -> Result<Offset, Refusal> {
        let round = self.state.lock().flights.last_begun + 1;
        if let Some(from) = wait_past {
            // The batch that ends this wait usually began after it, and so is the round too.
            let _ = runtime::timeout(LONG_POLL, self.until(|state| state.flights.commit() > from)).await;
        }
        let confirmed = self.until(|state| {
            if state.flights.last_confirmed < round && state.round_wanted < round {
                state.round_wanted = round;
                self.work.notify_one();
            }
            state.flights.last_confirmed >= round
        });
        runtime::timeout(LONG_POLL, confirmed).await.map_err(|_| Refusal::NoLease)?;
        let state = self.state.lock();
        // Once a hand-over has begun, a successor may have acknowledged more, so this mark is no end of the file (W9).
        if state.stage != Stage::Serving || runtime::now() >= state.live_until {
            return Err(Refusal::NoLease);
        }
        Ok(state.flights.commit())
    }
}
