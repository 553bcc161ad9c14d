//! A disk with a file system that promises no more than POSIX does.

pub(crate) mod calls;
mod contents;
mod directories;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{iter, mem};

use parking_lot::Mutex;

pub(crate) use self::calls::DiskAccess;
pub use self::contents::SECTOR_BYTES;
use self::contents::{Contents, Inode};
use self::directories::{Directories, Node, Tree, children, children_from, key, parent};
use crate::timeline::Timeline;

const UNLIMITED_BYTES: u64 = 1 << 40;

/// One disk, as the driver sees it. Paths are those that the machine's process uses.
#[derive(Clone)]
pub struct Volume(Arc<Mutex<State>>);

struct State {
    timeline: Arc<Timeline>,
    mount_point: String,
    directories: Directories,
    latency: DiskLatency,
    capacity_bytes: Option<u64>,
    copies_on_write: bool,
    failing_syncs: u64,
    failing_writes: u64,
    failing_reads: u64,
    is_out_of_descriptors: bool,
    inodes_max: Option<usize>,
    /// A read fetches whole sectors of this size.
    sector_bytes: usize,
    syncs: u64,
    hang: Option<Hang>,
    hung_calls: Vec<HungCall>,
    read_bytes_per_second: Option<u64>,
    write_bytes_per_second: Option<u64>,
    /// The true time at which the reads and writes that have begun will all have been transferred.
    transfers_end_at: Arc<Mutex<Duration>>,
    seek_time: Duration,
    /// When the last sync in that queue begins and ends, if syncs are shared.
    last_shared_sync: Option<Range<Duration>>,
    /// The file that was last read or written, and the range in it.
    head: (Weak<Mutex<Contents>>, RangeInclusive<usize>),
    reads: u64,
    bytes_read: u64,
    bad_sector_errors: u64,
}

/// What remains of a call that hangs: to take effect, and to return.
type HungCall = Box<dyn FnOnce(&mut State) + Send>;

/// Which calls to a hung disk never return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hang {
    /// The device is stuck, and the page cache still takes writes and serves reads.
    Syncs,
    /// The file system is stuck too.
    AllCalls,
}

/// How long calls take.
#[derive(Clone, Debug)]
pub struct DiskLatency {
    pub call: RangeInclusive<Duration>,
    pub sync: RangeInclusive<Duration>,
}

impl Default for DiskLatency {
    fn default() -> Self {
        Self {
            call: Duration::from_micros(5)..=Duration::from_micros(200),
            sync: Duration::from_micros(200)..=Duration::from_millis(4),
        }
    }
}

/// What a disk durably held at one moment. A directory has no bytes.
#[derive(Clone)]
pub struct Image(pub BTreeMap<String, Option<Vec<u8>>>);

impl Volume {
    pub(crate) fn new(timeline: Arc<Timeline>, mount_point: &Path) -> Self {
        let mount_point = key(mount_point);
        Self(Arc::new(Mutex::new(State {
            timeline,
            directories: Directories::holding(empty_tree(&mount_point)),
            mount_point,
            latency: DiskLatency::default(),
            capacity_bytes: None,
            copies_on_write: false,
            failing_syncs: 0,
            failing_writes: 0,
            failing_reads: 0,
            is_out_of_descriptors: false,
            inodes_max: None,
            sector_bytes: SECTOR_BYTES,
            syncs: 0,
            hang: None,
            hung_calls: Vec::new(),
            read_bytes_per_second: None,
            write_bytes_per_second: None,
            transfers_end_at: Arc::default(),
            seek_time: Duration::ZERO,
            last_shared_sync: None,
            head: (Weak::new(), 0..=0),
            reads: 0,
            bytes_read: 0,
            bad_sector_errors: 0,
        })))
    }

    pub fn set_latency(&self, latency: DiskLatency) {
        self.0.lock().latency = latency;
    }

    /// Writes that would take the files past this fail with `StorageFull`. A hole takes no space. `None` is no limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// From now on a file can be created only in place of one that has been removed.
    pub fn use_up_inodes(&self) {
        let state = &mut *self.0.lock();
        state.inodes_max = Some(state.directories.cached.len());
    }

    /// From now on a write needs as much free space as it has bytes, even over blocks that its file holds.
    pub fn copy_on_write(&self) {
        self.0.lock().copies_on_write = true;
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Fails the next `count` syncs, of files or directories. What they covered reads back until it is evicted.
    pub fn fail_syncs(&self, count: u64) {
        self.0.lock().failing_syncs = count;
    }

    /// Fails the next `count` writes, each after some of its bytes.
    pub fn fail_writes(&self, count: u64) {
        self.0.lock().failing_writes = count;
    }

    pub fn fail_reads(&self, count: u64) {
        self.0.lock().failing_reads = count;
    }

    /// While this is set, no file can be opened.
    pub fn set_out_of_descriptors(&self, is_out: bool) {
        self.0.lock().is_out_of_descriptors = is_out;
    }

    /// Has a bad sector fail every read within the same block of this size, as it does on a real machine.
    pub fn set_sector_bytes(&self, bytes: usize) {
        self.0.lock().sector_bytes = bytes;
    }

    /// Calls neither return nor take effect until [`end_hang`](Self::end_hang), including those that have begun.
    /// The hang outlasts crashes and power cuts.
    pub fn hang(&self, hang: Hang) {
        self.0.lock().hang = Some(hang);
    }

    /// The calls that hung return now, if their process still lives.
    pub fn end_hang(&self) {
        let state = &mut *self.0.lock();
        state.hang = None;
        mem::take(&mut state.hung_calls).into_iter().for_each(|finish| finish(state));
    }

    pub fn is_hung(&self) -> bool {
        self.0.lock().hang.is_some()
    }

    /// How many calls of the machine's process are hanging.
    pub fn hung_calls(&self) -> usize {
        self.0.lock().hung_calls.len()
    }

    /// Makes the 512-byte sector at `position` fail every read that touches it, as if it had left the page cache.
    /// False if the file has no such byte.
    ///
    /// The sector is good again once it is written whole or cut off the file. A write to part of it fails.
    pub fn make_bad_sector(&self, path: impl AsRef<Path>, position: usize) -> bool {
        let Ok(inode) = self.0.lock().directories.file(&key(path.as_ref())) else { return false };
        let mut contents = inode.lock();
        let exists = position < contents.cached.len();
        if exists {
            contents.bad_sectors.insert(position / SECTOR_BYTES);
        }
        exists
    }

    /// Every bad sector reads again, with the bytes that it had.
    pub fn clear_bad_sectors(&self) {
        let state = self.0.lock();
        let all = files(&state.directories.cached).chain(files(&state.directories.durable));
        all.for_each(|(_, inode)| inode.lock().bad_sectors.clear());
    }

    pub fn has_bad_sector(&self, path: impl AsRef<Path>) -> bool {
        let inode = self.0.lock().directories.file(&key(path.as_ref()));
        inode.is_ok_and(|inode| !inode.lock().bad_sectors.is_empty())
    }

    pub fn has_bad_sector_in(&self, path: impl AsRef<Path>, positions: Range<usize>) -> bool {
        let inode = self.0.lock().directories.file(&key(path.as_ref()));
        inode.is_ok_and(|inode| inode.lock().has_bad_sector_in(positions))
    }

    /// How many reads and writes a bad sector has failed.
    pub fn bad_sector_errors(&self) -> u64 {
        self.0.lock().bad_sector_errors
    }

    /// All reads share this rate, first come first served, and the page cache doesn't help them. `None` is no limit.
    pub fn set_read_rate(&self, bytes_per_second: Option<u64>) {
        self.0.lock().read_bytes_per_second = bytes_per_second;
    }

    /// Has writes at this rate, and syncs, take the drive's time too, in one queue with the reads.
    /// A write that the page cache takes doesn't wait for that queue.
    pub fn set_write_rate(&self, bytes_per_second: Option<u64>) {
        self.0.lock().write_bytes_per_second = bytes_per_second;
    }

    /// Puts its transfers and syncs in one queue with those of `other`, as if both were partitions of one drive.
    pub fn share_drive_with(&self, other: &Self) {
        let queue = other.0.lock().transfers_end_at.clone();
        self.0.lock().transfers_end_at = queue;
    }

    /// Makes it a spinning disk. A read, or a write at a limited rate, takes the drive this long to begin, unless it follows on from the last one or
    /// begins within it.
    pub fn set_seek_time(&self, time: Duration) {
        self.0.lock().seek_time = time;
    }

    /// Lets a sync share the one before it, if that is last in the drive's queue and has yet to begin, as Linux does.
    pub fn share_syncs(&self) {
        self.0.lock().last_shared_sync = Some(Range::default());
    }

    /// How many reads have succeeded.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// How many bytes reads have returned, whether or not anyone still waited for them.
    pub fn bytes_read(&self) -> u64 {
        self.0.lock().bytes_read
    }

    /// How many syncs have ended, of files or directories.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    pub fn wipe(&self) {
        let mut state = self.0.lock();
        state.directories = Directories::holding(empty_tree(&state.mount_point));
    }

    /// Removes a directory with all that is in it, as another program might.
    pub fn remove_tree(&self, dir: impl AsRef<Path>) {
        let (directories, dir) = (&mut self.0.lock().directories, key(dir.as_ref()));
        let paths: Vec<_> =
            directories.cached.keys().filter(|it| Path::new(it).starts_with(&dir)).cloned().collect();
        for path in paths.into_iter().rev() {
            directories.change(Some(path), None).expect("it links nothing");
        }
    }

    pub fn image(&self) -> Image {
        let mut directories = Directories::holding(self.0.lock().directories.durable.clone());
        directories.cut_power(|| false);
        let bytes = |node| inode(&node).map(|inode| inode.lock().durable.clone());
        Image(directories.durable.into_iter().map(|(path, node)| (path, bytes(node))).collect())
    }

    /// Puts each of two disks where the other is mounted. What wasn't synced is lost.
    pub fn swap_with(&self, other: &Self) {
        let moved = |from: &Self, to: &Self| {
            let old = from.0.lock().mount_point.clone();
            let new = to.0.lock().mount_point.clone();
            Image(from.image().0.into_iter().map(|(path, it)| (path.replacen(&old, &new, 1), it)).collect())
        };
        let ours = moved(self, other);
        self.restore(&moved(other, self));
        other.restore(&ours);
    }

    pub fn restore(&self, image: &Image) {
        let node = |bytes: Option<Vec<u8>>| {
            bytes.map_or(Node::Directory, |bytes| Node::File(Contents::holding(bytes)))
        };
        let tree = image.0.iter().map(|(path, bytes)| (path.clone(), node(bytes.clone())));
        self.0.lock().directories = Directories::holding(tree.collect());
    }

    /// Every file that a process would find, with its length.
    pub fn files(&self) -> Vec<(PathBuf, usize)> {
        let state = self.0.lock();
        files(&state.directories.cached)
            .map(|(path, inode)| (path.into(), inode.lock().cached.len()))
            .collect()
    }

    /// What a process would read.
    pub fn read(&self, path: impl AsRef<Path>) -> Option<Vec<u8>> {
        Some(self.0.lock().directories.file(&key(path.as_ref())).ok()?.lock().cached.clone())
    }

    /// Looks at what is sure to outlast a power cut, if the file's name is.
    pub fn with_durable<T>(&self, path: impl AsRef<Path>, look: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let state = self.0.lock();
        Some(look(&inode(state.directories.durable.get(&key(path.as_ref()))?)?.lock().durable))
    }

    /// What `parse` makes of each name that a process would find in a directory.
    pub fn names<T>(&self, dir: impl AsRef<Path>, parse: impl Fn(&str) -> Option<T>) -> Vec<T> {
        self.names_from(dir, "", parse)
    }

    /// The same for those that begin with `start`.
    pub fn names_from<T>(
        &self,
        dir: impl AsRef<Path>,
        start: &str,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Vec<T> {
        let state = self.0.lock();
        children_from(&state.directories.cached, &key(dir.as_ref()), start)
            .filter_map(|(name, _)| parse(name))
            .collect()
    }

    /// Like [`names`](Self::names), for those that are sure to outlast a power cut.
    pub fn durable_names<T>(&self, dir: impl AsRef<Path>, parse: impl Fn(&str) -> Option<T>) -> Vec<T> {
        let state = self.0.lock();
        children(&state.directories.durable, &key(dir.as_ref())).filter_map(|(name, _)| parse(name)).collect()
    }

    /// Whether `test` holds for the path and durable bytes of any file whose name is durable.
    pub fn any_durable(&self, mut test: impl FnMut(&str, &[u8]) -> bool) -> bool {
        files(&self.0.lock().directories.durable).any(|(path, inode)| test(path, &inode.lock().durable))
    }

    /// Flips a bit on the disk. The page cache hides that until [`evict`](Self::evict), or a power cut.
    pub fn rot(&self, path: impl AsRef<Path>, position: usize) -> bool {
        let state = self.0.lock();
        let Ok(inode) = state.directories.file(&key(path.as_ref())) else { return false };
        inode
            .lock()
            .durable
            .get_mut(position)
            .map(|byte| *byte ^= 1 << state.timeline.random.below(8))
            .is_some()
    }

    /// Leaves the sector that has this byte as if no write had ever reached it. Returns whether the disk has the byte.
    pub fn zero_sector(&self, path: impl AsRef<Path>, position: usize) -> bool {
        self.set_sector(path, position, &[0; SECTOR_BYTES])
    }

    /// Like [`zero_sector`](Self::zero_sector), but it leaves these bytes there.
    pub fn set_sector(&self, path: impl AsRef<Path>, position: usize, bytes: &[u8]) -> bool {
        let Ok(inode) = self.0.lock().directories.file(&key(path.as_ref())) else { return false };
        let mut contents = inode.lock();
        let sector = contents.durable.chunks_mut(SECTOR_BYTES).nth(position / SECTOR_BYTES);
        let is_there = sector.map(|sector| sector.copy_from_slice(&bytes[..sector.len()])).is_some();
        contents.evict();
        is_there
    }

    /// Drops every clean page from the page cache.
    pub fn evict(&self) {
        files(&self.0.lock().directories.cached).for_each(|(_, inode)| inode.lock().evict());
    }

    /// Drops the calls that hang, which refer to this disk and would keep it in memory after the run.
    pub(crate) fn abandon_hung_calls(&self) {
        let _calls = mem::take(&mut self.0.lock().hung_calls);
    }

    pub(crate) fn cut_power(&self) {
        let mut state = self.0.lock();
        let random = state.timeline.random.clone();
        let thirds_kept = random.below(4);
        state.directories.cut_power(|| random.below(3) < thirds_kept);
        files(&state.directories.durable).for_each(|(_, inode)| inode.lock().cut_power(&random));
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        files(&self.directories.cached)
            .map(|(_, inode)| inode.lock().allocated_bytes(0..usize::MAX) as u64)
            .sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(UNLIMITED_BYTES, |capacity| capacity.saturating_sub(self.used_bytes()))
    }
}

fn empty_tree(mount_point: &str) -> Tree {
    let above = iter::successors(Some(mount_point), |path| (!path.is_empty()).then(|| parent(path)));
    above.map(|path| (path.to_owned(), Node::Directory)).collect()
}

fn inode(node: &Node) -> Option<&Inode> {
    match node {
        Node::File(inode) => Some(inode),
        Node::Directory => None,
    }
}

fn files(tree: &Tree) -> impl Iterator<Item = (&String, &Inode)> {
    tree.iter().filter_map(|(path, node)| Some((path, inode(node)?)))
}
