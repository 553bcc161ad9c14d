//! The journal: a write-ahead log that lets the small appends of many replicas share one sync.
//!
//! The appends are written to their replicas' files, where readers find them, but it is a second copy in the journal
//! that is synced. The journal is a few files, its segments, which are filled in turn and used again. A segment is
//! freed only when every file that it has bytes for has been synced, and a start replays those that weren't.

mod checkpoint;
mod format;
mod holes;
mod incomplete_replay;
mod postponed_replay;
mod replay;
mod retry_replay;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::Handle;
use runtime::Instant;
use runtime::disk::{self, File, Mode};
use tokio::sync::Notify;

use self::format::{Bundle, PAGE_BYTES};
pub use self::format::{JournalEntry, journal_entries};
pub(crate) use self::replay::read_segments;
use crate::StoreError;
use crate::layout::{JOURNAL, SEGMENTS, segment_path};
use crate::store::Shared;

/// Syncing over old blocks takes less than half as long as syncing new ones. So a bundle this small, which is all
/// latency, writes zeros for the next few to land on if it has to lengthen its file.
const SMALL_BUNDLE_BYTES: usize = 32 << 10;
const ZEROS_AHEAD_BYTES: usize = 256 << 10;
const SEGMENT_BYTES_MIN: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct Journal {
    /// The segment being filled. Locked for the whole of a bundle, and before `state`.
    head: tokio::sync::Mutex<Option<Head>>,
    state: Mutex<State>,
    /// Held while segments are freed, or their files removed.
    retiring: tokio::sync::Mutex<()>,
    segment_begun: Notify,
    /// Locked while the kept segments are read.
    last_retry: tokio::sync::Mutex<Option<Arc<retry_replay::KeptEntries>>>,
}

#[derive(Default)]
struct State {
    /// The segments that a start would replay, oldest first.
    live: VecDeque<Segment>,
    /// Files that are blank for certain.
    spare: Vec<SegmentFile>,
    /// The replicas that live segments have bytes for, unless they have since been removed.
    borrowers: BTreeMap<Handle, Arc<Borrower>>,
    last_bundle: Option<Instant>,
    /// An earlier process's segments are still on the disk, which takes no writes until they have gone.
    is_replay_postponed: bool,
}

#[derive(Clone)]
struct SegmentFile {
    number: usize,
    file: Arc<dyn File>,
    length: u64,
}

struct Segment {
    file: SegmentFile,
    begun: Instant,
    filled_bytes: u64,
    /// It takes no more bundles.
    closed: bool,
    /// How far into each replica its entries reach.
    ends: BTreeMap<Handle, u32>,
}

struct Head {
    /// A random number, drawn for each use of a file, so that nothing left from an earlier one passes for a bundle: not
    /// even a record that was made to look like one.
    salt: u64,
}

/// A replica whose latest bytes may be durable only in the journal.
pub(crate) struct Borrower {
    /// Kept open, since the kernel may forget that it failed to write a file which nobody has open.
    pub file: Arc<dyn File>,
    /// Where its last entry ends. The file was given those bytes before this rose.
    journaled: AtomicU32,
    /// Locked for each sync. Of two at once, only one might be told of a failure.
    progress: tokio::sync::Mutex<Progress>,
}

struct Progress {
    synced: u32,
    /// A sync failed, so later ones prove nothing about what was written before it (S6).
    failed: bool,
}

impl Borrower {
    /// Appends without the journal, which makes all that came before durable too.
    pub async fn write_and_sync(&self, position: u32, frames: Vec<Bytes>) -> io::Result<()> {
        let mut progress = self.progress.lock().await;
        if progress.failed {
            return Err(io::Error::other("an earlier sync of this replica failed"));
        }
        let end = position + frames.iter().map(Bytes::len).sum::<usize>() as u32;
        self.file.write_at(position.into(), frames).await?;
        self.sync(&mut progress, end).await
    }

    async fn sync(&self, progress: &mut Progress, written: u32) -> io::Result<()> {
        let outcome = self.file.sync().await;
        match outcome {
            Ok(()) => progress.synced = written,
            Err(_) => progress.failed = true,
        }
        outcome
    }
}

/// Writes one bundle: any number of appends, and then one sync. It holds the journal's head locked.
pub(crate) struct BundleWriter<'a> {
    shared: &'a Shared,
    head: tokio::sync::MutexGuard<'a, Option<Head>>,
    bundle: Bundle,
    ends: Vec<(Handle, u32)>,
}

impl Journal {
    pub fn borrower(&self, handle: Handle) -> Option<Arc<Borrower>> {
        self.state.lock().borrowers.get(&handle).cloned()
    }

    pub fn open_files(&self) -> usize {
        self.state.lock().borrowers.len()
    }

    /// Whether a replay might write to a file of this handle.
    pub fn mentions(&self, handle: Handle) -> bool {
        self.state.lock().mentions(handle)
    }

    /// The replica's file is gone for good, so no checkpoint need sync it.
    pub fn forget(&self, handle: Handle) -> Option<Arc<Borrower>> {
        self.state.lock().borrowers.remove(&handle)
    }

    fn close_head(&self, head: &mut Option<Head>) {
        if head.take().is_some() {
            self.state.lock().head().closed = true;
            self.segment_begun.notify_one();
        }
    }
}

impl State {
    fn mentions(&self, handle: Handle) -> bool {
        self.live.iter().any(|segment| segment.ends.contains_key(&handle))
    }

    fn head(&mut self) -> &mut Segment {
        self.live.back_mut().expect("the segment being filled is live")
    }
}

impl Shared {
    /// Returns `None` if the journal has no room. The replicas' own files must then be synced.
    pub async fn begin_bundle(&self, entries: usize, bytes: usize) -> Option<BundleWriter<'_>> {
        let mut head = self.journal.head.lock().await;
        self.journal.state.lock().last_bundle = Some(runtime::now());
        if head.is_none() {
            let file = self.blank_segment().await?;
            let (begun, ends) = (runtime::now(), BTreeMap::new());
            let segment = Segment { file, begun, filled_bytes: 0, closed: false, ends };
            self.journal.state.lock().live.push_back(segment);
            self.journal.segment_begun.notify_one();
            *head = Some(Head { salt: runtime::random() });
        }
        let bundle = Bundle::with_room_for(entries, bytes);
        Some(BundleWriter { shared: self, head, bundle, ends: Vec::with_capacity(entries) })
    }

    async fn blank_segment(&self) -> Option<SegmentFile> {
        // The last of a disk's space is left for replicas, or the disk would be full and not full by turns as segments
        // came and went.
        let needed_bytes = 2 * SEGMENTS as u64 * self.segment_bytes();
        if self.health.lock().space.free_bytes < needed_bytes {
            return None;
        }
        let number = {
            let mut state = self.journal.state.lock();
            if let Some(spare) = state.spare.pop() {
                return Some(spare);
            }
            (0..SEGMENTS).find(|number| state.live.iter().all(|live| live.file.number != *number))
        };
        let Some(number) = number else {
            runtime::cover("the journal is full");
            return None;
        };
        let creating = async {
            let file = disk::open(&segment_path(&self.dir, number), Mode::Create).await?;
            disk::sync_dir(&self.dir.join(JOURNAL)).await?;
            Ok(SegmentFile { number, file, length: 0 })
        };
        creating.await.map_err(|error| self.write_failed(&error)).ok()
    }

    fn segment_bytes(&self) -> u64 {
        let share = (self.health.lock().space.total_bytes / 200).max(SEGMENT_BYTES_MIN);
        self.config.journal_segment_bytes.min(share)
    }
}

impl BundleWriter<'_> {
    /// Whether the journal can keep this replica's file open, too.
    pub fn has_room_for(&self, handle: Handle) -> bool {
        let state = self.shared.journal.state.lock();
        state.borrowers.len() < self.shared.config.open_files || state.borrowers.contains_key(&handle)
    }

    /// Writes to a replica's file, of which all before `position` is durable, and adds the same to the bundle.
    pub async fn append(&mut self, handle: Handle, position: u32, frames: Vec<Bytes>) -> io::Result<()> {
        let shared = self.shared;
        let borrower = match shared.journal.borrower(handle) {
            Some(borrower) => borrower,
            None => Arc::new(Borrower {
                file: shared.open_replica(handle, Mode::Update).await?,
                journaled: AtomicU32::new(position),
                progress: Progress { synced: position, failed: false }.into(),
            }),
        };
        let end = position + frames.iter().map(Bytes::len).sum::<usize>() as u32;
        borrower.file.write_at(position.into(), frames.clone()).await?;
        borrower.journaled.store(end, SeqCst);
        self.bundle.push(handle, position, &frames);
        self.ends.push((handle, end));
        let is_new = shared.journal.state.lock().borrowers.insert(handle, borrower).is_none();
        if is_new {
            shared.table.lock().close_file(handle);
        }
        Ok(())
    }

    /// Makes all that was appended to this bundle durable.
    pub async fn sync(mut self) -> Result<(), StoreError> {
        if self.ends.is_empty() {
            return Ok(());
        }
        let (journal, segment_bytes) = (&self.shared.journal, self.shared.segment_bytes());
        let bundle = self.bundle.finish(self.head.as_ref().expect("a turn has a segment").salt);
        let (file, position, zeros_bytes, is_full) = {
            let mut state = journal.state.lock();
            let segment = state.head();
            segment.ends.extend(self.ends);
            let position = segment.filled_bytes;
            segment.filled_bytes += bundle.len() as u64;
            let end = segment.filled_bytes;
            let wants_zeros = end > segment.file.length && bundle.len() <= SMALL_BUNDLE_BYTES;
            let room_bytes = segment_bytes.next_multiple_of(PAGE_BYTES as u64).saturating_sub(end);
            let zeros_bytes = if wants_zeros { end.min(ZEROS_AHEAD_BYTES as u64).min(room_bytes) } else { 0 };
            segment.file.length = segment.file.length.max(end + zeros_bytes);
            (segment.file.file.clone(), position, zeros_bytes, end >= segment_bytes)
        };
        let writing = async {
            file.write_at(position, vec![bundle, vec![0; zeros_bytes as usize].into()]).await?;
            file.sync().await
        };
        let outcome = writing.await;
        // A replay would stop at a failed bundle, so none may follow it (S6).
        if is_full || outcome.is_err() {
            journal.close_head(&mut self.head);
        }
        outcome.map_err(|error| self.shared.write_failed(&error))
    }
}
