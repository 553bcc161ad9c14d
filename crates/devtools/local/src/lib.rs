//! A cluster of real processes on one machine, for `dev`, `demo`, the tests and the fault lab.
//!
//! It knows the nodes only by their command lines, and every call blocks.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod cluster;
mod manifest;
mod plan;
mod ports;
pub mod process;
pub mod registry;

use std::io;
use std::path::{Path, PathBuf};

pub use cluster::LocalCluster;
pub use manifest::{Manifest, Node, Role};
pub use plan::{Plan, PlannedNode, Shape};
pub use ports::DEFAULT_COORDINATOR;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("{} is in use by another running cluster; stop that one, or choose another directory", .0.display())]
    Locked(PathBuf),
    #[error("{} belongs to something else, and would be replaced; choose another directory", .0.display())]
    ForeignFile(PathBuf),
    #[error("{0}")]
    BadShape(String),
    #[error("can't find {count} free ports in a row: {cause}")]
    NoPorts { count: usize, cause: io::Error },
    #[error("this cluster's port {port} can't be had ({cause}); stop whatever is using it, and try again")]
    PortTaken { port: u16, cause: io::Error },
    #[error("{name} stopped while the cluster was starting; {} ends:\n{last_words}", log.display())]
    NodeExited { name: String, log: PathBuf, last_words: String },
    #[error("the cluster didn't become ready: {reason}; see the logs in {}", logs.display())]
    NotReady { reason: String, logs: PathBuf },
    #[error("the dev cluster in {} didn't become ready; start it again, or name another cluster", .0.display())]
    NeverStarted(PathBuf),
}

/// Names the file in an error about it.
fn about<E: Into<io::Error>>(path: &Path) -> impl FnOnce(E) -> Error {
    move |cause| Error::File { path: path.to_owned(), cause: cause.into() }
}

/// Readers see all of the file or none of it, even after a power cut.
fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<(), Error> {
    let draft = path.with_extension("draft");
    let write = || {
        std::fs::write(&draft, serde_json::to_string_pretty(value)? + "\n")?;
        std::fs::File::open(&draft)?.sync_all()?;
        std::fs::rename(&draft, path)
    };
    write().map_err(about(path))
}

/// Writes a new file that only its owner can read.
pub fn write_secret(path: &Path, contents: &[u8]) -> Result<(), Error> {
    use std::io::Write;
    use std::os::unix::fs::OpenOptionsExt;
    let opened = std::fs::File::options().write(true).create_new(true).mode(0o600).open(path);
    opened.and_then(|mut file| file.write_all(contents).and_then(|()| file.sync_all())).map_err(about(path))
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T, Error> {
    serde_json::from_slice(&std::fs::read(path).map_err(about(path))?).map_err(about(path))
}
