//! The lab's side of `shim.c`.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use anyhow::Result;

use super::sys::SharedWords;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

#[derive(Clone, Copy)]
pub enum Knob {
    SourceIp,
    ClockStepNs,
    SyncNs,
    BytesPerSecond,
    SkipSyncs,
    /// The shim sets this and the next, which shows that the product didn't go round it.
    Loaded,
    BytesWritten,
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
        let env = [("LD_PRELOAD", library), ("TALLYFS_LAB_KNOBS", path)];
        Ok(Self {
            words: SharedWords::open(path, Knob::BytesWritten as usize + 1)?,
            env: env.map(|(name, path)| (name.to_owned(), path.display().to_string())).into(),
        })
    }

    pub fn set(&self, knob: Knob, value: i64) {
        self.words[knob as usize].store(value as u64, Ordering::SeqCst);
    }

    pub fn get(&self, knob: Knob) -> i64 {
        self.words[knob as usize].load(Ordering::SeqCst) as i64
    }
}
