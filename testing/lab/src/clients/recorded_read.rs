//! Reads that are recorded in the history, the lab's own reading back of a file among them.

use client::{Client, Error, ReadOptions, Reader, Record, RecordKind, Start};
use load::Payloads;
use protocol::{ChunkSize, FileId};

use super::attackers::HOSTILE_PAYLOAD;
use crate::history::{Event, PRELOAD, ReadId, ReadMode, Recorder, Seen};

/// One reader's pass through one file, which records what it reads in the history.
pub(super) struct RecordedRead<'a> {
    pub id: ReadId,
    chunk_size: ChunkSize,
    reader: Reader,
    recorder: &'a Recorder,
    payloads: &'a Payloads,
}

impl<'a> RecordedRead<'a> {
    pub async fn open(
        client: &Client,
        path: &str,
        (group, mode): (u16, ReadMode),
        (recorder, payloads): (&'a Recorder, &'a Payloads),
    ) -> Result<Self, Error> {
        let asked = runtime::now();
        let options = ReadOptions {
            from: if mode == ReadMode::TailFromEnd { Start::End } else { Start::Beginning },
            follow: mode.follows(),
            frames: mode == ReadMode::ReadBack,
            ..ReadOptions::default()
        };
        // A tail races the writers to create a new generation, rather than poll for it.
        let chunk_size = client.open(path, options.follow).await?.chunk_size;
        let reader = client.reader(path, options).await?;
        let (id, took_us) = (recorder.next_read_id(), asked.elapsed().as_micros() as u64);
        recorder.record(&Event::Opened { read: id, group, file: reader.cursor().file(), mode, took_us });
        Ok(Self { id, chunk_size, reader, recorder, payloads })
    }

    /// Replaces the reader with one that has nothing of it but the text of its cursor. Safe to cancel.
    pub async fn resume(&mut self, client: &Client, path: &str, follow: bool) -> Result<(), Error> {
        let asked = runtime::now();
        let from = Start::Cursor(self.reader.cursor().to_string().parse()?);
        self.reader = client.reader(path, ReadOptions { from, follow, ..ReadOptions::default() }).await?;
        self.recorder.record(&Event::Resumed { read: self.id, took_us: asked.elapsed().as_micros() as u64 });
        Ok(())
    }

    /// Reads and records one frame, and gives its payload's size. `None` is the end. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<usize>, Error> {
        let read = self.id;
        let Some(record) = self.reader.next().await? else {
            self.recorder.record(&Event::Ended { read });
            return Ok(None);
        };
        if record.data == HOSTILE_PAYLOAD {
            return Ok(Some(record.data.len()));
        }
        self.recorder.record(&if record.kind == RecordKind::Pad {
            let size = self.chunk_size;
            Event::Padded { read, gap_bytes: size.bytes() - size.position_of(record.offset) }
        } else {
            Event::Got {
                read,
                seen: see(&record, self.payloads),
                duplicate: record.kind == RecordKind::Duplicate,
            }
        });
        Ok(Some(record.data.len()))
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
        RecordedRead::open(client, path, (PRELOAD, ReadMode::ReadBack), (recorder, payloads)).await?;
    let file = read.reader.cursor().file();
    record_leases(client, file, recorder).await?;
    while read.next().await?.is_some() {}
    Ok(file)
}

/// Records a file's concurrent leases, by which the checker judges the order of its offsets.
pub async fn record_leases(client: &Client, file: FileId, recorder: &Recorder) -> Result<(), Error> {
    for lease in load::concurrent_leases(client, file).await? {
        recorder.record(&Event::Listed { file, lease });
    }
    Ok(())
}
