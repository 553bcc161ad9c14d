//! How far a standing retention rule trims a file (W8).
//!
//! Nobody is asked before such a trim, so it is more careful than an operator's. It takes no record that readers are being
//! kept from, and it doesn't cut a lease where that would stop a later reader.

use std::time::Duration;

use protocol::level::Feature;
use protocol::messages::housekeeping::{Keep, Retention};
use protocol::{ChunkIndex, FileId, Lease, LeaseId, Offset};

use super::retention::{DroppedChunks, exceeds_retention};
use crate::{Answer, Catalog, ROOT, Row, Uptime};

/// After a late seal, readers get as long to catch up as they were kept waiting, within these limits.
const CATCH_UP_TIME_MIN: Duration = Duration::from_secs(5 * 60);
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// A seal that is final within this time has delayed readers no more than any failover does.
const PROMPT_SEAL_TIME_MAX: Duration = Duration::from_secs(5);

impl Catalog {
    /// The files that have chunks past their retention. This walks the namespace, so it belongs on a clone.
    pub fn files_past_retention(&self, now: Uptime) -> Vec<FileId> {
        let mut past_retention = Vec::new();
        let tops = self.retentions.iter().filter(|(top, _)| self.is_within(**top, ROOT));
        for (top, retention) in tops.filter_map(|(top, _)| self.retention_of(*top)) {
            let files = self.files_under_rule(top);
            past_retention.extend(files.filter(|id| self.expired_until(*id, retention, now, 1).is_some()));
        }
        past_retention
    }

    pub fn is_past_retention(&self, file: FileId, now: Uptime) -> bool {
        let retention = self.retention_of(file).filter(|_| self.live_file(file).is_ok());
        retention.is_some_and(|(_, retention)| self.expired_until(file, retention, now, 1).is_some())
    }

    /// The offset that the rule may trim the file to, if it may drop anything. The search ends at the first such offset
    /// that drops `chunks_wanted` chunks.
    fn expired_until(
        &self,
        file: FileId,
        retention: Retention,
        now: Uptime,
        chunks_wanted: u32,
    ) -> Option<Offset> {
        if now < *self.file(file)?.retention_resumes {
            return None;
        }
        let barrier = self.leases_of(file).next().map_or(ChunkIndex(u32::MAX), |grant| {
            if grant.stage.is_open() { grant.lease.unrecorded } else { grant.lease.first }
        });
        let rows = self
            .untrimmed_rows(file, ChunkIndex(0))
            .take_while(|row| row.index < barrier && !self.awaits_final_seal(file, row));
        let mut last_of_lease: Option<&Row> = None;
        let mut passed_bytes = 0;
        let mut until = None;
        for (count, row) in (1..).zip(rows) {
            passed_bytes += row.digest().retained_bytes();
            if !exceeds_retention(retention, row, self.bytes_from(file, row.index) - passed_bytes, now) {
                break;
            }
            if last_of_lease.is_none_or(|last| last.lease != row.lease) {
                last_of_lease = self.last_row_below(file, barrier, |other| other.lease <= row.lease);
            }
            // Only a failover gives a lease's last chunk a version of its own. A cut between two records that a writer had
            // in flight then would leave the earlier one only as a resent copy, after the later one (S16).
            let cuts_failed_lease =
                last_of_lease.is_some_and(|last| last.version != last.lease && row.index < last.index);
            if !cuts_failed_lease {
                until = Some(self.chunk_size().start_of(row.index + 1));
                if count >= chunks_wanted {
                    break;
                }
            }
        }
        until
    }

    pub(super) fn expire(&mut self, files: &[FileId], chunks_max: u32) -> Answer {
        let mut dropped = DroppedChunks::with_limit(chunks_max);
        for &file in files {
            let (Ok(_), Some((_, retention))) = (self.live_file(file), self.retention_of(file)) else {
                continue;
            };
            if !self.has(Feature::HeldTrims) {
                self.drop_oldest(file, Keep::Within(retention), &mut dropped);
            } else if let Some(until) =
                self.expired_until(file, retention, self.uptime(), dropped.chunks_left)
            {
                self.drop_oldest(file, Keep::From(until), &mut dropped);
            }
            if dropped.chunks_left == 0 {
                break;
            }
        }
        self.discard_requests(dropped.replicas, dropped.pieces)
    }

    /// A provisional chunk's records get no numbers, so consumers are kept from them (T2). One that is lost never becomes final.
    fn awaits_final_seal(&self, file: FileId, row: &Row) -> bool {
        self.has(Feature::RetentionAfterFinalSeals)
            && self.is_provisional(row.handle(file))
            && !self.is_lost(file, row)
    }

    /// A seal is about to become final, so consumers can at last reach its chunks.
    pub(super) fn defer_retention_for_final_seal(&mut self, lease: LeaseId) {
        let sealed = self.provisional_rows(lease).iter().map(Row::finished).max();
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
