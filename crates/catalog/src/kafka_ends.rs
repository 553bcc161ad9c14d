//! K5: where the records of a partition's name ended before its present file, so that no consumer passes one unawares.
//!
//! A file's *tenure* of a name ends when the name goes to another file, when the file gets another name, or when it is purged.
//! Until then the file can come back as the same topic.

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::Feature;
use protocol::messages::topics::{EarlierEnd, EarlierOffsets};
use protocol::{FileId, RecordNumber, Version};
use serde::{Deserialize, Serialize};

use super::kafka_offsets::Name;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::snapshot::KAFKA_END;
use super::{Catalog, Change, Stage};

/// `unsettled` isn't in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct KafkaEnds {
    /// A name that has only ever had offsets from 0 has no entry.
    by_name: OrdMap<Name, Past>,
    unsettled: OrdSet<(FileId, Name)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Past {
    /// No record of the tenures that have settled has this offset or a higher one. `None` if that isn't known.
    end: Option<u64>,
    /// The last of them that had records lost its file by a move.
    was_moved: bool,
    /// The last tenure, while its leases may still add records.
    unsettled: Option<EndedTenure>,
    present: Option<Arrival>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct EndedTenure {
    pub file: FileId,
    pub base: u64,
    /// No later lease of the file has served the name.
    pub through: Version,
    pub is_removed: bool,
}

/// How things stood when a name's latest range was made.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Arrival {
    /// The file's lowest number from which nothing had been trimmed.
    pub start: RecordNumber,
    /// How many entries had been skipped for lost histories.
    pub lost_entries: u64,
    /// A consumer at the earlier end may have read this file already, or may be in a range that only a lost history knew.
    pub is_ambiguous: bool,
}

impl Past {
    fn earlier_offsets(self) -> EarlierOffsets {
        let end = match self.unsettled {
            _ if self.present.is_some_and(|it| it.is_ambiguous) => EarlierEnd::Unknown,
            Some(_) => EarlierEnd::Unsettled,
            None => self.end.map_or(EarlierEnd::Unknown, EarlierEnd::At),
        };
        let was_moved = self.was_moved || self.unsettled.is_some_and(|it| !it.is_removed);
        EarlierOffsets { end, was_moved, start: self.present.map(|it| it.start) }
    }

    /// Below level 4 a removal hides an earlier move, even if the removed file was empty.
    fn hiding_moves(self) -> Self {
        Self { was_moved: self.was_moved && !self.unsettled.is_some_and(|it| it.is_removed), ..self }
    }

    fn end_tenure(self, tenure: EndedTenure) -> Self {
        let EarlierOffsets { end, was_moved, .. } = self.earlier_offsets();
        let end = if let EarlierEnd::At(end) = end { Some(end) } else { None };
        Self { end, was_moved, unsettled: Some(tenure), present: None }
    }

    /// The last tenure's file had no record from `next` on. One that had none at all hides nothing of those before it.
    fn settle(self, next: Option<RecordNumber>) -> Self {
        let Some(EndedTenure { base, is_removed, .. }) = self.unsettled else { return self };
        let is_empty = next == Some(RecordNumber(0));
        Self {
            end: self.end.filter(|_| is_empty).or(next.map(|next| base.saturating_add(next.0))),
            was_moved: if is_empty { self.was_moved } else { !is_removed },
            unsettled: None,
            ..self
        }
    }
}

impl KafkaEnds {
    fn get(&self, name: Name) -> Past {
        self.by_name.get(&name).copied().unwrap_or_default()
    }

    fn set(&mut self, name: Name, past: Past) {
        self.forget(name);
        self.unsettled.extend(past.unsettled.map(|it| (it.file, name)));
        self.by_name.insert(name, past);
    }

    pub fn forget(&mut self, name: Name) {
        if let Some(tenure) = self.by_name.remove(&name).and_then(|it| it.unsettled) {
            self.unsettled.remove(&(tenure.file, name));
        }
    }

    pub fn earlier_offsets(&self, name: Name) -> EarlierOffsets {
        self.get(name).earlier_offsets()
    }

    /// How many entries had been skipped for lost histories when the name's latest range was made, as far as is known.
    pub fn lost_entries_before(&self, name: Name) -> u64 {
        self.get(name).present.map_or(0, |it| it.lost_entries)
    }

    pub fn handle_arrival(&mut self, name: Name, arrival: Arrival) {
        self.set(name, Past { present: Some(arrival), ..self.get(name) });
    }

    fn awaiting(&self, file: FileId) -> Vec<(Name, Past)> {
        let names = self.unsettled.range((file, Name::default())..).take_while(|(it, _)| *it == file);
        names.map(|(_, name)| (*name, self.get(*name))).collect()
    }
}

impl Table for KafkaEnds {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(KAFKA_END, table.of(|it| &it.by_name));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.set(Name::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}

impl Catalog {
    /// Ends the file's tenure, if it has its name's latest range. Its leases are handed over, since only a seal shows their ends.
    pub(super) fn end_tenure(&mut self, file: FileId, is_removed: bool) {
        let Some((name, range)) = self.kafka_offsets.latest_range_of(file) else { return };
        let through = self.file(file).expect("only files have ranges").version;
        let past = self.kafka_ends.get(name);
        let ended =
            self.at_level(past).end_tenure(EndedTenure { file, base: range.base, through, is_removed });
        // The count of lost entries goes with the name's used offsets, so it outlasts the tenure.
        let present = past.present.map(|it| Arrival { is_ambiguous: false, ..it });
        self.kafka_ends.set(name, Past { present, ..ended });
        self.hand_over_leases_of(file);
        self.note_settled_ends_of(file);
    }

    pub(super) fn hand_over_leases_of(&mut self, file: FileId) {
        let active = self.leases_of(file).filter(|grant| grant.stage == Stage::Active);
        for lease in Vec::from_iter(active.map(|grant| grant.lease.id.version)) {
            self.hand_over(file, &[lease], 1).expect("it is active");
        }
    }

    fn at_level(&self, past: Past) -> Past {
        if self.has(Feature::UnreadOffsets) { past } else { past.hiding_moves() }
    }

    /// Ends a command by noting the ends that were waiting for the leases which it has settled.
    pub(super) fn note_settled_ends(&mut self) {
        if self.kafka_ends.unsettled.is_empty() {
            return;
        }
        let file = |change: &Change| match change {
            Change::File(id) | Change::Numbered(id) => Some(*id),
            _ => None,
        };
        for file in Vec::from_iter(self.changes.iter().filter_map(file)) {
            self.note_settled_ends_of(file);
        }
    }

    /// The end may count records of later leases too, which only stops consumers that could have gone on.
    fn note_settled_ends_of(&mut self, file: FileId) {
        for (name, past) in self.kafka_ends.awaiting(file) {
            if past.unsettled.is_some_and(|it| self.are_leases_settled_through(file, it.through)) {
                self.kafka_ends.set(name, self.at_level(past).settle(Some(self.known_live_end(file))));
            }
        }
    }

    /// A file that is being purged takes its numbers with it.
    pub(super) fn give_up_ends_of(&mut self, file: FileId) {
        for (name, past) in self.kafka_ends.awaiting(file) {
            self.kafka_ends.set(name, self.at_level(past).settle(None));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each tenure has a base, a count of records if it settled, and whether its file was removed.
    fn after(tenures: &[(u64, Option<u64>, bool)]) -> (EarlierEnd, bool) {
        let past = tenures.iter().fold(Past::default(), |past, &(base, count, is_removed)| {
            let past =
                past.end_tenure(EndedTenure { file: FileId(1), base, through: Version(1), is_removed });
            count.map_or(past, |count| past.settle(Some(RecordNumber(count))))
        });
        (past.earlier_offsets().end, past.earlier_offsets().was_moved)
    }

    #[test]
    fn only_the_last_file_with_records_gives_the_end() {
        assert_eq!(after(&[(0, Some(3), false), (100, Some(2), true)]), (EarlierEnd::At(102), false));
        assert_eq!(after(&[(0, Some(3), false), (100, Some(0), false)]), (EarlierEnd::At(3), true));
        assert_eq!(after(&[(0, Some(3), false), (100, Some(0), true)]), (EarlierEnd::At(3), true));
        assert_eq!(after(&[(0, Some(0), false), (100, Some(0), false)]), (EarlierEnd::At(0), false));
    }

    #[test]
    fn no_offset_of_a_file_that_never_settled_is_taken_for_its_end() {
        assert_eq!(after(&[(0, Some(3), true), (100, None, false)]), (EarlierEnd::Unsettled, true));
        assert_eq!(
            after(&[(0, Some(3), true), (100, None, false), (200, Some(0), false)]),
            (EarlierEnd::At(200), true)
        );
    }
}
