//! The shim's disk faults, shown on ordinary programs, which reach the disk by other calls than Tallyfs does.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use tallyfs_lab::faults::directories::lose_unsynced;
use tallyfs_lab::rig::shim::{self, Knob, Knobs};

struct Disk {
    knobs: Knobs,
    dir: PathBuf,
    log: PathBuf,
    _root: tempfile::TempDir,
}

impl Disk {
    /// A data directory with one file of 16 KiB. Another file lies outside it.
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let path = |name| root.path().canonicalize().unwrap().join(name);
        let (dir, log) = (path("disk"), path("log"));
        let mut knobs = Knobs::create(&shim::install(root.path()).unwrap(), &path("knobs")).unwrap();
        knobs.set_disk(&dir);
        knobs.set_directory_log(&log);
        fs::create_dir(&dir).unwrap();
        fs::write(dir.join("file"), [b'x'; 16 << 10]).unwrap();
        fs::write(path("disk2"), "another disk").unwrap();
        Self { knobs, dir, log, _root: root }
    }

    /// A program that is handed the file, already open, as its standard input.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", line]).current_dir(self.dir.parent().unwrap()).envs(self.knobs.env.clone());
        let file = fs::File::options().read(true).write(true).open(self.dir.join("file")).unwrap();
        command.stdin(file).stdout(Stdio::null()).stderr(Stdio::null());
        command
    }

    fn succeeds(&self, line: &str) -> bool {
        self.command(line).status().unwrap().success()
    }
}

#[test]
fn no_call_to_a_hung_disk_returns_until_the_hang_ends() {
    let disk = Disk::new();
    let by_path = ["cat disk/file", "ls disk", "mkdir disk/a", "mv disk/a disk/b", "rmdir disk/b"];
    for line in by_path.into_iter().chain(["dd", "echo y >&0"]) {
        let hung_before = disk.knobs.get(Knob::CallsHung);
        disk.knobs.set(Knob::Hung, 1);
        let mut child = disk.command(line).spawn().unwrap();
        while disk.knobs.get(Knob::CallsHung) == hung_before {
            assert!(child.try_wait().unwrap().is_none(), "`{line}` went round the shim");
            std::thread::sleep(Duration::from_millis(1));
        }
        assert!(disk.succeeds("cat disk2"));
        assert!(child.try_wait().unwrap().is_none(), "`{line}` returned");
        disk.knobs.set(Knob::Hung, 0);
        assert!(child.wait().unwrap().success(), "{line}");
    }
}

#[test]
fn a_bad_sector_fails_the_reads_that_take_it_in_until_it_is_written() {
    let disk = Disk::new();
    let inode = disk.dir.join("file").metadata().unwrap().ino();
    disk.knobs.add_bad_sector(inode, 5000).unwrap();
    let reads = |sector: u32| disk.succeeds(&format!("dd skip={sector} count=1"));
    assert_eq!([8, 9, 10].map(reads), [true, false, true]);
    assert!(disk.succeeds("mv disk/file disk/moved && ! dd if=disk/moved && mv disk/moved disk/file"));

    let write = |block: u32| {
        format!("dd if=/dev/zero of=disk/file bs=4k seek={block} count=1 conv=notrunc oflag=dsync")
    };
    assert!(disk.succeeds(&write(0)) && !reads(9));
    assert!(disk.succeeds(&write(1)) && reads(9));
    assert_eq!(disk.knobs.bad_sectors_of(&disk.dir.join("file").metadata().unwrap()), []);
}

#[test]
fn a_file_counts_as_damaged_exactly_when_reading_it_fails() {
    let disk = Disk::new();
    let file = fs::File::options().write(true).open(disk.dir.join("file")).unwrap();
    disk.knobs.add_bad_sector(file.metadata().unwrap().ino(), 5000).unwrap();
    for (length, is_readable) in [(5001, false), (4609, false), (4608, true)] {
        file.set_len(length).unwrap();
        assert_eq!(disk.succeeds("dd"), is_readable, "at {length} bytes");
        assert_eq!(disk.knobs.bad_sectors_of(&file.metadata().unwrap()).is_empty(), is_readable);
    }
}

#[test]
fn a_power_cut_loses_the_names_whose_directories_were_not_synced() {
    let disk = Disk::new();
    let synced =
        "mkdir disk/a disk/b && sync disk && echo 1 >disk/a/kept && echo 2 >disk/a/old && sync disk/a";
    let unsynced =
        "echo 3 >disk/a/new && sync disk/a/new && mv disk/a/old disk/a/kept && mkdir disk/c && sync disk/b";
    assert!(disk.succeeds(synced) && disk.succeeds(unsynced));
    assert_eq!(lose_unsynced(&disk.log, &disk.dir).unwrap(), 3);
    let read = |name: &str| fs::read_to_string(disk.dir.join(name)).unwrap_or_default();
    assert_eq!(["a/kept", "a/old", "a/new"].map(read), ["1\n", "2\n", ""]);
    assert!(disk.dir.join("b").exists() && !disk.dir.join("c").exists());
}
