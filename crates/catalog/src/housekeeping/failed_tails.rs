//! The ends of failed leases, in which a late writer may have to look for its records after retention has dropped them (V5).

use protocol::level::Feature;
use protocol::messages::housekeeping::Retention;
use protocol::messages::layout::{DEFAULT_RESEND_WINDOW, DEFAULT_RETRY_TIME};
use protocol::{ChunkIndex, FileId, LeaseId, Offset};

use crate::windows::FLOOR_AGE;
use crate::{Catalog, Row, StoredChunk, Uptime};

/// A quiet file's appends can't use up this limit on size within a resend window.
const LASTING_BYTES_MIN: u64 = 1 << 30;

/// The chunks of a failed lease that may have the records which were in flight.
#[derive(Clone, Debug)]
pub struct FailedTail {
    pub lease: LeaseId,
    /// They are all of the lease's chunks from here on.
    pub start: Offset,
    pub chunks: Vec<StoredChunk>,
    /// Its writers have given up by then.
    pub needed_until: Uptime,
}

impl Catalog {
    /// The tails that a trim to `cut` drops while their writers may still be in doubt.
    pub fn failed_tails_below(&self, file: FileId, cut: ChunkIndex, now: Uptime) -> Vec<FailedTail> {
        if !self.has(Feature::CatchUps) {
            return Vec::new();
        }
        let retry_time = DEFAULT_RETRY_TIME.max(self.file(file).map(|it| *it.retry_time).unwrap_or_default());
        let tail = |rows: &[Row]| {
            // Only a failover gives a lease's last chunk a version of its own.
            let last = rows.last().filter(|it| it.version != it.lease && now < it.finished() + retry_time)?;
            // A seal may come long after the failure, so the time is taken from a chunk that was recorded before it.
            let failed = rows.iter().map(Row::finished).rfind(|it| *it < last.finished()).unwrap_or_default();
            let recent = &rows[rows.partition_point(|row| row.finished() + FLOOR_AGE < failed)..];
            Some(FailedTail {
                lease: last.handle(file).lease,
                start: self.chunk_size().start_of(recent.first()?.index),
                chunks: recent.iter().map(|row| self.stored_chunk(file, row.index)).collect::<Option<_>>()?,
                needed_until: last.finished() + retry_time,
            })
        };
        let rows = Vec::from_iter(self.rows_below(file, cut));
        let next_lease = self.untrimmed_rows(file, cut).next().map(|row| row.lease);
        let whole = rows.chunk_by(|a, b| a.lease == b.lease).filter(|rows| Some(rows[0].lease) != next_lease);
        whole.filter_map(tail).collect()
    }

    /// Whether retention keeps a quiet lease's chunks for as long as a writer may ask about them.
    pub fn outlasts_resends(&self, file: FileId) -> bool {
        let needed = Retention::new(Some(DEFAULT_RESEND_WINDOW), Some(LASTING_BYTES_MIN));
        self.kept_by(file).limits().keeps_as_much_as(needed)
    }
}
