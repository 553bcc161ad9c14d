//! Where a connection stopped in the files that have had a partition's name, in case one of them returns to it (K5).

use std::collections::BTreeMap;

use protocol::messages::topics::OffsetRange;
use protocol::{FilePath, Fingerprint, RecordNumber};

const PARTITIONS_MAX: usize = 4096;
const FILES_MAX: usize = 8;

#[derive(Default)]
pub struct Trails(BTreeMap<Fingerprint, Trail>);

#[derive(Default)]
struct Trail {
    /// The last offset that was fetched in each of the name's successive files.
    offsets: Vec<i64>,
    /// The start of the range that the last fetch was led into.
    base: i64,
}

impl Trails {
    /// Records a fetch. Returns where the connection last was in the file that now has the name, if it has only gone on since.
    pub fn handle_fetch(&mut self, path: &FilePath, range: OffsetRange, offset: i64) -> Option<RecordNumber> {
        let name = Fingerprint::of(path.as_str().as_bytes());
        if self.0.len() >= PARTITIONS_MAX && !self.0.contains_key(&name) {
            self.0.pop_first();
        }
        let Trail { offsets, base } = self.0.entry(name).or_default();
        // A step back is a seek, or another consumer.
        if offsets.last().is_some_and(|&last| offset != last && offset < last.max(*base)) {
            offsets.clear();
        }
        *base = range.offset_of(RecordNumber(0));
        let stride = OffsetRange::STRIDE.cast_signed();
        offsets.pop_if(|last| *last / stride == offset / stride);
        offsets.push(offset);
        offsets.drain(..offsets.len().saturating_sub(FILES_MAX));
        offsets.iter().rev().find_map(|it| range.number_at(*it))
    }
}
