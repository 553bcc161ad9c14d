//! Applying standing retention rules, and holding them back while readers are kept from records (W8).

use std::time::Duration;

use protocol::coding::DATA_PIECES;
use protocol::level::Feature;
use protocol::messages::housekeeping::{Keep, Retention};
use protocol::{ChunkIndex, FileId, Lease, LeaseId};

use super::retention::{DroppedChunks, ROW_TIME_RESOLUTION};
use super::trim_limit::Trimmer;
use crate::{Answer, Catalog, DiskNumber, ROOT, Uptime};

/// After a late seal, readers get as long to catch up as they were kept waiting, within these limits.
const CATCH_UP_TIME_MIN: Duration = Duration::from_secs(5 * 60);
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// A seal that is final within this time has delayed readers no more than any failover does.
const PROMPT_SEAL_TIME_MAX: Duration = Duration::from_secs(5);

impl Catalog {
    /// The files that have chunks past their retention, folded or not. This walks the namespace, so it belongs on a clone.
    pub fn files_past_retention(&self, now: Uptime) -> Vec<FileId> {
        let (folded, mut past_retention) = (self.as_if_folded(), Vec::new());
        let tops = self.retentions.iter().filter(|(top, _)| self.is_within(**top, ROOT));
        for (top, retention) in tops.filter_map(|(top, _)| self.retention_of(*top)) {
            let files = self.files_under_rule(top);
            past_retention.extend(files.filter(|id| folded.has_expired_chunks(*id, retention, now)));
        }
        past_retention
    }

    /// Whether the next `chunks_max` chunks that a file's rule would drop include one that isn't lost, but can't be read from
    /// the disks that are within reach.
    pub fn would_expire_out_of_reach(
        &self,
        file: FileId,
        now: Uptime,
        chunks_max: u32,
        is_within_reach: impl Fn(DiskNumber) -> bool,
    ) -> bool {
        let limit = self
            .retention_of(file)
            .and_then(|(_, rule)| self.trim_limit(file, Keep::Within(rule), Trimmer::Rule, now, chunks_max));
        let Some(limit) = limit else { return false };
        self.untrimmed_rows(file, ChunkIndex(0)).take_while(|row| row.index < limit).any(|row| {
            let pieces = self.table.pieces(file, row.index).unwrap_or_default();
            !row.holders.iter().any(&is_within_reach)
                && pieces.disks().filter(|disk| is_within_reach(*disk)).count() < DATA_PIECES
                && !self.is_lost(file, &row)
        })
    }

    /// For how long a file's oldest chunk has been beyond the limits of its present rule.
    pub fn time_past_retention(&self, file: FileId, now: Uptime) -> Option<Duration> {
        let (_, Retention { age, bytes, .. }) = self.retention_of(file)?;
        let mut rows = self.untrimmed_rows(file, ChunkIndex(0));
        let oldest = rows.next()?;
        let by_age = age.map(|age| oldest.finished() + age);
        let mut later_bytes = 0;
        let by_size = bytes.and_then(|bytes| {
            rows.find(|row| {
                later_bytes += row.digest().retained_bytes();
                later_bytes >= bytes
            })
        });
        let due = by_age.into_iter().chain(by_size.map(|row| row.finished())).min()? + ROW_TIME_RESOLUTION;
        now.since(due.max(*self.file(file)?.retention_resumes))
    }

    fn has_expired_chunks(&self, file: FileId, retention: Retention, now: Uptime) -> bool {
        self.trim_limit(file, Keep::Within(retention), Trimmer::Rule, now, 1).is_some()
    }

    /// The first chunk that an unsealed lease keeps from a rule, or `None` while readers are given time to catch up.
    pub(super) fn retention_barrier(&self, file: FileId, now: Uptime) -> Option<ChunkIndex> {
        let barrier = self.leases_of(file).next().map_or(ChunkIndex(u32::MAX), |grant| {
            if grant.stage.is_open() { grant.lease.unrecorded } else { grant.lease.first }
        });
        (now >= *self.file(file)?.retention_resumes).then_some(barrier)
    }

    pub(super) fn expire(&mut self, files: &[FileId], chunks_max: u32) -> Answer {
        let mut dropped = DroppedChunks::with_limit(chunks_max);
        for &file in files {
            let (Ok(_), Some((_, retention))) = (self.live_file(file), self.retention_of(file)) else {
                continue;
            };
            let trimmer = if self.has(Feature::HeldTrims) { Trimmer::Rule } else { Trimmer::Unguarded };
            self.drop_oldest(file, Keep::Within(retention), trimmer, &mut dropped);
            if dropped.chunks_left == 0 {
                break;
            }
        }
        self.discard_requests(dropped.replicas, dropped.pieces)
    }

    /// A seal is about to become final, so consumers can at last reach its chunks.
    pub(super) fn defer_retention_for_final_seal(&mut self, lease: LeaseId) {
        let sealed = self.provisional_rows(lease).iter().map(|row| row.finished()).max();
        let waited = sealed.and_then(|sealed| self.uptime().since(sealed)).unwrap_or_default();
        let has_rule = self.retention_of(lease.file).is_some();
        if self.has(Feature::RetentionAfterFinalSeals) && has_rule && waited > PROMPT_SEAL_TIME_MAX {
            self.hold_retention(lease.file, waited);
        }
    }

    /// A skipped lease is out of the way, so readers can at last reach the chunks that followed it.
    pub(crate) fn defer_retention(&mut self, skipped: &Lease) {
        if !self.has(Feature::HeldTrims) {
            return;
        }
        let now = self.uptime();
        let oldest_withheld = self.table.rows(skipped.id.file, skipped.limit).next();
        let waited = oldest_withheld.and_then(|row| now.since(row.finished())).unwrap_or_default();
        self.hold_retention(skipped.id.file, waited);
    }

    /// Gives readers time to catch up with records that they have been kept from for `waited`.
    pub(crate) fn hold_retention(&mut self, file: FileId, waited: Duration) {
        let now = self.uptime();
        let resumes = &mut *self.file_mut(file).retention_resumes;
        *resumes = (now + waited.clamp(CATCH_UP_TIME_MIN, CATCH_UP_TIME_MAX)).max(*resumes);
    }
}
