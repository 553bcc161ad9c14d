//! Reads back what a crowd wrote, and has the `checker` crate compare it with what the writers were told.

use std::collections::BTreeMap;
use std::fmt::{self, Arguments};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use checker::{Ack, Anomaly, AppendId, Checker, Delivery, History, Payload, Read, ReadCheck};
use client::{Client, Error, FileId, Opened, ReadOptions, Record};
use futures::future::try_join_all;
use runtime::Task;

use crate::Payloads;
use crate::crowd::Writer;

/// What a read-back found. The last five fields count anomalies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadBack {
    pub read_bytes: u64,
    /// How long the reading took.
    pub elapsed: Duration,
    pub acked_records: u64,
    /// Acknowledged, but not delivered.
    pub missing: u64,
    /// Delivered more than once.
    pub duplicates: u64,
    /// Delivered, but never sent to that file as it is, or refused.
    pub corrupt: u64,
    /// Delivered after a later record of the same writer.
    pub reordered: u64,
    /// Not to be found at the offset that was acknowledged.
    pub misplaced: u64,
}

impl ReadBack {
    pub fn is_verified(&self) -> bool {
        let anomalies = self.missing + self.duplicates + self.corrupt + self.reordered + self.misplaced;
        self.acked_records > 0 && anomalies == 0
    }

    fn count(&mut self, anomaly: Anomaly) {
        *match anomaly {
            Anomaly::Lost | Anomaly::Skipped | Anomaly::FalseEnd => &mut self.missing,
            Anomaly::Repeated => &mut self.duplicates,
            Anomaly::Torn | Anomaly::NeverSent | Anomaly::RefusedButRead => &mut self.corrupt,
            Anomaly::Reordered => &mut self.reordered,
            Anomaly::Overlap | Anomaly::Disagreement | Anomaly::Stale | Anomaly::TwoPrimaries => {
                &mut self.misplaced
            }
        } += 1;
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.read_bytes += other.read_bytes;
        self.acked_records += other.acked_records;
        self.missing += other.missing;
        self.duplicates += other.duplicates;
        self.corrupt += other.corrupt;
        self.reordered += other.reordered;
        self.misplaced += other.misplaced;
    }
}

impl fmt::Display for ReadBack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { acked_records, missing, duplicates, corrupt, reordered, misplaced, .. } = self;
        if self.is_verified() {
            return write!(
                f,
                "All {acked_records} acknowledged records verified: each whole, once, in order and at its offset."
            );
        }
        write!(
            f,
            "NOT VERIFIED: of {acked_records} acknowledged records, {missing} are missing, {duplicates} repeated, \
             {reordered} out of order and {misplaced} misplaced, and {corrupt} were read that were never appended."
        )
    }
}

/// Moves the writers' histories into the checkers, since a copy could take gigabytes, and puts them back if it succeeds.
pub(crate) async fn run(
    writers: &[Writer],
    payloads: &Payloads,
    readers: Vec<Client>,
) -> Result<ReadBack, Error> {
    let mut total = ReadBack::default();
    let mut files = Vec::new();
    // The indexing comes first, so that it isn't timed as reading.
    for (file, found) in try_join_all(index_files(writers, payloads, &readers)).await? {
        files.push(file);
        total.add(&found);
    }
    let (files, next_file) = (Arc::new(files), Arc::new(AtomicUsize::new(0)));
    let began = runtime::now();
    let tasks = readers.into_iter().map(|client| {
        let (files, next_file, payloads) = (files.clone(), next_file.clone(), payloads.clone());
        Task::spawn(async move {
            let mut found = ReadBack::default();
            while let Some(file) = files.get(next_file.fetch_add(1, Ordering::Relaxed)) {
                found.add(&file.read(&client, &payloads).await?);
            }
            Ok::<_, Error>(found)
        })
    });
    try_join_all(tasks.collect::<Vec<_>>()).await?.iter().for_each(|found| total.add(found));
    total.elapsed = began.elapsed();
    for file in Arc::into_inner(files).expect("the readers have ended") {
        for (producer, history) in file.producers.iter().zip(file.checker.into_history().writers) {
            writers[*producer as usize].sent.lock().history = history;
        }
    }
    Ok(total)
}

/// Starts a task for each file, hottest first, which indexes its appends and checks them.
fn index_files(
    writers: &[Writer],
    payloads: &Payloads,
    clients: &[Client],
) -> Vec<Task<Result<(FileCheck, ReadBack), Error>>> {
    let mut by_file = BTreeMap::<_, Vec<u32>>::new();
    for (producer, writer) in (0..).zip(writers) {
        by_file.entry((writer.rank, writer.path.clone())).or_default().push(producer);
    }
    let start = |((rank, path), producers): ((usize, Arc<str>), Vec<u32>)| {
        let client = clients[rank % clients.len()].clone();
        // Only descriptions use the id, and a read-back keeps none.
        let mut history = History::new(FileId(rank as u64));
        history.writers.extend(producers.iter().map(|&it| writers[it as usize].sent.lock().take_history()));
        history.framing = payloads.content().framing(&history);
        Task::spawn(async move {
            let Opened { file, chunk_size, .. } = client.open(&path, false).await?;
            for lease in crate::concurrent_leases(&client, file).await? {
                history.add_concurrent_lease(&lease, chunk_size);
            }
            let checker = Checker::new(history, 0.0);
            let mut found = ReadBack { acked_records: checker.acks().len() as u64, ..ReadBack::default() };
            checker.check_appends(&mut |anomaly, _: Arguments<'_>| found.count(anomaly));
            Ok((FileCheck { path, producers, checker }, found))
        })
    };
    by_file.into_iter().map(start).collect()
}

struct FileCheck {
    path: Arc<str>,
    /// The number of each of the history's writers, ascending.
    producers: Vec<u32>,
    checker: Checker,
}

impl FileCheck {
    async fn read(&self, client: &Client, payloads: &Payloads) -> Result<ReadBack, Error> {
        let (mut found, mut read_bytes) = (ReadBack::default(), 0);
        let report = &mut |anomaly, _: Arguments<'_>| found.count(anomaly);
        let mut check = ReadCheck::new(&self.checker, Read::FINAL);
        let mut reader = client.reader(&self.path, ReadOptions::default()).await?;
        while let Some(record) = reader.next().await? {
            read_bytes += record.data.len() as u64;
            check.deliver(&self.delivery(&record, payloads), report);
        }
        for Ack { offset, id } in check.end(report) {
            let delivery = match client.read_acknowledged(&self.path, offset).await {
                Ok(record) => Some(self.delivery(&record, payloads)),
                Err(Error::NoRecord { .. }) => None,
                Err(error) => return Err(error),
            };
            self.checker.history().check_read_at(offset, id, delivery.as_ref(), report);
        }
        Ok(ReadBack { read_bytes, ..found })
    }

    fn delivery(&self, record: &Record, payloads: &Payloads) -> Delivery {
        let payload = identify(&self.producers, &record.data, payloads);
        Delivery {
            offset: record.offset,
            bytes: record.data.len() as u32,
            payload,
            is_duplicate: false,
            at: None,
        }
    }
}

fn identify(producers: &[u32], data: &[u8], payloads: &Payloads) -> Payload {
    let Some(label) = payloads.verify(data) else { return Payload::Corrupt };
    // A file's producers usually have consecutive numbers, which saves the search.
    let guess = label.producer.wrapping_sub(producers[0]) as usize;
    let index = if producers.get(guess) == Some(&label.producer) {
        Ok(guess)
    } else {
        producers.binary_search(&label.producer)
    };
    index.map_or(Payload::Unknown, |writer| {
        Payload::Of(AppendId { writer: writer as u32, sequence: label.sequence })
    })
}

#[cfg(test)]
mod tests {
    use checker::WriterHistory;
    use client::{Offset, WriterId};

    use super::*;
    use crate::Label;

    #[test]
    fn every_kind_of_wrong_delivery_is_counted() {
        let payloads = Payloads::new(0);
        // Records 0 to 3 are acknowledged, 4 is refused, and the outcome of 5 is unknown.
        let mut writer = WriterHistory::new(WriterId(7));
        (0..6).for_each(|_| _ = writer.send(100, None));
        for (sequence, offset) in [(0, 2000), (1, 1000), (2, 9000), (3, 20_000)] {
            writer.acknowledge(sequence, Offset(offset), None);
        }
        writer.refuse(4);
        let mut history = History::new(FileId(0));
        history.add_writer(writer);
        let checker = Checker::new(history, 0.0);

        let mut found = ReadBack::default();
        let report = &mut |anomaly, _: Arguments<'_>| found.count(anomaly);
        let mut check = ReadCheck::new(&checker, Read::FINAL);
        let made = [(7, 1), (7, 0), (7, 0), (7, 4), (7, 5), (7, 6), (8, 0)]
            .map(|(producer, sequence)| payloads.make(Label { producer, sequence }, 100));
        let garbage = bytes::Bytes::from_static(&[0; 100]);
        for (thousands, data) in (1..).zip(made.iter().chain([&garbage])) {
            let (offset, payload) = (Offset(thousands * 1000), identify(&[7], data, &payloads));
            check.deliver(&Delivery { offset, bytes: 100, payload, is_duplicate: false, at: None }, report);
        }
        check.end(report);
        checker.history().check_read_at(Offset(2000), AppendId { writer: 0, sequence: 0 }, None, report);

        let expected = ReadBack {
            missing: 2,
            duplicates: 1,
            corrupt: 4,
            reordered: 1,
            misplaced: 1,
            ..ReadBack::default()
        };
        assert_eq!(found, expected);
    }
}
