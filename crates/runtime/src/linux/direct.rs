//! Reads and writes that bypass the page cache, and the aligned buffers that they need.

use std::fs;
use std::io::{self, IoSlice, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{LazyLock, Mutex};

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use rustix::fs::{AtFlags, StatxFlags};
use rustix::io::retry_on_intr;

use super::huge_pages::{self, HUGE_PAGE_BYTES};
use crate::disk::{BLOCK_BYTES, Mode};

/// Only the part of a buffer that has been used takes memory.
const BUFFER_BYTES: usize = 32 << 20;
/// A shorter write uses ordinary pages, so a server that is never busy holds no huge page.
const HUGE_WRITE_BYTES_MIN: usize = 320 << 10;

/// From 4 KiB pages, a long direct write becomes many requests, and is slower than one through the page cache.
static HAS_HUGE_PAGES: LazyLock<bool> = LazyLock::new(|| {
    fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").is_ok_and(|it| !it.contains("[never]"))
});

/// The buffer that was used last is used next, since the processor may still have it cached.
static BUFFERS: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());

/// Opens a file with the flags that `mode` needs, and says whether it got `O_DIRECT`.
pub fn open(options: &mut fs::OpenOptions, path: &Path, mode: Mode) -> io::Result<(fs::File, bool)> {
    let writes_blocks = matches!(mode, Mode::WriteDirect | Mode::WriteThrough);
    if mode == Mode::ReadDirect || writes_blocks && *HAS_HUGE_PAGES {
        let flags = if mode == Mode::WriteDirect { libc::O_DSYNC } else { 0 };
        match options.custom_flags(flags | libc::O_DIRECT).open(path) {
            // Not every file system has it.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
            Ok(file) if !is_direct(alignment_of(&file)) => {}
            opened => return Ok((opened?, true)),
        }
    }
    // Only a sync takes a write through the page cache to the drive.
    let flags = if writes_blocks { libc::O_DSYNC } else { 0 };
    Ok((options.custom_flags(flags).open(path)?, false))
}

/// The alignment that direct IO needs, or 0 if the file has none. Not every kernel or file system says.
fn alignment_of(file: &fs::File) -> Option<u32> {
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    let has_said = StatxFlags::from_bits_retain(status.stx_mask).contains(StatxFlags::DIOALIGN);
    has_said.then_some(status.stx_dio_offset_align.max(status.stx_dio_mem_align))
}

/// ext4 takes `O_DIRECT` and still uses the page cache, for a file that is encrypted in software or whose data is journalled.
fn is_direct(alignment: Option<u32>) -> bool {
    alignment.is_none_or(|bytes| (1..=BLOCK_BYTES as u32).contains(&bytes))
}

/// Without transparent huge pages, a disk's log is written through the page cache, one write at a time.
pub fn has_huge_pages() -> bool {
    *HAS_HUGE_PAGES
}

pub fn read(file: &fs::File, position: u64, length: usize) -> io::Result<Bytes> {
    let skipped = position as usize % BLOCK_BYTES;
    let wanted = (skipped + length).next_multiple_of(BLOCK_BYTES);
    let mut buffer = vec![0; wanted + BLOCK_BYTES];
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
    let mut filled = 0;
    // A read that ends inside a block has met the end of the file.
    while filled < wanted && filled.is_multiple_of(BLOCK_BYTES) {
        match file
            .read_at(&mut buffer[start + filled..start + wanted], position - skipped as u64 + filled as u64)
        {
            Ok(0) => break,
            Ok(bytes) => filled += bytes,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(Bytes::from(buffer).slice(start + skipped.min(filled)..start + filled.min(skipped + length)))
}

/// Writes all the pieces in one call, from where they lie. Only a drive needs them aligned.
pub fn write_unaligned(file: &fs::File, mut position: u64, pieces: &[Bytes]) -> io::Result<()> {
    if pieces.len() > libc::UIO_MAXIOV as usize {
        return write(file, position, pieces);
    }
    let mut slices = Vec::from_iter(pieces.iter().filter(|it| !it.is_empty()).map(|it| IoSlice::new(it)));
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        let written = retry_on_intr(|| rustix::io::pwritev(file, unwritten, position))?;
        if written == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut unwritten, written);
        position += written as u64;
    }
    Ok(())
}

/// Gathers the pieces in an aligned buffer, and writes that.
pub fn write(file: &fs::File, position: u64, pieces: &[Bytes]) -> io::Result<()> {
    let length: usize = pieces.iter().map(Bytes::len).sum();
    if length < HUGE_WRITE_BYTES_MIN {
        let mut buffer: Vec<u8> = Vec::with_capacity(length + BLOCK_BYTES);
        let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        buffer.resize(start, 0);
        pieces.iter().for_each(|piece| buffer.extend_from_slice(piece));
        return file.write_all_at(&buffer[start..], position);
    }
    let spare = BUFFERS.lock().expect("no holder panics").pop();
    let mut buffer = spare.map_or_else(map_huge_pages, Ok)?;
    let start = buffer.as_ptr().align_offset(HUGE_PAGE_BYTES);
    let written = write_through(&mut buffer[start..][..BUFFER_BYTES], file, position, pieces);
    BUFFERS.lock().expect("no holder panics").push(buffer);
    written
}

/// Unmaps the buffers that no write is using. The next long write maps a new one.
pub fn release_buffers() {
    let _unmapped = std::mem::take(&mut *BUFFERS.lock().expect("no holder panics"));
}

/// Gathers the pieces in `buffer`, and writes it each time that it fills.
fn write_through(buffer: &mut [u8], file: &fs::File, mut position: u64, pieces: &[Bytes]) -> io::Result<()> {
    let mut filled = 0;
    for mut piece in pieces.iter().map(|piece| &piece[..]) {
        while !piece.is_empty() {
            if filled == buffer.len() {
                file.write_all_at(buffer, position)?;
                position += filled as u64;
                filled = 0;
            }
            filled += piece.read(&mut buffer[filled..])?;
        }
    }
    file.write_all_at(&buffer[..filled], position)
}

fn map_huge_pages() -> io::Result<MmapMut> {
    huge_pages::allow();
    let buffer = MmapMut::map_anon(BUFFER_BYTES + HUGE_PAGE_BYTES)?;
    // Without them the write is only slower.
    let _ = buffer.advise(Advice::HugePage);
    Ok(buffer)
}

#[test]
fn a_file_is_direct_unless_the_kernel_says_otherwise() {
    assert_eq!([None, Some(512), Some(4096)].map(is_direct), [true; 3]);
    assert_eq!([Some(0), Some(8192)].map(is_direct), [false; 2]);
}
