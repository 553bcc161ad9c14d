//! What a restore keeps: the records and snapshots from before the backup, and the records from after the loss was accepted.
//! No offset or number is used again, and no read ends quietly without a record that is owed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use client::{Client, Error, ReadOptions, RecordKind};
use protocol::{FileId, Offset, RecordNumber};

use super::Run;
use crate::QueueFile;
use crate::liveness::eventually;

type Records = BTreeMap<Offset, Bytes>;

#[derive(Default)]
pub(super) struct FileHistory {
    pub appended: BTreeMap<Offset, Appended>,
    /// The highest offset that a trim has been sent.
    pub released_below: Offset,
    /// All that has been acknowledged or read, in either history.
    values: Records,
    numbers: BTreeMap<RecordNumber, Offset>,
}

pub(super) struct Appended {
    pub value: Bytes,
    /// From its sending to its acknowledgement.
    pub time: Range<Duration>,
}

#[derive(Clone)]
pub(super) struct Snapshot {
    /// From when it was asked for until it was confirmed.
    taking: Range<Duration>,
    first_reads: BTreeMap<FileId, Vec<Offset>>,
    /// Its removal has been asked for.
    pub is_released: bool,
}

impl Snapshot {
    pub fn new(taking: Range<Duration>) -> Self {
        Self { taking, first_reads: BTreeMap::new(), is_released: false }
    }
}

impl Run {
    pub(super) fn on_acknowledgement(&self, file: &QueueFile, offset: Offset, appended: Appended) {
        self.on_record(file, offset, &appended.value);
        self.cluster.history.borrow_mut().acknowledged_count += 1;
        self.files[&file.id].borrow_mut().appended.insert(offset, appended);
    }

    fn on_record(&self, file: &QueueFile, offset: Offset, value: &Bytes) {
        let mut history = self.files[&file.id].borrow_mut();
        let known = history.values.entry(offset).or_insert_with(|| value.clone());
        assert!(known == value, "restore: offset {offset} of file {} has two records", file.id);
    }

    async fn read(&self, client: &Client, file: &QueueFile, options: ReadOptions) -> Result<Records, Error> {
        let options = ReadOptions { give_up_after: Duration::from_secs(5), ..options };
        let mut reader = client.reader(&file.path, options).await?;
        let mut records = Records::new();
        while let Some(record) = reader.next().await? {
            if record.kind == RecordKind::Pad {
                continue;
            }
            self.on_record(file, record.offset, &record.data);
            if let Some(number) = record.number {
                let known = *self.files[&file.id].borrow_mut().numbers.entry(number).or_insert(record.offset);
                assert_eq!(
                    known, record.offset,
                    "restore: number {number} of file {} has two offsets",
                    file.id
                );
            }
            records.insert(record.offset, record.data);
        }
        Ok(records)
    }

    /// Requires each record that was acknowledged before a read `began`, unless it was trimmed or is of the lost history.
    fn require_all(&self, file: &QueueFile, began: Duration, from: Offset, records: &Records, what: &str) {
        let (history, lost) = (self.files[&file.id].borrow(), self.lost.borrow());
        let values = BTreeSet::from_iter(records.values());
        for (offset, Appended { value, time }) in history.appended.range(from..) {
            let is_owed = time.end < began && (time.end < lost.start || lost.end < time.start);
            assert!(
                !is_owed || values.contains(value),
                "restore: {what} of file {} lacks offset {offset} from {time:?}, and only {lost:?} was lost",
                file.id
            );
        }
    }

    async fn check_file(
        &self,
        client: &Client,
        file: &QueueFile,
        options: ReadOptions,
        what: &str,
    ) -> Result<Records, Error> {
        let began = self.cluster.world.now();
        let records = self.read(client, file, options).await?;
        let start = client.stat(&file.path).await?.file.expect("it is a file").start;
        let released_below = self.files[&file.id].borrow().released_below;
        // The start may have gone back since a read that began in the lost history.
        let from = if self.lost.borrow().end <= began { start.min(released_below) } else { released_below };
        self.require_all(file, began, from, &records, what);
        Ok(records)
    }

    pub(super) async fn read_numbers(&self, client: &Client, file: &QueueFile) -> Result<(), Error> {
        let options = ReadOptions { number_order: true, allow_gaps: true, ..ReadOptions::default() };
        self.check_file(client, file, options, "a read by number").await?;
        Ok(())
    }

    async fn read_once(&self, client: &Client, file: &QueueFile) -> Result<(), Error> {
        let records = self.check_file(client, file, ReadOptions::default(), "a plain read").await?;
        let distinct = BTreeSet::from_iter(records.values()).len();
        assert_eq!(distinct, records.len(), "restore: a read of file {} repeats a record", file.id);
        Ok(())
    }

    pub(super) async fn check_snapshot(&self, client: &Client, name: &str) -> Result<(), Error> {
        for file in self.cluster.files() {
            let options = ReadOptions { frames: true, allow_gaps: true, ..ReadOptions::default() };
            let records = self.read(&client.at_snapshot(name), &file, options).await?;
            let mut snapshots = self.snapshots.borrow_mut();
            let snapshot = snapshots.get_mut(name).expect("it was asked for");
            let from = self.files[&file.id].borrow().released_below;
            self.require_all(&file, snapshot.taking.start, from, &records, "a snapshot");
            let offsets = Vec::from_iter(records.into_keys());
            let first = snapshot.first_reads.entry(file.id).or_insert_with(|| offsets.clone());
            assert_eq!(*first, offsets, "restore: snapshot {name} of file {} has changed", file.id);
        }
        Ok(())
    }

    /// Any of these reads may fail, since the lost history may have dropped its chunks.
    pub(super) async fn check_that_nothing_is_missed_in_silence(&self, client: &Client) {
        for file in self.cluster.files() {
            if self.read_once(client, &file).await.is_err() {
                runtime::cover("a read fails after a restore");
            }
        }
        for name in self.snapshots.clone().into_inner().keys() {
            _ = self.check_snapshot(client, name).await;
        }
    }

    pub(super) async fn check_the_end(&self, client: &Client) {
        for file in &self.cluster.files() {
            let options = ReadOptions { allow_gaps: true, ..ReadOptions::default() };
            let read = async || {
                self.repeat_changes(client).await?;
                self.check_file(client, file, options.clone(), "a read").await
            };
            eventually("a read after a restore", read).await;
            eventually("a read by number after a restore", async || self.read_numbers(client, file).await)
                .await;
            // A resent record's first copy may have been trimmed, or lost with the history.
            match self.read_once(client, file).await {
                Ok(()) | Err(Error::OutOfOrder { .. }) => {}
                Err(error) => panic!("restore: a new reader of file {} fails: {error}", file.id),
            }
        }
        for (name, snapshot) in self.snapshots.clone().into_inner() {
            if !snapshot.is_released && snapshot.taking.end < self.lost.borrow().start {
                runtime::cover("a snapshot is read after a restore");
                eventually("a snapshot from before the backup", async || {
                    self.check_snapshot(client, &name).await
                })
                .await;
            }
            eventually("a snapshot's removal", async || self.remove_snapshot(client, &name).await).await;
        }
        // Every record that is owed has been read, so the operator has no use for what was set aside.
        let tidying = async {
            loop {
                self.cluster.empty_quarantines_of("late_").await;
                self.cluster.empty_quarantines_of("lost_").await;
                runtime::sleep(Duration::from_secs(5)).await;
            }
        };
        futures::future::select(Box::pin(self.cluster.until_repaired()), Box::pin(tidying)).await;
    }
}
