//! Windows for resends: which leases store resent frames, and what is kept until those have been judged (S9).
//!
//! A lease gets a window at its grant or never. Its primary closes the window, and the window stays in this table until all
//! its marked frames have verdicts. Until then no trim passes its floor, so their first copies can still be found.

use std::ops::Range;
use std::time::Duration;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::level::Feature;
use protocol::messages::heartbeat::{Progress, Resends};
use protocol::{ChunkIndex, FileId, LeaseId, Offset, Version};
use serde::{Deserialize, Serialize};

use super::parts::{Diff, PartBytes, Parts, Table, restore_entry};
use super::snapshot::WINDOW;
use super::{Catalog, Change, Grant, Row, Stage};

/// A floor lies this long before the end of a failed lease. A writer sends only with a commit mark that is newer than that.
pub(crate) const FLOOR_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Window {
    /// No marked frame of the lease has a bound below this.
    floor: Offset,
    /// From the first to the last of the marked frames that the primary has reported.
    marked: Option<Range<Offset>>,
    /// There may be others from here on, unless the primary has reported the window closed.
    unreported_from: Option<Offset>,
}

impl Window {
    /// One range that has all the marked frames that there may be among these offsets.
    fn possible_marks(&self, within: Range<Offset>) -> Option<Range<Offset>> {
        let ranges = self.marked.clone().into_iter().chain(self.unreported_from.map(|from| from..within.end));
        let parts = ranges.map(|range| range.start.max(within.start)..range.end.min(within.end));
        parts.filter(|part| !part.is_empty()).reduce(hull)
    }
}

fn hull(a: Range<Offset>, b: Range<Offset>) -> Range<Offset> {
    a.start.min(b.start)..a.end.max(b.end)
}

const EVERY_OFFSET: Range<Offset> = Offset(0)..Offset(u64::MAX);

/// Every window that may have a marked frame with no verdict.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Windows(OrdMap<LeaseId, Window>);

impl Windows {
    fn of_file(&self, file: FileId) -> impl Iterator<Item = (LeaseId, &Window)> {
        let id = |version| LeaseId { file, version: Version(version) };
        self.0.range(id(0)..=id(u32::MAX)).map(|(lease, window)| (*lease, window))
    }
}

impl Table for Windows {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(WINDOW, table.of(|it| &it.0));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.0, id, bytes)
    }
}

impl Catalog {
    /// The lowest floor of the file's unjudged windows, with its lease. It is a chunk's start, and no trim may pass it.
    pub fn lowest_floor(&self, file: FileId) -> Option<(Offset, LeaseId)> {
        self.windows.of_file(file).map(|(lease, window)| (window.floor, lease)).min()
    }

    /// Whether a lease is from before windows, and so may have stored any resend at any time.
    pub fn predates_windows(&self, lease: LeaseId) -> bool {
        self.file(lease.file).and_then(|file| *file.windows_from).is_none_or(|first| lease.version < first)
    }

    /// Whether the upgrade is finalized, and has yet to hand over a lease that stores any resend.
    pub fn has_leases_from_before_windows(&self) -> bool {
        self.has(Feature::ResendWindows)
            && self.leases().any(|grant| grant.stage == Stage::Active && *grant.resends == Resends::Any)
    }

    /// The part of these offsets in which a lease may have marked frames with no verdict. It begins and ends at frames'
    /// boundaries if they do. Verdicts on a part of a lease aren't taken into account.
    pub fn possible_marks(&self, lease: LeaseId, within: Range<Offset>) -> Option<Range<Offset>> {
        if self.predates_windows(lease) {
            return Some(within).filter(|within| !within.is_empty());
        }
        self.windows.0.get(&lease)?.possible_marks(within)
    }

    /// Decides which resends the leases that have just been granted will store. `ended` is the lease whose end granted them.
    pub(super) fn open_windows(&mut self, granted: &[LeaseId], ended: Option<&Grant>) {
        let Some(&LeaseId { file, version }) = granted.first() else { return };
        if !self.has(Feature::ResendWindows) {
            return;
        }
        self.file_mut(file).windows_from.get_or_insert(version);
        let floor = self.floor_of_failures(file, ended);
        for &lease in granted {
            let start = self.chunk_size().start_of(self.leases[lease].lease.first);
            let floor = floor.filter(|floor| *floor < start);
            *self.grant_mut(lease).resends =
                floor.map_or(Resends::Refused, |floor| Resends::Window { floor, is_closing: false });
            let window = |floor| (lease, Window { floor, marked: None, unreported_from: Some(start) });
            self.windows.0.extend(floor.map(window));
        }
    }

    /// How far back the doubts of a new lease's writers may go, if a failed lease has just ended or has yet to be final.
    fn floor_of_failures(&self, file: FileId, ended: Option<&Grant>) -> Option<Offset> {
        let unsealed = self.leases_of(file).filter(|grant| !grant.is_current()).chain(ended);
        let unsealed = unsealed.filter(|it| !it.stage.is_open()).map(|it| (it.lease.id, it.lease.unrecorded));
        let provisional = self.provisional.of_file(file).map(|(lease, seal)| (lease, seal.first));
        let floors = unsealed.chain(provisional).map(|(lease, tail)| {
            let near_end = self.chunk_size().start_of(self.first_recent_chunk(lease, tail));
            self.windows.0.get(&lease).map_or(near_end, |window| window.floor.min(near_end))
        });
        Some(floors.min()?.max(self.file(file)?.start))
    }

    /// The first chunk of a failed lease's last [`FLOOR_AGE`]. Its chunks from `tail` on are known only through its seal.
    fn first_recent_chunk(&self, lease: LeaseId, tail: ChunkIndex) -> ChunkIndex {
        let last_below = |is_wanted: &dyn Fn(&Row) -> bool| self.last_row_below(lease.file, tail, is_wanted);
        // A seal may come long after the failure, so the time is taken from a chunk that was recorded before it.
        let sealed = self.lease(lease).is_none().then(|| self.table.row(lease.file, tail)).flatten();
        let is_before_seal = |row: &Row| sealed.is_none_or(|sealed| row.finished() < sealed.finished());
        let last = last_below(&|row| row.lease < lease.version || is_before_seal(row));
        let is_old = |row: &Row| {
            row.lease < lease.version || last.is_some_and(|last| row.finished() + FLOOR_AGE < last.finished())
        };
        let after_old = last_below(&is_old).map_or(ChunkIndex(0), |row| row.index + 1);
        self.untrimmed_rows(lease.file, after_old).next().map_or(tail, |row| row.index.min(tail))
    }

    /// Hands over the leases that a closed one precedes, as that fails. They were granted for a hand-over, which leaves no
    /// record in doubt, so its writers would otherwise wait for its seal.
    pub(super) fn hand_over_successors(&mut self, failed: LeaseId) {
        let is_wanted = |grant: &&Grant| grant.stage == Stage::Active && *grant.resends != Resends::Any;
        let successors = Vec::from_iter(self.leases_after(failed).filter(is_wanted).map(|it| it.lease.id));
        for successor in successors {
            self.grant_mut(successor).stage = Stage::HandOver;
            self.changes.push(Change::File(failed.file));
        }
    }

    /// Takes a primary's report of its marked frames. Reports may come in any order.
    pub(super) fn record_marks(&mut self, Progress { lease, commit, marks, .. }: &Progress) {
        let (Some(marks), Some(window)) = (&**marks, self.windows.0.get_mut(lease)) else { return };
        window.marked = window.marked.take().into_iter().chain(marks.offsets.clone()).reduce(hull);
        window.unreported_from =
            window.unreported_from.filter(|_| !marks.is_closed).map(|from| from.max(*commit));
        if marks.is_closed {
            if self.lease(*lease).is_some() {
                *self.grant_mut(*lease).resends = Resends::Refused;
            }
            self.follow_windows(lease.file);
        }
    }

    /// Follows a seal, a trim or a verdict. It has the windows closed whose leases follow only final ones, and forgets those that
    /// have nothing left to judge.
    pub(super) fn follow_windows(&mut self, file: FileId) {
        let windows = Vec::from_iter(self.windows.of_file(file).map(|(lease, it)| (lease, it.clone())));
        for (lease, window) in windows {
            if self.unjudged_marks(lease, &window).is_none() {
                self.windows.0.remove(&lease);
            } else if let Some(grant) = self.lease(lease)
                && let Resends::Window { floor, is_closing: false } = *grant.resends
                && self.follows_only_final_leases(grant)
            {
                *self.grant_mut(lease).resends = Resends::Window { floor, is_closing: true };
            }
        }
    }

    pub fn has_windows(&self) -> bool {
        !self.windows.0.is_empty()
    }

    /// For each window that can take no more marked frames, and waits for no seal, the offsets that have yet to be judged.
    pub fn windows_to_judge(&self) -> Vec<(FileId, Range<Offset>)> {
        let is_ready = |lease: LeaseId, marks: &Range<Offset>| match self.lease(lease) {
            Some(grant) => marks.end <= grant.commit && self.follows_only_final_leases(grant),
            None => self.unfinished_leases(lease.file).all(|it| it > lease || self.is_current(it)),
        };
        let unjudged = |(&lease, window)| {
            let marks = self.unjudged_marks(lease, window).filter(|marks| is_ready(lease, marks))?;
            Some((lease.file, marks))
        };
        self.windows.0.iter().filter_map(unjudged).collect()
    }

    /// Where the windows of a file's leases up to `last` may have committed frames with no verdict.
    pub fn committed_unjudged_marks(&self, file: FileId, last: Version) -> Vec<Range<Offset>> {
        let committed = |(lease, window)| {
            let marks = self.unjudged_marks(lease, window)?;
            Some(marks.start..self.lease(lease).map_or(marks.end, |grant| grant.commit.min(marks.end)))
        };
        self.windows.of_file(file).filter(|(lease, _)| lease.version <= last).filter_map(committed).collect()
    }

    /// Where a window may have marked frames with no verdict, now or later.
    fn unjudged_marks(&self, lease: LeaseId, window: &Window) -> Option<Range<Offset>> {
        let end = match self.lease(lease) {
            Some(_) if window.unreported_from.is_some() => return window.possible_marks(EVERY_OFFSET),
            Some(_) => EVERY_OFFSET.end,
            None => {
                let last =
                    self.last_row_below(lease.file, ChunkIndex(u32::MAX), |it| it.lease <= lease.version)?;
                self.records_end(&last)
            }
        };
        let marks = window.possible_marks(self.file(lease.file)?.start..end)?;
        Some(self.first_unjudged(lease.file, marks.clone())?..marks.end)
    }

    /// The leases whose seals are provisional, or still to come.
    fn unfinished_leases(&self, file: FileId) -> impl Iterator<Item = LeaseId> {
        let unsealed = self.leases_of(file).map(|grant| grant.lease.id);
        unsealed.chain(self.provisional.of_file(file).map(|(lease, _)| lease))
    }

    fn follows_only_final_leases(&self, grant: &Grant) -> bool {
        !self.unfinished_leases(grant.lease.id.file).any(|other| self.precedes(other.version, grant))
    }

    pub(super) fn precedes(&self, other: Version, grant: &Grant) -> bool {
        self.concurrent_lease(grant).map_or(other < grant.lease.id.version, |own| own.is_preceded_by(other))
    }
}
