//! Applying standing retention rules, and holding them back while readers are kept from records (W8).

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::coding::DATA_PIECES;
use protocol::level::Feature;
use protocol::messages::housekeeping::{Keep, Retention};
use protocol::{ChunkIndex, FileId, Lease, LeaseId, LogIndex};

use super::retention::{DroppedChunks, ROW_TIME_RESOLUTION, exceeds_retention};
use super::trim_limit::Trimmer;
use crate::revisions::Setting;
use crate::{Answer, Catalog, DiskNumber, ROOT, Row, Stage, Uptime};

/// After a late seal, readers get as long to catch up as they were kept waiting, but no longer than this.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(24 * 60 * 60);
/// Below level 4, the log refuses retention's trims for at least this long after a late seal.
const OLD_PAUSE_MIN: Duration = Duration::from_secs(5 * 60);
/// A seal that is final within this time has delayed readers no more than any failover does.
pub const PROMPT_SEAL_TIME_MAX: Duration = Duration::from_secs(5);

/// What a file keeps beyond its rule while its readers catch up after a wait. That costs only as much space as the wait lasted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatchUp {
    /// The rule is applied this much late.
    pub waited: Duration,
    /// What the file had when the wait ended. It drops only as much as is appended.
    pub bytes: u64,
}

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
        now.since(due)
    }

    fn has_expired_chunks(&self, file: FileId, retention: Retention, now: Uptime) -> bool {
        self.trim_limit(file, Keep::Within(retention), Trimmer::Rule, now, 1).is_some()
    }

    /// The first chunk that an unsealed lease keeps from a rule.
    pub(super) fn retention_barrier(&self, file: FileId) -> ChunkIndex {
        self.leases_of(file).next().map_or(ChunkIndex(u32::MAX), |grant| {
            if grant.stage.is_open() { grant.lease.unrecorded } else { grant.lease.first }
        })
    }

    /// The first chunk that stays for the readers who are catching up.
    pub(super) fn first_kept_for(
        &self,
        catch_up: CatchUp,
        file: FileId,
        rule: Retention,
        now: Uptime,
    ) -> ChunkIndex {
        let then = Uptime(now.0.saturating_sub(catch_up.waited));
        let bytes = |row: Row| row.digest().retained_bytes();
        let newest_first = self.table.rows_within(file, ChunkIndex(0)..ChunkIndex(u32::MAX)).rev();
        let newer_bytes: u64 = newest_first.take_while(|row| then < row.finished()).map(bytes).sum();
        let mut rest_bytes = self.file(file).map_or(0, |it| it.totals.retained_bytes());
        let stays = |row: &Row| {
            rest_bytes = rest_bytes.saturating_sub(bytes(*row));
            rest_bytes < catch_up.bytes
                || then < row.finished()
                || !exceeds_retention(rule, row, rest_bytes.saturating_sub(newer_bytes), then)
        };
        self.untrimmed_rows(file, ChunkIndex(0)).find(stays).map_or(ChunkIndex(u32::MAX), |row| row.index)
    }

    /// The files under a limit that have records which a seal keeps from readers, and since when.
    pub fn files_awaiting_seals(&self) -> BTreeMap<FileId, Uptime> {
        let provisional = self.provisional_seals().map(|(lease, _)| (lease.file, self.sealed_at(lease)));
        let skipped = self.leases().filter(|grant| grant.stage == Stage::Skipped).map(|grant| &grant.lease);
        let mut files = BTreeMap::new();
        for (file, since) in provisional.chain(skipped.map(|it| (it.id.file, self.withheld_since(it)))) {
            if let Some(since) = since.filter(|_| self.kept_by(file).limits().has_limit()) {
                files.entry(file).and_modify(|it| *it = since.min(*it)).or_insert(since);
            }
        }
        files
    }

    fn sealed_at(&self, lease: LeaseId) -> Option<Uptime> {
        self.provisional_rows(lease).iter().map(Row::finished).max()
    }

    fn withheld_since(&self, skipped: &Lease) -> Option<Uptime> {
        self.table.rows(skipped.id.file, skipped.limit).next().map(|row| row.finished())
    }

    /// When the oldest of a file's chunks was recorded. A late seal's are newer than those that follow them.
    pub fn oldest_chunk_time(&self, file: FileId) -> Option<Uptime> {
        self.untrimmed_rows(file, ChunkIndex(0)).map(|row| row.finished()).min()
    }

    /// Whether an operator has set or cleared a rule for the file since the entry `seen`.
    pub fn is_retention_set_since(&self, file: FileId, seen: LogIndex) -> bool {
        let farthest = self.deciding_rules(self.ancestors(file)).last().map(|(set_on, _)| set_on);
        let mut deciding = self.ancestors(file).take_while(|id| Some(*id) != farthest).chain(farthest);
        deciding.any(|id| self.revisions.is_set_since(Setting::Retention(id), seen))
    }

    /// Whether the log would refuse a trim by the file's rule.
    pub fn is_retention_paused(&self, file: FileId) -> bool {
        !self.has(Feature::CatchUps)
            && self.file(file).is_some_and(|it| self.uptime() < *it.retention_resumes)
    }

    pub(super) fn expire(&mut self, files: &[FileId], chunks_max: u32) -> Answer {
        let mut dropped = DroppedChunks::with_limit(chunks_max);
        for &file in files {
            let (Ok(_), Some((_, retention))) = (self.live_file(file), self.retention_of(file)) else {
                continue;
            };
            if self.is_retention_paused(file) {
                continue;
            }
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
        let waited = self.sealed_at(lease).and_then(|sealed| self.uptime().since(sealed)).unwrap_or_default();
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
        let waited =
            self.withheld_since(skipped).and_then(|since| self.uptime().since(since)).unwrap_or_default();
        self.hold_retention(skipped.id.file, waited);
    }

    pub(super) fn hold_retentions(&mut self, waits: Vec<(FileId, Duration)>) {
        for (file, waited) in waits {
            if self.live_file(file).is_ok() {
                self.hold_retention(file, waited);
            }
        }
    }

    /// Gives readers time to catch up with records that they have been kept from for `waited`.
    pub(crate) fn hold_retention(&mut self, file: FileId, waited: Duration) {
        let least = if self.has(Feature::CatchUps) { Duration::ZERO } else { OLD_PAUSE_MIN };
        let until = self.uptime() + waited.clamp(least, CATCH_UP_TIME_MAX);
        let resumes = &mut *self.file_mut(file).retention_resumes;
        *resumes = until.max(*resumes);
    }
}
