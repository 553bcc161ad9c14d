//! The seals from disks that a writer's commit mark has since proved to lack acknowledged records (S11).

use std::ops::Range;

use protocol::messages::amendments::AmendmentKind;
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

    pub fn proves_new_loss(&self, lease: LeaseId, mark: Offset) -> bool {
        self.missing_below(lease, mark).is_some() && self.head.short_seals.get(&lease) < Some(&mark)
    }

    /// The leap must follow the seal's own records, which have numbers once it is final (T2).
    pub(crate) fn leap_if_short(&mut self, lease: LeaseId) {
        let missing = self.head.short_seals.get(&lease).and_then(|mark| self.missing_below(lease, *mark));
        if missing.is_some() && self.provisional(lease).is_none() {
            self.tally_short_seal(lease.file);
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
            self.leap_if_short(lease);
        }
        if self.head.short_seals.len() > SHORT_SEALS_MAX {
            self.head.short_seals.pop_first();
        }
        self.amend_once(lease.file, missing.start, AmendmentKind::GivenUp);
        self.amend_once(lease.file, missing.start, AmendmentKind::LostEnd);
    }
}
