//! Writing commit groups, and making the files that they need: segments of the log, their indexes, and replicas' names.

use std::sync::Arc;
use std::{io, mem};

use bytes::Bytes;
use runtime::disk::{self, Mode};

use crate::disk::{Disk, State, remove_leftover};
use crate::layout::{LOG, ReplicaName, SegmentId};
use crate::log::{LEAD_BYTES, Table};
use crate::state::{Access, GroupId, GroupWrite, Segment, Stage};
use crate::{StoreError, lengths};

/// Starts as many commit groups as should be in flight now, each on a disk thread.
pub fn submit(disk: &Arc<Disk>) {
    while let Some(first) = disk.step(|state| state.poll_write(runtime::now())) {
        disk.call_begun.notify_one();
        runtime::spawn_on_disk_thread(write_groups(disk.clone(), first));
        submit_later(disk);
    }
}

/// Writes one commit group, and goes on to the next for as long as one is waiting, which spares a change of thread.
async fn write_groups(disk: Arc<Disk>, first: (GroupId, u64, GroupWrite)) {
    let mut next = Some(first);
    while let Some((id, call, write)) = next {
        let result = write_group(&disk, write).await;
        let now = runtime::now();
        let evicted;
        (next, evicted) = disk.step(|state| {
            state.watchdog.end(Access::Write, call, true);
            state.handle_written(id, result, now);
            (state.poll_write(now), state.replicas.trim_cache(disk.config.cache_bytes, now))
        });
        drop(evicted);
        submit(&disk);
        submit_later(&disk);
    }
}

/// In a flood, has a second commit group start when the one in flight has nearly ended.
fn submit_later(disk: &Arc<Disk>) {
    let overlap_at = {
        let (queue, now) = (&disk.state().queue, runtime::now());
        queue.overlap_at().filter(|at| now < *at && queue.has_backlog(now))
    };
    if let Some(overlap_at) = overlap_at {
        let disk = Arc::downgrade(disk);
        runtime::spawn(async move {
            runtime::sleep_until(overlap_at).await;
            disk.upgrade().inspect(submit);
        });
    }
}

/// The write that completes a group goes only over durable filler, and only once the group before it is complete. So a
/// group is whole if it has no filler in it, and filler follows the last whole one.
async fn write_group(disk: &Disk, write: GroupWrite) -> Result<(), StoreError> {
    let GroupWrite { segment, file, table, frames, previous, outcome, .. } = write;
    let offset = u64::from(table.offset);
    let writing = async {
        if offset == 0 {
            disk.write(file.write_at(0, vec![segment.filler(LEAD_BYTES)])).await?;
        }
        if let Some(bytes) = write.allocate_bytes {
            // Not every file system can. If there is really no room, the write says so.
            let _ = file.allocate(bytes).await;
        }
        let mut pieces = table.encode_group(segment, frames);
        if !write.is_within_filler {
            pieces.push(segment.filler(write.filler_bytes));
            let rest = split_off(&mut pieces, LEAD_BYTES);
            if !rest.is_empty() {
                disk.write(file.write_at(offset + LEAD_BYTES as u64, rest)).await?;
            }
        }
        if let Some(previous) = previous.filter(|_| !table.follows_confirmed) {
            runtime::cover("a commit group waits for the one before it");
            previous
                .await
                .unwrap_or_else(|_| Err(StoreError::Failed("the server is stopping".to_owned())))?;
        }
        disk.write(file.write_at(offset, pieces)).await
    };
    let result = writing.await;
    let _ = outcome.send(result.clone());
    result
}

/// Leaves the first `bytes` in `pieces`, and returns the rest.
fn split_off(pieces: &mut Vec<Bytes>, mut bytes: usize) -> Vec<Bytes> {
    let mut rest = mem::take(pieces);
    for piece in &mut rest {
        let front = piece.split_to(bytes.min(piece.len()));
        bytes -= front.len();
        pieces.extend(Some(front).filter(|it| !it.is_empty()));
    }
    rest.retain(|piece| !piece.is_empty());
    rest
}

/// Creates the empty files of new replicas, and removes those that were created ahead and never used.
pub async fn create_replica_files(disk: Arc<Disk>) {
    let path = |handle| ReplicaName::first(handle).path(&disk.dir);
    loop {
        let poll = |state: &mut State| {
            let (wanted, unwanted) = (state.files_to_create.clone(), state.take_unwanted_file());
            (!wanted.is_empty() || unwanted.is_some()).then_some((wanted, unwanted))
        };
        let (wanted, unwanted) = disk.until_work(poll).await;
        if let Some(handle) = unwanted {
            remove_leftover(&path(handle)).await;
        }
        if wanted.is_empty() {
            continue;
        }
        let paths: Vec<_> = wanted.iter().copied().map(path).collect();
        let creating = runtime::on_disk_thread(async move {
            for path in paths {
                disk::open(&path, Mode::Create).await?;
            }
            Ok(())
        });
        let result = match disk.write_unsynced(creating).await {
            Ok(()) => disk.sync_chunks_directory().await,
            failed => failed,
        };
        let unwanted: Vec<_> =
            disk.step(|state| wanted.into_iter().filter(|it| !state.handle_created(*it, &result)).collect());
        submit(&disk);
        for handle in unwanted {
            remove_leftover(&path(handle)).await;
        }
    }
}

/// Keeps a spare segment ready.
pub async fn prepare_segments(disk: Arc<Disk>) {
    loop {
        let poll = |state: &mut State| {
            let is_wanted = !state.log.has_spare() && state.write_error.is_none();
            is_wanted.then(|| state.log.take_number())
        };
        let number = disk.until_work(poll).await;
        match prepare_segment(&disk, SegmentId { number, salt: runtime::random() }).await {
            Ok(()) => submit(&disk),
            Err(error) => {
                // With no call pending, the disk would seem neither failed nor silent, and its leases would stay.
                disk.step(|state| state.abort_unless_there_is_a_head(&error));
                runtime::sleep(disk.config.check_interval).await;
            }
        }
    }
}

async fn prepare_segment(disk: &Disk, id: SegmentId) -> Result<(), StoreError> {
    let path = id.path(&disk.dir);
    let preparing = async {
        let file = disk::open(&path, Mode::WriteDirect).await?;
        // Without a name, what is written to it would be lost with the power.
        disk::sync_dir(&disk.dir.join(LOG)).await.map(|()| file)
    };
    let file = match disk.write(preparing).await {
        Ok(file) => file,
        Err(error) => {
            remove_leftover(&path).await;
            return Err(error);
        }
    };
    let segment = Segment::new(&disk.dir, id, Stage::Open, 0, runtime::now());
    disk.state().log.set_spare(segment, file);
    Ok(())
}

/// Writes each closed segment's index, and removes the segments that are no longer needed.
pub async fn index_and_remove_segments(disk: Arc<Disk>) {
    loop {
        let poll = |state: &mut State| {
            let dead = state.log.next_to_remove().map(|it| (it.id.number, it.has_released));
            let closed = state.log.next_to_index().map(|it| (it.id, it.path.clone(), state.extents_in(it)));
            (dead.is_some() || closed.is_some()).then_some((dead, closed))
        };
        let (dead, closed) = disk.until_log_work(poll).await;
        // The segment is about to stop showing how long its drained replicas are.
        let omits_extents = |(id, ..): &(SegmentId, _, _)| disk.state().log.get_mut(id.number).has_released;
        if dead.is_some_and(|(_, has_released)| has_released) || closed.as_ref().is_some_and(omits_extents) {
            if lengths::raise_for_drained(&disk).await.is_err() {
                runtime::sleep(disk.config.check_interval).await;
                continue;
            }
        } else {
            disk.state().has_unrecorded_lengths |= closed.is_some();
        }
        if let Some(dead) = dead.and_then(|(number, _)| disk.state().log.take_if_dead(number)) {
            remove_leftover(&dead.path).await;
            remove_leftover(&dead.id.index_path(&disk.dir)).await;
            // A power cut would bring it back, to be drained again.
            let _ = disk.write(disk::sync_dir(&disk.dir.join(LOG))).await;
            disk.state().is_active = true;
        }
        if let Some((id, _pinned, extents)) = closed {
            let writing = write_index(&disk, id, Table { extents, ..Table::default() });
            if let Err(error) = disk.watch_syncs(2, writing).await {
                // The next start reads the segment itself.
                tracing::debug!(dir = %disk.dir.display(), segment = %id, %error, "can't write a segment's index");
            }
            disk.state().log.get_mut(id.number).stage = Stage::Indexed;
        }
    }
}

async fn write_index(disk: &Disk, id: SegmentId, table: Table) -> io::Result<()> {
    let file = disk::open(&id.index_path(&disk.dir), Mode::Create).await?;
    file.write_at(0, vec![table.encode(id).into()]).await?;
    file.sync().await?;
    // If another index is waiting, its sync of the directory will do for both.
    if disk.state().log.all().any(|it| it.stage == Stage::Closed && it.id != id) {
        return Ok(());
    }
    disk::sync_dir(&disk.dir.join(LOG)).await
}
