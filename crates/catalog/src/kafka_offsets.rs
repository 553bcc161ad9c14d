//! K5: no offset of a partition's name ever stands for the records of two files.
//!
//! A Kafka consumer's place is only a name and an offset. So each file that is served under a name gets a range of offsets
//! above those of every earlier file of that name, and an old place can't be taken for one in the new file.

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::Feature;
use protocol::messages::topics::{EarlierOffsets, OffsetRange};
use protocol::{FileId, FilePath, Fingerprint, LogIndex, Offset, RecordNumber, Refusal};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::kafka_departures::{Tenure, tenures_before};
use super::kafka_ends::Arrival;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use super::snapshot::{FORMER_OFFSETS, KAFKA_ROOT, OFFSET_FLOOR, OFFSET_RANGE, OFFSETS_USED};

const STRIDE: u64 = OffsetRange::STRIDE;
/// Kafka's offsets are signed. A name that has got this far, after four million replacements, begins again at 0.
const BASE_MAX: u64 = 1 << 62;
/// A lost history is taken to have given a name at most one range for this many skipped entries. That allows for over 1,000.
const LOST_ENTRIES_PER_RANGE: u64 = 1000;
/// This many take about 15 MB.
const NAMES_MAX: usize = 250_000;
/// How many of a file's earlier names are remembered.
const FORMER_NAMES_MAX: usize = 8;

/// The hash of a partition's path, or of a group's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Name(u64, u64);

impl Name {
    /// Partition 0 has its topic's name, so it keeps its offsets when a topic that is one file gets more partitions.
    pub fn of(topic: &FilePath, partition: usize) -> Self {
        Self::hashed(format!("{topic}/{partition}").trim_end_matches("/0").trim_start_matches('/').as_bytes())
    }

    pub fn hashed(bytes: &[u8]) -> Self {
        let hash = Fingerprint::of(bytes);
        let (words, _) = hash.as_bytes().as_chunks();
        Self(u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
    }

    /// A name among this one's [`children`](Self::children).
    pub fn child(self, bytes: &[u8]) -> Self {
        Self(self.0, Self::hashed(bytes).1)
    }

    /// What a name has in common with its children.
    pub fn family(self) -> u64 {
        self.0
    }

    pub fn children(self) -> std::ops::RangeInclusive<Self> {
        Self(self.0, 0)..=Self(self.0, u64::MAX)
    }
}

impl PartKey for Name {
    fn to_numbers(&self) -> (u64, u64) {
        (self.0, self.1)
    }

    fn from_numbers(major: u64, minor: u64) -> Option<Self> {
        Some(Self(major, minor))
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct KafkaOffsets {
    /// The name under which each file was last served, and its offsets there.
    ranges: OrdMap<FileId, (Name, OffsetRange)>,
    /// An index of `ranges`, which isn't in a snapshot.
    tenures: OrdSet<Tenure>,
    /// The entries that each file has had in `ranges` under other names, the newest first.
    former: OrdMap<FileId, Vec<(Name, OffsetRange)>>,
    /// The end of each name's latest range. It outlasts the files.
    used: OrdMap<Name, u64>,
    /// No name that `used` has forgotten got past this.
    floor: u64,
    /// The directories of topics that gateways have served, by their hashes. They outlast what is at those paths.
    roots: OrdMap<Name, FilePath>,
}

/// A file that is served under a name.
#[derive(Clone, Copy)]
struct Partition {
    name: Name,
    file: FileId,
    /// The number of its next record.
    next: RecordNumber,
    /// A lost history may have used the name's offsets below this.
    base_min: u64,
    /// A lost history may have used this many of them beyond those that are known to be used.
    allowance: u64,
    /// These two are what a new range is marked with.
    log_index: LogIndex,
    first_offset: Offset,
}

impl KafkaOffsets {
    /// The range that a file has under a name, unless the name has had another since.
    fn held(&self, name: Name, file: FileId) -> Option<OffsetRange> {
        let &(its, range) = self.ranges.get(&file)?;
        (its == name && self.used.get(&name).is_none_or(|end| *end == range.end)).then_some(range)
    }

    /// The range that a partition should have.
    fn due(
        &self,
        Partition { name, file, next, base_min, allowance, log_index, first_offset }: Partition,
    ) -> OffsetRange {
        let used = self.used.get(&name).copied().unwrap_or(self.floor);
        let base =
            Some(used.saturating_add(allowance).max(base_min)).filter(|it| *it <= BASE_MAX).unwrap_or(0);
        let new = OffsetRange {
            base,
            log_index: log_index.into(),
            first_offset: first_offset.into(),
            ..OffsetRange::default()
        };
        let range = self.held(name, file).unwrap_or(new);
        // Gateways look a topic up every second, so half a stride is ample room for what is appended meanwhile.
        OffsetRange {
            end: range.base.saturating_add((next.0 + STRIDE / 2).next_multiple_of(STRIDE)),
            ..range
        }
    }

    /// The file's name and range, if no later range of that name is known, or can have been forgotten.
    pub fn latest_range_of(&self, file: FileId) -> Option<(Name, OffsetRange)> {
        self.ranges.get(&file).copied().filter(|(name, range)| self.used.get(name) == Some(&range.end))
    }

    /// The file that has the name's highest range, of those that have had no other name since.
    pub fn last_file_of(&self, name: Name) -> Option<FileId> {
        self.tenures.range(tenures_before(name, u64::MAX)).next_back().map(|(_, _, file)| *file)
    }

    /// The file whose range under a name has this offset, and that range's base, unless the file has had another name since.
    pub fn file_at(&self, name: Name, offset: u64) -> Option<(FileId, u64)> {
        let &(_, base, file) =
            self.tenures.range(tenures_before(name, offset.saturating_add(1))).next_back()?;
        (offset < self.ranges[&file].1.end).then_some((file, base))
    }

    /// Whether the cluster has ever had a Kafka port.
    pub fn has_served(&self) -> bool {
        !self.used.is_empty() || !self.roots.is_empty()
    }

    pub fn has_been_used(&self, name: Name) -> bool {
        self.used.contains_key(&name)
    }

    fn may_have_had_its_name_before(&self, file: FileId) -> bool {
        self.ranges[&file].1.earlier.is_some()
            || self.former.get(&file).is_some_and(|names| names.len() >= FORMER_NAMES_MAX)
    }

    pub fn served_files(&self) -> impl ExactSizeIterator<Item = FileId> {
        self.ranges.keys().copied()
    }

    /// Notes the range that a file has just left. If it has come back to a name, its consumers may still be in its old range there.
    fn handle_left(&mut self, file: FileId, left: (Name, OffsetRange)) {
        let (name, range) = &mut self.ranges[&file];
        if (*name, range.base) == (left.0, left.1.base) {
            return;
        }
        let former = self.former.entry(file).or_default();
        former.insert(0, left);
        let earlier = former.iter().find(|(its, old)| its == name && old.end <= range.base);
        *range.earlier = earlier.map(|(_, old)| (old.base, old.end));
        former.retain(|(its, _)| its != name);
        former.truncate(FORMER_NAMES_MAX);
    }

    /// Gives the name that it forgets to make room, if any.
    fn assign(
        &mut self,
        partition @ Partition { name, file, .. }: Partition,
        names_max: usize,
    ) -> Option<Name> {
        let range = self.due(partition);
        let mut evicted = None;
        self.set_range(file, Some((name, range)));
        if !self.used.contains_key(&name)
            && self.used.len() >= names_max
            && let Some(&(forgotten, end)) =
                self.used.get_next(&name).map(|(name, end)| (*name, *end)).as_ref().or(self.used.get_min())
        {
            self.used.remove(&forgotten);
            self.floor = self.floor.max(end);
            evicted = Some(forgotten);
        }
        self.used.insert(name, range.end);
        evicted
    }

    fn set_range(&mut self, file: FileId, range: Option<(Name, OffsetRange)>) {
        if let Some(old) = self.tenure_of(file) {
            self.tenures.remove(&old);
            self.ranges.remove(&file);
        }
        self.ranges.extend(range.map(|range| (file, range)));
        self.tenures.extend(self.tenure_of(file));
    }

    pub fn tenure_of(&self, file: FileId) -> Option<Tenure> {
        self.ranges.get(&file).map(|(name, range)| (*name, range.base, file))
    }

    /// The last file before this one to be served under its name, of those that have had no other name since.
    pub fn tenure_before(&self, file: FileId) -> Option<Tenure> {
        let (name, base, _) = self.tenure_of(file)?;
        self.tenures.range(tenures_before(name, base)).next_back().copied()
    }

    fn forget_file(&mut self, file: FileId) {
        self.set_range(file, None);
        self.former.remove(&file);
    }
}

impl Table for KafkaOffsets {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(OFFSET_RANGE, table.of(|it| &it.ranges));
        parts.add_map(FORMER_OFFSETS, table.of(|it| &it.former));
        parts.add_map(OFFSETS_USED, table.of(|it| &it.used));
        parts.add_map(KAFKA_ROOT, table.of(|it| &it.roots));
        parts.add_value(OFFSET_FLOOR, table.of(|it| &it.floor));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            OFFSET_RANGE => {
                self.set_range(FileId::of_part(id)?, Some(bytes.decode()?));
                Ok(())
            }
            FORMER_OFFSETS => restore_entry(&mut self.former, id, bytes),
            KAFKA_ROOT => restore_entry(&mut self.roots, id, bytes),
            OFFSETS_USED => restore_entry(&mut self.used, id, bytes),
            _ => bytes.decode().map(|floor| self.floor = floor),
        }
    }
}

impl Catalog {
    /// The files of the topic at `path`, each with its offsets. `None` if offsets must be assigned first.
    pub fn offsets_of_topic(
        &self,
        path: &FilePath,
        node: FileId,
    ) -> Option<Vec<(FileId, OffsetRange, EarlierOffsets)>> {
        let assigned = |partition @ Partition { name, file, .. }| {
            let range = self.kafka_offsets.due(partition);
            let is_assigned = self.kafka_offsets.ranges.get(&file) == Some(&(name, range));
            is_assigned.then(|| (file, range, self.kafka_ends.earlier_offsets(name)))
        };
        self.named_partitions(path, node).into_iter().map(assigned).collect()
    }

    /// Whether a gateway has served this path's entries as topics, since level 3.
    pub fn is_kafka_root(&self, path: &FilePath) -> bool {
        self.kafka_offsets.roots.contains_key(&Name::hashed(path.as_str().as_bytes()))
    }

    pub(super) fn note_kafka_root(&mut self, path: FilePath) {
        self.kafka_offsets.roots.insert(Name::hashed(path.as_str().as_bytes()), path);
    }

    /// Whether Kafka's clients know the file by the path that it has, or by the one that it had when it was removed.
    pub(super) fn is_serving_name(&self, file: FileId) -> bool {
        self.served_range(file).is_some()
    }

    pub(super) fn served_range(&self, file: FileId) -> Option<(Name, OffsetRange)> {
        let &(name, _) = self.kafka_offsets.ranges.get(&file)?;
        let is_there = Name::of(&self.path_of(file).parse().ok()?, 0) == name;
        self.kafka_offsets.held(name, file).filter(|_| is_there).map(|range| (name, range))
    }

    /// Whether Kafka's clients may know the file by a name.
    pub fn is_served_to_kafka(&self, file: FileId) -> bool {
        self.kafka_offsets.ranges.contains_key(&file) || self.has_kafka_writers(file)
    }

    pub(super) fn assign_offsets(&mut self, path: &FilePath) -> Result<(), Refusal> {
        let node = self.resolve(path)?;
        self.named_partitions(path, node).into_iter().for_each(|it| self.assign_partition(it, false));
        Ok(())
    }

    /// Gives a range at once to what has come to a name that clients know, or it could come and go with no consumer told. A later
    /// look-up would also take a file that it has `replaced` for a removed one.
    pub(super) fn follow_arrival(&mut self, path: &FilePath, node: FileId, replaced: bool) {
        if !self.has(Feature::EndedTopics) || self.kafka_offsets.used.is_empty() {
            return;
        }
        let mut partitions = self.named_partitions(path, node);
        if self.file(node).is_none() {
            let roots = self.kafka_offsets.roots.values().filter(|root| root.is_within(path));
            partitions.extend(roots.flat_map(|root| self.partitions_in_root(root)));
        }
        for partition in partitions {
            if self.kafka_offsets.used.contains_key(&partition.name) {
                self.assign_partition(partition, replaced);
            }
        }
    }

    fn partitions_in_root(&self, root: &FilePath) -> impl Iterator<Item = Partition> {
        let topics = self.resolve(root).into_iter().flat_map(|root| self.children(root, None));
        topics.filter_map(|id| Some(self.named_partitions(&self.path_of(id).parse().ok()?, id))).flatten()
    }

    fn assign_partition(&mut self, partition @ Partition { name, file, .. }: Partition, replaced: bool) {
        let is_arriving = self.has(Feature::EndedTopics) && self.kafka_offsets.held(name, file).is_none();
        if is_arriving {
            self.end_tenure(file, false);
            if let Some(old) = self.kafka_offsets.last_file_of(name).filter(|old| *old != file) {
                self.end_tenure(old, !replaced && self.was_removed_as_partition(old));
            }
        }
        let left = self.kafka_offsets.ranges.get(&file).copied();
        let tenure = self.kafka_offsets.tenure_of(file);
        if let Some(forgotten) = self.kafka_offsets.assign(partition, NAMES_MAX) {
            self.kafka_ends.forget(forgotten);
        }
        if self.kafka_offsets.tenure_of(file) != tenure {
            for ended in tenure.into_iter().chain(self.kafka_offsets.tenure_before(file)) {
                self.note_kafka_departure(ended);
            }
        }
        if let Some(left) = left.filter(|_| self.has(Feature::EarlierOffsets)) {
            self.kafka_offsets.handle_left(file, left);
        }
        // A file brings its groups' offsets to its new name.
        if left.is_none_or(|(name, _)| name != partition.name) {
            self.begin_groups_of(file..=file);
        }
        if is_arriving && self.kafka_offsets.ranges[&file].1.base > 0 {
            self.note_arrival(partition);
        }
    }

    fn note_arrival(&mut self, Partition { name, file, allowance, .. }: Partition) {
        let numbers = self.file_numbers(file);
        let arrival = Arrival {
            start: numbers.first.max(numbers.trimmed_below),
            lost_entries: self.entries_skipped_before(FileId(u64::MAX)),
            is_ambiguous: allowance > 0 || self.kafka_offsets.may_have_had_its_name_before(file),
        };
        self.kafka_ends.handle_arrival(name, arrival);
    }

    fn was_removed_as_partition(&self, file: FileId) -> bool {
        self.live_file(file).is_err() && self.is_serving_name(file)
    }

    /// The node is about to be purged.
    pub(super) fn forget_offsets_of(&mut self, node: FileId) {
        if self.has(Feature::EndedTopics) {
            self.end_tenure(node, self.was_removed_as_partition(node));
            self.give_up_ends_of(node);
        }
        self.kafka_offsets.forget_file(node);
    }

    fn named_partitions(&self, path: &FilePath, node: FileId) -> Vec<Partition> {
        let files = self.partitions_of(node).into_iter().enumerate();
        files.map(|(index, file)| self.named_partition(Name::of(path, index), file)).collect()
    }

    fn named_partition(&self, name: Name, file: FileId) -> Partition {
        let offsets_for = |entries: u64| (entries / LOST_ENTRIES_PER_RANGE).saturating_mul(STRIDE);
        let next = self.file_numbers(file).next;
        let mut partition = Partition {
            name,
            file,
            next,
            base_min: 0,
            allowance: 0,
            log_index: LogIndex(0),
            first_offset: Offset(0),
        };
        if self.has(Feature::EndedTopics) {
            let lost = self.entries_skipped_before(FileId(u64::MAX));
            partition.allowance = offsets_for(lost.saturating_sub(self.kafka_ends.lost_entries_before(name)));
            partition.log_index = self.head.applied;
            partition.first_offset = self.file(file).map(|it| it.start).unwrap_or_default();
        } else if self.has(Feature::EarlierOffsets) {
            // A lost history may have served an older file from 0, but only under the name that it had then.
            let has_moved =
                |id| self.node(id).is_some_and(|it| it.moved > self.head.lost_history.abandoned_through);
            let as_new_as = if self.ancestors(file).any(has_moved) { FileId(u64::MAX) } else { file };
            partition.base_min = offsets_for(self.entries_skipped_before(as_new_as));
        }
        partition
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn partition(name: u64, file: u64, next: u64) -> Partition {
        Partition {
            name: Name(0, name),
            file: FileId(file),
            next: RecordNumber(next),
            base_min: 0,
            allowance: 0,
            log_index: LogIndex(1),
            first_offset: Offset(0),
        }
    }

    fn assign(offsets: &mut KafkaOffsets, name: u64, file: u64, next: u64) -> u64 {
        offsets.assign(partition(name, file, next), 2);
        offsets.ranges[&FileId(file)].1.base / STRIDE
    }

    #[test]
    fn a_file_keeps_its_base_as_it_grows_and_its_successor_begins_beyond_it() {
        let offsets = &mut KafkaOffsets::default();
        assert_eq!(assign(offsets, 1, 1, 0), 0);
        assert_eq!(assign(offsets, 1, 1, 3 * STRIDE - 1), 0);
        offsets.forget_file(FileId(1));
        assert_eq!(assign(offsets, 1, 2, 0), 4);
    }

    #[test]
    fn a_file_that_returns_to_a_name_begins_beyond_the_one_that_had_it_meanwhile() {
        let offsets = &mut KafkaOffsets::default();
        assert_eq!([1, 2, 1].map(|file| assign(offsets, 1, file, 5)), [0, 1, 2]);
        assert_eq!(assign(offsets, 2, 1, 5), 0);
    }

    #[test]
    fn forgetting_a_name_neither_reuses_its_offsets_nor_moves_those_of_its_file() {
        let offsets = &mut KafkaOffsets::default();
        assert_eq!([1, 2, 3, 4].map(|it| assign(offsets, it, it, 0)), [0, 0, 0, 1]);
        assert_eq!(Vec::from_iter(offsets.used.keys().map(|name| name.1)), [3, 4]);
        assert_eq!(assign(offsets, 1, 5, 0), 1);
        assert_eq!(assign(offsets, 2, 2, 0), 0);
    }

    #[test]
    fn a_lost_historys_allowance_comes_on_top_of_all_that_a_busy_name_has_used() {
        let offsets = &mut KafkaOffsets::default();
        assert_eq!((1..=1500).map(|file| assign(offsets, 1, file, 0)).max(), Some(1499));
        let range = offsets.due(Partition { allowance: 1000 * STRIDE, ..partition(1, 1501, 0) });
        assert_eq!(range.base / STRIDE, 2500);
    }

    #[test]
    fn a_file_has_one_name_whichever_directory_is_taken_for_its_topic() {
        let name = |path: &str, partition| Name::of(&path.parse().unwrap(), partition);
        assert_eq!(name("/q/a", 0), name("/q/a/0", 0));
        assert_eq!(name("/q/a", 1), name("/q/a/1", 0));
        assert_eq!(name("/", 1), name("/1", 0));
        assert_ne!(name("/q/a", 1), name("/q/a", 10));
    }
}
