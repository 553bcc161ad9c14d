//! K7: which of a topic's partitions had records when a group first had an offset in it. It reads any other from its start.
//!
//! A group's offsets go with their files, so this is kept under the topic's name, and outlasts them.

use protocol::level::{Feature, Since};
use protocol::messages::consumers::ConsumerName;
use protocol::messages::topics::ForgetGroup;
use protocol::{Access, FileId, FilePath, LogIndex, Refusal, Rights};
use serde::{Deserialize, Serialize};

use super::evicting_table::{Entry, Evictable, EvictingTable};
use super::kafka_offsets::Name;
use super::kafka_unread::OffsetsLeft;
use super::quotas::Owner;
use super::snapshot::KAFKA_BEGINNING;
use super::{Catalog, Uptime};

pub(super) type KafkaBeginnings = EvictingTable<Beginning>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Beginning {
    pub topic: FilePath,
    /// Where the group has no offset in one of these, it follows its own `auto.offset.reset`.
    pub partitions: Vec<FileId>,
    /// The group's offset in each partition whose file has been moved away, until it has one there again.
    pub offsets_left: Since<3, OffsetsLeft>,
    /// The entry that made this note, or zero below level 3.
    pub made: Since<3, LogIndex>,
}

/// A group's offset in a file that is leaving its name, at level 3.
pub(super) struct OffsetLeft {
    note: Name,
    partition: Name,
    offset: u64,
}

impl Evictable for Beginning {
    const PART: u8 = KAFKA_BEGINNING;
    const TABLE_BYTES_MAX: u64 = 64 << 20;

    fn heap_bytes(&self) -> usize {
        self.topic.as_str().len()
            + size_of_val(&*self.partitions)
            + self.offsets_left.len() * size_of::<(Name, u64)>()
    }
}

pub(super) fn name_of(group: &ConsumerName, topic: &FilePath) -> Name {
    Name::hashed(group.as_str().as_bytes()).child(topic.as_str().as_bytes())
}

impl Catalog {
    pub(super) fn note_of(&self, group: &ConsumerName, topic: &FilePath) -> Option<&Beginning> {
        Some(&self.kafka_beginnings.entries().get(&name_of(group, topic))?.value)
    }

    /// Whether a group that has no offset in a file is given its start, since a reset to the end could skip records.
    pub fn is_owed_start(&self, group: &ConsumerName, topic: &FilePath, file: FileId) -> bool {
        let note = self.note_of(group, topic);
        if note.is_some_and(|it| !it.partitions.contains(&file)) {
            return true;
        }
        let Some((_, range)) = self.served_range(file) else { return false };
        if self.are_groups_suspended() {
            return true;
        }
        // A note that was made after the file came may have replaced one that was dropped, or date from an upgrade.
        let made = note.map(|it| *it.made);
        if made.is_some_and(|it| LogIndex(0) < it && it <= *range.log_index) {
            return false;
        }
        // Level 2 dated neither, so there any offset may be older than the file.
        let is_undated =
            made == Some(LogIndex(0)) && *range.log_index == LogIndex(0) && self.has(Feature::EndedTopics);
        let is_older = |other: &FileId| {
            let consumer = self.consumer(*other, group).ok().flatten();
            consumer.is_some_and(|it| is_undated || it.handle.id.0 < range.log_index.0.0)
        };
        self.resolve(topic).is_ok_and(|node| self.partitions_of(node).iter().any(is_older))
    }

    pub(super) fn offsets_left_in(&self, file: FileId) -> Vec<OffsetLeft> {
        let Some((partition, range)) = self.served_range(file) else { return Vec::new() };
        let topics = self.possible_topics_of(file);
        let mut all = Vec::new();
        for (group, place) in self.places_in(file) {
            let offset = range.base.saturating_add(place.0);
            all.extend(topics.iter().map(|(topic, _)| OffsetLeft {
                note: name_of(group, topic),
                partition,
                offset,
            }));
        }
        all
    }

    pub(super) fn note_offsets_left(&mut self, offsets: Vec<OffsetLeft>) {
        for OffsetLeft { note, partition, offset } in offsets {
            if let Some(mut entry) = self.kafka_beginnings.remove(note) {
                entry.value.offsets_left.insert(partition, offset);
                self.kafka_beginnings.insert(note, entry);
            }
        }
    }

    /// Whether a Kafka group of this name has had an offset under the file's name, and not just a native consumer.
    pub(super) fn has_group_run(&self, group: &ConsumerName, file: FileId) -> bool {
        let has_run = |(topic, _): &(FilePath, _)| {
            let entry = self.kafka_beginnings.entries().get(&name_of(group, topic));
            entry.is_some_and(|it| it.saved != Uptime::default())
        };
        self.possible_topics_of(file).iter().any(has_run)
    }

    fn new_beginning(&self, topic: FilePath, node: FileId) -> Beginning {
        let mut partitions = self.partitions_of(node);
        let mut made = LogIndex(0);
        if self.has(Feature::EndedTopics) {
            made = self.head.applied;
            partitions.retain(|id| self.may_have_records(*id));
        }
        Beginning { topic, partitions, offsets_left: Since::default(), made: made.into() }
    }

    /// A lease may have records that it has yet to report. From level 4 those are given to the group, though it may not want them,
    /// since a reset would also skip all that come later.
    fn may_have_records(&self, id: FileId) -> bool {
        let Some(file) = self.file(id) else { return false };
        match self.has(Feature::UnreadOffsets) {
            true => self.totals_with_open_chunks(id, file).records > 0,
            false => file.totals.records > 0 || self.leases_of(id).next().is_some(),
        }
    }

    /// Notes that a group has an offset in a file.
    pub(super) fn begin_group(&mut self, group: &ConsumerName, file: FileId, owner: Owner) {
        for (topic, node) in self.possible_topics_of(file) {
            let name = name_of(group, &topic);
            let earlier = self.kafka_beginnings.remove(name).map(|it| it.value);
            let mut value = earlier.unwrap_or_else(|| self.new_beginning(topic, node));
            if !self.has(Feature::UnreadOffsets) {
                self.forget_offsets_left(&mut value, file, false);
            }
            self.kafka_beginnings.insert(name, Entry { owner, saved: self.uptime(), value });
        }
    }

    /// The group's members have opened its consumer in a file, or somebody else has set its place there.
    pub(super) fn handle_group_placed(&mut self, group: &ConsumerName, file: FileId, is_reset: bool) {
        for (topic, _) in self.possible_topics_of(file) {
            let name = name_of(group, &topic);
            let Some(mut entry) = self.kafka_beginnings.remove(name) else { continue };
            self.forget_offsets_left(&mut entry.value, file, is_reset);
            self.kafka_beginnings.insert(name, entry);
        }
    }

    /// Notes a consumer that a group may run later, if its file looks like a partition. Such notes count as their owner's oldest,
    /// so that they give way to those of groups that have run.
    pub(super) fn begin_possible_group(&mut self, group: &ConsumerName, file: FileId, owner: Owner) {
        let topics = self.possible_topics_of(file);
        if topics.len() < 2 && !self.is_served_to_kafka(file) {
            return;
        }
        for (topic, node) in topics {
            let name = name_of(group, &topic);
            if !self.kafka_beginnings.entries().contains_key(&name) {
                let value = self.new_beginning(topic, node);
                self.kafka_beginnings.insert(name, Entry { owner, saved: Uptime::default(), value });
            }
        }
    }

    /// Whoever removes an offset wants the group to be reset there. Without its last one, it has left the topic.
    pub(super) fn handle_offset_removed(&mut self, group: &ConsumerName, file: FileId) {
        for (topic, node) in self.possible_topics_of(file) {
            let name = name_of(group, &topic);
            let Some(mut entry) = self.kafka_beginnings.remove(name) else { continue };
            let mut partitions = self.partitions_of(node);
            if partitions.iter().any(|it| self.has_offset(group, *it)) {
                partitions.retain(|it| *it == file || entry.value.partitions.contains(it));
                entry.value.partitions = partitions;
                self.forget_offsets_left(&mut entry.value, file, true);
                self.kafka_beginnings.insert(name, entry);
            }
        }
    }

    /// Takes away the start that a group is given in a file where it has no consumer. Its other partitions keep theirs.
    pub(super) fn remove_implied_offset(
        &mut self,
        group: &ConsumerName,
        file: FileId,
    ) -> Result<(), Refusal> {
        let mut notes = Vec::new();
        for (topic, node) in self.possible_topics_of(file) {
            let name = name_of(group, &topic);
            let entry = self.kafka_beginnings.entries().get(&name);
            let Some(entry) = entry.filter(|it| !it.value.partitions.contains(&file)) else { continue };
            if !self.may_change_beginning(entry) {
                let reason = "that offset is another token's, so removing it needs admin";
                return Err(Refusal::Forbidden(reason.to_owned()));
            }
            notes.push((name, self.partitions_of(node)));
        }
        for (name, mut partitions) in notes {
            let Some(mut entry) = self.kafka_beginnings.remove(name) else { continue };
            let is_noted = |it: &FileId| *it == file || entry.value.partitions.contains(it);
            if partitions.iter().any(|it| !is_noted(it) || self.has_offset(group, *it)) {
                partitions.retain(is_noted);
                entry.value.partitions = partitions;
                self.forget_offsets_left(&mut entry.value, file, true);
                self.kafka_beginnings.insert(name, entry);
            }
        }
        Ok(())
    }

    fn has_offset(&self, group: &ConsumerName, file: FileId) -> bool {
        self.consumer(file, group).is_ok_and(|it| it.is_some())
    }

    fn may_change_beginning(&self, Entry { owner, value, .. }: &Entry<Beginning>) -> bool {
        let administers =
            |token| self.authorise_id(token, Access::Path(Rights::ADMIN, &value.topic), self.now()).is_ok();
        *owner == self.caller || self.caller.is_none_or(administers)
    }

    pub(super) fn forget_group(
        &mut self,
        ForgetGroup { group, root, .. }: &ForgetGroup,
    ) -> Result<(), Refusal> {
        self.require(Feature::KafkaRosters)?;
        let may_forget =
            |it: &Entry<Beginning>| it.value.topic.is_within(root) && self.may_change_beginning(it);
        let all = self.kafka_beginnings.entries().range(Name::hashed(group.as_str().as_bytes()).children());
        for name in Vec::from_iter(all.filter(|(_, it)| may_forget(it)).map(|(name, _)| *name)) {
            self.kafka_beginnings.remove(name);
        }
        Ok(())
    }

    /// A file that is named by a number is a topic or a partition of one, depending on the gateway's root.
    pub(super) fn possible_topics_of(&self, file: FileId) -> Vec<(FilePath, FileId)> {
        let path = self.path_of(file).parse().ok().filter(|path| self.resolve(path) == Ok(file));
        let numbered =
            path.as_ref().and_then(FilePath::split_last).filter(|(_, name)| name.parse::<u32>().is_ok());
        let directory = numbered.map(|(directory, _)| directory);
        path.into_iter().chain(directory).zip(self.ancestors(file)).collect()
    }
}
