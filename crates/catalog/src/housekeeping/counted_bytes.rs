//! A limit on size counts only the bytes that readers are sure to get (W8).

use std::collections::BTreeMap;

use protocol::messages::housekeeping::Retention;
use protocol::{ChunkIndex, FileId, Version};

use super::retention::exceeds_retention;
use crate::{Catalog, Row, Uptime};

impl Catalog {
    /// The first chunk that a rule keeps once the doubtful bytes are left out, if that may differ from what the digests say.
    pub(super) fn first_kept_by_size(&self, file: FileId, rule: Retention, now: Uptime) -> ChunkIndex {
        let uncounted = if rule.bytes.is_some() { self.uncounted_bytes(file) } else { BTreeMap::new() };
        let (mut uncounted_rest, mut passed_bytes) = (uncounted.values().sum::<u64>(), 0);
        let stays = |row: &Row| {
            passed_bytes += row.digest().retained_bytes();
            uncounted_rest -= uncounted.get(&row.index).unwrap_or(&0);
            let rest_bytes = self.bytes_from(file, row.index).saturating_sub(passed_bytes + uncounted_rest);
            !exceeds_retention(rule, row, rest_bytes, now)
        };
        let last = uncounted.last_key_value().map_or(ChunkIndex(0), |(index, _)| *index);
        self.rows_below(file, last).find(stays).map_or(ChunkIndex(u32::MAX), |row| row.index)
    }

    /// For each recorded chunk that has any, the bytes that are dead, that have yet to be judged, or that a seal may cut.
    fn uncounted_bytes(&self, file: FileId) -> BTreeMap<ChunkIndex, u64> {
        let size = self.chunk_size();
        let first = size.index_of(self.file(file).map(|it| it.start).unwrap_or_default());
        let dead = self
            .verdict_runs(file, first)
            .filter(|run| run.by_offset.is_dead())
            .map(|run| run.offsets.clone());
        let seals = self.provisional_leases_of(file).flat_map(|lease| self.uncommitted_rows(lease));
        let cuttable = seals.map(|row| size.start_of(row.index)..size.start_of(row.index + 1));
        let mut uncounted = BTreeMap::new();
        for offsets in dead.chain(self.committed_unjudged_marks(file, Version(u32::MAX))).chain(cuttable) {
            let rows = self.untrimmed_rows(file, size.index_of(offsets.start));
            for row in rows.take_while(|row| size.start_of(row.index) < offsets.end) {
                let start = offsets.start.max(size.start_of(row.index));
                let end = offsets.end.min(size.start_of(row.index + 1));
                let bytes: &mut u64 = uncounted.entry(row.index).or_default();
                *bytes = (*bytes + end.0.saturating_sub(start.0)).min(row.digest().retained_bytes());
            }
        }
        uncounted
    }
}
