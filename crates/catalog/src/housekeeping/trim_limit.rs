//! How far a trim may go (W8). `drop_oldest` applies this to every trim, so no caller brings guards of its own.

use protocol::level::Feature;
use protocol::messages::housekeeping::Keep;
use protocol::{ChunkIndex, FileId};

use super::retention::exceeds_retention;
use crate::{Catalog, Row, Uptime};

const NO_LIMIT: ChunkIndex = ChunkIndex(u32::MAX);

/// On whose behalf chunks are dropped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trimmer {
    /// A standing rule. Nobody is asked first, so it also spares the records that readers are being kept from.
    Rule,
    /// A caller's trim, to an offset or a cursor, or by Kafka's `DeleteRecords`.
    Request,
    /// A purge, which leaves no reader or producer, or a count of what a rule will drop in the end.
    Unguarded,
}

impl Catalog {
    /// A chunk that the trim must not reach, or `None` if it may drop nothing. The search ends at the first such chunk
    /// that lets `chunks_wanted` go.
    pub(super) fn trim_limit(
        &self,
        file: FileId,
        keep: Keep,
        trimmer: Trimmer,
        now: Uptime,
        chunks_wanted: u32,
    ) -> Option<ChunkIndex> {
        let barrier = match trimmer {
            Trimmer::Rule | Trimmer::Request if self.is_compacted(file) => return None,
            Trimmer::Rule => self.retention_barrier(file),
            Trimmer::Request if self.has(Feature::GuardedTrims) => NO_LIMIT,
            Trimmer::Request | Trimmer::Unguarded => return Some(NO_LIMIT),
        };
        let mut last_of_lease: Option<Row> = None;
        let mut passed_bytes = 0;
        let mut limit = None;
        let rows = self.untrimmed_rows(file, ChunkIndex(0)).take_while(|row| row.index < barrier);
        for (count, row) in (1..).zip(rows) {
            passed_bytes += row.digest().retained_bytes();
            if !self.lets_go(file, keep, &row, passed_bytes, now) || self.is_spared(file, &row, trimmer, now)
            {
                break;
            }
            if last_of_lease.is_none_or(|last| last.lease != row.lease) {
                last_of_lease = self.last_row_below(file, barrier, |other| other.lease <= row.lease);
            }
            // An exact offset comes from a preview or a cursor, which have allowed for resends, or from a user who chose it.
            let is_exact = matches!(keep, Keep::From(_) | Keep::OnlyFrom(..));
            if is_exact
                || last_of_lease.is_none_or(|last| self.may_cut_after(file, &row, &last, trimmer, now))
            {
                limit = Some(row.index + 1);
                if count >= chunks_wanted {
                    break;
                }
            }
        }
        if trimmer == Trimmer::Rule {
            return limit;
        }
        // A caller may also take the skipped leases that lie before the next chunk.
        Some(
            self.untrimmed_rows(file, limit.unwrap_or(ChunkIndex(0)))
                .next()
                .map_or(NO_LIMIT, |row| row.index),
        )
    }

    /// Whether `keep` can do without a chunk, which with those before it has `passed_bytes`.
    pub(super) fn lets_go(
        &self,
        file: FileId,
        keep: Keep,
        row: &Row,
        passed_bytes: u64,
        now: Uptime,
    ) -> bool {
        match keep {
            // The file will start at the next chunk, and a reader at `offset` mustn't find itself before that.
            Keep::From(offset) | Keep::InOrderFrom(_, offset) | Keep::OnlyFrom(_, offset) => {
                self.chunk_size().start_of(row.index + 1) <= offset
            }
            Keep::Within(retention) => {
                let rest_bytes = self.bytes_from(file, row.index).saturating_sub(passed_bytes);
                exceeds_retention(retention, row, rest_bytes, now)
            }
        }
    }

    /// Whether a chunk has to stay for now. Nothing waits for one that is lost.
    fn is_spared(&self, file: FileId, row: &Row, trimmer: Trimmer, now: Uptime) -> bool {
        // A provisional chunk's records get no numbers, so consumers are kept from them (T2).
        let is_withheld = trimmer == Trimmer::Rule
            && self.has(Feature::RetentionAfterFinalSeals)
            && self.is_provisional(row.handle(file));
        // Readers by number would never hear of the former (T6), and a producer's retry would be stored again (K4).
        let is_needed = self.has(Feature::GuardedTrims)
            && (self.awaits_late_numbers(file, row) || self.awaits_fold(file, row, now));
        (is_withheld || is_needed) && !self.is_lost(file, row)
    }

    /// Whether [`Self::trim_limit`] would refuse to cut after this chunk.
    pub(super) fn splits_failed_lease(&self, file: FileId, row: &Row, trimmer: Trimmer, now: Uptime) -> bool {
        let barrier = if trimmer == Trimmer::Rule { self.retention_barrier(file) } else { NO_LIMIT };
        let last = self.last_row_below(file, barrier, |other| other.lease <= row.lease);
        last.is_some_and(|last| !self.may_cut_after(file, row, &last, trimmer, now))
    }

    /// Only a failover gives a lease's `last` chunk a version of its own. A cut between two records that a writer had in
    /// flight then would leave the earlier one only as a resent copy, after the later one (S16).
    fn may_cut_after(&self, file: FileId, row: &Row, last: &Row, trimmer: Trimmer, now: Uptime) -> bool {
        last.version == last.lease
            || row.index >= last.index
            || (trimmer == Trimmer::Request && self.is_beyond_resending(file, row, last, now))
    }

    /// The catalog as it would be once the leader had folded Kafka's batches, as it does before each trim.
    #[must_use]
    pub fn as_if_folded(&self) -> Self {
        Self { kafka_writers: Default::default(), ..self.clone() }
    }
}
