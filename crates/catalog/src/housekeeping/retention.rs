//! Dropping a file's oldest chunks, on request or by a standing rule.

use std::ops::Range;
use std::time::Duration;

use protocol::coding::PieceName;
use protocol::level::Feature;
use protocol::messages::chunkserver_control::DiscardMode;
use protocol::messages::housekeeping::{Keep, Retention, SetRetention};
use protocol::messages::width::MAX_WIDTH;
use protocol::{ChunkIndex, FileId, Handle, Lease, Offset, Refusal, Version};

use super::trim_limit::Trimmer;
use crate::namespace::TrimmedGap;
use crate::{Answer, Catalog, DiskNumber, Grant, Row, Stage, Uptime};

/// A row's time is rounded down to this.
pub(super) const ROW_TIME_RESOLUTION: Duration = Duration::from_secs(1);
/// How many trimmed gaps a file remembers: one for each of a cursor's positions, and as many to spare.
const TRIMMED_GAPS_MAX: usize = 2 * MAX_WIDTH as usize;

/// Chunks that one command has taken out of the table.
pub(crate) struct DroppedChunks {
    /// How many more chunks the command may drop.
    pub chunks_left: u32,
    pub replicas: Vec<(DiskNumber, Handle, DiscardMode)>,
    pub pieces: Vec<(DiskNumber, PieceName, DiscardMode)>,
}

impl DroppedChunks {
    pub fn with_limit(chunks_left: u32) -> Self {
        Self { chunks_left, replicas: Vec::new(), pieces: Vec::new() }
    }
}

/// Whether something that is no newer than `row`, and is older than `rest_bytes` of its file, can go.
pub(super) fn exceeds_retention(
    Retention { age, bytes, .. }: Retention,
    row: &Row,
    rest_bytes: u64,
    now: Uptime,
) -> bool {
    let age_min = now.since(row.finished() + ROW_TIME_RESOLUTION);
    age.is_some_and(|age| age_min >= Some(age)) || bytes.is_some_and(|bytes| rest_bytes >= bytes)
}

impl Catalog {
    /// The nearest rule of these ancestors, and then the one that it inherits a limit from, if any.
    pub(crate) fn deciding_rules(
        &self,
        ancestors: impl Iterator<Item = FileId>,
    ) -> impl Iterator<Item = (FileId, Retention)> {
        let mut rules = ancestors.filter_map(|id| Some((id, self.retentions.on(id)?)));
        let nearest = rules.next();
        let inherited = nearest.and_then(|(_, rule)| *rule.inherits);
        nearest.into_iter().chain(inherited.and_then(|_| rules.find(|(_, rule)| *rule.inherits != inherited)))
    }

    /// The files that a rule on `top` applies to: those at or beneath it that have no nearer rule.
    pub(super) fn files_under_rule(&self, top: FileId) -> impl Iterator<Item = FileId> {
        let mut unvisited = vec![top];
        std::iter::from_fn(move || {
            loop {
                let id = unvisited.pop()?;
                if self.file(id).is_some() {
                    return Some(id);
                }
                unvisited.extend(self.children(id, None).filter(|id| self.retentions.on(*id).is_none()));
            }
        })
    }

    /// Whether a caller's trim would drop anything.
    pub fn can_trim(&self, file: FileId, keep: Keep, now: Uptime) -> bool {
        self.can_drop(file, keep, Trimmer::Request, now)
    }

    pub(super) fn can_drop(&self, file: FileId, keep: Keep, trimmer: Trimmer, now: Uptime) -> bool {
        self.trim_limit(file, keep, trimmer, now, 1).is_some_and(|limit| {
            self.oldest_droppable_chunk(file, keep, limit, now).is_some()
                || self.droppable_skipped_lease(file, keep, trimmer, now).is_some()
                || self.droppable_start_of_lease(file, keep).is_some()
        })
    }

    /// A skipped lease at the front of the file goes whole or not at all, since its end isn't known (S12).
    fn droppable_skipped_lease(
        &self,
        file: FileId,
        keep: Keep,
        trimmer: Trimmer,
        now: Uptime,
    ) -> Option<&Grant> {
        let grant = self.leases_of(file).next().filter(|grant| grant.stage == Stage::Skipped)?;
        // Without the lease, nothing would keep the replicas of its open chunk, which a snapshot may have a part of (T13).
        if self.pins.cover(file, grant.lease.unrecorded) {
            return None;
        }
        // A producer's retry would be stored again (K4).
        if trimmer != Trimmer::Unguarded
            && self.has(Feature::GuardedTrims)
            && self.may_hide_kafka_writers(grant)
        {
            return None;
        }
        let next = self.untrimmed_rows(file, ChunkIndex(0)).next();
        let is_droppable = match keep {
            Keep::From(offset) | Keep::InOrderFrom(_, offset) | Keep::OnlyFrom(_, offset) => {
                self.chunk_size().start_of(grant.lease.limit) <= offset
            }
            // Nobody knows how much such a lease went on to take, so only an offset can give it up.
            Keep::Within(_) if self.is_trimmable_in_part(grant) => false,
            Keep::Within(retention) => {
                let overlaps = self.later_overlaps(file, grant.lease.first);
                let newer_from = overlaps.last().map_or(grant.lease.limit, |record| record.lease.chunks.end);
                let newer = self.table.rows(file, newer_from).next()?;
                exceeds_retention(retention, &newer, self.bytes_from(file, grant.lease.first), now)
            }
        };
        (is_droppable && next.is_none_or(|row| row.index >= grant.lease.limit)).then_some(grant)
    }

    fn is_trimmable_in_part(&self, grant: &Grant) -> bool {
        self.has(Feature::TrimsOfAbandonedLeases) && self.is_abandoned(grant.lease.id)
    }

    /// An abandoned lease at the front of the file, and the chunk in it that the trim reaches. The lost history may have
    /// trimmed the chunks before that one, and the lease can't be sealed while it counts on them (S19).
    fn droppable_start_of_lease(&self, file: FileId, keep: Keep) -> Option<(Lease, ChunkIndex)> {
        let (Keep::From(offset) | Keep::InOrderFrom(_, offset) | Keep::OnlyFrom(_, offset)) = keep else {
            return None;
        };
        let lease = &self.leases_of(file).next().filter(|grant| self.is_trimmable_in_part(grant))?.lease;
        let until = self.chunk_size().index_of(offset);
        let is_front =
            self.untrimmed_rows(file, ChunkIndex(0)).next().is_none_or(|row| row.index >= lease.limit);
        let is_inside = lease.unrecorded < until && until < lease.limit;
        (is_front && is_inside && !self.pins.cover(file, lease.unrecorded)).then(|| (lease.clone(), until))
    }

    fn oldest_droppable_chunk(
        &self,
        file: FileId,
        keep: Keep,
        limit: ChunkIndex,
        now: Uptime,
    ) -> Option<Row> {
        let row = self.untrimmed_rows(file, ChunkIndex(0)).next()?;
        // A lease that was skipped may yet put chunks before this one, and the start mustn't pass them (S12).
        let is_first = self.leases_of(file).all(|grant| row.index < grant.lease.unrecorded);
        (is_first && row.index < limit && self.lets_go(file, keep, &row, row.digest().retained_bytes(), now))
            .then_some(row)
    }

    /// What the file holds from its first chunk, `first`, on, less what may be older than that chunk. The lowest lease
    /// of a wide file writes its newest records too, and they mustn't go to make room for older ones above them.
    pub(super) fn bytes_from(&self, file: FileId, first: ChunkIndex) -> u64 {
        let overlapping: u64 = self.later_overlaps(file, first).map(|record| record.payload_bytes).sum();
        self.file(file).map_or(0, |file| file.totals.retained_bytes() - overlapping)
    }

    pub(super) fn trim(&mut self, file: FileId, keep: Keep, chunks_max: u32) -> Result<Answer, Refusal> {
        self.live_file(file)?;
        let mut dropped = DroppedChunks::with_limit(chunks_max);
        self.drop_oldest(file, keep, Trimmer::Request, &mut dropped);
        Ok(self.discard_requests(dropped.replicas, dropped.pieces))
    }

    pub(super) fn drop_oldest(
        &mut self,
        file: FileId,
        keep: Keep,
        trimmer: Trimmer,
        dropped: &mut DroppedChunks,
    ) {
        let Some(limit) = self.trim_limit(file, keep, trimmer, self.uptime(), dropped.chunks_left) else {
            return;
        };
        // This keeps a rule from taking a skipped lease, since its limit lies before any.
        let keep =
            if trimmer == Trimmer::Rule { Keep::From(self.chunk_size().start_of(limit)) } else { keep };
        while dropped.chunks_left > 0 {
            let (until, records_end) =
                if let Some(row) = self.oldest_droppable_chunk(file, keep, limit, self.uptime()) {
                    self.note_gap_before(file, row.index);
                    self.note_trimmed_time(file, row.index, row.finished());
                    if self.is_lost(file, &row) {
                        self.note_loss(file);
                    }
                    let unaffected = self.consumers_past_first_chunk(file, &row);
                    self.excuse_trim(unaffected, self.chunk_size().start_of(row.index + 1));
                    self.tally_trimmed_chunk(file, &row);
                    self.count_trimmed_records(file, &row);
                    self.pins.count_trimmed_bytes(file, row.digest().length);
                    match self.pins.cover(file, row.index) {
                        true => self.hold_row(file, &row),
                        false => self.drop_row(file, &row, dropped),
                    }
                    (row.index + 1, self.records_end(&row))
                } else if let Some(grant) = self.droppable_skipped_lease(file, keep, trimmer, self.uptime()) {
                    let Lease { id, first, limit, .. } = grant.lease;
                    self.note_gap_before(file, first);
                    self.note_trimmed_time(file, first, self.uptime());
                    self.note_loss(file);
                    self.tally_trimmed_lease(id, limit);
                    self.drop_skipped_lease(id);
                    (limit, self.chunk_size().start_of(limit))
                } else if let Some((lease, until)) = self.droppable_start_of_lease(file, keep) {
                    self.note_gap_before(file, lease.unrecorded);
                    self.note_trimmed_time(file, lease.unrecorded, self.uptime());
                    self.note_loss(file);
                    self.tally_trimmed_start(lease.id, until);
                    self.drop_start_of_lease(lease.id, until);
                    (until, self.chunk_size().start_of(until))
                } else {
                    break;
                };
            let start = self.chunk_size().start_of(until);
            // The leases that are kept for snapshots needn't be looked at again.
            let from = self.end_of_held_chunks(file);
            // Once a concurrent lease is forgotten, nothing else would refuse the offset after its last record (W7).
            let ended = self.concurrent.ending_at(file, until).map(|record| record.lease.clone());
            self.file_mut(file).start = start;
            self.file_mut(file).trimmed_to = if ended.is_some() { start } else { records_end };
            if let Some(lease) = ended {
                self.add_trimmed_gap(
                    file,
                    records_end..start,
                    Version(lease.version.0.saturating_add(1)),
                    &lease.overlaps,
                );
            }
            self.forget_concurrent_leases(file, from..=until);
            self.number_file(file);
            dropped.chunks_left -= 1;
        }
        self.follow_windows(file);
    }

    pub(crate) fn drop_row(&mut self, file: FileId, row: &Row, dropped: &mut DroppedChunks) {
        // A chunk that is still provisional has stale replicas too.
        let (handle, mut disks) = (row.handle(file), Vec::from_iter(row.holders.iter()));
        let replicas = self.provisional(handle.lease).into_iter().flat_map(|seal| seal.disks);
        disks.extend(replicas.filter(|disk| !row.holders.contains(*disk)));
        dropped.replicas.extend(disks.into_iter().map(|disk| (disk, handle, DiscardMode::Delete)));
        for (number, disk) in self.table.pieces(file, row.index).unwrap_or_default().iter() {
            dropped.pieces.push((disk, row.coded_chunk(file).piece(number), DiscardMode::Delete));
        }
        self.set_row(file, row.index, None);
    }

    /// If `index` is the next chunk to be trimmed and a concurrent lease's first, remembers the gap below it.
    fn note_gap_before(&mut self, file: FileId, index: ChunkIndex) {
        let record = self.concurrent_record_at(file, index).filter(|it| it.lease.chunks.start == index);
        if let Some(lease) = record.map(|record| record.lease.clone()) {
            let gap = self.file_mut(file).trimmed_to..self.chunk_size().start_of(index);
            self.add_trimmed_gap(file, gap, lease.version, &lease.overlaps);
        }
    }

    /// Remembers a gap in leases older than `below`. `overlaps` are those of the lease whose records are being trimmed.
    ///
    /// A reader that has had those records can have a position only in a lease that overlaps theirs (W3). Any other
    /// reader has missed them, so no other lease's gap is needed to avoid a false alarm.
    fn add_trimmed_gap(
        &mut self,
        file: FileId,
        offsets: Range<Offset>,
        below: Version,
        overlaps: &[Version],
    ) {
        if offsets.is_empty() {
            return;
        }
        let gaps = &mut self.file_mut(file).trimmed_gaps;
        let leases = gaps.last().map_or(Version(0), |last| last.leases.end)..below;
        if gaps.len() == TRIMMED_GAPS_MAX {
            let is_needed = |gap: &TrimmedGap| overlaps.iter().any(|lease| gap.leases.contains(lease));
            gaps.remove(gaps.iter().position(|gap| !is_needed(gap)).unwrap_or(0));
        }
        gaps.push(TrimmedGap { offsets, leases });
    }

    pub(super) fn set_retention(
        &mut self,
        SetRetention { path, node, retention }: SetRetention,
    ) -> Result<(), Refusal> {
        self.check_node_at(&path, node)?;
        if self.retentions.set(node, retention).is_some() && retention.is_none_or(|it| it.inherits.is_some())
        {
            self.revise_directories_above(node);
        }
        Ok(())
    }
}
