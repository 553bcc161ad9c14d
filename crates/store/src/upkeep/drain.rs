//! Draining the log: copying a segment's live extents into their replicas' own files, so that the segment can be freed.
//!
//! A segment is read in order, and each replica's share of it is then verified and written as one run. The drain never
//! waits for a replica's lock, since appends may be waiting for the drain.
//!
//! Runs of short extents don't wait for their segment. They are drained from memory, since each would cost a seek to read.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use protocol::frame::Walker;
use protocol::{ChunkDigest, Handle};
use runtime::disk::{self, Mode};

use crate::disk::{Disk, State};
use crate::error::is_out_of_space;
use crate::layout::ReplicaName;
use crate::log::Extent;
use crate::read::{Share, read_shares};
use crate::receive::Draft;
use crate::state::{Access, Class, DrainOrder, Replica, Stage};
use crate::{Config, StoreError, append, lengths, scan};

/// How many replicas' files may be being written at once, so that their syncs overlap.
const CONCURRENT_REPLICAS: usize = 8;
/// How many health checks pass, at the least, before a segment that couldn't be emptied is tried again.
pub const RETRY_CHECKS: u32 = 10;
/// A round of short runs may take this fraction of the time since the last one, which bounds what they cost appends.
const ROUND_DIVISOR: u32 = 3;

/// Drains segments whenever the log calls for it, for as long as the store is open.
pub async fn run(disk: Arc<Disk>) {
    let mut last_round = runtime::now();
    loop {
        let poll = |state: &mut State| {
            let now = runtime::now();
            let age_min = match state.log.is_idle(&disk.config, now) {
                true => Some(Duration::ZERO),
                false => (!state.queue.has_backlog(now)).then_some(disk.config.drain_delay),
            };
            // Readers wait for a seal, which has its replica locked. After a restart, that may take all of the disk's time.
            let age_min = age_min.filter(|_| state.locked.is_empty());
            let order = state.log.next_to_drain(&disk.config, state.space.free_bytes, age_min, now);
            order.filter(|_| !state.has_failed())
        };
        // Appends stay held from one forced drain to the next, or the log would grow by what they take in between.
        let order = poll(&mut disk.state());
        disk.state().queue.hold_appends_to_drain(order.is_some_and(|order| order.is_forced));
        append::submit(&disk);
        if let Some(DrainOrder { segment, is_forced }) = order {
            if is_forced {
                runtime::cover("a drain holds up appends");
            }
            let _ = drain_segment(&disk, segment, if is_forced { Class::Tail } else { Class::Drain }).await;
        } else if runtime::timeout(disk.config.idle_timeout, disk.until_log_work(poll)).await.is_ok() {
            continue;
        }
        let is_forced = order.is_some_and(|order| order.is_forced);
        let due = due_short_runs(&mut disk.state(), &disk.config, is_forced);
        drain_short_runs(&disk, due, last_round.elapsed() / ROUND_DIVISOR).await;
        last_round = runtime::now();
        rename_drained_replicas(&disk).await;
    }
}

/// The replicas whose short runs are to be drained now. It also drops the runs that have stopped growing.
fn due_short_runs(state: &mut State, config: &Config, is_drain_forced: bool) -> Vec<Handle> {
    // This frees no segment, so it must leave the room that draining one takes.
    let has_room = state.check_writable().is_ok() && state.space.free_bytes > 2 * state.log.segment_bytes;
    // Appends that are held for a forced drain would have to wait for this too.
    let may_drain = has_room && !is_drain_forced;
    state.replicas.poll_short_runs(may_drain.then_some(config.run_extents), runtime::now())
}

/// Drains the short runs that are due, one at a time, for as long as is allowed. Unlike segments, they are drained even while
/// appends are queueing, since that is when they would stay in the log for longest.
async fn drain_short_runs(disk: &Arc<Disk>, due: Vec<Handle>, time_allowed: Duration) {
    let began = runtime::now();
    for handle in due.into_iter().take_while(|_| began.elapsed() <= time_allowed) {
        let share = disk
            .state()
            .replicas
            .get(handle)
            .map(|it| Share { generation: it.generation, pieces: it.short_run() });
        let Some(share) = share else { continue };
        let (Some((start, _)), Some((last, piece))) = (share.pieces.front(), share.pieces.back()) else {
            continue;
        };
        let (start, end) = (*start, last + piece.len() as u32);
        runtime::cover("short extents are drained from memory");
        let is_in_share = move |extent: &Extent| start <= extent.position && extent.end() <= end;
        // What this leaves in the log is drained with its segment.
        let _ = drain_share(disk, Class::Drain, handle, share, is_in_share).await;
        disk.change(|state| state.replicas.drop_run_before(handle, end));
    }
}

/// Drains all that has been appended so far, except what follows a gap.
pub async fn drain_all(disk: Arc<Disk>) -> Result<(), StoreError> {
    let segments: Vec<_> = disk.change(|state| {
        state.log.close_head(runtime::now());
        state.log.all().filter(|segment| segment.live_bytes > 0).map(|segment| segment.id.number).collect()
    });
    for number in segments {
        let is_drainable = |state: &mut State| {
            let Some(segment) = state.log.get(number) else { return Some(false) };
            let mut replicas =
                segment.runs.iter().filter_map(|(handle, at)| Some((state.replicas.get(*handle)?, *at)));
            let has_bytes =
                replicas.any(|(it, at)| it.run_at(at, number).next().is_some() && !it.has_gap_before(number));
            (!segment.is_being_written() && state.locked.is_empty()).then_some(has_bytes)
        };
        while disk.until(is_drainable).await {
            drain_segment(&disk, number, Class::Drain).await?;
        }
    }
    rename_drained_replicas(&disk).await;
    Ok(())
}

/// Whatever is locked, or can't be read or written, stays in the log, and the rest is drained all the same.
async fn drain_segment(disk: &Arc<Disk>, number: u32, class: Class) -> Result<(), StoreError> {
    let _pinned = match disk.state().log.get(number) {
        None => return Ok(()),
        Some(segment) if segment.stage == Stage::Incomplete => return Err(scan::hidden_frames(disk)),
        Some(segment) => segment.path.clone(),
    };
    let began = runtime::now();
    let chooses =
        |state: &State, it: &Replica| !state.locked.contains(&it.name.handle) && !it.has_gap_before(number);
    let (shares, mut outcome) = read_shares(disk, number, class, chooses, |it| note_progress(disk, it)).await;
    let is_in_share = move |extent: &Extent| extent.segment == number;
    let writes =
        stream::iter(shares).map(|(handle, share)| drain_share(disk, class, handle, share, is_in_share));
    let mut writes = writes.buffer_unordered(CONCURRENT_REPLICAS);
    while let Some(written) = writes.next().await {
        outcome = outcome.and(written);
    }
    disk.change(|state| {
        if outcome == Err(StoreError::Full) {
            // This segment is finished once there is room. Beginning others would use that room up, and free none.
            state.space.free_bytes = 0;
        } else {
            state.log.get_mut(number).backoff.note_try(
                began,
                disk.config.check_interval * RETRY_CHECKS,
                runtime::now(),
            );
        }
        state.is_active = true;
    });
    outcome
}

async fn drain_share(
    disk: &Arc<Disk>,
    class: Class,
    handle: Handle,
    share: Share,
    is_in_share: impl Fn(&Extent) -> bool + Copy + Send + 'static,
) -> Result<(), StoreError> {
    let verifying = async move { (verify(handle, &share), share) };
    let (verified, Share { generation, mut pieces }) = runtime::on_disk_thread(verifying).await;
    // It may be the read that was bad, so the bytes stay in the log. If the replica is still listed as damaged at the
    // next try, it is rot, which is no worse in the replica's file.
    if let Err(error) = verified
        && scan::note_rot(disk, handle, generation, &error)
    {
        return Err(error);
    }
    loop {
        let wanted_bytes = pieces.iter().map(|(_, piece)| piece.len()).sum();
        let begin = |granted_bytes| {
            let (disk, runs) = (disk.clone(), take_front(&mut pieces, granted_bytes));
            let is_last = pieces.is_empty();
            // The replica is locked only while a turn lasts, so that a seal waits for neither the queue nor the whole share.
            async move {
                let _guard = disk.try_lock(handle)?;
                // A replica that has been cut or replaced since its share was read must not be given those bytes.
                let name = disk.state().replicas.get(handle).filter(|it| it.generation == generation)?.name;
                let written = write_and_sync(name.path(&disk.dir), runs).await;
                if written.is_ok() && is_last {
                    let mut state = disk.state();
                    let (replica, log) = state.locked_replica(handle);
                    replica.release_extents(is_in_share, log);
                }
                Some(written)
            }
        };
        match disk.transfer(class, Access::Write, wanted_bytes, begin).await {
            Some(Ok(bytes)) => {
                disk.state().drained_bytes_total += bytes as u64;
                note_progress(disk, bytes);
            }
            Some(Err(error)) if is_out_of_space(&error) => return Err(disk.write_failed(&error)),
            // A write beside a bad sector fails as a read of it does.
            Some(Err(error)) => {
                runtime::cover("a drain failed");
                if rewrite(disk, handle, class).await == Ok(true) {
                    return Ok(());
                }
                return Err(disk.suspect(handle, &error));
            }
            None => {
                runtime::cover("a drain passes over a replica that is being changed");
                return Ok(());
            }
        }
        if pieces.is_empty() {
            return Ok(());
        }
    }
}

/// Copies a closed replica into a new file, and returns whether it did. Its own may have a bad sector where only the drain
/// goes, which no scan would find and no repair would replace.
async fn rewrite(disk: &Arc<Disk>, handle: Handle, class: Class) -> Result<bool, StoreError> {
    let Some(guard) = disk.try_lock(handle) else { return Ok(false) };
    let (version, length) = {
        let state = disk.state();
        let Some(replica) = state.replicas.get(handle) else { return Ok(false) };
        let is_sound = !replica.may_be_short() && !state.replicas.is_damaged(handle);
        if !is_sound || replica.is_being_removed || state.is_open(handle) {
            return Ok(false);
        }
        (replica.name.version, replica.length)
    };
    let mut draft = Draft::create(disk, handle, class).await?;
    if draft.copy_from(handle, 0..length).await?.is_some() {
        return Ok(false);
    }
    runtime::cover("a replica is drained into a new file");
    draft.install(&guard, version, length).await.map(|()| true)
}

/// Every extent begins and ends between frames.
pub fn verify(handle: Handle, share: &Share) -> Result<(), StoreError> {
    let (mut walker, mut end) = (Walker::new(handle, ChunkDigest::default()), 0);
    for (position, piece) in &share.pieces {
        if *position != end {
            walker = Walker::at(handle, *position);
        }
        end = position + piece.len() as u32;
        let fed = walker.feed(piece, |_, _, _| ());
        fed.map_err(|fault| StoreError::Damaged { handle, position: walker.digest().length, fault })?;
    }
    Ok(())
}

/// Takes up to `bytes` from the front of a share, as runs of consecutive pieces, each with its position.
fn take_front(pieces: &mut VecDeque<(u32, Bytes)>, mut bytes: usize) -> Vec<(u32, Vec<Bytes>)> {
    let (mut runs, mut end): (Vec<(u32, Vec<Bytes>)>, _) = (Vec::new(), None);
    while bytes > 0
        && let Some((position, piece)) = pieces.front_mut()
    {
        let taken = piece.split_to(bytes.min(piece.len()));
        if end != Some(*position) {
            runs.push((*position, Vec::new()));
        }
        bytes -= taken.len();
        *position += taken.len() as u32;
        end = Some(*position);
        runs.last_mut().expect("one has begun").1.push(taken);
        pieces.pop_front_if(|(_, piece)| piece.is_empty());
    }
    runs
}

async fn write_and_sync(path: PathBuf, runs: Vec<(u32, Vec<Bytes>)>) -> io::Result<usize> {
    let bytes = runs.iter().flat_map(|(_, pieces)| pieces).map(Bytes::len).sum();
    let file = disk::open(&path, Mode::Update).await?;
    for (position, pieces) in runs {
        file.write_at(position.into(), pieces).await?;
    }
    file.sync().await.map(|()| bytes)
}

/// A byte has been drained once it has been both read and written, so each counts for half.
fn note_progress(disk: &Arc<Disk>, transferred_bytes: usize) {
    disk.state().queue.note_drained(transferred_bytes.div_ceil(2));
    append::submit(disk);
}

/// Marks the files that have all of their replicas' bytes as whole. The rename needs no sync, since either name is true.
async fn rename_drained_replicas(disk: &Arc<Disk>) {
    let handles: Vec<_> = {
        let state = disk.state();
        state.replicas.all().filter(|it| state.is_drained(it)).map(|it| it.name.handle).collect()
    };
    // The log's extents count for nothing once the name has changed.
    if handles.is_empty() || lengths::raise_all(disk).await.is_err() {
        return;
    }
    let drained = |state: &State, handle| {
        state.replicas.get(handle).filter(|it| state.is_drained(it)).map(|it| it.name)
    };
    for guard in handles.into_iter().filter_map(|handle| disk.try_lock(handle)) {
        // A power cut could bring back a shorter copy under the new name, so the length has not been recorded yet.
        if disk.state().replaced_files.iter().any(|name| name.handle == guard.handle)
            && (disk.remove_replaced_files(&guard).await.is_err() || lengths::raise_all(disk).await.is_err())
        {
            return;
        }
        let name = drained(&disk.state(), guard.handle);
        if let Some(name) = name
            && disk.rename(&guard, ReplicaName { is_whole: true, ..name }).await.is_err()
        {
            return;
        }
    }
}
