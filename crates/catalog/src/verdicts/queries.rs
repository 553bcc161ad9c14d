//! What readers and trims ask about verdicts. Each function takes a pin's id too.

use protocol::messages::verdicts::AwaitVerdict;
use protocol::verdict::{DeadTotals, Outcome, Verdict, VerdictRun};
use protocol::{ChunkIndex, FileId, Offset};

use crate::{Catalog, Row};

/// How many entries a reply is joined from, at most.
const JUDGMENTS_PER_REPLY_MAX: usize = 64;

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
        reply.runs.iter_mut().for_each(|run| self.fit_to_pin(file, run));
        Some(reply)
    }

    /// A pin never gained the records that a reopened seal put back (T13). They got later numbers than all of its own, so the
    /// outcome by numbers is the one that leaves them out.
    fn fit_to_pin(&self, file: FileId, run: &mut VerdictRun) {
        let (Some(pin), Outcome::Dead { copy }) = (self.pins.get(file), run.by_offset) else { return };
        if pin.file.start <= copy
            && !pin.extent.covers(self.chunk_size().index_of(copy), self.chunk_size().position_of(copy))
        {
            run.by_offset = run.by_number;
        }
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

    /// How much of a chunk's judged prefix is dead.
    pub fn dead_totals(&self, file: FileId, index: ChunkIndex) -> DeadTotals {
        self.verdict_runs_of(file, index).collect()
    }
}
