//! How a command with no `--cluster` finds this user's running `dev` clusters.
//!
//! Each leaves a link to its directory, named for its process, in a directory that only this user can write.
//! All of it is a convenience, so failures are silent.

use std::cmp::Reverse;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use crate::plan::Saved;
use crate::ports::DEFAULT_FIRST_PORT;
use crate::{Manifest, process};

/// Keeps a cluster listed until dropped.
pub struct Listing(PathBuf);

impl Drop for Listing {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}

pub fn list(dir: &Path) -> Option<Listing> {
    let link = registry()?.join(std::process::id().to_string());
    relink(&link, dir).then(|| Listing(link))
}

/// Each running cluster and its directory, the latest to start first.
pub fn running() -> Vec<(PathBuf, Manifest)> {
    let links = registry().and_then(|registry| fs::read_dir(registry).ok()).into_iter().flatten().flatten();
    let mut clusters: Vec<_> = links
        .filter_map(|link| {
            if !process::is_alive(link.file_name().to_str()?.parse().ok()?) {
                _ = fs::remove_file(link.path());
            }
            let dir = fs::read_link(link.path()).ok()?;
            let manifest = Manifest::read(&Manifest::path_in(&dir)).ok()?;
            Some((link.metadata().ok()?.modified().ok()?, dir, manifest))
        })
        .collect();
    clusters.sort_by_key(|(started, ..)| Reverse(*started));
    clusters.into_iter().map(|(_, dir, manifest)| (dir, manifest)).collect()
}

/// A cluster can't change its addresses, so the default ports stay with one for as long as its data exists.
pub(crate) fn claim_default_ports(dir: &Path) -> bool {
    let Some(link) = registry().map(|registry| registry.join("default-ports")) else { return false };
    let taken = matches!(Saved::read(&link), Ok(Some(saved)) if saved.first_port == DEFAULT_FIRST_PORT);
    !taken && relink(&link, dir)
}

fn relink(link: &Path, dir: &Path) -> bool {
    _ = fs::remove_file(link);
    symlink(dir, link).is_ok()
}

/// At a fixed path, since a cluster and its clients often run with different environments.
fn registry() -> Option<PathBuf> {
    let user = rustix::process::getuid().as_raw();
    let path = PathBuf::from(format!("/tmp/tallyfs-dev-{user}"));
    _ = DirBuilder::new().mode(0o700).create(&path);
    let facts = fs::symlink_metadata(&path).ok()?;
    (facts.is_dir() && facts.uid() == user && facts.mode() & 0o022 == 0).then_some(path)
}
