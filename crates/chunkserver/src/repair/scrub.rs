//! Scrubbing: reading replicas and pieces back to find damage. The store lists what fails verification, and heartbeats carry that
//! to the coordinator.

use std::sync::Arc;
use std::time::Duration;

use protocol::messages::chunkserver_control::{Scrub, Scrubbed};
use protocol::{Handle, Refusal};
use store::Store;

use crate::server::Server;

/// The place is saved this often, so a restart repeats at most this much of a pass. It is also saved at the end of a pass, or
/// a restart would end that pass again, and the leader would pause twice.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

pub async fn scrub(server: Arc<Server>, request: Scrub) -> Result<Scrubbed, Refusal> {
    let store = &server.disk(request.disk)?;
    let scrubbed_to = server.repair.scrubbed_to.lock().entry(request.disk).or_default().clone();
    let Ok(mut place) = scrubbed_to.try_lock() else {
        return Err(Refusal::Unavailable("an earlier scrub of this disk is still under way".to_owned()));
    };
    if place.last.is_none() {
        place.last = store.scrub_place().await;
    }
    let chunks = chunks_on(store);
    // With no saved place it starts anywhere, or a disk that restarts often might never have its end scrubbed.
    let first = match place.last {
        Some(last) => chunks.partition_point(|handle| *handle <= last),
        None => runtime::random_below(chunks.len() as u64) as usize,
    };
    let (mut scrubbed, mut count) = (Scrubbed::default(), 0);
    for nth in (first..first + chunks.len()).map(|nth| nth % chunks.len()) {
        scrubbed.bytes += scrub_chunk(store, chunks[nth]).await;
        place.last = Some(chunks[nth]);
        count += 1;
        scrubbed.finished_pass |= nth + 1 == chunks.len();
        if scrubbed.bytes >= request.bytes {
            break;
        }
    }
    // Where one request covers the whole disk, any place is as good as another.
    let is_old = place.saved_at.is_none_or(|at| at.elapsed() >= SAVE_INTERVAL);
    let is_due = count < chunks.len() && (is_old || scrubbed.finished_pass);
    if let Some(last) = place.last.filter(|_| is_due) {
        place.saved_at = Some(runtime::now());
        store.save_scrub_place(last).await;
    }
    Ok(scrubbed)
}

/// The chunks of which a disk has a replica or a piece, in order.
fn chunks_on(store: &Store) -> Vec<Handle> {
    let mut chunks = Vec::from_iter(store.replicas().iter().map(|replica| replica.handle));
    chunks.extend(store.pieces().all().iter().map(|piece| piece.handle));
    chunks.sort();
    chunks.dedup();
    chunks
}

/// Returns how many bytes it counts for. Whatever goes wrong, the store notes it.
async fn scrub_chunk(store: &Store, handle: Handle) -> u64 {
    let mut lengths = Vec::new();
    // Open replicas too, since a quiet file's stays open for minutes.
    if let Some(replica) = store.replica(handle) {
        let _ = store.scrub(replica.handle).await;
        lengths.push(replica.length);
    }
    for piece in store.pieces().of(handle) {
        let _ = store.pieces().scrub(piece).await;
        lengths.push(piece.layout().piece_bytes());
    }
    lengths.into_iter().map(|length| u64::from(length.max(Scrub::BYTES_PER_REPLICA_MIN))).sum()
}
