//! The shim's model of a disk, and its faults on direct and synchronous writes. Each test runs in a copy of this program
//! that has the shim loaded, and makes the calls that Tallyfs makes. It judges what was charged, and not how long
//! anything took.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use libc::{O_DIRECT, O_DSYNC};
use memmap2::MmapMut;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, fdatasync};
use rustix::io::Errno;
use tallyfs_lab::rig::network;
use tallyfs_lab::rig::shim::{self, Knob, Knobs};
use tallyfs_lab::rig::volume::Volume;

const PAGE: u64 = 4096;
/// What a page, a sync and a seek cost, so that a total in microseconds shows how many there were of each.
const PAGE_US: i64 = 1;
const SYNC_US: i64 = 1_000;
const SEEK_US: i64 = 10_000;

struct Disk {
    knobs: Knobs,
    dir: PathBuf,
}

/// Gives `None` after running the calling test again under the shim, and the disk in that second run.
fn under_shim() -> Option<Disk> {
    let knobs_in = |root: &Path| Knobs::create(&root.join("shim.so"), &root.join("knobs")).unwrap();
    if let Some(dir) = std::env::var_os("TALLYFS_LAB_DISK").map(PathBuf::from) {
        let knobs = knobs_in(dir.parent().unwrap());
        knobs.set(Knob::BytesPerSecond, PAGE as i64 * 1_000_000 / PAGE_US);
        knobs.set(Knob::SyncNs, SYNC_US * 1000);
        knobs.set(Knob::SeekNs, SEEK_US * 1000);
        return Some(Disk { knobs, dir });
    }
    let scratch = tempfile::tempdir().unwrap();
    let root = scratch.path().canonicalize().unwrap();
    shim::install(&root).unwrap();
    let mut knobs = knobs_in(&root);
    knobs.set_disk(&root.join("disk"));
    knobs.set_skipped_paths(&root.join("disk/skipped*"));
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap()]).envs(knobs.env.clone());
    assert!(again.status().unwrap().success());
    assert_eq!(knobs.get(Knob::SeekNs), SEEK_US * 1000, "the test didn't run");
    None
}

impl Disk {
    fn open(&self, name: &str, flags: i32) -> File {
        fs::create_dir_all(&self.dir).unwrap();
        let mut options = File::options();
        options.read(true).write(true).create(true).custom_flags(flags).open(self.dir.join(name)).unwrap()
    }

    /// A file of 256 pages, none of which is cached.
    fn cold_file(&self) -> File {
        write(&self.open("cold", O_DIRECT | O_DSYNC), 0, 256).unwrap();
        self.open("cold", 0)
    }

    fn cost_us<T>(&self, calls: impl FnOnce() -> Result<T, Errno>) -> i64 {
        let before = self.knobs.get(Knob::BusyNs);
        calls().unwrap();
        (self.knobs.get(Knob::BusyNs) - before) / 1000
    }

    /// Gives the disk a file system of its own, or `None` without root.
    fn volume(&self) -> Option<Volume> {
        if !rustix::process::geteuid().is_root() {
            assert!(std::env::var_os("CI").is_none(), "this test needs root");
            _ = std::io::stderr().write_all(b"SKIPPED: a volume needs root\n");
            return None;
        }
        network::isolate().unwrap();
        Some(Volume::create(&self.dir).unwrap())
    }
}

fn write(file: &File, page: u64, pages: u64) -> Result<usize, Errno> {
    let mut aligned = MmapMut::map_anon((pages * PAGE) as usize).unwrap();
    aligned.fill(b'x');
    match aligned.split_at(PAGE as usize) {
        (whole, []) => rustix::io::pwrite(file, whole, page * PAGE),
        (first, rest) => rustix::io::pwritev(file, &[IoSlice::new(first), IoSlice::new(rest)], page * PAGE),
    }
}

fn read(file: &File, page: u64, pages: u64) -> Result<usize, Errno> {
    rustix::io::pread(file, &mut MmapMut::map_anon((pages * PAGE) as usize).unwrap()[..], page * PAGE)
}

#[test]
fn a_synchronous_write_costs_its_own_bytes_and_one_sync() {
    let Some(disk) = under_shim() else { return };
    assert_eq!(disk.cost_us(|| write(&disk.open("buffered", 0), 0, 100)), 0);
    for (name, flags, sync_us) in
        [("a", O_DIRECT | O_DSYNC, SYNC_US), ("b", O_DSYNC, SYNC_US), ("c", O_DIRECT, 0)]
    {
        let file = disk.open(name, flags);
        assert_eq!(disk.cost_us(|| write(&file, 0, 8)), SEEK_US + 8 * PAGE_US + sync_us);
        assert_eq!(disk.cost_us(|| write(&file, 8, 1)), PAGE_US + sync_us);
        assert_eq!(disk.cost_us(|| write(&file, 10, 1)), SEEK_US + PAGE_US + sync_us);
    }
}

#[test]
fn buffered_writes_cost_a_seek_for_each_run_of_the_file_that_is_synced() {
    let Some(disk) = under_shim() else { return };
    let files = ["a", "b"].map(|name| disk.open(name, 0));
    for page in [1, 0, 2, 200, 201] {
        files.iter().for_each(|file| _ = write(file, page, 1).unwrap());
    }
    assert_eq!(disk.cost_us(|| fdatasync(&files[0])), 2 * SEEK_US + 10 * PAGE_US + SYNC_US);
    write(&files[0], 202, 1).unwrap();
    assert_eq!(disk.cost_us(|| fdatasync(&files[0])), PAGE_US + SYNC_US);
    assert_eq!(disk.cost_us(|| fdatasync(&files[1])), 2 * SEEK_US + SYNC_US);
}

#[test]
fn a_read_costs_only_the_pages_that_a_real_cache_would_lack() {
    let Some(disk) = under_shim() else { return };
    let file = disk.cold_file();
    fadvise(&file, 0, None, Advice::Random).unwrap();
    let read_us = |page, pages| disk.cost_us(|| read(&file, page, pages));
    assert_eq!([read_us(60, 10), read_us(60, 10)], [SEEK_US + 10 * PAGE_US, 0]);
    assert_eq!(read_us(50, 30), 2 * SEEK_US + 20 * PAGE_US);
    assert_eq!(read_us(80, 1000), 176 * PAGE_US);

    let all_again_us = SEEK_US + 30 * PAGE_US;
    assert_eq!(disk.cost_us(|| read(&disk.open("cold", O_DIRECT), 50, 30)), all_again_us);
    write(&disk.open("cold", O_DIRECT), 50, 30).unwrap();
    assert_eq!(read_us(50, 30), all_again_us);
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    assert_eq!(read_us(50, 30), all_again_us);
    disk.knobs.drop_cache(false);
    assert_eq!(read_us(50, 30), all_again_us);
}

#[test]
fn a_prefetch_costs_its_pages_unless_reads_are_free() {
    let Some(disk) = under_shim() else { return };
    let file = disk.cold_file();
    let prefetch_us = |page: u64| {
        disk.cost_us(|| fadvise(&file, page * PAGE, (10 * PAGE).try_into().ok(), Advice::WillNeed))
    };
    assert_eq!(prefetch_us(60), SEEK_US + 10 * PAGE_US);
    disk.knobs.set(Knob::FreeReads, 1);
    assert_eq!(prefetch_us(100), 0);
}

#[test]
fn buffered_writes_stay_cached_until_they_are_synced_and_dropped() {
    let Some(disk) = under_shim() else { return };
    let file = disk.open("a", 0);
    write(&file, 0, 8).unwrap();
    disk.knobs.drop_cache(false);
    fdatasync(&file).unwrap();
    assert_eq!(disk.cost_us(|| read(&file, 0, 8)), 0);
    disk.knobs.drop_cache(false);
    assert_eq!(disk.cost_us(|| read(&file, 0, 8)), SEEK_US + 8 * PAGE_US);
}

#[test]
fn only_sequential_reads_read_ahead() {
    let Some(disk) = under_shim() else { return };
    let file = disk.cold_file();
    let read_us = |page| disk.cost_us(|| read(&file, page, 1));
    assert_eq!([100, 101, 102].map(read_us), [SEEK_US + PAGE_US, 33 * PAGE_US, 0]);
}

#[test]
fn reads_and_writes_wait_for_each_other() {
    let Some(disk) = under_shim() else { return };
    let (cold, log) = (disk.cold_file(), disk.open("log", O_DIRECT | O_DSYNC));
    disk.knobs.set(Knob::BytesPerSecond, 2560 * PAGE as i64);
    let began = Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(|| read(&cold, 0, 256).unwrap());
        write(&log, 0, 256).unwrap();
    });
    assert!(began.elapsed() >= Duration::from_millis(200));
}

#[test]
fn direct_writes_and_preallocation_hang_with_the_disk() {
    let Some(disk) = under_shim() else { return };
    let log = disk.open("log", O_DIRECT | O_DSYNC);
    disk.knobs.set(Knob::Hung, 1);
    std::thread::scope(|scope| {
        let calls = [
            scope.spawn(|| write(&log, 0, 2).map(drop)),
            scope.spawn(|| fallocate(&log, FallocateFlags::empty(), 0, PAGE)),
        ];
        while disk.knobs.get(Knob::CallsHung) < 2 && !calls.iter().any(|call| call.is_finished()) {
            std::thread::sleep(Duration::from_millis(1));
        }
        let has_returned = calls.each_ref().map(|call| call.is_finished());
        disk.knobs.set(Knob::Hung, 0);
        assert_eq!(has_returned, [false; 2]);
    });
}

#[test]
fn a_bad_sector_fails_direct_reads_until_it_is_written_or_punched_out() {
    let Some(disk) = under_shim() else { return };
    let inode = disk.cold_file().metadata().unwrap().ino();
    let file = disk.open("cold", O_DIRECT | O_DSYNC);
    [1, 3].into_iter().for_each(|page| _ = disk.knobs.add_bad_sector(inode, page * PAGE).unwrap());
    let readable = || [0, 1, 2, 3].map(|page| read(&file, page, 1) != Err(Errno::IO));
    fallocate(&file, FallocateFlags::empty(), 0, 4 * PAGE).unwrap();
    assert_eq!(readable(), [true, false, true, false]);
    write(&file, 1, 1).unwrap();
    assert_eq!(readable(), [true, true, true, false]);
    fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 3 * PAGE, PAGE).unwrap();
    assert_eq!(readable(), [true; 4]);
}

#[test]
fn a_power_cut_loses_a_synchronous_write_only_if_its_sync_was_skipped() {
    let Some(disk) = under_shim() else { return };
    let Some(volume) = disk.volume() else { return };
    let kinds = [
        ("direct", O_DIRECT | O_DSYNC),
        ("plain", O_DSYNC),
        ("skipped-direct", O_DIRECT | O_DSYNC),
        ("skipped-plain", O_DSYNC),
    ];
    for (name, flags) in kinds {
        let file = disk.open(name, flags);
        fallocate(&file, FallocateFlags::empty(), 0, 4 * PAGE).unwrap();
        file.sync_all().unwrap();
        disk.knobs.set(Knob::SkipSyncs, 1);
        write(&file, 0, 2).unwrap();
        disk.knobs.set(Knob::SkipSyncs, 0);
    }
    let is_there = |(name, _)| fs::read(disk.dir.join(name)).unwrap()[0] == b'x';
    assert_eq!(kinds.map(is_there), [true; 4]);
    volume.cut_power().unwrap();
    volume.restore_power().unwrap();
    assert_eq!(kinds.map(is_there), [true, true, false, false]);
}

#[test]
fn a_full_disk_takes_direct_writes_only_where_they_were_preallocated() {
    let Some(disk) = under_shim() else { return };
    let Some(volume) = disk.volume() else { return };
    let log = disk.open("log", O_DIRECT | O_DSYNC);
    fallocate(&log, FallocateFlags::empty(), 0, 4 * PAGE).unwrap();
    volume.fill().unwrap();
    assert_eq!(write(&log, 0, 4), Ok(4 * PAGE as usize));
    assert_eq!(write(&log, 4, 4), Err(Errno::NOSPC));
    assert_eq!(fallocate(&log, FallocateFlags::empty(), 4 * PAGE, 4 * PAGE), Err(Errno::NOSPC));
    volume.make_room();
    assert!(write(&log, 4, 4).is_ok());
}
