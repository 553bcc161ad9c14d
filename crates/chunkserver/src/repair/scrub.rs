//! Scrubbing: reading replicas back to find damage. The store lists what fails verification, and heartbeats carry that
//! to the coordinator.

use std::sync::Arc;

use protocol::Refusal;
use protocol::messages::chunkserver_control::{Scrub, Scrubbed};

use crate::server::Server;

pub async fn scrub(server: Arc<Server>, request: Scrub) -> Result<Scrubbed, Refusal> {
    let store = server.disk(request.disk)?;
    let scrubbed_to = server.repair.scrubbed_to.lock().entry(request.disk).or_default().clone();
    let Ok(mut last) = scrubbed_to.try_lock() else {
        return Err(Refusal::Unavailable("an earlier scrub of this disk is still under way".to_owned()));
    };
    let replicas = store.replicas();
    // A new process starts anywhere, or a disk that restarts often would never have its end scrubbed.
    let first = match *last {
        Some(last) => replicas.partition_point(|replica| replica.handle <= last),
        None => runtime::random_below(replicas.len() as u64) as usize,
    };
    let mut scrubbed = Scrubbed::default();
    for nth in (first..first + replicas.len()).map(|nth| nth % replicas.len()) {
        let replica = &replicas[nth];
        // Open replicas too, since a quiet file's stays open for minutes. Whatever goes wrong, the store notes it.
        let _ = store.scrub(replica.handle).await;
        scrubbed.bytes += u64::from(replica.length.max(Scrub::BYTES_PER_REPLICA_MIN));
        *last = Some(replica.handle);
        scrubbed.finished_pass |= nth + 1 == replicas.len();
        if scrubbed.bytes >= request.bytes {
            break;
        }
    }
    Ok(scrubbed)
}
