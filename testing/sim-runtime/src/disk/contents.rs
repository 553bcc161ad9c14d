//! A file's bytes: as they read back, and as the disk holds them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::Random;
use crate::process::LivenessFlag;

/// The most that a disk writes atomically.
pub const SECTOR_BYTES: usize = 512;

pub(super) type Inode = Arc<Mutex<Contents>>;

#[derive(Default)]
pub(super) struct Contents {
    pub cached: Vec<u8>,
    pub durable: Vec<u8>,
    /// Changes that no sync has covered yet, each with its number.
    dirty: VecDeque<(u64, Change)>,
    pub changes: u64,
    /// The numbers of the sectors that can't be read.
    pub bad_sectors: BTreeSet<usize>,
    /// The parts that were skipped over and have never been written, which take no space.
    holes: Vec<Range<usize>>,
    /// The file's lock, which is held for as long as the process lives and its handle is open.
    pub lock: Option<Weak<LivenessFlag>>,
}

pub(super) enum Change {
    Write { position: usize, bytes: Vec<u8> },
    SetLength(usize),
}

/// Which of a file's unsynced changes a sync covers, by their numbers.
#[derive(Clone, Copy)]
pub(super) enum Covered {
    UpTo(u64),
    /// One direct write, and the changes of length before it.
    Only(u64),
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { position, bytes } => write(file, *position, bytes),
            Self::SetLength(length) => file.resize(*length, 0),
        }
    }

    /// Takes on the bytes of a later write where the two overlap, since no disk undoes a durable write with an older one.
    fn give_way_to(&mut self, later: &Self) {
        let (Self::Write { position, bytes }, Self::Write { position: from, bytes: newer }) = (self, later)
        else {
            return;
        };
        let (start, end) = ((*position).max(*from), (*position + bytes.len()).min(from + newer.len()));
        if start < end {
            bytes[start - *position..end - *position].copy_from_slice(&newer[start - from..end - from]);
        }
    }

    /// Applies some of it. A sector that is left out keeps its old bytes, or reads as zeros if it had none.
    fn tear(&self, file: &mut Vec<u8>, random: &Random) {
        let Self::Write { position, bytes } = self else {
            return if random.one_in(2) {
                self.apply(file)
            };
        };
        let (old_length, end) = (file.len(), position + bytes.len());
        let mut start = *position;
        while start < end {
            let stop = (start + 1).next_multiple_of(SECTOR_BYTES).min(end);
            if !random.one_in(3) {
                write(file, start, &bytes[start - position..stop - position]);
            }
            start = stop;
        }
        if end > old_length {
            file.resize(if random.one_in(2) { end } else { random.between(old_length..=end) }, 0);
        }
    }
}

/// The numbers of the sectors that a range of bytes touches.
fn sectors(bytes: Range<usize>) -> Range<usize> {
    if bytes.is_empty() { 0..0 } else { bytes.start / SECTOR_BYTES..bytes.end.div_ceil(SECTOR_BYTES) }
}

fn write(file: &mut Vec<u8>, position: usize, bytes: &[u8]) {
    if bytes.is_empty() {
        return;
    }
    file.resize(file.len().max(position), 0);
    let (over, beyond) = bytes.split_at(bytes.len().min(file.len() - position));
    file[position..][..over.len()].copy_from_slice(over);
    file.extend_from_slice(beyond);
}

impl Contents {
    pub fn holding(bytes: Vec<u8>) -> Inode {
        Arc::new(Mutex::new(Self { cached: bytes.clone(), durable: bytes, ..Self::default() }))
    }

    /// The part of `length` bytes from `position` that the file has.
    pub fn within(&self, position: usize, length: usize) -> Range<usize> {
        position.min(self.cached.len())..position.saturating_add(length).min(self.cached.len())
    }

    /// How much space the file takes within these positions.
    pub fn allocated_bytes(&self, range: Range<usize>) -> usize {
        let held = self.within(range.start, range.len());
        let overlap = |hole: &Range<usize>| hole.end.min(held.end).saturating_sub(hole.start.max(held.start));
        held.len() - self.holes.iter().map(overlap).sum::<usize>()
    }

    /// Gives these positions space of their own.
    pub fn fill_holes(&mut self, filled: Range<usize>) {
        let rest = |hole: Range<usize>| {
            [hole.start..hole.end.min(filled.start), hole.start.max(filled.end)..hole.end]
        };
        self.holes = self.holes.drain(..).flat_map(rest).filter(|hole| !hole.is_empty()).collect();
    }

    pub fn has_bad_sector_in(&self, range: Range<usize>) -> bool {
        self.bad_sectors.range(sectors(range)).next().is_some()
    }

    /// Whether a write fails on a bad sector. A write to part of a sector has to read the rest of it first.
    pub fn must_read_bad_sector_to_write(&self, range: Range<usize>) -> bool {
        self.bad_sectors.range(sectors(range.clone())).any(|sector| {
            let held = self.within(sector * SECTOR_BYTES, SECTOR_BYTES);
            held.start < range.start || range.end < held.end
        })
    }

    pub fn change(&mut self, change: Change) {
        let replaced = match &change {
            Change::Write { position, bytes } => sectors(*position..position + bytes.len()),
            Change::SetLength(length) => length.div_ceil(SECTOR_BYTES)..usize::MAX,
        };
        self.bad_sectors.retain(|sector| !replaced.contains(sector));
        let old_length = self.cached.len();
        change.apply(&mut self.cached);
        if self.cached.len() > old_length {
            self.fill_holes(old_length..usize::MAX);
            self.holes.push(old_length..self.cached.len());
        }
        if let Change::Write { position, bytes } = &change {
            self.fill_holes(*position..position + bytes.len());
        }
        self.changes += 1;
        self.dirty.push_back((self.changes, change));
    }

    fn take_dirty(&mut self, covered: Covered) -> VecDeque<(u64, Change)> {
        let is_covered = |(number, change): &(u64, Change)| match (covered, change) {
            (Covered::UpTo(last), _) | (Covered::Only(last), Change::SetLength(_)) => *number <= last,
            (Covered::Only(only), Change::Write { .. }) => *number == only,
        };
        let (taken, left) = self.dirty.drain(..).partition(is_covered);
        self.dirty = left;
        taken
    }

    pub fn sync(&mut self, covered: Covered) {
        for (number, change) in self.take_dirty(covered) {
            change.apply(&mut self.durable);
            let older = self.dirty.iter_mut().take_while(|(older, _)| *older < number);
            older.for_each(|(_, older)| older.give_way_to(&change));
        }
    }

    /// Fails a sync. As in Linux, the pages count as clean afterwards: they read back, and no later sync writes them.
    pub fn fail_sync(&mut self, covered: Covered, random: &Random) {
        for (_, change) in self.take_dirty(covered) {
            if matches!(change, Change::SetLength(_)) {
                change.apply(&mut self.durable);
            } else if random.one_in(2) {
                change.tear(&mut self.durable, random);
            }
        }
    }

    /// What the range would read as if the file were evicted first.
    pub fn uncached(&self, range: Range<usize>) -> Vec<u8> {
        let mut read =
            self.durable.get(range.start..range.end.min(self.durable.len())).unwrap_or_default().to_vec();
        for (_, change) in &self.dirty {
            match change {
                Change::SetLength(length) => read.truncate(length.saturating_sub(range.start)),
                Change::Write { position, bytes } => {
                    let (start, end) = (range.start.max(*position), range.end.min(position + bytes.len()));
                    if start < end {
                        write(&mut read, start - range.start, &bytes[start - position..end - position]);
                    }
                }
            }
        }
        read.resize(range.len(), 0);
        read
    }

    pub fn evict(&mut self) {
        let length = self.cached.len();
        self.cached.clone_from(&self.durable);
        self.dirty.iter().for_each(|(_, change)| change.apply(&mut self.cached));
        self.cached.resize(length, 0);
    }

    /// Loses unsynced changes. The first few may reach the disk whole, and the rest are lost or torn.
    pub fn cut_power(&mut self, random: &Random) {
        let whole = if random.one_in(2) { 0 } else { random.below(self.dirty.len() + 1) };
        let tears = random.one_in(2);
        for (index, (_, change)) in self.dirty.drain(..).enumerate() {
            if index < whole {
                change.apply(&mut self.durable);
            } else if tears && !random.one_in(3) {
                change.tear(&mut self.durable, random);
            }
        }
        self.cached.clone_from(&self.durable);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_durable_write_outlasts_what_a_failed_one_left() {
        let mut contents = Contents::default();
        contents.change(Change::Write { position: 0, bytes: b"failed".to_vec() });
        contents.change(Change::Write { position: 2, bytes: b"NEWER".to_vec() });
        contents.sync(Covered::Only(contents.changes));
        assert_eq!(contents.uncached(0..7), b"faNEWER");
    }
}
