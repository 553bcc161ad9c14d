//! The workload's readers: scans, splits, cursors, tails and reads at an offset.

use std::rc::Rc;
use std::time::Duration;

use checker::{Read, ReadStart};
use client::{Client, Error, ReadOptions, Reader, Record, Start};
use protocol::Offset;

use crate::history::{RecordId, RecordedRead};
use crate::promises::read_once;
use crate::{Cluster, QueueFile};

pub(super) async fn run(cluster: Rc<Cluster>, client: Client) {
    while !cluster.is_liveness_phase.get() {
        let reader = FileReader { cluster: &cluster, client: &client, file: cluster.any_file() };
        let outcome = match cluster.random().below(12) {
            0 => reader.follow().await,
            1 => reader.scan(Start::Beginning, None).await,
            2 => reader.scan_splits().await,
            3 => reader.scan_by_cursors().await,
            4 => reader.scan(Start::Last(cluster.random().spread(1..=20) as u64), None).await,
            5 | 6 => reader.scan(Start::Offset(reader.recent_offset()), Some(reader.recent_offset())).await,
            7..=9 => reader.scan(Start::Offset(reader.recent_offset()), None).await,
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
        FileReader { cluster: self, client: &self.operator_client(), file: file.clone() }
            .scan(from, None)
            .await
    }
}

/// Reads one file in any of those ways, and enters what it gets in the history.
pub(crate) struct FileReader<'a> {
    pub cluster: &'a Cluster,
    pub client: &'a Client,
    pub file: QueueFile,
}

impl FileReader<'_> {
    /// Reads to the end of the file, or to `to`.
    pub async fn scan(&self, from: Start, to: Option<Offset>) -> Result<(), Error> {
        let (kind, start) = match from {
            Start::Beginning => ("scan", Some(Offset(0))),
            Start::Offset(offset) => ("mid-file scan", Some(offset)),
            _ => ("read of the last records", None),
        };
        let read = self.begin(kind, start, to);
        let mut reader = self
            .open(ReadOptions { from, to: to.map(client::Stop::Offset), ..ReadOptions::default() })
            .await?;
        while self.advance(read, &mut reader).await? {}
        Ok(())
    }

    /// Splits together make one read, as they do for a batch job.
    pub async fn scan_splits(&self) -> Result<(), Error> {
        let read = self.begin("scan by splits", Some(Offset(0)), None);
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

    /// Every so often, a new reader takes over from the last one's cursor.
    pub async fn scan_by_cursors(&self) -> Result<(), Error> {
        let read = self.begin("scan by cursors", Some(Offset(0)), None);
        let mut reader = self.open(ReadOptions::default()).await?;
        while self.advance(read, &mut reader).await? {
            if self.cluster.random().one_in(30) {
                reader = self.open(ReadOptions { from: resume(&reader), ..ReadOptions::default() }).await?;
            }
        }
        Ok(())
    }

    /// Follows the file through everything, until the record that closes it in the liveness phase.
    async fn follow(&self) -> Result<(), Error> {
        let from = if self.cluster.random().one_in(2) { Offset(0) } else { self.recent_offset() };
        let options = |from| ReadOptions { from, follow: true, ..ReadOptions::default() };
        let read = self.begin("tail", Some(from), None);
        let mut reader = self.open(options(Start::Offset(from))).await?;
        while !self.has_passed_closing_record(read) {
            let timeout = self.cluster.random().time(Duration::from_millis(1)..=Duration::from_secs(5));
            match runtime::timeout(timeout, self.advance(read, &mut reader)).await {
                Ok(Ok(more)) => assert!(more, "a reader that follows a file came to its end"),
                Ok(Err(error)) if error.is_transient() => {
                    self.cluster.sleep_between_ms(10, 500).await;
                    if self.cluster.random().one_in(2) {
                        reader = self.open(options(resume(&reader))).await?;
                    }
                }
                Ok(Err(error)) => return Err(error),
                Err(runtime::Elapsed) => {}
            }
        }
        runtime::cover("a tail lasts to the end of the safety phase");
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
            Error::Removed | Error::NotFound(_) => released_below == crate::wire_state::FileWireState::ALL,
            _ => error.is_transient(),
        };
        assert!(is_true, "a reader of file {} was wrongly told: {error}", self.file.id);
    }

    async fn open(&self, options: ReadOptions) -> Result<Reader, Error> {
        self.client.reader(&self.file.path, options).await
    }

    fn begin(&self, kind: &'static str, from: Option<Offset>, to: Option<Offset>) -> usize {
        let (file, began) = (self.file.id, self.cluster.world.now());
        tracing::debug!(%file, ?from, ?to, "a {kind} begins");
        let from = from.map_or(ReadStart::LastRecords, ReadStart::Offset);
        let read = Read { name: kind, from, to, began: began.as_secs_f64(), ..Read::FINAL };
        let reads = &mut self.cluster.history.borrow_mut().reads;
        reads.push(RecordedRead {
            file,
            read,
            deliveries: Vec::new(),
            last_writer: None,
            reached_end: false,
        });
        reads.len() - 1
    }

    /// Reads and records the next record. False at the end of the file.
    async fn advance(&self, read: usize, reader: &mut Reader) -> Result<bool, Error> {
        let record = reader.next().await?;
        match &record {
            Some(record) => self.deliver(read, record),
            None => self.cluster.history.borrow_mut().reads[read].reached_end = true,
        }
        Ok(record.is_some())
    }

    fn deliver(&self, read: usize, record: &Record) {
        let delivery = read_once::on_delivery(self.cluster, self.file.id, record);
        let recorded = &mut self.cluster.history.borrow_mut().reads[read];
        recorded.deliveries.push(delivery);
        recorded.last_writer = Some(record.writer);
    }

    fn has_passed_closing_record(&self, read: usize) -> bool {
        let history = self.cluster.history.borrow();
        history.reads[read]
            .last_writer
            .is_some_and(|writer| history.closers.get(&self.file.id) == Some(&writer))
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

/// Where a reader has got to. The cursor goes through text, as a saved one would.
fn resume(reader: &Reader) -> Start {
    Start::Cursor(reader.cursor().to_string().parse().expect("a cursor can be read back"))
}
