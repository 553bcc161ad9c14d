//! Counts what repair copies, by seeing each temporary file take its real name on a disk.

use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use crate::rig::Rig;

pub struct RepairTraffic {
    events: OwnedFd,
    dirs: BTreeMap<i32, PathBuf>,
    /// The renames that began from a temporary file, and have yet to be seen to end.
    pending_renames: Vec<u32>,
}

impl RepairTraffic {
    pub fn new() -> Result<Self> {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        Ok(Self { events, dirs: BTreeMap::new(), pending_renames: Vec::new() })
    }

    /// The bytes that have arrived since the last call. Disks are watched afresh, since faults replace them.
    pub fn collect(&mut self, rig: &Rig) -> Result<u64> {
        for dir in rig.nodes[rig.servers.clone()].iter().map(|server| server.dir.join(store::CHUNKS)) {
            if let Ok(watch) = inotify::add_watch(&self.events, &dir, WatchFlags::MOVE) {
                self.dirs.insert(watch, dir);
            }
        }
        let (mut buffer, mut bytes) = ([MaybeUninit::uninit(); 16 << 10], 0);
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            ensure!(
                !event.events().contains(ReadFlags::QUEUE_OVERFLOW),
                "copies came too fast to be counted"
            );
            let Some(name) = event.file_name().and_then(|name| name.to_str().ok()) else { continue };
            if name.starts_with(store::INCOMING) {
                self.pending_renames.push(event.cookie());
            } else if let Some(index) =
                self.pending_renames.iter().position(|&cookie| cookie == event.cookie())
            {
                self.pending_renames.swap_remove(index);
                bytes += self.dirs[&event.wd()].join(name).metadata().map_or(0, |file| file.len());
            }
        }
        Ok(bytes)
    }
}
