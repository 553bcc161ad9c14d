//! The appends that have yet to be confirmed, and the order in which they are written: fairly by file, but overdue ones by age.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use protocol::{ChunkDigest, FileId, Handle};
use runtime::Instant;
use rustc_hash::FxHashMap;

/// In fair order alone, a long append waits until every other file has been given as many bytes, which on a slow disk with
/// hundreds of files takes over ten seconds. So after this time it goes by its age.
const OVERDUE_AGE: Duration = Duration::from_secs(1);
/// One part in this many of each commit group stays in fair order, so that a quiet file never waits behind a flood.
const FAIR_SHARE_DIVISOR: usize = 4;

pub struct Append {
    pub position: u32,
    pub frames: Vec<Bytes>,
    /// The chunk up to the end of these frames.
    pub digest: ChunkDigest,
    pub queued: Instant,
    /// It completes a closed replica, and the store's user gets no outcome for it.
    pub is_extension: bool,
}

impl Append {
    fn bytes(&self) -> usize {
        (self.digest.length - self.position) as usize
    }
}

/// The frames that one replica has in one commit group.
pub struct Run {
    pub position: u32,
    pub length: u32,
    pub frames: Vec<Bytes>,
}

/// A replica that appends may still lengthen.
#[derive(Default)]
struct OpenReplica {
    /// Where the next append must begin.
    end: u32,
    is_closing: bool,
    /// Its file's name is durable, or a start would make it again. Until then its extents would count for nothing, so none is written.
    has_file: bool,
    unconfirmed: VecDeque<Append>,
    /// How many of those are in commit groups.
    started: usize,
}

#[derive(Default)]
pub struct Appends {
    open: FxHashMap<Handle, OpenReplica>,
    waiting: FairOrder,
}

/// Fair queueing. An append's rank is what its file will have been given once it is written, counted from when that file
/// began to wait. So a quiet file's append goes before a flood's, and a file's own stay in order.
#[derive(Default)]
struct FairOrder {
    /// Each append's bytes, and when it was queued.
    by_rank: BTreeMap<(u64, Handle), (usize, Instant)>,
    last_ranks: FxHashMap<FileId, u64>,
    /// The rank of the append that was last taken.
    virtual_time: u64,
    bytes: usize,
}

impl FairOrder {
    fn push(&mut self, handle: Handle, append: &Append) {
        let bytes = append.bytes();
        let rank = self.last_ranks.entry(handle.lease.file).or_default();
        *rank = self.virtual_time.max(*rank) + bytes as u64;
        self.by_rank.insert((*rank, handle), (bytes, append.queued));
        self.bytes += bytes;
    }

    fn pop(&mut self) -> Option<Handle> {
        let ((rank, handle), (bytes, _)) = self.by_rank.pop_first()?;
        self.virtual_time = rank;
        self.bytes -= bytes;
        if self.last_ranks.get(&handle.lease.file) == Some(&rank) {
            self.last_ranks.remove(&handle.lease.file);
        }
        Some(handle)
    }

    /// The oldest overdue appends, until there are `limit_bytes` of them.
    fn take_overdue(&mut self, mut limit_bytes: usize, now: Instant) -> Vec<Handle> {
        let overdue = self.by_rank.iter().filter(|(_, (_, queued))| *queued + OVERDUE_AGE <= now);
        let mut overdue = Vec::from_iter(overdue.map(|(key, (bytes, queued))| (*queued, *key, *bytes)));
        overdue.sort_unstable();
        let mut handles = Vec::new();
        for (_, key @ (_, handle), bytes) in overdue {
            if limit_bytes == 0 {
                break;
            }
            limit_bytes = limit_bytes.saturating_sub(bytes);
            self.by_rank.remove(&key);
            handles.push(handle);
        }
        if !handles.is_empty() {
            self.recount();
        }
        handles
    }

    fn remove(&mut self, removed: Handle) {
        self.by_rank.retain(|(_, handle), _| *handle != removed);
        self.recount();
    }

    fn recount(&mut self) {
        self.bytes = self.by_rank.values().map(|(bytes, _)| bytes).sum();
        self.last_ranks = self.by_rank.keys().map(|(rank, handle)| (handle.lease.file, *rank)).collect();
    }
}

impl Appends {
    pub fn open(&mut self, handle: Handle) {
        assert!(self.open.insert(handle, OpenReplica::default()).is_none(), "a replica is opened once");
    }

    /// Opens a closed replica again, for one last append.
    pub fn reopen_for(&mut self, handle: Handle, append: Append) {
        let replica = OpenReplica { end: append.position, has_file: true, ..OpenReplica::default() };
        assert!(self.open.insert(handle, replica).is_none(), "only a closed replica is extended");
        assert!(self.push(handle, append), "it begins where the replica ends");
        self.begin_closing(handle);
    }

    pub fn is_open(&self, handle: Handle) -> bool {
        self.open.contains_key(&handle)
    }

    pub fn lacks_file(&self, handle: Handle) -> bool {
        self.open.get(&handle).is_some_and(|replica| !replica.has_file)
    }

    /// The replicas that have appends unconfirmed.
    pub fn pending_handles(&self) -> Vec<Handle> {
        self.open.iter().filter(|(_, it)| !it.unconfirmed.is_empty()).map(|(handle, _)| *handle).collect()
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting.bytes
    }

    /// Takes an append only where the last one ended, and returns whether it did.
    pub fn push(&mut self, handle: Handle, append: Append) -> bool {
        let Some(replica) = self.open.get_mut(&handle) else { return false };
        if replica.is_closing || append.position != replica.end {
            return false;
        }
        replica.end = append.digest.length;
        replica.is_closing = append.digest.padded;
        if replica.has_file {
            self.waiting.push(handle, &append);
        }
        replica.unconfirmed.push_back(append);
        true
    }

    pub fn note_file(&mut self, handle: Handle) {
        let replica = self.open.get_mut(&handle).filter(|replica| !replica.has_file).expect("it lacks one");
        replica.has_file = true;
        replica.unconfirmed.iter().for_each(|append| self.waiting.push(handle, append));
    }

    /// The next commit group: appends until there are `limit_bytes` of them, sorted by chunk.
    pub fn take_group(&mut self, limit_bytes: usize, now: Instant) -> BTreeMap<Handle, Run> {
        let mut overdue = None;
        let fair_bytes = if self.waiting.bytes > limit_bytes {
            limit_bytes.div_ceil(FAIR_SHARE_DIVISOR)
        } else {
            limit_bytes
        };
        let (mut runs, mut bytes) = (BTreeMap::new(), 0);
        loop {
            if overdue.is_none() && (fair_bytes..limit_bytes).contains(&bytes) {
                overdue = Some(self.waiting.take_overdue(limit_bytes - bytes, now));
            }
            let next = overdue.as_mut().and_then(Vec::pop);
            let Some(handle) = next.or_else(|| (bytes < limit_bytes).then(|| self.waiting.pop())?) else {
                break;
            };
            let replica = self.open.get_mut(&handle).expect("a replica with waiting appends is open");
            let append = &replica.unconfirmed[replica.started];
            replica.started += 1;
            let run = runs.entry(handle).or_insert(Run {
                position: append.position,
                length: 0,
                frames: Vec::new(),
            });
            run.length += append.bytes() as u32;
            run.frames.extend_from_slice(&append.frames);
            bytes += append.bytes();
        }
        runs
    }

    /// The replica's next append, if it lies within the `durable_bytes` that commit groups have now written.
    pub fn pop_durable(&mut self, handle: Handle, durable_bytes: u32) -> Option<Append> {
        let replica = self.open.get_mut(&handle)?;
        let append = replica.unconfirmed.pop_front_if(|append| append.digest.length <= durable_bytes)?;
        replica.started -= 1;
        Some(append)
    }

    pub fn begin_closing(&mut self, handle: Handle) {
        self.open.entry(handle).and_modify(|replica| replica.is_closing = true);
    }

    /// Forgets a replica if it is closing and has nothing unconfirmed, and returns whether it did.
    pub fn finish_closing(&mut self, handle: Handle) -> bool {
        let is_done = self.open.get(&handle).is_some_and(|it| it.is_closing && it.unconfirmed.is_empty());
        is_done && self.open.remove(&handle).is_some()
    }

    /// Closes a replica at once, and returns the appends that will now never be confirmed.
    pub fn abort(&mut self, handle: Handle) -> VecDeque<Append> {
        let Some(replica) = self.open.remove(&handle) else { return VecDeque::new() };
        if replica.started < replica.unconfirmed.len() {
            self.waiting.remove(handle);
        }
        replica.unconfirmed
    }
}
