//! K5: no offset of a partition's name ever stands for the records of two files.
//!
//! A Kafka consumer's place is only a name and an offset. So each file that is served under a name gets a range of offsets
//! above those of every earlier file of that name, and an old place can't be taken for one in the new file.

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::Feature;
use protocol::messages::topics::OffsetRange;
use protocol::{FileId, FilePath, Fingerprint, LogIndex, RecordNumber, Refusal};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::kafka_departures::{Tenure, tenures_before};
use super::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use super::snapshot::{FORMER_OFFSETS, OFFSET_FLOOR, OFFSET_RANGE, OFFSETS_USED};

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
    fn of(topic: &FilePath, partition: usize) -> Self {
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
    /// What a new range is marked with.
    log_index: LogIndex,
}

impl KafkaOffsets {
    /// The range that a partition should have.
    fn due(&self, Partition { name, file, next, base_min, log_index }: Partition) -> OffsetRange {
        let used = self.used.get(&name).copied();
        let held = self
            .ranges
            .get(&file)
            .filter(|(its, range)| *its == name && used.is_none_or(|end| end == range.end));
        let unused =
            Some(used.unwrap_or(self.floor).max(base_min)).filter(|base| *base <= BASE_MAX).unwrap_or(0);
        let base = held.map_or(unused, |(_, range)| range.base);
        // Gateways look a topic up every second, so half a stride is ample room for what is appended meanwhile.
        let end = base.saturating_add((next.0 + STRIDE / 2).next_multiple_of(STRIDE));
        let new = OffsetRange { base, log_index: log_index.into(), ..OffsetRange::default() };
        OffsetRange { end, ..held.map_or(new, |(_, range)| *range) }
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

    fn assign(&mut self, partition @ Partition { name, file, .. }: Partition, names_max: usize) {
        let range = self.due(partition);
        self.set_range(file, Some((name, range)));
        if !self.used.contains_key(&name)
            && self.used.len() >= names_max
            && let Some(&(forgotten, end)) =
                self.used.get_next(&name).map(|(name, end)| (*name, *end)).as_ref().or(self.used.get_min())
        {
            self.used.remove(&forgotten);
            self.floor = self.floor.max(end);
        }
        self.used.insert(name, range.end);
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
    fn tenure_before(&self, file: FileId) -> Option<Tenure> {
        let (name, base, _) = self.tenure_of(file)?;
        self.tenures.range(tenures_before(name, base)).next_back().copied()
    }

    pub fn forget_file(&mut self, file: FileId) {
        self.set_range(file, None);
        self.former.remove(&file);
    }
}

impl Table for KafkaOffsets {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(OFFSET_RANGE, table.of(|it| &it.ranges));
        parts.add_map(FORMER_OFFSETS, table.of(|it| &it.former));
        parts.add_map(OFFSETS_USED, table.of(|it| &it.used));
        parts.add_value(OFFSET_FLOOR, table.of(|it| &it.floor));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            OFFSET_RANGE => {
                self.set_range(FileId::of_part(id)?, Some(bytes.decode()?));
                Ok(())
            }
            FORMER_OFFSETS => restore_entry(&mut self.former, id, bytes),
            OFFSETS_USED => restore_entry(&mut self.used, id, bytes),
            _ => bytes.decode().map(|floor| self.floor = floor),
        }
    }
}

impl Catalog {
    /// The files of the topic at `path`, each with its offsets. `None` if offsets must be assigned first.
    pub fn offsets_of_topic(&self, path: &FilePath, node: FileId) -> Option<Vec<(FileId, OffsetRange)>> {
        let assigned = |partition @ Partition { name, file, .. }| {
            let range = self.kafka_offsets.due(partition);
            (self.kafka_offsets.ranges.get(&file) == Some(&(name, range))).then_some((file, range))
        };
        self.named_partitions(path, node).into_iter().map(assigned).collect()
    }

    /// Whether Kafka's clients may know the file by a name.
    pub fn is_served_to_kafka(&self, file: FileId) -> bool {
        self.kafka_offsets.ranges.contains_key(&file) || self.has_kafka_writers(file)
    }

    pub(super) fn assign_offsets(&mut self, path: &FilePath) -> Result<(), Refusal> {
        for partition @ Partition { file, .. } in self.named_partitions(path, self.resolve(path)?) {
            let left = self.kafka_offsets.ranges.get(&file).copied();
            let tenure = self.kafka_offsets.tenure_of(file);
            self.kafka_offsets.assign(partition, NAMES_MAX);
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
        }
        Ok(())
    }

    fn named_partitions(&self, path: &FilePath, node: FileId) -> Vec<Partition> {
        let partition = |(index, file)| {
            // A lost history may have served an older file from 0, but only under the name that it had then.
            let has_moved =
                |id| self.node(id).is_some_and(|it| it.moved > self.head.lost_history.abandoned_through);
            let as_new_as = if self.ancestors(file).any(has_moved) { FileId(u64::MAX) } else { file };
            let skipped =
                if self.has(Feature::EarlierOffsets) { self.entries_skipped_before(as_new_as) } else { 0 };
            let base_min = (skipped / LOST_ENTRIES_PER_RANGE).saturating_mul(STRIDE);
            let log_index = if self.has(Feature::EndedTopics) { self.head.applied } else { LogIndex(0) };
            let next = self.file_numbers(file).next;
            Partition { name: Name::of(path, index), file, next, base_min, log_index }
        };
        self.partitions_of(node).into_iter().enumerate().map(partition).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign(offsets: &mut KafkaOffsets, name: u64, file: u64, next: u64) -> u64 {
        let partition = Partition {
            name: Name(0, name),
            file: FileId(file),
            next: RecordNumber(next),
            base_min: 0,
            log_index: LogIndex(1),
        };
        offsets.assign(partition, 2);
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
    fn a_file_has_one_name_whichever_directory_is_taken_for_its_topic() {
        let name = |path: &str, partition| Name::of(&path.parse().unwrap(), partition);
        assert_eq!(name("/q/a", 0), name("/q/a/0", 0));
        assert_eq!(name("/q/a", 1), name("/q/a/1", 0));
        assert_eq!(name("/", 1), name("/1", 0));
        assert_ne!(name("/q/a", 1), name("/q/a", 10));
    }
}
