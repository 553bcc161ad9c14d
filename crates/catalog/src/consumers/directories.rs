//! The places of consumers among the moves, for those that run on a directory or a pattern below level 4.

use protocol::level::{Added, Feature};
use protocol::messages::consumers::{AdvanceDirectoryPlace, ConsumerName, DirectoryPlace};
use protocol::{FilePath, Fingerprint, Refusal, TokenId};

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
        let key = key_of(self.caller, &request.path, &request.name);
        let known = self.directory_places.entries().get(&key).map(|entry| entry.value);
        let mut place = known.unwrap_or(DirectoryPlace { began: self.head.applied.0, checked_below: 0 });
        place.checked_below = place.checked_below.max(request.checked_below.min(self.next_move().0));
        self.directory_places.insert(key, Entry { owner: self.caller, saved: self.uptime(), value: place });
        Ok(Answer::DirectoryPlace(Added, place))
    }

    /// A token's place, which began when the name first ran on the path under any token. So a token that replaces another is
    /// owed the same files.
    pub fn directory_place(
        &self,
        path: &FilePath,
        name: &ConsumerName,
        token: Option<TokenId>,
    ) -> Option<DirectoryPlace> {
        let place_of =
            |token| self.directory_places.entries().get(&key_of(token, path, name)).map(|it| it.value);
        let began = self.directory_places.owners().filter_map(place_of).map(|place| place.began).min()?;
        Some(DirectoryPlace { began, checked_below: place_of(token).map_or(0, |place| place.checked_below) })
    }

    /// What to answer in place of the token's own `place`, given the [one](Self::directory_place) from before its request.
    pub fn shown_directory_place(
        &self,
        place: DirectoryPlace,
        earlier: Option<DirectoryPlace>,
    ) -> DirectoryPlace {
        let Some(earlier) = earlier else { return place };
        // In a cluster that has had no move, only this shows that the consumer has run. No move is numbered 0.
        let checked_below = place.checked_below.max((self.next_move().0 == 0).into());
        DirectoryPlace { began: place.began.min(earlier.began), checked_below }
    }

    pub(super) fn forget_directory_places(&mut self, path: &FilePath, name: &ConsumerName) {
        for token in Vec::from_iter(self.directory_places.owners()) {
            self.directory_places.remove(key_of(token, path, name));
        }
    }
}

fn key_of(token: Option<TokenId>, path: &FilePath, name: &ConsumerName) -> Name {
    let token = Vec::from_iter(token.iter().flat_map(|token| token.0.to_le_bytes()));
    Name::hashed(
        Fingerprint::of_parts([&token[..], path.as_str().as_bytes(), name.as_str().as_bytes()]).as_bytes(),
    )
}
