//! What readers and trims ask about verdicts. Each function takes a pin's id too.

use protocol::level::Feature;
use protocol::messages::numbers::{ChunkOrdinal, FileNumbers, RunPage};
use protocol::messages::verdicts::AwaitVerdict;
use protocol::verdict::{DeadTotals, Verdict, VerdictRun};
use protocol::{ChunkIndex, FileId, LeaseId, Offset, RecordNumber};

use crate::{Catalog, File, Row};

/// How many entries a reply is joined from, at most.
const JUDGMENTS_PER_REPLY_MAX: usize = 64;
/// How many dead runs an entry of the log goes back over, to find a file's last record.
const LAST_RUNS_MAX: usize = 2048;

impl Catalog {
    /// The verdict that covers `offset`, if there is one yet, with as much around it as fits in a reply.
    pub fn verdict_at(&self, file: FileId, offset: Offset) -> Option<Verdict> {
        let source = self.source_of(file);
        let begun =
            self.verdicts.beginning_in(source, Offset(0)..Offset(offset.0.saturating_add(1))).next_back();
        let Verdict { offsets, runs } = &begun.filter(|it| offset < it.verdict.offsets.end)?.verdict;
        let left_out =
            runs.partition_point(|run| run.offsets.end <= offset).saturating_sub(AwaitVerdict::RUNS_MAX / 4);
        let start = runs[..left_out].last().map_or(offsets.start, |run| run.offsets.end);
        let mut reply = Verdict { offsets: start..start, runs: Vec::new() };
        let later = self.verdicts.beginning_in(source, offsets.start..Offset(u64::MAX)).map(|it| &it.verdict);
        for Verdict { offsets, runs } in later.take(JUDGMENTS_PER_REPLY_MAX) {
            if reply.offsets.end < offsets.start {
                break;
            }
            let mut runs = runs.iter().filter(|run| start <= run.offsets.start);
            reply.runs.extend(runs.by_ref().take(AwaitVerdict::RUNS_MAX - reply.runs.len()).cloned());
            reply.offsets.end = runs.next().map_or(offsets.end, |run| run.offsets.start);
            if reply.offsets.end < offsets.end {
                break;
            }
        }
        let view = self.view(file);
        reply.runs = reply.runs.iter().flat_map(|run| view.fit(run)).collect();
        Some(reply)
    }

    /// Whether all of a recorded chunk has been judged.
    pub fn is_judged(&self, file: FileId, row: &Row) -> bool {
        self.judged_prefix(file, row.index).position >= row.digest().length
    }

    /// In order, the dead and doubtful runs of the chunks from `from` on. No trim may fall between a dead run and its earlier copy.
    pub fn verdict_runs(
        &self,
        file: FileId,
        from: ChunkIndex,
    ) -> impl DoubleEndedIterator<Item = &VerdictRun> {
        let offsets = self.chunk_size().start_of(from)..Offset(u64::MAX);
        self.verdicts.beginning_in(self.source_of(file), offsets).flat_map(|it| &it.verdict.runs)
    }

    /// In order, the dead and doubtful runs of one chunk.
    pub fn verdict_runs_of(
        &self,
        file: FileId,
        index: ChunkIndex,
    ) -> impl DoubleEndedIterator<Item = &VerdictRun> {
        self.judgments_of(file, index).flat_map(|it| &it.verdict.runs)
    }

    /// Whether the catalog can tell by itself that no reader by number skips the record with this number (V6).
    pub fn is_known_live(&self, file: FileId, number: RecordNumber, page: &RunPage) -> bool {
        let size = self.chunk_size();
        // A record beyond the last report is somewhere in the rest of the live lease (T4).
        let (lease, from, until) = match (page.runs.first(), page.live) {
            (Some(run), _) if run.first == number => {
                (run.lease, run.start, ChunkOrdinal { ordinal: run.start.ordinal + 1, ..run.start })
            }
            (None, Some(live)) if number >= page.numbers.next => (live.lease, live.next, ChunkOrdinal::MAX),
            _ => return false,
        };
        let records_of = |run: &VerdictRun| {
            let chunk = size.index_of(run.offsets.start);
            ChunkOrdinal { chunk, ordinal: run.ordinal }..ChunkOrdinal {
                chunk,
                ordinal: run.ordinal + run.records,
            }
        };
        let runs = self.verdict_runs(file, from.chunk).take_while(|run| records_of(run).start < until);
        let may_be_dead = runs.filter(|run| run.by_number.is_dead()).any(|run| from < records_of(run).end);
        let judged_to =
            ChunkOrdinal { chunk: from.chunk, ordinal: self.judged_prefix(file, from.chunk).ordinal };
        let offsets = size.start_of(from.chunk)
            ..Offset(size.start_of(until.chunk).0.saturating_add(size.bytes().into()));
        let is_amended = |file: &File| file.amendments.iter().any(|it| offsets.start < it.offsets.end);
        let has_no_marks =
            || self.possible_marks(LeaseId { file, version: lease }, offsets.clone()).is_none();
        !may_be_dead
            && self.file(file).is_some_and(|it| !is_amended(it))
            && (until <= judged_to || has_no_marks())
    }

    /// The file's next number, less the last records that have been judged dead. A Kafka consumer stops there (V6).
    pub(crate) fn known_live_end(&self, file: FileId) -> RecordNumber {
        let FileNumbers { first, next: mut end, .. } = self.file_numbers(file);
        let place_of = |number| self.records_from(file, RecordNumber(number)).next();
        for _ in (0..LAST_RUNS_MAX).take_while(|_| self.has(Feature::Verdicts)) {
            // A number that names no record gives the same place as the next.
            let last = end.0.checked_sub(1).filter(|_| first < end).and_then(place_of);
            let Some(last) = last.filter(|last| Some(*last) != place_of(end.0)) else { break };
            let has_last =
                |run: &&VerdictRun| (run.ordinal..run.ordinal + run.records).contains(&last.ordinal);
            let run = self.verdict_runs_of(file, last.chunk).find(has_last);
            let is_skipped = |run: &&VerdictRun| match self.has(Feature::PartedEnds) {
                true => self.view(file).skips(run),
                false => run.by_number.is_dead(),
            };
            let Some(run) = run.filter(is_skipped) else { break };
            // On a wide file, another lease's records may have been numbered among the run's.
            let start = end.0.checked_sub(u64::from(last.ordinal - run.ordinal) + 1);
            let is_unbroken =
                |start: &u64| place_of(*start) == Some(ChunkOrdinal { ordinal: run.ordinal, ..last });
            end = RecordNumber(start.filter(is_unbroken).unwrap_or(end.0 - 1));
        }
        let trimmed = self.dead_numbers(file);
        if end == trimmed.end { trimmed.start } else { end }
    }

    /// How much of a chunk's judged prefix is dead.
    pub fn dead_totals(&self, file: FileId, index: ChunkIndex) -> DeadTotals {
        let view = self.view(file);
        Vec::from_iter(self.verdict_runs_of(file, index).flat_map(|run| view.fit(run))).iter().collect()
    }
}
