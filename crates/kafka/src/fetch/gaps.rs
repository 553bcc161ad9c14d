//! Which consumers may pass the gaps that a trim has left among a wide file's numbers (T6).
//!
//! One that began after the trim must, as in a compacted topic. One that the trim has overtaken should be told instead. A fetch
//! names no group, so only its offset and its connection can show which it is.

use std::collections::BTreeMap;

use client::{Client, Error, FileNumbers};
use protocol::{FileId, RecordNumber};

use crate::topics::Partition;

/// A connection remembers this many of the files that it has read.
const PASSAGES_MAX: usize = 16_384;

/// The numbers that a connection has been led through in one file, with no seek beyond them.
#[derive(Clone, Copy)]
pub struct Passage {
    pub from: RecordNumber,
    pub to: RecordNumber,
    /// It may pass the trimmed numbers below this.
    pub known_trim: Option<RecordNumber>,
}

impl Passage {
    /// Whether a fetch from this number goes on with it. librdkafka drops what it has fetched ahead when it is paused, so a step
    /// back does, unless it is to the log's start.
    fn is_resumed_at(self, number: RecordNumber, log_start: RecordNumber) -> bool {
        number == self.to || (self.from..self.to).contains(&number) && log_start < number
    }
}

/// They outlast the connection's feeds, which are closed while a consumer is paused or slow.
#[derive(Default)]
pub struct Passages(BTreeMap<FileId, Passage>);

impl Passages {
    pub fn get(&self, file: FileId) -> Option<Passage> {
        self.0.get(&file).copied()
    }

    pub fn insert(&mut self, file: FileId, passage: Passage) {
        if self.0.len() >= PASSAGES_MAX && !self.0.contains_key(&file) {
            self.0.pop_first();
        }
        self.0.insert(file, passage);
    }

    pub fn remove(&mut self, file: FileId) {
        self.0.remove(&file);
    }
}

/// The passage of a new feed that starts at `from`.
pub async fn begin_passage(
    client: &Client,
    Partition { path, opened, .. }: &Partition,
    FileNumbers { first, trimmed_below, .. }: FileNumbers,
    from: RecordNumber,
    earlier: Option<Passage>,
) -> Result<Passage, Error> {
    let resumed = earlier.filter(|it| it.is_resumed_at(from, first));
    let passage = Passage { from: resumed.map_or(from, |it| it.from), to: from, known_trim: None };
    if !(first..trimmed_below).contains(&from) {
        return Ok(passage);
    }
    let is_overtaken = match resumed {
        // A later trim that left this as it was may have taken only what the consumer has had. A false error would make it skip.
        Some(resumed) => resumed.known_trim != Some(trimmed_below),
        // A consumer that has been told is reset to the log's start, so no new passage can be refused there.
        None if from == first => false,
        None => {
            let mut here = client.list_consumers(path.as_str()).await?;
            here.retain(|it| (it.file, it.place) == (opened.file, from));
            !here.is_empty() && here.iter().all(|it| it.is_overtaken)
        }
    };
    Ok(Passage { known_trim: (!is_overtaken).then_some(trimmed_below), ..passage })
}
