//! Paths in the namespace.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub const MAX_PATH_BYTES: usize = 4096;
const MAX_NAME_BYTES: usize = 255;

/// An absolute path in its one spelling, so that a prefix of its names is a prefix of its text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FilePath(String);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad path {path:?}: {reason}")]
pub struct BadPath {
    path: String,
    reason: &'static str,
}

impl FilePath {
    pub fn root() -> Self {
        Self("/".to_owned())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The names from the root down. The root has none.
    pub fn names(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.0.split('/').filter(|name| !name.is_empty())
    }

    /// The directory above and the last name, or `None` for the root.
    pub fn split_last(&self) -> Option<(Self, &str)> {
        let (above, name) = self.0.rsplit_once('/').filter(|(_, name)| !name.is_empty())?;
        Some((if above.is_empty() { Self::root() } else { Self(above.to_owned()) }, name))
    }

    pub fn join(&self, name: &str) -> Result<Self, BadPath> {
        format!("{}/{name}", self.0.trim_end_matches('/')).parse()
    }

    /// Whether this is `ancestor`, or lies under it.
    pub fn is_within(&self, ancestor: &Self) -> bool {
        let mut names = self.names();
        ancestor.names().all(|name| names.next() == Some(name))
    }
}

/// A path as it has to be written in a command that a message advises, so that a shell doesn't make another path of it.
pub fn shell_word(path: impl fmt::Display) -> String {
    shlex::try_quote(&path.to_string()).expect("a path holds no control character").into_owned()
}

impl FromStr for FilePath {
    type Err = BadPath;

    fn from_str(text: &str) -> Result<Self, BadPath> {
        let bad = |reason| Err(BadPath { path: text.chars().take(200).collect(), reason });
        let Some(names) = text.strip_prefix('/') else { return bad("it must start with '/'") };
        if names.is_empty() {
            return Ok(Self::root());
        }
        if text.len() > MAX_PATH_BYTES {
            return bad("it is longer than 4096 bytes");
        }
        let names = names.strip_suffix('/').unwrap_or(names);
        for name in names.split('/') {
            match name {
                "" => return bad("it has two slashes in a row"),
                "." | ".." => return bad("'.' and '..' are not allowed"),
                _ if name.len() > MAX_NAME_BYTES => return bad("a name in it is longer than 255 bytes"),
                _ if name.contains(char::is_control) => return bad("it holds a control character"),
                _ => {}
            }
        }
        Ok(Self(format!("/{names}")))
    }
}

impl TryFrom<String> for FilePath {
    type Error = BadPath;

    fn try_from(text: String) -> Result<Self, BadPath> {
        text.parse()
    }
}

impl fmt::Display for FilePath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
