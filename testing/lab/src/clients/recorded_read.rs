//! Reads that are recorded in the history, the lab's own reading back of a file among them.

use std::time::Duration;

use client::{Client, Error, ReadOptions, Reader, Record, RecordKind, Start, Stop};
use load::Payloads;
use protocol::{ChunkSize, FileId, Offset};

use super::attackers::HOSTILE_PAYLOAD;
use crate::history::{Event, PRELOAD, ReadId, ReadMode, Recorder, Seen};

pub(super) const RETRY_DELAY: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a follower may go without a record that another reader can get.
const STUCK_TIMEOUT: Duration = Duration::from_secs(12);

/// One reader's pass through one file, which records what it reads in the history.
pub(super) struct RecordedRead<'a> {
    pub id: ReadId,
    file: FileId,
    chunk_size: ChunkSize,
    reader: Reader,
    /// The highest offset of any record so far.
    highest: Offset,
    /// The reader's end is only that of a window of time, and not the file's.
    stops_at_time: bool,
    recorder: &'a Recorder,
    payloads: &'a Payloads,
}

impl<'a> RecordedRead<'a> {
    pub async fn open(
        client: &Client,
        path: &str,
        (group, mode): (u16, ReadMode),
        number_order: bool,
        (recorder, payloads): (&'a Recorder, &'a Payloads),
    ) -> Result<Self, Error> {
        let asked = runtime::now();
        let options = ReadOptions {
            from: if mode == ReadMode::TailFromEnd { Start::End } else { Start::Beginning },
            follow: mode.follows(),
            number_order,
            frames: mode == ReadMode::ReadBack,
            ..ReadOptions::default()
        };
        // A tail races the writers to create a new generation, rather than poll for it.
        let chunk_size = client.open(path, options.follow).await?.chunk_size;
        let reader = client.reader(path, options).await?;
        let (id, took_us) = (recorder.next_read_id(), asked.elapsed().as_micros() as u64);
        recorder.record(&Event::Opened { read: id, group, file: reader.cursor().file(), mode, took_us });
        Ok(Self {
            id,
            file: reader.cursor().file(),
            chunk_size,
            reader,
            highest: Offset(0),
            stops_at_time: false,
            recorder,
            payloads,
        })
    }

    /// Takes a snapshot of the file, and opens that. It is judged as a read of the file that began before the snapshot was asked for.
    pub async fn open_new_snapshot(
        client: &Client,
        path: &str,
        group: u16,
        (recorder, payloads): (&'a Recorder, &'a Payloads),
    ) -> Result<Self, Error> {
        let (asked, name) = (runtime::now(), runtime::random().to_string());
        let client::Opened { file, chunk_size, .. } = client.open(path, false).await?;
        client.create_snapshot(path, &name).await?;
        let reader = client.at_snapshot(name.as_str()).reader(path, ReadOptions::default()).await?;
        let (id, took_us) = (recorder.next_read_id(), asked.elapsed().as_micros() as u64);
        recorder.record(&Event::Opened { read: id, group, file, mode: ReadMode::Batch, took_us });
        Ok(Self {
            id,
            file,
            chunk_size,
            stops_at_time: false,
            reader,
            highest: Offset(0),
            recorder,
            payloads,
        })
    }

    /// Replaces the reader with one that has nothing of it but the text of its cursor, or its number. Safe to cancel.
    pub async fn resume(&mut self, client: &Client, path: &str, follow: bool) -> Result<(), Error> {
        let asked = runtime::now();
        let cursor = Start::Cursor(self.reader.cursor().to_string().parse()?);
        let from = self.reader.next_number().map_or(cursor, Start::Number);
        self.reader = client.reader(path, ReadOptions { from, follow, ..ReadOptions::default() }).await?;
        self.recorder.record(&Event::Resumed { read: self.id, took_us: asked.elapsed().as_micros() as u64 });
        Ok(())
    }

    /// Replaces the reader with one that has nothing of it, and reads a window of time.
    pub async fn open_window(
        &mut self,
        client: &Client,
        path: &str,
        options: ReadOptions,
    ) -> Result<(), Error> {
        let asked = runtime::now();
        self.stops_at_time = matches!(options.to, Some(Stop::Time(_)));
        self.reader = client.reader(path, options).await?;
        self.recorder.record(&Event::Resumed { read: self.id, took_us: asked.elapsed().as_micros() as u64 });
        Ok(())
    }

    /// Tells a follower that is merely behind from one that has missed a record of a wide file, by a second reader that
    /// starts at its cursor. If that finds nothing, the follower must have had everything. If it finds a record that
    /// the follower has passed, the follower must still be making progress.
    pub async fn audit(mut self, client: &Client, path: &str) -> Result<(), Error> {
        let (read, asked) = (self.id, runtime::now());
        let options = ReadOptions { from: Start::Cursor(self.reader.cursor()), ..ReadOptions::default() };
        let probe = async { client.reader(path, options).await?.next().await };
        let Ok(found) = runtime::timeout(PROBE_TIMEOUT, probe).await else { return Ok(()) };
        let Some(Record { offset, .. }) = found? else {
            self.recorder.record(&Event::Resumed { read, took_us: asked.elapsed().as_micros() as u64 });
            self.recorder.record(&Event::Ended { read });
            return Ok(());
        };
        let progress = async {
            while self.reader.next().await.is_err() {
                runtime::sleep(RETRY_DELAY).await;
            }
        };
        if offset < self.highest && runtime::timeout(STUCK_TIMEOUT, progress).await.is_err() {
            self.recorder.record(&Event::Stuck { read, offset });
        }
        Ok(())
    }

    /// Reads and records one frame, and gives its payload's size. `None` is the end. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<usize>, Error> {
        let read = self.id;
        let Some(record) = self.reader.next().await? else {
            if !self.stops_at_time {
                self.recorder.record(&Event::Ended { read });
            }
            return Ok(None);
        };
        if let Some(number) = record.number {
            self.recorder.record(&Event::Numbered { file: self.file, number, offset: record.offset });
        }
        self.highest = self.highest.max(record.offset);
        if let Some(event) = frame_event(read, &record, self.chunk_size, self.payloads) {
            self.recorder.record(&event);
        }
        Ok(Some(record.data.len()))
    }
}

/// What the history says of a frame. It leaves out attackers' records.
pub fn frame_event(read: ReadId, record: &Record, size: ChunkSize, payloads: &Payloads) -> Option<Event> {
    match record.kind {
        _ if record.data == HOSTILE_PAYLOAD => None,
        RecordKind::Pad => {
            Some(Event::Padded { read, gap_bytes: size.bytes() - size.position_of(record.offset) })
        }
        kind => {
            Some(Event::Got { read, seen: see(record, payloads), duplicate: kind == RecordKind::Duplicate })
        }
    }
}

pub(super) fn see(record: &Record, payloads: &Payloads) -> Seen {
    let (label, bytes) = (payloads.verify(&record.data), record.data.len() as u32);
    Seen { offset: record.offset, writer: record.writer, label, bytes }
}

/// Reads every frame of a file into the history, retrying for as long as any reader would.
pub async fn read_back(
    client: &Client,
    path: &str,
    recorder: &Recorder,
    payloads: &Payloads,
) -> Result<FileId, Error> {
    let mut read =
        RecordedRead::open(client, path, (PRELOAD, ReadMode::ReadBack), false, (recorder, payloads)).await?;
    let file = read.reader.cursor().file();
    record_leases(client, file, recorder).await?;
    while read.next().await?.is_some() {}
    Ok(file)
}

/// Records who holds a file's chunks, and its concurrent leases, by which the checker judges the order of its offsets.
pub async fn record_leases(client: &Client, file: FileId, recorder: &Recorder) -> Result<(), Error> {
    for page in load::layouts(file, |locate| async move { client.call(&locate).await }).await? {
        page.chunks.iter().flat_map(Event::holders_of).for_each(|event| recorder.record(&event));
    }
    for lease in load::concurrent_leases(client, file).await? {
        recorder.record(&Event::Listed { file, lease });
    }
    Ok(())
}
