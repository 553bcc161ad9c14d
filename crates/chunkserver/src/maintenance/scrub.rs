//! Finding damage. The store lists what fails verification, and heartbeats carry that to the coordinator.

use std::sync::Arc;

use protocol::Refusal;
use protocol::messages::orders::{Scrub, Scrubbed};

use crate::server::Server;

/// Opening a file costs about as much as reading this many bytes of it.
const LEAST_BYTES_PER_REPLICA: u32 = 64 << 10;

pub async fn scrub(server: Arc<Server>, order: Scrub) -> Result<Scrubbed, Refusal> {
    let store = server.disk(order.disk)?;
    let replicas = store.replicas();
    let last = server.maintenance.scrubbed_to.lock().get(&order.disk).copied();
    // A new process starts anywhere, or a disk that restarts often would never have its end scrubbed.
    let first = match last {
        Some(last) => replicas.partition_point(|replica| replica.handle <= last),
        None => runtime::random_below(replicas.len() as u64) as usize,
    };
    let mut scrubbed = Scrubbed::default();
    for nth in (first..first + replicas.len()).map(|nth| nth % replicas.len()) {
        let replica = &replicas[nth];
        // Open replicas too, since a quiet file's stays open for minutes. Whatever goes wrong, the store notes it.
        let _ = store.verify(replica.handle).await;
        scrubbed.bytes += u64::from(replica.length.max(LEAST_BYTES_PER_REPLICA));
        server.maintenance.scrubbed_to.lock().insert(order.disk, replica.handle);
        scrubbed.finished_pass |= nth + 1 == replicas.len();
        if scrubbed.bytes >= order.bytes {
            break;
        }
    }
    Ok(scrubbed)
}
