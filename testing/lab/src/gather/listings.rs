//! What one machine has learnt of a file from all its listings, which retention can't take back.

use std::collections::BTreeMap;

use protocol::messages::layout::{Layout, LayoutTail};
use protocol::{ChunkIndex, ChunkSize, ConcurrentLease, Version};

#[derive(Default)]
pub struct Listings {
    pub leases: BTreeMap<Version, ConcurrentLease>,
    /// The start and end of each run of indices for which a page has shown either a chunk or that there was none.
    shown: BTreeMap<ChunkIndex, ChunkIndex>,
    trimmed_before: ChunkIndex,
}

impl Listings {
    /// Takes the pages of one listing. Each page is of a later moment than the last, so a trim can come between them.
    pub fn add(&mut self, pages: &[Layout], chunk_size: ChunkSize) {
        let mut asked = ChunkIndex(0);
        for page in pages {
            self.leases.extend(page.concurrent.iter().map(|lease| (lease.version, lease.clone())));
            let start = chunk_size.index_of(page.start);
            self.trimmed_before = self.trimmed_before.max(start);
            let next = page.next_page().unwrap_or(asked);
            let until = match &page.tail {
                LayoutTail::More => next,
                LayoutTail::End { next } => *next,
                LayoutTail::Open(lease) => lease.unrecorded,
                LayoutTail::Unsealed { indices, .. } => indices.start,
            };
            let end = self.shown.entry(asked.max(start)).or_insert(until);
            *end = until.max(*end);
            asked = next;
        }
    }

    /// The indices that were trimmed before any page had shown what they held.
    pub fn unlisted(&self) -> Vec<ChunkIndex> {
        let mut unlisted = Vec::new();
        let mut covered = ChunkIndex(0);
        for (&start, &end) in self.shown.range(..=self.trimmed_before) {
            unlisted.extend((covered.0..start.0).map(ChunkIndex));
            covered = covered.max(start).max(end);
        }
        unlisted.extend((covered.0..self.trimmed_before.0).map(ChunkIndex));
        unlisted
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use protocol::{ClusterId, FileId, LeaseId};

    use super::*;

    const SIZE: ChunkSize = ChunkSize::DEFAULT;

    fn last_page(start: u32, next: u32) -> Layout {
        let start = SIZE.start_of(ChunkIndex(start));
        Layout {
            cluster: ClusterId(1),
            version: Version(1),
            start,
            trimmed_to: start,
            trimmed_gap: None,
            chunks: Vec::new(),
            tail: LayoutTail::End { next: ChunkIndex(next) },
            concurrent: Vec::new(),
            amended: Version(0).into(),
            cuts: Default::default(),
            provisional: Default::default(),
            marks: Default::default(),
        }
    }

    /// A page that ends at a concurrent lease, whose version is its first index.
    fn page_up_to_lease(start: u32, unrecorded: Range<u32>) -> Layout {
        let version = Version(unrecorded.start);
        let indices = ChunkIndex(unrecorded.start)..ChunkIndex(unrecorded.end);
        Layout {
            concurrent: vec![ConcurrentLease { version, chunks: indices.clone(), overlaps: Vec::new() }],
            tail: LayoutTail::Unsealed {
                lease: LeaseId { file: FileId(1), version },
                indices,
                verified: Vec::new(),
            },
            ..last_page(start, 0)
        }
    }

    #[test]
    fn an_index_that_a_listing_showed_to_be_empty_is_never_excused_by_a_trim() {
        let mut listings = Listings::default();
        listings.add(&[last_page(0, 5)], SIZE);
        listings.add(&[last_page(5, 6)], SIZE);
        assert_eq!(listings.unlisted(), []);
        listings.add(&[last_page(8, 9)], SIZE);
        assert_eq!(listings.unlisted(), [6, 7].map(ChunkIndex));
    }

    #[test]
    fn a_trim_between_two_pages_takes_no_lease_that_was_known() {
        let mut listings = Listings::default();
        listings.add(&[page_up_to_lease(0, 1..3), page_up_to_lease(0, 5..6), last_page(0, 6)], SIZE);
        listings.add(&[page_up_to_lease(0, 1..3), last_page(7, 8)], SIZE);
        assert_eq!(listings.unlisted(), [1, 2, 5, 6].map(ChunkIndex));
        assert_eq!(Vec::from_iter(listings.leases.into_keys()), [1, 5].map(Version));
    }
}
