//! Scrubbing: reading replicas back to find damage. The store lists what fails verification, and heartbeats carry that
//! to the coordinator.

use std::sync::Arc;
use std::time::Duration;

use protocol::messages::chunkserver_control::{Scrub, Scrubbed};
use protocol::{Handle, Refusal};
use runtime::Instant;

use crate::server::Server;

/// The place is saved this often, so a restart repeats at most this much of a pass. It is also saved at the end of a pass, or
/// a restart would end that pass again, and the leader would pause twice.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Place {
    /// The last replica that was scrubbed.
    last: Option<Handle>,
    saved_at: Option<Instant>,
}

pub async fn scrub(server: Arc<Server>, request: Scrub) -> Result<Scrubbed, Refusal> {
    let store = server.disk(request.disk)?;
    let scrubbed_to = server.repair.scrubbed_to.lock().entry(request.disk).or_default().clone();
    let Ok(mut place) = scrubbed_to.try_lock() else {
        return Err(Refusal::Unavailable("an earlier scrub of this disk is still under way".to_owned()));
    };
    if place.last.is_none() {
        place.last = store.scrub_place().await;
    }
    let replicas = store.replicas();
    // With no saved place it starts anywhere, or a disk that restarts often might never have its end scrubbed.
    let first = match place.last {
        Some(last) => replicas.partition_point(|replica| replica.handle <= last),
        None => runtime::random_below(replicas.len() as u64) as usize,
    };
    let (mut scrubbed, mut count) = (Scrubbed::default(), 0);
    for nth in (first..first + replicas.len()).map(|nth| nth % replicas.len()) {
        let replica = &replicas[nth];
        // Open replicas too, since a quiet file's stays open for minutes. Whatever goes wrong, the store notes it.
        let _ = store.scrub(replica.handle).await;
        scrubbed.bytes += u64::from(replica.length.max(Scrub::BYTES_PER_REPLICA_MIN));
        place.last = Some(replica.handle);
        count += 1;
        scrubbed.finished_pass |= nth + 1 == replicas.len();
        if scrubbed.bytes >= request.bytes {
            break;
        }
    }
    // Where one request covers the whole disk, any place is as good as another.
    let is_old = place.saved_at.is_none_or(|at| at.elapsed() >= SAVE_INTERVAL);
    let is_due = count < replicas.len() && (is_old || scrubbed.finished_pass);
    if let Some(last) = place.last.filter(|_| is_due) {
        place.saved_at = Some(runtime::now());
        store.save_scrub_place(last).await;
    }
    Ok(scrubbed)
}
