//! The log on disk: a run of files, each a sequence of [`Group`]s.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use runtime::disk::{self, File, Mode};

use super::StorageError;
use super::block::BlockAddress;
use super::directory::{Directory, SEGMENT};
use super::group::{Change, CommitHistory, Group, first_sound_block};
use crate::raft_types::{EntryId, RaftId, Vote};

struct Segment {
    number: u64,
    highest_index: Option<u64>,
}

/// How much of each segment is synced.
pub type Extents = BTreeMap<u64, u64>;

pub struct Segments {
    pub extents: Arc<Mutex<Extents>>,
    directory: Arc<Directory>,
    member: RaftId,
    segment_bytes: u64,
    segments: VecDeque<Segment>,
    /// The last segment, unless it was written by an earlier process.
    open: Option<(Arc<dyn File>, BlockAddress)>,
    /// Each segment begins by restating these, so that those before it can go.
    vote: Option<Vote>,
    purged: Option<EntryId>,
    commit_history: CommitHistory,
}

impl Segments {
    /// Gives `replay` every change that was made, in order.
    pub async fn open(
        directory: Arc<Directory>,
        member: RaftId,
        segment_bytes: u64,
        mut replay: impl FnMut(Change),
    ) -> Result<Self, StorageError> {
        let numbers = directory.numbers(SEGMENT).await?;
        let mut this = Self {
            extents: Arc::default(),
            directory,
            member,
            segment_bytes,
            segments: VecDeque::new(),
            open: None,
            vote: None,
            purged: None,
            commit_history: CommitHistory::default(),
        };
        for &number in &numbers {
            this.segments.push_back(Segment { number, highest_index: None });
            for change in this.recover(number, Some(&number) == numbers.last()).await? {
                this.note(&change);
                replay(change);
            }
        }
        Ok(this)
    }

    /// A group is written only once the one before it is synced, so only the very last can be torn.
    ///
    /// Rot in that last group looks the same, unless it is mirrored. It leaves the member as an old image would, which S18 allows for.
    async fn recover(&self, number: u64, is_last: bool) -> Result<Vec<Change>, StorageError> {
        let file = disk::open(&self.directory.numbered(SEGMENT, number), Mode::Update).await?;
        if is_last {
            // The page cache may hold bytes that were never synced, or whose sync failed.
            file.sync().await?;
            file.evict().await?;
        }
        let bytes = file.read_at(0, file.length().await? as usize).await?;
        let start = BlockAddress::start_of(self.member, number);
        let (mut groups, mut last_group, mut end) = (Vec::new(), 0, 0);
        while let Some((group, size)) =
            bytes.get(end..).and_then(|rest| Group::decode(start.after(end), rest))
        {
            groups.push(group);
            (last_group, end) = (end, end + size);
        }
        if end < bytes.len() {
            if !is_last || first_sound_block(start.after(end), &bytes[end..]).is_some() {
                return Err(StorageError::Damaged(format!("log segment {number} is damaged at byte {end}")));
            }
            runtime::cover("a coordinator's log has a torn tail");
        }
        if is_last {
            // After a failed sync, even the file's length may be only in memory. Writing again makes it all dirty, and
            // mends a mirrored group that has only one sound block.
            if let Some(group) = groups.last() {
                file.write_at(last_group as u64, group.encode(start.after(last_group))).await?;
            }
            file.set_length(end as u64).await?;
            file.sync().await?;
        }
        self.extents.lock().insert(number, end as u64);
        Ok(groups.into_iter().flat_map(|group| group.changes).collect())
    }

    /// Returns once the changes are durable. After a failure it must not be called again.
    pub async fn write(&mut self, mut group: Group) -> io::Result<()> {
        self.directory.raise_level(group.level()).await?;
        let (file, address) = match self.open.take() {
            Some((file, address)) if address.position < self.segment_bytes => (file, address),
            _ => {
                let restated = [self.vote.map(Change::Vote), self.purged.map(Change::Purge)];
                let commits = self.commit_history.0.iter().copied().map(Change::Committed);
                group.changes.splice(..0, restated.into_iter().flatten().chain(commits));
                self.begin_segment().await?
            }
        };
        let blocks = group.encode(address);
        let next = address.after(blocks.iter().map(|block| block.len()).sum());
        file.write_at(address.position, blocks).await?;
        file.sync().await?;
        self.extents.lock().insert(next.file, next.position);
        self.open = Some((file, next));
        group.changes.iter().for_each(|change| self.note(change));
        Ok(())
    }

    /// Begins a segment with `group`, which restates the whole log, and removes all the others.
    pub async fn start_over(&mut self, group: Group) -> io::Result<()> {
        self.open = None;
        self.write(group).await?;
        while self.segments.len() > 1 {
            self.remove_first().await?;
        }
        disk::sync_dir(self.directory.path()).await
    }

    async fn begin_segment(&mut self) -> io::Result<(Arc<dyn File>, BlockAddress)> {
        let number = self.segments.back().map_or(1, |last| last.number + 1);
        let file = disk::open(&self.directory.numbered(SEGMENT, number), Mode::Create).await?;
        disk::sync_dir(self.directory.path()).await?;
        self.segments.push_back(Segment { number, highest_index: None });
        Ok((file, BlockAddress::start_of(self.member, number)))
    }

    fn note(&mut self, change: &Change) {
        let segment = self.segments.back_mut().expect("a change is in a segment");
        match change {
            Change::Vote(vote) => self.vote = Some(*vote),
            Change::Append(entry) => segment.highest_index = segment.highest_index.max(Some(entry.id.index)),
            Change::Truncate(_) => {}
            Change::Committed(id) => self.commit_history.note(*id),
            Change::Purge(id) => self.purged = Some(*id),
        }
    }

    /// Call only after a [`write`](Self::write), since that is what restates the vote.
    pub async fn remove_purged(&mut self) -> io::Result<()> {
        while self.segments.len() > 1 && self.segments[0].highest_index <= self.purged.map(|id| id.index) {
            self.remove_first().await?;
        }
        Ok(())
    }

    async fn remove_first(&mut self) -> io::Result<()> {
        let Segment { number, .. } = self.segments.pop_front().expect("there are several");
        self.extents.lock().remove(&number);
        self.directory.remove(SEGMENT, number).await
    }
}
