//! Noticing that the disk is hung, full or failed, and that it has recovered, and clearing away what has grown old.

use std::io;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use runtime::disk::{self, Mode};

use super::compact;
use crate::disk::{Disk, remove_leftover};
use crate::error::{is_out_of_space, is_resource_exhaustion};
use crate::identity::{self, Identity};
use crate::layout::{CHUNKS, IDENTITY, LOG, RESERVE, identity_path};
use crate::state::{Access, Chore, Liveness, TICK_INTERVAL};
use crate::{StoreError, append, births, lengths, log_home, quarantine};

const IDLE_CHECK_FACTOR: u32 = 5;
const IDENTITY_ROOM_BYTES: [u64; 4] = [16 << 10, 32 << 10, 64 << 10, u64::MAX];
const PING_INTERVAL: Duration = Duration::from_secs(3);
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

pub async fn watch_for_hangs(disk: Arc<Disk>) {
    loop {
        let before = *disk.liveness.borrow();
        let (liveness, is_idle) = {
            let watchdog = &mut disk.state().watchdog;
            (watchdog.tick(before, &disk.config, runtime::now()), watchdog.is_idle())
        };
        if liveness != before {
            disk.liveness.send_replace(liveness);
            if liveness == Liveness::Hung {
                runtime::cover("a disk hung");
                disk.write_failed(&disk.hang());
            }
        }
        runtime::sleep(TICK_INTERVAL).await;
        if is_idle {
            disk.call_begun.notified().await;
        }
    }
}

/// Has the drive itself answer now and then, so that an idle disk that hangs or fails is noticed too.
pub async fn ping_periodically(disk: Arc<Disk>) {
    loop {
        runtime::sleep(PING_INTERVAL).await;
        let is_busy = disk.state().is_short_of_seeks();
        if !is_busy && ping(&disk).await.is_err_and(|error| !is_resource_exhaustion(&error)) {
            disk.state().handle_read_error();
        }
    }
}

/// Reads a sector, and has the drive flush its cache. It writes nothing.
async fn ping(disk: &Disk) -> io::Result<()> {
    let reading = async {
        let file = disk::open(&identity_path(&disk.dir), Mode::ReadDirect).await?;
        file.read_at(0, 1).await.map(|_| file)
    };
    let file = disk.in_turn(Chore::Seek(0), disk.watch(Access::Read, reading)).await?;
    // Appends make the log's device sync, but no other.
    let is_taking_appends = disk.state().queue.is_taking_appends(runtime::now());
    match (is_taking_appends, disk.has_separate_log()) {
        (true, false) => return Ok(()),
        (false, true) => disk.watch_log_syncs(1, disk::sync_dir(&disk.log_home.join(LOG))).await?,
        _ => {}
    }
    disk.watch(Access::Write, file.sync()).await
}

pub async fn reread_identity(disk: Arc<Disk>) -> Result<(), StoreError> {
    let rereading = async {
        ping(&disk).await?;
        disk.watch(Access::Read, disk.check_identity()).await
    };
    rereading.await.map(drop).map_err(|error| disk.write_failed(&error))
}

/// Checks the disk's health and free space, and clears away old segments, cached bytes, abandoned copies and quarantine.
pub async fn monitor_health(disk: Arc<Disk>) {
    let config = &disk.config;
    let (mut last_check, mut last_sweep) = (runtime::now(), None::<runtime::Instant>);
    let mut _filling = None;
    while !disk.state().has_failed_for_good() {
        runtime::sleep(config.check_interval).await;
        let (_evicted, abandoned) = disk.change(|state| {
            state.tidy_log(config, runtime::now());
            (state.replicas.trim_cache(config.cache_bytes, runtime::now()), state.take_abandoned())
        });
        for path in abandoned {
            remove_leftover(&path).await;
        }
        append::remove_unwanted_files(&disk).await;
        let should_fill = disk.state().should_fill_pool(config, runtime::now());
        if should_fill && !mem::replace(&mut disk.state().log.pool.is_being_filled, true) {
            _filling = Some(runtime::Task::spawn(append::fill_pool(disk.clone())));
        }
        let has_failed = disk.state().has_failed();
        if !has_failed {
            // A failure is the disk's, and has been noted.
            let _ = births::review_mark(&disk).await;
        }
        let lacks_inodes = !has_failed
            && disk.state().has_unrecorded_lengths
            && lengths::raise_all(&disk).await == Err(StoreError::Full);
        // A sweep also lists the late replicas, whose alarm should end soon after an operator has taken them away.
        let is_sweep_due = !disk.state().late_replicas.is_empty()
            || last_sweep.is_none_or(|at| at.elapsed() >= SWEEP_INTERVAL.min(config.quarantine_max_age));
        if mem::take(&mut disk.state().quarantine_grew) || is_sweep_due {
            last_sweep = Some(runtime::now());
            if let Err(error) = quarantine::sweep(&disk).await {
                tracing::warn!(dir = %disk.dir.display(), %error, "can't tidy the quarantine");
            }
        }
        let is_active = mem::take(&mut disk.state().is_active);
        if is_active
            || disk.state().needs_probe()
            || last_check.elapsed() >= config.check_interval * IDLE_CHECK_FACTOR
        {
            last_check = runtime::now();
            if let Err(error) = check(&disk, lacks_inodes).await {
                disk.write_failed(&error);
            }
        }
    }
}

/// A disk that has free blocks, and no inode for a replica's length, stays full.
async fn check(disk: &Arc<Disk>, lacks_inodes: bool) -> io::Result<()> {
    // Files that are open go on taking writes after their directory is gone. This is what notices.
    disk.check_in_place().await?;
    let space = disk::space(&disk.dir.join(CHUNKS)).await?;
    let is_log_device_full = is_log_device_full(disk).await?;
    disk.change(|state| {
        state.space = space;
        state.is_log_device_full = is_log_device_full;
        state.log.segment_bytes = disk.config.segment_bytes_on(space);
    });
    if !disk.state().needs_probe() {
        // No write would find out that this disk is full, and its drain would wait for the reserve for ever.
        if disk.state().log.lacks_room_to_drain(&disk.config, space.free_bytes, runtime::now()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        compact::erase_reserve(disk).await;
        disk.state().is_reserve_intact = true;
        return resize_reserve(disk).await;
    }
    let resume_bytes = disk.config.resume_free_bytes.min(space.total_bytes / 50);
    if disk.state().is_full() {
        // A full disk has no room for a drain.
        let has_segment_to_erase = disk.state().log.has_segment_to_erase(&disk.config, runtime::now());
        if has_segment_to_erase || disk.state().has_segment_in_reserve {
            compact::compact_log(disk).await;
        }
        let kept_bytes = keep_reserve_for_a_drain(disk).await;
        if lacks_inodes || space.free_bytes + kept_bytes < resume_bytes.max(2 * reserve_bytes(disk)) {
            return Ok(());
        }
    }
    disk.watch_syncs(4, probe(disk)).await?;
    if disk.has_separate_log() {
        disk.watch_log_syncs(2, log_home::probe(&disk.log_home)).await?;
    }
    // The log isn't freed while lengths can't be recorded, so it mustn't be filled either.
    let is_refusing_writes = disk.state().check_writable().is_err();
    if is_refusing_writes && lengths::raise_all(disk).await.is_err() {
        return Ok(());
    }
    if *disk.liveness.borrow() != Liveness::Hung {
        let has_recovered = disk.change(|state| state.handle_probe_passed());
        if has_recovered {
            runtime::cover("a disk recovered");
            tracing::info!(dir = %disk.dir.display(), "the disk takes writes again");
            disk.liveness.send_modify(|_| {});
        }
    }
    Ok(())
}

async fn is_log_device_full(disk: &Disk) -> io::Result<bool> {
    if !(disk.has_separate_log() && disk.state().is_full()) {
        return Ok(false);
    }
    let space = disk::space(&disk.log_home.join(LOG)).await?;
    Ok(space.free_bytes < disk.state().log.segment_bytes)
}

/// Shows that this is still the same disk, and that it can be written.
async fn probe(disk: &Disk) -> io::Result<()> {
    disk.check_identity().await?;
    // Writing over the old reserve would take no new blocks, and so would pass on a full disk.
    release_reserve(disk).await;
    lengths::restore_directory(disk).await?;
    quarantine::restore_directory(disk).await?;
    fill_reserve(disk).await?;
    if !disk.check_identity().await? {
        let _saving = disk.saving_identity.lock().await;
        let identity = disk.state().identity;
        // The good copy will do if the file can't be rewritten now.
        let _ = identity.save(&disk.dir).await;
    }
    Ok(())
}

pub async fn change_identity(
    disk: Arc<Disk>,
    change: impl FnOnce(Identity) -> Identity,
) -> Result<(), StoreError> {
    let _saving = disk.saving_identity.lock().await;
    let old = disk.state().identity;
    let new = change(old);
    if new != old {
        let saver = disk.clone();
        let saving = runtime::on_disk_thread(async move {
            saver.check_in_place().await?;
            let mut saved = saver.replace_in_turns(IDENTITY, new.encode_file()).await;
            if let Some(error) = saved.as_ref().err().filter(|error| is_out_of_space(error)) {
                saver.write_failed(error);
                saved = new.overwrite(&saver.dir).await;
            }
            // A file system that copies on write needs room even for that. The drain needs the reserve, so it goes whole
            // only if a few small parts of it weren't enough.
            for bytes in IDENTITY_ROOM_BYTES {
                let Some(error) = saved.as_ref().err().filter(|error| is_out_of_space(error)) else { break };
                saver.write_failed(error);
                shrink_reserve(&saver, bytes).await;
                saved = new.save(&saver.dir).await;
            }
            saved
        });
        disk.watch_syncs(2, saving).await.map_err(|error| disk.write_failed(&error))?;
        disk.state().identity = new;
    }
    Ok(())
}

/// The part of the reserve that a probe writes.
fn written_reserve_bytes(disk: &Disk) -> u64 {
    disk.config.reserve_bytes.min(disk.state().space.total_bytes / 100).max(identity::FILE_BYTES)
}

/// Freeing a segment takes as much room as it has live bytes.
fn drain_reserve_bytes(disk: &Disk) -> u64 {
    let log = &disk.state().log;
    log.live_bytes().min(log.segment_bytes)
}

fn reserve_bytes(disk: &Disk) -> u64 {
    written_reserve_bytes(disk) + drain_reserve_bytes(disk)
}

/// A full disk gives up its reserve, but keeps the drain's part, since another program could take that room, and no deletion
/// could then free a segment. That part goes only if a drain would free something, has no other room, and compacting the log
/// gains nothing. Returns how much is kept.
async fn keep_reserve_for_a_drain(disk: &Arc<Disk>) -> u64 {
    let (wanted_bytes, spare_bytes) = (drain_reserve_bytes(disk), written_reserve_bytes(disk));
    let lacks_room = || {
        let state = disk.state();
        state.log.has_space_to_free(wanted_bytes, runtime::now()) && state.space.free_bytes < wanted_bytes
    };
    let is_wanted_now = lacks_room() && !compact::compact_log(disk).await && lacks_room();
    // The written part goes even if the log has outgrown the drain's part, or no drain could begin. It goes only once.
    let given_bytes = if mem::take(&mut disk.state().is_reserve_intact) { spare_bytes } else { 0 };
    let keeping = async {
        let file = disk::open(&disk.dir.join(RESERVE), Mode::Create).await?;
        let length = file.length().await?;
        let extra_bytes = disk.state().space.free_bytes.saturating_sub(spare_bytes - given_bytes);
        let kept_bytes = wanted_bytes.min((length + extra_bytes).saturating_sub(given_bytes));
        match if kept_bytes < length { file.set_length(kept_bytes) } else { file.allocate(kept_bytes) }.await
        {
            Err(error) if is_out_of_space(&error) && kept_bytes >= length => Ok(length),
            resized => resized.map(|()| kept_bytes),
        }
    };
    if !is_wanted_now && let Ok(kept_bytes) = keeping.await {
        return kept_bytes;
    }
    release_reserve(disk).await;
    0
}

pub async fn fill_reserve(disk: &Disk) -> io::Result<()> {
    let file = disk::open(&disk.dir.join(RESERVE), Mode::Create).await?;
    let filled = file.write_at(0, vec![vec![0xa5; written_reserve_bytes(disk) as usize].into()]).await;
    if filled.is_err() {
        release_reserve(disk).await;
    }
    filled?;
    disk.state().is_reserve_intact = true;
    file.sync().await?;
    // A reserve that went with the power would leave its room to whichever program starts first.
    disk::sync_dir(&disk.dir).await
}

pub async fn resize_reserve(disk: &Disk) -> io::Result<()> {
    let (file, wanted_bytes) =
        (disk::open(&disk.dir.join(RESERVE), Mode::Create).await?, reserve_bytes(disk));
    let length = file.length().await?;
    if length > wanted_bytes {
        file.set_length(wanted_bytes).await?;
    } else if length < wanted_bytes {
        return match file.allocate(wanted_bytes).await {
            Ok(()) => disk.watch(Access::Write, file.sync()).await,
            Err(error) if is_out_of_space(&error) => Err(error),
            Err(_) => Ok(()),
        };
    }
    Ok(())
}

async fn shrink_reserve(disk: &Disk, bytes: u64) {
    let shrinking = async {
        let file = disk::open(&disk.dir.join(RESERVE), Mode::Update).await?;
        let length = file.length().await?.checked_sub(bytes).ok_or(io::ErrorKind::StorageFull)?;
        file.set_length(length).await
    };
    if shrinking.await.is_err() {
        release_reserve(disk).await;
    }
}

/// Makes room for renames, the identity file or a drain. No new data is let into it while the disk is full.
async fn release_reserve(disk: &Disk) {
    remove_leftover(&disk.dir.join(RESERVE)).await;
}
