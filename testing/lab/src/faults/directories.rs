//! Makes a power cut lose every directory entry that wasn't synced.
//!
//! ext4 commits new names along with the next sync of any file, so by itself it hides a missing sync of a directory.
//! The shim logs each new name and each such sync, and once the volume is mounted again the unsynced names are
//! taken back, newest first. Removals stand, which POSIX allows.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};

/// A file or directory that was created, or renamed from `old_path`.
struct NewName<'a> {
    /// Changes are numbered from 1, in order.
    number: u64,
    inode: u64,
    path: &'a Path,
    old_path: Option<&'a Path>,
}

/// Takes back the unsynced names in the data directory `disk`, and gives how many there were.
pub fn lose_unsynced(log: &Path, disk: &Path) -> Result<usize> {
    let text = fs::read_to_string(log).with_context(|| format!("can't read {}", log.display()))?;
    let mut lost = 0;
    for name in unsynced(&text).iter().rev() {
        lost += usize::from(name.undo(disk).with_context(|| format!("can't lose {}", name.path.display()))?);
    }
    Ok(lost)
}

fn unsynced(log: &str) -> Vec<NewName<'_>> {
    // The last change that each directory's syncs have covered. The empty path stands for the whole file system.
    let mut synced = BTreeMap::<&Path, u64>::new();
    let mut names = Vec::new();
    for line in log.lines() {
        // The node may have died in the middle of its last line.
        let [kind, number, inode, path, old_path] = line.split('\t').collect::<Vec<_>>()[..] else {
            continue;
        };
        let (Ok(number), Ok(inode)) = (number.parse::<u64>(), inode.parse()) else { continue };
        let path = Path::new(path);
        if kind == "S" {
            let covered = synced.entry(path).or_default();
            *covered = number.max(*covered);
        } else {
            names.push(NewName {
                number,
                inode,
                path,
                old_path: (!old_path.is_empty()).then(|| Path::new(old_path)),
            });
        }
    }
    // A rename is atomic, so a sync of either of its directories will do.
    names.retain(|name| {
        let dirs = [name.path.parent(), name.old_path.and_then(Path::parent), Some(Path::new(""))];
        dirs.into_iter().flatten().all(|dir| synced.get(dir).is_none_or(|&covered| covered < name.number))
    });
    names.sort_by_key(|name| name.number);
    names
}

impl NewName<'_> {
    /// False if the name has gone already, or is now another file's.
    fn undo(&self, disk: &Path) -> std::io::Result<bool> {
        let Some(file) = self.path.symlink_metadata().ok().filter(|file| file.ino() == self.inode) else {
            return Ok(false);
        };
        match self.old_path {
            Some(old_path) => {
                fs::rename(self.path, old_path)?;
                let replaced = disk.with_added_extension(format!("replaced-by-{}", self.inode));
                if replaced.exists() {
                    fs::rename(replaced, self.path)?;
                }
            }
            None if file.is_dir() => fs::remove_dir_all(self.path)?,
            None => fs::remove_file(self.path)?,
        }
        Ok(true)
    }
}
