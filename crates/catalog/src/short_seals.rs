//! The seals from disks that a writer's commit mark or a late frame's tag has since proved to lack acknowledged records (S11).

use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::numbers::ChunkOrdinal;
use protocol::{LeaseId, Offset};

use super::Catalog;

/// How many are listed for the alarm. Readers stop at the others too.
const SHORT_SEALS_MAX: usize = 4096;

impl Catalog {
    /// The offsets below a commit mark that the lease's seal lacks, unless a trim has passed the seal.
    pub fn missing_below(&self, lease: LeaseId, mark: Offset) -> Option<Range<Offset>> {
        let end = self.reopenable_end(lease)?;
        Some(self.chunk_size().end_of(end.index, &end.digest)..mark).filter(|missing| !missing.is_empty())
    }

    /// Each seal that is still short, with the offsets that it lacks.
    pub fn short_seals(&self) -> impl Iterator<Item = (LeaseId, Range<Offset>)> {
        self.head
            .short_seals
            .iter()
            .filter_map(|(lease, mark)| Some((*lease, self.missing_below(*lease, *mark)?)))
    }

    /// Those whose missing records no late disk has brought back. The others have the alarm of that disk's quarantine.
    pub fn short_seals_with_no_copy(&self) -> impl Iterator<Item = (LeaseId, Range<Offset>)> {
        self.short_seals().filter(|(lease, missing)| {
            self.disk_seal(*lease).is_none_or(|seal| *seal.found_until < missing.end)
        })
    }

    pub fn proves_new_loss(&self, lease: LeaseId, mark: Offset) -> bool {
        self.missing_below(lease, mark).is_some() && self.head.short_seals.get(&lease) < Some(&mark)
    }

    /// The leap must follow the seal's own records, which have numbers once it is final (T2).
    pub(crate) fn leap_if_short(&mut self, lease: LeaseId) {
        let missing = self.head.short_seals.get(&lease).and_then(|mark| self.missing_below(lease, *mark));
        if let Some(end) = missing.and(self.seal_end(lease)) {
            self.tally_short_seal(lease, ChunkOrdinal { chunk: end.index, ordinal: end.digest.records });
        }
    }

    pub(super) fn note_short_seal(&mut self, lease: LeaseId, mark: Offset) {
        let Some(missing) = self.missing_below(lease, mark).filter(|_| self.proves_new_loss(lease, mark))
        else {
            return;
        };
        *self.head.short_seals = self.short_seals().map(|(lease, missing)| (lease, missing.end)).collect();
        if self.head.short_seals.insert(lease, mark).is_none() {
            self.note_loss(lease.file);
            match self.provisional(lease) {
                None => self.leap_if_short(lease),
                // All of the seal was committed, so a second seal that cuts any of it must record that loss too.
                Some(_) if self.has(Feature::FinalSeals) => self.set_mark_to_end(lease),
                Some(_) => {}
            }
        }
        if self.head.short_seals.len() > SHORT_SEALS_MAX {
            self.head.short_seals.pop_first();
        }
        self.amend_once(lease.file, missing.start, AmendmentKind::GivenUp);
        self.amend_once(lease.file, missing.start, AmendmentKind::LostEnd);
    }
}
