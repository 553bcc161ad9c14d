//! The one loss that needs no operator: a second seal has cut frames that a raised mark had let readers have (S13).

use protocol::messages::amendments::AmendmentKind;
use protocol::{FileId, LeaseId};

use crate::Cluster;

/// Every second seal begins by examining a disk, and the mark that it may cut is still there then.
pub(crate) fn on_examination(cluster: &Cluster, lease: LeaseId) {
    let catalog = cluster.leaders_catalog();
    if let Some(seal) = catalog.provisional(lease).filter(|seal| seal.commit < *seal.raised_mark) {
        cluster
            .wire_state
            .borrow_mut()
            .file(lease.file)
            .raised_marks
            .insert((seal.commit, *seal.raised_mark));
    }
}

/// Counts such a loss as given up on, so that readers may stop there. It must have taken no acknowledged record.
pub(crate) fn note_losses(cluster: &Cluster, file: FileId) {
    let catalog = cluster.leaders_catalog();
    let amendments = catalog.file(file).into_iter().flat_map(|file| file.amendments.iter());
    let mut wire_state = cluster.wire_state.borrow_mut();
    let known = wire_state.file(file);
    for lost in amendments.filter(|it| it.kind == AmendmentKind::GivenUp).map(|it| it.offsets.start) {
        // A raised mark is at its lease's end.
        let is_excused = known.raised_marks.iter().any(|&(commit, end)| {
            (commit..end).contains(&lost) && known.acknowledged.range(lost..end).next().is_none()
        });
        known.given_up.extend(is_excused.then_some(lost));
    }
}

impl Cluster {
    /// The offsets at which the checkers let a file's readers stop for a loss.
    pub fn given_up(&self, file: FileId) -> Vec<protocol::Offset> {
        self.wire_state.borrow_mut().file(file).given_up.iter().copied().collect()
    }
}
