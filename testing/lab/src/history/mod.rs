//! The record of all that clients sent and got back. Each client process writes one history file.

mod event;
mod file;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub use event::{Event, Found, PRELOAD, ReadId, ReadMode, Seen};
pub use file::{HistoryBuilder, HistoryFile, Recorder};

use crate::scenario::Source;

/// Seconds since the start of load. A preload's are negative.
pub type Time = f64;

const MAGIC: &[u8] = b"tallyfs history 1\n";

/// The history files of one machine, which `load` writes and `check` reads.
#[derive(Serialize, Deserialize)]
pub struct HistoryBundle {
    pub source: Source,
    /// The directory in Tallyfs that holds the scenario's files.
    pub root: String,
    pub share: crate::clients::Share,
    pub history_files: Vec<HistoryFile>,
    /// Client processes that ended when they shouldn't have.
    pub exits: Vec<String>,
}

impl HistoryBundle {
    pub fn write(&self, path: &Path) -> Result<()> {
        let bytes = postcard::to_extend(self, MAGIC.to_vec())?;
        std::fs::write(path, bytes).with_context(|| format!("can't write {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
        ensure!(bytes.starts_with(MAGIC), "{} is not a history that `load` wrote", path.display());
        postcard::from_bytes(&bytes[MAGIC.len()..]).with_context(|| format!("{} is damaged", path.display()))
    }
}
