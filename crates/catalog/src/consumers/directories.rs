//! The places of consumers among the moves, for those that run on a directory or a pattern.

use protocol::level::{Added, Feature};
use protocol::messages::consumers::{AdvanceDirectoryPlace, DirectoryPlace};
use protocol::{Fingerprint, Refusal};

use crate::evicting_table::{Entry, Evictable};
use crate::kafka_offsets::Name;
use crate::{Answer, Catalog};

impl Evictable for DirectoryPlace {
    const PART: u8 = crate::snapshot::DIRECTORY_PLACE;
    /// This is 65,536 places.
    const TABLE_BYTES_MAX: u64 = 16 << 20;

    fn heap_bytes(&self) -> usize {
        0
    }
}

impl Catalog {
    /// Each token has places of its own, so that none can pass a loss for another.
    pub(crate) fn advance_directory_place(
        &mut self,
        request: &AdvanceDirectoryPlace,
    ) -> Result<Answer, Refusal> {
        self.require(Feature::Renames)?;
        let token = Vec::from_iter(self.caller.iter().flat_map(|token| token.0.to_le_bytes()));
        let key = [&token[..], request.path.as_str().as_bytes(), request.name.as_str().as_bytes()];
        let key = Name::hashed(Fingerprint::of_parts(key).as_bytes());
        let known = self.directory_places.entries().get(&key).map(|entry| entry.value);
        let mut place = known.unwrap_or(DirectoryPlace { began: self.head.applied.0, checked_below: 0 });
        place.checked_below = place.checked_below.max(request.checked_below.min(self.next_move().0));
        self.directory_places.insert(key, Entry { owner: self.caller, saved: self.uptime(), value: place });
        Ok(Answer::DirectoryPlace(Added, place))
    }
}
