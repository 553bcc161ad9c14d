//! The record of all that clients sent and got back. Each process writes a tape, and a history is a set of tapes.

mod event;
mod tape;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub use event::{Event, Found, Manner, PRELOAD, PassId, Seen};
pub use tape::{Recorder, Tape};

use crate::scenario::Source;

/// Seconds since the start of load. A preload's are negative.
pub type Time = f64;

const MAGIC: &[u8] = b"tallyfs history 1\n";

/// What `load` writes on one machine, and `check` reads.
#[derive(Serialize, Deserialize)]
pub struct HistoryFile {
    pub source: Source,
    /// The directory in Tallyfs that holds the scenario's files.
    pub root: String,
    pub share: crate::clients::Share,
    pub tapes: Vec<Tape>,
    /// Client processes that ended when they shouldn't have.
    pub exits: Vec<String>,
}

impl HistoryFile {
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
