//! Reading back what a crowd wrote, and holding it against what the crowd was told.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Error, Offset, ReadOptions};
use parking_lot::Mutex;
use runtime::Task;

use crate::crowd::{Account, Fate};
use crate::{Label, Payloads};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    pub read_bytes: u64,
    pub read_timeout: Duration,
    pub acked_records: u64,
    /// Acknowledged, but not delivered.
    pub missing: u64,
    /// Delivered more than once.
    pub duplicates: u64,
    /// Delivered, but never sent to that file as it is, or refused.
    pub corrupt: u64,
    /// Delivered after a later record of the same writer.
    pub reordered: u64,
    /// Delivered, but not to be found at the offset that was acknowledged.
    pub misplaced: u64,
}

impl Audit {
    pub fn is_verified(&self) -> bool {
        let faults = self.missing + self.duplicates + self.corrupt + self.reordered + self.misplaced;
        self.acked_records > 0 && faults == 0
    }

    fn add(&mut self, other: &Self) {
        self.read_bytes += other.read_bytes;
        self.acked_records += other.acked_records;
        self.missing += other.missing;
        self.duplicates += other.duplicates;
        self.corrupt += other.corrupt;
        self.reordered += other.reordered;
        self.misplaced += other.misplaced;
    }
}

impl fmt::Display for Audit {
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

pub(crate) async fn read_back(
    accounts: &[Account],
    payloads: &Payloads,
    readers: Vec<Client>,
) -> Result<Audit, Error> {
    let mut files = BTreeMap::<_, FileCheck>::new();
    for (producer, account) in (0..).zip(accounts) {
        let check = files.entry((account.rank, account.path.clone())).or_default();
        check.expect(producer, account.history.lock().fates.clone());
    }
    let files = Arc::new(Mutex::new(files));
    let began = runtime::now();
    let tasks = readers.into_iter().map(|client| {
        let (files, payloads) = (files.clone(), payloads.clone());
        Task::spawn(async move {
            let mut audit = Audit::default();
            loop {
                let Some(((_, path), check)) = files.lock().pop_first() else { return Ok(audit) };
                audit.add(&read_file(&client, &path, &payloads, check).await?);
            }
        })
    });
    let parts = futures::future::try_join_all::<Vec<Task<Result<_, Error>>>>(tasks.collect()).await?;
    let mut audit = Audit { read_timeout: began.elapsed(), ..Audit::default() };
    parts.iter().for_each(|part| audit.add(part));
    Ok(audit)
}

async fn read_file(
    client: &Client,
    path: &str,
    payloads: &Payloads,
    mut check: FileCheck,
) -> Result<Audit, Error> {
    let mut reader = client.reader(path, ReadOptions::default()).await?;
    while let Some(record) = reader.next().await? {
        check.audit.read_bytes += record.data.len() as u64;
        check.deliver(payloads.verify(&record.data), record.offset);
    }
    for (label, offset) in std::mem::take(&mut check.elsewhere) {
        match client.read_at(path, offset).await {
            Ok(record) if payloads.verify(&record.data) == Some(label) => {}
            Ok(_) | Err(Error::NoRecord { .. }) => check.audit.misplaced += 1,
            Err(error) => return Err(error),
        }
    }
    Ok(check.audit)
}

/// Judges one file's records as they are delivered.
#[derive(Default)]
struct FileCheck {
    writers: BTreeMap<u32, WriterCheck>,
    /// Records delivered from another offset than their acknowledgement's. That is right when a failover left two
    /// copies (S9), so long as the other is there too.
    elsewhere: Vec<(Label, Offset)>,
    audit: Audit,
}

struct WriterCheck {
    fates: Vec<Fate>,
    delivered: Vec<bool>,
    newest: usize,
}

impl FileCheck {
    fn expect(&mut self, producer: u32, fates: Vec<Fate>) {
        let acknowledged = fates.iter().filter(|fate| matches!(fate, Fate::Acknowledged(_))).count() as u64;
        self.audit.acked_records += acknowledged;
        self.audit.missing += acknowledged;
        self.writers.insert(producer, WriterCheck { delivered: vec![false; fates.len()], fates, newest: 0 });
    }

    /// A payload that isn't intact has no label.
    fn deliver(&mut self, label: Option<Label>, offset: Offset) {
        let sent = label.and_then(|label| {
            let writer = self.writers.get_mut(&label.producer)?;
            let fate = *writer.fates.get(label.sequence as usize)?;
            (fate != Fate::Absent).then_some((label, writer, fate))
        });
        let Some((label, writer, fate)) = sent else { return self.audit.corrupt += 1 };
        let sequence = label.sequence as usize;
        if std::mem::replace(&mut writer.delivered[sequence], true) {
            return self.audit.duplicates += 1;
        }
        self.audit.reordered += u64::from(sequence < writer.newest);
        writer.newest = writer.newest.max(sequence);
        if let Fate::Acknowledged(acknowledged) = fate {
            self.audit.missing -= 1;
            self.elsewhere.extend((acknowledged != offset).then_some((label, acknowledged)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_wrong_delivery_is_counted() {
        let label = |producer, sequence| Some(Label { producer, sequence });
        let acknowledged = |offset| Fate::Acknowledged(Offset(offset));
        let mut check = FileCheck::default();
        check.expect(7, vec![acknowledged(0), acknowledged(1), acknowledged(2), Fate::Absent, Fate::InDoubt]);
        let deliveries =
            [label(7, 1), label(7, 0), label(7, 0), label(7, 3), label(7, 4), label(7, 5), label(8, 0), None];
        deliveries.into_iter().for_each(|label| check.deliver(label, Offset(1)));

        let expected = Audit {
            acked_records: 3,
            missing: 1,
            duplicates: 1,
            corrupt: 4,
            reordered: 1,
            ..Audit::default()
        };
        assert_eq!(check.audit, expected);
        assert_eq!(check.elsewhere, [(label(7, 0).unwrap(), Offset(0))]);
    }
}
