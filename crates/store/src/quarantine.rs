//! Removing replicas, and keeping in quarantine those bytes that may be needed if a removal, a cut or giving up on a frame
//! was a mistake (S10, S11, S20).

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use protocol::frame::FrameKey;
use protocol::messages::chunkserver_control::LostFrame;
use protocol::messages::heartbeat::LateReplica;
use protocol::{ChunkDigest, Handle};
use runtime::disk::{self, Entry, Mode};

use crate::disk::{Disk, ReplicaGuard, remove_leftover};
use crate::layout::{QUARANTINE, ReplicaName, SegmentId};
use crate::receive::Draft;
use crate::scan::examine_rest;
use crate::span::SegmentPath;
use crate::state::{Class, Stage};
use crate::{StoreError, births, lengths, lost_frames};

/// The names of late replicas begin with this, so no sweep takes them.
const LATE: &str = "late_";
/// It follows the length in the name of a late replica whose tags show that the seal has lost a committed record.
const COMMITTED: &str = "-committed";
const LATE_REPLICAS_REPORTED_MAX: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Removal {
    Delete,
    Quarantine,
    Preserve,
}

pub async fn remove(disk: Arc<Disk>, handle: Handle, removal: Removal) -> Result<(), StoreError> {
    let Some(guard) = disk.lock_closed(handle).await else { return Ok(()) };
    let (name, length) = guard.name_and_length();

    let whole_name = ReplicaName { is_whole: true, ..name };
    let kept_path = match removal {
        Removal::Delete => None,
        Removal::Quarantine => Some(expiring_path(&disk, whole_name)),
        Removal::Preserve => Some(disk.dir.join(QUARANTINE).join(format!("lost_{whole_name}"))),
    };
    // An earlier try may have got as far as removing the file.
    let is_gone = disk.state().locked_replica(handle).0.is_being_removed;
    if let Some(kept_path) = kept_path.as_ref().filter(|_| !name.is_whole && !is_gone) {
        let mut copy = Draft::create(&disk, handle, Class::Repair).await?;
        copy.copy_from(handle, 0..length).await?;
        if removal == Removal::Preserve {
            link_unreadable_segments(&disk, &guard).await?;
        }
        copy.rename(kept_path).await?;
        sync_quarantine(&disk).await?;
    }
    disk.remove_replaced_files(&guard).await?;
    births::rule_out_rebirth(&disk, handle).await?;
    lengths::lower(&disk, &guard, 0).await?;
    let path = name.path(&disk.dir);
    disk.state().locked_replica(handle).0.is_being_removed = true;
    let removed = match kept_path.as_ref().filter(|_| name.is_whole) {
        Some(kept_path) => disk::rename(&path, kept_path).await,
        None => disk::remove(&path).await,
    };
    if let Some(error) = removed.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
        disk.state().locked_replica(handle).0.is_being_removed = is_gone;
        return Err(disk.write_failed(&error));
    }
    if kept_path.is_some() && name.is_whole {
        sync_quarantine(&disk).await?;
    }
    // Until the removal is durable the replica could come back, so the log keeps its extents.
    disk.sync_chunks_directory().await?;
    disk.change(|state| {
        state.replicas.remove(handle, &mut state.log);
        state.is_active = true;
    });
    Ok(())
}

/// Copies a replica to quarantine for good if it has a frame after `sealed`, even a bad one that nobody has given up on.
///
/// A bad frame with nothing after it is only cut off. It has no record to save, and wouldn't have held up the seal (S10).
pub async fn preserve_if_longer(
    disk: Arc<Disk>,
    handle: Handle,
    sealed: ChunkDigest,
    frame_key: Option<FrameKey>,
) -> Result<(), StoreError> {
    let Some(guard) = disk.lock_closed(handle).await else { return Ok(()) };
    let (name, length) = guard.name_and_length();
    if length <= sealed.length || disk.state().locked_replica(handle).0.is_being_removed {
        return Ok(());
    }
    match examine_rest(&disk, handle, sealed, u32::MAX).await {
        Ok(verified) if verified == sealed => return Ok(()),
        Err(StoreError::Lost { frame, .. }) if frame.is_given_up => return Ok(()),
        Err(StoreError::Lost { frame, position, .. }) => {
            let is_last = match (frame.until, frame_key) {
                (Some(until), _) => until >= length,
                (None, Some(key)) => {
                    matches!(lost_frames::find_next_frame(&disk, handle, position, key).await, Ok(None))
                }
                (None, None) => false,
            };
            if is_last && !lost_frames::was_whole(&disk, handle) {
                return Ok(());
            }
        }
        Ok(_) | Err(_) => {}
    }
    runtime::cover("a replica has more than a seal from disks alone");
    let was_committed = match frame_key {
        Some(key) => lost_frames::has_commit_beyond(&disk, handle, sealed, key).await,
        None => Ok(false),
    };
    let suffix = match was_committed {
        Ok(true) => COMMITTED,
        Err(error @ StoreError::Exhausted(_)) => return Err(error),
        Ok(false) | Err(_) => "",
    };
    let name = ReplicaName { is_whole: true, ..name };
    let kept = disk.dir.join(QUARANTINE).join(format!("{LATE}{length}{suffix}_{name}"));
    let mut copy = Draft::create(&disk, handle, Class::Repair).await?;
    copy.copy_from(handle, 0..length).await?;
    link_unreadable_segments(&disk, &guard).await?;
    copy.rename(&kept).await?;
    tracing::error!(%handle, kept = %kept.display(), "a replica has records that its seal lacks");
    sync_quarantine(&disk).await
}

/// Copies what a replica holds from `position` on. A full disk skips the copy, or it could never be sealed.
pub async fn keep_tail(disk: &Arc<Disk>, guard: &ReplicaGuard<'_>, position: u32) -> Result<(), StoreError> {
    let handle = guard.handle;
    let (name, length) = guard.name_and_length();
    let name = ReplicaName { is_whole: true, ..name };
    if length <= position {
        return Ok(());
    }
    runtime::cover("a seal cut a replica short");
    let copying = async {
        let mut copy = Draft::create(disk, handle, Class::Seal).await?;
        copy.copy_from(handle, position..length).await?;
        copy.rename(&expiring_path(disk, format!("{name}.from{position}"))).await?;
        sync_quarantine(disk).await
    };
    match copying.await {
        Err(StoreError::Full) => {
            runtime::cover("no room to quarantine a tail");
            tracing::warn!(%handle, position, "the disk is full, so what a seal cuts off isn't kept in quarantine");
            Ok(())
        }
        copied => copied,
    }
}

/// Keeps the end of a segment that a start has taken for a torn write, since several confirmed blocks that have turned to zeros
/// look the same. A disk that has no room for it must still open.
pub async fn keep_torn_groups(disk: &Disk, segment: SegmentId, offset: usize, bytes: Vec<u8>) {
    let (path, length) = (expiring_path(disk, format!("{segment}.from{offset}")), bytes.len());
    let keeping = async {
        let file = disk::open(&path, Mode::Create).await?;
        file.write_at(0, vec![bytes.into()]).await?;
        file.sync().await?;
        disk::sync_dir(&disk.dir.join(QUARANTINE)).await
    };
    disk.state().quarantine_grew = true;
    match keeping.await {
        Ok(()) => {
            tracing::info!(%segment, offset, length, "the log ends in a torn write, which is kept in quarantine")
        }
        Err(error) => {
            tracing::warn!(%segment, offset, %error, "the log ends in a torn write, which can't be kept in quarantine");
            remove_leftover(&path).await;
        }
    }
}

/// Gives up on the frame that follows `after`, which only an operator can ask for (S10).
///
/// The replica stays in quarantine, in case its sectors read again. The copy that takes its place has zeros for them, and a
/// mark in place of the frame's header. The frames around it still count towards the seal.
pub async fn give_up(
    disk: Arc<Disk>,
    handle: Handle,
    after: ChunkDigest,
    committed_bytes: u32,
    is_dry_run: bool,
) -> Result<(), StoreError> {
    disk.state().check_writable()?;
    if lost_frames::was_whole(&disk, handle) {
        if is_dry_run && disk.state().replicas.get(handle).is_none() {
            let mut mark = Draft::create(&disk, handle, Class::Repair).await?;
            mark.write(lost_frames::mark(0, Some(LostFrame::CHUNK_END)).into()).await?;
            return mark.finish_and_discard().await;
        }
        replace_if_missing(&disk, handle).await?;
    }
    let guard = disk.lock_closed(handle).await.ok_or(StoreError::NoReplica)?;
    let is_rotten = match examine_rest(&disk, handle, after, u32::MAX).await {
        Ok(_) => return Ok(()),
        Err(StoreError::Lost { frame, .. }) if frame.is_given_up => return Ok(()),
        Err(error) => matches!(error, StoreError::Lost { .. }),
    };
    disk.check_drive_reads().await?;
    let (name, length) = guard.name_and_length();
    let has_later_chunk = lost_frames::later_chunks(&disk.state(), handle).next().is_some();
    let mark_until = |until| (after.length, lost_frames::mark(after.length, until));
    // No seal ends below a commit mark, so the copy has zeros for whatever the log hides up to there. They become voids.
    let may_be_short = disk.state().locked_replica(handle).0.may_be_short();
    let copy_length = if may_be_short && !has_later_chunk { length.max(committed_bytes) } else { length };
    let (position, mark) = if after.length < copy_length {
        mark_until(lost_frames::describe(&disk, handle, after.length).await?.until)
    } else if has_later_chunk {
        // This chunk's end is hidden or gone, and the lease went on past it.
        mark_until(Some(LostFrame::CHUNK_END))
    } else {
        // It was waiting only for the log, and its copy won't.
        (length, Vec::new())
    };
    let kept = lasting_path(&disk.dir, name);
    let mut original = None;
    if is_rotten && !name.is_whole {
        let draft = original.insert(Draft::create(&disk, handle, Class::Repair).await?);
        draft.copy_from(handle, 0..length).await?;
    }
    let (copy, length) = lost_frames::patched_copy(&disk, &guard, copy_length, position, mark.into()).await?;
    if is_dry_run {
        for draft in original.into_iter().chain([copy]) {
            draft.finish_and_discard().await?;
        }
        return Ok(());
    }
    if let Some(mut original) = original {
        original.rename(&kept).await?;
    } else {
        // A link, so that the replica's name always leads to the original or to the copy. After a crash that left
        // neither, the seal would go on without the frames that can be read.
        disk.write_unsynced(disk::hard_link(&name.path(&disk.dir), &kept)).await?;
    }
    link_unreadable_segments(&disk, &guard).await?;
    sync_quarantine(&disk).await?;
    runtime::cover("an unreadable replica is given up on");
    tracing::warn!(%handle, kept = %kept.display(), "an operator has given up on an unreadable replica");
    copy.install(&guard, name.version, length).await
}

/// Puts an empty replica in place of one whose file is gone, so that it can take a mark.
async fn replace_if_missing(disk: &Arc<Disk>, handle: Handle) -> Result<(), StoreError> {
    let guard = disk.lock(handle).await;
    if disk.state().replicas.get(handle).is_some() {
        return Ok(());
    }
    Draft::create(disk, handle, Class::Repair).await?.install(&guard, handle.lease.version, 0).await
}

/// Links into quarantine each segment that may have bytes of the replica which can't be read.
async fn link_unreadable_segments(disk: &Disk, guard: &ReplicaGuard<'_>) -> Result<(), StoreError> {
    let segments: Vec<_> = {
        let mut state = disk.state();
        let (replica, log) = state.locked_replica(guard.handle);
        let has_extent = |number| replica.extents().iter().any(|extent| extent.segment == number);
        let unreadable = log.all().filter(|segment| match segment.stage {
            Stage::Incomplete => replica.may_be_short() || has_extent(segment.id.number),
            _ => segment.has_read_error && has_extent(segment.id.number),
        });
        // A replica is still paged out after a copy only if its list couldn't be rebuilt.
        let shelved = log.shelf.unreadable_ids().filter(|_| replica.is_paged_out());
        let shelved = shelved.map(|id| (id, SegmentPath::pin(id.path(&disk.log_home))));
        unreadable.map(|segment| (segment.id, segment.path.clone())).chain(shelved).collect()
    };
    for (id, path) in segments {
        // Without its checksums the file is never recycled, even after a restart.
        match disk::remove(&id.sums_path(&disk.log_home)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(disk.write_failed(&error)),
            Ok(()) => disk.write_log(disk.sync_log_directory()).await?,
        }
        disk.write_unsynced(disk::hard_link(&path, &lasting_path(&disk.log_home, id))).await?;
        if disk.has_separate_log() {
            disk.write(disk::sync_dir(&disk.log_home.join(QUARANTINE))).await?;
        }
    }
    Ok(())
}

/// These names begin with the time, so that they sort oldest first.
pub fn expiring_path(disk: &Disk, name: impl std::fmt::Display) -> PathBuf {
    let (seconds, unique) = (since_epoch().as_secs(), runtime::random() as u32);
    disk.dir.join(QUARANTINE).join(format!("{seconds:012}_{unique:08x}_{name}"))
}

/// No sweep takes a file of this name.
fn lasting_path(dir: &Path, name: impl std::fmt::Display) -> PathBuf {
    dir.join(QUARANTINE).join(format!("unreadable_{:08x}_{name}", runtime::random() as u32))
}

async fn sync_quarantine(disk: &Disk) -> Result<(), StoreError> {
    disk.state().quarantine_grew = true;
    disk.write(disk::sync_dir(&disk.dir.join(QUARANTINE))).await
}

/// Makes the directory again if it has gone. It is usually empty, and an operator is told to clear it.
pub async fn restore_directory(disk: &Disk) -> io::Result<()> {
    let dir = disk.dir.join(QUARANTINE);
    // A listing could take long enough for the disk to count as hung.
    if disk::sync_dir(&dir).await.is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
        tracing::warn!(dir = %disk.dir.display(), "the quarantine's directory has gone, and is made again");
        disk::create_dir_all(&dir).await?;
    }
    Ok(())
}

/// A directory that has gone holds nothing.
pub async fn list(disk: &Disk) -> io::Result<Vec<Entry>> {
    match disk::list(&disk.dir.join(QUARANTINE)).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries,
    }
}

/// Brings the quarantine back within its limits, and lists the late replicas in it.
pub async fn sweep(disk: &Disk) -> io::Result<()> {
    let dir = disk.dir.join(QUARANTINE);
    let entries = list(disk).await?;
    let describe = |entry: &Entry| {
        let (length, name) = entry.name.strip_prefix(LATE)?.split_once('_')?;
        let (handle, path) = (ReplicaName::parse(name)?.handle, dir.join(&entry.name).display().to_string());
        Some(LateReplica { handle, path, was_committed: length.ends_with(COMMITTED) })
    };
    let mut late: Vec<_> = entries.iter().filter_map(describe).collect();
    late.sort_by_key(|it| !it.was_committed);
    late.truncate(LATE_REPLICAS_REPORTED_MAX);
    disk.state().late_replicas = late;
    let max_bytes = disk.config.quarantine_bytes.min(disk.state().space.total_bytes / 20);
    let oldest_kept = since_epoch().saturating_sub(disk.config.quarantine_max_age);
    for entry in expired(&entries, max_bytes, oldest_kept) {
        remove_leftover(&dir.join(&entry.name)).await;
    }
    Ok(())
}

/// Files that aren't named as we name them are somebody else's, and are left alone.
fn expired(oldest_first: &[Entry], max_bytes: u64, oldest_kept: Duration) -> Vec<&Entry> {
    let mut newer_bytes = 0;
    let is_expired = |entry: &&Entry| {
        let Some(Ok(seconds)) = entry.name.split_once('_').map(|(seconds, _)| seconds.parse()) else {
            return false;
        };
        newer_bytes += entry.length;
        newer_bytes > max_bytes || Duration::from_secs(seconds) < oldest_kept
    };
    oldest_first.iter().rev().filter(is_expired).collect()
}

fn since_epoch() -> Duration {
    runtime::wall_time().duration_since(UNIX_EPOCH).unwrap_or_default()
}
