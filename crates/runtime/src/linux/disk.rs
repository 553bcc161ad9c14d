//! Real files.

use std::cell::Cell;
use std::fs;
use std::io::{self, IoSlice};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::future::BoxFuture;
use rustix::fs::{Advice, FallocateFlags};
use rustix::io::retry_on_intr;
use tokio::sync::oneshot;

use super::held_dirs::{Held, through};
use super::{Linux, direct, disk_threads, machine, mounts};
use crate::disk::{Disk, Entry, File, HeldDir, Io, Mode, Space};

/// The most that is written in one call. The page cache would take a longer write in huge pages, which have seldom been
/// in use lately, so a VM's host must fault each in. That costs more than the rest of an append does.
const STRIDE_BYTES: usize = 512 << 10;
/// Files are for the node's own user alone, whatever the umask: they hold records, and the key that signs file tokens.
const FILE_MODE: u32 = 0o600;

thread_local! {
    static MAY_BLOCK: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn block_on(task: BoxFuture<'static, ()>) {
    MAY_BLOCK.set(true);
    futures::executor::block_on(tokio::task::unconstrained(task));
}

/// Makes a blocking call: in place on a disk thread, and by way of one from anywhere else.
fn blocking<T: Send + 'static>(call: impl FnOnce() -> io::Result<T> + Send + 'static) -> Io<T> {
    Box::pin(async {
        if MAY_BLOCK.get() {
            return call();
        }
        let (caller, outcome) = oneshot::channel();
        disk_threads::spawn(|| drop(caller.send(call())));
        outcome.await.map_err(|_| io::Error::other("a call to the disk panicked"))?
    })
}

fn at_path<T: Send + 'static>(
    path: &Path,
    call: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Io<T> {
    let path = path.to_owned();
    blocking(move || {
        // Callers name only the data directory, and it is often one file in it that has the wrong owner.
        through(&path, call).map_err(|error| match error.kind() {
            kind @ io::ErrorKind::PermissionDenied => {
                io::Error::new(kind, format!("{}: {error}", path.display()))
            }
            _ => error,
        })
    })
}

impl Disk for Linux {
    fn open(&self, path: &Path, mode: Mode) -> Io<Arc<dyn File>> {
        at_path(path, move |path| {
            let mut options = fs::File::options();
            options.read(true).mode(FILE_MODE);
            options.write(!matches!(mode, Mode::Read | Mode::ReadDirect));
            options.create(matches!(mode, Mode::Create | Mode::WriteDirect | Mode::WriteThrough));
            let (file, is_direct) = direct::open(&mut options, path, mode)?;
            let is_in_memory = matches!(mode, Mode::WriteDirect | Mode::WriteThrough)
                && rustix::fs::fstatfs(&file)?.f_type == libc::TMPFS_MAGIC;
            let file =
                Descriptor { file, mode, is_direct, is_in_memory, one_write_at_a_time: Mutex::default() };
            Ok(Arc::new(OpenFile(Arc::new(file))) as Arc<dyn File>)
        })
    }

    fn create_dir_all(&self, path: &Path) -> Io<()> {
        at_path(path, |path| fs::create_dir_all(path))
    }

    fn missing_mount(&self, path: &Path) -> Io<Option<PathBuf>> {
        let path = path.to_owned();
        blocking(move || Ok(mounts::missing_above(&path)))
    }

    fn mount_of(&self, path: &Path) -> Io<Option<crate::disk::Mount>> {
        let path = path.to_owned();
        blocking(move || Ok(mounts::mount_of(&path)))
    }

    fn sync_dir(&self, path: &Path) -> Io<()> {
        at_path(path, |path| fs::File::open(path)?.sync_all())
    }

    fn list(&self, dir: &Path) -> Io<Vec<Entry>> {
        at_path(dir, |dir| {
            let mut entries = Vec::new();
            for entry in fs::read_dir(dir)? {
                let entry = entry?;
                let metadata = match entry.metadata() {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    other => other?,
                };
                let name = entry.file_name().to_string_lossy().into_owned();
                entries.push(Entry { name, length: metadata.len(), is_dir: metadata.is_dir() });
            }
            entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
            Ok(entries)
        })
    }

    fn rename(&self, from: &Path, to: &Path) -> Io<()> {
        let to = to.to_owned();
        at_path(from, move |from| through(&to, |to| fs::rename(from, to)))
    }

    fn hard_link(&self, file: &Path, link: &Path) -> Io<()> {
        let link = link.to_owned();
        at_path(file, move |file| through(&link, |link| fs::hard_link(file, link)))
    }

    fn remove(&self, file: &Path) -> Io<()> {
        at_path(file, |file| fs::remove_file(file))
    }

    fn space(&self, path: &Path) -> Io<Space> {
        at_path(path, |path| {
            let stats = rustix::fs::statvfs(path)?;
            Ok(Space {
                device: machine::boot() ^ fs::metadata(path)?.dev(),
                total_bytes: stats.f_blocks * stats.f_frsize,
                free_bytes: stats.f_bavail * stats.f_frsize,
            })
        })
    }

    fn hold_dir(&self, dir: &Path) -> Io<Arc<dyn HeldDir>> {
        let dir = dir.to_owned();
        blocking(move || Ok(Arc::new(Held::open(&dir)?) as Arc<dyn HeldDir>))
    }
}

impl HeldDir for Arc<Held> {
    fn is_in_place(&self) -> Io<bool> {
        let held = self.clone();
        blocking(move || Held::is_in_place(&held))
    }
}

struct OpenFile(Arc<Descriptor>);

struct Descriptor {
    file: fs::File,
    mode: Mode,
    /// It has `O_DIRECT`. Otherwise the direct modes go through the page cache.
    is_direct: bool,
    /// It is open for direct writes, and is on tmpfs.
    is_in_memory: bool,
    /// The page cache reports an error to only one of two writes that share a descriptor, and maybe the wrong one. On tmpfs
    /// the second write would wait in any case, and the kernel would have it spin.
    one_write_at_a_time: Mutex<()>,
}

impl OpenFile {
    fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&fs::File) -> io::Result<T> + Send + 'static,
    ) -> Io<T> {
        let descriptor = self.0.clone();
        blocking(move || call(&descriptor.file))
    }
}

impl File for OpenFile {
    fn read_at(&self, position: u64, length: usize) -> Io<Bytes> {
        let (mode, is_direct) = (self.0.mode, self.0.is_direct);
        self.call(move |file| {
            if is_direct {
                return direct::read(file, position, length);
            }
            if mode == Mode::ReadDirect {
                rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?;
            }
            let mut bytes = Vec::with_capacity(length);
            while bytes.len() < length {
                let from = position + bytes.len() as u64;
                if retry_on_intr(|| {
                    rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), from)
                })? == 0
                {
                    break;
                }
            }
            bytes.truncate(length);
            Ok(bytes.into())
        })
    }

    fn write_at(&self, mut position: u64, pieces: Vec<Bytes>) -> Io<()> {
        if matches!(self.0.mode, Mode::WriteDirect | Mode::WriteThrough) {
            let descriptor = self.0.clone();
            return self.call(move |file| {
                if descriptor.is_direct && !descriptor.is_in_memory {
                    return direct::write(file, position, &pieces);
                }
                let _alone = descriptor.one_write_at_a_time.lock();
                direct::write_unaligned(file, position, &pieces)
            });
        }
        self.call(move |file| {
            let mut slices: Vec<_> =
                pieces.iter().filter(|piece| !piece.is_empty()).map(|piece| IoSlice::new(piece)).collect();
            let mut unwritten = &mut slices[..];
            while !unwritten.is_empty() {
                let stride = next_stride(unwritten, position);
                let written = retry_on_intr(|| rustix::io::pwritev(file, &stride, position))?;
                if written == 0 {
                    return Err(io::ErrorKind::WriteZero.into());
                }
                IoSlice::advance_slices(&mut unwritten, written);
                if written == STRIDE_BYTES {
                    start_writeback(file, position, written);
                }
                position += written as u64;
            }
            Ok(())
        })
    }

    fn sync(&self) -> Io<()> {
        self.call(|file| file.sync_data())
    }

    fn length(&self) -> Io<u64> {
        self.call(|file| Ok(file.metadata()?.len()))
    }

    fn set_length(&self, length: u64) -> Io<()> {
        self.call(move |file| file.set_len(length))
    }

    fn allocate(&self, length: u64) -> Io<()> {
        let is_needless = self.0.mode == Mode::WriteDirect && self.0.is_in_memory;
        self.call(move |file| {
            // In memory it spares a write nothing, and would stall the file's writes while it gathers every page.
            if is_needless {
                return Ok(());
            }
            // XFS wants free space for the whole range, even for the blocks that the file has.
            let metadata = file.metadata()?;
            let has_holes = metadata.blocks() * 512 < metadata.len();
            let start = if has_holes { 0 } else { metadata.len() };
            if start < length {
                rustix::fs::fallocate(file, FallocateFlags::empty(), start, length - start)?;
            }
            Ok(())
        })
    }

    fn evict(&self) -> Io<()> {
        self.call(|file| Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?))
    }

    fn disable_readahead(&self) -> Io<()> {
        self.call(|file| Ok(rustix::fs::fadvise(file, 0, None, Advice::Random)?))
    }

    fn prefetch(&self, ranges: Vec<Range<u64>>) -> Io<()> {
        self.call(move |file| {
            for range in ranges.into_iter().filter(|it| !it.is_empty()) {
                rustix::fs::fadvise(
                    file,
                    range.start,
                    NonZeroU64::new(range.end - range.start),
                    Advice::WillNeed,
                )?;
            }
            Ok(())
        })
    }

    fn lock(&self) -> Io<()> {
        self.call(|file| Ok(file.try_lock()?))
    }
}

/// What to write in one call, at `position`. A long write is cut at multiples of the stride.
fn next_stride<'a>(slices: &'a [IoSlice], position: u64) -> Vec<IoSlice<'a>> {
    let is_long = slices.iter().map(|slice| slice.len()).sum::<usize>() > STRIDE_BYTES;
    let mut remaining_bytes = STRIDE_BYTES - if is_long { position as usize % STRIDE_BYTES } else { 0 };
    let cut = |slice: &'a IoSlice| {
        let bytes = slice.len().min(remaining_bytes);
        remaining_bytes -= bytes;
        (bytes > 0).then(|| IoSlice::new(&slice[..bytes]))
    };
    slices.iter().map_while(cut).collect()
}

/// Gives the disk one stride to get on with, while the next is copied. A failure is left for the next sync to report.
#[allow(unsafe_code)]
fn start_writeback(file: &fs::File, position: u64, bytes: usize) {
    // SAFETY: it takes no pointers, and the file is open.
    unsafe {
        libc::sync_file_range(file.as_raw_fd(), position as _, bytes as _, libc::SYNC_FILE_RANGE_WRITE)
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn direct_writes_of_any_size_read_back_from_any_position() {
        let (in_memory, on_disk) = (tempfile::tempdir_in("/dev/shm"), tempfile::tempdir_in("/var/tmp"));
        let dirs = [in_memory.unwrap(), on_disk.unwrap()];
        for (dir, blocks) in dirs.iter().flat_map(|dir| [1, 100, 10_000].map(|blocks| (dir, blocks))) {
            let whole: Bytes = (0..blocks * 4096).map(|at: usize| (at % 251) as u8).collect();
            let path = dir.path().join(blocks.to_string());
            let file = Linux.open(&path, Mode::WriteDirect).await.unwrap();
            let pieces = whole.chunks(blocks + 777).map(|piece| whole.slice_ref(piece));
            file.write_at(4096, pieces.collect()).await.unwrap();
            let file = Linux.open(&path, Mode::ReadDirect).await.unwrap();
            assert!(file.read_at(4096 + 5, whole.len()).await.unwrap() == whole[5..]);
            assert_eq!(file.read_at(4096 + 9, 3).await.unwrap(), whole[9..12]);
            assert!(file.read_at(1 << 40, 3).await.unwrap().is_empty());
        }
    }

    #[tokio::test]
    async fn a_write_lands_whole_however_its_pieces_lie_across_strides() {
        let dir = tempfile::tempdir().unwrap();
        // The kernel takes only 1,024 pieces in a call.
        let (tiny, mixed) = (vec![3; 5000], [0, 1, 700, 0, 4096].repeat(1000));
        let long = vec![STRIDE_BYTES - 1, 2, STRIDE_BYTES, 3 * STRIDE_BYTES + 5];
        for (nth, lengths) in [tiny, mixed, long, vec![STRIDE_BYTES], vec![0]].iter().enumerate() {
            for position in [0, 1, STRIDE_BYTES - 1, STRIDE_BYTES] {
                let whole: Bytes = (0..lengths.iter().sum()).map(|at: usize| (at % 251) as u8).collect();
                let mut rest = whole.clone();
                let pieces = lengths.iter().map(|length| rest.split_to(*length)).collect();
                let path = dir.path().join(format!("{nth}-{position}"));
                let file = Linux.open(&path, Mode::Create).await.unwrap();
                file.write_at(position as u64, pieces).await.unwrap();
                let written = fs::read(&path).unwrap();
                assert!(written.get(position..).unwrap_or_default() == whole, "case {nth}, at {position}");
            }
        }
    }
}
