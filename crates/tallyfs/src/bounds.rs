//! The offsets at which a read or a trim starts and stops, as flags give them.

use anyhow::Error;
use client::{Start, Stop};
use protocol::Offset;

/// Says that offsets are only places in the file, and not where another reader had got to (W7).
#[derive(Clone, Copy, clap::Args)]
pub struct Seek {
    /// Take offsets even where the file was wide, though a record at a lower offset may be newer than one there
    #[arg(long, requires = "offsets")]
    seek: bool,
}

impl Seek {
    pub fn start(self, offset: Offset) -> Start {
        if self.seek { Start::Seek(offset) } else { Start::Offset(offset) }
    }

    pub fn stop(self, offset: Offset) -> Stop {
        if self.seek { Stop::Seek(offset) } else { Stop::Offset(offset) }
    }
}

/// Turns the refusal of a bare offset into one that names the command's own flags. `instead` is an imperative.
pub fn advise(error: client::Error, instead: &str) -> Error {
    match error {
        client::Error::AmbiguousOffset { offset } => anyhow::anyhow!(
            "the file was wide at offset {offset}: records at lower offsets may be newer than those there, so an \
             offset can't mark how far a reader had got. Instead, {instead}. Add --seek if only the offset matters"
        ),
        other => other.into(),
    }
}
