//! Which ranges trims have taken from leases that had no seal. No message says so, so this watches the catalogs.

use coordinator::catalog::{Catalog, Grant};
use protocol::{FileId, Offset};

use crate::Cluster;

/// Compares the ended leases that the catalog has with those that earlier ones had.
pub(super) fn look_at(cluster: &Cluster, catalog: &Catalog, is_leader: bool) {
    let (mut state, chunk_size) = (cluster.wire_state.borrow_mut(), cluster.chunk_size());
    for (lease, (range, loss_count)) in state.unsealed.clone() {
        let Some(file) = catalog.file(lease.file) else { continue };
        let is_gone = catalog.lease(lease).is_none();
        // A trim that takes an unsealed lease counts as a loss, and one that follows the lease's seal doesn't.
        let has_loss = file.loss_count != loss_count;
        if has_loss && range.start < file.start && (!is_gone || range.end <= file.start) {
            let end = &mut state.file(lease.file).trimmed_unsealed_below;
            *end = range.end.min(file.start).max(*end);
        }
        if is_gone && is_leader && lease.version < file.version {
            state.unsealed.remove(&lease);
        }
    }
    // Another member's catalog may have a lease that was sealed long ago.
    for Grant { lease, .. } in catalog.unsealed_leases().filter(|_| is_leader) {
        let Some(file) = catalog.file(lease.id.file) else { continue };
        let range = chunk_size.start_of(lease.unrecorded)..chunk_size.start_of(lease.limit);
        state.unsealed.insert(lease.id, (range, file.loss_count));
    }
}

/// Where the last such range of a file ends.
pub(super) fn end_of_last(cluster: &Cluster, file: FileId) -> Offset {
    cluster.catalogs.all().iter().for_each(|(_, catalog)| look_at(cluster, catalog, false));
    cluster.wire_state.borrow_mut().file(file).trimmed_unsealed_below
}
