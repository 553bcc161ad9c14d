//! The one loss that needs no operator: a second seal has cut frames that a raised mark had let readers have (S13).

use protocol::FileId;
use protocol::messages::amendments::AmendmentKind;

use crate::Cluster;

/// Counts such a loss as given up on, so that readers may stop there. It must have taken no acknowledged record.
pub(crate) fn note_losses(cluster: &Cluster, file: FileId) {
    let catalog = cluster.leaders_catalog();
    let amendments = catalog.file(file).into_iter().flat_map(|file| file.amendments.iter());
    let (size, mut wire_state) = (cluster.chunk_size(), cluster.wire_state.borrow_mut());
    let known = wire_state.file(file);
    for lost in amendments.filter(|it| it.kind == AmendmentKind::GivenUp).map(|it| it.offsets.start) {
        let index = size.index_of(lost);
        if known.provisional_chunks.contains(&index)
            && known.acknowledged.range(lost..size.start_of(index + 1)).next().is_none()
        {
            known.given_up.insert(lost);
        }
    }
}
