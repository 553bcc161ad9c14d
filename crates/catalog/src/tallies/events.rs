//! Keeping the tallies up to date as commands are applied.

use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::numbers::{ChunkOrdinal, LeapCause};
use protocol::{ChunkIndex, FileId, LeaseId, Refusal};
use serde::{Deserialize, Serialize};

use super::table::Update;
use super::view::CatalogFile;
use super::{Tallies, Tally, Work};
use crate::{Catalog, Change, Row};

/// No log entry is expected to give one file more numbers than this, on average (T5).
const NUMBERS_PER_LOST_ENTRY: u64 = 1 << 26;

/// Variants are stored by position, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Numbering {
    /// Numbers these files, and then goes on with any backlog.
    CatchUp(Vec<FileId>),
    /// From now on the file's concurrent leases are numbered side by side (T3).
    Follow(FileId),
    Unfollow(Vec<FileId>),
}

impl Catalog {
    pub(crate) fn apply_numbering(&mut self, command: Numbering) -> Result<(), Refusal> {
        self.require(Feature::Numbers)?;
        match command {
            Numbering::CatchUp(files) => {
                files.into_iter().for_each(|file| self.number_file(file));
                self.number_backlog();
            }
            Numbering::Follow(file) => {
                self.live_file(file)?;
                self.tallies.set_followed(file, true);
                self.number_file(file);
            }
            Numbering::Unfollow(mut files) => {
                files.retain(|file| self.is_followed(*file));
                files.into_iter().for_each(|file| self.tallies.set_followed(file, false));
            }
        }
        Ok(())
    }

    /// Ends a command by numbering each file whose leases it has changed (T2).
    pub(crate) fn number_changed_files(&mut self) {
        let mut files = self.changed_files(0);
        files.extend(self.leases.changed().iter().map(|lease| lease.file));
        files.sort_unstable();
        files.dedup();
        files.into_iter().for_each(|file| self.number_file(file));
    }

    pub(crate) fn number_file(&mut self, file: FileId) {
        self.update_tallies(file, |tallies, view| tallies.advance(file, view));
    }

    /// Starts on the files that were written before the cluster could number them (T7).
    pub(crate) fn begin_numbering(&mut self) {
        self.tallies.set_unvisited_from(Some(FileId(0)));
        if self.numbers_at_once(self.level()) {
            self.number_backlog();
        }
    }

    /// Whether the very entry that finalizes from level 0 to `level` numbers old records. A catalog from a backup or an old image
    /// must leap first, since its lost history may have numbered them otherwise (T5). Only the leader knows of an old image.
    fn numbers_at_once(&self, level: protocol::level::Level) -> bool {
        !self.is_restored() && level.has(Feature::Numbers) && !level.has(Feature::NumberingAfterFinalizing)
    }

    /// Whether the cluster has been finalized from level 0, and no entry has yet begun on the backlog.
    pub fn has_yet_to_number_old_records(&self) -> bool {
        self.tallies.unvisited_from() == Some(FileId(0))
    }

    fn number_backlog(&mut self) {
        while self.has_numbering_backlog() && self.tallies.take_step() {
            let file = self.tallies.first_behind().or_else(|| {
                let unvisited = self.namespace.first_from(self.tallies.unvisited_from()?);
                self.tallies.set_unvisited_from(unvisited.map(|id| id + 1));
                unvisited
            });
            file.inspect(|file| self.number_file(*file));
        }
    }

    pub(crate) fn tally_seal_without_a_disk(&mut self, lease: LeaseId) {
        self.tell_tally(lease.file, |tally, _, _| tally.seal_without_a_disk(lease.version));
    }

    pub(crate) fn tally_committed_seal(&mut self, lease: LeaseId) {
        if let Some(last) = self.committed_end(lease) {
            self.tell_tally(lease.file, |tally, file, _| tally.number_committed((&last).into(), file));
        }
    }

    pub(crate) fn tally_give_up(&mut self, lease: LeaseId, place: ChunkOrdinal) {
        self.tell_tally(lease.file, |tally, file, _| tally.give_up(lease.version, place, file));
        self.number_file(lease.file);
    }

    /// The same for a frame that may have been acknowledged, at which readers must stop even if it had no number.
    pub(crate) fn tally_lost_frame(&mut self, lease: LeaseId, place: ChunkOrdinal) {
        let leaps_in_place = self.has(Feature::LossRanges);
        self.tell_tally(lease.file, |tally, file, _| {
            if !(leaps_in_place && tally.defer_leap(lease.version, place, LeapCause::GivenUp)) {
                tally.give_up_and_leap(lease.version, place, file);
            }
        });
        self.number_file(lease.file);
    }

    pub(crate) fn tally_reopening(
        &mut self,
        lease: LeaseId,
        unused: Range<ChunkOrdinal>,
        adds_records: bool,
    ) {
        self.tell_tally(lease.file, |tally, file, _| tally.reopen(lease.version, unused, adds_records, file));
    }

    pub(crate) fn tally_trimmed_chunk(&mut self, file: FileId, row: &Row) {
        self.tell_tally(file, |tally, file, work| tally.trim_chunk(row.into(), file, work));
    }

    pub(crate) fn tally_trimmed_lease(&mut self, id: LeaseId, limit: ChunkIndex) {
        self.tell_tally(id.file, |tally, file, work| tally.trim_lease(id.version, limit, file, work));
    }

    pub(crate) fn tally_trimmed_start(&mut self, id: LeaseId, until: ChunkIndex) {
        self.tell_tally(id.file, |tally, file, work| tally.trim_start(id.version, until, file, work));
    }

    pub(crate) fn tally_short_seal(&mut self, lease: LeaseId, end: ChunkOrdinal) {
        let leaps_in_place = self.has(Feature::LossRanges);
        self.tell_tally(lease.file, |tally, _, _| {
            if !(leaps_in_place && tally.defer_leap(lease.version, end, LeapCause::DestroyedLease)) {
                tally.warn_of_loss();
            }
        });
        self.number_file(lease.file);
    }

    pub(crate) fn tally_lost_entries(&mut self, file: FileId, entries: u32) {
        self.tell_tally(file, |tally, file, _| {
            tally.accept_loss(u64::from(entries) * NUMBERS_PER_LOST_ENTRY, file)
        });
        self.number_file(file);
    }

    pub(crate) fn forget_tally(&mut self, file: FileId) {
        self.ledgers.chunks.resize(self.ledgers.names.owner(&file), self.tallies.quota_units(file), 0);
        self.tallies.remove(file);
    }

    fn tell_tally(&mut self, file: FileId, event: impl FnOnce(&mut Tally, &CatalogFile, &mut Work)) {
        self.update_tallies(file, |tallies, view| {
            tallies.update(file, |tally, work| event(tally, view, work))
        });
    }

    /// Every change to a tally goes through here, so this is the one gate for the cluster's level.
    fn update_tallies(&mut self, file: FileId, change: impl FnOnce(&mut Tallies, &CatalogFile) -> Update) {
        if !self.has(Feature::Numbers) || self.file(file).is_none_or(|file| file.version.0 == 0) {
            return;
        }
        let units_before = self.tallies.quota_units(file);
        let mut tallies = std::mem::take(&mut self.tallies);
        let update = change(&mut tallies, &CatalogFile { catalog: self, file });
        self.tallies = tallies;
        self.ledgers.chunks.resize(
            self.ledgers.names.owner(&file),
            units_before,
            self.tallies.quota_units(file),
        );
        self.changes.extend(update.has_news.then_some(Change::Numbered(file)));
        for (version, end) in update.ended_bases {
            // A seal from disks alone can lack a record that was committed (S10). Any other is short only of a place that was
            // never reached.
            if self.has(Feature::CheckedPlaces) || self.disk_seal(LeaseId { file, version }).is_some() {
                self.lower_places(file, end);
            }
        }
    }
}
