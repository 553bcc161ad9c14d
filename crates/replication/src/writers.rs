//! A lease's deduplication table: what its primary remembers of each writer, to keep its records in order and to
//! recognise repeats (S8).

use std::collections::{BTreeMap, VecDeque};

use protocol::frame::Header;
use protocol::messages::data::MAX_OUTSTANDING_RECORDS;
use protocol::{Offset, Refusal, Sequence, WriterId};

use crate::Config;

/// The entries that all of a server's tables borrow from, so that many leases can't each have a full one. It is asked for
/// a number of entries in the name of an append's sender, and gives a value that returns them when it is dropped.
pub trait EntryPool: FnMut(usize) -> Option<Box<dyn Send>> {}

impl<F: FnMut(usize) -> Option<Box<dyn Send>>> EntryPool for F {}

pub(crate) struct DedupTable {
    /// Not a hash map, since clients choose the ids and could make them collide.
    writers: BTreeMap<WriterId, Writer>,
    frames: usize,
    entries_max: usize,
    own_entries: usize,
    /// Each is for another `own_entries`.
    borrowed: Vec<Box<dyn Send>>,
}

#[derive(Debug, Default)]
struct Writer {
    /// The writer will never ask about anything before this again.
    oldest: Sequence,
    /// The frames taken that hold records from `oldest` on.
    taken: VecDeque<Frame>,
}

impl Writer {
    fn next_sequence(&self) -> Sequence {
        self.taken.back().map_or(self.oldest, |frame| frame.next_sequence)
    }

    /// How many of the taken frames lie wholly before `sequence`.
    fn frames_before(&self, sequence: Sequence) -> usize {
        self.taken.partition_point(|frame| frame.next_sequence <= sequence)
    }
}

#[derive(Debug)]
struct Frame {
    offset: Offset,
    ordinal: u64,
    next_sequence: Sequence,
    records: u32,
    payload_checksum: u32,
}

impl DedupTable {
    pub fn new(config: &Config) -> Self {
        let (entries_max, own_entries) = (config.writer_table_entries, config.own_writer_table_entries);
        Self { writers: BTreeMap::new(), frames: 0, entries_max, own_entries, borrowed: Vec::new() }
    }

    /// Whether the table can take another request, once it has borrowed what it needs from the sender's share.
    pub fn make_room(&mut self, mut pool: impl EntryPool) -> bool {
        let entries = self.writers.len() + self.frames;
        while entries >= self.own_entries * (1 + self.borrowed.len()) {
            let Some(more) = pool(self.own_entries) else {
                return false;
            };
            self.borrowed.push(more);
        }
        entries < self.entries_max
    }

    /// Whether the record's writer has said that it has its answer.
    pub fn has_passed(&self, record: &Header) -> bool {
        self.writers.get(&record.writer).is_some_and(|writer| record.sequence < writer.oldest)
    }

    /// Checks that consecutive `records` leave no gap after what was taken from their writer, and gives the
    /// offsets and ordinals of those at the front that were taken already.
    pub fn repeats(
        &mut self,
        oldest_outstanding: Sequence,
        records: &[Header],
    ) -> Result<(Vec<Offset>, Vec<u64>), Refusal> {
        let writer = self.writers.entry(records[0].writer).or_default();
        if oldest_outstanding > writer.oldest {
            let answered = writer.frames_before(oldest_outstanding);
            writer.taken.drain(..answered);
            // The table's limit counts frames, so a writer mustn't keep the room that a burst took.
            if writer.taken.capacity() > 4 * writer.taken.len() + 16 {
                writer.taken.shrink_to(2 * writer.taken.len());
            }
            writer.oldest = oldest_outstanding;
            self.frames -= answered;
        }
        // Too early is a request that was overtaken on an old connection. Too late would leave a gap.
        if !(writer.oldest..=writer.next_sequence()).contains(&records[0].sequence) {
            return Err(Refusal::OutOfOrder);
        }
        let skipped = writer.frames_before(records[0].sequence);
        if (skipped + records.len()) as u64 > MAX_OUTSTANDING_RECORDS {
            return Err(Refusal::Invalid("the writer has too many records outstanding".to_owned()));
        }
        let mut offsets = Vec::with_capacity(records.len());
        let mut ordinals = Vec::with_capacity(records.len());
        for (taken, record) in writer.taken.range(skipped..).zip(records) {
            let has_same_sequences =
                (taken.next_sequence, taken.records) == (record.next_sequence(), record.records());
            if !has_same_sequences || taken.payload_checksum != record.payload_checksum {
                return Err(Refusal::Invalid(format!(
                    "sequence {} was used for another record",
                    record.sequence
                )));
            }
            offsets.push(taken.offset);
            ordinals.push(taken.ordinal);
        }
        Ok((offsets, ordinals))
    }

    /// Remembers where one writer's consecutive `records` were put.
    pub fn remember(&mut self, records: &[Header], offsets: &[Offset], ordinals: &[u64]) {
        let Some(first) = records.first() else { return };
        let writer = self.writers.get_mut(&first.writer).expect("its repeats were looked up first");
        assert_eq!(first.sequence, writer.next_sequence(), "records are taken in order");
        for ((record, &offset), &ordinal) in records.iter().zip(offsets).zip(ordinals) {
            writer.taken.push_back(Frame {
                offset,
                ordinal,
                next_sequence: record.next_sequence(),
                records: record.records(),
                payload_checksum: record.payload_checksum,
            });
        }
        self.frames += records.len();
    }
}

/// A search tree has no hash for a client's ids to collide in, and only a search tree lists them in order.
#[test]
fn the_table_of_writers_is_a_search_tree() {
    let mut table = DedupTable::new(&Config::default());
    table.writers.extend((0..100).rev().map(|id| (WriterId(id), Writer::default())));
    assert!(table.writers.keys().is_sorted());
}
