//! A node's own ext4 on a loop device, which can lose power or fill up without harming anything else.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::FallocateFlags;
use rustix::mount::UnmountFlags;

use super::{sys, tool};

/// The image is sparse, and takes only what is written.
const IMAGE_BYTES: u64 = 64 << 30;
const BLOCK_BYTES: u64 = 4096;

pub struct Volume {
    pub image: PathBuf,
    pub root: PathBuf,
}

impl Volume {
    pub fn create(root: &Path) -> Result<Self> {
        let volume = Self { image: root.with_extension("ext4"), root: root.to_owned() };
        File::create_new(&volume.image)?.set_len(IMAGE_BYTES)?;
        fs::create_dir(root)?;
        let lazily = "lazy_itable_init=1,lazy_journal_init=1,nodiscard";
        let features = "^resize_inode,sparse_super2";
        tool::run("mkfs.ext4", &[&"-qm0", &"-i131072", &"-E", &lazily, &"-O", &features, &volume.image])?;
        volume.mount()?;
        Ok(volume)
    }

    /// Mounts the image. Its loop device is freed when it is unmounted.
    fn mount(&self) -> Result<()> {
        tool::run("mount", &[&"-t", &"ext4", &"-o", &"loop,noinit_itable", &self.image, &self.root])
    }

    /// Shuts the file system down without a flush, so that nothing more reaches the image.
    pub fn cut_power(&self) -> Result<()> {
        let dir = File::open(&self.root)?;
        // The call would stop any file system at all, the machine's own included.
        let device = dir.metadata()?.dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let backing = fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/loop/backing_file"));
        let ours = backing.is_ok_and(|backing| Path::new(backing.trim_end()) == self.image);
        ensure!(ours, "{} isn't on the lab's own loop device, so its power stays on", self.root.display());
        sys::shut_down_file_system(&dir).context("can't shut the file system down")
    }

    /// Replays the journal, as a boot would. The old file system must be wholly gone first, so this waits for
    /// any look that the lab itself is taking at it.
    pub fn restore_power(&self) -> Result<()> {
        for _ in 0..500 {
            match rustix::mount::unmount(&self.root, UnmountFlags::empty()) {
                Err(rustix::io::Errno::BUSY) => std::thread::sleep(std::time::Duration::from_millis(10)),
                unmounted => return unmounted.map_err(Into::into).and_then(|()| self.mount()),
            }
        }
        anyhow::bail!("{} is still in use", self.root.display())
    }

    /// Takes every free block.
    pub fn fill(&self) -> Result<()> {
        let filler = File::options().create(true).append(true).open(self.filler())?;
        let mut piece = IMAGE_BYTES;
        while piece >= BLOCK_BYTES {
            match rustix::fs::fallocate(&filler, FallocateFlags::empty(), filler.metadata()?.len(), piece) {
                Err(rustix::io::Errno::NOSPC) => piece /= 16,
                other => other?,
            }
        }
        Ok(())
    }

    /// Undoes [`fill`](Self::fill). A power cut may already have lost the filler file.
    pub fn make_room(&self) {
        _ = fs::remove_file(self.filler());
    }

    fn filler(&self) -> PathBuf {
        self.root.join("filler")
    }
}
