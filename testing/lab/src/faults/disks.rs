//! What faults do to a node's directory.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::Advice;

use crate::rig::{Node, tool};

pub fn empty(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir)
        .and_then(|()| fs::create_dir(dir))
        .with_context(|| format!("can't empty {}", dir.display()))
}

/// Where a node's `snapshot` is kept. It is off the node's own volume, so that nothing that happens there touches it.
pub fn snapshot_of(node: &Node) -> PathBuf {
    node.volume.as_ref().map_or(&node.dir, |volume| &volume.root).with_extension("snapshot")
}

pub fn replace(to: &Path, from: &Path) -> Result<()> {
    _ = fs::remove_dir_all(to);
    tool::run("cp", &[&"--archive", &"--reflink=auto", &from, &to])
}

/// Syncs what a fault has put on a disk, so that a later power cut doesn't undo it.
pub fn make_durable(node: &Node) -> Result<()> {
    node.directory_log.iter().try_for_each(|log| fs::write(log, ""))?;
    match &node.volume {
        Some(volume) => Ok(rustix::fs::syncfs(File::open(&volume.root)?)?),
        None => Ok(()),
    }
}

/// Brings a node's disk back after a power cut, without what wasn't synced.
pub fn restore_power(node: &Node) -> Result<()> {
    let (Some(volume), Some(log)) = (&node.volume, &node.directory_log) else { return Ok(()) };
    volume.restore_power()?;
    node.knobs().drop_cache(true);
    if let lost @ 1.. = super::directories::lose_unsynced(log, &node.dir)? {
        eprintln!("           {} lost {lost} unsynced directory entries", node.name);
    }
    make_durable(node)
}

pub fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

/// The space that files take, which counts what was preallocated and leaves out holes.
pub fn allocated_bytes(path: &Path) -> u64 {
    files_under(path).iter().flat_map(fs::metadata).map(|file| file.blocks() * 512).sum()
}

/// Evicts this node's files, and nobody else's.
pub fn drop_cache(path: &Path) {
    for file in files_under(path).iter().flat_map(File::open) {
        _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
    }
}
