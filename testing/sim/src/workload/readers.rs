//! The workload's readers: scans, splits and reads at an offset, and those of [`cursors`](super::cursors).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use checker::{Read, ReadStart};
use client::{Client, Error, ReadOptions, Reader, Record, Start, Stop};
use protocol::Offset;
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::numbers::LeapCause;

use crate::history::{RecordId, RecordedRead};
use crate::promises::{read_once, true_stops};
use crate::{Cluster, QueueFile};

pub(super) async fn run(cluster: Rc<Cluster>, client: Client) {
    while !cluster.is_liveness_phase.get() {
        let mut reader = FileReader::new(&cluster, &client, cluster.any_file());
        if cluster.random().one_in(3) {
            reader.give_up_after = cluster.random().time(Duration::from_millis(50)..=Duration::from_secs(3));
        }
        let outcome = match cluster.random().below(27) {
            0 | 1 => reader.follow().await,
            2 => reader.scan(Start::Beginning, None).await,
            3 => reader.scan_splits().await,
            4 => reader.scan_by_cursors().await,
            5 => reader.poll_by_cursors().await,
            6 => reader.scan_to_a_cursor().await,
            7 => reader.scan(Start::Last(cluster.random().spread(1..=20) as u64), None).await,
            8 | 9 => reader.scan_from(reader.recent_offset(), Some(reader.recent_offset())).await,
            10..=13 => reader.scan_from(reader.recent_offset(), None).await,
            14 => {
                reader
                    .scan_from_the_end(Duration::from_millis(cluster.random().spread(1..=2000) as u64))
                    .await
            }
            15..=19 => reader.relay().await,
            20 | 21 => reader.scan_between_ends().await,
            24..=26 => reader.scan_by_recent_windows().await,
            _ => reader.read_at().await,
        };
        if let Err(error) = outcome {
            reader.check_error(&error);
        }
        cluster.sleep_between_ms(50, 1500).await;
    }
}

impl Cluster {
    /// Reads a file to its end, for a story. The liveness phase checks what was delivered.
    pub async fn scan(&self, file: &QueueFile, from: Start) -> Result<(), Error> {
        FileReader::new(self, &self.operator_client(), file.clone()).scan(from, None).await
    }

    /// Panics unless a reader's error is true.
    pub fn check_reader_error(&self, file: &QueueFile, error: &Error) {
        FileReader::new(self, &self.operator_client(), file.clone()).check_error(error);
    }

    /// The same as [`scan`](Self::scan) from a bare offset, which must be refused if and only if it is ambiguous.
    pub async fn scan_from(&self, file: &QueueFile, from: Offset) -> Result<(), Error> {
        FileReader::new(self, &self.operator_client(), file.clone()).scan_from(from, None).await
    }
}

/// Reads one file in any of those ways, and enters what it gets in the history.
pub(crate) struct FileReader<'a> {
    pub cluster: &'a Cluster,
    pub client: &'a Client,
    pub file: QueueFile,
    /// The default outlasts most faults, so a reader that has it seldom has to decide between an error and an end.
    give_up_after: Duration,
    /// Its last reader takes it that some other has given all that is before this.
    pub(super) resumed_at: Cell<Offset>,
}

impl<'a> FileReader<'a> {
    pub fn new(cluster: &'a Cluster, client: &'a Client, file: QueueFile) -> Self {
        Self {
            cluster,
            client,
            file,
            give_up_after: ReadOptions::default().give_up_after,
            resumed_at: Cell::default(),
        }
    }

    /// Reads to the end of the file, or to `to`.
    pub async fn scan(&self, from: Start, to: Option<Stop>) -> Result<(), Error> {
        let (kind, start) = match from {
            Start::Beginning => ("scan", ReadStart::Offset(Offset(0))),
            Start::Offset(offset) | Start::Seek(offset) => ("mid-file scan", ReadStart::Offset(offset)),
            _ => ("read of the last records", ReadStart::LastRecords),
        };
        let end = match to {
            Some(Stop::Offset(offset) | Stop::Seek(offset)) => Some(offset),
            _ => None,
        };
        let read = self.begin(Read { name: kind, from: start, to: end, ..Read::FINAL });
        let mut reader = self.open(ReadOptions { from, to, ..ReadOptions::default() }).await?;
        while self.advance(read, &mut reader).await? {}
        Ok(())
    }

    /// Reads from a bare offset, and seeks there if that is refused.
    pub async fn scan_from(&self, from: Offset, to: Option<Offset>) -> Result<(), Error> {
        let outcome = self.scan(Start::Offset(from), to.map(Stop::Offset)).await;
        let offsets = Vec::from_iter(to.into_iter().chain([from]));
        match outcome {
            Ok(()) => read_once::on_bare_offsets(self.cluster, self.file.id, &offsets, None),
            Err(Error::AmbiguousOffset { offset }) => {
                read_once::on_bare_offsets(self.cluster, self.file.id, &offsets, Some(offset));
                self.scan(Start::Seek(from), to.map(Stop::Seek)).await?;
            }
            // A read that ended just before may have given a first copy that is gone. A seek follows no other read.
            Err(Error::MayRepeat { offset }) if self.may_repeat(offset) => {
                self.scan(Start::Seek(from), to.map(Stop::Seek)).await?;
            }
            Err(Error::Lost { from: start, to: end })
                if from > Offset(0) && from < end && self.is_lost_history(start..end) =>
            {
                self.scan(Start::Seek(from), to.map(Stop::Seek)).await?;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Whether a restore has lost the history of exactly these offsets. That stops a read which follows another, and has no cursor.
    pub(super) fn is_lost_history(&self, offsets: std::ops::Range<Offset>) -> bool {
        let mut wire_state = self.cluster.wire_state.borrow_mut();
        let mut told = wire_state.file(self.file.id).amendments.values();
        self.cluster.may_have_lost_history.get()
            && told.any(|(it, _)| matches!(it.kind, AmendmentKind::LostHistory) && it.offsets == offsets)
    }

    pub fn may_repeat(&self, offset: Offset) -> bool {
        true_stops::may_repeat(self.cluster, self.file.id, offset, self.resumed_at.get())
    }

    /// Splits together make one read, as they do for a batch job.
    pub async fn scan_splits(&self) -> Result<(), Error> {
        let read = self.begin(Read { name: "scan by splits", ..Read::FINAL });
        let chunk_bytes = self.cluster.chunk_size().bytes() as usize;
        let target_bytes = self.cluster.random().spread(chunk_bytes..=16 * chunk_bytes) as u64;
        for split in self.client.splits(&self.file.path, target_bytes).await? {
            let mut reader = self.client.read_split(&split).await?;
            while let Some(record) = reader.next().await? {
                self.deliver(read, &record);
            }
        }
        self.cluster.history.borrow_mut().reads[read].reached_end = true;
        Ok(())
    }

    /// Reads a record at the offset that it was acknowledged at.
    pub async fn read_at(&self) -> Result<(), Error> {
        let Some((offset, expected)) = self.recent_record() else { return Ok(()) };
        let record = self.client.read_at(&self.file.path, offset).await?;
        read_once::on_read_at(self.cluster, self.file.id, offset, expected, &record);
        Ok(())
    }

    /// Checks a reader's error. It may fail under faults, but only with an error that is true.
    pub fn check_error(&self, error: &Error) {
        tracing::debug!(file = %self.file.id, %error, "a reader gives up");
        let released_below = self.cluster.wire_state.borrow_mut().file(self.file.id).released_below;
        let is_true = match error {
            Error::Trimmed { start } => *start <= released_below,
            Error::MayRepeat { offset } => {
                self.may_repeat(*offset)
                    || true_stops::may_follow_trimmed_lease(self.cluster, self.file.id, *offset)
            }
            Error::OutOfOrder { offset } => true_stops::may_be_late(self.cluster, self.file.id, *offset),
            Error::Missed { from, to } => self
                .cluster
                .wire_state
                .borrow_mut()
                .file(self.file.id)
                .reopened()
                .any(|(it, _)| it == (*from..*to)),
            Error::Lost { from, .. } => {
                self.cluster.wire_state.borrow_mut().file(self.file.id).given_up.contains(from)
            }
            Error::NumberTrimmed { .. } => released_below > Offset(0),
            Error::Leapt { cause, .. } => match cause {
                LeapCause::GivenUp => {
                    !self.cluster.wire_state.borrow_mut().file(self.file.id).given_up.is_empty()
                }
                LeapCause::TrimmedLease => released_below > Offset(0),
                LeapCause::LostHistory => self.cluster.may_have_lost_history.get(),
                LeapCause::DestroyedLease | LeapCause::AbsentDisk | LeapCause::Reopened => false,
            },
            Error::AmbiguousLast => {
                !self.cluster.wire_state.borrow_mut().file(self.file.id).concurrent.is_empty()
            }
            Error::Removed | Error::NotFound(_) => released_below == crate::wire_state::FileWireState::ALL,
            _ => error.is_transient(),
        };
        assert!(is_true, "a reader of file {} was wrongly told: {error}", self.file.id);
    }

    pub(super) async fn open(&self, options: ReadOptions) -> Result<Reader, Error> {
        self.resumed_at.set(match (&options.from, &options.to) {
            (Start::Offset(offset), _) => *offset,
            (Start::Number(_), _) | (Start::Time(_), Some(Stop::Time(_))) => Offset(u64::MAX),
            (Start::Seek(offset), _) if options.offset_order => *offset,
            (Start::Cursor(_), _) => self.resumed_at.get(),
            _ => Offset(0),
        });
        self.client
            .reader(&self.file.path, ReadOptions { give_up_after: self.give_up_after, ..options })
            .await
    }

    /// Enters a read that begins now in the history, and returns its index there.
    pub(super) fn begin(&self, read: Read) -> usize {
        let file = self.file.id;
        tracing::debug!(%file, from = ?read.from, to = ?read.to, "a {} begins", read.name);
        let reads = &mut self.cluster.history.borrow_mut().reads;
        reads.push(RecordedRead {
            file,
            read: Read { began: self.cluster.world.now().as_secs_f64(), ..read },
            deliveries: Vec::new(),
            last_writer: None,
            reached_end: false,
            resumed_at: None,
            cursor_offset: Offset(0),
        });
        reads.len() - 1
    }

    /// Reads and records the next record. False at the end of the file.
    pub(super) async fn advance(&self, read: usize, reader: &mut Reader) -> Result<bool, Error> {
        let record = reader.next().await?;
        match &record {
            Some(record) => self.deliver(read, record),
            None => self.cluster.history.borrow_mut().reads[read].reached_end = true,
        }
        Ok(record.is_some())
    }

    fn deliver(&self, read: usize, record: &Record) {
        tracing::trace!(read, offset = %record.offset, writer = %record.writer, sequence = %record.sequence, "delivered");
        let delivery = read_once::on_delivery(self.cluster, self.file.id, record);
        let recorded = &mut self.cluster.history.borrow_mut().reads[read];
        read_once::is_above_cursor(recorded, record.offset);
        if recorded.deliveries.last().is_some_and(|last| last.offset > record.offset) {
            runtime::cover("a reader goes back to a lower lease");
        }
        recorded.deliveries.push(delivery);
        recorded.last_writer = Some(record.writer);
    }

    /// A record that a primary has acknowledged, the latest being the likeliest.
    fn recent_record(&self) -> Option<(Offset, RecordId)> {
        let mut wire_state = self.cluster.wire_state.borrow_mut();
        let acknowledged = &wire_state.file(self.file.id).acknowledged;
        let back = self.cluster.random().spread(0..=acknowledged.len().checked_sub(1)?);
        acknowledged.iter().nth_back(back).map(|(offset, record)| (*offset, *record))
    }

    /// Where a record starts, or else somewhere inside one.
    pub fn recent_offset(&self) -> Offset {
        let offset = self.recent_record().map_or(Offset(0), |(offset, _)| offset);
        if self.cluster.random().one_in(2) {
            offset
        } else {
            Offset(offset.0.saturating_sub(self.cluster.random().below(100) as u64))
        }
    }
}
