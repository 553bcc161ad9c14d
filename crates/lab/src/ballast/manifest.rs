//! What the stand-ins have in place of disks: one shared list of the leases that they were given.

use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result};
use protocol::{ChunkIndex, FileId, LeaseId, Version};

use crate::rig::sys::SharedWords;

const WORDS_PER_RUN: usize = 7;

/// Consecutive chunks of one lease, and the numbers of the stand-ins that hold them.
#[derive(Clone, Copy)]
pub struct Run {
    pub lease: LeaseId,
    pub first: ChunkIndex,
    pub count: u32,
    pub holders: [u64; 3],
}

/// A count, and then that many runs. It has one writer.
pub struct Manifest(SharedWords);

impl Manifest {
    /// The file is sparse, so room to spare costs nothing.
    pub fn create(path: &Path, chunks: u64) -> Result<Self> {
        Ok(Self(SharedWords::open(path, 1 + WORDS_PER_RUN * (chunks as usize / 8 + 100_000))?))
    }

    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self(SharedWords::open(path, path.metadata()?.len() as usize / size_of::<u64>())?))
    }

    pub fn add(&self, Run { lease, first, count, holders: [a, b, c] }: Run) -> Result<()> {
        let from = 1 + WORDS_PER_RUN * self.0[0].load(SeqCst) as usize;
        let words = self.0.get(from..from + WORDS_PER_RUN).context("the ballast took too many leases")?;
        let values = [lease.file.0, lease.version.0.into(), first.0.into(), count.into(), a, b, c];
        words.iter().zip(values).for_each(|(word, value)| word.store(value, SeqCst));
        self.0[0].fetch_add(1, SeqCst);
        Ok(())
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.0[1..].as_chunks::<WORDS_PER_RUN>().0.iter().take(self.0[0].load(SeqCst) as usize).map(|words| {
            let [file, version, first, count, a, b, c] = words.each_ref().map(|word| word.load(SeqCst));
            let lease = LeaseId { file: FileId(file), version: Version(version as u32) };
            Run { lease, first: ChunkIndex(first as u32), count: count as u32, holders: [a, b, c] }
        })
    }
}
