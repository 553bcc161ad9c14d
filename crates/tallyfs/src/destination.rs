//! Where `mv` and `undelete` put something.

use std::str::FromStr;

use protocol::{BadPath, FilePath};

/// A path as it was typed. A [`FilePath`] drops the slash at its end, with which a person names a directory.
#[derive(Clone)]
pub struct Destination {
    pub path: FilePath,
    pub ends_with_slash: bool,
}

impl FromStr for Destination {
    type Err = BadPath;

    fn from_str(text: &str) -> Result<Self, BadPath> {
        Ok(Self { path: text.parse()?, ends_with_slash: text.ends_with('/') })
    }
}

impl Destination {
    /// The path that `source` has once it has been moved into this directory.
    pub fn inside(self, source: &FilePath) -> Result<FilePath, BadPath> {
        match source.split_last() {
            Some((_, name)) => self.path.join(name),
            None => Ok(self.path),
        }
    }
}
