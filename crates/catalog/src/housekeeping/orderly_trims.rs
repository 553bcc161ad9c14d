//! Where a trim may cut a file without changing what readers get of the rest (W8). The leader decides that, and logs the result.

use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::housekeeping::{Keep, Retention, TrimTo};
use protocol::messages::numbers::ChunkOrdinal;
use protocol::{ChunkIndex, FileId, Offset, RecordNumber, Refusal};
use serde::{Deserialize, Serialize};

use super::expiry::CatchUp;
use super::retention::DroppedChunks;
use super::trim_limit::Trimmer;
use crate::{Answer, Catalog, Row, TrimHold, TrimmedStamps, Uptime};

/// Keeping a dead frame's copy keeps the dead frames in between, and so their copies too. A file whose leases keep failing has no
/// end of those, so a trim goes back only this many times for dead frames that are due to go anyway. That is enough for any
/// number of leases that have failed together. Only new readers get the frames that it then parts from their copies (V7).
const STEPS_BACK_MAX: usize = 2;
/// Nobody is waiting for retention, so while there is space it outlasts this many failovers in a row.
const PATIENT_STEPS_BACK_MAX: usize = 64;

/// What the leader has retention keep, besides what its rule says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leniency {
    pub catch_up: Option<CatchUp>,
    pub has_space: bool,
}

/// Who wants chunks dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrimCause {
    Retention,
    Request,
    /// A request that overrides what this module would keep.
    Force,
}

/// What a trim does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TrimStep {
    /// It drops the chunks below this one.
    Cut(ChunkIndex),
    Wait(TrimHold),
    Done,
}

/// One step of a trim. It is made whole, or else not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedTrim {
    pub file: FileId,
    pub cause: TrimCause,
    /// Where the file started when this was worked out.
    pub from: Offset,
    pub until: ChunkIndex,
    /// How many dead runs it parts from their earlier copies, all of which are due to go. A new verdict may add to those.
    pub parted_runs: u32,
    pub stamps: TrimmedStamps,
    pub dead_numbers: Option<Range<RecordNumber>>,
}

/// What the leader decides.
impl Catalog {
    /// How far a caller's trim is to go, if only this module's rules keep it from `reached`. The trim itself waits for the
    /// verdicts that it needs, and they may stop it sooner.
    pub(super) fn limit_of_request(
        &self,
        file: FileId,
        keep: Keep,
        reached: ChunkIndex,
        now: Uptime,
    ) -> ChunkIndex {
        let (limit, trimmer) = match keep {
            Keep::From(offset) => {
                (self.below_kept_numbers(file, self.chunk_size().index_of(offset), now), None)
            }
            Keep::Within(rule) => {
                let asked = reached.min(self.first_kept_by_size(file, rule, now));
                (self.below_kept_numbers(file, asked, now), Some(Trimmer::Request))
            }
            // Its caller has gone by the numbers already.
            Keep::InOrderFrom(..) => (self.below_earlier_copies(file, reached), Some(Trimmer::Request)),
            Keep::OnlyFrom(..) => return reached,
        };
        self.clean_cut(file, limit.min(reached), trimmer, STEPS_BACK_MAX, now)
            .max(self.end_of_given_up(file, reached))
    }

    /// The verdicts for whose sake a caller's trim of a wide file would keep more than it may need to.
    pub fn hold_of_request(&self, file: FileId, keep: Keep, now: Uptime) -> Option<TrimHold> {
        self.concurrent_records(file, ChunkIndex(0)).next()?;
        let asked = match keep {
            Keep::From(offset) => self.chunk_size().index_of(offset),
            Keep::Within(_) => self.dry_run(file, keep, u32::MAX, now),
            Keep::InOrderFrom(..) | Keep::OnlyFrom(..) => return None,
        };
        self.first_kept_chunk(file, asked, now).1
    }

    /// The next step of a trim to `start`, which a preview has worked out.
    pub fn next_step_of_request(
        &self,
        &TrimTo { file, start, is_forced, kept_from, .. }: &TrimTo,
        chunks_max: u32,
        now: Uptime,
    ) -> TrimStep {
        let reach = |count| self.dry_run(file, Keep::From(start), count, now);
        let kept = self.below_earlier_copies(file, self.chunk_size().index_of(start.max(*kept_from)));
        self.first_step(file, chunks_max, reach, |reached| {
            if *is_forced {
                return (reached, None);
            }
            let (cut, hold) = self.judged_cut(file, reached.min(kept), None, STEPS_BACK_MAX, now);
            (cut.max(self.end_of_given_up(file, reached)), hold)
        })
    }

    /// Whether a trim to `start` has further to go once the leader has folded Kafka's batches.
    pub fn is_trim_spared(&self, file: FileId, start: Offset, now: Uptime) -> bool {
        let reach = |catalog: &Self| catalog.dry_run(file, Keep::From(start), u32::MAX, now);
        reach(self) < reach(&self.as_if_folded())
    }

    /// The next step of a file's retention.
    pub fn next_step_of_rule(
        &self,
        file: FileId,
        chunks_max: u32,
        leniency: Leniency,
        now: Uptime,
    ) -> TrimStep {
        let Some((_, rule)) = self.retention_of(file).filter(|_| self.live_file(file).is_ok()) else {
            return TrimStep::Done;
        };
        let end =
            leniency.catch_up.map_or(ChunkIndex(u32::MAX), |it| self.first_kept_for(it, file, rule, now));
        let end = end.min(self.first_kept_by_size(file, rule, now));
        let step = |steps_back| self.step_of_rule(file, rule, end, chunks_max, steps_back, now);
        if !leniency.has_space {
            return step(STEPS_BACK_MAX);
        }
        match step(PATIENT_STEPS_BACK_MAX) {
            TrimStep::Done if matches!(step(STEPS_BACK_MAX), TrimStep::Cut(_)) => {
                TrimStep::Wait(TrimHold::Failovers)
            }
            other => other,
        }
    }

    fn step_of_rule(
        &self,
        file: FileId,
        rule: Retention,
        end: ChunkIndex,
        chunks_max: u32,
        steps_back: usize,
        now: Uptime,
    ) -> TrimStep {
        let due = |count| {
            self.trim_limit(file, Keep::Within(rule), Trimmer::Rule, now, count).unwrap_or_default().min(end)
        };
        let judged = |cut| self.judged_cut(file, cut, Some(Trimmer::Rule), steps_back, now);
        let orderly = |due| {
            let (kept, hold) = judged(due);
            let (cut, nearer_hold) = judged(self.below_kept_numbers(file, kept, now));
            (cut, nearer_hold.or(hold))
        };
        match self.first_step(file, chunks_max, due, orderly) {
            TrimStep::Cut(limit) => {
                let part =
                    |count| self.rows_below(file, limit).nth(count as usize).map_or(limit, |row| row.index);
                self.first_step(file, chunks_max, part, judged)
            }
            other => other,
        }
    }

    /// The first cut that drops anything, among those that `lower` makes of ever longer trims.
    fn first_step(
        &self,
        file: FileId,
        chunks_max: u32,
        reach: impl Fn(u32) -> ChunkIndex,
        lower: impl Fn(ChunkIndex) -> (ChunkIndex, Option<TrimHold>),
    ) -> TrimStep {
        let mut count = chunks_max.max(1);
        loop {
            let reached = reach(count);
            let (cut, hold) = lower(reached);
            if self.count_steps_to(file, cut) > 0 {
                return TrimStep::Cut(cut);
            }
            if self.count_steps_to(file, reached) < count {
                return hold.map_or(TrimStep::Done, TrimStep::Wait);
            }
            count = count.saturating_mul(2);
        }
    }

    /// Where the file would start, if a caller's trim dropped up to `count` chunks and skipped leases.
    fn dry_run(&self, file: FileId, keep: Keep, count: u32, now: Uptime) -> ChunkIndex {
        let mut copy = self.clone();
        copy.head.uptime = copy.head.uptime.max(now);
        copy.drop_oldest(file, keep, Trimmer::Request, &mut DroppedChunks::with_limit(count));
        copy.chunk_size().index_of(copy.file(file).map(|it| it.start).unwrap_or_default())
    }

    /// How many chunks and skipped leases a trim to `cut` drops.
    pub fn count_steps_to(&self, file: FileId, cut: ChunkIndex) -> u32 {
        let skipped = self.leases_of(file).filter(|grant| grant.lease.unrecorded < cut);
        (self.rows_below(file, cut).count() + skipped.count()) as u32
    }

    pub(crate) fn rows_below(&self, file: FileId, end: ChunkIndex) -> impl Iterator<Item = Row> {
        self.untrimmed_rows(file, ChunkIndex(0)).take_while(move |row| row.index < end)
    }

    /// The end of the last skipped lease that a trim to `reached` takes. That is a loss which its caller has chosen, and often
    /// the only way to get the file going again, so nothing here prevents it.
    fn end_of_given_up(&self, file: FileId, reached: ChunkIndex) -> ChunkIndex {
        let taken = self.leases_of(file).map(|grant| &grant.lease).filter(|lease| lease.unrecorded < reached);
        taken.map(|lease| lease.limit.min(reached)).max().unwrap_or_default()
    }

    /// The first chunk with a number that isn't below all those from `asked` on. Kafka's log starts above every trimmed number,
    /// so dropping that chunk would hide records that were to be kept.
    fn below_kept_numbers(&self, file: FileId, asked: ChunkIndex, now: Uptime) -> ChunkIndex {
        self.first_chunk_numbered_after(
            file,
            ChunkOrdinal::start_of(self.first_kept_chunk(file, asked, now).0),
        )
    }

    /// A kept dead frame's earlier copy counts as kept, and so does whatever an awaited verdict may show to be one.
    fn first_kept_chunk(
        &self,
        file: FileId,
        asked: ChunkIndex,
        now: Uptime,
    ) -> (ChunkIndex, Option<TrimHold>) {
        let (mut kept, mut first_hold) = (self.below_earlier_copies(file, asked), None);
        // Where the file was narrow, a copy that is found later has higher numbers than all that comes before it anyway.
        while let Some((lower, hold)) = self.awaited_verdicts(file, kept, now)
            && self.concurrent_records(file, lower).next().is_some_and(|it| it.lease.chunks.start < asked)
        {
            kept = self.below_earlier_copies(file, lower);
            first_hold.get_or_insert(hold);
        }
        (kept, first_hold)
    }

    /// The highest place at or below `cut` that parts no dead frame from its copy, if one is near. A `trimmer` also keeps a failed lease's
    /// chunks together.
    fn clean_cut(
        &self,
        file: FileId,
        cut: ChunkIndex,
        trimmer: Option<Trimmer>,
        steps_back: usize,
        now: Uptime,
    ) -> ChunkIndex {
        let at_row = |mut cut| {
            while let Some(row) = self.last_row_below(file, cut, |_| true) {
                if trimmer.is_none_or(|trimmer| !self.splits_failed_lease(file, &row, trimmer, now)) {
                    return row.index + 1;
                }
                cut = row.index;
            }
            ChunkIndex(0)
        };
        let highest = at_row(cut);
        let cuts =
            std::iter::successors(Some(highest), |cut| Some(at_row(self.below_earlier_copies(file, *cut))));
        cuts.take(1 + steps_back).find(|cut| self.count_parted_runs(file, *cut) == 0).unwrap_or(highest)
    }

    /// The same, whatever the verdicts that are still awaited turn out to be. It also gives the last of those that lowered it.
    fn judged_cut(
        &self,
        file: FileId,
        cut: ChunkIndex,
        trimmer: Option<Trimmer>,
        steps_back: usize,
        now: Uptime,
    ) -> (ChunkIndex, Option<TrimHold>) {
        let (mut cut, mut last_hold) = (self.clean_cut(file, cut, trimmer, steps_back, now), None);
        while let Some((lower, hold)) = self.awaited_verdicts(file, cut, now) {
            cut = self.clean_cut(file, lower, trimmer, steps_back, now);
            last_hold = Some(hold);
        }
        (cut, last_hold)
    }
}

/// What the log does.
impl Catalog {
    /// A plan that the file has outgrown is left out, and the leader then makes another.
    pub(super) fn apply_planned_trims(&mut self, trims: Vec<PlannedTrim>) -> Result<Answer, Refusal> {
        self.require(Feature::OrderlyTrims)?;
        let mut dropped = DroppedChunks::with_limit(u32::MAX);
        for trim in trims {
            if self.is_still_valid(&trim) {
                let keep = Keep::From(self.chunk_size().start_of(trim.until));
                if trim.cause == TrimCause::Force
                    && (trim.parted_runs > 0 || self.is_held(trim.file, trim.until))
                {
                    self.note_loss(trim.file);
                }
                let kept_from = self.numbers_kept_by(&trim);
                self.drop_oldest(trim.file, keep, Trimmer::Request, &mut dropped);
                *self.file_mut(trim.file).trimmed_stamps = Some(trim.stamps.into());
                *self.file_mut(trim.file).dead_numbers = trim.dead_numbers;
                self.note_forced_gaps(trim.file, kept_from);
            }
        }
        Ok(self.discard_requests(dropped.replicas, dropped.pieces))
    }

    /// The number below which only records that were due to go are left after a trim, if that may be below a trimmed one.
    fn numbers_kept_by(&self, &PlannedTrim { file, cause, until, .. }: &PlannedTrim) -> Option<RecordNumber> {
        let earlier = self.forced_gaps_from(file);
        if cause == TrimCause::Force || self.end_of_given_up(file, until) > ChunkIndex(0) {
            return earlier.or(Some(self.file_numbers(file).trimmed_below));
        }
        let mut dropped = self.rows_below(file, until).filter(|row| row.digest().records > 0);
        dropped.try_fold(earlier?, |from, row| Some(from.max(self.number_after_chunk(file, &row)?)))
    }

    fn note_forced_gaps(&mut self, file: FileId, kept_from: Option<RecordNumber>) {
        let first = kept_from.and_then(|from| self.first_stored_number(file, from));
        *self.file_mut(file).forced_gaps_from =
            first.filter(|it| *it < self.file_numbers(file).trimmed_below);
    }

    fn is_still_valid(
        &self,
        &PlannedTrim { file, cause, from, until, parted_runs, .. }: &PlannedTrim,
    ) -> bool {
        let (keep, trimmer) = match (cause, self.retention_of(file)) {
            (TrimCause::Retention, _) if self.is_retention_paused(file) => return false,
            (TrimCause::Retention, Some((_, rule))) => (Keep::Within(rule), Trimmer::Rule),
            (TrimCause::Retention, None) => return false,
            (TrimCause::Request | TrimCause::Force, _) => {
                (Keep::From(self.chunk_size().start_of(until)), Trimmer::Request)
            }
        };
        let last = self.last_row_below(file, until, |_| true).map(|row| row.index);
        let count = self.rows_below(file, until).count() as u32;
        self.live_file(file).is_ok_and(|it| it.start == from)
            && self.trim_limit(file, keep, trimmer, self.uptime(), count) > last
            && self.count_parted_runs(file, until) == parted_runs
            && (cause == TrimCause::Force || !self.is_held(file, until))
    }

    fn is_held(&self, file: FileId, until: ChunkIndex) -> bool {
        self.end_of_given_up(file, until) < until
            && self.awaited_verdicts(file, until, self.uptime()).is_some()
    }
}
