//! The log and the vote. They are read from memory, and written behind, in order, with group commit.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use runtime::Task;
use tokio::sync::{SetOnce, mpsc, oneshot};

use super::group::{Change, CommitHistory, Group};
use super::segments::{Extents, Segments};
use super::{Directory, StorageError};
use crate::membership::Membership;
use crate::raft_types::{Content, Entry, EntryId, LoggedMembership, RaftId, SnapshotMeta, Vote};

/// With this many writes waiting, the member stalls rather than grow, and another takes over if it leads.
const QUEUED_WRITES: usize = 1 << 16;
const GROUP_BYTES: u64 = 8 << 20;

#[derive(Clone)]
pub struct Log {
    contents: Arc<Mutex<Contents>>,
    writes: mpsc::Sender<Write>,
    extents: Arc<Mutex<Extents>>,
    failure: Arc<SetOnce<String>>,
    /// A moving average.
    sync_time: Arc<Mutex<Duration>>,
}

struct Write {
    changes: Vec<Change>,
    /// The changes restate the whole log.
    starts_over: bool,
    /// The changes can be committed with no other member holding them.
    is_only_copy: bool,
    when_synced: Box<dyn FnOnce(io::Result<()>) + Send>,
}

#[derive(Default)]
struct Contents {
    vote: Option<Vote>,
    purged: Option<EntryId>,
    /// The newest entry that is known to be committed, and those that the disk has been told of.
    committed: Option<EntryId>,
    commit_history: CommitHistory,
    entries: BTreeMap<u64, Entry>,
    /// The size of `entries`.
    bytes: u64,
    /// The size of the purged entries that are still on the disk, or on their way to it.
    purging_bytes: u64,
    membership_indices: BTreeSet<u64>,
    snapshot: SnapshotMeta,
}

impl Contents {
    fn apply(&mut self, change: Change) {
        match change {
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Committed(id) => {
                self.committed = self.committed.max(Some(id));
                self.commit_history.note(id);
            }
            Change::Append(entry) => {
                if matches!(entry.content, Content::Membership(_)) {
                    self.membership_indices.insert(entry.id.index);
                }
                self.committed = self.committed.max(self.blank_before(&entry));
                self.bytes += entry.bytes();
                let replaced = self.entries.insert(entry.id.index, entry);
                self.subtract(replaced);
            }
            Change::Truncate(from) => {
                let truncated = self.entries.split_off(&from);
                self.subtract(truncated.into_values());
                self.membership_indices.split_off(&from);
            }
            Change::Purge(id) => {
                let kept = self.entries.split_off(&(id.index + 1));
                let purged = std::mem::replace(&mut self.entries, kept);
                self.subtract(purged.into_values());
                self.membership_indices = self.membership_indices.split_off(&(id.index + 1));
                self.purged = Some(id);
            }
        }
    }

    /// The blank entry that began `entry`'s term, if `entry` is the next. That one is committed, whatever this member has
    /// been told, since a leader proposes nothing until it is.
    fn blank_before(&self, entry: &Entry) -> Option<EntryId> {
        let previous = self.entries.get(&entry.id.index.checked_sub(1)?)?;
        (previous.content == Content::Blank && previous.id.ballot == entry.id.ballot).then_some(previous.id)
    }

    fn membership(&self) -> Option<(EntryId, &Membership)> {
        let logged = self.membership_indices.last().map(|index| match &self.entries[index] {
            Entry { id, content: Content::Membership(membership) } => (*id, membership),
            other => unreachable!("{other:?} is not a membership"),
        });
        let in_snapshot = self.snapshot.membership.as_ref().map(|logged| (logged.since, &logged.membership));
        logged.into_iter().chain(in_snapshot).max_by_key(|(since, _)| *since)
    }

    fn has_one_voter(&self) -> bool {
        self.membership().is_some_and(|(_, membership)| membership.voters().len() == 1)
    }

    fn subtract(&mut self, removed: impl IntoIterator<Item = Entry>) {
        self.bytes -= removed.into_iter().map(|entry| entry.bytes()).sum::<u64>();
    }

    /// Whether a log that holds `theirs` must lack an entry that is known to be committed.
    fn contradicts(&self, theirs: EntryId) -> bool {
        let Some(committed) = self.committed.max(self.snapshot.last) else { return false };
        let ours = |index| self.entries.get(&index).map(|entry| entry.id);
        let is_replaced =
            ours(committed.index) == Some(committed) && ours(theirs.index).is_some_and(|id| id != theirs);
        // Ballots never fall along a log. Raft compares nothing below its commit index, and a snapshot keeps no entry
        // there, so the earlier commits count too.
        let is_out_of_line = |known: &EntryId| {
            (theirs.index <= known.index && theirs.ballot > known.ballot)
                || (theirs.index >= known.index && theirs.ballot < known.ballot)
        };
        (theirs.index <= committed.index && is_replaced)
            || self.commit_history.0.iter().chain([&committed]).any(is_out_of_line)
    }

    /// What `commit_history` has yet to be told: the newest committed entry, and the two sides of each change of ballot on
    /// the way there.
    fn unsaved_commits(&self) -> Vec<EntryId> {
        let saved = self.commit_history.last();
        let Some(committed) = self.committed.max(self.snapshot.last).filter(|id| Some(*id) > saved) else {
            return Vec::new();
        };
        let mut unsaved = CommitHistory::default();
        let is_held = self.entries.get(&committed.index).is_some_and(|entry| entry.id == committed);
        if is_held && saved.is_none_or(|saved| saved.ballot != committed.ballot) {
            let ids = self.entries.range(..=committed.index).rev().map(|(_, entry)| entry.id);
            let ids: Vec<_> = ids.take_while(|id| Some(*id) >= saved).collect();
            ids.into_iter().rev().for_each(|id| unsaved.note(id));
        }
        unsaved.note(committed);
        unsaved.0
    }

    fn would_follow(&self, leader: Vote) -> bool {
        self.vote.is_none_or(|ours| ours.ballot <= leader.ballot)
    }

    fn is_unbroken(&self) -> bool {
        let mut previous = self.purged;
        self.entries.values().all(|entry| {
            let previous = previous.replace(entry.id);
            entry.id.index == previous.map_or(0, |id| id.index + 1) && Some(entry.id) > previous
        })
    }
}

impl Log {
    /// The task does the writing, for as long as it is kept.
    pub async fn open(
        directory: Arc<Directory>,
        member: RaftId,
        segment_bytes: u64,
    ) -> Result<(Self, Task), StorageError> {
        let mut contents = Contents::default();
        let segments =
            Segments::open(directory, member, segment_bytes, |change| contents.apply(change)).await?;
        if !contents.is_unbroken() {
            return Err(StorageError::Damaged("entries are missing from the log".to_owned()));
        }
        let (writes, queue) = mpsc::channel(QUEUED_WRITES);
        let (extents, failure) = (segments.extents.clone(), Arc::new(SetOnce::new()));
        let sync_time = Arc::<Mutex<_>>::default();
        let writer =
            runtime::on_disk_thread(write_behind(segments, queue, failure.clone(), sync_time.clone()));
        Ok((Self { contents: Arc::new(Mutex::new(contents)), writes, extents, failure, sync_time }, writer))
    }

    /// Makes the log continue from the snapshot, which a crash may have left ahead of it.
    pub(super) async fn continue_from_snapshot(&self, snapshot: Option<EntryId>) -> Result<(), StorageError> {
        if self.purged() > snapshot {
            return Err(StorageError::Damaged("the log starts after the snapshot ends".to_owned()));
        }
        let Some(last) = snapshot.filter(|_| snapshot != self.purged()) else { return Ok(()) };
        if self.vote().is_none_or(|vote| vote.ballot < last.ballot) {
            // The vote was lost with the log. An election in a term that is used up would reuse its entries' ids.
            self.write(vec![Change::Vote(Vote { ballot: last.ballot, won: false })], drop).await;
        }
        if self.contents.lock().entries.get(&last.index).is_none_or(|entry| entry.id != last) {
            runtime::cover("a coordinator's snapshot is ahead of its log");
            self.write(vec![Change::Truncate(0), Change::Purge(last)], drop).await;
        }
        Ok(())
    }

    /// The entry that made the newest membership.
    pub fn membership_since(&self) -> Option<EntryId> {
        self.contents.lock().membership().map(|(since, _)| since)
    }

    pub(super) fn note_snapshot(&self, meta: SnapshotMeta) {
        self.contents.lock().snapshot = meta;
    }

    /// This reaches the disk with the next write or [`sync`](Self::sync).
    pub fn note_committed(&self, id: Option<EntryId>) {
        let mut contents = self.contents.lock();
        contents.committed = contents.committed.max(id);
    }

    /// Whether a leader whose log holds `theirs` lacks a committed entry. Raft rules that out for any leader that this
    /// member would follow, unless most of the members have gone back to older data (S17).
    pub fn is_lacked_by(&self, leader: Vote, theirs: impl IntoIterator<Item = EntryId>) -> bool {
        let contents = self.contents.lock();
        contents.would_follow(leader) && theirs.into_iter().any(|id| contents.contradicts(id))
    }

    /// Whether this member would follow `leader`.
    pub fn would_follow(&self, leader: Vote) -> bool {
        self.contents.lock().would_follow(leader)
    }

    /// Whether the log has another entry at that one's index.
    pub fn conflicts_with(&self, theirs: EntryId) -> bool {
        self.contents.lock().entries.get(&theirs.index).is_some_and(|ours| ours.id != theirs)
    }

    pub fn commit_history(&self) -> Vec<EntryId> {
        let contents = self.contents.lock();
        let mut history = contents.commit_history.clone();
        contents.unsaved_commits().into_iter().for_each(|id| history.note(id));
        history.0
    }

    /// Takes on the history that comes with a leader's snapshot, so as to pass it on with the snapshots of this member.
    pub async fn adopt_commit_history(&self, history: &[EntryId]) {
        self.write(history.iter().copied().map(Change::Committed).collect(), drop).await;
    }

    pub fn vote(&self) -> Option<Vote> {
        self.contents.lock().vote
    }

    pub fn purged(&self) -> Option<EntryId> {
        self.contents.lock().purged
    }

    pub fn last_entry(&self) -> Option<EntryId> {
        let contents = self.contents.lock();
        contents.entries.last_key_value().map(|(_, entry)| entry.id).or(contents.purged)
    }

    pub fn snapshot_end(&self) -> Option<EntryId> {
        self.contents.lock().snapshot.last
    }

    /// The newest entry that this member holds, in its log or in its snapshot.
    pub fn last(&self) -> Option<EntryId> {
        self.last_entry().max(self.snapshot_end())
    }

    /// The newest entry that this member holds, not counting blank ones at the end of its log.
    pub fn last_change(&self) -> Option<EntryId> {
        let contents = self.contents.lock();
        let logged = contents.entries.values().rfind(|entry| entry.content != Content::Blank);
        logged.map(|entry| entry.id).max(contents.snapshot.last)
    }

    /// The membership in force, which in Raft is the newest, committed or not.
    pub fn membership(&self) -> Option<LoggedMembership> {
        let contents = self.contents.lock();
        contents
            .membership()
            .map(|(since, membership)| LoggedMembership { since, membership: membership.clone() })
    }

    /// Stops after the entry that reaches `enough_bytes`.
    pub fn entries(&self, indices: impl RangeBounds<u64>, enough_bytes: u64) -> Vec<Entry> {
        let mut bytes = 0;
        let wanted = |entry: &&Entry| {
            let before = bytes;
            bytes += entry.bytes();
            before < enough_bytes
        };
        let contents = self.contents.lock();
        let from = contents.entries.range((indices.start_bound().cloned(), std::ops::Bound::Unbounded));
        from.map(|(_, entry)| entry)
            .take_while(|entry| indices.contains(&entry.id.index))
            .take_while(wanted)
            .cloned()
            .collect()
    }

    /// The size of the entries, in memory or on the disk. The oldest segment may have some purged ones besides.
    pub fn bytes(&self) -> u64 {
        let contents = self.contents.lock();
        contents.bytes + contents.purging_bytes
    }

    /// The size of the entries up to `index`, which should be near the end.
    pub fn bytes_through(&self, index: u64) -> u64 {
        let contents = self.contents.lock();
        contents.bytes - contents.entries.range(index + 1..).map(|(_, entry)| entry.bytes()).sum::<u64>()
    }

    /// The last index to purge, so as to keep `kept_bytes` of what the snapshot covers.
    pub fn purgeable(&self, kept_bytes: u64) -> Option<u64> {
        let contents = self.contents.lock();
        let mut bytes = 0;
        contents.entries.range(..=contents.snapshot.last?.index).rev().find_map(|(index, entry)| {
            bytes += entry.bytes();
            (bytes > kept_bytes).then_some(*index)
        })
    }

    pub async fn append(
        &self,
        entries: Vec<Entry>,
        when_synced: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        self.write(entries.into_iter().map(Change::Append).collect(), when_synced).await;
    }

    /// Doesn't wait for the disk. Nothing is promised on a truncation until an append behind it is synced.
    pub async fn truncate(&self, from: u64) {
        self.write(vec![Change::Truncate(from)], drop).await;
    }

    pub async fn purge(&self, up_to: EntryId) {
        let contents = self.contents.clone();
        let bytes = {
            let mut contents = contents.lock();
            let bytes: u64 = contents.entries.range(..=up_to.index).map(|(_, entry)| entry.bytes()).sum();
            contents.purging_bytes += bytes;
            bytes
        };
        self.write(vec![Change::Purge(up_to)], move |_| contents.lock().purging_bytes -= bytes).await;
    }

    /// Returns once the ballot is durable. A change of `won` alone promises nothing, so that isn't waited for.
    pub async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        let backed_already = self.vote().is_some_and(|earlier| earlier.ballot == vote.ballot);
        self.write(vec![Change::Vote(vote)], drop).await;
        if backed_already { Ok(()) } else { self.sync().await }
    }

    /// Waits until every change so far is durable.
    pub async fn sync(&self) -> io::Result<()> {
        let (tell, synced) = oneshot::channel();
        self.write(Vec::new(), |outcome| drop(tell.send(outcome))).await;
        synced.await.map_err(closed)?
    }

    pub fn sync_time(&self) -> Duration {
        *self.sync_time.lock()
    }

    /// Waits for a write to fail, even one that nobody was waiting for.
    pub async fn failed(&self) -> &str {
        self.failure.wait().await
    }

    pub(super) fn extents(&self) -> Extents {
        self.extents.lock().clone()
    }

    /// The changes that make an empty log hold the same entries as this one.
    pub(super) fn restate_entries(&self) -> Vec<Change> {
        let contents = self.contents.lock();
        let entries = contents.entries.values().cloned().map(Change::Append);
        let restated = [contents.vote.map(Change::Vote), contents.purged.map(Change::Purge)];
        restated.into_iter().flatten().chain(entries).collect()
    }

    /// Replaces all the segments with one, written from memory as a single block.
    pub(super) async fn rewrite(&self) -> io::Result<()> {
        let (tell, synced) = oneshot::channel();
        let permit = self.writes.reserve().await.map_err(closed)?;
        {
            let contents = self.contents.lock();
            let entries = contents.entries.values().cloned().map(Change::Append);
            let changes = std::iter::once(Change::Truncate(0)).chain(entries).collect();
            permit.send(Write {
                changes,
                starts_over: true,
                is_only_copy: contents.has_one_voter(),
                when_synced: Box::new(|outcome| drop(tell.send(outcome))),
            });
        }
        synced.await.map_err(closed)?
    }

    async fn write(
        &self,
        mut changes: Vec<Change>,
        when_synced: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        let Ok(permit) = self.writes.reserve().await else {
            return when_synced(Err(closed(())));
        };
        let mut contents = self.contents.lock();
        changes.splice(..0, contents.unsaved_commits().into_iter().map(Change::Committed));
        changes.iter().for_each(|change| contents.apply(change.clone()));
        permit.send(Write {
            changes,
            starts_over: false,
            is_only_copy: contents.has_one_voter(),
            when_synced: Box::new(when_synced),
        });
    }
}

/// The log's writer, with group commit: whatever piles up during one sync shares the next. A failed sync is never
/// retried: all later writes fail.
async fn write_behind(
    mut segments: Segments,
    mut queue: mpsc::Receiver<Write>,
    failure: Arc<SetOnce<String>>,
    sync_time: Arc<Mutex<Duration>>,
) {
    let mut health = Ok(());
    while let Some(first) = queue.recv().await {
        let (mut changes, mut waiting, mut bytes) = (Vec::new(), Vec::new(), 0);
        let (mut next, mut starts_over) = (Some(first), false);
        let mut is_mirrored = false;
        while let Some(write) = next {
            bytes += write.changes.iter().map(appended_bytes).sum::<u64>();
            changes.extend(write.changes);
            starts_over |= write.starts_over;
            is_mirrored |= write.is_only_copy;
            waiting.push(write.when_synced);
            next = if bytes < GROUP_BYTES { queue.try_recv().ok() } else { None };
        }
        let writing = health.is_ok() && !changes.is_empty();
        if writing {
            let began = runtime::now();
            let group = Group { changes, is_mirrored };
            health = if starts_over { segments.start_over(group).await } else { segments.write(group).await };
            let mut average = sync_time.lock();
            *average = (*average * 7 + began.elapsed()) / 8;
        }
        for when_synced in waiting {
            when_synced(
                health.as_ref().copied().map_err(|error| io::Error::new(error.kind(), error.to_string())),
            );
        }
        if writing && health.is_ok() {
            health = segments.remove_purged().await;
        }
        if let Err(error) = &health {
            drop(failure.set(format!("can't write the log: {error}")));
        }
    }
}

fn closed<T>(_: T) -> io::Error {
    io::Error::other("the log is closed")
}

fn appended_bytes(change: &Change) -> u64 {
    if let Change::Append(entry) = change { entry.bytes() } else { 0 }
}
