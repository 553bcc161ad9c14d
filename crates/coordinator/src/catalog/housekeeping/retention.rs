//! Dropping a file's oldest chunks, on request or by a standing rule.

use std::time::Duration;

use protocol::frame::HEADER_BYTES;
use protocol::messages::housekeeping::{Keep, Retention};
use protocol::messages::orders::DiscardMode;
use protocol::{ChunkDigest, ChunkIndex, FileId, FilePath, Handle, Refusal};

use crate::catalog::{Answer, Catalog, DiskNumber, Grant, ROOT, Row, Stage, Uptime};

/// A row's time is rounded down to this.
const TIME_GRAIN: Duration = Duration::from_secs(1);

/// Chunks that one command has taken out of the table.
pub(super) struct Dropped {
    /// How many more it may take.
    pub room: u32,
    pub replicas: Vec<(DiskNumber, Handle, DiscardMode)>,
}

impl Dropped {
    pub fn at_most(room: u32) -> Self {
        Self { room, replicas: Vec::new() }
    }
}

/// Whether something that is no newer than `row`, and is followed by `rest_bytes`, can go.
fn is_past(Retention { age, bytes }: Retention, row: &Row, rest_bytes: u64, now: Uptime) -> bool {
    let least_age = now.since(row.finished() + TIME_GRAIN);
    age.is_some_and(|age| least_age >= Some(age)) || bytes.is_some_and(|bytes| rest_bytes >= bytes)
}

impl Catalog {
    /// The rule that governs a file, and the node on which it was set.
    pub fn retention_of(&self, id: FileId) -> Option<(FileId, Retention)> {
        self.lineage(id).find_map(|above| Some((above, *self.retentions.get(&above)?)))
    }

    /// The files that have chunks past their retention. This walks the namespace, so it belongs on a clone.
    pub fn overgrown_files(&self, now: Uptime) -> Vec<FileId> {
        let mut overgrown = Vec::new();
        for (top, retention) in self.retentions.iter().filter(|(top, _)| self.is_within(**top, ROOT)) {
            let files = self.files_governed_from(*top);
            overgrown.extend(files.filter(|id| self.can_trim(*id, Keep::Within(*retention), now)));
        }
        overgrown
    }

    /// The files that a rule on `top` applies to: those at or beneath it that have no nearer rule.
    pub(super) fn files_governed_from(&self, top: FileId) -> impl Iterator<Item = FileId> {
        let mut unvisited = vec![top];
        std::iter::from_fn(move || {
            loop {
                let id = unvisited.pop()?;
                if self.file(id).is_some() {
                    return Some(id);
                }
                unvisited.extend(self.children(id, None).filter(|id| !self.retentions.contains_key(id)));
            }
        })
    }

    pub fn is_overgrown(&self, file: FileId, now: Uptime) -> bool {
        let retention = self.retention_of(file).filter(|_| self.live_file(file).is_ok());
        retention.is_some_and(|(_, retention)| self.can_trim(file, Keep::Within(retention), now))
    }

    pub fn can_trim(&self, file: FileId, keep: Keep, now: Uptime) -> bool {
        self.oldest_unkept(file, keep, now).is_some() || self.unkept_lease(file, keep, now).is_some()
    }

    /// A skipped lease at the front of the file goes whole or not at all, since its end isn't known (S12).
    fn unkept_lease(&self, file: FileId, keep: Keep, now: Uptime) -> Option<&Grant> {
        let grant = self.leases_of(file).next().filter(|grant| grant.stage == Stage::Skipped)?;
        let next = self.table.rows(file, ChunkIndex(0)).next();
        let is_unkept = match keep {
            Keep::From(offset) => self.chunk_size().start_of(grant.lease.limit) <= offset,
            Keep::Within(retention) => is_past(retention, next?, self.file(file)?.totals.payload_bytes, now),
        };
        (is_unkept && next.is_none_or(|row| row.index >= grant.lease.limit)).then_some(grant)
    }

    fn oldest_unkept(&self, file: FileId, keep: Keep, now: Uptime) -> Option<Row> {
        let row = *self.table.rows(file, ChunkIndex(0)).next()?;
        // A lease that was skipped may yet put chunks before this one, and the start mustn't pass them (S12).
        let is_first = self.leases_of(file).all(|grant| row.index < grant.lease.unrecorded);
        let is_unkept = match keep {
            // The file will start at the next chunk, and a reader at `offset` mustn't find itself before that.
            Keep::From(offset) => self.chunk_size().start_of(row.index + 1) <= offset,
            Keep::Within(retention) => {
                let rest_bytes = self.file(file)?.totals.payload_bytes - row.digest().payload_bytes();
                is_past(retention, &row, rest_bytes, now)
            }
        };
        (is_first && is_unkept).then_some(row)
    }

    pub(super) fn trim(&mut self, file: FileId, keep: Keep, at_most: u32) -> Result<Answer, Refusal> {
        self.live_file(file)?;
        let mut dropped = Dropped::at_most(at_most);
        self.drop_oldest(file, keep, &mut dropped);
        Ok(self.order_discards(dropped.replicas))
    }

    pub(super) fn expire(&mut self, files: &[FileId], at_most: u32) -> Answer {
        let mut dropped = Dropped::at_most(at_most);
        for &file in files {
            if let (Ok(_), Some((_, retention))) = (self.live_file(file), self.retention_of(file)) {
                self.drop_oldest(file, Keep::Within(retention), &mut dropped);
            }
        }
        self.order_discards(dropped.replicas)
    }

    pub(super) fn drop_oldest(&mut self, file: FileId, keep: Keep, dropped: &mut Dropped) {
        while dropped.room > 0 {
            let (until, records_end) = if let Some(row) = self.oldest_unkept(file, keep, self.uptime()) {
                // A chunk that is still provisional has stale replicas too.
                let (handle, mut disks) = (row.handle(file), Vec::from_iter(row.holders.iter()));
                let replicas = self.provisional(handle.lease).into_iter().flat_map(|seal| seal.disks);
                disks.extend(replicas.filter(|disk| !row.holders.contains(*disk)));
                dropped.replicas.extend(disks.into_iter().map(|disk| (disk, handle, DiscardMode::Delete)));
                self.set_row(file, row.index, None);
                let ChunkDigest { length, padded, .. } = row.digest();
                let records_bytes = length.saturating_sub(if padded { HEADER_BYTES as u32 } else { 0 });
                (row.index + 1, self.chunk_size().start_of(row.index) + u64::from(records_bytes))
            } else if let Some(grant) = self.unkept_lease(file, keep, self.uptime()) {
                let (id, limit) = (grant.lease.id, grant.lease.limit);
                self.give_up(id);
                (limit, self.chunk_size().start_of(limit))
            } else {
                break;
            };
            self.file_mut(file).start = self.chunk_size().start_of(until);
            self.file_mut(file).trimmed_to = records_end;
            dropped.room -= 1;
        }
    }

    pub(super) fn set_retention(
        &mut self,
        path: &FilePath,
        retention: Option<Retention>,
    ) -> Result<(), Refusal> {
        let id = self.resolve(path)?;
        match retention {
            Some(retention) => self.retentions.insert(id, retention),
            None => self.retentions.remove(&id),
        };
        Ok(())
    }
}
