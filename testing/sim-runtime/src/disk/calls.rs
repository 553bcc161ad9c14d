//! A process's calls to a disk. Each takes effect at the moment that it returns.

use std::hash::BuildHasher;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use runtime::disk::{BLOCK_BYTES, Entry, File, Io, Mode, Space};
use rustc_hash::FxBuildHasher;
use tokio::sync::oneshot;

use super::contents::{Change, Covered, Inode};
use super::directories::{Node, children, key};
use super::{Hang, State, UNLIMITED_BYTES, Volume, inode};
use crate::process::LivenessFlag;

pub(crate) const EMFILE: i32 = 24;
const EIO: i32 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call {
    Read {
        bytes: usize,
    },
    Sync,
    /// The wait until the drive has taken a write, which makes nothing durable.
    WriteThrough,
    Other,
}

#[derive(Clone)]
pub(crate) struct DiskAccess {
    volume: Volume,
    liveness: LivenessFlag,
}

impl DiskAccess {
    pub fn new(volume: Volume, liveness: LivenessFlag) -> Self {
        Self { volume, liveness }
    }

    fn call<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&mut State) -> io::Result<T> + Send + 'static,
    ) -> Io<T> {
        Box::pin(self.clone().perform(Call::Other, effect))
    }

    /// Runs a call after its latency. Like a real call on its thread, this goes on once begun, even if its future is
    /// dropped.
    async fn perform<T: Send + 'static>(
        self,
        call: Call,
        effect: impl FnOnce(&mut State) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (timeline, ends_at) = {
            let mut state = self.volume.0.lock();
            (state.timeline.clone(), state.schedule_call(call))
        };
        let (done, result) = oneshot::channel();
        let volume = self.volume.clone();
        let finish = move |state: &mut State| {
            if !self.liveness.is_over() {
                let _ = done.send(effect(state));
            }
        };
        timeline.call_at(ends_at, move || {
            let state = &mut *volume.0.lock();
            match state.hang {
                Some(hang) if hang == Hang::AllCalls || matches!(call, Call::Sync | Call::WriteThrough) => {
                    state.hung_calls.push(Box::new(finish))
                }
                _ => finish(state),
            }
        });
        result.await.expect("a file is used only by the process that opened it")
    }

    pub fn open(&self, path: &Path, mode: Mode) -> Io<Arc<dyn File>> {
        let (access, path) = (self.clone(), key(path));
        self.call(move |state| {
            if state.is_out_of_descriptors {
                return Err(io::Error::from_raw_os_error(EMFILE));
            }
            if matches!(mode, Mode::Create | Mode::WriteDirect | Mode::WriteThrough)
                && !state.directories.cached.contains_key(&path)
            {
                if state.inodes_max.is_some_and(|max| state.directories.cached.len() >= max) {
                    return Err(ErrorKind::StorageFull.into());
                }
                state.directories.change(None, Some((path.clone(), Node::File(Inode::default()))))?;
            }
            let handle = Arc::new(access.liveness.clone());
            Ok(Arc::new(OpenFile { access, inode: state.directories.file(&path)?, mode, handle })
                as Arc<dyn File>)
        })
    }

    pub fn create_dir_all(&self, path: &Path) -> Io<()> {
        let path = key(path);
        self.call(move |state| {
            for end in path.match_indices('/').map(|(end, _)| end).chain([path.len()]) {
                if !state.directories.cached.contains_key(&path[..end]) {
                    state.directories.change(None, Some((path[..end].to_owned(), Node::Directory)))?;
                }
            }
            state.directories.expect_directory(&path)
        })
    }

    pub fn sync_dir(&self, path: &Path) -> Io<()> {
        let (access, path) = (self.clone(), key(path));
        Box::pin(async move {
            let up_to = access.volume.0.lock().directories.changes;
            let effect = move |state: &mut State| {
                state.directories.expect_directory(&path)?;
                state.syncs += 1;
                fail_if_due(&mut state.failing_syncs)?;
                state.directories.sync(&path, up_to);
                Ok(())
            };
            access.perform(Call::Sync, effect).await
        })
    }

    pub fn list(&self, dir: &Path) -> Io<Vec<Entry>> {
        let dir = key(dir);
        self.call(move |state| {
            state.directories.expect_directory(&dir)?;
            let entries = children(&state.directories.cached, &dir).map(|(name, node)| {
                let length = inode(node).map(|inode| inode.lock().cached.len() as u64);
                Entry { name: name.to_owned(), length: length.unwrap_or(0), is_dir: length.is_none() }
            });
            Ok(entries.collect())
        })
    }

    pub fn rename(&self, from: &Path, to: &Path) -> Io<()> {
        let (from, to) = (key(from), key(to));
        self.call(move |state| {
            let file = Node::File(state.directories.file(&from)?);
            state.directories.change(Some(from), Some((to, file)))
        })
    }

    pub fn hard_link(&self, file: &Path, link: &Path) -> Io<()> {
        let (file, link) = (key(file), key(link));
        self.call(move |state| {
            let file = Node::File(state.directories.file(&file)?);
            state.directories.change(None, Some((link, file)))
        })
    }

    pub fn remove(&self, file: &Path) -> Io<()> {
        let file = key(file);
        self.call(move |state| {
            state.directories.file(&file)?;
            state.directories.change(Some(file), None)
        })
    }

    pub fn space(&self) -> Io<Space> {
        self.call(|state| {
            Ok(Space {
                device: FxBuildHasher.hash_one(&state.mount_point),
                total_bytes: state.capacity_bytes.unwrap_or(UNLIMITED_BYTES),
                free_bytes: state.free_bytes(),
            })
        })
    }
}

impl State {
    /// When a call that begins now will end. Reads at a limited rate wait for the reads before them.
    fn schedule_call(&mut self, call: Call) -> Duration {
        let mut starts_at = self.timeline.now();
        if let (Call::Read { bytes }, Some(rate)) = (call, self.read_bytes_per_second) {
            starts_at = self.queue_transfer(bytes, rate);
        } else if call == Call::WriteThrough && self.write_bytes_per_second.is_some()
            || matches!(call, Call::Read { .. }) && !self.seek_time.is_zero()
        {
            starts_at = starts_at.max(*self.transfers_end_at.lock());
        }
        let latency = if call == Call::Sync { &self.latency.sync } else { &self.latency.call };
        let latency = self.timeline.random.time(latency.clone());
        if call == Call::Sync && self.write_bytes_per_second.is_some() {
            let may_share =
                |last: &Range<Duration>| starts_at < last.start && last.end == *self.transfers_end_at.lock();
            if !self.last_shared_sync.as_ref().is_some_and(may_share) {
                starts_at = starts_at.max(*self.transfers_end_at.lock());
                *self.transfers_end_at.lock() = starts_at + latency;
                self.last_shared_sync
                    .iter_mut()
                    .for_each(|last| *last = starts_at..*self.transfers_end_at.lock());
            }
            return *self.transfers_end_at.lock();
        }
        starts_at + latency
    }

    fn seek(&mut self, inode: &Inode, position: usize, bytes: usize) {
        let (file, range) =
            std::mem::replace(&mut self.head, (Arc::downgrade(inode), position..=position + bytes));
        if !(file.ptr_eq(&self.head.0) && range.contains(&position)) {
            self.occupy_drive(self.seek_time);
        }
    }

    /// Returns when the drive will have transferred these bytes, and all before them.
    fn queue_transfer(&mut self, bytes: usize, bytes_per_second: u64) -> Duration {
        self.occupy_drive(Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64))
    }

    fn occupy_drive(&mut self, time: Duration) -> Duration {
        let mut ends_at = self.transfers_end_at.lock();
        *ends_at = self.timeline.now().max(*ends_at) + time;
        *ends_at
    }
}

fn fail_if_due(failures_left: &mut u64) -> io::Result<()> {
    let Some(left) = failures_left.checked_sub(1) else { return Ok(()) };
    *failures_left = left;
    Err(io::Error::from_raw_os_error(EIO))
}

struct OpenFile {
    access: DiskAccess,
    inode: Inode,
    mode: Mode,
    /// What the file's lock refers to weakly, so that the lock is released when this handle is dropped.
    handle: Arc<LivenessFlag>,
}

impl OpenFile {
    fn change<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&mut State, Inode) -> io::Result<T> + Send + 'static,
    ) -> Io<T> {
        let (inode, mode) = (self.inode.clone(), self.mode);
        self.access.call(move |state| match mode {
            Mode::Read | Mode::ReadDirect => Err(ErrorKind::PermissionDenied.into()),
            Mode::Update | Mode::Create | Mode::WriteDirect | Mode::WriteThrough => effect(state, inode),
        })
    }

    /// Makes the changes that `covered` picks durable, or fails them.
    fn sync_changes(access: DiskAccess, inode: Inode, covered: Covered) -> Io<()> {
        Box::pin(access.perform(Call::Sync, move |state: &mut State| {
            state.syncs += 1;
            let outcome = fail_if_due(&mut state.failing_syncs);
            match outcome {
                Ok(()) => inode.lock().sync(covered),
                Err(_) => inode.lock().fail_sync(covered, &state.timeline.random),
            }
            outcome
        }))
    }
}

impl File for OpenFile {
    fn read_at(&self, position: u64, length: usize) -> Io<Bytes> {
        let (access, inode, position) = (self.access.clone(), self.inode.clone(), position as usize);
        let is_direct = self.mode == Mode::ReadDirect;
        Box::pin(async move {
            let bytes = inode.lock().within(position, length).len();
            access.volume.0.lock().seek(&inode, position, bytes);
            let effect = move |state: &mut State| {
                fail_if_due(&mut state.failing_reads)?;
                let contents = inode.lock();
                let range = contents.within(position, length);
                let start = range.start - range.start % state.sector_bytes;
                let fetched = start..range.end.next_multiple_of(state.sector_bytes);
                if !range.is_empty() && contents.has_bad_sector_in(fetched) {
                    state.bad_sector_errors += 1;
                    return Err(io::Error::from_raw_os_error(EIO));
                }
                state.reads += 1;
                state.bytes_read += range.len() as u64;
                Ok(if is_direct { contents.uncached(range) } else { contents.cached[range].to_vec() }.into())
            };
            access.perform(Call::Read { bytes }, effect).await
        })
    }

    fn sector_bytes(&self) -> usize {
        self.access.volume.0.lock().sector_bytes
    }

    fn write_at(&self, position: u64, pieces: Vec<Bytes>) -> Io<()> {
        let (mode, is_direct) = (self.mode, matches!(self.mode, Mode::WriteDirect | Mode::WriteThrough));
        let writing = self.change(move |state, inode| {
            let mut bytes = pieces.concat();
            let is_aligned = [position as usize, bytes.len()].iter().all(|it| it.is_multiple_of(BLOCK_BYTES));
            assert!(is_aligned || !is_direct, "a direct write is of whole blocks");
            if inode.lock().must_read_bad_sector_to_write(position as usize..position as usize + bytes.len())
            {
                state.bad_sector_errors += 1;
                return Err(io::Error::from_raw_os_error(EIO));
            }
            let held_bytes = inode.lock().allocated_bytes(position as usize..position as usize + bytes.len());
            let held_bytes = if state.copies_on_write { 0 } else { held_bytes };
            // A hole takes memory here, so no file may be longer than the disk.
            let longest =
                state.capacity_bytes.unwrap_or(UNLIMITED_BYTES).max(inode.lock().cached.len() as u64);
            let room =
                (state.free_bytes() as usize + held_bytes).min(longest.saturating_sub(position) as usize);
            let mut outcome = fail_if_due(&mut state.failing_writes);
            if outcome.is_err() {
                bytes.truncate(state.timeline.random.below(bytes.len()));
            }
            if bytes.len() > room {
                bytes.truncate(room);
                outcome = Err(ErrorKind::StorageFull.into());
            }
            if let Some(rate) = state.write_bytes_per_second {
                state.seek(&inode, position as usize, bytes.len());
                state.queue_transfer(bytes.len(), rate);
            }
            state.timeline.add_to_trace(FxBuildHasher.hash_one(&bytes));
            inode.lock().change(Change::Write { position: position as usize, bytes });
            outcome.map(|()| inode.lock().changes)
        });
        let (access, inode) = (self.access.clone(), self.inode.clone());
        Box::pin(async move {
            let number = writing.await?;
            match mode {
                Mode::WriteDirect => Self::sync_changes(access, inode, Covered::Only(number)).await,
                Mode::WriteThrough => access.perform(Call::WriteThrough, |_| Ok(())).await,
                _ => Ok(()),
            }
        })
    }

    fn sync(&self) -> Io<()> {
        let (access, inode) = (self.access.clone(), self.inode.clone());
        Box::pin(async move {
            let up_to = inode.lock().changes;
            Self::sync_changes(access, inode, Covered::UpTo(up_to)).await
        })
    }

    fn allocate(&self, length: u64) -> Io<()> {
        self.change(move |state, inode| {
            let more = length - inode.lock().allocated_bytes(0..length as usize) as u64;
            if more > state.free_bytes() {
                return Err(ErrorKind::StorageFull.into());
            }
            let mut contents = inode.lock();
            if length as usize > contents.cached.len() {
                contents.change(Change::SetLength(length as usize));
            }
            contents.fill_holes(0..length as usize);
            Ok(())
        })
    }

    fn length(&self) -> Io<u64> {
        let inode = self.inode.clone();
        self.access.call(move |_| Ok(inode.lock().cached.len() as u64))
    }

    fn set_length(&self, length: u64) -> Io<()> {
        self.change(move |_, inode| {
            inode.lock().change(Change::SetLength(length as usize));
            Ok(())
        })
    }

    fn evict(&self) -> Io<()> {
        let inode = self.inode.clone();
        self.access.call(move |_| {
            inode.lock().evict();
            Ok(())
        })
    }

    fn lock(&self) -> Io<()> {
        let (inode, handle) = (self.inode.clone(), Arc::downgrade(&self.handle));
        self.access.call(move |_| {
            let lock = &mut inode.lock().lock;
            let holder = lock.as_ref().filter(|holder| !holder.ptr_eq(&handle)).and_then(Weak::upgrade);
            if holder.is_some_and(|liveness| !liveness.is_over()) {
                return Err(ErrorKind::WouldBlock.into());
            }
            *lock = Some(handle);
            Ok(())
        })
    }
}
