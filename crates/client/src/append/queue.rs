//! The writers that are on one lease, and whose turn it is to send. It does no IO.

use std::collections::VecDeque;

use protocol::WriterId;
use rustc_hash::FxHashMap;

use super::acks::{AckSender, PendingAcks};
use super::writer::{Batch, KnownCommitMark, Writer};
use crate::Config;

/// All that moves with a writer from lease to lease.
pub struct WriterEntry {
    pub writer: Writer<AckSender>,
    pub acks: PendingAcks,
    /// Its appender has been dropped. The entry stays until its records have their outcomes.
    pub is_detached: bool,
    /// Why the leader last failed to look for its records.
    pub search_error: Option<crate::Error>,
    /// It is in [`SendQueue::ready`].
    is_queued: bool,
}

impl WriterEntry {
    pub fn new(writer: Writer<AckSender>, acks: PendingAcks) -> Self {
        Self { writer, acks, is_detached: false, search_error: None, is_queued: false }
    }

    /// Gives up on every outstanding record.
    pub fn fail(&mut self, cause: &crate::Error) {
        self.writer.give_up(|_| true, |ack, outcome| self.acks.complete(ack, outcome, Some(cause)));
    }

    fn outstanding_records(&self) -> u64 {
        self.writer.outstanding().end - self.writer.outstanding().start
    }
}

#[derive(Default)]
pub struct SendQueue {
    /// By their ids, except that the writer of a claim has a key of its own.
    writers: FxHashMap<WriterId, WriterEntry>,
    /// Writers that have a batch to send. They are served round-robin, a batch each.
    ready: VecDeque<WriterId>,
    outstanding_records: u64,
    wire_bytes: usize,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.writers.is_empty()
    }

    pub fn has_outstanding_records(&self) -> bool {
        self.outstanding_records > 0
    }

    /// Bytes in flight, over all writers.
    pub fn wire_bytes(&self) -> usize {
        self.wire_bytes
    }

    pub fn entry(&self, id: WriterId) -> Option<&WriterEntry> {
        self.writers.get(&id)
    }

    pub fn writer(&self, id: WriterId) -> Option<&Writer<AckSender>> {
        self.entry(id).map(|entry| &entry.writer)
    }

    pub fn writer_ids(&self) -> Vec<WriterId> {
        self.writers.keys().copied().collect()
    }

    pub fn insert(&mut self, id: WriterId, entry: WriterEntry, config: &Config) {
        self.outstanding_records += entry.outstanding_records();
        self.wire_bytes += entry.writer.wire_bytes();
        self.writers.insert(id, WriterEntry { is_queued: false, ..entry });
        self.update(id, config, |_| ());
    }

    pub fn remove(&mut self, id: WriterId) -> Option<WriterEntry> {
        let entry = self.writers.remove(&id)?;
        self.outstanding_records -= entry.outstanding_records();
        self.wire_bytes -= entry.writer.wire_bytes();
        Some(entry)
    }

    /// Changes a writer's entry, and keeps the totals and the turns in step. It drops a detached entry that has no
    /// records left.
    pub fn update<T>(
        &mut self,
        id: WriterId,
        config: &Config,
        change: impl FnOnce(&mut WriterEntry) -> T,
    ) -> Option<T> {
        let entry = self.writers.get_mut(&id)?;
        self.outstanding_records -= entry.outstanding_records();
        self.wire_bytes -= entry.writer.wire_bytes();
        let result = change(entry);
        self.outstanding_records += entry.outstanding_records();
        self.wire_bytes += entry.writer.wire_bytes();
        entry.acks.give_back_room();
        if entry.is_detached && entry.outstanding_records() == 0 {
            self.remove(id);
        } else if !entry.is_queued && entry.writer.wants_to_send(config) {
            entry.is_queued = true;
            self.ready.push_back(id);
        }
        Some(result)
    }

    /// Gives the next batch to `send`, and returns what that does. `None` if no writer has a batch.
    pub fn send_next<T>(
        &mut self,
        mark: KnownCommitMark,
        config: &Config,
        send: impl FnOnce(WriterId, Batch<'_, AckSender>) -> T,
    ) -> Option<T> {
        loop {
            let id = self.ready.pop_front()?;
            let Some(entry) = self.writers.get_mut(&id) else { continue };
            entry.is_queued = false;
            let Some(batch) = entry.writer.poll_batch(mark, config) else { continue };
            self.wire_bytes += batch.bytes;
            let result = send(id, batch);
            if entry.writer.wants_to_send(config) {
                entry.is_queued = true;
                self.ready.push_back(id);
            }
            return Some(result);
        }
    }
}
