//! Directories that are reached through a descriptor, so that nothing can be put in their place beneath a running process.

use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, Weak};

/// Each with the path that it was opened by, oldest first.
static HELD: RwLock<Vec<(PathBuf, Weak<Held>)>> = RwLock::new(Vec::new());

pub struct Held {
    path: PathBuf,
    directory: fs::File,
}

impl Held {
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let held = Arc::new(Self { path: path.to_owned(), directory: fs::File::open(path)? });
        if !held.is_at(&held.root())? {
            return Err(io::Error::other("it can't be reached through /proc/self/fd; mount /proc"));
        }
        let mut all = HELD.write().expect("no holder panics");
        all.retain(|(_, held)| held.strong_count() > 0);
        all.push((path.to_owned(), Arc::downgrade(&held)));
        Ok(held)
    }

    pub fn is_in_place(&self) -> io::Result<bool> {
        self.is_at(&self.path)
    }

    fn is_at(&self, path: &Path) -> io::Result<bool> {
        let ours = self.directory.metadata()?;
        match fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => found.map(|found| (found.dev(), found.ino()) == (ours.dev(), ours.ino())),
        }
    }

    fn root(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.directory.as_raw_fd()).into()
    }
}

/// Makes a call with the path that leads to `path` through its held directory, if it has one. The descriptor stays open
/// until the call returns, so its number can't come to mean another.
pub fn through<T>(path: &Path, call: impl FnOnce(&Path) -> T) -> T {
    let held = {
        let all = HELD.read().expect("no holder panics");
        let above =
            all.iter().filter(|(dir, _)| path.starts_with(dir)).filter_map(|(_, held)| held.upgrade());
        // The innermost, and of two holds on one path the older.
        above.rev().max_by_key(|held| held.path.components().count())
    };
    match &held {
        Some(held) => call(&held.root().join(path.strip_prefix(&held.path).expect("it is within"))),
        None => call(path),
    }
}
