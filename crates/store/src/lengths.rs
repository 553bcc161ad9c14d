//! Recording how long each replica has been, so that a start notices a file or a segment that has been cut or has gone (S10).
//!
//! A record is the name of an empty file, which needs no checksum, and no blocks on a full disk. It is never more than the
//! replica has durably: it rises after the replica grows, and falls before the replica is cut, replaced or removed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use protocol::Handle;
use runtime::disk::{self, Mode};

use crate::disk::{Disk, ReplicaGuard};
use crate::error::is_out_of_space;
use crate::layout::{LENGTHS, ReplicaName};
use crate::state::{Access, Chore, Replica};
use crate::{StoreError, births};

/// What is in the directory of lengths. A replica that has no record counts as having one of 0.
#[derive(Default)]
pub struct Lengths {
    recorded: BTreeMap<Handle, u32>,
    /// The records that have changed since the directory was last synced, each with the number of its last change.
    unsynced: BTreeMap<Handle, u64>,
    change_count: u64,
    /// Another program has removed the directory. The disk fails until its probe has made a new one.
    has_gone: bool,
}

impl Lengths {
    /// Also returns the lower of any two records for one replica, which a crash can leave.
    pub async fn load(dir: &Path) -> io::Result<(Self, Vec<PathBuf>)> {
        let entries = match disk::list(&dir.join(LENGTHS)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries?,
        };
        let records: BTreeSet<_> = entries.iter().filter_map(|entry| parse(&entry.name)).collect();
        let (mut lengths, mut leftovers) = (Self::default(), Vec::new());
        for (handle, length) in records {
            leftovers.extend(lengths.recorded.insert(handle, length).map(|lower| path(dir, handle, lower)));
        }
        Ok((lengths, leftovers))
    }

    pub fn get(&self, handle: Handle) -> u32 {
        self.recorded.get(&handle).copied().unwrap_or(0)
    }

    /// Whether a replica's record durably shows its whole length.
    pub fn covers(&self, replica: &Replica) -> bool {
        self.get(replica.name.handle) >= replica.length && !self.unsynced.contains_key(&replica.name.handle)
    }

    pub fn handles(&self) -> impl Iterator<Item = Handle> {
        self.recorded.keys().copied()
    }

    fn note(&mut self, error: &io::Error) {
        self.has_gone |= error.kind() == io::ErrorKind::NotFound;
    }

    /// Gives a replica whose file has gone an empty one. A disk that has no inode for it lends it the record's.
    pub async fn replace_missing_file(&self, dir: &Path, handle: Handle) -> io::Result<()> {
        let file = ReplicaName::first(handle).path(dir);
        match disk::open(&file, Mode::Create).await {
            Err(error) if is_out_of_space(&error) => {
                disk::hard_link(&path(dir, handle, self.get(handle)), &file).await
            }
            created => created.map(drop),
        }
    }

    async fn set(&mut self, dir: &Path, handle: Handle, length: u32) -> io::Result<()> {
        let old = self.get(handle);
        if old == length {
            return Ok(());
        }
        let (from, to) = (path(dir, handle, old), path(dir, handle, length));
        let had_record = match (old, length) {
            (0, _) => false,
            (_, 0) => was_found(disk::remove(&from).await)?,
            _ => was_found(disk::rename(&from, &to).await)?,
        };
        if !had_record && length > 0 {
            disk::open(&to, Mode::Create).await.inspect_err(|error| self.note(error))?;
        }
        match length {
            0 => self.recorded.remove(&handle),
            _ => self.recorded.insert(handle, length),
        };
        self.change_count += 1;
        self.unsynced.insert(handle, self.change_count);
        Ok(())
    }
}

/// Another program may have removed a record.
fn was_found(changed: io::Result<()>) -> io::Result<bool> {
    match changed {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        changed => changed.map(|()| true),
    }
}

fn path(dir: &Path, handle: Handle, length: u32) -> PathBuf {
    dir.join(LENGTHS).join(format!("{handle}.{length}"))
}

fn parse(name: &str) -> Option<(Handle, u32)> {
    let (handle, length) = name.split_once('.')?;
    let (handle, length): (Handle, u32) = (handle.parse().ok()?, length.parse().ok()?);
    (length > 0 && format!("{handle}.{length}") == name).then_some((handle, length))
}

/// Durably removes every record.
pub async fn remove_all(dir: &Path) -> io::Result<()> {
    let dir = dir.join(LENGTHS);
    for entry in disk::list(&dir).await? {
        disk::remove(&dir.join(entry.name)).await?;
    }
    disk::sync_dir(&dir).await
}

/// Makes the directory again if it has gone, and has the next health check record every length anew.
pub async fn restore_directory(disk: &Disk) -> io::Result<()> {
    let mut lengths = disk.lengths.lock().await;
    if lengths.has_gone {
        tracing::warn!(dir = %disk.dir.display(), "the directory of recorded lengths has gone, and is made again");
        disk::create_dir_all(&disk.dir.join(LENGTHS)).await?;
        // Somebody may have put the old one back.
        remove_all(&disk.dir).await?;
        *lengths = Lengths { change_count: lengths.change_count, ..Lengths::default() };
        disk.state().has_unrecorded_lengths = true;
    }
    Ok(())
}

/// Durably brings every record up to its replica's length. If that fails, the next health check tries again.
pub async fn raise_all(disk: &Arc<Disk>) -> Result<(), StoreError> {
    let owner = disk.clone();
    let raising = runtime::on_disk_thread(async move {
        let mut lengths = owner.lengths.lock().await;
        let mut due = owner.state().take_lengths_to_record();
        due.retain(|(handle, length)| *length > lengths.get(*handle));
        // A disk that has no inode for a new record can still rename the others.
        due.sort_by_key(|(handle, _)| lengths.get(*handle) == 0);
        for (handle, length) in due {
            if let Err(error) = owner.watch(Access::Read, lengths.set(&owner.dir, handle, length)).await {
                return (Err(owner.write_failed(&error)), !lengths.unsynced.is_empty());
            }
        }
        (Ok(()), !lengths.unsynced.is_empty())
    });
    let (raised, needs_sync) = raising.await;
    let raised = if needs_sync { sync(disk).await.and(raised) } else { raised };
    disk.state().has_unrecorded_lengths |= raised.is_err();
    raised
}

/// Must succeed before the log stops showing how long its drained replicas are. A disk that has no room for a record is
/// excused while the log still has that replica's end, so that deleting other replicas frees their part of it.
pub async fn raise_for_drained(disk: &Arc<Disk>) -> Result<(), StoreError> {
    births::sync_files(disk).await?;
    match raise_all(disk).await {
        Err(StoreError::Full) if covers_drained(disk).await => Ok(()),
        raised => raised,
    }
}

/// Whether each unsealed replica whose end has been drained has a durable record of that length.
async fn covers_drained(disk: &Disk) -> bool {
    let (lengths, state) = (disk.lengths.lock().await, disk.state());
    let is_covered = |it: &Replica| {
        let handle = it.name.handle;
        it.name != ReplicaName::first(handle)
            || it.extents().last().map_or(0, |last| last.end()) >= it.length
            || lengths.covers(it)
    };
    state.replicas.all().all(is_covered)
}

/// Durably keeps a replica's record at or below `length` for as long as it is locked. Only then may it be shortened to that.
pub async fn lower(disk: &Disk, guard: &ReplicaGuard<'_>, length: u32) -> Result<(), StoreError> {
    disk.state().begin_shrinking(guard.handle);
    record(disk, guard.handle, |recorded| recorded.min(length)).await
}

/// Durably records a length that a locked replica durably has. A disk that has no room for the record does so once it has, or
/// it could never be sealed.
pub async fn raise(disk: &Disk, guard: &ReplicaGuard<'_>, length: u32) -> Result<(), StoreError> {
    // A removal whose sync failed has left it listed, without its file.
    if disk.state().locked_replica(guard.handle).0.is_being_removed {
        return Ok(());
    }
    let recorded = record(disk, guard.handle, |recorded| recorded.max(length)).await;
    disk.state().has_unrecorded_lengths |= recorded.is_err();
    recorded.or_else(|error| if error == StoreError::Full { Ok(()) } else { Err(error) })
}

async fn record(disk: &Disk, handle: Handle, change: impl FnOnce(u32) -> u32) -> Result<(), StoreError> {
    let mut lengths = disk.lengths.lock().await;
    let length = change(lengths.get(handle));
    lengths.set(&disk.dir, handle, length).await.map_err(|error| disk.write_failed(&error))?;
    let is_durable = !lengths.unsynced.contains_key(&handle);
    drop(lengths);
    if is_durable { Ok(()) } else { sync(disk).await }
}

async fn sync(disk: &Disk) -> Result<(), StoreError> {
    let covered = disk.lengths.lock().await.change_count;
    let syncing = async {
        let synced = disk::sync_dir(&disk.dir.join(LENGTHS)).await;
        if let Err(error) = &synced {
            disk.lengths.lock().await.note(error);
        }
        synced
    };
    disk.lengths_syncs.share_in_turn(disk.chore_turn(Chore::Sync), disk.write(syncing)).await?;
    disk.lengths.lock().await.unsynced.retain(|_, change| *change > covered);
    Ok(())
}
