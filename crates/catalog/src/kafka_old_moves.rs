//! What can be told of the moves that were made at level 3, whose notes lack some offsets and keep others for too long (K7).
//!
//! The leader works this out for each request until the upgrade is finalized, and that entry writes it into the notes.

use std::collections::BTreeMap;

use protocol::messages::consumers::ConsumerEpoch;
use protocol::messages::topics::PARTITIONS_MAX;
use protocol::{FileId, LogIndex, RecordNumber};

use super::Catalog;
use super::kafka_beginnings::Beginning;
use super::kafka_offsets::Name;
use super::kafka_unread::OffsetsLeft;

/// A group's place in a file, and the entry that last opened or moved it.
type Place = (RecordNumber, ConsumerEpoch);

impl Catalog {
    pub(super) fn infer_offsets_left(
        &self,
        note: &Beginning,
        place_in: impl Fn(FileId) -> Option<Place>,
    ) -> OffsetsLeft {
        let mut left = note.offsets_left.0.clone();
        let partitions = self.resolve(&note.topic).map(|node| self.partitions_of(node)).unwrap_or_default();
        for file in &partitions {
            // A seek leaves the note as it was.
            if let Some(((_, epoch), (name, range))) = place_in(*file).zip(self.served_range(*file))
                && range.log_index.0.0 < epoch.0
            {
                left.remove(&name);
            }
            if let Some((name, offset)) = self.offset_before(note, *file, &place_in) {
                left.entry(name).or_insert(offset);
            }
        }
        let names = (partitions.len()..PARTITIONS_MAX as usize).map(|index| Name::of(&note.topic, index));
        for name in names.take_while(|name| self.kafka_offsets.has_been_used(*name)) {
            let gone = self.kafka_offsets.last_file_of(name);
            let gone = gone.and_then(|file| Some((file, self.kafka_offsets.latest_range_of(file)?.1)));
            let has_gone_on = |file: &FileId| {
                let Some(((_, epoch), (_, range))) = place_in(*file).zip(self.served_range(*file)) else {
                    return false;
                };
                let since = match gone {
                    Some((gone, its)) if *range.log_index <= *its.log_index => self.last_move_of(gone),
                    _ => *range.log_index,
                };
                since.0 < epoch.0
            };
            if partitions.iter().any(has_gone_on) {
                left.remove(&name);
            } else if let Some((file, range)) = gone
                && !self.is_serving_name(file)
                && place_in(file).is_none()
                && *note.made < self.last_move_of(file)
            {
                self.leave_offset(&mut left, name, range.base);
            }
        }
        left
    }

    /// Where a group was under a file's name, if the file came after a move and the group hasn't run in it since.
    fn offset_before(
        &self,
        note: &Beginning,
        file: FileId,
        place_in: impl Fn(FileId) -> Option<Place>,
    ) -> Option<(Name, u64)> {
        let (name, range) = self.served_range(file)?;
        if *range.log_index <= *note.made || !self.kafka_ends.earlier_offsets(name).was_moved {
            return None;
        }
        match place_in(file) {
            None => (!note.partitions.contains(&file)).then_some((name, 0)),
            Some((_, epoch)) if range.log_index.0.0 < epoch.0 => None,
            // The file has brought this place, which took the offset out of the note.
            Some(_) => {
                let before = self.kafka_offsets.tenure_before(file);
                let offset =
                    before.and_then(|(_, base, file)| Some(base.saturating_add(place_in(file)?.0.0)));
                Some((name, offset.unwrap_or(0)))
            }
        }
    }

    fn last_move_of(&self, file: FileId) -> LogIndex {
        self.ancestors(file).filter_map(|id| Some(self.node(id)?.moved)).max().unwrap_or_default()
    }

    /// A note has only a hash of its group's name, so the places are found through the files.
    pub(super) fn note_inferred_offsets(&mut self) {
        let mut places = BTreeMap::new();
        for file in self.kafka_offsets.served_files() {
            for (group, _) in self.places_in(file) {
                let key = (file, Name::hashed(group.as_str().as_bytes()).family());
                places.extend(self.place_and_epoch(file, group).map(|place| (key, place)));
            }
        }
        for (name, mut entry) in self.kafka_beginnings.entries().clone() {
            let place_in = |file| places.get(&(file, name.family())).copied();
            let left = self.infer_offsets_left(&entry.value, place_in);
            if left != *entry.value.offsets_left {
                *entry.value.offsets_left = left;
                self.kafka_beginnings.insert(name, entry);
            }
        }
    }
}
