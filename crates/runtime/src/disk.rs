//! Files and directories, with only the durability that POSIX guarantees.
//!
//! A write is durable only once [`File::sync`] has returned, unless its file was opened as [`Mode::WriteDirect`]. A create,
//! link, rename or removal is durable only once [`sync_dir`] has returned for the directory that changed.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::host;
pub use crate::linux::{has_huge_pages, on_thread_done, refused_threads, release_buffers, reserve_threads};

/// A write under [`Mode::WriteDirect`] or [`Mode::WriteThrough`] begins and ends at multiples of this.
pub const BLOCK_BYTES: usize = 4096;

/// A disk call. Nothing happens until it is awaited.
pub type Io<T> = BoxFuture<'static, io::Result<T>>;

pub trait Disk {
    fn open(&self, path: &Path, mode: Mode) -> Io<Arc<dyn File>>;
    fn create_dir_all(&self, path: &Path) -> Io<()>;
    fn sync_dir(&self, path: &Path) -> Io<()>;
    fn list(&self, dir: &Path) -> Io<Vec<Entry>>;
    fn rename(&self, from: &Path, to: &Path) -> Io<()>;
    fn hard_link(&self, file: &Path, link: &Path) -> Io<()>;
    fn remove(&self, file: &Path) -> Io<()>;
    fn space(&self, path: &Path) -> Io<Space>;

    fn missing_mount(&self, _path: &Path) -> Io<Option<PathBuf>> {
        Box::pin(std::future::ready(Ok(None)))
    }

    fn mount_of(&self, _path: &Path) -> Io<Option<Mount>> {
        Box::pin(std::future::ready(Ok(None)))
    }

    /// Where no other directory can take this one's place, there is nothing to do.
    fn hold_dir(&self, _dir: &Path) -> Io<Arc<dyn HeldDir>> {
        Box::pin(std::future::ready(Ok(Arc::new(Immovable) as Arc<dyn HeldDir>)))
    }
}

/// See [`hold_dir`].
pub trait HeldDir: Send + Sync {
    /// Whether its path would still lead another process to it.
    fn is_in_place(&self) -> Io<bool>;
}

impl dyn HeldDir {
    /// Fails unless the next start would find this directory. Until then, what is written to it is as good as lost.
    pub async fn check_in_place(&self) -> io::Result<()> {
        let problem = "its directory has been moved, or a disk has been mounted over it; restart the server";
        self.is_in_place().await?.then_some(()).ok_or_else(|| io::Error::other(problem))
    }
}

struct Immovable;

impl HeldDir for Immovable {
    fn is_in_place(&self) -> Io<bool> {
        Box::pin(std::future::ready(Ok(true)))
    }
}

pub trait File: Send + Sync {
    /// Fewer than `length` bytes only at the end of the file.
    fn read_at(&self, position: u64, length: usize) -> Io<Bytes>;

    /// Writes all the pieces, one after another.
    fn write_at(&self, position: u64, pieces: Vec<Bytes>) -> Io<()>;

    /// `fdatasync`. After a failure the written bytes may still read back, yet never reach the disk.
    fn sync(&self) -> Io<()>;

    fn length(&self) -> Io<u64>;

    fn set_length(&self, length: u64) -> Io<()>;

    /// Lengthens the file with zeros to at least `length`, and sets space aside for them without writing it. Under
    /// [`Mode::WriteDirect`] it may do nothing, if that wouldn't make the writes faster.
    fn allocate(&self, length: u64) -> Io<()>;

    /// Drops the file's clean pages from memory, so that the next read shows what the disk really holds.
    fn evict(&self) -> Io<()>;

    /// Makes each read through this handle fetch only what it asks for. The kernel's readahead can be megabytes.
    fn disable_readahead(&self) -> Io<()> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// Starts fetching these ranges into the page cache, so that the drive can work on all of them at once.
    fn prefetch(&self, _ranges: Vec<Range<u64>>) -> Io<()> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// How many bytes one bad sector makes unreadable. Neither the page cache nor a direct read fetches less than a block.
    fn sector_bytes(&self) -> usize {
        BLOCK_BYTES
    }

    /// Locks the file against other processes while it stays open. Fails with `WouldBlock` if one has it.
    fn lock(&self) -> Io<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Read,
    /// Read and write a file that exists.
    Update,
    /// Read and write a file, which is created if it is missing and kept as it is otherwise.
    Create,
    /// Read what the disk itself holds, whatever the page cache says, and leave nothing in the cache.
    ReadDirect,
    /// Write whole [blocks](BLOCK_BYTES) of a file, which is created if it is missing. Each write is durable when it
    /// returns, and succeeds or fails by itself.
    WriteDirect,
    /// Write whole [blocks](BLOCK_BYTES) of a file, which is created if it is missing. Each write has reached the drive when it returns, but is
    /// durable only once the file has been synced, through any handle.
    WriteThrough,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub name: String,
    pub length: u64,
    pub is_dir: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// The same for all paths on one file system of one running machine.
    pub device: u64,
    pub total_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mount {
    /// The path that was asked about, made absolute and with no symbolic links.
    pub path: PathBuf,
    /// Where the file system that has it is mounted.
    pub point: PathBuf,
    /// The directory of that file system which is seen at `point`. A bind mount may show another than `/`.
    pub root: PathBuf,
    /// Tells that file system from others. It may change at a boot, where it is made from the device's number.
    pub file_system: u128,
}

pub fn open(path: &Path, mode: Mode) -> Io<Arc<dyn File>> {
    host::with(|host| host.open(path, mode))
}

/// Creates a directory and those above it, durably.
pub async fn create_dir_all(path: &Path) -> io::Result<()> {
    host::with(|host| host.create_dir_all(path)).await?;
    for above in path.ancestors().skip(1) {
        match sync_dir(above).await {
            // A directory that we may not read isn't one that we just made.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => break,
            // Nor is one on a file system that can't sync.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => break,
            other => other?,
        }
    }
    Ok(())
}

/// Until the result is dropped, every path that begins with `dir` leads this process into the directory that is there now,
/// even if that is moved, or another is mounted over it.
pub fn hold_dir(dir: &Path) -> Io<Arc<dyn HeldDir>> {
    host::with(|host| host.hold_dir(dir))
}

/// Another spelling of a held directory's path, which leads to whatever is there now. The old spelling goes on leading to the
/// held directory, so its users can never write to the new one.
pub fn around_hold(dir: &Path) -> io::Result<std::path::PathBuf> {
    Ok(Path::new("/..").components().chain(std::path::absolute(dir)?.components().skip(1)).collect())
}

/// A directory at or above `path` where the machine is set up to mount a file system, and hasn't.
pub fn missing_mount(path: &Path) -> Io<Option<PathBuf>> {
    host::with(|host| host.missing_mount(path))
}

/// `None` if the machine's mounts can't be listed.
pub fn mount_of(path: &Path) -> Io<Option<Mount>> {
    host::with(|host| host.mount_of(path))
}

pub fn sync_dir(path: &Path) -> Io<()> {
    let path = if path.as_os_str().is_empty() { Path::new(".") } else { path };
    host::with(|host| host.sync_dir(path))
}

/// A directory's entries, in order of name.
pub fn list(dir: &Path) -> Io<Vec<Entry>> {
    host::with(|host| host.list(dir))
}

pub fn rename(from: &Path, to: &Path) -> Io<()> {
    host::with(|host| host.rename(from, to))
}

/// Gives a file a second name on the same file system.
pub fn hard_link(file: &Path, link: &Path) -> Io<()> {
    host::with(|host| host.hard_link(file, link))
}

pub fn remove(file: &Path) -> Io<()> {
    host::with(|host| host.remove(file))
}

/// The size of the file system that holds `path`, and how much of it we could still fill.
pub fn space(path: &Path) -> Io<Space> {
    host::with(|host| host.space(path))
}

/// A whole small file, or `None` if there is none.
pub async fn read(path: &Path) -> io::Result<Option<Bytes>> {
    let file = match open(path, Mode::Read).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other?,
    };
    file.read_at(0, file.length().await? as usize).await.map(Some)
}

/// Replaces a whole small file, durably and in one step.
pub async fn replace(path: &Path, contents: Bytes) -> io::Result<()> {
    let temporary_path = path.with_added_extension("draft");
    let temporary = open(&temporary_path, Mode::Create).await?;
    temporary.set_length(0).await?;
    temporary.write_at(0, vec![contents]).await?;
    temporary.sync().await?;
    rename(&temporary_path, path).await?;
    sync_dir(path.parent().unwrap_or(path)).await
}
