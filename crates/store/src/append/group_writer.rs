//! Laying commit groups out in a segment, and writing each so that a start can tell a torn write from damage.
//!
//! The write that completes a group goes only over durable filler, and only once the group before it is complete. So a
//! group is whole if it has no filler in it, and filler follows the last whole one. In a recycled file, the old sectors
//! [count as filler](SectorSums).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::Handle;
use protocol::level::Level;
use runtime::disk::{self, BLOCK_BYTES, File, Mode};
use tokio::sync::oneshot;

use crate::StoreError;
use crate::disk::Disk;
use crate::layout::SegmentId;
use crate::log::{LEAD_BYTES, PARITY_BYTES, SectorSums, Table};
use crate::state::Run;

/// A commit group this short shows that the disk has time to spare.
const SHORT_GROUP_BYTES: usize = (16 << 10) + PARITY_BYTES;
const FILLER_BYTES_MAX: usize = 256 << 10;

/// At most one part in this many of a segment is padding.
const PADDING_DIVISOR: u64 = 32;

type Outcome = Result<(), StoreError>;

/// How long a segment may grow.
#[derive(Clone, Copy)]
pub struct Room {
    pub usual_bytes: u64,
    /// It is more than usual while the next segment isn't ready.
    pub limit_bytes: u64,
}

/// A segment that is open for writing.
pub struct GroupWriter {
    segment: SegmentId,
    file: Arc<dyn File>,
    file_bytes: u64,
    /// Where the filler that has been written ends.
    filled_bytes: u64,
    /// How much of the file was ready for commit groups when the segment began, and whether the last one has padded that out.
    prepared_bytes: u64,
    is_padded: bool,
    /// What the file held before, if it is a recycled one.
    old_sums: Option<Arc<SectorSums>>,
    /// Of the groups that have been written. `None` if one was at a level that has no recycling.
    sums: Option<Arc<Mutex<SectorSums>>>,
    /// The table of its last commit group.
    last: Table,
    last_outcome: Option<oneshot::Receiver<Outcome>>,
}

impl GroupWriter {
    pub fn new(segment: SegmentId, file: Arc<dyn File>) -> Self {
        Self {
            segment,
            file,
            file_bytes: 0,
            filled_bytes: 0,
            prepared_bytes: 0,
            is_padded: false,
            old_sums: None,
            sums: Some(Arc::default()),
            last: Table::default(),
            last_outcome: None,
        }
    }

    /// For a file that has what `old_sums` describe.
    pub fn over(segment: SegmentId, file: Arc<dyn File>, old_sums: SectorSums) -> Self {
        Self {
            file_bytes: old_sums.covered_bytes(),
            prepared_bytes: old_sums.covered_bytes(),
            old_sums: Some(old_sums.into()),
            ..Self::new(segment, file)
        }
    }

    /// For a file that has this much of the segment's filler, durably.
    pub fn over_filler(segment: SegmentId, file: Arc<dyn File>, bytes: u64) -> Self {
        Self { file_bytes: bytes, filled_bytes: bytes, prepared_bytes: bytes, ..Self::new(segment, file) }
    }

    /// Gives a recycled file filler for its first lead, unless its old sectors will do.
    pub async fn prepare_lead(&mut self) -> io::Result<()> {
        if !self.has_filler(0, LEAD_BYTES as u64) {
            self.file.write_at(0, vec![self.segment.filler(LEAD_BYTES)]).await?;
            self.filled_bytes = LEAD_BYTES as u64;
        }
        Ok(())
    }

    /// Whether it began as an empty file.
    pub fn is_blank(&self) -> bool {
        self.prepared_bytes == 0
    }

    pub fn is_from_pool(&self) -> bool {
        !self.is_blank() && self.old_sums.is_none()
    }

    /// Where its commit groups and their padding end.
    fn end(&self) -> u64 {
        if self.is_padded { self.prepared_bytes } else { self.last.end.into() }
    }

    /// Whether a closed segment still has some of what its file began with.
    pub fn has_old_end(&self) -> bool {
        !self.is_blank() && (!self.last.is_last || self.file_bytes > self.end())
    }

    pub fn number(&self) -> u32 {
        self.segment.number
    }

    /// How long the file is once the groups so far have been written.
    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn is_full(&self, room: Room) -> bool {
        self.last.is_last || u64::from(self.last.end) >= room.limit_bytes
    }

    /// The checksums of a closed segment, if it has this many bytes, and so is worth recycling.
    pub fn encode_sums(&self, bytes_min: u64) -> Option<Vec<u8>> {
        let sums = self.sums.as_ref()?.lock();
        assert_eq!(sums.covered_bytes(), self.end(), "each of its groups has been written");
        (sums.covered_bytes() >= bytes_min).then(|| sums.encode())
    }

    /// Leaves no old sector in a closed segment, so that a start has no need of their checksums.
    pub async fn cut_off_old_end(&mut self) -> io::Result<()> {
        let end = self.end();
        let length = if self.last.is_last { end } else { end + LEAD_BYTES as u64 };
        if self.filled_bytes < length {
            self.file.write_at(end, vec![self.segment.filler(LEAD_BYTES)]).await?;
        }
        if self.file_bytes > length {
            runtime::cover("a recycled segment loses its old end");
            self.file.set_length(length).await?;
            self.file.sync().await?;
            self.file_bytes = length;
        }
        Ok(())
    }

    /// Whether all from `offset` to `end` is filler, or old sectors that count as filler.
    fn has_filler(&self, offset: u64, end: u64) -> bool {
        let unfilled = self.filled_bytes.max(offset)..end;
        unfilled.is_empty() || self.old_sums.as_ref().is_some_and(|old| old.are_all_known(unfilled))
    }

    /// Places the next commit group, and decides how it is to be written. On a busy disk, `busy_group_bytes` is the mean size
    /// of recent groups. Filler ahead of long ones would have most of the log written twice.
    pub fn lay_out(
        &mut self,
        runs: BTreeMap<Handle, Run>,
        level: Level,
        follows_confirmed: bool,
        busy_group_bytes: Option<usize>,
        room: Room,
    ) -> GroupWrite {
        let positions = runs.iter().map(|(handle, it)| (*handle, it.position..it.position + it.length));
        self.last = mem::take(&mut self.last).next(self.number(), positions.collect(), follows_confirmed);
        self.last.level = level;
        if level == Level::OLDEST {
            assert!(self.old_sums.is_none(), "a disk's level never falls");
            self.sums = None;
        }
        let (offset, end) = (u64::from(self.last.offset), u64::from(self.last.end));
        // The first group has only just taken the spare, so the next spare isn't late.
        self.last.is_last = end >= if offset == 0 { room.usual_bytes } else { room.limit_bytes };

        // A group that lies within filler takes one write and not two, and that write changes no metadata.
        // Where a table is torn, a start looks for filler only in the lead. So a longer table needs two writes.
        let is_within_filler =
            self.has_filler(offset, end + LEAD_BYTES as u64) && self.last.bytes() <= LEAD_BYTES;
        // The next group might go past the prepared part and take two writes, so this one pads that out instead.
        let (left_bytes, mean_bytes) =
            (self.prepared_bytes.saturating_sub(end), busy_group_bytes.unwrap_or((end - offset) as usize));
        let has_spare = room.limit_bytes == room.usual_bytes;
        self.is_padded = is_within_filler
            && has_spare
            && (1..=(2 * mean_bytes as u64).min(room.usual_bytes / PADDING_DIVISOR)).contains(&left_bytes);
        self.last.is_last |= self.is_padded;
        if self.is_padded {
            runtime::cover("a commit group pads its segment out");
        }
        let padding_bytes = (self.end() - end) as usize;
        let filler_bytes = if is_within_filler || self.last.is_last {
            0
        } else if busy_group_bytes.unwrap_or(0).max((end - offset) as usize) <= SHORT_GROUP_BYTES {
            (room.usual_bytes as usize / 256).clamp(LEAD_BYTES, FILLER_BYTES_MAX) / BLOCK_BYTES * BLOCK_BYTES
        } else {
            LEAD_BYTES
        };
        let write_end = end + (filler_bytes + padding_bytes) as u64;
        // A start has to search all that follows the last group, so not much is allocated ahead.
        let allocated_end = write_end + write_end.min(room.usual_bytes / 8);
        let allocate_bytes =
            (write_end > self.file_bytes).then(|| allocated_end.min(room.usual_bytes).max(write_end));
        self.file_bytes = allocate_bytes.unwrap_or(self.file_bytes);
        let lacks_lead = self.filled_bytes == 0 && self.old_sums.is_none();
        self.filled_bytes = self.filled_bytes.max(write_end);
        let (outcome, for_next) = oneshot::channel();
        GroupWrite {
            segment: self.segment,
            table: self.last.clone(),
            file: self.file.clone(),
            allocate_bytes,
            old_sums: self.old_sums.clone(),
            sums: self.sums.clone(),
            frames: runs.into_values().flat_map(|run| run.frames).collect(),
            lacks_lead,
            is_within_filler,
            filler_bytes,
            padding_bytes,
            previous: self.last_outcome.replace(for_next).filter(|_| !follows_confirmed),
            outcome,
        }
    }
}

/// One commit group, and how it is to be written.
pub struct GroupWrite {
    pub segment: SegmentId,
    pub table: Table,
    file: Arc<dyn File>,
    /// The file is to be lengthened to this first.
    allocate_bytes: Option<u64>,
    old_sums: Option<Arc<SectorSums>>,
    sums: Option<Arc<Mutex<SectorSums>>>,
    frames: Vec<Bytes>,
    /// The file is empty, so even the group's own lead has yet to get its filler.
    lacks_lead: bool,
    /// The group and the lead of the next lie within durable filler, so one write will do.
    is_within_filler: bool,
    /// How much filler is to be written after it.
    filler_bytes: usize,
    /// How much follows it in its one write, to the end of its segment.
    padding_bytes: usize,
    /// How the writing of the segment's previous group ends, and where to tell the next group the same.
    previous: Option<oneshot::Receiver<Outcome>>,
    outcome: oneshot::Sender<Outcome>,
}

impl GroupWrite {
    /// How many durable writes it makes, one after another.
    pub fn step_count(&self) -> u32 {
        1 + u32::from(!self.is_within_filler) + u32::from(self.lacks_lead)
    }

    /// Whether filler ahead of it would cost more than it saved.
    pub fn is_long(&self) -> bool {
        (self.table.end - self.table.offset) as usize > SHORT_GROUP_BYTES
    }

    /// Whether the next group can't even begin until this one has been written.
    pub fn is_exclusive(&self) -> bool {
        self.filler_bytes > LEAD_BYTES || self.lacks_lead
    }

    pub async fn run(mut self, disk: &Disk) -> Outcome {
        let result = self.write(disk).await;
        let _ = self.outcome.send(result.clone());
        result
    }

    async fn write(&mut self, disk: &Disk) -> Outcome {
        let offset = u64::from(self.table.offset);
        if self.lacks_lead {
            disk.write_log(self.file.write_at(0, vec![self.segment.filler(LEAD_BYTES)])).await?;
        }
        if let Some(bytes) = self.allocate_bytes {
            // Not every file system can. If there is really no room, the write says so.
            let _ = self.file.allocate(bytes).await;
        }
        let (mut pieces, own_sums) =
            self.table.encode_group(self.segment, mem::take(&mut self.frames), self.padding_bytes);
        self.strike_alike_sectors(disk, &own_sums).await?;
        if !self.is_within_filler {
            pieces.push(self.segment.filler(self.filler_bytes));
            let rest = split_off(&mut pieces, LEAD_BYTES);
            if !rest.is_empty() {
                disk.write_log(self.file.write_at(offset + LEAD_BYTES as u64, rest)).await?;
            }
        }
        self.wait_for_previous().await?;
        self.sums.iter().for_each(|sums| sums.lock().extend(&own_sums));
        disk.write_log(self.file.write_at(offset, pieces)).await
    }

    /// A sector that the group leaves as it was would make the group seem torn, if it were ever damaged.
    async fn strike_alike_sectors(&mut self, disk: &Disk, own_sums: &SectorSums) -> Outcome {
        let Some(old_sums) = &self.old_sums else { return Ok(()) };
        let places = old_sums.places_to_strike(self.table.offset.into(), own_sums);
        if places.is_empty() {
            return Ok(());
        }
        runtime::cover("a sector is written over its like");
        // Otherwise one group's sync could fail for both, and tell only one.
        self.wait_for_previous().await?;
        let striking = async {
            let file = disk::open(&self.segment.old_sums_path(&disk.log_home), Mode::Update).await?;
            for place in places {
                file.write_at(place.start as u64, vec![vec![0; place.len()].into()]).await?;
            }
            file.sync().await
        };
        disk.write_log(striking).await
    }

    async fn wait_for_previous(&mut self) -> Outcome {
        let Some(previous) = self.previous.take() else { return Ok(()) };
        runtime::cover("a commit group waits for the one before it");
        previous.await.unwrap_or_else(|_| Err(StoreError::Failed("the server is stopping".to_owned())))
    }
}

/// Leaves the first `bytes` in `pieces`, and returns the rest.
fn split_off(pieces: &mut Vec<Bytes>, mut bytes: usize) -> Vec<Bytes> {
    let mut rest = mem::take(pieces);
    for piece in &mut rest {
        let front = piece.split_to(bytes.min(piece.len()));
        bytes -= front.len();
        pieces.extend(Some(front).filter(|it| !it.is_empty()));
    }
    rest.retain(|piece| !piece.is_empty());
    rest
}
