//! Which ranges trims have taken from leases that had no seal. No message says so, so this watches the catalogs.

use coordinator::catalog::Catalog;
use protocol::{FileId, Offset};

use crate::Cluster;

/// Compares the ended leases that the catalog has with those that earlier ones had.
pub(super) fn look_at(cluster: &Cluster, catalog: &Catalog, is_leader: bool) {
    let (mut state, chunk_size) = (cluster.wire_state.borrow_mut(), cluster.chunk_size());
    for grant in catalog.unsealed_leases() {
        let range = chunk_size.start_of(grant.lease.unrecorded)..chunk_size.start_of(grant.lease.limit);
        state.unsealed.entry(grant.lease.id).or_insert(range);
    }
    for (lease, range) in state.unsealed.clone() {
        let Some(file) = catalog.file(lease.file) else { continue };
        let is_gone = catalog.lease(lease).is_none();
        // One that went by a seal can't have lost its whole range since the last look, unless it was filled and trimmed at once.
        if range.start < file.start && (!is_gone || range.end <= file.start) {
            let end = &mut state.file(lease.file).trimmed_unsealed_below;
            *end = range.end.min(file.start).max(*end);
        }
        if is_gone && is_leader && lease.version < file.version {
            state.unsealed.remove(&lease);
        }
    }
}

/// Where the last such range of a file ends.
pub(super) fn end_of_last(cluster: &Cluster, file: FileId) -> Offset {
    cluster.catalogs.all().iter().for_each(|(_, catalog)| look_at(cluster, catalog, false));
    cluster.wire_state.borrow_mut().file(file).trimmed_unsealed_below
}
