//! The run's directories, which go away however the lab ends.
//!
//! The kernel clears up the rest: nodes die with their launcher, and mounts, loop devices and packet rules with
//! the lab's namespaces. Files need a cleaner: a process that waits for the lab's end of a pipe to close.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rayon::prelude::*;

const PREFIX: &str = "tallyfs-lab-";
const MEMORY: &str = "/dev/shm";
const MEMORY_NEEDED_BYTES: u64 = 8 << 30;

pub struct Dirs {
    /// The nodes' disks and logs.
    pub data: PathBuf,
    /// History files and the shim's settings. In memory if there is room, so that recording never waits for the disk
    /// under test.
    pub scratch: PathBuf,
}

pub struct Workspace {
    pub dirs: Dirs,
    cleaner: Option<Child>,
    _locks: [File; 2],
}

impl Workspace {
    pub fn create(under: &Path, keep: bool) -> Result<Self> {
        let under = under.canonicalize().with_context(|| format!("can't use {}", under.display()))?;
        let roomy = free_bytes(Path::new(MEMORY)).is_ok_and(|free| free >= MEMORY_NEEDED_BYTES);
        let memory = if roomy { Path::new(MEMORY) } else { &under };
        let name = format!("{}{:08x}", if keep { "tallyfs-kept-" } else { PREFIX }, runtime::random() as u32);
        let (data, scratch) = (under.join(&name), memory.join(format!("{name}-histories")));
        let mut cleaner = Command::new(std::env::current_exe()?);
        cleaner.arg("clean-up").args([&data, &scratch]).process_group(0);
        cleaner.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let cleaner = (!keep).then(|| cleaner.spawn()).transpose()?;
        [&under, memory].into_iter().for_each(remove_abandoned);
        Ok(Self { _locks: [claim(&data)?, claim(&scratch)?], dirs: Dirs { data, scratch }, cleaner })
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        _ = self.cleaner.as_mut().map(Child::wait);
    }
}

fn claim(dir: &Path) -> Result<File> {
    fs::create_dir(dir).with_context(|| format!("can't create {}", dir.display()))?;
    let lock = File::open(dir)?;
    lock.lock()?;
    Ok(lock)
}

/// Clears up after runs whose cleaner was killed too.
fn remove_abandoned(under: &Path) {
    let is_ours = |name: &str| {
        let id = name.strip_prefix(PREFIX).map(|rest| rest.trim_end_matches("-histories"));
        id.is_some_and(|id| id.len() == 8 && u32::from_str_radix(id, 16).is_ok())
    };
    for entry in fs::read_dir(under).into_iter().flatten().flatten() {
        let age = entry.metadata().ok().and_then(|info| info.modified().ok()?.elapsed().ok());
        if is_ours(&entry.file_name().to_string_lossy())
            && age > Some(Duration::from_secs(60))
            && File::open(entry.path()).is_ok_and(|dir| dir.try_lock().is_ok())
        {
            _ = fs::remove_dir_all(entry.path());
        }
    }
}

/// The cleaner process. Dying nodes may still be making files, so it tries for a while.
pub fn clean_up(dirs: &[PathBuf]) {
    _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
    // Freeing a thousand disks' blocks one file at a time takes most of a minute.
    let nodes = dirs.iter().flat_map(|dir| fs::read_dir(dir.join("cluster"))).flatten().flatten();
    nodes.collect::<Vec<_>>().par_iter().for_each(|node| _ = fs::remove_dir_all(node.path()));
    for dir in dirs {
        for _ in 0..300 {
            if fs::remove_dir_all(dir).is_ok() || !dir.exists() {
                break;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

pub fn free_bytes(path: &Path) -> Result<u64> {
    let stats = rustix::fs::statvfs(path)?;
    Ok(stats.f_bavail * stats.f_frsize)
}
