//! The tallies of all files, with the limit on one log entry's work, and their parts of a snapshot.

use std::sync::{Arc, LazyLock};

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::{FileId, RecordNumber, Version};
use serde::{Deserialize, Serialize};

use super::runs::Page;
use super::{FileView, Tally, Work};
use crate::parts::{Diff, Parts, Table, differences, encode};
use crate::snapshot::{RUN_PAGE, TALLY, UNVISITED_FILES};
use crate::{PartBytes, Row};

/// How many chunks, leases and files one log entry may number, which takes a few milliseconds. That is more than an entry of
/// progress reports adds, so only a backlog takes several entries.
pub(super) const STEPS_PER_ENTRY: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Tallies {
    /// A file that has never had a lease has no entry.
    by_file: OrdMap<FileId, Arc<Entry>>,
    /// The files from this one on may have records from before numbering began, and no tally yet (T7).
    unvisited_from: Option<FileId>,
    /// These two are derived from the entries.
    followed: OrdSet<FileId>,
    behind: OrdSet<FileId>,
    /// The work of the log entry that is being applied.
    steps_taken: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    tally: Tally,
    is_followed: bool,
    /// A log entry ran out of steps, so there may be more to number.
    is_behind: bool,
}

/// What the rest of the catalog has to follow when a tally has changed.
pub(super) struct Update {
    pub has_news: bool,
    pub ended_bases: Vec<(Version, RecordNumber)>,
}

impl Tallies {
    pub fn get(&self, file: FileId) -> &Tally {
        static EMPTY: LazyLock<Tally> = LazyLock::new(Tally::default);
        self.by_file.get(&file).map_or(&EMPTY, |entry| &entry.tally)
    }

    fn pages_of(&self, file: FileId) -> &OrdMap<RecordNumber, Page> {
        self.get(file).runs.pages()
    }

    pub fn followed(&self) -> &OrdSet<FileId> {
        &self.followed
    }

    pub fn first_behind(&self) -> Option<FileId> {
        self.behind.get_min().copied()
    }

    pub fn is_behind(&self, file: FileId) -> bool {
        let is_unvisited = || self.unvisited_from.is_some_and(|first| first <= file);
        self.by_file.get(&file).map_or_else(is_unvisited, |entry| entry.is_behind)
    }

    pub fn unvisited_from(&self) -> Option<FileId> {
        self.unvisited_from
    }

    /// What a file's runs count for against the quota on chunks: as many rows as would take the same memory.
    pub fn quota_units(&self, file: FileId) -> u64 {
        self.get(file).runs.page_bytes() / size_of::<Row>() as u64
    }

    pub(super) fn set_unvisited_from(&mut self, file: Option<FileId>) {
        self.unvisited_from = file;
    }

    pub(super) fn set_followed(&mut self, file: FileId, is_followed: bool) {
        Arc::make_mut(self.by_file.entry(file).or_default()).is_followed = is_followed;
        set_member(&mut self.followed, file, is_followed);
    }

    /// Takes one of this log entry's steps, unless they are used up.
    pub(super) fn take_step(&mut self) -> bool {
        self.steps_taken += 1;
        self.steps_taken < STEPS_PER_ENTRY
    }

    pub fn finish_entry(&mut self) {
        self.steps_taken = 0;
    }

    /// Numbers all of a file that can be numbered, or as much as this log entry has steps for.
    pub(super) fn advance(&mut self, id: FileId, file: &impl FileView) -> Update {
        let is_followed = self.followed.contains(&id);
        self.update(id, |tally, work| tally.advance(file, is_followed, work))
    }

    pub(super) fn update(&mut self, file: FileId, change: impl FnOnce(&mut Tally, &mut Work)) -> Update {
        let entry = Arc::make_mut(self.by_file.entry(file).or_default());
        let mut work =
            Work { steps_left: STEPS_PER_ENTRY.saturating_sub(self.steps_taken), ..Work::default() };
        let awaited =
            |tally: &Tally| (tally.next(), Vec::from_iter(tally.unsettled().map(|(lease, _)| lease)));
        let before = awaited(&entry.tally);
        change(&mut entry.tally, &mut work);
        self.steps_taken = STEPS_PER_ENTRY - work.steps_left;
        entry.is_behind = work.steps_left == 0;
        set_member(&mut self.behind, file, entry.is_behind);
        Update { has_news: awaited(&entry.tally) != before, ended_bases: work.ended_bases }
    }

    /// Gives a pin its source's numbers as they are now. The two share their pages of runs in memory (T13).
    pub fn insert_frozen_copy(&mut self, source: FileId, pin: FileId) {
        self.by_file.insert(pin, Arc::new(Entry { tally: self.get(source).frozen(), ..Entry::default() }));
    }

    pub fn remove(&mut self, file: FileId) {
        self.by_file.remove(&file);
        self.followed.remove(&file);
        self.behind.remove(&file);
    }
}

fn set_member(set: &mut OrdSet<FileId>, file: FileId, is_member: bool) {
    match (is_member, set.contains(&file)) {
        (true, false) => _ = set.insert(file),
        (false, true) => _ = set.remove(&file),
        _ => {}
    }
}

impl Table for Tallies {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(TALLY, table.of(|it| &it.by_file));
        parts.add_value(UNVISITED_FILES, table.of(|it| &it.unvisited_from));
        let files = differences(table.of(|it| &it.by_file));
        let pages = files.flat_map(move |(file, _)| {
            let pages =
                Diff { now: table.now.pages_of(*file), earlier: table.earlier.map(|it| it.pages_of(*file)) };
            differences(pages).map(|(key, page)| ((file.0, key.0), page.map(encode)))
        });
        parts.add(RUN_PAGE, pages);
    }

    fn restore(&mut self, PartId(kind, file, key): PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        let file = FileId(file);
        match kind {
            TALLY => {
                let entry: Entry = bytes.decode()?;
                set_member(&mut self.followed, file, entry.is_followed);
                set_member(&mut self.behind, file, entry.is_behind);
                self.by_file.insert(file, Arc::new(entry));
            }
            RUN_PAGE => {
                let page: Page = bytes.decode()?;
                let entry = self.by_file.get_mut(&file).filter(|_| page.try_unpack().is_some());
                let entry =
                    entry.ok_or_else(|| BadPart("a page of runs is damaged, or has no tally".to_owned()))?;
                Arc::make_mut(entry).tally.runs.set_page(RecordNumber(key), Some(page));
            }
            _ => self.unvisited_from = bytes.decode()?,
        }
        Ok(())
    }
}
