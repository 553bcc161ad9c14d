//! The life of a segment's file: it is prepared ahead of need, indexed once it is closed, and freed once it is dead.

use std::io;
use std::sync::Arc;

use protocol::level::Level;
use runtime::disk::{self, Mode};

use super::{GroupWriter, pool, recycling, submit};
use crate::disk::{Disk, State, remove_leftover};
use crate::layout::{SegmentId, pool_path};
use crate::log::Table;
use crate::state::{Segment, Stage};
use crate::{StoreError, lengths};

/// Keeps a spare segment ready.
pub async fn prepare_segments(disk: Arc<Disk>) {
    loop {
        let poll = |state: &mut State| {
            state.log.drop_blank_spare();
            let is_wanted = !state.log.has_spare() && state.check_writable().is_ok();
            is_wanted.then(|| {
                let free = state.take_free_file();
                (state.log.take_number(), free, free.is_none().then(|| state.log.take_from_pool()).flatten())
            })
        };
        let (number, free, pooled_salt) = disk.until_work(poll).await;
        let id = SegmentId { number, salt: pooled_salt.unwrap_or_else(runtime::random) };
        if free.is_some() || pooled_salt.is_some() {
            let writer = match free {
                Some(free) => recycling::reuse(&disk, free.id, id).await,
                None => pool::take(&disk, id).await,
            };
            if let Some(writer) = writer {
                let mut segment =
                    Segment::new(&disk.log_home, id, Stage::Open, writer.file_bytes(), runtime::now());
                segment.old_bytes_due = free.map(|it| it.due);
                disk.state().log.set_spare(segment, writer);
                submit(&disk);
            }
            continue;
        }
        match prepare_segment(&disk, id).await {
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
    let path = id.path(&disk.log_home);
    let preparing = async {
        let file = disk::open(&path, Mode::WriteDirect).await?;
        // Without a name, what is written to it would be lost with the power.
        disk.sync_log_directory().await.map(|()| file)
    };
    let file = match disk.write_log(preparing).await {
        Ok(file) => file,
        Err(error) => {
            remove_leftover(&path).await;
            return Err(error);
        }
    };
    let segment = Segment::new(&disk.log_home, id, Stage::Open, 0, runtime::now());
    disk.state().log.set_spare(segment, GroupWriter::new(id, file));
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
            free_segment(&disk, dead).await;
            disk.state().is_active = true;
        }
        if let Some((id, _pinned, extents)) = closed {
            recycling::finish(&disk, id).await;
            let writing = write_index(&disk, id, Table { extents, ..Table::default() });
            if let Err(error) = disk.watch_log_syncs(2, writing).await {
                // The next start reads the segment itself.
                tracing::debug!(dir = %disk.dir.display(), segment = %id, %error, "can't write a segment's index");
            }
            disk.state().log.get_mut(id.number).stage = Stage::Indexed;
        }
    }
}

/// Removes a dead segment's file, or keeps it to be recycled.
async fn free_segment(disk: &Disk, dead: Segment) {
    let home = &disk.log_home;
    let may_have_sums = disk.state().identity.level > Level::OLDEST;
    let mut kept = disk.state().free_file_for(&dead, &disk.config, runtime::now());
    if kept.is_none() || disk::rename(&dead.path, &dead.id.free_path(home)).await.is_err() {
        kept = None;
        remove_leftover(&dead.path).await;
        if may_have_sums {
            remove_leftover(&dead.id.sums_path(home)).await;
        }
    }
    remove_leftover(&dead.id.index_path(home)).await;
    // A power cut would bring it back, to be drained again.
    let is_gone = disk.write_log(disk.sync_log_directory()).await.is_ok();
    if is_gone && may_have_sums {
        remove_leftover(&dead.id.old_sums_path(home)).await;
    }
    match kept {
        Some(free) if is_gone => disk.state().log.free_files.add(free),
        Some(free) => recycling::remove_free_file(disk, free.id).await,
        None => {}
    }
}

/// Removes the free files and the files of the pool that the log has no more use for.
pub async fn remove_unwanted_files(disk: &Disk) {
    let unwanted = disk.state().take_unwanted_free_files(&disk.config, runtime::now());
    for free in &unwanted {
        recycling::remove_free_file(disk, free.id).await;
    }
    let salts = disk.state().take_unwanted_pool_files();
    for salt in &salts {
        remove_leftover(&pool_path(&disk.log_home, *salt)).await;
    }
    if !unwanted.is_empty() || !salts.is_empty() {
        let _ = disk.write_log(disk.sync_log_directory()).await;
        disk.state().is_active = true;
    }
}

async fn write_index(disk: &Disk, id: SegmentId, table: Table) -> io::Result<()> {
    let file = disk.write_in_turn(&id.index_path(&disk.log_home), table.encode(id)).await?;
    disk.sync_in_turn(&*file).await?;
    // If another index is waiting, its sync of the directory will do for both. So will the next spare's, if turns are scarce.
    let is_followed = |state: &State| {
        state.log.all().any(|it| it.stage == Stage::Closed && it.id != id)
            || state.log.has_head() && state.queue.has_chores_take_turns(runtime::now())
    };
    if is_followed(&disk.state()) {
        return Ok(());
    }
    disk.sync_log_directory().await
}
