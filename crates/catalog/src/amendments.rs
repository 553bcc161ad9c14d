//! Each file's list of the changes to its past that readers must hear of (S11, S16).

use std::collections::BTreeSet;
use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::amendments::{self, Amendment, AmendmentKind, RetriedBatch};
use protocol::messages::kafka_batches::NextSequences;
use protocol::messages::numbers::ChunkOrdinal;
use protocol::{ChunkDigest, FileId, Handle, Offset, Version};

use super::{Catalog, File};

impl File {
    /// The version of its last amendment, or 0 if it has none.
    pub fn amended(&self) -> Version {
        amendments::last_version(&self.amendments)
    }
}

impl Catalog {
    /// Adds an amendment under the file's version, which the caller has just raised.
    ///
    /// Each is kept for the sake of old cursors. Below level 2, a reopening that proves no commit is forgotten once it is trimmed.
    pub(super) fn amend(
        &mut self,
        id: FileId,
        offsets: Range<Offset>,
        kind: AmendmentKind,
        kafka_writers: NextSequences,
    ) {
        if !self.has(Feature::Amendments) {
            return;
        }
        let keeps_all = self.has(Feature::ShortSeals);
        let is_loss = matches!(kind, AmendmentKind::GivenUp | AmendmentKind::LostHistory);
        let lost_at = (is_loss && self.has(Feature::TimesOfTrims)).then(|| self.uptime());
        let file = self.file_mut(id);
        file.loss_times.extend(lost_at.map(|time| (file.version, time)));
        let is_routine = |kind| matches!(kind, AmendmentKind::Reopened { was_committed: false, .. });
        file.amendments.retain(|it| keeps_all || !is_routine(it.kind) || file.start < it.offsets.end);
        let retried = if matches!(kind, AmendmentKind::Reopened { .. }) {
            let overlaps =
                |it: &&RetriedBatch| offsets.start < it.offsets.end && it.offsets.start < offsets.end;
            let writers =
                BTreeSet::from_iter(file.retried_batches.iter().filter(overlaps).map(|it| it.writer));
            file.retried_batches.iter().filter(|it| writers.contains(&it.writer)).cloned().collect()
        } else {
            Vec::new()
        };
        file.amendments.push(Amendment { version: file.version, offsets, kind, retried, kafka_writers });
    }

    pub(super) fn has_given_up_in(
        &self,
        file: FileId,
        chunks: std::ops::RangeInclusive<protocol::ChunkIndex>,
    ) -> bool {
        let mut amendments = self.file(file).into_iter().flat_map(|file| file.amendments.iter());
        amendments.any(|it| {
            it.kind == AmendmentKind::GivenUp
                && chunks.contains(&self.chunk_size().index_of(it.offsets.start))
        })
    }

    pub(super) fn note_acknowledged_loss(&mut self, handle: Handle, prefix: &ChunkDigest) {
        let (file, offset) = (handle.lease.file, self.chunk_size().end_of(handle.index, prefix));
        let place = ChunkOrdinal { chunk: handle.index, ordinal: prefix.records };
        match self.has(Feature::UnnumberedLosses) {
            true => self.tally_lost_frame(handle.lease, place),
            false => self.tally_give_up(handle.lease, place),
        }
        if self.has(Feature::UnnumberedLosses) {
            let size = self.chunk_size();
            self.spare_batches(file, offset..size.start_of(handle.index) + u64::from(size.bytes()));
        }
        self.note_loss(file);
        self.amend_once(file, offset, AmendmentKind::GivenUp);
        if self.old_images_of(handle.lease).next().is_some() {
            self.amend_once(file, offset, AmendmentKind::LostEnd);
        }
    }

    pub(super) fn amend_once(&mut self, file: FileId, offset: Offset, kind: AmendmentKind) {
        let is_same = |it: &Amendment| it.kind == kind && it.offsets.start == offset;
        if self.file(file).is_some_and(|file| !file.amendments.iter().any(is_same)) {
            self.note_loss_in_pins(file, offset);
            self.raise_version(file);
            self.amend(file, offset..Offset(offset.0.saturating_add(1)), kind, NextSequences::new());
        }
    }
}
