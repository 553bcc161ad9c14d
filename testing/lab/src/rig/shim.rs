//! The lab's side of `shim.c`: the settings and counters that it shares with the library that is preloaded into each
//! node.

use std::fs::Metadata;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};

use super::sys::SharedWords;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
pub const SECTOR_BYTES: u64 = 512;
const MAX_BAD_SECTORS: usize = 65536;
/// The table of bad sectors follows the knobs. Each slot has an inode, or 0 once it is cleared, and a position.
const KNOB_COUNT: usize = Knob::DirectoryChanges as usize + 1;
/// The model of the page cache comes last. Each slot has a key, a mask of clean pages, and one of dirty pages.
const CACHE_START: usize = KNOB_COUNT + 2 * MAX_BAD_SECTORS;
const CACHE_SLOTS: usize = 1 << 17;

#[derive(Clone, Copy)]
pub enum Knob {
    SourceIp,
    ClockStepNs,
    SyncNs,
    BytesPerSecond,
    SeekNs,
    /// Reads cost the slow disk nothing.
    FreeReads,
    SkipSyncs,
    Hung,
    BadSectorCount,
    /// The shim sets this and the rest, which shows that the product didn't go round it.
    Loaded,
    BytesWritten,
    /// What the slow disk has read, how often it has sought, and for how long it has been busy.
    BytesFetched,
    Seeks,
    BusyNs,
    CallsHung,
    ReadsFailed,
    DirectoryChanges,
}

/// One node's settings. They outlive its restarts.
pub struct Knobs {
    words: SharedWords,
    pub env: Vec<(String, String)>,
}

pub fn install(dir: &Path) -> Result<PathBuf> {
    let path = dir.join("shim.so");
    std::fs::write(&path, LIBRARY)?;
    Ok(path)
}

impl Knobs {
    pub fn create(library: &Path, path: &Path) -> Result<Self> {
        let words = SharedWords::open(path, CACHE_START + 3 * CACHE_SLOTS)?;
        let mut knobs = Self { words, env: Vec::new() };
        knobs.export("LD_PRELOAD", library);
        knobs.export("TALLYFS_LAB_KNOBS", path);
        Ok(knobs)
    }

    /// Makes disk faults apply to the files under `dir`.
    pub fn set_disk(&mut self, dir: &Path) {
        self.export("TALLYFS_LAB_DISK", dir);
    }

    /// Has new names, and syncs of directories, logged to this file.
    pub fn set_directory_log(&mut self, path: &Path) {
        self.export("TALLYFS_LAB_DIRECTORY_LOG", path);
    }

    /// Narrows [`Knob::SkipSyncs`] to the files and directories that match a shell pattern.
    pub fn set_skipped_paths(&mut self, pattern: &Path) {
        self.export("TALLYFS_LAB_SKIPPED_PATHS", pattern);
    }

    fn export(&mut self, name: &str, path: &Path) {
        self.env.push((name.to_owned(), path.display().to_string()));
    }

    pub fn set(&self, knob: Knob, value: i64) {
        self.words[knob as usize].store(value as u64, Ordering::SeqCst);
    }

    pub fn get(&self, knob: Knob) -> i64 {
        self.words[knob as usize].load(Ordering::SeqCst) as i64
    }

    /// Empties the model of the page cache. Dirty pages stay, unless the node has lost power.
    pub fn drop_cache(&self, has_lost_power: bool) {
        for [_, clean, dirty] in self.words[CACHE_START..].as_chunks().0 {
            clean.store(0, Ordering::Relaxed);
            if has_lost_power {
                dirty.store(0, Ordering::Relaxed);
            }
        }
    }

    fn slots(&self) -> &[[AtomicU64; 2]] {
        self.words[KNOB_COUNT..CACHE_START].as_chunks().0
    }

    /// Makes the sector that holds this byte of a file unreadable, and gives its slot.
    pub fn add_bad_sector(&self, inode: u64, position: u64) -> Result<usize> {
        let slot = self.get(Knob::BadSectorCount) as usize;
        ensure!(slot < MAX_BAD_SECTORS, "a disk can be given at most {MAX_BAD_SECTORS} bad sectors");
        self.slots()[slot][0].store(inode, Ordering::SeqCst);
        self.slots()[slot][1].store(position - position % SECTOR_BYTES, Ordering::SeqCst);
        self.set(Knob::BadSectorCount, slot as i64 + 1);
        Ok(slot)
    }

    pub fn clear_bad_sector(&self, slot: usize) {
        self.slots()[slot][0].store(0, Ordering::SeqCst);
    }

    /// The parts of a file that still can't be read. A sector past its end isn't one: the file has been cut short, or
    /// has been given the inode of a longer one that was removed.
    pub fn bad_sectors_of(&self, file: &Metadata) -> Vec<Range<u64>> {
        let used = &self.slots()[..self.get(Knob::BadSectorCount) as usize];
        let of_inode = used.iter().filter(|slot| slot[0].load(Ordering::SeqCst) == file.ino());
        let starts = of_inode.map(|slot| slot[1].load(Ordering::SeqCst));
        starts.filter(|start| *start < file.len()).map(|start| start..start + SECTOR_BYTES).collect()
    }
}
