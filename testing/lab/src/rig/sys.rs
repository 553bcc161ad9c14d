//! The lab's few raw calls into the kernel.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::AtomicU64;

use anyhow::{Context, Result};
use memmap2::{MmapMut, MmapOptions, MmapRaw};
use rustix::fs::FallocateFlags;

fn checked(result: libc::c_int) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Grows a file that only this process writes, and maps the new part.
pub fn map(file: &File, from: usize, bytes: usize) -> Result<MmapMut> {
    rustix::fs::fallocate(file, FallocateFlags::empty(), from as u64, bytes as u64)?;
    // SAFETY: nobody else changes or shortens the file.
    Ok(unsafe { MmapOptions::new().offset(from as u64).len(bytes).populate().map_mut(file) }?)
}

/// Numbers that several processes share through a file. They start at 0.
pub struct SharedWords(MmapRaw);

impl SharedWords {
    pub fn open(path: &Path, words: usize) -> Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.with_context(|| format!("can't open {}", path.display()))?;
        file.set_len((words * size_of::<u64>()) as u64)?;
        Ok(Self(MmapRaw::map_raw(&file)?))
    }
}

impl std::ops::Deref for SharedWords {
    type Target = [AtomicU64];

    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, lives as long as `self`, and is only ever touched atomically.
        unsafe { std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), self.0.len() / size_of::<u64>()) }
    }
}

/// Gives the calling thread, and all that it starts, a network and a mount table of their own.
pub fn unshare_network_and_mounts() -> io::Result<()> {
    // SAFETY: neither flag touches memory or file descriptors.
    checked(unsafe { libc::unshare(libc::CLONE_NEWNET | libc::CLONE_NEWNS) })
}

/// Stops the file system that holds `dir` dead, without writing its data or its journal.
pub fn shut_down_file_system(dir: &File) -> io::Result<()> {
    const SHUTDOWN: u32 = 0x8004_587d;
    const NO_LOG_FLUSH: u32 = 2;
    // SAFETY: the call reads one u32.
    checked(unsafe { libc::ioctl(dir.as_raw_fd(), SHUTDOWN as _, &NO_LOG_FLUSH) })
}

/// Makes a network device whose packets are read from, and written to, the file returned.
pub fn open_tunnel(name: &str) -> io::Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = [0; size_of::<libc::ifreq>()];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&((libc::IFF_TUN | libc::IFF_NO_PI) as u16).to_ne_bytes());
    // SAFETY: the call reads and writes one `ifreq`.
    checked(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) })?;
    Ok(file)
}
