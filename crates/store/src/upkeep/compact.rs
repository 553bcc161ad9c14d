//! Freeing a full disk's log without taking a single new block, since another program may take each one that is free.
//!
//! A segment's live frames are written over the reserve, which takes the segment's place. The segment's old file then
//! becomes the reserve.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use protocol::Handle;
use protocol::level::Level;
use runtime::disk::{self, Mode};

use super::{drain, health};
use crate::disk::{Disk, remove_leftover};
use crate::layout::{LOG, RESERVE, SegmentId};
use crate::log::{Extent, LEAD_BYTES, Table};
use crate::read::{Share, read_shares};
use crate::state::{Access, Class};
use crate::{lengths, quarantine, scan};

/// Compacts segments for about one health check's time, and returns whether that freed anything, or more are left to try.
pub async fn compact_log(disk: &Arc<Disk>) -> bool {
    let (began, mut has_freed) = (runtime::now(), false);
    while began.elapsed() < disk.config.check_interval {
        match compact_next(disk).await {
            Ok(None) => {
                erase_reserve(disk).await;
                return has_freed;
            }
            Ok(Some(is_done)) => has_freed |= is_done,
            Err(error) => {
                tracing::warn!(dir = %disk.dir.display(), %error, "can't compact the log of a full disk");
                return has_freed;
            }
        }
    }
    true
}

/// `None` if no segment is worth it, and `false` if the best one had to be passed over.
async fn compact_next(disk: &Arc<Disk>) -> io::Result<Option<bool>> {
    // Saving the identity may shorten the reserve.
    let _saving = disk.saving_identity.lock().await;
    let reserve_path = disk.log_home.join(RESERVE);
    // A log on another device has room of its own, however full the disk is.
    let mode = if disk.has_separate_log() { Mode::Create } else { Mode::Update };
    let Ok(reserve) = disk::open(&reserve_path, mode).await else { return Ok(None) };
    let room_bytes = if disk.has_separate_log() { u64::MAX } else { reserve.length().await? };
    let busy_before = disk.busy_time();
    let chosen =
        disk.state().log.next_to_compact(room_bytes, runtime::now()).map(|it| (it.id, it.path.clone()));
    let Some((old, old_path)) = chosen else { return Ok(None) };
    let Some(shares) = read_if_replaceable(disk, old).await? else {
        let try_time = disk.busy_time() - busy_before;
        let rest = disk.config.check_interval * drain::RETRY_CHECKS;
        disk.state().log.get_mut(old.number).backoff.note_try(try_time, rest, runtime::now());
        return Ok(Some(false));
    };

    // The copy won't show how long the drained replicas are.
    lengths::raise_for_drained(disk).await.map_err(io::Error::other)?;
    let new = old.successor(runtime::random());
    let (extents, copy) = lay_out(new, disk.state().identity.level, shares);
    let length = copy.len() as u64;
    disk.state().has_segment_in_reserve = true;
    write_over(disk, &reserve, copy).await?;
    reserve.set_length(length).await?;
    disk.watch(Access::Write, reserve.sync()).await?;
    disk::rename(&reserve_path, &new.path(&disk.log_home)).await?;
    if let Err(error) = sync_names(disk).await {
        remove_leftover(&new.path(&disk.log_home)).await;
        return Err(error);
    }

    runtime::cover("a segment is compacted into the reserve");
    // Whoever has pinned the old file expects the segment to stay.
    let _pinned =
        disk.change(|state| state.handle_compacted(new, new.path(&disk.log_home), length, &extents));
    old_path.until_unpinned().await;
    make_reserve_of(disk, old).await.map(|()| Some(true))
}

async fn write_over(disk: &Arc<Disk>, reserve: &Arc<dyn disk::File>, mut unwritten: Bytes) -> io::Result<()> {
    let length = unwritten.len() as u64;
    while !unwritten.is_empty() {
        let (position, wanted_bytes) = (length - unwritten.len() as u64, unwritten.len());
        let begin = |granted_bytes: usize| {
            let (file, piece) = (reserve.clone(), unwritten.split_to(granted_bytes.min(wanted_bytes)));
            async move {
                file.write_at(position, vec![piece]).await?;
                file.sync().await
            }
        };
        disk.transfer(Class::Tail, Access::Write, wanted_bytes, begin).await?;
    }
    Ok(())
}

/// The last segment to be compacted became the reserve, with the bytes of its removed replicas.
pub async fn erase_reserve(disk: &Arc<Disk>) {
    if !mem::take(&mut disk.state().has_segment_in_reserve) {
        return;
    }
    let _saving = disk.saving_identity.lock().await;
    if disk.has_separate_log() {
        remove_leftover(&disk.log_home.join(RESERVE)).await;
    }
    let erasing = async {
        let reserve = disk::open(&disk.dir.join(RESERVE), Mode::Create).await?;
        let length = reserve.length().await?;
        let free_bytes = disk.state().space.free_bytes;
        if disk.state().is_full() || free_bytes < 2 * length {
            return write_over(disk, &reserve, vec![0; length as usize].into()).await;
        }
        // With room to spare, new blocks cost less than overwriting.
        reserve.set_length(0).await?;
        health::fill_reserve(disk).await
    };
    if let Err(error) = erasing.await {
        tracing::warn!(dir = %disk.dir.display(), %error, "can't erase the old records in the reserve file");
        // The probe that ends this state makes a new reserve.
        disk.write_failed(&error);
    }
}

/// A segment's live frames, unless some can't be read, or quarantine has a link to its file, which must never be overwritten.
async fn read_if_replaceable(disk: &Arc<Disk>, id: SegmentId) -> io::Result<Option<BTreeMap<Handle, Share>>> {
    if quarantine::list(disk).await?.iter().any(|it| it.name.ends_with(&id.to_string())) {
        return Ok(None);
    }
    let read = async || {
        let (shares, outcome) = read_shares(disk, id.number, Class::Tail, |_, _| true, drop).await;
        outcome.ok().map(|()| shares)
    };
    let Some(shares) = read().await else { return Ok(None) };
    let verifying = async move {
        let faults =
            shares.iter().filter_map(|(handle, it)| Some((*handle, drain::verify(*handle, it).err()?)));
        (faults.collect::<Vec<_>>(), shares)
    };
    let (faults, shares) = runtime::on_disk_thread(verifying).await;
    if faults.is_empty() {
        return Ok(Some(shares));
    }
    // It may be the read that was bad. Bytes that are the same at a second read are rot, which is no worse in the copy.
    let Some(again) = read().await else { return Ok(None) };
    for (handle, error) in faults {
        if again.get(&handle).is_some_and(|it| !bytes_of(it).eq(bytes_of(&shares[&handle]))) {
            return Ok(None);
        }
        scan::note_rot(disk, handle, shares[&handle].generation, &error);
    }
    runtime::cover("rot is carried into a compacted segment");
    Ok(Some(shares))
}

fn bytes_of(share: &Share) -> impl Iterator<Item = &u8> {
    share.pieces.iter().flat_map(|(_, piece)| piece.iter())
}

/// A whole segment and its extents: one commit group, and the filler which shows that no other follows.
fn lay_out(id: SegmentId, level: Level, shares: BTreeMap<Handle, Share>) -> (Vec<(Handle, Extent)>, Bytes) {
    let (mut runs, mut frames) = (Vec::<(Handle, Range<u32>)>::new(), Vec::new());
    for (handle, share) in shares {
        for (position, piece) in share.pieces {
            let end = position + piece.len() as u32;
            match runs.last_mut().filter(|(other, last)| *other == handle && last.end == position) {
                Some((_, last)) => last.end = end,
                None => runs.push((handle, position..end)),
            }
            frames.push(piece);
        }
    }
    let table = Table { level, ..Table::default() }.next(id.number, runs, false);
    let (pieces, _) = table.encode_group(id, frames, LEAD_BYTES);
    (table.extents, pieces.concat().into())
}

/// Nobody may still be reading the segment.
pub async fn make_reserve_of(disk: &Disk, id: SegmentId) -> io::Result<()> {
    let reserve_path = disk.log_home.join(RESERVE);
    disk::rename(&id.path(&disk.log_home), &reserve_path).await?;
    if let Err(error) = sync_names(disk).await {
        // A power cut could still make it a segment again, so it must not be overwritten.
        disk::remove(&reserve_path).await?;
        return Err(error);
    }
    disk.state().has_segment_in_reserve = true;
    for path in [SegmentId::index_path, SegmentId::sums_path, SegmentId::old_sums_path] {
        remove_leftover(&path(id, &disk.log_home)).await;
    }
    Ok(())
}

async fn sync_names(disk: &Disk) -> io::Result<()> {
    disk.watch_log_syncs(1, disk::sync_dir(&disk.log_home.join(LOG))).await?;
    disk.watch_log_syncs(1, disk::sync_dir(&disk.log_home)).await
}
