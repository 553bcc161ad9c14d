//! The list of synthetic chunks, in a file that all the fake chunkservers share. It is what they have in place of disks.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use protocol::{ChunkIndex, FileId, LeaseId, Version};
use rustc_hash::FxHashMap;

use crate::rig::sys::SharedWords;

const COUNT: usize = 0;
/// The index of the word that says which rack is down: one more than the rack's number, or 0 for none.
const DEAD_RACK: usize = 1;
/// The index of the word that says whether the fake disks are to take no new leases.
const IS_SHORT_OF_SPACE: usize = 2;
const FIRST_RANGE: usize = 3;
const WORDS_PER_RANGE: usize = 7;

/// Consecutive chunks of one lease, and the numbers of the fake chunkservers that hold them.
#[derive(Clone, Copy)]
pub struct ChunkRange {
    pub lease: LeaseId,
    pub first: ChunkIndex,
    pub count: u32,
    pub holders: [u64; 3],
}

/// The mapped file. Only one process writes it.
pub struct Manifest {
    words: SharedWords,
    adding: Mutex<()>,
    /// How many ranges this process has indexed, and which of them each disk holds.
    index: Mutex<(u32, FxHashMap<u64, Vec<u32>>)>,
}

impl Manifest {
    /// Creates the file with ample spare room, which costs nothing because the file is sparse.
    pub fn create(path: &Path, chunks: u64) -> Result<Self> {
        Self::of(path, FIRST_RANGE + WORDS_PER_RANGE * (chunks as usize / 8 + 1_000_000))
    }

    pub fn open(path: &Path) -> Result<Self> {
        Self::of(path, path.metadata()?.len() as usize / size_of::<u64>())
    }

    fn of(path: &Path, words: usize) -> Result<Self> {
        Ok(Self { words: SharedWords::open(path, words)?, adding: Mutex::default(), index: Mutex::default() })
    }

    pub fn set_dead_rack(&self, rack: Option<usize>) {
        self.words[DEAD_RACK].store(rack.map_or(0, |rack| rack as u64 + 1), SeqCst);
    }

    pub fn is_dead(&self, rack: usize) -> bool {
        self.words[DEAD_RACK].load(SeqCst) == rack as u64 + 1
    }

    pub fn set_short_of_space(&self, is_short: bool) {
        self.words[IS_SHORT_OF_SPACE].store(is_short.into(), SeqCst);
    }

    pub fn is_short_of_space(&self) -> bool {
        self.words[IS_SHORT_OF_SPACE].load(SeqCst) != 0
    }

    pub fn add(&self, ChunkRange { lease, first, count, holders: [a, b, c] }: ChunkRange) -> Result<()> {
        let _adding = self.adding.lock();
        let from = FIRST_RANGE + WORDS_PER_RANGE * self.words[COUNT].load(SeqCst) as usize;
        let words = self
            .words
            .get(from..from + WORDS_PER_RANGE)
            .context("the synthetic chunks took too many leases")?;
        let values = [lease.file.0, lease.version.0.into(), first.0.into(), count.into(), a, b, c];
        words.iter().zip(values).for_each(|(word, value)| word.store(value, SeqCst));
        self.words[COUNT].fetch_add(1, SeqCst);
        Ok(())
    }

    /// The ranges that one fake disk holds.
    pub fn ranges_on(&self, disk: u64) -> Vec<ChunkRange> {
        let (indexed, by_disk) = &mut *self.index.lock();
        let count = self.words[COUNT].load(SeqCst) as u32;
        for nth in std::mem::replace(indexed, count)..count {
            self.range(nth)
                .holders
                .into_iter()
                .for_each(|holder| by_disk.entry(holder).or_default().push(nth));
        }
        by_disk.get(&disk).into_iter().flatten().map(|nth| self.range(*nth)).collect()
    }

    fn range(&self, nth: u32) -> ChunkRange {
        let words = &self.words[FIRST_RANGE..].as_chunks::<WORDS_PER_RANGE>().0[nth as usize];
        let [file, version, first, count, a, b, c] = words.each_ref().map(|word| word.load(SeqCst));
        let lease = LeaseId { file: FileId(file), version: Version(version as u32) };
        ChunkRange { lease, first: ChunkIndex(first as u32), count: count as u32, holders: [a, b, c] }
    }
}
