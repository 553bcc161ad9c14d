//! K7: a move that takes unread records from a group stops the group, whatever has had the topic's name since.
//!
//! The move leaves the group's offset in its note. That stays until the group has passed it, or an operator has moved the group.

use std::collections::{BTreeMap, BTreeSet};

use protocol::level::Feature;
use protocol::messages::consumers::ConsumerName;
use protocol::messages::topics::{EarlierEnd, GetOffsetLeft, GroupOffset, Unread};
use protocol::{FileId, FilePath, Refusal, Version};

use super::kafka_beginnings::{Beginning, name_of};
use super::kafka_offsets::Name;
use super::{Catalog, Stage};

/// A group's offset under each partition's name whose file has been moved away.
pub(super) type OffsetsLeft = BTreeMap<Name, u64>;

impl Catalog {
    pub fn group_offset(
        &self,
        group: &ConsumerName,
        topic: &FilePath,
        index: u32,
    ) -> Result<GroupOffset, Refusal> {
        let partitions = self.partitions_of(self.resolve(topic)?);
        let missing = || Refusal::NotFound(topic.clone());
        let file = *partitions.get(index as usize).ok_or_else(missing)?;
        let (name, range) = self.served_range(file).ok_or_else(missing)?;
        let consumer = self.consumer(file, group)?;
        let is_new = consumer.is_none() && self.is_owed_start(group, topic, file);
        let unread = self.note_of(group, topic).and_then(|note| {
            let left = match self.has(Feature::UnreadOffsets) {
                true => note.offsets_left.0.clone(),
                false => self.infer_offsets_left(note, |file| self.place_and_epoch(file, group)),
            };
            let own = left.get(&name).and_then(|offset| self.unread_from(name, *offset));
            let missing = self.left_in_missing_partitions(&left, topic, partitions.len());
            let missing = missing.filter_map(|(name, offset)| self.unread_from(name, offset));
            let missing = missing.map(|it| if it == Unread::Unsettled { it } else { Unread::Elsewhere });
            missing.chain(own).max()
        });
        Ok(GroupOffset { file, base: range.base, consumer, is_new, unread })
    }

    /// The same verdict, for a gateway at level 3. One of 0.4.0 believes an offset only where a fetch from it would be stopped.
    pub fn offset_left(&self, GetOffsetLeft { group, topic, index, .. }: &GetOffsetLeft) -> Option<u64> {
        let found = self.group_offset(group, topic, *index).ok()?;
        let earlier = self.kafka_ends.earlier_offsets(Name::of(topic, *index as usize));
        let is_believed =
            |offset| found.consumer.is_none() && earlier.was_moved && earlier.lets_pass(offset) != Some(true);
        Some(match found.unread? {
            Unread::From(offset) if is_believed(offset) => offset,
            Unread::Unsettled if is_believed(0) => 0,
            Unread::Unsettled => GetOffsetLeft::UNSETTLED,
            Unread::From(_) | Unread::Elsewhere => GetOffsetLeft::STOPPED,
        })
    }

    /// Whether the files that have been moved away from a name had records from this offset on.
    fn unread_from(&self, name: Name, offset: u64) -> Option<Unread> {
        let own = self.kafka_offsets.file_at(name, offset);
        if let Some((file, base)) =
            own.filter(|(file, _)| self.kafka_offsets.latest_range_of(*file).is_some())
        {
            // No other file has had the name, so the catalog has noted no end, and this one may have come back.
            return self.unread_in(file, base, offset).filter(|_| !self.is_serving_name(file));
        }
        let earlier = self.kafka_ends.earlier_offsets(name);
        match (earlier.end, own) {
            (EarlierEnd::At(end), _) if end <= offset => None,
            // The noted end is that of a removed topic, of which a group is owed nothing.
            (_, Some((file, base))) if !earlier.was_moved => self.unread_in(file, base, offset),
            (EarlierEnd::Unsettled, _) => Some(Unread::Unsettled),
            _ => Some(Unread::From(offset)),
        }
    }

    /// A move ends its file's leases, so an active one has nothing that was appended to the topic.
    fn unread_in(&self, file: FileId, base: u64, offset: u64) -> Option<Unread> {
        if offset < base.saturating_add(self.known_live_end(file).0) {
            return Some(Unread::From(offset));
        }
        let active =
            self.leases_of(file).filter(|it| it.stage == Stage::Active).map(|it| it.lease.id.version);
        let through = active.min().map_or(Version(u32::MAX), |it| Version(it.0 - 1));
        (!self.are_leases_settled_through(file, through)).then_some(Unread::Unsettled)
    }

    /// No client asks about a partition that its topic lacks, so these count for every other.
    fn left_in_missing_partitions(
        &self,
        left: &OffsetsLeft,
        topic: &FilePath,
        count: usize,
    ) -> impl Iterator<Item = (Name, u64)> + use<> {
        let mut missing = left.clone();
        for index in (0..count).take_while(|_| !left.is_empty()) {
            missing.remove(&Name::of(topic, index));
        }
        missing.into_iter()
    }

    /// An earlier offset with unread records stays, since it covers this one.
    pub(super) fn leave_offset(&self, left: &mut OffsetsLeft, name: Name, offset: u64) {
        if left.get(&name).is_none_or(|earlier| self.unread_from(name, *earlier).is_none()) {
            left.insert(name, offset);
        }
    }

    /// Notes where each group is in the partitions that a rename is about to take. Where it has no offset, it has read nothing.
    pub(super) fn leave_offsets_in(&mut self, files: BTreeSet<FileId>, moving: FileId) {
        files.iter().for_each(|file| self.begin_forgotten_groups_of(*file));
        let topics = BTreeMap::from_iter(files.iter().flat_map(|file| self.possible_topics_of(*file)));
        if topics.is_empty() {
            return;
        }
        let notes =
            self.kafka_beginnings.entries().iter().filter(|(_, it)| topics.contains_key(&it.value.topic));
        let mut by_topic = BTreeMap::<_, Vec<_>>::new();
        notes.for_each(|(name, it)| by_topic.entry(it.value.topic.clone()).or_default().push(*name));
        for (topic, notes) in by_topic {
            // A partition that no client has asked about yet is owed to the groups too.
            self.assign_offsets(&topic).expect("the topic is there");
            let node = topics[&topic];
            let unseen = self.partitions_of(node).into_iter().filter(|it| self.is_within(*it, moving));
            let is_in_topic = |file: &FileId| self.ancestors(*file).take(2).any(|it| it == node);
            for file in BTreeSet::from_iter(files.iter().copied().filter(is_in_topic).chain(unseen)) {
                self.leave_offsets_of(&topic, &notes, file);
            }
        }
    }

    fn leave_offsets_of(&mut self, topic: &FilePath, notes: &[Name], file: FileId) {
        let Some((partition, range)) = self.served_range(file) else { return };
        let places = self.places_in(file).map(|(group, place)| (name_of(group, topic), place));
        let places = BTreeMap::from_iter(places);
        for name in notes {
            let Some(mut entry) = self.kafka_beginnings.remove(*name) else { continue };
            let place = places.get(name).copied().unwrap_or_else(|| self.file_numbers(file).first);
            self.leave_offset(&mut entry.value.offsets_left, partition, range.base.saturating_add(place.0));
            self.kafka_beginnings.insert(*name, entry);
        }
        self.hand_over_leases_of(file);
    }

    /// The group has been given a place in a file. An operator who does that also takes it past the partitions that are gone.
    pub(super) fn forget_offsets_left(&self, note: &mut Beginning, file: FileId, is_reset: bool) {
        if let Some((partition, _)) = self.served_range(file) {
            note.offsets_left.remove(&partition);
        }
        if !self.has(Feature::UnreadOffsets) || note.offsets_left.is_empty() {
            return;
        }
        let count = self.resolve(&note.topic).map_or(0, |node| self.partitions_of(node).len());
        for (name, offset) in self.left_in_missing_partitions(&note.offsets_left, &note.topic, count) {
            if is_reset || self.unread_from(name, offset).is_none() {
                note.offsets_left.remove(&name);
            }
        }
    }
}
